//! Mail between offices that are never on together, and mailboxes that cannot be trusted.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Priority, Workload};
use splitmesh_planted::{Bug, plant};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::Frame;
use std::time::Duration;

pub const MAILBOX: usize = 2;
pub const THIRD: usize = 3;

pub fn workload() -> Workload {
    let mut workload = uniform_workload(12, 72, 4);
    [SENDER, RECIPIENT].into_iter().for_each(|office| workload.offices[office].mailbox = Some(MAILBOX));
    workload
}

/// The recipient has named its mailbox, and is off.
pub fn recipient_away(workload: &Workload) -> Sim {
    let mut sim = up(workload);
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim
}

/// One of the pair comes on for a while, once the other has gone off.
pub fn shift(sim: &mut Sim, on: usize, time: Duration) {
    act(sim, [Action::Stop(office(SENDER + RECIPIENT - on)), Action::Start(office(on))]);
    sim.run_for(time);
}

pub fn day(sim: &mut Sim) {
    [RECIPIENT, SENDER].into_iter().for_each(|on| shift(sim, on, minutes(1)));
}

#[track_caller]
pub fn await_held(sim: &mut Sim, rows: &[usize]) {
    assert!(sim.run_until(minutes(5), |sim| rows.iter().all(|row| sim.is_held(*row))));
}

fn bytes_down(sim: &Sim) -> u64 {
    sim.pipes(Node::Office(RECIPIENT)).1.bytes
}

#[test]
fn an_hour_a_day_at_different_hours_carries_mail_and_receipts_with_no_mark() {
    let mut sim = recipient_away(&workload());
    for _ in 0..3 {
        let mut rows = send_many(&mut sim, 20, 4_000);
        rows.push(sim.send_as(
            SENDER,
            RECIPIENT,
            300_000,
            Mail { channel: Some(0), priority: Priority::Bulk, ..Mail::default() },
        ));
        sim.run_for(minutes(60));
        assert!(rows.iter().all(|row| sim.is_held(*row)));
        shift(&mut sim, RECIPIENT, minutes(60));
        shift(&mut sim, SENDER, seconds(30));
        assert!(rows.iter().all(|row| sim.progress(*row) == Some(Progress::Collected)));
    }
    assert_eq!(count_of(&sim, "marked, though shown for the first time"), 0);
    assert_eq!(count_of(&sim, "held"), 63, "each was deposited once");
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_mailbox_costs_offices_that_are_both_on_neither_time_nor_parcels() {
    let waits = [workload(), uniform_workload(12, 72, 4)].map(|workload| {
        let mut sim = up(&workload);
        sim.run_for(seconds(30));
        introduce(&mut sim);
        let rows = [4_000, 500_000].map(|bytes| sim.send(SENDER, RECIPIENT, bytes));
        assert_all_delivered(&mut sim, minutes(1));
        sim.run_for(minutes(5));
        assert_eq!(sim.status(MAILBOX).unwrap().counters.messages_keyed, 0);
        rows.map(|row| sim.wait_of(row).unwrap())
    });
    assert!(waits[0].iter().zip(waits[1]).all(|(with, without)| *with <= without.mul_f64(1.05)), "{waits:?}");
}

#[test]
fn held_mail_crosses_a_thin_link_once_though_its_sender_is_on() {
    let mut workload = workload();
    workload.offices[RECIPIENT].down_mbit_s = 1.0;
    let mut sim = recipient_away(&workload);
    let rows = send_many(&mut sim, 4, 1_000_000);
    await_held(&mut sim, &rows);
    let before = bytes_down(&sim);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    let later = sim.send(SENDER, RECIPIENT, 10);
    assert_all_delivered(&mut sim, minutes(5));
    // On 72 relays a message takes 2.3 times its size.
    assert!(bytes_down(&sim) - before < 11_000_000, "{}", bytes_down(&sim) - before);
    assert_eq!(rows_read(&sim), [rows, vec![later]].concat());
}

#[test]
fn mail_that_a_mailbox_keeps_goes_directly_once_both_are_on() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(MAILBOX, |mailbox| mailbox.cheating = 1.0);
    let rows = send_many(&mut sim, 3, 4_000);
    await_held(&mut sim, &rows);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_all_delivered(&mut sim, seconds(45));
}

