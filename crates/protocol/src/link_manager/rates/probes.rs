//! The pings that measure one direction, judged in rounds by their median, which jammers cannot move beyond the honest
//! values. A round is the pings that were *sent* together: those that are answered first would leave out every loss.

use crate::Time;
use splitmesh_flow::Slot;
use std::collections::VecDeque;

/// Pings that are never answered are forgotten past this.
const MOST_OUT: usize = 1024;
/// A round that was left unfinished for this long says nothing of the link any more.
const STALE: Time = Time::from_secs(120);
/// How wrong a link's round trip may be.
const NOISE: Time = Time::from_millis(20);
/// When so much is lost that hardly any pong comes, a round waits no longer than this for more that overtake it.
const LONGEST_WAIT: Time = Time::from_secs(1);
/// TCP's shortest timeout.
const RESEND: Time = Time::from_millis(200);

#[derive(Clone, Copy)]
pub(super) struct Timing {
    pub sent_at: Time,
    /// How long the pacer expected the ping to wait, and its pong to take after that with no queue and no loss.
    pub paced: Time,
    pub round_trip: Time,
    /// How many more round trips TCP's window may take to let a frame through.
    pub extra_flights: u32,
    /// The delay that pings behind no frame have lately met.
    pub idle_lag: Time,
}

/// One ping, with what its direction noted as it was sent.
#[derive(Clone, Copy)]
struct Probe<Mark> {
    slot: Slot,
    timing: Timing,
    is_behind_frame: bool,
    answered_at: Option<Time>,
    mark: Mark,
}

impl<Mark> Probe<Mark> {
    /// At least this, until it is answered.
    ///
    /// A connection that has once lost a packet sends its next frames in two or three flights, however empty the
    /// link. So a pong that is late by just whole round trips is no later than others. Another flow's queue can be as
    /// long, but holds up every ping.
    fn delay(&self, now: Time) -> Time {
        let Timing { sent_at, paced, round_trip, extra_flights, idle_lag } = self.timing;
        let waited = self.answered_at.unwrap_or(now).saturating_sub(sent_at + round_trip);
        let fits =
            |wait: Time| waited <= wait + paced + NOISE && (self.answered_at.is_none() || waited + NOISE >= wait);
        let is_window = self.is_behind_frame && (1..=extra_flights).any(|flights| fits(round_trip * flights));
        waited.saturating_sub(paced).min(if is_window { idle_lag } else { Time::MAX })
    }

    fn through_at(&self, now: Time) -> Time {
        self.timing.sent_at + self.timing.paced + self.delay(now)
    }

    /// It waited for under half as long as the pacer expected.
    fn is_early(&self) -> bool {
        let Timing { sent_at, paced, round_trip, .. } = self.timing;
        self.answered_at.is_some_and(|at| at + NOISE < sent_at + paced / 2 + round_trip)
    }
}

pub(super) struct Round<Mark> {
    pub delay: Time,
    /// That of the ping with this delay.
    pub mark: Mark,
    /// The least of any, and the first ping's mark.
    pub start: (Mark, Time),
    /// As the first ping was sent.
    pub idle_lag: Time,
    /// Pongs came out of turn, which in one queue only those of lost packets do.
    pub is_lossy: bool,
    /// Some were still overdue when a majority had come.
    pub has_stragglers: bool,
    /// Most waited for under half as long as the pacer expected.
    pub is_early: bool,
}

pub(super) struct Probes<Mark> {
    follow_frames: bool,
    out: VecDeque<Probe<Mark>>,
    /// The count of bytes at which the next is due.
    next_at: u64,
}

impl<Mark: Copy> Probes<Mark> {
    pub fn new(follow_frames: bool) -> Self {
        Self { follow_frames, out: VecDeque::new(), next_at: 0 }
    }

    /// No relay may be in a round twice.
    pub fn is_due(&self, bytes: u64, slot: Slot, jammers: usize) -> bool {
        bytes >= self.next_at && self.out.iter().rev().take(2 * jammers).all(|probe| probe.slot != slot)
    }

