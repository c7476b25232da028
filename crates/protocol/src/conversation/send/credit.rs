//! Which shares a sender has leave to send, and what it asks for. All of it follows from the newest ack.

use super::transfer::Transfer;
use super::{Path, Sender};
use crate::conversation::context::Context;
use crate::conversation::routes::Routes;
use crate::pacer::{bytes_in, time_to_send};
use crate::wire::{Ack, Control, Demand, Grant, Token, Want};
use crate::{OfficeTuning, Time};
use splitmesh_sharing::Priority;

const PACE_SLACK: Time = Time::from_millis(20);

/// One transfer's offsets, which count all the bytes of shares that it has sent.
#[derive(Default)]
pub(super) struct Credit {
    sent: u64,
    /// All before this was granted or has arrived, so it takes nothing of a first window.
    covered: u64,
    grant: Option<Grant>,
    /// When its last share was due at its grant's rate, and what that cost on the link.
    last_paced: (Time, usize),
}

impl Credit {
    fn granted(&self) -> u64 {
        self.grant.map_or(0, |grant| grant.granted)
    }

    pub fn has_grant(&self) -> bool {
        self.sent < self.granted()
    }

    /// The recipient knows of the transfer, and has granted none of it. It may have no space, and drop what comes unasked.
    pub fn awaits_first_grant(&self) -> bool {
        self.grant.is_some_and(|grant| grant.granted == 0)
    }

    /// How much of `unsent` no grant covers.
    pub fn lacking(&self, unsent: usize) -> usize {
        unsent.saturating_sub(self.granted().saturating_sub(self.sent) as usize)
    }

    /// The recipient may still be expecting shares that have been sent. A frame's offset is only to the KiB.
    pub fn has_unseen(&self) -> bool {
        self.grant.is_some_and(|grant| self.sent >> 10 > grant.seen >> 10)
    }

    /// The offset for the frame of the next share, if the recipient follows it.
    pub fn offset_after(&self, len: usize) -> Option<u64> {
        (self.granted() > 0).then_some(self.sent + len as u64)
    }

    /// When its next share may leave, at its grant's rate.
    pub fn ready_at(&self) -> Time {
        let (due_at, on_link) = self.last_paced;
        let kbit_s = self.grant.and_then(|grant| grant.kbit_s).filter(|_| self.has_grant());
        kbit_s.map_or(Time::ZERO, |kbit_s| due_at + time_to_send(on_link, kbit_s))
    }

    /// A share of `len` bytes leaves, and costs `on_link`. Returns whether a grant covers it.
    pub fn spend(&mut self, now: Time, len: usize, on_link: usize) -> bool {
        let is_granted = self.has_grant();
        // Some time may be made up, or each wait for the uplink would lower the rate.
        self.last_paced = (self.ready_at().max(now.saturating_sub(PACE_SLACK)), on_link);
        self.sent += len as u64;
        self.covered = self.covered.max(if is_granted { self.sent } else { 0 });
        is_granted
    }

    /// A transfer that was launched before goes on from the offset that the recipient knows.
    fn on_ack(&mut self, grant: Option<Grant>, received: u64) {
        let seen = grant.map_or(0, |grant| grant.seen).max(received).min(Control::MAX_OFFSET / 2);
        (self.grant, self.sent) = (grant, self.sent.max(seen));
        self.covered = self.covered.max(seen).max(self.granted().min(self.sent));
    }
}

impl Sender {
    pub(super) fn has_credit_for(&self, transfer: &Transfer, tuning: &OfficeTuning) -> bool {
        transfer.credit.has_grant() || transfer.next_len() <= self.window.left(transfer.priority(), tuning)
    }

    /// Until an ack names a first window: what keeps the path full until one can have come.
    pub(super) fn assume_first_window(&mut self, cx: &Context, path: &Path) {
        if !self.has_work() {
            return;
        }
        let (tuning, downlink_kbit_s, path_kbit_s) = (cx.tuning, self.downlink.kbit_s(), self.assumed_kbit_s(cx));
        let has_token = self.window.has_token();
        self.window.assume(cx.now, tuning, || {
            let round_trip = Routes::new(cx, &path.links.report).least_delay() * 2;
            // A stranger may be absent, and shares with no token are held to the least.
            let carried = if path.is_stranger || !has_token {
                0
            } else {
                bytes_in(round_trip * 2 + tuning.receipt_grace(), path_kbit_s)
            };
            let widest = tuning.widest_first_window_at(downlink_kbit_s, round_trip);
            carried
                .max(tuning.first_window)
                .min(path.links.crowded_window.map_or(widest, |most| widest.min(most as usize)))
        });
    }

