//! Connects a sender to its [`Depositor`].

use super::Sender;
use super::queue::Queue;
use crate::conversation::{Context, Keys};
use crate::mailbox::{Addressee, Depositor, Deposits, Heard, Receipt, SealingTurn, Words};
use crate::store::{Load, Loaded, Message, Reason};
use crate::wire::Control;
use crate::{QueueId, Ranges, Stream, Time};
use bytes::Bytes;
use splitmesh_sharing::{Error, Priority};
use std::collections::BTreeSet;

/// Two keys and a parcel, against the size of their message.
const DISK_FOR_BOTH_ROUTES: u64 = 8;

/// For a parcel that the queue's peer is to pass on.
pub(super) fn addressee_beyond(queue: QueueId, message: &Message) -> Option<Addressee> {
    Addressee::of(&message.content.body).filter(|it| queue.stream.is_of_parcels() && it.office != queue.peer)
}

impl Sender {
    pub fn may_deposit_early(&self, cx: &Context) -> bool {
        Depositor::may_begin_early(cx, &self.outbox)
    }

    pub fn deposit(&mut self, cx: &mut Context, keys: &Keys, is_away: bool) -> (Time, SealingTurn) {
        self.outbox.recall_if_route_is_void(cx);
        let (wake_at, turn) = Depositor::step(&mut self.depositor, cx, &mut self.outbox, keys, is_away);
        (self.depositor.iter().map(|depositor| depositor.patience_ends_at(cx.now)).fold(wake_at, Time::min), turn)
    }

    /// Hands a load to whichever route asked for it. `None` if the read failed.
    pub fn route_load(&mut self, cx: &mut Context, keys: Option<&Keys>, request: &Load, loaded: Option<Loaded>) {
        match self.depositor.as_mut().filter(|depositor| depositor.awaits_load(request.ticket)).zip(keys) {
            Some((depositor, keys)) => depositor.on_loaded(cx, &mut self.outbox, keys, request.queue, loaded),
            None => self.on_loaded(cx, request, loaded),
        }
    }

    pub fn on_sealed(&mut self, cx: &mut Context, ticket: u64, sealed: Result<Vec<Bytes>, Error>) {
        if let Some(depositor) = &mut self.depositor {
            depositor.on_sealed(cx, &mut self.outbox, ticket, sealed);
        }
    }

    pub fn on_deposited(&mut self, cx: &mut Context, queue: QueueId, position: u64, is_held: bool) {
        self.depositor.get_or_insert_default().on_deposited(cx, &mut self.outbox, queue, position, is_held);
    }

    pub fn on_buried(&mut self, cx: &mut Context, queue: QueueId, position: u64, is_held: bool) {
        self.depositor.get_or_insert_default().on_buried(cx, &mut self.outbox, queue, position, is_held);
    }

    pub fn on_no_room_to_deposit(&mut self, cx: &mut Context, original: Option<(QueueId, u64)>) {
        self.depositor.get_or_insert_default().on_no_room(cx, &mut self.outbox, original);
    }

    pub fn has_no_room_to_deposit(&self, priority: Priority) -> bool {
        self.depositor.as_ref().is_some_and(|depositor| depositor.has_no_room(priority))
    }

    pub fn is_refused_by_mailbox(&self, priority: Priority) -> bool {
        self.depositor.as_ref().is_some_and(|depositor| depositor.is_refused(&self.outbox, priority))
    }

    pub fn on_receipt(&mut self, cx: &mut Context, receipt: &Receipt) {
        let last_round = self.outbox.round_number();
        if self.outbox.on_receipt(cx, receipt) {
            self.begin_wait(cx.now);
            self.depositor.iter_mut().for_each(|depositor| depositor.on_news());
        }
        if last_round != self.outbox.round_number() {
            self.depositor.get_or_insert_default().on_new_round(cx);
        }
        self.land();
    }

    pub fn on_words(&mut self, cx: &mut Context, words: &[Words]) -> Vec<Heard> {
        let heard = self.outbox.on_words(cx, words);
        self.land();
        heard
    }

    /// No mailbox gets a parcel that an ended key can open, whatever has become of its message. Call before each launch.
    /// Returns whether it withdrew any.
    pub(super) fn withdraw_parcels_for_ended_keys(&mut self, cx: &mut Context, at: usize) -> bool {
        let queue = &self.outbox.queues()[at];
        let parcels = queue.ready.iter().take_while(|_| queue.id.stream.is_of_parcels());
        let is_void = |it: &&Message| addressee_beyond(queue.id, it).is_some_and(|it| it.has_ended(cx.links.roster()));
        let ended: Ranges = parcels.filter(is_void).map(|parcel| parcel.position).collect();
        let has_any = !ended.is_empty();
        self.outbox.withdraw(cx, queue.id, ended, Reason::RecipientRevoked);
        has_any
    }

    /// The roster has changed. What is dropped here meets that check again.
    pub fn recheck_parcels(&mut self, cx: &Context) {
        self.drop_transfers(|it| it.addressees.iter().any(|addressee| addressee.has_ended(cx.links.roster())));
    }

