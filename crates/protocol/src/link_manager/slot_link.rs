//! What an office knows of one slot.

use super::rates::Probe;
use crate::links::RateLimit;
use crate::tuning::{DialTuning, LivenessTuning};
use crate::{LinkId, Time};
use splitmesh_roster::PublicKey;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// Until the relay's first pong shows that it has let us in.
    Dialling(LinkId),
    /// The same, in place of a link that fell silent.
    Redialling(LinkId),
    Live(LinkId),
    /// It is no longer wanted or reported, and stays open only for what is on its way.
    Retired(LinkId),
    /// A ping has gone unanswered. Any frame revives it.
    Silent(LinkId),
    Down,
}

/// A link has one at a time.
#[derive(Clone, Copy)]
pub(super) struct Ping {
    pub sent_at: Time,
    /// Its place in the order of the office's pings.
    pub rank: u64,
    /// The bytes that the uplink had been given.
    pub sent: u64,
    /// If it measures the access link.
    pub probe: Option<Probe>,
    pub doubt: Doubt,
}

/// What it means that a pong has not come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    /// Nothing: it only measures, and may be behind a share that TCP is sending again.
    None,
    /// Since then, it may mean a dead relay or a full access link.
    Raised(Time),
    /// Later pings have been answered, by more relays than there are jammers, and the slowest was held up by `lag`.
    Overtaken { raised_at: Time, lag: Time },
}

pub(super) struct SlotLink {
    pub holder: PublicKey,
    pub state: State,
    pub since: Time,
    /// When it was last one of the links that the office wants.
    pub wanted_at: Time,
    pub heard_at: Time,
    pub ping: Option<Ping>,
    /// With no queue on the way.
    pub round_trip: Option<Time>,
    /// The two shortest trips of pings that the relay could not foresee, which its first one it can.
    unforeseen: [Time; 2],
    /// It has sent a pong that no ping asked for, so any other may be a guess too.
    pub guesses: bool,
    pub guess_limit: RateLimit,
    /// Its link is closed until then, for flooding. It counts as live, and as one of the jammers that plans allow for.
    pub shunned_until: Option<Time>,
    /// When it first failed, unless it has been live since.
    pub lost_at: Option<Time>,
    pub was_live: bool,
    /// When its present link was first live.
    linked_at: Option<Time>,
    /// Grows while its links end too soon to be worth their handshakes.
    waste_pause: Time,
    /// A peer's report gets it pinged only so often.
    pub next_doubt: Time,
}

impl SlotLink {
    pub fn new(now: Time, holder: PublicKey) -> Self {
        Self {
            holder,
            state: State::Down,
            since: now,
            wanted_at: now,
            heard_at: now,
            ping: None,
            round_trip: None,
            unforeseen: [Time::MAX; 2],
            guesses: false,
            guess_limit: RateLimit::default(),
            shunned_until: None,
            lost_at: None,
            was_live: false,
            linked_at: None,
            waste_pause: Time::ZERO,
            next_doubt: now,
        }
    }

    pub fn link(&self) -> Option<LinkId> {
        match self.state {
            State::Dialling(link) | State::Redialling(link) | State::Silent(link) => Some(link),
            _ => self.live_link(),
        }
    }

    pub fn live_link(&self) -> Option<LinkId> {
        match self.state {
            State::Live(link) | State::Retired(link) => Some(link),
            _ => None,
        }
    }

    pub fn is_live(&self) -> bool {
        self.live_link().is_some()
    }

    pub fn on_dial(&mut self, now: Time, link: LinkId) {
        self.state = if self.state == State::Down { State::Dialling(link) } else { State::Redialling(link) };
        (self.since, self.ping, self.round_trip, self.linked_at) = (now, None, None, None);
        (self.unforeseen, self.shunned_until) = ([Time::MAX; 2], None);
    }

    pub fn on_live(&mut self, now: Time, link: LinkId) {
        (self.state, self.since, self.lost_at, self.was_live) = (State::Live(link), now, None, true);
        self.linked_at.get_or_insert(now);
    }

    pub fn on_silence(&mut self, now: Time) {
        if let Some(link) = self.live_link() {
            (self.state, self.since) = (State::Silent(link), now);
            self.lost_at.get_or_insert(now);
        }
    }

    pub fn on_down(&mut self, now: Time, tuning: &DialTuning) {
        (self.state, self.since, self.ping, self.round_trip) = (State::Down, now, None, None);
        self.lost_at.get_or_insert(now);
        if let Some(linked_at) = self.linked_at.take() {
            let is_wasted = now < linked_at + tuning.useful_life;
            self.waste_pause =
                if is_wasted { tuning.after_waste.pause_after(self.waste_pause * 2) } else { Time::ZERO };
        }
    }

    /// Queues only ever add, so a shorter trip is believed at once and a longer one slowly. Returns the usual trip
    /// before this one.
    pub fn note_round_trip(&mut self, sample: Time) -> Time {
        if self.round_trip.is_some() {
            let [shortest, second] = self.unforeseen;
            self.unforeseen = [shortest.min(sample), second.min(sample.max(shortest))];
        }
        let usual = self.round_trip.unwrap_or(sample);
        self.round_trip = Some(if sample < usual { sample } else { usual + (sample.min(usual * 2) - usual) / 8 });
        usual
    }

    /// A round trip that the relay cannot have shortened, short of guessing right twice and never wrong.
    pub fn proven_round_trip(&self) -> Option<Time> {
        Some(self.unforeseen[1]).filter(|time| *time < Time::MAX && !self.guesses)
    }

    /// How long its pong may take.
    pub fn patience(&self, tuning: &LivenessTuning) -> Time {
        self.round_trip.unwrap_or_default() * 3 / 2 + tuning.ping_grace
    }

    /// Whether a silent link may be given up, with all that is queued on it.
    pub fn is_expendable(&self, now: Time, tuning: &LivenessTuning) -> bool {
        let has_had_its_time = |ping: Ping| now >= ping.sent_at + self.patience(tuning) * 2;
        self.ping.is_some_and(has_had_its_time) && now >= self.since + tuning.shortest_silence
    }

    /// Whether another slot should stand in for it.
    pub fn is_failing(&self, now: Time, grace: Time) -> bool {
        self.lost_at.is_some_and(|at| !self.was_live || now >= at + grace)
    }

    /// Whether a slot that is down may well answer: its link has only just ended, or a sibling has since come back.
    pub fn is_promising(&self, sibling_back_at: Time) -> bool {
        self.was_live && self.lost_at == Some(self.since) || sibling_back_at > self.since
    }

    /// When a slot that is down may be dialled again.
    pub fn retry_at(&self, longest: Time, tuning: &DialTuning) -> Time {
        let lost_for = self.since.saturating_sub(self.lost_at.unwrap_or(self.since));
        self.since + tuning.retry.pause_after(lost_for).max(self.waste_pause).min(longest)
    }
}
