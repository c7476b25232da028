//! The parcels that this peer passes on. One is taken only after all that it causes has been issued, so the peer keeps it
//! through any crash, change of members or lack of room.

use super::{Receiver, StandingOffer, incoming_id};
use crate::conversation::context::Context;
use crate::mailbox::Address;
use crate::order::Place;
use crate::store::{Command, Content, Handling, Incoming, ParcelWord};
use crate::wire::Offer;
use crate::{Stream, Time};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

/// A parcel that is next in its stream, or follows those that another member has been shown.
pub(crate) struct Arrival {
    pub content: Content,
    pub parcel: Incoming,
    pub came_at: Time,
}

#[derive(Default)]
pub(super) struct Parcels {
    passed: BTreeMap<Stream, Passed>,
    /// The streams that wait at the mailbox, each with the office whose mail has no room.
    waiting: BTreeMap<Stream, OfficeId>,
}

/// The parcels at the head of a stream that another member has been shown, and has yet to answer for.
#[derive(Clone, Copy)]
struct Passed {
    from: OfficeId,
    next: Place,
    /// The command that passed the last, and when they count as lost. That is set once it is durable.
    command: u64,
    lost_at: Option<Time>,
}

impl Parcels {
    pub fn on_offer(&mut self, offer: &Offer) {
        self.waiting.retain(|stream, _| offer.queues.iter().any(|queue| queue.stream == *stream));
    }

    pub fn waits(&self, stream: Stream) -> bool {
        self.waiting.contains_key(&stream)
    }

    pub fn waiting_streams(&self) -> Option<Vec<Stream>> {
        (!self.waiting.is_empty()).then(|| self.waiting.keys().copied().collect())
    }

    pub fn awaits_disk(&self) -> bool {
        self.passed.values().any(|passed| passed.lost_at.is_none())
    }

    /// Those are then passed again. Returns when to look next.
    pub fn forget_unanswered(&mut self, cx: &Context) -> Time {
        for passed in self.passed.values_mut().filter(|passed| passed.command <= cx.durable) {
            passed.lost_at.get_or_insert(cx.now + cx.tuning.pass_parcel_again);
        }
        self.passed.retain(|_, passed| passed.lost_at.is_none_or(|at| cx.now < at));
        self.passed.values().filter_map(|passed| passed.lost_at).min().unwrap_or(Time::MAX)
    }
}

impl Receiver {
    /// The caller must take it, pass it or give word of it, or it gets the same again.
    pub fn next_parcel(&mut self, cx: &mut Context) -> Option<Arrival> {
        let standing = self.offer.as_deref().filter(|_| cx.lineage.is_current && !cx.room.disk_is_behind)?;
        let (queues, living) = (&standing.offer.queues, standing.serial.incarnation);
        let mut streams = (queues.chunk_by(|a, b| a.stream == b.stream))
            .filter(|stream| stream[0].stream.is_of_parcels() && !standing.parcels.waits(stream[0].stream));
        streams.find_map(|stream| {
            let head = self.cursors.seek(cx, stream, living, |_| None)?.place;
            let passed = standing.parcels.passed.get(&head.0).filter(|it| it.next.1 == head.1 && it.next.2 > head.2);
            let place = passed.map_or(head, |passed| passed.next);
            let (seq, content) = self.transfers.read(place).filter(|(_, it)| !self.dates.holds(cx, &it.envelope))?;
            // One member's words keep their order, and two members' do not.
            let address = |passed: &Passed| Address { from: passed.from, to: cx.lineage.office };
            if passed.is_some_and(|passed| Address::of(&content.body) != Some(address(passed))) {
                return None;
            }
            let offered = stream.iter().find(|queue| queue.ended.unwrap_or(living) == place.1)?;
            let parcel = Incoming {
                id: incoming_id(cx, place, seq),
                order: 0,
                stream: place.0,
                position: place.2,
                body_len: content.body.len() as u32,
                received_at_ms: content.envelope.sent_at_ms,
                stored_by: cx.incarnation(),
                sender_key: standing.era.key,
                in_doubt: Some(place.2) < offered.doubt_below,
                damaged: false,
                piece: None,
                expanded_len: None,
            };
            Some(Arrival { content, parcel, came_at: self.transfers.came_at(place)? })
        })
    }

    /// If it is not at the head of its stream, those before it have had no word, and are passed again.
    pub fn take_parcel(&mut self, cx: &mut Context, parcel: Incoming, handling: Handling) {
        let is_at_head = self.is_at_head(cx, &parcel);
        let Some(StandingOffer { parcels, era, .. }) = self.offer.as_deref_mut() else { return };
        match parcels.passed.get_mut(&parcel.stream) {
            Some(passed) if is_at_head && passed.next.2 > parcel.position + 1 => passed.lost_at = None,
            _ => _ = parcels.passed.remove(&parcel.stream),
        }
        if is_at_head {
            self.transfers.discard((parcel.stream, parcel.id.incarnation, parcel.position));
            self.cursors.take_parcel(cx, parcel, *era, handling);
        }
    }

    /// To the member that holds the conversation with `from`.
    pub fn pass_parcel(&mut self, cx: &mut Context, from: OfficeId, Arrival { content, parcel, .. }: Arrival) {
        let Some(standing) = &mut self.offer else { return };
        let next = (parcel.stream, parcel.id.incarnation, parcel.position + 1);
        let content = Content { envelope: parcel.stream.parcel_envelope(), ..content };
        let command = cx.apply(Command::PassParcel { from, parcel, content });
        standing.parcels.passed.insert(parcel.stream, Passed { from, next, command, lost_at: None });
    }

    /// From the conversation with `from`. Words come in the order of their parcels, though any may be missing or repeated.
    pub fn on_parcel_word(&mut self, cx: &mut Context, from: OfficeId, word: ParcelWord) {
        let Some(StandingOffer { parcels, .. }) = self.offer.as_deref_mut() else { return };
        match word {
            ParcelWord::Opened(parcel) => {
                if self.is_at_head(cx, &parcel) {
                    self.take_parcel(cx, parcel, Handling::Opened);
                }
            }
            ParcelWord::Waits(stream) => {
                parcels.passed.remove(&stream);
                parcels.waiting.insert(stream, from);
                self.ack_by(cx.now);
            }
            ParcelWord::HasRoom => {
                parcels.waiting.retain(|_, waiting| *waiting != from);
                self.ack_by(cx.now);
            }
        }
    }

    fn is_at_head(&mut self, cx: &mut Context, parcel: &Incoming) -> bool {
        let Some(standing) = self.offer.as_deref().filter(|it| it.era.key == parcel.sender_key) else { return false };
        let mut streams = standing.offer.queues.chunk_by(|a, b| a.stream == b.stream);
        let stream = streams.find(|stream| stream[0].stream == parcel.stream);
        let head = stream.and_then(|stream| self.cursors.seek(cx, stream, standing.serial.incarnation, |_| None));
        head.is_some_and(|head| head.place == (parcel.stream, parcel.id.incarnation, parcel.position))
    }

    pub fn awaits_parcel_word(&self) -> bool {
        self.offer.as_ref().is_some_and(|it| !it.parcels.passed.is_empty() || !it.parcels.waiting.is_empty())
    }

    /// The conversation that would have given it may have moved to another member.
    pub fn stop_awaiting_parcel_word(&mut self, cx: &Context) {
        self.offer.iter_mut().for_each(|standing| standing.parcels = Parcels::default());
        self.ack_by(cx.now);
    }
}
