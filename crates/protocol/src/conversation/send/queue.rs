//! One queue of a sender's outbox. Its messages stay on disk, and only their positions are kept here.

mod copies;
mod impostors;
mod rejections;

use super::outbox::Place;
use crate::Task;
use crate::conversation::context::Context;
use crate::conversation::context::Event;
use crate::job::Patch;
use crate::order::QueueKey;
use crate::store::{CheckedDates, Command, Load, Loaded, Message, Outgoing, Reason, StoredQueue, Verdict};
use crate::wire::{Latest, QueueAck, QueueOffer};
use crate::{Incarnation, MessageId, QueueId, Ranges, Time, Warning};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::{Envelope, payload_len};
use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

/// Ranges of positions in one load.
const LOAD_RANGES: usize = 256;
/// Each is a row in one commit.
const KEYS_ERASED_AT_ONCE: usize = 4096;
const ASK_STORE_AGAIN: Time = Time::from_secs(60);
const ALL_IN_DOUBT: u64 = u64::MAX;

/// By position.
type Rescues = BTreeMap<u64, Option<Box<Patch>>>;

pub(crate) struct Queue {
    pub id: QueueId,
    rows: StoredQueue,
    end: u64,
    /// Unsettled, and not known to be in the inbox of the recipient's living incarnation.
    unresolved: Ranges,
    /// In that inbox, but unreadable.
    damaged: Ranges,
    /// To be sent, and neither in `ready` nor in a transfer.
    unloaded: Ranges,
    /// Read back or just accepted, in order.
    pub ready: VecDeque<Message>,
    ready_bytes: usize,
    /// The ticket of the load that is under way, and its limit in bytes.
    loading: Option<Box<(u64, usize)>>,
    /// The size of the first of `unloaded`, if known.
    pub next_len: usize,
    /// The memory that its next launch lacked. It is taken before the next load, and is `reserved` until that launch.
    pub launch_bytes: usize,
    pub reserved: usize,
    /// It has had to give messages back since its last launch, so reading ahead would only repeat that.
    pub was_unloaded: bool,
    /// Their ledgers cannot finish them, so they are to be patched or keyed afresh.
    to_rescue: Option<Box<Rescues>>,
    /// When this process last keyed any of it.
    pub keyed_at: Time,
    /// Nothing of it is loaded or launched before then.
    pub paused_until: Time,
    /// The message whose key had no room. Nothing later is keyed before it, or that could take its room for good.
    pub awaits_room: Option<u64>,
    /// Earlier messages join no train. One of theirs could not be split, and only that one may fail.
    pub alone_below: u64,
    /// When to have the store look at its overdue mail, if its recipient is revoked.
    ask_store_at_s: u32,
    /// Since it last had the store look.
    newly_overdue: Option<Box<Ranges>>,
    audit_from: u64,
    keys_erased_below: u64,
    pub doubt_below: u64,
    delivered_below: u64,
    /// Delivered mail that the recipient has since skipped, and can take again.
    reopened: Option<Box<Ranges>>,
    /// The recipient's latest incarnation in this stream, once this queue is proved to be later.
    after: Option<Incarnation>,
    /// A parcel has asked after it since the last round of inquiries.
    pub is_asked: bool,
    /// Refusals from earlier rounds are of copies that have been replaced.
    pub sealed_since_round: u32,
    pub place: Place,
    /// The last offer listed it.
    pub is_listed: bool,
    /// The recipient's living incarnation has said how it stands.
    pub is_told: bool,
    /// Until then, none of its mail is so old that its date needs proof.
    fresh_until_s: u32,
}

/// What the recipient says became of some unsettled messages.
struct Fates {
    skipped: Ranges,
    lost: Ranges,
    collected: Ranges,
    present: Ranges,
    /// The first open position that it says nothing of. What it says of later ones does not count.
    first_untold: Option<u64>,
    known_from: u64,
}

/// What an ack did to a queue.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effect {
    pub is_news: bool,
    /// The recipient needs a new offer, or has more to tell.
    pub needs_ask: bool,
    /// The next offer must wait for this command.
    pub withdrawal: u64,
    pub last_command: u64,
}

/// A quarter the size of a `Time`, since idle conversations keep their queues.
fn whole_seconds(time: Time) -> u32 {
    time.as_secs() as u32
}

