//! Who has joined, who is leaving, where each stands, and how many of them may be lost at once.

use super::entry::{Condition, MemberId, Membership};
use super::zones::{Spread, Zones};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

pub const MOST_TOLERATED: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Roll {
    /// Those that have served or voted. One that was only added holds nothing, and counts for nothing.
    #[n(0)]
    joined: BTreeSet<MemberId>,
    /// Each with whether it is dead, so that nothing can be copied from it.
    #[n(1)]
    leaving: BTreeMap<MemberId, bool>,
    /// By an operator.
    #[n(2)]
    asked: Option<u8>,
    /// Dead members that are to go even with the last copy of something.
    #[cbor(n(3), default)]
    written_off: BTreeSet<MemberId>,
    /// A removed member's stays until the next is set, for the one that replaces it.
    #[cbor(n(4), default)]
    pub zones: Zones,
    /// Those whose disks sync much more slowly than the others'.
    #[cbor(n(5), default)]
    pub slow: BTreeSet<MemberId>,
}

impl Roll {
    pub fn has_joined(&self, member: MemberId) -> bool {
        self.joined.contains(&member)
    }

    pub fn leaving(&self) -> impl Iterator<Item = MemberId> {
        self.leaving.keys().copied()
    }

    pub fn is_leaving(&self, member: MemberId) -> bool {
        self.leaving.contains_key(&member)
    }

    /// `None` unless it is leaving.
    pub fn condition(&self, member: MemberId) -> Option<Condition> {
        self.leaving.get(&member).map(|&is_dead| match is_dead {
            true if self.written_off.contains(&member) => Condition::WrittenOff,
            true => Condition::Dead,
            false => Condition::Living,
        })
    }

    pub fn staying(&self) -> usize {
        self.stayers().count()
    }

    fn stayers(&self) -> impl Iterator<Item = MemberId> {
        self.joined.iter().copied().filter(|&member| !self.is_leaving(member))
    }

    pub fn is_last(&self, member: MemberId) -> bool {
        self.staying() == 1 && self.has_joined(member) && !self.is_leaving(member)
    }

    pub fn spread(&self) -> Spread {
        self.spread_for(self.asked.unwrap_or(MOST_TOLERATED))
    }

    pub fn spread_for(&self, losses: u8) -> Spread {
        Spread::over(&self.zones.sizes(self.stayers()), losses)
    }

    /// Whether those that can hold new mail are as many, and stand in as many zones, as it needs.
    pub fn has_enough_holders(&self, can_hold: impl Fn(&MemberId) -> bool) -> bool {
        let zones = self.zones.sizes(self.stayers().filter(can_hold));
        zones.len() >= self.spread().least_zones.into() && zones.iter().sum::<usize>() >= self.copies().into()
    }

    /// The losses to aim for: as many as were asked for, and the group's size and zones allow.
    pub fn tolerance(&self) -> u8 {
        self.spread().tolerance
    }

    /// Two members bear no failure, but each still keeps a copy.
    pub fn copies(&self) -> u8 {
        (self.tolerance().max(1) + 1).min(self.staying() as u8)
    }

    pub fn most_voters(&self) -> usize {
        self.spread().voters
    }

    pub fn follow(&mut self, membership: &Membership) {
        self.joined.extend(membership.all_voters());
        self.joined.retain(|member| membership.addresses.contains_key(member));
        self.leaving.retain(|member, _| membership.addresses.contains_key(member));
        self.written_off.retain(|member| membership.addresses.contains_key(member));
    }

    /// One that was taken for dead has shown that it is not.
    pub fn join(&mut self, member: MemberId) {
        self.joined.insert(member);
        self.leaving.entry(member).and_modify(|is_dead| *is_dead = false);
        self.written_off.remove(&member);
    }

    pub fn retire(&mut self, member: MemberId, is_dead: bool, is_written_off: bool) {
        if !self.is_last(member) {
            *self.leaving.entry(member).or_default() |= is_dead;
            self.written_off.extend(is_written_off.then_some(member));
        }
    }

    pub fn ask(&mut self, losses: u8) {
        self.asked = Some(losses);
    }
}
