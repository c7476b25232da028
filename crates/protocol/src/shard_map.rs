//! Which member of an office holds each of its conversations.
//!
//! Peers fall into shards by their ids. Every member works out the same map from the same log, and a shard's *term*
//! is the version of the map in which its owner took it.

use crate::store::Command;
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

pub const MAX_MEMBERS: usize = 16;
const SHARDS: usize = u64::BITS as usize;

pub(crate) fn shard_of(peer: OfficeId) -> usize {
    peer.0 as usize % SHARDS
}

/// Busy offices tend to be enrolled together, so a member must not get a run of shards. The stride is the golden section.
fn scattered() -> impl Iterator<Item = usize> {
    (0..SHARDS).map(|turn| turn * 39 % SHARDS)
}

/// One process of a member: the member's id, and the view in which it entered.
pub type Holder = (u16, u32);

/// What a member says of its power to carry conversations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    Unready,
    /// It has the links for a safe plan.
    Ready,
    /// It has more than it can carry, and passes one shard to this member.
    Strained(u16),
}

impl From<bool> for Readiness {
    fn from(is_ready: bool) -> Self {
        if is_ready { Self::Ready } else { Self::Unready }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    number: u32,
    /// Those whose commands the log takes.
    serving: Vec<Holder>,
    /// For each shard, its owner and its term. Empty while nobody serves.
    owners: Vec<(Holder, u32)>,
}

impl ShardMap {
    /// The shards of those who have left go to the other owners. One who has come gets none until it says that it is ready.
    pub fn on_view(&mut self, serving: &[Holder]) {
        self.serving = serving.to_vec();
        let staying = self.serving.iter().copied().filter(|holder| self.load_of(*holder) > 0).collect();
        self.spread_over(staying);
    }

    /// The last owner keeps all, ready or not.
    pub fn on_readiness(&mut self, member: u16, readiness: impl Into<Readiness>) {
        let is_ready = match readiness.into() {
            Readiness::Strained(taker) => return self.pass_one(member, taker),
            readiness => readiness == Readiness::Ready,
        };
        let takes_part = |holder: &Holder| if holder.0 == member { is_ready } else { self.load_of(*holder) > 0 };
        let holders: Vec<_> = self.serving.iter().copied().filter(takes_part).collect();
        if !holders.is_empty() {
            self.spread_over(holders);
        }
    }

    /// The giver keeps its last shard. The next change of owners spreads them evenly again.
    fn pass_one(&mut self, giver: u16, taker: u16) {
        let owners = &self.owners;
        let owned = |member| move |shard: &usize| owners.get(*shard).is_some_and(|((id, _), _)| *id == member);
        let (Some(given), Some(takers)) = (scattered().filter(owned(giver)).nth(1), scattered().find(owned(taker)))
        else {
            return;
        };
        self.number += 1;
        self.owners[given] = (self.owners[takers].0, self.number);
    }

    /// The peer's shard stays with its owner in a new term, as if it had moved away and back.
    pub fn renew(&mut self, peer: OfficeId) {
        self.number += 1;
        self.owners[shard_of(peer)].1 = self.number;
    }

    fn load_of(&self, holder: Holder) -> usize {
        self.owners.iter().filter(|(owner, _)| *owner == holder).count()
    }

    /// Spreads evenly, and moves as few shards as it can.
    fn spread_over(&mut self, mut holders: Vec<Holder>) {
        self.number += 1;
        let number = self.number;
        if holders.is_empty() {
            holders.extend(self.serving.first());
        }
        holders.sort_by_key(|holder| (std::cmp::Reverse(self.load_of(*holder)), *holder));
        let mut places: Vec<Holder> = holders.into_iter().cycle().take(SHARDS).collect();
        let mut keep = |shard: usize| {
            let owner = *self.owners.get(shard)?;
            places.iter().position(|holder| *holder == owner.0).map(|place| (places.remove(place), owner.1))
        };
        let mut kept = [None; SHARDS];
        scattered().for_each(|shard| kept[shard] = keep(shard));
        scattered().for_each(|shard| kept[shard] = kept[shard].or_else(|| Some((places.pop()?, number))));
        self.owners = kept.into_iter().flatten().collect();
    }

    pub fn owner_of(&self, peer: OfficeId) -> Option<u16> {
        self.owners.get(shard_of(peer)).map(|((member, _), _)| *member)
    }

    /// The members that hold any shard, in order.
    pub fn owners(&self) -> Vec<u16> {
        let owners: std::collections::BTreeSet<_> = self.owners.iter().map(|((member, _), _)| *member).collect();
        owners.into_iter().collect()
    }

    /// The member that does what only one may do, such as claiming an epoch.
    pub fn keeper(&self) -> Option<u16> {
        self.owner_of(OwnedShards::KEEPERS_PEER)
    }

    pub fn owned_by(&self, member: u16) -> OwnedShards {
        let term = |shard| self.owners.get(shard).filter(|((owner, _), _)| *owner == member).map(|(_, term)| *term);
        OwnedShards { number: self.number, terms: Box::new(std::array::from_fn(term)), resting: BTreeSet::new() }
    }

