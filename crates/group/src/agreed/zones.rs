//! Which members can be lost together, and how the votes are spread for that (R15).

use super::entry::MemberId;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

const LONGEST_NAME: usize = 32;

/// A member that has been given no zone counts as alone in one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Zones(#[n(0)] pub BTreeMap<MemberId, String>);

/// What a group's size and zones allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    /// Members that may be lost at once.
    pub tolerance: u8,
    pub voters: usize,
    pub voters_per_zone: usize,
    /// Nothing is confirmed until it is in so many zones.
    pub least_zones: u8,
}

impl Zones {
    pub fn are_together(&self, one: MemberId, other: MemberId) -> bool {
        one == other || self.0.get(&one).is_some_and(|zone| self.0.get(&other) == Some(zone))
    }

    /// How many of these members each zone has, fewest first.
    pub fn sizes(&self, members: impl Iterator<Item = MemberId>) -> Vec<usize> {
        let mut counts = BTreeMap::new();
        members.for_each(|member| *counts.entry(self.0.get(&member).ok_or(member)).or_default() += 1);
        let mut sizes: Vec<usize> = counts.into_values().collect();
        sizes.sort_unstable();
        sizes
    }
}

impl Spread {
    /// For zones of these sizes. Bearing a zone's loss comes before bearing a second member's.
    pub fn over(sizes: &[usize], most_tolerated: u8) -> Self {
        let across_zones = |tolerance: u8| {
            let losses = usize::from(tolerance);
            // Two zones get equal votes, so that every majority has a member in each.
            let (voters, voters_per_zone) =
                if sizes.len() == 2 { (2 * losses + 2, losses + 1) } else { (2 * losses + 1, losses) };
            let seats: usize = sizes.iter().map(|&size| size.min(voters_per_zone)).sum();
            (seats >= voters).then_some(Self { tolerance, voters, voters_per_zone, least_zones: 2 })
        };
        (1..=most_tolerated).rev().find_map(across_zones).unwrap_or_else(|| {
            // All members but one at most share a zone, and the office must go on without that one.
            let tolerance = most_tolerated.min((sizes.iter().sum::<usize>().saturating_sub(1) / 2) as u8);
            let voters = 2 * usize::from(tolerance.max(1)) + 1;
            Self { tolerance, voters, voters_per_zone: voters, least_zones: 1 }
        })
    }
}

pub fn zone_name(text: &str) -> Result<String, String> {
    let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    match is_plain && (1..=LONGEST_NAME).contains(&text.len()) {
        true => Ok(text.into()),
        false => Err(format!("a zone's name has 1 to {LONGEST_NAME} letters, digits, dots, hyphens or underscores")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_are_spread_so_that_no_zone_has_a_majority() {
        let spread = |sizes: &[usize], asked| {
            let Spread { tolerance, voters, voters_per_zone, least_zones } = Spread::over(sizes, asked);
            (tolerance, voters, voters_per_zone, least_zones)
        };
        assert_eq!(spread(&[2, 2, 2], 2), (2, 5, 2, 2));
        assert_eq!(spread(&[2, 2, 2], 1), (1, 3, 1, 2));
        assert_eq!(spread(&[1, 1, 3], 2), (1, 3, 1, 2));
        assert_eq!(spread(&[2, 3], 2), (1, 4, 2, 2));
        assert_eq!(spread(&[3, 3], 2), (2, 6, 3, 2));
        assert_eq!(spread(&[1, 2], 2), (1, 3, 3, 1));
        assert_eq!(spread(&[5], 2), (2, 5, 5, 1));
    }

    #[test]
    fn members_without_zones_tolerate_what_their_number_allows() {
        let spreads = [0, 1, 2, 3, 4, 5, 16].map(|count| Spread::over(&Zones::default().sizes(0..count), 2));
        let expected = [(0, 3), (0, 3), (0, 3), (1, 3), (1, 3), (2, 5), (2, 5)];
        assert_eq!(spreads.map(|spread| (spread.tolerance, spread.voters)), expected);
    }
}
