//! Mail keeps moving through any outage that leaves a safe plan, and offices judge their links quickly and steadily.

use crate::support::*;
use splitmesh_lab::check::check;
use splitmesh_lab::record::State;
use splitmesh_lab::report::figures::{Figures, Percentiles};
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Target, Workload};
use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

/// The blackouts of `variants.py` begin at 20 s, and in a minute's workload end here.
const END_MS: f64 = 40e3;

/// Has six jammers, twelve steady conversations and the mission's traffic.
fn set_up(variant: &str, seed: u64) -> (Sim, Workload) {
    let dir = tempfile::tempdir().unwrap();
    let (kind, options) = variant.split_once(' ').unwrap_or((variant, ""));
    let status = Command::new("python3")
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/variants.py"), kind])
        .arg(dir.path())
        .args(format!("--seed {seed} --offices 12 --relays 144 --seconds 60 {options}").split_whitespace())
        .status();
    assert!(status.unwrap().success());
    let workload = Workload::read(dir.path()).unwrap();
    let mut sim = Sim::new(&workload, Options { observe: 10, thorough: false, ..Options::new(seed) }).unwrap();
    sim.let_tcp_back_off(true);
    sim.bring_up();
    (sim, workload)
}

fn play(variant: &str, seed: u64) -> (Sim, Figures) {
    let (mut sim, workload) = set_up(variant, seed);
    sim.play(&workload, minutes(1)).unwrap();
    assert_no_breach(&mut sim);
    let record = sim.record();
    let figures = Figures::of(&workload, &record, &check(&workload, &record));
    assert_eq!(figures.states, [(State::Collected, workload.traffic.len())].into(), "{variant}");
    (sim, figures)
}

#[track_caller]
fn assert_short_stalls(variant: &str, seed: u64) -> Sim {
    let (sim, Figures { longest_stall, .. }) = play(variant, seed);
    for (stall, limit_ms) in [(longest_stall.of_small_pairs, 5e3), (longest_stall.of_any_pair, 10e3)] {
        let stall = stall.unwrap();
        assert!(stall.beyond_floor_ms <= limit_ms, "{variant}: {}", stall.words());
    }
    sim
}

fn wait_ms(sim: &Sim, row: usize) -> f64 {
    sim.wait_of(row).unwrap().as_secs_f64() * 1e3
}

/// For the mail that is due after a blackout's first 10 s.
#[track_caller]
fn assert_p99_close_to(sim: &Sim, control: &Sim) {
    let [p99, control] = [sim, control].map(|sim| {
        let due = sim.workload().traffic.iter().enumerate().filter(|(_, it)| (30e3..END_MS).contains(&it.at_ms));
        Percentiles::of(due.map(|(row, _)| wait_ms(sim, row))).p99
    });
    assert!(p99 <= control * 1.15, "{p99} ms, against {control}");
}

#[track_caller]
fn assert_soon_as_good_as_the_survivors_alone(variant: &str, seed: u64) {
    assert_p99_close_to(&assert_short_stalls(variant, seed), &play(&format!("{variant} --survivors"), seed).0);
}

#[test]
fn mail_stalls_for_seconds_when_two_or_four_operators_go() {
    assert_short_stalls("operators-out --operators 2 --how cut", 1);
    assert_short_stalls("operators-out --operators 4 --how pause", 2);
    assert_short_stalls("operators-out --operators 4 --how kill", 3);
}

#[test]
fn six_operators_carry_on_as_if_they_had_always_been_alone() {
    assert_soon_as_good_as_the_survivors_alone("operators-out --operators 6 --how cut", 4);
}

#[test]
fn mail_stalls_for_seconds_when_a_region_goes() {
    assert_short_stalls("region-out --operators 6 --how cut", 5);
}

#[test]
fn half_of_all_relays_carry_on_as_if_they_had_always_been_alone() {
    assert_soon_as_good_as_the_survivors_alone("half-out --how pause", 6);
}

