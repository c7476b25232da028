//! Opens the links that an office wants, walking past dead slots, and closes those that it no longer does.

use super::fleet::quota;
use super::{Reach, State, Tie};
use crate::Time;
use crate::links::{Links, backoff};
use crate::wire::Talk;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::OfficeId;

/// A dial that takes longer no longer holds up the next.
const PROMPT_DIAL: Time = Time::from_secs(3);
const SILENCE_BEFORE_REDIAL: Time = Time::from_secs(40);
const SPARE_LINK_LIFE: Time = Time::from_secs(120);
/// The slots that one peer may ask for in that time.
const MAX_REQUESTED: usize = 128;
/// After this many failures in a row, an operator is tried one slot at a time.
const FAILURES_OF_A_LOST_OPERATOR: u32 = 4;
/// With fewer live links, plans are poor or impossible.
const FEW_LINKS: usize = 60;
const SEED_INTERVAL: Time = Time::from_secs(10);
const IDLE_PAUSE: Time = Time::from_secs(20);

/// One operator's wanted slots, sorted by what they need.
#[derive(Default)]
struct Walk {
    untried: Vec<Slot>,
    /// With when each may be tried again.
    failed: Vec<(Time, Slot)>,
    prompt_dials: usize,
    slow_dials: usize,
}

impl Reach {
    /// Messages are waiting for more relays.
    pub fn be_eager(&mut self, now: Time) {
        if !self.is_eager(now) {
            self.next_dialling = now;
        }
        self.eager_until = now + Time::from_secs(30);
    }

    pub(super) fn is_eager(&self, now: Time) -> bool {
        now < self.eager_until && !self.ends.is_empty()
    }

    /// Asks for links beyond the standing ones, in place of those last asked for on behalf of `peer`.
    pub fn demand(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>) {
        slots.truncate(Talk::MAX_PLEASE_LINK);
        if !slots.is_empty() {
            self.demanded.insert(peer, (slots, now + SPARE_LINK_LIFE));
            self.next_dialling = self.next_dialling.min(now + Time::from_millis(10));
        }
    }

    /// The same, on the peer's own word.
    pub fn request(&mut self, now: Time, peer: OfficeId, mut slots: Vec<Slot>) {
        slots.retain(|slot| {
            let (known, _) = self.requested.entry(peer).or_insert((Default::default(), now + SPARE_LINK_LIFE));
            known.contains(slot) || known.len() < MAX_REQUESTED && known.insert(*slot)
        });
        self.demand(now, peer, slots);
    }

    /// Returns how long until it should be called again.
    pub(super) fn dial(&mut self, now: Time, links: &mut Links) -> Time {
        if (1..FEW_LINKS.min(self.fleet.ends().len())).contains(&self.ends.len()) && self.settled {
            self.eager_until = now + Time::from_secs(30);
        }
        let operators: Vec<OperatorId> = self.operators.keys().copied().collect();
        let quota = quota(self.standing_links, &self.usable_counts(now));
        let (mut pause, mut busy, mut all_live) = (IDLE_PAUSE, false, true);
        for operator in operators {
            let walk = self.walk(now, operator, quota);
            let underway = walk.prompt_dials + walk.untried.len() > 0;
            let live = self.operators[&operator].live > 0;
            busy |= underway && live;
            all_live &= live;
            pause = pause.min(self.dial_operator(now, links, operator, walk));
        }
        pause = pause.min(self.dial_demanded(now, links)).min(self.dial_seed(now, links));
        self.close_unwanted(now, links);

        if let Some(since) = self.online_since.filter(|_| !self.settled) {
            let waited = now - since;
            self.settled = !busy && (all_live || waited >= Time::from_secs(2)) || waited >= Time::from_secs(30);
            self.changes.back_online |= self.settled;
            pause = pause.min(Time::from_millis(500));
        }
        pause.max(Time::from_millis(20))
    }

