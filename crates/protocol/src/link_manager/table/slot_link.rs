//! What an office knows of one slot. Only the table changes it.

use crate::links::RateLimit;
use crate::tuning::LinkTuning;
use crate::{LinkId, Time};
use splitmesh_roster::PublicKey;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// Until the relay's first pong shows that it has let us in.
    Dialling(LinkId),
    /// The same, in place of a link that fell silent.
    Redialling(LinkId),
    Live(LinkId),
    /// It is no longer wanted or reported, and stays open only for what is on its way.
    Retired(LinkId),
    /// It speaks, but late or unsteadily. It is not reported or planned on, and carries what was keyed for it.
    Late(LinkId),
    /// A ping has gone unanswered. Any frame revives it.
    Silent(LinkId),
    Down,
}

pub struct SlotLink {
    pub(super) holder: PublicKey,
    pub state: State,
    pub since: Time,
    /// When it was last one of the links that the office wants.
    pub wanted_at: Time,
    pub heard_at: Time,
    /// With no queue on the way.
    pub round_trip: Option<Time>,
    /// The two shortest trips of pings that the relay could not foresee, which its first one it can.
    unforeseen: [Time; 2],
    /// It has sent a pong that no ping asked for, so any other may be a guess too.
    pub guesses: bool,
    pub(super) guess_limit: RateLimit,
    /// Its link is closed until then, for flooding. It counts as live, and as one of the jammers that plans allow for.
    pub shunned_until: Option<Time>,
    /// When it first failed, unless it has been live since.
    pub lost_at: Option<Time>,
    pub was_live: bool,
    /// It was given up with all the rest, as the office was cut off. TCP resends often meanwhile.
    pub was_cut_off: bool,
    /// When its present link was first live.
    linked_at: Option<Time>,
    /// Grows while its links end too soon to be worth their handshakes.
    waste_pause: Time,
}

impl SlotLink {
    pub(super) fn new(now: Time, holder: PublicKey) -> Self {
        Self {
            holder,
            state: State::Down,
            since: now,
            wanted_at: now,
            heard_at: now,
            round_trip: None,
            unforeseen: [Time::MAX; 2],
            guesses: false,
            guess_limit: RateLimit::default(),
            shunned_until: None,
            lost_at: None,
            was_live: false,
            was_cut_off: false,
            linked_at: None,
            waste_pause: Time::ZERO,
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
            State::Live(link) | State::Retired(link) | State::Late(link) => Some(link),
            _ => None,
        }
    }

    pub fn is_live(&self) -> bool {
        self.live_link().is_some()
    }

    pub fn is_late(&self) -> bool {
        matches!(self.state, State::Late(_))
    }

    /// It is live, and would be given up if it left a ping unanswered.
    pub fn is_trusted(&self) -> bool {
        self.is_live() && !self.is_late()
    }

    pub(super) fn on_dial(&mut self, now: Time, link: LinkId) {
        self.state = if self.state == State::Down { State::Dialling(link) } else { State::Redialling(link) };
        (self.since, self.round_trip, self.linked_at) = (now, None, None);
        (self.unforeseen, self.shunned_until, self.was_cut_off) = ([Time::MAX; 2], None, false);
    }

    pub(super) fn on_live(&mut self, now: Time, link: LinkId) {
        (self.state, self.since, self.lost_at, self.was_live) = (State::Live(link), now, None, true);
        self.linked_at.get_or_insert(now);
    }

    pub(super) fn on_late(&mut self, now: Time) {
        if let Some(link) = self.link().filter(|_| !self.is_live()) {
            (self.state, self.since, self.lost_at) = (State::Late(link), now, None);
            self.linked_at.get_or_insert(now);
        }
    }

    pub(super) fn on_silence(&mut self, now: Time) {
        if let Some(link) = self.live_link() {
            (self.state, self.since) = (State::Silent(link), now);
            self.lost_at.get_or_insert(now);
        }
    }

    pub(super) fn on_down(&mut self, now: Time, tuning: &LinkTuning) {
        (self.state, self.since, self.round_trip) = (State::Down, now, None);
        self.lost_at.get_or_insert(now);
        if let Some(linked_at) = self.linked_at.take() {
            let is_wasted = now < linked_at + tuning.memory;
            self.waste_pause = if is_wasted {
                (self.waste_pause * 2).clamp(tuning.retry.shortest, tuning.retry.longest * 10)
            } else {
                Time::ZERO
            };
        }
    }

    /// Queues only ever add, so a shorter trip is believed at once and a longer one slowly. Returns the usual trip
    /// before this one.
    pub(super) fn note_round_trip(&mut self, sample: Time) -> Time {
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

    /// Whether another slot should stand in for it.
    pub fn is_failing(&self, now: Time, grace: Time) -> bool {
        self.lost_at.is_some_and(|at| !self.was_live || now >= at + grace)
    }

    /// Its link has ended, and it has not been dialled since.
    pub fn has_just_ended(&self) -> bool {
        self.was_live && self.lost_at == Some(self.since)
    }

    /// When a slot that is down may be dialled again. How long it has failed says nothing once its fellows are back.
    pub fn retry_at(&self, longest: Time, reopened_at: Time, tuning: &LinkTuning) -> Time {
        let lost_at = self.lost_at.filter(|_| reopened_at <= self.since);
        let lost_for = self.since.saturating_sub(lost_at.unwrap_or(self.since));
        self.since + tuning.retry.pause_after(lost_for).max(self.waste_pause).min(longest)
    }
}
