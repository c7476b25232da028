//! Senders with more queues than a recipient keeps cursors for.

use crate::mailboxes::{MAILBOX, await_held, day, shift, workload};
use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim};
use splitmesh_lab::workload::Action;
use splitmesh_protocol::store::{Progress, Reason};
use std::ops::Range;
use std::sync::Arc;

fn send_on(sim: &mut Sim, channels: Range<usize>) -> Vec<usize> {
    channels.map(|on| sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(on), ..Mail::default() })).collect()
}

/// The recipient has a mailbox and small tables, and is off.
fn recipient_away(cursors_kept: usize, most_cursors: usize) -> Sim {
    let mut sim = up(&workload());
    sim.configure(RECIPIENT, |config| {
        let tuning = &mut Arc::make_mut(&mut config.tuning).office;
        tuning.cursors_kept = cursors_kept;
        tuning.most_cursors = most_cursors;
    });
    sim.run_for(seconds(10));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    sim
}

/// Three held messages take the direct route, where one is cancelled. Many other channels follow.
fn deliver_and_forget_held_mail(sim: &mut Sim) -> usize {
    let rows = send_on(sim, 0..3);
    await_held(sim, &rows);
    act(sim, [Action::Stop(office(MAILBOX))]);
    sim.cancel(rows[2]);
    act(sim, [Action::Start(office(RECIPIENT))]);
    for round in 1..7 {
        sim.run_for(minutes(3));
        send_on(sim, round * 10..round * 10 + 10);
    }
    sim.run_for(minutes(1));
    assert_eq!(sim.progress(rows[2]), Some(Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false }));
    sim.readings().len()
}

#[test]
fn a_mailbox_that_returns_brings_back_no_mail_whose_cursor_is_forgotten() {
    for restarts in [false, true] {
        let mut sim = recipient_away(32, 64);
        let read = deliver_and_forget_held_mail(&mut sim);
        assert!(count_of(&sim, "cursor forgotten") >= 20);
        if restarts {
            act(&mut sim, [Action::Stop(office(SENDER)), Action::Stop(office(RECIPIENT))]);
            act(&mut sim, [Action::Start(office(RECIPIENT))]);
        }
        act(&mut sim, [Action::Start(office(MAILBOX))]);
        sim.run_for(minutes(2));
        (0..3).for_each(|nth| sim.replay_parcel(MAILBOX, Some(nth)));
        sim.run_for(minutes(2));
        assert_eq!((read, sim.readings().len()), (62, 62));
        assert_no_breach(&mut sim);
    }
}

#[test]
fn mail_of_more_queues_than_an_offer_holds_is_all_reported_collected() {
    let mut sim = small_network(2);
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    for _ in 0..13 {
        send_on(&mut sim, 0..100);
        sim.run_for(seconds(2));
        act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
    }
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    sim.run_for(minutes(1));
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert!(sim.settle(minutes(60)));
    let rows = 0..sim.workload().traffic.len();
    assert_eq!(rows.filter(|row| sim.progress(*row) != Some(Progress::Collected)).count(), 0);
    assert_no_breach_of_small_policy(&mut sim);
}

#[test]
fn offices_that_never_meet_forget_cursors_and_lose_no_mail() {
    let mut sim = recipient_away(4, 64);
    for _ in 0..8 {
        let rows = send_on(&mut sim, 0..10);
        await_held(&mut sim, &rows);
        day(&mut sim);
    }
    assert!(count_of(&sim, "cursor forgotten") >= 50);
    shift(&mut sim, RECIPIENT, minutes(1));
    (0..20).for_each(|nth| sim.replay_parcel(MAILBOX, Some(nth)));
    day(&mut sim);
    assert_all_delivered(&mut sim, seconds(1));
}

/// The one message keeps its sender from saying that anything later has settled.
#[test]
fn a_message_that_is_never_collected_does_not_stop_new_channels() {
    let mut sim = recipient_away(4, 24);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    let kept = sim.send(SENDER, RECIPIENT, 10);
    assert_read_within(&mut sim, kept, minutes(1));
    for channel in 0..60 {
        let row = send_on(&mut sim, channel..channel + 1)[0];
        assert_read_within(&mut sim, row, seconds(2));
        sim.discard(sim.id(row).unwrap());
    }
    assert!(count_of(&sim, "cursor forgotten") >= 30);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert_all_delivered(&mut sim, minutes(20));
}

