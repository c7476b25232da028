//! Shares the downlink, memory and the scratch disk among the senders whose mail is arriving.

use super::state::Office;
use crate::conversation::ReceiveRoom;
use crate::job::{Job, Scratch, Work};
use crate::throughput::Throughput;
use crate::{Task, Time, Warning};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::sync::Arc;

/// The downlink as grants see it. It is worked out once a turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Downlink {
    kbit_s: u32,
    /// How long a share waits before it is decoded, on the link and in this office.
    queue: Time,
    /// What grants may add up to.
    capacity_kbit_s: u32,
    /// Shares that were of use, while its rate is unknown.
    arrived: Throughput,
}

impl Office {
    /// Gives the office somewhere to put arriving mail that does not fit in memory. Without one, that is dropped.
    pub fn with_scratch(mut self, scratch: impl Scratch + 'static) -> Self {
        self.scratch = Some(Arc::new(scratch));
        self
    }

    pub(super) fn review_downlink(&mut self) {
        let (tuning, memory) = (&self.tuning.office, &self.receive_memory);
        // A link whose rate is unknown is granted four times what it has lately carried, as in a slow start.
        let arrived = self.downlink.arrived;
        let guess = (4 * arrived.bytes(self.now, tuning.horizon)).max(tuning.first_window) as u128 * 8;
        let guess = u32::try_from(guess / tuning.horizon.as_millis().max(1)).unwrap_or(u32::MAX);
        let kbit_s = self.links.downlink_kbit_s().unwrap_or(guess).clamp(8, u32::MAX / 2);
        let (on_link, backlog) = (self.links.downlink_queue(self.now), memory.backlog(self.now));
        // With no queue, a quarter more is granted than the link carries, since some senders are busy elsewhere. Draining
        // a queue on the link is left to its rate, which falls by itself. A backlog here cuts grants in proportion.
        let (queue, target) = (on_link + backlog, tuning.queue_target);
        let delay = target * 4 + on_link.min(target) + backlog;
        let capacity = u128::from(kbit_s) * (target * 5).as_micros() / delay.as_micros();
        self.downlink = Downlink { kbit_s, queue, capacity_kbit_s: capacity.max(8) as u32, arrived };
    }

    pub(super) fn note_arrival(&mut self, bytes: usize) {
        if self.links.downlink_kbit_s().is_none() {
            self.downlink.arrived.add(self.now, self.tuning.office.horizon, bytes);
        }
    }

    fn space_limit(&self) -> usize {
        self.receive_memory.space_limit(self.inbox_room.bytes(), &self.tuning.office)
    }

    fn is_behind(&self) -> bool {
        self.receive_memory.is_disk_behind() || self.receive_memory.is_spill_behind()
    }

    pub(super) fn receive_room_for(&self, peer: OfficeId) -> ReceiveRoom {
        let (tuning, memory, space_limit) = (&self.tuning.office, &self.receive_memory, self.space_limit());
        let (space, spare_space) = memory.space_for(peer, space_limit);
        let (spare_kbit_s, senders) = self.grant_queue.spare(self.downlink.capacity_kbit_s);
        let is_crowded = self.is_behind() || self.downlink.queue > tuning.queue_target * 4;
        ReceiveRoom {
            has_room_for_shares: memory.has_room_for_shares(),
            for_jobs: memory.for_jobs(peer),
            space,
            spare_space,
            space_limit,
            downlink_kbit_s: self.downlink.kbit_s,
            downlink_queue: self.downlink.queue,
            first_window_kbit_s: if is_crowded { 0 } else { spare_kbit_s / senders.max(1) as u32 },
            is_unused: senders == 0 && self.grant_queue.is_empty(),
            widest_window: (memory.limit() / 2).min(spare_space) / senders.max(1),
            has_predecessor: self.has_predecessor,
        }
    }

    fn next_grant(&self) -> Option<(OfficeId, Priority, u32)> {
        self.grant_queue.next(self.downlink.capacity_kbit_s).filter(|_| !self.is_behind())
    }

    /// Grants the downlink to the head of the queue, while some of it is free.
    pub(super) fn grant_downlink(&mut self) {
        while let Some((peer, priority, kbit_s)) = self.next_grant() {
            let bytes = self.wake(peer, |it, cx| it.grant(cx, priority, kbit_s));
            self.grant_queue.charge(priority, bytes * self.tuning.office.turn_costs[priority as usize]);
        }
    }

    /// Someone who waits for memory or space that is now there.
    pub(super) fn next_with_room_to_receive(&self) -> Option<OfficeId> {
        self.receive_memory.next_served(self.space_limit())
    }

    pub(super) fn has_arrivals_to_serve(&self) -> bool {
        self.next_grant().is_some() || self.next_with_room_to_receive().is_some()
    }

    /// Spills while memory is short, and drops idle transfers while space is. Returns when to look again.
    pub(super) fn relieve_receive_memory(&mut self) -> Time {
        while let Some(peer) = self.receive_memory.next_to_spill() {
            let (extents, bytes) = self.call_and_book(peer, |it, _| it.begin_spill());
            self.receive_memory.begin_spill(bytes);
            let work = Work::Spill { scratch: self.scratch.clone(), extents, bytes };
            self.tasks.push_back(Task::Work(Job { peer, ticket: 0, work }));
        }
        let idle = self.tuning.office.idle_transfer;
        while let Some((since, peer)) = self.receive_memory.next_to_evict() {
            if self.now < since + idle {
                return since + idle;
            }
            self.wake(peer, |it, cx| it.evict_idle(cx));
            if self.next_with_room_to_receive().is_some() {
                break;
            }
        }
        // Capacity comes back as a queue drains, of which nothing else tells.
        let awaits_drain = !self.grant_queue.is_empty() && self.downlink.queue > Time::ZERO;
        if awaits_drain { self.now + self.tuning.office.queue_target } else { Time::MAX }
    }

    pub(super) fn on_spilled(&mut self, peer: OfficeId, bytes: usize, result: std::io::Result<()>) {
        self.receive_memory.end_spill(bytes);
        if let Err(error) = result {
            self.links.warn_sparingly(self.now, Warning::ScratchFailed(error.to_string()));
            if self.hand.holds(peer) {
                self.wake(peer, |it, cx| it.evict_all(cx));
            }
        }
    }
}