    fn usable_counts(&self, now: Time) -> Vec<usize> {
        let mut usable: std::collections::BTreeMap<OperatorId, (usize, u32)> =
            self.operators.iter().map(|(id, ties)| (*id, (ties.ranked.len(), 0))).collect();
        for (slot, _) in self.ties.iter().filter(|(_, tie)| is_failing(now, tie)) {
            usable
                .entry(slot.operator)
                .and_modify(|(left, failing)| (*left, *failing) = (left.saturating_sub(1), *failing + 1));
        }
        let count = |(id, (left, failing)): (OperatorId, (usize, u32))| {
            if self.operators[&id].live == 0 && failing >= FAILURES_OF_A_LOST_OPERATOR { 0 } else { left }
        };
        usable.into_iter().map(count).collect()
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
    fn want(&mut self, now: Time, slot: Slot, walk: &mut Walk) -> bool {
        let Some(tie) = self.ties.get_mut(&slot) else {
            walk.untried.push(slot);
            return true;
        };
        tie.wanted_at = now;
        let (state, since, failures, failing) = (tie.state, tie.since, tie.failures, is_failing(now, tie));
        match state {
            State::Down => walk.failed.push((since + self.retry_pause(now, failures), slot)),
            State::Dialling(_) if now < since + PROMPT_DIAL => walk.prompt_dials += 1,
            State::Dialling(_) => walk.slow_dials += 1,
            State::Live(_) | State::Silent(_) => {}
        }
        !failing
    }

    fn dial_operator(&mut self, now: Time, links: &mut Links, operator: OperatorId, mut walk: Walk) -> Time {
        walk.failed.sort_unstable();
        let ties = &self.operators[&operator];
        let failures = ties.failures + walk.slow_dials as u32;
        let (mut room, mut not_before) = ((2 + 2 * ties.live).saturating_sub(walk.prompt_dials), now);
        if ties.live == 0 && failures >= FAILURES_OF_A_LOST_OPERATOR && !self.is_eager(now) {
            let longest = Time::from_secs(if self.ends.is_empty() { 8 } else { 20 });
            not_before = ties.dialled_at + backoff(Time::from_millis(100), failures / 2, longest);
            room = room.min(1);
        }
        let mut pause = if walk.prompt_dials > 0 { PROMPT_DIAL } else { IDLE_PAUSE };
        for (retry_at, slot) in walk.untried.into_iter().map(|slot| (now, slot)).chain(walk.failed).take(room) {
            let at = retry_at.max(not_before);
            if at > now {
                return pause.min(at - now);
            }
            self.dial_slot(now, links, slot);
            pause = PROMPT_DIAL;
        }
        pause
    }

    fn dial_demanded(&mut self, now: Time, links: &mut Links) -> Time {
        self.demanded.retain(|_, (_, until)| now < *until);
        self.requested.retain(|_, (_, until)| now < *until);
        let slots: std::collections::BTreeSet<Slot> =
            self.demanded.values().flat_map(|(slots, _)| slots.clone()).collect();
        let mut walk = Walk::default();
        for slot in slots {
            self.want(now, slot, &mut walk);
        }
        let due = walk.failed.iter().filter(|(at, _)| *at <= now).map(|(_, slot)| *slot);
        for slot in walk.untried.iter().copied().chain(due) {
            self.dial_slot(now, links, slot);
        }
        if walk.failed.is_empty() { IDLE_PAUSE } else { PROMPT_DIAL }
    }

    fn dial_slot(&mut self, now: Time, links: &mut Links, slot: Slot) {
        let Some(address) = links.roster().relay(slot).map(|relay| relay.address.clone()) else { return };
        let link = links.dial(now, &address);
        let failures = self.ties.get(&slot).map_or(0, |tie| tie.failures);
        let state = State::Dialling(link);
        let tie = Tie { state, since: now, wanted_at: now, heard_at: now, pinged_at: None, round_trip: None, failures };
        self.ties.insert(slot, tie);
        self.slot_on.insert(link, slot);
        self.operators.entry(slot.operator).and_modify(|operator| operator.dialled_at = now);
    }

    /// An office whose roster is so old that few relays in it answer fetches a new one from an operator's lasting address.
    fn dial_seed(&mut self, now: Time, links: &mut Links) -> Time {
        if now >= self.next_seed {
            self.next_seed = now + SEED_INTERVAL * if self.ends.is_empty() { 1 } else { 6 };
            self.seed_link.take().into_iter().for_each(|link| links.close(link));
            let has_tried = self.ties.values().any(|tie| is_failing(now, tie));
            let seeds = links.roster().seeds().filter(|_| (self.ends.is_empty() || self.is_eager(now)) && has_tried);
            if let Some(seed) = self.rng.choice(seeds.map(str::to_owned).collect::<Vec<_>>()) {
                self.seed_link = Some(links.dial(now, &seed));
            }
        }
        if self.ends.is_empty() { SEED_INTERVAL } else { IDLE_PAUSE }
    }

    fn close_unwanted(&mut self, now: Time, links: &mut Links) {
        let mut spare = Vec::new();
        for (slot, tie) in &self.ties {
            let Some(link) = tie.link() else { continue };
            if now >= tie.wanted_at + SPARE_LINK_LIFE {
                spare.push((*slot, link));
            } else if tie.state != State::Live(link) && now >= tie.since + SILENCE_BEFORE_REDIAL {
                links.close(link);
            }
        }
        for (slot, link) in spare {
            // Forgotten first, so that it is not taken for a dead relay.
            self.ties.remove(&slot);
            self.slot_on.remove(&link);
            links.close(link);
            self.outdated = true;
        }
    }
}

fn is_failing(now: Time, tie: &Tie) -> bool {
    tie.failures > 0 || matches!(tie.state, State::Dialling(_)) && now >= tie.since + PROMPT_DIAL
}
