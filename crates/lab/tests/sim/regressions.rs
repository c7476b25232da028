//! Bugs that seeds found. A seed keeps its network and its faults, but the protocol's timing moves on, so each bug
//! also has a test that aims at it.

use crate::explored::explore_clean;
use crate::support::*;
use splitmesh_lab::sim::{Options, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node};
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::wire::Frame;

#[test]
fn the_seeds_that_found_bugs_keep_every_promise() {
    let evicted_for_ever = [56, 76, 103, 121];
    let evicted_for_a_dead_sharing = [56640];
    let stranded_after_an_eviction = [1061577, 1073312];
    let sent_after_a_merger = [817, 1477, 2391, 3043];
    let collapsed_a_thin_link = [980, 1618, 21514, 107938];
    let withdrawn_before_the_sync = [5828, 11105, 21115];
    let trapped_by_an_old_roster = [5733, 6110, 12812];
    let settled_overdue_mail_out_of_turn = [3039839];
    let served_before_its_start_was_stored = [2037];
    let unmarked_after_both_went_back = [156, 228, 990, 1356];
    explore_clean(
        [
            &evicted_for_ever[..],
            &unmarked_after_both_went_back,
            &served_before_its_start_was_stored,
            &settled_overdue_mail_out_of_turn,
            &evicted_for_a_dead_sharing,
            &stranded_after_an_eviction,
            &sent_after_a_merger,
            &collapsed_a_thin_link,
            &withdrawn_before_the_sync,
            &trapped_by_an_old_roster,
        ]
        .concat(),
    );
}

#[test]
fn the_seeds_that_held_up_a_healthy_pair_keep_the_bound() {
    let flooded_with_unfinished_transfers = [314, 566, 1748];
    let flooded_with_pongs = [338, 2258, 14234];
    let waited_for_links_that_were_not_lost = [602, 1514, 6752];
    let kept_from_credit = [1256, 3932, 5858];
    explore_clean(
        [flooded_with_unfinished_transfers, flooded_with_pongs, waited_for_links_that_were_not_lost, kept_from_credit]
            .concat(),
    );
}

#[test]
fn a_seed_with_more_traffic_than_its_link_carries_in_the_settling_time_keeps_the_link_busy() {
    explore_clean([109910, 18805]);
}

#[test]
fn a_message_too_small_to_ask_for_a_grant_is_not_evicted_for_ever() {
    let mut sim = Sim::new(&uniform_workload(12, 72, 2), Options::new(1)).unwrap();
    sim.configure(RECIPIENT, |config| config.memory_bytes = 256 << 10);
    sim.bring_up();
    sim.send(SENDER, RECIPIENT, 130_000);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn shares_that_wait_for_a_slow_link_do_not_leave_after_a_merger() {
    let mut workload = uniform_workload(5, 60, 2);
    workload.offices[SENDER].up_mbit_s = 1.0;
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    sim.configure(SENDER, |config| config.uplink_kbit_s = None);
    sim.bring_up();
    introduce(&mut sim);
    sim.send(SENDER, RECIPIENT, 8_000_000);
    sim.run_for(seconds(8));
    let merger = sim.merge_owners(0, 1).unwrap();
    assert!(sim.hand_over(Node::Office(SENDER), &merger));
    assert!(sim.run_until(minutes(5), |sim| count_of(sim, "rescue") == 1));
    // The only plan that is left sends it many times over.
    assert!(sim.settle(minutes(60)));
    assert_eq!(rows_read(&sim).len(), 2);
    assert!(sim.breaches().is_empty());
}

#[test]
fn a_cancel_that_a_crash_undoes_has_not_reached_the_recipient() {
    let mut sim = network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let row = sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(seconds(1));
    sim.set_faults(SENDER, |office| office.disk_full = true);
    sim.cancel(row);
    sim.run_for(seconds(20));
    sim.cut_power(Node::Office(SENDER));
    sim.set_faults(SENDER, |office| office.disk_full = false);
    sim.set_filter(None);
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_successor_gets_in_though_its_roster_starts_with_an_outdated_update() {
    let mut sim = network(3);
    act(&mut sim, [Action::Cut(office(SENDER)), Action::Cut(office(2))]);
    sim.succeed(2, true).unwrap();
    sim.succeed(SENDER, true).unwrap();
    let revocation = sim.revoke(2).unwrap();
    assert!(sim.hand_over(Node::Relay(0), &revocation));
    sim.run_for(seconds(30));
    act(&mut sim, [Action::Heal(office(SENDER))]);
    sim.send(SENDER, RECIPIENT, 1_000);
    assert_all_delivered(&mut sim, minutes(3));
}

#[test]
fn one_stale_relay_does_not_keep_an_office_from_the_new_ones() {
    let mut sim = network(2);
    act(&mut sim, (1..72).map(|relay| Action::Leave { relay }));
    (1..72).for_each(|relay| _ = sim.replace(relay).unwrap());
    sim.set_filter(Some(Box::new(|at, frame| at != Node::Relay(0) || !matches!(frame, Frame::Update(_)))));
    sim.send(SENDER, RECIPIENT, 1_000);
    assert_all_delivered(&mut sim, minutes(5));
}

#[test]
fn a_message_discarded_as_unreadable_before_any_receipt_came_is_reported_lost_and_not_superseded() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    filter_control(&mut sim, RECIPIENT, SENDER, |_| false);
    let rows = send_many(&mut sim, 3, 100);
    sim.run_for(seconds(1));
    let id = sim.id(rows[1]).unwrap();
    sim.damage(id);
    sim.damage_in_inbox(id);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    sim.run_for(ms(100));
    sim.discard(id);
    sim.run_for(ms(100));
    sim.set_filter(None);
    assert!(sim.settle(minutes(1)));
    let expected = [Progress::Collected, Progress::DeliveredButLost, Progress::Collected];
    assert_eq!(rows.into_iter().filter_map(|row| sim.progress(row)).collect::<Vec<_>>(), expected);
    assert_eq!((count_of(&sim, "outbox_rolled_back"), sim.breaches().len()), (0, 0));
}

#[test]
fn a_damaged_inbox_body_heals_however_long_its_shares_could_not_get_through() {
    let mut sim = network(2);
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
    let row = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(1));
    keep_one_share_short(&mut sim);
    sim.damage_in_inbox(sim.id(row).unwrap());
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    sim.run_for(minutes(5));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(1));
}