/// Expected to fail: a cursor with uncollected mail stays in memory, and those are limited.
#[test]
#[should_panic(expected = "new channels wait")]
fn uncollected_mail_in_many_channels_stops_no_new_one() {
    let mut sim = recipient_away(4, 24);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    send_on(&mut sim, 0..30);
    sim.run_for(minutes(5));
    assert!(sim.readings().len() >= 24);
    assert_eq!(sim.readings().len(), 30, "new channels wait");
}

/// What a restored sender says of three messages that waited in its backup. With `cancels`, the second never arrived.
fn fates_of_forgotten_mail(cancels: bool) -> Vec<Option<Progress>> {
    let mut sim = recipient_away(4, 64);
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    let old = send_on(&mut sim, 0..3);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    if cancels {
        sim.cancel(old[1]);
        sim.run_for(seconds(1));
    }
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    for round in 1..5 {
        sim.run_for(minutes(1));
        send_on(&mut sim, round * 10..round * 10 + 10);
    }
    sim.run_for(minutes(1));
    sim.restore_backup(SENDER);
    sim.run_for(minutes(5));
    assert_eq!(sim.readings().len(), 43 - usize::from(cancels));
    assert!(count_of(&sim, "cursor forgotten") >= 3);
    old.iter().map(|row| sim.progress(*row)).collect()
}

#[test]
fn a_restored_sender_repeats_nothing_that_its_recipient_has_forgotten() {
    assert_eq!(fates_of_forgotten_mail(false), [Some(Progress::Collected); 3]);
}

#[test]
fn forgotten_mail_stays_in_doubt_if_some_of_it_never_arrived() {
    let fates = fates_of_forgotten_mail(true);
    assert!(matches!(fates[1], Some(Progress::Failed { maybe_delivered: true, .. })), "{fates:?}");
}

#[test]
fn forgotten_mail_reads_collected_beside_some_that_never_arrived() {
    assert_eq!(fates_of_forgotten_mail(true)[0], Some(Progress::Collected), "collected mail is in doubt");
}

#[test]
fn mail_that_is_never_collected_does_not_hide_what_became_of_the_rest() {
    let mut sim = small_network(2);
    sim.configure(SENDER, |config| Arc::make_mut(&mut config.tuning).office.queues_per_frame = 3);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    let send_and_restart = |_| {
        let row = sim.send(SENDER, RECIPIENT, 10);
        sim.run_for(seconds(5));
        restart(&mut sim, SENDER);
        row
    };
    let last = (0..8).map(send_and_restart).max().unwrap();
    sim.run_for(minutes(1));
    filter_control(&mut sim, RECIPIENT, SENDER, |_| false);
    sim.discard(sim.id(last).unwrap());
    sim.run_for(seconds(1));
    sim.set_filter(None);
    sim.run_for(minutes(40));
    assert_eq!(sim.progress(last), Some(Progress::Collected));
}

#[test]
fn news_of_more_queues_than_a_receipt_holds_follows_in_the_next() {
    let mut sim = recipient_away(64, 4096);
    sim.configure(RECIPIENT, |config| Arc::make_mut(&mut config.tuning).office.queues_per_sealed_receipt = 8);
    let rows = send_on(&mut sim, 0..30);
    await_held(&mut sim, &rows);
    day(&mut sim);
    assert_all_delivered(&mut sim, seconds(1));
}

/// The channel's cursor is forgotten and made again. Then the watermark moves on to a later incarnation.
fn fate_under_a_cursor_that_was_made_again(channels: usize) -> Option<Progress> {
    let mut sim = recipient_away(4, 4096);
    act(&mut sim, [Action::Stop(office(MAILBOX))]);
    let old = send_on(&mut sim, 0..1)[0];
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }, Action::Start(office(RECIPIENT))]);
    let send_in_turn = |sim: &mut Sim, channels: Range<usize>| {
        for channel in channels {
            sim.run_for(seconds(5));
            send_on(sim, channel..channel + 1);
        }
        sim.run_for(seconds(5));
    };
    sim.run_for(minutes(1));
    send_in_turn(&mut sim, 1..channels);
    // While its message is uncollected, the cursor stays.
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    send_in_turn(&mut sim, 0..1);
    restart(&mut sim, SENDER);
    send_in_turn(&mut sim, channels..channels + 2);
    sim.restore_backup(SENDER);
    sim.run_for(minutes(5));
    sim.progress(old)
}

