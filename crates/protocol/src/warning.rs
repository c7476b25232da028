//! What a node tells its administrator.

use crate::ids::MessageId;
use crate::wire::Refusal;
use splitmesh_flow::Slot;
use splitmesh_roster::{OfficeId, Roster};
use std::fmt;

/// An office as people know it. Warnings hold this and never an [`OfficeId`], which means nothing to their readers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OfficeName(String);

impl OfficeName {
    pub fn of(roster: &Roster, id: OfficeId) -> Self {
        let unlisted = || format!("an office that is not in the roster (number {})", id.0);
        Self(roster.office(id).map_or_else(unlisted, |office| office.name.clone()))
    }
}

impl fmt::Display for OfficeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    #[error("refused a roster update: {0}")]
    RosterRefused(String),
    #[error("a relay refused this node: {0}")]
    Refused(Refusal),
    #[error("the relay at slot {0} proved a key that the roster does not give that slot")]
    WrongRelay(Slot),
    #[error("{0} runs splitmesh 0.2 or older, and cannot link to this version: upgrade it")]
    OldProtocol(String),
    #[error("another copy of this office is running, so this one stands down and takes no mail until the other stops")]
    StandingDown,
    #[error("another copy of this office has started, and stands down; if it is not yours, replace this office's key")]
    TwinStarted,
    #[error("the other copy of this office has fallen silent, so this one takes over")]
    TakingOver,
    #[error("{0} floods this office with frames of no use, so the relays drop all that it sends here for {1} s")]
    Muted(OfficeName, u16),
    #[error("{0} holds messages from this one that this disk has no record of: it was rolled back")]
    OutboxRolledBack(OfficeName),
    #[error("{0} had delivered messages that this disk has no record of: it was lost or rolled back")]
    InboxRolledBack(OfficeName),
    #[error("{0} has lost messages that it had stored; those not yet collected are being sent again")]
    RecipientRolledBack(OfficeName),
    #[error("message {0} did not decode to its digest, and was dropped")]
    Undecodable(MessageId),
    #[error("{from} has so few links that its next message needs {mb} MB, which is more than memory_mb allows")]
    TooLarge { from: OfficeName, mb: u64 },
    #[error("message {0} could not be keyed, and waits: {1}")]
    KeyingFailed(MessageId, String),
    #[error("message {0} is damaged in the store, and will not be sent")]
    Damaged(MessageId),
}

impl Warning {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::RosterRefused(_) => "roster_refused",
            Self::Refused(_) => "refused",
            Self::WrongRelay(_) => "wrong_relay",
            Self::OldProtocol(_) => "old_protocol",
            Self::StandingDown => "standing_down",
            Self::TwinStarted => "twin_started",
            Self::TakingOver => "taking_over",
            Self::Muted(..) => "muted",
            Self::OutboxRolledBack(_) => "outbox_rolled_back",
            Self::InboxRolledBack(_) => "inbox_rolled_back",
            Self::RecipientRolledBack(_) => "recipient_rolled_back",
            Self::Undecodable(_) => "undecodable",
            Self::TooLarge { .. } => "too_large",
            Self::KeyingFailed(..) => "keying_failed",
            Self::Damaged(_) => "damaged",
        }
    }
}
