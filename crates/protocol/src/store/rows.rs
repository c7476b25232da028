//! What the tables hold. Enums are stored by position, so new variants go at the end.

use super::{Account, Amount, Authors, Charge, ClockOffset, Context, Dating, Recent, Rejections, Trail, Unfinished};
use crate::ids::short_hash;
use crate::{Incarnation, MessageId, QueueId, Ranges, StoreId, Stream, StreamKey, Time};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_flow::Ledger;
pub use splitmesh_roster::Epoch;
use splitmesh_roster::{OfficeId, PublicKey};
use splitmesh_sharing::{Envelope, Key, MAX_BODY, Origin, Piece, Priority, Salt, Shape, Threads};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// The one row that describes the store itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Messages accepted and delivered, in the life of the store.
    pub accepted: u64,
    pub received: u64,
    pub outbox_messages: u64,
    /// What `OutboxUsage` adds up to, for readers of the store.
    pub outbox_bytes: u64,
    pub inbox_messages: u64,
    pub inbox_bytes: u64,
    /// The present incarnation, or the last.
    pub start: Option<Start>,
    pub epoch_state: EpochState,
    /// Network time less running time, when it was last known, and whether this incarnation has known it.
    pub clock_offset: Option<(Time, bool)>,
    /// Whoever makes the tables draws it.
    pub stream_key: StreamKey,
    /// Of the outbox's and the inbox's messages, those that are inner pieces of files.
    pub outbox_pieces: u64,
    pub inbox_pieces: u64,
    /// The uploads that have yet to expire.
    pub uploads: u64,
    /// The network time of its last start that followed a crash or was [unwitnessed](Start::is_unwitnessed).
    /// `Time::MAX` until that is heard.
    pub unwitnessed_at: Option<Time>,
}

impl Header {
    /// As clients count them, with each file once.
    pub fn outbox_entries(&self) -> u64 {
        self.outbox_messages - self.outbox_pieces
    }

    pub fn inbox_entries(&self) -> u64 {
        self.inbox_messages - self.inbox_pieces
    }

    /// Before a start: the last run's end may have been undone, and no claim of an epoch will void what that opened.
    pub(crate) fn may_take_replays(&self) -> bool {
        self.start.is_some_and(|last| !last.stopped_cleanly) && self.epoch_state.is_held()
    }

    /// The time since 1970, if this incarnation has heard it from the relays.
    pub fn network_time(&self, now: Time) -> Option<Time> {
        self.clock_offset.and_then(|(offset, is_fresh)| is_fresh.then_some(now + offset))
    }

    /// Gives the incarnation, and its count.
    pub(super) fn count_keying(&mut self) -> Option<(Incarnation, u64)> {
        let start = self.start.as_mut()?;
        (start.keyings, start.is_quiet) = (start.keyings + 1, false);
        Some((start.incarnation, start.keyings))
    }

    /// Network time is then unknown until it is set again, but no earlier than the last offset gives.
    pub(super) fn doubt_clock(&mut self) {
        self.clock_offset.iter_mut().for_each(|(_, is_fresh)| *is_fresh = false);
    }

    /// By a log, in this incarnation. It is bounded closely only if some mail was dated by a member's own clock.
    pub fn most_time_lost(&self) -> Time {
        let first_offset = self.start.and_then(|start| start.first_offset).map_or(Time::ZERO, ClockOffset::get);
        self.network_time(Time::ZERO).unwrap_or_default().saturating_sub(first_offset)
    }

    /// The best guess, which no deadline may go by. After a sleep it takes the machine's word only for its length.
    pub fn date(&self, now: Time, wall_clock: Time) -> Time {
        let from_before_sleep = || Some(now + self.start?.dating.least_offset?.max(self.clock_offset?.0));
        self.network_time(now).or_else(from_before_sleep).unwrap_or(wall_clock)
    }
}

