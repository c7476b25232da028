//! The HTTP API of real offices.

#[path = "../harness/mod.rs"]
mod harness;

mod accepting;
mod delivering;
mod keeping;
mod surface;