#[test]
fn mail_that_a_mailbox_lost_without_a_trace_is_found_missing_and_sealed_again() {
    let mut sim = recipient_away(&workload());
    act(&mut sim, [Action::Snapshot { office: MAILBOX }]);
    let rows = send_many(&mut sim, 3, 4_000);
    await_held(&mut sim, &rows);
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Restore { office: MAILBOX }]);
    day(&mut sim);
    assert!(rows_read(&sim).is_empty());
    (0..2).for_each(|_| day(&mut sim));
    assert_eq!(rows_read(&sim), rows);
    assert_all_delivered(&mut sim, seconds(1));
}

#[test]
fn a_recipient_that_lost_its_disk_gets_its_uncollected_mail_back_marked_and_no_replay_of_the_rest() {
    let mut sim = recipient_away(&workload());
    let collected = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[collected]);
    day(&mut sim);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    let uncollected = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[uncollected]);
    day(&mut sim);
    assert_eq!(sim.progress(uncollected), Some(Progress::Delivered));

    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Wipe { office: RECIPIENT }]);
    (0..30).for_each(|_| sim.replay_parcel(MAILBOX, None));
    (0..2).for_each(|_| day(&mut sim));
    assert_eq!(sim.progress(uncollected), Some(Progress::Collected));
    assert_eq!([count_of(&sim, "delivered again after a rollback"), count_of(&sim, "shown again, and marked")], [1, 1]);
    assert_no_breach(&mut sim);
}

#[test]
fn held_mail_that_is_cancelled_or_late_is_overdue_until_the_recipients_word() {
    let mut sim = recipient_away(&workload());
    let first = sim.send(SENDER, RECIPIENT, 100);
    let (cancelled, late) = (sim.send(SENDER, RECIPIENT, 100), sim.send_within(SENDER, RECIPIENT, 100, minutes(2)));
    let last = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[first, cancelled, late, last]);
    sim.cancel(cancelled);
    sim.run_for(minutes(3));
    let reasons = [Reason::Cancelled, Reason::Deadline];
    assert_eq!([cancelled, late].map(|row| sim.progress(row)), reasons.map(|reason| Some(Progress::Overdue(reason))));
    day(&mut sim);
    let failed = reasons.map(|reason| Some(Progress::Failed { reason, maybe_delivered: false }));
    assert_eq!([cancelled, late].map(|row| sim.progress(row)), failed);
    assert_eq!(rows_read(&sim), [first, last]);
    assert_no_breach(&mut sim);
}

#[test]
fn a_sender_that_fills_its_part_of_a_quota_shuts_out_neither_other_senders_nor_its_own_urgent_mail() {
    let mut sim = recipient_away(&workload());
    sim.configure(MAILBOX, |config| config.mailbox_quota_bytes = 1_000_000);
    restart(&mut sim, MAILBOX);
    let rows = send_many(&mut sim, 20, 100_000);
    sim.run_for(minutes(10));
    assert_eq!(rows.iter().filter(|row| sim.is_held(**row)).count(), 5);
    assert_eq!(sim.activity(rows[5]), Some(Activity::Waiting(Reason::MailboxFull)));
    let urgent = sim.send_as(SENDER, RECIPIENT, 50_000, Mail { priority: Priority::Urgent, ..Mail::default() });
    let other = sim.send(THIRD, RECIPIENT, 100_000);
    assert!(sim.run_until(seconds(30), |sim| sim.is_held(urgent) && sim.is_held(other)));
    (0..4).for_each(|_| day(&mut sim));
    assert_all_delivered(&mut sim, seconds(1));
}