    /// An ack's may be newer.
    pub fn on_first_token(&mut self, token: Token) {
        if !self.window.has_token() {
            self.window.set_token(token);
        }
    }

    /// Call once the transfers have taken the ack. Returns whether it grants more.
    pub(super) fn on_credit(&mut self, cx: &Context, ack: &Ack) -> bool {
        let mut is_granted_more = false;
        for transfer in &mut self.transfers {
            let grant = ack.grants.iter().flatten().find(|grant| grant.id == transfer.id).copied();
            let listed = ack.transfers.iter().find(|listed| listed.id == transfer.id);
            let before = transfer.credit.granted();
            transfer.credit.on_ack(grant, listed.map_or(0, |listed| listed.received));
            is_granted_more |= transfer.credit.granted() > before;
        }
        let under_way = self.transfers.iter().filter(|transfer| !transfer.is_complete());
        let uncovered = under_way.map(|it| (it.priority(), (it.credit.sent - it.credit.covered) as usize));
        self.window.on_ack(cx.now, ack.first_window, uncovered);
        self.window.set_token(ack.token);
        // A want that crossed its transfer's receipt would hold credit that the next transfers need.
        let is_stale = |grant: &Grant| grant.seen < grant.end && self.transfers.iter().all(|it| it.id != grant.id);
        self.outbox.is_outdated |= ack.grants.iter().flatten().any(is_stale);
        is_granted_more
    }

    /// Whether the first windows leave some priority short.
    fn needs_grants(&self, tuning: &OfficeTuning) -> bool {
        let mut lacking = 0;
        Priority::ALL.into_iter().any(|priority| {
            let own = self.transfers.iter().filter(|transfer| transfer.priority() == priority);
            let own: usize = own.map(|transfer| transfer.credit.lacking(transfer.unsent_bytes())).sum();
            lacking += own;
            own > 0 && lacking > self.window.left(priority, tuning)
        })
    }

    /// It needs a grant that the recipient does not know to give.
    pub(super) fn has_unheard_wants(&self, tuning: &OfficeTuning) -> bool {
        let is_unheard = |transfer: &Transfer| {
            let (credit, unsent) = (&transfer.credit, transfer.unsent_bytes());
            credit.lacking(unsent) > 0 && credit.grant.is_none_or(|grant| grant.end < credit.sent + unsent as u64)
        };
        self.transfers.iter().any(is_unheard) && self.needs_grants(tuning)
    }

    /// For test builds. A transfer that cannot send has asked for a grant, or is about to.
    pub fn assert_invariants(&self, tuning: &OfficeTuning) {
        assert!(self.transfers.len() <= Control::MAX_TRANSFERS, "a demand lists every transfer");
        assert!(self.transfers.iter().all(|it| it.credit.covered <= it.credit.sent), "more is covered than was sent");
        let fronts = Priority::ALL.into_iter().filter_map(|priority| Some(&self.transfers[self.front(priority)?]));
        for transfer in fronts.filter(|transfer| !self.has_credit_for(transfer, tuning)) {
            let is_heard = transfer.credit.grant.is_some_and(|grant| grant.end > transfer.credit.sent);
            assert!(is_heard || self.has_unheard_wants(tuning), "{:?} would never ask for a grant", transfer.id);
        }
    }

    pub(super) fn demand(&self, cx: &Context) -> Option<Demand> {
        let unfinished = || self.transfers.iter().filter(|transfer| transfer.has_unsent());
        let want = |transfer: &Transfer| Want {
            id: transfer.id,
            priority: transfer.priority() as u8,
            sent: transfer.credit.sent,
            end: transfer.credit.sent + transfer.unsent_bytes() as u64,
            space: u32::try_from(transfer.manifest.peak_bytes()).unwrap_or(u32::MAX),
        };
        let is_needed = self.needs_grants(cx.tuning) || unfinished().any(|transfer| transfer.credit.grant.is_some());
        let share_len = unfinished().next().map_or(0, |first| first.next_len() as u16);
        is_needed.then(|| Demand {
            wants: unfinished().map(want).collect(),
            kbit_s: cx.links.uplink().kbit_s(),
            share_len,
        })
    }
}
