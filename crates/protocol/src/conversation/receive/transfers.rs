//! A sender's transfers, from their first share until their messages are delivered.

use super::partial::Partial;
use crate::conversation::context::{Context, Event};
use crate::job::{Extent, Output};
use crate::order::Place;
use crate::store::Content;
use crate::wire::{Control, Manifest, TransferAck, TransferId};
use crate::{Incarnation, MessageId, OfficeTuning, Ranges, Stream, Time, Warning};
use splitmesh_sharing::{Envelope, Error};
use std::collections::BTreeMap;

/// Ranges and incarnations for which it is remembered that no more shares are needed.
const FINISHED_RANGES: usize = 64;
const FINISHED_INCARNATIONS: usize = 8;

/// A decoded message. Its body is the `nth` of its transfer's.
struct Whole {
    seq: u64,
    envelope: Envelope,
    body_len: usize,
    transfer: TransferId,
    nth: usize,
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

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (TransferId, &Partial)> {
        self.partials.iter().map(|(id, partial)| (*id, partial.as_ref()))
    }

    pub fn get(&self, id: TransferId) -> Option<&Partial> {
        self.partials.get(&id).map(Box::as_ref)
    }

    /// When the last share came of a message that is whole.
    pub fn came_at(&self, place: Place) -> Option<Time> {
        Some(self.get(self.whole.get(&place)?.transfer)?.progress_at)
    }

