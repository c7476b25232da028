//! Whether this member's disk syncs so much more slowly than the others' that they should do its work.
//!
//! Each member holds its typical sync against the others' longest, so none stands out when all disks turn slow. The
//! leader logs the verdicts.

use crate::tuning::Tuning;
use std::time::Duration;

#[derive(Default)]
pub struct Slowness {
    pub is_slow: bool,
    /// Ticks for which the disk has contradicted that.
    contrary: u32,
    /// Ticks for which it must be quick to recover. It doubles with each relapse.
    probation: u32,
    ticks_since_slow: u32,
}

impl Slowness {
    pub fn is_suspect(&self) -> bool {
        !self.is_slow && self.contrary > 0
    }

    /// Once slow, it must come twice as close to the others.
    pub fn bar(&self, others: Duration, tuning: &Tuning) -> Duration {
        others + (others + tuning.slow_sync) / if self.is_slow { 2 } else { 1 }
    }

    pub fn note(&mut self, is_over_bar: bool, tuning: &Tuning) {
        self.contrary = if is_over_bar == self.is_slow { 0 } else { self.contrary + 1 };
        self.ticks_since_slow = if self.is_slow { 0 } else { self.ticks_since_slow.saturating_add(1) };
        if self.contrary < if self.is_slow { self.probation } else { tuning.silence } {
            return;
        }
        (self.is_slow, self.contrary) = (is_over_bar, 0);
        if self.is_slow {
            let doubled = if self.ticks_since_slow < tuning.longest_probation { self.probation * 2 } else { 0 };
            self.probation = doubled.clamp(tuning.grace, tuning.longest_probation);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often the verdict changes in an hour, for a disk that is slow and quick in turn for so many ticks.
    fn changes(slow: u32, quick: u32) -> usize {
        let (mut slowness, tuning) = (Slowness::default(), Tuning::default());
        let has_changed = |tick: &u32| {
            let before = slowness.is_slow;
            slowness.note(tick % (slow + quick) < slow, &tuning);
            slowness.is_slow != before
        };
        (0..18_000).filter(has_changed).count()
    }

    #[test]
    fn a_disk_that_comes_and_goes_is_soon_left_out_and_a_hiccup_never() {
        assert_eq!(changes(4, 1), 0);
        assert_eq!(changes(10, 20), 1);
        assert_eq!(changes(10, 300), 9);
        assert_eq!(changes(10, 5990), 6);
    }
}
