//! How long bytes wait in a queue that does not empty, as CoDel and LEDBAT measure it.

use std::time::Duration;

/// A shorter queue, such as a burst or one large blob makes, is no sign of overload.
const STANDING: Duration = Duration::from_millis(150);
/// The least time is forgotten, since paths change and two machines' clocks drift apart.
const BASE: Duration = Duration::from_secs(60);

/// Takes times that include an unknown constant: the work itself, or the difference between two clocks.
#[derive(Default)]
pub struct QueueDelay {
    base: Least,
    recent: Least,
}

impl QueueDelay {
    /// Something that began at `began`, on any one clock, has ended.
    pub fn note(&mut self, now: Duration, began: Duration) {
        let micros = now.as_micros() as i64 - began.as_micros() as i64;
        self.base.note(now, BASE, micros);
        self.recent.note(now, STANDING, micros);
    }

    /// `None` if nothing has lately ended.
    pub fn get(&self, now: Duration) -> Option<Duration> {
        let micros = self.recent.get(now, STANDING)? - self.base.get(now, BASE)?;
        Some(Duration::from_micros(micros.max(0) as u64))
    }
}

/// The least of the values in the last two spans that had any.
#[derive(Default)]
struct Least {
    values: [Option<i64>; 2],
    began: Duration,
}

impl Least {
    fn note(&mut self, now: Duration, span: Duration, value: i64) {
        if now >= self.began + span {
            (self.values, self.began) = ([None, self.get(now, span).and(self.values[0])], now);
        }
        self.values[0] = Some(self.values[0].map_or(value, |least| least.min(value)));
    }

    fn get(&self, now: Duration, span: Duration) -> Option<i64> {
        self.values.into_iter().flatten().min().filter(|_| now < self.began + span * 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_queue_that_stands_counts_whatever_the_other_clock_reads() {
        let (mut delay, ahead) = (QueueDelay::default(), 5000 * MS);
        let mut after = |from: u32, to: u32, took: u32| {
            (from..to).step_by(10).for_each(|at| delay.note(at * MS, ahead + at * MS - took * MS));
            delay.get(to * MS)
        };
        assert_eq!(after(0, 1000, 400), Some(Duration::ZERO));
        assert_eq!(after(1000, 1100, 900), Some(Duration::ZERO));
        assert_eq!(after(1100, 1500, 900), Some(500 * MS));
        assert_eq!(after(1500, 1510, 420), Some(20 * MS));
        assert_eq!(after(3000, 3000, 0), None);
    }
}
