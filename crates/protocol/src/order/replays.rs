//! A mailbox can hand a parcel over again once the run that opened it has been undone. A rollback that the relays notice
//! voids the parcel. They cannot rule one out if they no longer remember the office, or after a crash, since a
//! delivery is shown before they hear of it. All that was sealed until then may be such a replay.

use crate::store::Stored;
use crate::{Incarnation, Time};
use splitmesh_planted::{Bug, is_planted};

#[derive(Clone, Copy, Default)]
pub(crate) struct Replays {
    /// The network time of its last such start. `Time::MAX` until that is heard.
    until: Option<Time>,
    stored: Option<Time>,
    is_living_forgotten: bool,
}

impl Replays {
    /// The store notes a crash with the start that follows it, which `stored` may not show yet.
    pub fn new(stored: &Stored, living: Incarnation) -> Self {
        let is_before_start = stored.header.start.is_some_and(|last| last.incarnation != living);
        let until =
            if is_before_start && stored.header.may_take_replays() { Some(Time::MAX) } else { stored.replays_until };
        Self { until, stored: until, is_living_forgotten: false }
    }

    pub fn may_include(&self, sealed_at: Option<Time>) -> bool {
        self.until.is_some() && sealed_at <= self.until
    }

    pub fn advance(&mut self, is_forgotten: bool, network_time: Option<Time>) {
        if is_forgotten && !std::mem::replace(&mut self.is_living_forgotten, true) {
            self.until = Some(Time::MAX);
        }
        if self.until == Some(Time::MAX) && !is_planted(Bug::ReplayDoubtNeverEnds) {
            self.until = network_time.or(self.until);
        }
    }

    pub fn take_unstored(&mut self) -> Option<Time> {
        self.until.filter(|until| self.stored.replace(*until) != Some(*until))
    }

    /// By another member. One that has yet to hear the time leaves that to this one.
    pub fn on_stored(&mut self, stored: Option<Time>) {
        (self.until, self.stored) = (self.until.max(stored), stored);
    }
}
