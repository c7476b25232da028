//! Connects a receiver to mailboxes, for this peer's own mail when that comes sealed.

use super::Receiver;
use crate::conversation::context::Context;
use crate::mailbox::{Outcome, OwedReceipt, Receipt, SealedMail};
use crate::{Incarnation, QueueId, Time};
use splitmesh_roster::OfficeId;

impl Receiver {
    pub fn on_sealed(&mut self, cx: &mut Context, mail: SealedMail) -> Outcome {
        let outcome = self.opener.get_or_insert_default().on_mail(cx, &mut self.cursors, mail);
        // The same message may be on its way directly.
        if let Outcome::Delivered(place, seq) = outcome {
            self.transfers.discard(place);
            self.transfers.note_finished(place.1, seq..seq + 1);
            self.transfers.drop_finished();
        }
        outcome
    }

    /// A mailbox whose mail from this peer need wait no longer. It must be told.
    pub fn take_mailbox_with_room(&mut self, cx: &Context) -> Option<OfficeId> {
        let opener = self.opener.as_mut()?;
        let mailbox = opener.mailbox_to_resume(cx, &self.cursors)?;
        opener.held_up.retain(|(other, _), _| *other != mailbox);
        Some(mailbox)
    }

    pub(super) fn held_up_is_late_at(&self, now: Time) -> Time {
        let waiting = self.opener.iter().flat_map(|opener| opener.held_up.values().flatten());
        waiting.map(|waiting| waiting.late_at).filter(|at| now < *at).min().unwrap_or(Time::MAX)
    }

    pub fn is_in_offer(&self, incarnation: Incarnation) -> bool {
        self.is_offered(incarnation) == Some(true)
    }

    pub fn tell_by_mailbox(&mut self, cx: &Context, queue: QueueId, from: u64, mailbox: OfficeId) {
        self.opener.get_or_insert_default().tell_unasked(
            cx,
            &self.cursors,
            (queue.stream, queue.incarnation, from),
            mailbox,
        );
    }

    /// A receipt that is due, and the mailbox that the mail came by. Otherwise when to look again.
    pub fn sealed_receipt(&mut self, cx: &Context) -> Result<(Receipt, OfficeId), Time> {
        self.opener.take_if(|opener| opener.is_idle(cx.now));
        self.opener.as_mut().ok_or(Time::MAX)?.receipt(cx, &self.cursors)
    }

    pub fn note_receipt_issued(&mut self, command: u64) {
        self.opener.iter_mut().for_each(|opener| opener.last_command = command);
    }

    pub fn owed_receipts(&self, durable: u64) -> Vec<OwedReceipt> {
        self.opener.as_ref().map(|opener| opener.owed(durable)).unwrap_or_default()
    }

    pub fn take_over_receipt(&mut self, cx: &Context, owed: OwedReceipt) {
        self.opener.get_or_insert_default().take_over(cx, &self.cursors, owed);
    }

    pub fn has_receipt_to_make(&self) -> bool {
        self.opener.as_ref().is_some_and(|opener| opener.has_receipt_to_make())
    }

    pub fn owes_receipt(&self, durable: u64) -> bool {
        self.opener.as_ref().is_some_and(|opener| opener.owes_receipt(durable))
    }
}
