//! Shares the downlink, memory and the scratch disk among the senders whose mail is arriving.

use super::grant_queue::{Capacity, GrantQueue};
use super::inbox_room::InboxRoom;
use super::pool::Pool;
use super::receive_memory::ReceiveMemory;
use super::work_window::WorkWindow;
use super::{Office, Pace};
use crate::conversation::{ArrivingUse, Claim, DownlinkUse, ReceiveRoom};
use crate::job::{Job, Scratch, Work};
use crate::link_manager::LinkManager;
use crate::pacer::{bytes_in, kbit_s, time_to_send};
use crate::store::is_disk_short;
use crate::throughput::Throughput;
use crate::wire::cost_on_link;
use crate::{OfficeTuning, Task, Time, Warning};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::sync::Arc;

/// What a newcomer counts for, so that its count can fade smoothly.
const NEWCOMER: usize = 256;

/// The downlink as grants see it. It is worked out once a turn.
#[derive(Clone, Copy, Default)]
struct Downlink {
    kbit_s: u32,
    /// How long a share waits on the link, or all first windows that have begun will take if that is longer.
    delay: Time,
    capacity: Capacity,
    /// The highest `kbit_s` in this life of a link report and in the last, and when this one ends.
    highest: ([u32; 2], Time),
    /// The bytes that have lately arrived, and those since the last turn.
    arrived: Throughput,
    just_arrived: usize,
    /// The senders that have lately been challenged, in `NEWCOMER` parts.
    newcomers: Throughput,
    /// What it surely carries in the horizon.
    proven_bytes: Option<usize>,
}

pub(super) struct Inbound {
    memory: ReceiveMemory,
    scratch: Option<Arc<dyn Scratch>>,
    inbox_room: InboxRoom,
    /// Since the senders with idle transfers were last woken for that.
    was_measured_short: bool,
    disk_for_shares: Pool,
    grant_queue: GrantQueue,
    downlink: Downlink,
    window: WorkWindow,
    /// Shares may come on credit that an earlier incarnation or another member gave.
    has_predecessor: bool,
}

impl Inbound {
    pub fn new(memory_bytes: usize, has_predecessor: bool, tuning: &OfficeTuning) -> Self {
        let (memory, inbox_room) = (ReceiveMemory::new(memory_bytes), InboxRoom::unmeasured());
        let (scratch, disk_for_shares, grant_queue, downlink) = Default::default();
        Self {
            memory,
            scratch,
            inbox_room,
            was_measured_short: false,
            disk_for_shares,
            grant_queue,
            downlink,
            window: WorkWindow::new(tuning.least_work.min(memory_bytes / 2)),
            has_predecessor,
        }
    }

    pub fn memory(&self) -> &ReceiveMemory {
        &self.memory
    }

    pub fn inbox_room(&self) -> u64 {
        self.inbox_room.bytes()
    }

    pub fn on_inbox_measured(&mut self, bytes: u64, in_share_log: u64) {
        let taken = in_share_log.saturating_add(self.scratch.as_ref().map_or(0, |scratch| scratch.disk()));
        self.inbox_room.on_measured(bytes, taken, self.disk_for_shares.used() as u64);
        self.was_measured_short |= is_disk_short(bytes);
    }

    pub fn on_share_taken(&mut self, len: usize, tuning: &OfficeTuning) {
        self.window.on_taken(tuning.work_of(1, len));
    }

    pub fn on_work_delivered(&mut self, command: u64, work: usize) {
        self.window.on_delivery(command, work);
    }

    pub fn book(&mut self, now: Time, peer: OfficeId, arriving: ArrivingUse, downlink: DownlinkUse) {
        self.memory.book(now, peer, arriving);
        self.disk_for_shares.book(now, peer, Claim { held: arriving.most_disk, wanted: None });
        self.grant_queue.book(peer, DownlinkUse { work: downlink.work.min(self.window.most_for_one()), ..downlink });
        self.window.set_open(self.grant_queue.work());
    }

    /// Between bookings, a share has taken more memory.
    pub fn on_buffered(&mut self, peer: OfficeId, bytes: usize) {
        self.memory.add(peer, bytes);
    }

    pub fn on_delivery(&mut self, command: u64, disk_bytes: u64) {
        self.memory.add_unsynced(command, disk_bytes as usize);
        self.inbox_room.on_delivery(command, disk_bytes);
    }

