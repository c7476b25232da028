//! Single situations, with what must come of each. Times are simulated.

use super::net::Site;
use super::oracle::Oracle;
use super::pause;
use super::world::World;
use crate::agreed::view::View;
use crate::error::ProposeError;
use crate::host::Traffic;
use crate::net::peers::Lane;
use crate::net::wire::Request;
use crate::status::Phase;
use crate::task::simulated;
use crate::tuning::Tuning;
use splitmesh_planted::{Bug, plant};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Runs `scenario` on a loaded group of `count`, for each of some seeds.
pub fn with_group<F: Future<Output = ()> + Send + 'static>(count: usize, seeds: u64, scenario: fn(Arc<World>) -> F) {
    with_tuned_group(&Tuning::default(), count, seeds, scenario);
}

pub fn with_tuned_group<F>(tuning: &Tuning, count: usize, seeds: u64, scenario: fn(Arc<World>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    for seed in 0..seeds {
        fastrand::seed(seed);
        let tuning = tuning.clone();
        simulated::run(async move {
            let world = World::grow(count, tuning, 1..=4, Oracle::default()).await;
            *world.longest_gap.lock() = Some(200);
            pause(1000..=2000).await;
            scenario(world).await;
        });
    }
}

fn view(world: &World, site: Site) -> View {
    world.node(site).unwrap().process.applied().view(false)
}

fn other_than(world: &World, site: Site) -> Site {
    fastrand::choice(world.members().into_iter().filter(|&other| other != site).collect::<Vec<_>>()).unwrap()
}

/// At the founder, which under load may lag behind what another has just confirmed.
async fn check_all_that_was_confirmed(world: &World) {
    *world.longest_gap.lock() = None;
    let is_drained = |site| world.node(site).unwrap().process.outbox.is_empty();
    world.until("the load has drained", 5, || world.members().into_iter().all(is_drained)).await;
    assert!(world.node(0).unwrap().read().await);
    world.oracle.lock().check_end(&world.computer(0).disk.0.lock().image.store);
}

async fn time_to_drop(world: &World, victim: Site, strike: fn(&World, Site)) -> Duration {
    let (start, witness) = (Instant::now(), other_than(world, victim));
    let before = view(world, witness);
    strike(world, victim);
    world.until("the dead member is dropped", 30, || view(world, witness).serving.len() < before.serving.len()).await;
    let after = view(world, witness);
    assert_eq!((after.number, after.incarnation), (before.number + 1, before.incarnation), "others were disturbed");
    start.elapsed()
}

#[test]
fn a_dead_member_is_out_of_the_view_within_two_seconds() {
    for count in [3, 6] {
        with_group(count, 30, |world| async move {
            let leader = world.leader().unwrap();
            let victim = if fastrand::u8(..3) == 0 { other_than(&world, leader) } else { leader };
            let time = time_to_drop(&world, victim, World::cut_power).await;
            println!("{time:?} to drop one of {}, leader: {}", world.members().len(), victim == leader);
            assert!(time < Duration::from_secs(2), "{time:?}");
        });
    }
}

#[test]
fn a_punctual_leader_outlasts_half_a_second_of_silence_and_is_replaced_within_one() {
    for count in [3, 6] {
        with_group(count, 3, |world| async move {
            let (leader, before) = (world.leader().unwrap(), view(&world, 0));
            let owner = world.computer(leader).owner.unwrap();
            pause(11_000..=12_000).await;
            simulated::pause(owner);
            pause(500..=500).await;
            simulated::resume(owner);
            pause(11_000..=12_000).await;
            assert_eq!((world.leader(), view(&world, 0)), (Some(leader), before));
            let time = time_to_drop(&world, leader, World::cut_power).await;
            assert!(time < Duration::from_millis(950), "{time:?}");
        });
    }
}

#[test]
fn slow_disks_cause_no_failover_and_still_allow_one() {
    with_group(3, 10, |world| async move {
        let (leader, before) = (world.leader().unwrap(), view(&world, 0));
        world.members().into_iter().for_each(|site| world.computer(site).disk.0.lock().sync_millis = 300..=900);
        pause(30_000..=30_000).await;
        assert_eq!((world.leader(), view(&world, 0)), (Some(leader), before));
        assert!(time_to_drop(&world, leader, World::cut_power).await < Duration::from_secs(15));
    });
}

#[test]
fn a_proposal_takes_one_sync_and_two_hops_and_one_more_from_a_follower() {
    with_group(3, 3, |world| async move {
        (*world.longest_gap.lock(), *world.net.delays.lock()) = (None, (0, 0));
        *world.net.distance.lock() = Duration::from_millis(10);
        world.members().into_iter().for_each(|site| world.computer(site).disk.0.lock().sync_millis = 3..=3);
        for site in world.members() {
            let mut times = Vec::new();
            for _ in 0..5 {
                pause(300..=500).await;
                let start = Instant::now();
                assert_eq!(world.node(site).unwrap().propose().await, Ok(()));
                times.push(start.elapsed().as_millis());
            }
            times.sort_unstable();
            assert_eq!(times[2], if world.leader() == Some(site) { 23 } else { 33 }, "{times:?}");
        }
    });
}

#[test]
fn a_learner_waits_no_longer_for_its_proposal_than_a_voter() {
    with_group(4, 3, |world| async move {
        (*world.longest_gap.lock(), *world.net.delays.lock()) = (None, (0, 0));
        *world.net.distance.lock() = Duration::from_millis(10);
        world.members().into_iter().for_each(|site| world.computer(site).disk.0.lock().sync_millis = 3..=3);
        let mut nodes = world.members().into_iter().filter_map(|site| world.node(site));
        let learner = nodes.find(|node| !node.process.membership().is_voter(node.process.me)).unwrap();
        let mut times = Vec::new();
        for _ in 0..5 {
            pause(300..=500).await;
            let start = Instant::now();
            assert_eq!(learner.propose().await, Ok(()));
            times.push(start.elapsed().as_millis());
        }
        times.sort_unstable();
        assert_eq!(times[2], 33, "{times:?}");
    });
}

#[test]
fn a_proposal_waits_for_no_earlier_round_between_distant_members() {
    for count in [3, 5] {
        with_group(count, 2, |world| async move {
            (*world.net.distance.lock(), *world.net.delays.lock()) = (Duration::from_millis(10), (0, 0));
            world.members().into_iter().for_each(|site| world.computer(site).disk.0.lock().sync_millis = 1..=1);
            pause(15_000..=15_000).await;
            *world.longest_gap.lock() = Some(10);
            let (follower, mut times) = (other_than(&world, world.leader().unwrap()), Vec::new());
            for _ in 0..15 {
                pause(20..=60).await;
                let start = Instant::now();
                assert_eq!(world.node(follower).unwrap().propose().await, Ok(()));
                times.push(start.elapsed().as_millis());
            }
            times.sort_unstable();
            println!("{} members: {times:?}", world.members().len());
            let hops = if world.members().len() == 3 { 3 } else { 4 };
            assert!(times[7] <= hops * 10 + 5, "{times:?}");
        });
    }
}

#[test]
fn stalls_cause_no_failover() {
    with_group(3, 10, |world| async move {
        let (leader, before) = (world.leader(), view(&world, 0));
        let owners: Vec<_> = world.members().into_iter().filter_map(|site| world.computer(site).owner).collect();
        for _ in 0..20 {
            // All of them for long, as when their host is suspended, or one of them briefly.
            let (stalled, millis) =
                if fastrand::bool() { (&owners[..], 5000) } else { (&owners[fastrand::usize(..3)..][..1], 500) };
            stalled.iter().copied().for_each(simulated::pause);
            pause(0..=millis).await;
            stalled.iter().copied().for_each(simulated::resume);
            pause(200..=600).await;
        }
        assert_eq!((world.leader(), view(&world, 0)), (leader, before));
    });
}

#[test]
fn a_rolling_restart_is_quick_and_keeps_the_incarnation() {
    with_group(3, 10, |world| async move {
        let before = view(&world, 0);
        for site in world.members() {
            let start = Instant::now();
            world.stop(site).await;
            assert_eq!(world.node(other_than(&world, site)).unwrap().propose().await, Ok(()));
            assert!(start.elapsed() < Duration::from_millis(200), "{:?}", start.elapsed());
            world.start(site);
            world.until("it is back", 2, || world.all_serve()).await;
        }
        assert_eq!(view(&world, 0).incarnation, before.incarnation);
    });
}

#[test]
fn with_one_of_five_dead_the_others_restart_in_turn_on_any_disk() {
    with_group(5, 10, |world| async move {
        let (before, dead) = (view(&world, 0), fastrand::usize(..5));
        world.cut_power(dead);
        for site in world.members().into_iter().filter(|&site| site != dead) {
            if fastrand::bool() {
                world.stop(site).await
            } else {
                world.swap_disk(site, |image| *image = Default::default())
            }
            world.start(site);
            world.until("it is back", 15, || world.node(site).is_some_and(|node| *node.process.is_own.borrow())).await;
            assert_eq!(world.node(site).unwrap().propose().await, Ok(()));
            assert_eq!(view(&world, site).incarnation, before.incarnation);
            world.oracle.lock().check_end(&world.computer(site).disk.0.lock().image.store);
        }
    });
}

#[test]
fn a_planned_stop_of_all_is_on_their_disks_whether_they_stop_together_or_in_turn() {
    for count in [1, 2, 3, 4, 6] {
        with_group(count, 30, |world| async move {
            let (before, longest_gap) = (view(&world, 0), *fastrand::choice(&[0, 5, 50, 3000]).unwrap());
            let stop = async |site| {
                pause(0..=longest_gap).await;
                world.stop(site).await;
            };
            futures_util::future::join_all(world.members().into_iter().map(stop)).await;
            world.members().into_iter().for_each(|site| world.start(site));
            world.until("all are back", 15, || world.all_serve()).await;
            assert!(world.oracle.lock().has_stopped(before.incarnation), "gaps of up to {longest_gap} ms");
            check_all_that_was_confirmed(&world).await;
        });
    }
}

#[test]
fn a_planned_stop_ends_no_incarnation_while_a_majority_runs_outside_the_view() {
    with_group(3, 10, |world| async move {
        let (before, stopping) = (view(&world, 0), other_than(&world, world.leader().unwrap()));
        let (leader, process) = (world.leader().unwrap(), world.node(world.leader().unwrap()).unwrap().process.clone());
        let third = 3 - leader - stopping;
        world.stop(third).await;
        world.start(third);
        while world.node(third).is_none() {
            pause(1..=1).await;
        }
        let copying = world.node(third).unwrap().process.clone();
        copying.damage.lock().is_being_replaced = true;
        pause(2000..=2000).await;
        assert_eq!(process.applied().sessions().count(), 2);
        world.stop(stopping).await;
        copying.damage.lock().is_being_replaced = false;
        world.until("two serve", 5, || process.applied().sessions().count() == 2).await;
        assert_eq!(view(&world, leader).incarnation, before.incarnation);
    });
}

#[test]
fn two_go_on_without_one_that_stopped_while_the_other_was_cut_off() {
    with_group(3, 10, |world| async move {
        let leader = world.leader().unwrap();
        let (process, cut_off) = (world.node(leader).unwrap().process.clone(), other_than(&world, leader));
        let serving = || process.applied().sessions().count();
        world.net.cuts.send_modify(|cuts| cuts.paths.extend((0..3).flat_map(|it| [(it, cut_off), (cut_off, it)])));
        world.until("it is out of the view", 5, || serving() == 2).await;
        world.stop(3 - leader - cut_off).await;
        world.net.cuts.send_modify(|cuts| cuts.paths.clear());
        pause(15_000..=15_000).await;
        assert_eq!(world.node(leader).unwrap().propose().await, Ok(()));
    });
}

#[test]
fn after_a_blackout_all_wait_for_the_last_and_return_as_a_new_incarnation() {
    with_group(3, 10, |world| async move {
        let before = view(&world, 0);
        (0..3).for_each(|site| world.cut_power(site));
        (0..2).for_each(|site| world.start(site));
        pause(10_000..=10_000).await;
        assert_eq!(world.node(0).unwrap().process.status.borrow().phase, Phase::Polling { waiting_for: vec![2] });
        world.start(2);
        world.until("all are back", 5, || world.all_serve()).await;
        assert_ne!(view(&world, 0).incarnation, before.incarnation);
    });
}

#[test]
fn a_member_that_is_cut_off_soon_stops_serving_and_refuses() {
    with_group(3, 10, |world| async move {
        let site = fastrand::usize(..3);
        let node = world.node(site).unwrap();
        world.net.cuts.send_modify(|cuts| cuts.paths.extend((0..3).map(|other| (other, site))));
        let (start, write) = (Instant::now(), node.propose());
        assert!(!node.read().await && write.await.is_err());
        world.until("it knows", 1, || node.toy.told.lock().stay.is_none()).await;
        assert!(start.elapsed() < Duration::from_secs(4));
        assert_eq!(node.process.status.borrow().phase, Phase::CutOff);
        assert_eq!(node.propose().await, Err(ProposeError::NotServing));
    });
}

#[test]
fn a_call_fails_soon_if_its_connection_alone_goes_silent_and_waits_while_its_answer_is_slow() {
    with_group(3, 10, |world| async move {
        let (before, process) = (view(&world, 0), world.node(0).unwrap().process.clone());
        let ask = |seconds| process.peers.call(1, Lane::Ask, &Request::Ask, vec![0; seconds].into());
        assert!(ask(10).await.is_some());
        let (call, start) = (ask(10), Instant::now());
        pause(0..=1000).await;
        world.hush(0, Traffic::Content);
        assert!(timeout(Duration::from_secs(20), call).await.expect("the call hangs").is_none());
        assert!(start.elapsed() < Duration::from_millis(3500), "{:?}", start.elapsed());
        pause(50..=50).await;
        assert!(ask(0).await.is_some());
        assert_eq!(view(&world, 0), before);
    });
}

/// Every replica forgets what it had not synced, and the log must bring it back.
async fn blackout_after_a_purge(world: Arc<World>) {
    let disks: Vec<_> = (0..3).map(|site| world.computer(site).disk.clone()).collect();
    let stores: Vec<_> = disks.iter().map(|disk| disk.0.lock().image.store.clone()).collect();
    disks.iter().for_each(|disk| disk.0.lock().never_syncs_store = true);
    pause(11_000..=11_000).await;
    for site in 0..3 {
        world.cut_power(site);
        disks[site].0.lock().image.store = stores[site].clone();
    }
    (0..3).for_each(|site| world.start(site));
    world.until("all are back", 10, || world.all_serve()).await;
    assert!(world.node(0).unwrap().read().await);
    world.oracle.lock().check_end(&disks[0].0.lock().image.store);
}

#[test]
fn the_log_keeps_what_no_replica_has_synced() {
    with_group(3, 3, blackout_after_a_purge);
    plant(Some(Bug::PurgeUnsynced));
    assert!(std::panic::catch_unwind(|| with_group(3, 3, blackout_after_a_purge)).is_err());
}

/// The run by which openraft warns against `allow_log_reversion`.
async fn wipe_one_of_the_three_that_have_an_entry(world: Arc<World>) {
    let [leader, keeper, wiped, lacking @ ..] = [0, 1, 2, 3, 4].map(|site| (site + world.leader().unwrap()) % 5);
    let cut = |near: &[Site], far: &[Site]| {
        let paths = near.iter().flat_map(|&near| far.iter().flat_map(move |&far| [(near, far), (far, near)]));
        world.net.cuts.send_modify(|cuts| cuts.paths.extend(paths));
    };
    *world.longest_gap.lock() = None;
    cut(&[leader, keeper], &lacking);
    assert_eq!(world.node(leader).unwrap().propose().await, Ok(()));
    world.swap_disk(wiped, |image| image.files.clear());
    world.start(wiped);
    while world.node(wiped).is_none_or(|node| node.process.raft().is_none()) {
        pause(1..=1).await;
    }
    cut(&[leader, keeper], &[wiped]);
    pause(10_000..=10_000).await;
    world.net.cuts.send_modify(|cuts| cuts.paths.clear());
    world.until("all are back", 30, || world.all_serve()).await;
    world.oracle.lock().check_end(&world.computer(wiped).disk.0.lock().image.store);
}

#[test]
fn a_voter_that_has_lost_its_log_elects_no_leader_that_lacks_a_confirmed_entry() {
    with_group(5, 10, wipe_one_of_the_three_that_have_an_entry);
    plant(Some(Bug::VoteFromOldDisk));
    assert!(std::panic::catch_unwind(|| with_group(5, 10, wipe_one_of_the_three_that_have_an_entry)).is_err());
}

#[test]
fn a_founder_whose_disk_dates_from_when_it_was_alone_rejoins_the_others() {
    with_group(1, 10, |world| async move {
        let (alone, seat) = {
            let computer = world.computer(0);
            (computer.disk.0.lock().image.clone(), computer.seat.clone())
        };
        for _ in 0..2 {
            let seat = world.operator().add(&world.new_address()).await.unwrap();
            world.start(world.buy(seat, Default::default(), true));
        }
        world.until("it has grown", 10, || world.all_serve()).await;
        let before = view(&world, 1);
        (1..3).for_each(|site| world.net.cuts.send_modify(|cuts| cuts.paths.extend([(0, site), (site, 0)])));
        world.swap_disk(0, |image| *image = alone.clone());
        world.start(0);
        pause(5000..=5000).await;
        assert_eq!(world.node(0).unwrap().process.status.borrow().phase, Phase::Polling { waiting_for: Vec::new() });
        world.net.cuts.send_modify(|cuts| cuts.paths.clear());
        world.until("it is back", 10, || world.all_serve()).await;

        // With its seat as old as its disk, only their calls tell it of the others.
        world.swap_disk(0, |image| *image = alone);
        world.computer(0).seat = seat;
        pause(0..=5000).await;
        world.start(0);
        pause(3000..=3000).await;
        world.until("it is back", 10, || world.all_serve()).await;
        assert_eq!(view(&world, 0).incarnation, before.incarnation);
    });
}

#[test]
fn a_founder_whose_whole_folder_dates_from_when_it_was_alone_waits_for_dials_that_hang() {
    with_group(1, 10, |world| async move {
        let alone = world.computer(0).disk.0.lock().image.clone();
        let seat = world.computer(0).seat.clone();
        for _ in 0..2 {
            let seat = world.operator().add(&world.new_address()).await.unwrap();
            world.start(world.buy(seat, Default::default(), true));
        }
        world.until("it has grown", 10, || world.all_serve()).await;
        let before = view(&world, 1);
        world.swap_disk(0, |image| *image = alone);
        world.computer(0).seat = seat;
        pause(3000..=5000).await;
        // A dial to a machine that was down goes unanswered until it is sent again.
        world.net.cuts.send_modify(|cuts| cuts.dials.extend([(1, 0), (2, 0)]));
        world.start(0);
        pause(2000..=2000).await;
        world.net.cuts.send_modify(|cuts| cuts.dials.clear());
        world.until("it is back", 10, || world.all_serve()).await;
        assert_eq!(view(&world, 0).incarnation, before.incarnation);
    });
}

#[test]
fn a_founder_whose_disk_dates_from_before_the_others_first_started_waits_for_them() {
    with_group(1, 10, |world| async move {
        let mut seats = Vec::new();
        for _ in 0..2 {
            seats.push(world.operator().add(&world.new_address()).await.unwrap());
        }
        let before_they_started = world.computer(0).disk.0.lock().image.clone();
        seats.into_iter().for_each(|seat| world.start(world.buy(seat, Default::default(), true)));
        world.until("it has grown", 10, || world.all_serve()).await;
        pause(1000..=2000).await;
        (0..3).for_each(|site| world.cut_power(site));
        world.swap_disk(0, |image| *image = before_they_started);
        world.start(0);
        pause(3000..=3000).await;
        assert_eq!(world.node(0).unwrap().process.status.borrow().phase, Phase::Polling { waiting_for: vec![1, 2] });
        (1..3).for_each(|site| world.start(site));
        world.until("all are back", 10, || world.all_serve()).await;
        check_all_that_was_confirmed(&world).await;
    });
}

#[test]
fn a_founder_that_serves_alone_on_an_old_folder_stops_when_the_others_call_and_leaves_them_their_mail() {
    with_group(1, 10, |world| async move {
        let alone = world.computer(0).disk.0.lock().image.clone();
        let seat = world.computer(0).seat.clone();
        for _ in 0..2 {
            let seat = world.operator().add(&world.new_address()).await.unwrap();
            world.start(world.buy(seat, Default::default(), true));
        }
        world.until("it has grown", 10, || world.all_serve()).await;
        pause(1000..=2000).await;
        *world.longest_gap.lock() = None;
        pause(1000..=2000).await;
        let confirmed = world.computer(1).disk.0.lock().image.store.positions.clone();
        // The history does fork, for as long as the founder is alone.
        world.oracle.lock().is_lossy = true;
        world.oracle.lock().has_lost_majority = true;
        (0..3).for_each(|site| world.cut_power(site));
        world.swap_disk(0, |image| *image = alone);
        world.computer(0).seat = seat;
        world.start(0);
        world.until("it serves alone", 10, || world.node(0).is_some_and(|it| *it.process.is_own.borrow())).await;
        // The test is its operator from here on.
        let founder = world.node(0).unwrap();
        (1..3).for_each(|site| world.start(site));
        world.computer(0).is_member = false;
        let is_refused =
            || matches!(&*founder.process.fate.borrow(), Some(Phase::Refused(why)) if why.contains("older"));
        world.until("it stops", 5, is_refused).await;
        world.swap_disk(0, |image| *image = Default::default());
        world.computer(0).is_member = true;
        world.start(0);
        world.until("all are back", 15, || world.all_serve()).await;
        assert!(!confirmed.is_empty() && world.computer(0).disk.0.lock().image.store.positions == confirmed);
    });
}

/// All disks go back, with the clock. The first then gets back its disk from the lost incarnation, which has a higher rank.
async fn return_from_a_lost_incarnation(world: &Arc<World>, restarts_all: bool) {
    let restart_all = async || {
        (0..3).for_each(|site| world.cut_power(site));
        (0..3).for_each(|site| world.start(site));
        world.until("all are back", 15, || world.all_serve()).await;
    };
    let image = |site| world.computer(site).disk.0.lock().image.clone();
    let early = [0, 1, 2].map(image);
    pause(60_000..=60_000).await;
    restart_all().await;
    let lost = image(0);
    world.oracle.lock().is_lossy = true;
    world.oracle.lock().has_lost_majority = true;
    (0..).zip(early).for_each(|(site, early)| world.swap_disk(site, |image| *image = early));
    *world.machine.clock_set_back.lock() = Duration::from_secs(60);
    restart_all().await;
    world.node(1).unwrap().propose().await.unwrap();
    pause(1000..=1000).await;
    let confirmed = image(1).store.positions;
    world.swap_disk(0, |image| *image = lost);
    world.start(0);
    if restarts_all {
        restart_all().await;
    }
    pause(5000..=5000).await;
    world.until("all are back", 15, || world.all_serve()).await;
    let positions = image(1).store.positions;
    assert!(confirmed.keys().all(|tag| positions.contains_key(tag)), "the old disk has won");
}

#[test]
fn a_disk_from_a_lost_incarnation_displaces_no_running_majority_whatever_the_clock_said() {
    with_group(3, 5, |world| async move { return_from_a_lost_incarnation(&world, false).await });
}

#[test]
fn a_disk_from_a_lost_incarnation_loses_when_all_start_together_whatever_the_clock_said() {
    with_group(3, 10, |world| async move { return_from_a_lost_incarnation(&world, true).await });
}

#[test]
fn a_killed_member_is_out_of_the_view_at_once() {
    for count in [3, 6] {
        with_group(count, 30, |world| async move {
            let leader = world.leader().unwrap();
            let victim = if fastrand::u8(..3) == 0 { other_than(&world, leader) } else { leader };
            let time = time_to_drop(&world, victim, World::kill).await;
            assert!(time < Duration::from_millis(200), "{time:?}");
        });
    }
}

#[test]
fn a_replica_that_differs_confirms_nothing_says_so_and_is_copied_afresh() {
    for count in [3, 6] {
        with_group(count, 10, |world| async move {
            let (site, before) = (fastrand::choice(world.members()).unwrap(), view(&world, 0));
            let node = world.node(site).unwrap();
            world.flip_bit(site);
            world.until("it is outvoted", 10, || node.process.status.borrow().times_outvoted == 1).await;
            let is_mended = || !node.toy.with_store(|store| store.is_corrupt());
            world.until("it is back", 10, || is_mended() && world.all_serve()).await;
            assert_eq!(node.propose().await, Ok(()));
            assert_eq!(view(&world, 0).incarnation, before.incarnation);
        });
    }
}

#[test]
fn two_replicas_that_differ_stop_and_keep_their_data_until_the_third_decides() {
    with_group(3, 10, |world| async move {
        let [wrong, right, away] = [0, 1, 2].map(|site| (site + world.leader().unwrap()) % 3);
        world.kill(away);
        world.flip_bit(wrong);
        let is_disputed = |site| world.node(site).unwrap().process.status.borrow().phase == Phase::Disputed;
        world.until("both have stopped", 10, || is_disputed(wrong) && is_disputed(right)).await;
        pause(20_000..=20_000).await;
        let is_corrupt = |site| world.computer(site).disk.0.lock().image.store.is_corrupt();
        assert!(is_disputed(wrong) && is_disputed(right) && is_corrupt(wrong) && !is_corrupt(right));
        world.start(away);
        world.until("all are back", 15, || world.all_serve() && !is_corrupt(wrong)).await;
    });
}

async fn differ_with_the_third_behind_the_log(world: Arc<World>, hides_damage: bool) {
    let wrong = fastrand::usize(..3);
    let behind = other_than(&world, wrong);
    world.swap_disk(behind, |image| *image = Default::default());
    world.computer(wrong).disk.0.lock().hides_damage = hides_damage;
    world.flip_bit(wrong);
    let is_disputed = || world.node(wrong).unwrap().process.status.borrow().phase == Phase::Disputed;
    world.until("it has stopped", 20, is_disputed).await;
    world.start(behind);
    world.until("the tie is broken", 30, || world.all_serve()).await;
    assert!((0..3).all(|site| !world.computer(site).disk.0.lock().image.store.is_corrupt()));
}

#[test]
fn a_damaged_replica_gives_way_to_an_intact_one_when_the_third_is_behind_the_log() {
    with_group(3, 20, |world| differ_with_the_third_behind_the_log(world, false));
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "stuck before the tie is broken")]
fn two_replicas_that_differ_and_both_pass_their_checks_go_on_when_the_third_is_behind_the_log() {
    with_group(3, 1, |world| differ_with_the_third_behind_the_log(world, true));
}

