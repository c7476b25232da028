//! Links that were given up and have spoken again, though late. While most others are prompt they stay out of new
//! plans, which is what lets an overloaded relay drain. They are pinged ever more rarely, until a pong is prompt.

use super::detector::FailureDetector;
use super::table::{LinkTable, State};
use crate::Time;
use crate::links::jitter;
use crate::tuning::LinkTuning;
use splitmesh_flow::Slot;
use std::collections::BTreeMap;

/// When each is next looked at.
#[derive(Default)]
pub(super) struct Probation(BTreeMap<Slot, Time>);

impl Probation {
    pub fn due(&self) -> Time {
        self.0.values().copied().min().unwrap_or(Time::MAX)
    }

    /// Whether the live links are enough to do without the others.
    pub fn is_affordable(table: &LinkTable) -> bool {
        let others = table.iter().filter(|(_, entry)| matches!(entry.state, State::Silent(_) | State::Late(_)));
        others.count() <= table.ends().len()
    }

    /// `lasted` is how long the link is known to have been late. A pong that a cut has held up shows nothing.
    pub fn hold(&mut self, now: Time, slot: Slot, lasted: Time, tuning: &LinkTuning, rng: &mut fastrand::Rng) {
        self.0.insert(slot, now + jitter(rng, lasted.min(tuning.retry.longest / 2)));
    }

    pub fn release_all(&mut self) -> impl Iterator<Item = Slot> + use<> {
        std::mem::take(&mut self.0).into_keys()
    }

    /// Returns the links to ping. Those that have stopped speaking are silent again.
    pub fn advance(
        &mut self,
        now: Time,
        table: &mut LinkTable,
        detector: &FailureDetector,
        tuning: &LinkTuning,
    ) -> Vec<Slot> {
        let mut pings = Vec::new();
        self.0.retain(|&slot, due| {
            let Some(entry) = table.get(slot).filter(|entry| entry.is_late()) else { return false };
            if now >= *due {
                let pinged_at = detector.pinged_at(slot);
                pings.extend(pinged_at.is_none().then_some(slot));
                *due = pinged_at.unwrap_or(now).max(entry.heard_at) + tuning.memory;
            }
            if now >= *due {
                table.on_silence(now, slot);
            }
            now < *due
        });
        pings
    }
}
