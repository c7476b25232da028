//! Links beyond the standing ones: opened for a repair, and closed when nothing wants them.

use super::LinkManager;
use super::dialling::{Round, Walk};
use super::slot_link::State;
use crate::Time;
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

/// Each with when it is forgotten.
#[derive(Default)]
pub(super) struct Spares {
    /// Links wanted for repairs, by the peer that they are for.
    demanded: BTreeMap<OfficeId, (Vec<Slot>, Time)>,
    /// The slots that each peer has asked for lately.
    requested: BTreeMap<OfficeId, (BTreeSet<Slot>, Time)>,
}

impl LinkManager {
    /// Asks for links beyond the standing ones, in place of those last asked for on behalf of `peer`.
    pub fn demand(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>) {
        let tuning = &self.tuning.links;
        slots.truncate(tuning.spares.most_demanded);
        if !slots.is_empty() {
            self.revival.needed_until = now + tuning.spares.need_life;
            self.spares.demanded.insert(peer, (slots, now + tuning.spares.demand_life));
            self.next_dialling = self.next_dialling.min(now + tuning.dialling.shortest_pause);
        }
    }

    /// The same, on the peer's own word.
    pub fn request(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>) {
        let tuning = &self.tuning.links.spares;
        slots.retain(|slot| {
            let (known, _) = self.spares.requested.entry(peer).or_insert((BTreeSet::new(), now + tuning.demand_life));
            known.contains(slot) || known.len() < tuning.most_requested && known.insert(*slot)
        });
        self.demand(now, peer, slots);
    }

    pub(super) fn dial_demanded(&mut self, round: &mut Round) {
        self.spares.demanded.retain(|_, (_, until)| round.now < *until);
        self.spares.requested.retain(|_, (_, until)| round.now < *until);
        let slots: BTreeSet<Slot> = self.spares.demanded.values().flat_map(|(slots, _)| slots.clone()).collect();
        let mut walk = Walk::default();
        for slot in slots {
            self.want(round, slot, &mut walk);
        }
        if !walk.failed.is_empty() {
            round.come_back_within(self.tuning.links.spares.demand_retry);
        }
        let due = walk.failed.into_iter().filter(|(at, _)| *at <= round.now).map(|(_, slot)| slot);
        round.queue.extend(walk.untried.into_iter().chain(due).map(|slot| (0, slot)));
    }

    pub(super) fn shed_spares(&mut self, round: &mut Round) {
        let (now, tuning, mut spent) = (round.now, &self.tuning.links.spares, Vec::new());
        for (slot, entry) in self.slots.iter_mut().filter(|(_, entry)| entry.wanted_at < now) {
            let unwanted_for = now - entry.wanted_at;
            let is_spent = match entry.state {
                State::Dialling(_) | State::Redialling(_) => now >= entry.since + round.patience,
                State::Live(link) if unwanted_for >= tuning.retire_after => {
                    (entry.state, entry.wanted_at, self.outdated) =
                        (State::Retired(link), now - tuning.retire_after, true);
                    self.losses.unlist(*slot);
                    false
                }
                State::Live(_) => false,
                State::Retired(_) | State::Silent(_) => unwanted_for >= tuning.close_after,
                State::Down => {
                    let operator = self.operators.get(&slot.operator);
                    unwanted_for >= tuning.forget_after
                        || operator.is_some_and(|operator| operator.reopened_at > entry.since)
                }
            };
            if is_spent {
                spent.push(*slot);
            } else if entry.link().is_some() {
                round.come_back_within(tuning.retire_after / 3);
            }
        }
        spent.sort_unstable();
        spent.into_iter().for_each(|slot| self.forget(slot));
    }

    /// Closes its link, without taking that for a dead relay.
    pub(super) fn forget(&mut self, slot: Slot) {
        if let Some(link) = self.slots.remove(&slot).and_then(|entry| entry.link()) {
            self.slot_on.remove(&link);
            self.links.close(link);
        }
    }
}
