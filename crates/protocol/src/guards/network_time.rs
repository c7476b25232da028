//! The time of day, as the median of the relays' clocks. It waits for enough that no owner with the jammers decides it.

mod consensus;
#[cfg(test)]
mod tests;

use crate::Time;
use crate::links::CLOCK_SLACK;
use consensus::{AGREEMENT_MS, Clock, Consensus, bear_out};
use splitmesh_flow::{Rules, Slot};
use std::collections::BTreeMap;
use std::time::Duration;

/// A turn that is this late may follow a sleep, which only the machine's hardware clock has measured.
const LATE_TURN: Duration = Duration::from_secs(10);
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
    /// The highest offset that wrong clocks cannot have made up.
    highest: i64,
    /// See [`Consensus::is_clear`].
    is_clear: bool,
    inquiry: Option<Inquiry>,
    pub inquiry_heard_at: Time,
    recheck: Option<Recheck>,
    /// When the last one that has ended began.
    pub rechecked_at: Time,
    /// When the last of the relays that are far ahead of the median became so.
    alarmed_at: Time,
    turn_due_at: Option<Time>,
    /// When it last forgot what it had heard.
    pub woke_at: Time,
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

fn clocks(by_relay: &BTreeMap<Slot, i64>) -> impl Iterator<Item = Clock> {
    by_relay.iter().map(|(relay, clock)| (*clock, *relay))
}

fn is_ahead(offset: i64, of: i64, by: Duration) -> bool {
    offset > of.saturating_add(by.as_millis() as i64)
}

/// How late it can have been at `since`. Only a ping that left after that moment can show it.
struct Inquiry {
    since: Time,
    /// Each relay's clock, less the time from `since` until its ping left.
    answers: BTreeMap<Slot, i64>,
    latest: Option<Duration>,
}

impl NetworkTime {
    /// Call before anything else at a new `now`. Nothing that it has heard is carried across a sleep.
    pub fn notice_sleep(&mut self, now: Time) {
        if self.has_slept_by(now) {
            self.forget(now);
        }
    }

    pub fn forget(&mut self, now: Time) {
        *self = Self { rechecked_at: self.rechecked_at, woke_at: now, ..Self::default() };
    }

    pub fn on_turn(&mut self, next: Time) {
        self.turn_due_at = Some(next);
    }

    fn has_slept_by(&self, now: Time) -> bool {
        self.turn_due_at.is_some_and(|next| now > next.saturating_add(LATE_TURN))
    }

    pub fn note(&mut self, now: Time, relay: Slot, clock_ms: u64, fresh_for: Time, rules: &Rules) {
        let offset = offset_of(clock_ms, now);
        // A pong that waited in a queue reads early, so a relay's highest offset stands until it is getting old.
        if self.readings.get(&relay).is_some_and(|held| held.offset >= offset && now < held.taken_at + fresh_for / 2) {
            return;
        }
        let leapt_at = self.reading_far_ahead(relay).map_or(now, |held| held.leapt_at);
        self.readings.insert(relay, Reading { offset, taken_at: now, leapt_at });
        self.take_median(now, fresh_for, rules);
    }

    /// For a clock that may have waited long on its way, and so shows only that it is no earlier.
    pub fn note_if_ahead(&mut self, now: Time, relay: Slot, clock_ms: u64, fresh_for: Time, rules: &Rules) {
        if self.is_far_ahead(offset_of(clock_ms, now)) && self.reading_far_ahead(relay).is_none() {
            self.note(now, relay, clock_ms, fresh_for, rules);
        }
    }

    fn is_far_ahead(&self, offset: i64) -> bool {
        self.median.is_some_and(|(median, _)| is_ahead(offset, median, CLOCK_SLACK))
    }

    fn reading_far_ahead(&self, relay: Slot) -> Option<&Reading> {
        self.readings.get(&relay).filter(|held| self.is_far_ahead(held.offset))
    }

    fn take_median(&mut self, now: Time, fresh_for: Time, rules: &Rules) {
        self.readings.retain(|_, reading| now < reading.taken_at + fresh_for);
        let found = Consensus::of(self.readings.iter().map(|(relay, reading)| (reading.offset, *relay)), rules);
        let mut taken_at = Vec::from_iter(self.readings.values().map(|reading| reading.taken_at));
        let spare = taken_at.len().checked_sub(2 * usize::from(rules.policy.jammers) + 1);
        self.median = found.zip(spare).map(|(found, spare)| {
            (self.highest, self.is_clear) = (found.at_least, found.is_clear);
            (found.time, *taken_at.select_nth_unstable(spare).1 + fresh_for)
        });
        let ahead = self.readings.values().filter(|reading| self.is_far_ahead(reading.offset));
        self.alarmed_at = ahead.map(|reading| reading.leapt_at).max().unwrap_or_default();
    }

