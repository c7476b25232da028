//! Groups whose members stand in zones, and lose one.

use super::disk::Image;
use super::net::Site;
use super::scenarios::with_group;
use super::world::World;
use super::{chance, pause};
use crate::status::{Phase, Status};
use std::sync::Arc;

fn status(world: &World, site: Site) -> Status {
    world.node(site).map(|node| node.process.status.borrow().clone()).unwrap_or_default()
}

fn all_say(world: &World, test: impl Fn(Status) -> bool) -> bool {
    world.members().into_iter().all(|site| test(status(world, site)))
}

/// Each letter is one member's zone.
async fn set_zones(world: &World, zones: &str) {
    for (member, zone) in (0..).zip(zones.chars()) {
        assert!(all_say(world, |status| !status.mail_outlives_zone), "one has no zone");
        world.operator().zone(member, &zone.to_string()).await.unwrap();
    }
}

fn any_zone(zones: &str) -> (Vec<Site>, Vec<Site>) {
    let zone = fastrand::choice(zones.bytes()).unwrap();
    (0..zones.len()).partition(|&site| zones.as_bytes()[site] == zone)
}

/// The oracle fails the run if anything that was confirmed is lost.
async fn bring_back(world: &Arc<World>, lost: &[Site], incarnation: u64) {
    pause(0..=4000).await;
    lost.iter().for_each(|&site| world.start(site));
    world.until("all serve", 30, || world.all_serve()).await;
    assert!(all_say(world, |status| status.view.incarnation == incarnation));
    assert!(world.node(lost[0]).unwrap().read().await);
}

async fn lose_zones_in_turn(world: Arc<World>, zones: &str) {
    let old: Vec<Image> = (0..zones.len()).map(|site| world.computer(site).disk.0.lock().image.clone()).collect();
    if chance(50) {
        world.operator().tolerate(1).await.unwrap();
    }
    set_zones(&world, zones).await;
    let incarnation = status(&world, 0).view.incarnation;
    for _ in 0..3 {
        let (lost, left) = any_zone(zones);
        world.until("a zone can be lost", 10, || status(&world, left[0]).zone_can_be_lost).await;
        for &site in &lost {
            world.swap_disk(site, |image| *image = if chance(50) { old[site].clone() } else { Image::default() });
        }
        let serves = |&site: &Site| {
            let status = status(&world, site);
            status.phase == Phase::Serving && status.view.serving.len() == left.len()
        };
        world.until("the others go on", 5, || left.iter().all(serves)).await;
        assert!(!status(&world, left[0]).zone_can_be_lost);
        assert_eq!(world.node(left[0]).unwrap().propose().await, Ok(()));
        bring_back(&world, &lost, incarnation).await;
    }
}

#[test]
fn three_zones_go_on_without_any_one_from_the_moment_that_they_say_so() {
    with_group(6, 12, |world| lose_zones_in_turn(world, "aabbcc"));
    with_group(5, 4, |world| lose_zones_in_turn(world, "aaabc"));
    with_group(7, 4, |world| lose_zones_in_turn(world, "aaaabbc"));
}

#[test]
fn two_zones_stop_without_either_and_lose_nothing() {
    with_group(4, 12, |world| async move {
        set_zones(&world, "aabb").await;
        let (lost, left) = any_zone("aabb");
        world.until("mail outlives a zone", 10, || status(&world, left[0]).mail_outlives_zone).await;
        assert!(all_say(&world, |status| !status.zone_can_be_lost));
        // The line between them fails first, so the zone that is to be lost has time to go on alone.
        let paths = lost.iter().flat_map(|&one| left.iter().flat_map(move |&other| [(one, other), (other, one)]));
        world.net.cuts.send_modify(|cuts| cuts.paths.extend(paths));
        pause(0..=4000).await;
        lost.iter().for_each(|&site| world.swap_disk(site, |image| *image = Image::default()));
        world.net.cuts.send_modify(|cuts| cuts.paths.clear());
        bring_back(&world, &lost, status(&world, left[0]).view.incarnation).await;
    });
}

#[test]
fn a_zone_that_is_away_keeps_the_votes_to_outlive_another() {
    with_group(6, 6, |world| async move {
        world.operator().tolerate(1).await.unwrap();
        set_zones(&world, "aabbcc").await;
        world.until("a zone can be lost", 10, || world.all_serve() && status(&world, 4).zone_can_be_lost).await;
        let paths = [0, 1].into_iter().flat_map(|one| (2..6).flat_map(move |other| [(one, other), (other, one)]));
        world.net.cuts.send_modify(|cuts| cuts.paths.extend(paths));
        pause(8000..=8000).await;
        [2, 3].into_iter().for_each(|site| world.swap_disk(site, |image| *image = Image::default()));
        world.net.cuts.send_modify(|cuts| cuts.paths.clear());
        world.until("the zone that was away serves", 15, || status(&world, 0).phase == Phase::Serving).await;
        bring_back(&world, &[2, 3], status(&world, 4).view.incarnation).await;
    });
}
