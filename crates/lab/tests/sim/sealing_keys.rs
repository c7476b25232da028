//! A mailbox keeps every parcel, and their recipient is seized later.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Sim, Thief};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::wire::{Control, Serial};
use splitmesh_roster::OfficeId;
use std::sync::{Arc, Mutex};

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

#[test]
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

#[test]
fn shifts_of_under_a_minute_with_no_mail_renew_the_key() {
    let mut sim = recipient_away(&workload());
    let key = |sim: &Sim| {
        let roster = sim.roster_of(Node::Office(MAILBOX)).unwrap();
        roster.named_mailbox(OfficeId(RECIPIENT as u32)).unwrap().key.clone()
    };
    for today in [2, 4, 6] {
        let before = key(&sim);
        set_day(&mut sim, today);
        shift(&mut sim, RECIPIENT, seconds(30));
        shift(&mut sim, SENDER, seconds(30));
        assert!(key(&sim) != before, "day {today}");
    }
}

/// Keeps the mailbox's last word on what it holds for the recipient.
fn overhear_mailbox(sim: &mut Sim) -> Arc<Mutex<Option<Control>>> {
    let overheard = Arc::new(Mutex::new(None));
    let last = overheard.clone();
    filter_control(sim, MAILBOX, RECIPIENT, move |control| {
        if control.holds_mail.is_some() {
            *last.lock().unwrap() = Some(control);
        }
        true
    });
    overheard
}

/// A report waits for room while its key retires, and its sender is off. `word` changes what the mailbox last says.
/// Gives how often the report is read before its sender is on again, and after.
fn readings_after(word: fn(Control) -> Control) -> [usize; 2] {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some(1 << 20));
    let report = sim.send_within(SENDER, RECIPIENT, 2 << 20, minutes(19 * 24 * 60));
    await_held(&mut sim, &[report]);
    let overheard = overhear_mailbox(&mut sim);
    set_day(&mut sim, 2);
    shift(&mut sim, RECIPIENT, minutes(5));
    let mut last = overheard.lock().unwrap().take().unwrap();
    assert_eq!(last.held_keys.as_ref().map(Vec::len), Some(1));
    last.serial.count += 20;
    Thief::new(&sim, MAILBOX, RECIPIENT).unwrap().send_control(&mut sim, &word(last));
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = None);
    shift(&mut sim, RECIPIENT, minutes(2));
    let before = sim.readings().len();
    assert_eq!(count_of(&sim, "held_mail_dropped") > 0, before == 0);
    (0..3).for_each(|_| day(&mut sim));
    assert_eq!(sim.progress(report), Some(Progress::Collected));
    assert_no_breach(&mut sim);
    [before, sim.readings().len()]
}

#[test]
fn a_key_stays_if_the_mailbox_lists_it_or_gives_no_list() {
    assert_eq!(readings_after(|word| word), [1, 1]);
    assert_eq!(readings_after(|word| Control { held_keys: None, ..word }), [1, 1]);
}

#[test]
fn a_mailboxs_word_from_before_the_question_erases_no_key() {
    let late = |word: Control| {
        let echo = word.echo.map(|echo| Serial { count: 1, ..echo });
        Control { echo, held_keys: Some(Vec::new()), ..word }
    };
    assert_eq!(readings_after(late), [1, 1]);
}

#[test]
fn a_mailbox_that_lies_about_its_keys_only_makes_held_mail_come_later() {
    assert_eq!(readings_after(|word| Control { held_keys: Some(vec![1, 2]), ..word }), [0, 1]);
}

#[test]
fn a_mailbox_that_restarts_still_knows_the_keys_of_its_parcels() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.inbox_limit = Some(1 << 20));
    let report = sim.send_within(THIRD, RECIPIENT, 2 << 20, minutes(19 * 24 * 60));
    await_held(&mut sim, &[report]);
    act(&mut sim, [Action::Stop(office(THIRD))]);
    restart(&mut sim, MAILBOX);
    let overheard = overhear_mailbox(&mut sim);
    set_day(&mut sim, 2);
    shift(&mut sim, RECIPIENT, minutes(5));
    assert_eq!(overheard.lock().unwrap().take().unwrap().held_keys.map(|keys| keys.len()), Some(1));
}
