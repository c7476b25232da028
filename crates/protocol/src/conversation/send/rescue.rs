//! Finds the transfers that their ledgers cannot finish, and has new sharings take their place.
//!
//! A rescue is a patch of the shares that the recipient lacks, or else the whole payload under a new key. Once it is
//! launched, it is a transfer like any other.

use super::cargo::Part;
use super::planning::has_safe_plan;
use super::transfer::Transfer;
use super::{Path, Sender};
use crate::Time;
use crate::conversation::context::Context;
use crate::conversation::routes::Routes;
use crate::job::Patch;
use crate::pacer::time_to_send;
use crate::store::Reason;
use crate::wire::{Ack, TransferAck};

/// Why a transfer may need a rescue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Plight {
    /// Too few of the shares that the recipient lacks have a lane. Jammers are too few to bring that about.
    LacksLanes,
    /// Its lanes seem open, and repairs gain nothing.
    LosesShares,
}

#[derive(Clone, Copy)]
pub(super) struct Stuck {
    plight: Plight,
    /// Since when a new plan would have worked. Relays that come back thus get their time to finish it.
    has_plan_since: Option<Time>,
}

impl Sender {
    /// Returns when to be called again, if the links stay as they are and no ack comes.
    pub(super) fn rescue(&mut self, cx: &mut Context, path: &Path) -> Time {
        if !self.transfers.iter().any(Transfer::has_met_trouble) {
            return Time::MAX;
        }
        self.find_stuck(cx, path);
        while let Some(at) = self.transfers.iter().position(|it| self.rescue_at(cx, path, it) <= cx.now) {
            self.give_way_to_rescue(cx, at);
        }
        self.transfers.iter().map(|it| self.rescue_at(cx, path, it)).min().unwrap_or(Time::MAX)
    }

    fn find_stuck(&mut self, cx: &mut Context, path: &Path) {
        let (routes, kbit_s, mut has_plan) = (Routes::new(cx, &path.links.report), self.kbit_s(cx), None);
        let links = Some(path.links.versions(cx.links));
        for transfer in self.transfers.iter_mut().filter(|it| it.judged_on != links) {
            transfer.judged_on = links;
            let (plight, before) = (transfer.plight(cx, &routes), transfer.stuck);
            if before.is_some_and(|it| it.plight == Plight::LacksLanes && plight != Some(it.plight)) {
                transfer.on_lanes_back();
                self.polling.end_backoff();
            }
            transfer.stuck = plight.map(|plight| {
                let can_go = cx.links.is_ready_for(transfer.payload_bytes(), &path.links.report)
                    && *has_plan.get_or_insert_with(|| has_safe_plan(cx, path.links, kbit_s));
                let since = before.and_then(|it| it.has_plan_since).unwrap_or(cx.now);
                Stuck { plight, has_plan_since: can_go.then_some(since) }
            });
        }
    }

    /// A whole rescue throws away what has arrived, so lanes get as long to come back as that took to send. Each rescue of
    /// a message doubles the wait for the next, so that nobody can set off more than a few dozen in its life.
    fn rescue_at(&self, cx: &Context, path: &Path, transfer: &Transfer) -> Time {
        let Some(Stuck { plight, has_plan_since: Some(since) }) = transfer.stuck else { return Time::MAX };
        let [least, most] = cx.tuning.rescue_pauses;
        let doubled = |pause: Time| pause.saturating_mul(2_u32.saturating_pow(transfer.rescues.into()));
        match plight {
            Plight::LacksLanes if transfer.next_patch(cx.tuning).is_some() => since + doubled(least),
            Plight::LacksLanes => {
                let spent = time_to_send(transfer.arrived_bytes(), self.assumed_kbit_s(cx));
                since + doubled(spent.clamp(least, most))
            }
            // Only an ack shows that it has still gained nothing.
            Plight::LosesShares => {
                let due = transfer
                    .stalled_since
                    .map(|stalled| stalled.max(since) + doubled(most + path.lag.max(cx.links.patience(cx.now)) * 4));
                due.filter(|due| *due <= self.recipient.acked_at()).unwrap_or(Time::MAX)
            }
        }
    }

    fn give_way_to_rescue(&mut self, cx: &Context, at: usize) {
        let transfer = &self.transfers[at];
        if transfer.stuck.is_some_and(|it| it.plight == Plight::LosesShares) {
            self.planning.shun(cx, transfer.failed_slots(cx));
        }
        let (id, patch) = (transfer.id, transfer.next_patch(cx.tuning));
        if transfer.is_patch() {
            // The transfer that it was to finish is taken up again, and gets the next rescue.
            self.drop_transfers(|it| it.id == id);
        } else {
            self.replace_by_rescue(at, patch);
        }
    }

    /// Ends the patches of transfers that the recipient has completed, or has dropped.
    pub(super) fn end_needless_patches(&mut self, ack: &Ack) {
        let base = |it: &Transfer| ack.transfers.iter().find(|listed| Some(listed.id) == it.manifest.patches);
        while let Some(at) = self.transfers.iter().position(|it| it.is_patch() && base(it).is_none()) {
            self.replace_by_rescue(at, None);
        }
        let is_complete = |patch: &Patch, base: &TransferAck| base.complete.count() >= patch.of.train.stripes();
        self.drop_transfers(|it| {
            it.patch.as_deref().is_some_and(|patch| base(it).is_some_and(|base| is_complete(patch, base)))
        });
    }

    fn replace_by_rescue(&mut self, at: usize, mut patch: Option<Box<Patch>>) {
        let parts = self.transfers[at].cargo.parts();
        for Part { queue, positions } in parts {
            let Some(queue) = self.outbox.get_mut(*queue) else { continue };
            positions.iter().for_each(|position| queue.mark_for_rescue(*position, patch.take()));
        }
        // A message that was asked for again can be in two transfers, and has only one next rescue.
        let replaced = Vec::from_iter(self.transfers.iter().filter(|it| it.cargo.overlaps(parts)).map(|it| it.id));
        self.drop_transfers(|it| replaced.contains(&it.id));
    }

    /// For the messages at these positions, each with the place of its queue, whose stored sharing cannot be read or no
    /// longer passes.
    pub(super) fn rescue_stored(&mut self, cx: &mut Context, seats: &[(usize, u64)]) {
        seats.iter().for_each(|(at, position)| self.outbox.queues_mut()[*at].mark_for_rescue(*position, None));
        let queue = &self.outbox.queues()[seats[0].0];
        // Its rescues have run out of numbers.
        if let Some(first) = queue.ready.front().filter(|first| queue.next_keying(first).is_none()) {
            let (id, position) = (queue.id, first.position);
            self.outbox.withdraw(cx, id, (position..position + 1).into(), Reason::Stranded);
        }
    }

    pub(super) fn has_stuck_mail(&self) -> bool {
        self.transfers.iter().any(|transfer| transfer.stuck.is_some())
    }

    pub(super) fn has_no_plan_for_rescue(&self) -> bool {
        self.transfers.iter().any(|transfer| transfer.stuck.is_some_and(|it| it.has_plan_since.is_none()))
    }
}
