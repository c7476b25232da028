//! How late honest relays have lately been, so that a busy office or network is not taken for dead relays.

use crate::Time;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// Each slot's worst recent delay, and until when it counts.
#[derive(Default)]
pub(super) struct Lateness(BTreeMap<Slot, (Time, Time)>);

impl Lateness {
    pub fn note(&mut self, now: Time, slot: Slot, late: Time, memory: Time) {
        // Answers of so late a relay are few and far between.
        let noted = (late, now + memory + late * 4);
        let worst = self.0.entry(slot).or_insert(noted);
        if late >= worst.0 || now >= worst.1 {
            *worst = noted;
        }
    }

    pub fn forget(&mut self, operator: OperatorId) {
        self.0.retain(|slot, _| slot.operator != operator);
    }

    /// The most that has been reached by more than `jammers` relays, so that jammers cannot raise it, and at more than
    /// so many `operators`.
    pub fn shared(&mut self, now: Time, jammers: usize, operators: usize) -> Time {
        self.0.retain(|_, (_, until)| now < *until);
        let mut delays: Vec<_> = self.0.iter().map(|(slot, (late, _))| (*late, slot.operator)).collect();
        delays.sort_unstable_by(|a, b| b.cmp(a));
        let mut seen = BTreeSet::new();
        let is_shared = |&(rank, (_, operator)): &(usize, (Time, OperatorId))| {
            seen.insert(operator);
            rank >= jammers && seen.len() > operators
        };
        delays.into_iter().enumerate().find(is_shared).map_or(Time::ZERO, |(_, (late, _))| late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMORY: Time = Time::from_secs(10);

    #[test]
    fn jammers_alone_cannot_raise_it_and_it_is_soon_forgotten() {
        let (mut lateness, second) = (Lateness::default(), Time::from_secs(1));
        let slot = |index| Slot { operator: OperatorId(0), index };
        (0..60).for_each(|turn| lateness.note(Time::ZERO, slot(turn % 6), 9 * second, MEMORY));
        assert_eq!(lateness.shared(second, 6, 0), Time::ZERO);
        lateness.note(second, slot(6), second, MEMORY);
        assert_eq!(lateness.shared(second, 6, 1), Time::ZERO);
        assert_eq!([second, MEMORY + 5 * second].map(|now| lateness.shared(now, 6, 0)), [second, Time::ZERO]);
    }
}
