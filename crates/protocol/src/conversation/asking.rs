//! Asks that await their answers, and the one estimate of how late a peer's answers come.
//!
//! Only an ask on more lanes than there are jammers can raise the estimate, since jammers can hold any other. One such
//! wide ask reaches a peer that is there, however late. So later ones only look for its return, and take few lanes again.
//! Steady mail seldom asks, so the estimate fades by itself while no ask is out.

use crate::links::{backoff, jitter};
use crate::wire::Control;
use crate::{OfficeTuning, Time};
use splitmesh_planted::{Bug, is_planted};

const PROBES_A_REVIEW: u32 = 128;
const LEAST_HALF_LIFE: Time = Time::from_secs(1);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Idle,
    /// The frames from `first_count` on are unanswered.
    Asking {
        first_count: u64,
        since: Time,
        tries: u32,
        has_gone_wide: bool,
        retry_at: Time,
    },
    Unreachable {
        since: Time,
        probes: u32,
        probe_at: Time,
    },
}

#[derive(Default)]
pub(super) struct Asking {
    state: State,
    /// When the lanes' delays alone would have brought the answer to the first ask that is out.
    expected_at: Time,
    /// The same for a wide ask, with its count. It outlives the asking, since queued shares can hold it for minutes.
    timed: Option<(u64, Time)>,
    /// These are small, since an office has a conversation with every other.
    wide_until_s: u32,
    /// How much later than that answers come, and when that was last borne out.
    lag_us: u32,
    lag_seen_at_us: u64,
}

impl Asking {
    /// It halves each time that an answer so late could have come, and has not.
    pub fn lag(&self, now: Time) -> Time {
        let (mut lag, mut at) = (Time::from_micros(self.lag_us.into()), Time::from_micros(self.lag_seen_at_us));
        while !lag.is_zero() && !is_planted(Bug::LagNeverFades) && !matches!(self.state, State::Asking { .. }) {
            at += LEAST_HALF_LIFE + lag * 3 / 2;
            if now < at {
                break;
            }
            lag = Time::from_millis(lag.as_millis() as u64 / 2);
        }
        lag
    }

    /// When the ask that is out is repeated.
    pub fn retry_at(&self) -> Option<Time> {
        match self.state {
            State::Idle => None,
            State::Asking { retry_at: at, .. } | State::Unreachable { probe_at: at, .. } => Some(at),
        }
    }

    /// The asks that have been sent since the last answer.
    pub fn tries(&self) -> u32 {
        match self.state {
            State::Idle => 0,
            State::Asking { tries, .. } => tries,
            State::Unreachable { .. } => u32::MAX,
        }
    }

    pub fn is_unreachable(&self) -> bool {
        matches!(self.state, State::Unreachable { .. })
    }

    /// Whether the last probe was one of a few: about one a day, once they are rare.
    pub fn is_reviewing_silence(&self) -> bool {
        matches!(self.state, State::Unreachable { probes, .. } if probes % PROBES_A_REVIEW == 0)
    }

    /// How many lanes the next frame should take, and the answer to it.
    pub fn lanes(&self, now: Time, tuning: &OfficeTuning) -> u8 {
        match self.state {
            State::Unreachable { probes, .. } if probes % u32::from(Control::MAX_LANES) > 0 => 1,
            State::Asking { has_gone_wide: true, .. } => tuning.few_lanes,
            State::Idle if now.as_secs() >= self.wide_until_s.into() => tuning.few_lanes,
            _ => Control::MAX_LANES,
        }
    }

    /// Call before an ask that is due. Returns whether the peer has just become unreachable. While it must queue for
    /// its asks among other absent peers, one wide ask is all that it gets.
    pub fn give_up_if_spent(&mut self, tuning: &OfficeTuning, is_queued: bool, rng: &mut fastrand::Rng) -> bool {
        let State::Asking { since, tries, retry_at, .. } = self.state else { return false };
        let is_spent = tries >= tuning.tries || is_queued && tries >= 2;
        if is_spent {
            // Otherwise all in the queue would have their wide probes in the same round.
            let probes = if is_queued { rng.u32(1..=Control::MAX_LANES.into()) } else { 1 };
            self.state = State::Unreachable { since, probes, probe_at: retry_at };
        }
        is_spent
    }

