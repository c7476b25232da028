//! What an office knows of one slot.

use crate::links::backoff;
use crate::{LinkId, Time};
use splitmesh_roster::PublicKey;

/// A relay that was live keeps its place for this long. Most come back, and a stand-in costs a handshake.
const GRACE: Time = Time::from_secs(40);
/// A link that ends sooner has wasted its handshake.
const USEFUL_LIFE: Time = Time::from_secs(10);
/// One link's part of a very thin uplink.
const SLOWEST_BYTE: Time = Time::from_millis(4);
/// The bounds on how long a silent link is kept.
pub(super) const SHORTEST_SILENCE: Time = Time::from_secs(2);
pub(super) const LONGEST_SILENCE: Time = Time::from_secs(40);
const PING_GRACE: Time = Time::from_millis(200);
const SHORTEST_RETRY: Time = Time::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// Until the relay's first pong shows that it has let us in.
    Dialling(LinkId),
    Live(LinkId),
    /// A ping has gone unanswered. Any frame revives it.
    Silent(LinkId),
    Down,
}

#[derive(Clone, Copy)]
pub(super) struct Ping {
    pub sent_at: Time,
    /// Its place among all the office's pings.
    pub number: u64,
    /// Once a later ping has been answered: how long that one was held up.
    pub witness_lag: Option<Time>,
}

pub(super) struct SlotLink {
    pub holder: PublicKey,
    pub state: State,
    pub since: Time,
    /// When it was last one of the links that the office wants.
    pub wanted_at: Time,
    /// It is no longer wanted or reported, and stays open only for what is on its way.
    pub retired: bool,
    pub heard_at: Time,
    /// Until when what it was given may still be queued in an uplink that is not paced.
    loaded_until: Time,
    pub ping: Option<Ping>,
    pub round_trip: Option<Time>,
    /// From its last pong.
    pub roster_digest: Option<u64>,
    /// When it first failed, unless it has been live since.
    pub lost_at: Option<Time>,
    pub was_live: bool,
    /// The dial under way takes the place of a silent link.
    pub replaces_silent: bool,
    /// When its present link was first live.
    linked_at: Option<Time>,
    wasted_handshakes: u32,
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
            retired: false,
            heard_at: now,
            loaded_until: now,
            ping: None,
            round_trip: None,
            roster_digest: None,
            lost_at: None,
            was_live: false,
            replaces_silent: false,
            linked_at: None,
            wasted_handshakes: 0,
            next_doubt: now,
        }
    }

    pub fn link(&self) -> Option<LinkId> {
        match self.state {
            State::Dialling(link) | State::Live(link) | State::Silent(link) => Some(link),
            State::Down => None,
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.state, State::Live(_))
    }

    pub fn enter(&mut self, now: Time, state: State) {
        (self.state, self.since) = (state, now);
        match state {
            State::Live(_) => {
                (self.lost_at, self.was_live, self.linked_at) = (None, true, self.linked_at.or(Some(now)))
            }
            State::Silent(_) => _ = self.lost_at.get_or_insert(now),
            State::Dialling(_) => (self.ping, self.round_trip, self.linked_at) = (None, None, None),
            State::Down => {
                (self.ping, self.round_trip) = (None, None);
                self.lost_at.get_or_insert(now);
                if let Some(linked_at) = self.linked_at.take() {
                    let is_wasted = now < linked_at + USEFUL_LIFE;
                    self.wasted_handshakes = if is_wasted { self.wasted_handshakes + 1 } else { 0 };
                }
            }
        }
    }

    /// How long its pong may take.
    pub fn patience(&self) -> Time {
        self.round_trip.unwrap_or_default() * 3 / 2 + PING_GRACE
    }

    pub fn load(&mut self, now: Time, bytes: usize) {
        self.loaded_until = (self.loaded_until.max(now) + SLOWEST_BYTE * bytes as u32).min(now + LONGEST_SILENCE);
    }

    /// Whether a silent link may be given up, with all that is queued on it.
    pub fn is_expendable(&self, now: Time) -> bool {
        let has_had_its_time = |ping: Ping| now >= ping.sent_at + self.patience() * 2;
        self.ping.is_some_and(has_had_its_time) && now >= self.loaded_until.max(self.since + SHORTEST_SILENCE)
    }

    /// Whether another slot should stand in for it.
    pub fn is_failing(&self, now: Time, with_grace: bool) -> bool {
        self.lost_at.is_some_and(|at| !(with_grace && self.was_live) || now >= at + GRACE)
    }

    /// Whether a slot that is down may well answer: its link has only just ended, or a sibling has since come back.
    pub fn is_promising(&self, sibling_back_at: Time) -> bool {
        self.was_live && self.lost_at == Some(self.since) || sibling_back_at > self.since
    }

    /// When it may be dialled again. A dial that is turned away costs little, but a handshake is dear.
    pub fn retry_at(&self, eager: bool) -> Time {
        let [longest, longest_after_waste] = if eager { [4, 4] } else { [60, 600] }.map(Time::from_secs);
        let lost_for = self.since.saturating_sub(self.lost_at.unwrap_or(self.since));
        let after_waste = backoff(SHORTEST_RETRY / 2, self.wasted_handshakes, longest_after_waste);
        self.since + retry_pause(lost_for / 2, longest).max(after_waste)
    }
}

/// A fault is thus noticed to be over within a quarter of its length.
pub(super) fn retry_pause(lost_for: Time, longest: Time) -> Time {
    (lost_for / 4).clamp(SHORTEST_RETRY, longest)
}
