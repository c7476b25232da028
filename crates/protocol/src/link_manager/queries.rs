//! What the rest of an office asks of its links, and tells them of its mail.

use super::detector::Suspicion;
use super::{Fleet, LinkManager, OperatorStatus, Purpose};
use crate::wire::{LinkReport, Refusal};
use crate::{LinkId, Time};
use splitmesh_flow::{End, OperatorId, Slot};
use splitmesh_roster::OfficeId;

impl LinkManager {
    pub(crate) fn identity(&self) -> &splitmesh_roster::Identity {
        self.guards.identity()
    }

    pub fn office(&self) -> OfficeId {
        self.office
    }

    /// How many standing links it keeps. `None` links to every slot.
    pub fn wanted_links(&self) -> Option<u16> {
        self.dialler.wanted_links()
    }

    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// The live links, by slot.
    pub fn ends(&self) -> &[End] {
        self.table.ends()
    }

    pub fn report(&self) -> &LinkReport {
        self.reporter.report()
    }

    pub fn site(&self) -> u16 {
        self.site
    }

    /// Until then, plans and reports would be narrower than they need be.
    pub fn is_settled(&self) -> bool {
        self.readiness.has_settled() && self.serves()
    }

    /// Whether control frames may go. On a thin link that is well before the office has settled.
    pub fn is_usable(&self) -> bool {
        self.readiness.is_usable() && self.serves()
    }

    /// Whether enough relays are in reach to hold a roster update past the jammers. That can be long before mail can go.
    pub fn can_reach_roster(&self) -> bool {
        self.serves() && self.outnumber_jammers()
    }

    pub fn outnumber_jammers(&self) -> bool {
        self.ends().len() > self.jammers()
    }

    /// It has yet to learn whether a twin runs.
    pub fn may_meet_twin(&self) -> bool {
        !self.serves() && !self.is_standing_down() && self.roster().relays().next().is_some()
    }

    /// More relays than there are jammers have seen a start of this office that its store lacks.
    pub fn has_missed_a_start(&self) -> bool {
        self.serves() && self.guards.witnesses_of_missed_start() > self.jammers()
    }

    /// It has begun to serve, and too few relays remembered the office to show that its store lacks no start.
    pub fn is_unwitnessed(&self) -> bool {
        self.serves() && self.lacks_witnesses()
    }

    /// Too few even remembered one of its starts.
    pub fn is_forgotten(&self) -> bool {
        self.serves() && self.guards.is_forgotten(&self.links)
    }

    pub fn lacks_witnesses(&self) -> bool {
        self.guards.lacks_witnesses(&self.links)
    }

    /// Whether a message should be keyed on the present links, and not wait for a cheaper plan.
    pub fn is_ready_for(&self, payload_len: usize, theirs: &LinkReport) -> bool {
        self.is_settled() && !theirs.is_partial || self.is_usable() && payload_len <= self.tuning.office.small_message
    }

    /// Why relays turn this office away, if more say the same than there are jammers, and no more than that let it in.
    pub fn refused(&self) -> Option<Refusal> {
        self.links.agreed_refusal().filter(|_| self.ends().len() <= self.jammers())
    }

    pub fn is_live(&self, slot: Slot) -> bool {
        self.table.live_link(slot).is_some()
    }

    pub fn has_trusted_since(&self, slot: Slot, time: Time) -> bool {
        self.table.get(slot).is_some_and(|entry| entry.is_trusted() && entry.since <= time)
    }

    /// The slot's link, if it carries mail and owes no pong.
    pub fn calm_link(&self, slot: Slot) -> Option<LinkId> {
        let entry = self.table.get(slot).filter(|entry| entry.is_trusted())?;
        entry.live_link().filter(|_| self.serves() && self.detector.pinged_at(slot).is_none())
    }

    pub fn is_known_dead(&self, slot: Slot) -> bool {
        self.table.get(slot).is_some_and(|entry| entry.lost_at.is_some())
    }

    pub fn has_operator(&self, operator: OperatorId) -> bool {
        self.table.operator(operator).live > 0
    }

    /// For an operator that this office had and has lost: by when its peers will have too, unless it is only blocked here.
    pub fn peers_miss_operator_by(&self, operator: OperatorId) -> Option<Time> {
        let links = self.table.operator(operator);
        (links.was_live && links.live == 0).then_some(links.changed_at + self.tuning.links.timeout)
    }

