//! The time of day, as the median of the relays' clocks. Jammers are under half of any set that it is taken from.

use crate::Time;
use crate::links::CLOCK_SLACK;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;
use std::time::Duration;

/// A relay's clock agrees if it is this near.
const AGREEMENT: Duration = Duration::from_secs(1);
/// The old readings of relays that are out of reach can hold the median back for this long.
const RECHECK_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
struct Reading {
    /// How far the relay's clock is ahead of `Time`, in milliseconds.
    offset: i64,
    taken_at: Time,
    /// It stays while the relay is far ahead of the median, so a wrong clock raises one alarm.
    leapt_at: Time,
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
    recheck: Option<Recheck>,
    /// When the last one that has ended began.
    pub rechecked_at: Time,
    /// When the last of the relays that are far ahead of the median became so.
    alarmed_at: Time,
}

/// Whether the median is behind, as after a pause of the whole machine.
struct Recheck {
    since: Time,
    ask_at: Time,
    /// Set once enough relays have answered for a median of their own.
    ends_at: Option<Time>,
    /// By pings that left since.
    offsets: BTreeMap<Slot, i64>,
}

fn offset_of(clock_ms: u64, now: Time) -> i64 {
    i64::try_from(clock_ms).unwrap_or(i64::MAX) - now.as_millis() as i64
}

