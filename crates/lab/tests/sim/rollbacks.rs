//! Old and empty disks, and offices that lose their keys.

use crate::support::*;
use splitmesh_lab::sim::{Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target};
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::Frame;
use splitmesh_protocol::{Activity, Time};

/// Leaves five messages delivered and not yet collected.
fn deliver_five_unread(sim: &mut Sim) -> Vec<usize> {
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let rows = send_many(sim, 5, 2_000);
    assert!(sim.run_until(seconds(30), |sim| sim.progress(rows[4]) == Some(Progress::Delivered)));
    rows
}

#[test]
fn a_recipient_that_lost_its_disk_gets_back_what_was_not_collected() {
    for rollback in [Action::Wipe { office: RECIPIENT }, Action::Restore { office: RECIPIENT }] {
        let mut sim = network(2);
        introduce(&mut sim);
        act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
        deliver_five_unread(&mut sim);
        act(&mut sim, [rollback]);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
        assert_all_delivered(&mut sim, minutes(2));
        assert_eq!(count_of(&sim, "delivered again after a rollback"), 5);
        assert!(count_of(&sim, "inbox_rolled_back") > 0 && count_of(&sim, "recipient_rolled_back") > 0);
    }
}

#[test]
fn a_restored_sender_repeats_nothing_and_its_new_messages_are_not_taken_for_old() {
    let mut sim = network(2);
    // The copy is from before they are keyed, so only the recipient's word can stop a second sharing.
    sim.set_faults(SENDER, |office| office.no_randomness = true);
    let mut rows = send_many(&mut sim, 5, 2_000);
    sim.run_for(ms(2));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(SENDER, |office| office.no_randomness = false);
    rows.extend(send_many(&mut sim, 5, 2_000));
    assert!(sim.settle(minutes(1)));
    act(&mut sim, [Action::Restore { office: SENDER }]);
    rows.extend(send_many(&mut sim, 5, 2_000));
    assert!(sim.settle(minutes(1)));
    assert_eq!(rows_read(&sim), rows);
    assert!(count_of(&sim, "outbox_rolled_back") > 0);
    assert_eq!(count_of(&sim, "shared afresh after a restore"), 0);
    assert_no_breach(&mut sim);
}

#[test]
fn relays_tell_a_sender_of_a_rollback_within_its_last_run() {
    for has_sent_since in [false, true] {
        let mut sim = network(2);
        introduce(&mut sim);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        send_many(&mut sim, has_sent_since.into(), 10);
        sim.run_for(minutes(1));
        act(&mut sim, [Action::Restore { office: SENDER }]);
        sim.run_for(seconds(10));
        assert_eq!(count_of(&sim, "store_rolled_back"), u64::from(has_sent_since));
    }
}

#[test]
fn mail_that_is_accepted_with_no_link_hides_no_rollback_from_the_relays() {
    for goes_back in [false, true] {
        let mut sim = network(2);
        introduce(&mut sim);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        // It gets no ledger, so only the count shows that it is lost.
        sim.set_faults(SENDER, |office| office.no_randomness = true);
        send_many(&mut sim, 3, 10);
        sim.run_for(minutes(1));
        act(&mut sim, [Action::Cut(office(SENDER))]);
        act(&mut sim, goes_back.then_some(Action::Restore { office: SENDER }));
        for _ in 0..2 {
            send_many(&mut sim, 3, 10);
            sim.run_for(minutes(1));
            restart(&mut sim, SENDER);
        }
        act(&mut sim, [Action::Heal(office(SENDER))]);
        sim.run_for(minutes(2));
        assert_eq!(count_of(&sim, "store_rolled_back"), u64::from(goes_back));
    }
}

#[test]
fn relays_tell_a_sender_of_a_rollback_that_loses_only_ledgers() {
    for has_keyed_since in [false, true] {
        let mut sim = network(2);
        introduce(&mut sim);
        sim.set_faults(SENDER, |office| office.no_randomness = true);
        send_many(&mut sim, 3, 2_000);
        sim.run_for(minutes(1));
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        sim.set_faults(SENDER, |office| office.no_randomness = !has_keyed_since);
        sim.run_for(minutes(3));
        act(&mut sim, [Action::Restore { office: SENDER }]);
        sim.run_for(seconds(10));
        assert_eq!(count_of(&sim, "store_rolled_back"), u64::from(has_keyed_since));
    }
}

#[test]
fn mail_that_was_accepted_on_a_spent_budget_hides_no_rollback_once_it_has_left() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(SENDER, |office| office.budget_spent = true);
    send_many(&mut sim, 3, 2_000);
    sim.run_for(minutes(1));
    sim.set_faults(SENDER, |office| office.budget_spent = false);
    sim.run_for(minutes(3));
    act(&mut sim, [Action::Restore { office: SENDER }]);
    sim.run_for(seconds(10));
    assert_eq!(count_of(&sim, "store_rolled_back"), 1);
}

