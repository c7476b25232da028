//! Sets memory and scratch disk aside for a sender's transfers, and gives up those that have stopped.

use super::Receiver;
use super::partial::Partial;
use crate::conversation::context::{Claim, Context, Event};
use crate::job::Extent;
use crate::store::is_disk_short;
use crate::wire::{Control, TransferId};
use crate::{Time, Warning};
use splitmesh_sharing::Priority;

/// What a sender's transfers hold of the recipient's memory and scratch disk, and what they wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ArrivingUse {
    /// Memory that a spill would free, and memory that it would not.
    pub spillable: usize,
    pub pinned: usize,
    /// Memory in which stripes are decoded.
    pub jobs: Claim,
    /// Memory and scratch disk together: taken in turn, and out of turn.
    pub space: Claim,
    pub spare_space: usize,
    /// The time that its quickest transfer with space takes: of the urgent ones, and of all.
    pub quickest: [Option<Time>; 2],
    /// When its idlest transfer last moved.
    pub idle_since: Option<Time>,
    /// The most disk that its shares can take: spilled, and in the share log with their frames.
    pub most_disk: usize,
}

impl Receiver {
    /// Each transfer that has space, and how much: those that have begun, and those that are only granted.
    fn holders(&self) -> impl Iterator<Item = (TransferId, usize)> {
        let granted = self.grants.iter().flat_map(|grants| grants.admitted());
        let begun = self.transfers.iter().map(|(id, partial)| (id, partial.manifest.peak_bytes()));
        begun.chain(granted.filter(|(id, _)| self.transfers.get(*id).is_none()))
    }

    /// When a transfer last moved. `None` while only this office holds it up.
    pub(super) fn idle_since(&self, id: TransferId) -> Option<Time> {
        let (partial, grants) = (self.transfers.get(id), self.grants.as_deref());
        let granted_at = grants.and_then(|grants| grants.last_moved(id));
        let is_held_up = grants.is_some_and(|grants| grants.is_queued(id))
            || partial.is_some_and(|partial| partial.working() > 0 || partial.next_job_bytes().is_some());
        partial.map(|partial| partial.progress_at).max(granted_at).filter(|_| !is_held_up)
    }

    /// What one sender may hold. Its other mail cannot use up urgent mail's part.
    fn quota(cx: &Context, is_urgent: bool) -> usize {
        cx.tuning.sender_quota.min(cx.room.receiving.space_limit / 2) * if is_urgent { 2 } else { 1 }
    }

    /// Sets `space` aside for a transfer, unless it has as much already.
    pub(super) fn admit(&mut self, cx: &mut Context, id: TransferId, space: usize, is_urgent: bool) -> bool {
        let has = self.holders().find(|(holder, _)| *holder == id).map(|(_, has)| has);
        let Some(more) = space.checked_sub(has.unwrap_or(0)).filter(|more| *more > 0 || has.is_none()) else {
            return true;
        };
        let is_small = is_urgent || space <= cx.tuning.first_window;
        if !self.make_room_within_quota(cx, id, space, is_small) {
            return false;
        }
        if !self.out_of_turn.contains(&id) && cx.room.receiving.space.take(more) {
            return true;
        }
        let may_pass = more <= self.room_to_pass(cx, id, space, is_urgent);
        if may_pass {
            cx.room.receiving.spare_space -= more;
            self.out_of_turn.insert(id);
        }
        may_pass
    }

    /// The space that a transfer may take out of turn. One that is far quicker than all that hold space would wait many
    /// times its own length for them. Few pass so at once, since each must be twice as quick as the last.
    fn room_to_pass(&self, cx: &Context, id: TransferId, space: usize, is_urgent: bool) -> usize {
        let room = &cx.room.receiving;
        let duration = self.grants.as_ref().and_then(|grants| grants.duration(cx, id));
        let eighths_left_to_others = match () {
            _ if space <= cx.tuning.first_window => 0,
            _ if duration.is_some_and(|own| own * 2 <= room.quickest[usize::from(!is_urgent)]) => 1,
            _ if is_urgent => 6,
            _ => 8,
        };
        room.spare_space.saturating_sub(room.space_limit / 8 * eighths_left_to_others)
    }

    /// A sender's own transfers give way if they are idle, or have no more shares than jammers can have replayed.
    fn make_room_within_quota(&mut self, cx: &mut Context, id: TransferId, space: usize, is_urgent: bool) -> bool {
        loop {
            let others = || self.holders().filter(|(holder, _)| *holder != id);
            let (count, held) = others().fold((0, 0), |(count, held), (_, space)| (count + 1, held + space));
            if count == 0 || count < Control::MAX_TRANSFERS && held + space <= Self::quota(cx, is_urgent) {
                return true;
            }
            let is_stray = |id| {
                let is_wanted = self.grants.as_ref().is_some_and(|grants| grants.last_moved(id).is_some());
                let is_slight = |partial: &Partial| partial.is_arriving() && partial.shares() <= cx.jammers();
                !is_wanted && self.transfers.get(id).is_some_and(is_slight)
            };
            let idle = others().filter_map(|(other, _)| Some((self.idle_since(other)?, other)));
            let gives_way =
                idle.filter(|(since, other)| cx.now >= *since + cx.tuning.idle_transfer || is_stray(*other));
            let Some((_, idlest)) = gives_way.min() else { return false };
            self.evict(cx, idlest);
        }
    }

