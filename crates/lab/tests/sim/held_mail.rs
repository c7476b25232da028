//! What `held` means, and what stops or must not stop mail that a mailbox has.

use crate::mailboxes::{MAILBOX, THIRD, await_held, day, recipient_away, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim};
use splitmesh_lab::workload::{Action, Node, Priority};
use splitmesh_protocol::store::{Progress, Reason};
use std::sync::Arc;
use std::time::Duration;

fn failed(reason: Reason) -> Option<Progress> {
    Some(Progress::Failed { reason, maybe_delivered: false })
}

#[test]
fn a_member_that_dies_or_stalls_while_its_office_fetches_loses_no_held_mail() {
    for (member, dies) in (0..3).flat_map(|member| [(member, true), (member, false)]) {
        let mut sim = recipient_away(&workload());
        let rows: Vec<usize> = (0..60).map(|nth| sim.send([SENDER, THIRD][nth % 2], RECIPIENT, 20_000)).collect();
        await_held(&mut sim, &rows);
        act(&mut sim, [SENDER, THIRD, MAILBOX].map(|which| Action::Stop(office(which))));
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        sim.found_members(RECIPIENT, 3, Duration::from_millis(5));
        sim.run_for(seconds(20));
        let seat = (RECIPIENT, member);
        if dies {
            sim.kill_member(seat, true)
        } else {
            sim.pause_member(seat, true)
        }
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        sim.run_for(seconds(10));
        sim.drop_from_view(seat);
        sim.run_for(minutes(2));
        assert_eq!(sim.readings().len(), rows.len(), "member {member}, dies: {dies}");
        assert!(sim.breaches().is_empty());
    }
}

#[test]
fn members_leave_held_mail_at_the_mailbox_until_it_has_room() {
    let mut sim = recipient_away(&workload());
    sim.set_faults(RECIPIENT, |office| (office.inbox_limit, office.reader) = (Some(1_000_000), Reader::Away));
    let rows: Vec<usize> = (0..30).map(|nth| sim.send([SENDER, THIRD][nth % 2], RECIPIENT, 100_000)).collect();
    await_held(&mut sim, &rows);
    act(&mut sim, [SENDER, THIRD, MAILBOX].map(|which| Action::Stop(office(which))));
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    sim.found_members(RECIPIENT, 3, Duration::from_millis(5));
    sim.run_for(seconds(20));
    act(&mut sim, [Action::Start(office(MAILBOX))]);
    sim.run_for(minutes(5));
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    sim.run_for(minutes(2));
    assert_eq!(sim.readings().len(), rows.len());
}

#[test]
fn a_cancel_stops_held_mail_of_any_priority_once_its_sender_is_off() {
    for priority in [Priority::Urgent, Priority::Normal, Priority::Bulk] {
        let mut sim = recipient_away(&workload());
        let mail = Mail { priority, ..Mail::default() };
        let rows: Vec<usize> = (0..6).map(|_| sim.send_as(SENDER, RECIPIENT, 100, mail)).collect();
        await_held(&mut sim, &rows);
        [0, 2, 3, 5].into_iter().for_each(|nth| sim.cancel(rows[nth]));
        sim.run_for(seconds(10));
        day(&mut sim);
        assert_eq!(rows_read(&sim), [rows[1], rows[4]], "{priority:?}");
        assert_eq!(sim.progress(rows[0]), failed(Reason::Cancelled));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn held_mail_behind_a_cancelled_message_arrives_though_its_channel_was_long_quiet() {
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    let first = introduce(&mut sim);
    for _ in 0..10 {
        act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
        sim.send(SENDER, THIRD, 10);
        assert!(sim.settle(minutes(1)));
    }
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let rows = [2_000_000, 10, 10, 10].map(|bytes| sim.send(SENDER, RECIPIENT, bytes));
    await_held(&mut sim, &rows);
    sim.cancel(rows[0]);
    sim.run_for(seconds(10));
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim).into_iter().filter(|row| *row >= rows[0] || *row == first).count(), 4);
    assert!(sim.wait_of(rows[0]).is_none());
    assert_no_breach(&mut sim);
}

#[test]
fn a_deadline_that_passes_while_the_sender_is_off_stops_held_mail() {
    let mut sim = recipient_away(&workload());
    let (late, next) = (sim.send_within(SENDER, RECIPIENT, 100, minutes(5)), sim.send(SENDER, RECIPIENT, 100));
    await_held(&mut sim, &[late, next]);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    sim.run_for(minutes(10));
    day(&mut sim);
    assert_eq!((rows_read(&sim), sim.progress(late)), (vec![next], failed(Reason::Deadline)));
    assert_eq!(count_of(&sim, "outbox_rolled_back"), 0);
    assert_no_breach(&mut sim);
}

