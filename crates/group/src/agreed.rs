//! What all members agree on. Nothing here does I/O.
//!
//! Each `entry` of the log moves the `checkpoint` on, which has the `roll` of members, their `zones` and any `probation`,
//! and gives a `view`.

pub mod checkpoint;
pub mod edition;
pub mod entry;
pub mod probation;
pub mod roll;
pub mod view;
pub mod zones;
