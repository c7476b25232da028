//! A set of numbers, kept as ranges, so that a million queued messages take a few words.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Each range is written as its distance from the last, and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
pub struct Ranges(RangeSet<u64>);

impl Ranges {
    pub fn insert(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    pub fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
        // An emptied B-tree keeps its root, and an office has several sets for every peer.
        if self.0.is_empty() {
            *self = Self::default();
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.iter().for_each(|range| self.insert(range));
    }

    pub fn remove_all(&mut self, other: &Self) {
        other.iter().for_each(|range| self.remove(range));
    }

    pub fn contains(&self, number: u64) -> bool {
        self.0.contains(&number)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn range_count(&self) -> usize {
        self.0.len()
    }

    /// How many numbers it holds.
    pub fn count(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn within(&self, bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = bounds;
        let overlapping = (start < end).then(|| self.0.overlapping(bounds)).into_iter().flatten();
        overlapping.map(move |range| range.start.max(start)..range.end.min(end))
    }

    pub fn last(&self) -> Option<Range<u64>> {
        self.0.last().cloned()
    }

    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|range| range.start)
    }

    pub fn first_from(&self, from: u64) -> Option<u64> {
        self.within(from..u64::MAX).next().map(|range| range.start)
    }

    /// One past the highest number, or zero.
    pub fn end(&self) -> u64 {
        self.0.last().map_or(0, |range| range.end)
    }

    /// Takes time in proportion to the ranges of `self`, and of the result.
    pub fn intersection(&self, other: &Self) -> Self {
        self.iter().flat_map(|range| other.within(range)).collect()
    }

    /// Takes time in proportion to the ranges of `self`, and of the result.
    pub fn difference(&self, other: &Self) -> Self {
        self.0.iter().flat_map(|range| other.0.gaps(range)).collect()
    }

    /// As many ranges from `from` on as `room` allows, and where the first one left out starts.
    pub fn excerpt(&self, from: u64, room: &mut usize) -> (Self, Option<u64>) {
        let mut ranges = self.within(from..u64::MAX);
        let excerpt: Self = ranges.by_ref().take(*room).collect();
        *room -= excerpt.range_count();
        (excerpt, ranges.next().map(|range| range.start))
    }

    /// Drops the lowest ranges until `most` are left, and returns the end of the last one dropped.
    pub fn keep_highest(&mut self, most: usize) -> Option<u64> {
        let end = self.iter().take(self.range_count().saturating_sub(most)).last()?.end;
        self.remove(0..end);
        Some(end)
    }

    fn steps(&self) -> Vec<(u64, u64)> {
        let mut last_end = 0;
        let step =
            |range: Range<u64>| (range.start - std::mem::replace(&mut last_end, range.end), range.end - range.start);
        self.iter().map(step).collect()
    }
}

impl FromIterator<Range<u64>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Self(ranges.into_iter().filter(|range| !range.is_empty()).collect())
    }
}

impl FromIterator<u64> for Ranges {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        numbers.into_iter().map(|number| number..number + 1).collect()
    }
}

impl From<Range<u64>> for Ranges {
    fn from(range: Range<u64>) -> Self {
        std::iter::once(range).collect()
    }
}

impl From<Ranges> for Vec<(u64, u64)> {
    fn from(ranges: Ranges) -> Self {
        ranges.steps()
    }
}

impl TryFrom<Vec<(u64, u64)>> for Ranges {
    type Error = &'static str;

    fn try_from(steps: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let mut end = 0u64;
        let range = |(distance, len)| {
            let start = end.checked_add(distance)?;
            end = start.checked_add(len)?;
            Some(start..end)
        };
        steps.into_iter().map(range).collect::<Option<Self>>().ok_or("a range ends past the largest number")
    }
}

impl<C> Encode<C> for Ranges {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.encode(self.steps())?.ok()
    }

    fn is_nil(&self) -> bool {
        self.is_empty()
    }
}

impl<'b, C> Decode<'b, C> for Ranges {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let steps: Option<Vec<(u64, u64)>> = decoder.decode()?;
        steps.unwrap_or_default().try_into().map_err(decode::Error::message)
    }

    fn nil() -> Option<Self> {
        Some(Self::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_survive_the_wire_and_refuse_overflow() {
        let ranges: Ranges = [3..5, 9..10, 5..7].into_iter().collect();
        assert_eq!(ranges.steps(), [(3, 4), (2, 1)]);
        assert_eq!(minicbor::decode::<Ranges>(&minicbor::to_vec(&ranges).unwrap()).unwrap(), ranges);
        assert!(Ranges::try_from(vec![(u64::MAX, 1)]).is_err());
    }

    #[test]
    fn an_excerpt_says_where_it_stopped() {
        let (ranges, mut room) = (Ranges::from_iter([0..4, 6..7, 9..10]), 2);
        assert_eq!((ranges.excerpt(2, &mut room), room), ((Ranges::from_iter([2..4, 6..7]), Some(9)), 0));
    }
}
