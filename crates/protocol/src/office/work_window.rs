//! One window for all the work that senders have under way here, from its grant or its first share until it is durable.
//!
//! It is as wide as the work that has lately been taken in. So whichever of link, processor, disk or other members
//! binds, the queue before it stays short, and the backlog waits at the senders.

use crate::throughput::Throughput;
use crate::{OfficeTuning, Time};
use std::collections::VecDeque;

/// No sender or message counts for more than one part in so many, so none makes a crowd by itself.
const PARTS_FOR_ONE: usize = 4;
/// A priority that has been granted less than one part in so many passes a full window.
const PARTS_FOR_RESERVE: usize = 64;
/// One part in so many of the least width is slight for any processor. Late pongs that stand for less have another cause.
const PARTS_FOR_SLIGHT: usize = 16;

pub(super) struct WorkWindow {
    least: usize,
    width: usize,
    /// The work of the shares that were of use: lately, and since the last turn.
    taken: Throughput,
    just_taken: usize,
    /// How long frames wait to be read. First windows among them are in no account yet.
    unread: Time,
    /// The least width has proved too much for its processor, and its crowd has yet to leave.
    is_slow: bool,
    /// Still to come or to be decoded.
    open: usize,
    /// Delivered: each command's number and work, and their sum.
    deliveries: VecDeque<(u64, usize)>,
    delivered: usize,
}

impl WorkWindow {
    pub fn new(least: usize) -> Self {
        let (least, taken, deliveries) = (least.max(1), Throughput::default(), VecDeque::new());
        Self {
            least,
            width: least,
            taken,
            just_taken: 0,
            unread: Time::ZERO,
            is_slow: false,
            open: 0,
            deliveries,
            delivered: 0,
        }
    }

    pub fn on_taken(&mut self, work: usize) {
        self.just_taken += work;
    }

    /// Call once a turn, with whether any sender waits for a grant.
    pub fn review(&mut self, now: Time, pong_lag: Time, has_line: bool, tuning: &OfficeTuning) {
        self.taken.add(now, tuning.work_time, std::mem::take(&mut self.just_taken));
        let taken = self.taken.latest();
        let slight = tuning.least_work / PARTS_FOR_SLIGHT;
        let unread = taken as f64 * pong_lag.div_duration_f64(tuning.work_time);
        self.unread = if unread as usize > slight { pong_lag } else { Time::ZERO };
        self.is_slow = self.unread > tuning.crowded_delay() || self.is_slow && has_line;
        // Deliveries wait for no processor. If they counted against what was taken, commits that outlast `work_time`
        // would narrow the window at each round.
        let most = if self.is_slow { taken.max(slight) + self.delivered } else { usize::MAX };
        self.width = taken.max(self.least).min(most);
    }

    pub fn most_for_one(&self) -> usize {
        self.width / PARTS_FOR_ONE
    }

    pub fn set_open(&mut self, work: usize) {
        self.open = work;
    }

    pub fn on_delivery(&mut self, command: u64, work: usize) {
        let work = work.min(self.most_for_one());
        self.deliveries.push_back((command, work));
        self.delivered += work;
    }

    pub fn on_durable(&mut self, commands: u64) {
        while let Some((_, work)) = self.deliveries.pop_front_if(|(command, _)| *command <= commands) {
            self.delivered -= work;
        }
    }

    pub fn trim(&mut self) {
        self.deliveries.shrink_to_fit();
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn held(&self) -> usize {
        self.open + self.delivered
    }

    /// For a priority whose grants hold `granted`. Its reserve lets urgent mail pass at once, and no other starve.
    pub fn has_room(&self, granted: usize) -> bool {
        self.held() < self.width * if granted <= self.width / PARTS_FOR_RESERVE { 2 } else { 1 }
    }

    /// How long new work would wait. The first half of the window is no queue, but work on its way.
    pub fn delay(&self, tuning: &OfficeTuning) -> Time {
        let queued = match (self.held() * 2).saturating_sub(self.width) {
            0 => Time::ZERO,
            over => tuning.work_time.mul_f64(over as f64 / self.width as f64),
        };
        queued.max(self.unread).min(tuning.longest_lag())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_holds_the_window_until_it_is_durable_and_a_priority_with_no_grants_passes() {
        let (mut window, tuning) = (WorkWindow::new(6400), OfficeTuning::default());
        (1..=4).for_each(|command| window.on_delivery(command, usize::MAX));
        assert!(!window.has_room(200) && window.has_room(0));
        assert_eq!(window.delay(&tuning), tuning.work_time);
        window.set_open(6400);
        assert!(!window.has_room(0));
        window.set_open(0);
        window.on_durable(2);
        assert!(window.has_room(200) && window.delay(&tuning).is_zero());
    }

    #[test]
    fn late_pongs_narrow_only_the_work_that_still_needs_the_processor() {
        let tuning = OfficeTuning::default();
        let (mut window, quarter) = (WorkWindow::new(tuning.least_work), tuning.least_work / 4);
        (1..=4).for_each(|command| window.on_delivery(command, quarter));
        window.on_taken(quarter);
        window.review(Time::ZERO, tuning.work_time, true, &tuning);
        assert!(!window.has_room(quarter), "it is never wider than when calm");
        window.on_durable(2);
        window.review(Time::ZERO, Time::ZERO, true, &tuning);
        assert!(window.has_room(quarter));
        window.set_open(quarter);
        assert!(!window.has_room(quarter));
    }
}
