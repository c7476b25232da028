//! A file that has stopped coming, or only trickles, gives its room to one that waits, and does not fail for that.
//!
//! Its pieces are erased, and still count as uncollected. Once its next piece has come and all of it would fit, they are
//! called damaged, so its sender sends them again by either route. Its last piece waits for them.

use super::{Cursors, queue_id};
use crate::conversation::Context;
use crate::order::{Place, QueueKey};
use crate::store::{Command, Content, Unfinished};
use crate::{MessageId, Time};
use splitmesh_sharing::Piece;

/// Each erasure earns a file so many times the patience, so that one whose sender is rarely online still arrives.
const PATIENCE_GROWTH: u32 = 4;

/// A file that gets fewer in the first patience falls behind.
const LEAST_PIECES: u32 = 16;

impl Unfinished {
    fn patience(&self, cx: &Context) -> Time {
        cx.tuning.idle_file_patience.saturating_mul(PATIENCE_GROWTH.saturating_pow(self.times_erased.into()))
    }

    fn lag_now(&self, cx: &Context) -> Time {
        self.came_at
            .zip(cx.links.network_time(cx.now))
            .map_or(Time::ZERO, |(at, now)| now.saturating_sub(at) + self.lag)
    }

    pub(super) fn lag_after_a_piece(&self, cx: &Context) -> Time {
        self.lag_now(cx).min(self.patience(cx)).saturating_sub(cx.tuning.idle_file_patience / LEAST_PIECES)
    }
}

impl Cursors {
    fn idle_files(&self, cx: &Context) -> impl Iterator<Item = (QueueKey, &Unfinished)> {
        self.each_unfinished()
            .filter(|(_, last)| last.lag_now(cx) >= last.patience(cx) && last.bytes() > last.erased_bytes())
    }

    /// Erases the idle files if their room is wanted. Returns the disk that they still take.
    pub fn give_way(&mut self, cx: &mut Context) -> u64 {
        let wanted: Vec<_> = self.idle_files(cx).map(|(key, _)| key).filter(|_| cx.room.idle_files_give_way).collect();
        for key in wanted {
            self.queues
                .get_mut(&key)
                .and_then(|it| it.cursor.unfinished.as_mut())
                .into_iter()
                .for_each(|it| it.erase());
            self.set_asking(key, false);
            self.last_command = cx.apply(Command::ErasePieces(queue_id(cx, key)));
        }
        self.idle_files(cx).map(|(_, last)| last.bytes() - last.erased_bytes()).sum()
    }

    pub(super) fn unfinished(&self, key: QueueKey) -> Option<&Unfinished> {
        self.queues.get(&key)?.cursor.unfinished.as_deref()
    }

    pub(super) fn is_erased(&self, (stream, incarnation, position): Place) -> bool {
        self.may_have_unfinished
            && self.unfinished((stream, incarnation)).is_some_and(|it| it.erased.contains(position))
    }

    /// For a message that is due and has room. Asks for its file's erased pieces, and returns whether it must wait for them.
    pub fn awaits_erased(&mut self, (stream, incarnation, _): Place, piece: Option<Piece>) -> bool {
        piece.is_some_and(|piece| self.set_asking((stream, incarnation), true) && piece.is_last())
    }

    pub fn take_asked_again(&mut self) -> bool {
        std::mem::take(&mut self.has_asked_again)
    }

    /// Returns whether any piece is erased.
    fn set_asking(&mut self, key: QueueKey, asks: bool) -> bool {
        let Some(queue) = self.queues.get_mut(&key) else { return false };
        let Some(Unfinished { erased, .. }) = queue.cursor.unfinished.as_deref() else { return false };
        let mut damaged = queue.inbox.damaged.difference(erased);
        if asks {
            damaged.insert_all(erased);
        }
        if damaged != queue.inbox.damaged {
            (queue.inbox.damaged, self.has_asked_again) = (damaged, self.has_asked_again || asks);
            self.news.of(key).insert_all(erased);
        }
        !erased.is_empty()
    }

    pub(super) fn refill(&mut self, cx: &mut Context, place: Place, id: MessageId, content: Content) {
        let key = (place.0, place.1);
        if !self.unfinished(key).is_some_and(|last| self.has_room(cx, key.0.priority(), last.into())) {
            self.set_asking(key, false);
            return;
        }
        self.note_author(key, &content.envelope);
        let cursor = &mut self.queues.entry(key).or_default().cursor;
        let lag = cursor.unfinished.as_ref().map_or(Time::ZERO, |last| last.lag_after_a_piece(cx));
        if cursor.refill(id.seq, &content, cx.links.network_time(cx.now)) {
            cursor.unfinished.iter_mut().for_each(|last| last.lag = lag);
            self.change(place, |queue, position| queue.inbox.damaged.remove(position));
            cx.room.inbox = cx.room.inbox.saturating_sub(Piece::LEN.into());
            self.last_command = cx.apply(Command::Refill { id, content });
        }
    }
}
