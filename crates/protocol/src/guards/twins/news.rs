//! When to tell which relay that the store has accepted or been delivered more.

use crate::{LinkId, Time};
use std::collections::VecDeque;

#[derive(Default)]
pub(in crate::guards) struct News {
    /// There has been a delivery since the last round began.
    is_new: bool,
    round_at: Time,
    /// The rest of that round.
    untold: VecDeque<LinkId>,
    next_at: Time,
    gap: Time,
    /// Frames since the office last asked.
    pub told: usize,
    /// So many of the next frames are to take a ping along.
    pub pings_wanted: usize,
    pub to_ping: Vec<LinkId>,
}

impl News {
    /// Frames leave `gap` apart. A burst would hold up receipts on a thin link, and the pings that measure it.
    pub fn on_delivery(&mut self, gap: Time) {
        (self.is_new, self.gap) = (true, gap);
    }

    pub fn hurry(&mut self) {
        (self.round_at, self.next_at, self.gap) = Default::default();
    }

    /// From when news would begin a round at once, if none comes before.
    pub fn quiet_from(&self) -> Time {
        if self.is_untold() { Time::MAX } else { self.round_at }
    }

    pub fn is_untold(&self) -> bool {
        self.is_new || !self.untold.is_empty()
    }

    /// A link to tell now, or else when to ask again. Rounds begin `pause` apart, and go to `relays`.
    pub fn next(&mut self, now: Time, pause: Time, relays: impl FnOnce() -> VecDeque<LinkId>) -> Result<LinkId, Time> {
        if self.is_new && self.untold.is_empty() && now >= self.round_at {
            (self.is_new, self.untold, self.round_at, self.next_at) = (false, relays(), now + pause, now);
        }
        if self.untold.is_empty() {
            return Err(if self.is_new { self.round_at } else { Time::MAX });
        }
        let link = self.untold.pop_front_if(|_| now >= self.next_at).ok_or(self.next_at)?;
        (self.next_at, self.told) = (self.next_at + self.gap, self.told + 1);
        self.untold.shrink_to_fit();
        if self.pings_wanted > 0 {
            self.pings_wanted -= 1;
            self.to_ping.push(link);
        }
        Ok(link)
    }
}
