//! One account pays for what an office sends because of trouble: repairs, wide asks, pings, reports and dials.
//!
//! It counts frames, since those are what a full forwarder or processor is short of. Mail earns them, and so does time.
//! The later that relays answer, the more each costs. So trouble that comes of load makes the office send less.
//! The pings that confirm its rules, its time and its identity are outside it, and are never held.

use crate::Time;
use crate::tuning::BudgetTuning;

/// A debt beyond the account's depth ends at this many times that. More would keep the office from meeting the next fault.
const DEEPEST_DEBT: f64 = 1.25;

/// The later kinds leave a part of the account to the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Finds out which links are dead, replaces them, or tells a peer whose mail is under way.
    Rerouting,
    /// Reports to other peers, and pings on their word.
    Warning,
    /// The search for jammers, and the timing of sites.
    Surveying,
}

pub(super) struct Budget {
    tuning: BudgetTuning,
    /// The frames that a full account holds.
    depth: f64,
    /// What it lacked of that, and when.
    spent: (f64, Time),
    /// The same for the part that is set aside for pings for rates. They end a queue on the office's own link, so the
    /// trouble that such a queue causes must not use them up.
    spent_on_rates: (f64, Time),
    /// The office's [estimate](super::delay).
    delay: Time,
}

impl Budget {
    pub fn new(tuning: BudgetTuning) -> Self {
        let (spent, spent_on_rates, delay) = Default::default();
        Self { tuning, depth: tuning.depth_for(0) as f64, spent, spent_on_rates, delay }
    }

    pub fn follow(&mut self, now: Time, links: usize, delay: Time) {
        self.spent = (self.spent(now), now);
        (self.depth, self.delay) = (self.tuning.depth_for(links) as f64, delay);
    }

    pub fn delay(&self) -> Time {
        self.delay
    }

    /// Whether relays are so late that the network, or this office, must be short of something.
    pub fn is_strained(&self) -> bool {
        self.delay >= self.tuning.strain
    }

    /// It grows with the square, since a queue that has begun to drop is hardly longer than one that has not.
    fn price(&self) -> f64 {
        let halves = self.delay.div_duration_f64(self.tuning.strain / 2);
        (1.0 + halves * halves).min(self.tuning.highest_price.into())
    }

    fn spent(&self, now: Time) -> f64 {
        let (spent, at) = self.spent;
        (spent - self.depth * now.saturating_sub(at).div_duration_f64(self.tuning.refill)).max(0.0)
    }

    fn limit(&self, purpose: Purpose) -> f64 {
        match purpose {
            Purpose::Rerouting => self.depth,
            Purpose::Warning => self.depth / 2.0,
            Purpose::Surveying => self.depth / 3.0,
        }
    }

    /// For a frame between offices that has left or come.
    pub fn earn(&mut self, bytes: usize) {
        let BudgetTuning { bytes_for_a_frame, bytes_for_a_probe: [prompt, strained], .. } = self.tuning;
        let for_a_probe = if self.is_strained() { strained } else { prompt };
        self.spent.0 = (self.spent.0 - bytes as f64 / bytes_for_a_frame as f64).max(0.0);
        self.spent_on_rates.0 = (self.spent_on_rates.0 - bytes as f64 / for_a_probe as f64).max(0.0);
    }

    pub fn allows(&self, now: Time, purpose: Purpose) -> bool {
        self.spent(now) < self.limit(purpose)
    }

    /// When it will, if no mail earns anything meanwhile.
    pub fn allows_at(&self, now: Time, purpose: Purpose) -> Time {
        let over = self.spent(now) - self.limit(purpose);
        if over < 0.0 { now } else { now + self.tuning.refill.mul_f64((over + 1.0) / self.depth) }
    }

    pub fn charge(&mut self, now: Time, frames: usize) {
        let spent = self.spent(now);
        self.spent = ((spent + frames as f64 * self.price()).min(spent.max(self.depth * DEEPEST_DEBT)), now);
    }

    /// For repairs and wide frames, of which one peer can draw any number. While relays are prompt they leave the parts
    /// that find dead links.
    pub fn charge_for_peer(&mut self, now: Time, frames: usize) {
        let most = if self.is_strained() { f64::MAX } else { self.spent(now).max(self.limit(Purpose::Surveying)) };
        self.charge(now, frames);
        self.spent.0 = self.spent.0.min(most);
    }

    /// Charges for the frames, if they are allowed.
    pub fn take(&mut self, now: Time, purpose: Purpose, frames: usize) -> bool {
        self.allows(now, purpose).then(|| self.charge(now, frames)).is_some()
    }

    /// For frames that have a pace of their own, which is enough while relays are prompt.
    pub fn take_if_strained(&mut self, now: Time, purpose: Purpose, frames: usize) -> bool {
        !self.is_strained() || self.take(now, purpose, frames)
    }

    /// For one ping that measures the access link.
    pub fn take_probe(&mut self, now: Time) -> bool {
        let ((spent, at), rate) = (self.spent_on_rates, self.tuning.probes);
        let spent = (spent - now.saturating_sub(at).div_duration_f64(rate.interval)).max(0.0) + 1.0;
        (spent <= rate.burst.into()).then(|| self.spent_on_rates = (spent, now)).is_some()
    }

    /// Links that are really lost pay for the search for more.
    pub fn refund(&mut self, now: Time, frames: usize) {
        self.spent = ((self.spent(now).min(self.depth) - frames as f64 * self.price()).max(0.0), now);
    }

    /// What mail waits, beyond its path's delay, before it is asked after or repaired: it meets a queue twice as often as
    /// a ping does. Those are never refused, or one peer could stall all others. On an empty account they come later.
    pub fn patience(&self, now: Time) -> Time {
        self.delay * if self.allows(now, Purpose::Rerouting) { 2 } else { 4 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spend_all(budget: &mut Budget, now: Time, purpose: Purpose) -> usize {
        (0..).take_while(|_| budget.take(now, purpose, 1)).count()
    }

    #[test]
    fn lesser_purposes_leave_a_part_and_late_answers_shrink_it_all() {
        let (mut budget, minute) = (Budget::new(BudgetTuning::default()), Time::from_secs(60));
        budget.follow(Time::ZERO, 120, Time::ZERO);
        let purposes = [Purpose::Surveying, Purpose::Warning, Purpose::Rerouting];
        assert_eq!(purposes.map(|purpose| spend_all(&mut budget, Time::ZERO, purpose)), [80, 40, 120]);
        budget.follow(minute, 120, Time::from_millis(250));
        assert_eq!(spend_all(&mut budget, minute, Purpose::Rerouting), 10);
    }

    #[test]
    fn no_debt_holds_up_mail_while_relays_are_prompt_or_ever_stops_the_pings_for_rates() {
        let mut budget = Budget::new(BudgetTuning::default());
        budget.charge(Time::ZERO, 1_000_000);
        assert_eq!(budget.patience(Time::ZERO), Time::ZERO);
        assert!(budget.take_probe(Time::ZERO));
        assert!(budget.allows_at(Time::ZERO, Purpose::Rerouting) < Time::from_secs(16));
    }
}
