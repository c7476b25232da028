//! The roster's relays that are not banned, and which of them an office keeps links to.

use crate::wire::LinkReport;
use splitmesh_flow::{End, OperatorId, Slot};
use splitmesh_roster::{Card, OfficeId, Roster};

/// Offices of one site share their links, so that their lanes need one relay. For each this many of an operator's
/// slots they split into another cohort, which keeps the links on a relay level as the network grows.
const SLOTS_PER_COHORT: u64 = 50;

pub(crate) struct Fleet {
    /// By slot, with no delays.
    ends: Vec<End>,
}

pub(crate) fn site_number(site: &str) -> u16 {
    let hash = blake3::hash(site.as_bytes());
    u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]])
}

/// Senders compute their recipients' ranks, so this is part of the protocol.
fn scramble(number: u64) -> u64 {
    let once = (number ^ (number >> 31)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let twice = (once ^ (once >> 29)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    twice ^ (twice >> 32)
}

/// The fewest links for each operator that add up to `links`, where some operators have fewer to give.
pub fn quota(links: Option<u16>, usable: &[usize]) -> usize {
    let most = usable.iter().copied().max().unwrap_or(0);
    let is_enough = |quota: &usize, links| usable.iter().map(|count| count.min(quota)).sum::<usize>() >= links;
    links.and_then(|links| (1..most).find(|quota| is_enough(quota, usize::from(links)))).unwrap_or(usize::MAX)
}

impl Fleet {
    pub fn new(roster: &Roster) -> Self {
        let (mut sites, banned) = (std::collections::BTreeMap::new(), roster.banned());
        let ends = roster.relays().filter(|(slot, _)| !banned.contains(slot)).map(|(slot, relay)| {
            let site = *sites.entry(&relay.site).or_insert_with(|| site_number(&relay.site));
            End { slot, mbit_s: relay.mbit_s, site, delay_ms: 0 }
        });
        Self { ends: ends.collect() }
    }

    pub fn ends(&self) -> &[End] {
        &self.ends
    }

    pub fn by_operator(&self) -> impl Iterator<Item = &[End]> {
        self.ends.chunk_by(|a, b| a.slot.operator == b.slot.operator)
    }

    pub fn end(&self, slot: Slot) -> Option<End> {
        find_end(&self.ends, slot)
    }

    /// For each operator, its slots in the order that the office links to them: its own site's first.
    pub fn ranked(&self, office: OfficeId, site: u16) -> Vec<(OperatorId, Vec<u16>)> {
        let rank_operator = |ends: &[End]| {
            let operator = ends[0].slot.operator;
            let cohorts = (u64::from(ends[ends.len() - 1].slot.index) + 1).div_ceil(SLOTS_PER_COHORT);
            let cohort = scramble(u64::from(office.0)) % cohorts;
            let salt = u64::from(site) << 48 | cohort << 32 | u64::from(operator.0) << 16;
            let rank = |end: &End| (end.site != site, scramble(salt | u64::from(end.slot.index)), end.slot.index);
            let mut ranks: Vec<_> = ends.iter().map(rank).collect();
            ranks.sort_unstable();
            (operator, ranks.into_iter().map(|(.., index)| index).collect::<Vec<u16>>())
        };
        self.by_operator().map(rank_operator).collect()
    }

    /// The links that an office would have if all its relays were up.
    pub fn standing(&self, office: OfficeId, card: &Card) -> LinkReport {
        let mut ranked = self.ranked(office, site_number(&card.site));
        ranked.retain(|(operator, _)| !card.blocked.as_ref().is_some_and(|blocked| blocked.contains(operator)));
        let quota = quota(card.links, &ranked.iter().map(|(_, slots)| slots.len()).collect::<Vec<_>>());
        let slots = ranked.into_iter().map(|(operator, slots)| (operator, slots.into_iter().take(quota).collect()));
        LinkReport { slots: slots.collect(), ..LinkReport::default() }
    }
}

/// `ends` must be in order of slot.
pub(crate) fn find_end(ends: &[End], slot: Slot) -> Option<End> {
    ends.binary_search_by_key(&slot.rank(), |end| end.slot.rank()).ok().map(|at| ends[at])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet(slots: u16) -> Fleet {
        let end = |operator, index| End { slot: Slot { operator, index }, mbit_s: 1, site: index % 3, delay_ms: 0 };
        Fleet {
            ends: (0..12).flat_map(|operator| (0..slots).map(move |index| end(OperatorId(operator), index))).collect(),
        }
    }

    #[test]
    fn links_stay_level_as_the_fleet_grows() {
        let card = Card { site: "x".into(), links: Some(240), blocked: Some(vec![OperatorId(0), OperatorId(1)]) };
        for slots in [50, 500] {
            let report = fleet(slots).standing(OfficeId(1), &card);
            assert_eq!(report.slots.iter().map(|(_, bits)| bits.count()).collect::<Vec<_>>(), [24; 10]);
        }
    }

    #[test]
    fn small_operators_leave_their_links_to_the_large() {
        assert_eq!(quota(Some(60), &[5, 5, 100]), 50);
        assert_eq!(quota(Some(240), &[10; 12]), usize::MAX);
    }
}
