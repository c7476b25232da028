//! The rig that the protocol's own tests use.

#[path = "../../crates/protocol/tests/hostile/rig/mod.rs"]
pub mod rig;
