//! Many relays are late, as on machines that are full. That must not pass for trouble on an office's own line.

use crate::support::*;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use std::time::Duration;

const HUB: usize = 0;
const RELAYS: usize = 240;
/// The median round trip to each of 47 machines of relays, in ms, as an office met them under ten times the mission.
const MACHINES: [u16; 47] = [
    577, 571, 467, 365, 286, 235, 230, 218, 191, 168, 149, 145, 143, 119, 112, 106, 104, 100, 95, 93, 91, 78, 71, 70,
    69, 59, 55, 52, 45, 41, 34, 33, 32, 26, 25, 18, 17, 16, 16, 16, 14, 13, 12, 12, 11, 11, 10,
];

pub fn log_normal(random: &mut fastrand::Rng, sigma: f64) -> f64 {
    (sigma * (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (std::f64::consts::TAU * random.f64()).cos()).exp()
}

/// A hub sends 40 of the mission's messages a second, which is a twentieth of its uplink, while the machines are so many
/// `times` as late. Returns the waits, shortest first. Unread mail counts as far as it has waited.
fn waits(seed: u64, times: f64) -> Vec<Duration> {
    let (peers, a_second) = (20, 40);
    let mut workload = uniform_workload(12, RELAYS, 1 + peers);
    workload.offices.iter_mut().for_each(|it| (it.up_mbit_s, it.down_mbit_s, it.delay_ms) = (100.0, 400.0, 15.0));
    (workload.offices[HUB].up_mbit_s, workload.offices[HUB].down_mbit_s) = (1000.0, 1000.0);
    let mut sim = Sim::new(&workload, Options { observe: 50, thorough: false, ..Options::new(seed) }).unwrap();
    sim.bring_up();
    (1..=peers).for_each(|peer| _ = [sim.send(peer, HUB, 4096), sim.send(HUB, peer, 4096)]);
    assert_all_delivered(&mut sim, minutes(1));

    let (mut random, mut swings, mut rows) = (fastrand::Rng::with_seed(seed), [1.0_f64; MACHINES.len()], Vec::new());
    for _ in 0..45 {
        swings.iter_mut().for_each(|swing| *swing = swing.powf(0.8) * log_normal(&mut random, 0.5));
        for relay in 0..RELAYS {
            let machine = relay * 29 % MACHINES.len();
            let round_trip_ms = f64::from(MACHINES[machine]) * swings[machine] * times;
            sim.delay_relay(relay, Duration::from_secs_f64(round_trip_ms / 2e3).min(seconds(2)));
        }
        for _ in 0..a_second {
            let (peer, bytes) = (random.usize(1..=peers), (32_768.0 * log_normal(&mut random, 1.5)) as usize);
            rows.push((sim.send(HUB, peer, bytes.clamp(4096, 2 << 20)), sim.now()));
            sim.run_for(seconds(1) / a_second);
        }
    }
    sim.run_for(seconds(10));
    assert_no_breach(&mut sim);
    let mut waits = Vec::from_iter(rows.iter().map(|(row, due)| sim.wait_of(*row).unwrap_or(sim.now() - *due)));
    waits.sort();
    waits
}

/// A hub that takes them for losses on its uplink ends at a thousandth of its rate.
#[test]
fn relays_that_are_late_by_different_amounts_do_not_make_a_hub_crawl() {
    let waits = waits(12, 4.0);
    let ninth_tenth = waits[waits.len() * 9 / 10];
    assert!(waits[waits.len() / 2] > ms(500), "they were never late");
    assert!(ninth_tenth < seconds(10), "{ninth_tenth:?}");
}

#[test]
#[ignore = "the whole sweep"]
fn sweep_of_late_relays() {
    let seeds = std::env::var("SEEDS").unwrap_or("21,22,23,24,25,26".into());
    for seed in seeds.split(',').map(|seed| seed.parse().unwrap()) {
        let waits = waits(seed, 4.0);
        let marks = [50, 90, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        println!("seed {seed}: p50, p90, p99 and the longest: {marks:.2?}");
    }
}
