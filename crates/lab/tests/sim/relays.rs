//! Relays leave, fall silent and are replaced.

use crate::support::*;
use splitmesh_lab::sim::{Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};

#[test]
fn losing_50_of_600_relays_an_operator_and_the_sender_in_one_second_loses_no_message() {
    let mut sim = up(&uniform_workload(12, 600, 2));
    introduce(&mut sim);
    for bytes in [4_000, 2_000_000, 30_000, 500_000, 4_000] {
        sim.send(SENDER, RECIPIENT, bytes);
    }
    sim.run_for(ms(300));
    let lost = fastrand::Rng::with_seed(1).choose_multiple(0..600, 50);
    act(&mut sim, lost.into_iter().map(|relay| Action::Leave { relay }));
    act(&mut sim, [Action::Cut(Target::Operator(3))]);
    sim.run_for(ms(300));
    restart(&mut sim, SENDER);
    assert!(sim.readings().len() < 6);
    sim.send(SENDER, RECIPIENT, 100_000);
    assert_all_delivered(&mut sim, minutes(2));
}

fn width_of(sim: &Sim, row: usize) -> Option<u16> {
    let id = sim.id(row)?.to_string();
    sim.record().observed.sharings().iter().find(|sharing| sharing.id == id)?.n
}

#[test]
fn mail_moves_while_half_of_the_relays_are_gone() {
    let mut sim = network(2);
    act(&mut sim, (0..36).map(|relay| Action::Leave { relay }));
    sim.run_for(seconds(30));
    let row = sim.send(SENDER, RECIPIENT, 50_000);
    sim.settle(minutes(1));
    assert!(
        sim.progress(row) != Some(Progress::Pending) || sim.status(SENDER).unwrap().rules_confirmed,
        "mail waits for a quorum"
    );
    assert_all_delivered(&mut sim, seconds(1));
}

#[test]
fn as_relays_leave_plans_narrow_then_messages_wait_and_new_relays_free_them() {
    let mut sim = network(2);
    let mut widths = Vec::new();
    // With half of them gone no quorum would be left, so the later ones leave only the offices' sight.
    for (leaving, hidden) in [(0..0, 0..0), (0..24, 0..0), (0..0, 24..36)] {
        act(&mut sim, leaving.map(|relay| Action::Leave { relay }));
        hidden.for_each(|relay| sim.hide_from_offices(relay, true));
        sim.run_for(seconds(30));
        let row = sim.send(SENDER, RECIPIENT, 50_000);
        assert_all_delivered(&mut sim, minutes(1));
        widths.push(width_of(&sim, row).unwrap());
    }
    assert!(widths.is_sorted_by(|wider, narrower| wider > narrower), "{widths:?}");

    let caught = sim.send(SENDER, RECIPIENT, 50_000);
    sim.run_for(ms(20));
    (36..48).for_each(|relay| sim.hide_from_offices(relay, true));
    sim.run_for(seconds(30));
    let waiting = sim.send(SENDER, RECIPIENT, 1_000);
    sim.run_for(minutes(15));
    assert_eq!(sim.activity(waiting), Some(Activity::Waiting(Reason::NoSafePlan)));
    assert_eq!(width_of(&sim, waiting), None);
    assert!(!sim.status(SENDER).unwrap().can_send);

    act(&mut sim, (24..48).map(|relay| Action::Leave { relay }));
    (0..48).for_each(|relay| _ = sim.replace(relay).unwrap());
    assert!(sim.settle(minutes(3)));
    assert_eq!(sim.progress(waiting), Some(Progress::Collected));
    assert_eq!(sim.progress(caught) == Some(Progress::Collected), rows_read(&sim).contains(&caught));
    assert_no_breach(&mut sim);
}

#[test]
fn a_large_message_waits_for_links_that_come_back_and_takes_a_wasteful_plan_if_none_do() {
    for come_back in [true, false] {
        let mut sim = network(2);
        introduce(&mut sim);
        act(&mut sim, (0..33).map(|relay| Action::Kill(Target::Node(Node::Relay(relay)))));
        sim.run_for(seconds(5));
        let row = sim.send(SENDER, RECIPIENT, 1_000_000);
        sim.run_for(seconds(1));
        (0..33).for_each(|relay| sim.hide_from_offices(relay, !come_back));
        assert_all_delivered(&mut sim, minutes(2));
        assert_eq!(width_of(&sim, row).unwrap() > 39, come_back);
    }
}

