//! After a disk has gone back, offices warn once and only of what happened, and mark and lose no more than they must.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Reader, Sim};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::wire::{Body, Frame};

const NEEDLESS_MARK: &str = "marked, though shown for the first time";

fn stop_and_start(sim: &mut Sim, which: usize) {
    act(sim, [Action::Stop(office(which)), Action::Start(office(which))]);
    sim.run_for(minutes(1));
}

#[test]
fn both_ends_warn_of_a_lost_outbox_once_however_often_they_start() {
    let mut sim = small_network(2);
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Snapshot { office: SENDER }, Action::Start(office(SENDER))]);
    introduce(&mut sim);
    act(&mut sim, [Action::Restore { office: SENDER }]);
    for which in [RECIPIENT, SENDER, RECIPIENT, SENDER, SENDER] {
        sim.send(RECIPIENT, SENDER, 10);
        sim.run_for(minutes(1));
        stop_and_start(&mut sim, which);
    }
    assert_eq!(["outbox_lost", "sender_replaced"].map(|warning| count_of(&sim, warning)), [1, 1]);
    assert_no_breach_of_small_policy(&mut sim);
}

fn is_senders_share(frame: &Frame) -> bool {
    matches!(frame, Frame::Deliver { from, body, .. } if from.0 as usize == SENDER && matches!(Body::parse(body), Ok(Body::Shares(_))))
}

/// The mail is offered and keyed, and no share of it arrives. Then the recipient claims its epoch.
fn offered_to_a_store_with_no_epoch_yet(meanwhile: impl FnOnce(&mut Sim)) -> (Sim, Vec<usize>) {
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    introduce(&mut sim);
    // The recipient misses an update, so the two meet before its roster is confirmed.
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Wipe { office: THIRD }]);
    sim.run_for(seconds(10));
    let passes = |at, frame: &Frame| at != Node::Office(RECIPIENT) || !matches!(frame, Frame::Update(_));
    sim.set_filter(Some(Box::new(passes)));
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    let first = sim.send(SENDER, RECIPIENT, 10);
    assert_read_within(&mut sim, first, seconds(10));
    sim.run_for(seconds(1));
    sim.set_filter(Some(Box::new(move |at, frame| passes(at, frame) && !is_senders_share(frame))));
    let rows = send_many(&mut sim, 3, 4_000);
    sim.run_for(seconds(1));
    sim.set_filter(Some(Box::new(|_, frame| !is_senders_share(frame))));
    meanwhile(&mut sim);
    sim.run_for(seconds(30));
    (sim, rows)
}

#[test]
fn mail_is_not_marked_for_a_store_that_took_its_name_and_then_stopped_cleanly() {
    for (ending, marks) in [(Action::Stop as fn(_) -> _, 0), (Action::Kill, 3)] {
        let (mut sim, rows) = offered_to_a_store_with_no_epoch_yet(|sim| act(sim, [Action::Stop(office(SENDER))]));
        let marked = count_of(&sim, NEEDLESS_MARK);
        act(&mut sim, [ending(office(RECIPIENT)), Action::Start(office(SENDER))]);
        sim.set_filter(None);
        await_held(&mut sim, &rows);
        day(&mut sim);
        assert_eq!(count_of(&sim, NEEDLESS_MARK) - marked, marks);
        assert_all_delivered(&mut sim, seconds(1));
    }
}

#[test]
fn mail_that_was_sealed_for_a_new_store_is_not_marked_when_it_goes_on_directly() {
    let (mut sim, rows) = offered_to_a_store_with_no_epoch_yet(|_| {});
    let marked = count_of(&sim, NEEDLESS_MARK);
    act(&mut sim, [Action::Cut(office(RECIPIENT))]);
    sim.set_filter(None);
    await_held(&mut sim, &rows);
    act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Heal(office(RECIPIENT))]);
    assert!(sim.run_until(minutes(5), |sim| rows.iter().all(|row| sim.wait_of(*row).is_some())));
    assert_no_breach(&mut sim);
    assert_eq!(count_of(&sim, NEEDLESS_MARK), marked);
}