/// How a store stands to the epoch in the office's card.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochState {
    /// The first store of its key, which needs no claim.
    #[default]
    First,
    /// It takes the place of one that was lost, and has yet to claim an epoch.
    New,
    /// It was restored, or found to be old, and has yet to claim an epoch.
    Old,
    /// The relays may not all have the claim yet.
    Claiming(Epoch),
    Holding(Epoch),
}

/// Orders incarnations whose stores know nothing of each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Era {
    /// A hash of the office's key. Zero for an incarnation from before protocol 2.
    #[n(0)]
    pub key: u64,
    #[n(1)]
    pub epoch: u32,
}

impl Era {
    /// Whether an incarnation that held this era ran after a delivery in `other`. So one that a twin overtook goes on.
    pub(crate) fn outlived(self, other: Self) -> bool {
        self.key == other.key && self.epoch > other.epoch
    }

    pub fn key_hash(key: PublicKey) -> u64 {
        short_hash(&key.0)
    }
}

/// One incarnation that this store has been through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// Counts the store's starts.
    pub number: u64,
    pub incarnation: Incarnation,
    pub era: Era,
    pub had_mail: bool,
    /// Its last command was `Stop`, so this store holds all that it did.
    pub stopped_cleanly: bool,
    /// Too few relays remembered the office to show that no run before this one has been undone.
    pub is_unwitnessed: bool,
    /// The relays have been told of all its mail, and would have heard at once of any more.
    pub is_quiet: bool,
    /// How many trains it has keyed, and tokens it has revoked.
    pub keyings: u64,
    /// As it first heard it, if it had accepted mail by then. That dates the mail.
    pub first_offset: Option<ClockOffset>,
    pub dating: Dating,
    /// How many messages the store had accepted as it began. `None` before version 0.6.
    pub accepted_before: Option<u64>,
    /// Its mail's passwords follow from this. `None` before version 0.6.
    pub secret: Option<u64>,
}

/// The office's key has been brought back, and its starts from this one on have run since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReturn {
    /// A hash of all its keys so far, which tells one return from another.
    pub keys: u64,
    pub first_start: u64,
}

/// A message that this office accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub id: MessageId,
    /// Rises with each acceptance, across incarnations.
    pub order: u64,
    pub stream: Stream,
    pub position: u64,
    pub body_len: u32,
    /// For people to read, in milliseconds since 1970.
    pub sent_at_ms: u64,
    pub deadline: Deadline,
    pub keyed: bool,
    /// How many further sharings it has had since.
    pub rescues: u8,
    pub progress: Progress,
    pub carriage: Carriage,
    pub charge: Charge,
    pub piece: Option<Piece>,
    /// The length that clients know, if the body is compressed.
    pub expanded_len: Option<u32>,
}

/// What a message has to do with mailboxes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carriage {
    #[default]
    Direct,
    /// A sealed copy is on its way to the recipient's mailbox, in this parcel.
    Deposited(MessageId),
    Held,
    /// It needs another sealed copy. An earlier one may yet arrive.
    Lapsed,
    /// It is the parcel with the sealed copy of the message at this position.
    CopyOf(QueueId, u64),
    /// It is a parcel that this office holds as a mailbox, from that one.
    HeldFor(OfficeId),
    /// It is the parcel with the tombstone for a run of positions that ends with this one.
    TombstoneOf(QueueId, u64),
    /// As `HeldFor`, with the label by which its sender can have it erased.
    HeldAs(OfficeId, u64),
    /// As `HeldFor`, for a tombstone that has found its mail in this line, or in one beside it. Those wait for it.
    HeldAhead(OfficeId, Stream),
    /// As `HeldAs`, and then the hash of its recipient's sealing key, which that one must keep.
    HeldSealed(OfficeId, u64, u64),
}

impl Carriage {
    /// The sender of a parcel that this office holds as a mailbox.
    pub fn held_for(self) -> Option<OfficeId> {
        match self {
            Self::HeldFor(sender)
            | Self::HeldAs(sender, _)
            | Self::HeldAhead(sender, _)
            | Self::HeldSealed(sender, ..) => Some(sender),
            _ => None,
        }
    }