/// Only one seed in some hundreds comes upon this.
#[test]
#[should_panic(expected = "and not marked `redelivered`")]
fn sealed_mail_that_is_replayed_to_a_new_store_is_caught() {
    plant(Some(Bug::IgnoreSealedEpoch));
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    await_held(&mut sim, &[row]);
    shift(&mut sim, RECIPIENT, minutes(1));
    act(&mut sim, [Action::Wipe { office: RECIPIENT }]);
    sim.run_for(minutes(1));
    (0..20).for_each(|_| sim.replay_parcel(MAILBOX, None));
    sim.run_for(minutes(1));
    assert!(sim.breaches().is_empty(), "{:?}", sim.breaches());
}

#[test]
fn a_replay_is_refused_after_the_recipient_has_forgotten_its_queue() {
    let mut sim = recipient_away(&workload());
    let on_channel =
        |sim: &mut Sim, channel| sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(channel), ..Mail::default() });
    let first = on_channel(&mut sim, 0);
    await_held(&mut sim, &[first]);
    // Eleven days of 99 channels are more queues than a recipient keeps cursors for.
    for _ in 0..11 {
        day(&mut sim);
        let rows: Vec<usize> = (1..100).map(|channel| on_channel(&mut sim, channel)).collect();
        await_held(&mut sim, &rows);
    }
    shift(&mut sim, RECIPIENT, minutes(1));
    sim.replay_parcel(MAILBOX, Some(0));
    day(&mut sim);
    let again = on_channel(&mut sim, 0);
    await_held(&mut sim, &[again]);
    day(&mut sim);
    assert_eq!((sim.readings().len(), sim.progress(again)), (2 + 11 * 99, Some(Progress::Collected)));
    assert_no_breach(&mut sim);
}

#[test]
fn an_epoch_that_is_claimed_on_a_peers_word_voids_no_held_mail() {
    let mut sim = recipient_away(&workload());
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }, Action::Start(office(RECIPIENT))]);
    sim.send(RECIPIENT, THIRD, 10);
    assert!(sim.settle(minutes(1)));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, 10);
    await_held(&mut sim, &[row]);

    // Only the peer is to tell of the rollback.
    sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::Vacancy { has_missed_a_start: Some(_), .. }))));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Stop(office(MAILBOX)), Action::Restore { office: RECIPIENT }]);
    sim.send(THIRD, RECIPIENT, 10);
    sim.run_for(minutes(1));
    assert_eq!(count_of(&sim, "outbox_lost"), 1);
    act(&mut sim, [Action::Start(office(MAILBOX))]);
    sim.run_for(minutes(1));
    shift(&mut sim, SENDER, minutes(1));
    assert_eq!((sim.progress(row), count_of(&sim, "held")), (Some(Progress::Collected), 1));
}

#[test]
fn delivered_mail_that_is_lost_and_cannot_be_sealed_again_is_reported_lost() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    day(&mut sim);
    sim.damage(sim.id(row).unwrap());
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Wipe { office: RECIPIENT }]);
    (0..2).for_each(|_| day(&mut sim));
    assert_eq!(sim.progress(row), Some(Progress::DeliveredButLost));
    assert_no_breach(&mut sim);
}

#[test]
fn a_spent_budget_at_any_of_the_three_lets_only_urgent_mail_and_its_receipt_through() {
    for metered in [SENDER, MAILBOX, RECIPIENT] {
        let mut sim = recipient_away(&workload());
        sim.set_faults(metered, |office| office.budget_spent = true);
        sim.send(SENDER, RECIPIENT, 1_000_000);
        let urgent = sim.send_as(SENDER, RECIPIENT, 4_000, Mail { priority: Priority::Urgent, ..Mail::default() });
        sim.run_for(minutes(2));
        day(&mut sim);
        assert_eq!((rows_read(&sim), sim.progress(urgent)), (vec![urgent], Some(Progress::Collected)), "at {metered}");
        sim.set_faults(metered, |office| office.budget_spent = false);
        sim.run_for(minutes(2));
        day(&mut sim);
        assert_all_delivered(&mut sim, seconds(1));
    }
}

