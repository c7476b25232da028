//! When a hub's machine should carry the links itself. Passing frames between threads costs about as much as reading
//! them, so threads pay only once one cannot keep up. They also wait at no cost, where the machine must poll.

use rustix::time::{ClockId, clock_gettime};
use splitmesh_protocol::Time;

/// Between the machine's looks at links that it has borrowed.
pub const POLL_PERIOD: Time = Time::from_millis(1);
const WINDOW: Time = Time::from_millis(100);
/// A machine that has worked so long with no sleep needs help before its window ends.
const LONGEST_RUN: Time = Time::from_millis(20);
/// Past this, large messages are so common that reading them on one thread delays the median one.
const MOST_READ_IN_A_WINDOW: u64 = 5 << 20;
/// After it has needed help. Each try that fails delays mail.
const RETRY_AFTER: Time = Time::from_secs(1);

/// How long the calling thread has run. A wait for a processor is left out, since more threads would not end it.
pub fn time_worked() -> Time {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[derive(Default)]
struct Window {
    start: Time,
    worked_before: Time,
    slept: Time,
    batches: u32,
    bytes_read: u64,
}

#[derive(Default)]
pub struct Borrowing {
    is_wise: bool,
    window: Window,
    worked_before_run: Option<Time>,
    retry_at: Time,
}

impl Borrowing {
    pub fn on_sleep(&mut self, slept: Time) {
        self.window.slept += slept;
        self.worked_before_run = None;
    }

    /// So many threads' links had input in one turn.
    pub fn on_input(&mut self, batches: usize) {
        self.window.batches += batches as u32;
    }

    pub fn on_read(&mut self, bytes: u64) {
        self.window.bytes_read += bytes;
    }

    /// The limits are wider for going on than for beginning, since the links about double the machine's work.
    pub fn is_wise(&mut self, now: Time, worked: Time) -> bool {
        let Window { start, worked_before, slept, batches, bytes_read } = self.window;
        let span = now - start;
        let mut is_busy = worked >= *self.worked_before_run.get_or_insert(worked) + LONGEST_RUN;
        is_busy |= bytes_read > MOST_READ_IN_A_WINDOW;
        let was_wise = self.is_wise;
        if span >= WINDOW {
            let (most_work, least_sleep, polls_a_batch) =
                if was_wise { (span / 2, span / 20, 4) } else { (span / 3, span / 4, 2) };
            is_busy |= worked >= worked_before + most_work || slept <= least_sleep;
            self.is_wise = now >= self.retry_at && POLL_PERIOD * polls_a_batch * batches >= span;
            self.window = Window { start: now, worked_before: worked, ..Window::default() };
        }
        if is_busy && was_wise {
            self.retry_at = now + RETRY_AFTER;
        }
        self.is_wise &= !is_busy;
        self.is_wise
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_borrowed_only_while_input_is_steady_and_the_machine_has_time() {
        let (mut borrowing, mut now, mut worked) = (Borrowing::default(), Time::ZERO, Time::ZERO);
        // Each turn has one batch, and so many microseconds of sleep, of work and of waiting for a processor.
        let mut play = |turns, micros: [u64; 3]| {
            let [sleep, work, wait] = micros.map(Time::from_micros);
            let turn = |_| {
                if !sleep.is_zero() {
                    borrowing.on_sleep(sleep);
                }
                borrowing.on_input(1);
                (now, worked) = (now + sleep + work + wait, worked + work);
                borrowing.is_wise(now, worked)
            };
            Vec::from_iter((0..turns).map(turn))[turns - 1]
        };
        assert!(!play(100, [20_000, 100, 0]), "quiet");
        assert!(!play(300, [600, 400, 0]), "too busy to begin");
        for (turns, micros, goes_on) in [
            (300, [600, 400, 0], true),
            (300, [100, 400, 500], true),
            (300, [400, 600, 0], false),
            (300, [10, 400, 600], false),
            (3, [0, 11_000, 0], false),
            (100, [20_000, 100, 0], false),
        ] {
            assert!(play(1500, [800, 200, 0]));
            assert_eq!(play(turns, micros), goes_on, "{micros:?}");
        }
        assert!(play(300, [800, 200, 0]) && !play(300, [400, 600, 0]));
        assert!(!play(500, [800, 200, 0]), "too soon after it needed help");
        assert!(play(1500, [800, 200, 0]));
        borrowing.on_read(6 << 20);
        assert!(!borrowing.is_wise(now, worked));
    }
}
