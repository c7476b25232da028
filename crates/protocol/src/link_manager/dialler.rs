//! Opens the links that an office wants, walking past dead slots.

mod revival;
mod seeds;
mod spares;

use super::budget::{Budget, Purpose};
use super::detector::FailureDetector;
use super::fleet::{Fleet, quota};
use super::lateness::Lateness;
use super::readiness::Shortfall;
use super::table::{LinkTable, SlotLink, State};
use crate::links::{Links, jitter};
use crate::pacer::{Pacer, time_to_send};
use crate::tuning::LinkTuning;
use crate::{LinkId, Time};
use revival::Revival;
use seeds::Seeds;
use spares::Spares;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

/// TCP's, TLS's and the greeting's.
const FRAMES_OF_A_DIAL: usize = 4;

#[derive(Default)]
struct Operator {
    /// Its slots, in the order that the office links to them.
    ranked: Vec<u16>,
    /// When a doubtful slot was last dialled, and when a lost one last came back.
    scouted_at: Time,
    reopened_at: Time,
    /// When the last dial began that brought a lost one back.
    answered_dial_at: Time,
}

/// What a round of dialling works on.
pub(super) struct Surroundings<'a> {
    pub table: &'a mut LinkTable,
    pub links: &'a mut Links,
    pub detector: &'a mut FailureDetector,
    pub uplink: &'a Pacer,
    pub has_settled: bool,
}

/// What a round leaves to its caller.
#[derive(Default)]
pub(super) struct Outcome {
    pub shortfall: Shortfall,
    /// Silent links to ping.
    pub pings: Vec<Slot>,
    /// Of handshakes that were begun on a busy uplink.
    pub bytes: usize,
}

/// One pass over all the links that the office wants.
struct Round<'a> {
    now: Time,
    table: &'a mut LinkTable,
    is_eager: bool,
    /// So few links are missing that they are made one by one.
    is_leisurely: bool,
    /// How long a dial may take, and a relay that was live may be gone, before another slot stands in.
    patience: Time,
    grace: Time,
    longest_silence: Time,
    longest_retry: Time,
    /// Dials that wait for room on the uplink. The lowest numbers go first.
    queue: Vec<(usize, Slot)>,
    /// Until the next round.
    pause: Time,
}

/// Wanted slots, sorted by what they need.
#[derive(Default)]
struct Walk {
    untried: Vec<Slot>,
    /// With when each may be tried again.
    failed: Vec<(Time, Slot)>,
    silent: Vec<Slot>,
    /// Its operator's, as the walk begins.
    reopened_at: Time,
    /// Dials that began before this met an outage that is over, and TCP will be slow to try them again.
    overtaken_before: Time,
    prompt_dials: usize,
    slow_dials: usize,
    /// Those that are known to be dead, and when the last of them was lost.
    lost: usize,
    last_loss: Time,
}

impl Round<'_> {
    fn come_back_within(&mut self, pause: Time) {
        self.pause = self.pause.min(pause);
    }

    /// Marks the slot as wanted, and says whether it can be counted on.
    fn want(&mut self, slot: Slot, walk: &mut Walk, tuning: &LinkTuning) -> bool {
        self.table.want(self.now, slot);
        let Some(entry) = self.table.get(slot) else {
            walk.untried.push(slot);
            return true;
        };
        match entry.state {
            State::Down => walk.failed.push((entry.retry_at(self.longest_retry, walk.reopened_at, tuning), slot)),
            State::Dialling(_) | State::Redialling(_) if entry.since < walk.overtaken_before => {
                walk.failed.push((self.now, slot))
            }
            State::Dialling(_) | State::Redialling(_) => match self.now - entry.since {
                waited if waited < self.patience => walk.prompt_dials += 1,
                // The handshake was done, but the first pong never came.
                waited if waited >= self.longest_silence => walk.silent.push(slot),
                _ => {
                    walk.slow_dials += 1;
                    self.table.note_slow_dial(self.now, slot);
                }
            },
            State::Silent(_) => walk.silent.push(slot),
            State::Live(_) | State::Retired(_) | State::Late(_) => {}
        }
        let Some(entry) = self.table.get(slot) else { return true };
        if let Some(lost_at) = entry.lost_at {
            (walk.lost, walk.last_loss) = (walk.lost + 1, walk.last_loss.max(lost_at));
            // Its stand-in is due when the grace ends.
            self.pause = self.pause.min((lost_at + self.grace).checked_sub(self.now).unwrap_or(Time::MAX));
        }
        !entry.is_failing(self.now, self.grace)
    }
}