    /// The frame numbered `count` has asked. Its lanes explain `round_trip`, late relays `patience` more, and a probe pauses at most `longest`.
    pub fn on_asked(
        &mut self,
        now: Time,
        count: u64,
        (round_trip, patience, longest): (Time, Time, Time),
        tuning: &OfficeTuning,
        rng: &mut fastrand::Rng,
    ) {
        let is_wide = self.lanes(now, tuning) == Control::MAX_LANES;
        if is_wide {
            self.timed.get_or_insert((count, now + round_trip));
        }
        let lag = self.lag(now);
        self.set_lag(now, lag);
        let timeout = round_trip * 5 / 4 + tuning.answer_grace() + (lag * 3 / 2).max(patience);
        self.state = match self.state {
            State::Idle => {
                self.expected_at = now + round_trip;
                State::Asking {
                    first_count: count,
                    since: now,
                    tries: 1,
                    has_gone_wide: is_wide,
                    retry_at: now + timeout,
                }
            }
            State::Asking { first_count, since, tries, .. } => {
                self.wide_until_s = u32::try_from((now + tuning.path_memory).as_secs() + 1).unwrap_or(u32::MAX);
                let pause = backoff(timeout, tries - 1, timeout.max(tuning.stalled_after));
                State::Asking { first_count, since, tries: tries + 1, has_gone_wide: true, retry_at: now + pause }
            }
            State::Unreachable { since, probes, .. } => {
                let pause = ((now - since) / tuning.absence_parts_for_probe).clamp(tuning.heartbeat, longest);
                State::Unreachable { since, probes: probes + 1, probe_at: now + jitter(rng, pause).max(timeout) }
            }
        };
    }

    /// A fresh frame has echoed the one numbered `echoed`.
    pub fn on_heard(&mut self, now: Time, echoed: u64, tuning: &OfficeTuning) {
        // The peer is there, so a wide ask that it has not answered before this is at least so late.
        let timed = self.timed.filter(|(count, _)| echoed <= *count);
        self.timed.take_if(|(count, _)| echoed >= *count);
        // One late answer may only mean a pause or a cut, so the estimate at most doubles.
        let most = (self.lag(now) * 2 + tuning.heartbeat).min(tuning.longest_lag());
        let proven = timed.map_or(Time::ZERO, |(_, expected_at)| now.saturating_sub(expected_at).min(most));
        // No jammer can have held up a wide ask, so the silence was a queue's.
        if proven > tuning.answer_grace() {
            self.wide_until_s = 0;
        }
        match self.state {
            State::Asking { first_count, .. } if echoed < first_count => {
                self.raise_lag(now, proven);
                return;
            }
            State::Asking { .. } if is_planted(Bug::LagNeverFades) => self.raise_lag(now, proven),
            State::Asking { .. } => {
                let lag = self.lag(now);
                self.set_lag(now, proven.max((lag + lag.min(now.saturating_sub(self.expected_at))) / 2));
            }
            State::Idle | State::Unreachable { .. } => self.raise_lag(now, proven),
        }
        self.state = State::Idle;
    }

    fn set_lag(&mut self, now: Time, lag: Time) {
        (self.lag_us, self.lag_seen_at_us) =
            (u32::try_from(lag.as_micros()).unwrap_or(u32::MAX), now.as_micros() as u64);
    }

    fn raise_lag(&mut self, now: Time, lag: Time) {
        if lag >= self.lag(now) {
            self.set_lag(now, lag);
        }
    }

    /// The peer says that frames wait so long to reach it. That explains a late answer, with no need for jammers.
    pub fn on_delay_told(&mut self, now: Time, delay: Time, tuning: &OfficeTuning) {
        self.raise_lag(now, delay.min(tuning.longest_lag()));
        self.wide_until_s = 0;
        let lag = self.lag(now);
        if let State::Asking { retry_at, .. } = &mut self.state {
            *retry_at = (*retry_at).max(now + lag);
        }
    }

