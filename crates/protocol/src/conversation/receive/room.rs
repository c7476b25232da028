//! Mail that has no room. What its sender is told follows from what still waits and what is free, so nothing outlasts its cause.

use super::Receiver;
use crate::conversation::context::Context;
use crate::order::{Need, Place};
use crate::store::inbox_disk_for;
use crate::wire::{Control, QueueOffer};
use crate::{Incarnation, Stream, Warning};
use splitmesh_sharing::Priority;

/// The next message of its stream, which has come whole and been dropped.
pub(super) struct WithoutRoom {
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

fn least_need() -> Need {
    Need { disk: inbox_disk_for(0), ..Need::default() }
}

impl Receiver {
    pub fn share_room(&mut self, cx: &mut Context) -> FileRoom {
        let idle = self.cursors.give_way(cx);
        let direct = self.offer.iter().flat_map(|it| &it.without_room).map(|it| (it.place.0.priority(), it.need));
        let held = self
            .opener
            .iter()
            .flat_map(|it| &it.held_up)
            .filter_map(|(way, it)| Some((way.1.priority(), it.as_ref()?.need)));
        let files = direct.chain(held).filter(|(_, need)| need.piece.is_some());
        let lacks = files.map(|(priority, need)| self.cursors.lack(cx, priority, need));
        FileRoom { idle, lacking: lacks.filter(|bytes| *bytes > 0).min() }
    }

    /// The wait also ends if the message is withdrawn, or comes by way of a mailbox.
    pub(super) fn stream_waits(
        &mut self,
        cx: &mut Context,
        stream: &[QueueOffer],
        living: Incarnation,
        waiting: &mut Vec<WithoutRoom>,
    ) -> bool {
        let Some(at) = waiting.iter().position(|next| next.place.0 == stream[0].stream) else { return false };
        let head = self.cursors.seek(cx, stream, living, |_| None).map(|due| due.place);
        let WithoutRoom { place, need } = waiting[at];
        let waits = head == Some(place) && !self.cursors.has_room_again(cx, place.0.priority(), need);
        if !waits {
            waiting.remove(at);
            self.ack_by(cx.now);
        }
        waits
    }

    /// A file waits by itself, with the later mail of its channel. So does a message for which no collecting would make
    /// room, while a smaller one would fit. Any other holds up its sender's mail, which could else overtake it for ever.
    fn waits_alone(&self, cx: &Context, WithoutRoom { place, need }: &WithoutRoom) -> bool {
        let priority = place.0.priority();
        need.piece.is_some()
            || self.cursors.has_room(cx, priority, least_need()) && !self.cursors.could_make_room(cx, *need)
    }

    pub(super) fn notice_disk(&mut self, cx: &Context) {
        if self.has_no_disk && self.cursors.has_room_again(cx, Priority::Urgent, least_need()) {
            self.has_no_disk = false;
            self.ack_by(cx.now);
        }
    }

    /// The highest priority that must wait.
    pub(super) fn full_from(&self, cx: &Context) -> Option<Priority> {
        let waiting = self.offer.iter().flat_map(|it| &it.without_room).filter(|it| !self.waits_alone(cx, it));
        let priorities = waiting.map(|it| it.place.0.priority().min(Priority::Normal));
        priorities.chain(self.has_no_disk.then_some(Priority::Urgent)).min()
    }

    pub(super) fn full_streams(&self, cx: &Context) -> Option<Vec<Stream>> {
        let standing = self.offer.as_ref()?;
        let mut streams = standing.parcels.waiting_streams().unwrap_or_default();
        streams.extend(standing.without_room.iter().filter(|it| self.waits_alone(cx, it)).map(|it| it.place.0));
        streams.extend(self.cursors.refused_streams());
        streams.truncate(Control::MAX_QUEUES);
        (!streams.is_empty()).then_some(streams)
    }

    pub(super) fn has_waiting_file(&self) -> bool {
        self.offer.iter().flat_map(|it| &it.without_room).any(|it| it.need.piece.is_some())
    }

    pub(super) fn wait_for_room(&mut self, cx: &mut Context, place: Place, need: Need, waiting: &mut Vec<WithoutRoom>) {
        waiting.retain(|other| other.place.0 != place.0);
        waiting.push(WithoutRoom { place, need });
        self.drop_whole(place.0);
        cx.warn_about_peer(Warning::InboxFull);
        self.ack_by(cx.now);
    }
}
