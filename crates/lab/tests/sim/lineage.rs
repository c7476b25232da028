//! Two runs of a sender whose disks know nothing of each other: which came first must be proved, or the mail fails.

use crate::support::*;
use splitmesh_lab::sim::{Reader, Sim};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::wire::{Body, Frame, Talk};
use splitmesh_protocol::{Progress, Reason};

const THIRD: usize = 2;

fn reboot(sim: &mut Sim) {
    sim.cut_power(Node::Office(SENDER));
    act(sim, [Action::Start(office(SENDER))]);
}

/// Leaves the recipient down.
fn accept_while_recipient_is_away(sim: &mut Sim) -> usize {
    act(sim, [Action::Kill(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, 2_000);
    sim.run_for(seconds(5));
    row
}

/// Brings the recipient back, and sends one more.
fn resume(sim: &mut Sim) -> usize {
    act(sim, [Action::Start(office(RECIPIENT))]);
    introduce(sim)
}

fn is_superseded(sim: &Sim, row: usize) -> bool {
    matches!(sim.progress(row), Some(Progress::Failed { reason: Reason::Superseded, .. }))
}

#[test]
fn mail_that_a_restore_revives_after_a_wipe_fails_and_does_not_follow_later_mail() {
    for reboots in [false, true] {
        let mut sim = network(2);
        let revived = accept_while_recipient_is_away(&mut sim);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        if reboots {
            reboot(&mut sim);
        }
        act(&mut sim, [Action::Wipe { office: SENDER }]);
        let later = resume(&mut sim);
        act(&mut sim, [Action::Restore { office: SENDER }]);
        let last = introduce(&mut sim);
        assert!(is_superseded(&sim, revived));
        assert_eq!(rows_read(&sim), [later, last]);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_revived_run_does_not_follow_later_mail_however_many_starts_ago_it_was() {
    let mut sim = network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let revived = sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(5));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    for _ in 0..=Talk::RECENT_RUNS {
        restart(&mut sim, SENDER);
        introduce(&mut sim);
    }
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    introduce(&mut sim);
    act(&mut sim, [Action::Restore { office: SENDER }]);
    introduce(&mut sim);
    assert_eq!(sim.progress(revived), Some(Progress::DeliveredButLost));
    assert!(rows_read(&sim).is_sorted());
    assert_no_breach(&mut sim);
}

#[test]
fn mail_accepted_after_a_wipe_outlives_a_reboot_if_the_wipe_needed_none() {
    let mut sim = network(2);
    let first = introduce(&mut sim);
    act(&mut sim, [Action::Wipe { office: SENDER }]);
    sim.run_for(seconds(1));
    reboot(&mut sim);
    let waiting = accept_while_recipient_is_away(&mut sim);
    reboot(&mut sim);
    let last = resume(&mut sim);
    assert_eq!(rows_read(&sim), [first, waiting, last]);
    assert_no_breach(&mut sim);
}

#[test]
fn on_a_new_machine_it_takes_the_word_of_any_office_that_knew_the_old_run() {
    for meets_another in [true, false] {
        let mut sim = network(3);
        sim.send(SENDER, THIRD, 10);
        introduce(&mut sim);
        reboot(&mut sim);
        act(&mut sim, [Action::Wipe { office: SENDER }]);
        if meets_another {
            sim.send(SENDER, THIRD, 10);
        }
        let waiting = accept_while_recipient_is_away(&mut sim);
        restart(&mut sim, SENDER);
        let last = resume(&mut sim);
        assert_eq!((rows_read(&sim).contains(&waiting), is_superseded(&sim, waiting)), (meets_another, !meets_another));
        assert_eq!(rows_read(&sim).last(), Some(&last));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn reboots_alone_fail_nothing_however_many_the_recipient_sleeps_through() {
    let mut sim = network(2);
    introduce(&mut sim);
    for _ in 0..2 * Talk::RECENT_RUNS {
        reboot(&mut sim);
        accept_while_recipient_is_away(&mut sim);
    }
    resume(&mut sim);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_recipient_restored_from_many_boots_ago_gets_back_what_was_not_collected() {
    let mut sim = network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    for _ in 0..2 * Talk::RECENT_RUNS {
        reboot(&mut sim);
        introduce(&mut sim);
    }
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(5));
    reboot(&mut sim);
    act(&mut sim, [Action::Restore { office: RECIPIENT }]);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_plain_restart_marks_nothing_if_the_sender_had_heard_from_the_recipient() {
    let mut sim = network(2);
    sim.send(RECIPIENT, SENDER, 10);
    assert!(sim.settle(minutes(1)));
    // The write of its notes must not wait for an offer, which a cut-off office may never make.
    act(&mut sim, [Action::Cut(office(SENDER))]);
    sim.run_for(minutes(5));
    sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(1));
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    assert_all_delivered(&mut sim, minutes(2));
    assert_eq!(count_of(&sim, "marked, though shown for the first time"), 0);
}

#[test]
fn a_revived_message_that_an_unbroken_recipient_never_had_is_not_said_to_be_maybe_delivered() {
    let mut sim = network(2);
    introduce(&mut sim);
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Cut(office(RECIPIENT))]);
    let revived = sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }, Action::Wipe { office: SENDER }]);
    act(&mut sim, [Action::Heal(office(RECIPIENT))]);
    introduce(&mut sim);
    act(&mut sim, [Action::Restore { office: SENDER }]);
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.progress(revived), Some(Progress::Failed { reason: Reason::Superseded, maybe_delivered: false }));
    assert_no_breach(&mut sim);
}

