//! What an office asks of its driver, and what the driver keeps for it.

use super::bundle::Bundle;
use super::job::Job;
use crate::{MessageId, RunId, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Exposure, Ledger};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Key, Shape};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OfficeConfig {
    /// How many standing links to keep. `None` links to every slot.
    pub links: Option<u16>,
    /// Without a rate, only grants limit what is sent.
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
    /// For messages in flight, both ways.
    pub memory_bytes: usize,
    /// The most payload in a sharing of several messages. Only the simulator's disk can keep one.
    pub bundle_bytes: u32,
    /// Keys nothing while the link is busy with this recipient's earlier shares, so that more are found queued.
    pub keys_late: bool,
}

impl Default for OfficeConfig {
    fn default() -> Self {
        Self {
            links: Some(240),
            uplink_kbit_s: None,
            downlink_kbit_s: None,
            memory_bytes: 40 << 20,
            bundle_bytes: 0,
            keys_late: false,
        }
    }
}

/// What the store holds at a start.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// Every message that is not settled, by order.
    pub outbox: Vec<Outgoing>,
    /// Uncollected messages, with their lengths.
    pub inbox: Vec<(MessageId, u32)>,
    pub records: Vec<(RecordKey, Vec<u8>)>,
    /// Sharings of several messages that are not all settled, with their payloads' lengths.
    pub bundles: Vec<(Bundle, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outgoing {
    pub id: MessageId,
    /// Rises with each acceptance, across runs.
    pub order: u64,
    pub payload_len: u32,
    pub deadline: Time,
    pub keyed: bool,
    pub progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    Pending,
    /// Given up on, but the recipient may have it.
    Overdue(Reason),
    Delivered,
    Collected,
    /// The recipient lost it, and it cannot be sent again.
    DeliveredButLost,
    Failed {
        reason: Reason,
        maybe_delivered: bool,
    },
}

impl Progress {
    /// A settled message's body and key can be erased.
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Collected | Self::DeliveredButLost | Self::Failed { .. })
    }
}

/// Stored by position: add new reasons at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    Queued,
    NoSafePlan,
    RecipientUnreachable,
    Deadline,
    Cancelled,
    Corrupt,
    RecipientRevoked,
    /// The slots in its ledger could not finish it for ten minutes.
    Stranded,
    /// Its ledger no longer passes the policy.
    PolicyTightened,
    /// The recipient has passed over it, on the word of a run that this disk has no record of.
    Superseded,
    NoRandomness,
}

impl Reason {
    pub fn code(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::NoSafePlan => "no_safe_plan",
            Self::RecipientUnreachable => "recipient_unreachable",
            Self::Deadline => "deadline",
            Self::Cancelled => "cancelled",
            Self::Corrupt => "corrupt",
            Self::RecipientRevoked => "recipient_revoked",
            Self::Stranded => "stranded",
            Self::PolicyTightened => "policy_tightened",
            Self::Superseded => "superseded",
            Self::NoRandomness => "no_randomness",
        }
    }
}

/// The live view of a pending message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Sending,
    Waiting(Reason),
}

#[derive(Clone, PartialEq, Eq)]
pub struct Content {
    pub envelope: Envelope,
    pub body: Bytes,
}

impl std::fmt::Debug for Content {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Content({} bytes)", self.body.len())
    }
}

/// All that fixes a message's shares and who may see them. It is written once.
#[derive(Clone, Debug)]
pub struct Keying {
    pub sharing: RunId,
    pub shape: Shape,
    pub ledger: Ledger,
    pub key: Key,
    /// It covers this many messages, ending with its own. No body of theirs may be erased until all are settled.
    pub members: u16,
}

/// Names a small blob of conversation state: with a run, the recipient's place in it; without, the sender's notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordKey {
    pub peer: OfficeId,
    pub run: Option<RunId>,
}

/// A checksum failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Corrupt;

#[derive(Debug)]
pub enum Task {
    /// Writes are numbered from 1 as they are polled, and must become durable in that order.
    Write(Write),
    /// The answer must reflect every write polled before.
    Load(MessageId),
    /// Answered under the last member's id, with [`Bundle::pack`] of them all.
    LoadBundle(Bundle),
    Work(Job),
}

#[derive(Clone, Debug)]
pub enum Write {
    Key {
        id: MessageId,
        keying: Keying,
        exposure: Exposure,
    },
    Progress {
        id: MessageId,
        progress: Progress,
    },
    /// `None` deletes.
    Record {
        key: RecordKey,
        value: Option<Vec<u8>>,
    },
    /// The message and the record, in one step.
    Deliver {
        id: MessageId,
        content: Content,
        redelivered: bool,
        key: RecordKey,
        value: Vec<u8>,
    },
}
