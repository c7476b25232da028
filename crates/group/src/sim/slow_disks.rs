//! Members whose syncs take 200 ms.

use super::net::Site;
use super::scenarios::with_group;
use super::world::World;
use super::{chance, pause};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

fn slow_down(world: &World, site: Site) {
    world.computer(site).disk.0.lock().sync_millis = 200..=200;
}

fn all_name(world: &World, slow: &[Site]) -> bool {
    let named_by = |site| world.node(site).unwrap().process.applied().view(false).slow;
    world.members().into_iter().all(|site| named_by(site).into_iter().map(Site::from).eq(slow.iter().copied()))
}

async fn slow_leader(world: Arc<World>) {
    let slow = world.leader().unwrap();
    slow_down(&world, slow);
    world
        .until("it is named, and another leads", 5, || all_name(&world, &[slow]) && world.leader() != Some(slow))
        .await;
    pause(3000..=3000).await;
    assert_eq!(world.node(slow).unwrap().process.membership().is_voter(slow as u16), world.members().len() == 3);
    for site in world.members() {
        let began = Instant::now();
        for _ in 0..20 {
            assert_eq!(world.node(site).unwrap().propose().await, Ok(()));
        }
        assert!(
            began.elapsed() < 20 * Duration::from_millis(50),
            "{:?} at {site}, and {slow} is slow",
            began.elapsed()
        );
    }
    if chance(50) {
        *world.longest_gap.lock() = None;
        pause(1000..=1000).await;
    }
    world.computer(slow).disk.0.lock().sync_millis = world.sync_millis.clone();
    world.until("it has recovered", 15, || all_name(&world, &[])).await;
}

#[test]
fn a_slow_leader_gives_way_and_holds_up_no_proposal() {
    with_group(3, 10, slow_leader);
    with_group(4, 10, slow_leader);
}

#[test]
fn none_is_named_when_all_are_slow() {
    with_group(3, 5, |world| async move {
        world.members().into_iter().for_each(|site| slow_down(&world, site));
        pause(10_000..=10_000).await;
        assert!(all_name(&world, &[]));
    });
}