    /// So many relays are lost at operators that still answer that those it has no link to cannot be taken for live.
    pub fn sees_scattered_outage(&self) -> bool {
        self.table.scattered_losses() > self.jammers().max(self.ends().len() / 8)
    }

    /// The operators with no live link, and since when.
    pub fn lost_operators(&self) -> impl Iterator<Item = (OperatorId, Time)> {
        self.table.lost_operators()
    }

    /// Those of them that do not even answer late.
    pub fn unreached_operators(&self) -> impl Iterator<Item = (OperatorId, Time)> {
        self.lost_operators().filter(|(operator, _)| !self.table.has_late_link(*operator))
    }

    pub fn operator_status(&self) -> Vec<OperatorStatus> {
        let status = |ends: &[End]| {
            let operator = ends[0].slot.operator;
            OperatorStatus {
                name: self.roster().operator_name(operator).unwrap_or_default().to_owned(),
                relays: ends.len(),
                links_up: self.table.operator(operator).live,
                links_down: ends.iter().filter(|end| self.is_known_dead(end.slot)).count(),
                bad_shares: self.guards.bad_frames(operator),
            }
        };
        self.fleet.by_operator().map(status).collect()
    }

    /// How much longer than its path explains mail waits before it is asked after or repaired.
    pub fn patience(&self, now: Time) -> Time {
        self.detector.budget.patience(now)
    }

    /// Whether relays are so late that the network, or this office, must be short of something.
    pub fn is_strained(&self) -> bool {
        self.detector.budget.is_strained()
    }

    /// When the budget has room for frames of that purpose.
    pub fn affords_at(&self, now: Time, purpose: Purpose) -> Time {
        self.detector.budget.allows_at(now, purpose)
    }

    /// For frames that have a pace of their own. They are paid for while relays are late, and otherwise just go.
    pub fn affords(&mut self, now: Time, purpose: Purpose, frames: usize) -> bool {
        self.detector.budget.take_if_strained(now, purpose, frames)
    }

    /// For frames that go because of trouble.
    pub fn charge(&mut self, now: Time, frames: usize) {
        self.detector.budget.charge(now, frames);
    }

    /// The same for those that a peer has drawn.
    pub fn charge_for_peer(&mut self, now: Time, frames: usize) {
        self.detector.budget.charge_for_peer(now, frames);
    }

    /// Shares that went by these slots have not arrived.
    pub fn probe(&mut self, now: Time, slots: Vec<Slot>) {
        self.suspect(now, Suspicion::LostShares(slots));
    }

    /// Shares on their way here have not arrived.
    pub fn sweep(&mut self, now: Time) {
        self.suspect(now, Suspicion::MissingShares);
    }

    /// Doubts the links that `peer` should have too, and has not.
    pub fn compare(&mut self, now: Time, peer: OfficeId, theirs: &LinkReport) {
        let Some(office) = self.links.roster().office(peer) else { return };
        let has_operator = |operator| theirs.slots.iter().any(|(listed, _)| *listed == operator);
        let standing = self.fleet.standing(peer, &office.card);
        let mut doubted = Vec::new();
        for ends in self.table.ends_by_operator() {
            let missing = ends.iter().map(|end| end.slot).filter(|slot| standing.has(*slot) && !theirs.has(*slot));
            // Of an operator that the peer lacks altogether, more links than there are jammers will tell.
            doubted.extend(missing.take(if has_operator(ends[0].slot.operator) {
                usize::MAX
            } else {
                self.jammers() + 1
            }));
        }
        self.suspect(now, Suspicion::Hearsay(doubted));
    }

    pub fn on_shares_sent(&mut self) {
        self.dialler.on_shares_sent(self.rates.uplink().free_at());
    }

    /// Messages are waiting for more relays.
    pub fn be_eager(&mut self, now: Time) {
        self.dialler.be_eager(now);
    }

    /// Asks for links beyond the standing ones, in place of those last asked for on behalf of `peer`.
    pub fn demand(&mut self, now: Time, peer: OfficeId, slots: Vec<Slot>) {
        self.recall_late_links(now, &slots);
        self.dialler.demand(now, peer, slots, false);
    }

    /// The same, on the peer's own word.
    pub fn request(&mut self, now: Time, peer: OfficeId, slots: Vec<Slot>) {
        self.recall_late_links(now, &slots);
        self.dialler.demand(now, peer, slots, true);
    }
}
