//! How long pongs wait behind other frames, wherever that queue is.

use crate::Time;
use splitmesh_flow::Slot;

#[derive(Default)]
pub(super) struct Lags {
    /// The newest pings that were answered, each by another relay: when it left, and its lag.
    newest: Vec<(Time, Slot, Time)>,
    /// Frames have been arriving with no pause from the first time to the second.
    reading: (Time, Time),
    median: Time,
}

impl Lags {
    pub fn on_frame(&mut self, now: Time, pause: Time) {
        let (since, last) = self.reading;
        self.reading = (if now > last + pause { now } else { since }, now);
    }

    /// A cut holds pongs up too. But then either later ones overtake them, or nothing arrives meanwhile.
    pub fn on_pong(&mut self, slot: Slot, pinged_at: Time, lag: Time, jammers: usize) {
        let (since, last) = self.reading;
        self.newest.retain(|(_, known, _)| *known != slot);
        let place = self.newest.partition_point(|(at, ..)| *at > pinged_at);
        let overtaken_by = self.newest.get(jammers).map_or(Time::ZERO, |(at, ..)| at.saturating_sub(pinged_at));
        self.newest.insert(place, (pinged_at, slot, lag.saturating_sub(overtaken_by).min(last.saturating_sub(since))));
        self.newest.truncate(2 * jammers + 1);
        let mut lags: Vec<Time> = self.newest.iter().map(|(.., lag)| *lag).collect();
        lags.sort_unstable();
        self.median = lags.into_iter().nth_back(jammers).unwrap_or_default();
    }

    /// Jammers alone can neither raise nor lower it.
    pub fn median(&self) -> Time {
        self.median
    }
}
