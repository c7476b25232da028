//! How long a barrier takes between distant members, and whose word it takes.

use super::pause;
use super::scenarios::{with_group, with_tuned_group};
use super::world::World;
use crate::task::simulated;
use crate::tuning::Tuning;
use futures_util::future::join_all;
use splitmesh_planted::{Bug, plant};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

#[test]
fn a_barrier_takes_one_round_trip_at_any_member_and_waits_for_no_earlier_one() {
    for count in [3, 6] {
        with_group(count, 2, |world| async move {
            (*world.net.distance.lock(), *world.net.delays.lock()) = (Duration::from_millis(10), (0, 0));
            pause(15_000..=15_000).await;
            *world.longest_gap.lock() = None;
            pause(1000..=1000).await;
            for node in world.members().into_iter().filter_map(|site| world.node(site)) {
                let time_after = async |millis| {
                    pause(millis..=millis).await;
                    let start = Instant::now();
                    assert!(node.read().await);
                    start.elapsed().as_millis()
                };
                assert_eq!(join_all([0, 7, 14].map(time_after)).await, [20; 3]);
            }
        });
    }
}

/// So that a member which applies nothing still serves.
fn patient() -> Tuning {
    Tuning { grace: 1000, ..Tuning::default() }
}

/// A voter is frozen, and made again on another machine. The reader, frozen too, still has a line to the first.
/// The leader lags, so only the new process and two others confirm a write.
async fn read_beside_a_twin(world: Arc<World>) {
    let leader = world.leader().unwrap();
    let [reader, twin, writer, other] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
    *world.longest_gap.lock() = None;
    pause(1000..=1000).await;
    let seat = world.computer(twin).seat.clone();
    let image = world.computer(twin).disk.0.lock().image.clone();
    let successor = world.buy(seat, image, true);
    let frozen = [reader, twin].map(|site| world.computer(site).owner.unwrap());
    frozen.into_iter().for_each(simulated::pause);
    let cut_off = [writer, other, successor].map(|site| [(site, reader), (site, twin)]).concat();
    let cut_off = cut_off.into_iter().chain([(leader, twin)]).flat_map(|(one, two)| [(one, two), (two, one)]);
    world.net.cuts.send_modify(|cuts| cuts.paths.extend(cut_off));
    world.net.cuts.send_modify(|cuts| _ = cuts.walls.insert((leader, reader)));
    world.computer(leader).disk.0.lock().entry_time = Duration::from_secs(600);
    world.computer(twin).is_member = false;
    world.start(successor);
    assert_eq!(world.node(writer).unwrap().propose().await, Ok(()));

    frozen.into_iter().for_each(simulated::resume);
    assert!(!world.node(reader).unwrap().read().await);
}

#[test]
fn a_barrier_takes_no_word_from_a_process_that_has_been_replaced() {
    with_tuned_group(&patient(), 5, 5, read_beside_a_twin);
}

#[test]
#[should_panic = "a barrier passed at"]
fn a_barrier_that_counts_a_twin_is_caught() {
    plant(Some(Bug::BarrierCountsTwin));
    with_tuned_group(&patient(), 5, 5, read_beside_a_twin);
}

/// The leader is frozen, and a learner gets its vote. The one voter that it then reaches has applied none of that.
async fn read_at_a_deposed_leader(world: Arc<World>) {
    let leader = world.leader().unwrap();
    let voters = world.node(leader).unwrap().process.membership().all_voters();
    let (followers, learners): (Vec<_>, Vec<_>) =
        (0..4).filter(|&site| site != leader).partition(|&site| voters.contains(&(site as u16)));
    *world.longest_gap.lock() = None;
    pause(1000..=1000).await;
    let (frozen, [next, laggard]) = (world.computer(leader).owner.unwrap(), [followers[0], followers[1]]);
    world.computer(laggard).disk.0.lock().entry_time = Duration::from_secs(600);
    assert_eq!(world.node(leader).unwrap().propose().await, Ok(()));
    pause(500..=500).await;
    simulated::pause(frozen);
    world.net.cuts.send_modify(|cuts| {
        cuts.paths.extend([next, learners[0]].into_iter().flat_map(|site| [(leader, site), (site, leader)]));
        cuts.walls.insert((laggard, leader));
    });
    world.until("another leads", 10, || world.leader() != Some(leader)).await;
    if world.leader() == Some(next) {
        assert_eq!(world.node(next).unwrap().propose().await, Ok(()));
        simulated::resume(frozen);
        assert!(!world.node(leader).unwrap().read().await);
    }
}

#[test]
fn a_barrier_takes_no_word_from_a_voter_that_follows_a_later_leader() {
    with_tuned_group(&patient(), 4, 10, read_at_a_deposed_leader);
}

#[test]
#[should_panic = "a barrier passed at"]
fn a_barrier_that_ignores_ballots_is_caught() {
    plant(Some(Bug::BarrierIgnoresBallot));
    with_tuned_group(&patient(), 4, 10, read_at_a_deposed_leader);
}