#[test]
fn mail_is_held_no_longer_once_its_recipient_or_mailbox_is_revoked() {
    for revoked in [RECIPIENT, MAILBOX] {
        let mut sim = recipient_away(&workload());
        let row = sim.send(SENDER, RECIPIENT, 100);
        await_held(&mut sim, &[row]);
        let update = sim.revoke(revoked).unwrap();
        assert!(sim.hand_over(Node::Office(THIRD), &update));
        assert!(sim.run_until(minutes(1), |sim| !sim.is_held(row)));
    }
}

#[test]
fn a_recipient_warns_of_held_mail_from_a_key_that_has_ended() {
    for has_successor in [false, true] {
        let mut sim = recipient_away(&workload());
        let row = sim.send(SENDER, RECIPIENT, 100);
        await_held(&mut sim, &[row]);
        if has_successor {
            sim.succeed(SENDER, false).unwrap();
        } else {
            let update = sim.revoke(SENDER).unwrap();
            assert!(sim.hand_over(Node::Office(THIRD), &update));
        }
        sim.run_for(minutes(1));
        shift(&mut sim, RECIPIENT, minutes(1));
        assert_eq!((sim.readings().len(), count_of(&sim, "held_mail_dropped")), (0, 1));
    }
}

fn with_parcel_life(sim: &mut Sim, life: Duration) {
    for which in [SENDER, MAILBOX] {
        sim.configure(which, |config| Arc::make_mut(&mut config.tuning).office.parcel_life = life);
        act(sim, [Action::Stop(office(which)), Action::Start(office(which))]);
    }
}

#[test]
fn an_old_receipt_does_not_put_off_the_renewal_of_held_mail() {
    let mut workload = workload();
    workload.offices[SENDER].mailbox = Some(THIRD);
    let mut sim = recipient_away(&workload);
    with_parcel_life(&mut sim, minutes(30));
    let first = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[first]);
    shift(&mut sim, RECIPIENT, minutes(1));
    act(&mut sim, [Action::Stop(office(THIRD))]);
    shift(&mut sim, SENDER, seconds(1));
    let second = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[second]);
    sim.run_for(minutes(15));
    act(&mut sim, [Action::Start(office(THIRD))]);
    sim.run_for(minutes(17));
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim), [first, second]);
}

#[test]
fn cancelled_mail_for_a_revoked_office_fails_only_once_its_held_copy_is_too_late() {
    let mut sim = recipient_away(&workload());
    let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(30));
    await_held(&mut sim, &[row]);
    let update = sim.revoke(RECIPIENT).unwrap();
    assert!(sim.hand_over(Node::Office(THIRD), &update));
    sim.run_for(minutes(1));
    sim.cancel(row);
    sim.run_for(minutes(25));
    assert_eq!(sim.progress(row), Some(Progress::Overdue(Reason::Cancelled)));
    sim.run_for(minutes(8));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::RecipientRevoked, maybe_delivered: true }));
}

#[test]
fn a_message_that_is_damaged_at_both_ends_is_reported_lost() {
    let mut sim = network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let row = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(10));
    sim.damage(sim.id(row).unwrap());
    sim.damage_in_inbox(sim.id(row).unwrap());
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    sim.run_for(minutes(1));
    assert_eq!(sim.progress(row), Some(Progress::DeliveredButLost));
}

#[test]
fn shares_of_a_message_that_then_comes_by_mailbox_leave_the_share_log() {
    let mut workload = workload();
    workload.offices[RECIPIENT].down_mbit_s = 1.0;
    let mut sim = up(&workload);
    sim.run_for(seconds(10));
    let row = sim.send(SENDER, RECIPIENT, 2_000_000);
    sim.run_for(seconds(20));
    assert_eq!(sim.logged_transfers(RECIPIENT), 1);
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    await_held(&mut sim, &[row]);
    shift(&mut sim, RECIPIENT, minutes(3));
    assert_eq!((rows_read(&sim), sim.logged_transfers(RECIPIENT)), (vec![row], 0));
}