    /// A sealed copy of it may exist.
    pub fn was_sealed(self) -> bool {
        matches!(self, Self::Deposited(_) | Self::Held | Self::Lapsed)
    }
}

impl Outgoing {
    /// No client knows of it, since only a file's last piece stands for the file.
    pub fn is_inner_piece(&self) -> bool {
        self.piece.is_some_and(|piece| !piece.is_last())
    }

    /// The positions of all its file's pieces, or only its own.
    pub fn file_positions(&self) -> Range<u64> {
        let (index, count) = self.piece.map_or((0, 1), |piece| (piece.index, piece.count()));
        let first = self.position - u64::from(index);
        first..first + u64::from(count)
    }

    pub(super) fn label(&self) -> Option<(u64, Incarnation, u64)> {
        let (Carriage::HeldAs(_, label) | Carriage::HeldSealed(_, label, _)) = self.carriage else { return None };
        Some((label, self.id.incarnation, self.id.seq))
    }

    /// Its recipient may have it.
    pub fn has_left(&self) -> bool {
        self.keyed || self.carriage.was_sealed()
    }

    /// Its final recipient has it, and it is kept only in case that one loses it.
    pub fn is_spare(&self) -> bool {
        self.progress == Progress::Delivered && !self.stream.is_of_parcels()
    }

    /// Its body, envelope and key are stored.
    pub fn has_content(&self) -> bool {
        !self.progress.is_settled() && !self.charge.is_released
    }

    pub fn queue(&self) -> QueueId {
        QueueId { peer: self.id.to, stream: self.stream, incarnation: self.id.incarnation }
    }
}

/// All of the first kind sort before all of the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Deadline {
    /// In running time, until the message has been [stamped](super::Stamp).
    Running(Time),
    Network(Time),
}

impl Deadline {
    /// Mail with less time than this is stamped at once. The default of 7 days is a little more.
    pub const SHORT: Time = Time::from_secs(7 * 24 * 3600 - 60);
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
    /// Nothing more will be heard of it: it gave way in an outbox with too many rows or channels, or its recipient has forgotten it.
    DeliveredAndForgotten,
    /// Given up on before it left. A copy of this store from before then would still send it, until the recipient has
    /// skipped it or its deadline has passed. To clients it is overdue.
    Withheld(Reason),
    /// The recipient's application removed it without taking it.
    Rejected,
}

impl Progress {
    /// A settled message's body and key can be erased.
    pub fn is_settled(self) -> bool {
        !matches!(self, Self::Pending | Self::Overdue(_) | Self::Withheld(_) | Self::Delivered)
    }

    /// The message fails or becomes overdue when its deadline passes.
    pub fn awaits_deadline(self) -> bool {
        matches!(self, Self::Pending | Self::Withheld(_))
    }
}

/// Why a message waits, or was given up on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    Queued,
    NoSafePlan,
    RecipientUnreachable,
    Deadline,
    Cancelled,
    Corrupt,
    RecipientRevoked,
    /// Its ledger could not finish it, and it could have no further rescue.
    Stranded,
    /// Only from before version 0.7: its ledger no longer passed the policy.
    PolicyTightened,
    /// The recipient has mail that may be later, from an incarnation that this store has no record of.
    Superseded,
    NoRandomness,
    /// The recipient has no room on its disk for more from this office.
    RecipientFull,
    /// Its shares have stopped arriving, though the recipient answers.
    Stalled,
    /// This office's budget of bytes for the month, or the recipient's, has room only for urgent mail.
    BudgetSpent,
    RecipientBudgetSpent,
    /// The recipient is away, and its mailbox takes no more from this office.
    MailboxFull,
    /// This office's own disk has no room for its key, or for a sealed copy.
    DiskFull,
    /// It is a file, and its recipient no longer has the part that had arrived.
    Incomplete,
    /// The relays run a version that cannot link to this one.
    OtherVersion,
    /// Too few relays confirm that this office has the newest rules.
    NoQuorum,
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
            Self::RecipientFull => "recipient_full",
            Self::Stalled => "stalled",
            Self::BudgetSpent => "budget_spent",
            Self::RecipientBudgetSpent => "recipient_budget_spent",
            Self::MailboxFull => "mailbox_full",
            Self::DiskFull => "disk_full",
            Self::Incomplete => "incomplete",
            Self::OtherVersion => "other_version",
            Self::NoQuorum => "no_quorum",
        }
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct Content {
    pub envelope: Envelope,
    pub body: Bytes,
}

