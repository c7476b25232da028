//! How much one sender may have on its way: what it needs, up to what its path carries within the horizon.

use crate::conversation::context::Context;
use crate::pacer::bytes_in;
use crate::wire::Demand;
use crate::{OfficeTuning, Time};

/// What a sender holds of the recipient's memory, and what it asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CreditUse {
    pub held: usize,
    /// Credit that it has yet to use.
    pub promised: usize,
    /// The part of that which may come within the horizon.
    pub expected: usize,
    /// Some of `held` came on credit, and so does not count against first windows.
    pub has_lease: bool,
    /// More credit that it could use, and the memory that must be free for its next transfer to finish.
    pub wanted: usize,
    pub to_finish: usize,
    pub is_urgent: bool,
    /// Counts its finished transfers, each of which ends its turn.
    pub turns: u64,
    /// In a crowd, a far sender would be last to ask and slowest to finish. So it joins the line as of this long ago.
    pub head_start: Time,
}

/// What a sender's transfers add up to.
#[derive(Clone, Copy, Default)]
pub(super) struct Holdings {
    pub held: usize,
    pub stored: usize,
    pub to_come: usize,
    /// The least memory with which one of those that are arriving could finish.
    pub to_finish: Option<usize>,
    /// The most that the sender may have stored.
    pub limit: usize,
    /// What it may send without credit, or zero while first windows are closed.
    pub first_window: u32,
    pub downlink_kbit_s: Option<u32>,
    /// The round trip to this office's nearest relays.
    pub round_trip_ms: u16,
}

#[derive(Default)]
pub(super) struct Credit {
    promised: usize,
    /// The part of the sender's stored and promised bytes that credit covers.
    leased: usize,
    granted_at: Time,
    /// The most that was promised in the latest run of grants. It may be on its way though the promise has lapsed.
    most_promised: u32,
    /// What the sender has said that it could use, less what has come since.
    demand: Demand,
    /// What the last ack allowed, less what has come since. `None` before any.
    allowed: Option<usize>,
    unacked: usize,
    turns: u64,
    /// Bytes of shares that were of no use, less what the useful ones excuse, and since when they are counted.
    wasted: isize,
    wasted_since: Time,
    /// The usual time between two shares of a transfer, and their usual length.
    gap: Time,
    share_len: usize,
    progress_at: Time,
}

impl Credit {
    pub fn on_demand(&mut self, demand: Option<Demand>) {
        self.demand = demand.unwrap_or_default();
        // A sender asks only for what it lacks.
        self.allowed = if demand.is_some() { Some(0) } else { self.allowed };
    }

    pub fn on_share(&mut self, now: Time, len: usize, is_first: bool, tuning: &OfficeTuning) {
        if !is_first {
            // One long pause is a loss, and must not pass for the path's pace.
            let gap = (now - self.progress_at).min(self.gap * 4 + tuning.stall * 2);
            (self.gap, self.share_len) = ((self.gap * 7 + gap) / 8, (self.share_len * 7 + len) / 8);
        }
        self.wasted -= if self.allowed == Some(0) { 0 } else { len as isize };
        self.promised = self.promised.saturating_sub(len);
        self.allowed = Some(self.allowed.unwrap_or(tuning.first_window).saturating_sub(len));
        self.demand.all = self.demand.all.saturating_sub(len as u32);
        (self.unacked, self.progress_at) = (self.unacked + len, now);
    }

    /// Whether an honest sender may have sent this share that is of no use: a spare, or one that found no room.
    pub fn tolerate(&mut self, cx: &Context, len: usize) -> bool {
        let (now, tuning) = (cx.now, cx.tuning);
        if now >= self.wasted_since + tuning.idle_credit {
            (self.wasted, self.wasted_since) = (self.wasted.min(0) / 2, now);
        }
        self.wasted += len as isize;
        let without_credit = 2 * tuning.first_window + tuning.overdraft_at(cx.links.downlink_kbit_s());
        self.wasted <= (without_credit + self.lately_promised(now, tuning)) as isize
    }

    fn lately_promised(&self, now: Time, tuning: &OfficeTuning) -> usize {
        if now < self.granted_at + tuning.idle_credit * 2 { self.most_promised as usize } else { 0 }
    }

    pub fn on_transfer_done(&mut self) {
        self.turns += 1;
    }

    pub fn grant(&mut self, now: Time, bytes: usize, stored: usize, tuning: &OfficeTuning) {
        self.promised += bytes;
        self.most_promised = u32::try_from(self.lately_promised(now, tuning).max(self.promised)).unwrap_or(u32::MAX);
        (self.leased, self.granted_at) = (stored + self.promised, now);
    }

    /// It has asked, and has yet to be given any.
    pub fn is_awaited(&self) -> bool {
        self.demand.all > 0 && self.promised == 0
    }

    pub fn is_promised(&self) -> bool {
        self.promised > 0
    }

    /// How much of `stored` came without credit.
    pub fn unleased(&self, stored: usize) -> usize {
        (stored + self.promised).saturating_sub(self.leased)
    }

