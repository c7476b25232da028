//! What can be asked of a store, and what it answers.

use super::{
    Contact, Content, Deadline, EpochState, Era, Incoming, Keying, Lease, Outgoing, Payer, Reason, UploadId, Watermark,
    outline,
};
use crate::mailbox::OwedReceipt;
use crate::{Incarnation, MessageId, QueueId, Ranges, Stream, Time};
use serde::{Deserialize, Serialize};
use splitmesh_flow::Exposure;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Key, Priority};

/// Named ones with unsettled mail, for one recipient and priority. Normal and bulk mail's fit its table of cursors together.
pub const MAX_CHANNELS: usize = 2000;

/// It is serialized without its content, and by position. No member replays another version's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// As `Accept`, for an office whose spares give way: they take none of a recipient's part, and a channel that has
    /// nothing else is forgotten to make room for another.
    AcceptOverSpares(Vec<Draft>),
    /// From a client.
    Collect(Vec<MessageId>),
    /// From whoever read an inbox message and found its checksum wrong.
    MarkDamaged(MessageId),

    /// An incarnation's first command, which must come before any `Accept`. `key` is the hash in its [`Era`].
    Start {
        key: u64,
        /// Random, so that no earlier copy of the store gives its secret away. Members have none.
        salt: Option<u64>,
    },
    /// An incarnation's last command, once the office has been dropped and all that it issued is applied.
    Stop,
    /// See [`Start::is_unwitnessed`](super::Start::is_unwitnessed).
    MarkUnwitnessed,
    /// See [`Start::is_quiet`](super::Start::is_quiet). It counts only if the store has got no further than this.
    MarkQuiet {
        accepted: u64,
        received: u64,
        keyings: u64,
    },
    SetEpochState(EpochState),
    /// It was heard a moment ago, or by a member that is behind. So it only moves the incarnation's clock forward.
    SetClock {
        network_time: Time,
    },
    /// Stamps some of the messages that await it, and gives up on some of those that are past their deadlines.
    Expire {
        revoked: Vec<OfficeId>,
        stamp: Option<Stamp>,
    },
    /// The messages of one train. One that has settled or been withheld meanwhile is left out, and all are if their keys have no room.
    Key {
        #[serde(with = "outline::keyings")]
        keyings: Vec<(MessageId, Keying)>,
        exposure: Exposure,
    },
    KeyPatch(MessageId, super::PatchKeying),
    SetContact(OfficeId, Contact),

    /// Puts the message at its queue's cursor into the inbox, and moves the cursor on.
    Deliver {
        id: MessageId,
        #[serde(with = "outline::content")]
        content: Content,
        in_doubt: bool,
        /// It came in shares of its own, and not in a parcel.
        is_direct: bool,
        rank: u64,
        era: Era,
    },
    /// Replaces the content of a damaged inbox message.
    Heal {
        id: MessageId,
        #[serde(with = "outline::content")]
        content: Content,
    },
    /// Moves a cursor on to a position, past messages that are never to be delivered.
    Skip(QueueId, u64),
    ForgetCursor(QueueId),

    /// Puts parcels for a peer into the outbox, each with the message of which it is a sealed copy, if it is one. It
    /// takes none if one of those has been withdrawn, since the later ones name it as their predecessor. A tombstone has
    /// the last message that it withdraws.
    Deposit(OfficeId, Vec<(Draft, Option<(QueueId, u64)>)>),
    /// The sealed copies of these messages count no longer.
    Recall(QueueId, Ranges),
    /// Moves a queue of parcels on by one. A parcel never enters the inbox, and counts as collected at once.
    TakeParcel {
        parcel: Incoming,
        rank: u64,
        era: Era,
        handling: Handling,
    },

    /// From a client. It is granted those of its queues that are free, unless its key has been decided.
    Claim(super::Claim),
    /// From a client.
    EndLeases(Vec<super::LeaseEnd>),
    /// From the reader whose turn has this number.
    Turn(u64, super::TurnStep),
    /// From a client that needs room: erases the content of those that are spares. With `forgets`, it settles them too.
    Release {
        ids: Vec<MessageId>,
        forgets: bool,
    },
    SetEarlierWatermark(OfficeId, super::EarlierWatermark),
    /// Shows a parcel to the member that holds the conversation with `from`. It is not taken before that one has answered.
    PassParcel {
        from: OfficeId,
        parcel: Incoming,
        #[serde(with = "outline::content")]
        content: Content,
    },
    /// From the conversation with `from`, to the one with the office that passes its parcels on.
    TellCarrier {
        from: OfficeId,
        carrier: OfficeId,
        word: ParcelWord,
    },
    /// From a client: all of the drafts, or none.
    Accept(Vec<Draft>),
    /// From whoever has read, whole, an inbox message that was marked damaged.
    MarkSound(MessageId),
    /// These lie ahead of the cursor, and have been withdrawn. They are skipped when it gets there.
    WriteOff(QueueId, std::ops::Range<u64>),
    /// From a client. It refuses at once what could not be accepted now.
    BeginUpload {
        id: UploadId,
        /// `None` if only its end will show that.
        len: Option<u32>,
        to: Vec<OfficeId>,
        priority: Priority,
        payer: Payer,
        /// As for `AcceptOverSpares`.
        over_spares: bool,
        /// Its idempotency key is in use, so its bytes are only compared, and need no room.
        is_repeat: bool,
        /// It expires so long after its last command.
        life: Time,
        /// Whatever its client must know to go on with it, as the body.
        #[serde(with = "outline::content")]
        label: Content,
    },
    /// From a member whose conversation with this peer has moved, to the one that now holds it.
    HandOnReceipt(OfficeId, OwedReceipt),
    /// From a client. It changes only a pending message.
    Cancel(MessageId),
    SetKeyReturn(super::KeyReturn),
    /// Gives up on those of the messages that are pending.
    Withdraw {
        queue: QueueId,
        positions: Ranges,
        reason: Reason,
    },
    /// Records the recipient's word.
    Settle {
        queue: QueueId,
        positions: Ranges,
        verdict: Verdict,
    },
    /// From a client. `piece` is all that has come of the piece in which the upload's `stored` bytes end.
    /// An empty one only keeps the upload from expiring.
    Stage {
        id: UploadId,
        stored: u32,
        #[serde(with = "outline::content")]
        piece: Content,
    },
    /// From a client, by [`Command::accept_upload`]. It answers for each recipient's file, and not for the pieces.
    AcceptUpload {
        id: UploadId,
        len: u32,
        drafts: Vec<Draft>,
    },
    /// From a client.
    AbandonUpload(UploadId),
    ExpireUploads,
    /// Erases the pieces of a file that can no longer become whole.
    DropUnfinished(QueueId),
    /// Erases those of one that can, to make room for another file.
    ErasePieces(QueueId),
    /// One of those has come again.
    Refill {
        id: MessageId,
        #[serde(with = "outline::content")]
        content: Content,
    },
    /// Those of these that are spares give the room of their keys to queued mail. They can be sent again only as rescues.
    EraseKeys(QueueId, Ranges),
    /// Makes one file, of this length, of the messages in which versions up to 0.5 sent it.
    JoinPieces(Vec<MessageId>, u32),
    /// From a client. As `Collect`, but the senders hear that these were not taken, and up to `MAX_REJECTION` bytes of why.
    Reject(Vec<MessageId>, String),
    /// Records the recipient's word that it has rejected these.
    SettleRejected(QueueId, Ranges, String),
    /// The sender has settled all below this position.
    ForgetRejections(QueueId, u64),
    /// Only in the logs of versions 0.6 and 0.7. Moves a cursor past the message at this position, as a collected one.
    PassCollected(QueueId, u64, super::Authors),
    /// From a client. As `AbandonUpload`, but refused once the upload is a message.
    TerminateUpload(UploadId),
    /// From a client. Ends the leases on these queues of a claim that has no key, and whose answer never left.
    TakeBackClaim(u64, Vec<super::InboxQueue>),
    /// From a client.
    ExtendLeases(super::Extension),
    /// From a client, in place of `Stage` for a repeat. Its bytes up to `end` have come, and only its label tells of them.
    PassOver {
        id: UploadId,
        stored: u32,
        end: u32,
        #[serde(with = "outline::content")]
        label: Content,
    },
    /// The machine has slept, or so much running time may have been a jump. Network time is unknown until it is set again.
    DoubtClock(Time),
    /// The sender has the words of these rejections.
    ForgetWords(QueueId, Ranges),
    SetReplyKey(OfficeId, super::GivenKey),
    /// From the member that has shares from the office's mailbox, to those that answer the senders.
    TellOfFetching,
    MakeWayForUpload(Vec<UploadId>, super::Successor),
    SetSealingKeys(super::SealingKeys),
    /// From a member at which this sender's file lacks so much disk, to those that may have idle files.
    TellOfLack(OfficeId, u64),
    /// Records the recipient's word that these have arrived, or fails those for which other content may have.
    SettleArrived {
        queue: QueueId,
        positions: Ranges,
        /// A `Settle` follows for those from here on, so they are only checked.
        collected_from: u64,
        evidence: super::Evidence,
    },
    /// What was sealed until this network time may have been opened by a run that has been undone.
    DoubtParcelsUntil(Time),
    /// Does nothing. Logs name each command by its place in this list.
    Retired,
    /// Takes sleeps off the deadlines that have no stamp, as far as network time less running time bears them out.
    CountSleeps {
        offset: Time,
    },
    SetWatermarkOf07(OfficeId, super::WatermarkOf07),
    /// Comes before the `ForgetCursor`s that it covers.
    SetWatermark(OfficeId, Watermark),
    /// From a client, once a token is revoked. It counts as a keying, so relays show a snapshot that undoes it.
    CountRevocation,
}