impl Content {
    pub fn of_bytes(body: impl Into<Bytes>) -> Self {
        Self { envelope: Envelope::default(), body: body.into() }
    }

    /// Call once nothing more of it will change, so that its sender can tell it from a thief's.
    pub fn salt_with(&mut self, salt: Option<Salt>) {
        self.envelope.salt = salt;
        self.envelope.commit(Threads::Current, &self.body);
    }

    /// The length that clients know.
    pub fn own_len(&self) -> usize {
        self.envelope.own_len(self.body.len())
    }

    /// What counts against its sender's share of the inbox. A file's room goes by the length that it announces.
    pub(crate) fn counted_len(&self) -> usize {
        if self.envelope.piece.is_some() { self.own_len() } else { self.body.len() }
    }

    /// Leaves a body as it is unless that makes it shorter.
    pub fn compressed(mut self) -> Self {
        if let Some(compressed) = splitmesh_sharing::compress(&self.body) {
            (self.envelope.expanded_len, self.body) = (Some(self.body.len() as u32), compressed.into());
        }
        self
    }

    /// As its sender's client gave it.
    pub fn expanded(mut self) -> Option<Self> {
        if let Some(len) = self.envelope.expanded_len.take() {
            self.body = splitmesh_sharing::expand(&self.body, len)?.into();
        }
        Some(self)
    }
}

impl std::fmt::Debug for Content {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Content({} bytes)", self.body.len())
    }
}

/// All that fixes the shares of one sharing and who may see them. It never changes, though a rescue's takes its place.
#[derive(Clone, Debug)]
pub struct Keying {
    /// The incarnation that keyed it, and which rescue it is, if not zero. They tell one sharing of a message from another.
    pub sharing: Incarnation,
    pub rescue: u8,
    pub shape: Shape,
    /// The messages of a train have the same one.
    pub ledger: Arc<Ledger>,
    pub key: Key,
    /// Only as it is loaded: the key of its last patch.
    pub patch_key: Option<Key>,
}

/// A rescue that carries only some shares of its message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PatchKeying {
    pub sharing: Incarnation,
    pub rescue: u8,
    pub shape: Shape,
    pub ledger: Ledger,
    /// The message's key and then its own, which are stored as one.
    #[serde(skip)]
    pub keys: Key,
    pub own_key_at: u32,
}

/// What one recipient has in the outbox. A start works it out from the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// What is not yet delivered, by the length of each body.
    pub(super) undelivered: BTreeMap<Account, Amount>,
    /// The same for what is delivered, and still kept.
    pub(super) spares: BTreeMap<Account, Amount>,
    pub numbering: Numbering,
    /// The queues that have unsettled messages.
    pub(super) queues: BTreeMap<(Stream, Incarnation), QueueTally>,
    /// How many of those each scoped token has in each named channel.
    pub(super) tokens_channels: BTreeMap<(Account, Stream), u64>,
    /// The disk that the parcels take which this office holds as a mailbox, by sender and whether they are urgent.
    pub(super) parcels: BTreeMap<(OfficeId, bool), u64>,
    /// How many of them are in a common stream, by sender.
    pub(super) common_parcels: BTreeMap<(OfficeId, Stream), u64>,
    /// Those that have labels, each with the rest of its id.
    pub(super) labelled: BTreeSet<(u64, Incarnation, u64)>,
    /// How many of this office's own parcels have yet to be keyed.
    pub unkeyed_copies: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct QueueTally {
    pub spares: u64,
    pub others: u64,
}

