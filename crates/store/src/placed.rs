//! A member's content, which lies with some of the members and is found through the catalog: docs/internals/copies.md.
//!
//! Rows name it by an [`Extent`](crate::content::bodies::Extent) whose offset is an address in the catalog. Extents from before
//! the store was a member's still name its own file, until they have been *adopted*.
//!
//! `staging` takes content out of a proposal, the `catalog` lists it under a `label`, and `reading` fetches it.
//! `adoption` brings a plain office's content in, and `gathering` takes all of it out for a backup.

mod adoption;
mod catalog;
mod gathering;
mod label;
mod reading;
mod staging;

pub use adoption::{Adoption, Item, Page};
pub use catalog::{Placements, Survey};
pub use gathering::Gathering;
pub use reading::{Copies, Locator, Opened, Part, Peers, lacks_parity, wait_for};
pub use staging::{Sealer, Slot, Staged, Staging};
