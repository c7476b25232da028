//! Operators restart their relays in turn, on processors that all nodes share. The dials that follow must not crowd out mail.

use crate::support::*;
use splitmesh_lab::sim::{Options, Sim};
use splitmesh_lab::workload::{Action, Node, Target, Workload};
use std::process::Command;
use std::time::Duration;

const SECONDS: u64 = 40;
/// Seconds of the steady mail. The processor's speed is set by the frames before `LIMITED`.
const LIMITED: u64 = 4;
const FIRST_RESTART: Duration = Duration::from_secs(6);

struct Outcome {
    longest_wait: Duration,
    /// Of the mail that was due from 10 to 5 s before the end.
    median_at_end: Duration,
    /// The relays' own.
    dials: u64,
    /// Between relays, before and after.
    links: [usize; 2],
}

fn mission(seed: u64) -> Workload {
    let dir = tempfile::tempdir().unwrap();
    let status = Command::new("python3")
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/mission.py")])
        .arg(dir.path())
        .args(
            format!("--seed {seed} --seconds {SECONDS} --offices 30 --relays 240 --load 8 --churn 0")
                .split_whitespace(),
        )
        .status();
    assert!(status.unwrap().success());
    Workload::read(dir.path()).unwrap()
}

/// Steady mail takes `percent` of one processor. Four operators are each down for half a second, 1.5 s apart.
fn play(seed: u64, percent: u32) -> Outcome {
    let workload = mission(seed);
    let mut sim = Sim::new(&workload, Options { observe: 50, thorough: false, ..Options::new(seed) }).unwrap();
    sim.bring_up();
    sim.run_for(seconds(5));
    let relays = || 0..workload.relays.len();
    let frames =
        |sim: &Sim| workload.nodes().map(|node| sim.pipes(node)).map(|(up, down)| up.frames + down.frames).sum::<u64>();
    let dials = |sim: &Sim| relays().map(|relay| sim.dials(Node::Relay(relay))).sum::<u64>();
    let links =
        |sim: &Sim| relays().filter_map(|relay| sim.relay_stats(relay)).map(|it| it.relay_links).sum::<usize>() / 2;
    let before = (frames(&sim), dials(&sim), links(&sim));
    let mut faults = Vec::new();
    for operator in (0..4).rev() {
        let at = FIRST_RESTART + ms(1500) * operator as u32;
        faults.extend([
            (at + ms(500), Action::Start(Target::Operator(operator))),
            (at, Action::Kill(Target::Operator(operator))),
        ]);
    }
    let (start, a_second, mut rows) = (sim.now(), workload.traffic.len() / SECONDS as usize, Vec::new());
    let mut last = (before.0, before.1, 0);
    for (second, mail) in (0..SECONDS).zip(workload.traffic.chunks(a_second)) {
        if second == LIMITED {
            let per_frame = seconds(LIMITED) * percent / 100 / (frames(&sim) - before.0) as u32;
            sim.share_processor(workload.nodes(), per_frame);
        }
        for message in mail {
            let due = faults.pop_if(|(at, _)| start + *at <= sim.now());
            act(&mut sim, due.map(|(_, action)| action));
            rows.push((sim.send(message.from, message.to, message.bytes.min(128 << 10)), sim.now()));
            sim.run_for(seconds(1) / a_second as u32);
        }
        let now = (frames(&sim), dials(&sim), sim.readings().len());
        println!("{second} s: {} frames, {} dials by relays, {} read", now.0 - last.0, now.1 - last.1, now.2 - last.2);
        last = now;
    }
    assert_no_breach(&mut sim);
    let mut waits: Vec<_> = rows.iter().map(|(row, due)| sim.wait_of(*row).unwrap_or(sim.now() - *due)).collect();
    let longest_wait = *waits.iter().max().unwrap();
    let mut last = waits.split_off(waits.len() - 10 * a_second);
    let median_at_end = *last[..5 * a_second].select_nth_unstable(5 * a_second / 2).1;
    Outcome { longest_wait, median_at_end, dials: dials(&sim) - before.1, links: [before.2, links(&sim)] }
}

#[test]
fn relays_make_good_the_links_that_restarts_cost_them_and_dial_no_more() {
    let Outcome { dials, links: [before, after], median_at_end, .. } = play(3, 67);
    // The restarted relays had half of all links.
    assert!(dials < before as u64 * 3 / 4 && after < before * 11 / 10, "{dials} dials, from {before} links to {after}");
    assert!(median_at_end < seconds(3), "it jams: {median_at_end:?}");
}

#[test]
#[ignore = "the whole sweep"]
fn sweep_of_restarts() {
    for seed in 11..=15 {
        let Outcome { longest_wait, median_at_end, dials, links } = play(seed, 67);
        println!(
            "seed {seed}: longest wait {longest_wait:.1?}, {median_at_end:.1?} at the end, {dials} dials, links {links:?}"
        );
    }
}
