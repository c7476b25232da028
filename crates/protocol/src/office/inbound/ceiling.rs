//! The most memory that one message may take, and what becomes of a message that needs more.
//!
//! A sender with few links must make a message many times its size, and a stolen office can claim the same. So the
//! recipient goes by its own budget and its own links.

use crate::office::shared::{MAX_CHARGE, SURE_GRANT, Shared, charge};
use crate::wire::{Offer, ShareHeader, Tail};
use crate::{RunId, Time, Warning};
use splitmesh_flow::Request;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{MAX_BODY, Shape};

/// How long a message that is too large holds up those behind it.
const PATIENCE: Time = Time::from_secs(600);

/// What the largest message needs on this office's own links, with the versions of those and of the roster.
#[derive(Default)]
pub(in crate::office) struct OwnNeed(Option<((u32, u64), usize)>);

fn own_need(shared: &mut Shared) -> usize {
    let versions = (shared.links.report().version, shared.links.roster().digest());
    if let Some((_, need)) = shared.own_need.0.filter(|(known_for, _)| *known_for == versions) {
        return need;
    }
    let (rules, ends) = (shared.links.roster().rules(), shared.links.ends());
    let request = Request { rules, sender: ends, recipient: ends, payload_len: MAX_BODY, kbit_s: None, seed: 0 };
    let ledger = shared.planner.plan(&request).ok();
    let shape = ledger.and_then(|ledger| Shape::new(ledger.n(), ledger.z(), ledger.k(), MAX_BODY).ok());
    let need = shape.map_or(0, |shape| charge(&shape));
    shared.own_need.0 = Some((versions, need));
    need
}

/// For one sender.
#[derive(Default)]
pub(super) struct Ceiling {
    /// The most that has been allowed. The sender may have keyed many messages on that word, before the links came back.
    allowed: usize,
    refused_since: Option<Time>,
    /// The first message whose shares have come, and were too large.
    too_large: Option<(RunId, u64)>,
}

impl Ceiling {
    pub fn allows(&mut self, shared: &mut Shared, bytes: usize) -> bool {
        let is_allowed = bytes <= SURE_GRANT.max(self.allowed).max(shared.config.memory_bytes / 4 * 3).min(MAX_CHARGE)
            || shared.links.is_settled() && bytes <= (own_need(shared) / 2 * 3).min(MAX_CHARGE);
        if is_allowed {
            self.allowed = self.allowed.max(bytes);
        }
        is_allowed
    }

    /// For the first share of a message.
    pub fn admits(&mut self, shared: &mut Shared, header: &ShareHeader) -> bool {
        let is_admitted = self.allows(shared, charge(&header.shape));
        if !is_admitted && self.too_large.is_none_or(|(run, seq)| run != header.run || header.seq < seq) {
            self.too_large = Some((header.run, header.seq));
        }
        is_admitted
    }

    /// The grant that the offer needs, or nothing if that is too much.
    pub fn least_grant(&mut self, now: Time, shared: &mut Shared, peer: OfficeId, offer: &Offer) -> usize {
        let bytes = usize::try_from(offer.least_grant).unwrap_or(usize::MAX);
        if self.allows(shared, bytes) {
            self.refused_since = None;
            return bytes;
        }
        self.refused_since.get_or_insert(now);
        shared.links.warn_sparingly(
            now,
            Warning::TooLarge { from: crate::OfficeName::of(shared.links.roster(), peer), mb: offer.least_grant >> 20 },
        );
        0
    }

    /// A message that has been keyed too large can never be made smaller. In the end it is struck from the offer, so
    /// that it is passed over, and its sender reports it failed.
    pub fn strike_out(&mut self, now: Time, offer: &mut Offer, next_in: impl Fn(RunId) -> u64) {
        self.too_large.take_if(|(run, seq)| *seq < next_in(*run));
        let is_due = self.refused_since.is_some_and(|since| now >= since + PATIENCE);
        let Some((run, seq)) = self.too_large.filter(|(run, seq)| is_due && *seq == next_in(*run)) else { return };
        if let Some(offered) = offer.runs.iter_mut().find(|offered| offered.run == run) {
            // What follows waits for an offer that has withdrawn it.
            offered.wanted.remove(seq..seq + 1);
            (offered.end, offered.tail) = (offered.end.min(seq + 1), Tail::Cut);
            self.refused_since = None;
        }
    }

    pub fn on_delivery(&mut self) {
        self.refused_since = None;
    }
}