    pub fn on_parcel(&mut self, command: u64, bytes: usize) {
        self.memory.add_unsynced(command, bytes);
    }

    /// Says whether the inbox's room has grown.
    pub fn on_durable(&mut self, commands: u64) -> bool {
        self.memory.on_durable(commands);
        self.window.on_durable(commands);
        self.inbox_room.on_durable(commands)
    }

    pub fn trim(&mut self) {
        self.memory.trim();
        self.disk_for_shares.trim();
        self.grant_queue.trim();
        self.window.trim();
    }

    /// Call once a turn.
    pub fn review(&mut self, now: Time, links: &LinkManager, tuning: &OfficeTuning) {
        let downlink = &mut self.downlink;
        downlink.arrived.add(now, tuning.horizon, std::mem::take(&mut downlink.just_arrived));
        downlink.newcomers.add(now, tuning.horizon, 0);
        downlink.proven_bytes = links.downlink_proven_kbit_s().map(|kbit_s| bytes_in(tuning.horizon, kbit_s));
        let rate_of = |bytes: usize| u64::from(kbit_s(bytes as u64, tuning.horizon));
        let arriving = rate_of(downlink.arrived.bytes(now, tuning.horizon));
        // A link whose rate is unknown is granted four times what it has lately carried, as in a slow start.
        let guess = (4 * arriving).max(rate_of(tuning.first_window));
        let rate = links.downlink_kbit_s().map_or(guess, u64::from).clamp(8, u64::from(u32::MAX / 2));
        let on_link = links.downlink_queue(now);
        self.window.review(now, links.pong_lag(), !self.grant_queue.is_empty(), tuning);
        // Some senders are busy elsewhere, so while the link is not full more is granted than it carries. Once it is,
        // a little less is, so that a queue drains.
        let drained = rate - rate / 10;
        let alone = if on_link > tuning.queue_target * 2 { drained } else { rate };
        let shared = (drained + 3 * alone.saturating_sub(arriving)).min(rate + rate / 4);
        downlink.capacity = Capacity { shared_kbit_s: shared as u32, alone_kbit_s: alone as u32 };
        downlink.kbit_s = rate as u32;
        // Pings pass the shares that wait at relays, and tell of a crowd only when it has come.
        downlink.delay = on_link.max(time_to_send(self.grant_queue.unscheduled(), downlink.kbit_s));
        let ([highest, before], ends_at) = downlink.highest;
        downlink.highest = match now < ends_at {
            true => ([highest.max(downlink.kbit_s), before], ends_at),
            false => ([downlink.kbit_s, highest], now + tuning.longest_quiet),
        };
    }

    pub fn on_challenge(&mut self, now: Time, tuning: &OfficeTuning) {
        self.downlink.newcomers.add(now, tuning.horizon, NEWCOMER);
    }

    /// The nth of a crowd gets an nth of the horizon, so that 30 first windows take about 4 s of the downlink.
    fn crowded_window(&self, senders: usize, tuning: &OfficeTuning) -> Option<u32> {
        let crowd = senders + self.downlink.newcomers.latest().div_ceil(NEWCOMER / 2) / 2;
        let window = self.downlink.proven_bytes.filter(|_| crowd > 1)? / crowd;
        (window < tuning.widest_first_window).then_some(window as u32)
    }

    pub fn note_arrival(&mut self, frame_len: usize) {
        self.downlink.just_arrived += cost_on_link(frame_len);
    }

    fn space_limit(&self, tuning: &OfficeTuning) -> usize {
        self.memory.space_limit(self.inbox_room.bytes(), tuning)
    }

    fn is_behind(&self) -> bool {
        self.memory.is_disk_behind() || self.memory.is_spill_behind()
    }

