//! What every ledger is judged against.

use serde::{Deserialize, Serialize};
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
    /// Removed operators stay listed, because what they have seen still counts.
    pub operators: BTreeMap<OperatorId, Operator>,
}
