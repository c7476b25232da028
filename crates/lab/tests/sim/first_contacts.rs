//! A first message's offer goes ahead of the challenge, and is as safe as one that answers it.

use crate::marks::marked_rows;
use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::Action;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_roster::OfficeId;
use std::sync::{Arc, Mutex};

type Bodies = Arc<Mutex<Vec<Vec<u8>>>>;

fn strangers(recipients_delay_ms: f64) -> Sim {
    let mut workload = uniform_workload(12, 72, 2);
    (workload.offices[SENDER].delay_ms, workload.offices[RECIPIENT].delay_ms) = (20.0, recipients_delay_ms);
    up(&workload)
}

/// Keeps the sender's tagged frames from the recipient, and returns them as they come.
fn hold_back(sim: &mut Sim) -> Bodies {
    let held = Bodies::default();
    let kept = held.clone();
    sim.set_filter(Some(Box::new(move |_, frame| {
        let Frame::Deliver { from, body, .. } = frame else { return true };
        let is_held = from.0 as usize == SENDER && matches!(Body::parse(body), Ok(Body::Shares(_) | Body::Control(_)));
        kept.lock().unwrap().extend(is_held.then(|| body.to_vec()));
        !is_held
    })));
    held
}

fn replay(sim: &mut Sim, bodies: &[Vec<u8>]) {
    for (link, body) in bodies.iter().enumerate() {
        sim.speak_as(SENDER, link, &Frame::Forward { to: OfficeId(RECIPIENT as u32), via: None, body }.encode());
    }
}

/// The sender hears relays, but nothing of the recipient.
fn lose_all_answers(sim: &mut Sim) {
    filter_control(sim, RECIPIENT, SENDER, |_| false);
}

#[test]
fn a_stranger_on_a_satellite_reads_its_mail_after_one_trip_and_after_three_if_no_relay_names_it() {
    for (is_named, trips) in [(true, 1), (false, 3)] {
        let mut sim = strangers(300.0);
        sim.set_filter(Some(Box::new(move |_, frame| is_named || !matches!(frame, Frame::AskServing(_)))));
        let row = sim.send(SENDER, RECIPIENT, 4_000);
        assert_all_delivered(&mut sim, minutes(1));
        assert_eq!(sim.wait_of(row).unwrap().as_millis() / 300, trips);
        assert!(marked_rows(&sim).is_empty());
    }
}

#[test]
fn mail_that_was_shown_before_its_sender_heard_anything_is_marked_when_a_new_disk_shows_it_again() {
    for sender_crashes in [false, true] {
        let mut sim = strangers(20.0);
        lose_all_answers(&mut sim);
        let row = sim.send(SENDER, RECIPIENT, 4_000);
        assert_read_within(&mut sim, row, seconds(1));
        act(&mut sim, [Action::Kill(office(RECIPIENT)), Action::Wipe { office: RECIPIENT }]);
        if sender_crashes {
            restart(&mut sim, SENDER);
        }
        sim.set_filter(None);
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        assert!(sim.settle(minutes(5)));
        assert_eq!((rows_read(&sim), marked_rows(&sim)), (vec![row, row], vec![row]));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn mail_that_is_cancelled_after_an_early_offer_waits_for_the_recipients_word() {
    let mut sim = strangers(20.0);
    lose_all_answers(&mut sim);
    let row = sim.send(SENDER, RECIPIENT, 4_000);
    assert_read_within(&mut sim, row, seconds(1));
    sim.cancel(row);
    sim.run_for(minutes(2));
    assert_eq!(sim.progress(row), Some(Progress::Overdue(Reason::Cancelled)));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn an_early_offer_and_its_shares_are_no_use_to_a_recipient_that_has_forgotten_skipping_them() {
    let mut sim = strangers(20.0);
    let held = hold_back(&mut sim);
    let row = sim.send(SENDER, RECIPIENT, 4_000);
    sim.run_for(ms(500));
    let first_frames = held.lock().unwrap().clone();
    sim.cancel(row);
    sim.run_for(ms(100));
    keep_one_share_short(&mut sim);
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false }));

    sim.set_filter(None);
    let recipient = office(RECIPIENT);
    act(&mut sim, [Action::Kill(recipient), Action::Wipe { office: RECIPIENT }, Action::Start(recipient)]);
    sim.run_for(minutes(1));
    let frames_before = sim.status(RECIPIENT).unwrap().counters.received_frames;
    let key = sim.key_between(SENDER, RECIPIENT).unwrap();
    let is_early = |body: &Vec<u8>| match Body::parse(body) {
        Ok(Body::Control(sealed)) => sealed.open(&key).unwrap().unwrap().early_for.is_some(),
        _ => false,
    };
    assert!(first_frames.iter().any(is_early));
    lose_all_answers(&mut sim);
    replay(&mut sim, &first_frames);
    sim.run_for(minutes(1));
    assert!(sim.status(RECIPIENT).unwrap().counters.received_frames >= frames_before + first_frames.len() as u64);
    assert!(rows_read(&sim).is_empty());
}

#[test]
fn a_recipient_that_stops_cleanly_after_an_early_offer_and_then_gets_the_first_ask_marks_nothing() {
    let mut sim = strangers(20.0);
    let held = hold_back(&mut sim);
    sim.send(SENDER, RECIPIENT, 4_000);
    sim.run_for(ms(500));
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(RECIPIENT))]);
    sim.run_for(seconds(30));

    let first_ask = held.lock().unwrap()[0].clone();
    filter_control(&mut sim, SENDER, RECIPIENT, |control| control.greeting.is_none_or(|it| it.knew == [None; 2]));
    replay(&mut sim, &[first_ask]);
    sim.run_for(seconds(1));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(2));
    assert!(marked_rows(&sim).is_empty());
}
