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
mod roll;
#[cfg(test)]
mod sim;
mod status;
mod storage;
mod system;
mod task;
mod tuning;
mod unopened;
mod upgrade;
mod zones;

pub use config::{Config, Connector, Dial, MemberId, PeerCheck, Seat, Socket, Wrap};
pub use error::{Error, NotServing, ProposeError, Result};
pub use group::{Group, found, standing};
pub use replica::{Delivery, Digest, Holdings, Progress, Replica, Transfer, View};
pub use status::{Member, OUTDATED, Phase, Role, Status};
pub use storage::unapplied::Standing;
pub use unopened::Unopened;
pub use upgrade::{Agreement, agree_to_upgrade};
pub use zones::{Spread, zone_name};
