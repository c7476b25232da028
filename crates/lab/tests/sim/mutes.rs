//! An office is muted everywhere only on proof.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Options, Sim, Thief, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target};
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_roster::OfficeId;
use std::sync::{Arc, Mutex};

const JAMMER: usize = 7;
const THIRD: usize = 2;

fn fast_offices(count: usize) -> Sim {
    let mut workload = uniform_workload(12, 72, count);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (1000.0, 1000.0));
    let mut sim = Sim::new(&workload, Options { thorough: false, ..Options::new(1) }).unwrap();
    (0..count).for_each(|office| sim.configure(office, |config| config.memory_bytes = 40 << 20));
    sim.bring_up();
    sim
}

#[test]
fn a_jammer_that_replays_old_frames_has_no_honest_sender_muted() {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices[RECIPIENT].down_mbit_s = 1.0;
    let (mut sim, recording) = (up(&workload), Arc::new(Mutex::new(Vec::new())));
    let recorder = recording.clone();
    sim.set_filter(Some(Box::new(move |node, frame| {
        if let (Node::Relay(JAMMER), Frame::Forward { body, .. }) = (node, frame)
            && matches!(Body::parse(body), Ok(Body::Shares(_)))
        {
            recorder.lock().unwrap().push(Frame::Deliver { from: OfficeId(SENDER as u32), via: None, body }.encode());
        }
        true
    })));
    for _ in 0..100 {
        sim.send(SENDER, RECIPIENT, 1_000);
        sim.run_for(seconds(1));
    }
    sim.run_for(minutes(12));
    let (recorded, mut row) = (recording.lock().unwrap().clone(), 0);
    for (tick, frame) in recorded.iter().cycle().take(12 * 75).enumerate() {
        sim.deliver_as(JAMMER, RECIPIENT, frame);
        sim.run_for(ms(83));
        if tick == 12 * 15 {
            row = sim.send(SENDER, RECIPIENT, 2_000_000);
        }
    }
    assert_eq!(count_of(&sim, "muted"), 0);
    assert_read_within(&mut sim, row, seconds(45));
}

#[test]
fn a_jammer_that_ignores_a_mute_does_not_bury_a_thin_line() {
    let wait_beside = |frames_a_tick| {
        let mut workload = uniform_workload(12, 72, 3);
        workload.offices[RECIPIENT].down_mbit_s = 0.4;
        let (mut sim, mut row) = (up(&workload), 0);
        introduce(&mut sim);
        let junk = Frame::Deliver { from: OfficeId(THIRD as u32), via: None, body: &[7; 6_000] }.encode();
        for tick in 0..600 {
            (0..frames_a_tick).for_each(|_| sim.deliver_as(JAMMER, RECIPIENT, &junk));
            sim.run_for(ms(100));
            if tick == 300 {
                row = sim.send(SENDER, RECIPIENT, 1_000);
            }
        }
        sim.wait_of(row)
    };
    assert!(wait_beside(0).is_some_and(|wait| wait < seconds(3)));
    let wait = wait_beside(4);
    assert!(wait.is_some_and(|wait| wait < seconds(3)), "the jammer's flood held it up for {wait:?}");
}

#[test]
fn shares_that_half_the_relays_deliver_late_have_nobody_muted() {
    let mut sim = fast_offices(2);
    introduce(&mut sim);
    sim.send(SENDER, RECIPIENT, 8 << 20);
    sim.run_for(ms(60));
    let late = || (0..40).map(|relay| Target::Node(Node::Relay(relay)));
    act(&mut sim, late().map(Action::Pause));
    sim.run_for(seconds(3));
    act(&mut sim, late().map(Action::Resume));
    assert_all_delivered(&mut sim, seconds(10));
    assert_eq!(count_of(&sim, "muted"), 0);
}

#[test]
fn a_recipient_that_crashes_under_three_senders_mutes_none_of_them() {
    let mut sim = fast_offices(4);
    for after_ms in [40, 90, 150, 250] {
        (1..4).for_each(|sender| _ = sim.send(sender, 0, 8 << 20));
        sim.run_for(ms(after_ms));
        restart(&mut sim, 0);
        assert!(sim.settle(seconds(20)));
    }
    assert_eq!(count_of(&sim, "muted"), 0);
}

