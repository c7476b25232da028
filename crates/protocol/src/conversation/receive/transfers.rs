//! A sender's transfers, from their first share until their messages are delivered.

use super::partial::Partial;
use crate::conversation::context::{Context, Event};
use crate::job::Output;
use crate::order::Place;
use crate::store::Content;
use crate::wire::{Control, Manifest, ShareFrame, TransferAck, TransferId};
use crate::{Incarnation, MessageId, Ranges, Stream, Time, Warning};
use splitmesh_sharing::Envelope;
use std::collections::BTreeMap;

/// Ranges and incarnations for which it is remembered that no more shares are needed.
const FINISHED_RANGES: usize = 64;
const FINISHED_INCARNATIONS: usize = 8;

struct Whole {
    seq: u64,
    content: Content,
    transfer: TransferId,
}

#[derive(Default)]
pub(super) struct Transfers {
    partials: BTreeMap<TransferId, Box<Partial>>,
    whole: BTreeMap<Place, Whole>,
    /// By the numbers in their ids. It only saves work, so any of it may be forgotten.
    finished: Vec<(Incarnation, Ranges)>,
}

impl Transfers {
    pub fn is_empty(&self) -> bool {
        self.partials.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Partial> {
        self.partials.values().map(Box::as_ref)
    }

    pub fn get(&self, id: TransferId) -> Option<&Partial> {
        self.partials.get(&id).map(Box::as_ref)
    }

    pub fn is_finished(&self, manifest: &Manifest) -> bool {
        let covers = |seqs: &Ranges| manifest.seqs.iter().all(|seq| seqs.contains(*seq));
        self.finished.iter().any(|(incarnation, seqs)| *incarnation == manifest.incarnation && covers(seqs))
    }

    pub fn note_finished(&mut self, incarnation: Incarnation, seqs: std::ops::Range<u64>) {
        let place = self.finished.iter().position(|(known, _)| *known == incarnation).unwrap_or_else(|| {
            self.finished.truncate(FINISHED_INCARNATIONS - 1);
            self.finished.insert(0, (incarnation, Ranges::default()));
            0
        });
        let finished = &mut self.finished[place].1;
        finished.insert(seqs);
        finished.keep_highest(FINISHED_RANGES);
    }

    /// Some finished message is needed again, or the sender has long been quiet.
    pub fn forget_finished(&mut self) {
        self.finished.clear();
    }

    /// An ack lists every transfer, so the stalest gives way if there are too many. An honest sender has fewer.
    pub fn begin(&mut self, cx: &mut Context, id: TransferId, partial: Partial) {
        if self.partials.len() >= Control::MAX_TRANSFERS
            && let Some((&stalest, wasted)) = self.partials.iter().min_by_key(|(_, partial)| partial.progress_at)
        {
            cx.emit(Event::Wasted(wasted.first_lane, wasted.stored()));
            self.drop_if(|id, _| id == stalest);
        }
        self.partials.insert(id, Box::new(partial));
    }

    /// Returns whether the frame completed a stripe.
    pub fn add(&mut self, cx: &mut Context, id: TransferId, frame: &ShareFrame) -> bool {
        self.partials.get_mut(&id).is_some_and(|partial| partial.add(cx, frame))
    }

    /// Returns the places of the messages that it made whole.
    pub fn on_done(&mut self, cx: &mut Context, job: u64, output: Output) -> Vec<Place> {
        let Some((&id, partial)) = self.partials.iter_mut().find(|(_, partial)| partial.awaits(job)) else {
            return Vec::new();
        };
        let (incarnation, mut places) = (partial.manifest.incarnation, Vec::new());
        match output {
            Output::Decoded(Ok(pieces)) => {
                partial.on_decoded(cx, job, pieces);
                return places;
            }
            Output::Joined(Ok(contents)) => {
                for (&seq, content) in partial.manifest.seqs.iter().zip(contents) {
                    let place = (Stream::of(&content.envelope), incarnation, content.envelope.position.unwrap_or(seq));
                    self.whole.entry(place).or_insert_with(|| {
                        places.push(place);
                        Whole { seq, content, transfer: id }
                    });
                }
                partial.on_joined(places.len());
            }
            _ => {
                let first =
                    MessageId { from: cx.peer, to: cx.lineage.office, incarnation, seq: partial.manifest.seqs[0] };
                cx.emit(Event::WarnSparingly(Warning::Undecodable(first)));
            }
        }
        if places.is_empty() {
            self.partials.remove(&id);
        }
        places
    }

    /// The number and envelope of a whole message.
    pub fn peek(&self, place: Place) -> Option<(u64, &Envelope)> {
        self.whole.get(&place).map(|whole| (whole.seq, &whole.content.envelope))
    }

    pub fn body_len(&self, place: Place) -> Option<usize> {
        self.whole.get(&place).map(|whole| whole.content.body.len())
    }

    /// The places of the whole messages, in order.
    pub fn places(&self, within: impl std::ops::RangeBounds<Place>) -> Vec<Place> {
        self.whole.range(within).map(|(place, _)| *place).collect()
    }

    /// Gives the message's number and content. No more of its shares are needed.
    pub fn take(&mut self, place: Place) -> Option<(u64, Content)> {
        let Whole { seq, content, transfer } = self.whole.remove(&place)?;
        if self.partials.get_mut(&transfer).is_some_and(|partial| !partial.on_message_gone()) {
            self.partials.remove(&transfer);
        }
        self.note_finished(place.1, seq..seq + 1);
        Some((seq, content))
    }

    /// Drops the transfer that a whole message came by. Sending it again exposes nothing new.
    pub fn drop_carrier_of(&mut self, place: Place) {
        let carrier = self.whole.get(&place).map(|whole| whole.transfer);
        self.drop_if(|id, _| Some(id) == carrier);
    }

    /// Returns how many transfers went.
    pub fn drop_if(&mut self, goes: impl Fn(TransferId, &Partial) -> bool) -> usize {
        let dropped = self.partials.extract_if(.., |id, partial| goes(*id, partial)).count();
        if dropped > 0 {
            self.whole.retain(|_, whole| self.partials.contains_key(&whole.transfer));
        }
        dropped
    }

    /// A transfer is stalled if it has gained no share since `expected_since`.
    pub fn acks(&self, expected_since: Time) -> Vec<TransferAck> {
        let mut room = Control::MAX_STRIPES;
        self.partials
            .iter()
            .map(|(id, partial)| partial.ack(*id, partial.progress_at <= expected_since, &mut room))
            .collect()
    }

    /// An emptied B-tree keeps its root.
    pub fn trim(&mut self) {
        self.finished.shrink_to_fit();
        if self.is_empty() {
            (self.partials, self.whole) = Default::default();
        }
    }
}
