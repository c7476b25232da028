//! What an office does on its links besides keeping them: it tells the time, yields to a twin, and ends floods.

#[cfg(test)]
pub(super) mod mesh;
#[cfg(test)]
mod tests;

use super::LinkManager;
use super::blame::Blame;
use super::floods::{Excess, Floods, Junk};
use super::network_time::NetworkTime;
use super::twins::Twins;
use crate::wire::{Frame, cost_on_link};
use crate::{LinkId, Time};
use splitmesh_flow::{Lane, OperatorId, Slot};
use splitmesh_roster::{Identity, OfficeId, PublicKey};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct Guards {
    clock: NetworkTime,
    twins: Twins,
    floods: Floods,
    blame: Blame,
    bad_frames: BTreeMap<OperatorId, u64>,
}

impl Guards {
    pub fn new(identity: &Identity, seed: u64) -> Self {
        let (clock, floods, blame, bad_frames) = Default::default();
        Self { clock, twins: Twins::new(identity, seed), floods, blame, bad_frames }
    }
}

impl LinkManager {
    /// Since the Unix epoch, once enough relays have told the time that jammers cannot move it.
    pub fn network_time(&self, now: Time) -> Option<Duration> {
        self.guards.clock.read(now)
    }

    /// Another running copy of this office has proved itself. This one sends and gets no bodies meanwhile.
    pub fn is_standing_down(&self) -> bool {
        self.guards.twins.is_standing_down()
    }

    /// Tells the relays which senders' frames this member is to get.
    pub fn set_assignment(&mut self, now: Time, incarnation: crate::Incarnation, assignment: crate::wire::Assignment) {
        self.guards.twins.set_assignment(now, &mut self.links, incarnation, assignment);
    }

    pub fn note_good_tag(&mut self, now: Time, from: OfficeId) {
        self.guards.blame.note_good_tag(now, self.links.roster(), from, self.links.tuning().floods.key_change_time);
    }

    /// Whether the sender has tagged under this office's key for so long that none of its older frames is on its way.
    pub fn knows_this_key(&self, now: Time, from: OfficeId) -> bool {
        self.guards.blame.is_proved(now, self.links.roster(), from)
    }

    /// For a bad tag that may be under this office's former key, and so counts against nobody.
    pub fn note_old_tag(&mut self, from: OfficeId) {
        self.guards.blame.doubt(self.links.roster(), from);
    }

    /// For a body that does not parse or fails its tag.
    pub fn note_bad_tag(&mut self, now: Time, from: OfficeId, back: Lane, len: usize) {
        let culprit = self.guards.blame.note_bad_tag(now, self.links.roster(), from, back);
        if let Some(operator) = culprit {
            *self.guards.bad_frames.entry(operator).or_default() += 1;
        }
        self.note_useless(now, from, back, len);
    }

    /// For a body that anyone can have made, and that no honest office sends.
    pub fn note_useless(&mut self, now: Time, from: OfficeId, back: Lane, len: usize) {
        let (junk, downlink_kbit_s) = (Junk { from, back, bytes: cost_on_link(len) as u64 }, self.downlink_kbit_s());
        self.guards.floods.note_forgeable(now, &mut self.links, junk, downlink_kbit_s);
    }

    pub fn note_unknown_kind(&mut self, from: OfficeId, kind: u8) {
        self.guards.floods.note_unknown_kind(&mut self.links, from, kind);
    }

    /// For so many bytes of well-tagged shares that are beyond their sender's credit, unless they are replays.
    pub fn note_excess(&mut self, now: Time, from: OfficeId, back: Lane, len: usize, excess: Excess) {
        let (junk, downlink_kbit_s) = (Junk { from, back, bytes: len as u64 }, self.downlink_kbit_s());
        self.guards.floods.note_excess(now, &mut self.links, junk, excess, downlink_kbit_s);
    }

    pub fn on_old_protocol(&mut self, now: Time, key: PublicKey) {
        self.links.on_old_protocol(now, key);
    }

    /// Whether enough relays are in reach to hold a roster update past the jammers. That can be long before mail can go.
    pub fn can_reach_roster(&self) -> bool {
        self.serves() && self.ends().len() > usize::from(self.roster().rules().policy.jammers)
    }

    pub(super) fn bad_frames(&self, operator: OperatorId) -> u64 {
        self.guards.bad_frames.get(&operator).copied().unwrap_or(0)
    }

    /// False until the relays have been asked for a twin, and while one is alive.
    pub(super) fn serves(&self) -> bool {
        self.guards.twins.serves()
    }

    /// Comes before anything else is sent on the link.
    pub(super) fn guard_link(&mut self, now: Time, link: LinkId, slot: Slot) {
        self.guards.twins.on_up(now, &mut self.links, link, slot);
        self.guards.floods.on_up(now, &mut self.links, link, slot);
    }

    /// For a link that carries only the roster. It speaks as another incarnation, so that it displaces no link.
    pub(super) fn stand_by_on(&mut self, link: LinkId) {
        self.links.send_upkeep(
            link,
            &Frame::Hello { incarnation: self.rng.u64(..), serves: false, nonce: None, assignment: None },
        );
    }

    pub(super) fn unguard_link(&mut self, link: LinkId) {
        self.guards.twins.on_down(link);
        self.guards.floods.on_down(link);
    }

    pub(super) fn guard_frame(&mut self, now: Time, link: LinkId, slot: Slot, frame: &Frame) {
        let (Guards { clock, twins, floods, .. }, links) = (&mut self.guards, &mut self.links);
        let (fresh_for, jammers, served) = (links.tuning().clock.fresh_for, links.jammers(), twins.serves());
        match frame {
            Frame::Pong { clock_ms, .. } => {
                let pinged_at = self.detector.pinged_at(slot);
                let is_prompt = pinged_at.is_some_and(|at| now < at + links.tuning().clock.longest_round_trip);
                clock_ms.iter().filter(|_| is_prompt).for_each(|ms| clock.note(now, slot, *ms, fresh_for, jammers));
                twins.on_heard(now, links, || clock.read(now));
            }
            Frame::Deliver { body, .. } => floods.on_arrival(now, cost_on_link(body.len()) as u64),
            Frame::Vacancy { after_ms } => twins.on_vacancy(now, slot, Time::from_millis((*after_ms).into())),
            Frame::Twin { nonce, proof } => {
                twins.on_heard(now, links, || clock.read(now));
                twins.on_twin_frame(now, links, link, *nonce, proof.as_deref());
            }
            _ => {}
        }
        self.changes.links |= served != twins.serves();
    }

    /// Returns when to be called again.
    pub(super) fn advance_guards(&mut self, now: Time) -> Time {
        self.guards.floods.pardon_successors(&mut self.links);
        let served = self.serves();
        let due = self.guards.twins.advance(now, &mut self.links, &mut self.rng, self.readiness.is_usable());
        if !served && self.is_usable() {
            (self.changes.links, self.changes.back_online) = (true, true);
        }
        due
    }
}
