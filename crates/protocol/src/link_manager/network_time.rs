//! The time of day, as the median of the relays' clocks. Jammers are under half of any set that it is taken from.

use crate::Time;
use splitmesh_flow::Slot;
use std::collections::VecDeque;
use std::time::Duration;

struct Reading {
    relay: Slot,
    taken_at: Time,
    clock: Duration,
}

#[derive(Default)]
pub(super) struct NetworkTime {
    /// One for each relay, oldest first.
    readings: VecDeque<Reading>,
}

impl NetworkTime {
    pub fn note(&mut self, now: Time, relay: Slot, clock: Duration, jammers: usize) {
        self.readings.retain(|reading| reading.relay != relay);
        self.readings.push_back(Reading { relay, taken_at: now, clock });
        // Twice the fewest, so that as many honest clocks may be wrong as there are jammers.
        let spare = self.readings.len().saturating_sub(4 * jammers + 1);
        self.readings.drain(..spare);
    }

    /// Since the Unix epoch.
    pub fn read(&self, now: Time, fresh_for: Time, jammers: usize) -> Option<Duration> {
        let aged = self.readings.iter().map(|reading| (reading.clock, now.saturating_sub(reading.taken_at)));
        let mut clocks: Vec<Duration> =
            aged.filter(|(_, age)| *age < fresh_for).map(|(clock, age)| clock + age).collect();
        let middle = clocks.len() / 2;
        (clocks.len() > 2 * jammers).then(|| *clocks.select_nth_unstable(middle).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    const TRUE: Duration = Duration::from_secs(1_800_000_000);
    const HOUR: Time = Time::from_secs(3600);

    fn note(time: &mut NetworkTime, now: Time, relays: std::ops::Range<u16>, clock: Duration) {
        relays.for_each(|index| time.note(now, Slot { operator: OperatorId(0), index }, clock, 6));
    }

    #[test]
    fn six_jammers_cannot_move_it_however_often_they_speak() {
        for lie in [Duration::ZERO, Duration::from_millis(u64::MAX)] {
            let mut time = NetworkTime::default();
            note(&mut time, Time::ZERO, 6..12, TRUE);
            (0..100).for_each(|_| note(&mut time, Time::ZERO, 0..6, lie));
            assert_eq!(time.read(Time::ZERO, HOUR, 6), None);
            note(&mut time, Time::ZERO, 12..13, TRUE);
            assert_eq!(time.read(HOUR / 2, HOUR, 6), Some(TRUE + HOUR / 2));
        }
    }

    #[test]
    fn stale_readings_do_not_make_up_the_number() {
        let mut time = NetworkTime::default();
        note(&mut time, Time::ZERO, 6..30, TRUE);
        note(&mut time, HOUR, 0..6, Duration::ZERO);
        assert_eq!(time.read(HOUR, HOUR, 6), None);
    }
}
