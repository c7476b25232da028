//! The signed membership of a network.
//!
//! The root keys sign the [`Charter`], which names a key for each operator and one for the delegate. Each of those
//! signs one list, of relays or of offices, and an office may sign its own [`Card`] and [`Epoch`]. Every change is
//! an [`Update`], and a [`Roster`] is a function of the set of updates that it was offered, whatever their order.
//!
//! Nothing here reads a clock, and only [`file`] and [`OwnFile`] touch a disk.

mod anchor;
mod applied;
mod apply;
mod attestation;
mod bans;
mod charter;
mod claims;
mod delta;
mod edition;
pub mod electorate;
mod entry;
mod error;
pub mod file;
pub mod founding;
mod grant;
mod granting;
mod identity;
mod ids;
mod item;
mod layer;
mod list;
mod mailboxes;
pub mod names;
mod own_file;
mod pin;
mod presence;
mod profile;
pub mod quorum;
mod roles;
mod roster;
mod rotation;
mod sign;
mod signed;
mod stamp;
mod sync;
#[cfg(test)]
mod tests;
mod update;
mod view;
mod word;

pub use anchor::{AnchorTerm, TermTag};
pub use applied::Applied;
pub use charter::{Charter, MAX_SLOTS, OperatorEntry, Proposal, Roots, SigningKey};
pub use edition::Edition;
pub use entry::{
    Card, Enrolment, MAX_OFFICES, MAX_OPERATORS, Member, OfficeEntry, RelayEntry, check_address, check_name,
};
pub use error::{Error, Signer};
pub use grant::{Choice, Grant};
pub use granting::MAX_OBSERVERS;
pub use identity::{Identity, NetworkId};
pub use ids::{OfficeId, PublicKey};
pub use names::NameError;
pub use own_file::{OwnFile, Recorder};
pub use presence::{Presence, SignedPresence};
pub use profile::{Epoch, LoneSpell, NamedMailbox};
pub use roster::Roster;
pub use rotation::{Closer, Undoing};
pub use stamp::Stamp;
pub use sync::Versions;
pub use update::{MAX_UPDATE, Update};