/// After 300 channels the watermark no longer has its digest.
#[test]
fn a_cursor_that_was_made_again_does_not_pass_delivered_mail_off_as_skipped() {
    assert_eq!(fate_under_a_cursor_that_was_made_again(40), Some(Progress::Collected));
    let fate = fate_under_a_cursor_that_was_made_again(300);
    assert!(matches!(fate, Some(Progress::Failed { maybe_delivered: true, .. })), "{fate:?}");
}

/// The backup holds delivered mail. With a restart, the watermark is in a later incarnation than that mail's.
#[test]
fn neither_office_takes_a_forgotten_cursor_for_a_rollback_of_the_recipient() {
    let warnings = [false, true].map(|restarts| {
        let mut sim = recipient_away(4, 4096);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
        act(&mut sim, [Action::Stop(office(MAILBOX)), Action::Start(office(RECIPIENT))]);
        let old = send_on(&mut sim, 0..1)[0];
        sim.run_for(minutes(1));
        assert_eq!(sim.progress(old), Some(Progress::Delivered));
        act(&mut sim, [Action::Snapshot { office: SENDER }]);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
        // A sender suspects no rollback of the incarnation that it knows.
        act(&mut sim, [Action::Stop(office(RECIPIENT)), Action::Start(office(RECIPIENT))]);
        if restarts {
            restart(&mut sim, SENDER);
        }
        for round in 1..5 {
            sim.run_for(minutes(1));
            send_on(&mut sim, round * 10..round * 10 + 10);
        }
        sim.run_for(minutes(1));
        sim.restore_backup(SENDER);
        sim.run_for(minutes(5));
        assert!(count_of(&sim, "cursor forgotten") > 0);
        count_of(&sim, "inbox_rolled_back") + count_of(&sim, "recipient_rolled_back")
    });
    assert_eq!(warnings, [0; 2]);
}

#[test]
fn unreadable_mail_that_is_given_up_is_reported_lost_though_other_cursors_are_forgotten() {
    let mut sim = recipient_away(4, 4096);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    // Every second one is lost, so the losses make many ranges.
    let rows = send_many(&mut sim, 80, 10);
    sim.run_for(minutes(1));
    act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
    for round in 0..3 {
        let later = send_on(&mut sim, round * 10..round * 10 + 10);
        sim.run_for(minutes(3));
        later.into_iter().for_each(|row| sim.discard(sim.id(row).unwrap()));
        sim.run_for(minutes(3));
    }
    assert!(count_of(&sim, "cursor forgotten") > 0);
    act(&mut sim, [Action::Stop(office(SENDER))]);
    for row in &rows[..] {
        let id = sim.id(*row).unwrap();
        if row % 2 == 0 {
            sim.damage_in_inbox(id);
            sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
            sim.run_for(ms(10));
        }
        sim.discard(id);
        sim.run_for(ms(10));
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        sim.run_for(ms(10));
        restart(&mut sim, RECIPIENT);
    }
    act(&mut sim, [Action::Start(office(SENDER))]);
    sim.run_for(minutes(5));
    for row in rows {
        let fate = if row % 2 == 0 { Progress::DeliveredButLost } else { Progress::Collected };
        assert_eq!(sim.progress(row), Some(fate), "row {row}");
    }
}

#[test]
fn held_mail_of_more_queues_than_the_table_holds_is_all_reported_collected() {
    let mut sim = recipient_away(4, 24);
    for _ in 0..5 {
        let rows = send_on(&mut sim, 0..10);
        await_held(&mut sim, &rows);
        act(&mut sim, [Action::Stop(office(SENDER)), Action::Start(office(SENDER))]);
    }
    (0..4).for_each(|_| day(&mut sim));
    assert_all_delivered(&mut sim, seconds(1));
}