pub(super) fn memory_for(message: &Message) -> usize {
    size_of::<Message>()
        + message.content.body.len()
        + message.keying.as_ref().map_or(0, |keying| keying.key.as_bytes().len())
}

impl Queue {
    pub fn new(id: QueueId, rows: StoredQueue) -> Self {
        let (ready, damaged) = Default::default();
        let (end, delivered_below) = (rows.unsettled.end(), rows.delivered.end());
        let (unresolved, unloaded) = (rows.unsettled.clone(), rows.offered.clone());
        Self {
            id,
            rows,
            end,
            unresolved,
            damaged,
            unloaded,
            ready,
            ready_bytes: 0,
            loading: None,
            next_len: 0,
            launch_bytes: 0,
            reserved: 0,
            was_unloaded: false,
            to_rescue: None,
            keyed_at: Time::ZERO,
            paused_until: Time::ZERO,
            awaits_room: None,
            alone_below: 0,
            ask_store_at_s: 0,
            newly_overdue: None,
            audit_from: 0,
            keys_erased_below: 0,
            doubt_below: 0,
            delivered_below,
            reopened: None,
            after: None,
            is_asked: false,
            sealed_since_round: 0,
            place: Place::Held,
            is_listed: false,
            is_told: false,
            fresh_until_s: 0,
        }
    }

    pub fn key(&self) -> QueueKey {
        (self.id.stream, self.id.incarnation)
    }

    pub fn order(&self) -> u64 {
        self.rows.order
    }

    pub fn message_id(&self, cx: &Context, seq: u64) -> MessageId {
        MessageId { from: cx.lineage.office, to: self.id.peer, incarnation: self.id.incarnation, seq }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.unsettled.is_empty()
    }

    /// Something awaits more than collection.
    pub fn has_work(&self) -> bool {
        !self.unresolved.is_empty() || !self.damaged.is_empty()
    }

    /// It then passes even urgent mail. Notes that other offices have left could do so without end.
    pub fn has_own_tombstone(&self) -> bool {
        let below = self.rows.sealed.as_ref().map_or(0, |copies| copies.own_tombstones_below);
        self.unresolved.first().is_some_and(|first| first < below) && !self.rows.accounts.has_held_mail()
    }

    pub fn is_resolved(&self) -> bool {
        self.unresolved.is_empty()
    }

    pub fn unresolved(&self) -> &Ranges {
        &self.unresolved
    }

    pub fn has_undelivered(&self) -> bool {
        self.rows.unsettled.end() > self.rows.delivered.end() || self.undelivered() > 0
    }

    /// With each file once.
    pub fn undelivered(&self) -> u64 {
        let pieces = self.rows.inner_pieces.as_ref().map_or(0, |it| it.difference(&self.rows.delivered).count());
        self.rows.unsettled.count() - self.rows.delivered.count() - pieces
    }

    pub fn has_unsent(&self) -> bool {
        !self.ready.is_empty() || self.has_unloaded()
    }

    /// Or mail that has been withdrawn, of which the recipient has yet to hear.
    pub fn has_mail_on_its_way(&self) -> bool {
        self.first_owed() != self.next()
    }

    pub fn has_unloaded(&self) -> bool {
        !self.unloaded.is_empty()
    }

    pub fn damaged(&self) -> &Ranges {
        &self.damaged
    }

    pub fn is_unloaded(&self, position: u64) -> bool {
        self.unloaded.contains(position)
    }

    pub fn is_loading(&self) -> bool {
        self.loading.is_some()
    }

    /// All that waits to be launched. What is on disk is taken to be like what is in memory.
    pub fn backlog_bytes(&self) -> usize {
        let mean = self.ready_bytes / self.ready.len().max(1);
        self.ready_bytes.saturating_add(mean.saturating_mul(self.unloaded.count() as usize))
    }

    /// What all that waits comes to in a train, if what is on disk is like the next of it.
    pub fn least_payload(&self) -> usize {
        let padded = payload_len(&Envelope::default(), 0);
        let on_disk = self.next_len.max(padded).saturating_mul(self.unloaded.count() as usize);
        self.ready_bytes.max(self.ready.len() * padded).saturating_add(on_disk)
    }

    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    pub fn first_ready_bytes(&self) -> usize {
        self.ready.front().map_or(0, memory_for)
    }