/// An open bug. Only a direct answer tells a recipient that a transfer will never end.
#[test]
#[should_panic(expected = "its shares stay in the log")]
fn shares_of_mail_that_its_sender_has_lost_go_once_that_writes_by_mailbox() {
    let mut workload = workload();
    workload.offices[RECIPIENT].down_mbit_s = 1.0;
    let mut sim = up(&workload);
    sim.run_for(seconds(10));
    sim.send(SENDER, RECIPIENT, 2_000_000);
    sim.run_for(seconds(20));
    assert_eq!(sim.logged_transfers(RECIPIENT), 1);
    act(&mut sim, [Action::Kill(office(RECIPIENT)), Action::Wipe { office: SENDER }]);
    sim.run_for(minutes(1));
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    shift(&mut sim, RECIPIENT, minutes(10));
    assert_eq!(rows_read(&sim), [row]);
    assert!(sim.logged_transfers(RECIPIENT) == 0, "its shares stay in the log");
}

#[test]
fn a_damaged_message_comes_again_by_mailbox_whatever_budget_is_spent() {
    let is_healed = |is_spent| {
        let mut sim = recipient_away(&workload());
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        let row = sim.send(SENDER, RECIPIENT, 4_000);
        await_held(&mut sim, &[row]);
        day(&mut sim);
        shift(&mut sim, RECIPIENT, minutes(1));
        sim.set_faults(SENDER, |office| office.budget_spent = is_spent);
        sim.damage_in_inbox(sim.id(row).unwrap());
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
        sim.run_for(minutes(1));
        [SENDER, RECIPIENT].repeat(3).into_iter().for_each(|on| shift(&mut sim, on, minutes(5)));
        rows_read(&sim).contains(&row)
    };
    assert!(is_healed(false));
    assert!(is_healed(true), "the copy waits for the budget");
}

#[test]
fn relays_tell_a_recipient_of_its_rollback_so_that_it_opens_no_parcel_twice() {
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    sim.run_for(seconds(10));
    let both = [MAILBOX, RECIPIENT];
    act(&mut sim, both.map(|office| Action::Snapshot { office }));
    shift(&mut sim, RECIPIENT, minutes(1));
    act(&mut sim, both.map(|office| Action::Restore { office }));
    sim.run_for(minutes(2));
    assert_eq!((rows_read(&sim), count_of(&sim, "store_rolled_back") > 0), (vec![row], true));
}

#[test]
fn more_tombstones_than_wait_in_memory_all_stop_their_mail() {
    let mut sim = recipient_away(&workload());
    let rows = send_many(&mut sim, 201, 100);
    await_held(&mut sim, &rows);
    rows.iter().skip(1).step_by(2).for_each(|row| sim.cancel(*row));
    sim.run_for(seconds(30));
    day(&mut sim);
    assert_eq!(rows_read(&sim), rows.into_iter().step_by(2).collect::<Vec<_>>());
    assert_no_breach(&mut sim);
}

/// The sender has filled its part of the mailbox with urgent mail. Returns what is held.
fn fill_mailbox(quota_bytes: u64) -> (Sim, Vec<usize>) {
    let mut sim = recipient_away(&workload());
    sim.configure(MAILBOX, |config| config.mailbox_quota_bytes = quota_bytes);
    act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(MAILBOX))]);
    let urgent = Mail { priority: Priority::Urgent, ..Mail::default() };
    let mut rows: Vec<usize> = (0..30).map(|_| sim.send_as(SENDER, RECIPIENT, 100, urgent)).collect();
    sim.run_for(minutes(1));
    rows.retain(|row| sim.is_held(*row));
    assert!((2..30).contains(&rows.len()));
    (sim, rows)
}

#[test]
fn a_mailbox_that_is_full_of_mail_still_takes_a_cancel() {
    let (mut sim, held) = fill_mailbox(200_000);
    sim.cancel(held[0]);
    sim.run_for(seconds(10));
    // The next message may have got the room of the cancelled one.
    let expected = Vec::from_iter(held[1..].iter().copied().chain(Some(held.len()).filter(|next| sim.is_held(*next))));
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim), expected);
    assert_no_breach(&mut sim);
}

#[test]
fn a_cancel_that_its_mailbox_refuses_is_handed_over_again() {
    let mut sim = recipient_away(&workload());
    let rows = send_many(&mut sim, 2, 100);
    await_held(&mut sim, &rows);
    for (quota_bytes, cancelled) in [(0, Some(rows[0])), (1_000_000, None)] {
        sim.configure(MAILBOX, |config| config.mailbox_quota_bytes = quota_bytes);
        act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(MAILBOX))]);
        cancelled.into_iter().for_each(|row| sim.cancel(row));
        sim.run_for(minutes(2));
    }
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim), [rows[1]]);
    assert_no_breach(&mut sim);
}