/// The mail up to an order had been accepted when running time read `as_of`, which was no later than `network_time`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    pub up_to: u64,
    pub as_of: Time,
    pub network_time: Time,
}

/// What became of a parcel for this office.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ParcelWord {
    /// Earlier commands hold all that it caused.
    Opened(Incoming),
    /// Its message has no room, so its stream is to wait at the mailbox.
    Waits(Stream),
    /// Those that wait may come.
    HasRoom,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "the command that holds it is as large as any")]
pub enum Handling {
    /// It was for this office, and the commands before this one have acted on it.
    Opened,
    Refuse,
    /// As `Forward`, in the logs of versions up to 0.6.
    ForwardUnlabelled(Box<Draft>, u64),
    /// It goes into the outbox, if the parcels for its recipient then stay within so many bytes.
    Forward(Box<Draft>, u64, Labels),
}

/// What a parcel tells the mailbox that is to hold it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Labels {
    #[default]
    None,
    /// The same for every copy of one message.
    Mail(u64),
    /// It is held for an office that the mailbox does not serve, too, if that still has mail from its sender there.
    Tombstone { erases: Vec<u64>, keeps_unsent: bool, serves_addressee: bool },
    /// As `Mail`, for an office that the mailbox serves.
    SealedMail { label: u64, sealing_key: u64 },
}

