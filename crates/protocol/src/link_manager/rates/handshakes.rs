//! A start's handshakes are the first load on the access link, and show what it carries before any mail is at stake.

use crate::Time;
use crate::pacer::kbit_s;
use crate::tuning::RateTuning;

const MOST_NOTED: usize = 256;
/// On a full link, paths of different lengths alone make a third of the gaps up to this much shorter than the mean.
const BUNCHING: u32 = 3;

/// The link carries at least this much, both ways.
#[derive(Clone, Copy)]
pub(super) struct Bound {
    pub kbit_s: u32,
    /// It probably carries no more.
    pub is_tight: bool,
    /// Many met a long queue or lost a packet, so one direction carries little more.
    pub was_congested: bool,
}

/// When each ended, and how long it took.
#[derive(Default)]
pub(super) struct Handshakes(Vec<(Time, Time)>);

impl Handshakes {
    /// Takes the quickest `run`, which slow or absent jammers cannot lower.
    pub fn note(&mut self, now: Time, dialled_at: Time, run: usize, tuning: &RateTuning) -> Option<Bound> {
        if self.0.len() >= MOST_NOTED {
            return None;
        }
        self.0.push((now, now - dialled_at));
        let quickest = self.quickest(run, tuning)?;
        // Dials that wait for round trips, and not for the link, end in bunches. The gaps inside those show its rate.
        let mut gaps: Vec<Time> = self.0.windows(2).map(|pair| pair[1].0 - pair[0].0).collect();
        let gap = *gaps.select_nth_unstable(self.0.len() / 3).1;
        let bunched = kbit_s(tuning.handshake_bytes as u64, gap) / BUNCHING;
        let least = self.0.iter().map(|(_, took)| *took).min()?;
        let held_up = self.0.iter().filter(|(_, took)| *took >= least + tuning.longest_delay).count();
        let was_congested = held_up >= run.max(self.0.len() / 8) && quickest < tuning.fast_kbit_s / 4;
        if quickest >= tuning.thin_kbit_s || bunched > quickest {
            return Some(Bound {
                kbit_s: quickest.max(bunched.min(tuning.thin_kbit_s)),
                is_tight: false,
                was_congested,
            });
        }
        // Paths of different lengths bunch a short run, so a longer one is more exact, unless it has stragglers.
        let kbit_s = self.quickest(run.max(self.0.len() / 2), tuning).unwrap_or(quickest).max(quickest / 4 * 3);
        Some(Bound { kbit_s, is_tight: true, was_congested })
    }

    /// Leaves out runs with few dials under way, which waited for relays or for names and not for the link.
    fn quickest(&self, run: usize, tuning: &RateTuning) -> Option<u32> {
        let rate = |handshakes: &[(Time, Time)]| {
            let span = handshakes[run].0 - handshakes[0].0;
            let least_duration = span / run as u32 * tuning.handshakes_in_flight;
            let was_busy = handshakes.iter().filter(|(_, took)| *took >= least_duration).count() > run / 2;
            // What one turn of the driver reads has one time, and came at any time since the turn before, if there was one.
            let begins_turn = handshakes[1].0 > handshakes[0].0 || handshakes[0].0 == self.0[0].0;
            (was_busy && begins_turn)
                .then(|| kbit_s((run * tuning.handshake_bytes) as u64, span.max(Time::from_millis(1))))
        };
        self.0.windows(run + 1).filter_map(rate).max()
    }
}
