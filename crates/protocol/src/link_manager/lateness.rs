//! How late honest relays have lately been, so that a busy office or network is not taken for dead relays.

use crate::Time;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

/// Each slot's worst recent delay, and when it was seen.
#[derive(Default)]
pub(super) struct Lateness(BTreeMap<Slot, (Time, Time)>);

impl Lateness {
    pub fn note(&mut self, now: Time, slot: Slot, late: Time, memory: Time) {
        let worst = self.0.entry(slot).or_insert((late, now));
        if late >= worst.0 || now >= worst.1 + memory {
            *worst = (late, now);
        }
    }

    /// The most that more than `jammers` relays have reached, so that jammers cannot raise it.
    pub fn shared(&mut self, now: Time, jammers: usize, memory: Time) -> Time {
        self.0.retain(|_, (_, at)| now < *at + memory);
        if self.0.len() <= jammers {
            return Time::ZERO;
        }
        let mut delays: Vec<Time> = self.0.values().map(|(late, _)| *late).collect();
        *delays.select_nth_unstable_by(jammers, |a, b| b.cmp(a)).1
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
        assert_eq!(lateness.shared(second, 6, MEMORY), Time::ZERO);
        lateness.note(second, slot(6), second, MEMORY);
        assert_eq!([second, MEMORY].map(|now| lateness.shared(now, 6, MEMORY)), [second, Time::ZERO]);
    }
}
