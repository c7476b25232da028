//! The memory that is held for all senders.

use crate::Time;
use std::collections::VecDeque;

const CROWDING_LASTS: Time = Time::from_secs(5);

#[derive(Default)]
pub(in crate::office) struct Buffers {
    pub(super) buffered: usize,
    /// The part of `buffered` that no grant covers. It can be evicted.
    pub ungranted: usize,
    /// What it may always take. It can also borrow what the rest of the budget is not using.
    pub ungranted_limit: usize,
    /// Released, and waiting for the disk.
    unsynced: VecDeque<(u64, usize)>,
    unsynced_bytes: usize,
    crowded_until: Time,
    /// No sender can be evicted until then.
    pub next_eviction: Time,
}

impl Buffers {
    pub fn new(ungranted_limit: usize) -> Self {
        Self { ungranted_limit, ..Self::default() }
    }

    pub fn used(&self) -> usize {
        self.buffered + self.unsynced_bytes
    }

    pub fn outside_grants(&self) -> usize {
        self.ungranted + self.unsynced_bytes
    }

    pub fn add_unsynced(&mut self, write: u64, bytes: usize) {
        self.unsynced.push_back((write, bytes));
        self.unsynced_bytes += bytes;
    }

    /// While it is, senders are told to send nothing without a grant.
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    pub fn note_crowding(&mut self, now: Time) {
        self.crowded_until = now + CROWDING_LASTS;
    }

    pub fn on_durable(&mut self, writes: u64) {
        while let Some((_, bytes)) = self.unsynced.pop_front_if(|(write, _)| *write <= writes) {
            self.unsynced_bytes -= bytes;
        }
    }

    pub fn is_disk_behind(&self) -> bool {
        self.unsynced_bytes > self.ungranted_limit
    }
}