/// Loses every account in which `row`'s run has got anywhere, and then has one more message read.
fn overtake_unbeknown(sim: &mut Sim, row: usize) -> usize {
    let hidden = sim.id(row).unwrap().run;
    sim.set_filter(Some(Box::new(move |_, frame| {
        let Frame::Deliver { body, .. } = frame else { return true };
        let Ok(Body::Talk(talk)) = Body::parse(body) else { return true };
        let mut runs = talk.account.iter().flat_map(|account| &account.runs);
        !runs.any(|run| run.run == hidden && (run.closed || run.next > 0))
    })));
    act(sim, [Action::Start(office(RECIPIENT))]);
    let last = sim.send(SENDER, RECIPIENT, 10);
    assert!(sim.run_until(minutes(1), |sim| rows_read(sim).contains(&last)));
    last
}

#[test]
fn mail_that_was_overtaken_for_want_of_proof_is_not_sent_to_a_recipient_that_forgets_that() {
    let mut sim = network(2);
    introduce(&mut sim);
    reboot(&mut sim);
    act(&mut sim, [Action::Wipe { office: SENDER }]);
    let overtaken = accept_while_recipient_is_away(&mut sim);
    restart(&mut sim, SENDER);
    overtake_unbeknown(&mut sim, overtaken);
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    restart(&mut sim, SENDER);
    sim.set_filter(None);
    assert!(sim.settle(minutes(2)) && is_superseded(&sim, overtaken));
    assert_no_breach(&mut sim);
}

#[test]
fn a_sender_takes_no_receipt_for_a_later_run_before_it_knows_the_fate_of_an_earlier_one() {
    let mut sim = network(2);
    let first = accept_while_recipient_is_away(&mut sim);
    restart(&mut sim, SENDER);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    overtake_unbeknown(&mut sim, first);
    sim.run_for(ms(100));
    // This one's receipt has no news of the first run, and so it gets through.
    let last = overtake_unbeknown(&mut sim, first);
    sim.run_for(seconds(1));
    assert_eq!([first, last].map(|row| sim.progress(row)), [Some(Progress::Pending); 2]);
    sim.set_filter(None);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert_all_delivered(&mut sim, minutes(2));
}
