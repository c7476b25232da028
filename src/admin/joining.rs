//! Relays that enrol themselves: a service at the operator swaps a token for a vacant or long-dead slot.
//!
//! Each call is one request and its answer, over TLS in which the caller proves its token and the service the operator's key.

pub mod door;
pub mod newcomer;
pub mod roll;
pub mod service;
pub mod tokens;

use serde::{Deserialize, Serialize};
use splitmesh_flow::Slot;
use splitmesh_roster::Enrolment;
use std::net::IpAddr;
use std::time::Duration;

pub const CALL_TIME: Duration = Duration::from_secs(60);

pub type Call = splitmesh_node::net::Call<4>;

/// An offer reserves nothing, so a caller that stalls holds up no other.
#[derive(Serialize, Deserialize)]
enum Request {
    Offer,
    Claim(Box<Enrolment>),
}

/// After a claim, the roster has the caller's relay in the slot.
#[derive(Serialize, Deserialize)]
struct Place {
    slot: Slot,
    roster: Vec<u8>,
    caller: IpAddr,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
enum Refusal {
    #[error("the operator does not know this token: it may have been revoked")]
    UnknownToken,
    #[error("no slot is vacant, or has been dead for long enough")]
    NoSlot,
    #[error("this token already holds its {0} slots: the operator can make one with more `--slots`")]
    TokenIsFull(u16),
    #[error("another relay took the slot first")]
    Taken,
    #[error("too many hosts are using this token at once")]
    Busy,
    #[error("the operator does not reach this host at {0}: open that port, or give the right --address")]
    Unreachable(String),
    #[error("the operator's service has failed, and its log says why")]
    Failed,
    #[error("this token is suspended, since a relay that joined with it was banned: the operator can make a new one")]
    TokenIsSuspended,
}
