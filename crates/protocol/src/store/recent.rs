//! The digests of a queue's last deliveries, for a sender whose store has gone back to the middle of them.
//!
//! Such a sender has no row for a run's last message, so it can check only a run that is cut short where its rows end.

use super::Run;
use serde::{Deserialize, Serialize};

/// A run up to each message that was delivered at one of the last positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    /// The position of the first digest, and the start of its run.
    first: u64,
    first_start: u64,
    /// One for each position, and zero if nothing was delivered there.
    digests: Vec<u64>,
    /// A bit for each digest that goes on with the run before it.
    linked: u64,
}

impl Recent {
    pub const POSITIONS: u64 = u64::BITS as u64;

    /// For each message that is delivered, with the run that it ends.
    pub(crate) fn push(&mut self, new: Run) {
        let is_kept = |run: &Run| run.last < new.last && new.last - run.last < Self::POSITIONS;
        let oldest = self.runs().find(is_kept).unwrap_or(new);
        let digests = vec![0; (new.last - oldest.last + 1) as usize];
        let mut next = Self { first: oldest.last, first_start: oldest.start, digests, linked: 0 };
        for run in self.runs().filter(is_kept).chain([new]) {
            next.digests[(run.last - next.first) as usize] = run.digest;
            next.linked |= u64::from(run.start < run.last) << (run.last - next.first);
        }
        *self = next;
    }

    pub(crate) fn positions(&self) -> usize {
        self.digests.len()
    }

    /// In order.
    pub(crate) fn runs(&self) -> impl Iterator<Item = Run> {
        let mut start = self.first_start;
        self.digests.iter().zip(0..).filter(|(digest, _)| **digest != 0).map(move |(&digest, nth)| {
            let last = self.first + nth;
            if self.linked >> nth & 1 == 0 {
                start = last;
            }
            Run { start, last, digest }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_back_the_runs_of_the_last_positions_whatever_was_skipped() {
        let (mut rng, mut recent, mut all) = (fastrand::Rng::with_seed(1), Recent::default(), Vec::<Run>::new());
        for _ in 0..5000 {
            let skipped = if rng.u8(..20) == 0 { rng.u64(1..80) } else { 0 };
            let last = all.last().map_or(0, |run| run.last + 1) + skipped;
            let start = all.last().filter(|_| skipped == 0 && rng.u8(..30) > 0).map_or(last, |run| run.start);
            all.push(Run { start, last, digest: rng.u64(1..) });
            recent.push(all[all.len() - 1]);
            all.retain(|run| run.last + Recent::POSITIONS > last);
            assert_eq!(Vec::from_iter(recent.runs()), all);
        }
    }
}
