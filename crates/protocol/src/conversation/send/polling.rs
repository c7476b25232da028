//! When a sender asks after its mail. Asks that get nowhere grow rare.

use super::Sender;
use crate::links::backoff;
use crate::{OfficeTuning, Time};

#[derive(Default)]
pub(super) struct Polling {
    progress_at: Time,
    polled_at: Time,
    since_progress: u32,
}

impl Polling {
    pub fn progress_at(&self) -> Time {
        self.progress_at
    }

    pub fn on_progress(&mut self, now: Time) {
        (self.progress_at, self.since_progress) = (now, 0);
    }

    /// There is something new to ask, so earlier asks delay it no more.
    pub fn end_backoff(&mut self) {
        self.since_progress = 0;
    }

    /// The pages of one audit count as one ask.
    pub fn on_poll(&mut self, now: Time, counts: bool) {
        (self.polled_at, self.since_progress) = (now, self.since_progress + u32::from(counts));
    }

    /// `wanted_at` is when the sender has a reason of its own to ask. No pause is over `longest`.
    pub fn ask_at(&self, wanted_at: Option<Time>, longest: Time, tuning: &OfficeTuning) -> Time {
        let poll_at = self.polled_at.max(self.progress_at) + backoff(tuning.heartbeat, self.since_progress, longest);
        // Steady mail needs no ask, but a receipt for older mail may have been lost.
        let poll_at = poll_at.min(self.polled_at + tuning.longest_quiet);
        let wanted = wanted_at.map_or(poll_at, |at| at.min(poll_at));
        let pause = self.since_progress.checked_sub(2).map(|polls| backoff(tuning.stall, polls, longest));
        wanted.max(pause.map_or(Time::ZERO, |pause| self.polled_at + pause))
    }
}

impl Sender {
    /// A receipt is sent once. If one has been lost, spares that could go are what new mail is being refused for.
    pub fn on_mail_refused(&mut self, now: Time, tuning: &OfficeTuning) {
        if now >= self.polling.polled_at + tuning.stalled_after {
            self.polling.end_backoff();
        }
    }
}