#[test]
fn a_sender_that_leaves_just_before_its_held_mail_is_fetched_finds_a_receipt() {
    let mut sim = up(&workload());
    sim.run_for(seconds(10));
    introduce(&mut sim);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let row = sim.send(SENDER, RECIPIENT, 2_000_000);
    await_held(&mut sim, &[row]);
    sim.set_rates(Node::Office(RECIPIENT), 10.0, 4.0);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    sim.run_for(seconds(4));
    assert!(sim.is_held(row));
    shift(&mut sim, RECIPIENT, minutes(2));
    shift(&mut sim, SENDER, seconds(30));
    assert_eq!(sim.progress(row), Some(Progress::Collected));
}

#[test]
fn mail_that_a_sender_takes_as_it_is_resumed_is_sealed_with_its_whole_deadline() {
    let (mut sim, days) = (recipient_away(&workload()), |count: i64| count * 24 * 3_600_000);
    let earlier = sim.send_within(SENDER, RECIPIENT, 100, minutes(30 * 24 * 60));
    await_held(&mut sim, &[earlier]);
    sim.run_for(minutes(3));
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), days(5)));
    let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(7 * 24 * 60));
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), days(8)));
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim), [earlier, row]);
}

#[test]
fn jammers_that_guess_a_pause_shorten_no_sealed_deadline() {
    let (mut sim, days) = (recipient_away(&workload()), |count: i64| count * 24 * 3_600_000);
    let earlier = sim.send_within(SENDER, RECIPIENT, 100, minutes(30 * 24 * 60));
    await_held(&mut sim, &[earlier]);
    sim.run_for(minutes(3));
    (6..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), days(5)));
    let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(7 * 24 * 60));
    await_held(&mut sim, &[row]);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), days(8)));
    shift(&mut sim, RECIPIENT, minutes(1));
    assert_eq!(rows_read(&sim), [earlier, row], "it was dropped before its deadline");
}

#[test]
fn mail_that_is_sealed_just_before_its_sender_is_paused_fails_for_its_own_deadline() {
    let mut sim = recipient_away(&workload());
    let row = sim.send_within(SENDER, RECIPIENT, 100, minutes(60));
    await_held(&mut sim, &[row]);
    (0..72).for_each(|relay| sim.skew_clock(Node::Relay(relay), 24 * 3_600_000));
    sim.run_for(minutes(3));
    assert_eq!(sim.progress(row), Some(Progress::Overdue(Reason::Deadline)));
}

#[test]
fn relays_tell_a_recipient_of_a_rollback_within_its_last_run() {
    let mut sim = recipient_away(&workload());
    let row = sim.send(SENDER, RECIPIENT, 100);
    await_held(&mut sim, &[row]);
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    shift(&mut sim, RECIPIENT, seconds(20));
    let both = [MAILBOX, RECIPIENT];
    act(&mut sim, both.map(|office| Action::Snapshot { office }));
    act(&mut sim, [Action::Start(office(MAILBOX))]);
    assert!(sim.run_until(minutes(1), |sim| sim.wait_of(row).is_some()));
    sim.run_for(seconds(1));
    act(&mut sim, both.map(|office| Action::Restore { office }));
    sim.run_for(minutes(2));
    assert_eq!(rows_read(&sim), [row]);
}

#[test]
fn a_receipt_follows_its_conversation_to_another_member() {
    for member in 0..3 {
        let mut sim = recipient_away(&workload());
        let row = sim.send(SENDER, RECIPIENT, 100);
        await_held(&mut sim, &[row]);
        act(&mut sim, [SENDER, MAILBOX].map(|which| Action::Stop(office(which))));
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        sim.found_members(RECIPIENT, 3, Duration::from_millis(5));
        sim.run_for(seconds(20));
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        assert!(sim.run_until(minutes(1), |sim| sim.wait_of(row).is_some()));
        sim.run_for(ms(200));
        sim.declare_unready((RECIPIENT, member));
        sim.run_for(seconds(30));
        sim.cut_all_members(RECIPIENT);
        act(&mut sim, [Action::Start(office(SENDER))]);
        sim.run_for(seconds(30));
        assert_eq!(sim.progress(row), Some(Progress::Collected), "member {member}");
    }
}