/// The leader's replica goes wrong while one follower is too far behind for the log, and the other applies slowly.
async fn copy_from_a_wrong_leader(world: Arc<World>) {
    let [leader, slow, behind] = [0, 1, 2].map(|site| (site + world.leader().unwrap()) % 3);
    world.swap_disk(behind, |image| *image = Default::default());
    world.computer(slow).disk.0.lock().entry_time = Duration::from_secs(4);
    pause(500..=500).await;
    world.flip_bit(leader);
    let has_gone_wrong = || world.computer(leader).disk.0.lock().image.store.wrong_since.is_some();
    world.until("the leader is wrong", 10, has_gone_wrong).await;
    world.start(behind);
    pause(3000..=3000).await;
    assert!(!world.computer(behind).disk.0.lock().image.store.is_corrupt(), "a wrong outcome is copied");
}

#[test]
fn a_replica_that_a_voter_may_yet_contest_is_not_copied() {
    with_group(3, 10, copy_from_a_wrong_leader);
    plant(Some(Bug::CopyUnmatched));
    assert!(std::panic::catch_unwind(|| with_group(3, 10, copy_from_a_wrong_leader)).is_err());
}

#[test]
fn learners_serve_and_take_the_places_of_lost_voters_one_after_another() {
    with_group(7, 3, |world| async move {
        let voters = |site| world.node(site).unwrap().process.membership().all_voters();
        assert_eq!(voters(0).len(), 5);
        world.operator().tolerate(1).await.unwrap();
        world.until("three vote", 5, || voters(0).len() == 3).await;
        let (before, mut alive) = (view(&world, 0), world.members());
        while alive.len() > 3 {
            let victim = usize::from(fastrand::choice(voters(alive[0])).unwrap());
            world.cut_power(victim);
            alive.retain(|&site| site != victim);
            let spares_one = |&site: &Site| {
                let status = world.node(site).unwrap().process.status.borrow().clone();
                status.failures_to_spare == 1 && status.view.serving.len() == alive.len()
            };
            world.until("one more can fail", 5, || alive.iter().all(spares_one)).await;
        }
        // No voter is away, so a restart waits for nobody.
        world.kill(alive[0]);
        world.start(alive[0]);
        world.until("it is back", 5, || world.node(alive[0]).is_some_and(|node| *node.process.is_own.borrow())).await;
        assert_eq!(view(&world, alive[0]).incarnation, before.incarnation);
    });
}

