//! A conversation's part in mail that goes by way of a mailbox.

use super::context::Context;
use super::receive::Arrival;
use super::send::parcel_for;
use super::state::{Announcement, Conversation, Needs};
use crate::Time;
use crate::ids::short_hash;
use crate::store::{Command, Handling, Incoming};
use crate::wire::{Address, Opened};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{KemKey, Priority};

impl Conversation {
    /// For the conversation with the office that passes parcels on.
    pub fn next_parcel(&mut self, cx: &mut Context) -> Option<Arrival> {
        self.receiver.next_parcel(cx)
    }

    pub fn finish_parcel(&mut self, cx: &mut Context, arrival: Arrival, handling: Handling) {
        self.receiver.finish_parcel(cx, arrival, handling);
    }

    /// This office is back, and its mailbox may not know it.
    pub fn greet(&mut self) {
        self.announcement = Announcement::Greeting;
    }

    /// For the conversation with the office that the parcel says it is from.
    pub fn open_parcel(&mut self, cx: &mut Context, own: &KemKey, parcel: &[u8], came_by: OfficeId) {
        let Some(keys) = &self.keys else { return };
        match keys.for_parcels().open(own, parcel) {
            None => {}
            Some(Opened::Receipt(receipt)) => self.sender.on_receipt(cx, &receipt),
            // Its sender seals it again once it sees this store's epoch.
            Some(Opened::Mail(docket, _))
                if Some(docket.store) != cx.lineage.store && !is_planted(Bug::IgnoreSealedEpoch) => {}
            Some(Opened::Mail(docket, content)) => {
                let (incarnation, key) = (docket.incarnation, short_hash(&keys.theirs.0));
                let is_released = self.receiver.on_sealed(cx, (docket, content), came_by, key);
                self.is_acquainted |= is_released;
                // The adopted incarnation may have ended, and its offer must not bring older mail after this.
                let is_adopted = self.session.adopted().is_none_or(|serial| serial.incarnation == incarnation);
                if is_released && !is_adopted && !self.receiver.is_in_offer(incarnation) {
                    self.session.forget();
                    self.receiver.on_new_incarnation(cx);
                    self.greet();
                }
            }
        }
    }

    pub(super) fn on_collected(&mut self, cx: &Context, message: &Incoming) {
        self.receiver.on_collected(cx, message);
        let is_away = self.is_stranger(cx.now, cx.tuning) || self.asking.is_unreachable();
        let mailbox = cx.links.roster().mailbox(cx.lineage.office).map(|named| named.office());
        if let Some(mailbox) = mailbox.filter(|id| is_away && *id != cx.peer && !message.stream.is_of_parcels()) {
            self.receiver.tell_by_mailbox(cx, message, mailbox);
        }
    }

    /// Deposits the mail and the receipt that are due, and returns when to look again.
    pub(super) fn send_parcels(&mut self, cx: &mut Context, needs: &mut Needs) -> Time {
        let Some(keys) = &self.keys else { return Time::MAX };
        let deposit_at;
        (deposit_at, needs.sealing) =
            self.sender.deposit(cx, keys, self.asking.is_unreachable() && cx.links.is_usable());
        let is_in_touch = self.heard_at.is_some_and(|at| cx.now < at + cx.tuning.direct_receipts_within);
        let (receipt, came_by) = match self.receiver.sealed_receipt(cx, is_in_touch) {
            Ok(due) => due,
            Err(receipt_at) => return deposit_at.min(receipt_at),
        };
        let address = Address { from: cx.lineage.office, to: cx.peer };
        let mailbox_of = |office| cx.links.roster().mailbox(office).map(|named| named.office());
        let mailbox = mailbox_of(address.to).or_else(|| mailbox_of(address.from)).unwrap_or(came_by);
        let next = if mailbox == address.from { address.to } else { mailbox };
        let parcel = parcel_for(cx, next, Priority::Urgent, keys.for_parcels().seal_receipt(address, &receipt));
        cx.apply(Command::Deposit(cx.peer, vec![(parcel, None)]));
        // Another may be due.
        cx.now
    }
}