    pub fn room_for(&self, peer: OfficeId, tuning: &OfficeTuning) -> ReceiveRoom {
        let (memory, space_limit) = (&self.memory, self.space_limit(tuning));
        let (space, spare_space) = memory.space_for(peer, space_limit);
        let (spare_kbit_s, senders) = self.grant_queue.spare(self.downlink.capacity);
        let work_delay = self.window.delay(tuning);
        let delay = self.downlink.delay.max(work_delay);
        let is_crowded = self.is_behind() || delay > tuning.crowded_delay();
        ReceiveRoom {
            lent_disk: self.inbox_room.lent(),
            has_room_for_shares: memory.has_room_for_shares(),
            for_jobs: memory.for_jobs(peer),
            space,
            spare_space,
            space_limit,
            quickest: memory.quickest(),
            downlink_kbit_s: self.downlink.kbit_s,
            highest_kbit_s: self.downlink.highest.0.into_iter().fold(0, u32::max),
            delay,
            first_window_kbit_s: if is_crowded { 0 } else { spare_kbit_s / senders.max(1) as u32 },
            crowded_window: if work_delay > tuning.crowded_delay() {
                Some(0)
            } else {
                self.crowded_window(senders, tuning)
            },
            is_unused: senders == 0 && self.grant_queue.is_empty(),
            widest_window: (memory.limit() / 2).min(space.bytes + spare_space / 4) / senders.max(1),
            has_predecessor: self.has_predecessor,
        }
    }

    fn next_grant(&self, tuning: &OfficeTuning) -> Option<(OfficeId, Priority, u32)> {
        let has_room = |granted| self.window.has_room(granted) && !self.is_behind();
        self.grant_queue.next(self.downlink.capacity, tuning.turn_costs, has_room)
    }

    /// Someone who waits for memory or space that is now there.
    pub fn next_with_room(&self, tuning: &OfficeTuning) -> Option<OfficeId> {
        self.memory.next_served(self.space_limit(tuning))
    }

    pub fn has_any_to_serve(&self, tuning: &OfficeTuning) -> bool {
        self.next_grant(tuning).is_some() || self.next_with_room(tuning).is_some()
    }
}

impl Office {
    /// Gives the office somewhere to put arriving mail that does not fit in memory. Without one, that is dropped.
    pub fn with_scratch(mut self, scratch: impl Scratch + 'static) -> Self {
        self.inbound.scratch = Some(Arc::new(scratch));
        self
    }

    pub fn pace(&self) -> Pace {
        Pace {
            uplink_kbit_s: self.links.uplink().kbit_s(),
            downlink_kbit_s: self.links.downlink_kbit_s(),
            work_window: self.inbound.window.width(),
            work: self.inbound.window.held(),
        }
    }

    /// Grants the downlink to the head of the queue, while some of it is free.
    pub(super) fn grant_downlink(&mut self) {
        while let Some((peer, priority, kbit_s)) = self.inbound.next_grant(&self.tuning.office) {
            self.wake(peer, |it, cx| it.grant(cx, priority, kbit_s));
        }
    }

    /// Spills while memory is short, and drops idle transfers while space or disk is. Returns when to look again.
    pub(super) fn relieve_receive_memory(&mut self) -> Time {
        while let Some(peer) = self.inbound.memory.next_to_spill() {
            let (extents, bytes) = self.call_and_book(peer, |it, _| it.begin_spill());
            self.inbound.memory.begin_spill(bytes);
            let work = Work::Spill { scratch: self.inbound.scratch.clone(), extents, bytes };
            self.tasks.push(Task::Work(Job { peer, ticket: 0, work }));
        }
        if std::mem::take(&mut self.inbound.was_measured_short) {
            for peer in self.inbound.memory.senders_with_idle_transfers().collect::<Vec<_>>() {
                self.wake(peer, |_, _| ());
            }
        }
        let idle = self.tuning.office.idle_transfer;
        while let Some((since, peer)) = self.inbound.memory.next_to_evict() {
            if self.now < since + idle {
                return since + idle;
            }
            self.wake(peer, |it, cx| it.evict_idle(cx));
            if self.inbound.next_with_room(&self.tuning.office).is_some() {
                break;
            }
        }
        // Capacity comes back as the link empties, of which nothing else tells.
        if self.inbound.grant_queue.is_empty() { Time::MAX } else { self.now + self.tuning.office.queue_target }
    }

    pub(super) fn on_spilled(&mut self, peer: OfficeId, bytes: usize, result: std::io::Result<()>) {
        self.inbound.memory.end_spill(bytes);
        if let Err(error) = result {
            self.links.warn_sparingly(self.now, Warning::ScratchFailed(error.to_string()));
            if self.owned.holds(peer) {
                self.wake(peer, |it, cx| it.evict_all(cx));
            }
        }
    }
}