#[test]
fn mail_that_expires_with_no_link_hides_no_rollback_from_the_relays() {
    let mut sim = network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    send_many(&mut sim, 3, 10);
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Cut(office(SENDER)), Action::Restore { office: SENDER }]);
    let rows = [(); 3].map(|()| sim.send_within(SENDER, RECIPIENT, 10, minutes(1)));
    sim.run_for(minutes(3));
    assert!(rows.iter().all(|row| matches!(sim.progress(*row), Some(Progress::Failed { .. }))));
    restart(&mut sim, SENDER);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    sim.run_for(minutes(2));
    assert_eq!(count_of(&sim, "store_rolled_back"), 1, "the rollback went unnoticed");
}

#[test]
fn a_crash_on_a_spent_budget_hides_no_rollback() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(SENDER, |office| office.budget_spent = true);
    send_many(&mut sim, 3, 2_000);
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Kill(office(SENDER)), Action::Restore { office: SENDER }, Action::Start(office(SENDER))]);
    sim.run_for(seconds(10));
    assert_eq!(count_of(&sim, "store_rolled_back"), 1, "the rollback went unnoticed");
}

#[test]
fn starts_with_no_link_hide_no_rollback_from_the_relays() {
    for goes_back in [false, true] {
        let mut sim = network(2);
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        restart(&mut sim, SENDER);
        sim.run_for(seconds(10));
        act(&mut sim, [Action::Cut(office(SENDER))]);
        act(&mut sim, goes_back.then_some(Action::Restore { office: SENDER }));
        for _ in 0..2 {
            sim.run_for(seconds(1));
            restart(&mut sim, SENDER);
        }
        act(&mut sim, [Action::Heal(office(SENDER))]);
        sim.run_for(minutes(2));
        assert_eq!(count_of(&sim, "store_rolled_back"), u64::from(goes_back));
    }
}

#[test]
fn a_wiped_sender_does_not_leave_its_conversation_stuck_on_what_it_lost() {
    let mut sim = network(2);
    let first = introduce(&mut sim);
    keep_one_share_short(&mut sim);
    send_many(&mut sim, 3, 2_000);
    sim.run_for(seconds(2));
    act(&mut sim, [Action::Wipe { office: SENDER }]);
    sim.run_for(seconds(1));
    sim.set_filter(None);
    let last = sim.send(SENDER, RECIPIENT, 2_000);
    assert!(sim.settle(minutes(1)));
    assert_eq!(rows_read(&sim), [first, last]);
    assert_no_breach(&mut sim);
}

#[test]
fn when_both_go_back_a_message_may_be_shown_again_and_is_marked() {
    let mut sim = network(2);
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    let rows = deliver_five_unread(&mut sim);
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert!(sim.settle(minutes(1)));
    act(&mut sim, [Action::Restore { office: SENDER }, Action::Restore { office: RECIPIENT }]);
    let last = sim.send(SENDER, RECIPIENT, 10);
    assert!(sim.settle(minutes(1)));
    assert_eq!(rows_read(&sim), [&rows[..], &rows, &[last]].concat());
    assert_eq!(count_of(&sim, "shown again, and marked"), 5);
    assert_no_breach(&mut sim);
}

#[test]
fn retries_across_restarts_and_a_restore_expose_no_more_than_the_ledger() {
    let mut sim = network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let rows = send_many(&mut sim, 4, 10_000);
    sim.run_for(seconds(5));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    for attempt in 0..12 {
        let resent = count_of(&sim, "share sent again");
        let gone = attempt * 5;
        act(&mut sim, [Action::Leave { relay: gone }]);
        if attempt == 6 {
            act(&mut sim, [Action::Restore { office: SENDER }])
        } else {
            restart(&mut sim, SENDER)
        }
        sim.run_for(seconds(20));
        sim.replace(gone).unwrap();
        assert!(count_of(&sim, "share sent again") >= resent + rows.len() as u64, "attempt {attempt}");
    }
    assert_eq!(sim.readings().len(), 1);
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(2));
    let observed = sim.record().observed;
    let firsts = observed.sharings().iter().filter(|sharing| !observed.rescues().contains_key(&sharing.id));
    assert_eq!(firsts.count(), rows.len() + 1);
    // No start lasts the 24 s that a fourth rescue waits.
    assert!(observed.rescues().len() <= 3 * rows.len());
}

