//! Which stream's train leaves next, and how soon a short one may.

use super::queue::Queue;
use crate::{OfficeTuning, Stream, Time};

pub(super) struct Departures {
    last_stream: Stream,
    next_at: Time,
    /// Other queues have been asked to load their mail for the next train.
    has_called_company: bool,
}

impl Default for Departures {
    fn default() -> Self {
        Self { last_stream: Stream(u64::MAX), next_at: Time::ZERO, has_called_company: false }
    }
}

impl Departures {
    /// A short train waits until then, unless it is urgent.
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// The place in `queues` of the first stream after the one that left last.
    pub fn next_place(&self, queues: &[Queue]) -> usize {
        queues.partition_point(|queue| queue.id.stream <= self.last_stream)
    }

    pub fn has_called_company(&self) -> bool {
        self.has_called_company
    }

    /// Returns whether this is the first call since the last launch.
    pub fn call_company(&mut self) -> bool {
        !std::mem::replace(&mut self.has_called_company, true)
    }

    pub fn on_launch(&mut self, now: Time, stream: Stream, tuning: &OfficeTuning) {
        let saved_from = now.saturating_sub(tuning.train_gap * tuning.train_burst);
        let next_at = self.next_at.clamp(saved_from, now) + tuning.train_gap;
        *self = Self { last_stream: stream, next_at, has_called_company: false };
    }
}
