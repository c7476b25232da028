//! Who has joined, who is leaving, and how many of them may be lost at once.

use crate::config::MemberId;
use crate::entry::Membership;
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

    pub fn is_dead(&self, member: MemberId) -> bool {
        self.leaving.get(&member) == Some(&true)
    }

    pub fn staying(&self) -> usize {
        self.joined.iter().filter(|&&member| !self.is_leaving(member)).count()
    }

    pub fn is_last(&self, member: MemberId) -> bool {
        self.staying() == 1 && self.has_joined(member) && !self.is_leaving(member)
    }

    /// The losses to aim for: as many as were asked for and the group's size allows.
    pub fn tolerance(&self) -> u8 {
        self.asked.unwrap_or(MOST_TOLERATED).min((self.staying().saturating_sub(1) / 2) as u8)
    }

    /// Two members bear no failure, but each still keeps a copy.
    pub fn copies(&self) -> u8 {
        (self.tolerance().max(1) + 1).min(self.staying() as u8)
    }

    pub fn most_voters(&self) -> usize {
        2 * usize::from(self.tolerance().max(1)) + 1
    }

    pub fn follow(&mut self, membership: &Membership) {
        self.joined.extend(membership.all_voters());
        self.joined.retain(|member| membership.addresses.contains_key(member));
        self.leaving.retain(|member, _| membership.addresses.contains_key(member));
    }

    pub fn join(&mut self, member: MemberId) {
        self.joined.insert(member);
    }

    pub fn retire(&mut self, member: MemberId, is_dead: bool) {
        if !self.is_last(member) {
            *self.leaving.entry(member).or_default() |= is_dead;
        }
    }

    pub fn ask(&mut self, losses: u8) {
        self.asked = Some(losses);
    }
}