    /// Stripes that come out of order take more than their transfer was admitted with. The first never waits for that.
    pub(super) fn has_space_to_run_ahead(&self, cx: &Context) -> bool {
        let (room, overrun) = (&cx.room.receiving, self.overrun());
        overrun == 0 || overrun <= Self::quota(cx, false) && room.spare_space > room.space_limit / 16
    }

    fn overrun(&self) -> usize {
        self.transfers.iter().map(|(_, partial)| partial.overrun()).sum()
    }

    fn evict(&mut self, cx: &mut Context, id: TransferId) {
        self.grants.iter_mut().for_each(|grants| grants.remove(id));
        cx.events.queue.extend((self.transfers.drop_if(|other, _| other == id) > 0).then_some(Event::Evicted));
    }

    fn evict_if(&mut self, cx: &mut Context, goes: impl Fn(&Self, TransferId) -> bool) {
        let gone: Vec<TransferId> = self.holders().map(|(id, _)| id).filter(|id| goes(self, *id)).collect();
        gone.into_iter().for_each(|id| self.evict(cx, id));
    }

    /// Others wait for space. Drops what has stopped arriving, which its sender can send again.
    pub fn evict_idle(&mut self, cx: &mut Context) {
        let (now, idle) = (cx.now, cx.tuning.idle_transfer);
        self.evict_if(cx, |it, id| it.idle_since(id).is_some_and(|since| now >= since + idle));
    }

    /// The scratch disk has failed, and the memory is needed all the same.
    pub fn evict_all(&mut self, cx: &mut Context) {
        self.evict_if(cx, |_, _| true);
        // Nothing could be delivered either, so the sender must not begin again.
        if cx.room.inbox == 0 {
            self.has_no_disk = true;
            cx.warn_about_peer(Warning::InboxFull);
            self.ack_by(cx.now);
        }
    }

    /// Drops what has been abandoned, or is idle on a disk that other mail needs. Returns when to look again.
    pub(super) fn expire(&mut self, cx: &mut Context) -> Time {
        let (now, tuning, is_disk_short) = (cx.now, cx.tuning, is_disk_short(cx.room.inbox));
        // The pieces behind one that waits may hold the room that some file needs to finish.
        let is_disk_short = is_disk_short || self.has_waiting_file();
        let expiry = |it: &Self, id| {
            let is_worth_keeping = it.transfers.get(id).is_some_and(|it| it.received() > tuning.urgent_window() as u64);
            let takes_disk =
                it.transfers.get(id).is_some_and(|it| it.has_spilled) || it.logged.values().any(|logged| *logged == id);
            let kept = match takes_disk && is_disk_short {
                true => tuning.idle_transfer,
                false => tuning.abandoned_after[usize::from(is_worth_keeping)],
            };
            it.idle_since(id).map_or(Time::MAX, |since| since + kept)
        };
        self.evict_if(cx, |it, id| now >= expiry(it, id));
        let mut out_of_turn = std::mem::take(&mut self.out_of_turn);
        out_of_turn.retain(|id| self.holders().any(|(holder, _)| holder == *id));
        self.out_of_turn = out_of_turn;
        self.holders().map(|(id, _)| expiry(self, id)).min().unwrap_or(Time::MAX)
    }

    /// Lets each priority that waits for space queue for grants again, if it can have it. Returns when to try again.
    pub(super) fn unblock(&mut self, cx: &mut Context) -> Time {
        let mut retry_at = Time::MAX;
        self.wanted_space = None;
        for priority in Priority::ALL {
            let Some((id, space)) = self.grants.as_ref().and_then(|grants| grants.blocked(priority)) else { continue };
            let is_urgent = priority == Priority::Urgent;
            if self.admit(cx, id, space, is_urgent) {
                self.grants.iter_mut().for_each(|grants| grants.set_admitted(id));
                continue;
            }
            // One that its own quota holds up must not hold up others.
            if self.make_room_within_quota(cx, id, space, is_urgent) {
                self.wanted_space.get_or_insert(space);
            }
            retry_at = cx.now + cx.tuning.retry_pause;
        }
        retry_at
    }

    /// Hands over all that it can of its memory, for a job to write.
    pub fn begin_spill(&mut self) -> (Vec<Extent>, usize) {
        let bytes = self.transfers.iter().map(|(_, partial)| partial.spillable()).sum();
        (self.transfers.begin_spill(), bytes)
    }

    /// For test builds.
    pub fn assert_invariants(&self) {
        self.transfers.assert_invariants();
        self.grants.iter().for_each(|grants| grants.assert_invariants());
        assert!(self.holders().count() <= Control::MAX_TRANSFERS, "a sender holds space for too many transfers");
    }

    pub fn memory_use(&self, cx: &Context) -> ArrivingUse {
        let quickest = self.grants.as_ref().map(|grants| grants.quickest(cx)).unwrap_or_default();
        let mut usage = ArrivingUse { spare_space: self.overrun(), quickest, ..ArrivingUse::default() };
        for (_, partial) in self.transfers.iter() {
            usage.spillable += partial.spillable();
            usage.most_disk += 3 * (partial.received() as usize + partial.to_come());
            usage.pinned += partial.pinned();
            usage.jobs.held += partial.working();
            usage.jobs.wanted = partial.next_job_bytes().into_iter().chain(usage.jobs.wanted).min();
        }
        for (id, space) in self.holders() {
            *if self.out_of_turn.contains(&id) { &mut usage.spare_space } else { &mut usage.space.held } += space;
            usage.idle_since = self.idle_since(id).into_iter().chain(usage.idle_since).min();
        }
        usage.space.wanted = self.wanted_space;
        usage
    }
}
