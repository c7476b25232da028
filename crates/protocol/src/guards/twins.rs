//! Makes sure that only one running copy of an office serves.
//!
//! A copy stands down only on its twin's signature over a fresh nonce. A relay's word can shorten the wait for one,
//! and never stands in for it. If two copies come to serve, the one that has served longer goes on.

mod hearing;
mod inquiry;
mod news;

use crate::links::{Links, RateLimit};
use crate::order::Past;
use crate::wire::{Assignment, Frame, StartRank};
use crate::{Incarnation, LinkId, Time, Warning};
use hearing::Hearing;
use inquiry::Inquiry;
use news::News;
use splitmesh_flow::Slot;
use splitmesh_roster::{Identity, Presence, SignedPresence};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

enum Role {
    Asking(Inquiry),
    /// `since_ms` is `from` in network time. It is fixed once known, so that both copies compare the same numbers.
    Serving {
        from: Time,
        since_ms: Option<u64>,
    },
    StandingDown {
        until: Time,
        ask_at: Time,
    },
}

pub(super) struct Twins {
    identity: Identity,
    incarnation: u64,
    /// Its own even among members, and so the source of its nonces.
    seed: u64,
    assignment: Option<Assignment>,
    pub start: Option<StartRank>,
    pub past: Past,
    /// Until then no relay may remember the start, or the next one would seem to have missed it.
    is_start_stored: bool,
    /// The relays that have seen another start serve, which was no earlier.
    pub saw_missed_start: BTreeSet<Slot>,
    /// The relays whose word shows that the store lacks nothing.
    pub saw_own_start: BTreeSet<Slot>,
    /// Those that at least remember it.
    pub saw_known_start: BTreeSet<Slot>,
    pub news: News,
    pub hearing: Option<Hearing>,
    role: Role,
    /// It has stood down, and not served since.
    has_yielded: bool,
    /// With when each link came up.
    relays: BTreeMap<LinkId, (Slot, RateLimit, Time)>,
    /// With when each was drawn, oldest first.
    nonces: VecDeque<(u64, Time)>,
    heard_at: Time,
    /// Until when a junior twin is known to be alive.
    junior_until: Time,
}

impl Twins {
    /// `seed` must differ at every start.
    pub fn new(identity: &Identity, seed: u64) -> Self {
        Self {
            identity: identity.clone(),
            incarnation: secret_number(identity, seed, Time::MAX),
            seed,
            assignment: None,
            start: None,
            past: Past::default(),
            is_start_stored: false,
            saw_missed_start: BTreeSet::new(),
            saw_own_start: BTreeSet::new(),
            saw_known_start: BTreeSet::new(),
            news: News::default(),
            hearing: None,
            role: Role::Asking(Inquiry::default()),
            has_yielded: false,
            relays: BTreeMap::new(),
            nonces: VecDeque::new(),
            heard_at: Time::ZERO,
            junior_until: Time::ZERO,
        }
    }

    pub(super) fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Members share an incarnation, so they are not each other's twins.
    pub fn set_assignment(&mut self, now: Time, links: &mut Links, incarnation: Incarnation, assignment: Assignment) {
        self.incarnation = secret_number(&self.identity, incarnation.0, Time::MAX);
        let was_idle = self.is_idle_member();
        if self.assignment.replace(assignment).is_none_or(|old| old.shards != assignment.shards) {
            for link in self.relays.keys().copied().collect::<Vec<_>>() {
                self.greet(now, links, link, was_idle);
            }
        }
    }

    /// One that holds no conversation is nobody's rival. It may be of an incarnation that the other members have left behind.
    fn is_idle_member(&self) -> bool {
        self.serves() && self.assignment.is_some_and(|assignment| assignment.shards == 0)
    }

    pub fn on_start_stored(&mut self, now: Time, links: &mut Links) {
        if !std::mem::replace(&mut self.is_start_stored, true) && self.serves() {
            for link in self.relays.keys().copied().collect::<Vec<_>>() {
                self.greet(now, links, link, false);
            }
        }
    }

    /// A snapshot of this very run differs from a crash only in what it lacks. The relays that linked first are told,
    /// since the next start hears those before it serves. Returns when to be called again.
    fn tell_of_deliveries(&mut self, now: Time, links: &mut Links) -> Time {
        loop {
            let first = |is_for_all| {
                let mut all: Vec<_> = self.relays.iter().map(|(link, (.., up_at))| (*up_at, *link)).collect();
                all.sort_unstable();
                let told = if is_for_all { all.len() } else { relays_told(links) };
                all.into_iter().take(told).map(|(_, link)| link).collect()
            };
            match self.news.next(now, links.tuning().deliveries_pause, first) {
                Ok(link) => links.send_upkeep(link, &self.hello(None, self.news.may_wait(now))),
                Err(at) => return at,
            }
        }
    }

