//! An office's own machine fails.

use crate::support::*;
use splitmesh_lab::sim::{Answer, CrashPoint, Reader};
use splitmesh_lab::workload::{Action, Node};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::Frame;

#[test]
fn a_power_cut_at_both_offices_after_the_last_of_1000_accepted_loses_nothing() {
    let mut sim = network(2);
    for _ in 0..100 {
        sim.run_for(ms(30));
        send_many(&mut sim, 10, 1_000);
    }
    assert!(sim.run_until(seconds(1), |sim| sim.id(999).is_some()));
    assert!((1..1_000).contains(&sim.readings().len()));
    [SENDER, RECIPIENT].into_iter().for_each(|which| sim.cut_power(Node::Office(which)));
    act(&mut sim, [Action::Start(office(SENDER)), Action::Start(office(RECIPIENT))]);
    assert_all_delivered(&mut sim, minutes(5));
}

#[test]
fn fifty_kills_under_load_and_in_recovery_lose_repeat_and_reorder_nothing() {
    let (mut sim, mut random) = (network(2), fastrand::Rng::with_seed(1));
    for round in 0..50 {
        for _ in 0..3 {
            sim.send(SENDER, RECIPIENT, 3_000);
            sim.send(RECIPIENT, SENDER, 3_000);
            sim.run_for(ms(random.u64(..300)));
        }
        if round % 3 == 0 {
            let crash = CrashPoint { steps: random.u32(..300), power_cut: random.bool(), down_for: ms(10) };
            sim.set_crash_point(Node::Office(SENDER), Some(crash));
        }
        restart(&mut sim, SENDER);
    }
    assert_all_delivered(&mut sim, minutes(5));
    assert!(count_of(&sim, "crash between two steps") >= 10);
}

#[test]
fn a_damaged_message_fails_by_name_and_the_other_99_go_on() {
    let mut sim = network(2);
    let mut rows = vec![introduce(&mut sim)];
    act(&mut sim, [Action::Cut(office(SENDER))]);
    rows.extend(send_many(&mut sim, 100, 2_000));
    sim.run_for(seconds(1));
    let damaged = rows.remove(50);
    sim.damage(sim.id(damaged).unwrap());
    act(&mut sim, [Action::Kill(office(SENDER)), Action::Heal(office(SENDER)), Action::Start(office(SENDER))]);
    assert!(sim.settle(minutes(2)));
    assert_eq!(sim.progress(damaged), Some(Progress::Failed { reason: Reason::Corrupt, maybe_delivered: false }));
    assert_eq!(rows_read(&sim), rows);
    assert_no_breach(&mut sim);
}

#[test]
fn a_full_disk_refuses_keeps_its_backlog_through_a_restart_and_resumes_unaided() {
    for full in [SENDER, RECIPIENT] {
        let mut sim = network(2);
        // More than is keyed ahead, since keyed mail needs no more of its sender's disk.
        let backlog = send_many(&mut sim, 60, 50_000);
        sim.run_for(ms(150));
        sim.set_faults(full, |office| office.disk_full = true);
        let refused = sim.send(full, 1 - full, 10);
        sim.run_for(seconds(30));
        restart(&mut sim, full);
        sim.run_for(minutes(15));
        assert_eq!(sim.answer_to(refused), Answer::Refused);
        assert!(sim.readings().len() < backlog.len());

        sim.set_faults(full, |office| office.disk_full = false);
        assert!(sim.settle(minutes(2)));
        assert_eq!(rows_read(&sim), backlog);
        assert_no_breach(&mut sim);
    }
}

#[test]
fn a_recipient_killed_just_after_storing_still_gives_its_receipt() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    sim.set_filter(Some(Box::new(|_, frame| !matches!(frame, Frame::Forward { to, .. } if to.0 as usize == SENDER))));
    assert!(sim.run_until(seconds(5), |sim| rows_read(sim).contains(&row)));
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    sim.run_for(minutes(3));
    assert_eq!(sim.progress(row), Some(Progress::Pending));

    sim.set_filter(None);
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert!(sim.run_until(seconds(30), |sim| sim.progress(row) == Some(Progress::Delivered)));
    assert_no_breach(&mut sim);
}

#[test]
fn no_share_is_made_while_the_random_source_fails() {
    let mut sim = network(2);
    sim.set_faults(SENDER, |office| office.no_randomness = true);
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(minutes(2));
    assert_eq!(sim.activity(row), Some(Activity::Waiting(Reason::NoRandomness)));
    assert!(sim.record().observed.sightings().is_empty());

    sim.set_faults(SENDER, |office| office.no_randomness = false);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn a_read_that_fails_is_tried_again_and_fails_no_message() {
    let mut sim = network(2);
    sim.set_faults(SENDER, |office| office.failing_reads = 1.0);
    act(&mut sim, [Action::Cut(office(SENDER))]);
    send_many(&mut sim, 5, 2_000);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Kill(office(SENDER)), Action::Heal(office(SENDER)), Action::Start(office(SENDER))]);
    sim.run_for(minutes(2));
    assert!((2..1_000).contains(&count_of(&sim, "failed read")), "{:?}", sim.counts());
    sim.set_faults(SENDER, |office| office.failing_reads = 0.0);
    assert_all_delivered(&mut sim, minutes(2));
}

#[test]
fn a_damaged_inbox_body_is_fetched_again_unaided() {
    for restarts in [false, true] {
        let mut sim = network(2);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        let rows = send_many(&mut sim, 3, 20_000);
        assert!(sim.run_until(seconds(10), |sim| sim.progress(rows[2]) == Some(Progress::Delivered)));
        sim.run_for(minutes(60));
        sim.damage_in_inbox(sim.id(rows[0]).unwrap());
        if restarts {
            [SENDER, RECIPIENT].into_iter().for_each(|which| restart(&mut sim, which));
        }
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
        assert_all_delivered(&mut sim, seconds(30));
        assert_eq!(count_of(&sim, "damaged body fetched again"), 1);
    }
}

/// As on a member whose ids have shifted against those of the member that keyed it.
#[test]
fn a_stored_key_never_serves_another_body() {
    let mut sim = network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let row = sim.send(SENDER, RECIPIENT, 5_000);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Kill(office(SENDER))]);
    sim.swap_body(sim.id(row).unwrap());
    // A repair that is on its way would finish the true message.
    sim.run_for(seconds(1));
    sim.set_filter(None);
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert!(sim.settle(minutes(2)));
    assert_eq!(sim.progress(row), Some(Progress::Failed { reason: Reason::Corrupt, maybe_delivered: false }));
    assert_no_breach(&mut sim);
}
