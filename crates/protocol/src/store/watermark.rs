//! What a recipient keeps in place of the cursors that it has forgotten.

use super::{Authors, Cursor, Era, Start};
use crate::wire::Latest;
use crate::{Incarnation, Ranges};
use serde::{Deserialize, Serialize};
use splitmesh_roster::PublicKey;
use splitmesh_sharing::Origin;
use std::collections::BTreeMap;
use std::num::NonZeroU16;

/// One sender's mail below this is never delivered, unless a cursor shows that it is new.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub floor: Option<Floor>,
    /// For incarnations whose cursors a full table has forgotten since: a number above all that those had passed.
    pub above: BTreeMap<Incarnation, u64>,
    /// What the forgotten cursors of those incarnations had delivered, if all of a cursor's mail was collected.
    pub collected: BTreeMap<Incarnation, Tally>,
    /// The latest origin of what those cursors had delivered.
    pub origins: BTreeMap<Incarnation, Origin>,
    /// The same for the incarnations that it has no number for any more, with one for each of the sender's keys.
    pub horizon: Vec<Origin>,
    /// Numbers that are known to have been collected, for when the count leaves a gap.
    #[serde(deserialize_with = "super::added::or_default")]
    pub collected_seqs: BTreeMap<Incarnation, Ranges>,
}

/// As the logs of version 0.6 have it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierWatermark(Option<Floor>, ByStart<u64>, ByStart<Tally>, ByStart<Origin>, Vec<Origin>);

type ByStart<T> = BTreeMap<Incarnation, T>;

impl From<EarlierWatermark> for Watermark {
    fn from(EarlierWatermark(floor, above, collected, origins, horizon): EarlierWatermark) -> Self {
        Self { floor, above, collected, origins, horizon, collected_seqs: BTreeMap::new() }
    }
}

/// Some of one incarnation's messages. It numbers them from zero, so a count can show that none is missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    count: u64,
    below_seq: u64,
    authors: Option<Authors>,
}

impl Tally {
    pub(crate) fn with(self, cursor: &Cursor) -> Self {
        if cursor.delivered == 0 {
            return self;
        }
        Self {
            count: self.count + cursor.delivered,
            below_seq: self.below_seq.max(cursor.last_seq.saturating_add(1)),
            authors: cursor.authors.map(|authors| authors.and(self.authors)).or(self.authors),
        }
    }

    /// For a cursor that is forgotten. Its mail counts only if all of it was collected.
    pub(crate) fn with_forgotten(self, cursor: &Cursor) -> Self {
        let with = self.with(cursor);
        if cursor.has_only_collected() { with } else { Self { authors: with.authors, ..self } }
    }

    /// A thief could have given one number to two messages, so all must be by the same author as this one.
    pub(crate) fn surely_includes(self, seq: u64, author: Authors, listed: Option<&Ranges>) -> bool {
        let is_counted = self.count == self.below_seq && seq < self.below_seq;
        (is_counted || listed.is_some_and(|seqs| seqs.contains(seq))) && self.authors == Some(author)
    }
}

impl Cursor {
    /// For one with nothing left in the inbox.
    pub(crate) fn has_only_collected(&self) -> bool {
        self.delivered > 0 && self.lost.is_empty() && self.rejections.is_none()
    }
}

/// Covers every earlier incarnation of the sender, and this one's messages below `seq`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub incarnation: Incarnation,
    pub seq: u64,
    pub era: Era,
    /// A cursor with a higher rank has delivered since.
    pub rank: u64,
}

impl Watermark {
    /// Over all of a sender's incarnations.
    pub(crate) const COLLECTED_RANGES_KEPT: usize = 1024;

    /// The incarnations with the most ranges give up their oldest.
    pub(crate) fn trim_collected(&mut self) {
        let (mut tallies, mut seqs) = (std::mem::take(&mut self.collected), std::mem::take(&mut self.collected_seqs));
        tallies.retain(|incarnation, _| self.seq_in(*incarnation).is_some());
        seqs.retain(|incarnation, _| tallies.contains_key(incarnation));
        let mut each = Self::COLLECTED_RANGES_KEPT;
        while each > 1 && seqs.values().map(Ranges::range_count).sum::<usize>() > Self::COLLECTED_RANGES_KEPT {
            each /= 2;
            seqs.values_mut().for_each(|seqs| _ = seqs.keep_highest(each));
        }
        (self.collected, self.collected_seqs) = (tallies, seqs);
    }

    /// Among one incarnation's messages.
    pub(crate) fn seq_in(&self, incarnation: Incarnation) -> Option<u64> {
        let floor = self.floor.filter(|floor| floor.incarnation == incarnation);
        floor.map(|floor| floor.seq).max(self.above.get(&incarnation).copied())
    }

    /// Whether mail of this origin may have been delivered, and left no other trace.
    pub(crate) fn is_beyond_horizon(&self, origin: Origin) -> bool {
        self.horizon.iter().any(|last| last.key == origin.key && origin <= *last)
    }

    /// Moves it past the incarnations that have lost their numbers. `keys` are the sender's, since a thief can invent others.
    pub(crate) fn advance_horizon<'a>(&mut self, keys: impl Iterator<Item = &'a PublicKey>) {
        let (numbered, gone): (_, BTreeMap<_, _>) =
            self.origins.iter().partition(|(incarnation, _)| self.seq_in(**incarnation).is_some());
        let passed: Vec<Origin> = gone.into_values().chain(self.horizon.drain(..)).collect();
        let last_under = |key| passed.iter().copied().filter(|origin| origin.key == key).max();
        self.horizon = keys.map(|key| short_key(Era::key_hash(*key))).filter_map(last_under).collect();
        self.origins = numbered;
    }
}

fn short_key(key_hash: u64) -> NonZeroU16 {
    NonZeroU16::new(key_hash as u16).unwrap_or(NonZeroU16::MIN)
}

impl Start {
    /// Of the mail that it accepts now.
    pub(crate) fn origin(&self) -> Origin {
        self.era.origin_of(self.number)
    }
}

impl Era {
    pub(crate) fn origin_of(self, start: u64) -> Origin {
        Origin { key: short_key(self.key), epoch: self.epoch, start: start.try_into().unwrap_or(u32::MAX) }
    }
}

impl From<Floor> for Latest {
    fn from(Floor { incarnation, seq, era, .. }: Floor) -> Self {
        Self { incarnation, seq, era }
    }
}
