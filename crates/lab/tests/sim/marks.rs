//! `redelivered` and `maybe_delivered` are set only on mail that was under way in a crash or a rollback.

use crate::mailboxes::{MAILBOX, await_held, recipient_away, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Sim};
use splitmesh_lab::workload::Action;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::{Body, Frame};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub fn marked_rows(sim: &Sim) -> Vec<usize> {
    let marks = sim.record().received.into_iter().map(|received| received.redelivered);
    rows_read(sim).into_iter().zip(marks).filter_map(|(row, marked)| marked.then_some(row)).collect()
}

#[test]
fn mail_written_overnight_to_an_office_that_stopped_cleanly_is_not_marked() {
    for sender_stops_too in [false, true] {
        let mut sim = network(2);
        introduce(&mut sim);
        for _night in 0..3 {
            act(&mut sim, [Action::Stop(office(RECIPIENT))]);
            let rows = send_many(&mut sim, 10, 4_000);
            sim.run_for(minutes(60));
            sim.cancel(rows[3]);
            sim.run_for(seconds(1));
            if sender_stops_too {
                act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
            }
            act(&mut sim, [Action::Start(office(RECIPIENT))]);
            assert!(sim.settle(minutes(2)));
            assert_eq!(
                sim.progress(rows[3]),
                Some(Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false })
            );
        }
        assert_eq!((sim.readings().len(), marked_rows(&sim)), (28, vec![]));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn after_a_crash_only_what_was_under_way_is_marked() {
    let mut sim = network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let under_way = send_many(&mut sim, 3, 4_000);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    sim.set_filter(None);
    sim.run_for(minutes(10));
    send_many(&mut sim, 10, 4_000);
    sim.run_for(minutes(10));
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_all_delivered(&mut sim, minutes(2));
    assert_eq!(marked_rows(&sim), under_way);
}

#[test]
fn a_crash_of_the_sender_marks_nothing() {
    for has_met in [false, true] {
        let mut sim = network(2);
        if has_met {
            introduce(&mut sim);
        }
        keep_one_share_short(&mut sim);
        send_many(&mut sim, 3, 4_000);
        sim.run_for(seconds(1));
        restart(&mut sim, SENDER);
        sim.set_filter(None);
        assert_all_delivered(&mut sim, minutes(2));
        assert_eq!(marked_rows(&sim), [0; 0]);
    }
}

#[test]
fn mail_that_a_cut_off_sender_held_through_a_crash_is_not_marked() {
    let mut sim = network(2);
    sim.send(RECIPIENT, SENDER, 10);
    assert!(sim.settle(minutes(1)));
    act(&mut sim, [Action::Cut(office(SENDER))]);
    sim.run_for(minutes(5));
    sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(1));
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    assert_all_delivered(&mut sim, minutes(2));
    assert_eq!(marked_rows(&sim), [0; 0]);
}

/// The recipient's second incarnation was offered nothing, so its crash puts nothing in doubt. The third first hears an
/// ask that was meant for the second.
#[test]
fn the_crash_of_an_incarnation_that_held_no_offer_marks_nothing() {
    let mut sim = network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(RECIPIENT))]);
    // After two offers, neither greets any more.
    for channel in 0..2 {
        sim.send_as(RECIPIENT, SENDER, 10, Mail { channel: Some(channel), ..Mail::default() });
        sim.run_for(seconds(5));
    }
    let has_asked = Arc::new(AtomicBool::new(false));
    let (asks, [there, back]) = (
        has_asked.clone(),
        [(SENDER, RECIPIENT), (RECIPIENT, SENDER)].map(|(from, to)| sim.key_between(from, to).unwrap()),
    );
    sim.set_filter(Some(Box::new(move |_, frame| {
        let Frame::Forward { body, .. } = frame else { return true };
        let Ok(Body::Control(sealed)) = Body::parse(body) else { return true };
        asks.fetch_or(sealed.open(&there).is_some_and(|control| control.unwrap().ask > 0), Relaxed);
        sealed.open(&back).is_none() || asks.load(Relaxed)
    })));
    restart(&mut sim, RECIPIENT);
    // Shares with no offer make the other ask for one.
    sim.send(RECIPIENT, SENDER, 10);
    assert!(sim.run_until(seconds(5), |_| has_asked.load(Relaxed)));
    sim.send(SENDER, RECIPIENT, 10);
    assert_all_delivered(&mut sim, minutes(1));
    assert!(marked_rows(&sim).is_empty());
}

#[test]
fn a_lost_starts_mail_that_comes_late_by_mailbox_marks_no_new_mail() {
    for loss in [Action::Wipe { office: SENDER }, Action::Restore { office: SENDER }] {
        let mut sim = recipient_away(&workload());
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        restart(&mut sim, SENDER);
        let lost = sim.send(SENDER, RECIPIENT, 10);
        await_held(&mut sim, &[lost]);
        act(&mut sim, [Action::Stop(office(MAILBOX)), loss, Action::Start(office(RECIPIENT))]);
        sim.run_for(seconds(30));
        keep_one_share_short(&mut sim);
        let new = sim.send(SENDER, RECIPIENT, 4_000);
        sim.run_for(seconds(2));
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        assert!(sim.run_until(minutes(1), |sim| count_of(sim, "outbox_lost") > 0));
        sim.set_filter(None);
        assert!(sim.settle(minutes(2)));
        assert_eq!((rows_read(&sim), marked_rows(&sim)), (vec![lost, new], vec![]));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn an_old_crash_marks_no_sealed_mail_when_its_recipient_stops_cleanly_in_the_middle_of_a_session() {
    let mut sim = up(&workload());
    restart(&mut sim, RECIPIENT);
    sim.run_for(seconds(30));
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, 4_000);
    await_held(&mut sim, &[row]);
    // The mail comes directly, and the sender is the first to be heard.
    filter_control(&mut sim, RECIPIENT, SENDER, |control| control.echo.is_some());
    act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(RECIPIENT))]);
    assert_read_within(&mut sim, row, minutes(5));
    assert!(marked_rows(&sim).is_empty());
}

/// Open: docs/known-issues.md.
#[test]
#[should_panic(expected = "marked for no reason")]
fn an_old_crash_marks_no_mail_that_a_mailbox_on_a_new_disk_holds_over_its_restart() {
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    restart(&mut sim, RECIPIENT);
    sim.run_for(seconds(30));
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Wipe { office: MAILBOX }]);
    sim.run_for(minutes(1));
    let row = sim.send(SENDER, RECIPIENT, 4_000);
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    restart(&mut sim, MAILBOX);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_read_within(&mut sim, row, minutes(5));
    assert!(marked_rows(&sim).is_empty(), "marked for no reason");
}
