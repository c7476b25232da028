//! Joins two offices' links into lanes that share no slot.
//!
//! Each lane gets a *level*, such that the lanes up to level `t` put at most `t` shares on any owner. They are also as
//! many as any choice of lanes under that cap could be: `min(Σ min(a, t), Σ min(b, t))`, where an owner has `a` of the
//! sender's links and `b` of the recipient's. So if these lanes hold no safe plan, no others do.

use crate::{End, Lane, OperatorId, Request, Rules, hash};
use std::borrow::Cow;
use std::cell::OnceCell;
use std::cmp::Ordering;

/// One way between two relays of one site.
const SAME_SITE_MS: u32 = 4;
/// What a share is assumed to queue behind at a relay. It makes a very weak relay count as a far one.
const QUEUED_KBIT: u32 = 128;

/// A lane, with what the planner knows about it.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub lane: Lane,
    /// The owners of its first and last relay, numbered from 0.
    pub owners: [u16; 2],
    pub level: u32,
    pub delay_ms: u32,
    /// Its share has gone ahead, in whole or in part.
    pub is_stocked: bool,
    /// Of its weaker relay.
    pub mbit_s: u32,
}

impl Route {
    /// From 0 to `1 / mbit_s`. Taking the lowest few takes each lane about in proportion to its capacity.
    pub fn weighted_draw(&self, seed: u64) -> f32 {
        hash::fraction(seed, self.lane.last().rank()) / self.mbit_s as f32
    }
}

pub struct Routes {
    /// Each owner's own lanes, those with stock and then the nearest first, and then those across two owners.
    pub all: Vec<Route>,
    pub owners: usize,
}

/// An end that its own owner has no partner for.
struct Spare {
    end: End,
    owner: u16,
    /// At first, the count of its owner's own lanes.
    level: u32,
}

impl Routes {
    pub fn between(request: &Request) -> Self {
        Self::with_stock(request, &[])
    }

    /// Those of `stocked` whose links both offices still have stay as they are, and the other links are joined.
    pub fn with_stock(request: &Request, stocked: &[Lane]) -> Self {
        let (mut sender, mut recipient) = (in_slot_order(request.sender), in_slot_order(request.recipient));
        let end_at = |ends: &[End], slot| ends.binary_search_by_key(&slot, |end| end.slot).ok().map(|at| ends[at]);
        let ends_of = |lane: &Lane| Some([end_at(&sender, lane.first)?, end_at(&recipient, lane.last())?]);
        let stocked: Vec<[End; 2]> = stocked.iter().filter_map(ends_of).collect();
        if !stocked.is_empty() {
            let mut taken: Vec<_> = stocked.as_flattened().iter().map(|end| end.slot.rank()).collect();
            taken.sort_unstable();
            for ends in [&mut sender, &mut recipient] {
                ends.to_mut().retain(|end| taken.binary_search(&end.slot.rank()).is_err());
            }
        }
        let mut joiner = Joiner::new(&sender, &recipient);
        let mut operators: Vec<_> = request.rules.operators.iter().map(|(&id, listed)| (listed.owner, id)).collect();
        operators.sort_unstable();
        let mut owners = 0;
        for (group, owner) in operators.chunk_by(|a, b| a.0 == b.0).zip(0..=u16::MAX) {
            let stocked = stocked.iter().filter(|[first, _]| group.iter().any(|&(_, id)| id == first.slot.operator));
            joiner.join_within(owner, group.iter().map(|&(_, id)| id), stocked.copied(), request.rules);
            owners += 1;
        }
        Self { all: joiner.join_across(), owners }
    }

    /// How many lanes there are up to each level, from level 1.
    pub fn up_to_each_level(&self) -> Vec<usize> {
        let mut counts = vec![0; self.all.iter().map(|route| route.level as usize).max().unwrap_or(0)];
        for route in &self.all {
            counts[route.level as usize - 1] += 1;
        }
        for level in 1..counts.len() {
            counts[level] += counts[level - 1];
        }
        counts
    }
}

