//! The one control frame between offices. Each part states facts in full, so losing or repeating one is harmless.
//!
//! It passes single relays, so nothing that a user or a program wrote belongs in it.

use super::{Bits, LinkReport, Token, TransferId};
use crate::order::QueueKey;
use crate::store::{Authors, CheckedDates, ClockOffset, Era, Trail};
use crate::{Incarnation, Ranges, StoreId, Stream};
use minicbor::{Decode, Encode};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_sharing::Priority;
use std::collections::BTreeSet;

/// Names one control frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Serial {
    #[n(0)]
    pub incarnation: Incarnation,
    /// Rises with each frame that the incarnation sends to this peer. Its high half is the term.
    #[n(1)]
    pub count: u64,
}

impl Serial {
    /// Enough for a century at 66 frames a second. The bits above hold 67 million terms.
    const BITS_IN_A_TERM: u32 = 38;

    /// Where a term's counts begin, and its columns of stock.
    pub(crate) fn start_of(term: u32) -> u64 {
        u64::from(term) << Self::BITS_IN_A_TERM
    }

    /// Rises when the conversation moves to another member of the speaker's office.
    pub(crate) fn term(self) -> u32 {
        (self.count >> Self::BITS_IN_A_TERM) as u32
    }

    /// The one process that spoke, for as long as it held the conversation.
    pub(crate) fn speaker(self) -> (Incarnation, u32) {
        (self.incarnation, self.term())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Control {
    #[n(0)]
    pub serial: Serial,
    /// The newest frame heard from the peer: the answer to its challenge.
    #[n(1)]
    pub echo: Option<Serial>,
    /// Asks for an answer on this many lanes. Zero asks for none.
    #[n(2)]
    pub ask: u8,
    /// The version of the peer's link report that the speaker holds.
    #[n(3)]
    pub report_held: u32,
    #[n(4)]
    pub report: Option<LinkReport>,
    #[n(5)]
    pub greeting: Option<Greeting>,
    #[n(6)]
    pub offer: Option<Offer>,
    #[n(7)]
    pub ack: Option<Ack>,
    /// The speaker's budget of bytes for the month is spent, so it is to be sent only urgent mail, and no stock.
    #[n(8)]
    pub is_budget_spent: Option<bool>,
    /// Protocol 2 leaves it out.
    #[n(9)]
    pub protocol: Option<u8>,
    /// Frames to the speaker may wait this long in a queue, which is no reason to send them again.
    #[n(10)]
    pub delay_ms: Option<u16>,
    /// Others are writing to the speaker too, so a first window that no ack has named is to be no wider than this.
    #[n(11)]
    pub crowded_window: Option<u32>,
    /// In a challenge, for the shares that leave before the first ack.
    #[n(12)]
    pub token: Option<Token>,
    /// The peer has listed unfinished transfers, and the speaker has nothing left to send, so it makes no offer.
    #[n(13)]
    pub owes_nothing: Option<bool>,
    /// The speaker is the hearer's mailbox, and has passed on all its notes. It tells whether any parcel is left.
    #[n(20)]
    pub holds_mail: Option<bool>,
    /// The offices for which the speaker has parcels under way to the hearer, as their mailbox.
    #[n(21)]
    pub deposits_for: Option<Vec<u32>>,
    /// The speaker is the hearer's mailbox. It tells whether a sender last said that of the hearer.
    #[n(22)]
    pub awaits_parcel: Option<bool>,
    /// If it `holds_mail`, and knows them all: the hashes of the sealing keys that those parcels need.
    #[n(24)]
    pub held_keys: Option<Vec<u64>>,
    /// The speaker's uplink is thin, so an offer is to list about this many queues.
    #[n(14)]
    pub most_queues: Option<u16>,
    /// The speaker has no key with which to leave a rejection for the hearer at a mailbox.
    #[n(15)]
    pub lacks_reply_key: Option<bool>,
    /// Answers that, beside an offer: the speaker's public key for parcels.
    #[n(16)]
    pub reply_key: Option<minicbor::bytes::ByteVec>,
    /// The speaker can read short shares, and its charter has chosen them.
    #[n(17)]
    pub reads_short: Option<bool>,
    /// In place of an echo, beside a first offer: the hearer's incarnation, as relays have named it.
    #[n(30)]
    pub early_for: Option<Incarnation>,
}

pub type Known = [Option<Incarnation>; 2];

/// What each side remembers of the other from before the session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Greeting {
    /// The last of the hearer's incarnations that the speaker offered mail to, and the last that it adopted. It may
    /// yet offer mail to that one, before the answer to this frame comes.
    #[n(0)]
    pub knew: Known,
    /// Answers `knew`: those that stopped cleanly, and whose every act the speaker's store holds.
    #[n(1)]
    pub vouches_for: Known,
    /// The last message that the speaker had from the hearer.
    #[n(2)]
    pub last_received: Option<Latest>,
    /// Answers `last_received`: the speaker's store has no record of that incarnation.
    #[n(3)]
    pub disowns: Option<Incarnation>,
    /// The speaker's store, unless it has yet to claim an epoch.
    #[n(4)]
    pub store: Option<StoreId>,
    /// Answers the first of `knew`: since that one began, or else ever, no run can have been undone unnoticed.
    #[n(5)]
    pub has_no_gap: Option<bool>,
}

/// The last delivery from a sender, in one stream or in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Latest {
    #[n(0)]
    pub incarnation: Incarnation,
    #[n(1)]
    pub seq: u64,
    #[n(2)]
    pub era: Era,
}