#[test]
fn a_restored_sender_takes_no_receipt_from_a_store_that_has_been_replaced() {
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.cancel(row);
    sim.run_for(minutes(1));
    day(&mut sim);
    assert!(matches!(sim.progress(row), Some(Progress::Failed { .. })));

    // The cancel is forgotten at both ends, and the new store gets the message.
    act(&mut sim, [Action::Wipe { office: RECIPIENT }, Action::Restore { office: SENDER }]);
    assert_read_within(&mut sim, row, minutes(5));
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Stop(office(SENDER))]);
    // The mailbox has had the message, its tombstone, and then the receipt that tells of the skip.
    sim.replay_parcel(MAILBOX, Some(2));
    act(&mut sim, [Action::Restore { office: SENDER }]);
    sim.run_for(minutes(1));
    assert_eq!(sim.progress(row), Some(Progress::Pending));
    day(&mut sim);
    assert_eq!(sim.progress(row), Some(Progress::Collected));
}

#[test]
fn mail_that_went_directly_to_a_folder_since_copied_back_fails_as_maybe_delivered() {
    let mut sim = up(&workload());
    introduce(&mut sim);
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    filter_control(&mut sim, RECIPIENT, SENDER, |_| false);
    let row = sim.send(SENDER, RECIPIENT, 100);
    assert_read_within(&mut sim, row, seconds(1));
    sim.cancel(row);
    sim.run_for(ms(10));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Restore { office: RECIPIENT }]);
    (0..2).for_each(|_| day(&mut sim));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Cancelled, maybe_delivered: true }));
    assert_no_breach(&mut sim);
}

/// The message arrives in spite of its cancel. Its tombstone comes only once the recipient's folder has gone back.
#[test]
fn a_late_tombstone_does_not_keep_a_lost_message_from_being_sent_again() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    sim.set_faults(MAILBOX, |office| office.cheating = 1.0);
    sim.cancel(row);
    sim.run_for(seconds(10));
    sim.set_faults(MAILBOX, |office| office.cheating = 0.0);
    day(&mut sim);
    assert_eq!(sim.progress(row), Some(Progress::Delivered));

    act(
        &mut sim,
        [Action::Stop(office(SENDER)), Action::Restore { office: RECIPIENT }, Action::Start(office(RECIPIENT))],
    );
    sim.run_for(minutes(1));
    sim.replay_parcel(MAILBOX, Some(1));
    sim.run_for(minutes(1));
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert!(sim.settle(minutes(5)));
    assert_eq!(sim.progress(row), Some(Progress::Collected));
    assert_no_breach(&mut sim);
}

#[test]
fn a_mailbox_drops_expired_parcels_for_an_office_that_never_returns() {
    let mut sim = recipient_away(&workload());
    sim.configure(MAILBOX, |config| std::sync::Arc::make_mut(&mut config.tuning).office.parcel_life = minutes(10));
    restart(&mut sim, MAILBOX);
    let rows = send_many(&mut sim, 3, 1_000);
    await_held(&mut sim, &rows);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    restart(&mut sim, MAILBOX);
    sim.run_for(minutes(11));
    assert_eq!(sim.unsettled(MAILBOX).count(), 0);
    (0..3).for_each(|_| day(&mut sim));
    assert_all_delivered(&mut sim, seconds(1));
}

