//! An office of several members, on an ideal log.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_planted::{Bug, plant};
use splitmesh_protocol::store::Progress;
use std::time::Duration;

fn with_members(offices: &[usize], count: u16) -> Sim {
    let mut sim = network(2);
    offices.iter().for_each(|&office| sim.found_members(office, count, Duration::ZERO));
    sim.run_for(seconds(5));
    sim
}

#[test]
fn mail_flows_both_ways_while_each_member_dies_in_turn() {
    let mut sim = with_members(&[RECIPIENT], 3);
    for seat in sim.seats() {
        introduce(&mut sim);
        sim.kill_member(seat, true);
        let rows = [sim.send(SENDER, RECIPIENT, 50_000), sim.send(RECIPIENT, SENDER, 50_000)];
        sim.run_for(seconds(1));
        sim.drop_from_view(seat);
        rows.into_iter().for_each(|row| assert_read_within(&mut sim, row, seconds(3)));
        sim.restart_member(seat);
        sim.run_for(seconds(5));
    }
    assert!(sim.settle(minutes(1)) && sim.breaches().is_empty());
}

#[test]
fn a_member_that_hears_of_its_log_late_expires_nothing_early() {
    let mut sim = with_members(&[SENDER], 1);
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    sim.pause_member((SENDER, 0), true);
    let row = sim.send_within(SENDER, RECIPIENT, 100, seconds(90));
    sim.readmit((SENDER, 0));
    sim.run_for(seconds(60));
    sim.pause_member((SENDER, 0), false);
    sim.run_for(seconds(25));
    assert_eq!(sim.progress(row), Some(Progress::Pending));
    sim.run_for(seconds(10));
    assert_ne!(sim.progress(row), Some(Progress::Pending));
    assert!(sim.breaches().is_empty());
}

#[test]
fn a_member_that_starts_as_network_time_steps_expires_old_mail_and_no_new() {
    let mut sim = with_members(&[SENDER], 3);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let old = sim.send_within(SENDER, RECIPIENT, 100, minutes(60));
    sim.run_for(minutes(5));
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), 8 * 24 * 3_600_000));
    let new = sim.send_within(SENDER, RECIPIENT, 100, minutes(60));
    sim.run_for(ms(100));
    sim.drop_from_view((SENDER, 2));
    sim.restart_member((SENDER, 2));
    sim.run_for(minutes(10));
    assert!(sim.progress(old) != Some(Progress::Pending) && sim.progress(new) == Some(Progress::Pending));
}

#[test]
fn a_member_that_has_yet_to_hear_of_a_step_in_network_time_does_not_set_the_clock_back() {
    let (mut sim, step_ms) = (with_members(&[SENDER], 3), 24 * 3_600_000);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.run_for(minutes(5));
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), step_ms));
    // The new process hears of it first.
    sim.drop_from_view((SENDER, 2));
    sim.restart_member((SENDER, 2));
    for tick in 1..60 {
        sim.send(SENDER, RECIPIENT, 100);
        sim.run_for(ms(250));
        if tick % 12 == 0 {
            sim.declare_unready((SENDER, 2));
        }
    }
    let mut dates: Vec<_> = sim.unsettled(SENDER).map(|message| (message.order, message.sent_at_ms)).collect();
    dates.sort_unstable();
    assert!(dates.last().unwrap().1 > dates[0].1 + step_ms as u64 && dates.is_sorted_by_key(|(_, at)| at), "{dates:?}");
}

#[test]
fn a_deposed_member_that_still_answers_is_not_taken_for_a_rollback() {
    for deposed in 0..2 {
        let mut sim = with_members(&[SENDER, RECIPIENT], 2);
        let (deposed, successor) = ((RECIPIENT, deposed), (RECIPIENT, 1 - deposed));
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
        sim.cut_member_from_log(deposed, true);
        sim.drop_from_view(deposed);
        let row = sim.send(SENDER, RECIPIENT, 100);
        assert_read_within(&mut sim, row, seconds(5));
        sim.run_for(seconds(1));
        sim.kill_member(successor, false);
        for member in 0..2 {
            sim.declare_unready((SENDER, member));
            sim.run_for(seconds(10));
        }
        assert_eq!(["inbox_rolled_back", "recipient_rolled_back"].map(|warning| count_of(&sim, warning)), [0; 2]);
    }
}

#[test]
fn what_an_owner_did_before_it_heard_that_its_conversation_had_moved_takes_no_effect() {
    let mut sim = with_members(&[RECIPIENT], 2);
    for seat in sim.seats() {
        introduce(&mut sim);
        sim.cut_member_from_log(seat, true);
        let row = sim.send(SENDER, RECIPIENT, 100);
        sim.run_for(seconds(1));
        sim.declare_unready(seat);
        assert_read_within(&mut sim, row, seconds(10));
        sim.cut_member_from_log(seat, false);
        sim.run_for(seconds(5));
    }
    assert!(sim.breaches().is_empty(), "{:?}", sim.breaches());
    assert!(count_of(&sim, "command for a conversation that has moved") > 0);
}

#[test]
#[should_panic(expected = "delivered twice to one disk")]
fn a_deposed_owner_that_carries_on_is_caught() {
    plant(Some(Bug::DeposedOwnerCarriesOn));
    what_an_owner_did_before_it_heard_that_its_conversation_had_moved_takes_no_effect();
}

#[test]
fn a_deposed_member_that_hears_of_later_mail_does_not_take_its_own_store_for_rolled_back() {
    for deposed in 0..2 {
        let mut sim = with_members(&[SENDER, RECIPIENT], 2);
        let (deposed, successor) = ((SENDER, deposed), (SENDER, 1 - deposed));
        introduce(&mut sim);
        // It hears of the mail, and keys only the first of it before it is cut off.
        sim.pause_member(deposed, true);
        let send_on = |channel: usize| {
            sim.send_as(SENDER, RECIPIENT, 200_000, Mail { channel: Some(channel % 2), ..Mail::default() })
        };
        let rows: Vec<usize> = (0..8).map(send_on).collect();
        sim.run_for(ms(100));
        sim.drop_from_view(deposed);
        sim.pause_member(deposed, false);
        sim.cut_member_from_log(deposed, true);
        rows.into_iter().for_each(|row| assert_read_within(&mut sim, row, seconds(10)));
        sim.kill_member(successor, false);
        for member in 0..2 {
            sim.declare_unready((RECIPIENT, member));
            sim.run_for(seconds(30));
        }
        assert_eq!(count_of(&sim, "outbox_rolled_back"), 0);
    }
}
