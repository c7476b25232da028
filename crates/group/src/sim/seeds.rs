//! One run for each seed: a group under load and faults, which must then heal and agree.

use super::backlogs::lag_and_read;
use super::editions::change_programs;
use super::faults::Nemesis;
use super::oracle::Oracle;
use super::world::World;
use super::{chance, pause};
use crate::agreed::edition::Edition;
use crate::task::{simulated, spawn};
use crate::tuning::Tuning;
use parking_lot::Mutex;
use splitmesh_planted::{Bug, plant};
use std::ops::Range;
use std::panic::catch_unwind;
use std::thread;
use std::time::Duration;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Seeds from here on draw bad pages besides their other faults.
const WITH_BAD_PAGES: u64 = 1_000_000_000;
/// From here on the members are also so far apart that rounds overlap.
const WITH_DISTANCE: u64 = 2_000_000_000;
/// From here on their replicas also lag, so that barriers stop short of the log's end.
const WITH_BACKLOGS: u64 = 3_000_000_000;
/// From here on their programs also change, and mostly for later ones.
const WITH_UPGRADES: u64 = 4_000_000_000;

#[derive(Debug, PartialEq)]
struct Summary {
    confirmed: usize,
    edition: Edition,
    digest: u64,
}

/// Small limits, so that a short run meets them.
fn draw_tuning() -> Tuning {
    let usual = Tuning::default();
    let either = |small, usual| if fastrand::bool() { small } else { usual };
    let log_bytes = either(5_000, usual.log_bytes);
    Tuning {
        log_bytes,
        absence_bytes: log_bytes * fastrand::usize(1..=4),
        batch_bytes: either(1_000, usual.batch_bytes),
        purge_every: fastrand::u32(2..=10),
        digests_kept: either(20, usual.digests_kept),
        ..usual
    }
}

async fn simulate(seed: u64) -> Summary {
    let (count, mut oracle) =
        (*fastrand::choice(&[1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6, 7]).unwrap(), Oracle::default());
    oracle.is_lossy = chance(20);
    let world = World::grow(count, draw_tuning(), 0..=*fastrand::choice(&[1, 5, 30]).unwrap(), oracle).await;
    *world.longest_gap.lock() = Some(*fastrand::choice(&[60, 150, 300]).unwrap() * count as u64);
    if seed >= WITH_DISTANCE {
        *world.net.distance.lock() = Duration::from_millis(fastrand::u64(2..=15));
    }
    if seed >= WITH_BACKLOGS {
        spawn(lag_and_read(world.clone()));
    }
    if seed >= WITH_UPGRADES {
        change_programs(world.clone()).await;
    }
    Nemesis::rage(world.clone(), fastrand::usize(2..=12), seed >= WITH_BAD_PAGES).await;
    world.note("healed");
    world.members().into_iter().for_each(|site| world.computer(site).disk.0.lock().image.store.has_flipped_bit = false);
    // A batch with a wrong outcome may still be on its way to a disk.
    pause(200..=200).await;
    let all_serve = || world.all_serve() && world.members().into_iter().all(|site| world.is_sound(site));
    world.until("all serve under load", 40, all_serve).await;
    *world.longest_gap.lock() = None;

    let nodes = || world.members().into_iter().filter_map(|site| world.node(site)).collect::<Vec<_>>();
    let store_of = |site| world.computer(site).disk.0.lock().image.store.clone();
    let is_quiet = || all_serve() && nodes().iter().all(|node| node.process.outbox.is_empty());
    world.until("the load has drained", 40, is_quiet).await;
    world.until("all serve at rest", 10, is_quiet).await;
    for node in nodes() {
        assert_eq!(node.propose().await, Ok(()), "a healed member cannot write");
    }
    for node in nodes() {
        assert!(node.read().await, "a healed member cannot read");
    }
    let store = store_of(world.members()[0]);
    assert!(world.members().into_iter().all(|site| store_of(site).digest == store.digest), "the replicas differ");
    let is_purged = || nodes().iter().all(|node| node.process.log.weight_of(0..u64::MAX) == 0);
    world.until("the logs are purged", 10, is_purged).await;
    let confirmed = world.oracle.lock().check_end(&store);
    Summary { confirmed, edition: store.edition, digest: store.digest }
}

