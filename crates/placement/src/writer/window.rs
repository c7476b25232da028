//! How much of the office's commands may be in the log at once.
//!
//! The rest waits at the writer. In the log, every read and every client's request would wait behind it.

use splitmesh_planted::{Bug, is_planted};
use std::collections::VecDeque;
use std::time::Duration;

/// A longer backlog narrows the window. A read waits for about so much.
const SHORT_BACKLOG: Duration = Duration::from_millis(8);
/// Unless it is under one part in so many of a commit's time. A member whose processor is taken away has long batches
/// however little they hold, and slow commits need a wide window.
const PARTS_OF_COMMIT: u32 = 4;
/// The longest that an entry keeps its place for the sake of a slow member, so that none can stop the mail.
const LONGEST_HOLD: Duration = Duration::from_millis(50);
/// The deliveries of about a hundred notes.
const LEAST_BYTES: u64 = 16 << 10;
const MOST_BYTES: u64 = 2 << 20;
/// A window's worth of entries changes it by one part in so many.
const STEP: u64 = 4;
/// Timers are no finer.
const PACING_SLACK: Duration = Duration::from_millis(2);

/// The window's state, for metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogPace {
    pub window: u64,
    pub taken: u64,
    /// Commands that have their copies wait for room.
    pub is_waited_for: bool,
    pub round_trip: Duration,
    pub backlog: Duration,
}

pub struct Window {
    bytes: u64,
    /// What the slowest serving member had left to apply.
    backlog: Duration,
    /// Entries that a majority has applied and the slowest member may not have: when each was proposed, and its bytes.
    applied: VecDeque<(Duration, u64)>,
    /// Those, and the entries that have no outcome yet.
    taken: u64,
    /// From a proposal to its outcome. It falls at once and rises slowly.
    round_trip: Duration,
    /// Entries are spread over that, or distant members would get a whole window as one batch, and then idle.
    next_turn_at: Duration,
}

impl Default for Window {
    fn default() -> Self {
        let (backlog, applied, taken, round_trip, next_turn_at) = Default::default();
        Self { bytes: 2 * LEAST_BYTES, backlog, applied, taken, round_trip, next_turn_at }
    }
}

impl Window {
    pub fn set_backlog(&mut self, backlog: Duration) {
        self.backlog = if is_planted(Bug::BacklogIgnored) { Duration::ZERO } else { backlog };
    }

    pub fn pace(&self, is_waited_for: bool) -> LogPace {
        let Self { bytes: window, taken, round_trip, backlog, .. } = *self;
        LogPace { window, taken, is_waited_for, round_trip, backlog }
    }

    /// An entry of any length fits while there is room at all.
    pub fn has_room(&mut self, now: Duration) -> bool {
        while self.next_release().is_some_and(|at| at <= now) {
            self.taken -= self.applied.pop_front().map_or(0, |(_, len)| len);
        }
        self.taken < self.bytes && self.paced_until().is_none_or(|at| at <= now)
    }

    /// When it may gain room with no news.
    pub fn opens_at(&self) -> Option<Duration> {
        self.next_release().into_iter().chain(self.paced_until().filter(|_| self.taken < self.bytes)).min()
    }

    fn next_release(&self) -> Option<Duration> {
        let hold = self.backlog.saturating_sub(SHORT_BACKLOG).min(LONGEST_HOLD);
        self.applied.front().map(|(proposed_at, _)| *proposed_at + hold)
    }

    /// A light load never waits.
    fn paced_until(&self) -> Option<Duration> {
        (self.taken >= LEAST_BYTES / 4).then(|| self.next_turn_at.saturating_sub(PACING_SLACK))
    }

    pub fn enter(&mut self, now: Duration, len: u64) {
        self.taken += len;
        let share = len.min(self.bytes) as f64 / self.bytes as f64;
        self.next_turn_at = (self.next_turn_at.max(now) + self.round_trip.mul_f64(share)).min(now + self.round_trip);
    }

    /// It widens only while commands wait for it, or a quiet hour would let the next burst in whole.
    pub fn leave(&mut self, now: Duration, proposed_at: Duration, len: u64, is_waited_for: bool) {
        self.applied.push_back((proposed_at, len));
        let took = now.saturating_sub(proposed_at);
        self.round_trip = took.min(self.round_trip + PACING_SLACK / 2);
        let step = len.min(self.bytes) / STEP;
        if self.backlog > SHORT_BACKLOG.max(took / PARTS_OF_COMMIT) {
            self.bytes = (self.bytes - step).max(LEAST_BYTES);
        } else if is_waited_for {
            self.bytes = (self.bytes + step).min(MOST_BYTES);
        }
    }
}
