//! An office's part in the view of the fleet. Its driver decides when to report its health.

use super::Office;
use crate::conversation::Intake;
use crate::store::Reason;
use crate::wire::{Backlog, DispatchShare, Findings, Health, ProgramVersion, RelayFinding, Sealed};
use crate::{Activity, Dispatch, MessageId, Time, Unsent, Warning};
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Entropy, Priority};
use std::collections::BTreeMap;

/// Mail that has moved more lately than this is simply on its way.
const HELD_UP_AFTER: Time = Time::from_secs(10);

impl Office {
    /// Sends it once to each observer. `health.sent_at` is by the driver's clock, which the relays' time overrides.
    pub fn report_health(&mut self, now: Time, health: Health) {
        if !self.links.is_standing_down() && self.owned.keeper_since().is_some() {
            self.counters.sent_bytes.control += self.health.send(now, &mut self.links, health) as u64;
        }
    }

    /// It leaves only when mail could. What arrives is a [`crate::Notice::Dispatch`].
    pub fn send_dispatch(&mut self, now: Time, dispatch: &Dispatch, entropy: &mut dyn Entropy) -> Result<(), Unsent> {
        if self.is_revoked() || self.links.is_standing_down() || !self.links.rules_are_confirmed(now) {
            return Err(Unsent::CannotSend);
        }
        let cost = self.dispatches.send(now, (&mut self.links, &mut self.planner), dispatch, entropy)?;
        self.counters.sent_bytes.control += cost as u64;
        Ok(())
    }

    pub(super) fn on_dispatch_share(&mut self, from: OfficeId, sealed: Sealed<DispatchShare>) -> Intake {
        match self.dispatches.receive(self.now, &self.links, from, sealed) {
            Ok(whole) => {
                self.dispatches.arrived.extend(whole);
                Intake::Taken
            }
            Err(intake) => intake,
        }
    }

    /// One for each recipient whose mail is held up.
    pub fn backlogs(&self, now: Time) -> Vec<Backlog> {
        let date = self.likely_time(now, Time::ZERO);
        let backlog = |to: OfficeId| {
            let conversation = self.conversations.get(to)?;
            let waited = conversation.wait(now, date).filter(|waited| *waited >= HELD_UP_AFTER)?;
            let next = MessageId { from: self.id(), to, incarnation: self.lineage.incarnation(), seq: u64::MAX };
            // What holds up urgent mail holds up all.
            let reasons = [Priority::Urgent, Priority::Normal, Priority::Bulk].map(|it| self.activity(next, it));
            let reason = reasons.into_iter().find_map(|activity| match activity {
                Activity::Sending | Activity::Waiting(Reason::Queued) => None,
                Activity::Waiting(reason) => Some(reason),
            });
            let [messages, waited_s] = [conversation.undelivered(), waited.as_secs()].map(|it| it.min(u32::MAX.into()));
            Some(Backlog::new(to.0, reason.unwrap_or(Reason::Queued), messages as u32, waited_s as u32))
        };
        self.conversations.peers_where(|_, it| it.undelivered() > 0).into_iter().filter_map(backlog).collect()
    }

    /// For each relay that this office has a link to or has failed to reach, whether it is out of reach.
    pub fn relays_down(&self) -> BTreeMap<Slot, bool> {
        let slots = self.links.fleet().ends().iter().map(|end| end.slot);
        let tried = slots.filter(|slot| self.links.is_live(*slot) || self.links.is_known_dead(*slot));
        tried.map(|slot| (slot, !self.links.is_live(slot))).collect()
    }

    /// Returns when to be called again.
    pub(super) fn watch_for_jammers(&mut self) -> Time {
        let (now, may_send) = (self.now, !self.is_budget_spent);
        // Trials during an outage slowed the recovery from it. Looking for a plan is too dear for every turn.
        let may_probe = may_send && now >= self.watch.due() && self.links.rules_are_confirmed(now) && self.can_plan();
        let mut sent = self.watch.advance(now, &mut self.links, may_probe);
        if may_send
            && let Some(relays) = self.findings.take_report(now, &self.watch)
            && let Some(time) = self.links.network_time(now)
        {
            let findings = Findings { sent_at: time.as_secs(), relays, member: self.member };
            sent += self.health.tell_observers(now, &mut self.links, &findings);
        }
        self.counters.sent_bytes.control += sent as u64;
        self.watch.due()
    }

    pub(super) fn on_findings(&mut self, from: OfficeId, sealed: Sealed<Findings>) -> Intake {
        match self.health.open(&self.links, from, sealed) {
            Ok(findings) => self.findings.receive(self.now, &self.links, from, findings, &mut self.watch),
            Err(intake) => intake,
        }
    }

    pub fn relay_versions(&self) -> BTreeMap<Slot, ProgramVersion> {
        self.links.relay_versions().collect()
    }

    /// Those that it has found and still uses.
    pub(super) fn names_of_jammers(&self, now: Time) -> Vec<String> {
        let in_use = self.watch.jammers(now).filter(|slot| self.links.fleet().end(*slot).is_some());
        in_use.filter_map(|slot| Some(self.roster().relay(slot)?.name.clone())).collect()
    }

    /// Its own, and at an observer those of others, for [`crate::verdicts`].
    pub fn relay_findings(&self, now: Time) -> Vec<(OfficeId, Vec<RelayFinding>)> {
        self.findings.heard(now).chain([(self.id(), self.watch.findings(now))]).collect()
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
        reports.into_iter().for_each(|(office, health)| _ = self.health.keep(self.links.roster(), office, health));
    }
}
