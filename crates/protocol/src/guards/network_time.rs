//! The time of day, as the median of the relays' clocks. Jammers are under half of any set that it is taken from.

use crate::Time;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;
use std::time::Duration;

/// A relay's clock agrees if it is this near.
const AGREEMENT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Reading {
    /// How far the relay's clock is ahead of `Time`, in milliseconds.
    offset: i64,
    taken_at: Time,
}

#[derive(Default)]
pub(crate) struct NetworkTime {
    readings: BTreeMap<Slot, Reading>,
    /// The median offset, and until when enough of its readings are fresh.
    median: Option<(i64, Time)>,
    /// The highest offset that jammers cannot have made up.
    highest: i64,
    inquiry: Option<Inquiry>,
    pub inquiry_heard_at: Time,
}

/// How late it can have been at `since`. Only a ping that left after that moment can show it.
struct Inquiry {
    since: Time,
    /// Each relay's clock, less the time from `since` until its ping left.
    answers: BTreeMap<Slot, Duration>,
    latest: Option<Duration>,
}

impl NetworkTime {
    pub fn note(&mut self, now: Time, relay: Slot, clock_ms: u64, fresh_for: Time, jammers: usize) {
        let offset = i64::try_from(clock_ms).unwrap_or(i64::MAX) - now.as_millis() as i64;
        // A pong that waited in a queue reads early, so a relay's highest offset stands until it is getting old.
        if self.readings.get(&relay).is_some_and(|held| held.offset >= offset && now < held.taken_at + fresh_for / 2) {
            return;
        }
        self.readings.insert(relay, Reading { offset, taken_at: now });
        self.readings.retain(|_, reading| now < reading.taken_at + fresh_for);
        let mut readings: Vec<Reading> = self.readings.values().copied().collect();
        let count = readings.len();
        self.median = count.checked_sub(2 * jammers + 1).map(|spare| {
            let until = readings.select_nth_unstable_by_key(spare, |reading| reading.taken_at).1.taken_at + fresh_for;
            self.highest = readings.select_nth_unstable_by_key(spare + jammers, |reading| reading.offset).1.offset;
            (readings.select_nth_unstable_by_key(count / 2, |reading| reading.offset).1.offset, until)
        });
    }

    pub fn begin_inquiry(&mut self, since: Time) {
        self.inquiry = Some(Inquiry { since, answers: BTreeMap::new(), latest: None });
        self.inquiry_heard_at = since;
    }

    pub fn on_answer(&mut self, now: Time, relay: Slot, pinged_at: Time, clock_ms: u64, jammers: usize) {
        let time = self.read(now);
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.latest.is_none() && pinged_at >= it.since) else {
            return;
        };
        self.inquiry_heard_at = now;
        // A relay's clock is cut to milliseconds.
        let clock = Duration::from_millis(clock_ms.saturating_add(1));
        inquiry.answers.insert(relay, clock.saturating_sub(pinged_at - inquiry.since));
        let mut answers: Vec<Duration> = inquiry.answers.values().copied().collect();
        answers.sort_unstable();
        // An honest answer is no later than this one. Jammers can have raised it, unless they are outnumbered.
        let Some(&answer) = answers.get(jammers) else { return };
        let expected = time.map(|time| time.saturating_sub(now - inquiry.since));
        if answers.len() > 2 * jammers || expected.is_some_and(|expected| answer <= expected + AGREEMENT) {
            // Deadlines pass by the standing median, so a date must not be behind that.
            inquiry.latest = Some(answer).max(expected);
        }
    }

    pub fn latest_time_of_inquiry(&self) -> Option<Duration> {
        self.inquiry.as_ref()?.latest
    }

    pub fn has_answered(&self, relay: Slot) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.answers.contains_key(&relay))
    }

    /// Since the Unix epoch.
    pub fn read(&self, now: Time) -> Option<Duration> {
        let (offset, _) = self.median.filter(|(_, until)| now < *until)?;
        (now.as_millis() as u64).checked_add_signed(offset).map(Duration::from_millis)
    }

    /// After a pause, this catches up long before the median does.
    pub fn read_latest(&self, now: Time) -> Option<Duration> {
        Some(self.read(now)? + Duration::from_millis(self.highest.abs_diff(self.median?.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    const TRUE: Duration = Duration::from_secs(1_800_000_000);
    const MINUTE: Time = Time::from_secs(60);
    const HOUR: Time = Time::from_secs(3600);

    fn note(time: &mut NetworkTime, now: Time, relays: std::ops::Range<u16>, clock: Duration) {
        let slots = relays.map(|index| Slot { operator: OperatorId(0), index });
        slots.for_each(|slot| time.note(now, slot, clock.as_millis() as u64, HOUR, 6));
    }

    #[test]
    fn six_jammers_cannot_move_it_however_often_they_speak() {
        for lie in [Duration::ZERO, Duration::from_millis(u64::MAX)] {
            let mut time = NetworkTime::default();
            note(&mut time, Time::ZERO, 6..12, TRUE);
            (0..100).for_each(|_| note(&mut time, Time::ZERO, 0..6, lie));
            assert_eq!(time.read(Time::ZERO), None);
            note(&mut time, Time::ZERO, 12..13, TRUE);
            assert_eq!(time.read(HOUR / 2), Some(TRUE + HOUR / 2));
        }
    }

    #[test]
    fn six_jammers_move_no_stamp_either_way_though_the_machine_was_paused() {
        let slot = |index| Slot { operator: OperatorId(0), index };
        for (pause, lie) in [(HOUR, TRUE), (HOUR, TRUE * 2), (Time::ZERO, Duration::ZERO), (Time::ZERO, TRUE * 2)] {
            let mut time = NetworkTime::default();
            note(&mut time, Time::ZERO, 0..30, TRUE);
            time.begin_inquiry(MINUTE);
            // Their pings left before the pause.
            (6..30).for_each(|relay| time.on_answer(MINUTE, slot(relay), Time::ZERO, TRUE.as_millis() as u64, 6));
            (0..6).for_each(|relay| time.on_answer(MINUTE, slot(relay), MINUTE, (lie + MINUTE).as_millis() as u64, 6));
            assert_eq!(time.latest_time_of_inquiry(), None);
            let then = TRUE + MINUTE + pause;
            (6..13).for_each(|relay| time.on_answer(MINUTE, slot(relay), MINUTE, then.as_millis() as u64, 6));
            assert_eq!(time.latest_time_of_inquiry(), Some(then + Duration::from_millis(1)));
        }
    }

    #[test]
    fn stale_readings_do_not_make_up_the_number() {
        let mut time = NetworkTime::default();
        note(&mut time, Time::ZERO, 6..30, TRUE);
        assert_eq!(time.read(HOUR), None);
        note(&mut time, HOUR, 0..6, Duration::ZERO);
        assert_eq!(time.read(HOUR), None);
    }

    #[test]
    fn pongs_that_were_queued_do_not_set_it_back_but_clocks_that_were_set_back_do_in_time() {
        let (mut time, lag) = (NetworkTime::default(), Duration::from_secs(4));
        note(&mut time, Time::ZERO, 0..30, TRUE);
        note(&mut time, MINUTE, 0..30, TRUE + MINUTE - lag);
        assert_eq!(time.read(MINUTE), Some(TRUE + MINUTE));
        note(&mut time, HOUR / 2, 0..30, TRUE + HOUR / 2 - lag);
        assert_eq!(time.read(HOUR / 2), Some(TRUE + HOUR / 2 - lag));
    }
}
