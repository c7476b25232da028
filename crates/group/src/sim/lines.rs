//! A sweep of the lines between members that half work: journal/half-broken-members.md.

use super::net::{Cuts, Site};
use super::pause;
use super::returns::{WHOLE, grow, serves, shuffled, sweep};
use super::world::World;
use crate::task::spawn;
use futures_util::FutureExt;
use std::time::Duration;
use tokio::time::timeout;

const LAYOUTS: [&str; 6] = ["...", "abc", "....", "aabb", ".....", "aabbcc"];
const SEVERAL_PACKETS: usize = 4096;
/// A thin line needs longer for this than any call may wait.
const LONG_ENTRY: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Cut,
    /// The victim cannot be called.
    WallIn,
    WallOut,
    NarrowIn,
    NarrowOut,
    Thin,
}

const FAULTS: [Fault; 6] = [Fault::Cut, Fault::WallIn, Fault::WallOut, Fault::NarrowIn, Fault::NarrowOut, Fault::Thin];

impl Fault {
    fn strike(self, cuts: &mut Cuts, victim: Site, other: Site) {
        let (inward, outward) = ((other, victim), (victim, other));
        match self {
            Self::Cut => cuts.paths.extend([inward, outward]),
            Self::WallIn => cuts.walls.extend([inward]),
            Self::WallOut => cuts.walls.extend([outward]),
            Self::NarrowIn => cuts.narrow.extend([inward]),
            Self::NarrowOut => cuts.narrow.extend([outward]),
            Self::Thin => cuts.thin.extend([inward, outward]),
        }
    }
}

fn serving(world: &World) -> Vec<Site> {
    world.members().into_iter().filter(|&site| serves(world, site)).collect()
}

/// Once the group has had work and time to settle, some serve, and each of those gets its work done.
async fn those_that_serve_write(world: &World) {
    for _ in 0..15 {
        let nodes = world.members().into_iter().filter_map(|site| world.node(site));
        nodes.for_each(|node| spawn(node.propose_at_least(SEVERAL_PACKETS).map(drop)));
        pause(1000..=1000).await;
    }
    assert!(!serving(world).is_empty(), "nobody serves");
    for site in serving(world) {
        let proposal = world.node(site).unwrap().propose_at_least(SEVERAL_PACKETS);
        assert_eq!(timeout(Duration::from_secs(10), proposal).await, Ok(Ok(())), "site {site} serves in vain");
    }
}

async fn all_get_a_long_entry(world: &World, site: Site) {
    // Its proposer may leave the view while the entry is on its way back.
    _ = timeout(Duration::from_secs(120), world.node(site).unwrap().propose_at_least(LONG_ENTRY)).await.unwrap();
    pause(20_000..=20_000).await;
    world.until("all have the long entry", 120, || world.all_serve()).await;
}

/// The most that any member says can fail, beginning with the leader.
fn said_to_be_spare(world: &World, layout: &str) -> Vec<Site> {
    let statuses =
        Vec::from_iter(serving(world).iter().map(|&it| world.node(it).unwrap().process.status.borrow().clone()));
    let (leader, zones, mut sites) = (world.leader().unwrap(), layout.as_bytes(), shuffled(layout.len()));
    if statuses.iter().any(|status| status.zone_can_be_lost) {
        sites.retain(|&site| zones[site] == zones[leader]);
    } else {
        sites.sort_by_key(|&site| site != leader);
        sites.truncate(statuses.iter().map(|status| status.failures_to_spare).max().unwrap().into());
    }
    sites
}

/// With no `other`, all of the victim's lines have the fault.
async fn go_on_with((layout, fault, victim, other): (&str, Fault, Site, Option<Site>)) {
    let (world, _) = grow(layout).await;
    for site in (0..layout.len()).filter(|&site| site != victim && other.is_none_or(|other| other == site)) {
        world.net.cuts.send_modify(|cuts| fault.strike(cuts, victim, site));
    }
    if fault == Fault::Thin {
        all_get_a_long_entry(&world, victim).await;
    }
    those_that_serve_write(&world).await;
    let spare = said_to_be_spare(&world, layout);
    world.note(("kill", &spare));
    spare.into_iter().for_each(|site| world.kill(site));
    those_that_serve_write(&world).await;
}

fn lines(extent: (usize, usize)) {
    let mut cases = Vec::new();
    for (layout, fault) in LAYOUTS.into_iter().flat_map(|layout| FAULTS.map(|fault| (layout, fault))) {
        for victim in 0..layout.len() {
            cases.extend((0..layout.len()).map(|other| (layout, fault, victim, (other != victim).then_some(other))));
        }
    }
    sweep(&cases, extent, go_on_with);
}

#[test]
fn no_half_broken_line_stops_the_group_or_counts_as_spare() {
    lines((59, 1));
}

#[test]
#[ignore = "the whole sweep"]
fn whole_sweep_of_lines() {
    lines(WHOLE);
}
