//! The recipient's durable place in each of a sender's queues. It alone decides what is delivered, and in what order.

mod acks;
mod crowding;
mod files;
mod forgetting;
mod giving_way;
mod proofs;
mod release;
mod reopening;
mod room;
mod words;

pub(crate) use release::{Due, Release};
pub(crate) use room::Need;

use super::{Place, QueueKey, Untold};
use crate::conversation::Context;
use crate::store::{Command, Content, Cursor, Era, Fit, Handling, Incoming, StoredInbox, Watermark, inbox_disk_for};
use crate::wire::Latest;
use crate::{Incarnation, MessageId, QueueId, Ranges, Stream};
use crowding::Crowding;
use splitmesh_sharing::{Envelope, Priority};
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;

#[derive(Default)]
struct Queue {
    cursor: Cursor,
    inbox: StoredInbox,
    /// A skip does not show the numbers of the messages that it passes. An offer has since shown them to be below this.
    skipped_below_seq: Option<NonZeroU64>,
    /// The skipped positions that its last offer asks to have delivered after all.
    reopened: Option<Box<Ranges>>,
    /// With those of its incarnation's other queues, since the start.
    has_compared_authors: bool,
    /// Since the start.
    has_delivered_directly: bool,
    /// The last offer that could have listed it did not, so its sender has nothing more to ask of it.
    is_left_out: bool,
    /// The last [`QueueOffer::rows_end`](crate::wire::QueueOffer::rows_end) that it has heard, or zero.
    senders_end: u64,
}

#[derive(Default)]
pub(crate) struct Cursors {
    /// Boxed, since most senders have one and a B-tree makes room for eleven.
    queues: BTreeMap<QueueKey, Box<Queue>>,
    /// Each channel's queue with the highest rank, sorted by [`Stream::by_name`].
    latest: Vec<(Stream, QueueKey)>,
    watermark: Option<Box<Watermark>>,
    /// The queues of the last offer, sorted. They are never forgotten.
    offered: Box<[QueueKey]>,
    /// Only while the table may fill.
    crowding: Option<Box<Crowding>>,
    /// Some news has been told, so more cursors may be forgotten.
    has_told_more: bool,
    top_rank: u64,
    last_received: Option<Box<Latest>>,
    /// The disk that uncollected mail takes: the urgent, and all.
    urgent_bytes: u64,
    all_bytes: u64,
    /// Most senders have begun no file, and their queues need not be searched for one.
    may_have_unfinished: bool,
    /// Erased pieces have just been called damaged, so that they come again.
    has_asked_again: bool,
    news: Untold,
    /// No ack may be sent before this command is durable.
    pub last_command: u64,
    unsynced_skips: u32,
}

impl Cursors {
    /// Call in order of rank.
    pub fn restore(&mut self, id: QueueId, cursor: Cursor, mut inbox: StoredInbox) {
        cursor.unfinished.iter().for_each(|last| inbox.uncollected.insert_all(&last.erased));
        inbox.bytes += cursor.erased_bytes();
        let key = (id.stream, id.incarnation);
        if cursor.rank > 0 {
            self.replace_latest(cursor.channel.unwrap_or(id.stream), key);
            self.top_rank = cursor.rank;
            self.last_received =
                Some(Box::new(Latest { incarnation: id.incarnation, seq: cursor.last_seq, era: cursor.era }));
        }
        self.rebook(key, |bytes| bytes + inbox.bytes);
        self.may_have_unfinished |= cursor.unfinished.is_some();
        let cursor = Cursor { last_sharing: None, ..cursor };
        self.queues.insert(key, Box::new(Queue { cursor, inbox, ..Queue::default() }));
    }

    /// Call after the cursors.
    pub fn restore_watermark(&mut self, watermark: Watermark) {
        self.top_rank = self.top_rank.max(watermark.floor.map_or(0, |floor| floor.rank));
        self.watermark = Some(Box::new(watermark));
    }

    /// A thief's message in one queue can shut out another's with the same id, so it taints all of that incarnation's.
    fn note_author(&mut self, key: QueueKey, envelope: &Envelope) {
        let queue = self.queues.entry(key).or_default();
        let (before, authors) = (queue.cursor.authors, queue.cursor.note_author(envelope));
        if std::mem::replace(&mut queue.has_compared_authors, true) && before == Some(authors) {
            return;
        }
        let siblings = self.queues.iter_mut().filter(|(other, _)| other.1 == key.1);
        let siblings: Vec<_> = siblings.filter_map(|(_, queue)| queue.cursor.authors.as_mut()).collect();
        let all = siblings.iter().fold(authors, |all, sibling| all.and(Some(**sibling)));
        siblings.into_iter().for_each(|sibling| *sibling = all);
    }

