//! How long honest relays have lately taken over a dial, so that a thin link is not taken for dead relays. At a start no
//! pong has come that could tell.

use crate::Time;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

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

    /// The most that has been reached by more than `jammers` relays, so that jammers cannot raise it.
    pub fn shared(&mut self, now: Time, jammers: usize) -> Time {
        self.0.retain(|_, (_, until)| now < *until);
        let mut delays: Vec<_> = self.0.values().map(|(late, _)| *late).collect();
        delays.sort_unstable();
        delays.into_iter().nth_back(jammers).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    const MEMORY: Time = Time::from_secs(10);

    #[test]
    fn jammers_alone_cannot_raise_it_and_it_is_soon_forgotten() {
        let (mut lateness, second) = (Lateness::default(), Time::from_secs(1));
        let slot = |index| Slot { operator: OperatorId(0), index };
        (0..60).for_each(|turn| lateness.note(Time::ZERO, slot(turn % 6), 9 * second, MEMORY));
        assert_eq!(lateness.shared(second, 6), Time::ZERO);
        lateness.note(second, slot(6), second, MEMORY);
        assert_eq!([second, MEMORY + 5 * second].map(|now| lateness.shared(now, 6)), [second, Time::ZERO]);
    }
}