fn is_ahead(offset: i64, of: i64, by: Duration) -> bool {
    offset > of.saturating_add(by.as_millis() as i64)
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
        let offset = offset_of(clock_ms, now);
        // A pong that waited in a queue reads early, so a relay's highest offset stands until it is getting old.
        if self.readings.get(&relay).is_some_and(|held| held.offset >= offset && now < held.taken_at + fresh_for / 2) {
            return;
        }
        let leapt_at = self.reading_far_ahead(relay).map_or(now, |held| held.leapt_at);
        self.readings.insert(relay, Reading { offset, taken_at: now, leapt_at });
        self.take_median(now, fresh_for, jammers);
    }

    /// For a clock that may have waited long on its way, and so shows only that it is no earlier.
    pub fn note_if_ahead(&mut self, now: Time, relay: Slot, clock_ms: u64, fresh_for: Time, jammers: usize) {
        if self.is_far_ahead(offset_of(clock_ms, now)) && self.reading_far_ahead(relay).is_none() {
            self.note(now, relay, clock_ms, fresh_for, jammers);
        }
    }

    fn is_far_ahead(&self, offset: i64) -> bool {
        self.median.is_some_and(|(median, _)| is_ahead(offset, median, CLOCK_SLACK))
    }

    fn reading_far_ahead(&self, relay: Slot) -> Option<&Reading> {
        self.readings.get(&relay).filter(|held| self.is_far_ahead(held.offset))
    }

    fn take_median(&mut self, now: Time, fresh_for: Time, jammers: usize) {
        self.readings.retain(|_, reading| now < reading.taken_at + fresh_for);
        let mut readings: Vec<Reading> = self.readings.values().copied().collect();
        let count = readings.len();
        self.median = count.checked_sub(2 * jammers + 1).map(|spare| {
            let until = readings.select_nth_unstable_by_key(spare, |reading| reading.taken_at).1.taken_at + fresh_for;
            self.highest = readings.select_nth_unstable_by_key(spare + jammers, |reading| reading.offset).1.offset;
            (readings.select_nth_unstable_by_key(count / 2, |reading| reading.offset).1.offset, until)
        });
        let ahead = readings.iter().filter(|reading| self.is_far_ahead(reading.offset));
        self.alarmed_at = ahead.map(|reading| reading.leapt_at).max().unwrap_or_default();
    }

    /// A relay has gone far ahead of the median since the last recheck. One suffices, since one share can complete mail.
    pub fn may_be_behind(&self) -> bool {
        self.alarmed_at > self.rechecked_at
    }

    /// Returns whether to ask more relays. A sender can provoke it, so one begins at most every `pause`.
    pub fn recheck(&mut self, now: Time, pause: Time) -> bool {
        if now < self.rechecked_at + pause {
            return false;
        }
        // One that nothing has pursued may be from before a pause.
        self.recheck.take_if(|it| now > it.ask_at + RECHECK_PATIENCE);
        let recheck =
            self.recheck.get_or_insert(Recheck { since: now, ask_at: now, ends_at: None, offsets: BTreeMap::new() });
        let is_due = now >= recheck.ask_at;
        if is_due {
            recheck.ask_at = now + pause / 4;
        }
        is_due
    }

    /// For mail that waits. As after a start, only the relays in reach then count.
    pub fn end_overdue_recheck(&mut self, now: Time, fresh_for: Time, jammers: usize) {
        if let Some(recheck) = self.recheck.take_if(|it| it.ends_at.is_some_and(|at| now >= at)) {
            self.readings.retain(|relay, _| recheck.offsets.contains_key(relay));
            self.rechecked_at = recheck.since;
            self.take_median(now, fresh_for, jammers);
        }
    }

    /// It ends once most answers, and more than there are jammers, are no later than the median.
    pub fn on_recheck_answer(&mut self, now: Time, relay: Slot, pinged_at: Time, clock_ms: u64, jammers: usize) {
        let Some(recheck) = self.recheck.as_mut().filter(|it| pinged_at >= it.since) else { return };
        recheck.offsets.insert(relay, offset_of(clock_ms, now));
        if recheck.offsets.len() > 2 * jammers {
            recheck.ends_at.get_or_insert(now + RECHECK_PATIENCE);
        }
        let agrees = |offset: &&i64| self.median.is_some_and(|(median, _)| !is_ahead(**offset, median, CLOCK_SLACK));
        if recheck.offsets.values().filter(agrees).count() > jammers.max(recheck.offsets.len() / 2) {
            (self.rechecked_at, self.recheck) = (recheck.since, None);
        }
    }

    pub fn is_rechecked(&self, relay: Slot) -> bool {
        self.recheck.as_ref().is_some_and(|recheck| recheck.offsets.contains_key(&relay))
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

    /// The fewest further answers that could end the inquiry.
    pub fn answers_lacking(&self, jammers: usize) -> usize {
        let open = self.inquiry.as_ref().filter(|inquiry| inquiry.latest.is_none());
        open.map_or(0, |inquiry| jammers.saturating_sub(inquiry.answers.len()) + 1)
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

    fn answer(time: &mut NetworkTime, relays: std::ops::Range<u16>, clock: Duration) {
        for index in relays {
            note(time, MINUTE, index..index + 1, clock);
            time.on_recheck_answer(
                MINUTE,
                Slot { operator: OperatorId(0), index },
                MINUTE,
                clock.as_millis() as u64,
                6,
            );
        }
    }

    const PAUSE: Time = Time::from_secs(2);

    fn rechecking() -> NetworkTime {
        let mut time = NetworkTime::default();
        note(&mut time, Time::ZERO, 0..30, TRUE);
        assert!(time.recheck(MINUTE, PAUSE));
        time
    }

    #[test]
    fn six_jammers_cannot_end_a_recheck_before_the_median_has_caught_up() {
        let mut time = rechecking();
        answer(&mut time, 0..6, TRUE + MINUTE);
        answer(&mut time, 6..20, TRUE + HOUR);
        assert_eq!((time.rechecked_at, time.may_be_behind()), (Time::ZERO, true));
        answer(&mut time, 20..21, TRUE + HOUR);
        assert_eq!((time.rechecked_at, time.may_be_behind(), time.read(MINUTE)), (MINUTE, false, Some(TRUE + HOUR)));
    }

    #[test]
    fn a_false_alarm_takes_seven_answers_and_cannot_be_repeated_at_once() {
        let mut time = rechecking();
        answer(&mut time, 0..6, Duration::from_millis(u64::MAX));
        answer(&mut time, 6..13, TRUE + MINUTE);
        assert_eq!((time.rechecked_at, time.read(MINUTE)), (MINUTE, Some(TRUE + MINUTE)));
        assert!(!time.recheck(MINUTE + PAUSE / 2, PAUSE));
        assert!(time.recheck(MINUTE + PAUSE, PAUSE));
    }

    #[test]
    fn a_recheck_catches_up_though_most_relays_are_out_of_reach() {
        let mut time = rechecking();
        answer(&mut time, 0..13, TRUE + HOUR);
        assert!(time.may_be_behind());
        time.end_overdue_recheck(MINUTE + RECHECK_PATIENCE, HOUR, 6);
        assert_eq!((time.rechecked_at, time.may_be_behind(), time.read(MINUTE)), (MINUTE, false, Some(TRUE + HOUR)));
    }

    #[test]
    fn an_operators_slow_clocks_do_not_end_a_recheck() {
        let mut time = rechecking();
        answer(&mut time, 10..20, TRUE + HOUR);
        answer(&mut time, 0..10, Duration::ZERO);
        assert!(time.may_be_behind());
    }

    #[test]
    fn a_jammer_that_stays_ahead_raises_one_alarm() {
        let mut time = rechecking();
        answer(&mut time, 0..1, TRUE + HOUR);
        assert!(time.may_be_behind());
        answer(&mut time, 6..13, TRUE + MINUTE);
        for lie in [TRUE + HOUR * 2, TRUE, TRUE + HOUR * 3] {
            note(&mut time, MINUTE * 2, 0..1, lie);
            assert!(!time.may_be_behind());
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