/// The next numbers for one recipient. Only members store it, since their incarnation outlives a process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    pub(super) incarnation: Option<Incarnation>,
    pub(super) next_seq: u64,
    pub(super) next_positions: BTreeMap<Stream, u64>,
    #[serde(deserialize_with = "super::added::or_default")]
    pub(super) last_digests: BTreeMap<Stream, u64>,
}

impl Backlog {
    pub(super) fn add(&mut self, message: &Outgoing) {
        self.book_amount(message, u64::saturating_add);
        self.book_queue(message, u64::saturating_add);
        self.book_parcel(message, u64::saturating_add);
        self.labelled.extend(message.label());
    }

    pub(super) fn remove(&mut self, message: &Outgoing) {
        self.book_amount(message, u64::saturating_sub);
        self.book_queue(message, u64::saturating_sub);
        self.book_parcel(message, u64::saturating_sub);
    }

    pub(super) fn queues_of(&self, stream: Stream) -> impl Iterator<Item = (Incarnation, QueueTally)> {
        let queues = self.queues.range((stream, Incarnation(0))..=(stream, Incarnation(u64::MAX)));
        queues.map(|((_, incarnation), tally)| (*incarnation, *tally))
    }

    pub(super) fn has_stream(&self, stream: Stream) -> bool {
        self.queues_of(stream).next().is_some()
    }

    fn book_queue(&mut self, message: &Outgoing, change: fn(u64, u64) -> u64) {
        let key = (message.stream, message.id.incarnation);
        let tally = self.queues.entry(key).or_default();
        let count = if message.is_spare() { &mut tally.spares } else { &mut tally.others };
        *count = change(*count, 1);
        if *tally == QueueTally::default() {
            self.queues.remove(&key);
        }
        if message.charge.account != Account::OFFICE && message.stream.is_named_channel() {
            let key = (message.charge.account, message.stream);
            let count = change(self.tokens_channels.remove(&key).unwrap_or(0), 1);
            self.tokens_channels.extend((count > 0).then_some((key, count)));
        }
    }

    fn book_amount(&mut self, message: &Outgoing, change: fn(u64, u64) -> u64) {
        if !message.charge.is_released {
            let book = if message.is_spare() { &mut self.spares } else { &mut self.undelivered };
            let Amount { messages, bytes } = book.remove(&message.charge.account).unwrap_or_default();
            let amount = Amount { messages: change(messages, 1), bytes: change(bytes, message.body_len.into()) };
            book.extend((amount.messages > 0).then_some((message.charge.account, amount)));
        }
    }

    fn book_parcel(&mut self, message: &Outgoing, change: fn(u64, u64) -> u64) {
        let Some(sender) = message.carriage.held_for() else {
            let is_unkeyed_copy = message.stream.is_of_parcels() && !message.keyed;
            self.unkeyed_copies = change(self.unkeyed_copies, is_unkeyed_copy.into());
            return;
        };
        let account = (sender, message.stream.priority() == Priority::Urgent);
        let held = self.parcels.remove(&account).unwrap_or(0);
        let held = change(held, charge_for(message.body_len as usize));
        self.parcels.extend((held > 0).then_some((account, held)));
        if message.stream == Stream::of_parcels(message.stream.priority()) {
            let count = change(self.common_parcels.remove(&(sender, message.stream)).unwrap_or(0), 1);
            self.common_parcels.extend((count > 0).then_some(((sender, message.stream), count)));
        }
    }
}

/// What a sender remembers of a recipient, so that it can tell which messages that one may have shown and forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "super::earlier::ContactRow", into = "super::earlier::ContactRow")]
pub struct Contact {
    /// The last of the recipient's incarnations that was offered mail.
    pub incarnation: Option<Incarnation>,
    /// The number of the sender's last start that made it an offer. It has seen no mail of a later one.
    pub offered_by: u64,
    /// In each queue, an earlier incarnation may have shown the positions below this.
    pub doubts: Vec<(Stream, Incarnation, u64)>,
    /// The recipient's store that mail was last offered or sealed to, if that had an epoch. Before that, the one that
    /// it had when mail was first accepted, unless that was its first.
    pub store: Option<StoreId>,
    /// `None` until mail is first deposited.
    pub round: Option<Box<Round>>,
    pub losses: Option<Box<Losses>>,
}

