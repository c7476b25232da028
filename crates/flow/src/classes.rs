//! Collapses lanes into the program's classes, and expands its solution back into lanes.

use crate::hash::hash;
use crate::program::{Class, Flow, Program};
use crate::routes::{Route, Routes};
use crate::width::Width;
use std::ops::Range;

/// Within a class, a lane seems up to this much slower than it is, at random. The weaker its relay, the more so.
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
        let kind = |route: &Route| {
            let fresh = !route.is_stocked;
            (route.owners, fresh, fresh && route.delay_ms > width.horizon_ms, fresh && route.lane.second.is_some())
        };
        let mut all = routes.all;
        // A lane across owners counts twice, so it is offered only where their own lanes leave room.
        all.retain(|route| route.owners[0] == route.owners[1] || route.level as usize <= width.cap);
        // An owner's own lanes are together already, and nearly in order.
        let own = all.partition_point(|route| route.owners[0] == route.owners[1]);
        let (own, across) = all.split_at_mut(own);
        own.chunk_by_mut(|a, b| a.owners == b.owners).chain([across]).for_each(|routes| routes.sort_by_key(kind));

        let mut classes = Vec::new();
        let mut start = 0;
        for members in all.chunk_by(|a, b| kind(a) == kind(b)) {
            let (owners, fresh, late, two_relays) = kind(&members[0]);
            let lanes = members.len().min(width.cap) as u16;
            classes.push((Class { owners, fresh, late, two_relays, lanes }, start..start + members.len()));
            start += members.len();
        }
        drop_outdone(&mut classes, width.cap as u16);
        number_owners_by_profile(&mut classes, routes.owners, seed);
        // The best owners come first, and a plan has no use for more owners than shares.
        let most_shares = width.first_wave + width.cap;
        classes.retain(|(class, _)| class.owners[0] != class.owners[1] || usize::from(class.owners[0]) < most_shares);

        let (classes, members) = classes.into_iter().unzip();
        let Width { first_wave, timely, cap: highest_cap, lowest_cap, margin, .. } = *width;
        let program =
            Program { first_wave, timely, reserve_short_by: margin.reserve_short_by, highest_cap, lowest_cap, classes };
        Self { routes: all, members, program }
    }

    /// Draws each class's lanes, so that over many messages a relay's load follows its capacity.
    pub fn draw(&self, flow: &Flow, seed: u64) -> Vec<Route> {
        let mut drawn = Vec::with_capacity(flow.shares.iter().map(|&shares| usize::from(shares)).sum());
        let mut draws = Vec::new();
        for (members, &shares) in self.members.iter().zip(&flow.shares).filter(|&(_, &shares)| shares > 0) {
            let (members, shares) = (&self.routes[members.clone()], usize::from(shares));
            if shares >= members.len() {
                drawn.extend_from_slice(members);
                continue;
            }
            let strongest = members.iter().map(|route| route.mbit_s).max().unwrap_or(1) as f32;
            draws.clear();
            draws.extend(members.iter().zip(0_u32..).map(|(route, place)| {
                let seeming_ms = route.delay_ms as f32 + LOAD_SPREAD_MS * strongest * route.weighted_draw(seed);
                (seeming_ms.to_bits(), place)
            }));
            draws.select_nth_unstable(shares);
            drawn.extend(draws[..shares].iter().map(|&(_, place)| members[place as usize]));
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

/// The solver breaks ties by number, so owners that are alike are numbered at random, and none is always left out.
/// The program stays the same however they are numbered.
fn number_owners_by_profile(classes: &mut [(Class, Range<usize>)], owners: usize, seed: u64) {
    let mut order: Vec<_> = (0..owners as u32).map(|owner| ([0; 5], hash(!seed, owner), owner)).collect();
    for (class, _) in classes.iter() {
        let [first, last] = class.owners.map(usize::from);
        if first == last {
            let kind = usize::from(class.fresh) + usize::from(class.late) * 2 + usize::from(class.two_relays);
            order[first].0[kind] = class.lanes;
        } else {
            // Joined by a lane, they are like no others, and take no part in the draw.
            (order[first].1, order[last].1) = (u32::MAX, u32::MAX);
        }
    }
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