#[test]
fn a_member_catches_up_under_load_after_a_snapshot_that_outlasts_the_log_in_memory() {
    let tuning = Tuning { log_bytes: 2000, absence_bytes: 2000, batch_bytes: 1000, ..Tuning::default() };
    with_tuned_group(&tuning, 3, 1, |world| async move {
        *world.machine.snapshot_time.lock() = Duration::from_secs(50);
        world.swap_disk(2, |image| *image = Default::default());
        world.start(2);
        let (log, disk) = (world.node(0).unwrap().process.log.clone(), world.computer(0).disk.clone());
        let is_archiving = || disk.0.lock().image.files.keys().any(|name| name.ends_with(".archive"));
        pause(45_000..=45_000).await;
        assert!(is_archiving() && log.weight_of(0..u64::MAX) < 10_000);
        world.until("it serves after one snapshot", 20, || world.all_serve()).await;
        world.until("the archive is erased", 15, || !is_archiving()).await;
    });
}

#[test]
fn a_slow_replica_holds_up_nobody_says_that_it_lags_and_stays_in_the_view() {
    with_tuned_group(&Tuning { batch_bytes: 1000, ..Tuning::default() }, 3, 5, |world| async move {
        let (before, slow) = (view(&world, 0), fastrand::usize(..3));
        world.computer(slow).disk.0.lock().entry_time = Duration::from_millis(20);
        let node = world.node(other_than(&world, slow)).unwrap();
        for _ in 0..100 {
            let start = Instant::now();
            assert!(futures_util::future::join_all((0..8).map(|_| node.propose())).await.iter().all(Result::is_ok));
            assert!(start.elapsed() < Duration::from_millis(100), "{:?}", start.elapsed());
            pause(100..=100).await;
        }
        assert!(world.node(slow).unwrap().process.status.borrow().members[slow].is_strained);
        assert_eq!(view(&world, 0), before);
    });
}