#[test]
fn the_parcel_of_collected_mail_goes_to_no_mailbox_whether_or_not_its_key_has_ended() {
    let bytes_to_mailbox = |is_collected: bool, end_key: fn(&mut Sim)| {
        let mut sim = recipient_away(&workload());
        act(&mut sim, [Action::Stop(office(MAILBOX))]);
        let row = sim.send(SENDER, RECIPIENT, 2 << 20);
        sim.run_for(minutes(1));
        if is_collected {
            act(&mut sim, [Action::Start(office(RECIPIENT))]);
            assert!(sim.run_until(minutes(5), |sim| sim.progress(row) == Some(Progress::Collected)));
        }
        end_key(&mut sim);
        sim.run_for(minutes(1));
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        sim.run_for(minutes(20));
        assert_eq!(sim.unsettled(SENDER).next().is_none(), is_collected);
        sim.pipes(Node::Office(MAILBOX)).1.bytes
    };
    assert!(bytes_to_mailbox(false, |_| {}) > 2 << 20);
    assert!(bytes_to_mailbox(true, |_| {}) < 2 << 20);
    assert!(bytes_to_mailbox(true, |sim| sim.succeed(RECIPIENT, true).unwrap()) < 2 << 20);
    let revoke = |sim: &mut Sim| {
        let update = sim.revoke(RECIPIENT).unwrap();
        sim.hand_over(Node::Office(SENDER), &update);
    };
    assert!(bytes_to_mailbox(true, revoke) < 2 << 20);
}

/// The relays hear of deliveries only every 30 s, so they cannot tell of this rollback.
#[test]
fn a_replay_after_the_rollback_of_deliveries_that_no_relay_heard_of_is_marked() {
    let unmarked_replays = |since_a_delivery| {
        let mut sim = recipient_away(&workload());
        let row = sim.send(SENDER, RECIPIENT, 100);
        await_held(&mut sim, &[row]);
        sim.run_for(seconds(10));
        act(&mut sim, [Action::Stop(office(MAILBOX))]);
        shift(&mut sim, RECIPIENT, seconds(20));
        let direct = sim.send(THIRD, RECIPIENT, 100);
        assert_read_within(&mut sim, direct, seconds(10));
        sim.run_for(since_a_delivery);
        act(&mut sim, [Action::Snapshot { office: RECIPIENT }, Action::Start(office(MAILBOX))]);
        assert!(sim.run_until(minutes(1), |sim| sim.wait_of(row).is_some()));
        sim.run_for(seconds(1));
        sim.cut_power(Node::Office(RECIPIENT));
        act(&mut sim, [Action::Restore { office: RECIPIENT }]);
        sim.run_for(minutes(2));
        sim.replay_parcel(MAILBOX, Some(0));
        sim.run_for(minutes(2));
        count_of(&sim, "replayed unmarked to a folder that was copied back")
    };
    assert_eq!(unmarked_replays(minutes(1)), 0);
    assert_eq!(unmarked_replays(seconds(1)), 0, "it comes again with no mark");
}

/// Expected to fail: a receipt that waits is only in that member's memory.
#[test]
#[should_panic(expected = "the receipt died with member")]
fn a_receipt_outlives_the_crash_of_one_member() {
    for (member, dies) in [false, true].into_iter().flat_map(|dies| (0..3).map(move |member| (member, dies))) {
        let mut sim = recipient_away(&workload());
        let row = sim.send(SENDER, RECIPIENT, 100);
        await_held(&mut sim, &[row]);
        act(&mut sim, [SENDER, MAILBOX].map(|which| Action::Stop(office(which))));
        act(&mut sim, [Action::Start(office(RECIPIENT))]);
        sim.found_members(RECIPIENT, 3, Duration::from_millis(5));
        sim.run_for(seconds(20));
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        assert!(sim.run_until(minutes(1), |sim| sim.wait_of(row).is_some()));
        sim.run_for(ms(200));
        if dies {
            sim.kill_member((RECIPIENT, member), true);
            sim.run_for(seconds(2));
            sim.drop_from_view((RECIPIENT, member));
        }
        sim.run_for(minutes(5));
        sim.cut_all_members(RECIPIENT);
        act(&mut sim, [Action::Start(office(SENDER))]);
        sim.run_for(minutes(5));
        let is_heard = sim.progress(row) == Some(Progress::Collected);
        assert!(is_heard || dies);
        assert!(is_heard, "the receipt died with member {member}");
    }
}
