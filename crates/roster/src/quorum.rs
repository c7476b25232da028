//! Sets of relays so spread over the operators that no split of the network leaves one on each side.
//!
//! A cut runs between operators, so each operator has a few votes, which any of its relays can cast. Two quorums hold
//! more votes than there are, even if every jammer votes in both.

use crate::Roster;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeMap;

#[derive(Clone, Debug)]
pub struct Quorum {
    votes: BTreeMap<OperatorId, usize>,
    needed: usize,
}

impl Quorum {
    /// With the fewest votes, and so the fewest links, that leave a quorum despite the jammers and one operator's outage.
    /// Where no number does, that outage leaves no safe plan either.
    pub fn of(roster: &Roster) -> Self {
        let (sizes, jammers) =
            (tally(roster.relays().map(|(slot, _)| slot)), usize::from(roster.rules().policy.jammers));
        let mut ranked: Vec<usize> = sizes.values().copied().collect();
        ranked.sort_unstable();
        let second_largest = ranked.iter().rev().nth(1).copied().unwrap_or(1);
        let total = |most: usize| ranked.iter().map(|size| most.min(*size)).sum::<usize>();
        let needed = |most: usize| (total(most) + jammers) / 2 + 1;
        let most =
            (1..second_largest).find(|&most| total(most) >= needed(most) + most + jammers).unwrap_or(second_largest);
        let votes = sizes.into_iter().map(|(operator, size)| (operator, size.min(most))).collect();
        Self { votes, needed: needed(most).min(total(most)) }
    }

    pub fn votes_of(&self, operator: OperatorId) -> usize {
        self.votes.get(&operator).copied().unwrap_or(0)
    }

    /// Whether so many relays of each operator make one.
    pub fn is_met_by(&self, relays: impl IntoIterator<Item = (OperatorId, usize)>) -> bool {
        relays.into_iter().map(|(operator, count)| count.min(self.votes_of(operator))).sum::<usize>() >= self.needed
    }

    /// The operators that have more votes than these relays cast, each with how many more.
    pub fn uncast(&self, relays: impl IntoIterator<Item = Slot>) -> BTreeMap<OperatorId, usize> {
        let cast = tally(relays);
        let left = self.votes.iter().map(|(id, votes)| (*id, votes.saturating_sub(cast.get(id).copied().unwrap_or(0))));
        left.filter(|(_, left)| *left > 0).collect()
    }
}

/// How many of these relays each operator has.
pub fn tally(relays: impl IntoIterator<Item = Slot>) -> BTreeMap<OperatorId, usize> {
    let mut counts = BTreeMap::new();
    relays.into_iter().for_each(|slot| *counts.entry(slot.operator).or_default() += 1);
    counts
}