    fn watermark(&self) -> &Watermark {
        static NONE: Watermark = Watermark {
            floor: None,
            above: BTreeMap::new(),
            origins: BTreeMap::new(),
            horizon: Vec::new(),
            collected: Vec::new(),
        };
        self.watermark.as_deref().unwrap_or(&NONE)
    }

    fn latest(&self, channel: Stream) -> Option<QueueKey> {
        self.latest.binary_search_by_key(&channel, |(channel, _)| *channel).ok().map(|at| self.latest[at].1)
    }

    fn replace_latest(&mut self, channel: Stream, key: QueueKey) -> Option<QueueKey> {
        match self.latest.binary_search_by_key(&channel, |(channel, _)| *channel) {
            Ok(at) => Some(std::mem::replace(&mut self.latest[at].1, key)),
            Err(at) => {
                self.latest.insert(at, (channel, key));
                None
            }
        }
    }

    fn rebook(&mut self, key: QueueKey, change: impl Fn(u64) -> u64) {
        self.queues.get_mut(&key).into_iter().for_each(|queue| queue.inbox.bytes = change(queue.inbox.bytes));
        self.all_bytes = change(self.all_bytes);
        if key.0.priority() == Priority::Urgent {
            self.urgent_bytes = change(self.urgent_bytes);
        }
    }

    pub fn last_received(&self) -> Option<Latest> {
        self.last_received.as_deref().copied()
    }

