//! The offices whose last start has changed since it was saved. When one must be saved, all are, under one sync.

use crate::Time;
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Unsaved {
    waiting: BTreeSet<OfficeId>,
    due: Option<Time>,
    /// For the driver to take.
    released: BTreeSet<OfficeId>,
}

impl Unsaved {
    pub fn add(&mut self, office: OfficeId) {
        self.waiting.insert(office);
    }

    pub fn require_by(&mut self, office: OfficeId, time: Time) {
        if self.waiting.contains(&office) {
            self.due = Some(self.due.map_or(time, |due| due.min(time)));
        }
    }

    /// Returns when to be called again.
    pub fn release_if_due(&mut self, now: Time) -> Time {
        if self.due.take_if(|due| now >= *due).is_some() {
            self.released.append(&mut self.waiting);
        }
        self.due.unwrap_or(Time::MAX)
    }

    pub fn pop_released(&mut self) -> Option<OfficeId> {
        self.released.pop_first()
    }
}