#[test]
fn a_half_sent_message_outlives_every_relay_and_the_sleeper_finds_the_network_again() {
    let mut sim = network(2);
    introduce(&mut sim);
    sim.send(SENDER, RECIPIENT, 500_000);
    sim.run_for(ms(200));
    act(&mut sim, [Action::Kill(office(RECIPIENT))]);
    assert_eq!((sim.readings().len(), sim.record().observed.sharings().len()), (1, 2));
    for relay in 0..72 {
        act(&mut sim, [Action::Leave { relay }]);
        sim.replace(relay).unwrap();
        sim.run_for(seconds(15));
    }
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    assert_all_delivered(&mut sim, minutes(3));
}

#[test]
fn messages_flow_past_six_jammers_while_every_relay_is_replaced_within_minutes() {
    let mut sim = network(4);
    let jams = [
        Jam::Drop { fraction: 1.0 },
        Jam::Alter { fraction: 1.0 },
        Jam::Hold { ms: 20_000 },
        Jam::Replay,
        Jam::Forge,
        Jam::Misroute,
    ];
    act(&mut sim, (66..).zip(jams).map(|(relay, jam)| Action::Jam { relay, jam }));
    for relay in 0..66 {
        (0..4).for_each(|from| _ = sim.send(from, (from + 1 + relay % 3) % 4, 10_000));
        sim.run_for(ms(15));
        act(&mut sim, [Action::Leave { relay }]);
        sim.run_for(seconds(2));
        sim.replace(relay).unwrap();
    }
    assert_all_delivered(&mut sim, minutes(2));
    assert!(sim.record().nodes[66..72].iter().all(|jammer| jammer.jammed > 0));
}

#[test]
fn a_ledger_that_a_merger_breaks_sends_nothing_more_and_its_message_is_rescued() {
    let mut sim = network(2);
    let first = introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let caught = sim.send(SENDER, RECIPIENT, 50_000);
    sim.run_for(seconds(2));
    let merger = sim.merge_owners(0, 1).unwrap();
    assert!(sim.hand_over(Node::Office(SENDER), &merger));
    sim.run_for(seconds(2));
    sim.set_filter(None);
    let last = sim.send(SENDER, RECIPIENT, 50_000);
    assert!(sim.settle(minutes(1)));
    assert_eq!(rows_read(&sim), [first, caught, last]);
    assert_eq!(count_of(&sim, "rescue"), 1);
    assert_no_breach(&mut sim);
}

#[test]
fn mail_whose_key_or_ledger_is_lost_is_rescued() {
    let mut sim = network(2);
    introduce(&mut sim);
    keep_one_share_short(&mut sim);
    let rows = send_many(&mut sim, 5, 1_000);
    sim.run_for(seconds(2));
    sim.lose_sharing(sim.id(rows[2]).unwrap());
    act(&mut sim, [Action::Kill(office(SENDER))]);
    // A repair that is on its way would finish the first sharing.
    sim.run_for(seconds(1));
    sim.set_filter(None);
    act(&mut sim, [Action::Start(office(SENDER))]);
    assert_all_delivered(&mut sim, minutes(1));
    assert_eq!(count_of(&sim, "rescue"), 1);
}

/// Expected to fail: votes go by operator, so these relays are no quorum, though they allow a safe plan.
#[test]
#[should_panic(expected = "Waiting(NoQuorum)")]
fn mail_moves_over_42_of_60_relays_while_the_anchor_is_away() {
    let mut sim = up(&uniform_workload(12, 60, 3));
    let relays = sim.workload().relays.clone();
    let two_of = |operator| (0..60).zip(&relays).filter(move |(_, relay)| relay.operator == operator).take(2);
    act(&mut sim, (0..9).flat_map(two_of).map(|(relay, _)| Action::Kill(Target::Node(Node::Relay(relay)))));
    act(&mut sim, [Action::Kill(office(0))]);
    sim.run_for(minutes(2));
    let row = sim.send(1, 2, 100);
    sim.run_for(minutes(1));
    assert_eq!(rows_read(&sim), [row], "{:?}", sim.activity(row));
}