/// Each share that comes after its transfer was dropped begins it again.
#[test]
fn a_stranger_whose_first_mail_finds_the_inbox_full_is_not_muted() {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices[RECIPIENT].delay_ms = 300.0;
    let mut sim = up(&workload);
    sim.set_faults(RECIPIENT, |faults| faults.inbox_limit = Some(0));
    sim.send(RECIPIENT, SENDER, 10);
    for channel in 0..24 {
        sim.send_as(SENDER, RECIPIENT, 100, Mail { channel: Some(channel), ..Mail::default() });
    }
    sim.run_for(seconds(10));
    assert_eq!((count_of(&sim, "inbox_full") > 0, count_of(&sim, "muted")), (true, 0));
}

#[test]
fn a_flood_of_first_windows_at_five_times_a_thin_link_holds_other_mail_up_for_seconds() {
    let mut workload = uniform_workload(12, 72, 3);
    workload.offices[RECIPIENT].down_mbit_s = 0.4;
    let mut sim = up(&workload);
    sim.send(THIRD, RECIPIENT, 10);
    assert!(sim.settle(minutes(1)));
    let (mut thief, mut rows) = (Thief::new(&sim, THIRD, RECIPIENT).unwrap(), Vec::new());
    for tick in 1..900 {
        thief.send_whole_messages(&mut sim, 25_000);
        sim.run_for(ms(100));
        rows.extend((tick % 50 == 0).then(|| sim.send(SENDER, RECIPIENT, 1_000)));
    }
    rows.into_iter().for_each(|row| assert_read_within(&mut sim, row, seconds(8)));
}

#[test]
fn a_stolen_office_that_ignores_its_credit_is_muted_though_its_messages_are_valid() {
    let mut workload = uniform_workload(12, 72, 3);
    workload.offices[RECIPIENT].down_mbit_s = 8.0;
    let mut sim = up(&workload);
    introduce(&mut sim);
    sim.send(THIRD, RECIPIENT, 10);
    sim.run_for(minutes(3));
    let mut thief = Thief::new(&sim, THIRD, RECIPIENT).unwrap();
    for _ in 0..50 {
        thief.send_whole_messages(&mut sim, 150_000);
        sim.run_for(ms(100));
    }
    assert!(count_of(&sim, "muted") > 0);
    let row = sim.send(SENDER, RECIPIENT, 100_000);
    assert_read_within(&mut sim, row, seconds(2));
}

/// On a thin link, its first window comes ahead of the news of its key.
#[test]
fn a_sender_with_a_new_key_is_not_accused_of_a_flood() {
    for (down_mbit_s, delay_ms) in [(0.2, 300.0), (0.4, 10.0), (1.0, 300.0)] {
        let mut workload = uniform_workload(12, 72, 2);
        (workload.offices[RECIPIENT].down_mbit_s, workload.offices[RECIPIENT].delay_ms) = (down_mbit_s, delay_ms);
        let mut sim = up(&workload);
        introduce(&mut sim);
        sim.run_for(minutes(2));
        sim.succeed(SENDER, true).unwrap();
        let row = sim.send(SENDER, RECIPIENT, 1_000_000);
        assert_read_within(&mut sim, row, minutes(5));
        sim.run_for(minutes(1));
        assert_eq!(count_of(&sim, "junk_flood"), 0, "at {down_mbit_s} Mbit/s");
    }
}

/// An open bug. Junk that an honest relay had passed on before a mute looks like a jammer's that ignores it.
#[test]
#[should_panic(expected = "honest relays were shut out")]
fn a_thiefs_flood_has_no_honest_relay_shut_out() {
    let mut workload = uniform_workload(12, 72, 3);
    workload.offices[RECIPIENT].down_mbit_s = 0.4;
    workload.offices[THIRD].up_mbit_s = 100.0;
    let mut sim = up(&workload);
    introduce(&mut sim);
    let junk = Frame::Forward { to: OfficeId(RECIPIENT as u32), via: None, body: &[7; 60_000] }.encode();
    for link in 0..6 {
        (0..20).for_each(|_| sim.speak_as(THIRD, link, &junk));
        sim.run_for(seconds(10));
    }
    sim.run_for(minutes(1));
    assert_eq!(count_of(&sim, "relay_shunned"), 0, "honest relays were shut out");
}