pub(super) struct Dialler {
    tuning: LinkTuning,
    /// How many standing links to keep. `None` links to every slot.
    wanted_links: Option<u16>,
    declared_kbit_s: Option<u32>,
    few_links: usize,
    operators: BTreeMap<OperatorId, Operator>,
    spares: Spares,
    revival: Revival,
    seeds: Seeds,
    dial_times: Lateness,
    /// When each link that has lately come back did.
    returned: BTreeMap<Slot, Time>,
    /// Its own, so that offices do not all look for stand-ins at the same time.
    grace: Time,
    eager_until: Time,
    /// In the last round it had few links, or mail with no plan.
    is_eager: bool,
    /// The office has nearly all its links, and no mail waits for the rest.
    is_calm: bool,
    /// It has lost more links than two operators have, so its plans cost more than stand-ins would.
    misses_many: bool,
    /// It has had every link that it could get, since it last lacked many.
    has_been_whole: bool,
    next_leisurely_dial: Time,
    /// Until then more shares are likely to follow the last.
    mail_until: Time,
    next_turn_to_scout: Time,
    /// When one link's return may next have all lost slots tried, which a jammer could otherwise keep doing.
    next_try_of_all: Time,
    /// A loss has brought the next round forward already.
    is_prompted: bool,
    next_round: Time,
    rng: fastrand::Rng,
}