/// What a serialized command leaves out.
pub enum Secret<'a> {
    Content(&'a mut Content),
    Key(&'a mut Key),
}

impl Command {
    /// The new messages that it asks the outbox to take.
    pub fn drafts(&self) -> Option<&[Draft]> {
        match self {
            Self::Accept(drafts) | Self::AcceptOverSpares(drafts) | Self::AcceptUpload { drafts, .. } => Some(drafts),
            _ => None,
        }
    }

    pub fn visit_content(&mut self, mut visit: impl FnMut(Secret)) {
        match self {
            Self::Accept(drafts) | Self::AcceptOverSpares(drafts) | Self::AcceptUpload { drafts, .. } => {
                drafts.iter_mut().for_each(|draft| visit(Secret::Content(&mut draft.content)))
            }
            Self::Key { keyings, .. } => keyings.iter_mut().for_each(|(_, keying)| visit(Secret::Key(&mut keying.key))),
            Self::Deliver { content, .. } | Self::Heal { content, .. } | Self::Refill { content, .. } => {
                visit(Secret::Content(content))
            }
            Self::KeyPatch(_, patch) => visit(Secret::Key(&mut patch.keys)),
            Self::Deposit(_, parcels) => {
                parcels.iter_mut().for_each(|(draft, _)| visit(Secret::Content(&mut draft.content)))
            }
            Self::TakeParcel {
                handling: Handling::Forward(draft, ..) | Handling::ForwardUnlabelled(draft, _), ..
            } => visit(Secret::Content(&mut draft.content)),
            Self::PassParcel { content, .. } => visit(Secret::Content(content)),
            Self::BeginUpload { label: content, .. }
            | Self::Stage { piece: content, .. }
            | Self::PassOver { label: content, .. } => visit(Secret::Content(content)),
            Self::AbandonUpload(_) | Self::ExpireUploads | Self::DropUnfinished(_) | Self::JoinPieces(..) => {}
            Self::Reject(..) | Self::SettleRejected(..) | Self::ForgetRejections(..) | Self::PassCollected(..) => {}
            Self::TerminateUpload(_)
            | Self::MakeWayForUpload(..)
            | Self::TakeBackClaim(..)
            | Self::ExtendLeases(_)
            | Self::ErasePieces(_)
            | Self::EraseKeys(..)
            | Self::MarkQuiet { .. } => {}
            Self::ForgetWords(..) | Self::SetReplyKey(..) | Self::SetSealingKeys(_) | Self::TellOfLack(..) => {}
            Self::SettleArrived { .. } | Self::CountRevocation => {}
            Self::DoubtParcelsUntil(_) | Self::Retired | Self::CountSleeps { .. } => {}
            Self::TakeParcel { .. } | Self::Recall(..) | Self::Release { .. } => {}
            Self::Claim(_) | Self::EndLeases(_) | Self::Turn(..) | Self::MarkUnwitnessed => {}
            Self::Cancel(_) | Self::Collect(_) | Self::MarkDamaged(_) | Self::Start { .. } | Self::Stop => {}
            Self::SetEpochState(_)
            | Self::SetClock { .. }
            | Self::DoubtClock(_)
            | Self::Expire { .. }
            | Self::SetContact(..) => {}
            Self::Withdraw { .. } | Self::Settle { .. } | Self::Skip(..) | Self::ForgetCursor(_) => {}
            Self::SetWatermark(..)
            | Self::SetEarlierWatermark(..)
            | Self::SetWatermarkOf07(..)
            | Self::TellCarrier { .. }
            | Self::HandOnReceipt(..)
            | Self::TellOfFetching
            | Self::MarkSound(_)
            | Self::SetKeyReturn(_)
            | Self::WriteOff(..) => {}
        }
    }

    /// The bytes of bodies and keys in one of the office's own commands.
    pub fn content_len(&self) -> usize {
        match self {
            Self::Key { keyings, .. } => keyings.iter().map(|(_, keying)| keying.key.as_bytes().len()).sum(),
            Self::Deliver { content, .. } | Self::Heal { content, .. } | Self::Refill { content, .. } => {
                content.body.len()
            }
            Self::KeyPatch(_, patch) => patch.keys.as_bytes().len(),
            Self::PassParcel { content, .. } => content.body.len(),
            Self::Deposit(_, parcels) => parcels.iter().map(|(draft, _)| draft.content.body.len()).sum(),
            Self::TakeParcel { parcel, handling: Handling::Forward(..) | Handling::ForwardUnlabelled(..), .. } => {
                parcel.body_len as usize
            }
            _ => 0,
        }
    }

    pub fn adds_to_inbox(&self) -> bool {
        matches!(self, Self::Deliver { .. } | Self::Heal { .. } | Self::Refill { .. } | Self::JoinPieces(..))
    }

    /// The queue whose spares it frees, by a word that is true whatever came before it.
    pub fn frees_spares(&self) -> Option<QueueId> {
        match self {
            Self::Settle { queue, verdict: Verdict::Collected, .. } | Self::SettleRejected(queue, ..) => Some(*queue),
            // No collection may be recorded ahead of its check.
            Self::SettleArrived { queue, .. } => Some(*queue),
            _ => None,
        }
    }

    /// The peer whose conversation issues it. Among members, only that conversation's owner may.
    pub fn conversation(&self) -> Option<OfficeId> {
        match self {
            Self::Key { keyings, .. } => keyings.first().map(|(id, _)| id.to),
            Self::Withdraw { queue, .. } | Self::Settle { queue, .. } => Some(queue.peer),
            Self::Skip(queue, _) | Self::WriteOff(queue, _) | Self::ForgetCursor(queue) => Some(queue.peer),
            Self::PassCollected(queue, ..) | Self::ErasePieces(queue) => Some(queue.peer),
            Self::ForgetWords(queue, _) | Self::SettleArrived { queue, .. } => Some(queue.peer),
            Self::SetReplyKey(peer, _) | Self::SetEarlierWatermark(peer, _) | Self::SetWatermarkOf07(peer, _) => {
                Some(*peer)
            }
            Self::KeyPatch(id, _) => Some(id.to),
            Self::SetContact(peer, _) | Self::SetWatermark(peer, _) | Self::Deposit(peer, _) => Some(*peer),
            Self::Recall(queue, _) | Self::EraseKeys(queue, _) => Some(queue.peer),
            Self::TakeParcel { parcel, .. } | Self::PassParcel { parcel, .. } => Some(parcel.id.from),
            Self::TellCarrier { from, .. } => Some(*from),
            Self::Deliver { id, .. } | Self::Heal { id, .. } | Self::Refill { id, .. } => Some(id.from),
            Self::DropUnfinished(queue) | Self::SettleRejected(queue, ..) | Self::ForgetRejections(queue, _) => {
                Some(queue.peer)
            }
            Self::BeginUpload { .. } | Self::Stage { .. } | Self::AbandonUpload(_) | Self::ExpireUploads => None,
            Self::JoinPieces(..) | Self::Reject(..) | Self::TerminateUpload(_) | Self::MakeWayForUpload(..) => None,
            Self::TakeBackClaim(..) | Self::ExtendLeases(_) | Self::PassOver { .. } => None,
            Self::AcceptOverSpares(_) | Self::AcceptUpload { .. } | Self::MarkSound(_) => None,
            Self::Accept(_) | Self::Cancel(_) | Self::Collect(_) | Self::MarkDamaged(_) => None,
            Self::SetKeyReturn(_) | Self::Claim(_) | Self::EndLeases(_) | Self::Turn(..) => None,
            Self::TellOfFetching | Self::SetSealingKeys(_) | Self::TellOfLack(..) => None,
            Self::Retired | Self::CountSleeps { .. } => None,
            Self::DoubtParcelsUntil(_) | Self::CountRevocation => None,
            Self::Release { .. } | Self::HandOnReceipt(..) | Self::MarkUnwitnessed | Self::MarkQuiet { .. } => None,
            Self::Start { .. }
            | Self::Stop
            | Self::SetEpochState(_)
            | Self::SetClock { .. }
            | Self::DoubtClock(_)
            | Self::Expire { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Delivered,
    Collected,
    /// The recipient will never deliver it. With `in_doubt`, it may have done so before a crash, if it was keyed.
    Skipped {
        in_doubt: bool,
    },
    /// It will never deliver it, and no longer knows whether it has.
    Forgotten,
    /// The recipient is revoked, so nobody is left to say. A revocation can be undone, so a message with a sealed copy
    /// stays overdue until its deadline would stop that copy.
    Unknowable,
    /// The recipient does not answer. Only a message that has been overdue for very long gives up on its word.
    Unanswered,
    /// The recipient will never deliver it. Both disks may have gone back, so it may have arrived though it has no key here.
    SkippedUnrecorded,
}

/// What a command did that the office or a client must hear of, once it is durable and in this order.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a change lives only until its commit is announced")]
pub enum Change {
    /// One for each draft. The store has filled in a new message's envelope.
    Accepted(Vec<Admission>),
    Refused(Refusal),
    /// It is now overdue, has failed, or has been forgotten.
    Withdrawn(Outgoing),
    /// This recipient has had other mail under this office's ids.
    Impersonated(OfficeId),
    ParcelsInDoubt(Time),
    /// The spares at these positions have been erased.
    Released(QueueId, Ranges),
    /// The store's epoch, and how many messages it has now been delivered.
    Received(u32, u64),
    /// Mail has got sealed copies. With the orders of the oldest of it, and of the last parcel.
    Copied {
        oldest: u64,
        last_parcel: u64,
    },
    /// A train has got a ledger. With the order of its first message, and the count of that incarnation's keyings.
    Keyed {
        order: u64,
        by: crate::Incarnation,
        keyings: u64,
        to: OfficeId,
        messages: u64,
        is_rescue: bool,
    },
    /// With the count of that incarnation's keyings.
    RevocationCounted(crate::Incarnation, u64),
    /// It has left the inbox. Each piece of a file has one.
    Collected(Incoming),
    /// Comes before its `Collected`.
    Rejected(Incoming, String),
    Damaged(Incoming),
    /// The mailbox has taken the sealed copy of the message at this position, or never will.
    Deposited {
        queue: QueueId,
        position: u64,
        is_held: bool,
    },
    /// The same for the tombstone of a run that ends at this position.
    Buried {
        queue: QueueId,
        position: u64,
        is_held: bool,
    },
    /// The keys of the train that begins at this position had no room, so no share of it may leave.
    NoRoomToKey(QueueId, u64),
    /// Nor had the parcels for this peer, of which the first was a sealed copy of this message, if of any.
    NoRoomToDeposit(OfficeId, Option<(QueueId, u64)>),
    /// A parcel has come for the conversation with `from`.
    Parcel {
        from: OfficeId,
        parcel: Incoming,
        content: Content,
    },
    ForCarrier {
        from: OfficeId,
        carrier: OfficeId,
        word: ParcelWord,
    },
    ReceiptOwed(OfficeId, OwedReceipt),
    Fetching,
    FileLacks(OfficeId, u64),
    SealingKeys(super::SealingKeys),
    /// After `Expire`: the earliest deadline of each kind that is left.
    Deadlines(Vec<Deadline>),
    /// No message up to this order awaits a stamp.
    Stamped(u64, super::Dating),
    /// `None` if the lease has been deleted.
    Leased(super::InboxQueue, Option<Lease>),
}

impl Change {
    pub fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::NoRoomToKey(..) | Self::NoRoomToDeposit(..))
    }
}

/// All that a command's effect depends on, besides the tables.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    pub office: OfficeId,
    pub incarnation: Incarnation,
    /// Running time, which leaves out sleep and time switched off.
    pub now: Time,
    /// How long the machine says that it has slept in this start. A log has no sleep.
    pub slept: Time,
    /// Network time, as the office that issued the command had it. It can only be behind.
    pub heard_time: Option<Time>,
    /// The machine's own clock, since 1970. It dates mail until network time is known, and decides nothing.
    pub wall_clock: Time,
    pub limits: Limits,
}

/// On the outbox. Urgent mail may go an eighth past each, so that other mail cannot shut it out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    pub messages: u64,
    pub bytes: u64,
    pub messages_per_recipient: u64,
    pub bytes_per_recipient: u64,
}

