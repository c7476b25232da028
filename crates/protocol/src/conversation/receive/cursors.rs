//! The recipient's durable place in each of a sender's queues. It alone decides what is delivered, and in what order.

mod sealed;

pub(super) use sealed::Release;

use super::transfers::Place;
use crate::conversation::context::Context;
use crate::store::{Command, Content, Cursor, Era, Incoming, StoredInbox};
use crate::wire::{Control, Latest, QueueAck, QueueOffer};
use crate::{Incarnation, MessageId, QueueId, Ranges, Stream};
use splitmesh_sharing::Priority;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A receipt repeats so many of the last positions, in case the one before it was lost.
const REPEATED: u64 = 32;

type Key = (Stream, Incarnation);

#[derive(Default)]
struct Queue {
    cursor: Cursor,
    inbox: StoredInbox,
}

#[derive(Default)]
pub(super) struct Cursors {
    /// Boxed, since most senders have one and a B-tree makes room for eleven.
    queues: BTreeMap<Key, Box<Queue>>,
    /// Each stream's queue with the highest rank.
    latest: BTreeMap<Stream, Incarnation>,
    top_rank: u64,
    last_received: Option<Latest>,
    /// The disk that uncollected mail takes: the urgent, and all.
    urgent_bytes: u64,
    all_bytes: u64,
    /// Positions that the sender has yet to be told of.
    news: BTreeMap<Key, Ranges>,
    /// No ack may be sent before this command is durable.
    pub last_command: u64,
    unsynced_skips: usize,
}

/// The next message that a stream must deliver.
pub(super) struct Due {
    pub place: Place,
    pub in_doubt: bool,
}

impl Cursors {
    /// Call in order of rank.
    pub fn restore(&mut self, id: QueueId, cursor: Cursor, inbox: StoredInbox) {
        if cursor.rank > 0 {
            self.latest.insert(id.stream, id.incarnation);
            self.top_rank = cursor.rank;
            self.last_received = Some(Latest { incarnation: id.incarnation, seq: cursor.last_seq, era: cursor.era });
        }
        self.rebook(id.stream, |bytes| bytes + inbox.bytes);
        self.queues.insert((id.stream, id.incarnation), Box::new(Queue { cursor, inbox }));
    }

    fn rebook(&mut self, stream: Stream, change: impl Fn(u64) -> u64) {
        self.all_bytes = change(self.all_bytes);
        if stream.priority() == Priority::Urgent {
            self.urgent_bytes = change(self.urgent_bytes);
        }
    }

    /// The disk that counts against mail of this priority. Other mail cannot use up urgent mail's share.
    pub fn uncollected_bytes(&self, priority: Priority) -> u64 {
        if priority == Priority::Urgent { self.urgent_bytes } else { self.all_bytes }
    }