/// What a sender holds for the recipient.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Offer {
    /// By stream, and within one in the order of delivery.
    #[n(0)]
    pub queues: Vec<QueueOffer>,
    /// The highest epoch that the sender knows its office to have had. `None` until its relays agree on the roster.
    #[n(1)]
    pub epoch: Option<u32>,
    /// No share of the living incarnation's messages below this number is on its way.
    #[n(2)]
    pub settled_below: u64,
    #[n(3)]
    pub demand: Option<Demand>,
    /// Slots that hold missing shares, as operator and index.
    #[n(4)]
    pub please_link: Option<Vec<(u16, u16)>>,
    #[n(12)]
    pub settled: Option<Settled>,
    /// Left out if the offer has room for all.
    #[n(13)]
    pub page: Option<Box<Page>>,
    #[n(14)]
    pub oldest_owed: Option<Box<OldestOwed>>,
}

/// The queues whose turn it is, of those that only await collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Page {
    #[n(0)]
    pub from: QueueKey,
    #[n(1)]
    pub until: Option<QueueKey>,
}

impl Page {
    pub(crate) fn has(&self, key: QueueKey) -> bool {
        self.from <= key && self.until.is_none_or(|until| key < until)
    }
}

/// The sender knows of all its earlier mail whether it has arrived. No watermark may pass this point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct OldestOwed {
    #[n(0)]
    pub stream: Stream,
    #[n(1)]
    pub seq: u64,
    /// With its era and its start's number. An offer leaves the living one out.
    #[n(2)]
    pub start: Option<(Incarnation, Era, u64)>,
}

/// Lets the recipient forget cursors. The offer lists every unsettled queue of its page, and no ended queue at all has
/// mail to deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Settled {
    /// All of the living incarnation's messages below this number have settled, and it has none from the next on.
    #[n(0)]
    pub below_seq: u64,
    #[n(1)]
    pub next_seq: u64,
}

/// What a sender has yet to send, if its first windows do not cover that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Demand {
    /// Each priority's are in the order that they will be sent.
    #[n(0)]
    pub wants: Vec<Want>,
    /// The sender's uplink.
    #[n(1)]
    pub kbit_s: Option<u32>,
    /// The length of the first share that it would send.
    #[n(2)]
    pub share_len: u16,
}

/// A transfer's offsets count all the bytes of shares that it has sent, so a repair moves its end on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Want {
    #[n(0)]
    pub id: TransferId,
    #[n(1)]
    pub priority: u8,
    /// The offset that it has reached, and the one that it would like to.
    #[n(2)]
    pub sent: u64,
    #[n(3)]
    pub end: u64,
    /// Its manifest's peak.
    #[n(4)]
    pub space: u32,
}

impl Want {
    pub(crate) fn priority(&self) -> Priority {
        Priority::ALL.get(usize::from(self.priority)).copied().unwrap_or(Priority::Bulk)
    }
}

