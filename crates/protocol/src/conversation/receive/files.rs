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

/// How one sender's files stand to the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileRoom {
    /// What the pieces take of those that have stopped coming.
    pub idle: u64,
    /// The least that one of them lacks.
    pub lacking: Option<u64>,
}

impl Receiver {
    pub fn share_room(&mut self, cx: &mut Context) -> FileRoom {
        let idle = self.cursors.give_way(cx);
        let direct = self.offer.iter().flat_map(|it| &it.waiting_pieces).map(|it| (it.place.0.priority(), it.need));
        let held = self.opener.iter().flat_map(|it| &it.held_up).filter_map(|(way, need)| Some((way.1, (*need)?)));
        let files = direct.chain(held).filter(|(_, need)| need.piece.is_some());
        let lacks = files.map(|(priority, need)| self.cursors.lack(cx, priority, need));
        FileRoom { idle, lacking: lacks.filter(|bytes| *bytes > 0).min() }
    }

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
