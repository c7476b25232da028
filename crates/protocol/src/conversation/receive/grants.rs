//! What one sender has asked to send, and how far each of those transfers is granted.
//!
//! A grant holds a part of the downlink's rate for as long as its bytes should take. So a slow sender holds only its
//! own rate, a stopped one soon holds none, and nothing that was granted is ever taken back.

use crate::conversation::context::Context;
use crate::pacer::{bytes_in, time_to_send};
use crate::wire::{Demand, Grant, TransferId, Want};
use crate::{OfficeTuning, Time};
use splitmesh_sharing::{MAX_BODY, MAX_SHARES, Priority, STRIPE_LEN};

/// A grant covers so many frames, so that one that a jammer drops does not leave its sender waiting.
const LEAST_FRAMES: u64 = 3;

/// No manifest has a higher peak: the largest payload, and a stripe of as many shares as there can be.
const LARGEST_PEAK: usize = 2 * MAX_BODY + MAX_SHARES as usize * STRIPE_LEN;

/// What a sender holds of the recipient's downlink, and what it waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DownlinkUse {
    /// By priority.
    pub flows: [FlowUse; 3],
    /// Its shares have lately been arriving.
    pub is_active: bool,
    /// What is still to come of the transfers that it has begun with no grant.
    pub unscheduled: usize,
    /// Its work that is still to come or to be decoded.
    pub work: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FlowUse {
    pub held_kbit_s: u32,
    /// What it would hold if the downlink were free.
    pub wanted_kbit_s: u32,
    /// Its place in the queue, while it waits for a grant or for a higher rate.
    pub turn: Option<Time>,
    /// It needs a grant, even at the rate that it has.
    pub is_due: bool,
    /// The work that is granted and still to come.
    pub work: usize,
}

/// A transfer that its sender has asked for. Offsets count all the bytes of shares that it has sent, repairs too.
struct Wanted {
    id: TransferId,
    priority: Priority,
    space: usize,
    is_admitted: bool,
    /// All before this has arrived or is lost.
    seen: u64,
    granted: u64,
    end: u64,
    /// How far repairs have moved its end. That counts against its turn, or one that never ended would always be first.
    extended: u64,
}

impl Wanted {
    fn outstanding(&self) -> u64 {
        self.granted.min(self.end).saturating_sub(self.seen)
    }

    fn ungranted(&self) -> u64 {
        self.end.saturating_sub(self.granted.max(self.seen))
    }
}

/// One priority's transfers, which are granted and sent in order.
#[derive(Clone, Copy, Default)]
struct Flow {
    /// The rate that its last grant was for, and when that should all have come.
    kbit_s: u32,
    due_at: Time,
    /// The rate that its sender is told to keep to, unless its path holds it to less.
    pace_kbit_s: Option<u32>,
    /// That rate is reviewed then, though the grant may last much longer.
    renew_at: Option<Time>,
    is_renewal_due: bool,
    /// When its first share should have come, how much has since, and when the last did.
    begins_at: Time,
    used: u64,
    used_at: Time,
    /// The most that it is believed to reach, since a grant came late.
    most_kbit_s: Option<u32>,
    /// It queues for more once no more than this is outstanding.
    refill_at: u64,
    /// The first transfer that lacks a grant, and since when it has been that.
    head: Option<(TransferId, Time)>,
    /// That transfer has no space yet.
    is_blocked: bool,
}

#[derive(Default)]
pub(super) struct Grants {
    wanted: Vec<Wanted>,
    flows: [Flow; 3],
    /// The most that the sender's uplink carries.
    sender_kbit_s: Option<u32>,
    round_trip: Time,
    frame_len: u64,
    /// When the next share should have come, if there is no queue.
    expected_at: Time,
    /// The last grant has brought nothing, and has been repeated.
    is_repeated: bool,
    /// After so many more bytes, what it holds or waits for has changed.
    review_in: u64,
}

