//! Deadlines go by the relays' clocks.

use crate::support::*;
use splitmesh_lab::sim::Sim;
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::store::{Deadline, Progress, Reason};

const YEAR_MS: i64 = 365 * 24 * 3_600_000;

/// Leaves the sender stopped, with one message that could not leave.
fn accept_and_stop(sim: &mut Sim, deadline_s: u64) -> usize {
    act(sim, [Action::Stop(office(RECIPIENT))]);
    sim.run_for(seconds(10));
    let row = sim.send_within(SENDER, RECIPIENT, 1_000, seconds(deadline_s));
    sim.run_for(seconds(1));
    act(sim, [Action::Stop(office(SENDER)), Action::Start(office(RECIPIENT))]);
    row
}

#[test]
fn time_switched_off_counts() {
    let mut sim = network(2);
    let row = accept_and_stop(&mut sim, 20);
    sim.run_for(seconds(35));
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Deadline, maybe_delivered: false }));
    assert_no_breach(&mut sim);
}

#[test]
fn so_it_does_after_a_crash_for_mail_that_a_resting_office_could_not_send() {
    let mut sim = network(2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    // First mail leaves unasked, which ends the rest.
    sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(minutes(10));
    let row = sim.send_within(SENDER, RECIPIENT, 1_000, minutes(30 * 24 * 60));
    sim.run_for(seconds(2));
    act(&mut sim, [Action::Kill(office(SENDER))]);
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), YEAR_MS));
    act(&mut sim, [RECIPIENT, SENDER].map(|which| Action::Start(office(which))));
    assert!(sim.settle(minutes(1)));
    assert!(matches!(sim.progress(row), Some(Progress::Failed { reason: Reason::Deadline, .. })));
    assert!(!rows_read(&sim).contains(&row));
}

#[test]
fn a_resting_office_dates_all_its_mail_within_half_a_minute() {
    for (count, gap_s) in [(1, 0), (2, 3), (12, 3), (20, 3), (30, 3), (9, 11)] {
        let mut sim = network(2);
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        sim.send(SENDER, RECIPIENT, 1_000);
        sim.run_for(minutes(10));
        let mut sent = Vec::new();
        for second in 0..count * gap_s + 30 {
            if sent.len() < count as usize && second == sent.len() as u64 * gap_s {
                sent.push((second, sim.send_within(SENDER, RECIPIENT, 1_000, minutes(30 * 24 * 60))));
            }
            sim.run_for(seconds(1));
            for message in sim.unsettled(SENDER).filter(|it| matches!(it.deadline, Deadline::Running(_))) {
                let (at, _) = sent.iter().find(|(_, row)| sim.id(*row) == Some(message.id)).unwrap();
                assert!(second < at + 25, "of {count} messages, that of second {at} has no date");
            }
        }
    }
}

#[test]
fn a_wrong_clock_at_the_office_and_at_six_relays_expires_nothing() {
    for ms in [YEAR_MS, -YEAR_MS] {
        let mut sim = network(2);
        let set_clocks = |sim: &mut Sim, ms| {
            (0..6).map(Node::Relay).chain([Node::Office(SENDER)]).for_each(|node| sim.skew_clock(node, ms));
        };
        set_clocks(&mut sim, -ms);
        accept_and_stop(&mut sim, 300);
        set_clocks(&mut sim, ms);
        sim.run_for(seconds(35));
        act(&mut sim, [Action::Start(office(SENDER))]);
        assert_all_delivered(&mut sim, minutes(1));
    }
}

#[test]
fn an_office_that_reaches_no_relay_counts_its_running_time() {
    let mut sim = network(2);
    act(&mut sim, [Action::Cut(office(SENDER))]);
    restart(&mut sim, SENDER);
    let row = sim.send_within(SENDER, RECIPIENT, 1_000, minutes(5));
    sim.run_for(minutes(4));
    assert_eq!(sim.progress(row), Some(Progress::Pending));
    sim.run_for(minutes(2));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Deadline, maybe_delivered: false }));
}

#[test]
fn a_keyed_message_past_its_deadline_is_overdue_until_its_recipient_answers() {
    let mut sim = network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Cut(office(RECIPIENT))]);
    let row = sim.send_within(SENDER, RECIPIENT, 1_000, seconds(5));
    sim.run_for(minutes(20));
    assert_eq!(sim.progress(row), Some(Progress::Overdue(Reason::Deadline)));

    act(&mut sim, [Action::Heal(office(RECIPIENT))]);
    assert!(sim.settle(minutes(2)));
    assert_eq!(sim.progress(row) == Some(Progress::Collected), rows_read(&sim).contains(&row));
    assert_no_breach(&mut sim);
}

#[test]
fn a_step_in_network_time_expires_old_mail_and_none_that_was_dated_by_the_time_before() {
    let mut sim = network(2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let old = sim.send_within(SENDER, RECIPIENT, 1_000, minutes(60));
    sim.run_for(minutes(5));
    act(&mut sim, [Action::Cut(office(SENDER))]);
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), 8 * 24 * 3_600_000));
    let new = sim.send_within(SENDER, RECIPIENT, 1_000, minutes(60));
    sim.run_for(minutes(10));
    act(&mut sim, [Action::Heal(office(SENDER))]);
    sim.run_for(minutes(10));
    assert!(sim.progress(old) != Some(Progress::Pending) && sim.progress(new) == Some(Progress::Pending));
    sim.run_for(minutes(45));
    assert_ne!(sim.progress(new), Some(Progress::Pending));
}
