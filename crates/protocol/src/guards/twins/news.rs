//! When to tell which relay that the store has accepted or been delivered more.

use crate::{LinkId, Time};
use std::collections::VecDeque;

#[derive(Default)]
pub(in crate::guards) struct News {
    /// There has been a delivery since the last round began.
    is_new: bool,
    /// When the first such delivery was noticed.
    new_since: Option<Time>,
    round_at: Time,
    /// The next round goes to every relay.
    is_for_all: bool,
    /// By when the relays must have the last round's news on their disks.
    durable_by: Time,
    /// The rest of that round.
    untold: VecDeque<LinkId>,
    was_for_all: bool,
    next_at: Time,
    gap: Time,
    /// Frames since the office last asked. Rounds for all are left out: they keep no pause, and their cost would starve its probes.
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

    pub fn tell_all(&mut self) {
        (self.round_at, self.is_for_all) = (Time::ZERO, true);
    }

    pub fn hurry(&mut self) {
        (self.round_at, self.durable_by, self.next_at, self.gap) = Default::default();
    }

    /// From when news would begin a round at once, if none comes before.
    pub fn quiet_from(&self) -> Time {
        if self.is_untold() { Time::MAX } else { self.round_at }
    }

    pub fn is_untold(&self) -> bool {
        self.is_new || !self.untold.is_empty()
    }

    /// For how long a relay that is told now may leave the news unsaved, so that one sync covers many offices'.
    pub fn may_wait(&self, now: Time) -> Time {
        self.durable_by.saturating_sub(now)
    }

    /// A link to tell now, or else when to ask again. Rounds begin `pause` apart, and go to `relays`, which hears
    /// whether all are meant.
    pub fn next(
        &mut self,
        now: Time,
        pause: Time,
        relays: impl FnOnce(bool) -> VecDeque<LinkId>,
    ) -> Result<LinkId, Time> {
        let since = if self.is_new { *self.new_since.get_or_insert(now) } else { now };
        if self.is_new && self.untold.is_empty() && now >= self.round_at {
            // Only news that ends a quiet spell can show a rollback to that spell, so none of it waits.
            (self.durable_by, self.new_since) = (if since < self.round_at { since + pause } else { now }, None);
            self.was_for_all = std::mem::take(&mut self.is_for_all);
            self.untold = relays(self.was_for_all);
            (self.is_new, self.round_at, self.next_at) = (false, now + pause, now);
        }
        if self.untold.is_empty() {
            return Err(if self.is_new { self.round_at } else { Time::MAX });
        }
        let link = self.untold.pop_front_if(|_| now >= self.next_at).ok_or(self.next_at)?;
        (self.next_at, self.told) = (self.next_at + self.gap, self.told + usize::from(!self.was_for_all));
        self.untold.shrink_to_fit();
        if self.pings_wanted > 0 {
            self.pings_wanted -= 1;
            self.to_ping.push(link);
        }
        Ok(link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the round begins that tells of a delivery at `second`, and for how long relays may leave it unsaved.
    fn round_for(news: &mut News, second: u64) -> (u64, u64) {
        let mut now = Time::from_secs(second);
        news.on_delivery(Time::ZERO);
        while let Err(at) = news.next(now, Time::from_secs(30), |_| [LinkId(1)].into()) {
            now = at;
        }
        (now.as_secs(), news.may_wait(now).as_secs())
    }

    #[test]
    fn first_news_is_saved_at_once_and_repeated_news_within_the_pause_of_its_delivery() {
        let mut news = News::default();
        let rounds = [10, 12, 69, 100].map(|second| round_for(&mut news, second));
        assert_eq!(rounds, [(10, 0), (40, 2), (70, 29), (100, 0)]);
        news.hurry();
        assert_eq!(round_for(&mut news, 101), (101, 0));
        news.tell_all();
        assert_eq!([102, 103].map(|second| round_for(&mut news, second)), [(102, 0), (132, 1)]);
        assert_eq!(news.told, 6, "the round for all is not charged");
    }
}
