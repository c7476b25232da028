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
        let timed: Vec<(End, Time)> =
            live.filter_map(|(slot, entry)| Some((self.fleet.end(*slot)?, entry.round_trip?))).collect();
        let delays = site_delays(timed.iter().map(|(end, round_trip)| (end.site, *round_trip)), self.jammers());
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

/// The one-way delay to each site, from its links' round trips.
///
/// Queues only ever add, so the short trips count. Jammers can answer a ping before it arrives and can name any site,
/// so a trip counts only if more links than there are jammers are as quick. A site with too few links for that is
/// taken to be as far as the farthest that has enough.
fn site_delays(links: impl Iterator<Item = (u16, Time)>, jammers: usize) -> BTreeMap<u16, u16> {
    let (mut sites, mut all) = (BTreeMap::<u16, Vec<u16>>::new(), Vec::new());
    for (site, round_trip) in links {
        let delay = (round_trip.as_millis() / 2).min(LONGEST_DELAY_MS) as u16;
        sites.entry(site).or_default().push(delay);
        all.push(delay);
    }
    sites.values_mut().chain([&mut all]).for_each(|delays| delays.sort_unstable());
    let median = all.get(all.len() / 2).copied().unwrap_or(0);
    let longest = all.iter().rev().nth(jammers).map_or(median, |delay| median.max(*delay));
    let believed = |delays: &Vec<u16>| delays.get(jammers).map(|delay| longest.min(*delay));
    let farthest = sites.values().filter_map(believed).max().unwrap_or(median);
    sites.iter().map(|(site, delays)| (*site, believed(delays).unwrap_or(farthest))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sites 0 and 1 have 20 honest links each, 10 and 50 ms away. Six jammers each give a site and a delay.
    fn delays_with(jammer: impl Fn(u16) -> (u16, u64)) -> Vec<u16> {
        let links = [(0, 10), (1, 50)].repeat(20).into_iter().chain((0..6).map(jammer));
        site_delays(links.map(|(site, ms)| (site, Time::from_millis(2 * ms))), 6).into_values().collect()
    }

    #[test]
    fn jammers_move_no_site_and_never_seem_nearer_than_an_honest_one() {
        for ms in [0, 9_000] {
            assert_eq!(delays_with(|jammer| (2 + jammer, ms)), [10, 50, 50, 50, 50, 50, 50, 50]);
            assert_eq!(delays_with(|_| (2, ms)), [10, 50, 50]);
            assert_eq!(delays_with(|_| (1, ms)), [10, 50]);
        }
    }
}