#[test]
fn nothing_more_reaches_a_revoked_office_and_its_mail_fails_visibly_or_waits_for_its_successor() {
    let mut sim = network(2);
    let first = introduce(&mut sim);
    let revocation = sim.revoke(RECIPIENT).unwrap();
    assert!(sim.hand_over(Node::Relay(0), &revocation));
    sim.run_for(seconds(10));
    assert_eq!(sim.status(RECIPIENT).unwrap().links_up, 0);
    let urgent = sim.send_within(SENDER, RECIPIENT, 1_000, minutes(1));
    let patient = sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(minutes(2));
    assert!(matches!(sim.progress(urgent), Some(Progress::Failed { reason: Reason::RecipientRevoked, .. })));
    assert_eq!(sim.activity(patient), Some(Activity::Waiting(Reason::RecipientRevoked)));
    assert_eq!(rows_read(&sim), [first]);

    sim.succeed(RECIPIENT, false).unwrap();
    assert!(sim.settle(minutes(2)));
    assert_eq!(rows_read(&sim), [first, patient]);
    assert_no_breach(&mut sim);
}

#[test]
fn an_incarnation_that_a_restore_revives_is_not_shown_after_a_later_one_even_to_a_wiped_recipient() {
    let mut sim = network(2);
    let mut rows = deliver_five_unread(&mut sim);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert!(sim.settle(minutes(1)));
    sim.run_for(seconds(1));
    let sender = Target::Node(Node::Office(SENDER));
    act(&mut sim, [Action::Kill(sender), Action::Start(sender), Action::Wipe { office: RECIPIENT }]);
    rows.push(sim.send(SENDER, RECIPIENT, 2_000));
    assert!(sim.settle(minutes(1)));
    act(&mut sim, [Action::Restore { office: SENDER }]);
    rows.push(sim.send(SENDER, RECIPIENT, 2_000));
    assert!(sim.settle(minutes(1)));
    assert_eq!(rows_read(&sim), rows);
    assert_no_breach(&mut sim);
}

/// Returns the marks of the message that both offices go back to before, if `go_back`, and of a later one.
fn marks_after_time_off(go_back: bool, has_new_relays: bool) -> Vec<bool> {
    let mut sim = network(2);
    let both = |action: fn(usize) -> Action| [SENDER, RECIPIENT].map(action);
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.set_faults(SENDER, |office| office.no_randomness = true);
    sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(5));
    act(&mut sim, [Action::Stop(office(SENDER))]);
    sim.run_for(seconds(5));
    sim.set_faults(SENDER, |office| office.no_randomness = false);
    act(&mut sim, both(|office| Action::Snapshot { office }));
    if go_back {
        act(&mut sim, both(|which| Action::Start(office(which))));
        assert!(sim.settle(minutes(1)));
    }
    act(&mut sim, both(|which| Action::Cut(office(which))));
    act(&mut sim, both(|office| Action::Restore { office }));
    act(&mut sim, both(|which| Action::Stop(office(which))));
    for relay in (0..72).filter(|_| has_new_relays) {
        act(&mut sim, [Action::Leave { relay }]);
        sim.replace(relay).unwrap();
        sim.run_for(seconds(5));
    }
    act(&mut sim, both(|which| Action::Heal(office(which))));
    act(&mut sim, both(|which| Action::Start(office(which))));
    sim.run_for(minutes(1));
    sim.send(SENDER, RECIPIENT, 100);
    assert!(sim.settle(minutes(1)));
    assert_no_breach(&mut sim);
    sim.record().received.iter().rev().take(2).rev().map(|reading| reading.redelivered).collect()
}

#[test]
fn mail_that_both_offices_may_have_forgotten_is_marked_unless_relays_remember_them() {
    assert_eq!(marks_after_time_off(true, true), [true, false]);
    assert_eq!(marks_after_time_off(false, false), [false, false]);
}

/// Returns the marks of all that is read. The copies are of running offices, and the message is collected within seconds.
/// The relays hear of its leaving only if its sender `was_quiet` while it waited.
fn marks_after_live_snapshots(has_untold_mail: bool, was_quiet: bool) -> Vec<bool> {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.run_for(minutes(1));
    // The mail the other way begins a pause between rounds of news at both ends.
    sim.set_faults(SENDER, |office| office.no_randomness = true);
    sim.send(SENDER, RECIPIENT, 100);
    if !was_quiet {
        sim.send(RECIPIENT, SENDER, 100);
    }
    sim.run_for(seconds(if was_quiet { 60 } else { 5 }));
    sim.send(RECIPIENT, SENDER, 100);
    sim.run_for(seconds(if was_quiet { 2 } else { 30 }));
    if has_untold_mail {
        sim.send(RECIPIENT, SENDER, 100);
        sim.run_for(seconds(1));
    }
    act(&mut sim, [Action::Snapshot { office: SENDER }, Action::Snapshot { office: RECIPIENT }]);
    sim.set_faults(SENDER, |office| office.no_randomness = false);
    assert!(sim.settle(seconds(15)));
    let before = sim.record().received.len();
    act(&mut sim, [Action::Restore { office: SENDER }, Action::Restore { office: RECIPIENT }]);
    sim.run_for(minutes(1));
    assert_eq!(count_of(&sim, "store_rolled_back"), u64::from(was_quiet));
    sim.record().received[before..].iter().map(|reading| reading.redelivered).collect()
}

