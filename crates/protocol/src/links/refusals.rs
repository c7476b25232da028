//! The relays that turn this node away. A refusal is unsigned, so it is believed only from more than there are jammers.

use crate::Time;
use crate::wire::Refusal;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Refusals {
    by_slot: BTreeMap<Slot, (Refusal, Time)>,
    /// The confirmed relays that have answered meanwhile, with when each was asked.
    welcomes: BTreeMap<Slot, Time>,
}

impl Refusals {
    pub fn note(&mut self, now: Time, slot: Slot, refusal: Refusal) {
        self.by_slot.insert(slot, (refusal, now));
    }

    /// A refused node tries many relays that it never asks again. So a refusal also lapses once an honest relay with the
    /// newest rules has let the node in.
    pub fn on_pong(&mut self, slot: Slot, confirmed_at: Option<Time>, jammers: usize) {
        self.by_slot.remove(&slot);
        self.welcomes.extend(confirmed_at.filter(|_| !self.by_slot.is_empty()).map(|at| (slot, at)));
        if self.welcomes.len() > jammers {
            let since = std::mem::take(&mut self.welcomes).into_values().min();
            self.by_slot.retain(|_, (_, at)| Some(*at) >= since);
        }
    }

    pub fn count(&self) -> usize {
        self.by_slot.len()
    }

    pub fn agreed(&self, jammers: usize) -> Option<Refusal> {
        let words = || self.by_slot.values().map(|(refusal, _)| *refusal);
        words().find(|refusal| words().filter(|said| said == refusal).count() > jammers)
    }
}
