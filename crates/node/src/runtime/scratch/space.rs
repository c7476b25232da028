//! The free parts of a file. Taking one or giving it back costs the logarithm of their number.

use rangemap::RangeSet;
use std::collections::BTreeSet;
use std::ops::Range;

#[derive(Default)]
pub struct Space {
    /// All from here on is free.
    end: u64,
    gaps: RangeSet<u64>,
    /// The same gaps, as length and start.
    by_len: BTreeSet<(u64, u64)>,
}

impl Space {
    pub fn end(&self) -> u64 {
        self.end
    }

    /// From the smallest gap that fits.
    pub fn take(&mut self, len: u64) -> Range<u64> {
        let Some(&(gap_len, start)) = self.by_len.range((len, 0)..).next() else {
            self.end += len;
            return self.end - len..self.end;
        };
        self.remove_gap_at(start);
        self.give_back(start + len..start + gap_len);
        start..start + len
    }

    pub fn give_back(&mut self, place: Range<u64>) {
        if place.is_empty() {
            return;
        }
        let before = place.start.checked_sub(1).and_then(|at| self.remove_gap_at(at));
        let start = before.map_or(place.start, |gap| gap.start);
        let end = self.remove_gap_at(place.end).map_or(place.end, |gap| gap.end);
        if end == self.end {
            self.end = start;
        } else {
            self.gaps.insert(start..end);
            self.by_len.insert((end - start, start));
        }
    }

    fn remove_gap_at(&mut self, at: u64) -> Option<Range<u64>> {
        let gap = self.gaps.get(&at)?.clone();
        self.gaps.remove(gap.clone());
        self.by_len.remove(&(gap.end - gap.start, gap.start));
        Some(gap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_never_overlap_gaps_are_used_again_and_all_comes_back() {
        let (mut space, mut held) = (Space::default(), Vec::<Range<u64>>::new());
        for step in 0..3000 {
            let place = space.take(1 + step * 7919 % 100);
            assert!(held.iter().all(|other| other.end <= place.start || place.end <= other.start), "step {step}");
            held.push(place);
            if held.len() > 100 {
                space.give_back(held.swap_remove(step as usize * 31 % 101));
            }
        }
        assert!(space.end() < 100 * 100, "{}", space.end());
        held.into_iter().for_each(|place| space.give_back(place));
        assert_eq!((space.end(), space.gaps.len(), space.by_len.len()), (0, 0, 0));
    }
}
