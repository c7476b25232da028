//! A member's content, which lies with some of the members and is found through the catalog: docs/copies.md.
//!
//! Rows name it by an [`Extent`](super::bodies::Extent) whose offset is an address in the catalog. Extents from before
//! the store was a member's still name its own file, until they have been *adopted*.

mod adoption;
mod catalog;
mod gathering;
mod label;
mod reading;
mod staging;

pub use adoption::{Adoption, Item, Page};
pub use catalog::{Placements, Survey};
pub use gathering::Gathering;
pub use reading::{Copies, Locator, Opened, Part, Peers, wait_for};
pub use staging::{Sealer, Slot, Staged, Staging};
