//! Which queues an offer lists: those that need it to get on, and a page of the rest, which only await collection.

use super::{IDLE_QUEUES_KEPT, Outbox, Place};
use crate::Incarnation;
use crate::conversation::context::Context;
use crate::conversation::send::queue::Queue;
use crate::order::{Pager, QueueKey};
use crate::wire::{Control, Page, QueueOffer};
use std::cmp::Reverse;

/// Asks after every queue's uncollected mail in turn.
#[derive(Default)]
pub(super) struct Audit {
    pager: Pager,
    /// The first frame that asked after this page, and the first queue that not all such frames had room for.
    asked: Option<(u64, Option<QueueKey>)>,
    /// An answer has just moved it on.
    pub goes_on: bool,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    is_needed: bool,
    is_listed: bool,
    is_audited: bool,
    /// A later queue of its stream is needed, and has no room.
    is_cut: bool,
}

impl Audit {
    pub fn is_answered_by(&self, answers: Option<u64>) -> bool {
        self.asked.is_some_and(|(count, _)| answers >= Some(count))
    }

    /// No answer to a frame before the one numbered `count` will do.
    pub fn await_answer_to(&mut self, count: u64) {
        self.asked.iter_mut().for_each(|(first, _)| *first = count);
    }

    /// `unfinished` is the first queue of which the answer had more to tell, with whether it told any.
    pub fn turn(self, unfinished: Option<(QueueKey, bool)>) -> Option<Self> {
        let (key, has_moved) = unfinished.or_else(|| Some((self.asked?.1?, true)))?;
        Some(Self { pager: Pager(key), asked: None, goes_on: has_moved || key > self.pager.0 })
    }
}

impl Outbox {
    /// For the frame numbered `count`, which has room for about `most`. Every stream that holds a place has one besides.
    pub(super) fn list(&mut self, cx: &Context, count: u64, most: usize) -> (Vec<QueueOffer>, Option<Page>) {
        let mut entries = self.needed_entries(cx.incarnation(), most);
        let page = self.add_page(&mut entries, count, most);
        let waits = |queue: &&Queue| !self.under_old_number(cx, queue).all(Queue::is_resolved);
        let waiting: Vec<_> = self.queues.iter().filter(waits).map(|queue| queue.id).collect();
        self.queues.iter_mut().zip(&entries).for_each(|(queue, entry)| queue.is_listed = entry.is_listed);
        let listed: Vec<_> = self.queues.iter().zip(entries).filter(|(_, entry)| entry.is_listed).collect();
        let streams = || listed.chunk_by(|(a, _), (b, _)| a.id.stream == b.id.stream);
        let (mut offers, mut room) = (Vec::new(), cx.tuning.ranges_per_frame.max(streams().count()));
        for (stream, streams_left) in streams().zip((0..streams().count()).rev()) {
            for (queue, entry) in stream {
                // Each later stream keeps room for one range, so that a ragged one cannot hold it up.
                let mut own_room = if waiting.contains(&queue.id) { 0 } else { room.saturating_sub(streams_left) };
                let offer = queue.offer(cx, &mut own_room);
                room -= offer.owed.range_count();
                let audit_from = offer.audit_from.filter(|_| entry.is_audited);
                offers.push(QueueOffer { is_cut: offer.is_cut || entry.is_cut, audit_from, ..offer });
            }
        }
        (offers, page)
    }

    /// One for each queue.
    fn needed_entries(&self, living: Incarnation, most: usize) -> Vec<Entry> {
        let queues = &self.queues;
        let mut entries =
            Vec::from_iter(queues.iter().map(|it| Entry { is_needed: it.has_work(), ..Entry::default() }));
        let is_idle = |at: &usize| !entries[*at].is_needed && queues[*at].id.incarnation == living;
        let mut idle = Vec::from_iter((0..queues.len()).filter(is_idle));
        idle.sort_by_key(|at| Reverse(queues[*at].keyed_at));
        let idle_kept = if self.is_short_of_places { 0 } else { IDLE_QUEUES_KEPT };
        idle.into_iter().take(idle_kept).for_each(|at| entries[at].is_needed = true);

        let has_place = |at: &usize| entries[*at].is_needed && queues[*at].place != Place::Awaited;
        let needed = Vec::from_iter((0..queues.len()).filter(has_place));
        // The page is left room for one queue, with the head of its stream.
        let limit = Control::MAX_QUEUES - 1 - usize::from(self.is_short_of_places);
        let streams = || needed.chunk_by(|a, b| queues[*a].id.stream == queues[*b].id.stream).take(limit);
        let mut spare = most.max(streams().count() + 1).min(limit) - streams().count();
        for stream in streams() {
            let more = spare.min(stream.len() - 1);
            spare -= more;
            stream[..=more].iter().for_each(|at| entries[*at].is_listed = true);
            entries[stream[more]].is_cut = more + 1 < stream.len();
        }
        entries
    }

    /// `None` if it has all queues.
    fn add_page(&mut self, entries: &mut [Entry], count: u64, most: usize) -> Option<Page> {
        let listed = entries.iter().filter(|entry| entry.is_listed).count();
        let mut room = most.saturating_sub(listed).max(most.div_ceil(2)).min(Control::MAX_QUEUES - listed);
        let audit = self.audit.get_or_insert_default();
        let Pager(from) = audit.pager;
        audit.goes_on = false;
        let queues = &self.queues;
        let mut rest = Vec::from_iter(queues.iter().map(Queue::key).zip(0..).filter(|(key, _)| *key >= from));
        rest.sort_unstable();
        let mut until = None;
        for (key, at) in rest {
            // A stream with no place is listed from its first needed queue, which nothing may overtake.
            let stream =
                queues.partition_point(|it| it.id.stream < key.0)..queues.partition_point(|it| it.id.stream <= key.0);
            let mut needed = stream.filter(|at| entries[*at].is_needed);
            let head = needed.next().filter(|head| !entries[*head].is_listed);
            let is_cut = needed.next().is_some();
            let Some(left) = room.checked_sub(usize::from(!entries[at].is_needed) + usize::from(head.is_some())) else {
                until = Some(key);
                break;
            };
            room = left;
            head.into_iter().for_each(|head| (entries[head].is_listed, entries[head].is_cut) = (true, is_cut));
            let entry = &mut entries[at];
            (entry.is_listed, entry.is_audited) = (entry.is_listed || !entry.is_needed, true);
        }
        let (_, least_until) = audit.asked.get_or_insert((count, until));
        *least_until = least_until.iter().copied().chain(until).min();
        (until.is_some() || audit.pager != Pager::default()).then_some(Page { from, until })
    }
}