    pub fn get_mut(&mut self, id: TransferId) -> Option<&mut Partial> {
        self.partials.get_mut(&id).map(Box::as_mut)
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

    /// Drops what is still arriving of messages that have all come another way.
    pub fn drop_finished(&mut self) {
        let is_needless =
            |(_, partial): &(TransferId, &Partial)| partial.is_arriving() && self.is_finished(&partial.manifest);
        let needless: Vec<TransferId> = self.iter().filter(is_needless).map(|(id, _)| id).collect();
        self.drop_if(|id, _| needless.contains(&id));
    }

    /// Some finished message is needed again, or the sender has long been quiet.
    pub fn forget_finished(&mut self) {
        self.finished.clear();
    }

    pub fn begin(&mut self, id: TransferId, partial: Partial) {
        self.partials.insert(id, Box::new(partial));
    }

    /// Each transfer is arriving, being decoded, or held for whole messages that wait for their turn.
    pub fn assert_invariants(&self) {
        assert!(self.partials.len() <= Control::MAX_TRANSFERS, "an ack lists every transfer");
        let waiting: usize = self.iter().map(|(_, partial)| partial.waiting()).sum();
        assert_eq!(waiting, self.whole.len(), "each whole message is held by one transfer");
        for (id, partial) in self.iter() {
            let is_decoding = partial.working() > 0 || partial.next_job_bytes().is_some();
            assert!(partial.is_arriving() || is_decoding || partial.waiting() > 0, "nothing would end {id:?}");
        }
    }

    /// Starts the jobs that the office has memory for, smallest first.
    pub fn start_jobs(&mut self, cx: &mut Context) {
        let Some(author) = cx.peers_key() else { return };
        loop {
            let ready = self.partials.values_mut().filter_map(|partial| Some((partial.next_job_bytes()?, partial)));
            match ready.min_by_key(|(bytes, _)| *bytes) {
                Some((bytes, partial)) if cx.room.receiving.for_jobs.take(bytes) => {
                    partial.start_job(author, |work| cx.start_job(work))
                }
                _ => return,
            }
        }
    }

    /// Returns the places of the messages that it made whole. `living` is the incarnation whose offer stands.
    pub fn on_done(&mut self, cx: &mut Context, job: u64, output: Output, living: Option<Incarnation>) -> Vec<Place> {
        let awaiting =
            self.partials.iter_mut().find_map(|(id, partial)| partial.end_job(job).then_some((*id, partial)));
        let Some((id, partial)) = awaiting else { return Vec::new() };
        let (incarnation, mut places) = (partial.manifest.incarnation, Vec::new());
        match output {
            Output::Decoded(Ok(pieces)) => {
                partial.on_decoded(pieces);
                return places;
            }
            Output::ReadBack(bodies) => {
                partial.on_read_back(bodies);
                return places;
            }
            Output::Joined(Ok(contents)) if partial.manifest.patches.is_some() => {
                let base = partial.manifest.patches;
                if let Some((base, patch)) = base.and_then(|base| self.get_mut(base)).zip(contents.first()) {
                    cx.emit(Event::Buffered(base.add_patch(cx.now, &patch.body)));
                }
                // Stripes that it leaves short would hold more than their transfer was admitted with.
                self.drop_if(|id, partial| Some(id) == base && partial.is_arriving());
            }
            Output::Joined(Ok(contents)) => {
                let mut bodies = Vec::with_capacity(contents.len());
                for (&seq, Content { envelope, body }) in partial.manifest.seqs.iter().zip(contents) {
                    let place = (Stream::of(&envelope), incarnation, envelope.position.unwrap_or(seq));
                    self.whole.entry(place).or_insert_with(|| {
                        places.push(place);
                        Whole { seq, envelope, body_len: body.len(), transfer: id, nth: bodies.len() }
                    });
                    bodies.push(body);
                }
                partial.on_joined(bodies, places.len());
            }
            Output::Unreadable(error) => {
                cx.emit(Event::WarnSparingly(Warning::ScratchFailed(error.to_string())));
                cx.emit(Event::Evicted);
            }
            // A jammer can replay shares that were keyed before payloads were signed.
            Output::Joined(Err(Error::NotSigned)) if living != Some(partial.manifest.sharing) => {}
            _ => {
                let first =
                    MessageId { from: cx.peer, to: cx.lineage.office, incarnation, seq: partial.manifest.seqs[0] };
                cx.emit(Event::WarnSparingly(Warning::Undecodable(first)));
            }
        }
        if places.is_empty() {
            self.drop_if(|dropped, _| dropped == id);
        }
        places
    }

    /// The number and envelope of a whole message.
    pub fn peek(&self, place: Place) -> Option<(u64, &Envelope)> {
        self.whole.get(&place).map(|whole| (whole.seq, &whole.envelope))
    }

    /// A whole message's part of its train's work.
    pub fn work_of(&self, place: Place, tuning: &OfficeTuning) -> usize {
        let partial = self.whole.get(&place).and_then(|whole| self.get(whole.transfer));
        partial.map_or(0, |partial| partial.work_taken(tuning) / partial.manifest.seqs.len())
    }

    /// The number and content of a whole message, if that is in memory. It stays.
    pub fn read(&self, place: Place) -> Option<(u64, Content)> {
        let Whole { seq, envelope, transfer, nth, .. } = self.whole.get(&place)?;
        Some((*seq, Content { envelope: envelope.clone(), body: self.partials.get(transfer)?.body(*nth)? }))
    }

    /// The length of a whole message's body, once that is in memory. If it is spilled, it is read back.
    pub fn fetch(&mut self, place: Place) -> Option<usize> {
        let whole = self.whole.get(&place)?;
        self.partials.get_mut(&whole.transfer)?.fetch_bodies().then_some(whole.body_len)
    }

    /// The places of the whole messages, in order.
    pub fn places(&self, within: impl std::ops::RangeBounds<Place>) -> Vec<Place> {
        self.whole.range(within).map(|(place, _)| *place).collect()
    }

    /// Gives the message's number and content, if [`Self::fetch`] does its length. No more of its shares are needed.
    pub fn take(&mut self, place: Place) -> Option<(u64, Content)> {
        self.fetch(place)?;
        self.discard(place)
    }

    /// The message is needed no more. Gives it, unless it is spilled.
    pub fn discard(&mut self, place: Place) -> Option<(u64, Content)> {
        let Whole { seq, envelope, transfer, nth, .. } = self.whole.remove(&place)?;
        let (body, has_more) = self.partials.get_mut(&transfer)?.take_body(nth);
        self.note_finished(place.1, seq..seq + 1);
        if !has_more {
            if self.partials.values().any(|partial| partial.manifest.rescue > 0) {
                self.drop_finished();
            }
            self.partials.remove(&transfer);
        }
        Some((seq, Content { envelope, body: body? }))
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

    /// Hands over all that is in memory, for a job to write.
    pub fn begin_spill(&mut self) -> Vec<Extent> {
        self.partials.values_mut().flat_map(|partial| partial.begin_spill()).collect()
    }

    /// A transfer is stalled if it has gained no share since `expected_since`.
    pub fn acks(&self, expected_since: Time) -> Vec<TransferAck> {
        let mut room = Control::MAX_STRIPES;
        self.iter().map(|(id, partial)| partial.ack(id, partial.progress_at <= expected_since, &mut room)).collect()
    }

    /// An emptied B-tree keeps its root.
    pub fn trim(&mut self) {
        self.finished.shrink_to_fit();
        if self.is_empty() {
            (self.partials, self.whole) = Default::default();
        }
    }
}
