//! Gets silent links back. TCP resends ever more rarely, so a link that was used during a cut stays silent for up to as
//! long again, and one whose address has changed stays silent for ever.

use super::Round;
use crate::Time;
use crate::link_manager::detector::FailureDetector;
use crate::link_manager::probation::Probation;
use crate::link_manager::table::{SlotLink, State};
use crate::tuning::LinkTuning;
use splitmesh_flow::Slot;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Revival {
    next_scout: Time,
    /// A message has lately run out of lanes.
    needed_until: Time,
    /// When a new link last took the place of a silent one, or the office came back from having none.
    reopened_at: Time,
    /// The first such time since it last had no link.
    first_reopened_at: Time,
    /// Silent links that have lately spoken again, and when. They show that connections have outlived the cut.
    survivors: BTreeMap<Slot, Time>,
}

impl Revival {
    pub fn note_need(&mut self, until: Time) {
        self.needed_until = until;
    }

    pub fn on_live(&mut self, now: Time, slot: Slot, entry: &SlotLink, was_offline: bool) {
        let is_dialled_again = matches!(entry.state, State::Dialling(_)) && entry.was_live;
        if matches!(entry.state, State::Redialling(_)) || is_dialled_again || was_offline {
            self.reopened_at = now;
            self.first_reopened_at = if was_offline { now } else { self.first_reopened_at };
        }
        self.survivors.extend(matches!(entry.state, State::Silent(_)).then_some((slot, now)));
    }

    /// Returns the links to ping.
    ///
    /// Handshakes are dear, so they are spent only while links are needed. One silent link is then replaced now and
    /// then, and the rest as soon as that works, unless TCP will soon bring them back.
    #[expect(clippy::too_many_arguments)]
    pub fn revive(
        &mut self,
        round: &mut Round,
        mut silent: Vec<Slot>,
        is_needed: bool,
        detector: &FailureDetector,
        jammers: usize,
        tuning: &LinkTuning,
        rng: &mut fastrand::Rng,
    ) -> Vec<Slot> {
        let now = round.now;
        let is_urgent = (is_needed || now < self.needed_until) && !silent.is_empty();
        let mut has_scout = is_urgent && now >= self.next_scout;
        if has_scout {
            self.next_scout = now + tuning.stuck_pause / 3;
        }
        if is_urgent {
            round.come_back_within(self.next_scout - now);
        }
        rng.shuffle(&mut silent);
        // Links that were given up with no ping are untouched, and answer the moment that the path is open.
        let mut pings: Vec<Slot> = silent.iter().copied().filter(|slot| detector.pinged_at(*slot).is_none()).collect();
        if round.table.ends().is_empty() {
            pings.truncate(usize::from(has_scout));
        } else if !is_needed {
            // Those that were pinged will tell when their operator is back.
            let pinged = silent.iter().filter(|slot| detector.pinged_at(**slot).is_some());
            let pinged: BTreeSet<_> = pinged.map(|slot| slot.operator).collect();
            pings.retain(|slot| round.table.operator(slot.operator).live > 0 || !pinged.contains(&slot.operator));
        }
        if round.is_leisurely && !is_urgent {
            round.come_back_within(if pings.is_empty() { Time::MAX } else { Time::ZERO });
            pings.truncate(tuning.first_dials[0]);
        }

        self.survivors.retain(|_, at| now < *at + tuning.memory);
        let healed_at = self.survivors.values().min().filter(|_| self.survivors.len() > jammers);
        let late = round.table.iter().filter(|(_, entry)| entry.is_late());
        let mut overloaded: BTreeSet<_> = late.map(|(slot, _)| slot.operator).collect();
        overloaded.retain(|operator| Probation::is_overloaded(*operator, round.table, jammers));
        for slot in silent {
            let Some(entry) = round.table.get(slot) else { continue };
            let patience = detector.patience(entry) * 2 + detector.allowance();
            let has_had_its_time =
                detector.pinged_at(slot).is_some_and(|at| now >= at + patience) && !overloaded.contains(&slot.operator);
            // While most links are live, the silent ones may only be overloaded, and a handshake would add to that.
            let settles_at = entry.since + if is_needed { tuning.stuck_pause / 2 } else { tuning.memory };
            let awaits_resend = healed_at.is_some_and(|at| *at > entry.since && *at < entry.since + tuning.memory);
            // A path that has just opened gives the old connections a moment to show that they have outlived the cut.
            let shown_by = self.first_reopened_at + detector.patience(entry);
            let is_on_trial = now < shown_by && self.first_reopened_at < entry.since + tuning.memory;
            let is_expendable = is_urgent && has_had_its_time && now >= settles_at && !awaits_resend && !is_on_trial;
            let given_up_at = entry.since + round.longest_silence;
            if now >= given_up_at || is_expendable && self.reopened_at >= settles_at {
                round.queue.push((1, slot));
            } else if is_expendable && std::mem::take(&mut has_scout) {
                round.queue.push((0, slot));
            } else {
                round.come_back_within(if is_on_trial { shown_by } else { given_up_at } - now);
            }
        }
        pings
    }
}
