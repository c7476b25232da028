//! Keeps the recipient's word on a thief's mail from being taken for its word on this office's.

use super::Queue;
use crate::conversation::context::Context;
use crate::store::{Authors, Command};
use crate::wire::QueueAck;
use crate::{Ranges, Warning};
use std::borrow::Cow;

impl Queue {
    /// Only the store has the digests. If it fails a message instead, the queue hears that it was withdrawn.
    pub(super) fn settle_arrived(&self, cx: &mut Context, ack: &QueueAck, arrived: &Ranges, collected_from: u64) {
        let mut positions = arrived.difference(&self.rows.delivered);
        if self.id.stream.is_of_parcels() {
            positions = positions.within(0..collected_from).collect();
        }
        if !positions.is_empty() {
            let evidence = ack.trail.clone().unwrap_or_default().into();
            cx.apply(Command::SettleArrived { queue: self.id, positions, collected_from, evidence });
        }
    }

    /// See [`QueueOffer::rows_end`](crate::wire::QueueOffer::rows_end). A store cannot tell whether it has gone back, so
    /// every ended queue names it.
    pub fn rows_end(&self, cx: &Context) -> Option<u64> {
        let has_ended = self.id.incarnation != cx.incarnation() && !self.id.stream.is_of_parcels();
        (has_ended && self.has_undelivered()).then_some(self.end)
    }

    /// The ack without the runs that end past this store's rows. If the recipient had yet to hear where those end, it also
    /// says nothing of the arrivals that are left with no run, since its next ack may prove them.
    pub(super) fn await_proof<'a>(&self, cx: &Context, ack: &'a QueueAck) -> Cow<'a, QueueAck> {
        let Some(end) = self.rows_end(cx) else { return Cow::Borrowed(ack) };
        let mut ack = ack.clone();
        let trail = ack.trail.get_or_insert_default();
        trail.retain(|run| run.last < end);
        if ack.rows_end.is_some_and(|heard| heard != end) {
            let proved: Ranges = trail.runs().map(|run| run.start..run.last + 1).collect();
            let unproved = self.rows.unsettled.difference(&self.rows.delivered).difference(&proved);
            ack.skipped.remove_all(&ack.lost.as_ref().map(|lost| lost.intersection(&unproved)).unwrap_or_default());
            let arrived = [&mut ack.uncollected, &mut ack.collected].into_iter().chain(&mut ack.lost);
            arrived.for_each(|it| it.remove_all(&unproved));
        }
        Cow::Owned(ack)
    }

    /// If the recipient has had another's mail under this incarnation's ids, nobody knows which of them were this
    /// office's. The ack then says of all that had yet to be delivered that it was skipped, and may have arrived.
    pub(super) fn discount_impostors<'a>(&mut self, cx: &mut Context, ack: &'a QueueAck) -> Cow<'a, QueueAck> {
        let password = cx.lineage.start(self.id.incarnation).and_then(|start| start.password_for(cx.peer));
        // A cursor that a repair has made names nobody, so only its digests count.
        let names_no_other = ack.authors.is_none_or(|authors| authors == Authors::of(password));
        if password.is_none() || self.id.stream.is_of_parcels() || names_no_other {
            return Cow::Borrowed(ack);
        }
        let arrived: Ranges =
            [&ack.uncollected, &ack.collected].into_iter().chain(&ack.lost).flat_map(Ranges::iter).collect();
        let doubtful = arrived.intersection(&self.rows.unsettled).difference(&self.rows.delivered);
        if doubtful.is_empty() {
            return Cow::Borrowed(ack);
        }
        cx.warn_about_peer(Warning::Impersonated);
        self.doubt_all();
        let mut ack = ack.clone();
        [&mut ack.uncollected, &mut ack.collected]
            .into_iter()
            .chain(&mut ack.lost)
            .for_each(|it| it.remove_all(&doubtful));
        ack.skipped.insert_all(&doubtful);
        Cow::Owned(ack)
    }
}
