//! Opens the links that an office wants, walking past dead slots.

use super::fleet::quota;
use super::slot_link::{SlotLink, State};
use super::standing::Shortfall;
use super::{LinkManager, OperatorLinks};
use crate::Time;
use crate::pacer::time_to_send;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeMap;

/// One pass over all the links that the office wants.
pub(super) struct Round {
    pub now: Time,
    pub is_eager: bool,
    /// How long a dial may take, and a relay that was live may be gone, before another slot stands in.
    pub patience: Time,
    grace: Time,
    /// Dials that wait for room on the uplink. The lowest numbers go first.
    pub queue: Vec<(usize, Slot)>,
    /// Until the next round.
    pause: Time,
}

impl Round {
    pub fn come_back_within(&mut self, pause: Time) {
        self.pause = self.pause.min(pause);
    }
}

/// Wanted slots, sorted by what they need.
#[derive(Default)]
pub(super) struct Walk {
    pub untried: Vec<Slot>,
    /// With when each may be tried again.
    pub failed: Vec<(Time, Slot)>,
    silent: Vec<Slot>,
    prompt_dials: usize,
    slow_dials: usize,
    /// Those that are known to be dead, and when the last of them was lost.
    lost: usize,
    last_loss: Time,
}

impl LinkManager {
    /// Messages are waiting for more relays.
    pub fn be_eager(&mut self, now: Time) {
        if !self.is_eager(now) {
            self.next_dialling = now;
        }
        self.eager_until = now + self.tuning.links.dialling.eager_for;
    }

    pub(super) fn is_eager(&self, now: Time) -> bool {
        let few = self.tuning.links.dialling.few_links.min(self.fleet.ends().len());
        (self.standing.has_settled() && self.ends.len() < few || now < self.eager_until) && !self.ends.is_empty()
    }

    /// Returns how long until it should be called again.
    pub(super) fn dial(&mut self, now: Time) -> Time {
        let (jammers, is_eager) = (self.jammers(), self.is_eager(now));
        let (liveness, tuning) = (self.tuning.links.liveness, self.tuning.links.dialling);
        let is_recovering = self.losses.are_ending(now, jammers, &liveness);
        let patience = tuning.prompt.max(self.dial_times.shared(now, jammers, liveness.lateness_memory) * 2);
        let grace = if is_eager && !is_recovering { Time::ZERO } else { tuning.grace };
        let mut round = Round { now, is_eager, patience, grace, queue: Vec::new(), pause: tuning.idle_pause };

        self.end_shuns(now);
        let quota = quota(self.config.links, &self.usable_counts(&round));
        let (mut shortfall, mut silent, mut under_way) = (Shortfall::default(), Vec::new(), 0);
        for operator in self.operators.keys().copied().collect::<Vec<_>>() {
            let mut walk = self.walk(&round, operator, quota);
            if self.has_operator(operator) {
                under_way += walk.prompt_dials;
                shortfall.dialling += walk.prompt_dials + walk.untried.len();
            }
            shortfall.missed += if self.operators[&operator].was_live { walk.lost } else { 0 };
            silent.append(&mut walk.silent);
            self.dial_operator(&mut round, operator, walk);
        }
        shortfall.silent = silent.len();
        round.come_back_within(self.review_standing(now, &shortfall, is_recovering));
        self.revive_silent(&mut round, silent, shortfall.missed);
        self.dial_demanded(&mut round);
        self.dial_queued(&mut round, under_way);
        self.dial_seed(&mut round);
        self.shed_spares(&mut round);
        let is_calm = self.standing.has_settled() && !self.is_eager(now) && shortfall.missed * 2 <= self.ends.len();
        round.pause.max(if is_calm { tuning.calm_pause } else { tuning.shortest_pause })
    }

    /// A slot that was shut out stays in plans while it is dialled again.
    fn end_shuns(&mut self, now: Time) {
        let is_over = |entry: &SlotLink| entry.shunned_until.is_some_and(|until| now >= until || !entry.is_live());
        let over: Vec<Slot> = self.slots.iter().filter(|(_, entry)| is_over(entry)).map(|(slot, _)| *slot).collect();
        for slot in over {
            let (was_live, round_trip) = (self.is_live(slot), self.slots[&slot].round_trip);
            self.dial_slot(now, slot);
            if was_live
                && let Some(entry) = self.slots.get_mut(&slot)
                && let Some(link) = entry.link()
            {
                (entry.state, entry.round_trip) = (State::Live(link), round_trip);
            }
        }
    }

