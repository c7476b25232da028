//! Links beyond the standing ones: opened for a repair, and closed when nothing wants them.

use super::LinkManager;
use super::dialling::{IDLE_PAUSE, Walk};
use super::slot_link::State;
use crate::Time;
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

const DEMAND_LIFE: Time = Time::from_secs(120);
const MAX_DEMANDED: usize = 64;
/// The slots that one peer may ask for in that time.
const MAX_REQUESTED: usize = 128;
/// Longer than a sender waits between repairs.
const NEED_LIFE: Time = Time::from_secs(12);
const DEMAND_RETRY: Time = Time::from_secs(3);
/// An unwanted link leaves the report after the first. It is closed after the second, when peers have stopped using it.
const RETIRE_AFTER: Time = Time::from_secs(15);
const CLOSE_AFTER: Time = Time::from_secs(45);
/// A slot that is not wanted is not tried again, so its failure is believed only for this long, or until a
/// lost sibling comes back.
const FORGET_AFTER: Time = Time::from_secs(600);

impl LinkManager {
    /// Asks for links beyond the standing ones, in place of those last asked for on behalf of `peer`.
    pub fn demand(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>) {
        slots.truncate(MAX_DEMANDED);
        if !slots.is_empty() {
            self.revival.needed_until = now + NEED_LIFE;
            self.demanded.insert(peer, (slots, now + DEMAND_LIFE));
            self.next_dialling = self.next_dialling.min(now + Time::from_millis(10));
        }
    }

    /// The same, on the peer's own word.
    pub fn request(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>) {
        slots.retain(|slot| {
            let (known, _) = self.requested.entry(peer).or_insert((Default::default(), now + DEMAND_LIFE));
            known.contains(slot) || known.len() < MAX_REQUESTED && known.insert(*slot)
        });
        self.demand(now, peer, slots);
    }

    pub(super) fn dial_demanded(&mut self, now: Time) -> Time {
        self.demanded.retain(|_, (_, until)| now < *until);
        self.requested.retain(|_, (_, until)| now < *until);
        let slots: BTreeSet<Slot> = self.demanded.values().flat_map(|(slots, _)| slots.clone()).collect();
        let mut walk = Walk::default();
        for slot in slots {
            self.want(now, slot, &mut walk);
        }
        let due = walk.failed.iter().filter(|(at, _)| *at <= now).map(|(_, slot)| *slot);
        for slot in walk.untried.iter().copied().chain(due) {
            self.dial_slot(now, slot);
        }
        if walk.failed.is_empty() { IDLE_PAUSE } else { DEMAND_RETRY }
    }

    /// Returns how long until it should be called again.
    pub(super) fn shed_spares(&mut self, now: Time) -> Time {
        let (mut pause, mut spent) = (IDLE_PAUSE, Vec::new());
        for (slot, entry) in &mut self.slots {
            let unwanted_for = now - entry.wanted_at;
            let is_spent = match entry.state {
                State::Dialling(_) => unwanted_for > Time::ZERO && now >= entry.since + self.dial_patience,
                State::Live(_) => unwanted_for >= CLOSE_AFTER && entry.retired,
                State::Silent(_) => unwanted_for >= CLOSE_AFTER,
                State::Down => {
                    let sibling_is_back = self
                        .operators
                        .get(&slot.operator)
                        .is_some_and(|of_operator| of_operator.reopened_at > entry.since);
                    unwanted_for >= FORGET_AFTER || unwanted_for > Time::ZERO && sibling_is_back
                }
            };
            if is_spent {
                spent.push(*slot);
            } else if unwanted_for >= RETIRE_AFTER && entry.is_live() && !entry.retired {
                (entry.retired, entry.wanted_at, self.outdated) = (true, now - RETIRE_AFTER, true);
                self.losses.unlist(*slot);
            } else if unwanted_for > Time::ZERO && entry.link().is_some() {
                pause = RETIRE_AFTER / 3;
            }
        }
        spent.sort_unstable();
        spent.into_iter().for_each(|slot| self.forget(slot));
        pause
    }

    /// Closes its link, without taking that for a dead relay.
    pub(super) fn forget(&mut self, slot: Slot) {
        if let Some(link) = self.slots.remove(&slot).and_then(|entry| entry.link()) {
            self.slot_on.remove(&link);
            self.links.close(link);
        }
    }
}
