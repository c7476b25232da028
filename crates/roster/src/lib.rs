//! The signed membership of a network.
//!
//! The root keys sign the [`Charter`], which names a key for each operator and one for the delegate. Each of those
//! signs one list, of relays or of offices, and an office may sign its own [`Card`] and [`Epoch`]. Every change is
//! an [`Update`], and nodes that are offered the same updates end with the same [`Roster`], whatever the order.
//!
//! Nothing here reads a clock, and only [`file`] and [`OwnFile`] touch a disk.

mod apply;
mod charter;
mod claims;
mod entry;
mod error;
pub mod file;
pub mod founding;
mod identity;
mod index;
mod list;
mod mailboxes;
pub mod names;
mod own_file;
mod presence;
mod profile;
mod roles;
mod roster;
mod sign;
mod sync;
#[cfg(test)]
mod tests;
mod update;

pub use apply::Applied;
pub use charter::{Charter, MAX_OPERATORS, MAX_SLOTS, OperatorEntry, Proposal, Roots, SigningKey};
pub use entry::{Card, Enrolment, MAX_OFFICES, Member, OfficeEntry, OfficeId, RelayEntry, check_address, check_name};
pub use error::{Error, Signer};
pub use identity::{Identity, NetworkId, PublicKey};
pub use names::NameError;
pub use own_file::{OwnFile, Recorder};
pub use presence::{Presence, SignedPresence};
pub use profile::{Epoch, NamedMailbox};
pub use roles::MAX_OBSERVERS;
pub use roster::Roster;
pub use sync::Versions;
pub use update::{MAX_UPDATE, Update};
