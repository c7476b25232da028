//! An office's links to relays: which it wants, which are alive, and how far away they are.
//!
//! The [`table`] holds each link's state, the [`dialler`] opens and closes them, the [`detector`] finds those that have
//! died, and [`rates`] measures the access link. The [`budget`] bounds what they send in trouble, by the [`delay`] of
//! relays. This module only passes events among them.

mod anchor;
mod budget;
mod config;
mod confirmation;
mod delay;
mod detector;
mod dialler;
mod facade;
mod fleet;
mod lateness;
mod margin;
mod probation;
mod queries;
mod rates;
mod readiness;
mod reporter;
mod rest;
mod survey;
mod table;
#[cfg(test)]
pub(crate) mod tests;

pub use anchor::Fellows;
pub(crate) use budget::Purpose;
pub(crate) use facade::Delivery;
pub use fleet::quota as links_per_operator;
pub(crate) use fleet::{Fleet, find_end, site_number};
pub use margin::Margin;

use crate::guards::{Guards, Origin};
use crate::links::Links;
use crate::wire::Frame;
use crate::{LinkId, Time, Tuning, Warning};
pub(crate) use config::LinkConfig;
use detector::{FailureDetector, Suspicion};
use dialler::{Dialler, Surroundings};
use probation::Probation;
use rates::{Direction, RateEstimator};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Rules, Slot};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::{Identity, Member, OfficeId, Roster};
use std::sync::Arc;
use table::{LinkTable, State};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorStatus {
    pub name: String,
    /// In the roster.
    pub relays: usize,
    pub links_up: usize,
    /// Tried, and dead or silent.
    pub links_down: usize,
    /// Frames that failed their tag on a lane that is wholly its own, from a sender whose other frames pass.
    pub bad_shares: u64,
}

/// What has changed since the last look.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Changes {
    pub roster: bool,
    /// What [`LinkManager::confirm_roster`] asked for has come true.
    pub roster_confirmed: bool,
    /// Shares may leave again.
    pub rules_confirmed: bool,
    /// The live links or the report.
    pub links: bool,
    /// Enough were lost that shares under way may need their reserve.
    pub lanes_closed: bool,
    /// So many were lost, or are back, that peers should be told.
    pub lost_links: bool,
    /// After a start, or after being cut off.
    pub back_online: bool,
}

pub(crate) struct LinkManager {
    office: OfficeId,
    site: u16,
    tuning: Arc<Tuning>,
    links: Links,
    fleet: Fleet,
    /// What the queued shares were cleared under.
    rules: Rules,
    table: LinkTable,
    dialler: Dialler,
    detector: FailureDetector,
    probation: Probation,
    rates: RateEstimator,
    readiness: readiness::Readiness,
    reporter: reporter::Reporter,
    survey: survey::Survey,
    rest: rest::Rest,
    confirmation: confirmation::Confirmation,
    duty: anchor::Duty,
    guards: Guards,
    changes: Changes,
    rng: fastrand::Rng,
}

