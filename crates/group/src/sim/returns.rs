//! A sweep of the ways in which members go away and return: journal/old-disks.md.

use super::disk::Image;
use super::net::Site;
use super::oracle::Oracle;
use super::pause;
use super::world::World;
use crate::config::Seat;
use crate::status::Phase;
use crate::task::simulated;
use crate::tuning::Tuning;
use parking_lot::Mutex;
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Each letter is one member's zone, and a dot is a member that has none.
const LAYOUTS: [&str; 12] =
    [".", "..", "...", "abc", "....", "aabb", ".....", "aaabb", "aaabc", "......", "aaabbb", "aabbcc"];

#[derive(Clone, Copy, Debug)]
enum End {
    Stop,
    Kill,
    Reboot,
}

const ENDS: [End; 3] = [End::Stop, End::Kill, End::Reboot];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    WithTheLine,
    BeforeTheLine,
    /// With the line, and each `member.toml` is as old as its disk.
    InOldFolders,
}

async fn end(world: &World, site: Site, how: End) {
    match how {
        End::Stop => world.stop(site).await,
        End::Kill => world.kill(site),
        End::Reboot => world.cut_power(site),
    }
}

pub fn serves(world: &World, site: Site) -> bool {
    let node = world.node(site).filter(|node| !node.toy.told.lock().must_restart);
    node.is_some_and(|node| node.process.status.borrow().phase == Phase::Serving)
}

pub fn shuffled(count: usize) -> Vec<Site> {
    let mut sites = Vec::from_iter(0..count);
    fastrand::shuffle(&mut sites);
    sites
}

/// Grows under load. Also gives the members' folders as they were at each size.
pub async fn grow(layout: &str) -> (Arc<World>, Vec<Vec<(Seat, Image)>>) {
    let (world, mut folders) = (World::grow(1, Tuning::default(), 1..=4, Oracle::default()).await, Vec::new());
    world.restarts_gently.store(true, Ordering::Relaxed);
    *world.longest_gap.lock() = Some(200);
    for size in 1..=layout.len() {
        if size > 1 {
            let seat = world.operator().add(&world.new_address()).await.unwrap();
            world.start(world.buy(seat, Image::default(), true));
        }
        world.until("it has grown", 30, || world.all_serve()).await;
        pause(1000..=2000).await;
        let folder = |site| {
            let computer = world.computer(site);
            (computer.seat.clone(), computer.disk.0.lock().image.clone())
        };
        folders.push((0..size).map(folder).collect());
    }
    for (member, zone) in (0..).zip(layout.chars()).filter(|&(_, zone)| zone != '.') {
        world.operator().zone(member, &zone.to_string()).await.unwrap();
    }
    pause(3000..=4000).await;
    (world, folders)
}

async fn all_write(world: &World, sites: &[Site]) {
    // A new incarnation restarts those that served in the last.
    for _ in 0..2 {
        pause(2000..=2000).await;
        world.until("they serve", 30, || sites.iter().all(|&site| serves(world, site))).await;
    }
    for &site in sites {
        assert_eq!(world.node(site).unwrap().propose().await, Ok(()));
        assert!(world.node(site).unwrap().read().await);
    }
}

/// The first `size` members return on their disks from when they were all. The oracle fails a run that forks or loses.
async fn return_on_old_disks((layout, size, how, manner): (&str, usize, End, Return)) {
    let (world, folders) = grow(layout).await;
    // So that the rest hold everything, also where they are no majority.
    *world.longest_gap.lock() = None;
    pause(2000..=2000).await;
    let rest = size..layout.len();
    for site in shuffled(size) {
        end(&world, site, how).await;
    }
    for (site, (seat, old)) in folders[size - 1].iter().cloned().enumerate().filter(|_| !rest.is_empty()) {
        world.swap_disk(site, |image| *image = old);
        if manner == Return::InOldFolders {
            world.computer(site).seat = seat;
        }
    }
    *world.longest_gap.lock() = Some(200);
    pause(0..=6000).await;
    if manner == Return::BeforeTheLine {
        let paths = (0..size).flat_map(|one| rest.clone().flat_map(move |other| [(one, other), (other, one)]));
        world.net.cuts.send_modify(|cuts| cuts.paths.extend(paths));
    }
    let longest_delay = fastrand::choice([0, 3000]).unwrap();
    for site in shuffled(size) {
        world.start(site);
        pause(0..=longest_delay).await;
    }
    if manner == Return::BeforeTheLine {
        pause(10_000..=10_000).await;
        assert!(!(0..size).any(|site| serves(&world, site)), "old disks serve alone");
        world.net.cuts.send_modify(|cuts| cuts.paths.clear());
    }
    all_write(&world, &world.members()).await;
}