    pub fn memory(&self) -> usize {
        self.reserved.max(self.ready_bytes + self.loading.as_deref().map_or(0, |(_, bytes)| *bytes))
    }

    /// The recipient is still to be sent it.
    pub fn owes(&self, position: u64) -> bool {
        self.rows.offered.contains(position) && (self.unresolved.contains(position) || self.damaged.contains(position))
    }

    /// No share of a message below this position is on its way. Nor is any message's number below its position.
    pub fn first_owed(&self) -> Option<u64> {
        self.unresolved.first().into_iter().chain(self.damaged.first()).min()
    }

    /// No unsettled message has a lower number in its id. `None` if all have settled.
    pub fn least_seq(&self) -> Option<u64> {
        self.rows.unsettled.first().map(|first| self.rows.seqs.least_from(first))
    }

    pub fn first_unresolved(&self) -> Option<u64> {
        self.unresolved.first()
    }

    /// No message from this unsettled one on has a lower number in its id.
    pub fn least_seq_from(&self, position: u64) -> u64 {
        self.rows.seqs.least_from(position).max(position)
    }

    /// Below this position, the recipient may have forgotten that it delivered what it says it skipped.
    fn known_from(&self, cx: &Context, ack: &QueueAck) -> u64 {
        let is_below = |watermark: Latest| match watermark.incarnation == self.id.incarnation {
            true => self.least_seq().is_some_and(|seq| seq < watermark.seq),
            false => !cx.lineage.is_later(self.id.incarnation, watermark),
        };
        if ack.forgotten.is_some_and(is_below) { ack.next } else { ack.known_from.unwrap_or(0) }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// The position that it would send next.
    pub fn next(&self) -> Option<u64> {
        self.ready.front().map(|message| message.position).or(self.unloaded.first())
    }

    /// No incarnation of the recipient can have what it would send next.
    pub fn is_next_unkeyed(&self) -> bool {
        self.next() >= Some(self.left_below())
    }

    /// Unlike the last, this holds also if it has been sealed.
    pub fn next_needs_key(&self) -> bool {
        self.next().is_some_and(|next| next >= self.rows.keyed_below || self.rows.unkeyed.contains(next))
    }

    pub fn mark_for_rescue(&mut self, position: u64, patch: Option<Box<Patch>>) {
        if self.owes(position) {
            self.to_rescue.get_or_insert_default().insert(position, patch);
        }
    }

    fn is_to_rescue(&self, position: u64) -> bool {
        self.to_rescue.as_ref().is_some_and(|it| it.contains_key(&position))
    }

    pub fn patch_for(&self, message: &Message) -> Option<&Patch> {
        let has_key = !message.keying.as_ref()?.key.as_bytes().is_empty();
        self.to_rescue.as_ref()?.get(&message.position)?.as_deref().filter(|_| has_key)
    }

    pub fn is_next_to_rescue(&self) -> bool {
        self.next().is_some_and(|next| self.is_to_rescue(next))
    }

    /// If it needs a new key: the number of the rescue that this makes, or zero for its first.
    pub fn next_keying(&self, message: &Message) -> Option<u8> {
        if !message.keyed {
            return Some(0);
        }
        let has_sharing = message.keying.as_ref().is_some_and(|keying| !keying.key.as_bytes().is_empty());
        message.rescues.checked_add(1).filter(|_| !has_sharing || self.is_to_rescue(message.position))
    }

    /// Some of its mail is of an account that has outgrown its limit.
    pub fn is_past_limit(&self, cx: &Context) -> bool {
        self.rows.accounts.meets(cx.room.past_limit)
    }

    pub fn erase_spare_keys(&mut self, cx: &mut Context) {
        let idle = self.rows.delivered.difference(&self.unresolved).difference(&self.damaged);
        let next = idle.within(self.keys_erased_below..u64::MAX).flatten().take(KEYS_ERASED_AT_ONCE);
        let positions: Ranges = next.map(|position| position..position + 1).collect();
        if !positions.is_empty() {
            self.keys_erased_below = positions.end();
            cx.apply(Command::EraseKeys(self.id, positions));
        }
    }

    pub fn is_next_damaged(&self) -> bool {
        self.next().is_some_and(|next| self.damaged.contains(next))
    }

    pub fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until || self.awaits_room.is_some_and(|first| self.next() > Some(first))
    }