impl Grants {
    /// A demand lists all that the sender has yet to send. `seen` gives how much of a transfer has arrived or is lost, or
    /// `None` if it needs no more.
    pub fn on_demand(&mut self, now: Time, demand: Demand, round_trip: Time, seen: impl Fn(&Want) -> Option<u64>) {
        let before = std::mem::take(&mut self.wanted);
        for want in demand.wants {
            let Some(seen) = seen(&want).filter(|_| self.get(want.id).is_none()) else { continue };
            let known = before.iter().find(|known| known.id == want.id);
            self.wanted.push(Wanted {
                id: want.id,
                priority: want.priority(),
                space: known.map_or((want.space as usize).min(LARGEST_PEAK), |known| known.space),
                is_admitted: known.is_some_and(|known| known.is_admitted),
                seen: known.map_or(0, |known| known.seen).max(seen),
                granted: known.map_or(0, |known| known.granted),
                end: want.end,
                extended: known.map_or(0, |known| known.extended.saturating_add(want.end.saturating_sub(known.end))),
            });
        }
        // A very low rate can keep a sender waiting past its grant's end, after which nothing else would review that rate.
        for flow in self.flows.iter_mut().filter(|flow| flow.pace_kbit_s.is_some()) {
            flow.due_at = flow.due_at.max(now);
        }
        // A queue that grants have built lengthens the round trip, and must not widen them in turn.
        self.round_trip = if before.is_empty() { round_trip } else { round_trip.min(self.round_trip) };
        (self.sender_kbit_s, self.frame_len) = (demand.kbit_s, demand.share_len.into());
    }

    pub fn pace_kbit_s(&self, priority: Priority) -> Option<u32> {
        self.flows[priority as usize].pace_kbit_s
    }

    pub fn is_empty(&self) -> bool {
        self.wanted.is_empty()
    }

    fn get(&self, id: TransferId) -> Option<&Wanted> {
        self.wanted.iter().find(|wanted| wanted.id == id)
    }

    /// The transfer needs no more shares.
    pub fn remove(&mut self, id: TransferId) {
        self.wanted.retain(|wanted| wanted.id != id);
    }

    /// The transfers that have space set aside, and how much.
    pub fn admitted(&self) -> impl Iterator<Item = (TransferId, usize)> {
        self.wanted.iter().filter(|wanted| wanted.is_admitted).map(|wanted| (wanted.id, wanted.space))
    }

    /// The transfer is idle only because it waits for its turn.
    pub fn is_queued(&self, id: TransferId) -> bool {
        self.get(id).is_some_and(|wanted| self.is_waiting(wanted.priority))
    }

    /// Whether a frame at this offset would tell of progress.
    pub fn is_advanced_by(&self, id: TransferId, offset: u64) -> bool {
        self.get(id).is_some_and(|wanted| offset > wanted.seen)
    }

    /// A frame that ends at `offset` has come. Returns whether to book the sender's use again.
    pub fn on_frame(&mut self, now: Time, id: TransferId, offset: u64, len: usize) -> bool {
        let Some(wanted) = self.wanted.iter_mut().find(|wanted| wanted.id == id) else { return false };
        let advance = offset.saturating_sub(wanted.seen);
        wanted.seen += advance;
        // A first window says nothing of the last grant's pace, however long ago that was.
        if wanted.granted > 0 {
            let flow = &mut self.flows[wanted.priority as usize];
            (flow.used, flow.used_at) = (flow.used + advance, now);
        }
        (self.frame_len, self.expected_at) = (len as u64, self.expected_at.max(now));
        self.review_in = self.review_in.saturating_sub(advance);
        advance > 0 && self.review_in == 0
    }

    fn of(&self, priority: Priority) -> impl Iterator<Item = &Wanted> {
        self.wanted.iter().filter(move |wanted| wanted.priority == priority)
    }

    fn head(&self, priority: Priority) -> Option<&Wanted> {
        self.of(priority).find(|wanted| wanted.ungranted() > 0)
    }

    /// What the sender can still send before it needs a grant. Credit behind the head waits for the head.
    fn usable(&self, priority: Priority) -> u64 {
        let ahead = self.of(priority).take_while(|wanted| wanted.ungranted() == 0);
        ahead.chain(self.head(priority)).map(Wanted::outstanding).sum()
    }

