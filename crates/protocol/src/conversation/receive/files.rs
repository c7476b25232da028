//! Most readers collect a large file only once it is whole. So one that cannot become whole must wait by itself, before it
//! has taken the room of its sender's other mail, or of other senders' files.

use crate::conversation::context::Context;
use crate::order::{Cursors, Place};
use crate::store::inbox_disk_for;
use splitmesh_sharing::Piece;

/// The next message of its stream, which has come whole.
#[derive(Clone, Copy)]
pub(super) struct NextPiece {
    pub place: Place,
    pub piece: Piece,
    pub len: u64,
}

impl NextPiece {
    /// A piece is taken only while all the rest would be too, so the file that had the last one can always finish.
    /// A reader that collects the pieces themselves gets them one at a time.
    pub fn must_wait(&self, cx: &Context, cursors: &Cursors) -> bool {
        let (stream, file_len) = (self.place.0, self.piece.file_len.min(Piece::LARGEST_FILE));
        let in_stream = cursors.uncollected_bytes_in(stream);
        // A piece that is sent again comes after later ones.
        let rest = file_len.saturating_sub(self.piece.offset.max(in_stream));
        if in_stream == 0 || rest <= self.len {
            return false;
        }
        let last = (rest - 1) % self.len.max(1) + 1;
        // At its last piece, all of the rest counts as uncollected, and all but that piece has been taken from the room.
        let needed = inbox_disk_for(0) + 2 * rest - last + rest / OVERHEAD;
        cursors.uncollected_bytes(stream.priority()) + needed > cx.room.inbox
    }
}

/// A piece takes less than this fraction of its length beyond its bytes.
const OVERHEAD: u64 = 64;
