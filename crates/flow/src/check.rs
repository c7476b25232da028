//! The exact check, in integers. It trusts neither the solver nor the disk.
//!
//! It first makes sure that no slot is on two lanes. A copy repeats a share within its operator, so from then on
//! every relay sees one share, every operator sees those of its lanes, and the worst coalition is a matter of counting.

use crate::{Checked, Ledger, MAX_SHARES, OperatorId, Rules, Slot};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Why a ledger may not be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("the ledger is damaged: {0}")]
    Malformed(&'static str),
    #[error("the ledger names operator {}, which is not in the roster", .0.0)]
    UnknownOperator(OperatorId),
    #[error("the ledger names slot {0}, which its operator did not have")]
    UnknownSlot(Slot),
    #[error("the ledger uses slot {0} twice")]
    SlotUsedTwice(Slot),
    #[error("the worst coalition could see {seen} shares, and only {z} reveal nothing")]
    Secrecy { seen: u16, z: u16 },
    #[error("jammers could leave {left} shares of the first wave, and decoding needs {needed}")]
    Decoding { left: usize, needed: usize },
}

/// How much of a message the adversary could ever see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    pub z: u16,
    pub k: u16,
    /// The most shares that one owner and the policy's spies and jammers can pool.
    pub worst_coalition: u16,
    /// The shares that each operator may see, by rising id.
    pub by_operator: Vec<(OperatorId, u16)>,
}

impl Ledger {
    /// Passes a ledger only if no coalition sees more than `z` shares, and its first wave decodes despite the jammers.
    pub fn check(self, rules: &Rules) -> Result<Checked, Breach> {
        self.check_shape()?;
        self.check_one_share_a_slot(rules)?;
        let seen = self.worst_coalition(rules);
        if seen > self.z {
            return Err(Breach::Secrecy { seen, z: self.z });
        }
        let left = usize::from(self.first_wave.saturating_sub(rules.policy.enforced().jammers));
        if left < self.needed() {
            return Err(Breach::Decoding { left, needed: self.needed() });
        }
        Ok(Checked::new(self))
    }

    /// Exact for any ledger that has passed the check once, under these rules or older ones.
    pub fn exposure(&self, rules: &Rules) -> Exposure {
        let by_operator = self.shares_by(|operator| operator);
        Exposure { z: self.z, k: self.k, worst_coalition: self.worst_coalition(rules), by_operator }
    }

    /// Whether first wave and reserve still decode, despite the jammers, with any one owner gone.
    pub fn survives_any_operator(&self, rules: &Rules) -> bool {
        let lost = usize::from(self.largest_owner(rules)) + usize::from(rules.policy.jammers);
        self.lanes.len() >= self.needed() + lost
    }

    fn needed(&self) -> usize {
        usize::from(self.z) + usize::from(self.k)
    }

    fn check_shape(&self) -> Result<(), Breach> {
        if self.k == 0 {
            Err(Breach::Malformed("it carries no fragment of the message"))
        } else if self.lanes.len() > MAX_SHARES {
            Err(Breach::Malformed("it has too many shares"))
        } else if usize::from(self.first_wave) > self.lanes.len() {
            Err(Breach::Malformed("its first wave has more shares than lanes"))
        } else if !self.slot_counts.is_sorted_by(|a, b| a.0 < b.0) {
            Err(Breach::Malformed("its operators are out of order"))
        } else {
            Ok(())
        }
    }

    fn check_one_share_a_slot(&self, rules: &Rules) -> Result<(), Breach> {
        let mut slots: Vec<Slot> = self.lanes.iter().flat_map(|lane| lane.slots()).collect();
        slots.sort_unstable_by_key(|slot| slot.rank());
        if let Some(pair) = slots.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Breach::SlotUsedTwice(pair[0]));
        }
        for highest in slots.chunk_by(|a, b| a.operator == b.operator).filter_map(<[Slot]>::last) {
            if !rules.operators.contains_key(&highest.operator) {
                return Err(Breach::UnknownOperator(highest.operator));
            }
            let listed = self.slot_counts.binary_search_by_key(&highest.operator, |&(operator, _)| operator);
            if !listed.is_ok_and(|place| highest.index < self.slot_counts[place].1) {
                return Err(Breach::UnknownSlot(*highest));
            }
        }
        Ok(())
    }

    /// Each relay outside the owner adds one share, until none is left to add.
    fn worst_coalition(&self, rules: &Rules) -> u16 {
        let policy = rules.policy.enforced();
        self.largest_owner(rules).saturating_add(policy.spies).saturating_add(policy.jammers).min(self.n())
    }

    fn largest_owner(&self, rules: &Rules) -> u16 {
        self.shares_by(|operator| rules.owner(operator)).into_iter().map(|(_, shares)| shares).max().unwrap_or(0)
    }

    /// Counts the shares that touch each party, by rising id. A lane with both relays at one party counts once.
    fn shares_by(&self, party_of: impl Fn(OperatorId) -> OperatorId) -> Vec<(OperatorId, u16)> {
        // Most lanes have one operator, so those are counted first, and each operator's party is looked up once.
        let (mut alone, mut shares) = (Vec::<usize>::new(), BTreeMap::<OperatorId, usize>::new());
        for lane in &self.lanes {
            let (first, last) = (lane.first.operator, lane.last().operator);
            if first == last {
                alone.resize(alone.len().max(usize::from(first.0) + 1), 0);
                alone[usize::from(first.0)] += 1;
            } else {
                let (first, last) = (party_of(first), party_of(last));
                *shares.entry(first).or_default() += 1;
                *shares.entry(last).or_default() += usize::from(last != first);
            }
        }
        for (count, operator) in alone.into_iter().zip(0..=u16::MAX).filter(|(count, _)| *count > 0) {
            *shares.entry(party_of(OperatorId(operator))).or_default() += count;
        }
        shares.into_iter().map(|(party, count)| (party, count.try_into().unwrap_or(u16::MAX))).collect()
    }
}
