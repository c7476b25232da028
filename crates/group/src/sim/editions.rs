//! Members whose programs differ.

use super::disk::Image;
use super::net::Site;
use super::scenarios::with_group;
use super::world::World;
use super::{chance, pause};
use crate::agreed::edition::Edition;
use crate::status::{Phase, TOO_OLD};
use crate::task::spawn;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// For a seed's run. All members but one are upgraded at once, and later programs run from their members' next starts.
pub async fn change_programs(world: Arc<World>) {
    world.upgrades.store(true, Ordering::Relaxed);
    for site in world.members().into_iter().skip(1) {
        install_and_serve(&world, site, 1).await;
    }
    spawn(draw_programs(world));
}

async fn draw_programs(world: Arc<World>) {
    while world.longest_gap.lock().is_some() {
        if let Some(site) = fastrand::choice(world.members()) {
            world.computer(site).knows = if chance(15) { 0 } else { fastrand::u16(1..=2) };
        }
        pause(0..=1000).await;
    }
}

fn edition_at(world: &World, site: Site) -> Edition {
    world.node(site).unwrap().process.applied().edition
}

async fn install(world: &Arc<World>, site: Site, knows: Edition) {
    world.stop(site).await;
    world.computer(site).knows = knows;
    world.start(site);
}

async fn install_and_serve(world: &Arc<World>, site: Site, knows: Edition) {
    install(world, site, knows).await;
    world.until("all serve", 40, || world.all_serve()).await;
}

async fn until_too_old(world: &World, site: Site) {
    let fate = || world.node(site).and_then(|node| node.process.fate.borrow().clone());
    world.until("it is refused", 5, || fate() == Some(Phase::Refused(TOO_OLD.into()))).await;
}

#[test]
fn members_upgrade_in_turn_with_no_stop_and_can_go_back_until_the_last_has() {
    for count in [3, 6] {
        with_group(count, 3, |world| async move {
            let (sites, incarnation) = (world.members(), || world.node(0).unwrap().process.applied().incarnation());
            let before = incarnation();
            install_and_serve(&world, 0, 1).await;
            install_and_serve(&world, 0, 0).await;
            for &site in sites.iter().rev() {
                assert!(sites.iter().all(|&site| edition_at(&world, site) == 0));
                install_and_serve(&world, site, 1).await;
            }
            assert!(sites.iter().all(|&site| edition_at(&world, site) == 1));
            assert_eq!(incarnation(), before);

            install(&world, 1, 0).await;
            until_too_old(&world, 1).await;
            assert_eq!(world.node(0).unwrap().propose().await, Ok(()));
            install_and_serve(&world, 1, 1).await;
        });
    }
}

#[test]
fn a_member_that_is_away_keeps_the_way_back_open() {
    with_group(5, 3, |world| async move {
        for site in 0..4 {
            install_and_serve(&world, site, 1).await;
        }
        world.stop(0).await;
        install(&world, 4, 1).await;
        world.until("the last serves", 10, || world.node(4).is_some_and(|node| *node.process.is_own.borrow())).await;
        install_and_serve(&world, 0, 0).await;
        assert_eq!(edition_at(&world, 4), 0);
    });
}

#[test]
fn an_earlier_program_on_an_empty_disk_copies_nothing() {
    with_group(3, 3, |world| async move {
        for site in 0..3 {
            install_and_serve(&world, site, 1).await;
        }
        world.swap_disk(2, |image| *image = Image::default());
        install(&world, 2, 0).await;
        until_too_old(&world, 2).await;
        pause(3000..=3000).await;
        assert_eq!(world.computer(2).disk.0.lock().image.store.len, 0);
    });
}
