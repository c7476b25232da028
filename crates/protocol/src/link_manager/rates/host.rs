//! How long a busy machine has lately kept this office from running. Pongs are late by that too, with no queue on the link.

use crate::Time;
use crate::tuning::RateTuning;

/// A ping and its pong wait for the processor several times, and a timer only once.
const WAITS_IN_A_ROUND_TRIP: u32 = 4;

#[derive(Default)]
pub(super) struct Host {
    due: Option<Time>,
    /// The most of late, and until when it counts.
    jitter: (Time, Time),
}

impl Host {
    /// Whether the turn that is due is later than [`Self::on_turn`] could excuse.
    pub fn has_stood_still(&self, now: Time, tuning: &RateTuning) -> bool {
        self.due.is_some_and(|due| now.saturating_sub(due) > tuning.long_queue)
    }

    /// A turn has been taken at `now`, and the next is `due`. Returns the delay of a pong that the machine may explain.
    pub fn on_turn(&mut self, now: Time, due: Time, memory: Time, tuning: &RateTuning) -> Time {
        let late = self.due.replace(due).map_or(Time::ZERO, |due| now.saturating_sub(due));
        let jitter = late.saturating_mul(WAITS_IN_A_ROUND_TRIP).min(tuning.long_queue);
        if jitter >= self.jitter.0 || now >= self.jitter.1 {
            self.jitter = (jitter, now + memory);
        }
        self.jitter.0
    }
}