    /// As that, but a note about this office's own mail does not count.
    pub fn last_mail(&self) -> Option<Latest> {
        let last_of = |(key, queue): (&QueueKey, &Queue)| {
            (queue.cursor.rank, Latest { incarnation: key.1, seq: queue.cursor.last_seq, era: queue.cursor.era })
        };
        let of_mail = self.each().filter(|(key, queue)| key.0 != Stream::of_notes() && queue.cursor.rank > 0);
        let last = of_mail.map(last_of).max_by_key(|(rank, last)| (*rank, last.seq));
        // Forgotten cursors may have been of mail.
        last.map(|(_, last)| last).or(self.watermark.as_ref().and(self.last_received()))
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    /// Whether a queue that found the table full should try again.
    pub fn take_retry(&mut self) -> bool {
        std::mem::take(&mut self.has_told_more) && self.refused_streams().next().is_some()
    }

    pub fn has_cursor(&self, key: QueueKey) -> bool {
        self.queues.contains_key(&key)
    }

    pub fn knows(&self, incarnation: Incarnation) -> bool {
        self.queues.keys().any(|(_, known)| *known == incarnation)
    }

    /// The position that is due under the last offer.
    pub fn next(&self, key: QueueKey) -> u64 {
        self.first_reopened(key).unwrap_or_else(|| self.passed_below(key))
    }

    /// Every position below this is delivered or skipped.
    fn passed_below(&self, key: QueueKey) -> u64 {
        self.queues.get(&key).map_or(0, |queue| queue.cursor.next)
    }

    fn in_stream(&self, stream: Stream) -> impl Iterator<Item = &Queue> {
        self.queues.range((stream, Incarnation(0))..=(stream, Incarnation(u64::MAX))).map(|(_, queue)| &**queue)
    }

    /// A stream's number says nothing of its channel. Only one of its messages does.
    fn known_channel(&self, stream: Stream) -> Option<Stream> {
        self.in_stream(stream).find_map(|queue| queue.cursor.channel)
    }

    fn channel(&self, stream: Stream) -> Stream {
        self.known_channel(stream).unwrap_or(stream)
    }

    pub fn is_damaged(&self, (stream, incarnation, position): Place) -> bool {
        self.queues.get(&(stream, incarnation)).is_some_and(|queue| queue.inbox.damaged.contains(position))
            || self.is_erased((stream, incarnation, position))
    }

    pub fn has_damage(&self) -> bool {
        self.queues.values().any(|queue| !queue.inbox.damaged.is_empty())
    }

    pub fn has_damage_in(&self, stream: Stream) -> bool {
        self.in_stream(stream).any(|queue| !queue.inbox.damaged.is_empty())
    }

    fn change(&mut self, (stream, incarnation, position): Place, change: impl FnOnce(&mut Queue, Range<u64>)) {
        change(self.queues.entry((stream, incarnation)).or_default(), position..position + 1);
        self.news.of((stream, incarnation)).insert(position..position + 1);
    }

    pub fn on_collected(&mut self, message: &Incoming) {
        self.change((message.stream, message.id.incarnation, message.position), |queue, position| {
            queue.inbox.uncollected.remove(position.clone());
            queue.inbox.damaged.remove(position);
            if message.damaged {
                queue.cursor.lose(message.position);
            }
        });
        let key = (message.stream, message.id.incarnation);
        self.rebook(key, |bytes| bytes.saturating_sub(inbox_disk_for(message.counted_len())));
    }

    pub fn on_damaged(&mut self, message: &Incoming) {
        self.change((message.stream, message.id.incarnation, message.position), |queue, position| {
            queue.inbox.damaged.insert(position)
        });
    }

    pub fn heal(&mut self, cx: &mut Context, place: Place, id: MessageId, content: Content) {
        if self.is_erased(place) {
            return self.refill(cx, place, id, content);
        }
        self.change(place, |queue, position| queue.inbox.damaged.remove(position));
        self.last_command = cx.apply(Command::Heal { id, content });
    }

    pub fn deliver(&mut self, cx: &mut Context, due: Due, id: MessageId, mut content: Content, era: Era) {
        due.judge_date(cx, &mut content.envelope);
        let (key, position) = ((due.place.0, due.place.1), due.place.2);
        self.note_author(key, &content.envelope);
        self.queues.entry(key).or_default().has_delivered_directly |= due.is_direct;
        let mut rank = 0;
        if self.make_way(cx, due.place, id.seq, &content.envelope, content.body.len()) == Fit::Stray {
            self.change(due.place, |queue, _| {
                queue.cursor.pass_stray(position);
                queue.skipped_below_seq = None;
            });
        } else {
            let channel = self.known_channel(key.0).unwrap_or_else(|| Stream::by_name(&content.envelope));
            rank = self.pass(due.place, channel, Latest { incarnation: id.incarnation, seq: id.seq, era });
            self.rebook(key, |bytes| bytes + inbox_disk_for(content.counted_len()));
            self.note_piece(cx, due.place, id.seq, &content);
        }
        // An office that a copy of it has outrun by many starts may still live, and send what that one has delivered.
        let may_be_forgotten = content.envelope.origin.is_some_and(|it| self.watermark().is_beyond_horizon(it));
        let (in_doubt, is_direct) = (due.in_doubt || may_be_forgotten, due.is_direct);
        self.last_command = cx.apply(Command::Deliver { id, content, in_doubt, is_direct, rank, era });
    }

    /// A parcel moves its cursor as a message does, and never enters the inbox.
    pub fn take_parcel(&mut self, cx: &mut Context, parcel: Incoming, era: Era, handling: Handling) {
        let Incoming { id, stream, position, body_len, .. } = parcel;
        let latest = Latest { incarnation: id.incarnation, seq: id.seq, era };
        let rank = self.pass((stream, id.incarnation, position), stream, latest);
        self.rebook((stream, id.incarnation), |bytes| bytes + inbox_disk_for(body_len as usize));
        self.last_command = cx.apply(Command::TakeParcel { parcel, rank, era, handling });
    }

    /// Moves a cursor past the message that was due, and returns its queue's rank.
    fn pass(&mut self, place: Place, channel: Stream, message: Latest) -> u64 {
        let key = (place.0, place.1);
        let is_same = self.replace_latest(channel, key) == Some(key)
            && self.last_received().is_some_and(|last| last.incarnation == place.1);
        self.top_rank += u64::from(!is_same);
        let rank = self.top_rank;
        self.change(place, |queue, position| {
            queue.cursor.deliver(channel, place.2, message.seq, rank, message.era);
            queue.inbox.uncollected.insert(position);
        });
        self.last_received = Some(Box::new(message));
        rank
    }

    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.last_command > cx.durable && self.unsynced_skips as usize >= cx.tuning.unsynced_skips
    }

    /// `None` if it must wait for the disk.
    fn skip(&mut self, cx: &mut Context, key: QueueKey, position: u64) -> Option<()> {
        (!self.awaits_disk(cx)).then_some(())?;
        self.drop_unfinished(cx, key);
        self.unsynced_skips = if self.last_command <= cx.durable { 1 } else { self.unsynced_skips + 1 };
        let queue = self.queues.entry(key).or_default();
        self.news.of(key).insert(queue.cursor.next..position);
        queue.skipped_below_seq = None;
        queue.cursor.skip_to(position);
        self.last_command = cx.apply(Command::Skip(queue_id(cx, key), position));
        Some(())
    }

    pub fn trim(&mut self) {
        self.latest.shrink_to_fit();
    }
}

fn queue_id(cx: &Context, (stream, incarnation): QueueKey) -> QueueId {
    QueueId { peer: cx.peer, stream, incarnation }
}
