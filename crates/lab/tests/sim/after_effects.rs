//! Once a fault has passed, an office is as quick as one that never met it.

use crate::support::*;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_lab::workload::Action;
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