#[test]
fn a_country_carries_on_as_if_it_had_always_reached_only_four_operators() {
    assert_soon_as_good_as_the_survivors_alone("country-blocked --relays 240", 7);
}

#[test]
fn an_operator_that_comes_and_goes_costs_no_more_than_one_that_stays_out() {
    let [flapping, out] =
        ["flapping", "operators-out"].map(|kind| assert_short_stalls(&format!("{kind} --operators 2"), 8));
    assert_p99_close_to(&flapping, &out);
}

#[test]
fn mail_that_had_too_few_relays_moves_within_five_seconds_of_their_return() {
    for (how, seed) in [("kill", 9), ("cut", 10)] {
        let (mut sim, mut workload) = set_up(&format!("too-few --how {how} --load 0.001"), seed);
        workload.traffic.retain(|message| message.at_ms < END_MS);
        sim.play(&workload, Duration::ZERO).unwrap();
        let unread = (0..workload.traffic.len()).rev().filter(|row| sim.wait_of(*row).is_none());
        let mut oldest: BTreeMap<_, _> = unread.map(|row| (workload.traffic[row].stream(), row)).collect();
        assert!(oldest.len() >= 10 && oldest.values().all(|row| workload.traffic[*row].at_ms < 22e3), "{oldest:?}");
        for _ in 0..50 {
            sim.run_for(ms(100));
            oldest.retain(|_, row| sim.wait_of(*row).is_none());
        }
        assert!(oldest.is_empty(), "{how}: {oldest:?}");
        assert_all_delivered(&mut sim, seconds(10));
    }
}

fn links_up(sim: &Sim) -> [usize; 2] {
    [SENDER, RECIPIENT].map(|office| sim.status(office).unwrap().links_up)
}

/// A note every 100 ms. Returns the most links that either office had in its plans.
fn converse(sim: &mut Sim, time: Duration) -> usize {
    let turn = |_| {
        sim.send(SENDER, RECIPIENT, 100);
        sim.run_for(ms(100));
        links_up(sim)
    };
    (0..time.as_millis() / 100).flat_map(turn).max().unwrap()
}

#[test]
fn each_stage_of_a_spreading_outage_is_out_of_both_offices_plans_within_two_seconds() {
    let mut sim = up(&uniform_workload(12, 240, 2));
    let mut relays: Vec<_> = (0..240).map(|relay| Target::Node(Node::Relay(relay))).collect();
    fastrand::Rng::with_seed(1).shuffle(&mut relays);
    converse(&mut sim, seconds(1));
    for left in [190, 140, 90] {
        act(&mut sim, relays.drain(left..).map(Action::Pause));
        converse(&mut sim, seconds(2));
        assert_eq!(links_up(&sim), [left; 2]);
    }
    assert_all_delivered(&mut sim, seconds(5));
}

#[test]
fn the_first_mail_after_a_rest_stalls_for_seconds_when_half_the_operators_have_gone() {
    let mut sim = up(&uniform_workload(12, 120, 2));
    introduce(&mut sim);
    let half = || (0..6).map(Target::Operator);
    for unnoticed_for in [0, 3, 6, 9, 20] {
        sim.run_for(minutes(5));
        act(&mut sim, half().map(Action::Cut));
        sim.run_for(seconds(unnoticed_for));
        let row = sim.send(SENDER, RECIPIENT, 100);
        assert_read_within(&mut sim, row, seconds(5));
        println!("after {unnoticed_for} s: {} ms", wait_ms(&sim, row));
        act(&mut sim, half().map(Action::Heal));
    }
    assert_all_delivered(&mut sim, seconds(5));
}

/// Expected to fail: it stalls no mail, so only idle pings find it.
#[test]
#[should_panic(expected = "it is in plans")]
fn one_unsteady_operator_stays_out_of_plans() {
    let mut sim = up(&uniform_workload(12, 120, 2));
    act(&mut sim, [Action::Cut(Target::Operator(5))]);
    converse(&mut sim, seconds(3));
    act(&mut sim, [Action::Heal(Target::Operator(5))]);
    assert_eq!(converse(&mut sim, seconds(3)), 110, "it is in plans");
}

