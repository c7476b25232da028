//! Keeps the table of cursors small. Whatever it forgets lies below a durable watermark, and is never delivered again.
//!
//! It forgets what the sender has settled, which costs nothing. Only a table that is full all the same forgets more,
//! up to the oldest mail that the sender still owes.
//! Of the oldest starts it keeps only a horizon. If one of those proves to be alive, the mail that it had is marked.

use super::release::{follows, follows_by_number};
use super::{Cursors, Queue, queue_id};
use crate::conversation::Context;
use crate::order::QueueKey;
use crate::store::{Command, Floor, Watermark};
use crate::wire::{Latest, Offer, QueueOffer, SealedHeader};
use crate::{Incarnation, Stream};
use splitmesh_sharing::Origin;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

impl Queue {
    /// A number above those of all the messages that its cursor has passed, if one is known.
    pub(super) fn passed_below_seq(&self) -> Option<u64> {
        match self.cursor.next.checked_sub(1) {
            None => Some(0),
            Some(last) if self.cursor.rank > 0 && !self.cursor.skipped.contains(last) => Some(self.cursor.last_seq + 1),
            Some(_) => self.skipped_below_seq.map(u64::from),
        }
    }
}

impl Cursors {
    pub(super) fn each(&self) -> impl Iterator<Item = (&QueueKey, &Queue)> {
        self.queues.iter().map(|(key, queue)| (key, &**queue))
    }

    pub(super) fn has_delivered(&self, key: QueueKey) -> bool {
        self.queues.get(&key).is_some_and(|queue| queue.cursor.rank > 0)
    }

    /// A cursor that has delivered since it was last forgotten is past all that it passed before.
    pub(super) fn may_be_forgotten(&self, key: QueueKey, seq: u64) -> bool {
        !self.has_delivered(key) && self.watermark().seq_in(key.1).is_some_and(|watermark| seq < watermark)
    }

    /// Whether a watermark may stand for its cursor. A floor covers earlier incarnations too, which `living` cannot be.
    pub(super) fn may_have_forgotten_queue(&self, key: QueueKey, living: Incarnation) -> bool {
        self.may_be_forgotten(key, 0) || key.1 != living && !self.has_delivered(key) && self.watermark().floor.is_some()
    }

    /// The watermark that may hide what became of a queue's skipped positions. Only the sender can tell if it does.
    pub(super) fn forgotten_of(&self, key: QueueKey) -> Option<Latest> {
        let floor = self.watermark().floor.map(Latest::from);
        // Its number may be too low once a floor has passed it, since 0.4 kept none for what it forgot then.
        let is_passed = |floor: Floor| {
            let is_below = |queue: &Queue| (1..=floor.rank).contains(&queue.cursor.rank);
            floor.incarnation != key.1 && self.each().any(|(other, queue)| other.1 == key.1 && is_below(queue))
        };
        let own = self.watermark().seq_in(key.1).map(|seq| {
            let seq = if self.watermark().floor.is_some_and(is_passed) { u64::MAX } else { seq };
            Latest { incarnation: key.1, seq, era: Default::default() }
        });
        own.or(floor)
    }

    pub fn on_offer(&mut self, cx: &mut Context, offer: &Offer, living: Incarnation, disowned: Option<Incarnation>) {
        let key = |queue: &QueueOffer| (queue.stream, queue.ended.unwrap_or(living));
        self.offered = offer.queues.iter().map(key).collect();
        self.offered.sort_unstable();
        for (key, queue) in &mut self.queues {
            let is_in_page = offer.page.as_deref().is_none_or(|page| page.has(*key));
            queue.is_left_out = (is_in_page || queue.is_left_out) && self.offered.binary_search(key).is_err();
        }
        offer.queues.iter().for_each(|queue| self.note_senders_end(key(queue), queue.rows_end));
        self.drop_unowed_files(cx, offer, living);
        let Some(settled) = offer.settled.filter(|_| self.queues.len() > cx.tuning.cursors_kept) else { return };
        for (key, queue) in self.queues.iter_mut().filter(|(key, _)| key.1 == living) {
            if self.offered.binary_search(key).is_err() {
                queue.skipped_below_seq = queue.skipped_below_seq.or(NonZeroU64::new(settled.next_seq));
            }
        }
        self.forget_settled(cx, (living, settled.below_seq), Some(offer), disowned);
    }

