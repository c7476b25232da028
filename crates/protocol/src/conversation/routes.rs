//! Picks lanes to a peer: for control frames, and for shares whose own lane has failed.

use super::context::Context;
use crate::link_manager::{LinkManager, find_end};
use crate::wire::LinkReport;
use crate::{OfficeTuning, Time};
use splitmesh_flow::{Clearance, End, Lane, Permit, Slot};
use splitmesh_planted::{Bug, is_planted};

pub(super) struct Routes<'a> {
    own: &'a LinkManager,
    theirs: &'a LinkReport,
    tuning: &'a OfficeTuning,
}

impl<'a> Routes<'a> {
    pub fn new(cx: &Context<'a>, theirs: &'a LinkReport) -> Self {
        Self { own: cx.links, theirs, tuning: cx.tuning }
    }

    fn their_delay(&self, site: u16) -> u16 {
        self.theirs.delay_to(site).unwrap_or(self.tuning.far_ms)
    }

    /// By slot.
    pub fn their_ends(&self) -> Vec<End> {
        let (mut fleet, mut ends) = (self.own.fleet().ends(), Vec::with_capacity(self.own.fleet().ends().len()));
        for (operator, linked) in &self.theirs.slots {
            fleet = &fleet[fleet.partition_point(|end| end.slot.operator < *operator)..];
            let slots = &fleet[..fleet.partition_point(|end| end.slot.operator == *operator)];
            // Which slots are linked cannot be predicted, so all are copied, and the unlinked ones overwritten.
            let mut kept = ends.len();
            ends.extend_from_slice(slots);
            for end in slots {
                ends[kept] = *end;
                kept += usize::from(linked.contains(end.slot.index));
            }
            ends.truncate(kept);
        }
        ends.iter_mut().for_each(|end: &mut End| end.delay_ms = self.their_delay(end.site));
        ends
    }

    /// One way, leaving out the hop between two relays.
    pub fn delay(&self, lane: Lane) -> Time {
        let own = find_end(self.own.ends(), lane.first).map_or(0, |end| end.delay_ms);
        let theirs = self.own.fleet().end(lane.last()).map_or(0, |end| self.their_delay(end.site));
        Time::from_millis(u64::from(own) + u64::from(theirs))
    }

    /// One way, through the best site. Control frames take about this long.
    pub fn least_delay(&self) -> Time {
        let through = |&(site, own): &(u16, u16)| u64::from(own) + u64::from(self.their_delay(site));
        Time::from_millis(self.own.report().site_delays.iter().map(through).min().unwrap_or(0))
    }

    pub fn is_open(&self, lane: Lane) -> bool {
        self.own.is_live(lane.first) && self.theirs.has(lane.last())
    }

    /// Adds lanes that share no relay until there are `count`, over as many operators as possible.
    ///
    /// The first few are the fastest. A `searching` pick is random, and also tries slots that the peer is not known
    /// to have, since what is known may be wrong.
    pub fn fill_control_lanes(&self, lanes: &mut Vec<Lane>, count: usize, searching: bool, rng: &mut fastrand::Rng) {
        if lanes.len() < count {
            if searching { self.draw_any(lanes, count, rng) } else { self.draw_fastest(lanes, count, rng) }
        }
        if lanes.len() < count {
            self.fill_by_walking(lanes, count, searching, rng);
        }
    }

    /// Draws links that both offices have, at the sites between them that are nearly the fastest.
    fn draw_fastest(&self, lanes: &mut Vec<Lane>, count: usize, rng: &mut fastrand::Rng) {
        let slowest = self.least_delay().as_millis() as u32 + rng.u32(..self.tuning.nearly_as_fast_ms) / 2;
        let is_fast = |end: &End| u32::from(end.delay_ms) + u32::from(self.their_delay(end.site)) <= slowest;
        for end in draws(self.own.ends(), rng) {
            if is_fast(end) && self.theirs.has(end.slot) && !has_operator(lanes, end.slot) {
                lanes.push(Lane { first: end.slot, second: None });
                if lanes.len() == count {
                    return;
                }
            }
        }
    }

    /// Draws the peer's relays, and now and then one that only this office is known to have.
    fn draw_any(&self, lanes: &mut Vec<Lane>, count: usize, rng: &mut fastrand::Rng) {
        for end in draws(self.own.fleet().ends(), &mut rng.fork()) {
            if !has_operator(lanes, end.slot)
                && (self.theirs.has(end.slot) || rng.u8(..4) == 0 && self.own.is_live(end.slot))
            {
                let used: Vec<Slot> = lanes.iter().flat_map(|lane| lane.slots()).collect();
                lanes.extend(self.control_lane(*end, &used, rng));
                if lanes.len() == count {
                    return;
                }
            }
        }
    }

    /// For when drawing finds too few: the offices share few links, or there are few operators.
    fn fill_by_walking(&self, lanes: &mut Vec<Lane>, count: usize, searching: bool, rng: &mut fastrand::Rng) {
        let mut targets = self.control_targets(searching, rng);
        let mut used: Vec<Slot> = lanes.iter().flat_map(|lane| lane.slots()).collect();
        while lanes.len() < count
            && let Some(target) = take_best(&mut targets, &used)
        {
            if let Some(lane) = self.control_lane(target, &used, rng) {
                used.extend(lane.slots());
                lanes.push(lane);
            }
        }
    }