    pub(super) fn note_fetching(&mut self, cx: &Context, is_fetching: bool) {
        if self.outbox.queues().iter().any(Queue::is_next_held) {
            let kbit_s = self.downlink.kbit_s().unwrap_or(cx.tuning.nominal_kbit_s);
            self.depositor.get_or_insert_default().on_ack(cx, &self.outbox, is_fetching, kbit_s);
        }
    }

    fn notes(&self) -> impl Iterator<Item = &Queue> {
        self.outbox.queues().iter().filter(|queue| queue.id.stream == Stream::of_notes())
    }

    /// See [`Control::holds_mail`].
    pub fn holds_mail(&self, cx: &Context) -> Option<bool> {
        let is_held = |queue: &Queue| queue.id.stream.is_of_parcels() && !queue.is_empty();
        (cx.is_peers_mailbox() && self.notes().all(Queue::is_empty)).then(|| self.outbox.queues().iter().any(is_held))
    }

    /// See [`Control::held_keys`].
    pub fn held_keys(&self) -> Option<Vec<u64>> {
        let mut keys = BTreeSet::new();
        for line in self.outbox.queues().iter().filter(|queue| queue.id.stream.is_of_parcels()) {
            keys.extend(line.sealing_keys()?);
        }
        (keys.len() <= Control::MAX_HELD_KEYS).then(|| keys.into_iter().collect())
    }

    /// See [`Control::deposits_for`].
    pub fn deposits_for(&self) -> Option<Vec<u32>> {
        let under_way = self.transfers.iter().filter_map(|it| it.addressees.first().filter(|_| it.unsent_bytes() > 0));
        Some(Vec::from_iter(under_way.take(Deposits::MOST_OF_ONE_SENDER).map(|it| it.office.0)))
            .filter(|it| !it.is_empty())
    }

    pub fn has_notes(&self) -> bool {
        self.notes().any(Queue::has_work)
    }

    /// Only the recipient's budget keeps some mail here.
    pub fn waits_for_their_budget(&self, cx: &Context) -> bool {
        let waits = |queue: &Queue| {
            !self.recipient.has_budget_for(queue.id.stream.priority()) && !queue.to_deposit().is_empty()
        };
        !cx.room.is_budget_spent && self.outbox.queues().iter().any(waits)
    }

    /// Until then no parcel of mail leaves, or it could arrive before the tombstone that is held for it. The wait is
    /// bounded, since any sender can leave notes without end.
    pub(super) fn notes_first_until(&self, cx: &Context) -> Time {
        if !self.has_notes() {
            return Time::ZERO;
        }
        self.recipient.back_at().map_or(Time::MAX, |at| at + cx.tuning.notes_first)
    }

    pub(super) fn count_first_notes(&mut self, cx: &Context) {
        if cx.now < self.notes_first_until(cx) {
            let living = self.notes().find(|queue| queue.id.incarnation == cx.incarnation());
            self.recipient.set_first_notes_end(living.map_or(0, |queue| queue.unresolved().end()));
        }
    }

    /// Past that bound, all but urgent parcels still wait for the notes that came within it, which a thin link delays.
    pub(super) fn awaits_notes(&self, cx: &Context, priority: Priority) -> bool {
        let has_first_notes = |queue: &Queue| {
            let is_first = |at| queue.id.incarnation != cx.incarnation() || at < self.recipient.first_notes_end();
            queue.unresolved().first().is_some_and(is_first)
        };
        cx.now < self.notes_first_until(cx) || priority != Priority::Urgent && self.notes().any(has_first_notes)
    }

    /// A line of held mail waits for the tombstones of its own mail. A side line also waits for the main one, which may
    /// have its channel's earlier mail.
    pub(super) fn awaits_other_line(&self, line: Stream) -> bool {
        let earlier = [line.main_line(), Stream::of_parcels(line.priority())];
        let is_earlier = |queue: &Queue| earlier.contains(&queue.id.stream) && !queue.is_resolved();
        line.is_of_parcels() && self.notes().any(|notes| notes.has_tombstone_for(line.main_line()))
            || line.is_side_line() && self.outbox.queues().iter().any(is_earlier)
    }

    /// Urgent mail goes both ways.
    pub(super) fn leaves_to_mailbox(&self, cx: &Context, queue: &Queue) -> bool {
        queue.is_next_held()
            && queue.id.stream.priority() != Priority::Urgent
            && self.outbox.can_open_held()
            && self.depositor.as_ref().is_none_or(|depositor| depositor.leaves_held_mail(cx.now))
    }

    /// A key stays until its message settles. On a short disk it could take the room that the message's parcel needs,
    /// so it is made only for a recipient that has just answered.
    pub(super) fn saves_disk_for_parcel(&self, cx: &Context, queue: &Queue) -> bool {
        cx.room.inbox <= queue.longest_body() as u64 * DISK_FOR_BOTH_ROUTES
            && cx.now >= self.recipient.acked_at() + cx.tuning.heartbeat
            && queue.next_needs_key()
            && cx.links.roster().mailbox(cx.peer).is_some()
    }

    pub fn abandon_deposit(&mut self) {
        self.depositor = None;
    }

    pub(super) fn is_storing_deposit(&self) -> bool {
        self.depositor.as_ref().is_some_and(|depositor| depositor.awaits_disk())
    }
}