/// The sender has cancelled a message behind one that is a share short, and has a snapshot from before the cancel.
fn cancelled_after_a_snapshot() -> (Sim, usize) {
    let mut sim = network(2);
    keep_one_share_short(&mut sim);
    sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Cut(office(SENDER))]);
    restart(&mut sim, SENDER);
    let revived = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(1));
    act(&mut sim, [Action::Snapshot { office: SENDER }]);
    sim.cancel(revived);
    act(&mut sim, [Action::Heal(office(SENDER))]);
    sim.run_for(seconds(30));
    (sim, revived)
}

#[test]
fn a_cancel_stands_or_is_undone_at_both_ends_if_shares_are_in_flight_at_the_restore() {
    let (mut sim, revived) = cancelled_after_a_snapshot();
    act(&mut sim, [Action::Restore { office: SENDER }]);
    sim.set_filter(None);
    assert!(sim.settle(minutes(1)));
    let is_collected = sim.progress(revived) == Some(Progress::Collected);
    assert_eq!(rows_read(&sim), if is_collected { vec![0, revived] } else { vec![0] });
    assert_no_breach(&mut sim);
}

#[test]
fn a_cancelled_message_that_a_restore_revives_is_not_taken_for_one_that_needs_no_shares() {
    let (mut sim, _) = cancelled_after_a_snapshot();
    // A share that outlived the filter would finish the first message under the offer that leaves the second out.
    act(&mut sim, [Action::Kill(office(SENDER))]);
    sim.run_for(ms(200));
    act(&mut sim, [Action::Restore { office: SENDER }]);
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(1));
}

#[test]
fn a_message_keyed_behind_one_that_has_long_stalled_arrives_though_its_recipient_restarts() {
    let mut sim = network(2);
    keep_one_share_short(&mut sim);
    sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(minutes(2));
    let row = sim.send(SENDER, RECIPIENT, 100);
    sim.run_for(seconds(1));
    restart(&mut sim, RECIPIENT);
    sim.run_for(seconds(60));
    sim.set_filter(None);
    assert_read_within(&mut sim, row, seconds(90));
    assert_no_breach(&mut sim);
}

#[test]
fn a_sender_that_has_yet_to_hear_of_a_new_key_is_not_muted() {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices[RECIPIENT].down_mbit_s = 1.0;
    let mut sim = up(&workload);
    introduce(&mut sim);
    sim.set_filter(Some(Box::new(|at, frame| at != Node::Office(SENDER) || !matches!(frame, Frame::Update(_)))));
    sim.succeed(RECIPIENT, true).unwrap();
    sim.run_for(seconds(3));
    sim.send(SENDER, RECIPIENT, 100_000);
    sim.run_for(seconds(5));
    assert_eq!((sim.readings().len(), count_of(&sim, "muted")), (1, 0));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, minutes(3));
}

#[test]
fn shares_sent_on_credit_that_come_after_a_cancel_do_not_get_their_sender_muted() {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (1000.0, 1000.0));
    let mut sim = Sim::new(&workload, Options::new(1)).unwrap();
    for office in [SENDER, RECIPIENT] {
        sim.configure(office, |config| {
            (config.uplink_kbit_s, config.downlink_kbit_s, config.memory_bytes) = (None, None, 40 << 20);
        });
    }
    sim.bring_up();
    introduce(&mut sim);
    act(&mut sim, (0..37).map(|relay| Action::Jam { relay, jam: Jam::Hold { ms: 3_000 } }));
    let row = sim.send(SENDER, RECIPIENT, 8 << 20);
    sim.run_for(seconds(1));
    sim.cancel(row);
    sim.run_for(seconds(17));
    assert_eq!((sim.readings().len(), count_of(&sim, "muted")), (1, 0));
}
