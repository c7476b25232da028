//! What the API adds for an office of several members.
//!
//! `founding` makes the first, `peers` makes all answer alike, `tenure` picks the one that writes the staff page's
//! records, and `group` reports on them.

pub mod founding;
pub mod group;
pub mod peers;
pub mod tenure;
