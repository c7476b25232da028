//! Most readers collect a large file only once it is whole. So one that cannot become whole must wait by itself, before it
//! has taken the room of its sender's other mail, or of other senders' files.

use super::Receiver;
use crate::conversation::context::Context;
use crate::order::{Cursors, Place};
use crate::store::inbox_disk_for;
use crate::wire::QueueOffer;
use crate::{Incarnation, Warning};
use splitmesh_sharing::Piece;

/// A piece takes less than this fraction of its length beyond its bytes.
const OVERHEAD: u64 = 64;

/// The next message of its stream, which has come whole.
pub(super) struct NextPiece {
    pub place: Place,
    piece: Piece,
    len: u64,
}

impl NextPiece {
    /// A piece is taken only while all the rest would be too, so the file that had the last one can always finish.
    fn must_wait(&self, cx: &Context, cursors: &Cursors) -> bool {
        let (stream, file_len) = (self.place.0, self.piece.file_len.min(Piece::LARGEST_FILE));
        let in_stream = cursors.uncollected_bytes_in(stream);
        // A piece that is sent again comes after later ones.
        let rest = file_len.saturating_sub(self.piece.offset.max(in_stream)).max(self.len).max(1);
        let last = (rest - 1) % self.len.max(1) + 1;
        // At its last piece, all of the rest counts as uncollected, and all but that piece has been taken from the room.
        let needed = inbox_disk_for(0) + 2 * rest - last + rest / OVERHEAD;
        let fits = cursors.uncollected_bytes(stream.priority()) + needed <= room_for_pieces(cx);
        // A reader that collects the pieces themselves needs no such room, and gets them one at a time. But beside
        // another file, its first piece could take the room that the other needs to finish.
        let has_rival = cx.room.receiving.has_pieces || cursors.may_hold_pieces();
        !fits && (in_stream > 0 || self.piece.offset == 0 && has_rival)
    }
}

/// A piece's own shares take disk each time that it comes. If that counted against it, it would be fetched for ever.
pub(super) fn room_for_pieces(cx: &Context) -> u64 {
    cx.room.inbox.saturating_add(cx.room.receiving.lent_disk)
}

impl Receiver {
    /// The wait also ends if the piece is withdrawn, or comes by way of a mailbox.
    pub(super) fn piece_waits(
        &mut self,
        cx: &mut Context,
        stream: &[QueueOffer],
        living: Incarnation,
        waiting: &mut Vec<NextPiece>,
    ) -> bool {
        let Some(at) = waiting.iter().position(|next| next.place.0 == stream[0].stream) else { return false };
        let head = self.cursors.seek(cx, stream, living, |_| None).map(|due| due.place);
        let waits = head == Some(waiting[at].place) && waiting[at].must_wait(cx, &self.cursors);
        if !waits {
            waiting.remove(at);
            self.ack_by(cx.now);
        }
        waits
    }

    pub(super) fn begins_to_wait(
        &mut self,
        cx: &mut Context,
        place: Place,
        len: usize,
        waiting: &mut Vec<NextPiece>,
    ) -> bool {
        let piece = self.transfers.peek(place).and_then(|(_, envelope)| envelope.piece);
        let next = piece.map(|piece| NextPiece { place, piece, len: len as u64 });
        let Some(next) = next.filter(|next| next.must_wait(cx, &self.cursors)) else { return false };
        waiting.push(next);
        self.drop_whole(place.0);
        cx.warn_about_peer(Warning::InboxFull);
        self.ack_by(cx.now);
        true
    }
}
