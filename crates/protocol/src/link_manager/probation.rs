//! Links that were given up and have spoken again. While the office can spare them they stay out of new plans, which lets
//! an overloaded relay drain, and makes an operator that comes and goes cost what one costs that stays out.
//!
//! An operator's relays may share a machine, so one of its late links is pinged for all. After mere lateness a prompt
//! pong brings them all back. After an outage the pongs must stay prompt for as long as they have been unsteady. A link
//! that fails hands that task to the next, so each jammer can put the end off only once.

use super::detector::FailureDetector;
use super::readiness::lanes_outside_largest_owner;
use super::table::{LinkTable, SlotLink, State};
use crate::Time;
use crate::links::jitter;
use crate::tuning::LinkTuning;
use splitmesh_flow::{OperatorId, Rules, Slot};
use std::collections::BTreeMap;

struct Term {
    since: Time,
    next_ping: Time,
    /// The link that is pinged, and since when its pongs have been prompt.
    witness: Option<Slot>,
    prompt_since: Option<Time>,
    follows_outage: bool,
}

#[derive(Clone, Copy)]
struct Return {
    at: Time,
    /// When the first of the terms began that led up to it.
    troubled_since: Time,
}

#[derive(Default)]
pub(super) struct Probation {
    terms: BTreeMap<OperatorId, Term>,
    /// The last time that a lost link of each operator was let back into plans.
    returns: BTreeMap<OperatorId, Return>,
}

impl Probation {
    pub fn due(&self) -> Time {
        self.terms.values().map(|term| term.next_ping).min().unwrap_or(Time::MAX)
    }

    /// Whether the live links are enough to do without the others: they are the greater part, and allow a safe plan.
    pub fn is_affordable(table: &LinkTable, rules: &Rules) -> bool {
        let others = table.iter().filter(|(_, entry)| matches!(entry.state, State::Silent(_) | State::Late(_)));
        others.count() <= table.ends().len() && lanes_outside_largest_owner(table, rules) >= rules.policy.lanes_needed()
    }

    /// Whether so many of an operator's links are late that its machine may be the cause, and not a jammer or two.
    pub fn is_overloaded(operator: OperatorId, table: &LinkTable, jammers: usize) -> bool {
        is_common(operator, table, jammers, SlotLink::is_late)
    }

    /// Whether a link that is back was lost with many of its operator's: in silence, or soon after their last return.
    pub fn ends_outage(&self, now: Time, slot: Slot, table: &LinkTable, rules: &Rules, tuning: &LinkTuning) -> bool {
        let Some((entry, lost_at)) = table.get(slot).and_then(|entry| Some((entry, entry.lost_at?))) else {
            return false;
        };
        let returned_at = self.returns.get(&slot.operator).map(|last| last.at);
        let was_silent = matches!(entry.state, State::Silent(_)) && now >= lost_at + tuning.probe_wait();
        let is_relapse = returned_at.is_some_and(|at| lost_at < at + tuning.memory);
        let is_missed = |entry: &SlotLink| entry.was_live && !entry.is_trusted();
        (was_silent || is_relapse)
            && returned_at < Some(lost_at)
            && is_common(slot.operator, table, rules.policy.jammers.into(), is_missed)
            && lanes_outside_largest_owner(table, rules) >= tuning.few_links(rules.policy)
    }

    /// Call after [`Self::admit`].
    pub fn demand_steadiness(&mut self, now: Time, operator: OperatorId, tuning: &LinkTuning) {
        let last = self.returns.get(&operator).filter(|last| now < last.at + tuning.retry.longest);
        if let Some(term) = self.terms.get_mut(&operator) {
            (term.follows_outage, term.since) = (true, last.map_or(term.since, |last| last.troubled_since));
        }
    }

    pub fn follows_outage(&self, operator: OperatorId) -> bool {
        self.terms.get(&operator).is_some_and(|term| term.follows_outage)
    }

    /// For a late link's pong. Returns whether its operator has served its term.
    pub fn on_pong(&mut self, now: Time, slot: Slot, is_prompt: bool, tuning: &LinkTuning) -> bool {
        let Some(term) = self.terms.get_mut(&slot.operator).filter(|term| term.follows_outage) else {
            return is_prompt;
        };
        if term.witness != Some(slot) {
            return false;
        }
        term.prompt_since = is_prompt.then(|| term.prompt_since.unwrap_or(now));
        let Some(prompt_since) = term.prompt_since else { return false };
        term.next_ping = now + tuning.probe_wait();
        now >= prompt_since + prompt_since.saturating_sub(term.since).clamp(tuning.memory, tuning.retry.longest)
    }

    /// A link that was lost is in plans again.
    pub fn note_return(&mut self, now: Time, operator: OperatorId) {
        let troubled_since = self.terms.get(&operator).map_or(now, |term| term.since);
        self.returns.insert(operator, Return { at: now, troubled_since });
    }

