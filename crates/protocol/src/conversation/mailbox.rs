//! A conversation's part in mail that goes by way of a mailbox.

use super::context::{Context, Event};
use super::receive::Arrival;
use super::state::{Announcement, Conversation, Needs};
use crate::ids::short_hash;
use crate::mailbox::{Address, Keyring, Opened, Outcome, SealedMail, parcel_for};
use crate::store::{Command, GivenKey, Handling, Incoming, ParcelWord};
use crate::{QueueId, StoreId, Stream, Time, Unopened, Warning};
use bytes::Bytes;
use splitmesh_flow::Lane;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::OfficeId;

impl Context<'_> {
    pub(super) fn is_peers_mailbox(&self) -> bool {
        self.links.roster().named_mailbox(self.peer).is_some_and(|named| named.office() == self.lineage.office)
    }
}

impl Conversation {
    /// For the conversation with the office that passes parcels on.
    pub fn next_parcel(&mut self, cx: &mut Context) -> Option<Arrival> {
        self.receiver.next_parcel(cx)
    }

    pub fn take_parcel(&mut self, cx: &mut Context, parcel: Incoming, handling: Handling) {
        self.receiver.take_parcel(cx, parcel, handling);
    }

    pub fn pass_parcel(&mut self, cx: &mut Context, from: OfficeId, arrival: Arrival) {
        self.receiver.pass_parcel(cx, from, arrival);
    }

    pub fn on_parcel_word(&mut self, cx: &mut Context, from: OfficeId, word: ParcelWord) {
        self.receiver.on_parcel_word(cx, from, word);
    }

    pub fn awaits_parcel_word(&self) -> bool {
        self.receiver.awaits_parcel_word()
    }

    pub fn stop_awaiting_parcel_word(&mut self, cx: &Context) {
        self.receiver.stop_awaiting_parcel_word(cx);
    }

    /// This office is back, and its mailbox may not know it.
    pub fn greet(&mut self) {
        self.announcement = Announcement::Greeting;
    }

    /// A frame that echoes a higher count was made after this moment.
    pub fn frames_sent(&self) -> u64 {
        self.session.count()
    }

    /// For the conversation with the office that the parcel says it is from.
    pub fn open_parcel(&mut self, cx: &mut Context, own: &Keyring, parcel: Incoming, bytes: &[u8]) -> ParcelWord {
        let identity = cx.links.identity();
        let warn = |cx: &mut Context, why| cx.emit(Event::WarnSparingly(Warning::HeldMailDropped(cx.peer_name(), why)));
        let is_message = Address::is_of_message(bytes);
        let drop_unread = |cx: &mut Context| {
            if is_message {
                warn(cx, Unopened::SealedForAnother);
            }
        };
        match self.keys.as_ref().and_then(|keys| Some((keys.for_parcels().open(identity, own, bytes)?, keys.theirs))) {
            // Its sender seals it again, on the profile's word or after an inquiry.
            None if !own.has_key_of(bytes) => drop_unread(cx),
            // What an ended key sealed may be a thief's, and no receipt can go back to it.
            None if Address::is_of_mail(bytes) => warn(cx, Unopened::KeyHasEnded),
            None => {}
            Some((Opened::Receipt(receipt, note), _)) => {
                self.sender.on_receipt(cx, &receipt);
                self.on_rejection_note(cx, note);
            }
            Some((Opened::Rejections(note), _)) => self.on_rejection_note(cx, note),
            // Its sender seals it again once it sees this store's epoch.
            Some((Opened::Mail(header, _), _))
                if Some(header.store) != cx.lineage.store && !is_planted(Bug::IgnoreSealedEpoch) =>
            {
                drop_unread(cx)
            }
            Some((Opened::Mail(header, content), their_key)) => {
                let (incarnation, sender_key) = (header.incarnation, short_hash(&their_key.0));
                let own_line = Stream::of_parcels_from(cx.peer, header.stream.priority());
                let mailbox = parcel.id.from;
                header.reply_key.into_iter().for_each(|key| self.note_reply_key(cx, GivenKey::Secret(key)));
                self.note_sign_of_peer();
                let mail = SealedMail {
                    header,
                    content,
                    mailbox,
                    sender_key,
                    in_doubt: parcel.in_doubt,
                    line: Some(parcel.stream).filter(|line| line.main_line() == own_line),
                    disowned: self.sender.losses().theirs,
                };
                let is_released = match self.receiver.on_sealed(cx, mail) {
                    Outcome::Waits(..) => return ParcelWord::Waits(parcel.stream),
                    outcome => matches!(outcome, Outcome::Delivered(..)),
                };
                self.is_acquainted |= is_released;
                // The one that it takes for living may have ended, and its offer must not bring older mail after this.
                let living = self.session.adopted().or(self.receiver.offered_in());
                let is_living = living.is_none_or(|serial| serial.incarnation == incarnation);
                if is_released && !is_living && !self.receiver.is_in_offer(incarnation) {
                    self.session.forget();
                    self.receiver.on_new_incarnation(cx, None);
                    self.greet();
                }
            }
        }
        ParcelWord::Opened(parcel)
    }

    pub(super) fn may_be_away(&self, cx: &Context) -> bool {
        self.is_stranger(cx.now, cx.tuning) || self.asking.is_unreachable()
    }

    pub(super) fn on_collected(&mut self, cx: &Context, message: &Incoming) {
        self.receiver.on_collected(cx, message);
        self.tell_by_mailbox(cx, message);
    }

