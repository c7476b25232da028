//! What an office keeps durably, and the one function that changes it.
//!
//! Clients and the office issue [`Command`]s. [`apply`] carries each out on some [`Tables`], with no clock or randomness
//! of its own, and says what changed. The node's tables are on disk, and the simulator's are [`MemoryTables`].

mod accept;
pub mod added;
mod applied;
mod applier;
mod apply;
mod authors;
mod claims;
mod command;
mod dates;
pub mod earlier;
mod inbox;
mod last_days;
mod leases;
mod load;
mod memory;
mod outbox;
pub mod outline;
mod parcels;
mod recent;
mod rejections;
mod rows;
mod sealing_keys;
mod sleeps;
mod stored;
mod tables;
#[cfg(test)]
mod tests;
mod trail;
mod unfinished;
mod uploads;
mod usage;
mod watermark;

pub use applied::{AfterChanges, Applied};
pub use applier::{Applier, Issuer};
pub use apply::{apply, update_clock};
pub use authors::Authors;
pub use claims::{Candidate, Claim, DecidedClaims, Decision, Extension, LeaseEnd};
pub use command::{
    Admission, Change, Command, Context, Draft, Handling, Labels, Limits, MAX_CHANNELS, ParcelWord, Refusal, RetryKey,
    Secret, Stamp, Verdict,
};
pub use dates::{CheckedDates, ClockOffset, Dating};
pub(crate) use dates::{DATE_AGREEMENT, doubt_date_if_late};
pub(crate) use last_days::DAY;
pub use last_days::LastDays;
pub use leases::{InboxQueue, Lease, LeaseKey, TurnStep};
pub use load::{Load, Loaded, Message, Outbox, load};
pub use memory::{MemoryTables, Received, Sent};
pub use outline::with_secrets;
pub(crate) use parcels::MAX_SENDERS_STREAMS;
pub use parcels::room_to_key;
pub use rejections::{GivenKey, MAX_REJECTION, Rejections, ReplyKey};

pub use recent::Recent;
pub use rows::PARITY_BYTES;
pub use rows::{
    Backlog, Carriage, Contact, Content, Cursor, Deadline, Epoch, EpochState, Era, Header, InboxPiece, Incoming,
    KeyReturn, Keying, Losses, Numbering, Outgoing, PatchKeying, Progress, Reason, Round, Route, Start, is_disk_short,
};
pub(crate) use rows::{charge_for, inbox_disk_for};
pub(crate) use sealing_keys::SealingKey;
pub use sealing_keys::SealingKeys;
pub(crate) use sleeps::LEAST_SLEEP;
pub use sleeps::Sleeps;
pub use stored::{Stored, StoredCopies, StoredInbox, StoredQueue};
pub use tables::{Inconsistent, Tables};
pub use trail::{Evidence, Run, Trail};
pub(crate) use unfinished::Fit;
pub use unfinished::Unfinished;
pub use uploads::{MOST_PIECES, Staged, Successor, Upload, UploadId};
pub use usage::{Account, AccountMask, Amount, Author, Charge, Excess, Footprint, KeySize, OutboxUsage, Payer, to_key};
pub use watermark::{Collected, EarlierWatermark, Floor, Watermark, WatermarkOf07};
