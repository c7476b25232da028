//! Links beyond the standing ones: opened for a repair, and closed when nothing wants them.

use super::{Round, Walk};
use crate::Time;
use crate::link_manager::table::{LinkTable, SlotLink, State};
use crate::links::Links;
use crate::tuning::LinkTuning;
use crate::wire::Control;
use splitmesh_flow::{OperatorId, Slot};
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

impl Spares {
    /// Returns whether any are now wanted for it. In the `life` of one demand, a peer may ask for two full ones.
    pub fn demand(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>, is_peers_word: bool, life: Time) -> bool {
        let until = now + life;
        if is_peers_word {
            slots.retain(|slot| {
                let (known, _) = self.requested.entry(peer).or_insert((BTreeSet::new(), until));
                known.contains(slot) || known.len() < Control::MAX_PLEASE_LINK * 2 && known.insert(*slot)
            });
        }
        slots.truncate(Control::MAX_PLEASE_LINK);
        let is_wanted = !slots.is_empty();
        self.demanded.extend(is_wanted.then_some((peer, (slots, until))));
        is_wanted
    }

    pub fn dial_demanded(&mut self, round: &mut Round, tuning: &LinkTuning) {
        self.demanded.retain(|_, (_, until)| round.now < *until);
        self.requested.retain(|_, (_, until)| round.now < *until);
        let slots: BTreeSet<Slot> = self.demanded.values().flat_map(|(slots, _)| slots.clone()).collect();
        let mut walk = Walk::default();
        for slot in slots {
            let is_futile = round.table.live_link(slot).is_none() && is_unresponsive(round.table, slot.operator);
            if !is_futile {
                round.want(slot, &mut walk, tuning);
            }
        }
        if !walk.failed.is_empty() {
            round.come_back_within(tuning.timeout);
        }
        let due = walk.failed.into_iter().filter(|(at, _)| *at <= round.now).map(|(_, slot)| slot);
        round.queue.extend(walk.untried.into_iter().chain(due).map(|slot| (0, slot)));
    }
}

/// Most links to it are open and get no timely answer. If it is overloaded, a handshake only adds to that.
fn is_unresponsive(table: &LinkTable, operator: OperatorId) -> bool {
    let is_unanswered = |(slot, entry): &(Slot, &SlotLink)| {
        slot.operator == operator && matches!(entry.state, State::Silent(_) | State::Late(_))
    };
    table.iter().filter(is_unanswered).count() > table.operator(operator).live
}

/// Deals with the slots that this round has not wanted.
pub(super) fn shed(
    round: &mut Round,
    links: &mut Links,
    reopened_at: impl Fn(OperatorId) -> Time,
    tuning: &LinkTuning,
) {
    let now = round.now;
    for slot in round.table.slots_where(|_, entry| entry.wanted_at < now) {
        let Some(entry) = round.table.get(slot) else { continue };
        let (unwanted_for, has_link) = (now - entry.wanted_at, entry.link().is_some());
        let is_spent = match entry.state {
            State::Dialling(_) | State::Redialling(_) => now >= entry.since + round.patience,
            State::Live(_) => {
                if unwanted_for >= tuning.notice() {
                    round.table.retire(slot, now - tuning.notice());
                }
                false
            }
            State::Retired(_) | State::Late(_) | State::Silent(_) => unwanted_for >= tuning.grace,
            // It is not tried again, so its failure is believed only for a while.
            State::Down => unwanted_for >= tuning.retry.longest * 10 || reopened_at(slot.operator) > entry.since,
        };
        if is_spent {
            round.table.forget(slot, links);
        } else if has_link {
            round.come_back_within(tuning.notice() / 3);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_gets_64_links_at_once_and_twice_that_in_a_demands_life() {
        let (mut spares, peer) = (Spares::default(), OfficeId(1));
        let wanted = [0, 1, 2].map(|operator| {
            let slots =
                (0..if operator == 0 { 100 } else { 64 }).map(|index| Slot { operator: OperatorId(operator), index });
            spares
                .demand(Time::ZERO, peer, slots.collect(), true, Time::from_secs(120))
                .then(|| spares.demanded[&peer].0.len())
        });
        assert_eq!(wanted, [Some(64), Some(28), None]);
    }
}
