//! The one rule for whether a message has room in the inbox, on both routes.
//!
//! A sender may leave no more uncollected than is still free. A file counts as one message of its whole length, and a piece
//! is taken only while all the rest would fit too. So the file that had the last piece can always finish, and nothing is
//! set aside for bytes that a sender has only announced.

use super::Cursors;
use crate::conversation::Context;
use crate::order::Place;
use crate::store::{Fit, Unfinished, inbox_disk_for};
use splitmesh_sharing::{Envelope, MAX_BODY, Piece, Priority};

/// A piece takes less than this fraction of its length beyond its bytes.
const OVERHEAD: u64 = 64;

/// What a message asks of the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Need {
    pub disk: u64,
    pub piece: Option<Piece>,
    /// Of its file's earlier pieces, which must come again.
    pub erased: u64,
}

/// That of its next piece.
impl From<&Unfinished> for Need {
    fn from(last: &Unfinished) -> Self {
        let next = Piece { index: last.piece.index + 1, ..last.piece };
        Self { disk: inbox_disk_for(next.body_len() as usize), piece: Some(next), erased: last.erased_bytes() }
    }
}

/// A message's own shares take disk each time that it comes. If that counted against it, it would be fetched for ever.
fn room_at_rest(cx: &Context) -> u64 {
    cx.room.inbox.saturating_add(cx.room.receiving.lent_disk)
}

impl Cursors {
    /// For the message that is due. `None` for a stray piece, which is not kept.
    pub fn need_of(
        &mut self,
        cx: &mut Context,
        place: Place,
        seq: u64,
        envelope: &Envelope,
        body_len: usize,
    ) -> Option<Need> {
        let fit = self.make_way(cx, place, seq, envelope, body_len);
        let continued = (fit == Fit::Continues).then(|| self.unfinished((place.0, place.1))).flatten();
        let erased = continued.map_or(0, Unfinished::erased_bytes);
        (fit != Fit::Stray).then_some(Need { disk: inbox_disk_for(body_len), piece: envelope.piece, erased })
    }

    pub fn has_room(&self, cx: &Context, priority: Priority, need: Need) -> bool {
        self.lack(cx, priority, need) == 0
    }

    /// How much more disk would have to be free.
    pub fn lack(&self, cx: &Context, priority: Priority, need: Need) -> u64 {
        let (uncollected, unfinished) = self.held(priority);
        let Some(piece) = need.piece else {
            return (uncollected - unfinished + need.disk).saturating_sub(room_at_rest(cx));
        };
        // Nobody can collect an unfinished file, so it leaves room for any message. As much again lets it outlast what
        // else grows meanwhile.
        let left_free = MAX_BODY as u64 * (u64::from(!piece.is_last()) + u64::from(piece.index == 0));
        let rest = piece.rest() + need.erased;
        let needed = uncollected.saturating_sub(piece.offset()) + rest + rest / OVERHEAD + left_free;
        need.disk.saturating_sub(cx.room.inbox).max(needed.saturating_sub(room_at_rest(cx)))
    }

    /// Whether a message would fit once all of its sender's mail were collected.
    pub fn could_make_room(&self, cx: &Context, need: Need) -> bool {
        let (uncollected, unfinished) = self.held(Priority::Normal);
        need.disk <= room_at_rest(cx).saturating_add(uncollected - unfinished)
    }

    /// For mail that has waited. With a margin, or each message collected would bring a window of shares to be dropped.
    pub fn has_room_again(&self, cx: &Context, priority: Priority, need: Need) -> bool {
        let (uncollected, unfinished) = self.held(priority);
        let margin = if need.piece.is_some() { 0 } else { (uncollected - unfinished) / 8 };
        self.has_room(cx, priority, Need { disk: need.disk + margin, ..need })
    }

    /// Whether one that has no room, if it waited at a mailbox, could hold up the very file that would make some.
    pub fn may_block_a_file(&self, cx: &Context, priority: Priority, waiting: Need) -> bool {
        let mut files = self.each_unfinished().filter(|(key, _)| key.0.priority() == priority);
        waiting.piece.is_some() && files.any(|(_, last)| self.has_room(cx, priority, last.into()))
    }

    /// The disk that counts against mail of this priority, and how much of it is unfinished files. Other mail cannot use
    /// up urgent mail's share.
    fn held(&self, priority: Priority) -> (u64, u64) {
        let is_urgent = priority == Priority::Urgent;
        let all = if is_urgent { self.urgent_bytes } else { self.all_bytes };
        let files = self.each_unfinished().filter(|(key, _)| !is_urgent || key.0.priority() == priority);
        (all, all.min(files.map(|(_, last)| last.bytes()).sum()))
    }
}
