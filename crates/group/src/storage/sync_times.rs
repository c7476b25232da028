//! How long the log's writes take to become durable.

use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

const KEPT: usize = 5;

#[derive(Clone, Default)]
pub struct SyncTimes {
    recent: VecDeque<Duration>,
    under_way_since: Option<Instant>,
    idle_since: Option<Instant>,
}

impl SyncTimes {
    pub fn begin(&mut self) {
        (self.under_way_since, self.idle_since) = (Some(Instant::now()), None);
    }

    pub fn end(&mut self) {
        self.recent.truncate(KEPT - 1);
        self.under_way_since.take().into_iter().for_each(|since| self.recent.push_front(since.elapsed()));
        self.idle_since = Some(Instant::now());
    }

    /// The median of the last few, unless the one under way has already taken longer.
    pub fn typical(&self) -> Option<Duration> {
        median(self.recent.iter().copied()).max(self.under_way_since.map(|since| since.elapsed()))
    }

    pub fn longest(&self) -> Option<Duration> {
        self.recent.iter().copied().max().max(self.typical())
    }

    pub fn latest(&self) -> Option<Duration> {
        self.recent.front().copied()
    }

    pub fn idle_for(&self) -> Duration {
        self.idle_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

/// The lower of two.
pub fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied()
}
