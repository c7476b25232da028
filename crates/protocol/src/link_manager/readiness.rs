//! How far an office has got with linking, which decides what it may send.

use super::table::LinkTable;
use crate::Time;
use crate::tuning::LinkTuning;
use splitmesh_flow::Rules;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    /// It has no live link.
    #[default]
    Offline,
    FirstLinks,
    /// A narrow plan is safe, and the rest are slow in coming.
    Usable,
    /// The links that can be made have been made.
    Settled,
    /// It had settled, and has lost most of its links. Jammers can keep it from being quite offline.
    Starved,
    /// From starving. Its peers are waiting, so it does not wait for stragglers.
    Recovering,
}

/// The wanted links that are not live.
#[derive(Clone, Copy, Default)]
pub(super) struct Shortfall {
    /// These two may yet come up.
    pub dialling: usize,
    pub silent: usize,
    /// Those that have failed, of operators that once answered.
    pub missed: usize,
    /// Lost links are coming back, and more of them than jammers could fake.
    pub is_ending: bool,
}

#[derive(Default)]
pub(super) struct Readiness {
    stage: Stage,
    since: Time,
    link_gained_at: Time,
}

impl Readiness {
    pub fn has_settled(&self) -> bool {
        matches!(self.stage, Stage::Settled | Stage::Starved)
    }

    pub fn is_usable(&self) -> bool {
        self.has_settled() || self.stage == Stage::Usable
    }

    pub fn is_linking(&self) -> bool {
        matches!(self.stage, Stage::FirstLinks | Stage::Usable | Stage::Recovering)
    }

    pub fn settled_at(&self) -> Option<Time> {
        (self.stage == Stage::Settled).then_some(self.since)
    }

    pub fn on_link_gained(&mut self, now: Time) {
        self.link_gained_at = now;
    }

    pub fn on_refresh(&mut self, now: Time, has_links: bool) {
        if !has_links {
            self.stage = Stage::Offline;
        } else if self.stage == Stage::Offline {
            (self.stage, self.since) = (Stage::FirstLinks, now);
        }
    }

    /// Returns whether linking has got a stage further.
    pub fn review(
        &mut self,
        now: Time,
        short: Shortfall,
        table: &LinkTable,
        rules: &Rules,
        tuning: &LinkTuning,
    ) -> bool {
        let is_starved = short.missed > table.ends().len() * 2;
        let next = match self.stage {
            _ if self.is_linking() => match self.review_progress(now, short, table, rules, tuning) {
                Stage::Settled if is_starved && !short.is_ending => Stage::Starved,
                stage => stage,
            },
            Stage::Starved if short.is_ending => Stage::Recovering,
            Stage::Starved if !is_starved => Stage::Settled,
            Stage::Settled if is_starved && !short.is_ending => Stage::Starved,
            stage => stage,
        };
        let has_progressed = self.is_linking() && next != self.stage;
        if next != self.stage && next != Stage::Usable {
            self.since = now;
        }
        self.stage = next;
        has_progressed
    }

    fn review_progress(
        &self,
        now: Time,
        short: Shortfall,
        table: &LinkTable,
        rules: &Rules,
        tuning: &LinkTuning,
    ) -> Stage {
        let Shortfall { dialling, silent, missed, .. } = short;
        let (live, waited) = (table.ends().len(), now - self.since);
        // An outage of one operator is common, and costs a wide plan little.
        let has_operators = match table.lost_operators().count() {
            0 => true,
            1 if dialling == 0 && lanes_outside_largest_owner(table, rules) >= rules.policy.lanes_needed() * 4 => true,
            _ => waited >= tuning.linking_wait,
        };
        let has_most = dialling * 4 + silent * 3 <= live
            && (dialling == 0 && self.stage != Stage::Recovering || now >= self.link_gained_at + tuning.dial_ahead);
        // The rest come up while its first asks are answered, and a wasteful plan still waits for them.
        let has_recovered = missed <= live || waited >= tuning.linking_wait;
        if has_operators && has_most
            || dialling == 0 && waited >= tuning.linking_wait * 2
            || self.stage == Stage::Recovering && has_recovered
            || waited >= tuning.grace
        {
            Stage::Settled
        } else if self.stage == Stage::FirstLinks
            && has_operators
            && waited >= tuning.linking_wait
            && lanes_outside_largest_owner(table, rules) >= tuning.few_links(rules.policy)
        {
            Stage::Usable
        } else {
            self.stage
        }
    }
}

pub(super) fn lanes_outside_largest_owner(table: &LinkTable, rules: &Rules) -> usize {
    let mut by_owner = BTreeMap::new();
    for end in table.ends() {
        *by_owner.entry(rules.owner(end.slot.operator)).or_default() += 1;
    }
    table.ends().len() - by_owner.into_values().max().unwrap_or(0)
}