    pub fn last_received(&self) -> Option<Latest> {
        self.last_received
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    pub fn knows(&self, incarnation: Incarnation) -> bool {
        self.queues.keys().any(|(_, known)| *known == incarnation)
    }

    pub fn next(&self, key: Key) -> u64 {
        self.queues.get(&key).map_or(0, |queue| queue.cursor.next)
    }

    pub fn is_damaged(&self, (stream, incarnation, position): Place) -> bool {
        self.queues.get(&(stream, incarnation)).is_some_and(|queue| queue.inbox.damaged.contains(position))
    }

    pub fn has_damage(&self) -> bool {
        self.queues.values().any(|queue| !queue.inbox.damaged.is_empty())
    }

    fn change(&mut self, (stream, incarnation, position): Place, change: impl FnOnce(&mut Queue, Range<u64>)) {
        change(self.queues.entry((stream, incarnation)).or_default(), position..position + 1);
        self.news.entry((stream, incarnation)).or_default().insert(position..position + 1);
    }

    pub fn on_collected(&mut self, message: &Incoming) {
        self.change((message.stream, message.id.incarnation, message.position), |queue, position| {
            queue.inbox.uncollected.remove(position.clone());
            queue.inbox.damaged.remove(position);
            if message.damaged {
                queue.cursor.lose(message.position);
            }
        });
        self.rebook(message.stream, |bytes| bytes.saturating_sub(StoredInbox::disk_for(message.body_len as usize)));
    }

    pub fn on_damaged(&mut self, message: &Incoming) {
        self.change((message.stream, message.id.incarnation, message.position), |queue, position| {
            queue.inbox.damaged.insert(position)
        });
    }

    pub fn heal(&mut self, cx: &mut Context, place: Place, id: MessageId, content: Content) {
        self.change(place, |queue, position| queue.inbox.damaged.remove(position));
        self.last_command = cx.apply(Command::Heal { id, content });
    }

    /// Call only for what [`Self::seek`] has given.
    pub fn deliver(
        &mut self,
        cx: &mut Context,
        Due { place, in_doubt }: Due,
        (id, content): (MessageId, Content),
        era: Era,
    ) {
        let rank = self.pass(place, (id, content.body.len()), era);
        self.last_command = cx.apply(Command::Deliver { id, content, in_doubt, rank, era });
    }

    /// Moves a cursor past the message that was due, and returns its queue's rank.
    fn pass(&mut self, place: Place, (id, len): (MessageId, usize), era: Era) -> u64 {
        let is_same = self.latest.insert(place.0, place.1) == Some(place.1)
            && self.last_received.is_some_and(|last| last.incarnation == place.1);
        self.top_rank += u64::from(!is_same);
        let rank = self.top_rank;
        self.change(place, |queue, position| {
            queue.cursor.deliver(id.seq, rank, era);
            queue.inbox.uncollected.insert(position);
        });
        self.rebook(place.0, |bytes| bytes + StoredInbox::disk_for(len));
        self.last_received = Some(Latest { incarnation: id.incarnation, seq: id.seq, era });
        rank
    }

    /// Skips all that one stream's part of an offer does not owe, and gives the message that must be delivered next.
    pub fn seek(
        &mut self,
        cx: &mut Context,
        stream: &[QueueOffer],
        whole_offer: &[QueueOffer],
        living: Incarnation,
    ) -> Option<Due> {
        let latest = self.latest.get(&stream.first()?.stream).copied();
        let mut is_past_latest = latest.is_none();
        for offered in stream {
            let key = (offered.stream, offered.ended.unwrap_or(living));
            let is_new = !self.queues.contains_key(&key);
            let next = self.next(key);
            let owed = offered.owed.first_from(next).filter(|position| *position < offered.end);
            let position = owed.unwrap_or(offered.end.max(next));
            is_past_latest |= latest == Some(key.1);
            if is_new && (position > 0 || owed.is_some() || offered.ended.is_none()) {
                self.make_room(cx, key, whole_offer, living)?;
            }
            if position > next {
                self.skip(cx, key, position)?;
            }
            if owed.is_none() && offered.is_cut || self.awaits_withdrawal(key, offered) {
                return None;
            }
            if owed.is_some() || offered.ended.is_none() {
                // The living incarnation is later than any other. One that has ended needs its sender's proof.
                let is_in_order =
                    offered.ended.is_none() || !self.is_overtaken(key) && (is_past_latest || offered.after == latest);
                // A full table may have forgotten the whole stream.
                let may_be_forgotten =
                    offered.ended.is_some() && latest.is_none() && self.queues.len() >= cx.tuning.cursors_kept;
                let in_doubt = Some(position) < offered.doubt_below || may_be_forgotten;
                return is_in_order.then_some(Due { place: (key.0, key.1, position), in_doubt });
            }
        }
        None
    }

    fn is_overtaken(&self, key: Key) -> bool {
        self.queues.get(&key).is_some_and(|queue| queue.cursor.rank > 0) && self.latest.get(&key.0) != Some(&key.1)
    }

    /// The offer still owes a message that this store will never deliver. Nothing may overtake it until its sender has
    /// withdrawn it durably, or it would be offered again, and shown late, after the loss of this store.
    fn awaits_withdrawal(&self, key: Key, offered: &QueueOffer) -> bool {
        let Some(skipped) = self.queues.get(&key).map(|queue| &queue.cursor.skipped) else { return false };
        offered.owed.iter().any(|positions| skipped.within(positions).next().is_some())
    }

    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.last_command > cx.durable && self.unsynced_skips >= cx.tuning.unsynced_skips
    }

    /// `None` if it must wait for the disk.
    fn skip(&mut self, cx: &mut Context, key: Key, position: u64) -> Option<()> {
        (!self.awaits_disk(cx)).then_some(())?;
        self.unsynced_skips = if self.last_command <= cx.durable { 1 } else { self.unsynced_skips + 1 };
        let cursor = &mut self.queues.entry(key).or_default().cursor;
        self.news.entry(key).or_default().insert(cursor.next..position);
        cursor.skip_to(position);
        self.last_command =
            cx.apply(Command::Skip(QueueId { peer: cx.peer, stream: key.0, incarnation: key.1 }, position));
        Some(())
    }

    /// `None` if a new cursor must wait until all mail of some old one has been collected.
    fn make_room(&mut self, cx: &mut Context, key: Key, offer: &[QueueOffer], living: Incarnation) -> Option<()> {
        if self.queues.len() >= cx.tuning.cursors_kept {
            let offered: BTreeSet<Key> =
                offer.iter().map(|offered| (offered.stream, offered.ended.unwrap_or(living))).collect();
            let mut per_stream = BTreeMap::<Stream, usize>::new();
            self.queues.keys().for_each(|(stream, _)| *per_stream.entry(*stream).or_default() += 1);
            // A stream's latest goes last, since it is what keeps the earlier ones closed.
            let is_spent = |old: &Key, queue: &Queue| {
                let is_needed = self.latest.get(&old.0) == Some(&old.1) && (per_stream[&old.0] > 1 || old.0 == key.0);
                queue.inbox.uncollected.is_empty() && !offered.contains(old) && !is_needed
            };
            let spent = self.queues.iter().filter(|(old, queue)| is_spent(old, queue));
            // Nothing but its cursor keeps a queue shut that has only skipped, and a mailbox may replay its mail.
            let age = |queue: &Queue| (queue.cursor.rank == 0 && queue.cursor.next > 0, queue.cursor.rank);
            let (&(stream, incarnation), _) = spent.min_by_key(|(_, queue)| age(queue))?;
            self.queues.remove(&(stream, incarnation));
            self.news.remove(&(stream, incarnation));
            if self.latest.get(&stream) == Some(&incarnation) {
                self.latest.remove(&stream);
            }
            cx.apply(Command::ForgetCursor(QueueId { peer: cx.peer, stream, incarnation }));
        }
        self.queues.insert(key, Box::default());
        Some(())
    }