#[test]
fn a_new_member_passes_over_an_id_that_a_lost_add_had_and_that_was_declared_dead() {
    with_group(3, 1, |world| async move {
        world.node(world.leader().unwrap()).unwrap().process.standing.lock().declared_dead.insert(3);
        assert_eq!(world.operator().add(&world.new_address()).await.unwrap().member, 4);
    });
}

#[test]
fn a_seventeenth_member_is_refused() {
    with_group(3, 1, |world| async move {
        for _ in 3..16 {
            world.operator().add(&world.new_address()).await.unwrap();
        }
        let refusal = world.operator().add(&world.new_address()).await.unwrap_err();
        assert!(refusal.to_string().contains("at most 16 members"), "{refusal}");
    });
}

#[test]
fn the_log_for_an_absent_member_is_kept_to_its_limit_and_that_member_then_takes_a_snapshot() {
    let tuning = Tuning { log_bytes: 2000, absence_bytes: 4000, batch_bytes: 1000, ..Tuning::default() };
    with_tuned_group(&tuning, 3, 1, |world| async move {
        let last = world.node(2).unwrap().process.log.last();
        world.kill(2);
        pause(20_000..=20_000).await;
        assert!((0..2).all(|site| world.node(site).unwrap().process.log.purged() > last));
        world.start(2);
        world.until("it is back", 10, || world.all_serve()).await;
    });
}

