//! Counts the relays that hold an update whose key was retired before it got here.
//!
//! It may be a revocation that was published in good time, or what a thief has signed since. Only the first can be
//! held by an honest relay.

use rustc_hash::{FxHashMap, FxHashSet};
use splitmesh_flow::Slot;
use splitmesh_roster::Update;

/// Past this a relay's count starts again, and the updates that it had brought have mostly been taken.
const MOST_FROM_A_RELAY: usize = 1024;

#[derive(Default)]
pub(super) struct LateUpdates {
    by_holder: FxHashMap<Slot, FxHashSet<[u8; 32]>>,
}

impl LateUpdates {
    /// Returns how many relays have now shown it.
    pub fn note(&mut self, holder: Slot, update: &Update) -> usize {
        let (held, hash) = (self.by_holder.entry(holder).or_default(), update.hash());
        if held.len() >= MOST_FROM_A_RELAY {
            held.clear();
        }
        held.insert(hash);
        self.by_holder.values().filter(|held| held.contains(&hash)).count()
    }
}