/// A round trip between two offices takes about 100 ms.
#[test]
fn mail_for_an_office_that_shut_down_is_held_in_a_few_round_trips_despite_jammers() {
    for (has_just_written, jammers) in [(false, 0), (true, 0), (false, 6)] {
        let mut workload = workload();
        workload.delays_ms = vec![vec![20.0]];
        let mut sim = up(&workload);
        act(&mut sim, (0..jammers).map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
        sim.run_for(seconds(10));
        introduce(&mut sim);
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        sim.run_for(if has_just_written { seconds(1) } else { minutes(60) });
        let (start, row) = (sim.now(), sim.send(SENDER, RECIPIENT, 4_000));
        await_held(&mut sim, &[row]);
        assert!(sim.now() - start < ms(if has_just_written { 800 } else { 400 }), "{:?}", sim.now() - start);
    }
}

#[test]
fn a_sender_without_a_mailbox_takes_its_receipts_before_it_inquires() {
    let mut workload = workload();
    workload.offices[SENDER].mailbox = None;
    let mut sim = recipient_away(&workload);
    let rows = send_many(&mut sim, 3, 100);
    await_held(&mut sim, &rows);
    day(&mut sim);
    assert_all_delivered(&mut sim, seconds(1));
    assert_eq!(sim.status(SENDER).unwrap().counters.messages_keyed, 0);
}

/// A folder that was copied back greets under its old store's name, and only then learns that it needs a new one.
#[test]
fn mail_offered_to_a_restored_office_is_not_marked_when_it_goes_on_by_mailbox() {
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    introduce(&mut sim);
    for action in [Action::Snapshot { office: RECIPIENT }, Action::Wipe { office: RECIPIENT }] {
        act(&mut sim, [action]);
        sim.run_for(seconds(30));
    }
    // The recipient misses an update, so the two meet before its roster is confirmed and it can claim an epoch.
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Wipe { office: THIRD }]);
    sim.run_for(seconds(10));
    sim.set_filter(Some(Box::new(|at, frame| at != Node::Office(RECIPIENT) || !matches!(frame, Frame::Update(_)))));
    act(&mut sim, [Action::Restore { office: RECIPIENT }]);
    sim.send(SENDER, RECIPIENT, 10);
    sim.run_for(seconds(3));
    sim.set_filter(None);
    sim.run_for(seconds(30));
    let marked = count_of(&sim, "marked, though shown for the first time");
    keep_one_share_short(&mut sim);
    let rows = send_many(&mut sim, 3, 4_000);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim.set_filter(None);
    await_held(&mut sim, &rows);
    day(&mut sim);
    assert!(rows.iter().all(|row| sim.progress(*row) == Some(Progress::Collected)));
    assert_eq!(count_of(&sim, "marked, though shown for the first time"), marked);
    assert_no_breach(&mut sim);
}

#[test]
fn mail_that_a_busy_mailbox_has_lost_goes_directly_within_seconds() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(MAILBOX, |mailbox| mailbox.cheating = 1.0);
    let rows = [Priority::Urgent, Priority::Normal]
        .map(|priority| sim.send_as(SENDER, RECIPIENT, 4_000, Mail { priority, ..Mail::default() }));
    await_held(&mut sim, &rows);
    // By then the sender has dropped the transfers that it began before it found the recipient away.
    sim.run_for(seconds(30));
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    for _ in 0..10 {
        sim.send(MAILBOX, RECIPIENT, 100);
        sim.send_as(SENDER, RECIPIENT, 100, Mail { channel: Some(0), ..Mail::default() });
        sim.run_for(seconds(1));
    }
    assert!(rows.iter().all(|row| sim.wait_of(*row).is_some()));
    assert_all_delivered(&mut sim, minutes(1));
}

/// The store keys no message that has settled, so the train's shares of that one would have no ledger.
#[test]
fn a_train_does_not_leave_if_one_of_its_messages_was_collected_while_it_was_split() {
    for slowness in [10, 15, 20].map(seconds) {
        let mut sim = recipient_away(&workload());
        let urgent = Mail { priority: Priority::Urgent, ..Mail::default() };
        sim.send(SENDER, RECIPIENT, 100);
        sim.run_for(seconds(30));
        let held = [(); 3].map(|()| sim.send_as(SENDER, RECIPIENT, 100, urgent));
        await_held(&mut sim, &held);
        act(&mut sim, [Action::Stop(office(MAILBOX))]);
        let last = sim.send_as(SENDER, RECIPIENT, 100, urgent);
        sim.run_for(seconds(1));
        sim.set_faults(SENDER, |office| office.slowness = slowness);
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        let is_being_split = |_| {
            sim.run_for(ms(100));
            sim.activity(last) == Some(Activity::Sending)
        };
        assert!((0..3_000).any(is_being_split));
        sim.set_faults(MAILBOX, |office| office.cheating = 1.0);
        sim.set_faults(SENDER, |office| office.slowness = Duration::ZERO);
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        assert_all_delivered(&mut sim, minutes(5));
    }
}

