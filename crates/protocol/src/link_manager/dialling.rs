//! Opens the links that an office wants, walking past dead slots.

use super::fleet::quota;
use super::slot_link::{LONGEST_SILENCE, SlotLink, State, retry_pause};
use super::{LinkManager, OperatorLinks};
use crate::Time;
use crate::links::backoff;
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeMap;

/// A dial that takes longer has failed for now, unless those that succeed have been as slow.
const PROMPT_DIAL: Time = Time::from_secs(3);
/// With this many slots lost and none live, an operator is tried one slot at a time.
const FAILURES_OF_A_LOST_OPERATOR: usize = 4;
/// With fewer live links, plans are poor or impossible.
const FEW_LINKS: usize = 60;
/// What a dial puts on the uplink before any answer to it.
const DIAL_KBIT: u32 = 12;
const MOST_FIRST_DIALS: u32 = 8;
/// An office with most of its links waits this long for one more.
const LULL: Time = Time::from_millis(500);
const SEED_INTERVAL: Time = Time::from_secs(10);
/// Each round walks every link, so an office that has enough of them lets the work add up.
pub(super) const CALM_PAUSE: Time = Time::from_secs(1);
const SHORTEST_PAUSE: Time = Time::from_millis(20);
pub(super) const IDLE_PAUSE: Time = Time::from_secs(20);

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
        self.eager_until = now + Time::from_secs(30);
    }

    pub(super) fn is_eager(&self, now: Time) -> bool {
        let has_few = self.settled && self.ends.len() < FEW_LINKS.min(self.fleet.ends().len());
        (has_few || now < self.eager_until) && !self.ends.is_empty()
    }

    /// Returns how long until it should be called again.
    pub(super) fn dial(&mut self, now: Time) -> Time {
        self.dial_patience = PROMPT_DIAL.max(self.dial_times.shared(now, self.jammers()) * 2);
        let is_recovering = self.losses.are_ending(now, self.jammers());
        self.grants_grace = !self.is_eager(now) || is_recovering;
        // Jammers can keep an office from being quite cut off. It too waits for its links, before it keys on a few.
        if self.was_starved && is_recovering && self.settled {
            (self.settled, self.online_since) = (false, Some(now));
        }
        let operators: Vec<OperatorId> = self.operators.keys().copied().collect();
        let quota = quota(self.config.links, &self.usable_counts(now));
        let (mut pause, mut dialling, mut missed, mut silent) = (IDLE_PAUSE, 0, 0, Vec::new());
        for operator in operators {
            let mut walk = self.walk(now, operator, quota);
            dialling += if self.has_operator(operator) { walk.prompt_dials + walk.untried.len() } else { 0 };
            missed += if self.operators[&operator].was_live { walk.lost } else { 0 };
            silent.append(&mut walk.silent);
            pause = pause.min(self.dial_operator(now, operator, walk));
        }
        pause = pause.min(self.review_standing(now, dialling, silent.len(), missed, is_recovering));
        pause = pause.min(self.revive_silent(now, silent, missed));
        pause = pause.min(self.dial_demanded(now)).min(self.dial_seed(now));
        let is_calm = self.settled && !self.is_eager(now) && missed * 2 <= self.ends.len();
        pause.min(self.shed_spares(now)).max(if is_calm { CALM_PAUSE } else { SHORTEST_PAUSE })
    }

    /// Decides when the office is back: `dialling` and `silent` links may yet come up, and `missed` ones have failed.
    fn review_standing(
        &mut self,
        now: Time,
        dialling: usize,
        silent: usize,
        missed: usize,
        is_recovering: bool,
    ) -> Time {
        let live = self.ends.len();
        if self.settled {
            self.was_starved = missed > live * 2 && !is_recovering;
            return IDLE_PAUSE;
        }
        let Some(waited) = self.online_since.map(|since| now - since) else { return IDLE_PAUSE };
        let has_operators = self.lost_operators().next().is_none() || waited >= Time::from_secs(2);
        let has_most = dialling * 4 + silent * 3 <= live && (dialling == 0 || now >= self.link_gained_at + LULL);
        self.settled = has_operators && (dialling + silent == 0 || has_most)
            || dialling == 0 && waited >= Time::from_secs(4)
            || self.was_starved && (live >= 2 * FEW_LINKS || waited >= Time::from_secs(2))
            || waited >= Time::from_secs(30);
        (self.changes.back_online, self.was_starved) = (self.settled, self.was_starved && !self.settled);
        LULL / 2
    }

    fn usable_counts(&self, now: Time) -> Vec<usize> {
        let mut failing = BTreeMap::new();
        for (slot, _) in self.slots.iter().filter(|(_, entry)| entry.is_failing(now, self.grants_grace)) {
            *failing.entry(slot.operator).or_default() += 1;
        }
        let count = |(id, of_operator): (_, &OperatorLinks)| match failing.get(id).copied().unwrap_or(0) {
            FAILURES_OF_A_LOST_OPERATOR.. if of_operator.live == 0 => 0,
            failing => of_operator.ranked.len().saturating_sub(failing),
        };
        self.operators.iter().map(count).collect()
    }

    fn walk(&mut self, now: Time, operator: OperatorId, quota: usize) -> Walk {
        let (mut walk, mut counted) = (Walk::default(), 0);
        for position in 0..self.operators[&operator].ranked.len() {
            if counted >= quota {
                break;
            }
            let slot = Slot { operator, index: self.operators[&operator].ranked[position] };
            counted += usize::from(self.want(now, slot, &mut walk));
        }
        walk
    }

    /// Marks the slot as wanted, and says whether it can be counted on.
    pub(super) fn want(&mut self, now: Time, slot: Slot, walk: &mut Walk) -> bool {
        let eager = self.is_eager(now);
        let Some(entry) = self.slots.get_mut(&slot) else {
            walk.untried.push(slot);
            return true;
        };
        entry.wanted_at = now;
        self.outdated |= std::mem::take(&mut entry.retired);
        match entry.state {
            State::Down => walk.failed.push((entry.retry_at(eager), slot)),
            State::Dialling(_) if now < entry.since + self.dial_patience => walk.prompt_dials += 1,
            // The handshake was done, but the first pong never came.
            State::Dialling(_) if now >= entry.since + LONGEST_SILENCE => walk.silent.push(slot),
            State::Dialling(_) => {
                walk.slow_dials += 1;
                entry.lost_at.get_or_insert(now);
            }
            State::Silent(_) => walk.silent.push(slot),
            State::Live(_) => {}
        }
        if let Some(lost_at) = entry.lost_at {
            (walk.lost, walk.last_loss) = (walk.lost + 1, walk.last_loss.max(lost_at));
        }
        !entry.is_failing(now, self.grants_grace)
    }

    /// An operator's doubtful slots are tried one at a time, by a scout. When one comes back, all are tried at once.
    fn dial_operator(&mut self, now: Time, operator: OperatorId, mut walk: Walk) -> Time {
        let of_operator = &self.operators[&operator];
        let is_lost = of_operator.live == 0 && walk.lost >= FAILURES_OF_A_LOST_OPERATOR;
        let tries_new_slots = !is_lost || !of_operator.was_live && self.is_eager(now);
        // All operators' first dials together take a second of the uplink.
        let affordable = self.uplink.kbit_s().unwrap_or(0) / DIAL_KBIT / self.operators.len() as u32;
        let window = affordable.clamp(2, MOST_FIRST_DIALS) as usize + 2 * of_operator.live;
        let mut room = window.saturating_sub(walk.prompt_dials + walk.slow_dials);
        let (reopened_at, mut scout_at) =
            (of_operator.reopened_at, of_operator.scouted_at + self.scouting_pause(now, of_operator, &walk));
        let mut pause = if walk.prompt_dials > 0 { PROMPT_DIAL } else { IDLE_PAUSE };
        walk.failed.sort_unstable();
        for (retry_at, slot) in walk.untried.into_iter().map(|slot| (now, slot)).chain(walk.failed) {
            let is_promising = self.slots.get(&slot).map_or(tries_new_slots, |entry| entry.is_promising(reopened_at));
            let is_scout = !is_promising || room == 0;
            let at = if is_scout { retry_at.max(scout_at) } else { retry_at };
            if at > now || is_promising && room == 0 && walk.prompt_dials > 0 {
                pause = pause.min(if at > now { at - now } else { PROMPT_DIAL });
                continue;
            }
            self.dial_slot(now, slot);
            (room, pause) = (room.saturating_sub(1), pause.min(PROMPT_DIAL));
            walk.prompt_dials += 1;
            if is_scout {
                scout_at = now + retry_pause(Time::ZERO, IDLE_PAUSE);
                self.operators.entry(operator).and_modify(|of_operator| of_operator.scouted_at = now);
            }
        }
        pause
    }

    fn scouting_pause(&self, now: Time, of_operator: &OperatorLinks, walk: &Walk) -> Time {
        let longest = Time::from_secs(match of_operator.live {
            _ if self.is_eager(now) => 2,
            _ if self.ends.is_empty() => 8,
            0 => 20,
            _ => 60,
        });
        if of_operator.live > 0 {
            retry_pause(of_operator.scouted_at.saturating_sub(walk.last_loss), longest)
        } else if of_operator.was_live || self.ends.is_empty() {
            retry_pause(of_operator.scouted_at.saturating_sub(of_operator.lost_at), longest)
        } else {
            // It is probably blocked here.
            backoff(Time::from_millis(100), walk.lost as u32, longest)
        }
    }

    /// Dials the slot, in place of any link that it has.
    pub(super) fn dial_slot(&mut self, now: Time, slot: Slot) {
        let Some((holder, address)) = self.links.roster().relay(slot).map(|relay| (relay.key, relay.address.clone()))
        else {
            return;
        };
        let entry = self.slots.entry(slot).or_insert_with(|| SlotLink::new(now, holder));
        entry.replaces_silent = entry.link().is_some();
        if let Some(silent) = entry.link() {
            self.slot_on.remove(&silent);
            self.links.close(silent);
        }
        let link = self.links.dial(now, &address);
        entry.enter(now, State::Dialling(link));
        self.slot_on.insert(link, slot);
    }

    /// An office whose roster is so old that few relays in it answer fetches a new one from an operator's lasting address.
    fn dial_seed(&mut self, now: Time) -> Time {
        if now >= self.next_seed {
            self.next_seed = now + SEED_INTERVAL * if self.ends.is_empty() { 1 } else { 6 };
            self.seed_link.take().into_iter().for_each(|link| self.links.close(link));
            let has_tried = self.slots.values().any(|entry| entry.lost_at.is_some());
            let seeds =
                self.links.roster().seeds().filter(|_| (self.ends.is_empty() || self.is_eager(now)) && has_tried);
            if let Some(seed) = self.rng.choice(seeds.map(str::to_owned).collect::<Vec<_>>()) {
                self.seed_link = Some(self.links.dial(now, &seed));
            }
        }
        if self.ends.is_empty() { SEED_INTERVAL } else { IDLE_PAUSE }
    }
}