    fn usable_counts(&self, round: &Round) -> Vec<usize> {
        let mut failing = BTreeMap::new();
        for (slot, _) in self.slots.iter().filter(|(_, entry)| entry.is_failing(round.now, round.grace)) {
            *failing.entry(slot.operator).or_default() += 1;
        }
        let count = |(id, operator): (_, &OperatorLinks)| match failing.get(id).copied().unwrap_or(0) {
            failing if operator.live == 0 && failing >= self.tuning.links.dialling.failures_of_lost_operator => 0,
            failing => operator.ranked.len().saturating_sub(failing),
        };
        self.operators.iter().map(count).collect()
    }

    fn walk(&mut self, round: &Round, operator: OperatorId, quota: usize) -> Walk {
        let (mut walk, mut counted) = (Walk::default(), 0);
        for position in 0..self.operators[&operator].ranked.len() {
            if counted >= quota {
                break;
            }
            let slot = Slot { operator, index: self.operators[&operator].ranked[position] };
            counted += usize::from(self.want(round, slot, &mut walk));
        }
        walk
    }

    /// Marks the slot as wanted, and says whether it can be counted on.
    pub(super) fn want(&mut self, round: &Round, slot: Slot, walk: &mut Walk) -> bool {
        let (now, tuning) = (round.now, &self.tuning.links);
        let Some(entry) = self.slots.get_mut(&slot) else {
            walk.untried.push(slot);
            return true;
        };
        entry.wanted_at = now;
        match entry.state {
            State::Down => {
                let longest = if round.is_eager { tuning.dialling.eager_retry } else { Time::MAX };
                walk.failed.push((entry.retry_at(longest, &tuning.dialling), slot));
            }
            State::Dialling(_) | State::Redialling(_) => match now - entry.since {
                waited if waited < round.patience => walk.prompt_dials += 1,
                // The handshake was done, but the first pong never came.
                waited if waited >= tuning.liveness.longest_silence => walk.silent.push(slot),
                _ => {
                    walk.slow_dials += 1;
                    entry.lost_at.get_or_insert(now);
                }
            },
            State::Silent(_) => walk.silent.push(slot),
            State::Retired(link) => (entry.state, self.outdated) = (State::Live(link), true),
            State::Live(_) => {}
        }
        if let Some(lost_at) = entry.lost_at {
            (walk.lost, walk.last_loss) = (walk.lost + 1, walk.last_loss.max(lost_at));
        }
        !entry.is_failing(now, round.grace)
    }

    /// An operator's doubtful slots are tried one at a time, by a scout. When one comes back, all are tried at once.
    fn dial_operator(&mut self, round: &mut Round, id: OperatorId, mut walk: Walk) {
        let (now, tuning, operator) = (round.now, self.tuning.links.dialling, &self.operators[&id]);
        let is_lost = operator.live == 0 && walk.lost >= tuning.failures_of_lost_operator;
        let tries_new_slots = !is_lost || !operator.was_live && round.is_eager;
        let mut room = (self.first_dials() + 2 * operator.live).saturating_sub(walk.prompt_dials + walk.slow_dials);
        let (live, reopened_at) = (operator.live, operator.reopened_at);
        let mut scout_at = operator.scouted_at + self.scouting_pause(round, operator, &walk);
        walk.failed.sort_unstable();
        for (retry_at, slot) in walk.untried.into_iter().map(|slot| (now, slot)).chain(walk.failed) {
            let is_promising = self.slots.get(&slot).map_or(tries_new_slots, |entry| entry.is_promising(reopened_at));
            let is_scout = !is_promising || room == 0;
            let at = if is_scout { retry_at.max(scout_at) } else { retry_at };
            if at > now {
                round.come_back_within(at - now);
            } else if !is_promising || room > 0 || walk.prompt_dials == 0 {
                if is_scout {
                    scout_at = now + tuning.scouting.shortest;
                    self.operators.entry(id).and_modify(|operator| operator.scouted_at = now);
                }
                round.queue.push((if is_scout { 0 } else { live + walk.prompt_dials }, slot));
                (room, walk.prompt_dials) = (room.saturating_sub(1), walk.prompt_dials + 1);
            }
        }
        if walk.prompt_dials > 0 {
            round.come_back_within(tuning.prompt);
        }
    }

