//! An office's part in the view of the fleet. Its driver decides when to report.

use super::Office;
use crate::wire::Health;
use crate::{Time, Warning};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

impl Office {
    /// Sends it once to each observer. `health.sent_at` is by the driver's clock, which the relays' time overrides.
    pub fn report_health(&mut self, now: Time, health: Health) {
        if !self.links.is_standing_down() && self.owned.keeper_since().is_some() {
            self.counters.sent_bytes.control += self.health.send(now, &mut self.links, health) as u64;
        }
    }

    /// For what its driver finds, so that all warnings are counted and logged alike.
    pub fn warn(&mut self, warning: Warning) {
        self.links.warn(warning);
    }

    /// The time since 1970 by which reports are dated, once enough relays have told it.
    pub fn report_clock(&self, now: Time) -> Option<Time> {
        self.links.network_time(now)
    }

    /// Each office's latest report, if this one is an observer.
    pub fn health_reports(&self) -> &BTreeMap<OfficeId, Health> {
        self.health.latest()
    }

    /// Takes back the reports that were held before a restart.
    pub fn restore_health_reports(&mut self, reports: BTreeMap<OfficeId, Health>) {
        reports.into_iter().for_each(|(office, health)| _ = self.health.keep(office, health));
    }
}