    /// Whether the last was sent `pause` ago, and one of the last few is later than `prompt`.
    pub fn are_late_and_sparse(&self, now: Time, prompt: Time, pause: Time) -> bool {
        self.out.back().is_some_and(|last| now >= last.timing.sent_at + pause)
            && self.out.iter().rev().take(4).any(|probe| probe.delay(now) > prompt)
    }

    /// How late more than `jammers` of the oldest unanswered ones already are.
    pub fn overdue_by(&self, now: Time, jammers: usize) -> Time {
        let unanswered = self.out.iter().filter(|probe| probe.answered_at.is_none());
        let mut delays = unanswered.map(|probe| probe.delay(now)).filter(|delay| *delay < STALE / 2);
        delays.nth(jammers).unwrap_or_default()
    }

    pub fn add(&mut self, slot: Slot, timing: Timing, mark: Mark, next_at: u64) {
        self.out.drain(..usize::from(self.out.len() >= MOST_OUT));
        self.out.push_back(Probe { slot, timing, is_behind_frame: self.follow_frames, answered_at: None, mark });
        self.next_at = next_at;
    }

    /// Those that are out say nothing of a new rate.
    pub fn forget(&mut self) {
        self.out.clear();
    }

    /// Returns whether the ping was one of these.
    pub fn on_pong(&mut self, now: Time, slot: Slot, sent_at: Time) -> bool {
        if self.out.back().is_some_and(|probe| now > probe.timing.sent_at + STALE) {
            self.out = VecDeque::new();
        }
        let probe = self.out.iter_mut().find(|probe| (probe.slot, probe.timing.sent_at) == (slot, sent_at));
        probe.map(|probe| probe.answered_at = Some(now)).is_some()
    }

    /// Ends the oldest round if its median is known. A majority within `prompt` ends it without the rest.
    pub fn take_round(&mut self, now: Time, jammers: usize, prompt: Time) -> Option<Round<Mark>> {
        let size = 2 * jammers + 1;
        let is_answered = |probe: &&Probe<Mark>| probe.answered_at.is_some();
        let is_prompt = |(_, probe): &(usize, &Probe<Mark>)| is_answered(probe) && probe.delay(now) <= prompt;
        let majority = self.out.iter().take(size).enumerate().filter(is_prompt).nth(jammers);
        let len = majority.map_or(size, |(last, _)| last + 1);
        if self.out.len() < len {
            return None;
        }
        let counts = |probe: &&Probe<Mark>| majority.is_none() || is_answered(probe);
        let mut sorted: Vec<Probe<Mark>> = self.out.range(..len).filter(counts).copied().collect();
        sorted.sort_by_key(|probe| probe.delay(now));
        let passes =
            |probe: &&Probe<Mark>| is_answered(probe) && probe.delay(now) + RESEND < sorted[jammers].delay(now);
        let is_overtaken = self.out.range(len..).filter(passes).count() > jammers
            || sorted[jammers].delay(now) > prompt + LONGEST_WAIT && self.out.range(len..).any(|probe| passes(&probe));
        if !is_overtaken && !sorted[..=jammers].iter().all(|probe| is_answered(&probe)) {
            return None;
        }
        // A queue that grows or shrinks delays pings in the order that they were sent.
        let lag = |(earlier, later): (&Probe<Mark>, &Probe<Mark>)| {
            earlier.through_at(now).saturating_sub(later.through_at(now))
        };
        let pairs = self.out.range(..len).zip(self.out.range(1..len));
        let is_lossy = majority.is_none() && (is_overtaken || pairs.filter(|pair| lag(*pair) > RESEND).count() > 1);
        let early = sorted.iter().filter(|probe| probe.is_early()).count();
        let (start, idle_lag) = ((self.out[0].mark, sorted[0].delay(now)), self.out[0].timing.idle_lag);
        let has_stragglers =
            self.out.range(..len).filter(|probe| !is_answered(probe) && probe.delay(now) > prompt).count() > 1;
        self.out.drain(..len);
        Some(Round {
            delay: sorted[jammers].delay(now),
            mark: sorted[jammers].mark,
            start,
            idle_lag,
            is_lossy,
            has_stragglers,
            is_early: early > jammers,
        })
    }
}
