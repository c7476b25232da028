//! A hub whose processor is idle, and whose log is slow to commit.

use crate::late_relays::log_normal;
use crate::support::*;
use splitmesh_lab::sim::{Options, Sim, uniform_workload};
use splitmesh_protocol::Tuning;
use std::time::Duration;

const HUB: usize = 0;

/// One member's part of the mail for headquarters at ten times the mission, with its rate, memory and least window all
/// cut to a quarter. Early on, every relay may be `late` for a moment.
/// Returns the bytes read in the last 12 s of 24, in percent of those offered then.
fn percent_read(seed: u64, commit: Duration, late: Duration) -> usize {
    let (relays, countries, senders, a_second) = (72, 6, 30, 100);
    let mut workload = uniform_workload(12, relays, 1 + senders);
    workload.offices.iter_mut().for_each(|it| (it.up_mbit_s, it.down_mbit_s, it.delay_ms) = (100.0, 100.0, 25.0));
    (workload.offices[HUB].up_mbit_s, workload.offices[HUB].down_mbit_s) = (2500.0, 2500.0);
    let mut tuning = Tuning::default();
    tuning.office.least_work /= 4;
    let options = Options { observe: 50, thorough: false, tuning: tuning.into(), ..Options::new(seed) };
    let mut sim = Sim::new(&workload, options).unwrap();
    sim.configure(HUB, |config| config.memory_bytes = 56 << 20);
    sim.bring_up();
    sim.found_members(HUB, 1, commit / 2);
    (1..=senders).for_each(|sender| _ = sim.send(sender, HUB, 4096));
    assert_all_delivered(&mut sim, minutes(1));

    let mut random = fastrand::Rng::with_seed(seed);
    let mut offer = |sim: &mut Sim, messages| {
        for _ in 0..messages {
            let most = if random.bool() { countries } else { senders };
            let bytes = (32_768.0 * log_normal(&mut random, 1.5)) as usize;
            sim.send(random.usize(1..=most), HUB, bytes.clamp(4096, 512 << 10));
            sim.run_for(seconds(1) / a_second);
        }
    };
    // By steps, since pongs that follow a silence do not count.
    for tenths in (1..=10).chain([10, 10, 10, 0]) {
        offer(&mut sim, a_second / 4);
        (0..relays).for_each(|relay| sim.delay_relay(relay, late * tenths / 10));
    }
    offer(&mut sim, a_second * 17 / 2);
    let (offered_before, read_before) = (sim.workload().traffic.len(), sim.readings().len());
    offer(&mut sim, a_second * 12);
    assert_no_breach(&mut sim);
    let traffic = &sim.workload().traffic;
    let read: usize = sim.readings().skip(read_before).map(|(row, _)| traffic[row].bytes).sum();
    100 * read / traffic[offered_before..].iter().map(|message| message.bytes).sum::<usize>()
}

/// Late pongs take away the window's least width while senders wait. It must not then shrink with every commit.
#[test]
fn a_member_that_slow_commits_overload_regains_its_rate_after_late_pongs() {
    let [best, after] = [0, 500].map(|late| percent_read(1, seconds(2), ms(late)));
    assert!(best < 90, "it was never overloaded");
    assert!(after * 10 >= best * 9, "{after}%, and {best}% at best");
}

#[test]
#[ignore = "the whole sweep"]
fn sweep_of_slow_commits() {
    let seeds = std::env::var("SEEDS").unwrap_or("101,102,103".into());
    for seed in seeds.split(',').map(|seed| seed.parse().unwrap()) {
        let read = [600, 1000, 2000].map(|commit| [0, 500].map(|late| percent_read(seed, ms(commit), ms(late))));
        println!("seed {seed}: percent read at commits of 0.6, 1 and 2 s, calm and after late pongs: {read:?}");
    }
}
