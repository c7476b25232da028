//! Tells what an honest sender may have sent from what only a stolen office would.
//!
//! Credit is renewed as shares arrive, so a flood that waits in a queue always seems to be within it. Each ack
//! therefore carries a token, which shares repeat, and which changes once it has come back. All that bears one token
//! left before its sender could hear that any of it had arrived, and so fits its first windows and grants.

use crate::Time;
use crate::guards::Kind;
use crate::wire::{Token, TransferId};

/// What a sender has earned excuses late copies for one to two of these. No relay keeps a frame for longer.
pub(super) const PERIOD: Time = Time::from_secs(60);

/// More than an honest sender begins with no token, over several starts.
const BLIND_TRANSFERS_KEPT: usize = 32;

#[derive(Default)]
pub(super) struct Allowance {
    /// The token in acks, and the most that any ack with it has let the sender have on its way.
    token: Token,
    promised: u64,
    /// The last two that came back.
    rounds: [Round; 2],
    /// This one and the last.
    periods: [Period; 2],
    period_ends_at: Time,
    /// The last transfers that came with no token. One that is dropped begins again with its next share.
    blind_transfers: Vec<TransferId>,
}

/// Time does not end a round, since either office may have been paused with shares in flight.
#[derive(Clone, Copy, Default)]
struct Round {
    token: Token,
    promised: u64,
    /// How many more bytes may bear the token.
    left: u64,
}

#[derive(Clone, Copy, Default)]
struct Period {
    /// Bytes granted, or taken within a round. Each may have a spare or a late copy.
    earned: u64,
    /// Each start of the sender has first windows of its own.
    restarts: u32,
    /// A start that is not yet proven has them too. It may be a replay, so only one counts.
    has_unproven_start: bool,
    /// Bytes that no round explains: with a token, and without.
    late: u64,
    blind: u64,
}

/// How much of one kind no round explains.
#[derive(Clone, Copy)]
pub(super) struct Unexplained {
    pub kind: Kind,
    pub total: u64,
    /// Bytes that may have come late, bytes that may still be on their way, and how many first windows there may have been.
    pub earned: u64,
    pub promised: u64,
    pub first_windows: u64,
}

impl Allowance {
    /// The token for an ack whose first window and grants come to `promised` bytes.
    pub fn token_for(&mut self, promised: u64, rng: &mut fastrand::Rng) -> Token {
        if self.token == self.rounds[0].token {
            (self.token, self.promised) = (self.token.next(rng), 0);
        }
        self.promised = self.promised.max(promised);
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
    /// `unasked` gives what a sender may have on its way that no ack has promised.
    pub fn explains(&mut self, now: Time, token: Token, len: u64, unasked: impl FnOnce() -> u64) -> bool {
        if token == self.token && token != self.rounds[0].token {
            self.rounds = [Round { token, promised: self.promised, left: self.promised + unasked() }, self.rounds[0]];
        }
        let round = self.rounds.iter_mut().find(|round| round.token == token && round.left >= len);
        let is_explained = round.map(|round| round.left -= len).is_some();
        if is_explained {
            self.earn(now, len);
        }
        is_explained
    }

    /// Counts bytes that no round explains, and gives the total of their kind. Stock bears no token, and passes for late.
    pub fn note_unexplained(&mut self, now: Time, token: Option<Token>, len: u64) -> Unexplained {
        self.period(now);
        let [period, last] = &mut self.periods;
        if token == Some(Token::default()) {
            period.blind += len;
            let first_windows = u64::from(1 + period.restarts + last.restarts)
                + u64::from(period.has_unproven_start || last.has_unproven_start);
            return Unexplained { kind: Kind::Blind, total: period.blind, earned: 0, promised: 0, first_windows };
        }
        period.late += len;
        let promised = self.rounds.iter().map(|round| round.promised).fold(self.promised, u64::max);
        let earned = period.earned + last.earned;
        Unexplained { kind: Kind::Late, total: period.late, earned, promised, first_windows: 1 }
    }

    /// Whether this is a new transfer with no token, and not the sender's first.
    pub fn note_blind_transfer(&mut self, id: TransferId) -> bool {
        if self.blind_transfers.contains(&id) {
            return false;
        }
        self.blind_transfers.truncate(BLIND_TRANSFERS_KEPT - 1);
        self.blind_transfers.insert(0, id);
        self.blind_transfers.len() > 1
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
    fn what_an_ack_promised_is_excused_after_any_pause() {
        let (mut allowance, mut rng) = (Allowance::default(), fastrand::Rng::with_seed(1));
        let token = allowance.token_for(9_000_000, &mut rng);
        let late = allowance.note_unexplained(PERIOD * 100, Some(token), 1);
        assert!(late.kind == Kind::Late && late.promised == 9_000_000);
        assert!(allowance.explains(PERIOD * 100, token, 9_000_000, || 0));
    }

    #[test]
    fn credit_that_is_renewed_explains_no_more_of_a_flood_that_left_before_it_was_heard() {
        let (mut allowance, mut rng) = (Allowance::default(), fastrand::Rng::with_seed(1));
        let first = allowance.token_for(1000, &mut rng);
        let mut arrives = |token| {
            let is_explained = allowance.explains(Time::ZERO, token, 100, || 0);
            (is_explained, allowance.token_for(1000, &mut rng))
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
