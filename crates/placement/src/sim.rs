//! Runs writers, holders, repair and scrubbing on simulated disks, over an ideal log: docs/internals/copies.md.
//!
//! Consensus has a simulator of its own, in `splitmesh-group`.

mod checks;
mod disk;
mod faults;
mod overload;
mod process;
mod replica;
mod world;

use splitmesh_planted::{Bug, plant};
use std::ops::Range;

/// The first breach among these seeds.
fn first_breach(mut seeds: impl Iterator<Item = u64>) -> Option<String> {
    seeds.find_map(|seed| world::run(seed).err().map(|breach| format!("seed {seed}: {breach}")))
}

#[test]
fn seeds_pass_and_reach_every_rare_case() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in 0..150 {
        reached.extend(world::run(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")));
    }
    let expected = ["damage", "no room", "refused command", "refused request", "removed", "repair", "too few holders"];
    assert_eq!(Vec::from_iter(reached), expected);
}

#[test]
fn a_zone_is_lost_with_no_blob() {
    let run = |seed| world::run(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    assert!((world::WITH_ZONES..).take(100).filter(|&seed| run(seed).contains("zone lost")).count() > 50);
}

#[test]
fn commands_keep_their_order_and_all_get_through_a_full_window() {
    assert_eq!(first_breach((world::WITH_BACKLOGS..).take(100)), None);
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, sign) in [
        (Bug::LoggedBeforeSecondCopy, "logged with too few copies"),
        (Bug::SpaceReusedTooEarly, "a synced database names"),
        (Bug::OrphanFreedTooEarly, "logged with too few copies"),
        (Bug::OldCopyCounted, "is counted"),
    ] {
        plant(Some(bug));
        let is_caught = (0..300).any(|seed| world::run(seed).is_err_and(|breach| breach.contains(sign)));
        assert!(is_caught, "{bug:?}");
    }
}

#[test]
fn a_removal_that_ends_just_after_two_disks_fail_loses_no_blob() {
    world::run(39833).unwrap();
}

#[test]
fn no_stray_block_stays_on_a_members_disk() {
    world::run(60564).unwrap();
}

/// `SEEDS=0..100000 THREADS=4 cargo test --release -p splitmesh-placement -- --ignored`
#[test]
#[ignore = "takes minutes"]
fn many_seeds() {
    let setting = |name, default: &str| std::env::var(name).unwrap_or_else(|_| default.into());
    let (seeds, threads) = (setting("SEEDS", "0..100000"), setting("THREADS", "4").parse().unwrap());
    let (from, to) = seeds.split_once("..").expect("SEEDS is FROM..TO");
    let seeds: Range<u64> = from.parse().unwrap()..to.parse().unwrap();
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let seeds = seeds.clone().skip(thread).step_by(threads);
            scope.spawn(|| assert_eq!(first_breach(seeds), None));
        }
    });
}
