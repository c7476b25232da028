//! Keeps the list of live links, the delays to their sites and the report that peers get.

use super::LinkManager;
use super::slot_link::State;
use super::standing::Standing;
use crate::Time;
use crate::wire::LinkReport;
use splitmesh_flow::{End, OperatorId};
use std::collections::{BTreeMap, BTreeSet};

const LONGEST_DELAY_MS: u128 = 10_000;

impl LinkManager {
    pub(super) fn refresh(&mut self, now: Time) {
        self.outdated = false;
        let live = self.slots.iter().filter(|(_, entry)| matches!(entry.state, State::Live(_)));
        let timed: Vec<(End, Trips)> = live
            .filter_map(|(slot, entry)| Some((self.fleet.end(*slot)?, (entry.round_trip?, entry.proven_round_trip()))))
            .collect();
        let delays = site_delays(timed.iter().map(|(end, trips)| (end.site, *trips)), self.jammers());
        self.ends = timed.iter().map(|(end, _)| End { delay_ms: delays[&end.site], ..*end }).collect();
        self.ends.sort_unstable_by_key(|end| end.slot);

        let slots = LinkReport::listing(self.ends.iter().map(|end| end.slot));
        let has_moved = |(site, delay): (&u16, &u16)| {
            self.report.delay_to(*site).is_none_or(|reported| reported.abs_diff(*delay) > 5 + reported / 8)
        };
        if slots != self.report.slots || delays.iter().take(LinkReport::MAX_SITES).any(has_moved) {
            self.report.slots = slots;
            self.report.site_delays = delays.into_iter().take(LinkReport::MAX_SITES).collect();
            self.reissue_report();
        }
        self.count_live(now);
    }

    pub(super) fn report_downlink(&mut self) {
        if self.report.downlink_kbit_s != self.rates.downlink_kbit_s() {
            self.report.downlink_kbit_s = self.rates.downlink_kbit_s();
            self.reissue_report();
        }
    }

    pub(super) fn report_standing(&mut self, is_short: bool) {
        let standing = (!self.standing.has_settled(), is_short);
        if (self.report.is_partial, self.report.is_short) != standing {
            (self.report.is_partial, self.report.is_short) = standing;
            self.reissue_report();
        }
    }

    fn reissue_report(&mut self) {
        self.report.version += 1;
        self.changes.links = true;
    }

    fn count_live(&mut self, now: Time) {
        let is_back = self.standing == Standing::Offline && !self.ends.is_empty();
        let live: BTreeMap<OperatorId, usize> =
            self.report.slots.iter().map(|(id, bits)| (*id, bits.count())).collect();
        let mut regained = BTreeSet::new();
        for (id, operator) in &mut self.operators {
            let was = std::mem::replace(&mut operator.live, live.get(id).copied().unwrap_or(0));
            if was > 0 && operator.live == 0 {
                (operator.lost_at, self.changes.lost_links) = (now, true);
            } else if was == 0 && operator.live > 0 || is_back {
                regained.insert(*id);
                operator.lost_at = now;
            }
            operator.was_live |= operator.live > 0;
        }
        // What failed while all else did has had no fair try.
        if !regained.is_empty() {
            self.slots.retain(|slot, entry| entry.state != State::Down || !regained.contains(&slot.operator));
        }
        self.standing = self.standing.with_links(now, !self.ends.is_empty());
        if self.ends.is_empty() {
            self.eager_until = now;
        }
    }
}

/// A link's round trip, and one that its relay cannot have shortened.
type Trips = (Time, Option<Time>);

/// The one-way delay to each site.
///
/// Queues only ever add, so the short trips count. Jammers can answer a ping before it arrives and can name any site,
/// so a trip counts only if more links than there are jammers are as quick. A site with too few links for that needs a
/// proven trip, and without one is taken to be as far as the farthest that has enough.
fn site_delays(links: impl Iterator<Item = (u16, Trips)>, jammers: usize) -> BTreeMap<u16, u16> {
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
