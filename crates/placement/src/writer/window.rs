//! How much of the office's commands may be in the log at once.
//!
//! The rest waits at the writer. In the log, every read and every client's request would wait behind it.

use splitmesh_planted::{Bug, is_planted};
use std::collections::VecDeque;
use std::time::Duration;

/// A longer batch of the log narrows the window. A read waits for about two.
pub const SHORT_BATCH: Duration = Duration::from_millis(8);
/// The longest that an entry keeps its place for the sake of a slow member, so that none can stop the mail.
const LONGEST_HOLD: Duration = Duration::from_millis(50);
/// The deliveries of about a hundred notes.
const LEAST_BYTES: u64 = 16 << 10;
const MOST_BYTES: u64 = 2 << 20;
/// A window's worth of entries changes it by one part in so many.
const STEP: u64 = 4;

pub struct Window {
    bytes: u64,
    /// The time that the slowest serving member took for its last batch.
    backlog: Duration,
    /// Entries that a majority has applied and the slowest member may not have: when each was proposed, and its bytes.
    applied: VecDeque<(Duration, u64)>,
    /// Those, and the entries that have no outcome yet.
    taken: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: 2 * LEAST_BYTES, backlog: Duration::ZERO, applied: VecDeque::new(), taken: 0 }
    }
}

impl Window {
    pub fn set_backlog(&mut self, backlog: Duration) {
        self.backlog = if is_planted(Bug::BacklogIgnored) { Duration::ZERO } else { backlog };
    }

    /// An entry of any length fits while there is room at all.
    pub fn has_room(&mut self, now: Duration) -> bool {
        while self.opens_at().is_some_and(|at| at <= now) {
            self.taken -= self.applied.pop_front().map_or(0, |(_, len)| len);
        }
        self.taken < self.bytes
    }

    /// When it gains room with no news.
    pub fn opens_at(&self) -> Option<Duration> {
        let hold = self.backlog.saturating_sub(SHORT_BATCH).min(LONGEST_HOLD);
        self.applied.front().map(|(proposed_at, _)| *proposed_at + hold)
    }

    pub fn enter(&mut self, len: u64) {
        self.taken += len;
    }

    /// It widens only while commands wait for it, or a quiet hour would let the next burst in whole.
    pub fn leave(&mut self, proposed_at: Duration, len: u64, is_waited_for: bool) {
        self.applied.push_back((proposed_at, len));
        let step = len.min(self.bytes) / STEP;
        if self.backlog > SHORT_BATCH {
            self.bytes = (self.bytes - step).max(LEAST_BYTES);
        } else if is_waited_for {
            self.bytes = (self.bytes + step).min(MOST_BYTES);
        }
    }
}
