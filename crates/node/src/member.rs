//! One member of an office. Its store is a replica, and this takes the place of the committer.
//!
//! ```text
//! driver, handle ──requests──▶ proposer ──▶ the group's log ──▶ applier ──changes, hands──▶ driver
//!                                                fetcher ──copies──▶ │
//! ```

mod announcement;
mod applier;
mod entries;
mod fetcher;
mod fitness;
mod gate;
mod proposal;
mod proposer;
mod replica;
mod running;
mod shared;

pub use running::{Member, found};
