//! Keeps the report that peers get, and decides when it must go to them unasked.
//!
//! A plan's reserve covers the loss of one operator, and peers find that loss as this office did. If every office told
//! every peer at once, the telling would cost more than the loss. So the report goes round at once only when more is
//! lost than that, or when the office's own mail has run into relays that fell silent, which is slow to find by idle
//! pings. The busiest offices run into them first, and know most others. Any other loss is told at leisure.
//! Links that return are told only after too few were left for any plan, since peers then wait for the news.

use super::readiness::lanes_outside_largest_owner;
use super::table::LinkTable;
use crate::Time;
use crate::tuning::LinkTuning;
use crate::wire::LinkReport;
use splitmesh_flow::{OperatorId, Rules, Slot};
use std::collections::BTreeSet;

pub(super) struct Reporter {
    report: LinkReport,
    /// Slots that peers may still take for linked.
    unannounced: BTreeSet<Slot>,
    /// The live links outside the largest owner.
    lanes: usize,
    /// The lanes that peers know of, from when there were too few for a plan until there are plenty.
    scant_lanes: Option<usize>,
    /// When a ping last found a link silent, and when mail last stalled.
    silence_at: Option<Time>,
    mail_stalled_at: Option<Time>,
    leisurely_at: Option<Time>,
    /// The first and the last of a run of announcements.
    announced: Option<(Time, Time)>,
    rng: fastrand::Rng,
}

impl Reporter {
    pub fn new(downlink_kbit_s: Option<u32>, seed: u64) -> Self {
        Self {
            report: LinkReport { downlink_kbit_s, ..LinkReport::default() },
            unannounced: BTreeSet::new(),
            lanes: 0,
            scant_lanes: None,
            silence_at: None,
            mail_stalled_at: None,
            leisurely_at: None,
            announced: None,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn report(&self) -> &LinkReport {
        &self.report
    }

    /// Each of these setters returns whether the report has changed.
    pub fn set_links(&mut self, table: &LinkTable) -> bool {
        let slots = LinkReport::listing(table.ends().iter().map(|end| end.slot));
        let delays = || table.site_delays().iter().take(LinkReport::MAX_SITES).map(|(site, delay)| (*site, *delay));
        let has_moved = |(site, delay): (u16, u16)| {
            self.report.delay_to(site).is_none_or(|reported| reported.abs_diff(delay) > 5 + reported / 8)
        };
        if slots == self.report.slots && !delays().any(has_moved) {
            return false;
        }
        for (operator, bits) in std::mem::replace(&mut self.report.slots, slots) {
            let listed = bits.iter().map(|index| Slot { operator, index });
            self.unannounced.extend(listed.filter(|slot| !self.report.has(*slot)));
        }
        self.unannounced.retain(|slot| !self.report.has(*slot));
        self.report.site_delays = delays().collect();
        self.reissue_if(true)
    }

    pub fn set_access_link(&mut self, downlink_kbit_s: Option<u32>, loss_per_mille: Option<u8>) -> bool {
        let before = (self.report.downlink_kbit_s, self.report.loss_per_mille);
        (self.report.downlink_kbit_s, self.report.loss_per_mille) = (downlink_kbit_s, loss_per_mille);
        self.reissue_if(before != (downlink_kbit_s, loss_per_mille))
    }

    pub fn set_readiness(&mut self, is_partial: bool, is_short: bool) -> bool {
        let before = (self.report.is_partial, self.report.is_short);
        (self.report.is_partial, self.report.is_short) = (is_partial, is_short);
        self.reissue_if(before != (is_partial, is_short))
    }

    fn reissue_if(&mut self, has_changed: bool) -> bool {
        self.report.version += u32::from(has_changed);
        has_changed
    }

    pub fn count_lanes(&mut self, table: &LinkTable, rules: &Rules) {
        let before = std::mem::replace(&mut self.lanes, lanes_outside_largest_owner(table, rules));
        let needed = rules.policy.lanes_needed();
        if self.lanes < needed.min(before) {
            self.scant_lanes = Some(self.lanes);
        } else if self.scant_lanes.is_some() && before < needed && self.lanes >= needed {
            self.announced = None;
        }
    }

    pub fn on_silence(&mut self, now: Time) {
        self.silence_at = Some(now);
    }

    pub fn on_mail_stalled(&mut self, now: Time) {
        self.mail_stalled_at = Some(now);
    }

    /// When the report should go round. Until more links have left it than a first wave can spare, never.
    pub fn announce_at(&mut self, now: Time, table: &LinkTable, rules: &Rules, tuning: &LinkTuning) -> Time {
        let jammers = usize::from(rules.policy.jammers);
        if self.scant_lanes.is_some_and(|told| self.lanes > told) && self.lanes >= rules.policy.lanes_needed() {
            return self.next_announcement(tuning);
        }
        let is_whole = |operator: OperatorId| table.operator(operator).live == 0;
        if self.unannounced.len() <= jammers && !self.unannounced.iter().any(|slot| is_whole(slot.operator)) {
            self.leisurely_at = None;
            return Time::MAX;
        }
        let operator = |slot: Option<&Slot>| slot.map(|slot| slot.operator);
        let is_one_operator = operator(self.unannounced.first()) == operator(self.unannounced.last());
        let is_recent = |time: Option<Time>| time.is_some_and(|at| now < at + tuning.memory);
        let has_met_it = is_recent(self.silence_at) && is_recent(self.mail_stalled_at);
        // Relays that close their links are found at once by all who use them.
        let is_beyond_reserve = !is_one_operator && self.unannounced.len() * 8 > table.ends().len();
        let longest = tuning.announcing.longest;
        let leisurely_at = *self.leisurely_at.get_or_insert_with(|| now + longest.mul_f32(0.25 + self.rng.f32()));
        match self.announced {
            // It takes more real losses each time, so it need not grow rarer.
            Some((_, last)) if is_beyond_reserve => last + tuning.announcing.shortest,
            _ if has_met_it || is_beyond_reserve => self.next_announcement(tuning),
            _ => self.next_announcement(tuning).max(leisurely_at),
        }
    }

    fn next_announcement(&self, tuning: &LinkTuning) -> Time {
        self.announced.map_or(Time::ZERO, |(first, last)| last + tuning.announcing.pause_after(last - first))
    }

    pub fn on_announced(&mut self, now: Time, rules: &Rules, tuning: &LinkTuning) {
        let is_scant = self.report.is_short && self.lanes < tuning.few_links(rules.policy);
        self.scant_lanes =
            self.scant_lanes.map(|_| self.lanes).filter(|_| is_scant || self.lanes < rules.policy.lanes_needed());
        let run = self.announced.filter(|_| now < self.next_announcement(tuning) + tuning.announcing.longest);
        self.announced = Some((run.map_or(now, |(first, _)| first), now));
        self.unannounced.clear();
        self.leisurely_at = None;
    }
}