    /// A transfer that has gained no share since then has stalled.
    pub fn expected_since(&self, now: Time, tuning: &OfficeTuning) -> Time {
        now.saturating_sub(self.gap * 3 + tuning.stall)
    }

    pub fn is_receiving(&self, now: Time, tuning: &OfficeTuning) -> bool {
        self.progress_at > self.expected_since(now, tuning)
    }

    /// Since the last share or grant, beyond the path's pace.
    pub fn idle_for(&self, now: Time) -> Time {
        now.saturating_sub((self.progress_at + self.gap * 3).max(self.granted_at))
    }

    /// A quarter of the window has come since the last ack, so the next is worth a look.
    pub fn is_update_due(&self) -> bool {
        self.unacked * 3 >= self.allowed.unwrap_or(0)
    }

    /// What comes in this time at the path's pace, once that is known.
    fn carried(&self, time: Time) -> Option<usize> {
        let bytes = (self.share_len as u128 * time.as_nanos()).checked_div(self.gap.as_nanos())?;
        Some(usize::try_from(bytes).unwrap_or(usize::MAX))
    }

    /// A sender that wanted more than the downlink's worth would never be satisfied, and never leave the line.
    fn path_window(&self, holdings: Holdings, tuning: &OfficeTuning) -> usize {
        let downlink = holdings.downlink_kbit_s.map_or(usize::MAX, |rate| bytes_in(tuning.horizon, rate));
        // Credit that took longer than it covers to come round would slow the pace, and so shrink without end.
        let carried = self.carried(tuning.horizon + Time::from_millis(holdings.round_trip_ms.into()) * 2);
        let unmeasured = if self.share_len > 0 || downlink < usize::MAX { usize::MAX } else { tuning.first_window };
        carried.unwrap_or(unmeasured).min(downlink).max(tuning.least_credit)
    }

    /// A slow or stopped sender must not hold the downlink with credit that it is not using. Senders that fill the
    /// link between them still count for twice as much as it carries.
    fn expected(&self, now: Time, tuning: &OfficeTuning) -> usize {
        let has_stopped = self.idle_for(now) >= tuning.horizon;
        if has_stopped { 0 } else { self.promised.min(self.carried(tuning.horizon * 2).unwrap_or(usize::MAX)) }
    }

    fn need(&self, holdings: Holdings) -> usize {
        holdings.to_come.max(self.demand.all as usize)
    }

    /// Gives up credit that is not being used. Returns when to look again.
    pub fn lapse(&mut self, now: Time, holdings: Holdings, tuning: &OfficeTuning) -> Time {
        // Between two transfers of a stream, credit is kept only for a moment.
        let is_between = holdings.to_come == 0 && self.progress_at > self.granted_at;
        let patience = if is_between { tuning.stall * 2 } else { tuning.idle_credit };
        let idle_for = self.idle_for(now);
        if self.promised > 0 && idle_for >= patience {
            (self.promised, self.demand) = (0, Demand::default());
        }
        self.promised = self.promised.min(self.need(holdings)).min(self.path_window(holdings, tuning));
        self.leased = self.leased.min(holdings.stored + self.promised);
        let next = if idle_for < tuning.horizon { patience.min(tuning.horizon) } else { patience };
        if self.promised > 0 { now + (next - idle_for) } else { Time::MAX }
    }

    pub fn usage(&self, now: Time, holdings: Holdings, tuning: &OfficeTuning) -> CreditUse {
        let need = self.need(holdings);
        let target = need.min(self.path_window(holdings, tuning)).min(holdings.limit.saturating_sub(holdings.stored));
        // A sender that has fallen silent gets no more until it asks.
        let is_active = self.demand.all > 0 || self.idle_for(now) < tuning.idle_credit;
        let is_short = need > self.allowed.unwrap_or(tuning.first_window) && self.promised < target - target / 4;
        let next = (self.demand.next as usize).min(holdings.limit);
        CreditUse {
            held: holdings.held,
            promised: self.promised,
            expected: self.expected(now, tuning),
            has_lease: self.leased > 0,
            wanted: if is_active && is_short { target - self.promised } else { 0 },
            to_finish: holdings.to_finish.unwrap_or(next).saturating_sub(self.promised),
            is_urgent: self.demand.is_urgent,
            turns: self.turns,
            head_start: Time::ZERO,
        }
    }

    /// The credit for an ack. A sender whose need is met may start on more, unless first windows are closed.
    pub fn advertise(&mut self, holdings: Holdings) -> u32 {
        let is_rationed = self.leased > 0 && self.need(holdings) > self.promised;
        let first_window = if is_rationed {
            0
        } else {
            (holdings.first_window as usize).saturating_sub(self.unleased(holdings.stored))
        };
        (self.allowed, self.unacked) = (Some(self.promised + first_window), 0);
        u32::try_from(self.promised + first_window).unwrap_or(u32::MAX)
    }
}
