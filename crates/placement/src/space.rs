//! The unused blocks of a file of bodies, and which of them have yet to be zeroed.

use rangemap::RangeSet;
use std::ops::Range;

/// Messages never share a block, so a torn write harms no neighbour.
pub const BLOCK: u64 = 4096;

/// The whole blocks that hold these bytes.
pub fn blocks(bytes: Range<u64>) -> Range<u64> {
    bytes.start..bytes.end.next_multiple_of(BLOCK)
}

/// Blocks that wait to be zeroed are preferred only this far above the lowest that fit, so that the file can shrink.
const REACH: u64 = 256 << 20;

/// Blocks are reused, since overwriting costs a fraction of what growing the file does. Those that have yet to be
/// zeroed go first, which saves writing them twice.
pub struct Space {
    /// Reaches to the largest offset, so that growing the file is no special case.
    free: RangeSet<u64>,
    /// Free space waits a round before it is zeroed: under load, the next message overwrites it first.
    just_freed: RangeSet<u64>,
    to_erase: RangeSet<u64>,
}

impl Space {
    pub fn new(used: &RangeSet<u64>, file_len: u64) -> Self {
        Self {
            free: used.gaps(&(0..u64::MAX)).collect(),
            // A crash may have come between freeing and erasing.
            just_freed: used.gaps(&(0..file_len)).collect(),
            to_erase: RangeSet::new(),
        }
    }

    pub fn allocate(&mut self, bytes: u64) -> Range<u64> {
        let len = bytes.next_multiple_of(BLOCK);
        let gap = self.free.iter().find(|gap| gap.end - gap.start >= len).expect("the last gap is endless");
        let near = gap.start..gap.start + REACH;
        let mut unerased =
            self.to_erase.overlapping(&near).chain(self.just_freed.overlapping(&near)).map(|it| it.start);
        let fits = |start: &u64| self.free.get(start).is_some_and(|gap| gap.end - start >= len);
        let start = unerased.find(fits).unwrap_or(gap.start);
        let blocks = start..start + len;
        for set in [&mut self.free, &mut self.just_freed, &mut self.to_erase] {
            set.remove(blocks.clone());
        }
        blocks
    }

    pub fn release(&mut self, blocks: Range<u64>) {
        self.free.insert(blocks.clone());
        // With no round under way, a whole one passes before the next erasing. A quiet office so wakes once.
        if self.has_bytes_to_erase() { self.just_freed.insert(blocks) } else { self.to_erase.insert(blocks) }
    }

    pub fn is_any_free(&self, blocks: &Range<u64>) -> bool {
        self.free.overlaps(blocks)
    }

    pub fn has_bytes_to_erase(&self) -> bool {
        !(self.just_freed.is_empty() && self.to_erase.is_empty())
    }

    /// What this round has yet to zero, lowest first.
    pub fn next_to_erase(&self, most_bytes: u64) -> Option<Range<u64>> {
        self.to_erase.first().map(|range| range.start..range.end.min(range.start.saturating_add(most_bytes)))
    }

    pub fn note_erased(&mut self, blocks: Range<u64>) {
        self.to_erase.remove(blocks);
    }

    /// A failed sync may have dropped any of the zeros.
    pub fn erase_all_again(&mut self, file_len: u64) {
        let in_file = 0..file_len;
        self.just_freed.extend(
            self.free.overlapping(&in_file).map(|gap| gap.start..gap.end.min(file_len)).filter(|gap| !gap.is_empty()),
        );
    }

    /// What has lain unused since the last call is zeroed in the next round.
    pub fn end_round(&mut self) {
        std::mem::take(&mut self.just_freed).into_iter().for_each(|blocks| self.to_erase.insert(blocks));
    }

    /// The unused blocks that hold only zeros.
    pub fn erased(&self) -> RangeSet<u64> {
        let mut erased = self.free.clone();
        self.just_freed.iter().chain(self.to_erase.iter()).for_each(|blocks| erased.remove(blocks.clone()));
        erased
    }

    /// Past this offset the file holds only zeros, and can be cut off.
    pub fn end_of_content(&self) -> u64 {
        let unerased = [&self.just_freed, &self.to_erase].into_iter().filter_map(|set| Some(set.last()?.end));
        unerased.chain(self.free.last().map(|tail| tail.start)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_that_wait_to_be_zeroed_are_used_first_unless_they_lie_far_up() {
        let mut space = Space::new(&std::iter::once(4 * BLOCK..2 * REACH).collect(), 0);
        space.release(REACH + BLOCK..REACH + 3 * BLOCK);
        space.release(8 * BLOCK..10 * BLOCK);
        assert_eq!([0; 2].map(|_| space.allocate(2 * BLOCK).start), [8 * BLOCK, 0]);
    }
}
