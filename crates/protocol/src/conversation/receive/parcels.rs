//! Parcels that have come from this peer, and wait for the office to open or forward them.

use super::arrival::Arrival;
use super::{Receiver, incoming_id};
use crate::conversation::context::Context;
use crate::store::{Handling, Incoming};

impl Receiver {
    /// It must be given to [`Self::finish_parcel`] before any other call.
    pub fn next_parcel(&mut self, cx: &mut Context) -> Option<Arrival> {
        let standing = self.offer.as_deref().filter(|_| cx.lineage.is_current && !cx.room.disk_is_behind)?;
        let (queues, living) = (&standing.offer.queues, standing.serial.incarnation);
        let mut streams =
            queues.chunk_by(|a, b| a.stream == b.stream).filter(|stream| stream[0].stream.is_of_parcels());
        streams.find_map(|stream| {
            let due = self.cursors.seek(cx, stream, living, |_| None)?;
            let (seq, content) = self.transfers.take(due.place)?;
            let parcel = Incoming {
                id: incoming_id(cx, due.place, seq),
                order: 0,
                stream: due.place.0,
                position: due.place.2,
                body_len: content.body.len() as u32,
                received_at_ms: None,
                stored_by: cx.incarnation(),
                sender_key: standing.era.key,
                in_doubt: false,
                damaged: false,
            };
            Some(Arrival { content, parcel, era: standing.era })
        })
    }

    pub fn finish_parcel(&mut self, cx: &mut Context, Arrival { parcel, era, .. }: Arrival, handling: Handling) {
        self.cursors.take_parcel(cx, parcel, era, handling);
    }
}