/// A message that a client has handed over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft {
    pub to: OfficeId,
    #[serde(with = "outline::content")]
    pub content: Content,
    /// From now.
    pub deadline: Time,
    pub retry: Option<RetryKey>,
    /// One command's drafts have one account.
    pub payer: Payer,
}

/// An idempotency key's hash, and a hash of the message under that key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryKey {
    pub key: [u8; 16],
    pub fingerprint: [u8; 16],
}

impl RetryKey {
    /// Of the fingerprint. The rest tells how the recipient was named, in which a repeat may differ.
    pub const CONTENT_LEN: usize = 12;
}

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "most admissions are new")]
pub enum Admission {
    /// A member that did not take the message has no content for it, and loads that when it needs it.
    New(Outgoing, Option<Content>),
    /// Its idempotency key belongs to this earlier message.
    Repeat(MessageId),
}

impl Admission {
    pub fn is_of_inner_piece(&self) -> bool {
        matches!(self, Self::New(message, _) if message.is_inner_piece())
    }

    pub fn id(&self) -> MessageId {
        match self {
            Self::New(message, _) => message.id,
            Self::Repeat(id) => *id,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The draft at this index reuses a key with other bytes or another recipient.
    KeyConflict(usize),
    OutboxFull,
    /// The drafts' account has its part of the outbox: in bytes, or else in the number of messages.
    AccountFull {
        by_bytes: bool,
    },
    /// Each of these two also names the later recipients that either would refuse.
    RecipientFull(OfficeId, Vec<OfficeId>),
    TooManyChannels(OfficeId, Vec<OfficeId>),
    /// With the tables' own words.
    NoRoom(String),
    /// It has expired or been abandoned.
    NoSuchUpload,
    /// The upload does not have the bytes that the command takes it to have.
    WrongOffset,
    /// Past the length that it declared, the largest file, or [`MOST_PIECES`](super::MOST_PIECES).
    TooLarge,
    /// Even an empty outbox would refuse it.
    NeverFits,
    TooManyUploads,
    /// The upload has become this message.
    UploadAccepted(MessageId),
}