/// A recipient's ends come from a peer, so their order is not taken on trust.
fn in_slot_order(ends: &[End]) -> Cow<'_, [End]> {
    let mut ends = Cow::Borrowed(ends);
    if !ends.is_sorted_by(|a, b| a.slot.rank() < b.slot.rank()) {
        ends.to_mut().sort_by_key(|end| end.slot);
        ends.to_mut().dedup_by_key(|end| end.slot);
    }
    ends
}

/// One office's ends, as they are handed out.
struct Side<'a> {
    ends: &'a [End],
    /// Ends at the current owner that the other office does not have.
    unshared: Vec<End>,
    spare: Vec<Spare>,
    /// How much farther each site is than the nearest one, by site.
    sites: OnceCell<Vec<(u16, u32)>>,
}

impl<'a> Side<'a> {
    fn new(ends: &'a [End]) -> Self {
        Self { ends, unshared: Vec::new(), spare: Vec::new(), sites: OnceCell::new() }
    }

    fn at(&self, operator: OperatorId, slots: u16) -> &'a [End] {
        let rest = &self.ends[self.ends.partition_point(|end| end.slot.operator < operator)..];
        &rest[..rest.partition_point(|end| end.slot.operator == operator && end.slot.index < slots)]
    }

    fn detour_to(&self, site: u16) -> Option<u32> {
        let sites = self.sites.get_or_init(|| {
            let nearest = self.ends.iter().map(|end| end.delay_ms).min().unwrap_or(0);
            let mut sites: Vec<(u16, u32)> = Vec::new();
            for end in self.ends {
                let detour = u32::from(end.delay_ms - nearest);
                match sites.binary_search_by_key(&end.site, |&(site, _)| site) {
                    Ok(place) => sites[place].1 = sites[place].1.min(detour),
                    Err(place) => sites.insert(place, (end.site, detour)),
                }
            }
            sites
        });
        sites.binary_search_by_key(&site, |&(site, _)| site).ok().map(|place| sites[place].1)
    }

    fn keep_spare(&mut self, owner: u16, own_lanes: usize) {
        self.spare.extend(self.unshared.drain(..).map(|end| Spare { end, owner, level: own_lanes as u32 }));
    }

    /// Each owner's spare ends take the levels above its own lanes, nearest first.
    fn spare_by_level(&mut self) -> Vec<Spare> {
        let mut all = std::mem::take(&mut self.spare);
        for of_owner in all.chunk_by_mut(|a, b| a.owner == b.owner) {
            of_owner.sort_by_key(|spare| (spare.end.delay_ms, spare.end.site));
            of_owner.iter_mut().zip(1..).for_each(|(spare, above)| spare.level += above);
        }
        all.sort_by_key(|spare| (spare.level, spare.end.site));
        all
    }
}

struct Joiner<'a> {
    sender: Side<'a>,
    recipient: Side<'a>,
    routes: Vec<Route>,
}

impl<'a> Joiner<'a> {
    fn new(sender: &'a [End], recipient: &'a [End]) -> Self {
        let routes = Vec::with_capacity(sender.len().min(recipient.len()));
        Self { sender: Side::new(sender), recipient: Side::new(recipient), routes }
    }

    /// One owner's lanes: through one relay where both offices have it, then two at one site, then any two.
    fn join_within(
        &mut self,
        owner: u16,
        operators: impl Iterator<Item = OperatorId>,
        stocked: impl Iterator<Item = [End; 2]>,
        rules: &Rules,
    ) {
        let start = self.routes.len();
        stocked.for_each(|[first, last]| self.join(&first, &last, [owner; 2], 0));
        self.routes[start..].iter_mut().for_each(|route| route.is_stocked = true);
        for operator in operators {
            let slots = rules.slots(operator);
            let ends = [self.sender.at(operator, slots), self.recipient.at(operator, slots)];
            self.join_equal(owner, ends, |end| end.slot.index);
        }
        // A hub shares all of its peer's ends, and sorting its own hundreds would pair none.
        if !self.sender.unshared.is_empty() && !self.recipient.unshared.is_empty() {
            self.join_at_one_site(owner);
            self.join_nearest(owner);
        }

        let own = &mut self.routes[start..];
        own.sort_by_key(|route| (!route.is_stocked, route.delay_ms));
        for (route, level) in own.iter_mut().zip(1..) {
            route.level = level;
        }
        let own_lanes = own.len();
        self.sender.keep_spare(owner, own_lanes);
        self.recipient.keep_spare(owner, own_lanes);
    }

