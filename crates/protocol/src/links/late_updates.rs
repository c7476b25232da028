//! Counts the relays that hold an update whose key was retired before it got here.
//!
//! It may be a revocation that was published in good time, or what a thief has signed since. An honest relay holds the
//! second only if it missed the rotation, and no quorum has missed one that was published.

use rustc_hash::{FxHashMap, FxHashSet};
use splitmesh_flow::Slot;
use splitmesh_roster::{Roster, Update};
use std::collections::BTreeMap;

/// Past this a relay's count starts again, and the updates that it had brought have mostly been taken.
const MOST_FROM_A_RELAY: usize = 1024;

#[derive(Default)]
pub(super) struct LateUpdates {
    by_holder: FxHashMap<Slot, FxHashSet<[u8; 32]>>,
    /// An honest relay holds each, and no quorum was seen to. They are not in force, but a reissue must know of them.
    aside: BTreeMap<[u8; 32], Update>,
}

impl LateUpdates {
    /// Returns the relays that have now shown it.
    pub fn note(&mut self, holder: Slot, update: &Update) -> Vec<Slot> {
        let (held, hash) = (self.by_holder.entry(holder).or_default(), update.hash());
        if held.len() >= MOST_FROM_A_RELAY {
            held.clear();
        }
        held.insert(hash);
        self.by_holder.iter().filter(|(_, held)| held.contains(&hash)).map(|(slot, _)| *slot).collect()
    }

    pub fn set_aside(&mut self, update: &Update) {
        self.aside.entry(update.hash()).or_insert_with(|| update.clone());
    }

    pub fn aside(&self) -> impl Iterator<Item = &Update> {
        self.aside.values()
    }

    pub fn forget_reissued(&mut self, roster: &Roster) {
        self.aside.retain(|_, update| roster.is_late(update));
    }
}
