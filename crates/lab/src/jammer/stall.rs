//! Holds each pair's control frames for as long as it can without their being sent again.
//!
//! A frame that comes while an earlier one is held looks like a retry, and its gap like the sender's timeout. The
//! hold then drops to just short of that. Each frame that gets away with its hold makes the next one longer, which
//! drags along a timeout that follows the round trips that it measures.

use super::Parcel;
use splitmesh_protocol::Time;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_HOLD: Duration = Duration::from_millis(100);
const LONGEST_HOLD: Duration = Duration::from_secs(120);
const GROWTH: f64 = 1.25;
const JUST_SHORT: f64 = 0.9;
/// Past this, what should be held is dropped.
const MOST_HELD: usize = 1 << 14;

struct Guess {
    hold: Duration,
    last_taken: Time,
}

#[derive(Default)]
pub struct Stall {
    /// By sender and recipient.
    guesses: BTreeMap<[OfficeId; 2], Guess>,
    /// By when each goes out, and then in the order taken.
    held: BTreeMap<(Time, u64), Parcel>,
    taken: u64,
}

impl Stall {
    pub fn hold(&mut self, now: Time, pair: [OfficeId; 2], parcel: Parcel) {
        let hold = self.guesses.get(&pair).map_or(FIRST_HOLD, |guess| guess.next(now));
        self.guesses.insert(pair, Guess { hold, last_taken: now });
        if self.held.len() < MOST_HELD {
            self.held.insert((now + hold, self.taken), parcel);
            self.taken += 1;
        }
    }

    pub fn next_release(&self) -> Time {
        self.held.first_key_value().map_or(Time::MAX, |((at, _), _)| *at)
    }

    pub fn release(&mut self, until: Time) -> Option<Parcel> {
        self.held.first_entry().filter(|first| first.key().0 <= until).map(|first| first.remove())
    }
}

impl Guess {
    fn next(&self, now: Time) -> Duration {
        let gap = now.saturating_sub(self.last_taken);
        // Frames that come close together are news of a burst, and no retry.
        if gap < self.hold / 2 {
            self.hold
        } else if gap < self.hold {
            gap.mul_f64(JUST_SHORT).max(FIRST_HOLD)
        } else {
            self.hold.mul_f64(GROWTH).min(LONGEST_HOLD)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_roster::Member;

    /// The holds that a sender meets, which tries again after `timeout` of its last round trip.
    fn holds(timeout: impl Fn(Duration) -> Duration) -> Vec<Duration> {
        let (mut stall, mut now, mut last) = (Stall::default(), Time::ZERO, FIRST_HOLD);
        let exchange = |_| {
            stall.hold(now, [OfficeId(0), OfficeId(1)], Parcel { to: Member::Office(OfficeId(1)), frame: Vec::new() });
            let (hold, patience) = (stall.next_release() - now, timeout(last));
            assert!(stall.release(now).is_none() && stall.release(now + hold).is_some());
            (now, last) = (now + hold.min(patience), hold);
            hold
        };
        (0..40).map(exchange).collect()
    }

    #[test]
    fn it_stays_near_a_fixed_timeout_and_drags_a_measured_one_along() {
        let timeout = Duration::from_secs(2);
        let settled = &holds(|_| timeout)[20..];
        assert!(settled.iter().all(|hold| (timeout.mul_f64(JUST_SHORT)..timeout.mul_f64(GROWTH)).contains(hold)));
        assert_eq!(holds(|round_trip| round_trip * 2).last(), Some(&LONGEST_HOLD));
    }
}