    /// All that is granted and has not come.
    pub fn outstanding(&self) -> u64 {
        self.wanted.iter().map(Wanted::outstanding).sum()
    }

    fn is_waiting(&self, priority: Priority) -> bool {
        let flow = &self.flows[priority as usize];
        !flow.is_blocked
            && (self.head(priority).is_some() && self.usable(priority) <= flow.refill_at || flow.is_renewal_due)
    }

    fn path_kbit_s(&self, cx: &Context) -> u32 {
        self.sender_kbit_s.unwrap_or(u32::MAX).clamp(1, cx.room.receiving.downlink_kbit_s)
    }

    /// A sender may be busy elsewhere, and either link slower than it is said to be. So one whose last grant came late
    /// is granted twice the rate that it reached, and that doubles with each grant that comes in time.
    fn review_pace(&self, cx: &Context, priority: Priority) -> Option<u32> {
        let flow = &self.flows[priority as usize];
        if flow.used == 0 {
            return flow.most_kbit_s;
        }
        let reached = flow.used * 8 / (flow.used_at.saturating_sub(flow.begins_at).as_millis() as u64).max(1);
        let twice = u32::try_from(reached * 2).unwrap_or(u32::MAX).max(1);
        if flow.used_at > flow.due_at + grace(cx) + cx.tuning.horizon {
            Some(twice)
        } else {
            flow.most_kbit_s.map(|most| most.saturating_mul(2).max(twice))
        }
    }

    /// Grants one priority as much as `free_kbit_s` carries until the next grant can arrive, and adds that to `granted`.
    /// It stops at a transfer that has no space, and gives that one.
    pub fn grant(
        &mut self,
        cx: &Context,
        priority: Priority,
        free_kbit_s: u32,
        granted: &mut u64,
    ) -> Option<(TransferId, usize)> {
        let (tuning, most_kbit_s) = (cx.tuning, self.review_pace(cx, priority));
        let kbit_s = free_kbit_s.min(most_kbit_s.unwrap_or(u32::MAX)).clamp(1, self.path_kbit_s(cx));
        let pace_kbit_s = Some(free_kbit_s).filter(|free| *free < self.path_kbit_s(cx));
        let carried = |time| bytes_in(time, kbit_s) as u64;
        let refill_at = carried(self.round_trip + tuning.horizon / 2).max(self.frame_len * (LEAST_FRAMES - 1));
        let target = refill_at + carried(tuning.horizon / 2).max(self.frame_len).max(1);
        let begins_at = if self.usable(priority) > 0 { cx.now } else { cx.now + self.round_trip };
        let is_short = self.usable(priority) <= refill_at.max(self.flows[priority as usize].refill_at);
        let (mut left, mut is_blocked, granted_before) = (if is_short { target } else { 0 }, false, *granted);
        for wanted in self.wanted.iter_mut().filter(|wanted| wanted.priority == priority) {
            left = left.saturating_sub(wanted.outstanding());
            let more = wanted.ungranted().min(left);
            if more > 0 {
                is_blocked = !wanted.is_admitted;
                if is_blocked {
                    break;
                }
                wanted.granted = wanted.granted.max(wanted.seen) + more;
                (left, *granted) = (left - more, *granted + more);
            }
        }
        let (before, is_more) = (self.flows[priority as usize], *granted > granted_before);
        let due_at = cx.now + self.round_trip + time_to_send(self.usable(priority) as usize, kbit_s);
        let due_at = if is_more || kbit_s < before.kbit_s { due_at } else { before.due_at };
        let renew_at = pace_kbit_s.map(|_| cx.now + tuning.horizon);
        let flow = &mut self.flows[priority as usize];
        *flow = Flow {
            kbit_s,
            pace_kbit_s,
            renew_at,
            is_renewal_due: false,
            due_at,
            begins_at,
            used: 0,
            most_kbit_s,
            refill_at,
            is_blocked,
            ..*flow
        };
        if is_more {
            (self.expected_at, self.is_repeated) = (cx.now + self.round_trip, false);
        }
        debug_assert!(!self.is_waiting(priority), "a grant takes its sender out of the queue");
        self.blocked(priority)
    }

