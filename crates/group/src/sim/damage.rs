//! Replicas that find a bad page.

use super::net::Site;
use super::pause;
use super::scenarios::with_group;
use super::world::World;
use crate::status::Phase;

fn is_stopped_by_damage(world: &World, site: Site) -> bool {
    world.node(site).is_some_and(|node| node.process.status.borrow().phase == Phase::Damaged)
}

async fn all_recover(world: &World) {
    let is_over = || world.all_serve() && world.members().into_iter().all(|site| world.is_sound(site));
    world.until("all have sound replicas", 30, is_over).await;
    assert_eq!(world.node(0).unwrap().propose().await, Ok(()));
    world.oracle.lock().check_end(&world.computer(0).disk.0.lock().image.store);
}

#[test]
fn all_but_one_may_be_damaged_at_once_and_copy_that_one_within_the_incarnation() {
    for count in [2, 3, 6] {
        with_group(count, 15, |world| async move {
            let incarnation = || world.node(0).unwrap().process.applied().incarnation();
            let (before, sound) = (incarnation(), fastrand::choice(world.members()).unwrap());
            world.members().into_iter().filter(|&site| site != sound).for_each(|site| world.spoil_page(site));
            all_recover(&world).await;
            assert_eq!(incarnation(), before);
        });
    }
}

#[test]
fn a_damaged_member_copies_no_outcome_that_an_absent_voter_may_contest() {
    with_group(3, 10, |world| async move {
        let [damaged, sound, away] = [0, 1, 2].map(|site| (site + world.leader().unwrap()) % 3);
        world.kill(away);
        world.spoil_page(damaged);
        world.until("it has stopped", 10, || is_stopped_by_damage(&world, damaged)).await;
        pause(30_000..=30_000).await;
        assert!(is_stopped_by_damage(&world, damaged) && world.node(sound).unwrap().propose().await.is_err());
        world.start(away);
        all_recover(&world).await;
    });
}

/// As a bad page of an index is.
#[test]
fn damage_that_a_snapshot_leaves_behind_is_mended_with_no_other_member_to_copy() {
    with_group(3, 10, |world| async move {
        let meet_damage = |site| world.node(site).unwrap().toy.told.lock().has_met_damage = true;
        let times_replaced = |site| world.node(site).unwrap().process.status.borrow().times_outvoted;
        (0..3).for_each(meet_damage);
        world.until("all have been replaced", 30, || (0..3).all(|site| times_replaced(site) == 1)).await;
        all_recover(&world).await;
        world.kill(2);
        meet_damage(1);
        world
            .until("two go on", 60, || times_replaced(1) == 2 && *world.node(1).unwrap().process.is_own.borrow())
            .await;
        assert_eq!(world.node(1).unwrap().propose().await, Ok(()));
    });
}

#[test]
fn when_all_are_damaged_they_say_so_and_wait_for_a_repair_of_one() {
    with_group(3, 10, |world| async move {
        for site in 0..3 {
            world.spoil_page(site);
            world.node(site).unwrap().toy.told.lock().has_met_damage = true;
        }
        world.until("all have stopped", 10, || (0..3).all(|site| is_stopped_by_damage(&world, site))).await;
        pause(10_000..=10_000).await;
        let end = || world.node(0).unwrap().process.log.last();
        let before = end();
        pause(60_000..=60_000).await;
        assert_eq!(end(), before, "the log grows");
        let repaired = fastrand::usize(..3);
        world.kill(repaired);
        world.computer(repaired).disk.0.lock().image.has_bad_page = false;
        world.start(repaired);
        all_recover(&world).await;
    });
}