    /// Since the last recheck it has slept, or a relay has gone far ahead. One suffices, since one share can complete mail.
    pub fn may_be_behind(&self) -> bool {
        self.alarmed_at.max(self.woke_at) > self.rechecked_at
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
    pub fn end_overdue_recheck(&mut self, now: Time, fresh_for: Time, rules: &Rules) {
        if let Some(recheck) = self.recheck.take_if(|it| it.ends_at.is_some_and(|at| now >= at)) {
            self.readings.retain(|relay, _| recheck.offsets.contains_key(relay));
            self.rechecked_at = recheck.since;
            self.take_median(now, fresh_for, rules);
        }
    }

    /// It ends once most answers are no later than the median, and bear it out.
    pub fn on_recheck_answer(&mut self, now: Time, relay: Slot, pinged_at: Time, clock_ms: u64, rules: &Rules) {
        let Some(recheck) = self.recheck.as_mut().filter(|it| pinged_at >= it.since) else { return };
        recheck.offsets.insert(relay, offset_of(clock_ms, now));
        if recheck.offsets.len() > 2 * usize::from(rules.policy.jammers) {
            recheck.ends_at.get_or_insert(now + RECHECK_PATIENCE);
        }
        let Some((median, _)) = self.median else { return };
        let no_later = recheck.offsets.values().filter(|offset| !is_ahead(**offset, median, CLOCK_SLACK));
        if no_later.count() > recheck.offsets.len() / 2
            && bear_out(clocks(&recheck.offsets), (median, CLOCK_SLACK.as_millis() as i64), rules)
        {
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

    pub fn on_answer(&mut self, now: Time, relay: Slot, pinged_at: Time, clock_ms: u64, rules: &Rules) {
        let time = self.read(now);
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.latest.is_none() && pinged_at >= it.since) else {
            return;
        };
        self.inquiry_heard_at = now;
        // A relay's clock is cut to milliseconds.
        inquiry.answers.insert(relay, offset_of(clock_ms.saturating_add(1), pinged_at - inquiry.since));
        let expected = time.map(|time| offset_of(time.as_millis() as u64, now - inquiry.since));
        let answers = || clocks(&inquiry.answers);
        let latest = match expected {
            Some(expected) if self.is_clear && bear_out(answers(), (expected, AGREEMENT_MS), rules) => {
                answers().map(|(clock, _)| clock).filter(|clock| *clock <= expected.saturating_add(AGREEMENT_MS)).max()
            }
            _ => Consensus::of(answers(), rules).map(|found| found.at_most),
        };
        // Deadlines pass by the standing median, so a date must not be behind that.
        inquiry.latest = latest.map(|latest| Duration::from_millis(latest.max(expected.unwrap_or(0)).max(0) as u64));
    }

    pub fn has_inquiry(&self) -> bool {
        self.inquiry.is_some()
    }

    pub fn latest_time_of_inquiry(&self) -> Option<Duration> {
        self.inquiry.as_ref()?.latest
    }

    /// The further answers that should end the inquiry. If the first have not, they disagree, and it takes as many again.
    pub fn answers_lacking(&self, jammers: usize) -> usize {
        let open = self.inquiry.as_ref().filter(|inquiry| inquiry.latest.is_none());
        open.map_or(0, |inquiry| jammers.checked_sub(inquiry.answers.len()).unwrap_or(jammers) + 1)
    }

    pub fn has_answered(&self, relay: Slot) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.answers.contains_key(&relay))
    }

    /// Since the Unix epoch.
    pub fn read(&self, now: Time) -> Option<Duration> {
        let (offset, _) = self.median.filter(|(_, until)| now < *until && !self.has_slept_by(now))?;
        (now.as_millis() as u64).checked_add_signed(offset).map(Duration::from_millis)
    }

    /// It will still be known so much later, and no sign shows it to be behind by as much.
    pub fn is_sure_for(&self, now: Time, span: Duration) -> bool {
        self.median.is_some_and(|(median, until)| now + span < until && !is_ahead(self.highest, median, span))
    }

    /// After a pause, this catches up long before the median does.
    pub fn read_latest(&self, now: Time) -> Option<Duration> {
        Some(self.read(now)? + Duration::from_millis(self.highest.abs_diff(self.median?.0)))
    }
}
