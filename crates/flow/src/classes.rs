//! Collapses lanes into the program's classes, and expands its solution back into lanes.

use crate::program::{Class, Distance, Flow, Program};
use crate::routes::{Route, Routes};
use crate::width::Width;
use std::ops::Range;

/// Within a class, a lane seems up to this much slower than it is, by lot. The weaker its relay, the more so.
const LOAD_SPREAD_MS: f32 = 8.0;

/// Routes in order of class, with the program over those classes.
pub struct Classes {
    routes: Vec<Route>,
    /// Where each class's routes are.
    members: Vec<Range<usize>>,
    pub program: Program,
}

impl Classes {
    pub fn new(routes: Routes, width: &Width, seed: u64) -> Self {
        let nearest = routes.all.iter().map(|route| route.delay_ms).min().unwrap_or(0);
        let kind = |route: &Route| {
            let distance = match route.delay_ms {
                delay if delay > width.horizon_ms => Distance::Beyond,
                delay if delay > nearest.midpoint(width.horizon_ms) => Distance::WithinHorizon,
                _ => Distance::Near,
            };
            (route.owners, distance, route.lane.second.is_some())
        };
        let mut all = routes.all;
        all.sort_by_key(kind);

        let mut classes = Vec::new();
        let mut start = 0;
        for members in all.chunk_by(|a, b| kind(a) == kind(b)) {
            let (owners, distance, two_relays) = kind(&members[0]);
            let lanes = members.len().min(width.cap) as u16;
            classes.push((Class { owners, distance, two_relays, lanes }, start..start + members.len()));
            start += members.len();
        }
        drop_outdone(&mut classes, width.cap as u16);
        number_owners_by_profile(&mut classes, routes.owners, seed);

        let (classes, members) = classes.into_iter().unzip();
        let Width { first_wave, timely, cap: highest_cap, margin, .. } = *width;
        let program = Program { first_wave, timely, reserve_short_by: margin.reserve_short_by, highest_cap, classes };
        Self { routes: all, members, program }
    }

    /// Draws each class's lanes, so that over many messages a relay's load follows its capacity.
    pub fn draw(&self, flow: &Flow, seed: u64) -> Vec<Route> {
        let mut drawn = Vec::with_capacity(flow.shares.iter().map(|&shares| usize::from(shares)).sum());
        let mut lots = Vec::new();
        for (members, &shares) in self.members.iter().zip(&flow.shares).filter(|&(_, &shares)| shares > 0) {
            let (members, shares) = (&self.routes[members.clone()], usize::from(shares));
            if shares >= members.len() {
                drawn.extend_from_slice(members);
                continue;
            }
            let strongest = members.iter().map(|route| route.mbit_s).max().unwrap_or(1) as f32;
            lots.clear();
            lots.extend(members.iter().zip(0_u32..).map(|(route, place)| {
                let lot = (mix(seed, route.lane.last().rank()) >> 40) as f32 / (1 << 24) as f32;
                let seeming_ms = route.delay_ms as f32 + lot * LOAD_SPREAD_MS * strongest / route.mbit_s as f32;
                (seeming_ms.to_bits(), place)
            }));
            lots.select_nth_unstable(shares);
            drawn.extend(lots[..shares].iter().map(|&(_, place)| members[place as usize]));
        }
        drawn
    }
}

/// An owner's classes come cheapest first, and it never carries more than `cap`, so its later lanes go unused.
/// Leaving them out makes the program smaller, and the same one for many more messages.
fn drop_outdone(classes: &mut Vec<(Class, Range<usize>)>, cap: u16) {
    for owner in classes.chunk_by_mut(|a, b| a.0.owners == b.0.owners) {
        let mut room = cap;
        for (class, _) in owner {
            class.lanes = class.lanes.min(room);
            room -= class.lanes;
        }
    }
    classes.retain(|(class, _)| class.lanes > 0);
}

/// Programs that differ only in who is who become equal. Ties go by lot, so that no owner is always left out.
fn number_owners_by_profile(classes: &mut [(Class, Range<usize>)], owners: usize, seed: u64) {
    let mut profiles = vec![[0; 6]; owners];
    for (class, _) in classes.iter().filter(|(class, _)| class.owners[0] == class.owners[1]) {
        let kind = class.distance as usize * 2 + usize::from(class.two_relays);
        profiles[usize::from(class.owners[0])][kind] = class.lanes;
    }
    let mut order: Vec<_> =
        profiles.into_iter().zip(0_u32..).map(|(profile, owner)| (profile, mix(!seed, owner), owner)).collect();
    order.sort_unstable_by(|a, b| b.cmp(a));
    let mut numbers = vec![0; owners];
    for (&(.., owner), number) in order.iter().zip(0..=u16::MAX) {
        numbers[owner as usize] = number;
    }
    for (class, _) in classes.iter_mut() {
        class.owners = class.owners.map(|owner| numbers[usize::from(owner)]);
    }
    classes.sort_unstable_by_key(|(class, _)| *class);
}

/// SplitMix64. It only spreads load, and no secret rests on it.
pub fn mix(seed: u64, item: u32) -> u64 {
    let mut x = seed.wrapping_add((u64::from(item) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
