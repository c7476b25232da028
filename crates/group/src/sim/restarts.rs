//! Starts while a voter is absent, and starts of voters that have all lost their disks.

use super::disk::Image;
use super::net::Site;
use super::scenarios::with_group;
use super::world::World;
use super::{chance, pause};
use crate::status::Phase;
use std::sync::Arc;

fn phase(world: &World, site: Site) -> Option<Phase> {
    Some(world.node(site)?.process.status.borrow().phase.clone())
}

fn in_any_order() -> [Site; 3] {
    let mut sites = [0, 1, 2];
    fastrand::shuffle(&mut sites);
    sites
}

fn cut_off(world: &World, site: Site) {
    let paths = (0..3).filter(|&other| other != site).flat_map(|other| [(site, other), (other, site)]);
    world.net.cuts.send_modify(|cuts| cuts.paths = paths.collect());
}

async fn writes(world: &World, site: Site) {
    world.until("it serves", 15, || phase(world, site) == Some(Phase::Serving)).await;
    pause(2000..=2000).await;
    assert_eq!(world.node(site).unwrap().propose().await, Ok(()));
}

/// The oracle fails the run if anything that was confirmed is lost.
async fn waits_until_it_returns(world: &Arc<World>, restarted: Site, absent: Site) {
    world.start(restarted);
    pause(10_000..=10_000).await;
    assert_eq!(phase(world, restarted), Some(Phase::Polling { waiting_for: vec![absent as u16] }));
    world.net.cuts.send_modify(|cuts| cuts.paths.clear());
    world.start(absent);
    world.until("all serve", 20, || world.all_serve()).await;
}

#[test]
fn two_of_three_restart_in_turn_without_the_third_until_one_loses_power() {
    with_group(3, 20, |world| async move {
        let [one, other, dead] = in_any_order();
        world.cut_power(dead);
        pause(2500..=2500).await;
        let incarnation = world.node(one).unwrap().process.applied().incarnation();
        for site in [one, other, one, one] {
            if chance(50) {
                world.stop(site).await
            } else {
                world.kill(site)
            }
            pause(0..=3000).await;
            world.start(site);
            writes(&world, site).await;
        }
        assert_eq!(world.node(one).unwrap().process.applied().incarnation(), incarnation);
        world.cut_power(one);
        waits_until_it_returns(&world, one, dead).await;
    });
}

#[test]
fn a_disk_that_goes_back_under_a_running_machine_is_not_trusted() {
    with_group(3, 10, |world| async move {
        let [aged, _, dead] = in_any_order();
        world.kill(dead);
        let old = world.computer(aged).disk.0.lock().image.clone();
        writes(&world, aged).await;
        world.kill(aged);
        world.computer(aged).disk.0.lock().image = old;
        assert!(world.computer(aged).disk.0.lock().memory.is_some());
        waits_until_it_returns(&world, aged, dead).await;
    });
}

#[test]
fn a_machine_that_goes_back_with_its_memory_is_not_trusted() {
    with_group(3, 10, |world| async move {
        let [aged, sponsor, third] = in_any_order();
        let disk = world.computer(aged).disk.clone();
        cut_off(&world, third);
        pause(4000..=4000).await;
        world.stop(aged).await;
        let image = disk.0.lock().image.clone();
        let memory = disk.0.lock().memory.clone();
        world.start(aged);
        writes(&world, aged).await;
        cut_off(&world, sponsor);
        pause(4000..=4000).await;
        writes(&world, third).await;
        world.kill(aged);
        disk.0.lock().image = image;
        disk.0.lock().memory = memory;
        cut_off(&world, third);
        waits_until_it_returns(&world, aged, third).await;
    });
}

#[test]
fn a_learner_leads_on_when_every_voter_has_lost_its_disk() {
    with_group(4, 20, |world| async move {
        let voters = world.node(0).unwrap().process.membership().all_voters();
        let (voters, learners): (Vec<Site>, Vec<Site>) = (0..4).partition(|&site| voters.contains(&(site as u16)));
        let old_or_empty =
            |&site: &Site| if chance(30) { world.computer(site).disk.0.lock().image.clone() } else { Image::default() };
        let images: Vec<_> = voters.iter().map(old_or_empty).collect();
        pause(2000..=2000).await;
        *world.longest_gap.lock() = None;
        pause(2000..=2000).await;
        let applied = world.node(learners[0]).unwrap().process.applied().applied;
        for (&site, old) in voters.iter().zip(images) {
            world.swap_disk(site, |image| *image = old);
        }
        voters.iter().for_each(|&site| world.start(site));
        let has_gone_on = || world.node(learners[0]).is_some_and(|node| node.process.applied().applied > applied);
        // A learner that holds more than its group would end the run, as would the loss of anything confirmed.
        world.until("all serve", 30, || world.all_serve() && has_gone_on()).await;
        assert!(world.node(voters[0]).unwrap().read().await);
    });
}

/// Gives the disks that these have replaced.
fn start_all_from(world: &Arc<World>, mut images: [Image; 4]) -> [Image; 4] {
    (0..4).for_each(|site| world.swap_disk(site, |image| std::mem::swap(image, &mut images[site])));
    (0..4).for_each(|site| world.start(site));
    images
}

async fn one_member_has_forked(world: Arc<World>, is_voter: bool) {
    world.oracle.lock().is_lossy = true;
    world.oracle.lock().has_lost_majority = true;
    let common = [0, 1, 2, 3].map(|site| world.computer(site).disk.0.lock().image.clone());
    let mut fork = common.clone();
    for _ in 0..2 {
        fork = start_all_from(&world, common.clone());
        world.until("all serve", 30, || world.all_serve()).await;
        pause(3000..=3000).await;
    }
    let membership = world.node(0).unwrap().process.membership();
    let forked = (0..4).find(|&site| membership.is_voter(site as u16) == is_voter).unwrap();
    fork[forked] = world.computer(forked).disk.0.lock().image.clone();
    start_all_from(&world, fork);
    // So that no operator empties and restarts it.
    world.computer(forked).is_member = false;
    world.until("it refuses", 30, || matches!(phase(&world, forked), Some(Phase::Refused(_)))).await;
    let serves = |site| phase(&world, site) == Some(Phase::Serving);
    world.until("the others serve", 30, || world.members().into_iter().all(serves)).await;
}

#[test]
fn a_forked_learner_answers_until_the_voters_can_start_without_it() {
    with_group(4, 20, |world| one_member_has_forked(world, false));
}

#[test]
fn a_forked_voter_answers_until_the_others_can_start_without_it() {
    with_group(4, 20, |world| one_member_has_forked(world, true));
}
