//! Sets of relays so spread over the operators that no split of the network leaves one on each side.
//!
//! Each operator has a few votes, which any of its relays can cast. A cut through an operator divides them by how many
//! of its relays are on each side. Two quorums hold more votes than there are, even if every jammer is on both sides.

use crate::Roster;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeMap;

/// By how many an operator's relays on one side outnumber its others.
pub type Lead = i16;
/// The side has all the operator's votes, however many those are.
pub const UNOPPOSED: Lead = Lead::MAX;

/// The least and the most that a figure has been while the fleet changed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub least: usize,
    pub most: usize,
}

impl Bounds {
    pub fn exactly(value: usize) -> Self {
        Self { least: value, most: value }
    }
}

/// A quorum of one fleet, or of every fleet within some bounds at once.
#[derive(Clone, Debug)]
pub struct Quorum {
    sizes: BTreeMap<OperatorId, Bounds>,
    /// The votes of an operator that has at least as many relays.
    full_votes: Bounds,
    /// Fewer suffice in no fleet, so they can only be the size of its second largest operator.
    fewest_that_suffice: usize,
    jammers: usize,
}

impl Quorum {
    pub fn of(roster: &Roster) -> Self {
        let sizes = tally(roster.relays().map(|(slot, _)| slot));
        let jammers = Bounds::exactly(roster.rules().policy.jammers.into());
        Self::within(sizes.into_iter().map(|(id, size)| (id, Bounds::exactly(size))).collect(), jammers)
    }

    pub(crate) fn within(sizes: BTreeMap<OperatorId, Bounds>, jammers: Bounds) -> Self {
        let (small, large): (Vec<_>, Vec<_>) = sizes.values().map(|size| (size.least, size.most)).unzip();
        let full_votes = Bounds {
            least: fewest_votes(&large, nth_largest(&small, 2), jammers.least, nth_largest(&small, 1)),
            most: fewest_votes(&small, nth_largest(&large, 2), jammers.most, nth_largest(&large, 1)),
        };
        let fewest_that_suffice = fewest_votes(&large, nth_largest(&small, 2), jammers.least, nth_largest(&large, 1));
        Self { sizes, full_votes, fewest_that_suffice, jammers: jammers.most }
    }

    pub fn votes_of(&self, operator: OperatorId) -> usize {
        self.sizes.get(&operator).map_or(0, |size| size.most.min(self.full_votes.most))
    }

    pub fn votes_on_side(&self, operator: OperatorId, lead: Lead) -> usize {
        share_of(self.votes_of(operator), lead)
    }

    pub fn has_all_votes(&self, operator: OperatorId, lead: Lead) -> bool {
        self.votes_on_side(operator, lead) == self.votes_of(operator)
    }

    pub fn relays_outside_largest(&self) -> usize {
        let sizes = || self.sizes.values().map(|size| size.least);
        sizes().sum::<usize>() - sizes().max().unwrap_or(0)
    }

    /// Whether these relays make one, each with the lead that it says its side has. `n` votes need the word of `n`.
    /// A side that has every vote always wins.
    pub fn is_met_by(&self, relays: impl IntoIterator<Item = (OperatorId, Lead)>) -> bool {
        let mut claims = Vec::from_iter(relays);
        claims.sort_unstable_by_key(|(operator, lead)| (*operator, std::cmp::Reverse(*lead)));
        (self.full_votes.least..=self.full_votes.most).all(|full| {
            let (mut standings, mut has_all) = (Vec::new(), true);
            for (id, size) in &self.sizes {
                let own = &claims[claims.partition_point(|it| it.0 < *id)..claims.partition_point(|it| it.0 <= *id)];
                // With a vote for each relay, a true lead is even or odd as they are. The least of several need not be.
                let mut balance_with = |votes: usize, is_one_each: bool| {
                    let share = |lead: Lead| share_of(votes, lead.saturating_add(is_one_each.into()));
                    let cast = own.iter().zip(1..).take_while(|((_, lead), nth)| share(*lead) >= *nth).count();
                    has_all &= cast == votes;
                    2 * cast as isize - votes as isize
                };
                let small = (size.least..=size.most.min(full)).map(|it| balance_with(it, it < size.most)).min();
                standings.push(Standing { small, large: (size.most > full).then(|| balance_with(full, false)) });
            }
            let most_large = if full < self.fewest_that_suffice { 1 } else { usize::MAX };
            has_all || worst_balance(&standings, most_large) > self.jammers as isize
        })
    }

    /// The operators that have more votes than these relays cast, each with how many more.
    pub fn uncast(&self, relays: impl IntoIterator<Item = Slot>) -> BTreeMap<OperatorId, usize> {
        let cast = tally(relays);
        let left =
            self.sizes.keys().map(|id| (*id, self.votes_of(*id).saturating_sub(cast.get(id).copied().unwrap_or(0))));
        left.filter(|(_, left)| *left > 0).collect()
    }
}

/// By how many a side's votes at one operator outnumber the others, at worst. `None` for a size that it cannot have had.
struct Standing {
    /// While it has no more relays than a full operator has votes.
    small: Option<isize>,
    large: Option<isize>,
}

fn worst_balance(standings: &[Standing], most_large: usize) -> isize {
    let always_large = standings.iter().filter(|it| it.small.is_none()).count();
    let mut losses = Vec::from_iter(standings.iter().filter_map(|it| Some((it.large? - it.small?).min(0))));
    losses.sort_unstable();
    let losses = losses.into_iter().take(most_large.saturating_sub(always_large));
    standings.iter().filter_map(|it| it.small.or(it.large)).chain(losses).sum()
}

/// Votes change hands around the middle, one for each relay, so a jammer adds or takes away at most one.
fn share_of(votes: usize, lead: Lead) -> usize {
    (votes.saturating_add_signed(lead.into()) / 2).min(votes)
}

/// The fewest votes, and so the fewest links, that leave a quorum despite the jammers and an outage of the third largest
/// operator. Where one of the two largest counts for more, its outage leaves no safe plan either.
fn fewest_votes(sizes: &[usize], third_largest: usize, jammers: usize, second_largest: usize) -> usize {
    let suffices = |&full: &usize| {
        let total: usize = sizes.iter().map(|size| full.min(*size)).sum();
        total > (total + jammers) / 2 + full.min(third_largest) + jammers
    };
    (1..second_largest).find(suffices).unwrap_or(second_largest.max(1))
}

/// From 0.
fn nth_largest(sizes: &[usize], nth: usize) -> usize {
    let mut ranked = sizes.to_vec();
    ranked.sort_unstable();
    ranked.into_iter().nth_back(nth).unwrap_or(0)
}

/// Why a node without a quorum refuses what [`may_make_second_quorum`].
pub const SECOND_QUORUM: &str = "this roster removes an operator or a relay, and no quorum of relays confirms that folder. A removal \
    brings no quorum back, and relays that are only cut off could no longer do so. Use a running office that is confirmed: other nodes then \
    fetch the change by themselves. Or, once the removal is published or the removed relays are stopped, run `splitmesh roster update \
    --removed-are-stopped`, and `splitmesh delegate attest-stopped` if no quorum is left";

/// Whether it removes relays that a quorum may yet need. A node that was away for so long that it knows no relay is on
/// neither side of a split, and can catch up only from a file.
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
