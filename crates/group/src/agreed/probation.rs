//! How long a member that keeps dropping out of the view waits before it takes work again. What it has half done is lost
//! each time, so work that takes longer than its stays would otherwise never end.

use minicbor::{Decode, Encode};
use std::time::Duration;

/// After the second short stay in a row. It doubles with each further one.
const FIRST: Duration = Duration::from_secs(2);
/// A stay that lasts so long is no short one.
const LONGEST: Duration = Duration::from_secs(1800);

/// Its times are the group's running time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Probation {
    #[n(0)]
    entered_at: Duration,
    /// Of the next stay, or of the present one.
    #[n(1)]
    length: Duration,
    #[n(2)]
    next_limit: Duration,
}

impl Probation {
    pub fn enter(&mut self, now: Duration) {
        self.entered_at = now;
    }

    /// To outlast its last stay well is proof enough, so a line that has flapped for a while costs little once it holds.
    pub fn drop_out(&mut self, now: Duration) {
        let stay = now - self.entered_at;
        let limit = if stay < LONGEST { self.next_limit } else { Duration::ZERO };
        (self.length, self.next_limit) = (limit.min(stay * 2), (limit * 2).clamp(FIRST, LONGEST));
    }

    pub fn lasts_at(&self, now: Duration) -> bool {
        now.saturating_sub(self.entered_at) < self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of probation that follow each of these stays.
    fn after<const N: usize>(stays: [u64; N]) -> [u64; N] {
        let (mut probation, mut now) = (Probation::default(), Duration::ZERO);
        stays.map(|stay| {
            now += Duration::from_secs(stay);
            probation.drop_out(now);
            probation.enter(now);
            (0..).find(|&wait| !probation.lasts_at(now + Duration::from_secs(wait))).unwrap()
        })
    }

    #[test]
    fn it_grows_until_it_outlasts_the_stays_and_ends_with_a_long_one() {
        assert_eq!(after([15, 15, 15, 15, 15, 15, 15, 1, 3600, 15]), [0, 2, 4, 8, 16, 30, 30, 2, 0, 2]);
    }
}