    /// For one operator. All operators' first dials together take a second of a declared uplink.
    fn first_dials(&self) -> usize {
        let ([fewest, most], bytes) = (self.tuning.links.dialling.first_dials, self.tuning.links.rates.handshake_bytes);
        (self.config.uplink_kbit_s.unwrap_or(0) as usize * 125 / bytes / self.operators.len().max(1))
            .clamp(fewest, most)
    }

    fn scouting_pause(&self, round: &Round, operator: &OperatorLinks, walk: &Walk) -> Time {
        let tuning = &self.tuning.links.dialling;
        let (backoff, since) = match operator.live {
            0 if self.ends.is_empty() => (tuning.scouting.at_most(tuning.longest_scouting_offline), operator.lost_at),
            0 if operator.was_live => (tuning.scouting.at_most(tuning.longest_scouting_lost), operator.lost_at),
            0 => (tuning.scouting_blocked, operator.lost_at),
            _ => (tuning.scouting, walk.last_loss),
        };
        let backoff = if round.is_eager { backoff.at_most(tuning.eager_scouting) } else { backoff };
        backoff.pause_after(operator.scouted_at.saturating_sub(since))
    }

    /// Keeps the handshakes under way to what the uplink can carry soon, so that mail need not wait behind them.
    fn dial_queued(&mut self, round: &mut Round, under_way: usize) {
        let (tuning, bytes) = (&self.tuning.links.dialling, self.tuning.links.rates.handshake_bytes);
        let first = self.first_dials() * self.operators.len();
        // A dial takes three round trips.
        let path = Time::from_millis(self.ends.iter().map(|end| u64::from(end.delay_ms) * 6).min().unwrap_or(0));
        let carried = |kbit_s| (tuning.ahead + path).div_duration_f32(time_to_send(bytes, kbit_s)) as usize;
        let window = self.uplink().kbit_s().map_or(first * 3 / 2, carried).max(first);
        let is_busy = self.uplink().free_at() > round.now;
        let room = (if is_busy { window.div_ceil(tuning.busy_parts) } else { window }).saturating_sub(under_way);
        round.queue.sort_by_key(|(place, _)| *place);
        let unrationed = round.queue.partition_point(|(place, _)| *place == 0);
        if round.queue.len() > room.max(unrationed) {
            round.come_back_within(tuning.ahead);
        }
        for (_, slot) in round.queue.drain(..).take(room.max(unrationed)) {
            if self.slots.get(&slot).is_none_or(|entry| entry.since < round.now || entry.state == State::Down) {
                self.dial_slot(round.now, slot);
                self.rates.on_sent(round.now, if is_busy { bytes } else { 0 });
            }
        }
    }

    /// Dials the slot, in place of any link that it has.
    fn dial_slot(&mut self, now: Time, slot: Slot) {
        let Some(relay) = self.links.roster().relay(slot) else { return };
        let mut addresses: Vec<String> = relay.addresses().map(str::to_owned).collect();
        let entry = self.slots.entry(slot).or_insert_with(|| SlotLink::new(now, relay.key));
        // A firewall may take the connection, and so win the race, only to drop what is sent on it.
        if entry.lost_at.is_some() && self.rng.bool() {
            addresses.reverse();
        }
        if let Some(silent) = entry.link() {
            self.slot_on.remove(&silent);
            self.links.close(silent);
        }
        let link = self.links.dial(now, addresses);
        entry.on_dial(now, link);
        self.slot_on.insert(link, slot);
    }

    /// An office whose roster is so old that few relays in it answer fetches a new one from an operator's lasting address.
    fn dial_seed(&mut self, round: &mut Round) {
        let (now, tuning, is_offline) = (round.now, &self.tuning.links.dialling, self.ends.is_empty());
        if is_offline {
            round.come_back_within(tuning.seed_pause_offline);
        }
        if now >= self.next_seed {
            self.next_seed = now + if is_offline { tuning.seed_pause_offline } else { tuning.seed_pause };
            self.seed_link.take().into_iter().for_each(|link| self.links.close(link));
            let is_needed = (is_offline || round.is_eager) && self.slots.values().any(|entry| entry.lost_at.is_some());
            let seeds: Vec<String> = self.roster().seeds().filter(|_| is_needed).map(str::to_owned).collect();
            self.seed_link = self.rng.choice(seeds).map(|seed| self.links.dial(now, vec![seed]));
        }
    }
}