    /// The latest of the mail that an incarnation has delivered.
    pub(super) fn origin_of(&self, incarnation: Incarnation) -> Option<Origin> {
        let own = self.each().filter(|(key, _)| key.1 == incarnation).filter_map(|(_, queue)| queue.cursor.origin);
        own.chain(self.watermark().origins.get(&incarnation).copied()).max()
    }

    /// Call once the header's message has been delivered. Unlike an offer, a header may be older than mail that came
    /// before it, so it must follow all of that.
    pub fn on_released(
        &mut self,
        cx: &mut Context,
        header: &SealedHeader,
        sender_key: u64,
        disowned: Option<Incarnation>,
    ) {
        let Some(below_seq) = header.settled_below.filter(|_| self.queues.len() > cx.tuning.cursors_kept) else {
            return;
        };
        let floor_rank = self.watermark().floor.map_or(0, |floor| floor.rank);
        let is_earlier = |((_, incarnation), queue): (&QueueKey, &Queue)| match queue.cursor.rank {
            0 => queue.cursor.next == 0 || header.names(*incarnation),
            rank => {
                rank <= floor_rank
                    || follows(cx, header, *incarnation, queue.cursor.era, sender_key)
                    || follows_by_number(
                        cx,
                        header,
                        queue.cursor.era,
                        queue.cursor.origin,
                        queue.has_delivered_directly,
                    )
            }
        };
        let is_judged = |other: &Incarnation| {
            header.names(*other) || self.each().any(|(key, queue)| key.1 == *other && queue.cursor.rank > 0)
        };
        if self.each().all(is_earlier) && self.watermark().above.keys().all(is_judged) {
            self.forget_settled(cx, (header.incarnation, below_seq), None, disowned);
        }
    }

    /// No earlier incarnation than `newest` has mail to deliver, and its own below `below_seq` has settled. The sender's
    /// store cannot say that of a twin that returns. So the cursors of one that it has `disowned` stay, and those of the last
    /// other to deliver. A twin may restart, so those before that keep one cursor each, which dates them, and a watermark.
    fn forget_settled(
        &mut self,
        cx: &mut Context,
        (newest, below_seq): (Incarnation, u64),
        offer: Option<&Offer>,
        disowned: Option<Incarnation>,
    ) {
        // Later incarnations can prove that they follow only one whose mail they know to have arrived.
        let Some(Latest { era, .. }) = self.last_received().filter(|last| last.incarnation == newest) else { return };
        let seq = self.watermark().seq_in(newest).unwrap_or(0).max(below_seq);
        let lasts = self.last_deliveries_besides(newest, 1 + cx.tuning.cursors_kept);
        let whole = [disowned, lasts.first().map(|key| key.1)];
        let is_kept = |key: &QueueKey| key.1 != newest && (whole.contains(&Some(key.1)) || lasts.contains(key));
        let is_settled = |key: &QueueKey, queue: &Queue| {
            offer.and_then(|offer| offer.page.as_deref()).is_none_or(|page| page.has(*key))
                && !is_kept(key)
                // A header cannot tell whether the mail behind a tombstone is still to come.
                && (offer.is_some() || queue.cursor.ranges_ahead() == 0)
                && (key.1 != newest || queue.passed_below_seq().is_some_and(|end| end <= seq))
        };
        let count = self.queues.keys().filter(|key| !is_kept(key)).count();
        if count <= cx.tuning.cursors_kept {
            return;
        }
        // Half at once, so that the watermark is written rarely.
        let oldest = self.oldest(count - cx.tuning.cursors_kept / 2, is_settled);
        if !oldest.is_empty() {
            let floor = Floor { incarnation: newest, seq, era, rank: self.top_rank };
            let above = |&(_, other): &QueueKey| {
                let delivered = oldest.iter().filter(|key| key.1 == other && self.has_delivered(**key));
                let ends = delivered.map(|key| self.queues[key].cursor.last_seq + 1);
                Some((other, ends.chain(self.watermark().seq_in(other)).max()?))
            };
            let above = lasts.iter().filter_map(above).collect();
            self.forget(cx, &oldest, Watermark { floor: Some(floor), above, ..self.watermark().clone() });
        }
    }

