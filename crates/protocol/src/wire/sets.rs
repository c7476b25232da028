//! Compact sets of numbers.

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Sequence numbers, as ranges. Each is written as its distance from the last and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
pub struct Seqs(RangeSet<u64>);

impl Seqs {
    pub fn insert(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    pub fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
    }

    pub fn contains(&self, seq: u64) -> bool {
        self.0.contains(&seq)
    }

    pub fn range_count(&self) -> usize {
        self.0.len()
    }

    pub fn ranges_from(&self, from: u64) -> impl Iterator<Item = Range<u64>> {
        self.0.overlapping(from..u64::MAX).map(move |range| range.start.max(from)..range.end)
    }

    pub fn first_from(&self, from: u64) -> Option<u64> {
        self.ranges_from(from).next().map(|range| range.start)
    }

    pub fn missing_in(&self, range: Range<u64>) -> Vec<Range<u64>> {
        if range.is_empty() { Vec::new() } else { self.0.gaps(&range).collect() }
    }

    /// As many ranges from `from` on as `room` allows, and where the first one left out starts.
    pub fn excerpt(&self, from: u64, room: &mut usize) -> (Self, Option<u64>) {
        let mut ranges = self.ranges_from(from);
        let excerpt = Self(ranges.by_ref().take(*room).collect());
        *room -= excerpt.range_count();
        (excerpt, ranges.next().map(|range| range.start))
    }
}

impl From<Seqs> for Vec<(u64, u64)> {
    fn from(seqs: Seqs) -> Self {
        let mut last_end = 0;
        let step =
            |range: &Range<u64>| (range.start - std::mem::replace(&mut last_end, range.end), range.end - range.start);
        seqs.0.iter().map(step).collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for Seqs {
    type Error = &'static str;

    fn try_from(steps: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let (mut seqs, mut end) = (Self::default(), 0u64);
        for (distance, len) in steps {
            let start = end.checked_add(distance).ok_or("overflow")?;
            end = start.checked_add(len).ok_or("overflow")?;
            seqs.insert(start..end);
        }
        Ok(seqs)
    }
}

/// Small indices, as a bitmap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Bits(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>);

impl Bits {
    pub fn insert(&mut self, index: u16) {
        let byte = usize::from(index / 8);
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (index % 8);
    }

    pub fn contains(&self, index: u16) -> bool {
        self.0.get(usize::from(index / 8)).is_some_and(|byte| byte & (1 << (index % 8)) != 0)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

impl FromIterator<u16> for Bits {
    fn from_iter<I: IntoIterator<Item = u16>>(indices: I) -> Self {
        let mut bits = Self::default();
        indices.into_iter().for_each(|index| bits.insert(index));
        bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seqs_survive_the_wire_and_refuse_overflow() {
        let mut seqs = Seqs::default();
        [3..5, 9..10, 5..7].into_iter().for_each(|range| seqs.insert(range));
        assert_eq!(Vec::from(seqs.clone()), [(3, 4), (2, 1)]);
        assert_eq!(Seqs::try_from(vec![(3, 4), (2, 1)]), Ok(seqs));
        assert!(Seqs::try_from(vec![(u64::MAX, 1)]).is_err());
    }

    #[test]
    fn an_excerpt_says_where_it_stopped() {
        let seqs = Seqs::try_from(vec![(0, 4), (2, 1), (2, 1)]).unwrap();
        let mut room = 2;
        let (excerpt, cut) = seqs.excerpt(2, &mut room);
        assert_eq!((Vec::from(excerpt), cut, room), (vec![(2, 2), (2, 1)], Some(9), 0));
    }
}