    /// If its operator is overloaded, it takes with it those that were given up with no ping of their own.
    pub fn admit(&mut self, now: Time, slot: Slot, table: &mut LinkTable, detector: &FailureDetector, jammers: usize) {
        // A pong that a cut has held up says nothing of the next one, which is asked for at once.
        let term = Term { since: now, next_ping: now, witness: None, prompt_since: None, follows_outage: false };
        self.terms.entry(slot.operator).or_insert(term);
        table.on_late(now, slot);
        if !Self::is_overloaded(slot.operator, table, jammers) {
            return;
        }
        let admitted = table.slots_where(|other, entry| {
            let is_unasked = other.operator == slot.operator && detector.pinged_at(other).is_none();
            is_unasked && matches!(entry.state, State::Silent(_)) && !entry.was_cut_off
        });
        admitted.into_iter().for_each(|slot| table.on_late(now, slot));
    }

    /// Returns the late links of one operator, or of all.
    pub fn release(&mut self, now: Time, operator: Option<OperatorId>, table: &LinkTable) -> Vec<Slot> {
        let is_released = |other| operator.is_none_or(|operator| operator == other);
        for (operator, term) in self.terms.extract_if(.., |other, _| is_released(*other)) {
            self.returns.insert(operator, Return { at: now, troubled_since: term.since });
        }
        table.slots_where(|slot, entry| entry.is_late() && is_released(slot.operator))
    }

    /// Returns the links to ping. Those of an operator that has stopped speaking are silent again.
    pub fn advance(
        &mut self,
        now: Time,
        table: &mut LinkTable,
        detector: &FailureDetector,
        tuning: &LinkTuning,
        rng: &mut fastrand::Rng,
    ) -> Vec<Slot> {
        let (mut pings, longest) = (Vec::new(), tuning.retry.longest / 2);
        self.terms.retain(|operator, term| {
            if now < term.next_ping {
                return true;
            }
            term.next_ping = now + jitter(rng, (now - term.since).clamp(tuning.stuck_pause, longest));
            let late = table.slots_where(|slot, entry| slot.operator == *operator && entry.is_late());
            let heard_at = late.iter().filter_map(|slot| Some(table.get(*slot)?.heard_at)).max();
            let pinged_at = late.iter().filter_map(|slot| detector.pinged_at(*slot)).min();
            if pinged_at.is_some_and(|at| now >= at.max(heard_at.unwrap_or(at)) + longest) {
                late.into_iter().for_each(|slot| table.on_silence(now, slot));
                return false;
            }
            let unasked: Vec<Slot> = late.iter().copied().filter(|slot| detector.pinged_at(*slot).is_none()).collect();
            if term.prompt_since.is_none() || term.witness.is_none_or(|witness| !unasked.contains(&witness)) {
                let next = |last| unasked.iter().find(|slot| **slot > last).or(unasked.first());
                term.witness = term.witness.map_or_else(|| rng.choice(&unasked), next).copied().or(term.witness);
                term.prompt_since = None;
            }
            pings.extend(term.witness);
            !late.is_empty()
        });
        pings
    }
}

/// Whether it holds for more of an operator's links than a jammer or two could account for.
fn is_common(operator: OperatorId, table: &LinkTable, jammers: usize, holds: impl Fn(&SlotLink) -> bool) -> bool {
    let links = || table.iter().filter(|(slot, _)| slot.operator == operator);
    links().filter(|(_, entry)| holds(entry)).count() > jammers.min(links().count() / 3)
}

#[cfg(test)]
mod tests {
    use crate::Time;
    use crate::link_manager::tests::mesh::{Mesh, RELAYS};
    use splitmesh_roster::OfficeId;

    fn time_to_replace_dead_links(lateness_of_fourth: Time) -> Time {
        let mut mesh = Mesh::new();
        mesh.start_and_settle(OfficeId(0));
        let fellows: Vec<_> = (0..RELAYS).filter(|relay| mesh.slot(*relay).operator.0 == 0).collect();
        mesh.lateness[fellows[0]] = lateness_of_fourth;
        fellows[1..].iter().for_each(|relay| mesh.swallow_links_of(*relay));
        let slots: Vec<_> = (0..RELAYS).map(|relay| mesh.slot(relay)).collect();
        for _ in 0..2 {
            mesh.processes[0].links.probe(mesh.now, slots.clone());
            mesh.processes[0].links.sweep(mesh.now);
            mesh.run_for(Time::from_millis(500));
        }
        assert!(mesh.processes[0].links.ends().len() <= RELAYS - 3);
        mesh.time_until(|mesh| mesh.processes[0].links.ends().len() >= RELAYS - 1)
    }

    #[test]
    fn a_late_jammer_puts_off_no_new_link_to_its_operators_other_relays() {
        assert!(time_to_replace_dead_links(Time::ZERO) < Time::from_secs(5));
        let took = time_to_replace_dead_links(Time::from_millis(750));
        assert!(took < Time::from_secs(5), "the jammer put them off for {took:?}");
    }
}