    /// The last queue to deliver of each of the last `count` other incarnations to do so, the latest first.
    fn last_deliveries_besides(&self, newest: Incarnation, count: usize) -> Vec<QueueKey> {
        let mut others: Vec<_> = self.each().filter(|(key, queue)| key.1 != newest && queue.cursor.rank > 0).collect();
        others.sort_by_key(|(_, queue)| std::cmp::Reverse(queue.cursor.rank));
        let mut seen = BTreeSet::new();
        others.into_iter().map(|(key, _)| *key).filter(|key| seen.insert(key.1)).take(count).collect()
    }

    /// Up to `count` of the cursors that can go. A channel's latest goes last, since it keeps the earlier ones closed.
    pub(super) fn oldest(&self, count: usize, can_go: impl Fn(&QueueKey, &Queue) -> bool) -> Vec<QueueKey> {
        let is_idle =
            |key, queue: &Queue| queue.inbox.uncollected.is_empty() && self.offered.binary_search(key).is_err();
        let mut spent: Vec<_> = self.each().filter(|(key, queue)| is_idle(key, queue) && can_go(key, queue)).collect();
        if spent.is_empty() {
            return Vec::new();
        }
        // One that has only skipped has no rank, and may be recent.
        spent.sort_by_key(|(_, queue)| (queue.cursor.rank == 0 && queue.cursor.next > 0, queue.cursor.rank));
        let channel_of = |key: &QueueKey, queue: &Queue| queue.cursor.channel.unwrap_or(key.0);
        let mut delivering = BTreeMap::<Stream, usize>::new();
        for (key, queue) in self.queues.iter().filter(|(_, queue)| queue.cursor.rank > 0) {
            *delivering.entry(channel_of(key, queue)).or_default() += 1;
        }
        let goes = |(key, queue): &(&QueueKey, &Queue)| {
            let channel = channel_of(key, queue);
            let Some(left) = delivering.get_mut(&channel).filter(|_| queue.cursor.rank > 0) else { return true };
            let goes = *left == 1 || self.latest(channel) != Some(**key);
            *left -= usize::from(goes);
            goes && self
                .last_received()
                .is_none_or(|last| (last.incarnation, last.seq) != (key.1, queue.cursor.last_seq))
        };
        spent.into_iter().filter(goes).take(count).map(|(key, _)| *key).collect()
    }

    pub(super) fn forget(&mut self, cx: &mut Context, keys: &[QueueKey], mut watermark: Watermark) {
        for (incarnation, origin) in keys.iter().filter_map(|key| Some((key.1, self.queues.get(key)?.cursor.origin?))) {
            watermark.origins.entry(incarnation).and_modify(|last| *last = origin.max(*last)).or_insert(origin);
        }
        let sender = cx.links.roster().office(cx.peer);
        watermark.advance_horizon(sender.into_iter().flat_map(|it| it.former_keys.iter().chain([&it.key])));
        for (key, queue) in keys.iter().filter_map(|key| self.queues.get_key_value(key)) {
            watermark.note_collected(*key, &queue.cursor);
        }
        if watermark != *self.watermark() {
            self.watermark = Some(Box::new(watermark.clone()));
            self.last_command = cx.apply(Command::SetWatermark(cx.peer, watermark));
        }
        for key in keys {
            self.news.take(*key);
            let Some(Queue { cursor, .. }) = self.queues.remove(key).map(|queue| *queue) else { continue };
            // One that has never changed was never stored.
            if cursor.next > 0 || !cursor.skipped.is_empty() {
                cx.apply(Command::ForgetCursor(queue_id(cx, *key)));
            }
        }
        self.latest.retain(|(_, key)| self.queues.contains_key(key));
    }
}