fn run(seed: u64) -> Result<Summary, String> {
    fastrand::seed(seed);
    catch_unwind(|| simulated::run(simulate(seed))).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        format!("seed {seed}: {:.150}", text.unwrap_or_default())
    })
}

fn run_all(seeds: Range<u64>, threads: usize) {
    let (seeds, failures, confirmed) = (Mutex::new(seeds), Mutex::new(0), Mutex::new(0));
    let next = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    match run(seed) {
                        Ok(summary) => *confirmed.lock() += summary.confirmed,
                        Err(failure) => {
                            println!("{failure}");
                            *failures.lock() += 1;
                        }
                    }
                }
            });
        }
    });
    println!("{} proposals were confirmed", confirmed.into_inner());
    assert_eq!(failures.into_inner(), 0, "seeds failed");
}

/// A member enters the view between two ticks, with its count of leaderless ticks at the limit.
#[test]
fn a_member_that_enters_just_as_a_cut_heals_stays_in_the_view() {
    run_all(2_068_711..2_068_712, 1);
}

#[test]
fn a_repair_is_the_way_out_when_the_one_sound_member_is_behind_the_log() {
    run_all(1_000_010_057..1_000_010_058, 1);
}

#[test]
fn promises_hold_under_faults() {
    run_all(0..300, 2);
}

#[test]
fn promises_hold_under_faults_and_bad_pages() {
    run_all(WITH_BAD_PAGES..WITH_BAD_PAGES + 150, 2);
}

#[test]
fn promises_hold_between_distant_members() {
    run_all(WITH_DISTANCE..WITH_DISTANCE + 60, 2);
}

#[test]
fn promises_hold_while_replicas_lag() {
    run_all(WITH_BACKLOGS..WITH_BACKLOGS + 60, 2);
}

#[test]
fn promises_hold_while_programs_change() {
    let has_risen = |&seed: &u64| run(seed).unwrap().edition > 0;
    assert!((WITH_UPGRADES..).take(40).filter(has_risen).count() >= 5);
}

/// `SEEDS=FIRST..END`, and `THREADS`. A single seed prints its log.
#[test]
#[ignore = "runs as many seeds as it is asked to"]
fn chosen_seeds() {
    let seeds = std::env::var("SEEDS").expect("SEEDS=FIRST..END");
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|number| number.parse().unwrap());
    if first + 1 == end {
        print_log();
    }
    run_all(first..end, std::env::var("THREADS").map_or(2, |threads| threads.parse().unwrap()));
}

pub fn print_log() {
    let ours = Targets::new().with_target("splitmesh_group", tracing::Level::DEBUG);
    tracing_subscriber::registry().with(tracing_subscriber::fmt::layer().without_time()).with(ours).init();
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run(seed), run(seed));
    }
}

fn assert_caught(bug: Bug, symptoms: &[&str]) {
    assert_caught_from(0, bug, symptoms);
}

fn assert_caught_from(first_seed: u64, bug: Bug, symptoms: &[&str]) {
    plant(Some(bug));
    let mut failures = (first_seed..first_seed + 500).filter_map(|seed| run(seed).err());
    let is_caught = failures.any(|failure| symptoms.iter().any(|symptom| failure.contains(symptom)));
    plant(None);
    assert!(is_caught);
}

#[test]
fn a_vote_from_an_old_disk_is_caught() {
    assert_caught(Bug::VoteFromOldDisk, &["history forks", "is Refused(\"this member holds entries"]);
}

#[test]
fn confirming_what_no_majority_has_matched_is_caught() {
    assert_caught(Bug::ConfirmUnmatched, &["wrong outcome"]);
}

#[test]
fn showing_what_no_majority_has_matched_is_caught() {
    assert_caught(Bug::ShowUnmatched, &["a read shows a wrong outcome"]);
}

#[test]
fn a_deposed_member_that_carries_on_is_caught() {
    assert_caught(Bug::DeposedMemberCarriesOn, &["from a deposed process"]);
}

#[test]
fn an_edition_that_rises_early_is_caught() {
    assert_caught_from(WITH_UPGRADES, Bug::EditionRisesEarly, &["before all knew it"]);
}

#[test]
fn a_member_that_applies_a_later_edition_is_caught() {
    assert_caught_from(WITH_UPGRADES, Bug::LaterEditionApplied, &["of an unknown kind"]);
}
