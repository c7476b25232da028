//! How far away each site is, by links that jammers cannot make seem nearer.

use crate::Time;
use std::collections::BTreeMap;

const LONGEST_DELAY_MS: u128 = 10_000;

/// A link's round trip, and one that its relay cannot have shortened.
pub(super) type Trips = (Time, Option<Time>);

/// The one-way delay to each site.
///
/// Queues only ever add, so the short trips count. Jammers can answer a ping before it arrives and can name any site,
/// so a trip counts only if more links than there are jammers are as quick. A site with too few links for that needs a
/// proven trip, and without one is taken to be as far as the farthest that has enough.
pub(super) fn site_delays(links: impl Iterator<Item = (u16, Trips)>, jammers: usize) -> BTreeMap<u16, u16> {
    let one_way = |round_trip: Time| (round_trip.as_millis() / 2).min(LONGEST_DELAY_MS) as u16;
    let (mut sites, mut proven, mut all) = (BTreeMap::<u16, Vec<u16>>::new(), BTreeMap::new(), Vec::new());
    for (site, (round_trip, proven_trip)) in links {
        sites.entry(site).or_default().push(one_way(round_trip));
        all.push(one_way(round_trip));
        if let Some(delay) = proven_trip.map(one_way) {
            proven.entry(site).and_modify(|least: &mut u16| *least = delay.min(*least)).or_insert(delay);
        }
    }
    sites.values_mut().chain([&mut all]).for_each(|delays| delays.sort_unstable());
    let median = all.get(all.len() / 2).copied().unwrap_or(0);
    let longest = all.iter().rev().nth(jammers).map_or(median, |delay| median.max(*delay));
    let agreed = |delays: &Vec<u16>| delays.get(jammers).map(|delay| longest.min(*delay));
    let farthest = sites.values().filter_map(agreed).max().unwrap_or(median);
    let alone = |site: &u16| proven.get(site).map_or(farthest, |delay| longest.min(*delay));
    sites.iter().map(|(site, delays)| (*site, agreed(delays).unwrap_or_else(|| alone(site)))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sites 0 and 1 have 20 honest links each, 10 and 50 ms away. Six more links each give a site and a delay.
    fn delays_with(is_proven: bool, other: impl Fn(u16) -> (u16, u64)) -> Vec<u16> {
        let trips =
            |ms: u64, is_proven: bool| (Time::from_millis(2 * ms), is_proven.then(|| Time::from_millis(2 * ms)));
        let honest = [(0, trips(10, true)), (1, trips(50, true))].repeat(20);
        let others = (0..6).map(other).map(|(site, ms)| (site, trips(ms, is_proven)));
        site_delays(honest.into_iter().chain(others), 6).into_values().collect()
    }

    #[test]
    fn jammers_move_no_site_and_never_seem_nearer_than_an_honest_one() {
        for (is_proven, ms) in [(false, 0), (true, 9_000)] {
            assert_eq!(delays_with(is_proven, |jammer| (2 + jammer, ms)), [10, 50, 50, 50, 50, 50, 50, 50]);
            assert_eq!(delays_with(is_proven, |_| (2, ms)), [10, 50, 50]);
            assert_eq!(delays_with(is_proven, |_| (1, ms)), [10, 50]);
        }
    }

    #[test]
    fn a_small_site_that_is_really_near_counts_as_near() {
        assert_eq!(delays_with(true, |_| (2, 20)), [10, 50, 20]);
    }
}