    /// The next first ask takes few lanes again.
    pub fn forget_need_of_lanes(&mut self) {
        self.wide_until_s = 0;
    }

    /// The peer is still receiving shares, so the ask is behind them in a queue, and the peer is not gone.
    pub fn on_queue_seen(&mut self, now: Time, tuning: &OfficeTuning) {
        if let State::Asking { since, tries, retry_at, .. } = &mut self.state {
            (*tries, *retry_at) = (1, (*retry_at).max(now + (now - *since).min(tuning.heartbeat * 2)));
        }
    }

    /// Many of this office's links have gone or come, so the silence may have been theirs. It asks again now, and wide.
    pub fn on_other_lanes(&mut self, now: Time) {
        match &mut self.state {
            State::Idle => return,
            State::Asking { tries, has_gone_wide, retry_at, .. } => {
                (*tries, *has_gone_wide, *retry_at) = (1, false, now)
            }
            State::Unreachable { probes, probe_at, .. } => {
                (*probes, *probe_at) = (probes.next_multiple_of(Control::MAX_LANES.into()), now)
            }
        }
        self.timed = None;
    }

    /// This office has been offline, so what it was asking is worth asking afresh.
    pub fn reset(&mut self) {
        (self.state, self.timed) = (State::Idle, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Time = Time::from_millis(100);

    #[test]
    fn answers_held_just_short_of_each_timeout_never_lengthen_it_but_a_real_queue_does_for_a_while() {
        let (tuning, mut rng) = (OfficeTuning::default(), fastrand::Rng::with_seed(0));
        let (mut asking, mut now) = (Asking::default(), Time::ZERO);
        for count in 1..50 {
            asking.on_asked(now, count, (ROUND_TRIP, Time::ZERO, Time::MAX), &tuning, &mut rng);
            now = asking.retry_at().unwrap() - Time::from_millis(1);
            asking.on_heard(now, count, &tuning);
        }
        assert_eq!(asking.lag(now), Time::ZERO);

        asking.on_asked(now, 50, (ROUND_TRIP, Time::ZERO, Time::MAX), &tuning, &mut rng);
        now = asking.retry_at().unwrap();
        assert_eq!(asking.lanes(now, &tuning), Control::MAX_LANES);
        asking.on_asked(now, 51, (ROUND_TRIP, Time::ZERO, Time::MAX), &tuning, &mut rng);
        asking.on_heard(now + ROUND_TRIP, 50, &tuning);
        asking.on_heard(now + ROUND_TRIP * 3, 51, &tuning);
        let lags = [1, 2, 20].map(|later| asking.lag(now + Time::from_secs(later)));
        assert_eq!(lags, [ROUND_TRIP * 2, ROUND_TRIP, Time::ZERO]);
    }

    #[test]
    fn a_late_peer_is_asked_on_many_lanes_once_and_one_behind_jammers_from_then_on() {
        let (tuning, mut rng) = (OfficeTuning::default(), fastrand::Rng::with_seed(0));
        let mut lanes_until_answered = |tries| {
            let (mut asking, mut now, mut lanes) = (Asking::default(), Time::ZERO, Vec::new());
            for count in 1..=tries {
                now = asking.retry_at().unwrap_or(now);
                lanes.push(asking.lanes(now, &tuning));
                asking.on_asked(now, count, (ROUND_TRIP, Time::ZERO, Time::MAX), &tuning, &mut rng);
            }
            asking.on_heard(now + ROUND_TRIP, 2, &tuning);
            (lanes, asking.lanes(now + ROUND_TRIP, &tuning))
        };
        assert_eq!(lanes_until_answered(4), (vec![2, 8, 2, 2], 2));
        assert_eq!(lanes_until_answered(2), (vec![2, 8], 8));
    }
}
