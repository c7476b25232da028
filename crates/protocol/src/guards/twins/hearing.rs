//! Learns that enough relays have had the news. A link keeps its order, so the answer to a later ping shows it.

use crate::Time;
use splitmesh_flow::Slot;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(in crate::guards) struct Hearing {
    /// With when each was told.
    pub told: BTreeMap<Slot, Time>,
    pub answered: BTreeSet<Slot>,
    pub tell_more_at: Time,
}

impl Hearing {
    pub fn on_pong(&mut self, relay: Slot, pinged_at: Option<Time>) {
        if self.told.get(&relay).is_some_and(|told_at| pinged_at >= Some(*told_at)) {
            self.answered.insert(relay);
        }
    }
}
