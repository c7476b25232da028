//! Virtual time, and what is due when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Nanoseconds since the simulation began.
pub type Nanos = u64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// Saturates, because machines with nothing to do ask to be woken in the far future.
pub fn nanos(duration: Duration) -> Nanos {
    Nanos::try_from(duration.as_nanos()).unwrap_or(Nanos::MAX)
}

/// Events by time. Those due at the same time come out in the order they went in.
pub struct EventQueue<E> {
    now: Nanos,
    scheduled: u64,
    /// Only keys move in the heap. The events lie still in `slab`.
    heap: BinaryHeap<Reverse<(u128, u32)>>,
    slab: Vec<Option<E>>,
    free: Vec<u32>,
}

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        Self { now: 0, scheduled: 0, heap: BinaryHeap::new(), slab: Vec::new(), free: Vec::new() }
    }
}

impl<E> EventQueue<E> {
    pub fn now(&self) -> Nanos {
        self.now
    }

    pub fn next_at(&self) -> Nanos {
        self.heap.peek().map_or(Nanos::MAX, |Reverse((key, _))| (key >> 64) as Nanos)
    }

    /// How many events have been taken.
    pub fn taken(&self) -> u64 {
        self.scheduled - self.heap.len() as u64
    }

    pub fn at(&mut self, time: Nanos, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.slab.push(None);
            self.slab.len() as u32 - 1
        });
        self.slab[place as usize] = Some(event);
        self.heap.push(Reverse((u128::from(time.max(self.now)) << 64 | u128::from(self.scheduled), place)));
        self.scheduled += 1;
    }

    pub fn after(&mut self, delay: Nanos, event: E) {
        self.at(self.now.saturating_add(delay), event);
    }

    /// Moves the clock to the next event, or to `limit` if none is due by then.
    pub fn next_until(&mut self, limit: Nanos) -> Option<E> {
        match self.heap.peek() {
            Some(&Reverse((key, place))) if (key >> 64) as Nanos <= limit => {
                self.heap.pop();
                self.now = (key >> 64) as Nanos;
                self.free.push(place);
                self.slab[place as usize].take()
            }
            _ => {
                self.now = self.now.max(limit);
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_come_by_time_then_by_arrival_and_never_past_the_limit() {
        let mut events = EventQueue::<char>::default();
        for (time, event) in [(5, 'b'), (9, 'd'), (5, 'c'), (1, 'a')] {
            events.at(time, event);
        }
        assert_eq!(std::iter::from_fn(|| events.next_until(7)).collect::<String>(), "abc");
        assert_eq!(events.now(), 7);
        assert_eq!((events.next_until(20), events.now(), events.taken()), (Some('d'), 9, 4));
    }
}
