//! Frames waiting for one link, shared fairly: between the links they came by, then between the offices behind each.
//!
//! The first level holds against a relay that invents senders, the second against a stolen office behind an honest relay.

use crate::LinkId;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

pub(crate) type Source = (LinkId, OfficeId);
pub(crate) type FairQueue = Turns<LinkId, Turns<OfficeId, Fifo>>;

/// Covers the allocation and its share of the maps, so that the limit in bytes also limits the count.
const FRAME_OVERHEAD: usize = 256;

pub(crate) trait Queue: Default {
    type Key;
    fn push(&mut self, key: Self::Key, frame: Vec<u8>);
    fn pop(&mut self) -> Option<Vec<u8>>;
    /// Drops the newest frame of whoever holds the most.
    fn shed(&mut self) -> Option<Vec<u8>>;
    fn retain(&mut self, keep: &impl Fn(&[u8]) -> bool);
    fn bytes(&self) -> usize;
}

fn weight(frame: &Vec<u8>) -> usize {
    frame.capacity() + FRAME_OVERHEAD
}

#[derive(Default)]
pub(crate) struct Fifo {
    frames: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Queue for Fifo {
    type Key = ();

    fn push(&mut self, (): (), frame: Vec<u8>) {
        self.bytes += weight(&frame);
        self.frames.push_back(frame);
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        self.frames.pop_front().inspect(|frame| self.bytes -= weight(frame))
    }

    fn shed(&mut self) -> Option<Vec<u8>> {
        self.frames.pop_back().inspect(|frame| self.bytes -= weight(frame))
    }

    fn retain(&mut self, keep: &impl Fn(&[u8]) -> bool) {
        self.frames.retain(|frame| keep(frame));
        self.bytes = self.frames.iter().map(weight).sum();
    }

    fn bytes(&self) -> usize {
        self.bytes
    }
}

pub(crate) struct Turns<K, Q> {
    queues: BTreeMap<K, Q>,
    last_served: Option<K>,
    bytes: usize,
}

impl<K, Q> Default for Turns<K, Q> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), last_served: None, bytes: 0 }
    }
}

impl<K: Ord + Copy, Q: Queue> Turns<K, Q> {
    fn take(&mut self, key: K, how: fn(&mut Q) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
        let queue = self.queues.get_mut(&key)?;
        let frame = how(queue)?;
        if queue.bytes() == 0 {
            self.queues.remove(&key);
        }
        self.bytes -= weight(&frame);
        Some(frame)
    }
}

impl<K: Ord + Copy, Q: Queue> Queue for Turns<K, Q> {
    type Key = (K, Q::Key);

    fn push(&mut self, (key, inner): Self::Key, frame: Vec<u8>) {
        self.bytes += weight(&frame);
        self.queues.entry(key).or_default().push(inner, frame);
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let after = self.last_served.and_then(|last| self.queues.range((Excluded(last), Unbounded)).next());
        let key = *after.or(self.queues.first_key_value())?.0;
        self.last_served = Some(key);
        self.take(key, Q::pop)
    }

    fn shed(&mut self) -> Option<Vec<u8>> {
        let key = *self.queues.iter().max_by_key(|(_, queue)| queue.bytes())?.0;
        self.take(key, Q::shed)
    }

    fn retain(&mut self, keep: &impl Fn(&[u8]) -> bool) {
        self.queues.values_mut().for_each(|queue| queue.retain(keep));
        self.queues.retain(|_, queue| queue.bytes() > 0);
        self.bytes = self.queues.values().map(Q::bytes).sum();
    }

    fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flooded() -> FairQueue {
        let mut queue = FairQueue::default();
        for invented in 0..100 {
            queue.push((LinkId(1), (OfficeId(invented), ())), vec![1]);
            queue.push((LinkId(2), (OfficeId(7), ())), vec![2]);
        }
        queue.push((LinkId(2), (OfficeId(8), ())), vec![3]);
        queue
    }

    #[test]
    fn a_quiet_office_is_served_within_one_round() {
        let mut queue = flooded();
        let served: Vec<u8> = (0..4).map(|_| queue.pop().unwrap()[0]).collect();
        assert_eq!(served, [1, 2, 1, 3]);
    }

    #[test]
    fn floods_are_shed_before_a_quiet_office() {
        let mut queue = flooded();
        assert!((0..190).all(|_| queue.shed().unwrap() != [3]));
        while queue.pop().is_some() {}
        assert_eq!(queue.bytes(), 0);
    }
}
