//! A file that has no room waits by itself, with the later mail of its channel. The sender's other mail goes on.

use super::Receiver;
use crate::conversation::context::Context;
use crate::order::{Need, Place};
use crate::wire::QueueOffer;
use crate::{Incarnation, Warning};
use splitmesh_sharing::Priority;

/// The next message of its stream, which has come whole and been dropped.
pub(super) struct NextPiece {
    pub place: Place,
    need: Need,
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
        let NextPiece { place, need } = waiting[at];
        let waits = head == Some(place) && !self.cursors.has_room_again(cx, place.0.priority(), need);
        if !waits {
            waiting.remove(at);
            self.ack_by(cx.now);
        }
        waits
    }

    pub(super) fn wait_for_room(&mut self, cx: &mut Context, place: Place, need: Need, waiting: &mut Vec<NextPiece>) {
        if need.piece.is_some() {
            waiting.push(NextPiece { place, need });
        } else {
            let from = self.full.map_or(Priority::Normal, |(from, _)| from).min(place.0.priority());
            self.full = Some((from, need.disk));
        }
        self.drop_whole(place.0);
        cx.warn_about_peer(Warning::InboxFull);
        self.ack_by(cx.now);
    }
}