#[test]
fn mail_is_marked_if_both_disks_show_that_the_relays_had_not_heard_the_latest() {
    assert_eq!([false, true].map(|was_quiet| marks_after_live_snapshots(true, was_quiet)), [[true]; 2]);
}

#[test]
fn mail_is_marked_though_both_rollbacks_undo_only_what_no_relay_had_heard_of() {
    let marks = [false, true].map(|was_quiet| marks_after_live_snapshots(false, was_quiet));
    assert_eq!(marks, [[true]; 2], "it came again unmarked");
}

/// Both offices go back to a quiet spell as soon as a message has been read. On their thin links a round of news takes longer.
fn after_rollback_to_a_quiet_spell(has_mail_waited: bool, is_news_lost: bool) -> Sim {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices.iter_mut().for_each(|office| office.up_mbit_s = 0.4);
    let mut sim = up(&workload);
    introduce(&mut sim);
    sim.set_faults(SENDER, |office| office.no_randomness = true);
    let waiting = has_mail_waited.then(|| sim.send(SENDER, RECIPIENT, 100));
    sim.run_for(minutes(3));
    act(&mut sim, [Action::Snapshot { office: SENDER }, Action::Snapshot { office: RECIPIENT }]);
    // A link that loses the news loses the ping behind it too.
    sim.set_filter(Some(Box::new(move |_, frame| {
        !is_news_lost || !matches!(frame, Frame::Hello { .. } | Frame::Ping)
    })));
    sim.set_faults(SENDER, |office| office.no_randomness = false);
    let row = waiting.unwrap_or_else(|| sim.send(SENDER, RECIPIENT, 100));
    if !sim.run_until(seconds(3), |sim| sim.wait_of(row).is_some()) {
        sim.set_filter(None);
    }
    assert!(sim.run_until(minutes(2), |sim| sim.wait_of(row).is_some()));
    [SENDER, RECIPIENT].into_iter().for_each(|which| sim.cut_power(Node::Office(which)));
    sim.run_for(seconds(1));
    sim.set_filter(None);
    for which in [SENDER, RECIPIENT] {
        act(&mut sim, [Action::Restore { office: which }, Action::Start(office(which))]);
    }
    sim.run_for(minutes(2));
    sim
}

fn marks(sim: &Sim) -> Vec<bool> {
    sim.record().received.iter().map(|reading| reading.redelivered).collect()
}

#[test]
fn mail_is_marked_though_both_go_back_to_a_quiet_spell_as_soon_as_it_has_been_read() {
    assert_eq!(marks(&after_rollback_to_a_quiet_spell(true, false)), [false, false, true]);
}

#[test]
fn a_rollback_that_loses_a_ledger_before_the_relays_hear_of_it_fails_its_audit() {
    assert!(after_rollback_to_a_quiet_spell(false, true).header(SENDER).unwitnessed_at.is_some());
}

#[test]
fn mail_is_marked_though_both_go_back_and_the_news_ahead_of_it_was_lost() {
    assert_eq!(marks(&after_rollback_to_a_quiet_spell(true, true)), [false, false, true], "it came again unmarked");
}

/// `audit check` goes by this date, as `tests/bugs/audits/recipient_shows_lost_ledgers.py` shows.
#[test]
fn a_rollback_that_no_relay_remembers_fails_its_audit() {
    let mut sim = network(2);
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Snapshot { office: SENDER }, Action::Start(office(SENDER))]);
    sim.send(SENDER, RECIPIENT, 100);
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.header(SENDER).unwitnessed_at, None);
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Stop(office(SENDER))]);
    for relay in 0..72 {
        act(&mut sim, [Action::Leave { relay }]);
        sim.replace(relay).unwrap();
        sim.run_for(seconds(5));
    }
    act(&mut sim, [Action::Restore { office: SENDER }, Action::Start(office(SENDER))]);
    sim.run_for(minutes(2));
    assert_eq!(count_of(&sim, "start unwitnessed"), 1);
    assert!(
        sim.header(SENDER).unwitnessed_at.is_some_and(|at| at < Time::MAX),
        "its audit passes without the lost ledger"
    );
}
