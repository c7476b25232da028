//! Moves an office from one standing to the next, as its links come and go.

use super::LinkManager;
use super::standing::{Progress, Shortfall, Stage, Standing};
use crate::Time;
use crate::wire::LinkReport;
use std::collections::BTreeMap;

impl LinkManager {
    /// Until then, plans and reports would be narrower than they need be.
    pub fn is_settled(&self) -> bool {
        self.standing.has_settled() && self.serves()
    }

    /// Whether control frames may go. On a thin link that is well before the office has settled.
    pub fn is_usable(&self) -> bool {
        self.standing.is_usable() && self.serves()
    }

    /// Whether a message should be keyed on the present links, and not wait for a cheaper plan.
    pub fn is_ready_for(&self, payload_len: usize, theirs: &LinkReport) -> bool {
        self.is_settled() && !theirs.is_partial
            || self.is_usable() && payload_len <= self.tuning.links.start.small_payload
    }

    /// Returns how long until it should be called again.
    pub(super) fn review_standing(&mut self, now: Time, shortfall: &Shortfall, is_recovering: bool) -> Time {
        let is_starved = shortfall.missed > self.ends.len() * 2;
        let next = match self.standing {
            Standing::Linking(progress) => self.review_progress(now, progress, shortfall),
            Standing::Starved if is_recovering => Standing::Linking(Progress { since: now, stage: Stage::Recovering }),
            Standing::Starved if !is_starved => Standing::Settled { at: now },
            Standing::Settled { .. } if is_starved && !is_recovering => Standing::Starved,
            standing => standing,
        };
        self.changes.back_online |= matches!(self.standing, Standing::Linking(_)) && next != self.standing;
        self.standing = next;
        self.report_standing(shortfall.silent + shortfall.missed > 0);
        if matches!(next, Standing::Linking(_)) { self.tuning.links.start.lull / 2 } else { Time::MAX }
    }

    fn review_progress(&self, now: Time, progress: Progress, shortfall: &Shortfall) -> Standing {
        let (tuning, &Shortfall { dialling, silent, missed }) = (&self.tuning.links.start, shortfall);
        let (live, waited) = (self.ends.len(), now - progress.since);
        let has_operators = self.lost_operators().next().is_none() || waited >= tuning.operator_wait;
        let has_most = dialling * 4 + silent * 3 <= live
            && (dialling == 0 && progress.stage != Stage::Recovering || now >= self.link_gained_at + tuning.lull);
        let has_recovered = missed * 2 <= live || waited >= tuning.operator_wait;
        if has_operators && has_most
            || dialling == 0 && waited >= tuning.silent_wait
            || progress.stage == Stage::Recovering && has_recovered
            || waited >= tuning.longest_wait
        {
            Standing::Settled { at: now }
        } else if progress.stage == Stage::FirstLinks
            && has_operators
            && waited >= tuning.usable_after
            && self.has_enough_for_small_mail()
        {
            Standing::Linking(Progress { stage: Stage::Usable, ..progress })
        } else {
            self.standing
        }
    }

    fn has_enough_for_small_mail(&self) -> bool {
        let mut by_owner = BTreeMap::new();
        for end in &self.ends {
            *by_owner.entry(self.rules.owner(end.slot.operator)).or_default() += 1;
        }
        let outside_largest = self.ends.len() - by_owner.into_values().max().unwrap_or(0);
        outside_largest * 100 >= self.rules.policy.lanes_needed() * self.tuning.links.start.usable_percent
    }
}