#[test]
fn a_leader_that_cannot_read_the_log_for_an_absent_member_goes_on_and_gives_it_a_snapshot() {
    let tuning = Tuning { log_bytes: 2000, batch_bytes: 1000, ..Tuning::default() };
    with_tuned_group(&tuning, 3, 10, |world| async move {
        let leader = world.leader().unwrap();
        let away = other_than(&world, leader);
        world.kill(away);
        pause(20_000..=20_000).await;
        let disk = world.computer(leader).disk.clone();
        let mut harmed = 0;
        for (_, file) in disk.0.lock().image.files.iter_mut().filter(|(name, _)| name.ends_with(".archive")) {
            file.bytes.iter_mut().for_each(|byte| *byte ^= 1);
            harmed += 1;
        }
        assert!(harmed > 0);
        pause(0..=if fastrand::bool() { 0 } else { 20_000 }).await;
        world.start(away);
        world.until("it is back", 15, || world.all_serve()).await;
        assert_eq!(world.leader(), Some(leader));
    });
}

#[test]
fn the_blocks_of_small_entries_do_not_pile_up_while_a_member_is_away() {
    with_tuned_group(&Tuning { log_entries: 20, ..Tuning::default() }, 3, 3, |world| async move {
        let leader = world.leader().unwrap();
        let away = other_than(&world, leader);
        world.kill(away);
        let log_bytes = || -> usize {
            let files = &world.computer(leader).disk.0.lock().image.files.clone();
            files.iter().filter(|(name, _)| name.ends_with(".log")).map(|(_, file)| file.bytes.len()).sum()
        };
        pause(10_000..=10_000).await;
        let early = log_bytes();
        pause(90_000..=90_000).await;
        assert!(log_bytes() < 4 * early, "{early} bytes grew to {}", log_bytes());
        world.start(away);
        world.until("it is back", 15, || world.all_serve()).await;
    });
}

