//! A first message's offer goes ahead of the challenge, and is as safe as one that answers it.

use crate::mailboxes::{self, await_held};
use crate::marks::marked_rows;
use crate::support::*;
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_planted::{Bug, plant};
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

fn show_again_on_a_new_disk(sender_crashes: bool) {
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
    assert_no_breach(&mut sim);
    assert_eq!((rows_read(&sim), marked_rows(&sim)), (vec![row, row], vec![row]));
}

#[test]
fn mail_that_was_shown_before_its_sender_heard_anything_is_marked_when_a_new_disk_shows_it_again() {
    [false, true].into_iter().for_each(show_again_on_a_new_disk);
}

#[test]
#[should_panic(expected = "and not marked `redelivered`")]
fn an_early_offer_that_its_sender_does_not_store_is_caught() {
    plant(Some(Bug::EarlyOfferUnrecorded));
    show_again_on_a_new_disk(false);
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

fn replay_to_a_recipient_that_has_forgotten_skipping() -> Sim {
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
    sim
}

#[test]
fn an_early_offer_and_its_shares_are_no_use_to_a_recipient_that_has_forgotten_skipping_them() {
    assert!(rows_read(&replay_to_a_recipient_that_has_forgotten_skipping()).is_empty());
}

#[test]
#[should_panic(expected = "was reported Failed, and was read")]
fn an_early_offer_that_another_start_takes_is_caught() {
    plant(Some(Bug::EarlyOfferForAnyStart));
    assert_no_breach(&mut replay_to_a_recipient_that_has_forgotten_skipping());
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

/// What the sender gets from every relay in the recipient's name: as that relay's own word, or passed on for a jammer.
fn forge(sim: &mut Sim, body: &[u8], is_passed_on: bool) {
    let via = is_passed_on.then_some(Slot { operator: OperatorId(0), index: 0 });
    let frame = Frame::Deliver { from: OfficeId(RECIPIENT as u32), via, body }.encode();
    (0..72).for_each(|relay| sim.deliver_as(relay, SENDER, &frame));
}

#[test]
fn one_jammer_cannot_name_an_incarnation_through_honest_relays() {
    for (is_passed_on, marks) in [(true, 0), (false, 1)] {
        let mut sim = strangers(300.0);
        sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::AskServing(_)))));
        sim.send(SENDER, RECIPIENT, 4_000);
        sim.run_for(ms(100));
        forge(&mut sim, &[8; 9], is_passed_on);
        assert!(sim.settle(minutes(1)));
        assert_eq!(marked_rows(&sim).len(), marks);
    }
}

fn strangers_with_a_mailbox(recipients_delay_ms: f64) -> Sim {
    let mut workload = mailboxes::workload();
    (workload.offices[SENDER].delay_ms, workload.offices[RECIPIENT].delay_ms) = (20.0, recipients_delay_ms);
    let mut sim = up(&workload);
    sim.run_for(seconds(30));
    sim
}

#[test]
fn one_jammer_cannot_prove_a_recipient_absent_through_honest_relays() {
    for is_passed_on in [true, false] {
        let mut sim = strangers_with_a_mailbox(300.0);
        sim.send(SENDER, RECIPIENT, 4_000);
        for _ in 0..4 {
            sim.run_for(ms(50));
            forge(&mut sim, &[6], is_passed_on);
        }
        assert_all_delivered(&mut sim, minutes(1));
        assert_eq!(count_of(&sim, "held") == 0, is_passed_on);
    }
}

/// The lost start's mail has no place in the later one's order, so it must not come after that one's.
#[test]
fn held_mail_of_the_senders_next_disk_voids_an_early_offer() {
    let mut sim = strangers_with_a_mailbox(20.0);
    let held = hold_back(&mut sim);
    sim.send(SENDER, RECIPIENT, 4_000);
    sim.run_for(ms(500));
    let (shares, control): (Vec<_>, Vec<_>) =
        held.lock().unwrap().iter().cloned().partition(|body| matches!(Body::parse(body), Ok(Body::Shares(_))));
    let deliver = |sim: &mut Sim, bodies: &[Vec<u8>]| {
        for (relay, body) in (0..72).flat_map(|relay| bodies.iter().map(move |body| (relay, body))) {
            let frame = Frame::Deliver { from: OfficeId(SENDER as u32), via: None, body };
            sim.deliver_as(relay, RECIPIENT, &frame.encode());
        }
        sim.run_for(seconds(1));
    };
    act(&mut sim, [Action::Kill(office(SENDER)), Action::Wipe { office: SENDER }, Action::Stop(office(SENDER))]);
    sim.set_filter(None);
    deliver(&mut sim, &control);

    sim.set_filter(Some(Box::new(|node, frame| {
        !matches!((node, frame), (Node::Office(RECIPIENT), Frame::Deliver { from, .. }) if from.0 as usize == SENDER)
    })));
    act(&mut sim, [Action::Start(office(SENDER))]);
    sim.run_for(seconds(30));
    let later = sim.send(SENDER, RECIPIENT, 4_000);
    await_held(&mut sim, &[later]);
    assert_read_within(&mut sim, later, minutes(5));
    act(&mut sim, [Action::Stop(office(SENDER))]);
    sim.run_for(seconds(1));
    sim.set_filter(None);
    deliver(&mut sim, &shares);
    assert_eq!(rows_read(&sim), [later]);
}

#[test]
fn an_office_that_asks_without_end_and_reads_no_answer_fills_only_its_own_queue_at_a_relay() {
    let mut sim = network(3);
    let (asker, ask) = (2, Frame::AskServing(OfficeId(RECIPIENT as u32)).encode());
    sim.stop_reading(Node::Office(asker), true);
    (0..800_000).for_each(|_| sim.speak_as(asker, 0, &ask));
    let row = sim.send(SENDER, RECIPIENT, 4_000);
    assert_read_within(&mut sim, row, seconds(1));
    let has_shed = |sim: &Sim| (0..72).filter_map(|relay| sim.relay_stats(relay)).any(|it| it.dropped_queue_full > 0);
    assert!(sim.run_until(seconds(20), has_shed));
}
