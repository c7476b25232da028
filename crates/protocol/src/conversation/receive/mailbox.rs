//! Connects a receiver to mailboxes: the parcels that this peer passes on, and its own mail when that comes sealed.

use super::{Receiver, incoming_id};
use crate::conversation::context::Context;
use crate::mailbox::{Receipt, SealedMail};
use crate::store::{Content, Era, Handling, Incoming};
use crate::{Incarnation, Time};
use splitmesh_roster::OfficeId;

/// The parcel that was next in its stream. Its cursor moves only after all that it causes, so no crash loses it.
pub(crate) struct Arrival {
    pub content: Content,
    parcel: Incoming,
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

    /// Returns whether a message was delivered.
    pub fn on_sealed(&mut self, cx: &mut Context, mail: SealedMail) -> bool {
        let Some((place, seq)) = self.opener.get_or_insert_default().on_mail(cx, &mut self.cursors, mail) else {
            return false;
        };
        // The same message may be on its way directly.
        self.transfers.discard(place);
        self.transfers.note_finished(place.1, seq..seq + 1);
        true
    }

    pub fn is_in_offer(&self, incarnation: Incarnation) -> bool {
        self.is_offered(incarnation) == Some(true)
    }

    pub fn tell_by_mailbox(&mut self, cx: &Context, collected: &Incoming, mailbox: OfficeId) {
        self.opener.get_or_insert_default().on_collected(cx, collected, mailbox);
    }

    /// A receipt that is due, and the mailbox that the mail came by. Otherwise when to look again.
    pub fn sealed_receipt(&mut self, cx: &Context, is_in_touch: bool) -> Result<(Receipt, OfficeId), Time> {
        self.opener.take_if(|opener| opener.is_idle(cx.now));
        self.opener.as_mut().ok_or(Time::MAX)?.receipt(cx, &self.cursors, is_in_touch && self.offer.is_some())
    }
}
