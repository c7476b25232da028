//! The one control frame between offices. Each part states facts in full, so losing or repeating one is harmless.

use super::{Bits, LatestRun, LinkReport, Seqs, Uptime};
use crate::RunId;
use serde::{Deserialize, Serialize};
use splitmesh_flow::Slot;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub run: RunId,
    /// Rises with each talk that the run sends to this peer.
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Talk {
    pub stamp: Stamp,
    /// The newest stamp heard from the peer: the answer to its challenge.
    pub echo: Option<Stamp>,
    /// Asks for an answer on this many lanes. Zero asks for none.
    pub ask: u8,
    /// The version of the peer's link report that the speaker holds.
    pub report_held: u32,
    pub report: Option<LinkReport>,
    pub offer: Option<Offer>,
    pub account: Option<Account>,
}

/// What a sender holds for the recipient.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Oldest first, which is the order of delivery.
    pub runs: Vec<RunOffer>,
    /// The grant that its next message needs, and the one that would cover its backlog.
    pub least_grant: u64,
    pub full_grant: u64,
    /// Slots that hold missing shares.
    pub please_link: Vec<Slot>,
    /// Of the sender's living run. It travels as one more run, and version 0.1.0 gives none.
    #[serde(skip)]
    pub uptime: Option<Uptime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunOffer {
    pub run: RunId,
    /// The lowest number that the sender still holds.
    pub floor: u64,
    /// The sender knows the fate of every number below this.
    pub from: u64,
    /// The recipient passes over every number below `end` that is not wanted, and never delivers it.
    pub wanted: Seqs,
    pub end: u64,
    pub tail: Tail,
    /// An earlier run of the recipient may have shown the numbers below this.
    pub doubt_below: u64,
    /// Some run of the recipient has stored the number just below this.
    pub delivered_below: u64,
}

/// What follows a run's `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tail {
    /// Nothing: go on to the next run.
    Ended,
    /// Messages not yet accepted, all wanted.
    Open,
    /// More than fits in this offer: wait for the next.
    Cut,
}

/// What a recipient has done with an offer. All but `partials` and `grant` is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The count of the talk that brought the newest offer.
    pub offer_count: u64,
    pub runs: Vec<RunAccount>,
    /// Bytes of undelivered messages, each charged at `z+k` shares, that the recipient has room for.
    pub grant: u64,
    /// The recipient is short of room: send nothing that no grant covers.
    pub crowded: bool,
    /// Present in the answer to an ask, which also lists every run offered. A receipt has neither.
    pub partials: Option<Vec<PartialAccount>>,
    /// Since the next useful share from this sender was due, at the pace of those before.
    pub idle_ms: u32,
    /// That pace, while a message is arriving. Otherwise zero.
    pub arriving_kbit_s: u32,
    /// The offer did not say where this run belongs, and must. It travels in a kind of talk of its own.
    #[serde(skip)]
    pub unlisted: Option<LatestRun>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunAccount {
    pub run: RunId,
    /// Every number below this is delivered, or is in `passed`.
    pub next: u64,
    pub passed: Seqs,
    /// Below this, the recipient no longer knows what it passed over.
    pub known_from: u64,
    pub uncollected: Seqs,
    /// Nothing more of this run will be delivered.
    pub closed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialAccount {
    pub run: RunId,
    pub seq: u64,
    pub sharing: RunId,
    /// The shares held. `None` if there are enough.
    pub have: Option<Bits>,
    pub idle_ms: u32,
}

impl RunOffer {
    /// Says only where the run belongs in the order.
    pub fn finished(run: RunId) -> Self {
        let [floor, from, end, doubt_below, delivered_below] = [0; 5];
        Self { run, floor, from, wanted: Seqs::default(), end, tail: Tail::Ended, doubt_below, delivered_below }
    }
}

impl Account {
    /// Shares that stopped arriving less than this long ago may only be queued.
    pub const STALL_MS: u32 = 50;
}

impl PartialAccount {
    pub fn is_stalled(&self) -> bool {
        self.have.is_some() && self.idle_ms >= Account::STALL_MS
    }
}

impl Talk {
    pub const MAX_LANES: u8 = 8;
    pub const MAX_RUNS: usize = 200;
    /// So many of a sender's last runs stay in its offers when they are finished, so that even a recipient with a new
    /// disk closes them before a restore revives them.
    pub const RECENT_RUNS: usize = 8;
    /// For each kind of range, over all runs.
    pub const MAX_RANGES: usize = 512;
    pub const MAX_PARTIALS: usize = 32;
    pub const MAX_PLEASE_LINK: usize = 64;

    pub(super) fn is_within_limits(&self) -> bool {
        let offer_fits = |offer: &Offer| {
            let runs: std::collections::BTreeSet<RunId> = offer.runs.iter().map(|run| run.run).collect();
            offer.runs.len() <= Self::MAX_RUNS
                && runs.len() == offer.runs.len()
                && offer.runs.iter().map(|run| run.wanted.range_count()).sum::<usize>() <= Self::MAX_RANGES
                && offer.please_link.len() <= Self::MAX_PLEASE_LINK
        };
        let account_fits = |account: &Account| {
            account.runs.len() <= Self::MAX_RUNS
                && account.partials.as_ref().is_none_or(|partials| partials.len() <= Self::MAX_PARTIALS)
        };
        self.ask <= Self::MAX_LANES
            && self.offer.as_ref().is_none_or(offer_fits)
            && self.account.as_ref().is_none_or(account_fits)
            && self.report.as_ref().is_none_or(LinkReport::is_within_limits)
    }
}
