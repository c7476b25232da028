//! Sets of relays so spread over the operators that no split of the network leaves one on each side.
//!
//! Each operator has a few votes, which any of its relays can cast. A cut through an operator divides them by how many
//! of its relays are on each side. Two quorums hold more votes than there are, even if every jammer is on both sides.

use crate::Roster;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeMap;

#[derive(Clone, Debug)]
pub struct Quorum {
    sizes: BTreeMap<OperatorId, usize>,
    most_votes: usize,
    needed: usize,
}

impl Quorum {
    /// With the fewest votes, and so the fewest links, that leave a quorum despite the jammers and one operator's outage.
    /// Where no number does, the two largest are not allowed for beyond the third: their outage leaves no safe plan either,
    /// and one more relay elsewhere must not make the number jump.
    pub fn of(roster: &Roster) -> Self {
        let (sizes, jammers) =
            (tally(roster.relays().map(|(slot, _)| slot)), usize::from(roster.rules().policy.jammers));
        let mut ranked: Vec<usize> = sizes.values().copied().collect();
        ranked.sort_unstable();
        let second_largest = ranked.iter().rev().nth(1).copied().unwrap_or(1);
        let third_largest = ranked.iter().rev().nth(2).copied().unwrap_or(0);
        let total = |most: usize| ranked.iter().map(|size| most.min(*size)).sum::<usize>();
        let needed = |most: usize| (total(most) + jammers) / 2 + 1;
        let suffices = |&most: &usize| total(most) >= needed(most) + most.min(third_largest) + jammers;
        let most = (1..second_largest).find(suffices).unwrap_or(second_largest);
        Self { sizes, most_votes: most, needed: needed(most).min(total(most)) }
    }

    fn size_of(&self, operator: OperatorId) -> usize {
        self.sizes.get(&operator).copied().unwrap_or(0)
    }

    pub fn votes_of(&self, operator: OperatorId) -> usize {
        self.size_of(operator).min(self.most_votes)
    }

    /// The operator's votes on a side that has so many of its relays. They change hands around the middle, one for each
    /// relay, so a jammer adds or takes away at most one.
    pub fn votes_on_side(&self, operator: OperatorId, relays: usize) -> usize {
        let votes = self.votes_of(operator);
        relays.saturating_sub((self.size_of(operator) - votes).div_ceil(2)).min(votes)
    }

    /// Whether these relays make one, each with the votes that it says its side has. `n` votes need the word of `n`.
    pub fn is_met_by(&self, relays: impl IntoIterator<Item = (OperatorId, usize)>) -> bool {
        let mut claims = Vec::from_iter(relays);
        claims.sort_unstable_by(|a, b| b.cmp(a));
        let cast = |claims: &[(OperatorId, usize)]| {
            claims.iter().zip(1..=self.votes_of(claims[0].0)).filter(|((_, votes), nth)| votes >= nth).count()
        };
        claims.chunk_by(|a, b| a.0 == b.0).map(cast).sum::<usize>() >= self.needed
    }

    /// The operators that have more votes than these relays cast, each with how many more.
    pub fn uncast(&self, relays: impl IntoIterator<Item = Slot>) -> BTreeMap<OperatorId, usize> {
        let cast = tally(relays);
        let left =
            self.sizes.keys().map(|id| (*id, self.votes_of(*id).saturating_sub(cast.get(id).copied().unwrap_or(0))));
        left.filter(|(_, left)| *left > 0).collect()
    }
}

/// Why a node without a quorum refuses what [`may_make_second_quorum`].
pub const SECOND_QUORUM: &str = "this roster removes an operator or a relay, and no quorum of relays confirms that folder. If they are \
    only cut off, offices on their side would go on under the old rules, and write to revoked keys. Use a running office that is \
    confirmed: other nodes then fetch the change by themselves. Or, once the removal is published or the removed relays are stopped, \
    run `splitmesh roster update --removed-are-stopped`";

/// A side that has no quorum could make one by removing the other side's relays, which would keep their own. A node that
/// was away for so long that it knows no relay is on neither side, and can catch up only from a file.
pub fn may_make_second_quorum(before: &Roster, after: &Roster) -> bool {
    let kept = before.relays().filter(|(slot, relay)| after.relay(*slot) == Some(*relay));
    before.relays().any(|(slot, _)| after.relay(slot).is_none())
        && kept.count() > usize::from(before.rules().policy.jammers)
}

/// How many operators with relays in `before` are removed in `after`.
pub fn removed_voters(before: &Roster, after: &Roster) -> usize {
    let is_removed = |slot: &Slot| after.charter().operator(slot.operator).is_some_and(|operator| operator.removed);
    tally(before.relays().map(|(slot, _)| slot).filter(is_removed)).len()
}

/// How many of these relays each operator has.
pub fn tally(relays: impl IntoIterator<Item = Slot>) -> BTreeMap<OperatorId, usize> {
    let mut counts = BTreeMap::new();
    relays.into_iter().for_each(|slot| *counts.entry(slot.operator).or_default() += 1);
    counts
}
