//! Relays sign for the revocations that an office holds, so that it can prove them if a rotation misses one.
//!
//! After each change to its lists, an office asks for those that it lacks: a quorum's, and spares for when relays leave.

use super::Links;
use super::witnesses::Shown;
use crate::wire::Frame;
use crate::{LinkId, Notice, Time, Warning};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::{Edition, Member, Receipt, Revocations, Roster};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Receipts {
    is_reviewed: bool,
    collection: Option<Collection>,
    /// A relay's last, so that asking again costs it nothing.
    given: Option<(Edition, Box<Receipt>)>,
}

struct Collection {
    held: Revocations,
    asked: BTreeSet<Slot>,
    received: BTreeMap<Slot, Receipt>,
    /// A quorum's are saved already.
    is_for_spares: bool,
    /// It waits for spares until then, from when it has a quorum's.
    ends_at: Option<Time>,
}

fn is_from(roster: &Roster, slot: Slot, receipt: &Receipt) -> bool {
    roster.relay(slot).is_some_and(|relay| relay.key == receipt.relay)
}

impl Receipts {
    pub fn on_lists_changed(&mut self) {
        self.is_reviewed = false;
    }
}

impl Links {
    /// Whether a quorum has shown this office's lists, and signed for their revocations.
    pub fn is_published(&self) -> bool {
        let Receipts { is_reviewed, collection, .. } = &self.receipts;
        self.witnesses.is_published() && *is_reviewed && collection.as_ref().is_none_or(|it| it.is_for_spares)
    }

    pub fn collects_receipts(&self) -> bool {
        self.receipts.collection.is_some()
    }

    /// The operator's relays whose receipts cast all its votes.
    fn whole_receipts(&self, operator: OperatorId) -> impl Iterator<Item = Slot> {
        let slots = Slot { operator, index: 0 }..=Slot { operator, index: u16::MAX };
        let received = self.receipts.collection.iter().flat_map(move |it| it.received.range(slots.clone()));
        received.filter(move |(_, it)| self.witnesses.quorum().has_all_votes(operator, it.lead)).map(|(slot, _)| *slot)
    }

    pub fn receipts_lacking(&self, operator: OperatorId) -> usize {
        let votes = if self.collects_receipts() { self.witnesses.quorum().votes_of(operator) } else { 0 };
        (Receipt::FOR_EACH_VOTE * votes).saturating_sub(self.whole_receipts(operator).count())
    }

    pub fn awaits_receipt_of(&self, slot: Slot) -> bool {
        self.receipts_lacking(slot.operator) > 0 && self.whole_receipts(slot.operator).all(|other| other != slot)
    }

    /// For an office, in each turn.
    pub fn review_receipts(&mut self, now: Time) {
        if self.receipts.is_reviewed {
            return;
        }
        // It may have been handed a rotation while it was stopped.
        self.give_proofs(now);
        let (earlier, roster) = (self.receipts.collection.take(), &self.roster);
        self.receipts.is_reviewed = true;
        self.receipts.collection = roster.revocations().map(|held| {
            let kept = roster.kept_receipts(held);
            let earlier = earlier.filter(|it| it.held == held).map(|it| (it.asked, it.received, it.ends_at));
            let (asked, received, ends_at) = earlier.unwrap_or_default();
            let with_slot =
                |it: Receipt| if let Member::Relay(slot) = roster.member(&it.relay)? { Some((slot, it)) } else { None };
            let received = kept.iter().cloned().chain(received.into_values()).filter_map(with_slot).collect();
            Collection { held, asked, received, is_for_spares: roster.has_quorum_in(kept), ends_at }
        });
        self.count_receipts(now);
    }

    fn count_receipts(&mut self, now: Time) {
        let Some(Collection { received, ends_at, .. }) = &mut self.receipts.collection else { return };
        let has_quorum = self.roster.has_quorum_in(&Vec::from_iter(received.values().cloned()));
        *ends_at = has_quorum.then(|| ends_at.unwrap_or(now + self.tuning.relay.upkeep_pause));
    }

    /// Keeps a quorum's receipts, once no spare can come or none has in time. Returns when to be called again.
    pub fn conclude_receipts(&mut self, now: Time, may_get_more: bool) -> Time {
        let is_over = |it: &mut Collection| it.ends_at.is_some_and(|at| now >= at || !may_get_more);
        if let Some(Collection { held, received, .. }) = self.receipts.collection.take_if(is_over) {
            let note = self.roster.keep_receipts(held, received.into_values().collect());
            self.notices.extend(note.map(Notice::RosterUpdated));
        }
        self.receipts.collection.as_ref().and_then(|it| it.ends_at).unwrap_or(Time::MAX)
    }

    pub(super) fn give_proofs(&mut self, now: Time) {
        for proof in self.roster.proofs_due() {
            if let Err(error) = self.apply(now, &proof, None) {
                let cause = format!("a rotation missed a published revocation, whose proof fails: {error}");
                self.warn_sparingly(now, Warning::RosterRefused(cause));
            }
        }
    }

    pub(super) fn ask_for_receipt(&mut self, link: LinkId, slot: Slot, shown: Shown) {
        if self.awaits_receipt_of(slot)
            && let Some(collection) = &mut self.receipts.collection
            && self.roster.has_same_lists(shown.digest)
            && !shown.caveats.is_unsettled
            && collection.received.get(&slot).is_none_or(|it| it.lead < shown.lead_showing)
        {
            collection.asked.insert(slot);
            self.send_upkeep(link, &Frame::AskReceipt);
        }
    }

    pub(super) fn give_receipt(&mut self, link: LinkId) {
        let Some(seat) = self.witnesses.seat().filter(|seat| seat.is_settled()) else { return };
        let (edition, lead) = (self.roster.edition(), seat.lead_showing);
        let last = self.receipts.given.take().filter(|(of, last)| (*of, last.lead) == (edition, lead));
        let sign = |held| (edition, Box::new(Receipt::new(&self.identity, self.roster.network(), held, lead)));
        self.receipts.given = last.or_else(|| self.roster.revocations().map(sign));
        if let Some((_, receipt)) = self.receipts.given.clone() {
            self.send_upkeep(link, &Frame::Receipt(receipt));
        }
    }

    pub(super) fn on_receipt(&mut self, now: Time, slot: Slot, receipt: Receipt) {
        let Some(Collection { held, asked, received, .. }) = &mut self.receipts.collection else { return };
        if !(asked.remove(&slot)
            && is_from(&self.roster, slot, &receipt)
            && receipt.is_for(self.roster.network(), *held))
        {
            return;
        }
        received.insert(slot, receipt);
        self.count_receipts(now);
    }
}
