//! Once a fault has passed, an office is as quick as one that never met it.

use crate::support::*;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Node};
use std::time::Duration;

/// A field office sends 200 KB every 0.4 s. The two actions come 3 s apart. Returns the median wait from 10 to 20 s
/// after the second.
fn wait_of_steady_mail(seed: u64, interruption: Option<[Action; 2]>) -> Duration {
    let mut workload = uniform_workload(12, 120, 2);
    workload.delays_ms = vec![vec![35.0]];
    for (office, link) in workload.offices.iter_mut().zip([(10.0, 50.0, 20.0), (100.0, 100.0, 1.0)]) {
        (office.up_mbit_s, office.down_mbit_s, office.delay_ms) = link;
    }
    let mut sim = Sim::new(&workload, Options { observe: 50, thorough: false, ..Options::new(seed) }).unwrap();
    sim.bring_up();
    let mut rows = Vec::new();
    for tenth in 0..290 {
        act(&mut sim, interruption.into_iter().flatten().zip([60, 90]).filter(|it| it.1 == tenth).map(|it| it.0));
        let row = (tenth % 4 == 0).then(|| sim.send(SENDER, RECIPIENT, 200_000));
        rows.extend(row.filter(|_| tenth >= 190));
        sim.run_for(ms(100));
    }
    assert_all_delivered(&mut sim, minutes(1));
    let mut waits: Vec<_> = rows.iter().map(|row| sim.wait_of(*row).unwrap()).collect();
    waits.sort();
    waits[waits.len() / 2]
}

fn link_drops() -> [Action; 2] {
    [Action::Cut(office(SENDER)), Action::Heal(office(SENDER))]
}

fn recipient_stops() -> [Action; 2] {
    [Action::Pause(office(RECIPIENT)), Action::Resume(office(RECIPIENT))]
}

#[track_caller]
fn assert_steady_mail_is_soon_as_quick_after(interruption: [Action; 2]) {
    let [usual, after] = [None, Some(interruption)].map(|it| wait_of_steady_mail(1, it));
    assert!(after <= usual * 11 / 10, "it stays slow: {after:?} against {usual:?}");
}

#[test]
fn steady_mail_is_as_quick_as_before_ten_seconds_after_its_link_dropped() {
    assert_steady_mail_is_soon_as_quick_after(link_drops());
}

#[test]
fn steady_mail_is_as_quick_as_before_ten_seconds_after_its_recipient_stopped() {
    assert_steady_mail_is_soon_as_quick_after(recipient_stops());
}

#[test]
#[ignore = "the whole sweep"]
fn sweep_of_interruptions() {
    for seed in 1..=10 {
        let waits = [None, Some(link_drops()), Some(recipient_stops())].map(|it| wait_of_steady_mail(seed, it));
        println!("seed {seed}: control, link drops, recipient stops: {waits:.2?}");
    }
}

/// The wait of 10 MB between two offices on fast links, 10 s after one direction of one link was `slowed` to a fiftieth
/// for 20 s of notes.
fn wait_of_a_file_after(
    seed: u64,
    slowed: Option<(usize, [f64; 2])>,
    is_declared: bool,
    notes_go_on: bool,
) -> Duration {
    let mut workload = uniform_workload(12, 120, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (100.0, 100.0));
    let mut sim = Sim::new(&workload, Options { observe: 50, thorough: false, ..Options::new(seed) }).unwrap();
    for office in [SENDER, RECIPIENT] {
        let declared = is_declared.then_some(100_000);
        sim.configure(office, |config| (config.uplink_kbit_s, config.downlink_kbit_s) = (declared, declared));
    }
    sim.bring_up();
    let send_file = |sim: &mut Sim| {
        let last = send_many(sim, 10, 1_000_000)[9];
        assert_all_delivered(sim, minutes(2));
        sim.wait_of(last).unwrap()
    };
    let send_notes = |sim: &mut Sim, count, pause| {
        for _ in 0..count {
            sim.send(SENDER, RECIPIENT, 40_000);
            sim.run_for(pause);
        }
    };
    send_file(&mut sim);
    slowed.into_iter().for_each(|(office, [up, down])| sim.set_rates(Node::Office(office), up, down));
    send_notes(&mut sim, 80, ms(250));
    assert_all_delivered(&mut sim, minutes(2));
    slowed.into_iter().for_each(|(office, _)| sim.set_rates(Node::Office(office), 100.0, 100.0));
    if notes_go_on {
        send_notes(&mut sim, 10, seconds(1))
    } else {
        sim.run_for(seconds(10))
    }
    send_file(&mut sim)
}

const SLOWED_UPLINK: (usize, [f64; 2]) = (SENDER, [2.0, 100.0]);
const SLOWED_DOWNLINK: (usize, [f64; 2]) = (RECIPIENT, [100.0, 2.0]);

#[test]
fn a_rate_is_back_ten_seconds_after_its_link_was_slow_with_or_without_mail() {
    let mut ratios = Vec::new();
    for (is_declared, notes_go_on) in [(false, false), (false, true), (true, false), (true, true)] {
        let [usual, up, down] = [None, Some(SLOWED_UPLINK), Some(SLOWED_DOWNLINK)]
            .map(|slowed| wait_of_a_file_after(1, slowed, is_declared, notes_go_on));
        ratios.push([up, down].map(|after| after.div_duration_f32(usual)));
    }
    assert!(ratios.iter().flatten().all(|ratio| *ratio <= 1.2), "it stays slow: {ratios:.2?}");
}

/// The longest time without mail, in the minute after a downlink has fallen from 20 Mbit/s to 1, and the mail read then.
fn gap_after_downlink_falls(seed: u64) -> (Duration, usize) {
    let mut workload = uniform_workload(12, 96, 2);
    (workload.offices[RECIPIENT].up_mbit_s, workload.offices[RECIPIENT].down_mbit_s) = (4.0, 20.0);
    let mut sim = Sim::new(&workload, Options { observe: 50, thorough: false, ..Options::new(seed) }).unwrap();
    sim.configure(RECIPIENT, |config| (config.uplink_kbit_s, config.downlink_kbit_s) = (None, None));
    sim.bring_up();
    send_many(&mut sim, 150, 200_000);
    assert!(sim.run_until(minutes(1), |sim| sim.readings().len() >= 50));
    sim.set_rates(Node::Office(RECIPIENT), 4.0, 1.0);
    let fell_at = sim.now();
    sim.run_for(minutes(1));
    assert_no_breach(&mut sim);
    let read = sim.readings().map(|(_, at)| at).filter(|at| *at > fell_at);
    let times = Vec::from_iter([fell_at].into_iter().chain(read).chain([sim.now()]));
    (times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap(), times.len() - 2)
}

#[test]
fn mail_goes_on_within_ten_seconds_when_a_downlink_falls_to_a_twentieth() {
    let (gap, read) = gap_after_downlink_falls(1);
    assert!(gap <= seconds(10) && read >= 15, "{gap:?} without mail, and {read} read");
}