    /// The transfer that holds up a priority for lack of space, and how much it needs.
    pub fn blocked(&self, priority: Priority) -> Option<(TransferId, usize)> {
        self.head(priority).filter(|_| self.flows[priority as usize].is_blocked).map(|head| (head.id, head.space))
    }

    /// The transfer has its space, so its priority queues again.
    pub fn set_admitted(&mut self, id: TransferId) {
        for wanted in self.wanted.iter_mut().filter(|wanted| wanted.id == id) {
            (wanted.is_admitted, self.flows[wanted.priority as usize].is_blocked) = (true, false);
        }
    }

    /// When its last grant may have been lost, if nothing has come.
    fn quiet_at(&self, cx: &Context) -> Time {
        let under_way = Priority::ALL.into_iter().filter(|priority| self.usable(*priority) > 0);
        let fastest = under_way.map(|priority| self.flows[priority as usize].kbit_s).max().unwrap_or(u32::MAX);
        let frames = time_to_send((self.frame_len * LEAST_FRAMES) as usize, fastest);
        self.expected_at + frames + grace(cx)
    }

    /// For a transfer that is wanted, when a share last came or was expected. A low rate keeps shares far apart.
    pub fn last_moved(&self, id: TransferId) -> Option<Time> {
        let flow = &self.flows[self.get(id)?.priority as usize];
        Some(self.expected_at.max(flow.pace_kbit_s.map_or(Time::ZERO, |_| flow.due_at)))
    }

    /// How long a wanted transfer takes with its path to itself.
    pub fn duration(&self, cx: &Context, id: TransferId) -> Option<Time> {
        self.get(id).map(|wanted| time_to_send(wanted.space, self.path_kbit_s(cx)))
    }

    /// The same for the quickest that has space and is next in its priority: of the urgent ones, and of all.
    pub fn quickest(&self, cx: &Context) -> [Option<Time>; 2] {
        let next = |priority| self.duration(cx, self.of(priority).next().filter(|wanted| wanted.is_admitted)?.id);
        [next(Priority::Urgent), Priority::ALL.into_iter().filter_map(next).min()]
    }

    /// Whether the last grant may have been lost, and is to be said again. True once for each grant.
    pub fn needs_repeating(&mut self, cx: &Context) -> bool {
        let is_unused = cx.now >= self.quiet_at(cx) && self.outstanding() > self.frame_len;
        is_unused && !std::mem::replace(&mut self.is_repeated, true)
    }

    /// When a grant next stops holding its rate.
    pub fn lapses_at(&self, cx: &Context) -> Time {
        let holding = Priority::ALL.into_iter().filter(|priority| self.usable(*priority) > 0);
        let ends = holding
            .map(|priority| &self.flows[priority as usize])
            .flat_map(|flow| [flow.due_at + grace(cx), self.quiet_at(cx), flow.renew_at.unwrap_or(Time::MAX)]);
        ends.filter(|at| cx.now < *at).min().unwrap_or(Time::MAX)
    }

    /// The rate at which so many bytes would keep the path full, with the queue at its target.
    fn rate_for(&self, bytes: u64, tuning: &OfficeTuning) -> u32 {
        let millis = (self.round_trip + tuning.queue_target).as_millis().max(1) as u64;
        u32::try_from((bytes * 8).div_ceil(millis)).unwrap_or(u32::MAX)
    }

    fn work_to_come(&self, bytes: u64, kbit_s: u32, tuning: &OfficeTuning) -> usize {
        let bytes = bytes.min(u32::MAX.into()) as usize;
        let work = tuning.work_of(bytes / (self.frame_len as usize).max(1), bytes);
        tuning.work_to_come(work, self.round_trip + time_to_send(bytes, kbit_s.max(1)))
    }

