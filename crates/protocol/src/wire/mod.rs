//! The frames on a link. Office-to-office bodies are opaque here, as they are to relays.

mod body;
mod report;
mod sets;
mod talk;
mod uptime;

pub use body::{Body, PART_LEN, ShareHeader, tag_key};
pub use report::LinkReport;
pub use sets::{Bits, Seqs};
pub use talk::{Account, Offer, PartialAccount, RunAccount, RunOffer, Stamp, Tail, Talk};
pub use uptime::{LatestRun, Uptime};

use serde::{Deserialize, Serialize};
use splitmesh_flow::Slot;
use splitmesh_roster::{OfficeId, Update, Versions};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame<'a> {
    /// Office to relay. `via` is the lane's second relay.
    Forward {
        to: OfficeId,
        via: Option<Slot>,
        #[serde(skip)]
        body: &'a [u8],
    },
    /// Relay to relay.
    Pass {
        from: OfficeId,
        to: OfficeId,
        #[serde(skip)]
        body: &'a [u8],
    },
    /// Relay to office. `via` is the lane's first relay, if it had two.
    Deliver {
        from: OfficeId,
        via: Option<Slot>,
        #[serde(skip)]
        body: &'a [u8],
    },
    Ping,
    Pong {
        #[serde(with = "postcard::fixint::le")]
        roster_digest: u64,
    },
    /// Asks for the roster updates past `versions`, and with `mutual` for the other side's versions too.
    Sync {
        versions: Versions,
        mutual: bool,
    },
    Update(Box<Update>),
    Refused(Refusal),
    /// Office to relay: leave this long between writes to me.
    Space {
        millis: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("its key is not in the relay's roster")]
    Unknown,
    #[error("its key has been revoked")]
    Revoked,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed frame")]
pub struct Malformed;

impl<'a> Frame<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (mut frame, rest) = postcard::take_from_bytes::<Self>(bytes).map_err(|_| Malformed)?;
        match &mut frame {
            Self::Forward { body, .. } | Self::Pass { body, .. } | Self::Deliver { body, .. } => *body = rest,
            _ if !rest.is_empty() => return Err(Malformed),
            _ => {}
        }
        Ok(frame)
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = match self {
            Self::Forward { body, .. } | Self::Pass { body, .. } | Self::Deliver { body, .. } => *body,
            _ => &[],
        };
        let mut bytes = append(self, Vec::with_capacity(body.len() + 24));
        bytes.extend_from_slice(body);
        bytes
    }
}

pub(crate) fn append(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("our own types have known lengths")
}

/// What a frame costs on a link: its length prefix, a TLS record and TCP/IP headers.
pub(crate) fn cost_on_link(frame_len: usize) -> usize {
    let record = frame_len + 2 + 22;
    record + 52 * record.div_ceil(1448)
}