/// The lost incarnations that a pair's last mail was found to be from, so that each is dealt with once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    pub own: Option<Incarnation>,
    pub theirs: Option<Incarnation>,
}

/// Deposits are begun again in a new round, so that a refusal of the earlier ones is not taken for one of the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub number: u32,
    pub route: Route,
    /// In network time. The oldest copy that the recipient has yet to fetch was left about then.
    pub held_since: Option<Time>,
    /// The contact's store has changed since its last offer. Unless the new one vouches for the incarnation that had
    /// that offer, what was keyed is in doubt.
    pub has_moved: bool,
    /// Every held copy has asked to be kept until its deadline, as none did before version 0.7.
    pub lasts_to_deadlines: bool,
    /// The stream whose copies go in each of the mailbox's [side lines](Stream::on_side_line).
    pub side_lines: [Option<Stream>; Stream::SIDE_LINES],
}

impl Round {
    pub(crate) fn side_line_of(&self, stream: Stream) -> Option<u8> {
        (1..).zip(self.side_lines).find(|(_, its)| *its == Some(stream)).map(|(number, _)| number)
    }
}

/// The three stores that a deposit rests on. If any of them is replaced, the mail is sealed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub sender: StoreId,
    pub mailbox: StoreId,
    pub recipient: StoreId,
}

/// A message in the inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub id: MessageId,
    /// Rises with each delivery, across incarnations.
    pub order: u64,
    pub stream: Stream,
    pub position: u64,
    pub body_len: u32,
    /// For people to read, in milliseconds since 1970. `None` for mail from before protocol 2.
    pub received_at_ms: Option<u64>,
    pub stored_by: Incarnation,
    /// [`Era::key_hash`] of the key that sent it. Zero for mail from before protocol 2.
    pub sender_key: u64,
    /// Its sender said that an earlier incarnation may have shown it.
    pub in_doubt: bool,
    /// Its content failed its checksum, and is being fetched again.
    pub damaged: bool,
    pub piece: Option<InboxPiece>,
    /// Only if the body is compressed.
    pub expanded_len: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboxPiece {
    pub of: Piece,
    /// The piece before it.
    pub after: Option<MessageId>,
}

impl Incoming {
    /// The length that clients know.
    pub fn own_len(&self) -> u32 {
        self.expanded_len.unwrap_or(self.body_len)
    }

    /// See [`Content::counted_len`].
    pub(crate) fn counted_len(&self) -> usize {
        (if self.piece.is_some() { self.own_len() } else { self.body_len }) as usize
    }

    /// No client sees it, since only a file's last piece stands for the file.
    pub fn is_inner_piece(&self) -> bool {
        self.piece.is_some_and(|piece| !piece.of.is_last())
    }

    pub fn queue(&self) -> QueueId {
        QueueId { peer: self.id.from, stream: self.stream, incarnation: self.id.incarnation }
    }

    /// Whether an incarnation before `living` may have shown it.
    pub fn is_redelivered(&self, living: Incarnation) -> bool {
        self.in_doubt || self.stored_by != living
    }
}

/// How far a recipient has got in one of a sender's queues. It alone decides what is delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Every position below this is delivered, or is in `skipped`.
    pub next: u64,
    /// Never to be delivered from this store, or lost from it. Those from `next` on have had a tombstone.
    pub skipped: Ranges,
    /// Those of them that were delivered, and then discarded as unreadable.
    pub lost: Ranges,
    /// Below this, it no longer knows what it skipped.
    pub known_from: u64,
    /// Rises with each of the sender's queues that first delivers. Zero until then.
    pub rank: u64,
    /// The sender's era when this queue last delivered. The queue's incarnation began no later.
    pub era: Era,
    /// The number in the id of its last delivery.
    pub last_seq: u64,
    /// Its stream [by name](Stream::by_name), once a message has shown that. Order holds among the queues that share it.
    pub channel: Option<Stream>,
    pub unfinished: Option<Box<Unfinished>>,
    pub rejections: Option<Box<Rejections>>,
    /// Of all the mail that it has delivered.
    pub authors: Option<Authors>,
    /// The latest of that mail's.
    pub origin: Option<Origin>,
    /// The number of its last message that came in shares, and when. Its sender must have a ledger for that.
    /// Only the store keeps it.
    pub last_sharing: Option<Box<(u64, Time)>>,
    /// Versions 0.6 and 0.7 counted its deliveries. It only keeps its place in the row.
    pub retired_count: u64,
    #[serde(deserialize_with = "super::added::or_default")]
    pub trail: Trail,
    #[serde(deserialize_with = "super::added::or_default")]
    pub recent: Recent,
}

