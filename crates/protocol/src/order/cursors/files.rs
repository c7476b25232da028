//! Keeps the first pieces of a file for as long as it can become whole, and no longer.

use super::{Cursors, queue_id};
use crate::conversation::Context;
use crate::order::{Place, QueueKey};
use crate::store::{Command, Content, Era, Fit, Unfinished};
use crate::wire::{Offer, QueueOffer};
use crate::{Incarnation, Stream, Time};
use splitmesh_sharing::Envelope;

impl Cursors {
    pub(super) fn each_unfinished(&self) -> impl Iterator<Item = (QueueKey, &Unfinished)> {
        let queues = self.queues.iter().take_while(|_| self.may_have_unfinished);
        queues.filter_map(|(key, queue)| Some((*key, queue.cursor.unfinished.as_deref()?)))
    }

    /// For the message that is due. Drops the unfinished files of its channel that it does not continue.
    pub(super) fn make_way(
        &mut self,
        cx: &mut Context,
        place: Place,
        seq: u64,
        envelope: &Envelope,
        body_len: usize,
    ) -> Fit {
        self.drop_files_of_ended_keys(cx);
        let key = (place.0, place.1);
        let fit =
            self.queues.entry(key).or_default().cursor.fit(place.2, seq, envelope.piece, envelope.own_len(body_len));
        if fit != Fit::Continues && self.may_have_unfinished {
            let channel = self.known_channel(key.0).unwrap_or_else(|| Stream::by_name(envelope));
            let overtaken = self.latest(channel).filter(|_| fit == Fit::Begins);
            overtaken.into_iter().chain([key]).for_each(|key| self.drop_unfinished(cx, key));
        }
        fit
    }

    pub(super) fn note_piece(
        &mut self,
        cx: &Context,
        (stream, incarnation, position): Place,
        seq: u64,
        content: &Content,
    ) {
        let key = (stream, incarnation);
        let cursor = &mut self.queues.entry(key).or_default().cursor;
        let lag = cursor.unfinished.as_ref().map_or(Time::ZERO, |last| last.lag_after_a_piece(cx));
        cursor.note_piece(position, seq, content, cx.links.network_time(cx.now));
        cursor.unfinished.iter_mut().for_each(|last| last.lag = lag);
        self.may_have_unfinished |= cursor.unfinished.is_some();
    }

    /// Its disk counts as free only once the store has erased it.
    pub(super) fn drop_unfinished(&mut self, cx: &mut Context, key: QueueKey) {
        let Some(queue) = self.queues.get_mut(&key) else { return };
        let Some(dropped) = queue.cursor.drop_unfinished() else { return };
        queue.inbox.uncollected.remove(dropped.positions());
        queue.inbox.damaged.remove_all(&dropped.erased);
        self.news.of(key).insert(dropped.positions());
        self.rebook(key, |bytes| bytes.saturating_sub(dropped.erased_bytes()));
        self.last_command = cx.apply(Command::DropUnfinished(queue_id(cx, key)));
    }

    /// A next piece will never come if it has settled, or if its incarnation has ended and the offer does not owe it.
    pub(super) fn drop_unowed_files(&mut self, cx: &mut Context, offer: &Offer, living: Incarnation) {
        let is_unowed = |(key, last): &(QueueKey, &Unfinished)| {
            let is_over = |queue: &QueueOffer| !queue.is_cut && queue.owed.first_from(last.position + 1).is_none();
            let offered = offer.queues.iter().find(|queue| (queue.stream, queue.ended) == (key.0, Some(key.1)));
            match key.1 == living {
                true => offer.settled.is_some_and(|settled| settled.below_seq > last.seq + 1),
                false => offered.map_or(offer.settled.is_some(), is_over),
            }
        };
        let unowed: Vec<_> = self.each_unfinished().filter(is_unowed).map(|(key, _)| key).collect();
        unowed.into_iter().for_each(|key| self.drop_unfinished(cx, key));
    }

    /// What a revoked or replaced key began may be a thief's, and a successor's last piece must not vouch for it.
    fn drop_files_of_ended_keys(&mut self, cx: &mut Context) {
        let has_ended = |key: &QueueKey| {
            let sent_under = self.queues[key].cursor.era.key;
            // A key that the roster lacks may be newer than it.
            let office = cx.links.roster().office(cx.peer);
            office.is_some_and(|it| {
                let mut ended = it.former_keys.iter().chain(it.revoked.then_some(&it.key));
                (it.revoked || Era::key_hash(it.key) != sent_under)
                    && ended.any(|key| Era::key_hash(*key) == sent_under)
            })
        };
        let ended: Vec<_> = self.each_unfinished().map(|(key, _)| key).filter(has_ended).collect();
        ended.into_iter().for_each(|key| self.drop_unfinished(cx, key));
    }

    /// Drops the files of a sender that has been silent for too long, or whose key has ended. Returns when to look again.
    pub fn expire_unfinished(&mut self, cx: &mut Context) -> Time {
        self.drop_files_of_ended_keys(cx);
        let unfinished: Vec<_> = self.each_unfinished().map(|(key, _)| key).collect();
        self.may_have_unfinished = !unfinished.is_empty();
        if unfinished.is_empty() {
            return Time::MAX;
        }
        let (network_time, life) = (cx.links.network_time(cx.now), cx.tuning.unfinished_file_life);
        for key in unfinished {
            let Some(last) = self.queues.get_mut(&key).and_then(|it| it.cursor.unfinished.as_mut()) else { continue };
            last.came_at = last.came_at.or(network_time);
            let expires_at = last.came_at.map(|came_at| came_at.saturating_add(life.max(last.keep_for)));
            if expires_at.is_some_and(|at| Some(at) <= network_time) {
                self.drop_unfinished(cx, key);
            }
        }
        // Network time may step or become known, and another file may come to need the room.
        cx.now + (life / 720).min(cx.tuning.idle_file_patience / 60)
    }
}
