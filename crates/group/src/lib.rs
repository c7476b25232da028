//! The replicated log under an office of several members: docs/replication.md.

pub mod admin;
mod checkpoint;
mod codec;
mod config;
mod entry;
mod error;
mod group;
mod host;
mod member;
mod net;
mod raft;
mod replica;
mod status;
mod storage;
mod system;
mod task;
mod tuning;

pub use config::{Config, MemberId, PeerCheck, Seat, Socket, Tls, Wrap};
pub use error::{Error, NotServing, ProposeError, Result};
pub use group::{Group, found};
pub use replica::{Delivery, Replica, View};
pub use status::{Member, Phase, Role, Status};
