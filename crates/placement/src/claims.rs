//! How many blobs the catalog lists on each block of a member's file.
//!
//! That can be more than one, since it may still list a copy that an old or damaged disk has lost.

use rangemap::RangeMap;
use std::ops::Range;

#[derive(Clone, Default)]
pub struct Claims(RangeMap<u64, u32>);

impl Claims {
    pub fn add(&mut self, blocks: Range<u64>) {
        let counts: Vec<_> = self.counts(&blocks).collect();
        self.0.insert(blocks, 1);
        self.0.extend(counts.into_iter().map(|(blocks, count)| (blocks, count + 1)));
    }

    pub fn remove(&mut self, blocks: Range<u64>) {
        let shared: Vec<_> = self.counts(&blocks).filter(|(_, count)| *count > 1).collect();
        self.0.remove(blocks);
        self.0.extend(shared.into_iter().map(|(blocks, count)| (blocks, count - 1)));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Range<u64>> {
        self.0.iter().map(|(blocks, _)| blocks)
    }

    pub fn unclaimed<'a>(&'a self, within: &'a Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0.gaps(within)
    }

    pub(crate) fn has_each_once(&self, blocks: &Range<u64>) -> bool {
        self.unclaimed(blocks).next().is_none() && self.counts(blocks).all(|(_, count)| count == 1)
    }

    fn counts(&self, within: &Range<u64>) -> impl Iterator<Item = (Range<u64>, u32)> {
        self.0.overlapping(within).map(|(it, count)| (it.start.max(within.start)..it.end.min(within.end), *count))
    }
}

impl FromIterator<Range<u64>> for Claims {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(all: I) -> Self {
        let mut claims = Self::default();
        all.into_iter().for_each(|blocks| claims.add(blocks));
        claims
    }
}
