//! What relays' clocks show together, if all of one owner's are wrong and the jammers' too.

use splitmesh_flow::{Rules, Slot};
use std::collections::BTreeMap;

/// A relay's clock, in milliseconds from any point that is the same for all.
pub(super) type Clock = (i64, Slot);

/// Clocks that are this near agree.
pub(super) const AGREEMENT_MS: i64 = 1_000;

#[derive(Clone, Copy)]
pub(super) struct Consensus {
    /// No later than some right clock.
    pub time: i64,
    /// The latest that is no later than some right clock, and the earliest that is no earlier than one.
    pub at_least: i64,
    pub at_most: i64,
    /// The two have met, so `time` is right, and not merely no later.
    pub is_clear: bool,
}

impl Consensus {
    /// `None` while more clocks are needed. With as many as a safe plan has it waits no longer, since two owners that
    /// differ may be all there are.
    pub fn of(clocks: impl Iterator<Item = Clock>, rules: &Rules) -> Option<Self> {
        let (mut clocks, jammers) = (Vec::from_iter(clocks), usize::from(rules.policy.jammers));
        clocks.sort_unstable();
        let at_most = first_past_any_owner(clocks.iter(), jammers, rules)?;
        let at_least = first_past_any_owner(clocks.iter().rev(), jammers, rules)?;
        let is_clear = clocks.len() > 2 * jammers && at_most <= at_least.saturating_add(AGREEMENT_MS);
        let are_enough = || first_past_any_owner(clocks.iter(), rules.policy.lanes_needed() - 1, rules).is_some();
        let time = clocks[clocks.len() / 2].0.max(at_most).min(at_least);
        (is_clear || are_enough()).then_some(Self { time, at_least, at_most, is_clear })
    }
}

/// Whether they show that it is no more than `slack` later than `expected`. Clocks that are near it need be fewer: a
/// wrong one would have to be wrong by just as much as the office is.
pub(super) fn bear_out(clocks: impl Iterator<Item = Clock>, (expected, slack): (i64, i64), rules: &Rules) -> bool {
    let jammers = usize::from(rules.policy.jammers);
    let no_later = Vec::from_iter(clocks.filter(|(clock, _)| *clock <= expected.saturating_add(slack)));
    let near = no_later.iter().filter(|(clock, _)| *clock >= expected.saturating_sub(slack));
    first_past_any_owner(no_later.iter(), jammers, rules).is_some()
        || near.clone().count() > jammers && first_past_any_owner(near, 0, rules).is_some()
}

/// The clock with which there come to be more than `count` besides those of any one owner.
fn first_past_any_owner<'a>(clocks: impl Iterator<Item = &'a Clock>, count: usize, rules: &Rules) -> Option<i64> {
    let (mut by_owner, mut largest) = (BTreeMap::new(), 0);
    (1..).zip(clocks).find_map(|(seen, (clock, slot))| {
        let own = by_owner.entry(rules.owner(slot.operator)).or_insert(0);
        *own += 1;
        largest = largest.max(*own);
        (seen - largest > count).then_some(*clock)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::{Operator, OperatorId, Policy};

    #[test]
    fn one_owner_and_the_jammers_move_no_bound_past_the_right_clocks_whoever_answers_first() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let (count, slots) = (rng.u16(3..13), rng.u16(34..50));
            // The first two operators have merged.
            let operator = |id: u16| (OperatorId(id), Operator { owner: OperatorId(id.max(1)), slots });
            let rules = Rules {
                policy: Policy { spies: 20, jammers: 6 },
                operators: (0..count).map(operator).collect(),
                ..Rules::default()
            };
            let lie = rng.choice([i64::MIN, -7_200_000, 7_200_000, i64::MAX]).unwrap();
            let all = (0..count).flat_map(|id| (0..slots).map(move |index| Slot { operator: OperatorId(id), index }));
            let clock = |(nth, slot)| (if nth < 2 * slots + 6 { lie } else { rng.i64(0..100) }, slot);
            let mut clocks = Vec::from_iter((0..).zip(all).map(clock));
            let nearest = rng.usize(..clocks.len());
            rng.shuffle(&mut clocks[nearest..]);
            assert!(Consensus::of(clocks.iter().copied(), &rules).is_some());
            if let Some(found) = Consensus::of(clocks.iter().copied().take(rng.usize(..150)), &rules) {
                assert!(found.time < 100 && found.at_least < 100 && found.at_most >= 0);
            }
        }
    }
}
