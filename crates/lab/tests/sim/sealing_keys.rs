//! A mailbox keeps every parcel, and their recipient is seized later.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::Sim;
use splitmesh_lab::workload::{Action, Node};

pub fn set_day(sim: &mut Sim, day: i64) {
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), day * 24 * 3_600_000));
}

fn hold(sim: &mut Sim) -> usize {
    let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(19 * 24 * 60));
    await_held(sim, &[row]);
    row
}

fn opened(sim: &Sim) -> usize {
    sim.opened_by_seizure(MAILBOX, SENDER, RECIPIENT)
}

#[test]
fn fetched_mail_stays_shut_to_a_later_seizure() {
    for members in [1, 3] {
        let mut sim = recipient_away(&workload());
        let row = hold(&mut sim);
        assert_eq!(opened(&sim), 1);
        shift(&mut sim, RECIPIENT, minutes(1));
        if members > 1 {
            sim.found_members(RECIPIENT, members, ms(2));
        }
        set_day(&mut sim, 2);
        sim.run_for(minutes(10));
        assert_eq!((rows_read(&sim), opened(&sim)), (vec![row], 0), "{members} members");
    }
}

#[test]
fn expired_mail_stays_shut_to_a_later_seizure() {
    let mut sim = recipient_away(&workload());
    hold(&mut sim);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    set_day(&mut sim, 40);
    shift(&mut sim, RECIPIENT, minutes(3));
    assert_eq!((rows_read(&sim), opened(&sim)), (vec![], 0));
}

#[test]
fn a_key_stays_until_the_mailbox_has_passed_on_all_that_it_opens() {
    let mut sim = recipient_away(&workload());
    let row = hold(&mut sim);
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    for day in [2, 4, 6] {
        shift(&mut sim, RECIPIENT, seconds(1));
        set_day(&mut sim, day);
        sim.run_for(minutes(10));
    }
    act(&mut sim, [Action::Start(office(MAILBOX))]);
    sim.run_for(minutes(130));
    assert_eq!((rows_read(&sim), opened(&sim)), (vec![row], 0));
}

#[test]
fn a_key_stays_for_as_long_as_its_mail_may_be_held() {
    let mut sim = recipient_away(&workload());
    let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(300 * 24 * 60));
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Stop(office(MAILBOX))]);
    for today in (4..290).step_by(4) {
        set_day(&mut sim, today);
        shift(&mut sim, RECIPIENT, seconds(10));
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    }
    act(&mut sim, [Action::Start(office(MAILBOX))]);
    shift(&mut sim, RECIPIENT, minutes(3));
    assert_eq!((rows_read(&sim), opened(&sim)), (vec![row], 0));
}

/// An open bug. Only the recipient has a part in its key.
#[test]
#[should_panic(expected = "the expired mail is open")]
fn expired_mail_stays_shut_though_its_recipient_has_not_run() {
    let mut sim = recipient_away(&workload());
    hold(&mut sim);
    set_day(&mut sim, 40);
    sim.run_for(minutes(10));
    assert_eq!(opened(&sim), 0, "the expired mail is open");
}

/// An open bug. The mailbox says whether it holds any mail, and not for which keys.
#[test]
#[should_panic(expected = "the fetched note is open")]
fn mail_without_room_keeps_no_later_key_from_being_erased() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some(1 << 20));
    let report = sim.send_within(THIRD, RECIPIENT, 2 << 20, minutes(19 * 24 * 60));
    await_held(&mut sim, &[report]);
    act(&mut sim, [Action::Stop(office(THIRD)), Action::Stop(office(SENDER))]);
    set_day(&mut sim, 2);
    day(&mut sim);
    let note = hold(&mut sim);
    for today in [4, 6, 8] {
        set_day(&mut sim, today);
        day(&mut sim);
    }
    assert_eq!(rows_read(&sim), [note]);
    assert_eq!(opened(&sim), 0, "the fetched note is open");
}

#[test]
fn a_parcel_that_waited_at_its_sender_is_sealed_to_the_new_key() {
    let mut sim = recipient_away(&workload());
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    let row = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(minutes(2));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(MAILBOX))]);
    set_day(&mut sim, 2);
    shift(&mut sim, RECIPIENT, minutes(10));
    shift(&mut sim, SENDER, seconds(30));
    shift(&mut sim, RECIPIENT, seconds(30));
    assert_eq!(rows_read(&sim), [row]);
}

#[test]
fn a_new_key_has_no_held_mail_sealed_again() {
    let mut sim = recipient_away(&workload());
    for today in [2, 4, 6] {
        hold(&mut sim);
        act(&mut sim, [Action::Stop(office(SENDER))]);
        set_day(&mut sim, today);
        day(&mut sim);
    }
    assert_eq!((rows_read(&sim).len(), count_of(&sim, "held")), (3, 3));
    assert!(opened(&sim) <= 1, "shifts of a minute erase a key by the next");
}

#[test]
fn a_recipient_that_goes_back_to_before_its_key_loses_no_mail() {
    for is_unnoticed in [false, true] {
        let mut sim = recipient_away(&workload());
        act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
        set_day(&mut sim, 2);
        day(&mut sim);
        let row = hold(&mut sim);
        act(&mut sim, [Action::Stop(office(SENDER))]);
        for relay in
            (0..72).filter(|_| is_unnoticed).map(|relay| splitmesh_lab::workload::Target::Node(Node::Relay(relay)))
        {
            act(&mut sim, [Action::Kill(relay), Action::Start(relay)]);
        }
        act(&mut sim, [Action::Restore { office: RECIPIENT }]);
        day(&mut sim);
        shift(&mut sim, RECIPIENT, minutes(1));
        assert_eq!(rows_read(&sim), [row], "{is_unnoticed}");
    }
}

/// Expected to fail: the mailbox knows of parcels under way only in memory, so the recipient renews its key.
#[test]
#[should_panic(expected = "it begins again in each shift")]
fn a_message_that_needs_several_shifts_reaches_a_mailbox_that_restarts() {
    let is_held = |restarts: bool, is_daily: bool| {
        let mut workload = workload();
        workload.offices[SENDER].up_mbit_s = 0.5;
        let mut sim = recipient_away(&workload);
        let row = sim.send_within(SENDER, RECIPIENT, 4_000_000, minutes(25 * 24 * 60));
        sim.run_for(minutes(1));
        assert!(!sim.is_held(row));
        for nth in 1..=5 {
            act(&mut sim, [Action::Stop(office(SENDER))]);
            sim.run_for(seconds(30));
            if restarts {
                act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(MAILBOX))]);
            }
            set_day(&mut sim, if is_daily { 2 * nth } else { 0 });
            shift(&mut sim, RECIPIENT, minutes(5));
            shift(&mut sim, SENDER, minutes(1));
        }
        sim.is_held(row) || sim.wait_of(row).is_some()
    };
    assert!(is_held(false, true) && is_held(true, false));
    assert!(is_held(true, true), "it begins again in each shift");
}