#[test]
fn unsteady_operators_stay_out_of_plans_until_they_have_been_steady() {
    let mut sim = up(&uniform_workload(12, 120, 2));
    for _ in 0..4 {
        act(&mut sim, [5, 6].map(Target::Operator).map(Action::Cut));
        converse(&mut sim, seconds(3));
        act(&mut sim, [5, 6].map(Target::Operator).map(Action::Heal));
        assert_eq!(converse(&mut sim, seconds(3)), 100);
    }
    assert!(sim.run_until(minutes(1), |sim| links_up(sim) == [120; 2]));
    assert_all_delivered(&mut sim, seconds(1));
}

#[test]
fn unsteady_operators_are_used_at_once_when_there_is_no_plan_without_them() {
    let mut sim = up(&uniform_workload(12, 120, 2));
    act(&mut sim, [0, 1].map(Target::Operator).map(Action::Cut));
    converse(&mut sim, seconds(3));
    act(&mut sim, [0, 1].map(Target::Operator).map(Action::Heal));
    assert_eq!(converse(&mut sim, seconds(1)), 100);
    act(&mut sim, (5..12).map(Target::Operator).map(Action::Kill));
    let row = sim.send(SENDER, RECIPIENT, 100);
    assert_read_within(&mut sim, row, seconds(3));
}

/// Expected to fail: the queue that the cut leaves behind lowers the uplink's rate by too much.
#[test]
#[should_panic(expected = "it loses")]
fn a_backlog_on_a_link_that_drops_for_a_second_loses_little_more_than_that() {
    let finish = |cut_at: Option<u64>| {
        let mut workload = uniform_workload(12, 120, 2);
        (workload.offices[SENDER].up_mbit_s, workload.offices[SENDER].delay_ms) = (5.0, 30.0);
        let mut sim = Sim::new(&workload, Options { thorough: false, ..Options::new(1) }).unwrap();
        sim.configure(SENDER, |config| config.uplink_kbit_s = None);
        sim.bring_up();
        let rows = send_many(&mut sim, 10, 500_000);
        if let Some(at) = cut_at {
            sim.run_for(ms(at));
            act(&mut sim, [Action::Cut(office(SENDER))]);
            sim.run_for(seconds(1));
            act(&mut sim, [Action::Heal(office(SENDER))]);
        }
        assert_all_delivered(&mut sim, minutes(1));
        sim.wait_of(rows[9]).unwrap()
    };
    let calm = finish(None);
    let lost = [1_400, 2_000, 2_500, 3_100, 3_600, 4_200, 5_000, 6_000].map(|at| finish(Some(at)).saturating_sub(calm));
    assert!(lost.iter().all(|lost| *lost <= ms(1_600)), "it loses {lost:?}");
}

fn all_but_thirty() -> impl Iterator<Item = Target> {
    (30..240).map(|relay| Target::Node(Node::Relay(relay)))
}

fn assert_large_mail_awaits_half_the_operators_at_most(limit: Duration) {
    for (relays, bytes) in [(96, 4_000_000), (120, 8_000_000)] {
        let mut sim = up(&uniform_workload(12, relays, 2));
        introduce(&mut sim);
        act(&mut sim, (6..12).map(Target::Operator).map(Action::Kill));
        sim.run_for(seconds(1));
        // A pair waits for links once in an outage, so the second shows what sending alone takes.
        let [first, second] = [(); 2].map(|()| {
            let row = sim.send(SENDER, RECIPIENT, bytes);
            assert_all_delivered(&mut sim, minutes(2));
            sim.wait_of(row).unwrap()
        });
        assert!(second < seconds(20), "{relays} relays: {second:?}");
        assert!(first <= second + limit, "it waits: {first:?}, then {second:?}");
    }
}

/// Expected to fail: shares are made whole, so it waits in the hope of staying within its memory.
#[test]
#[should_panic(expected = "it waits")]
fn large_mail_waits_only_seconds_for_half_the_operators() {
    assert_large_mail_awaits_half_the_operators_at_most(seconds(5));
}

