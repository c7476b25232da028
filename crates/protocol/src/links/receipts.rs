//! Relays sign for the revocations that an office holds, so that it can prove them if a rotation misses one.
//!
//! An office asks whenever it lacks receipts for them from a quorum of the present relays.

use super::Links;
use super::witnesses::Shown;
use crate::wire::Frame;
use crate::{LinkId, Notice, Time, Warning};
use splitmesh_flow::Slot;
use splitmesh_roster::{Edition, Receipt, Revocations, Roster};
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
        self.witnesses.is_published() && self.receipts.is_reviewed && self.receipts.collection.is_none()
    }

    pub fn awaits_receipt_of(&self, slot: Slot) -> bool {
        let has_all_votes = |it: &Receipt| self.witnesses.quorum().has_all_votes(slot.operator, it.lead);
        self.receipts.collection.as_ref().is_some_and(|it| !it.received.get(&slot).is_some_and(has_all_votes))
    }

    /// For an office, in each turn.
    pub fn review_receipts(&mut self, now: Time) {
        if self.receipts.is_reviewed {
            return;
        }
        // It may have been handed a rotation while it was stopped.
        self.give_proofs(now);
        let (earlier, wanted) = (self.receipts.collection.take(), self.roster.revocations());
        self.receipts.is_reviewed = true;
        self.receipts.collection = wanted.filter(|held| !self.roster.has_receipts_for(*held)).map(|held| {
            let fresh = Collection { held, asked: BTreeSet::new(), received: BTreeMap::new() };
            let mut collection = earlier.filter(|it| it.held == held).unwrap_or(fresh);
            collection.received.retain(|slot, receipt| is_from(&self.roster, *slot, receipt));
            collection
        });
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
        if let Some(collection) = &mut self.receipts.collection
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

    pub(super) fn on_receipt(&mut self, slot: Slot, receipt: Receipt) {
        let Some(Collection { held, asked, received }) = &mut self.receipts.collection else { return };
        if !(asked.remove(&slot)
            && is_from(&self.roster, slot, &receipt)
            && receipt.is_for(self.roster.network(), *held))
        {
            return;
        }
        received.insert(slot, receipt);
        if let Some(note) = self.roster.keep_receipts(*held, received.values().cloned().collect()) {
            self.notices.push_back(Notice::RosterUpdated(note));
            self.receipts.collection = None;
        }
    }
}