/// Two followers can confirm an entry before their leader has heard from either.
#[test]
fn a_read_at_the_leader_waits_for_what_only_its_followers_know_to_be_committed() {
    with_group(3, 10, |world| async move {
        let (leader, follower) = (world.leader().unwrap(), other_than(&world, world.leader().unwrap()));
        (*world.longest_gap.lock(), *world.net.distance.lock()) = (None, Duration::from_millis(10));
        pause(1000..=1200).await;
        let write = world.node(follower).unwrap().propose();
        pause(15..=15).await;
        world.net.cuts.send_modify(|cuts| cuts.paths.extend((0..3).map(|other| (other, leader))));
        assert_eq!(write.await, Ok(()));
        world.computer(leader).disk.0.lock().entry_time = Duration::from_millis(100);
        let heal = async {
            pause(5..=5).await;
            world.net.cuts.send_modify(|cuts| cuts.paths.clear());
        };
        let node = world.node(leader).unwrap();
        assert!(tokio::join!(node.read(), heal).0);
    });
}

#[test]
fn time_that_only_followers_counted_enters_the_log_neither_by_their_pulses_nor_when_they_lead() {
    with_group(3, 5, |world| async move {
        let (leader, sleep) = (world.leader().unwrap(), Duration::from_secs(62 * 3600));
        let followers = Vec::from_iter(world.members().into_iter().filter(|site| *site != leader));
        let process = |site| world.node(site).unwrap().process.clone();
        followers.iter().for_each(|site| process(*site).advance_clock(process(*site).now() + sleep));
        pause(2000..=3000).await;
        world.cut_power(leader);
        let before = process(followers[0]).applied().now;
        pause(10_000..=10_000).await;
        let after = process(followers[0]).applied().now;
        assert!(before + Duration::from_secs(9) < after && after < sleep, "{before:?}, and then {after:?}");
    });
}

#[test]
fn a_stamp_that_has_waited_out_an_election_sets_no_clock_back() {
    with_group(3, 5, |world| async move {
        let process = world.node(world.leader().unwrap()).unwrap().process.clone();
        let stamp = process.now();
        pause(2000..=2000).await;
        process.set_clock(stamp);
        assert!(process.now() >= stamp + Duration::from_secs(2));
    });
}