    /// The store has refused their keys.
    pub fn note_unkeyed(&mut self, positions: &[u64]) {
        let positions: Ranges = positions.iter().copied().collect();
        self.rows.unkeyed.insert_all(&positions.intersection(&self.rows.unsettled));
    }

    /// No message from here on has been keyed or sealed.
    fn left_below(&self) -> u64 {
        self.rows.keyed_below.max(self.sealed_below())
    }

    pub fn note_keyed(&mut self, positions: &[u64]) {
        for position in positions {
            self.rows.keyed_below = self.rows.keyed_below.max(position + 1);
            self.rows.unkeyed.remove(*position..position + 1);
            self.to_rescue.iter_mut().for_each(|it| _ = it.remove(position));
        }
    }

    /// An incarnation of the recipient may have shown all that is keyed, and its successor not know.
    pub fn doubt_keyed(&mut self) {
        self.doubt(self.may_be_shown_below());
    }

    /// For a queue that has ended, and whose rows may not show what has left.
    pub fn doubt_all(&mut self) {
        self.doubt(ALL_IN_DOUBT);
    }

    /// By the direct route. Nothing is shown past a pending message that has never left.
    pub fn may_be_shown_below(&self) -> u64 {
        let unkeyed: Ranges = self.rows.unkeyed.within(self.sealed_below()..self.rows.keyed_below).collect();
        let never_left = unkeyed.intersection(&self.rows.offered).difference(&self.rows.delivered);
        never_left.first_from(self.delivered_below).unwrap_or(self.rows.keyed_below)
    }

    fn doubt(&mut self, below: u64) {
        self.doubt_below = match () {
            _ if is_planted(Bug::FalseMarks) => u64::MAX,
            _ if is_planted(Bug::MissingMarks) => 0,
            _ => self.doubt_below.max(below),
        };
    }

    /// One incarnation loses nothing. If it seems to, a deposed member speaks for it.
    pub fn expect_no_rollback(&mut self) {
        self.delivered_below = 0;
    }

    /// Returns whether it follows on from the last, so that a standing offer covers it.
    pub fn add(&mut self, now: Time, row: &Outgoing, message: Option<Message>) -> bool {
        if self.is_empty() {
            self.fresh_until_s = whole_seconds(now + CheckedDates::NEEDED_AFTER);
        }
        let (position, follows_on) = (row.position..row.position + 1, row.position == self.end && self.end > 0);
        self.rows.add(row);
        self.end = position.end;
        self.unresolved.insert(position.clone());
        match message {
            _ if self.has_unloaded() => self.unloaded.insert(position),
            Some(message) => self.push_ready(message),
            None => {
                self.next_len = size_of::<Message>() + row.body_len as usize;
                self.unloaded.insert(position);
            }
        }
        follows_on && self.is_listed
    }

    fn push_ready(&mut self, message: Message) {
        self.ready_bytes += memory_for(&message);
        self.ready.push_back(message);
    }

    pub fn take_ready(&mut self, count: usize) -> Vec<Message> {
        let messages: Vec<Message> = self.ready.drain(..count).collect();
        (self.launch_bytes, self.reserved, self.was_unloaded) = (0, 0, false);
        self.ready_bytes -= messages.iter().map(memory_for).sum::<usize>();
        messages
    }

    /// Leaves on disk the last of what is ready, down to `bytes`.
    pub fn unload(&mut self, bytes: usize) {
        while self.ready_bytes > bytes
            && let Some(message) = self.ready.pop_back()
        {
            self.next_len = memory_for(&message);
            self.ready_bytes -= self.next_len;
            self.unloaded.insert(message.position..message.position + 1);
            (self.loading, self.was_unloaded) = (None, true);
        }
        if self.ready.is_empty() {
            self.ready.shrink_to_fit();
        }
    }

    /// These left in a transfer that has been dropped. They go again, and ahead of what is ready.
    pub fn requeue(&mut self, positions: impl Iterator<Item = u64>) {
        let owed: Ranges = positions.filter(|position| self.owes(*position)).collect();
        if !owed.is_empty() {
            self.unload(0);
            self.unloaded.insert_all(&owed);
            (self.loading, self.next_len) = (None, 0);
        }
    }

