//! Keeps a message whose key is on its way to the disk from being loaded, since it would pass for an unkeyed one.
//! It also times that way.

use crate::{OfficeTuning, Time};

/// From its launch to its receipt a train waits for a commit at each office, and at each for the one before it.
const COMMITS_IN_PIPELINE: u32 = 5;

#[derive(Default)]
pub(super) struct Keyings {
    /// The numbers of commands: the last that stores keys, and the last such when a transfer was dropped.
    last: u64,
    load_after: u64,
    /// The command that is being timed, and since when.
    timed: Option<(u64, Time)>,
    /// About the least that keys have lately waited for the disk. A longer wait may only be a queue of our own making.
    wait: Option<Time>,
}

impl Keyings {
    pub fn on_keyed(&mut self, command: u64) {
        self.last = command;
    }

    /// Its messages will be loaded again.
    pub fn on_transfer_dropped(&mut self) {
        self.load_after = self.last;
    }

    /// Call after each keying, and whenever more commands are durable.
    pub fn time(&mut self, now: Time, durable: u64, tuning: &OfficeTuning) {
        if let Some((_, since)) = self.timed.take_if(|(command, _)| *command <= durable) {
            let most = self.wait.map_or(Time::MAX, |_| self.pipeline_time(tuning) / COMMITS_IN_PIPELINE * 5 / 4);
            self.wait = Some(now.saturating_sub(since).min(most));
        }
        self.timed = self.timed.or((self.last > durable).then_some((self.last, now)));
    }

    /// A pipeline that is shorter than a train's way through it never fills.
    pub fn pipeline_time(&self, tuning: &OfficeTuning) -> Time {
        (self.wait.unwrap_or_default() * COMMITS_IN_PIPELINE).min(tuning.horizon).max(tuning.pipeline_time)
    }

    pub fn allow_loading(&self, durable: u64) -> bool {
        self.load_after <= durable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pipeline_follows_a_slow_disk_but_not_one_slow_commit() {
        let (mut keyings, tuning, mut now) = (Keyings::default(), OfficeTuning::default(), Time::ZERO);
        let mut after_waits = |ms, times| {
            for command in keyings.last + 1..=keyings.last + times {
                keyings.on_keyed(command);
                keyings.time(now, command - 1, &tuning);
                now += Time::from_millis(ms);
                keyings.time(now, command, &tuning);
            }
            keyings.pipeline_time(&tuning).as_millis()
        };
        let waits = [(2, 1), (5000, 1), (100, 5), (5000, 20), (2, 1)];
        assert_eq!(waits.map(|(ms, times)| after_waits(ms, times)), [200, 250, 500, 1000, 200]);
    }
}
