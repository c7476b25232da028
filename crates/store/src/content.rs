//! Content, which never enters the database.
//!
//! `bodies` gives out the file's space, `write_behind` fills it, `body_disk` grows and zeroes it, and `pins` keeps it for a
//! backup. `repeated_bodies` and `shared_bodies` store a body once. `ciphertexts` walks all that rows name, and `parity` and
//! `bad_sectors` read past damage. `wear` undoes it, and `renewal` gives older content its parity.
//! `torn` finds content that a power cut has kept from the disk. A `spool` is a file apart, for bytes that only wait.

pub mod bad_sectors;
pub mod bodies;
pub mod body_disk;
pub mod ciphertexts;
pub mod parity;
pub mod pins;
mod renewal;
pub mod repeated_bodies;
mod shared_bodies;
pub mod spool;
pub mod torn;
pub mod wear;
pub mod write_behind;