    /// Nothing is known of what the recipient's new incarnation holds. All transfers must have been dropped.
    pub fn on_new_recipient(&mut self) {
        self.unload(0);
        (self.unresolved, self.unloaded) = (self.rows.unsettled.clone(), self.rows.offered.clone());
        (self.damaged, self.after, self.loading, self.reopened, self.is_told) = Default::default();
    }

    pub fn load(&mut self, cx: &mut Context, bytes: usize) {
        let (ticket, (positions, _)) = (cx.ticket(), self.unloaded.excerpt(0, &mut { LOAD_RANGES }));
        self.loading = Some((ticket, bytes).into());
        cx.emit(Event::Task(Task::Load(Load { ticket, queue: self.id, positions, bytes })));
    }

    /// Ends the load with this ticket, if it is still wanted.
    pub fn end_load(&mut self, ticket: u64) -> bool {
        self.loading.take_if(|loading| loading.0 == ticket).is_some()
    }

    /// Returns the positions that cannot be sent, since the store has no good copy.
    pub fn on_loaded(&mut self, cx: &mut Context, request: &Load, loaded: Loaded) -> Ranges {
        let end = loaded.next.map_or(u64::MAX, |(position, _)| position);
        let mut missing = request.positions.within(0..end).collect::<Ranges>().intersection(&self.unloaded);
        self.unloaded.remove_all(&missing);
        for (_, seq) in loaded.damaged.into_iter().filter(|(position, _)| missing.contains(*position)) {
            cx.emit(Event::Warn(Warning::Damaged(self.message_id(cx, seq))));
        }
        for message in loaded.messages {
            if missing.contains(message.position) {
                missing.remove(message.position..message.position + 1);
                self.push_ready(message);
            }
        }
        self.next_len = loaded.next.map_or(0, |(_, len)| len);
        missing
    }

    /// Stops offering them. Returns the command that the next offer must wait for.
    pub fn withdraw(&mut self, cx: &mut Context, positions: Ranges, reason: Reason) -> u64 {
        self.rows.offered.remove_all(&positions);
        self.stop_sending(&positions);
        // The recipient has said that it skipped these, and a receipt may not say so again before the next start.
        let lost = self.reopened.as_ref().map(|reopened| reopened.intersection(&positions)).unwrap_or_default();
        let withdrawal = cx.apply(Command::Withdraw { queue: self.id, positions, reason });
        withdrawal.max(self.settle(cx, lost, Verdict::Skipped { in_doubt: true }))
    }

    /// The store has given up on it.
    pub fn on_withdrawn(&mut self, row: &Outgoing) {
        let position = Ranges::from(row.position..row.position + 1);
        // The recipient's word may be on its way to the store behind the withdrawal, and that word stands.
        if !self.rows.delivered.contains(row.position) {
            self.rows.offered.remove_all(&position);
            self.stop_sending(&position);
        }
        if row.progress.is_settled() {
            self.forget(&position);
        } else if let Some(unasked) = &mut self.newly_overdue {
            unasked.insert_all(&position);
        }
    }

    pub fn on_released(&mut self, positions: &Ranges) {
        self.rows.released.get_or_insert_default().insert_all(&positions.intersection(&self.rows.unsettled));
    }

    /// What it would have to send again, and has no copy of.
    pub fn lost_spares(&self) -> Option<Ranges> {
        self.rows.released.as_ref().map(|released| self.unloaded.intersection(released))
    }

    fn stop_sending(&mut self, positions: &Ranges) {
        self.unloaded.remove_all(positions);
        self.damaged.remove_all(positions);
        self.to_rescue.iter_mut().for_each(|it| it.retain(|position, _| !positions.contains(*position)));
        let is_hit = |(first, last): (&Message, &Message)| {
            positions.within(first.position..u64::MAX).next().is_some_and(|hit| hit.start <= last.position)
        };
        if self.ready.front().zip(self.ready.back()).is_some_and(is_hit) {
            self.ready.retain(|message| !positions.contains(message.position));
            self.ready_bytes = self.ready.iter().map(memory_for).sum();
        }
    }

