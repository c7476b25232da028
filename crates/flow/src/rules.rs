//! What every ledger is judged against.

use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::SharingKind;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OperatorId(pub u16);

/// A numbered place at one operator. Relays come and go, and slots stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub operator: OperatorId,
    pub index: u16,
}

impl Slot {
    /// The slot's place in order, as one number, which sorts faster than two.
    pub fn rank(self) -> u32 {
        u32::from(self.operator.0) << 16 | u32::from(self.index)
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.operator.0, self.index)
    }
}

/// A route from a sender to a recipient, through one relay or two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane {
    pub first: Slot,
    pub second: Option<Slot>,
}

impl Lane {
    pub fn slots(self) -> impl Iterator<Item = Slot> {
        std::iter::once(self.first).chain(self.second)
    }

    /// The one or two operators on the lane, each once.
    pub fn operators(self) -> impl Iterator<Item = OperatorId> {
        let first = self.first.operator;
        std::iter::once(first).chain(self.second.map(|slot| slot.operator).filter(|&second| second != first))
    }

    /// The slot that hands over to the recipient.
    pub fn last(self) -> Slot {
        self.second.unwrap_or(self.first)
    }
}

/// How many relays may spy and jam, on top of one whole operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub spies: u16,
    pub jammers: u16,
}

impl Policy {
    /// A jammer can pass its share to a spy, so it counts as one.
    pub fn coalition_relays(self) -> usize {
        usize::from(self.spies) + usize::from(self.jammers)
    }

    /// The lanes that must lie outside the largest owner: the coalition's, those lost to jammers, and one more.
    pub fn lanes_needed(self) -> usize {
        self.coalition_relays() + usize::from(self.jammers) + 1
    }

    /// This very policy, except in the test that plants a weaker one.
    pub(crate) fn enforced(self) -> Self {
        if is_planted(Bug::TooFewRelays) { Self { spies: self.spies / 2, jammers: 0 } } else { self }
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self { spies: 20, jammers: 6 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    /// Operators with the same owner count as one.
    pub owner: OperatorId,
    pub slots: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    pub policy: Policy,
    /// Full shares are allowed under either kind.
    pub sharing: SharingKind,
    /// Removed operators stay listed, because what they have seen still counts.
    pub operators: BTreeMap<OperatorId, Operator>,
}

impl Rules {
    /// An operator that is not listed counts as its own owner.
    pub fn owner(&self, operator: OperatorId) -> OperatorId {
        self.operators.get(&operator).map_or(operator, |listed| listed.owner)
    }

    /// An operator that is not listed has no slots.
    pub fn slots(&self, operator: OperatorId) -> u16 {
        self.operators.get(&operator).map_or(0, |listed| listed.slots)
    }
}
