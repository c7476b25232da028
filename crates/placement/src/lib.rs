//! Where the members of an office keep its bodies and keys: docs/internals/copies.md.
//!
//! ```text
//! Writer ──puts──▶ Holder ──offsets──▶ Writer ──manifest──▶ the log ──▶ Catalog ──events──▶ Holder, Census
//!    ▲                                                                     │
//!    └───────────────────────────── Repairer, Scrubber ◀───────────────────┘
//! ```
//!
//! Nothing here has I/O, a clock or randomness of its own. The node and this crate's simulator supply them.

mod catalog;
mod census;
mod claims;
mod delay;
mod holder;
mod manifest;
mod members;
mod repair;
mod scrub;
#[cfg(test)]
mod sim;
mod space;
mod writer;

pub use catalog::{Address, Blob, Catalog, Event, FIRST_ADDRESS, Location, Reading, Report, Shelf, Table};
pub use census::{Census, Holdings};
pub use claims::Claims;
pub use delay::QueueDelay;
pub use holder::{Holder, Named, Put, Refusal};
pub use manifest::{Manifest, Receipt, Turn, Written};
pub use members::{EarlierMembers, MemberId, Members, Room, Session, View};
pub use repair::{Repairer, Step};
pub use scrub::Scrubber;
pub use space::{BLOCK, Space, blocks};
pub use writer::{Action, Failure, Job, Kind, LogPace, Outcome, Write, Writer};
