//! Tells what an honest sender may have sent from what only a stolen office would.
//!
//! Credit is renewed as shares arrive, so a flood that waits in a queue always seems to be within it. Each ack
//! therefore carries a token, which shares repeat, and which changes once it has come back. All that bears one token
//! left before its sender could hear that any of it had arrived, and so fits its first windows and grants.

use crate::Time;
use crate::link_manager::Kind;
use crate::wire::Token;

/// What a sender has earned excuses late copies for one to two of these. No relay keeps a frame for longer.
pub(super) const PERIOD: Time = Time::from_secs(60);

#[derive(Default)]
pub(super) struct Allowance {
    /// The token in acks.
    token: Token,
    /// The last two that came back, and how many more bytes may bear each.
    rounds: [(Token, u64); 2],
    /// The widest first window that went out with `token`.
    widest_window: u64,
    /// This one and the last.
    periods: [Period; 2],
    period_ends_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Period {
    /// A bit for each token that was given.
    tokens: u128,
    /// Bytes granted, or taken within a round. Each may have a spare or a late copy.
    earned: u64,
    /// Each start of the sender has first windows of its own.
    restarts: u32,
    /// A start that is not yet proven has them too. It may be a replay, so only one counts.
    has_unproven_start: bool,
    /// Bytes that no round explains: with a token that was given, and without.
    late: u64,
    blind: u64,
    /// The transfers that the latter began.
    blind_transfers: u64,
}

/// How much of one kind no round explains.
#[derive(Clone, Copy)]
pub(super) struct Unexplained {
    pub kind: Kind,
    pub total: u64,
    /// Bytes that may have come late, and how many first windows there may have been.
    pub earned: u64,
    pub first_windows: u64,
}

impl Allowance {
    /// The token for an ack that allows this first window.
    pub fn token_for(&mut self, now: Time, window: usize, rng: &mut fastrand::Rng) -> Token {
        if self.token == self.rounds[0].0 {
            (self.token, self.widest_window) = (self.token.next(rng), 0);
        }
        self.widest_window = self.widest_window.max(window as u64);
        self.period(now).tokens |= 1 << self.token.0;
        self.token
    }

    fn period(&mut self, now: Time) -> &mut Period {
        if now >= self.period_ends_at {
            let last = if now < self.period_ends_at + PERIOD { self.periods[0] } else { Period::default() };
            (self.periods, self.period_ends_at) = ([Period::default(), last], now + PERIOD);
        }
        &mut self.periods[0]
    }

    pub fn earn(&mut self, now: Time, bytes: u64) {
        self.period(now).earned += bytes;
    }

    pub fn on_restart(&mut self, now: Time) {
        self.period(now).restarts += u32::from(self.token != Token::default());
    }

    pub fn on_unproven_start(&mut self, now: Time) {
        self.period(now).has_unproven_start = true;
    }

    /// Whether a share that was of use fits the round of its token. A replay is of no use, so it takes nothing from one.
    /// `most` gives what may be on its way at once, under a first window that an ack allowed.
    pub fn explains(&mut self, now: Time, token: Token, len: u64, most: impl FnOnce(u64) -> u64) -> bool {
        if token == self.token && token != self.rounds[0].0 {
            self.rounds = [(token, most(self.widest_window)), self.rounds[0]];
        }
        let round = self.rounds.iter_mut().find(|(seen, left)| *seen == token && *left >= len);
        let is_explained = round.map(|(_, left)| *left -= len).is_some();
        if is_explained {
            self.earn(now, len);
        }
        is_explained
    }

    /// Counts bytes that no round explains, and gives the total of their kind. Stock bears no token, and passes for late.
    pub fn note_unexplained(&mut self, now: Time, token: Option<Token>, len: u64) -> Unexplained {
        self.period(now);
        let [period, last] = &mut self.periods;
        let is_given = |token: Token| {
            let is_current = token == self.token || self.rounds.iter().any(|(seen, _)| *seen == token);
            token != Token::default() && is_current || (period.tokens | last.tokens) >> token.0 & 1 == 1
        };
        if token.is_none_or(is_given) {
            period.late += len;
            Unexplained { kind: Kind::Late, total: period.late, earned: period.earned + last.earned, first_windows: 1 }
        } else {
            period.blind += len;
            let first_windows = u64::from(1 + period.restarts + last.restarts)
                + u64::from(period.has_unproven_start || last.has_unproven_start);
            Unexplained { kind: Kind::Blind, total: period.blind, earned: 0, first_windows }
        }
    }

    /// The frame that gave `blind` began a transfer.
    pub fn note_blind_transfer(&mut self, blind: Unexplained) -> Unexplained {
        self.periods[0].blind_transfers += 1;
        Unexplained { kind: Kind::BlindTransfers, total: self.periods[0].blind_transfers, ..blind }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_that_are_not_proven_excuse_one_more_first_window_between_them() {
        let mut allowance = Allowance::default();
        for windows in [1, 2, 2] {
            assert_eq!(allowance.note_unexplained(Time::ZERO, Some(Token::default()), 1).first_windows, windows);
            allowance.on_unproven_start(Time::ZERO);
        }
    }

    #[test]
    fn credit_that_is_renewed_explains_no_more_of_a_flood_that_left_before_it_was_heard() {
        let (mut allowance, mut rng) = (Allowance::default(), fastrand::Rng::with_seed(1));
        let first = allowance.token_for(Time::ZERO, 1000, &mut rng);
        let mut arrives = |token| {
            let is_explained = allowance.explains(Time::ZERO, token, 100, |window| window);
            (is_explained, allowance.token_for(Time::ZERO, 1000, &mut rng))
        };
        assert_eq!((0..50).filter(|_| arrives(first).0).count(), 10);
        assert!(!arrives(Token::default()).0);
        let (_, mut heard) = arrives(first);
        for _ in 0..500 {
            let is_explained;
            (is_explained, heard) = arrives(heard);
            assert!(is_explained);
        }
    }
}
