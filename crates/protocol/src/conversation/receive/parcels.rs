//! Parcels that have come from this peer, and wait for the office to open or forward them.

use super::cursors::Due;
use super::{Receiver, incoming_id};
use crate::MessageId;
use crate::conversation::context::Context;
use crate::store::{Content, Era, Handling};

/// The parcel that was next in its stream. Its cursor moves only after all that it causes, so no crash loses it.
pub(crate) struct Arrival {
    pub content: Content,
    due: Due,
    id: MessageId,
    era: Era,
}

impl Receiver {
    /// It must be given to [`Self::finish_parcel`] before any other call.
    pub fn next_parcel(&mut self, cx: &mut Context) -> Option<Arrival> {
        let standing = self.offer.as_deref().filter(|_| cx.lineage.is_current && !cx.room.disk_is_behind)?;
        let (queues, living) = (&standing.offer.queues, standing.serial.incarnation);
        let mut streams =
            queues.chunk_by(|a, b| a.stream == b.stream).filter(|stream| stream[0].stream.is_of_parcels());
        streams.find_map(|stream| {
            let due = self.cursors.seek(cx, stream, queues, living)?;
            let (seq, content) = self.transfers.take(due.place)?;
            Some(Arrival { content, id: incoming_id(cx, due.place, seq), due, era: standing.era })
        })
    }

    pub fn finish_parcel(&mut self, cx: &mut Context, Arrival { content, due, id, era }: Arrival, handling: Handling) {
        self.cursors.take_parcel(cx, (due, id, content.body.len()), era, handling);
    }
}
