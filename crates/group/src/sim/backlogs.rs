//! What the members hear of how much each has left to apply, and what a read waits for meanwhile.

use super::net::Site;
use super::pause;
use super::scenarios::with_group;
use super::scenarios::with_tuned_group;
use super::world::World;
use crate::task::spawn;
use crate::tuning::Tuning;
use futures_util::FutureExt;
use splitmesh_planted::{Bug, plant};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

#[test]
fn all_hear_of_a_slow_replica_until_it_is_quick_or_gone() {
    with_group(4, 10, |world| async move {
        let slow = (world.leader().unwrap() + fastrand::usize(1..4)) % 4;
        let others = || world.members().into_iter().filter(|site| *site != slow);
        let heard_at = |site| world.node(site).unwrap().process.backlogs.lock().of(slow as u16);
        let all_hear = |least| others().all(|site| heard_at(site) >= least);
        let none_hears = || others().all(|site| heard_at(site).is_zero());
        let entry_time = Duration::from_millis(300);
        *world.longest_gap.lock() = None;
        pause(1000..=1000).await;
        for is_cut_off in [false, true] {
            world.computer(slow).disk.0.lock().entry_time = entry_time;
            for _ in 0..2 {
                assert_eq!(world.node(slow).unwrap().propose().await, Ok(()));
            }
            world.until("all hear of it", 2, || all_hear(entry_time / 2)).await;
            if is_cut_off {
                world.net.cuts.send_modify(|cuts| cuts.paths.extend(others().map(|other| (slow, other))));
                pause(2100..=2100).await;
            } else {
                world.computer(slow).disk.0.lock().entry_time = Duration::ZERO;
                assert_eq!(world.node(slow).unwrap().propose().await, Ok(()));
                assert_eq!(world.node(slow).unwrap().propose().await, Ok(()));
                pause(50..=50).await;
            }
            assert!(none_hears());
        }
    });
}

/// For a seed's run. Replicas fall behind by turns, and reads come so often that they fall between any two steps.
pub async fn lag_and_read(world: Arc<World>) {
    while world.longest_gap.lock().is_some() {
        for site in world.sites(|_| true) {
            let millis = *fastrand::choice(&[0, 0, 2, 10, 25]).unwrap();
            world.computer(site).disk.0.lock().entry_time = Duration::from_millis(millis);
        }
        for _ in 0..fastrand::u32(20..200) {
            if let Some(node) = fastrand::choice(world.members()).and_then(|site| world.node(site)) {
                spawn(async move { _ = node.read().await });
            }
            pause(1..=20).await;
        }
    }
    world.sites(|_| true).into_iter().for_each(|site| world.computer(site).disk.0.lock().entry_time = Duration::ZERO);
}

async fn reads_pass_a_long_queue(world: Arc<World>, sites: Vec<Site>) {
    *world.longest_gap.lock() = None;
    sites.iter().for_each(|&site| world.computer(site).disk.0.lock().entry_time = Duration::from_millis(5));
    for _ in 0..400 {
        spawn(world.node(sites[0]).unwrap().propose().map(drop));
        pause(1..=1).await;
    }
    for site in sites {
        let began = Instant::now();
        assert!(world.node(site).unwrap().read().await);
        assert!(began.elapsed() < Duration::from_millis(200), "{:?}, behind over a second of log", began.elapsed());
    }
}

#[test]
fn a_read_does_not_wait_for_a_queue_that_nobody_has_applied() {
    let tuning = Tuning { batch_bytes: 200, ..Tuning::default() };
    with_tuned_group(&tuning, 3, 10, |world| reads_pass_a_long_queue(world, vec![0, 1, 2]));
}

#[test]
fn a_dead_voter_makes_no_read_wait_for_that_queue() {
    with_tuned_group(&Tuning { batch_bytes: 200, ..Tuning::default() }, 3, 10, |world| async move {
        let leader = world.leader().unwrap();
        *world.longest_gap.lock() = None;
        world.kill((leader + 1) % 3);
        pause(3000..=3000).await;
        reads_pass_a_long_queue(world, vec![leader, (leader + 2) % 3]).await;
    });
}

/// Its followers confirm what it has yet to apply.
async fn reads_under_a_lagging_leader(world: Arc<World>) {
    let leader = world.leader().unwrap();
    *world.longest_gap.lock() = None;
    world.computer(leader).disk.0.lock().entry_time = Duration::from_millis(50);
    for _ in 0..20 {
        assert_eq!(world.node((leader + 1) % 3).unwrap().propose().await, Ok(()));
        assert!(world.node(fastrand::usize(..3)).unwrap().read().await);
    }
}

#[test]
fn a_read_sees_what_was_confirmed_ahead_of_the_leader() {
    with_group(3, 10, reads_under_a_lagging_leader);
}

#[test]
#[should_panic = "a barrier passed at"]
fn a_barrier_that_asks_no_majority_is_caught() {
    plant(Some(Bug::BarrierAsksNoMajority));
    with_group(3, 10, reads_under_a_lagging_leader);
}

/// Of the two followers that have confirmed an entry, one forgets it, and the leader cannot ask the other.
#[test]
fn a_barrier_takes_no_word_from_a_voter_on_an_old_disk() {
    with_group(3, 10, |world| async move {
        let leader = world.leader().unwrap();
        let (witness, forgetful) = ((leader + 1) % 3, (leader + 2) % 3);
        let hold_up = |site| world.computer(site).disk.0.lock().entry_time = Duration::from_secs(2);
        *world.longest_gap.lock() = None;
        pause(1000..=1000).await;
        let old = world.computer(forgetful).disk.0.lock().image.clone();
        hold_up(leader);
        assert_eq!(world.node(witness).unwrap().propose().await, Ok(()));
        world.swap_disk(forgetful, |image| *image = old);
        hold_up(forgetful);
        world.start(forgetful);
        pause(500..=1000).await;
        world.net.cuts.send_modify(|cuts| cuts.paths.extend([(leader, witness), (witness, leader)]));
        // It may fail. If it passes, it is held against all that was confirmed.
        world.node(leader).unwrap().read().await;
    });
}