/// Two offices, and 240 relays that are 80 ms away, of which six drop all that they carry.
fn on_satellites(offices: &[usize]) -> Sim {
    let mut workload = uniform_workload(12, 240, 2);
    workload.delays_ms = vec![vec![80.0]];
    for &office in offices {
        let office = &mut workload.offices[office];
        (office.up_mbit_s, office.down_mbit_s, office.delay_ms) = (2.0, 8.0, 300.0);
    }
    let mut sim = Sim::new(&workload, Options { thorough: false, ..Options::new(1) }).unwrap();
    sim.let_tcp_back_off(true);
    sim.bring_up();
    act(&mut sim, [0, 1, 2, 3, 12, 13].map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
    introduce(&mut sim);
    sim
}

/// A note every 500 ms for 20 s. Each blow falls so many tenths of a second after the first 10.
fn longest_wait_of_notes(mut sim: Sim, blows: &[(usize, Action)]) -> Duration {
    let mut notes = Vec::new();
    for tenth in 0..200 {
        act(&mut sim, blows.iter().filter(|(at, _)| 100 + at == tenth).map(|(_, blow)| *blow));
        notes.extend((tenth % 5 == 0).then(|| sim.send(SENDER, RECIPIENT, 4096)));
        sim.run_for(ms(100));
    }
    assert_all_delivered(&mut sim, minutes(1));
    notes.iter().map(|row| sim.wait_of(*row).unwrap()).max().unwrap()
}

/// Expected to fail: each ask and its answer take 1.3 s, and each round of pings as long.
#[test]
#[should_panic(expected = "they wait")]
fn notes_between_two_satellite_offices_stall_for_five_seconds_at_most() {
    let waits = [0, 2, 4].map(|at| {
        let cuts: Vec<_> = (0..8).map(|nth| (at + nth * 10 / 7, Action::Cut(Target::Operator(4 + nth)))).collect();
        longest_wait_of_notes(on_satellites(&[SENDER, RECIPIENT]), &cuts)
    });
    let floor = ms(700);
    assert!(waits.iter().all(|wait| *wait <= floor + seconds(5)), "they wait {waits:?}");
}

/// Expected to fail: two rounds of dials, an offer and a grant each cross the satellite link several times.
#[test]
#[should_panic(expected = "it waits")]
fn mail_between_two_satellite_offices_moves_within_five_seconds_of_the_relays_return() {
    let mut sim = on_satellites(&[SENDER, RECIPIENT]);
    act(&mut sim, all_but_thirty().map(Action::Cut));
    let row = sim.send(SENDER, RECIPIENT, 4096);
    sim.run_for(minutes(2));
    act(&mut sim, all_but_thirty().map(Action::Heal));
    assert_all_delivered(&mut sim, minutes(1));
    let (wait, floor) = (sim.wait_of(row).unwrap() - minutes(2), ms(700));
    assert!(wait <= floor + seconds(5), "it waits {wait:?}");
}

/// Expected to fail: the uplink is full, and a large message gives way to the other pairs' backlogs of smaller ones.
#[test]
#[should_panic(expected = "it waits")]
fn a_pairs_first_mail_passes_other_pairs_backlogs_when_relays_return() {
    let mut sim = up(&uniform_workload(12, 240, 3));
    (1..3).for_each(|to| _ = sim.send(SENDER, to, 10));
    assert_all_delivered(&mut sim, minutes(1));
    act(&mut sim, all_but_thirty().map(Action::Kill));
    sim.run_for(seconds(5));
    send_many(&mut sim, 40, 300_000);
    let row = sim.send(SENDER, 2, 2_500_000);
    sim.run_for(seconds(30));
    act(&mut sim, all_but_thirty().map(Action::Start));
    assert_all_delivered(&mut sim, minutes(1));
    let (wait, floor) = (sim.wait_of(row).unwrap() - seconds(30), seconds(1));
    assert!(wait <= floor + seconds(5), "it waits {wait:?}");
}
