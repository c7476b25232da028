//! Links that were given up and have spoken again, though late. While most others are prompt they stay out of new
//! plans, which is what lets an overloaded relay drain. An operator's relays may share a machine, so only one of its
//! late links is pinged at a time, ever more rarely, and a prompt pong brings them all back.

use super::detector::FailureDetector;
use super::readiness::lanes_outside_largest_owner;
use super::table::{LinkTable, State};
use crate::Time;
use crate::links::jitter;
use crate::tuning::LinkTuning;
use splitmesh_flow::{OperatorId, Rules, Slot};
use std::collections::BTreeMap;

struct Term {
    since: Time,
    next_ping: Time,
}

#[derive(Default)]
pub(super) struct Probation(BTreeMap<OperatorId, Term>);

impl Probation {
    pub fn due(&self) -> Time {
        self.0.values().map(|term| term.next_ping).min().unwrap_or(Time::MAX)
    }

    /// Whether the live links are enough to do without the others: they are the greater part, and allow a safe plan.
    pub fn is_affordable(table: &LinkTable, rules: &Rules) -> bool {
        let others = table.iter().filter(|(_, entry)| matches!(entry.state, State::Silent(_) | State::Late(_)));
        others.count() <= table.ends().len() && lanes_outside_largest_owner(table, rules) >= rules.policy.lanes_needed()
    }

    /// Whether so many of an operator's links are late that its machine may be the cause, and not a jammer or two.
    pub fn is_overloaded(operator: OperatorId, table: &LinkTable, jammers: usize) -> bool {
        let links = || table.iter().filter(|(slot, _)| slot.operator == operator);
        links().filter(|(_, entry)| entry.is_late()).count() > jammers.min(links().count() / 3)
    }

    /// If its operator is overloaded, it takes with it those that were given up with no ping of their own.
    pub fn admit(&mut self, now: Time, slot: Slot, table: &mut LinkTable, detector: &FailureDetector, jammers: usize) {
        // A pong that a cut has held up says nothing of the next one, which is asked for at once.
        self.0.entry(slot.operator).or_insert(Term { since: now, next_ping: now });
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
    pub fn release(&mut self, operator: Option<OperatorId>, table: &LinkTable) -> Vec<Slot> {
        let is_released = |other| operator.is_none_or(|operator| operator == other);
        self.0.retain(|other, _| !is_released(*other));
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
        self.0.retain(|operator, term| {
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
            pings.extend(rng.choice(unasked));
            !late.is_empty()
        });
        pings
    }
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
