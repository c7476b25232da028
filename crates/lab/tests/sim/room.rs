//! Offices that are short of disk.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim};
use splitmesh_lab::workload::Action;
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};

const MB: usize = 1_000_000;

/// Its reader is away, and its inbox has room for about five messages of 100 KB from one sender.
fn with_small_inbox(sim: &mut Sim, which: usize) {
    sim.set_faults(which, |office| (office.inbox_limit, office.reader) = (Some(1_000_000), Reader::Away));
}

fn collect(sim: &mut Sim, which: usize) {
    sim.set_faults(which, |office| office.reader = Reader::Collects);
}

fn leave_room(sim: &mut Sim, which: usize, bytes: usize) {
    let used: u64 = sim.unsettled(which).map(|message| u64::from(message.body_len + message.charge.key_len)).sum();
    sim.set_faults(which, |office| (office.outbox_room, office.inbox_limit) = (Some(used + bytes as u64), Some(0)));
}

#[test]
fn a_sender_with_room_for_one_key_drains_and_says_why_the_rest_waits() {
    let mut sim = network(3);
    act(&mut sim, [Action::Cut(office(SENDER))]);
    let rows: Vec<usize> = (0..8).map(|nth| sim.send(SENDER, 1 + nth % 2, MB)).collect();
    sim.run_for(seconds(1));
    leave_room(&mut sim, SENDER, 0);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    assert!(sim.run_until(minutes(2), |sim| sim.activity(rows[0]) == Some(Activity::Waiting(Reason::DiskFull))));
    leave_room(&mut sim, SENDER, 3 * MB / 2);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn spares_give_the_room_of_their_keys_to_queued_mail_and_can_still_be_sent_again() {
    let mut sim = network(3);
    [1, 2].into_iter().for_each(|which| sim.set_faults(which, |office| office.reader = Reader::Away));
    act(&mut sim, [Action::Cut(office(SENDER))]);
    let rows: Vec<usize> = (0..8).map(|nth| sim.send(SENDER, 1 + nth % 2, MB)).collect();
    sim.run_for(seconds(1));
    leave_room(&mut sim, SENDER, 3 * MB / 2);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    assert!(sim.run_until(minutes(5), |sim| rows.iter().all(|row| sim.progress(*row) == Some(Progress::Delivered))));
    act(&mut sim, [Action::Kill(office(1)), Action::Wipe { office: 1 }, Action::Start(office(1))]);
    sim.damage_in_inbox(sim.id(rows[1]).unwrap());
    [1, 2].into_iter().for_each(|which| collect(&mut sim, which));
    assert_all_delivered(&mut sim, minutes(10));
}

#[test]
fn a_mailbox_with_room_for_one_key_passes_all_on() {
    let mut sim = recipient_away(&workload());
    let rows: Vec<usize> = (0..8).map(|nth| sim.send([SENDER, THIRD][nth % 2], RECIPIENT, MB)).collect();
    await_held(&mut sim, &rows);
    act(&mut sim, [Action::Stop(office(THIRD))]);
    leave_room(&mut sim, MAILBOX, 0);
    shift(&mut sim, RECIPIENT, seconds(20));
    leave_room(&mut sim, MAILBOX, 3 * MB / 2);
    sim.run_for(minutes(1));
    assert_eq!(sim.readings().len(), 8);
    assert!(count_of(&sim, "key without room") > 0);
    assert_no_breach(&mut sim);
}

#[test]
fn a_sender_that_takes_no_new_mail_still_hands_its_own_to_a_mailbox() {
    let mut sim = recipient_away(&workload());
    act(&mut sim, [Action::Cut(office(SENDER))]);
    let rows = send_many(&mut sim, 6, MB);
    sim.run_for(seconds(1));
    leave_room(&mut sim, SENDER, MB);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    sim.run_for(minutes(3));
    assert_eq!(sim.activity(rows[0]), Some(Activity::Waiting(Reason::DiskFull)));
    leave_room(&mut sim, SENDER, 4 * MB);
    await_held(&mut sim, &rows);
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim), rows);
    assert_no_breach(&mut sim);
}

#[test]
fn a_damaged_message_in_a_full_inbox_is_fetched_again() {
    let mut sim = network(2);
    with_small_inbox(&mut sim, RECIPIENT);
    let rows = send_many(&mut sim, 10, 100_000);
    sim.run_for(minutes(1));
    assert_eq!(sim.activity(rows[9]), Some(Activity::Waiting(Reason::RecipientFull)));
    sim.damage_in_inbox(sim.id(rows[0]).unwrap());
    collect(&mut sim, RECIPIENT);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn held_mail_without_room_waits_at_the_mailbox_and_holds_up_no_other_senders() {
    let mut sim = recipient_away(&workload());
    with_small_inbox(&mut sim, RECIPIENT);
    let rows = send_many(&mut sim, 15, 100_000);
    await_held(&mut sim, &rows);
    let other = sim.send(THIRD, RECIPIENT, 100_000);
    await_held(&mut sim, &[other]);
    act(&mut sim, [Action::Stop(office(THIRD))]);
    shift(&mut sim, RECIPIENT, minutes(60));
    assert!(sim.unsettled(MAILBOX).filter(|parcel| parcel.id.to.0 as usize == RECIPIENT).all(|it| it.id.seq < 15));
    collect(&mut sim, RECIPIENT);
    sim.run_for(minutes(1));
    assert_eq!(sim.readings().len(), 16);
    assert_no_breach(&mut sim);
}

#[test]
fn uncollected_mail_to_or_from_a_mailbox_stops_no_parcels() {
    for (from, to) in [(MAILBOX, RECIPIENT), (SENDER, MAILBOX)] {
        let mut sim = up(&workload());
        sim.run_for(seconds(10));
        sim.set_faults(to, |office| (office.inbox_limit, office.reader) = (Some(1_000_000), Reader::Peeks));
        let backlog: Vec<usize> = (0..10).map(|_| sim.send(from, to, 100_000)).collect();
        sim.run_for(minutes(1));
        assert_eq!(sim.activity(backlog[9]), Some(Activity::Waiting(Reason::RecipientFull)));
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        let mail = Mail { channel: Some(1), ..Mail::default() };
        let rows: Vec<usize> = (0..20).map(|_| sim.send_as(SENDER, RECIPIENT, 10, mail)).collect();
        await_held(&mut sim, &rows);
        day(&mut sim);
        assert!(rows.iter().all(|row| matches!(sim.progress(*row), Some(Progress::Delivered | Progress::Collected))));
        assert_no_breach(&mut sim);
    }
}
