//! Subcommands that show how things stand.
//!
//! `status` and `doctor` look at one node, and `fleet` at all offices. `plan` says what relays would see, and `audit` what
//! they may have seen.

pub mod audit;
pub mod doctor;
pub mod fleet;
pub mod plan;
pub mod status;
