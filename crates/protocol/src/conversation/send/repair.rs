//! Acts on the recipient's acks, and sends again what it lacks.

use super::queue::Queue;
use super::transfer::{LastSent, Transfer};
use super::{Path, Sender};
use crate::conversation::context::{Context, Event};
use crate::pacer::time_to_send;
use crate::wire::{Ack, TransferAck};
use crate::{Time, Warning};

impl Sender {
    /// `count` is that of the frame that brought it.
    pub fn on_ack(&mut self, cx: &mut Context, path: &Path, mut ack: Ack, count: u64) {
        let Some(waited) = self.recipient.on_ack(cx.now, &ack, count) else { return };
        self.discount_waiting(cx.now, waited);
        self.stock.iter_mut().for_each(|stock| stock.on_ack(ack.stock.take().unwrap_or_default()));
        let is_news = self.outbox.on_ack(cx, &ack);
        self.note_fetching(cx, ack.is_fetching.is_some());
        if is_news {
            self.note_progress(cx.now);
            self.begin_wait(cx.now);
        }
        // A message that is asked for again while it is being keyed must not be loaded without its key.
        let is_requeued = |transfer: &&Transfer| {
            transfer.permit().is_none() && self.outbox.has_any(transfer.cargo.parts(), Queue::is_unloaded)
        };
        let requeued: Vec<_> = self.transfers.iter().filter(is_requeued).map(|transfer| transfer.id).collect();
        self.drop_transfers(|transfer| requeued.contains(&transfer.id));
        let bytes = |transfers: &[Transfer]| transfers.iter().map(Transfer::whole_bytes).sum::<usize>();
        let before = bytes(&self.transfers);
        self.land();
        self.delivered.add(cx.now, self.keyings.pipeline_time(cx.tuning), before - bytes(&self.transfers));
        self.hold_back(cx);
        self.end_needless_patches(&ack);

        let listed = |transfer: &Transfer| ack.transfers.iter().find(|listed| listed.id == transfer.id);
        let mut has_gained = false;
        for transfer in &mut self.transfers {
            transfer.on_ack(listed(transfer));
            has_gained |= transfer.note_gain();
        }
        if let Some(answered) = ack.answers {
            self.repair(cx, path, &ack, answered);
        }
        let is_granted_more = self.on_credit(cx, &ack);
        if has_gained || is_granted_more && self.transfers.iter().all(|transfer| transfer.stalled_since.is_none()) {
            self.note_progress(cx.now);
        }
        ack.transfers.retain(|listed| self.transfers.iter().all(|transfer| transfer.id != listed.id));
        self.recipient.set_resumable(ack.transfers);
    }

    /// The ack answers the control frame numbered `answered`, so it has seen all that left before that one.
    fn repair(&mut self, cx: &mut Context, path: &Path, ack: &Ack, answered: u64) {
        let listed = |transfer: &Transfer| ack.transfers.iter().find(|listed| listed.id == transfer.id);
        let arriving = self.transfers.iter().filter(|transfer| listed(transfer).is_some());
        let newest_arriving = arriving.filter_map(|transfer| Some(transfer.last_sent?.at)).max();
        let (rate, mut repair_bytes) = (self.assumed_kbit_s(cx), 0);
        for transfer in &mut self.transfers {
            let listed: Option<&TransferAck> = listed(transfer);
            // One with nothing to send and nothing on its way is overdue, whatever brought that about.
            let spent = (!transfer.has_unsent()).then(LastSent::default);
            let Some(last) = transfer
                .last_sent
                .or(spent)
                .filter(|last| cx.now >= last.overdue_at(cx, path.lag) && answered > last.count)
            else {
                continue;
            };
            let is_stalled =
                listed.map_or(!ack.is_receiving || newest_arriving > Some(last.at), |listed| listed.is_stalled);
            if !is_stalled {
                // A complete transfer waits only for its turn at the recipient, which an earlier one's asks cover.
                let pause = if transfer.is_complete() { cx.tuning.heartbeat } else { cx.tuning.receipt_grace() };
                transfer.wait_longer(cx.now, last, pause);
            } else if transfer.repair(cx, listed, cx.jammers() + 2) {
                // It queues afresh, or a recipient that denied everything would stay ahead of all others for ever.
                repair_bytes += transfer.unsent_bytes();
                transfer.turn = transfer.turn.max(cx.now + time_to_send(repair_bytes, rate) * cx.tuning.patience);
                transfer.stalled_since.get_or_insert(cx.now);
                cx.emit(Event::Repaired);
            }
        }
        if self.transfers.iter().any(|transfer| transfer.is_stalled(cx.now, cx.tuning)) {
            cx.warn_about_peer(Warning::Stalled);
        }
    }

    /// Waiting for credit or for its turn, since the last ack, is not the fault of a transfer's ledger.
    fn discount_waiting(&mut self, now: Time, waited: Time) {
        for transfer in self.transfers.iter_mut().filter(|it| it.awaits_its_turn() || it.credit.awaits_first_grant()) {
            transfer.stalled_since = transfer.stalled_since.map(|since| (since + waited).min(now));
        }
    }
}
