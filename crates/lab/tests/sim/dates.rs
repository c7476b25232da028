//! A date is called an estimate if its sender may have been paused, and otherwise not, however long the mail waits.
//! A recipient that was paused catches up before it stores mail.
//! To an office, a step of all relays' clocks is the same as a pause of all its own.

use crate::mailboxes::{await_held, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Reader, Sim};
use splitmesh_lab::workload::{Action, Node, Target};
use splitmesh_protocol::wire::Frame;
use std::time::Duration;

fn pause_offices(sim: &mut Sim) {
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), 3_600_000));
}

fn pair(members: Option<u16>) -> Sim {
    let mut sim = network(2);
    members.into_iter().for_each(|count| sim.found_members(SENDER, count, seconds(0)));
    sim.run_for(seconds(5));
    introduce(&mut sim);
    sim.run_for(minutes(1));
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    sim
}

fn send_and_wait(sim: &mut Sim) -> usize {
    let row = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(minutes(5));
    row
}

fn send_around_a_pause(sim: &mut Sim) -> [usize; 3] {
    let before = send_and_wait(sim);
    pause_offices(sim);
    [before, send_and_wait(sim), send_and_wait(sim)]
}

fn estimates<const N: usize>(sim: &mut Sim, rows: [usize; N]) -> [bool; N] {
    assert!(sim.run_until(minutes(10), |sim| rows.iter().all(|row| sim.is_date_in_doubt(*row).is_some())));
    rows.map(|row| sim.is_date_in_doubt(row).unwrap())
}

#[test]
fn of_mail_that_waits_only_that_from_just_after_a_pause_is_an_estimate() {
    for (members, restarts) in [(None, false), (None, true), (Some(3), false)] {
        let mut sim = pair(members);
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        let rows = send_around_a_pause(&mut sim);
        if restarts {
            restart(&mut sim, SENDER);
        }
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        assert_eq!(estimates(&mut sim, rows), [false, true, false], "{members:?}, {restarts}");
    }
}

#[test]
fn so_it_is_by_mailbox() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let rows = send_around_a_pause(&mut sim);
    await_held(&mut sim, &rows);
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(estimates(&mut sim, rows), [false, true, false]);
}

#[test]
fn an_early_date_is_an_estimate_though_its_sender_never_learns_of_the_pause() {
    for crashes in [false, true] {
        let mut sim = pair(None);
        pause_offices(&mut sim);
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        let row = sim.send(SENDER, RECIPIENT, 100);
        sim.run_for(ms(100));
        if crashes {
            restart(&mut sim, SENDER);
        }
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        assert_eq!(estimates(&mut sim, [row]), [true]);
    }
}

#[test]
fn mail_that_was_accepted_during_a_cut_is_no_estimate() {
    for members in [None, Some(3)] {
        let mut sim = pair(members);
        act(&mut sim, [Action::Cut(office(SENDER))]);
        let rows = [(); 3].map(|()| send_and_wait(&mut sim));
        act(&mut sim, [Action::Heal(office(SENDER))]);
        assert_eq!(estimates(&mut sim, rows), [false; 3], "{members:?}");
    }
}

fn received_at(sim: &mut Sim, row: usize) -> Duration {
    assert!(sim.run_until(minutes(10), |sim| sim.received_at(row).is_some()));
    sim.received_at(row).unwrap()
}

#[test]
fn a_paused_recipient_whose_links_live_on_dates_mail_truly() {
    for members in [None, Some(3)] {
        let mut sim = network(2);
        members.into_iter().for_each(|count| sim.found_members(RECIPIENT, count, seconds(0)));
        sim.run_for(minutes(5));
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        let resumed = sim.network_time(SENDER).unwrap() + minutes(60);
        pause_offices(&mut sim);
        restart(&mut sim, SENDER);
        sim.run_for(seconds(2));
        let row = sim.send(SENDER, RECIPIENT, 100);
        assert!((resumed..resumed + seconds(15)).contains(&received_at(&mut sim, row)), "{members:?}");
    }
}

#[test]
fn so_it_does_if_its_sender_missed_the_same_time() {
    for (members, pause) in [(None, minutes(60)), (Some(3), minutes(60)), (None, seconds(70))] {
        let mut sim = network(2);
        members.into_iter().for_each(|count| sim.found_members(RECIPIENT, count, seconds(0)));
        sim.run_for(minutes(5));
        introduce(&mut sim);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        for pauses in 1..=2 {
            let resumed = sim.network_time(SENDER).unwrap() + pause;
            (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), pause.as_millis() as i64 * pauses));
            let row = sim.send(SENDER, RECIPIENT, 100);
            assert!((resumed..resumed + seconds(15)).contains(&received_at(&mut sim, row)), "{members:?} {pause:?}");
            assert_eq!(estimates(&mut sim, [row]), [true]);
            sim.run_for(minutes(10));
        }
    }
}

#[test]
fn so_it_does_on_new_links_with_mail_from_as_the_pause_began() {
    for by_mailbox in [false, true] {
        let mut sim = if by_mailbox { up(&workload()) } else { network(2) };
        introduce(&mut sim);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        act(&mut sim, [Action::Cut(office(RECIPIENT))]);
        let row = send_and_wait(&mut sim);
        let resumed = sim.network_time(SENDER).unwrap() + minutes(60);
        if by_mailbox {
            await_held(&mut sim, &[row]);
            act(&mut sim, [Action::Stop(office(SENDER))]);
        }
        // Those that keep the old time stand for jammers.
        (6..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), 3_600_000));
        // Without the slow ones mail can come, and the median cannot step.
        let slow = || (40..72).map(|relay| Target::Node(Node::Relay(relay)));
        act(&mut sim, slow().map(Action::Cut));
        act(&mut sim, [Action::Heal(office(RECIPIENT))]);
        sim.run_for(seconds(10));
        act(&mut sim, slow().map(Action::Heal));
        assert!(received_at(&mut sim, row) >= resumed, "{by_mailbox}");
    }
}

#[test]
fn mail_needs_no_pong_on_account_of_jammers_that_have_long_been_ahead() {
    let mut sim = pair(None);
    (0..6).for_each(|relay| sim.skew_clock(Node::Relay(relay), 3_600_000));
    restart(&mut sim, RECIPIENT);
    sim.run_for(seconds(20));
    sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::Pong { .. }))));
    let row = sim.send(SENDER, RECIPIENT, 100);
    assert!(sim.run_until(seconds(5), |sim| sim.received_at(row).is_some()));
}

#[test]
fn a_false_date_delays_mail_by_moments_and_does_not_move_the_recipients_time() {
    let mut sim = pair(None);
    let sent = sim.network_time(RECIPIENT).unwrap();
    sim.skew_clock(Node::Office(SENDER), 3_600_000);
    restart(&mut sim, SENDER);
    for row in send_many(&mut sim, 50, 100) {
        assert!((sent..sent + seconds(10)).contains(&received_at(&mut sim, row)));
    }
}
