//! A message's shares arrive on a hundred links within milliseconds. Waking for each costs more than reading it,
//! so during such a burst the loop pauses between turns and reads several at once. A lone frame is never delayed.

use splitmesh_protocol::Time;
use std::time::Duration;

/// The default never pauses.
#[derive(Default)]
pub struct Gathering {
    period: Duration,
    last_input: Option<Time>,
    pause_until: Option<Time>,
}

impl Gathering {
    pub fn every(period: Duration) -> Self {
        Self { period, ..Self::default() }
    }

    /// A machine may allow a longer pause than the period: `turn_gap`.
    pub fn on_turn(&mut self, now: Time, links_with_input: usize, turn_gap: Duration) {
        let period = self.period.max(turn_gap);
        self.pause_until = None;
        if links_with_input == 0 || period.is_zero() {
            return;
        }
        let soon_after_last = self.last_input.replace(now).is_some_and(|last| now < last + period);
        self.pause_until = (soon_after_last || links_with_input > 1).then_some(now + period);
    }

    pub fn pause_until(&self) -> Option<Time> {
        self.pause_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_causes_a_pause() {
        let mut gathering = Gathering::every(Duration::from_millis(10));
        let pauses = [(0, 1), (50, 1), (52, 1), (62, 7), (72, 0), (200, 1)].map(|(at, links)| {
            gathering.on_turn(Time::from_millis(at), links, Duration::ZERO);
            gathering.pause_until().map(|until| until.as_millis())
        });
        assert_eq!(pauses, [None, None, Some(62), Some(72), None, None]);
    }
}