    /// Answers all that an offer asks, as far as one frame has room.
    pub fn answer(&mut self, offer: &[QueueOffer], living: Incarnation) -> Vec<QueueAck> {
        let (mut room, mut audit_room) = (Control::MAX_RANGES, Control::MAX_RANGES);
        let mut answer = |offered: &QueueOffer| {
            let key = (offered.stream, offered.ended.unwrap_or(living));
            let mut ack = self.bare_ack(key, living);
            let cut = self.describe(key, offered.ask_from..u64::MAX, &mut room, &mut ack);
            if let Some(from) = offered.audit_from {
                ack.audit_cut_at = self.describe(key, from..offered.ask_from, &mut audit_room, &mut ack);
            }
            self.news.entry(key).and_modify(|news| news.remove(offered.ask_from..cut.unwrap_or(u64::MAX)));
            ack
        };
        let acks = offer.iter().map(&mut answer).collect();
        self.news.retain(|_, news| !news.is_empty());
        acks
    }

    /// Tells the news, as far as one frame has room.
    pub fn receipt(&mut self, living: Incarnation) -> Vec<QueueAck> {
        let (mut room, mut acks) = (Control::MAX_RANGES, Vec::new());
        while room > 0
            && acks.len() < Control::MAX_QUEUES
            && let Some((key, mut news)) = self.news.pop_first()
        {
            let mut ack = self.bare_ack(key, living);
            let untold = news.iter().find_map(|positions| self.describe(key, positions, &mut room, &mut ack));
            self.describe(key, ack.next.saturating_sub(REPEATED)..ack.next, &mut room, &mut ack);
            acks.push(ack);
            if let Some(from) = untold {
                news.remove(0..from);
                self.news.insert(key, news);
                break;
            }
        }
        acks
    }

    fn bare_ack(&self, key: Key, living: Incarnation) -> QueueAck {
        let (queue, ended) = (self.queues.get(&key), (key.1 != living).then_some(key.1));
        let other = self.latest.get(&key.0).filter(|latest| ended.is_some_and(|ended| ended != **latest));
        let latest = other.and_then(|&incarnation| {
            let cursor = &self.queues.get(&(key.0, incarnation))?.cursor;
            Some(Latest { incarnation, seq: cursor.last_seq, era: cursor.era })
        });
        QueueAck {
            stream: key.0,
            ended,
            next: self.next(key),
            uncollected: Ranges::default(),
            collected: Ranges::default(),
            skipped: Ranges::default(),
            known_from: queue.map(|queue| queue.cursor.known_from).filter(|from| *from > 0),
            audit_cut_at: None,
            damaged: queue
                .map(|queue| queue.inbox.damaged.excerpt(0, &mut { REPEATED as usize }).0)
                .unwrap_or_default(),
            lost: queue.map(|queue| queue.cursor.lost.clone()).filter(|lost| !lost.is_empty()),
            latest,
            is_overtaken: (latest.is_some() && self.is_overtaken(key)).then_some(true),
        }
    }

    /// Adds what became of `positions`. Returns where it stopped for lack of room.
    fn describe(&self, key: Key, positions: Range<u64>, room: &mut usize, ack: &mut QueueAck) -> Option<u64> {
        let Queue { cursor, inbox } = &**self.queues.get(&key)?;
        let end = positions.end.min(cursor.next);
        let mut at = positions.start;
        while at < end {
            let Some(left) = room.checked_sub(1) else { return Some(at) };
            *room = left;
            let next_of = |ranges: &Ranges| ranges.within(at..end).next().unwrap_or(end..end);
            let (uncollected, skipped) = (next_of(&inbox.uncollected), next_of(&cursor.skipped));
            let (facts, until) = match at {
                _ if uncollected.start == at => (&mut ack.uncollected, uncollected.end),
                _ if skipped.start == at => (&mut ack.skipped, skipped.end),
                _ if at < cursor.known_from => (&mut ack.skipped, uncollected.start.min(cursor.known_from)),
                _ => (&mut ack.collected, uncollected.start.min(skipped.start)),
            };
            facts.insert(at..until);
            at = until;
        }
        None
    }

    pub fn trim(&mut self) {
        if self.news.is_empty() {
            self.news = BTreeMap::new();
        }
    }
}
