//! The replicated log under an office of several members: docs/replication.md.

pub mod admin;
mod config;
mod error;
mod group;
mod replica;
mod status;

pub use config::{Config, MemberId, PeerCheck, Seat, Socket, Tls, Wrap};
pub use error::{Error, NotServing, ProposeError, Result};
pub use group::{Group, found};
pub use replica::{Delivery, Replica, View};
pub use status::{Member, Phase, Role, Status};
