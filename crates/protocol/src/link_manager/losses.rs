//! Links seldom fail alone. After a loss the office looks for more, and tells its peers, who look for themselves.

use super::LinkManager;
use crate::Time;
use crate::tuning::LivenessTuning;
use crate::wire::LinkReport;
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

struct Loss {
    at: Time,
    /// When the ping that found it was sent. None if the relay closed the link unprompted.
    pinged_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Losses {
    recent: BTreeMap<Slot, Loss>,
    /// Those that nothing has been done about.
    fresh: Vec<Slot>,
    next_census: Time,
    returned: BTreeMap<Slot, Time>,
    /// Slots that peers may still take for linked.
    unannounced: BTreeSet<Slot>,
    announcing_since: Time,
    next_announcement: Time,
}

impl Losses {
    pub fn unlist(&mut self, slot: Slot) {
        self.unannounced.insert(slot);
    }

    pub fn relist(&mut self, now: Time, slot: Slot, is_return: bool) {
        self.unannounced.remove(&slot);
        self.returned.extend(is_return.then_some((slot, now)));
    }

    /// Whether lost links are coming back, and more of them than jammers could fake.
    pub fn are_ending(&mut self, now: Time, jammers: usize, tuning: &LivenessTuning) -> bool {
        self.returned.retain(|_, at| now < *at + tuning.one_cause / 2);
        self.returned.len() > jammers
    }
}

impl LinkManager {
    pub(super) fn on_lost(&mut self, now: Time, slot: Slot, pinged_at: Option<Time>) {
        self.losses.recent.insert(slot, Loss { at: now, pinged_at });
        self.losses.fresh.push(slot);
        self.losses.unlist(slot);
        self.outdated = true;
        self.dial_soon(now);
    }

    pub(super) fn look_for_more_losses(&mut self, now: Time) {
        let fresh = std::mem::take(&mut self.losses.fresh);
        if fresh.is_empty() {
            return;
        }
        self.losses.recent.retain(|_, loss| now < loss.at + self.tuning.links.liveness.one_cause);
        let found = fresh.iter().filter_map(|slot| Some((slot.operator, self.losses.recent.get(slot)?.pinged_at?)));
        let found: BTreeMap<_, _> = found.collect();
        let Some(&since) = found.values().min() else {
            // Relays that die close their own links. Those that lose power close each one only when it is used.
            if self.losses.recent.len() > self.jammers() {
                self.sweep(now);
            }
            return;
        };
        let is_widespread = self.is_widespread(now);
        let slots = self.ends.iter().map(|end| end.slot);
        let suspects: Vec<Slot> = slots.filter(|slot| is_widespread || found.contains_key(&slot.operator)).collect();
        self.probe_unheard(now, suspects, since);
    }

    /// Whether the recent losses are too many for chance, and are not just one operator's outage.
    fn is_widespread(&mut self, now: Time) -> bool {
        let recent = &self.losses.recent;
        let Some((&Slot { operator, .. }, loss)) = recent.first_key_value() else { return false };
        let has_survivor = || {
            let since = loss.pinged_at.unwrap_or(loss.at);
            self.slots
                .iter()
                .any(|(slot, entry)| slot.operator == operator && entry.is_live() && entry.heard_at > since)
        };
        if recent.len() < self.tuning.links.liveness.suspicious_losses
            || recent.keys().all(|slot| slot.operator == operator) && !has_survivor()
        {
            return false;
        }
        let may_be_faked = recent.len() <= self.jammers();
        if may_be_faked && now < self.losses.next_census {
            return false;
        }
        self.losses.next_census = now + if may_be_faked { self.tuning.links.liveness.census_pause } else { Time::ZERO };
        true
    }

    /// Tells the office to send its report round, once more links have left it than a first wave can spare.
    pub(super) fn announce_losses(&mut self, now: Time) {
        let (jammers, backoff, losses) = (self.jammers(), self.tuning.links.liveness.announcing, &mut self.losses);
        if losses.unannounced.len() > jammers && now >= losses.next_announcement && self.standing.has_settled() {
            if now >= losses.next_announcement + backoff.longest {
                losses.announcing_since = now;
            }
            losses.next_announcement = now + backoff.pause_after(now - losses.announcing_since);
            losses.unannounced.clear();
            self.changes.lost_links = true;
        }
    }

    /// Pings the links that `peer` should have too, and has not. Its word alone counts for nothing.
    pub fn compare(&mut self, now: Time, peer: OfficeId, theirs: &LinkReport) {
        let Some(office) = self.links.roster().office(peer) else { return };
        let standing = self.fleet.standing(peer, &office.card);
        let mut doubted = Vec::new();
        for ends in self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator) {
            // An operator that the peer lacks altogether is usually blocked where it is. One link will tell.
            let has_operator = theirs.slots.iter().any(|(operator, _)| *operator == ends[0].slot.operator);
            let missing = ends.iter().map(|end| end.slot).filter(|slot| standing.has(*slot) && !theirs.has(*slot));
            for slot in missing.take(if has_operator { usize::MAX } else { 1 }) {
                if let Some(entry) = self
                    .slots
                    .get_mut(&slot)
                    .filter(|entry| now >= entry.next_doubt.max(entry.heard_at + self.tuning.links.liveness.quiet))
                {
                    entry.next_doubt = now + self.tuning.links.liveness.doubt_pause;
                    doubted.push(slot);
                }
            }
        }
        self.probe(now, doubted);
    }
}