/// The answer to a [`Want`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Grant {
    #[n(0)]
    pub id: TransferId,
    /// All before this offset has arrived or is lost.
    #[n(1)]
    pub seen: u64,
    /// A share may begin before this offset.
    #[n(2)]
    pub granted: u64,
    /// The recipient will grant up to this one without being asked again.
    #[n(3)]
    pub end: u64,
    /// The rate to send what is granted at, if that is less than the sender's path carries.
    #[n(4)]
    pub kbit_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct QueueOffer {
    #[n(0)]
    pub stream: Stream,
    /// Left out for the living one.
    #[n(1)]
    pub ended: Option<Incarnation>,
    /// The recipient skips every position below `end` that it has yet to deliver and that is not among these.
    #[n(2)]
    pub owed: Ranges,
    #[n(3)]
    pub end: u64,
    /// More follows `end` than fits in this offer. Otherwise all that follows is owed if the queue is the living
    /// incarnation's, and nothing if it has ended.
    #[n(4)]
    pub is_cut: bool,
    /// The sender asks what became of the positions from this one on,
    #[n(5)]
    pub ask_from: u64,
    /// and whether those from this one on have been collected.
    #[n(6)]
    pub audit_from: Option<u64>,
    /// An earlier incarnation of the recipient may have shown the positions below this.
    #[n(7)]
    pub doubt_below: Option<u64>,
    /// Some incarnation of the recipient has stored the position just below this.
    #[n(8)]
    pub delivered_below: Option<u64>,
    /// The sender has proof that this queue is later than that incarnation's.
    #[n(9)]
    pub after: Option<Incarnation>,
    /// The owed positions below this had been delivered, so the recipient may take back its skip of them.
    #[n(10)]
    pub reopen_below: Option<u64>,
    /// See [`Start::first_offset`](crate::store::Start::first_offset).
    #[n(21)]
    pub first_offset: Option<ClockOffset>,
    #[n(22)]
    pub checked_dates: Option<Box<CheckedDates>>,
    /// For an ended queue with undelivered mail: the sender has no row from here on, so it can check no later run.
    #[n(24)]
    pub rows_end: Option<u64>,
}