    /// Until the honest relays that have had the news outnumber the jammers: those to ping, and when to be called again.
    pub fn seek_hearing(&mut self, now: Time, links: &mut Links, pause: Time) -> Option<(Vec<Slot>, Time)> {
        let needed = self.relays.len().min(2 * links.jammers() + 1).max(1);
        let mut hearing = self.hearing.take().filter(|hearing| hearing.answered.len() < needed)?;
        if now >= hearing.tell_more_at {
            hearing.tell_more_at = now + pause;
            let untold = self.relays.iter().filter(|(_, (slot, ..))| !hearing.told.contains_key(slot));
            let untold: BTreeSet<_> = untold.map(|(link, (slot, _, up_at))| (*up_at, *link, *slot)).collect();
            for (_, link, slot) in untold.into_iter().take(needed + links.jammers()) {
                self.greet(now, links, link, false);
                hearing.told.insert(slot, now);
            }
        }
        let hearing = self.hearing.insert(hearing);
        let silent = hearing.told.keys().filter(|slot| !hearing.answered.contains(slot));
        Some((silent.copied().collect(), hearing.tell_more_at))
    }

    pub fn serves(&self) -> bool {
        matches!(self.role, Role::Serving { .. })
    }

    /// Too few relays have yet said that they saw no start which the store lacks.
    pub fn lacks_witnesses(&self, links: &Links) -> bool {
        !self.past.is_empty() && self.saw_own_start.len() <= links.jammers()
    }

    pub fn is_forgotten(&self, links: &Links) -> bool {
        !self.past.is_empty() && self.saw_known_start.len() <= links.jammers()
    }

    pub fn is_standing_down(&self) -> bool {
        self.has_yielded
    }

    pub fn on_up(&mut self, now: Time, links: &mut Links, link: LinkId, slot: Slot) {
        self.relays.insert(link, (slot, RateLimit::default(), now));
        let asks = match &mut self.role {
            Role::Asking(inquiry) => inquiry.ask(now, links, slot),
            Role::Serving { .. } => true,
            Role::StandingDown { .. } => false,
        };
        self.greet(now, links, link, asks);
    }

    pub fn on_down(&mut self, link: LinkId) {
        self.relays.remove(&link);
    }

    fn greet(&mut self, now: Time, links: &mut Links, link: LinkId, asks: bool) {
        let nonce = (asks && !self.is_idle_member()).then(|| self.nonce(now, links));
        links.send_upkeep(link, &self.hello(nonce, Time::ZERO));
    }