    /// Joins ends with equal keys, from two lists in the order of that key. The rest become unshared.
    fn join_equal(&mut self, owner: u16, [mut first, mut last]: [&[End]; 2], key: impl Fn(&End) -> u16) {
        while let ([a, after_a @ ..], [b, after_b @ ..]) = (first, last) {
            match key(a).cmp(&key(b)) {
                Ordering::Less => {
                    self.sender.unshared.push(*a);
                    first = after_a;
                }
                Ordering::Greater => {
                    self.recipient.unshared.push(*b);
                    last = after_b;
                }
                Ordering::Equal => {
                    self.join(a, b, [owner; 2], 0);
                    (first, last) = (after_a, after_b);
                }
            }
        }
        self.sender.unshared.extend_from_slice(first);
        self.recipient.unshared.extend_from_slice(last);
    }

    fn join_at_one_site(&mut self, owner: u16) {
        let [first, last] = [&mut self.sender, &mut self.recipient].map(|side| {
            side.unshared.sort_by_key(|end| (end.site, end.delay_ms));
            side.unshared.split_off(0)
        });
        self.join_equal(owner, [&first, &last], |end| end.site);
    }

    fn join_nearest(&mut self, owner: u16) {
        let pairs = self.sender.unshared.len().min(self.recipient.unshared.len());
        let [first, last] = [&mut self.sender, &mut self.recipient].map(|side| {
            side.unshared.sort_by_key(|end| end.delay_ms);
            side.unshared.drain(..pairs).collect::<Vec<_>>()
        });
        for (a, b) in first.iter().zip(&last) {
            self.join(a, b, [owner; 2], 0);
        }
    }

    /// Lanes across two owners. Pairing the spare ends level by level keeps every cap at once.
    fn join_across(mut self) -> Vec<Route> {
        if !self.sender.spare.is_empty() && !self.recipient.spare.is_empty() {
            let [first, last] = [&mut self.sender, &mut self.recipient].map(Side::spare_by_level);
            for (a, b) in first.iter().zip(&last) {
                self.join(&a.end, &b.end, [a.owner, b.owner], a.level.max(b.level));
            }
        }
        self.routes
    }

    fn join(&mut self, first: &End, last: &End, owners: [u16; 2], level: u32) {
        let lane = Lane { first: first.slot, second: Some(last.slot).filter(|&slot| slot != first.slot) };
        let mbit_s = first.mbit_s.min(last.mbit_s).max(1);
        let middle = if lane.second.is_some() { self.middle_hop_ms(first, last) } else { 0 };
        let delay_ms = u32::from(first.delay_ms) + middle + u32::from(last.delay_ms) + QUEUED_KBIT / mbit_s;
        self.routes.push(Route { lane, owners, level, delay_ms, is_stocked: false, mbit_s });
    }

    /// No office measures the hop between two relays. By the triangle inequality it is at most the way round through
    /// an office that knows both sites, which is exact when one of them is that office's own.
    fn middle_hop_ms(&self, first: &End, last: &End) -> u32 {
        if first.site == last.site {
            return SAME_SITE_MS;
        }
        let through = |side: &Side| Some(side.detour_to(first.site)? + side.detour_to(last.site)?);
        let known = through(&self.sender).into_iter().chain(through(&self.recipient)).min();
        SAME_SITE_MS + known.unwrap_or(u32::from(first.delay_ms) + u32::from(last.delay_ms))
    }
}
