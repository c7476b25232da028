//! How late a relay's neighbours answer, and the one budget for all its dials, which shrinks as they do.
//!
//! A handshake costs both ends as much as tens of frames. Where answers are late because processors or a path are
//! full, more dials would only make them later.

use crate::Time;
use crate::tuning::DialTuning;
use splitmesh_flow::Slot;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A frame waits for the link.
    Lane,
    /// It leaves half of the budget to lanes.
    Upkeep,
}

/// A neighbour's last pong or handshake.
struct Answer {
    from: Slot,
    asked_at: Time,
    came_at: Time,
}

pub(super) struct DialBudget {
    tuning: DialTuning,
    pub jammers: usize,
    /// To the newest questions, the newest first.
    answers: Vec<Answer>,
    /// The dials that have yet to be earned back, and as of when.
    owed: (f32, Time),
}

impl DialBudget {
    pub fn new(tuning: DialTuning, jammers: usize) -> Self {
        Self { tuning, jammers, answers: Vec::new(), owed: Default::default() }
    }

    pub fn on_answer(&mut self, now: Time, from: Slot, round_trip: Time) {
        let asked_at = now.saturating_sub(round_trip);
        self.answers.retain(|answer| answer.from != from);
        let place = self.answers.partition_point(|answer| answer.asked_at > asked_at);
        self.answers.insert(place, Answer { from, asked_at, came_at: now });
        self.answers.truncate(2 * self.jammers + 1);
    }

    /// A dial that finds nobody listening has cost next to nothing.
    pub fn refund(&mut self) {
        self.owed.0 = (self.owed.0 - 1.0).max(0.0);
    }

    /// What more neighbours have shown than there are jammers. It fades unless they go on showing it.
    pub fn lateness(&self, now: Time) -> Option<Time> {
        let faded = |answer: &Answer| {
            let late = (answer.came_at - answer.asked_at).saturating_sub(self.tuning.prompt);
            late.mul_f32(0.5f32.powf(now.saturating_sub(answer.came_at).div_duration_f32(self.tuning.half_life)))
        };
        let mut lates = Vec::from_iter(self.answers.iter().map(faded));
        lates.sort_unstable();
        lates.into_iter().nth_back(self.jammers)
    }

    /// Pays for a dial, if it can.
    pub fn take(&mut self, now: Time, purpose: Purpose) -> bool {
        let tuning = &self.tuning;
        let (price, savings) = match self.lateness(now).map(|late| tuning.least_price + late) {
            Some(price) => (price, tuning.savings.div_duration_f32(price)),
            None => (tuning.blind.interval, 2.0 * tuning.blind.burst as f32),
        };
        let (owed, since) = self.owed;
        // What it spent while answers were prompt must not keep lanes waiting for minutes once they are late.
        let owed = (owed.min(savings + 1.0) - now.saturating_sub(since).div_duration_f32(price)).max(0.0);
        let can_pay = owed <= if purpose == Purpose::Lane { savings } else { savings / 2.0 };
        self.owed = (owed + f32::from(can_pay), now);
        can_pay
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::OperatorId;

    const NOW: Time = Time::from_secs(100);

    /// Thirteen neighbours have just answered, so many of them after 3 s.
    fn with_late(count: u16) -> DialBudget {
        let mut budget = DialBudget::new(DialTuning::default(), 6);
        for index in 0..13 {
            let round_trip = Time::from_millis(if index < count { 3000 } else { 100 });
            budget.on_answer(NOW, Slot { operator: OperatorId(1), index }, round_trip);
        }
        budget
    }

    fn dials(budget: &mut DialBudget, now: Time, purpose: Purpose) -> usize {
        (0..1000).take_while(|_| budget.take(now, purpose)).count()
    }

    #[test]
    fn six_late_neighbours_cost_nothing_and_a_seventh_nearly_all_until_that_fades() {
        let calm = dials(&mut with_late(0), NOW, Purpose::Upkeep);
        assert!(calm > 100 && dials(&mut with_late(6), NOW, Purpose::Upkeep) == calm, "{calm}");
        let mut late = with_late(7);
        assert_eq!(dials(&mut late, NOW, Purpose::Upkeep), 1);
        assert!(dials(&mut late, NOW + Time::from_secs(60), Purpose::Upkeep) > 100);
    }

    #[test]
    fn upkeep_leaves_dials_to_lanes_and_a_new_relay_begins_with_few() {
        for (mut budget, most) in [(with_late(0), 300), (DialBudget::new(DialTuning::default(), 6), 20)] {
            let [upkeep, lanes] = [Purpose::Upkeep, Purpose::Lane].map(|purpose| dials(&mut budget, NOW, purpose));
            assert!((13..most).contains(&upkeep) && upkeep.abs_diff(lanes) <= 2, "{upkeep} and {lanes}");
        }
    }
}
