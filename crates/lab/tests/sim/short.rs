//! Short shares, and the root's changes of mind about them.

use crate::mailboxes::{self, await_held, day};
use crate::support::*;
use splitmesh_flow::SharingKind::{self, Full, Short};
use splitmesh_lab::check::Promise;
use splitmesh_lab::sim::{Findings, Options, Sim, explore_with, uniform_workload};
use splitmesh_lab::workload::{Action, Node, Target, Workload};
use splitmesh_planted::{Bug, plant};

const PUBLISHER: usize = 2;

fn up_with(kind: SharingKind, workload: &Workload) -> Sim {
    let mut sim = Sim::new(workload, Options::new(1).sharing(kind)).unwrap();
    sim.bring_up();
    sim.run_for(seconds(10));
    sim
}

fn choose(sim: &mut Sim, kind: SharingKind) {
    let update = sim.set_sharing(kind).unwrap();
    assert!(sim.hand_over(Node::Office(PUBLISHER), &update));
    sim.run_for(seconds(1));
}

/// Notes and one large message are keyed, and none can arrive until the filter is lifted. Returns how many.
fn under_way(sim: &mut Sim) -> u64 {
    introduce(sim);
    keep_one_share_short(sim);
    send_many(sim, 5, 3_000);
    sim.send(SENDER, RECIPIENT, 600_000);
    assert!(sim.run_until(seconds(3), |sim| sim.unsettled(SENDER).filter(|it| it.keyed).count() == 6));
    6
}

fn short_and_rescues(sim: &Sim) -> [u64; 2] {
    ["short sharing", "rescue"].map(|mark| count_of(sim, mark))
}

#[test]
fn a_first_contact_trains_and_a_files_pieces_all_go_short_and_need_no_stock() {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (10.0, 10.0));
    let mut sim = up_with(Short, &workload);
    for _ in 0..10 {
        send_many(&mut sim, 20, 9_000);
        sim.run_for(seconds(20));
    }
    sim.send(SENDER, RECIPIENT, 9 << 20);
    assert_all_delivered(&mut sim, minutes(1));
    assert_eq!(short_and_rescues(&sim), [203, 0]);
    assert_eq!((sim.record().observed.short().len(), count_of(&sim, "row of stock sent")), (203, 0));
}

#[test]
fn both_legs_through_a_mailbox_go_short() {
    let mut sim = up_with(Short, &mailboxes::workload());
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    let rows = send_many(&mut sim, 3, 50_000);
    await_held(&mut sim, &rows);
    day(&mut sim);
    assert_all_delivered(&mut sim, minutes(1));
    let observed = sim.record().observed;
    assert!(observed.short().len() >= 6 && observed.short().len() == observed.sharings().len());
}

#[test]
fn short_mail_that_loses_its_lanes_gets_a_short_rescue() {
    let mut sim = up_with(Short, &uniform_workload(12, 120, 2));
    let count = under_way(&mut sim);
    act(&mut sim, (0..4).map(Target::Operator).map(Action::Kill));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, seconds(20));
    let [short, rescues] = short_and_rescues(&sim);
    assert!(rescues > 0 && short == 1 + count + rescues, "{short} and {rescues}");
}

#[test]
fn a_restart_sends_the_same_short_shares() {
    let mut sim = up_with(Short, &uniform_workload(12, 72, 2));
    let count = under_way(&mut sim);
    sim.run_for(seconds(1));
    [SENDER, RECIPIENT].into_iter().for_each(|office| restart(&mut sim, office));
    sim.set_filter(None);
    assert_all_delivered(&mut sim, seconds(20));
    assert!(short_and_rescues(&sim) == [1 + count, 0] && count_of(&sim, "share sent again") > 0);
}

fn return_to_full(is_sender_off: bool) -> (Sim, u64) {
    let mut sim = up_with(Short, &uniform_workload(12, 72, 3));
    let count = under_way(&mut sim);
    act(&mut sim, is_sender_off.then_some(Action::Kill(office(SENDER))));
    choose(&mut sim, Full);
    sim.set_filter(None);
    act(&mut sim, [Action::Start(office(SENDER))]);
    sim.send(SENDER, RECIPIENT, 100);
    (sim, count)
}

#[test]
fn after_a_return_to_full_shares_a_full_rescue_finishes_short_mail() {
    for is_sender_off in [false, true] {
        let (mut sim, count) = return_to_full(is_sender_off);
        assert_all_delivered(&mut sim, seconds(20));
        let [short, rescues] = short_and_rescues(&sim);
        assert!(short == 1 + count && rescues >= count, "{short} and {rescues}");
    }
}

#[test]
fn full_mail_goes_on_as_it_is_once_short_shares_are_chosen_and_strangers_learn_of_them_from_the_roster() {
    let mut sim = up_with(Full, &uniform_workload(12, 72, 3));
    under_way(&mut sim);
    choose(&mut sim, Short);
    sim.set_filter(None);
    assert_all_delivered(&mut sim, seconds(20));
    assert_eq!(short_and_rescues(&sim), [0, 0]);
    sim.run_for(seconds(5));
    [RECIPIENT, PUBLISHER].into_iter().for_each(|to| _ = sim.send(SENDER, to, 100));
    assert_all_delivered(&mut sim, seconds(20));
    assert_eq!(short_and_rescues(&sim), [2, 0]);
}

fn explore(seed: u64) -> Findings {
    explore_with(Options::new(seed).sharing(Short)).unwrap()
}

#[test]
fn explored_seeds_keep_every_promise() {
    let mut total = Findings::default();
    (0..48).for_each(|seed| total.add(explore(seed)));
    assert!(total.breaches.is_empty(), "{:#?}", total.breaches);
    assert!(["short sharing", "rescue", "share sent again"].iter().all(|case| total.counts.contains_key(case)));
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, promise) in [(Bug::ShortOutlivesPolicy, Promise::NeverWeaker), (Bug::KeyUsedTwice, Promise::Secrecy)] {
        plant(Some(bug));
        assert!((0..48).any(|seed| explore(seed).breaches.iter().any(|(_, it)| it.promise == promise)), "{bug:?}");
    }
}