impl LinkManager {
    pub fn new(
        now: Time,
        office: OfficeId,
        identity: &Identity,
        roster: Roster,
        config: LinkConfig,
        tuning: Arc<Tuning>,
        seed: u64,
    ) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut manager = Self {
            office,
            site: 0,
            fleet: Fleet::new(&roster),
            rules: roster.rules().clone(),
            table: LinkTable::default(),
            dialler: Dialler::new(config.links, config.uplink_kbit_s, tuning.links, rng.u64(..)),
            detector: FailureDetector::new(tuning.links, rng.u64(..)),
            rates: RateEstimator::new(&config, &tuning.links, roster.rules().policy.jammers.into(), rng.u64(..)),
            probation: Probation::default(),
            readiness: Default::default(),
            reporter: reporter::Reporter::new(config.downlink_kbit_s, rng.u64(..)),
            survey: Default::default(),
            rest: rest::Rest::from(now),
            confirmation: Default::default(),
            duty: Default::default(),
            guards: Guards::new(identity, seed),
            changes: Changes::default(),
            links: Links::new(identity, roster, tuning.clone()),
            tuning,
            rng,
        };
        manager.follow_fleet(now);
        manager.confirm_roster(now);
        manager
    }

    fn on_roster_changed(&mut self, now: Time) {
        self.fleet = Fleet::new(self.roster());
        self.changes.roster = true;
        if self.rules != *self.roster().rules() {
            self.rules = self.roster().rules().clone();
            self.links.drop_queued();
            self.rates.set_jammers(self.jammers());
        }
        self.follow_fleet(now);
    }

    fn follow_fleet(&mut self, now: Time) {
        self.site = self.roster().office(self.office).map_or(0, |office| site_number(&office.card.site));
        let changed = self.table.follow_roster(&self.fleet, &mut self.links);
        self.dialler.follow_roster(now, &self.fleet, self.office, self.site, &changed);
    }

    pub fn jammers(&self) -> usize {
        self.rules.policy.jammers.into()
    }

    pub fn serves(&self) -> bool {
        self.guards.serves()
    }

    /// Returns when to be called again.
    fn advance_guards(&mut self, now: Time) -> Time {
        let served = self.serves();
        let due = self.guards.advance(now, &mut self.links, &mut self.rng, self.readiness.is_usable());
        for link in self.guards.take_links_to_ping() {
            self.table.slot_on(link).into_iter().for_each(|slot| self.ping(now, slot));
        }
        if !served && self.is_usable() {
            (self.changes.links, self.changes.back_online) = (true, true);
        }
        due
    }

    fn suspect(&mut self, now: Time, suspicion: Suspicion) {
        if matches!(suspicion, Suspicion::LostShares(_) | Suspicion::MissingShares) {
            self.reporter.on_mail_stalled(now);
        }
        self.detector.suspect(now, suspicion, &self.table, &mut self.links);
    }

    pub fn ping(&mut self, now: Time, slot: Slot) {
        self.suspect(now, Suspicion::Question(slot));
    }

    /// Follows a frame with a ping that measures, if one is due.
    fn measure(&mut self, now: Time, slot: Slot, direction: Direction) {
        if (self.rates.wants_probe(now, direction, slot) || is_planted(Bug::PingsAreFree))
            && self.detector.pinged_at(slot).is_none()
            && self.table.get(slot).is_some_and(|entry| entry.is_trusted() && !entry.guesses)
            && let Some(round_trip) = self.table.least_round_trip(slot)
            && (self.detector.budget.take_probe(now) || is_planted(Bug::PingsAreFree))
        {
            self.rates.on_probe(now, direction, slot, round_trip);
            self.detector.probe(now, slot, self.rates.uplink().free_at().max(now), &self.table, &mut self.links);
        }
    }

    /// Any link's pong meets the downlink's queue. The links that frames come by would be the wrong ones to ask: after
    /// a burst, only relays with a backlog of their own are still delivering.
    fn measure_downlink(&mut self, now: Time) {
        if let Some(end) = self.rng.choice(self.table.ends()) {
            self.measure(now, end.slot, Direction::Down);
        }
    }

    /// Of the linked relays that have said.
    pub fn relay_versions(&self) -> impl Iterator<Item = (Slot, crate::wire::ProgramVersion)> {
        self.table.iter().filter_map(|(slot, entry)| Some((slot, self.links.version_on(entry.live_link()?)?)))
    }

    fn report_rates(&mut self) {
        self.changes.links |= self.reporter.set_access_link(self.rates.downlink_kbit_s(), self.rates.loss_per_mille());
    }

    fn on_up(&mut self, now: Time, link: LinkId, member: Member) {
        match self.table.slot_on(link) {
            Some(slot) if member == Member::Relay(slot) => {
                if let Some(entry) = self.table.get(slot).filter(|_| !self.readiness.has_settled()) {
                    self.rates.on_handshake(now, entry.since);
                    self.report_rates();
                }
                if self.table.get(slot).is_some_and(|entry| entry.was_live) {
                    self.dialler.on_lost_relay_reached(now);
                }
                self.guards.on_up(now, &mut self.links, link, slot);
                self.detector.on_new_link(slot);
                self.ping(now, slot);
            }
            // Whoever it is, it is in the roster and may have a newer one.
            None if self.dialler.is_seed(link) => {
                // It speaks as another incarnation, so that it displaces no link.
                let hello = Frame::Hello {
                    incarnation: self.rng.u64(..),
                    serves: false,
                    nonce: None,
                    assignment: None,
                    start: None,
                    may_wait_ms: None,
                };
                self.links.send_upkeep(link, &hello);
                self.links.ping(now, link);
            }
            wrong => {
                wrong.into_iter().for_each(|slot| self.links.warn_sparingly(now, Warning::WrongRelay(slot)));
                self.links.close(link);
            }
        }
    }

    fn on_down(&mut self, now: Time, link: LinkId) {
        self.guards.on_down(link);
        if let Some((slot, was_live)) = self.table.on_down(now, link, &self.tuning.links) {
            self.detector.on_closed(now, slot, was_live);
            self.dialler.dial_soon(now);
        }
    }

    fn on_relay_frame(&mut self, now: Time, link: LinkId, slot: Slot, frame: &Frame) {
        let round_trip = self.table.get(slot).and_then(|entry| entry.round_trip);
        let (served, origin) =
            (self.serves(), Origin { link, slot, pinged_at: self.detector.pinged_at(slot), round_trip });
        self.guards.on_frame(now, &mut self.links, origin, frame);
        self.changes.links |= served != self.serves();
        if let Frame::Refused(_) = frame {
            return;
        }
        let Some(entry) = self.table.on_heard(now, slot, link) else { return };
        self.detector.on_heard(now);
        let is_pong = matches!(frame, Frame::Pong { .. });
        let pinged_at = origin.pinged_at.filter(|_| is_pong);
        if !entry.is_trusted() && (pinged_at.is_some() || entry.round_trip.is_some()) {
            self.on_word_from_doubted(now, slot, pinged_at);
        }
        if let Some(pinged_at) = pinged_at {
            let lag = self.table.note_round_trip(slot, now - pinged_at);
            self.detector.on_pong(now, slot, lag, &self.table, self.jammers());
            self.rates.on_pong(now, slot, pinged_at, lag);
            self.rest.on_pong(link);
            self.report_rates();
        } else if let Frame::Beat { roster_digest } = frame {
            self.on_beat(now, link, slot, *roster_digest);
        } else if is_pong {
            self.table.on_guess(now, slot, link, &mut self.links);
        }
    }

    /// A link that is new, silent or late has spoken. `pinged_at` is given for a pong.
    fn on_word_from_doubted(&mut self, now: Time, slot: Slot, pinged_at: Option<Time>) {
        let Some(entry) = self.table.get(slot) else { return };
        let lag = pinged_at.map(|at| (now - at).saturating_sub(entry.round_trip.unwrap_or(Time::MAX)));
        let is_prompt = lag.is_some_and(|lag| self.detector.is_prompt(lag));
        if entry.is_late() {
            if lag.is_some_and(|lag| lag < self.tuning.links.ping_grace) && self.probation.follows_outage(slot.operator)
            {
                self.detector.on_outage_ended(slot.operator);
            }
            if lag.is_some() && self.probation.on_pong(now, slot, is_prompt, &self.tuning.links) {
                self.end_probation(now, Some(slot.operator));
            }
            return;
        }
        let ends_outage = self.probation.ends_outage(now, slot, &self.table, &self.rules, &self.tuning.links);
        let is_late = matches!(entry.state, State::Silent(_)) && !is_prompt;
        if !(ends_outage || is_late) || entry.was_cut_off || !self.can_spare_late_links(now) {
            if entry.was_live {
                self.probation.note_return(now, slot.operator);
            }
            return self.make_live(now, slot);
        }
        self.dialler.on_live(now, slot, entry, false);
        self.probation.admit(now, slot, &mut self.table, &self.detector, self.links.jammers());
        if ends_outage {
            self.probation.demand_steadiness(now, slot.operator, &self.tuning.links);
        }
    }

    fn end_probation(&mut self, now: Time, operator: Option<OperatorId>) {
        self.probation.release(now, operator, &self.table).into_iter().for_each(|slot| self.make_live(now, slot));
    }

    /// Mail under way cannot do without these. Once their relays have had some time to drain, late is better than never.
    fn recall_late_links(&mut self, now: Time, slots: &[Slot]) {
        for &slot in slots {
            if self
                .table
                .get(slot)
                .is_some_and(|entry| entry.is_late() && now >= entry.since + self.tuning.links.memory)
            {
                self.make_live(now, slot);
            }
        }
    }

    fn can_spare_late_links(&self, now: Time) -> bool {
        !self.dialler.is_starving(now) && Probation::is_affordable(&self.table, &self.rules)
    }

    fn make_live(&mut self, now: Time, slot: Slot) {
        let Some((entry, link)) = self.table.get(slot).and_then(|entry| Some((entry, entry.link()?))) else { return };
        self.dialler.on_live(now, slot, entry, self.table.ends().is_empty());
        self.table.on_live(now, slot, link, &mut self.links);
        self.readiness.on_link_gained(now);
    }

    fn review_late_links(&mut self, now: Time) {
        let pings = self.probation.advance(now, &mut self.table, &self.detector, &self.tuning.links, &mut self.rng);
        for slot in pings {
            if self.detector.pinged_at(slot).is_none() && self.affords(now, Purpose::Rerouting, 1) {
                self.ping(now, slot);
            }
        }
        if self.probation.due() < Time::MAX && !self.can_spare_late_links(now) {
            self.end_probation(now, None);
        }
    }

    /// Returns when to be called again.
    fn maintain(&mut self, now: Time) -> Time {
        let losses = self.detector.advance(now, &mut self.table, &mut self.links);
        if !losses.is_empty() {
            if losses.iter().any(|loss| self.table.get(loss.slot).is_some_and(|entry| entry.link().is_some())) {
                self.reporter.on_silence(now);
            }
            self.dialler.dial_soon(now);
            self.changes.lanes_closed = true;
        }
        if now >= self.probation.due().min(self.dialler.due()) {
            self.review_late_links(now);
        }
        if now >= self.refresh_at() {
            let had = self.table.ends().len();
            self.table.refresh(now, &self.fleet, self.jammers());
            self.changes.links |= self.reporter.set_links(&self.table);
            self.reporter.count_lanes(&self.table, &self.rules);
            self.readiness.on_refresh(now, !self.table.ends().is_empty());
            self.dialler.on_refresh(now, had, &self.table);
        }
        if now >= self.dialler.due() {
            self.dial(now);
        }
        self.announce(now).min(self.time_sites(now))
    }

    fn refresh_at(&self) -> Time {
        match self.table.outdated_since_refresh() {
            None => Time::MAX,
            // While links are coming up by the hundred, once for each round of dialling is enough.
            Some(_) if !self.readiness.has_settled() => self.dialler.due(),
            Some(last) if self.dialler.is_calm() => (last + self.tuning.links.check_pause()).min(self.dialler.due()),
            Some(_) => Time::ZERO,
        }
    }

    fn dial(&mut self, now: Time) {
        let around = Surroundings {
            table: &mut self.table,
            links: &mut self.links,
            detector: &mut self.detector,
            uplink: self.rates.uplink(),
            has_settled: self.readiness.has_settled(),
        };
        let outcome = self.dialler.dial(now, around);
        if outcome.bytes > 0 {
            self.rates.on_sent(now, outcome.bytes);
        }
        outcome.pings.into_iter().for_each(|slot| self.ping(now, slot));
        let (short, tuning) = (outcome.shortfall, &self.tuning.links);
        self.changes.back_online |= self.readiness.review(now, short, &self.table, &self.rules, tuning);
        self.changes.links |=
            self.reporter.set_readiness(!self.readiness.has_settled(), short.silent + short.missed > 0);
        if self.readiness.is_linking() {
            self.dialler.dial_by(now + tuning.dial_ahead / 2);
        }
    }

    /// Tells the office when to send its report round. Returns when to be called again.
    fn announce(&mut self, now: Time) -> Time {
        if !self.readiness.has_settled() {
            return Time::MAX;
        }
        let due = self.reporter.announce_at(now, &self.table, &self.rules, &self.tuning.links);
        if now >= due {
            self.reporter.on_announced(now, &self.rules, &self.tuning.links);
            self.changes.lost_links = true;
        }
        due
    }

    /// Returns when to be called again.
    fn time_sites(&mut self, now: Time) -> Time {
        let due = self.survey.due(self.readiness.settled_at(), &self.tuning.links.surveys);
        if now >= due {
            for slot in self.survey.take_slots(now, &self.table, self.jammers()) {
                if self.affords(now, Purpose::Surveying, 1) {
                    self.ping(now, slot);
                }
            }
        }
        due
    }

    fn due(&self) -> Time {
        self.refresh_at().min(self.detector.due()).min(self.probation.due()).min(self.dialler.due())
    }

    pub fn take_changes(&mut self) -> Changes {
        self.changes.back_online &= self.serves();
        std::mem::take(&mut self.changes)
    }
}
