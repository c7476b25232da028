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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Warning {
    #[error("refused a roster update: {0}")]
    RosterRefused(String),
    #[error("a relay refused this node: {0}")]
    Refused(Refusal),
    #[error("the relay at slot {0} proved a key that the roster does not give that slot")]
    WrongRelay(Slot),
    #[error("{0} runs another version of splitmesh, which cannot link to this one: upgrade the older")]
    OtherVersion(String),
    #[error("another copy of this office is running, so this one stands down and takes no mail until the other stops")]
    StandingDown,
    #[error("another copy of this office has started, and stands down; if it is not yours, replace this office's key")]
    TwinStarted,
    #[error("the other copy of this office has fallen silent, so this one takes over")]
    TakingOver,
    #[error("{0} floods this office with frames of no use, so the relays drop all that it sends here for {1} s")]
    Muted(OfficeName, u16),
    #[error(
        "frames that fail their check flood in from {0}, so their lanes are muted: \
         its key has just changed, or is stolen"
    )]
    JunkFlood(OfficeName),
    #[error("the relay at slot {0} floods this office with frames that it never asked for, and is shut out for now")]
    RelayShunned(Slot),
    #[error("this office's store is new, and takes the place of one that was lost, with any mail that only it held")]
    StoreReplaced,
    #[error(
        "the relays have seen a start that this office's store lacks: it is an old copy, and has lost what came after"
    )]
    StoreRolledBack,
    #[error(
        "this store has no record of {last}, the last message that {to} had from this office; any after it were lost"
    )]
    OutboxLost { to: OfficeName, last: MessageId },
    #[error("{0} holds messages from this one that this disk has no record of sending: it was rolled back")]
    OutboxRolledBack(OfficeName),
    #[error("{0} has had mail under this office's ids that it never wrote: its key is stolen, so have it revoked")]
    Impersonated(OfficeName),
    #[error(
        "{from} has replaced or restored its store; its last message to arrive was {last}, and later ones may be lost"
    )]
    SenderReplaced { from: OfficeName, last: MessageId },
    #[error("{0} had delivered messages that this disk has no record of: it was lost or rolled back")]
    InboxRolledBack(OfficeName),
    #[error("{0} has lost messages that it had stored; those not yet collected are being sent again")]
    RecipientRolledBack(OfficeName),
    #[error("message {0} did not decode to its digest, and was dropped")]
    Undecodable(MessageId),
    #[error("arriving mail did not fit in memory, and is sent again because the disk failed: {0}")]
    ScratchFailed(String),
    #[error("mail to {0} is stalled: too many of the relays that may carry its shares are out of reach")]
    Stalled(OfficeName),
    #[error("mail from {0} waits, since its uncollected mail has taken its share of this office's disk")]
    InboxFull(OfficeName),
    #[error("message {0} could not be keyed, and waits: {1}")]
    KeyingFailed(MessageId, String),
    #[error("mail to {0} could not be sealed for its mailbox, and waits: {1}")]
    SealingFailed(OfficeName, String),
    #[error("held mail from {0} was dropped unread, since {1}")]
    HeldMailDropped(OfficeName, Unopened),
    #[error("message {0} is damaged in the store, and will not be sent")]
    Damaged(MessageId),
    #[error("the outbox was full, so it erased its copies of {0} delivered messages that nobody had collected")]
    SparesReleased(usize),
    #[error(
        "the outbox has stopped following delivered mail that {0} has not collected, so a loss of it will not be reported"
    )]
    SparesForgotten(OfficeName),
    #[error("a send was refused, since {0}")]
    SendRefused(String),
    #[error("message {id} from {from} was claimed and not collected in time, and now goes alone, in attempt {attempt}")]
    LeaseLapsed { id: MessageId, from: OfficeName, attempt: u32 },
}

/// Why a parcel's message was not read, and what follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unopened {
    #[error(
        "its key or this office's has been revoked or replaced, or the mailbox altered it: \
         if it is not sent again by itself, ask that office for it"
    )]
    KeyHasEnded,
    #[error(
        "it was sealed for a store or a key that this office no longer has, as after a restore or a move: \
         if it has yet to arrive, it comes again by itself once that office is on"
    )]
    SealedForAnother,
}

impl Warning {
    pub const KINDS: &[&str] = <Self as strum::VariantNames>::VARIANTS;

    pub fn kind(&self) -> &'static str {
        self.into()
    }
}
