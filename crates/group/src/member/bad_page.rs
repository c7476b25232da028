//! What a member does whose replica cannot read what a batch needs, or finds it damaged.
//!
//! To refuse the entry would be an outcome that another voter, or a replay, may not come to. If that one then outlived the
//! refusers, it would undo all that was confirmed since. So it is the last resort, for when no voter can do otherwise.

use super::process::Process;
use crate::entry::next_index;
use crate::net::wire::Pulse;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WayOn {
    Wait,
    /// Another voter has applied the batch. Digests that no other has will get this replica replaced.
    Copy,
    /// The error is the outcome of what has met it.
    Refuse,
}

impl Process {
    /// `is_malformed` says that the fault is in the bytes, and is no read error that may pass.
    pub fn way_past_bad_page(&self, is_malformed: bool) -> WayOn {
        self.damage.lock().is_malformed |= is_malformed;
        let way_on = self.choose_way_on(is_malformed);
        if way_on == WayOn::Copy {
            let start = next_index(self.applied().applied);
            self.damage.lock().gave_up_at.get_or_insert(start);
        }
        way_on
    }

    fn choose_way_on(&self, is_malformed: bool) -> WayOn {
        let (membership, dead) = (self.membership(), self.standing.lock().declared_dead.clone());
        let end = next_index(self.matching.applying()).max(next_index(self.applied().applied) + 1);
        let health = self.health.lock();
        let others = membership.all_voters().into_iter().filter(|voter| *voter != self.me && !dead.contains(voter));
        // One that is silent may have any outcome, so no tie could be broken either.
        let pulses: Option<Vec<_>> = others.map(|voter| health.pulse(voter)).collect();
        let has_gone_on = |pulse: &Pulse| pulse.is_whole && pulse.applied >= end;
        // One that is behind the log gets no snapshot while this one waits, and will then copy its outcome.
        let cannot_do_better = |pulse: &Pulse| pulse.is_malformed || pulse.needs_snapshot;
        let is_left_behind = membership.is_quorum(|voter| health.pulse(voter).as_ref().is_some_and(has_gone_on));
        match pulses {
            // Also if they have gone on: a copy would have their damage.
            Some(pulses) if is_malformed && pulses.iter().all(cannot_do_better) => WayOn::Refuse,
            _ if is_left_behind => WayOn::Copy,
            Some(_) if membership.all_voters() == [self.me].into() => WayOn::Refuse,
            Some(pulses) if pulses.iter().any(|pulse| has_gone_on(pulse) && !pulse.is_malformed) => WayOn::Copy,
            _ => WayOn::Wait,
        }
    }
}
