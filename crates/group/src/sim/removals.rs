//! Removals of members that hold bodies, and what the status says of those.

use super::pause;
use super::scenarios::with_group;
use super::world::World;
use crate::replica::Holdings;
use futures_util::future::join;

fn report(world: &World, holdings: fn(u32) -> Holdings) {
    world.members().into_iter().for_each(|site| world.computer(site).disk.0.lock().holdings = Some(holdings));
}

fn is_member(world: &World, member: u16) -> bool {
    world.node(0).unwrap().process.applied().membership.addresses.contains_key(&member)
}

fn failures_to_spare(world: &World) -> u16 {
    world.node(0).unwrap().process.status.borrow().failures_to_spare
}

#[test]
fn a_living_member_that_is_away_while_it_is_removed_is_not_taken_for_dead() {
    with_group(3, 5, |world| async move {
        report(&world, |view| Holdings { needed: vec![2], ..Holdings::none(view) });
        world.computer(2).is_leaving = true;
        let meanwhile = async {
            pause(1000..=2000).await;
            world.kill(2);
            pause(30_000..=30_000).await;
            assert!(is_member(&world, 2));
            report(&world, Holdings::none);
        };
        join(world.operator().remove(2, false), meanwhile).await.0.unwrap();
    });
}

#[test]
fn a_removal_outlasts_a_moment_in_which_no_member_answers() {
    with_group(3, 5, |world| async move {
        world.computer(2).is_leaving = true;
        world.net.cuts.send_modify(|cuts| cuts.unpowered.extend(0..3));
        let meanwhile = async {
            pause(5000..=5000).await;
            world.net.cuts.send_modify(|cuts| cuts.unpowered.clear());
        };
        join(world.operator().remove(2, false), meanwhile).await.0.unwrap();
    });
}

#[test]
fn no_change_is_made_that_would_leave_too_few_members_with_room() {
    with_group(5, 2, |world| async move {
        world.operator().tolerate(1).await.unwrap();
        report(&world, |view| Holdings { full: vec![2, 3, 4], ..Holdings::none(view) });
        pause(3000..=3000).await;
        for outcome in [world.operator().tolerate(2).await, world.operator().remove(1, false).await] {
            assert!(outcome.unwrap_err().to_string().contains("mail would stop: free some disk"));
        }
    });
}

#[test]
fn a_dead_member_goes_with_a_last_copy_only_if_that_is_asked_for() {
    with_group(3, 5, |world| async move {
        report(&world, |view| Holdings { needed: vec![2], last_holders: vec![2], ..Holdings::none(view) });
        world.kill(2);
        let refusal = world.operator().remove(2, false).await.unwrap_err().to_string();
        assert!(refusal.contains("only good copy") && is_member(&world, 2), "{refusal}");
        world.operator().remove(2, true).await.unwrap();
    });
}

#[test]
fn a_member_that_was_taken_for_dead_and_has_returned_stays_until_it_is_copied() {
    with_group(3, 5, |world| async move {
        report(&world, |view| Holdings { needed: vec![2], last_holders: vec![2], ..Holdings::none(view) });
        world.kill(2);
        world.operator().remove(2, false).await.unwrap_err();
        world.start(2);
        world.until("it is back", 10, || world.all_serve()).await;
        report(&world, |view| Holdings { needed: vec![2], ..Holdings::none(view) });
        world.kill(2);
        pause(10_000..=10_000).await;
        assert!(is_member(&world, 2));
    });
}

#[test]
fn holdings_of_an_earlier_view_let_no_member_go_and_spare_no_failure() {
    with_group(4, 5, |world| async move {
        report(&world, |view| Holdings::none(view - 1));
        world.computer(3).is_leaving = true;
        let meanwhile = async {
            pause(5000..=5000).await;
            assert_eq!((is_member(&world, 3), failures_to_spare(&world)), (true, 0));
            report(&world, Holdings::none);
        };
        join(world.operator().remove(3, false), meanwhile).await.0.unwrap();
    });
}

#[test]
fn a_member_that_can_take_no_mail_is_no_spare() {
    with_group(3, 1, |world| async move {
        assert_eq!(failures_to_spare(&world), 1);
        report(&world, |view| Holdings { full: vec![2], ..Holdings::none(view) });
        world.until("none can fail", 2, || failures_to_spare(&world) == 0).await;
    });
}

#[test]
fn a_removal_waits_for_a_voter_that_is_only_restarting() {
    with_group(5, 5, |world| async move {
        let leader = world.leader().unwrap();
        let [dead, away] = [1, 2].map(|step| (leader + step) % 5);
        [dead, away].into_iter().for_each(|site| world.kill(site));
        // Two of the other four are no majority.
        let third = (leader + 3) % 5;
        world.net.cuts.send_modify(|cuts| cuts.paths.extend([(leader, third), (third, leader)]));
        world.start(away);
        let meanwhile = async {
            pause(4000..=4000).await;
            world.net.cuts.send_modify(|cuts| cuts.paths.clear());
        };
        join(world.operator().remove(dead as u16, false), meanwhile).await.0.unwrap();
    });
}