    fn hello(&self, nonce: Option<u64>, may_wait: Time) -> Frame<'static> {
        let (incarnation, serves, assignment) = (self.incarnation, self.serves(), self.assignment);
        let start = self.start.filter(|_| !serves || self.is_start_stored);
        let may_wait_ms = Some(may_wait.as_millis().try_into().unwrap_or(u16::MAX)).filter(|ms| *ms > 0);
        Frame::Hello { incarnation, serves, nonce, assignment, start, may_wait_ms }
    }

    fn greet_all(&mut self, now: Time, links: &mut Links) {
        for link in self.relays.keys().copied().collect::<Vec<_>>() {
            self.greet(now, links, link, self.serves());
        }
    }

    fn nonce(&mut self, now: Time, links: &Links) -> u64 {
        let tuning = links.tuning();
        self.nonces.retain(|(_, drawn_at)| now < *drawn_at + tuning.proof_life);
        if let Some(&(nonce, _)) = self.nonces.back().filter(|(_, drawn_at)| now < *drawn_at + tuning.upkeep_pause / 2)
        {
            return nonce;
        }
        let nonce = secret_number(&self.identity, self.seed, now);
        self.nonces.push_back((nonce, now));
        nonce
    }

    /// Call for every pong, and before [`Self::on_twin_frame`].
    pub fn on_heard(&mut self, now: Time, links: &Links, network_time: impl FnOnce() -> Option<Duration>) {
        let silence = now - std::mem::replace(&mut self.heard_at, now);
        let Role::Serving { from, since_ms } = &mut self.role else { return };
        if silence > links.tuning().longest_blocked() {
            (*from, *since_ms) = (now, None);
        }
        if since_ms.is_none() {
            *since_ms = network_time().map(|time| time.saturating_sub(now - *from).as_millis() as u64);
        }
    }

    fn serving_since(&self) -> Option<u64> {
        if let Role::Serving { since_ms, .. } = self.role { since_ms.or(Some(u64::MAX)) } else { None }
    }

    pub fn on_vacancy(&mut self, now: Time, slot: Slot, after: Time) {
        if let Role::Asking(inquiry) = &mut self.role {
            inquiry.on_vacancy(now, slot, after);
        }
    }

    /// A question is answered with a proof and a question in return, and that with a proof alone.
    pub fn on_twin_frame(
        &mut self,
        now: Time,
        links: &mut Links,
        link: LinkId,
        nonce: Option<u64>,
        proof: Option<&SignedPresence>,
    ) {
        if self.is_idle_member()
            || !self.relays.get_mut(&link).is_some_and(|(_, limit, _)| limit.take(now, links.tuning().rare_frames))
        {
            return;
        }
        let network = links.roster().network();
        let twin = proof.and_then(|proof| proof.verify(network, self.identity.public()));
        let has_rival = twin.is_some_and(|twin| self.judge(now, links, twin));
        if let Some(nonce) = nonce {
            let presence = Presence { nonce, incarnation: self.incarnation, serving_since: self.serving_since() };
            let answer = Some(Box::new(SignedPresence::new(&self.identity, network, presence)));
            let nonce = proof.is_none().then(|| self.nonce(now, links));
            links.send_upkeep(link, &Frame::Twin { nonce, proof: answer });
        } else if has_rival {
            // Its own question has gone stale, and this prompts another.
            self.greet(now, links, link, true);
        }
    }

    /// Returns whether the twin serves, though it is the junior.
    fn judge(&mut self, now: Time, links: &mut Links, twin: Presence) -> bool {
        let tuning = links.tuning();
        let (drawn, ask_at) = (self.nonces.iter().find(|(nonce, _)| *nonce == twin.nonce), now + tuning.upkeep_pause);
        let alive_until = drawn.map_or(Time::ZERO, |(_, drawn_at)| *drawn_at + tuning.proof_life);
        // A relay can hand this office its own question, and then its own answer.
        if alive_until <= now || twin.incarnation == self.incarnation {
            return false;
        }
        let own = self.serving_since().map(|since| (since, self.incarnation));
        if twin.serving_since.is_some_and(|since| own.is_none_or(|own| (since, twin.incarnation) < own)) {
            self.stand_down(now, links, alive_until, ask_at);
            return false;
        }
        if self.serves() {
            if now >= self.junior_until {
                links.warn(Warning::TwinStarted);
            }
            self.junior_until = self.junior_until.max(alive_until);
        }
        twin.serving_since.is_some()
    }

    fn stand_down(&mut self, now: Time, links: &mut Links, alive_until: Time, ask_at: Time) {
        if let Role::StandingDown { until, .. } = &mut self.role {
            *until = alive_until.max(*until);
            return;
        }
        if !std::mem::replace(&mut self.has_yielded, true) {
            links.warn(Warning::StandingDown);
        }
        let has_served = self.serves();
        self.role = Role::StandingDown { until: alive_until, ask_at };
        if has_served {
            links.drop_queued();
            self.greet_all(now, links);
        }
    }

    /// `has_linked` says that the office has most of the links that it will get. Returns when to be called again.
    pub fn advance(&mut self, now: Time, links: &mut Links, rng: &mut fastrand::Rng, has_linked: bool) -> Time {
        let awaits_witnesses = self.past.ended_cleanly() && self.lacks_witnesses(links)
            || self.is_forgotten(links) && !self.saw_known_start.is_empty();
        match &mut self.role {
            Role::Serving { .. } => return self.tell_of_deliveries(now, links),
            Role::Asking(inquiry) => {
                let (ends_at, repeat_at) = (inquiry.ends_at(links, has_linked, awaits_witnesses), inquiry.repeat_at);
                if now >= ends_at {
                    self.serve(now, links);
                } else if now >= repeat_at {
                    inquiry.repeat_at = now + links.tuning().upkeep_pause;
                    self.ask_all(now, links);
                } else {
                    return ends_at.min(repeat_at);
                }
            }
            Role::StandingDown { until, .. } if now >= *until => {
                self.role = Role::Asking(Inquiry::default());
                self.ask_all(now, links);
            }
            Role::StandingDown { until, ask_at } if now < *ask_at => return *ask_at.min(until),
            Role::StandingDown { ask_at, .. } => {
                *ask_at = now + links.tuning().upkeep_pause;
                for link in rng.choose_multiple(self.relays.keys().copied(), links.jammers() + 1) {
                    self.greet(now, links, link, true);
                }
            }
        }
        now
    }

    fn ask_all(&mut self, now: Time, links: &mut Links) {
        for (link, (slot, ..)) in self.relays.clone() {
            let Role::Asking(inquiry) = &mut self.role else { return };
            let asks = inquiry.ask(now, links, slot);
            self.greet(now, links, link, asks);
        }
    }

    fn serve(&mut self, now: Time, links: &mut Links) {
        (self.role, self.heard_at) = (Role::Serving { from: now, since_ms: None }, now);
        if std::mem::take(&mut self.has_yielded) {
            links.warn(Warning::TakingOver);
        }
        self.greet_all(now, links);
    }
}

/// In each round of news.
pub(crate) fn relays_told(links: &Links) -> usize {
    4 * links.jammers() + 1
}

/// A relay that could foresee a nonce would have it signed early, and keep a copy down after its twin had gone.
fn secret_number(identity: &Identity, seed: u64, now: Time) -> u64 {
    let material = [&identity.seed()[..], &seed.to_le_bytes(), &now.as_nanos().to_le_bytes()].concat();
    let key = blake3::derive_key("splitmesh 2 twin nonce", &material);
    u64::from_le_bytes(std::array::from_fn(|at| key[at]))
}