    /// The relays that could hand a control frame to the peer, each with its cost.
    fn control_targets(&self, searching: bool, rng: &mut fastrand::Rng) -> Vec<(u32, End)> {
        // Both lists are by slot, so one pass finds the links that the two offices share.
        let mut own = self.own.ends().iter().peekable();
        let with_cost = |end: End| {
            if searching {
                return (rng.u32(..1000), end);
            }
            while own.next_if(|own| own.slot < end.slot).is_some() {}
            let shared = own.next_if(|own| own.slot == end.slot);
            let to_relay = shared.map_or_else(|| self.detour_ms(end), |own| own.delay_ms.into());
            (to_relay + u32::from(end.delay_ms) + rng.u32(..self.tuning.nearly_as_fast_ms), end)
        };
        let mut targets: Vec<(u32, End)> = self.their_ends().into_iter().map(with_cost).collect();
        if searching || targets.is_empty() {
            let unlisted = self.own.ends().iter().filter(|end| !self.theirs.has(end.slot));
            targets.extend(unlisted.map(|end| (rng.u32(..4000), *end)));
        }
        targets
    }

    /// To a relay that this office has no link to.
    fn detour_ms(&self, end: End) -> u32 {
        let is_doubtful = self.own.is_known_dead(end.slot) || !self.own.has_operator(end.slot.operator);
        let delay = self.own.report().delay_to(end.site).unwrap_or(self.tuning.far_ms);
        u32::from(delay) + 2 * self.tuning.nearly_as_fast_ms + if is_doubtful { 10_000 } else { 0 }
    }

    fn control_lane(&self, target: End, used: &[Slot], rng: &mut fastrand::Rng) -> Option<Lane> {
        if self.own.is_live(target.slot) {
            return Some(Lane { first: target.slot, second: None });
        }
        let free = self.own.ends().iter().filter(|end| !used.contains(&end.slot));
        let first =
            free.min_by_key(|end| (end.slot.operator != target.slot.operator, end.site != target.site, rng.u16(..)))?;
        Some(Lane { first: first.slot, second: Some(target.slot) })
    }

    /// A lane for a share: its own the first time, and otherwise any through the slots that hold it.
    pub fn clear_share(
        &self,
        permit: &Permit,
        index: u16,
        first_try: bool,
        rng: &mut fastrand::Rng,
    ) -> Option<Clearance> {
        let own = permit.ledger().lane(index);
        if first_try && self.is_open(own) {
            return permit.clear(index, own);
        }
        let mut holders = permit.ledger().holders(index);
        if is_planted(Bug::RetryOffLedger) {
            holders = self.own.ends().iter().map(|end| end.slot).collect();
        }
        rng.shuffle(&mut holders);
        let direct = holders.iter().map(|&first| Lane { first, second: None }).find(|lane| self.is_open(*lane));
        let paired = || {
            let first = *holders.iter().find(|slot| self.own.is_live(**slot))?;
            let lasts = holders.iter().filter(|slot| self.theirs.has(**slot));
            Some(Lane { first, second: Some(*lasts.min_by_key(|slot| self.own.is_known_dead(**slot))?) })
        };
        permit.clear(index, direct.or_else(paired)?)
    }

    /// For a share with no lane: a slot for this office to link to, and one for the peer.
    pub fn links_needed(&self, permit: &Permit, index: u16, rng: &mut fastrand::Rng) -> (Option<Slot>, Option<Slot>) {
        let mut holders = permit.ledger().holders(index);
        holders.retain(|slot| self.own.fleet().end(*slot).is_some());
        rng.shuffle(&mut holders);
        holders.sort_by_key(|slot| self.own.is_known_dead(*slot));
        let own = holders.iter().any(|slot| self.own.is_live(*slot));
        let theirs = holders.iter().any(|slot| self.theirs.has(*slot));
        let pick = holders.first().copied();
        (pick.filter(|_| !own), pick.filter(|_| !theirs))
    }
}

/// As many random ends as there are.
fn draws<'a>(ends: &'a [End], rng: &mut fastrand::Rng) -> impl Iterator<Item = &'a End> {
    ends.iter().map(|_| &ends[rng.usize(..ends.len())])
}

fn has_operator(lanes: &[Lane], slot: Slot) -> bool {
    lanes.iter().flat_map(|lane| lane.slots()).any(|taken| taken.operator == slot.operator)
}

/// The cheapest target that is not `used`, and if possible whose operator is not either.
fn take_best(targets: &mut Vec<(u32, End)>, used: &[Slot]) -> Option<End> {
    let mut best = None;
    for (at, (cost, end)) in targets.iter().enumerate() {
        let rank = (used.iter().any(|slot| slot.operator == end.slot.operator), *cost);
        if best.is_none_or(|(best, _)| rank < best) && !used.contains(&end.slot) {
            best = Some((rank, at));
        }
    }
    Some(targets.swap_remove(best?.1).1)
}
