//! The office's estimate of how late relays answer. Timeouts and the [budget](super::budget)'s prices follow it.
//!
//! It goes by the last few relays to answer, so prompt pongs bring it down at once, and time does so without any.

use crate::Time;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::{BTreeMap, VecDeque};

/// So many relays count for each jammer. The estimate is thus about what the slowest quarter of them reach.
const RELAYS_A_JAMMER: usize = 5;

struct Answer {
    slot: Slot,
    late: Time,
    counts_until: Time,
}

#[derive(Default)]
pub(super) struct Delay {
    /// The oldest first, and one for each relay.
    answers: VecDeque<Answer>,
}

impl Delay {
    /// A pong came so much later than is usual for its link.
    pub fn note(&mut self, slot: Slot, late: Time, counts_until: Time, jammers: usize) {
        self.answers.retain(|answer| answer.slot != slot);
        self.answers.push_back(Answer { slot, late, counts_until });
        self.answers.drain(..self.answers.len().saturating_sub((jammers + 1) * RELAYS_A_JAMMER));
    }

    pub fn forget(&mut self, operator: OperatorId) {
        self.answers.retain(|answer| answer.slot.operator != operator);
    }

    /// The most that more relays than there are jammers have reached, without those of any one operator. So neither the
    /// jammers nor an operator in trouble can raise it, nor both together.
    pub fn estimate(&mut self, now: Time, jammers: usize) -> Time {
        self.answers.retain(|answer| now < answer.counts_until);
        let mut latest = Vec::from_iter(self.answers.iter().map(|answer| (answer.late, answer.slot.operator)));
        latest.sort_unstable_by(|a, b| b.cmp(a));
        let (mut by_operator, mut largest) = (BTreeMap::<OperatorId, usize>::new(), 0);
        let is_shared = |(count, (_, operator)): &(usize, (Time, OperatorId))| {
            largest = largest.max(*by_operator.entry(*operator).and_modify(|it| *it += 1).or_insert(1));
            count - largest > jammers
        };
        (1..).zip(latest).find(is_shared).map_or(Time::ZERO, |(_, (late, _))| late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Time = Time::from_secs(1);

    fn note(delay: &mut Delay, operator: u16, index: u16, late: Time) {
        delay.note(Slot { operator: OperatorId(operator as _), index }, late, 6 * SECOND, 6);
    }

    #[test]
    fn neither_jammers_nor_one_operator_raise_it_and_both_time_and_prompt_pongs_bring_it_back() {
        let mut delay = Delay::default();
        (0..20).for_each(|index| note(&mut delay, 0, index, 9 * SECOND));
        (0..60).for_each(|turn| note(&mut delay, 1 + turn % 6, 0, 9 * SECOND));
        assert_eq!(delay.estimate(SECOND, 6), Time::ZERO);
        note(&mut delay, 7, 0, SECOND);
        assert_eq!([SECOND, 6 * SECOND].map(|now| delay.estimate(now, 6)), [SECOND, Time::ZERO]);

        (0..12).for_each(|operator| note(&mut delay, operator, 0, SECOND));
        assert_eq!(delay.estimate(SECOND, 6), SECOND);
        (0..30).for_each(|turn| note(&mut delay, turn % 12, 1 + turn, Time::ZERO));
        assert_eq!(delay.estimate(SECOND, 6), Time::ZERO);
    }
}