    fn forget(&mut self, settled: &Ranges) {
        let StoredQueue { unsettled, offered, delivered, unkeyed, .. } = &mut self.rows;
        [unsettled, offered, delivered, unkeyed, &mut self.unresolved]
            .into_iter()
            .for_each(|set| set.remove_all(settled));
        self.rows.released.iter_mut().chain(&mut self.rows.inner_pieces).for_each(|set| set.remove_all(settled));
        self.stop_sending(settled);
        self.forget_copies(settled);
        self.forget_sealing_keys(settled);
    }

    /// Nobody is left to say what became of the messages that are overdue. The store fails those that can no longer
    /// arrive, and is asked again about the rest. Returns when.
    pub fn on_recipient_revoked(&mut self, cx: &mut Context) -> Time {
        let positions = match self.newly_overdue.take() {
            Some(positions) if whole_seconds(cx.now) < self.ask_store_at_s => *positions,
            _ if self.overdue().is_empty() => return Time::MAX,
            _ => {
                self.ask_store_at_s = whole_seconds(cx.now + ASK_STORE_AGAIN);
                self.overdue()
            }
        };
        self.newly_overdue = Some(Box::default());
        if !positions.is_empty() {
            cx.apply(Command::Settle { queue: self.id, positions, verdict: Verdict::Unknowable });
        }
        Time::from_secs(self.ask_store_at_s.into())
    }

    /// The store fails those that have been overdue for too long.
    pub fn on_recipient_silent(&self, cx: &mut Context) {
        let positions = self.overdue();
        if !positions.is_empty() {
            cx.apply(Command::Settle { queue: self.id, positions, verdict: Verdict::Unanswered });
        }
    }

    fn overdue(&self) -> Ranges {
        self.rows.unsettled.difference(&self.rows.offered).difference(&self.rows.delivered)
    }

    fn settle(&mut self, cx: &mut Context, positions: Ranges, verdict: Verdict) -> u64 {
        if positions.is_empty() {
            return 0;
        }
        if verdict != Verdict::Delivered {
            self.forget(&positions);
        }
        cx.apply(Command::Settle { queue: self.id, positions, verdict })
    }

    pub fn offer(&self, cx: &Context, room: &mut usize) -> QueueOffer {
        let (owed, cut) = self.unresolved.intersection(&self.rows.offered).excerpt(0, room);
        let ask_from = self.unresolved.first().unwrap_or(self.end);
        let nonzero = |position: u64| (position > 0).then_some(position);
        let start = cx.lineage.start(self.id.incarnation);
        QueueOffer {
            stream: self.id.stream,
            first_offset: start.and_then(|start| start.first_offset).filter(|_| !owed.is_empty()),
            checked_dates: start
                .map(|start| start.dating.checked)
                .filter(|_| !owed.is_empty() && whole_seconds(cx.now) >= self.fresh_until_s)
                .map(Box::new),
            ended: (self.id.incarnation != cx.incarnation()).then_some(self.id.incarnation),
            owed,
            end: cut.unwrap_or(self.end),
            is_cut: cut.is_some(),
            ask_from,
            audit_from: self
                .rows
                .unsettled
                .first_from(self.audit_from)
                .or(self.rows.unsettled.first())
                .filter(|from| *from < ask_from),
            doubt_below: nonzero(self.doubt_below).filter(|below| *below > ask_from),
            delivered_below: nonzero(self.delivered_below).filter(|below| *below > ask_from),
            after: self.after,
            rows_end: self.rows_end(cx),
            reopen_below: self.reopened.as_ref().map(|reopened| reopened.end()).filter(|below| *below > ask_from),
        }
    }

