//! The signed membership of a network.
//!
//! The root keys sign the [`Charter`], which names a key for each operator and one for the delegate. Each of those
//! signs one list, of relays or of offices, and an office may sign its own [`Card`] and [`Epoch`]. Every change is
//! an [`Update`], and a [`Roster`] is a function of the set of updates that it was offered, whatever their order.
//!
//! Nothing here reads a clock, and only [`file`] and [`OwnFile`] touch a disk.
//!
//! | part | job |
//! | --- | --- |
//! | `roster` | The questions that it answers. Start here |
//! | `charter`, `list`, `claims` | What the roots, the signers and the offices sign |
//! | `word`, `bans` | What the delegate says outside its lists |
//! | `update` | Making changes, checking them and passing them on |
//! | `rotation` | Handing a list to a new key |
//! | `voting` | Which relays must hold a change before it counts as published |
//! | `disk`, `founding` | Roster files, and a whole network made at once |
//! | `keys`, `names`, `presence` | Signatures, names that look alike, and an office's proof that it is alive |

mod bans;
mod charter;
mod claims;
mod disk;
mod error;
pub mod founding;
mod keys;
mod list;
pub mod names;
mod presence;
mod roster;
mod rotation;
#[cfg(test)]
mod tests;
mod update;
mod voting;
mod word;

pub use charter::{Charter, MAX_SLOTS, OperatorEntry, Proposal, Roots, SigningKey};
pub use claims::profile::{Epoch, LoneSpell, NamedMailbox};
pub use disk::file;
pub use disk::own_file::{OwnFile, Recorder};
pub use error::{Error, Signer};
pub use keys::identity::{Identity, NetworkId};
pub use keys::ids::{OfficeId, PublicKey};
pub use list::entry::{
    Card, Enrolment, MAX_OFFICES, MAX_OPERATORS, Member, OfficeEntry, RelayEntry, check_address, check_name,
};
pub use list::stamp::Stamp;
pub use names::NameError;
pub use presence::{Presence, SignedPresence};
pub use roster::Roster;
pub use rotation::grant::{Choice, Grant};
pub use rotation::receipt::{Receipt, Revocations};
pub use rotation::{Closer, Undoing};
pub use update::applied::Applied;
pub use update::granting::MAX_OBSERVERS;
pub use update::sync::Versions;
pub use update::{MAX_UPDATE, Update};
pub use voting::anchor::{AnchorTerm, TermTag};
pub use voting::edition::Edition;
pub use voting::electorate;
pub use voting::quorum;
