//! One allowance for all that goes to peers who have yet to answer, so that absent ones cannot fill the uplink.
//!
//! What a peer answers is given back, so only the absent ones use it up.

use super::line::Line;
use crate::pacer::{bytes_in, time_to_send};
use crate::{OfficeTuning, Time};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;

/// Bytes that have gone unanswered. Shares are dear, so their debt is paid last, and holds up no ask.
#[derive(Clone, Copy, Default)]
pub(super) struct Debt {
    pub asks: usize,
    pub shares: usize,
}

#[derive(Default)]
pub(super) struct Probes {
    by_peer: FxHashMap<OfficeId, Debt>,
    owed: Debt,
    owed_at: Time,
    /// By how often each has been tried, and then by its own key.
    line: Line<(u32, Time)>,
}

/// How fast the allowance comes back, and how much of it there is.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    kbit_s: u32,
    burst: usize,
}

impl Allowance {
    pub fn of(uplink_kbit_s: Option<u32>, tuning: &OfficeTuning) -> Self {
        let uplink = uplink_kbit_s.unwrap_or(tuning.nominal_kbit_s);
        let kbit_s = (uplink / tuning.uplink_parts_for_probes()).clamp(1, tuning.most_probe_kbit_s);
        Self { kbit_s, burst: bytes_in(tuning.probe_burst(), uplink.min(tuning.nominal_kbit_s)) }
    }

    pub fn bytes_in(self, time: Time) -> usize {
        bytes_in(time, self.kbit_s)
    }
}

impl Probes {
    fn owed(&self, now: Time, allowance: Allowance) -> Debt {
        let (Debt { asks, shares }, paid) = (self.owed, bytes_in(now.saturating_sub(self.owed_at), allowance.kbit_s));
        Debt { asks: asks.saturating_sub(paid), shares: shares.saturating_sub(paid.saturating_sub(asks)) }
    }

    pub fn charge(&mut self, now: Time, peer: OfficeId, more: Debt, allowance: Allowance) {
        (self.owed, self.owed_at) = (self.owed(now, allowance), now);
        for debt in [&mut self.owed, self.by_peer.entry(peer).or_default()] {
            *debt = Debt { asks: debt.asks + more.asks, shares: debt.shares + more.shares };
        }
    }

    pub fn refund(&mut self, peer: OfficeId) {
        if let Some(Debt { asks, shares }) = self.by_peer.remove(&peer) {
            self.owed =
                Debt { asks: self.owed.asks.saturating_sub(asks), shares: self.owed.shares.saturating_sub(shares) };
        }
    }

    pub fn may_speculate(&self, now: Time, allowance: Allowance) -> bool {
        let owed = self.owed(now, allowance);
        owed.asks + owed.shares <= allowance.burst && self.line.is_empty()
    }

    pub fn may_probe(&self, now: Time, peer: OfficeId, allowance: Allowance) -> bool {
        self.owed(now, allowance).asks <= allowance.burst && self.line.first().is_none_or(|(_, first)| first == peer)
    }

    pub fn set(&mut self, peer: OfficeId, place: Option<(u32, Time)>) {
        self.line.set(peer, place);
    }

    /// The first in line, and when it may go.
    pub fn next(&self, now: Time, allowance: Allowance) -> Option<(OfficeId, Time)> {
        let over = self.owed(now, allowance).asks.saturating_sub(allowance.burst);
        let wait = if over == 0 { Time::ZERO } else { time_to_send(over + 1, allowance.kbit_s) };
        Some((self.line.first()?.1, now + wait))
    }
}
