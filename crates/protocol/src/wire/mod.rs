//! What travels on links: frames, and inside some of them the bodies that only offices read.

mod authorship;
mod backlog;
mod bits;
mod body;
pub(crate) mod cbor;
mod control;
mod dispatch;
mod frame;
mod health;
mod jamming;
mod manifest;
mod outgoing;
mod report;
mod spend;
mod tag_checker;
mod waits;

pub use crate::mailbox::{Address, Item, Keyring, Opened, PairSecret, Receipt, SealedDeadline, SealedHeader};
pub use crate::mailbox::{Heard, RejectionNote, Words, WordsKey};
pub use authorship::{Author, AuthorsKey, ControlSignature, Signature};
pub use backlog::Backlog;
pub use bits::Bits;
pub(crate) use body::Progress;
pub use body::{Body, Note, Sealed, SealedControl, ShareFrame, StockFrame, StockHeader, Token, tag_key};
pub use control::{
    Ack, Control, Demand, Greeting, Known, Latest, Offer, QueueAck, QueueOffer, Serial, Settled, StockAck, TransferAck,
};
pub use control::{Grant, OldestOwed, Page, Want};
pub use dispatch::{DispatchShare, LONGEST_DISPATCH};
pub(crate) use frame::cost_on_link;
pub use frame::{
    Assignment, Caveats, Frame, FrameError, Malformed, MuteTarget, ProgramVersion, Refusal, StartRank, Timetable,
    UnlistedAnchor, forward_header,
};
pub use health::{Health, SettingsReport};
pub use jamming::{Echo, Findings, RelayFinding, Sequel, ShareFaults, Waybill};
pub use manifest::{Manifest, TransferId};
pub(crate) use outgoing::ShareHead;
pub use outgoing::{OutgoingFrame, UnsealedShare};
pub use report::LinkReport;
pub use spend::Spend;
pub use tag_checker::{CheckedFrame, TagChecker};
pub use waits::Waits;
