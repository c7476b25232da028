//! Gathers pongs from enough relays that their median is an honest relay's, or lies between two that are.

use super::arithmetic::kbit_s;
use crate::Time;
use splitmesh_flow::Slot;

/// The state of the access link when a ping was sent.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    /// Bytes handed to the uplink, and how long its pacer has stood empty, since the start.
    pub(super) sent: u64,
    pub(super) idle: Time,
    /// When the ping gets through, if the pacer's rate is right.
    pub(super) leaves_at: Time,
    pub(super) start: Totals,
}

/// The bytes that had crossed the link by a time.
#[derive(Clone, Copy)]
pub(super) struct Totals {
    pub at: Time,
    pub up: u64,
    pub down: u64,
}

impl Probe {
    pub fn leaves_at(&self) -> Time {
        self.leaves_at
    }
}

/// One pong, or the medians of a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    pub sent: u64,
    pub idle: Time,
    pub leaves_at: Time,
    /// How much later than that it came through.
    pub delay: Time,
    /// It waited for under half of what the pacer expected, so twice the rate is safe.
    pub is_early: bool,
    /// What was moving each way while the ping was out.
    pub up_kbit_s: u32,
    pub down_kbit_s: u32,
}

#[derive(Default)]
pub(super) struct Round(Vec<(Slot, Summary)>);

impl Round {
    pub fn add(&mut self, slot: Slot, probe: Probe, end: Totals, round_trip: Time, noise: Time) {
        let Probe { sent, idle, leaves_at, start } = probe;
        let (flight, expected) = (end.at - start.at, leaves_at.saturating_sub(start.at));
        let pong = Summary {
            sent,
            idle,
            leaves_at,
            delay: flight.saturating_sub(expected + round_trip),
            is_early: expected > noise && flight < round_trip + expected / 2,
            up_kbit_s: kbit_s(end.up - start.up, flight),
            down_kbit_s: kbit_s(end.down - start.down, flight),
        };
        self.0.retain(|(other, _)| *other != slot);
        self.0.push((slot, pong));
    }

    /// Starts afresh if it has `size` pongs.
    pub fn close(&mut self, size: usize) -> Option<Summary> {
        if self.0.len() < size {
            return None;
        }
        let summary = Summary {
            sent: self.median(|pong| pong.sent),
            idle: self.median(|pong| pong.idle),
            leaves_at: self.median(|pong| pong.leaves_at),
            delay: self.median(|pong| pong.delay),
            is_early: self.median(|pong| pong.is_early),
            up_kbit_s: self.median(|pong| pong.up_kbit_s),
            down_kbit_s: self.median(|pong| pong.down_kbit_s),
        };
        self.0.clear();
        Some(summary)
    }

    fn median<T: Ord + Copy>(&self, field: impl Fn(&Summary) -> T) -> T {
        let mut values: Vec<T> = self.0.iter().map(|(_, pong)| field(pong)).collect();
        *values.select_nth_unstable(self.0.len() / 2).1
    }
}
