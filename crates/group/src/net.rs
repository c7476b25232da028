//! Requests and replies between members.

pub mod link;
pub mod operator;
pub mod peers;
pub mod wire;
