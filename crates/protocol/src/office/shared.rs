//! What all of an office's conversations draw on.

use super::budget::Budget;
use super::driver::{OfficeConfig, Task, Write};
use super::inbound::{Buffers, OwnNeed};
use super::job::{Input, Job, Ticket};
use super::lateness::Lateness;
use super::lineage::Lineage;
use super::status::OfficeCounters;
use crate::link_manager::LinkManager;
use crate::wire::PART_LEN;
use crate::{MessageId, RunId, Time};
use splitmesh_flow::{Planner, Slot};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Shape;
use std::collections::{BTreeSet, VecDeque};

/// Undelivered bytes that may be out without a grant: about what a field link sends in one round trip.
pub(super) const ALLOWANCE: usize = 384 << 10;

/// The largest grant. Only a large message on a starved fleet comes near it.
pub(super) const MAX_CHARGE: usize = 320 << 20;

/// Every recipient grants this much. A message that needs more is not keyed until it has been granted.
pub(super) const SURE_GRANT: usize = 24 << 20;

/// About how long a field office holds a grant for a large message.
const GRANT_HELD_SECONDS: usize = 2;

/// What a message counts for in a grant: what the recipient must hold to decode it.
pub(super) fn charge(shape: &Shape) -> usize {
    let (n, share_len) = (usize::from(shape.n), shape.share_len as usize);
    // Shares in parts can all be begun before enough are complete.
    let shares = if share_len > PART_LEN { n } else { shape.needed() };
    partial_overhead(shape) + shares * (share_len + SHARE_OVERHEAD)
}

const SHARE_OVERHEAD: usize = 24;

pub(super) fn partial_overhead(shape: &Shape) -> usize {
    512 + usize::from(shape.n) * size_of::<Vec<u8>>()
}

pub(super) struct Shared {
    pub id: OfficeId,
    pub run: RunId,
    pub lineage: Lineage,
    pub config: OfficeConfig,
    pub links: LinkManager,
    pub planner: Planner,
    /// Memory for shares that are being sent.
    pub sending: Budget,
    /// Memory promised to senders.
    pub grants: Budget,
    pub buffers: Buffers,
    pub own_need: OwnNeed,
    pub lateness: Lateness,
    pub deadlines: BTreeSet<(Time, MessageId)>,
    pub tasks: VecDeque<Task>,
    pub writes_issued: u64,
    pub writes_durable: u64,
    pub tickets: u64,
    pub counters: OfficeCounters,
    pub rng: fastrand::Rng,
}

impl Shared {
    pub fn memory_used(&self) -> usize {
        self.sending.used() + self.buffers.used()
    }

    /// When everyone writes at once, their first shares need more than their own part of the budget.
    pub fn room_for_ungranted(&self) -> usize {
        let others = self.memory_used() - self.buffers.ungranted;
        self.buffers.ungranted_limit.max((self.config.memory_bytes / 4 * 3).saturating_sub(others))
    }

    /// Grants take idle memory if the downlink needs it. They give way to shares that came without one, which they
    /// would otherwise evict just short of their end.
    pub fn fit_grants(&mut self) {
        let useful = self.links.downlink_kbit_s().map_or(0, |rate| rate as usize * 125 * GRANT_HELD_SECONDS);
        let others = self.sending.used() + self.buffers.outside_grants();
        self.grants.fit((self.config.memory_bytes / 10 * 9).saturating_sub(others), useful);
    }

    /// Returns the write's number.
    pub fn write(&mut self, write: Write) -> u64 {
        self.tasks.push_back(Task::Write(write));
        self.writes_issued += 1;
        self.writes_issued
    }

    /// Returns the ticket's number.
    pub fn start_job(&mut self, id: MessageId, shape: Shape, input: Input) -> u64 {
        self.tickets += 1;
        self.tasks.push_back(Task::Work(Job { ticket: Ticket { id, number: self.tickets }, shape, input }));
        self.tickets
    }

    /// Returns what it cost on the uplink.
    pub fn send(&mut self, now: Time, first: Slot, peer: OfficeId, frame: Vec<u8>) -> usize {
        self.links.send(now, first, peer, frame)
    }
}
