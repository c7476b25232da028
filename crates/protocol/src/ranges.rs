//! A set of numbers, kept as ranges, so that a million queued messages take a few words.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;
use std::ops::Range;

/// Each range is written as its distance from the last, and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
pub struct Ranges(Form);

/// Each queue has several sets, and most have one range or none. A tree's first node alone takes 200 bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Form {
    One {
        start: u64,
        end: NonZeroU64,
    },
    /// With no ranges, or with several.
    Tree(Option<Box<RangeSet<u64>>>),
}

impl Default for Form {
    fn default() -> Self {
        Self::Tree(None)
    }
}

impl Form {
    fn of(Range { start, end }: Range<u64>) -> Self {
        NonZeroU64::new(end).filter(|_| start < end).map_or(Self::Tree(None), |end| Self::One { start, end })
    }

    fn only(&self) -> Option<Range<u64>> {
        if let Self::One { start, end } = *self { Some(start..end.get()) } else { None }
    }

    fn tree(&self) -> Option<&RangeSet<u64>> {
        if let Self::Tree(tree) = self { tree.as_deref() } else { None }
    }

    fn edit(&mut self, edit: impl FnOnce(&mut RangeSet<u64>)) {
        let mut tree = match std::mem::take(self) {
            Self::Tree(Some(tree)) => tree,
            small => Box::new(small.only().into_iter().collect()),
        };
        edit(&mut tree);
        *self = if tree.len() > 1 { Self::Tree(Some(tree)) } else { Self::of(tree.first().cloned().unwrap_or(0..0)) };
    }
}

impl Ranges {
    pub fn insert(&mut self, range: Range<u64>) {
        match self.0.only() {
            _ if range.is_empty() => {}
            _ if self.is_empty() => self.0 = Form::of(range),
            Some(only) if range.start <= only.end && only.start <= range.end => {
                self.0 = Form::of(only.start.min(range.start)..only.end.max(range.end));
            }
            _ => self.0.edit(|tree| tree.insert(range)),
        }
    }

    pub fn remove(&mut self, range: Range<u64>) {
        match self.0.only() {
            _ if range.is_empty() || self.is_empty() => {}
            Some(only) if range.start <= only.start => self.0 = Form::of(only.start.max(range.end)..only.end),
            Some(only) if range.end >= only.end => self.0 = Form::of(only.start..only.end.min(range.start)),
            _ => self.0.edit(|tree| tree.remove(range)),
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.iter().for_each(|range| self.insert(range));
    }

    pub fn remove_all(&mut self, other: &Self) {
        other.iter().for_each(|range| self.remove(range));
    }

    pub fn contains(&self, number: u64) -> bool {
        self.0.only().is_some_and(|it| it.contains(&number)) || self.0.tree().is_some_and(|it| it.contains(&number))
    }

    pub fn is_empty(&self) -> bool {
        matches!(self.0, Form::Tree(None))
    }

    pub fn range_count(&self) -> usize {
        self.0.tree().map_or(usize::from(!self.is_empty()), RangeSet::len)
    }

    /// How many numbers it holds.
    pub fn count(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.only().into_iter().chain(self.0.tree().into_iter().flat_map(|tree| tree.iter().cloned()))
    }

    pub fn within(&self, bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = bounds;
        let in_tree = self.0.tree().filter(|_| start < end).map(|tree| tree.overlapping(bounds).cloned());
        let ranges = self.0.only().into_iter().chain(in_tree.into_iter().flatten());
        ranges.map(move |range| range.start.max(start)..range.end.min(end)).filter(|range| !range.is_empty())
    }

    pub fn last(&self) -> Option<Range<u64>> {
        self.0.only().or_else(|| self.0.tree()?.last().cloned())
    }

    pub fn first(&self) -> Option<u64> {
        self.iter().next().map(|range| range.start)
    }

    pub fn first_from(&self, from: u64) -> Option<u64> {
        self.within(from..u64::MAX).next().map(|range| range.start)
    }

    /// One past the highest number, or zero.
    pub fn end(&self) -> u64 {
        self.last().map_or(0, |range| range.end)
    }

    /// Takes time in proportion to the ranges of `self`, and of the result.
    pub fn intersection(&self, other: &Self) -> Self {
        self.iter().flat_map(|range| other.within(range)).collect()
    }

    /// Takes time in proportion to the ranges of `self`, and of the result.
    pub fn difference(&self, other: &Self) -> Self {
        let mut rest = self.clone();
        self.iter().flat_map(|range| other.within(range)).for_each(|common| rest.remove(common));
        rest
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
        let mut all = Self::default();
        ranges.into_iter().for_each(|range| all.insert(range));
        all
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
    fn ranges_agree_with_a_plain_set_as_they_change_form() {
        let (mut rng, mut ranges, mut plain) = (fastrand::Rng::with_seed(1), Ranges::default(), [false; 12]);
        for _ in 0..20_000 {
            let (range, adds, before) = (rng.u64(..=12)..rng.u64(..=12), rng.bool(), ranges.clone());
            if adds {
                ranges.insert(range.clone())
            } else {
                ranges.remove(range.clone())
            }
            range.clone().for_each(|number| plain[number as usize] = adds);
            let numbers = Vec::from_iter((0..12).filter(|number| plain[*number as usize]));
            assert_eq!(Vec::from_iter(ranges.iter().flatten()), numbers);
            assert_eq!(ranges, Ranges::from_iter(numbers.iter().copied()));
            assert!((0..12).all(|number| ranges.contains(number) == plain[number as usize]));
            assert_eq!(
                (ranges.first(), ranges.end()),
                (numbers.first().copied(), numbers.last().map_or(0, |it| it + 1))
            );
            assert_eq!(ranges.range_count(), numbers.chunk_by(|a, b| a + 1 == *b).count());
            assert!(adds || before.difference(&range.into()) == ranges);
        }
        assert_eq!(size_of::<Ranges>(), 16);
    }

    #[test]
    fn an_excerpt_says_where_it_stopped() {
        let (ranges, mut room) = (Ranges::from_iter([0..4, 6..7, 9..10]), 2);
        assert_eq!((ranges.excerpt(2, &mut room), room), ((Ranges::from_iter([2..4, 6..7]), Some(9)), 0));
    }
}