/// What a recipient has done with an offer. All in `queues` is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Ack {
    /// In the answer to an ask, the count of the frame that brought the newest offer. That answer lists every queue
    /// offered, but for the living incarnation's of which there is nothing to say. A receipt has no count, and lists only the
    /// queues with news.
    #[n(0)]
    pub answers: Option<u64>,
    #[n(1)]
    pub queues: Vec<QueueAck>,
    /// Bytes of shares that may be on their way with no grant. Left out if none has come lately.
    #[n(2)]
    pub first_window: Option<u32>,
    /// All that have begun to arrive, and are not yet delivered.
    #[n(3)]
    pub transfers: Vec<TransferAck>,
    /// Useful shares from this sender are still arriving, at the pace of those before.
    #[n(4)]
    pub is_receiving: bool,
    /// The recipient's disk has no room for the sender's own mail of this priority or a lower one.
    #[n(5)]
    pub full_from: Option<u8>,
    #[n(6)]
    pub stock: Option<StockAck>,
    #[n(7)]
    pub token: Token,
    /// For each transfer of the newest demand that still lacks shares.
    #[n(8)]
    pub grants: Option<Vec<Grant>>,
    /// The recipient is fetching from its mailbox, so what is held there need not be sent as well.
    #[n(9)]
    pub is_fetching: Option<bool>,
    /// The streams that are to wait, since the next parcel's message has no room, or the rest of the next piece's file.
    #[n(10)]
    pub full_streams: Option<Vec<Stream>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct StockAck {
    /// The KiB of further stock that the recipient would hold.
    #[n(0)]
    pub room_kib: u16,
    /// The first column and the rows that it holds, for the newest batches whose seeds it has rebuilt.
    #[n(1)]
    pub batches: Vec<(u64, Bits)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct QueueAck {
    #[n(0)]
    pub stream: Stream,
    /// Left out for the living one.
    #[n(1)]
    pub ended: Option<Incarnation>,
    /// Every position below this is delivered or skipped. The next three say which, for some of them.
    #[n(2)]
    pub next: u64,
    #[n(3)]
    pub uncollected: Ranges,
    #[n(4)]
    pub collected: Ranges,
    #[n(5)]
    pub skipped: Ranges,
    /// Below this, a position that is said to be skipped may have been collected.
    #[n(6)]
    pub known_from: Option<u64>,
    /// Where the audit stopped for lack of room.
    #[n(7)]
    pub audit_cut_at: Option<u64>,
    /// In the inbox, but unreadable. The sender sends them again.
    #[n(8)]
    pub damaged: Ranges,
    /// For an ended queue: what it must be proved to follow, which is most often its channel's last delivery.
    #[n(9)]
    pub latest: Option<Latest>,
    /// `latest` came after a delivery from this queue.
    #[n(10)]
    pub is_overtaken: Option<bool>,
    /// Of the skipped, those that were delivered first, and could not be read.
    #[n(11)]
    pub lost: Option<Ranges>,
    /// The recipient's watermark. A message below it that is said to be skipped may have been collected.
    #[n(12)]
    pub forgotten: Option<Latest>,
    /// Nothing has been delivered since it skipped the positions from this one on, so it can still take them in order.
    #[n(13)]
    pub reopens_from: Option<u64>,
    /// In an answer: it lacks mail that the offer says it had stored.
    #[n(14)]
    pub has_gone_back: Option<bool>,
    /// Of the collected, those that the application did not take. They count as uncollected until the sender has said
    /// that it has [the words](super::RejectionNote), so this is news only to one that has gone back.
    #[n(22)]
    pub rejected: Option<Ranges>,
    /// It has forgotten rejections. What it calls collected below this may have been one.
    #[n(21)]
    pub rejections_from: Option<u64>,
    /// Of all that it has delivered from this queue, and from the others of its incarnation.
    #[n(15)]
    pub authors: Option<Authors>,
    /// The runs of the positions that it says have arrived.
    #[n(16)]
    pub trail: Option<Trail>,
    /// For an ended queue: the [`QueueOffer::rows_end`] that `trail` allows for, or zero. Version 0.7 leaves it out.
    #[n(17)]
    pub rows_end: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TransferAck {
    #[n(0)]
    pub id: TransferId,
    /// Its shares have stopped arriving.
    #[n(1)]
    pub is_stalled: bool,
    /// The stripes of which enough shares have come.
    #[n(2)]
    pub complete: Bits,
    /// The shares that have come, for stripes that lack some.
    #[n(3)]
    pub incomplete: Vec<(u16, Bits)>,
    /// The bytes of the shares that were of use.
    #[n(4)]
    pub received: u64,
}

impl Offer {
    pub fn slots_to_link(&self) -> Vec<Slot> {
        self.please_link
            .iter()
            .flatten()
            .map(|&(operator, index)| Slot { operator: OperatorId(operator), index })
            .collect()
    }
}

/// These limits keep a frame within a link's largest.
impl Control {
    pub const PROTOCOL: u8 = 6;
    /// No transfer's offset comes near it, and no sum of offsets overflows.
    pub const MAX_OFFSET: u64 = 1 << 42;
    pub const MAX_LANES: u8 = 8;
    pub const MAX_QUEUES: usize = 320;
    /// For each kind of range, over all queues.
    pub const MAX_RANGES: usize = 512;
    pub const MAX_TRANSFERS: usize = 64;
    /// Incomplete stripes over all transfers, besides the first of each.
    pub const MAX_STRIPES: usize = 32;
    pub const MAX_PLEASE_LINK: usize = 64;
    /// More than an office has sealing keys.
    pub const MAX_HELD_KEYS: usize = 400;

    pub fn bare(serial: Serial, echo: Option<Serial>) -> Self {
        Self {
            serial,
            echo,
            ask: 0,
            report_held: 0,
            report: None,
            greeting: None,
            offer: None,
            ack: None,
            is_budget_spent: None,
            protocol: Some(Self::PROTOCOL),
            delay_ms: None,
            crowded_window: None,
            token: None,
            owes_nothing: None,
            holds_mail: None,
            held_keys: None,
            deposits_for: None,
            awaits_parcel: Some(true),
            most_queues: None,
            lacks_reply_key: None,
            reply_key: None,
            reads_short: None,
            early_for: None,
        }
    }

    pub(super) fn is_within_limits(&self) -> bool {
        let demand_fits = |demand: &Demand| {
            demand.wants.len() <= Self::MAX_TRANSFERS
                && demand.wants.iter().all(|want| want.sent <= want.end && want.end <= Self::MAX_OFFSET)
        };
        let offer_fits = |offer: &Offer| {
            let name = |queue: &QueueOffer| (queue.stream, queue.ended.unwrap_or(self.serial.incarnation));
            offer.queues.len() <= Self::MAX_QUEUES
                && offer.queues.iter().map(name).collect::<BTreeSet<_>>().len() == offer.queues.len()
                && offer.queues.is_sorted_by_key(|queue| (queue.stream, queue.ended.is_none()))
                && offer.queues.iter().map(|queue| queue.owed.range_count()).sum::<usize>() <= Self::MAX_RANGES
                && offer.demand.as_ref().is_none_or(demand_fits)
                && offer.please_link.as_ref().is_none_or(|slots| slots.len() <= Self::MAX_PLEASE_LINK)
        };
        let ack_fits = |ack: &Ack| {
            let grants = ack.grants.as_deref().unwrap_or_default();
            let offsets = grants.iter().flat_map(|grant| [grant.seen, grant.granted, grant.end]);
            ack.queues.len().max(ack.full_streams.as_ref().map_or(0, Vec::len)) <= Self::MAX_QUEUES
                && ack.transfers.len().max(grants.len()) <= Self::MAX_TRANSFERS
                && offsets.chain(ack.transfers.iter().map(|it| it.received)).all(|offset| offset <= Self::MAX_OFFSET)
        };
        self.ask <= Self::MAX_LANES
            && self.held_keys.as_ref().is_none_or(|keys| keys.len() <= Self::MAX_HELD_KEYS)
            && self.offer.as_ref().is_none_or(offer_fits)
            && self.ack.as_ref().is_none_or(ack_fits)
            && self.report.as_ref().is_none_or(LinkReport::is_within_limits)
    }
}