impl Cursor {
    pub(crate) const SKIPPED_RANGES_KEPT: usize = 2048;
    /// Every second message of a mailbox's default quota.
    pub(crate) const MOST_RANGES_AHEAD: usize = 1 << 16;

    /// Moves on to `position`, past all that lies before it.
    pub(crate) fn skip_to(&mut self, position: u64) {
        let from = self.next;
        self.next = position.max(from);
        self.write_off(from..position);
    }

    /// Only for the logs of versions 0.6 and 0.7.
    pub(crate) fn pass_collected(&mut self, position: u64, author: Authors) {
        (self.next, self.authors) = (self.next.max(position + 1), Some(author.and(self.authors)));
    }

    pub(crate) fn write_off(&mut self, positions: std::ops::Range<u64>) {
        self.skipped.insert(positions);
        let kept = Self::SKIPPED_RANGES_KEPT + self.ranges_ahead();
        self.known_from = self.known_from.max(self.skipped.keep_highest(kept).unwrap_or(0));
    }

    /// Those that have had a tombstone, and that it has yet to reach.
    pub(crate) fn ranges_ahead(&self) -> usize {
        self.skipped.within(self.next..u64::MAX).count()
    }

    pub(crate) fn lose(&mut self, position: u64) {
        self.write_off(position..position + 1);
        self.lost.insert(position..position + 1);
    }

    pub(crate) fn note_author(&mut self, envelope: &Envelope) -> Authors {
        self.origin = self.origin.max(envelope.origin);
        *self.authors.insert(Authors::of(envelope.password).and(self.authors))
    }

    pub(super) fn note_sharing(&mut self, seq: u64, header: &Header, context: &Context) {
        self.last_sharing = Some(Box::new((seq, header.date(context.now, context.wall_clock))));
    }

    /// The first of the positions that it has skipped since its last delivery.
    pub(crate) fn reopens_from(&self) -> Option<u64> {
        let last = self.skipped.within(0..self.next).last().filter(|last| last.end == self.next)?;
        Some(last.start.max(self.lost.end())).filter(|from| *from < self.next)
    }

    /// Whether a message at this position would be in order.
    pub(crate) fn can_deliver(&self, position: u64) -> bool {
        (self.reopens_from().unwrap_or(self.next)..=self.next).contains(&position)
    }

    pub(crate) fn deliver(&mut self, channel: Stream, position: u64, seq: u64, rank: u64, era: Era) {
        self.channel.get_or_insert(channel);
        self.skipped.remove(position..position + 1);
        (self.next, self.last_seq, self.rank, self.era) =
            (self.next + u64::from(position >= self.next), seq, rank, era);
    }
}

/// Whether some message would find no room, if the inbox may take so much more.
pub fn is_disk_short(inbox_room: u64) -> bool {
    inbox_room < MAX_BODY as u64
}

/// What the disk holds beside each body and each key, against a bad block.
pub const PARITY_BYTES: u64 = 4096;

/// What a body counts for against a quota. Even an empty one takes a page.
pub(crate) fn charge_for(body_len: usize) -> u64 {
    body_len.max(4096) as u64
}

/// What a message of the inbox takes of the disk.
pub(crate) fn inbox_disk_for(body_len: usize) -> u64 {
    charge_for(body_len) + PARITY_BYTES
}