/// A crash looks like the rollback of a run that went on to open that mail. The doubt outlasts a start with no link.
#[test]
fn a_recipients_power_cut_marks_the_mail_that_is_sealed_until_it_is_next_online_and_no_later_mail() {
    let mut sim = recipient_away(&workload());
    for is_cut in [true, false, false] {
        let rows = send_many(&mut sim, 5, 4_000);
        await_held(&mut sim, &rows);
        shift(&mut sim, RECIPIENT, minutes(1));
        if is_cut {
            act(&mut sim, [Action::Kill(office(RECIPIENT)), Action::Cut(office(RECIPIENT))]);
            shift(&mut sim, RECIPIENT, seconds(10));
            act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Heal(office(RECIPIENT))]);
        }
        shift(&mut sim, SENDER, minutes(5));
    }
    let marks: Vec<_> = sim.record().received.iter().map(|reading| reading.redelivered).collect();
    assert_eq!(marks, [[false; 5], [true; 5], [false; 5]].concat());
    assert_no_breach(&mut sim);
}

#[test]
fn a_members_restart_marks_no_held_mail_though_all_once_lost_power() {
    let mut sim = up(&workload());
    sim.found_members(RECIPIENT, 3, Duration::from_millis(5));
    sim.run_for(seconds(20));
    sim.cut_all_members(RECIPIENT);
    sim.seats().into_iter().for_each(|seat| sim.restart_member(seat));
    sim.run_for(minutes(1));
    sim.seats().into_iter().for_each(|seat| sim.cut_member_from_relays(seat, true));
    sim.run_for(minutes(1));
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    for seat in sim.seats() {
        sim.kill_member(seat, false);
        sim.restart_member(seat);
        sim.run_for(seconds(5));
    }
    sim.seats().into_iter().for_each(|seat| sim.cut_member_from_relays(seat, false));
    sim.run_for(minutes(3));
    assert_eq!(Vec::from_iter(sim.record().received.iter().map(|reading| reading.redelivered)), [false]);
}

#[test]
fn a_replay_after_a_rollback_that_no_relay_remembers_is_marked() {
    let mut sim = recipient_away(&workload());
    act(&mut sim, [Action::Snapshot { office: RECIPIENT }]);
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    await_held(&mut sim, &[row]);
    shift(&mut sim, RECIPIENT, minutes(1));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    for relay in 0..72 {
        act(&mut sim, [Action::Leave { relay }]);
        sim.replace(relay).unwrap();
        sim.run_for(seconds(5));
    }
    act(&mut sim, [Action::Restore { office: RECIPIENT }, Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(2));
    // The relays bear this start out, and the doubt must outlast it.
    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(2));
    sim.replay_parcel(MAILBOX, Some(0));
    sim.run_for(minutes(2));
    let shown = ["shown again, and marked", "replayed unmarked to a folder that was copied back"];
    let [marked, unmarked] = shown.map(|how| count_of(&sim, how));
    assert_eq!(marked + unmarked, 1);
    assert_eq!(unmarked, 0, "it comes again with no mark");

    act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(SENDER))]);
    sim.run_for(minutes(2));
    let later = sim.send(SENDER, RECIPIENT, 1_000);
    await_held(&mut sim, &[later]);
    shift(&mut sim, RECIPIENT, minutes(1));
    let marks: Vec<_> = sim.record().received.iter().map(|reading| reading.redelivered).collect();
    assert_eq!(marks, [false, true, false]);
}