/// While some are away the others restart in turn, each after so many starts that are cut short.
async fn restart_in_turn((layout, away, gone_by, restarted_by, false_starts): (&str, usize, End, End, usize)) {
    let (world, _) = grow(layout).await;
    let sites = shuffled(layout.len());
    let (absent, running) = sites.split_at(away);
    for &site in absent {
        end(&world, site, gone_by).await;
        pause(3000..=8000).await;
    }
    for &site in running {
        end(&world, site, restarted_by).await;
        for _ in 0..false_starts {
            world.start(site);
            let longest_life = fastrand::choice([30, 300, 1500]).unwrap();
            pause(0..=longest_life).await;
            end(&world, site, restarted_by).await;
        }
        pause(0..=3000).await;
        world.start(site);
        all_write(&world, running).await;
    }
}

/// Runs one case in `stride`, and names all that fail. `CASE=7` runs only that one, and prints its log.
pub fn sweep<C: Copy + Debug + Send + Sync, F>(cases: &[C], (stride, threads): (usize, usize), scenario: fn(C) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let only = std::env::var("CASE").ok().map(|case| case.parse::<u64>().unwrap());
    if only.is_some() {
        super::seeds::print_log();
    }
    let runs = (0..).zip(cases).step_by(stride).filter(|&(seed, _)| only.is_none_or(|only| only == seed));
    let (count, runs, failed) = (runs.clone().count(), Mutex::new(runs), Mutex::new(Vec::new()));
    let work = || {
        for (seed, &case) in std::iter::from_fn(|| runs.lock().next()) {
            fastrand::seed(seed);
            if catch_unwind(AssertUnwindSafe(|| simulated::run(scenario(case)))).is_err() {
                failed.lock().push((seed, case));
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let failed = failed.into_inner();
    assert!(failed.is_empty(), "{} of {count} cases fail: {failed:?}", failed.len());
}

fn old_disks(extent: (usize, usize)) {
    let mut cases = Vec::new();
    for (layout, how) in LAYOUTS.into_iter().flat_map(|layout| ENDS.map(|how| (layout, how))) {
        cases.push((layout, layout.len(), how, Return::WithTheLine));
        for manner in [Return::WithTheLine, Return::BeforeTheLine, Return::InOldFolders] {
            cases.extend((1..layout.len()).map(|size| (layout, size, how, manner)));
        }
    }
    sweep(&cases, extent, return_on_old_disks);
}

fn restarts(extent: (usize, usize)) {
    let mut cases = Vec::new();
    let one_away = LAYOUTS.into_iter().filter(|layout| layout.len() >= 3).map(|layout| (layout, 1));
    for (layout, away) in one_away.chain([(".....", 2), ("......", 2), ("aabbcc", 2)]) {
        for (gone_by, restarted_by) in ENDS.into_iter().flat_map(|gone| [(gone, End::Stop), (gone, End::Kill)]) {
            cases.extend([0, 1, 3].map(|false_starts| (layout, away, gone_by, restarted_by, false_starts)));
        }
    }
    sweep(&cases, extent, restart_in_turn);
}

pub const SAMPLE: (usize, usize) = (13, 1);
pub const WHOLE: (usize, usize) = (1, 4);

#[test]
fn old_disks_found_no_office_of_their_own() {
    old_disks(SAMPLE);
}

#[test]
fn every_restart_ends_while_a_minority_is_away() {
    restarts(SAMPLE);
}

#[test]
#[ignore = "the whole sweep"]
fn whole_sweep_of_old_disks() {
    old_disks(WHOLE);
}

#[test]
#[ignore = "the whole sweep"]
fn whole_sweep_of_restarts() {
    restarts(WHOLE);
}