impl Dialler {
    pub fn new(wanted_links: Option<u16>, declared_kbit_s: Option<u32>, tuning: LinkTuning, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            wanted_links,
            declared_kbit_s,
            few_links: 0,
            operators: BTreeMap::new(),
            spares: Spares::default(),
            revival: Revival::default(),
            seeds: Seeds::default(),
            dial_times: Lateness::default(),
            returned: BTreeMap::new(),
            grace: jitter(&mut rng, tuning.grace),
            eager_until: Time::ZERO,
            is_eager: false,
            is_calm: false,
            misses_many: false,
            has_been_whole: false,
            next_leisurely_dial: Time::ZERO,
            mail_until: Time::ZERO,
            next_turn_to_scout: Time::ZERO,
            next_try_of_all: Time::ZERO,
            is_prompted: false,
            next_round: Time::ZERO,
            tuning,
            rng,
        }
    }

    pub fn wanted_links(&self) -> Option<u16> {
        self.wanted_links
    }

    pub fn is_calm(&self) -> bool {
        self.is_calm
    }

    /// A message has lately found no plan.
    pub fn is_starving(&self, now: Time) -> bool {
        now < self.eager_until
    }

    pub fn due(&self) -> Time {
        self.next_round
    }

    /// `changed` are the slots that have a new holder, or none.
    pub fn follow_roster(&mut self, now: Time, fleet: &Fleet, office: OfficeId, site: u16, changed: &[Slot]) {
        let mut before = std::mem::take(&mut self.operators);
        for (id, ranked) in fleet.ranked(office, site) {
            self.operators.insert(id, Operator { ranked, ..before.remove(&id).unwrap_or_default() });
        }
        for slot in changed {
            self.operators.entry(slot.operator).and_modify(|operator| operator.scouted_at = Time::ZERO);
        }
        self.dial_soon(now);
    }

    /// A calm office waits for a random moment, or every office of a site would turn to the same relay at once.
    pub fn dial_soon(&mut self, now: Time) {
        if !std::mem::replace(&mut self.is_prompted, true) {
            let spread = if self.is_calm { self.tuning.calm_pause * 2 } else { Time::ZERO };
            let wait = spread.mul_f32(self.rng.f32());
            self.dial_by(now + wait);
        }
    }

    pub fn dial_by(&mut self, time: Time) {
        self.next_round = self.next_round.min(time);
    }

    pub fn on_shares_sent(&mut self, left_by: Time) {
        self.mail_until = left_by + self.tuning.dial_ahead * 2;
    }

    /// Messages are waiting for more relays.
    pub fn be_eager(&mut self, now: Time) {
        if now >= self.eager_until {
            self.dial_by(now);
        }
        (self.eager_until, self.is_calm) = (now + self.tuning.need_life, false);
    }

    /// The table's list of live links is new. `had` is how many it had before.
    pub fn on_refresh(&mut self, now: Time, had: usize, table: &LinkTable) {
        if table.ends().is_empty() {
            self.eager_until = now;
        }
        if table.ends().len() < had / 2 || table.ends().len() < had.min(self.few_links) {
            self.dial_by(now);
        }
    }

    /// Asks for links beyond the standing ones, in place of those last asked for on behalf of `peer`.
    pub fn demand(&mut self, now: Time, peer: OfficeId, slots: Vec<Slot>, is_peers_word: bool) {
        if self.spares.demand(now, peer, slots, is_peers_word, self.tuning.retry.longest * 2) {
            self.revival.note_need(now + self.tuning.need_life);
            self.dial_by(now + self.tuning.shortest_pause);
        }
    }

    pub fn is_seed(&self, link: LinkId) -> bool {
        self.seeds.is_on(link)
    }

    /// A relay that was lost has proved its key. If links are badly needed, all others are worth a try.
    pub fn on_lost_relay_reached(&mut self, now: Time) {
        if self.is_eager && now >= self.next_try_of_all {
            self.next_try_of_all = now + self.tuning.memory;
            self.operators.values_mut().for_each(|operator| operator.reopened_at = now);
            self.dial_by(now);
        }
    }

    /// Call before the table makes the link live.
    pub fn on_live(&mut self, now: Time, slot: Slot, entry: &SlotLink, was_offline: bool) {
        // One that waited for a cut to heal says nothing of how long the next will take.
        if matches!(entry.state, State::Dialling(_)) && (entry.lost_at.is_none() || !entry.was_live) {
            self.dial_times.note(now, slot, now - entry.since, self.tuning.memory);
        }
        self.revival.on_live(now, slot, entry, was_offline);
        if let Some(operator) = self.operators.get_mut(&slot.operator).filter(|_| entry.lost_at.is_some()) {
            operator.reopened_at = now;
            if matches!(entry.state, State::Dialling(_) | State::Redialling(_)) {
                operator.answered_dial_at = operator.answered_dial_at.max(entry.since);
            }
        }
        self.returned.extend(entry.was_live.then_some((slot, now)));
        let tuning = &self.tuning;
        self.dial_by(now + if self.is_calm { tuning.calm_pause } else { tuning.shortest_pause / 4 });
    }

    pub fn dial(&mut self, now: Time, around: Surroundings) -> Outcome {
        let Surroundings { table, links, detector, uplink, has_settled } = around;
        let (jammers, tuning, memory) = (links.jammers(), self.tuning, self.tuning.memory);
        self.few_links = tuning.few_links(links.roster().rules().policy);
        let slots: usize = self.operators.values().map(|operator| operator.ranked.len()).sum();
        let live = table.ends().len();
        let is_eager = (has_settled && live < self.few_links.min(slots) || now < self.eager_until) && live > 0;
        self.returned.retain(|_, at| now < *at + memory / 2);
        let mut outcome = Outcome::default();
        outcome.shortfall.is_ending = self.returned.len() > jammers;
        let is_shun_over =
            |_, entry: &SlotLink| entry.shunned_until.is_some_and(|until| now >= until || !entry.is_live());
        table.slots_where(is_shun_over).into_iter().for_each(|slot| table.dial(now, slot, links, &mut self.rng));
        let mut round = Round {
            now,
            table,
            is_eager,
            is_leisurely: false,
            patience: tuning.timeout.max(self.dial_times.shared(now, jammers) * 2),
            grace: match () {
                _ if outcome.shortfall.is_ending => self.grace,
                _ if is_eager => Time::ZERO,
                _ if self.misses_many => tuning.lasting_outage(),
                _ => self.grace,
            },
            longest_silence: tuning.grace,
            longest_retry: if is_eager { tuning.stuck_pause * 2 } else { Time::MAX },
            queue: Vec::new(),
            pause: tuning.retry.longest / 3,
        };

        let (silent, under_way) = self.walk_operators(&mut round, &mut outcome.shortfall);
        let is_short = outcome.shortfall.missed * 2 > live;
        let is_needed = !has_settled || is_eager || is_short;
        // Every office regains an operator or two, or looks for stand-ins, at the same time. Plans are hardly worse meanwhile.
        let Shortfall { dialling, missed, .. } = outcome.shortfall;
        let wanted = self.wanted_links.map_or(slots, |wanted| slots.min(wanted.into()));
        let lacking = wanted.saturating_sub(live);
        self.misses_many = missed.saturating_sub(jammers) * self.operators.len() > wanted * 2;
        let lacks_few = !is_needed && lacking.max(dialling) * self.operators.len() <= live * 2;
        let is_whole = dialling == 0 && round.queue.is_empty() && missed <= jammers;
        self.has_been_whole = lacks_few && (self.has_been_whole || is_whole);
        round.is_leisurely = self.has_been_whole;
        outcome.pings = self.revival.revive(&mut round, silent, is_needed, detector, jammers, &tuning, &mut self.rng);
        self.spares.dial_demanded(&mut round, &self.tuning);
        // An office that is starting, or cannot send, has no other use for the network.
        let mut budget = Some(&mut detector.budget).filter(|_| has_settled && live >= self.few_links.min(slots));
        let wanted_pings = outcome.pings.len();
        outcome
            .pings
            .retain(|_| budget.as_mut().is_none_or(|budget| budget.take_if_strained(now, Purpose::Rerouting, 1)));
        round.come_back_within(if outcome.pings.len() < wanted_pings { tuning.dial_ahead } else { Time::MAX });
        outcome.bytes = self.dial_queued(&mut round, under_way, (uplink, budget), links);
        self.seeds.dial(&mut round, links, &tuning, &mut self.rng);
        let reopened_at = |operator| self.operators.get(&operator).map_or(Time::ZERO, |it: &Operator| it.reopened_at);
        spares::shed(&mut round, links, reopened_at, &self.tuning);

        (self.is_calm, self.is_eager, self.is_prompted) = (!is_needed, is_eager, false);
        let pause = round.pause.max(if self.is_calm { tuning.calm_pause } else { tuning.shortest_pause });
        self.next_round = now + jitter(&mut self.rng, pause);
        outcome
    }

    /// Returns the silent links, and how many dials are under way.
    fn walk_operators(&mut self, round: &mut Round, shortfall: &mut Shortfall) -> (Vec<Slot>, usize) {
        let quota = quota(self.wanted_links, &self.usable_counts(round));
        let (mut silent, mut under_way) = (Vec::new(), 0);
        for operator in self.operators.keys().copied().collect::<Vec<_>>() {
            let (mut walk, mut counted, links) = (Walk::default(), 0, round.table.operator(operator));
            if !self.is_calm {
                let Operator { reopened_at, answered_dial_at, .. } = self.operators[&operator];
                (walk.reopened_at, walk.overtaken_before) =
                    (reopened_at, answered_dial_at.saturating_sub(self.tuning.probe_wait()));
            }
            for &index in &self.operators[&operator].ranked {
                if counted >= quota {
                    break;
                }
                counted += usize::from(round.want(Slot { operator, index }, &mut walk, &self.tuning));
            }
            if links.live > 0 {
                under_way += walk.prompt_dials;
                shortfall.dialling += walk.prompt_dials + walk.untried.len();
            }
            shortfall.missed += if links.was_live { walk.lost } else { 0 };
            silent.append(&mut walk.silent);
            self.dial_operator(round, operator, walk);
        }
        shortfall.silent = silent.len();
        (silent, under_way)
    }

    fn usable_counts(&self, round: &Round) -> Vec<usize> {
        let mut failing = BTreeMap::new();
        for (slot, _) in round.table.iter().filter(|(_, entry)| entry.is_failing(round.now, round.grace)) {
            *failing.entry(slot.operator).or_default() += 1;
        }
        let count = |(id, operator): (&OperatorId, &Operator)| match failing.get(id).copied().unwrap_or(0) {
            failing if round.table.operator(*id).live == 0 && failing >= self.tuning.failures_of_lost_operator() => 0,
            failing => operator.ranked.len().saturating_sub(failing),
        };
        self.operators.iter().map(count).collect()
    }

    /// An operator's doubtful slots are tried one at a time, by a scout. When one comes back, the others follow.
    fn dial_operator(&mut self, round: &mut Round, id: OperatorId, mut walk: Walk) {
        let (now, tuning, links) = (round.now, self.tuning, round.table.operator(id));
        let is_lost = links.live == 0 && walk.lost >= tuning.failures_of_lost_operator();
        let tries_new_slots = !is_lost || !links.was_live && round.is_eager;
        let mut room = (self.first_dials() + 2 * links.live).saturating_sub(walk.prompt_dials + walk.slow_dials);
        let Operator { scouted_at, reopened_at, .. } = self.operators[&id];
        let pause = self.scouting_pause(round, id, &walk);
        // Spread out, the same scouts find the end of an outage sooner.
        let takes_turns = round.is_eager && links.was_live && pause >= tuning.stuck_pause;
        let mut scout_at = (scouted_at + pause).max(if takes_turns { self.next_turn_to_scout } else { Time::ZERO });
        walk.failed.sort_unstable();
        for (retry_at, slot) in walk.untried.into_iter().map(|slot| (now, slot)).chain(walk.failed) {
            let may_answer = |entry: &SlotLink| entry.has_just_ended() && !is_lost || reopened_at > entry.since;
            let is_promising = round.table.get(slot).map_or(tries_new_slots, may_answer);
            let is_scout = !is_promising || room == 0;
            let at = if is_scout { retry_at.max(scout_at) } else { retry_at };
            if at > now {
                round.come_back_within(at - now);
            } else if !is_promising || room > 0 || walk.prompt_dials == 0 {
                if is_scout {
                    scout_at = now + tuning.retry.shortest;
                    if takes_turns {
                        self.next_turn_to_scout = now + pause * 3 / 4 / self.operators.len() as u32;
                    }
                    self.operators.entry(id).and_modify(|operator| operator.scouted_at = now);
                }
                round.queue.push((if is_scout { 0 } else { links.live + walk.prompt_dials }, slot));
                (room, walk.prompt_dials) = (room.saturating_sub(1), walk.prompt_dials + 1);
            }
        }
        if walk.prompt_dials > 0 {
            round.come_back_within(tuning.timeout);
        }
    }

    /// For one operator. All operators' first dials together take a second of a declared uplink.
    fn first_dials(&self) -> usize {
        let ([fewest, most], bytes) = (self.tuning.first_dials, self.tuning.rates.handshake_bytes);
        (self.declared_kbit_s.unwrap_or(0) as usize * 125 / bytes / self.operators.len().max(1)).clamp(fewest, most)
    }

    fn scouting_pause(&self, round: &Round, id: OperatorId, walk: &Walk) -> Time {
        let (tuning, links) = (&self.tuning, round.table.operator(id));
        let (backoff, since) = match links.live {
            0 if round.table.ends().is_empty() => (tuning.retry.at_most(tuning.memory), links.changed_at),
            0 if links.was_live => (tuning.retry.at_most(tuning.notice()), links.changed_at),
            // It has never answered, and is probably blocked here.
            0 => (tuning.retry.doubling().at_most(tuning.notice()), links.changed_at),
            _ => (tuning.retry, walk.last_loss),
        };
        let backoff = if round.is_eager { backoff.at_most(tuning.stuck_pause) } else { backoff };
        backoff.pause_after(self.operators[&id].scouted_at.saturating_sub(since))
    }

    /// Keeps the handshakes under way to what the uplink can carry soon, so that mail need not wait behind them.
    /// Returns the bytes that mail has to make room for.
    fn dial_queued(
        &mut self,
        round: &mut Round,
        under_way: usize,
        (uplink, mut budget): (&Pacer, Option<&mut Budget>),
        links: &mut Links,
    ) -> usize {
        let (now, tuning, bytes) = (round.now, &self.tuning, self.tuning.rates.handshake_bytes);
        let first = self.first_dials() * self.operators.len();
        // A dial takes three round trips.
        let path = Time::from_millis(round.table.site_delays().values().min().map_or(0, |delay| u64::from(*delay) * 6));
        let carried = |kbit_s| (tuning.dial_ahead + path).div_duration_f32(time_to_send(bytes, kbit_s)) as usize;
        let window = uplink.kbit_s().map_or(first * 3 / 2, carried).max(first);
        let is_busy = uplink.free_at() > now;
        // While shares wait, dials get a quarter of the uplink.
        let room = (if is_busy { window.div_ceil(4) } else { window }).saturating_sub(under_way);
        let room = match round.is_leisurely {
            false => room,
            true if now < self.next_leisurely_dial || round.queue.is_empty() => 0,
            true => {
                self.next_leisurely_dial = now + jitter(&mut self.rng, tuning.ping_interval);
                round.table.ends().len().div_ceil(self.few_links * 5)
            }
        };
        round.queue.sort_by_key(|(place, _)| *place);
        let room = room.max(round.queue.partition_point(|(place, _)| *place == 0));
        if round.queue.len() > room {
            round.come_back_within(tuning.dial_ahead.max(self.next_leisurely_dial.saturating_sub(now)));
        }
        let mut dialled = 0;
        for (place, slot) in std::mem::take(&mut round.queue).into_iter().take(room) {
            // A scout always goes, since it finds the end of an outage.
            if budget.as_mut().is_some_and(|it| !it.take_if_strained(now, Purpose::Rerouting, FRAMES_OF_A_DIAL))
                && place > 0
            {
                round.come_back_within(tuning.dial_ahead);
                break;
            }
            if round.table.get(slot).is_none_or(|entry| entry.since < now || entry.state == State::Down) {
                round.table.dial(now, slot, links, &mut self.rng);
                dialled += 1;
            }
        }
        // Shares that a grant paces leave gaps. Dials that overran those would build a queue that never drains.
        if is_busy || now < self.mail_until { dialled * bytes } else { 0 }
    }
}