    pub fn usage(&mut self, cx: &Context) -> DownlinkUse {
        let (mut usage, downlink_kbit_s) = (DownlinkUse::default(), cx.room.receiving.downlink_kbit_s);
        // No one sender counts for all of the downlink, so one that lies about its pace or its progress stops no other.
        let mut most = self.path_kbit_s(cx).min(downlink_kbit_s - downlink_kbit_s / 8);
        self.review_in = u64::MAX;
        for priority in Priority::ALL {
            let head = self.head(priority).map(|head| (head.id, head.extended.saturating_add(head.end - head.seen)));
            let usable = self.usable(priority);
            let flow = &mut self.flows[priority as usize];
            flow.head = head.map(|(id, _)| flow.head.filter(|(known, _)| *known == id).unwrap_or((id, cx.now)));
            flow.is_blocked &= head.is_some();
            let is_holding = cx.now < flow.due_at + grace(cx);
            flow.is_renewal_due = is_holding && usable > 0 && flow.renew_at.is_some_and(|at| cx.now >= at);
            let (flow, is_waiting) = (*flow, self.is_waiting(priority));
            // While more is to come it keeps its rate. The last of a grant frees it a round trip ahead, for the next.
            let is_steady = head.is_some() && usable > flow.refill_at;
            let held = if is_steady { flow.kbit_s } else { flow.kbit_s.min(self.rate_for(usable, cx.tuning)) };
            if usable > 0 {
                let tail = bytes_in(self.round_trip + cx.tuning.queue_target, flow.kbit_s) as u64;
                let next = if is_steady { flow.refill_at } else { usable.min(tail).saturating_sub(tail / 3) };
                self.review_in = self.review_in.min(usable - next);
            }
            // One that is all granted is as near to its end as any, and is only having its rate reviewed.
            let turn = flow.head.zip(head).map_or(Time::ZERO, |((_, since), (_, left))| {
                since + time_to_send(left.min(u32::MAX.into()) as usize, downlink_kbit_s) * cx.tuning.patience
            });
            let held_kbit_s = if is_holding { held.min(most) } else { 0 };
            let all = self.of(priority).map(|wanted| wanted.outstanding() + wanted.ungranted()).sum();
            let could_use = self.rate_for(all, cx.tuning).min(most).min(flow.most_kbit_s.unwrap_or(u32::MAX));
            // One that has less than it could use keeps its place, so that no later turn takes what comes free.
            let is_short = is_steady && is_holding && held_kbit_s < could_use;
            let turn = (is_waiting || is_short).then_some(turn);
            let wanted_kbit_s = if turn.is_some() { could_use.max(held_kbit_s) } else { held_kbit_s };
            let work = if is_holding { self.work_to_come(usable, flow.kbit_s, cx.tuning) } else { 0 };
            usage.flows[priority as usize] = FlowUse { held_kbit_s, wanted_kbit_s, turn, is_due: is_waiting, work };
            usage.work += work;
            most -= wanted_kbit_s.min(most - most / 16);
        }
        usage
    }

    /// A priority that lacks grants is in the queue, waits for space, or has credit that its sender can use.
    pub fn assert_invariants(&self) {
        assert!(self.wanted.iter().all(|wanted| wanted.is_admitted || wanted.granted == 0), "a grant has no space");
        for priority in Priority::ALL.into_iter().filter(|priority| self.head(*priority).is_some()) {
            let has_way_on = self.is_waiting(priority) || self.blocked(priority).is_some() || self.usable(priority) > 0;
            assert!(has_way_on, "{priority:?} mail would never be granted");
        }
    }

    pub fn ack(&self) -> Vec<Grant> {
        let grant = |&Wanted { id, priority, seen, granted, end, .. }: &Wanted| Grant {
            id,
            seen,
            granted,
            end,
            kbit_s: self.flows[priority as usize].pace_kbit_s,
        };
        self.wanted.iter().map(grant).collect()
    }
}

/// How much later than expected a share may be.
fn grace(cx: &Context) -> Time {
    cx.tuning.queue_target * 2 + cx.room.receiving.delay
}
