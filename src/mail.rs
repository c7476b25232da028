//! Sending and receiving mail: `send`, `recv`, and `folder`, which does both.
//!
//! A `worker` hands over each message under a claim, for `folder` and `recv --exec`.

pub mod folder;
pub mod recv;
pub mod send;
mod steady;
mod worker;