    /// Whether a command that a member's office issued under map `number` still counts: its shard has not moved since.
    pub fn admits(&self, member: u16, number: u32, command: &Command) -> bool {
        let owns = |peer| {
            self.owners.get(shard_of(peer)).is_some_and(|((owner, _), term)| *owner == member && *term <= number)
        };
        command.conversation().is_none_or(owns) || is_planted(Bug::DeposedOwnerCarriesOn)
    }
}

/// The shards that one member holds, each with its term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnedShards {
    number: u32,
    terms: Box<[Option<u32>; SHARDS]>,
    /// Peers of those shards that it leaves alone for now.
    resting: BTreeSet<OfficeId>,
}

impl Default for OwnedShards {
    fn default() -> Self {
        Self { number: 0, terms: Box::new([None; SHARDS]), resting: BTreeSet::new() }
    }
}

impl OwnedShards {
    const KEEPERS_PEER: OfficeId = OfficeId(0);

    /// For an office that is one process.
    pub fn all() -> Self {
        Self { terms: Box::new([Some(0); SHARDS]), ..Self::default() }
    }

    pub(crate) fn without(self, resting: BTreeSet<OfficeId>) -> Self {
        Self { resting, ..self }
    }

    /// The version of its map.
    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn term_of(&self, peer: OfficeId) -> Option<u32> {
        self.terms[shard_of(peer)].filter(|_| !self.resting.contains(&peer))
    }

    pub fn holds(&self, peer: OfficeId) -> bool {
        self.term_of(peer).is_some()
    }

    /// The term in which it has been the [keeper](ShardMap::keeper), if it is.
    pub fn keeper_since(&self) -> Option<u32> {
        self.terms[shard_of(Self::KEEPERS_PEER)]
    }

    pub fn is_empty(&self) -> bool {
        self.terms.iter().all(Option::is_none)
    }

    /// A bit for each shard.
    pub fn shards(&self) -> u64 {
        self.terms.iter().enumerate().map(|(shard, term)| u64::from(term.is_some()) << shard).sum()
    }

    /// Whether it holds a shard or a peer that `before` did not, or not in the same term.
    pub fn gains_on(&self, before: &Self) -> bool {
        self.terms.iter().zip(before.terms.iter()).any(|(now, before)| now.is_some() && now != before)
            || before.resting.iter().any(|peer| self.holds(*peer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_are_spread_evenly_and_move_only_from_those_who_leave_or_to_those_who_come() {
        let (mut rng, mut shard_map, mut serving) =
            (fastrand::Rng::with_seed(1), ShardMap::default(), Vec::<Holder>::new());
        for view in 1..2000 {
            let (member, before) = (rng.u16(..MAX_MEMBERS as u16), shard_map.clone());
            serving.retain(|(other, _)| *other != member);
            serving.extend(rng.bool().then_some((member, view)));
            shard_map.on_view(&serving);
            let is_from_leaver = |(old, new): (&(Holder, u32), _)| old == new || old.0.0 == member;
            assert!(before.owners.iter().zip(&shard_map.owners).all(is_from_leaver));
            let before = shard_map.clone();
            shard_map.on_readiness(member, true);
            let loads: Vec<_> =
                serving.iter().map(|(member, _)| shard_map.owned_by(*member).shards().count_ones()).collect();
            assert_eq!(loads.iter().sum::<u32>(), if serving.is_empty() { 0 } else { 64 });
            assert!(loads.iter().max().zip(loads.iter().min()).is_none_or(|(most, least)| most - least <= 1));
            for (old, new) in before.owners.iter().zip(&shard_map.owners).filter(|(old, new)| old != new) {
                assert!(new.1 > before.number && new.0.0 == member, "{old:?} to {new:?}");
            }
        }
    }

    #[test]
    fn offices_that_were_enrolled_together_are_spread_over_the_members() {
        let mut shard_map = ShardMap::default();
        shard_map.on_view(&[(0, 1), (1, 1), (2, 1)]);
        (1..3).for_each(|member| shard_map.on_readiness(member, true));
        for first in 0..64 {
            let held =
                |member| (first..first + 12).filter(|id| shard_map.owner_of(OfficeId(*id)) == Some(member)).count();
            assert!((0..3).all(|member| (2..=6).contains(&held(member))), "from {first}");
        }
    }

    #[test]
    fn a_command_counts_only_if_its_shard_has_stayed_with_its_issuer() {
        let mut shard_map = ShardMap::default();
        shard_map.on_view(&[(0, 1), (1, 1)]);
        shard_map.on_readiness(1, true);
        let peer_of = |member| (0..64).map(OfficeId).find(|peer| shard_map.owner_of(*peer) == Some(member)).unwrap();
        let [stays, moves] = [0, 1].map(|member| Command::SetContact(peer_of(member), Default::default()));
        assert_eq!([&stays, &moves].map(|command| shard_map.admits(0, 1, command)), [true, false]);
        shard_map.on_readiness(1, false);
        assert_eq!([1, 3].map(|number| shard_map.admits(0, number, &moves)), [false, true]);
    }
}
