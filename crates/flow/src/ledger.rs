//! Which slot may see which share of one message, in every attempt.

use crate::{Lane, OperatorId, Slot};
use serde::{Deserialize, Serialize};

/// The most shares that a ledger may hold.
pub const MAX_SHARES: usize = 2048;

/// Gives each share a lane. Every other slot of an operator on those lanes gets a copy of one of that operator's
/// shares, so no slot ever has two.
///
/// A ledger from the planner or from a disk is only a proposal until [`Ledger::check`] has passed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) z: u16,
    pub(crate) k: u16,
    pub(crate) first_wave: u16,
    pub(crate) lanes: Vec<Lane>,
    /// Each operator's slots at keying, by rising id. Slots added later see nothing.
    pub(crate) slot_counts: Vec<(OperatorId, u16)>,
}

impl Ledger {
    /// Proposes `lanes` for the shares, in order. `slots_of` counts an operator's slots today.
    pub fn propose(z: u16, k: u16, first_wave: u16, lanes: Vec<Lane>, slots_of: impl Fn(OperatorId) -> u16) -> Self {
        let mut slot_counts: Vec<(OperatorId, u16)> = Vec::new();
        for slot in lanes.iter().flat_map(|lane| lane.slots()) {
            if let Err(place) = slot_counts.binary_search_by_key(&slot.operator, |&(operator, _)| operator) {
                slot_counts.insert(place, (slot.operator, slots_of(slot.operator)));
            }
        }
        Self { z, k, first_wave, lanes, slot_counts }
    }

    /// All shares, the reserve included.
    pub fn n(&self) -> u16 {
        u16::try_from(self.lanes.len()).unwrap_or(u16::MAX)
    }

    /// This many shares reveal nothing.
    pub fn z(&self) -> u16 {
        self.z
    }

    /// Any `z + k` shares rebuild the message.
    pub fn k(&self) -> u16 {
        self.k
    }

    /// Shares below this index go out at once, in order, slowest lane first. The rest are the reserve, nearest first.
    pub fn first_wave(&self) -> u16 {
        self.first_wave
    }

    /// Each share's lane, by index.
    pub fn lanes(&self) -> &[Lane] {
        &self.lanes
    }

    /// The slots that each operator on its lanes had at keying, by rising id.
    pub fn slot_counts(&self) -> &[(OperatorId, u16)] {
        &self.slot_counts
    }

    /// Panics unless `index < n()`. For an index from a peer, use [`Ledger::lanes`].
    pub fn lane(&self, index: u16) -> Lane {
        self.lanes[usize::from(index)]
    }

    /// Every slot that may see a share: those of its lane first, then its copies. Empty if there is no such share.
    pub fn holders(&self, index: u16) -> Vec<Slot> {
        let Some(&lane) = self.lanes.get(usize::from(index)) else { return Vec::new() };
        let mut holders: Vec<Slot> = lane.slots().collect();
        for operator in lane.operators() {
            let slots = self.shares_by_slot(operator).into_iter().zip(0..=u16::MAX);
            let seeing = slots.filter(|&(share, _)| share == Some(index)).map(|(_, index)| Slot { operator, index });
            holders.extend(seeing.filter(|&slot| lane.slots().all(|own| own != slot)));
        }
        holders
    }

    /// The one share that `slot` may see.
    pub fn share_at(&self, slot: Slot) -> Option<u16> {
        *self.shares_by_slot(slot.operator).get(usize::from(slot.index))?
    }

    /// The share that each of an operator's slots may see, by slot index. Its shares are dealt in turn to the slots
    /// that are on no lane. Stored ledgers depend on this rule, so it must never change.
    pub fn shares_by_slot(&self, operator: OperatorId) -> Vec<Option<u16>> {
        let slots = self.slot_counts.iter().find(|&&(listed, _)| listed == operator).map_or(0, |&(_, slots)| slots);
        let mut by_slot = vec![None; usize::from(slots)];
        let mut shares = Vec::new();
        for (lane, share) in self.lanes.iter().zip(0..=u16::MAX) {
            for slot in lane.slots().filter(|slot| slot.operator == operator) {
                if let Some(place) = by_slot.get_mut(usize::from(slot.index)) {
                    *place = Some(share);
                }
                if shares.last() != Some(&share) {
                    shares.push(share);
                }
            }
        }
        for (free, &share) in by_slot.iter_mut().filter(|place| place.is_none()).zip(shares.iter().cycle()) {
            *free = Some(share);
        }
        by_slot
    }
}
