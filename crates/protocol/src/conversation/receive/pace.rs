//! How often a sender's shares have been arriving, which tells a stall from a slow path.

use crate::conversation::context::Context;
use crate::{OfficeTuning, Time};

#[derive(Default)]
pub(super) struct Pace {
    /// The usual time between two shares of a transfer.
    gap: Time,
    last_share_at: Option<Time>,
}

impl Pace {
    pub fn on_share(&mut self, now: Time, is_first: bool, tuning: &OfficeTuning) {
        if let Some(last) = self.last_share_at.replace(now).filter(|_| !is_first) {
            // One long pause is a loss, and must not pass for the path's pace.
            self.gap = (self.gap * 7 + (now - last).min(self.gap * 4 + tuning.stall * 2)) / 8;
        }
    }

    /// A transfer that has gained no share since then has stalled. In a queue, a sender's shares come in bursts.
    pub fn expected_since(&self, cx: &Context) -> Time {
        cx.now.saturating_sub(self.gap * 3 + cx.tuning.stall + cx.room.receiving.delay)
    }

    pub fn last_share_at(&self) -> Option<Time> {
        self.last_share_at
    }

    pub fn has_had_share_since(&self, since: Time) -> bool {
        self.last_share_at > Some(since)
    }
}
