//! What a recipient keeps in place of the cursors that it has forgotten.

use super::{Authors, Cursor, Era, Recent, Start};
use crate::order::QueueKey;
use crate::wire::Latest;
use crate::{Incarnation, Ranges};
use serde::{Deserialize, Serialize};
use splitmesh_roster::PublicKey;
use splitmesh_sharing::Origin;
use std::collections::BTreeMap;
use std::num::NonZeroU16;

/// One sender's mail below this is never delivered, unless a cursor shows that it is new.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Row", into = "Row")]
pub struct Watermark {
    pub floor: Option<Floor>,
    /// For incarnations whose cursors a full table has forgotten since: a number above all that those had passed.
    pub above: BTreeMap<Incarnation, u64>,
    /// The latest origin of what those cursors had delivered.
    pub origins: BTreeMap<Incarnation, Origin>,
    /// The same for the incarnations that it has no number for any more, with one for each of the sender's keys.
    pub horizon: Vec<Origin>,
    /// The last cursors that it has forgotten whose mail was all collected, the oldest first.
    pub collected: Vec<Collected>,
}

/// What is left of a cursor, so that a sender which has gone back can still check its mail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collected {
    pub queue: QueueKey,
    pub authors: Option<Authors>,
    pub recent: Recent,
}

type ByStart<T> = BTreeMap<Incarnation, T>;

/// As the logs of version 0.6 have it. Its counts of collected mail prove nothing, and are dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierWatermark(
    Option<Floor>,
    ByStart<u64>,
    ByStart<(u64, u64, Option<Authors>)>,
    ByStart<Origin>,
    Vec<Origin>,
);

/// As those of version 0.7 have it. The same goes for its collected numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatermarkOf07(pub EarlierWatermark, pub ByStart<Ranges>);

/// A row of format 6 or 7 is read as it is.
#[derive(Serialize, Deserialize)]
struct Row {
    earlier: EarlierWatermark,
    #[serde(deserialize_with = "super::added::or_default")]
    numbers_of_07: ByStart<Ranges>,
    #[serde(deserialize_with = "super::added::or_default")]
    collected: Vec<Collected>,
}

impl From<EarlierWatermark> for Watermark {
    fn from(EarlierWatermark(floor, above, _, origins, horizon): EarlierWatermark) -> Self {
        Self { floor, above, origins, horizon, collected: Vec::new() }
    }
}

impl From<Row> for Watermark {
    fn from(Row { earlier, collected, .. }: Row) -> Self {
        Self { collected, ..earlier.into() }
    }
}

impl From<Watermark> for Row {
    fn from(Watermark { floor, above, origins, horizon, collected }: Watermark) -> Self {
        let earlier = EarlierWatermark(floor, above, ByStart::new(), origins, horizon);
        Self { earlier, numbers_of_07: ByStart::new(), collected }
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
    const COLLECTED_QUEUES_KEPT: usize = 256;
    const COLLECTED_POSITIONS_KEPT: usize = 1024;

    /// For a cursor that is about to be forgotten, and so has nothing left in the inbox.
    pub(crate) fn note_collected(&mut self, queue: QueueKey, cursor: &Cursor) {
        if cursor.recent.positions() == 0 || !cursor.lost.is_empty() || cursor.rejections.is_some() {
            return;
        }
        self.collected.push(Collected { queue, authors: cursor.authors, recent: cursor.recent.clone() });
        let mut positions = 0;
        let fits = |it: &&Collected| {
            positions += it.recent.positions();
            positions <= Self::COLLECTED_POSITIONS_KEPT
        };
        let kept = self.collected.iter().rev().take(Self::COLLECTED_QUEUES_KEPT).take_while(fits).count();
        self.collected.drain(..self.collected.len() - kept);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stream;
    use crate::store::Run;

    #[test]
    fn rows_of_formats_6_and_7_keep_all_but_their_counts() {
        let start = Incarnation(7);
        let (above, counts) = (ByStart::from([(start, 9)]), ByStart::from([(start, (9u64, 9u64, Some(Authors(5))))]));
        let of_06 = (None::<Floor>, above.clone(), counts, ByStart::<Origin>::new(), Vec::<Origin>::new());
        let of_07 = postcard::to_stdvec(&(&of_06, ByStart::from([(start, Ranges::from(0..9))]))).unwrap();
        let expected = Watermark { above, ..Watermark::default() };
        for row in [&postcard::to_stdvec(&of_06).unwrap(), &of_07] {
            assert_eq!(postcard::from_bytes::<Watermark>(row).unwrap(), expected);
        }
        let (logged, rest) = postcard::take_from_bytes::<WatermarkOf07>(&of_07).unwrap();
        assert_eq!((Watermark::from(logged.0), rest.len()), (expected, 0));
    }

    #[test]
    fn it_keeps_the_digests_of_the_last_cursors_within_both_limits() {
        for (positions, kept) in [(1, 256), (64, 16)] {
            let (mut watermark, mut cursor) = (Watermark::default(), Cursor::default());
            (0..positions).for_each(|last| cursor.recent.push(Run { start: 0, last, digest: 1 }));
            (0..300).for_each(|nth| watermark.note_collected((Stream::DEFAULT, Incarnation(nth)), &cursor));
            assert!(watermark.collected.iter().map(|it| it.queue.1.0).eq(300 - kept..300));
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&watermark).unwrap()), Ok(watermark));
        }
    }
}
