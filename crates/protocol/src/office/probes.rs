//! One allowance for all that goes to peers who have yet to answer, so that absent ones cannot fill the uplink.
//!
//! What a peer answers is given back, so only the absent ones use it up.

use super::line::Line;
use crate::pacer::{bytes_in, time_to_send};
use crate::{OfficeTuning, Time};
use splitmesh_roster::OfficeId;

#[derive(Default)]
pub(super) struct Probes {
    owed: usize,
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
        Self { kbit_s: (uplink / tuning.uplink_parts_for_probes).max(1), burst: bytes_in(tuning.burst, uplink) }
    }
}

impl Probes {
    fn owed(&self, now: Time, allowance: Allowance) -> usize {
        self.owed.saturating_sub(bytes_in(now.saturating_sub(self.owed_at), allowance.kbit_s))
    }

    pub fn charge(&mut self, now: Time, bytes: isize, allowance: Allowance) {
        (self.owed, self.owed_at) = (self.owed(now, allowance).saturating_add_signed(bytes), now);
    }

    /// Shares are dear, so they may use only the first half.
    pub fn may_speculate(&self, now: Time, allowance: Allowance) -> bool {
        self.owed(now, allowance) <= allowance.burst / 2
    }

    pub fn may_probe(&self, now: Time, peer: OfficeId, allowance: Allowance) -> bool {
        self.owed(now, allowance) <= allowance.burst && self.line.first().is_none_or(|(_, first)| first == peer)
    }

    pub fn set(&mut self, peer: OfficeId, place: Option<(u32, Time)>) {
        self.line.set(peer, place);
    }

    /// The first in line, and when it may go.
    pub fn next(&self, now: Time, allowance: Allowance) -> Option<(OfficeId, Time)> {
        let over = self.owed(now, allowance).saturating_sub(allowance.burst);
        let wait = if over == 0 { Time::ZERO } else { time_to_send(over + 1, allowance.kbit_s) };
        Some((self.line.first()?.1, now + wait))
    }
}