    pub(super) fn on_damaged(&mut self, cx: &Context, message: &Incoming) {
        self.receiver.on_damaged(cx, message);
        self.tell_by_mailbox(cx, message);
    }

    fn tell_by_mailbox(&mut self, cx: &Context, message: &Incoming) {
        let is_away = self.may_be_away(cx);
        let mailbox = cx.links.roster().mailbox(cx.lineage.office).map(|named| named.office());
        if let Some(mailbox) = mailbox.filter(|id| is_away && *id != cx.peer && !message.stream.is_of_parcels()) {
            self.receiver.tell_by_mailbox(cx, message.queue(), message.position, mailbox);
        }
    }

    pub fn tell_again(&mut self, cx: &Context, queue: QueueId, mailbox: OfficeId) {
        self.receiver.tell_by_mailbox(cx, queue, 0, mailbox);
    }

    /// The relay at the start of `back` says that the peer is not linked to it. Returns whether that is news.
    pub fn on_absent(&mut self, back: Lane) -> bool {
        // A jammer can pass anything through an honest relay.
        back.second.is_none() && self.absence.as_mut().is_some_and(|absence| absence.on_absent(back.first))
    }

    /// A peer that has been heard lately costs no question to the relays, until an ask has timed out.
    fn is_away(&mut self, cx: &mut Context) -> bool {
        let (tries, is_unreachable) = (self.asking.tries(), self.asking.is_unreachable());
        let is_in_doubt = tries > 1 || tries == 1 && self.is_stranger(cx.now, cx.tuning);
        if is_unreachable || !is_in_doubt || !self.sender.may_deposit_early(cx) {
            self.absence = None;
            return is_unreachable;
        }
        let absence = self.absence.get_or_insert_default();
        absence.seek(cx, &self.their_links.report, tries > 1, &mut self.rng);
        absence.is_proved(cx)
    }

    /// It has moved to another member.
    pub fn hand_receipts_on(&self, cx: &mut Context) {
        for owed in self.receiver.owed_receipts(cx.durable) {
            cx.apply(Command::HandOnReceipt(cx.peer, owed));
        }
    }

    /// A receipt has yet to be made, or a note to be taken by this peer, which may be there.
    pub fn has_notes_to_leave(&self, durable: u64) -> bool {
        self.keys.is_some()
            && (self.receiver.owes_receipt(durable)
                || self.rejection_mail.as_ref().is_some_and(|mail| mail.has_note_to_leave(durable))
                || self.sender.has_notes() && !self.asking.is_unreachable())
    }

    /// Mail that waits for the peer's budget is asked after only rarely, so the relays are asked whether it has left.
    /// That costs the peer nothing. Returns when to look again.
    fn watch_for_absence(&mut self, cx: &mut Context) -> Time {
        let absence = self.absence.get_or_insert_default();
        let next_at = absence.watch(cx, &self.their_links.report, &mut self.rng);
        if !absence.is_proved(cx) {
            return next_at;
        }
        self.greet();
        cx.now
    }

    /// Deposits the mail and the receipt that are due, and returns when to look again.
    pub(super) fn send_parcels(&mut self, cx: &mut Context, needs: &mut Needs) -> Time {
        let in_touch_until = self.heard_at.map(|at| at + cx.tuning.path_memory).filter(|at| cx.now < *at);
        // The roster may be about to name the store that the peer just did. Mail for the old one would end up marked.
        let is_other = |store| !self.sender.offers_only_to(store);
        let awaits_roster = in_touch_until.filter(|_| {
            self.asking.is_unreachable() && StoreId::in_roster(cx.links.roster(), cx.peer).is_some_and(is_other)
        });
        let is_watching = self.asking.tries() == 0
            && self.announcement != Announcement::Greeting
            && cx.links.is_usable()
            && self.sender.waits_for_their_budget(cx)
            && self.sender.may_deposit_early(cx);
        let watch_at = if is_watching { self.watch_for_absence(cx) } else { Time::MAX };
        let is_away = !is_watching && self.is_away(cx) && cx.links.is_usable() && awaits_roster.is_none();
        let Some(keys) = &self.keys else { return Time::MAX };
        let deposit_at;
        (deposit_at, needs.sealing) = self.sender.deposit(cx, keys, is_away);
        let deposit_at = deposit_at.min(awaits_roster.unwrap_or(Time::MAX)).min(watch_at);
        let (receipt, came_by) = match self.receiver.sealed_receipt(cx) {
            Ok(due) => due,
            Err(receipt_at) => return deposit_at.min(receipt_at),
        };
        let parcel = keys.for_parcels().seal_receipt(&cx.author(), &receipt);
        self.receiver.note_receipt_issued(Self::leave_note(cx, Self::way_for_notes(cx).unwrap_or(came_by), parcel));
        // Another may be due.
        cx.now
    }

    /// Who takes a note for a peer that may be away, if either office has a mailbox.
    pub(super) fn way_for_notes(cx: &Context) -> Option<OfficeId> {
        let mailbox_of = |office| cx.links.roster().mailbox(office).map(|named| named.office());
        mailbox_of(cx.peer)
            .or_else(|| mailbox_of(cx.lineage.office))
            .filter(|_| cx.peer != cx.lineage.office)
            .map(|mailbox| if mailbox == cx.lineage.office { cx.peer } else { mailbox })
    }

    /// Returns the command that stores it.
    pub(super) fn leave_note(cx: &mut Context, next: OfficeId, parcel: Bytes) -> u64 {
        cx.apply(Command::Deposit(cx.peer, vec![(parcel_for(cx, next, Stream::of_notes(), parcel), None)]))
    }
}
