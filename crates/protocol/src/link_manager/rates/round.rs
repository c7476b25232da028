//! Gathers pongs from enough relays that their median is an honest relay's, or lies between two that are.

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
}

#[derive(Default)]
pub(super) struct Round(Vec<(Slot, Summary)>);

impl Round {
    pub fn add(&mut self, slot: Slot, now: Time, Probe { sent, idle, leaves_at }: Probe, round_trip: Time) {
        self.0.retain(|(other, _)| *other != slot);
        self.0.push((slot, Summary { sent, idle, leaves_at, delay: now.saturating_sub(leaves_at + round_trip) }));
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
        };
        self.0.clear();
        Some(summary)
    }

    fn median<T: Ord + Copy>(&self, field: impl Fn(&Summary) -> T) -> T {
        let mut values: Vec<T> = self.0.iter().map(|(_, pong)| field(pong)).collect();
        *values.select_nth_unstable(self.0.len() / 2).1
    }
}