    /// The ack as if the recipient had yet to skip the delivered mail that it can take again.
    fn reopen<'a>(&mut self, ack: &'a QueueAck) -> Cow<'a, QueueAck> {
        let Some(from) = ack.reopens_from else { return Cow::Borrowed(ack) };
        let again = self.rows.delivered.within(from..ack.next).collect::<Ranges>().intersection(&self.rows.offered);
        let Some(next) = again.first() else { return Cow::Borrowed(ack) };
        self.doubt(again.end());
        self.reopened = Some(again.into());
        Cow::Owned(QueueAck { next, ..ack.clone() })
    }

    /// With `is_next`, no earlier queue of its stream is unresolved.
    pub fn on_ack(&mut self, cx: &mut Context, ack: &QueueAck, is_next: bool) -> Effect {
        self.is_told = true;
        if ack.has_gone_back == Some(true) {
            cx.warn_about_peer(Warning::RecipientRolledBack);
        }
        let ack = &*self.discount_impostors(cx, ack);
        let ack = &*self.await_proof(cx, ack);
        let (reopened, ack) = (self.reopened.clone(), &*self.reopen(ack));
        let fates = self.read(cx, ack, &self.unresolved, is_next);
        let mut effect = self.record(cx, ack, &fates);
        effect.needs_ask |= self.reopened.is_some() && self.reopened != reopened;
        self.unresolved.remove_all(&fates.present);
        self.stop_sending(&fates.present);
        self.on_damage(&ack.damaged);
        self.prove_order(cx, ack, &mut effect);
        effect
    }

    /// Fates are recorded in order, so that no `open` message stays pending behind one that is known to have arrived.
    fn read(&self, cx: &Context, ack: &QueueAck, open: &Ranges, is_next: bool) -> Fates {
        let told: Ranges =
            [&ack.uncollected, &ack.collected, &ack.skipped].into_iter().flat_map(Ranges::iter).collect();
        let first_untold = if is_next {
            open.iter().find_map(|range| Ranges::from(range).difference(&told).first())
        } else {
            open.first()
        };
        let known = Ranges::from(0..first_untold.unwrap_or(u64::MAX).min(ack.next));
        let among_unsettled = |facts: &Ranges| facts.intersection(&known).intersection(&self.rows.unsettled);
        // A store that delivered a message, and no longer has it or knows what it skipped, has had it collected.
        // One that has left the offer may have been skipped by a store that never had it.
        let (mut skipped, known_from) = (among_unsettled(&ack.skipped), self.known_from(cx, ack));
        let lost = ack.lost.as_ref().map(|lost| lost.intersection(&skipped)).unwrap_or_default();
        skipped.remove_all(&lost);
        // If the whole cursor has gone, a run that this store has lost may have heard that it was rejected or lost.
        let may_have_heard = ack.forgotten.is_some() && cx.lineage.has_lost_or_gap_since(self.id.incarnation);
        let sure_below = if may_have_heard { ack.known_from.unwrap_or(0) } else { known_from };
        let forgotten = skipped.within(self.doubt_below..sure_below).collect::<Ranges>();
        let mut collected =
            forgotten.intersection(&self.rows.delivered).intersection(&self.rows.offered).difference(&self.damaged);
        skipped.remove_all(&collected);
        let unless_gone = |facts: &Ranges| among_unsettled(facts).difference(&skipped).difference(&lost);
        collected.insert_all(&unless_gone(&ack.collected));
        let present = unless_gone(&ack.uncollected).difference(&collected).intersection(open);
        Fates { skipped, lost, collected, present, first_untold, known_from }
    }

    fn record(&mut self, cx: &mut Context, ack: &QueueAck, fates: &Fates) -> Effect {
        let Fates { skipped, lost, collected, present, first_untold, known_from } = fates;
        let arrived_below = collected.end().max(present.end()).max(lost.end());
        let skipped_though_owed = skipped.intersection(&self.rows.offered);
        let is_unknown =
            arrived_below > self.left_below() || !skipped_though_owed.difference(&self.rows.delivered).is_empty();
        // The living incarnation forgets nothing, though a deposed member of it may lag.
        if is_unknown && self.id.incarnation != cx.incarnation() {
            cx.warn_about_peer(Warning::OutboxRolledBack);
        }
        self.delivered_below = self.delivered_below.max(arrived_below);
        let mut effect = Effect {
            is_news: !(skipped.is_empty() && collected.is_empty() && present.is_empty() && lost.is_empty()),
            // The recipient delivers nothing past a skipped message that the last offer still owed.
            needs_ask: !skipped_though_owed.is_empty()
                || ack.forgotten.is_some() && !collected.is_empty()
                || !lost.is_empty()
                || first_untold.is_some_and(|position| position < ack.next),
            ..Effect::default()
        };

        let forgotten_below = *known_from;
        let doubt_below = self.doubt_below.max(forgotten_below);
        let in_doubt = if self.doubt_below == ALL_IN_DOUBT {
            Verdict::SkippedUnrecorded
        } else {
            Verdict::Skipped { in_doubt: true }
        };
        for (positions, verdict) in [
            (0..forgotten_below, Verdict::Forgotten),
            (forgotten_below..doubt_below, in_doubt),
            (doubt_below..u64::MAX, Verdict::Skipped { in_doubt: false }),
        ] {
            effect.withdrawal = effect.withdrawal.max(self.settle(cx, skipped.within(positions).collect(), verdict));
        }
        let mut unsure: Ranges = collected.within(0..ack.rejections_from.unwrap_or(0)).collect();
        let rejected = ack.rejected.as_ref().map(|rejected| rejected.intersection(collected)).unwrap_or_default();
        unsure.remove_all(&rejected);
        let collected_from = [present, lost, &unsure, &rejected].into_iter().map(Ranges::end).fold(0, u64::max);
        let arrived = [present, lost, collected].into_iter().flat_map(Ranges::iter).collect();
        self.settle_arrived(cx, ack, &arrived, collected_from);
        effect.withdrawal = effect.withdrawal.max(self.settle(cx, lost.clone(), Verdict::Skipped { in_doubt: false }));
        self.settle(cx, unsure.clone(), Verdict::Forgotten);
        let collected = collected.difference(&unsure).difference(&rejected);
        effect.last_command = self.settle_rejected(cx, rejected, "");
        effect.last_command = effect.last_command.max(self.settle(cx, collected, Verdict::Collected));
        self.rows.delivered.insert_all(present);
        self.rows.offered.insert_all(present);
        self.forget_copies(present);
        // Its copy there is unreadable, and the one here has given way or is damaged too.
        let beyond_healing = ack.damaged.intersection(&self.rows.delivered).difference(&self.rows.offered);
        self.settle(cx, beyond_healing, Verdict::Skipped { in_doubt: false });
        self.reopened.iter_mut().for_each(|reopened| reopened.remove_all(&ack.uncollected));
        effect
    }

    /// If the audit has more to ask: whether it has moved on.
    pub fn on_audit(&mut self, ack: &QueueAck) -> Option<bool> {
        let next = ack.audit_cut_at.and_then(|cut| self.rows.unsettled.first_from(cut));
        let last = std::mem::replace(&mut self.audit_from, next.unwrap_or(0));
        next.map(|next| next > last)
    }

    fn on_damage(&mut self, damaged: &Ranges) {
        let damaged = damaged.intersection(&self.rows.offered).difference(&self.unresolved);
        let (new, healed) = (damaged.difference(&self.damaged), self.damaged.difference(&damaged));
        self.stop_sending(&healed);
        self.damaged = damaged;
        self.requeue(new.iter().flatten());
    }

    /// An ended queue goes on only if it is surely later than the recipient's last delivery in its stream.
    fn prove_order(&mut self, cx: &mut Context, ack: &QueueAck, effect: &mut Effect) {
        let owed = self.unresolved.within(ack.next..u64::MAX).collect::<Ranges>().intersection(&self.rows.offered);
        let Some(latest) = ack.latest.filter(|_| !owed.is_empty()) else { return };
        let has_outlived = cx.lineage.start(self.id.incarnation).is_some_and(|start| start.era.outlived(latest.era));
        if (ack.is_overtaken.is_none() || has_outlived) && cx.lineage.is_later(self.id.incarnation, latest) {
            let is_new = self.after.replace(latest.incarnation) != Some(latest.incarnation);
            (effect.is_news, effect.needs_ask) = (effect.is_news || is_new, effect.needs_ask || is_new);
        } else {
            effect.withdrawal = self.withdraw(cx, owed, Reason::Superseded);
            (effect.is_news, effect.needs_ask) = (true, true);
        }
    }

    pub fn trim(&mut self) {
        self.ready.shrink_to_fit();
        self.to_rescue.take_if(|it| it.is_empty());
        self.rows.released.take_if(|it| it.is_empty());
        self.rows.inner_pieces.take_if(|it| it.is_empty());
        let StoredQueue { unsettled, offered, delivered, unkeyed, .. } = &mut self.rows;
        let sets =
            [unsettled, offered, delivered, unkeyed, &mut self.unresolved, &mut self.unloaded, &mut self.damaged];
        // An emptied B-tree keeps its root.
        sets.into_iter().filter(|set| set.is_empty()).for_each(|set| *set = Ranges::default());
    }
}