/// The snapshot is of the very incarnation that takes the mail, so nobody can tell that the disk has gone back.
#[test]
fn mail_that_arrived_despite_its_cancel_comes_back_after_a_rollback_that_nobody_notices() {
    for meets_sender in [true, false] {
        let mut sim = recipient_away(&workload());
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
        let row = sim.send(SENDER, RECIPIENT, 100);
        await_held(&mut sim, &[row]);
        sim.set_faults(MAILBOX, |office| office.cheating = 1.0);
        sim.cancel(row);
        sim.run_for(seconds(1));
        sim.set_faults(MAILBOX, |office| office.cheating = 0.0);
        act(&mut sim, [Action::Stop(office(MAILBOX))]);
        shift(&mut sim, RECIPIENT, seconds(10));
        act(&mut sim, [Action::Snapshot { office: RECIPIENT }, Action::Start(office(MAILBOX))]);
        day(&mut sim);
        assert_eq!(sim.progress(row), Some(Progress::Delivered));

        act(&mut sim, [Action::Stop(office(SENDER)), Action::Restore { office: RECIPIENT }]);
        shift(&mut sim, RECIPIENT, minutes(1));
        sim.replay_parcel(MAILBOX, Some(1));
        sim.run_for(minutes(1));
        assert_eq!(count_of(&sim, "outbox_lost"), 0);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
        if meets_sender {
            act(&mut sim, [Action::Start(office(SENDER))]);
            sim.run_for(seconds(10));
        } else {
            (0..4).for_each(|_| day(&mut sim));
        }
        assert_eq!(sim.progress(row), Some(Progress::Collected), "{meets_sender}");
        assert_eq!(count_of(&sim, "shown again, and marked"), 1);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn mail_reaches_a_recipient_that_always_comes_after_its_parcels_have_expired() {
    let mut sim = up(&workload());
    for which in [SENDER, RECIPIENT, MAILBOX] {
        sim.configure(which, |config| std::sync::Arc::make_mut(&mut config.tuning).office.parcel_life = minutes(30));
        restart(&mut sim, which);
    }
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let rows = send_many(&mut sim, 3, 100);
    for _ in 0..9 {
        sim.run_for(minutes(1));
        act(&mut sim, [Action::Stop(office(SENDER))]);
        sim.run_for(minutes(4));
        act(&mut sim, [Action::Start(office(SENDER))]);
    }
    day(&mut sim);
    assert_eq!(rows_read(&sim), rows);
    assert_eq!(count_of(&sim, "held"), 9, "each was renewed twice");
    assert_all_delivered(&mut sim, seconds(1));
}

#[test]
fn every_message_of_a_train_is_marked_when_it_is_shown_again() {
    let mut sim = small_network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    filter_control(&mut sim, RECIPIENT, SENDER, |_| false);
    let rows = send_many(&mut sim, 20, 10);
    assert_read_within(&mut sim, rows[19], seconds(1));
    act(&mut sim, [Action::Restore { office: RECIPIENT }]);
    sim.set_filter(None);
    assert!(sim.settle(minutes(1)));
    assert_eq!(count_of(&sim, "shown again, and marked"), 20);
}

/// At each start the sender takes the mail for fit to send, until it has read it again.
#[test]
fn skipped_mail_that_cannot_be_sent_again_is_reported_lost_though_its_receipt_comes_first() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    day(&mut sim);
    sim.damage(sim.id(row).unwrap());
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Wipe { office: RECIPIENT }]);
    day(&mut sim);
    shift(&mut sim, RECIPIENT, minutes(1));
    sim.set_faults(SENDER, |office| office.failing_reads = 1.0);
    shift(&mut sim, SENDER, minutes(1));
    sim.set_faults(SENDER, |office| office.failing_reads = 0.0);
    sim.run_for(seconds(10));
    assert_eq!(sim.progress(row), Some(Progress::DeliveredButLost));
    assert_no_breach(&mut sim);
}

#[test]
fn mail_is_not_marked_because_its_sender_greets_an_incarnation_whose_new_name_it_never_heard() {
    let (mut sim, rows) = offered_to_a_store_with_no_epoch_yet(|sim| {
        // The first copies are unmarked in any case.
        sim.set_faults(MAILBOX, |office| office.cheating = 1.0);
        let key = sim.key_between(RECIPIENT, SENDER).unwrap();
        sim.set_filter(Some(Box::new(move |at, frame| {
            let Frame::Deliver { body, .. } = frame else { return true };
            let Ok(Body::Control(sealed)) = Body::parse(body) else { return at != Node::Office(RECIPIENT) };
            sealed.open(&key).is_none_or(|control| control.unwrap().greeting.is_none_or(|it| it.store.is_none()))
        })));
    });
    let marked = count_of(&sim, NEEDLESS_MARK);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.run_for(seconds(1));
    sim.set_filter(None);
    await_held(&mut sim, &rows);
    sim.set_faults(MAILBOX, |office| office.cheating = 0.0);
    for action in [Action::Cut, Action::Heal] {
        act(&mut sim, [action(office(SENDER))]);
        sim.run_for(minutes(3));
    }
    (0..3).for_each(|_| day(&mut sim));
    assert_eq!(count_of(&sim, NEEDLESS_MARK), marked);
    assert_all_delivered(&mut sim, seconds(1));
}

#[test]
fn mail_is_not_sealed_for_the_old_store_of_a_recipient_that_has_just_named_its_new_one() {
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    sim.set_filter(Some(Box::new(|at, frame| at != Node::Office(SENDER) || !matches!(frame, Frame::Update(_)))));
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    sim.run_for(seconds(2));
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(20));
    sim.set_filter(None);
    stop_and_start(&mut sim, SENDER);
    await_held(&mut sim, &[row]);
    day(&mut sim);
    assert_eq!(count_of(&sim, NEEDLESS_MARK), 0);
    assert_all_delivered(&mut sim, seconds(1));
}
