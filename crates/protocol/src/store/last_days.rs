//! When all of a queue's sealed mail before some position has expired.

use crate::Time;
use std::collections::BTreeMap;

pub(crate) const DAY: Time = Time::from_secs(24 * 3600);

/// The positions at which that rises, each with its day since 1970. Whole days keep them few.
#[derive(Clone, Debug, Default)]
pub struct LastDays(BTreeMap<u64, u32>);

impl LastDays {
    /// In any order. `deadline` is in network time.
    pub(crate) fn add(&mut self, position: u64, deadline: Time) {
        let day = u32::try_from(deadline.as_secs() / DAY.as_secs() + 1).unwrap_or(u32::MAX);
        if DAY * day > self.before(position + 1) {
            self.0.retain(|later, its_day| *later < position || *its_day > day);
            self.0.insert(position, day);
        }
    }

    pub(crate) fn before(&self, position: u64) -> Time {
        DAY * self.0.range(..position).next_back().map_or(0, |(_, day)| *day)
    }
}
