//! What a full table of cursors forgets, and whom it has wait.

use super::{Cursors, Queue};
use crate::conversation::Context;
use crate::order::QueueKey;
use crate::wire::{Control, OldestOwed};
use crate::{Incarnation, Stream, Warning};
use splitmesh_sharing::{Origin, Priority};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Crowding {
    /// By the last offer or header, with its incarnation.
    oldest_owed: Option<(Incarnation, OldestOwed)>,
    is_by_mailbox: bool,
    /// The offered streams whose next queue has found the table full.
    refused_streams: BTreeSet<Stream>,
}

impl Cursors {
    /// Only an offer has a `living` incarnation.
    pub fn note_oldest_owed(&mut self, cx: &Context, owed: Option<OldestOwed>, living: Option<Incarnation>) {
        let mut crowding = self.crowding.take();
        if self.queues.len() + Control::MAX_QUEUES >= cx.tuning.most_cursors
            || crowding.as_ref().is_some_and(|it| !it.refused_streams.is_empty())
        {
            let Crowding { oldest_owed, is_by_mailbox, .. } = &mut **crowding.get_or_insert_default();
            *oldest_owed = owed.and_then(|owed| Some((owed.start.map(|start| start.0).or(living)?, owed)));
            *is_by_mailbox = living.is_none();
            self.crowding = crowding;
        }
    }

    fn oldest_owed(&self) -> Option<&(Incarnation, OldestOwed)> {
        self.crowding.as_ref()?.oldest_owed.as_ref()
    }

    pub(super) fn refuse_stream(&mut self, stream: Stream) {
        self.crowding.get_or_insert_default().refused_streams.insert(stream);
    }

    pub fn refused_streams(&self) -> impl Iterator<Item = Stream> {
        self.crowding.iter().flat_map(|crowding| crowding.refused_streams.iter().copied())
    }

    /// Call before each stream of the offer is tried again.
    pub fn take_refused_streams(&mut self) -> BTreeSet<Stream> {
        self.crowding.as_mut().map(|crowding| std::mem::take(&mut crowding.refused_streams)).unwrap_or_default()
    }

    /// `None` if the table is full of cursors that cannot go.
    pub(super) fn ensure_cursor(&mut self, cx: &mut Context, key: QueueKey) -> Option<()> {
        if self.queues.len() >= cx.tuning.most_cursors && !self.queues.contains_key(&key) {
            self.forget_to_make_room(cx, key.1);
            if !self.has_room_for_cursor(key.0, cx.tuning.most_cursors) {
                cx.warn_about_peer(Warning::InboxFull);
                return None;
            }
        }
        self.queues.entry(key).or_default();
        Some(())
    }

    /// Uncollected mail shuts out neither urgent mail, the default channel nor parcels. Cursors that only wait for older
    /// mail to arrive have room of their own, and cannot shut that out.
    fn has_room_for_cursor(&self, stream: Stream, most: usize) -> bool {
        let uncollected = self.each().filter(|(_, queue)| !queue.inbox.uncollected.is_empty()).count();
        // Every other stream can pass the oldest mail.
        let slack = most.max(Control::MAX_QUEUES);
        let reserves =
            2 * usize::from(stream.is_default_channel()) + usize::from(stream.priority() == Priority::Urgent);
        let reserve = (most / 8 + Control::MAX_QUEUES) * reserves;
        match self.oldest_owed() {
            _ if stream.is_of_parcels() => self.queues.len() < most + 4 * slack,
            _ if uncollected >= most + reserve => false,
            Some((_, owed)) => self.queues.len() < most + reserve + slack * (1 + usize::from(owed.stream == stream)),
            None => self.queues.len() < most,
        }
    }

    fn forget_to_make_room(&mut self, cx: &mut Context, wanting: Incarnation) {
        let most = cx.tuning.most_cursors;
        let (newest, above) = (self.last_received().map(|last| last.incarnation), &self.watermark().above);
        let can_go = |old: &QueueKey, queue: &Queue| {
            let is_in_use = old.1 == wanting || Some(old.1) == newest;
            !self.may_be_unheard(*old, queue)
                && self.precedes_all_owed(*old, queue)
                && (queue.passed_below_seq().is_some() || !is_in_use)
                && (above.len() < most || above.contains_key(&old.1) || queue.cursor.next == 0)
        };
        let oldest = self.oldest(self.queues.len() - most + most.div_ceil(8), can_go);
        if oldest.is_empty() {
            return;
        }
        let mut watermark = self.watermark().clone();
        for old in oldest.iter().filter(|old| self.passed_below(**old) > 0) {
            let seq = watermark.above.entry(old.1).or_default();
            *seq = self.queues[old].passed_below_seq().unwrap_or(u64::MAX).max(*seq);
        }
        self.forget(cx, &oldest, watermark);
    }

    /// Whether a watermark in its place would shut out none of the mail that has yet to come.
    fn precedes_all_owed(&self, key: QueueKey, queue: &Queue) -> bool {
        let Some((incarnation, owed)) = self.oldest_owed() else { return true };
        match owed.start {
            _ if key.1 == *incarnation => queue.passed_below_seq().is_some_and(|end| end <= owed.seq),
            Some((_, era, start)) if queue.cursor.next > 0 => {
                let oldest = era.origin_of(start);
                let has_latest_key = self.last_received().is_some_and(|last| last.era.key == era.key);
                let is_earlier = |it: Origin| if it.key == oldest.key { it < oldest } else { has_latest_key };
                // Skips and parcels show no origin. Nor does mail from before version 0.6, which is older than any that does.
                queue.cursor.origin.map_or(queue.cursor.rank > 0 && !key.0.is_of_parcels(), is_earlier)
            }
            _ => true,
        }
    }

    /// Whether its sender would get a wrong idea of its mail, if it asked only after this had gone.
    fn may_be_unheard(&self, key: QueueKey, queue: &Queue) -> bool {
        // A receipt can be lost or overtaken, so only an offer shows that news has been heard. By mailbox nothing does.
        // But mail that is older than any owed is known to have arrived.
        let by_mailbox = self.crowding.as_ref().filter(|it| it.is_by_mailbox);
        by_mailbox.is_none() && !queue.is_left_out
            || self.news.has(key) && by_mailbox.is_none_or(|it| it.oldest_owed.is_none())
            || queue.cursor.has_unheard_words()
            || !queue.cursor.lost.is_empty() && !key.0.is_of_parcels()
    }
}
