//! Trouble must never add more load than it takes away: a network whose packets share one forwarder recovers from a
//! fault while its load goes on.

use crate::support::*;
use splitmesh_lab::sim::{Bottleneck, Options, Sim};
use splitmesh_lab::workload::{Action, Node, Target, Workload};
use splitmesh_protocol::wire::{Body, Frame};
use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const OFFICES: usize = 30;
/// Seconds of the steady mail. The forwarder's speed is set by the packets before `LIMITED`.
const LIMITED: u64 = 6;
const FAULT: u64 = 9;
const END: u64 = 39;

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// For 8 s.
    SilentOperator,
    /// For 3 s.
    HalfSpeed,
    /// Both at once, and a fifth of the offices' links drop for the same 3 s.
    AllAtOnce,
    /// Four operators restart, 2 s apart, each for a second.
    Restarts,
    /// For good, by kills, pauses and cuts. A third of the offices are blocked from five operators at the same time.
    SixOperators,
}

impl Fault {
    const ALL: [Self; 6] =
        [Self::None, Self::SilentOperator, Self::HalfSpeed, Self::AllAtOnce, Self::Restarts, Self::SixOperators];

    /// What it does so many seconds after it begins.
    fn act(self, sim: &mut Sim, limits: Bottleneck, second: u64) {
        let operator = Target::Operator;
        match (self, second) {
            (Self::SilentOperator, 0) => act(sim, [Action::Cut(operator(3))]),
            (Self::SilentOperator, 8) => act(sim, [Action::Heal(operator(3))]),
            (Self::HalfSpeed, 0) => sim.set_bottleneck(Bottleneck { per_packet: limits.per_packet * 2, ..limits }),
            (Self::HalfSpeed, 3) => sim.set_bottleneck(limits),
            (Self::AllAtOnce, _) => {
                Self::SilentOperator.act(sim, limits, second);
                Self::HalfSpeed.act(sim, limits, second);
                let links = (1..OFFICES).step_by(5).map(office);
                act(sim, links.clone().filter(|_| second == 0).map(Action::Cut));
                act(sim, links.filter(|_| second == 3).map(Action::Heal));
            }
            (Self::Restarts, 0 | 2 | 4 | 6) => act(sim, [Action::Kill(operator(second as usize / 2))]),
            (Self::Restarts, 1 | 3 | 5 | 7) => act(sim, [Action::Start(operator(second as usize / 2))]),
            (Self::SixOperators, 0 | 1) => {
                let ways = [Action::Kill, Action::Pause, Action::Cut].into_iter().enumerate();
                act(sim, ways.map(|(place, way)| way(operator(place * 2 + second as usize))));
                // Each keeps four operators, and few keep the same four.
                for office in (1..OFFICES).step_by(3).filter(|_| second == 0) {
                    let blocked =
                        [office % 6, (office + 1) % 6, (office + 2) % 6, 6 + office / 3 % 6, 6 + (office / 3 + 1) % 6];
                    act(sim, [Action::Block { office, operators: blocked.iter().map(|it| 1 << it).sum() }]);
                }
            }
            _ => {}
        }
    }
}

type Counts = BTreeMap<&'static str, u64>;

/// Counts frames by kind as they reach a node, and those between offices at their last hop.
fn count_frames(sim: &mut Sim) -> Arc<Mutex<Counts>> {
    let pairs = (0..sim.offices()).flat_map(|from| (0..sim.offices()).map(move |to| (from, to)));
    let keys: BTreeMap<_, _> = pairs.filter_map(|(from, to)| Some(((from, to), sim.key_between(from, to)?))).collect();
    let counts = Arc::new(Mutex::new(Counts::new()));
    let counted = counts.clone();
    sim.set_filter(Some(Box::new(move |node, frame| {
        let kind = match (node, frame) {
            (Node::Office(to), Frame::Deliver { from, body, .. }) => match Body::parse(body) {
                Ok(Body::Shares(_)) => "shares",
                Ok(Body::Stock(_)) => "stock",
                Ok(Body::Control(sealed)) => match keys.get(&(from.0 as usize, to)).and_then(|key| sealed.open(key)) {
                    Some(Ok(control)) if control.report.is_some() => "link reports",
                    Some(Ok(control)) if control.ask > 2 => "wide asks",
                    Some(Ok(control)) if control.ask > 0 => "asks",
                    Some(Ok(_)) => "answers and receipts",
                    _ => "others",
                },
                _ => "others",
            },
            (_, Frame::Forward { .. } | Frame::Pass { .. }) => return true,
            (_, Frame::Ping) => "pings",
            (_, Frame::Pong { .. }) => "pongs",
            (_, Frame::Hello { .. }) => "new links",
            _ => "others",
        };
        *counted.lock().unwrap().entry(kind).or_default() += 1;
        true
    })));
    counts
}

/// The mission's network with links ten times as fast, its six jammers, and offices that have all met.
fn set_up(seed: u64, relays: usize) -> (Sim, Workload) {
    let dir = tempfile::tempdir().unwrap();
    let status = Command::new("python3")
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/mission.py")])
        .arg(dir.path())
        .args(format!("--seed {seed} --seconds {END} --offices {OFFICES} --relays {relays}").split_whitespace())
        .args("--load 4 --links 10 --churn 0".split_whitespace())
        .status();
    assert!(status.unwrap().success());
    let workload = Workload::read(dir.path()).unwrap();
    let mut sim = Sim::new(&workload, Options { observe: 50, thorough: false, ..Options::new(seed) }).unwrap();
    sim.let_tcp_back_off(true);
    sim.bring_up();
    act(&mut sim, workload.faults.iter().map(|fault| fault.action));
    for (from, to) in (0..OFFICES).flat_map(|to| (0..to).map(move |from| (from, to))) {
        sim.send(from, to, 4096);
        sim.run_for(ms(4));
    }
    assert!(sim.settle(minutes(1)));
    sim.run_for(seconds(3));
    (sim, workload)
}

/// Plays steady mail through a forwarder of which it uses `percent`, and prints each second's frames.
/// Returns the longest wait of all mail, and the median of the last 10 s. Unread mail counts as far as it has waited.
fn play(seed: u64, percent: u32, fault: Fault) -> (Duration, Duration) {
    let (mut sim, workload) = set_up(seed, if matches!(fault, Fault::SixOperators) { 240 } else { 120 });
    let (frames, mut limits) = (count_frames(&mut sim), Bottleneck { per_packet: Duration::ZERO, queue: ms(100) });
    sim.set_bottleneck(limits);
    // Evenly spaced and at most 128 KiB, so that the load itself has no bursts.
    let (a_second, mut rows) = (workload.traffic.len() / END as usize, Vec::new());
    let mut before = (sim.packets(), 0);
    for (second, mail) in (0..END).zip(workload.traffic.chunks(a_second)) {
        if second == LIMITED {
            limits.per_packet = seconds(LIMITED) * percent / 100 / sim.packets().offered as u32;
            sim.set_bottleneck(limits);
        }
        second.checked_sub(FAULT).into_iter().for_each(|since| fault.act(&mut sim, limits, since));
        for message in mail {
            rows.push((sim.send(message.from, message.to, message.bytes.min(128 << 10)), sim.now()));
            sim.run_for(seconds(1) / a_second as u32);
        }
        let repairs: u64 = (0..sim.offices()).map(|office| sim.status(office).unwrap().counters.repairs).sum();
        let (packets, frames) = (sim.packets(), std::mem::take(&mut *frames.lock().unwrap()));
        let (offered, dropped) = (packets.offered - before.0.offered, packets.dropped - before.0.dropped);
        let since_fault = second as i64 - FAULT as i64;
        println!("{since_fault} s: {offered} packets, {dropped} dropped, {} repairs, {frames:?}", repairs - before.1);
        before = (packets, repairs);
    }
    assert_no_breach(&mut sim);
    let mut waits: Vec<_> = rows.iter().map(|(row, due)| sim.wait_of(*row).unwrap_or(sim.now() - *due)).collect();
    let longest = *waits.iter().max().unwrap();
    let mut last = waits.split_off(waits.len() - 10 * a_second);
    last.sort();
    (longest, last[last.len() / 2])
}

#[track_caller]
fn assert_recovers_under_load(seed: u64, fault: Fault) {
    let (longest, usual) = play(seed, 80, Fault::None);
    assert!(longest <= seconds(2), "with no fault, mail waits {longest:?}");
    let (longest, at_end) = play(seed, 80, fault);
    assert!(longest <= seconds(10) && at_end <= usual * 6 / 5, "it jams: {longest:?}; {at_end:?} against {usual:?}");
}

#[test]
fn a_busy_network_recovers_from_an_operator_that_was_silent_for_eight_seconds() {
    assert_recovers_under_load(1, Fault::SilentOperator);
}

#[test]
fn a_busy_network_recovers_from_three_seconds_at_half_speed() {
    assert_recovers_under_load(2, Fault::HalfSpeed);
}

#[test]
fn a_busy_network_recovers_from_a_silent_operator_half_speed_and_dropped_links_at_once() {
    assert_recovers_under_load(3, Fault::AllAtOnce);
}

/// Expected to fail: links that TCP's back-off has made dumb stay in use. About one seed in seven shows it.
#[test]
#[should_panic(expected = "it jams")]
fn a_busy_network_recovers_from_three_faults_at_once_though_tcp_backs_off() {
    assert_recovers_under_load(28, Fault::AllAtOnce);
}

/// Expected to fail: pings for the relays' votes, which no budget may hold, keep the forwarder full.
#[test]
#[should_panic(expected = "it jams")]
fn a_busy_network_recovers_from_four_operators_that_restart_in_turn() {
    assert_recovers_under_load(4, Fault::Restarts);
}

#[test]
fn mail_stalls_for_seconds_when_six_operators_go_and_many_offices_are_blocked_from_five() {
    assert_short_waits_without_six_operators(1);
}

/// Expected to fail: offices find their dead links slowly, and their new cards take much of the other half.
#[test]
#[should_panic(expected = "it waits")]
fn mail_stalls_for_seconds_when_six_operators_go_behind_a_forwarder_that_is_half_used() {
    assert_short_waits_without_six_operators(50);
}

#[track_caller]
fn assert_short_waits_without_six_operators(percent: u32) {
    let (longest, _) = play(5, percent, Fault::SixOperators);
    assert!(longest <= seconds(10), "it waits {longest:?}");
}

/// `USED`, `FAULTS` and `SEEDS` choose a part of it, each as numbers with commas between.
#[test]
#[ignore = "the whole sweep"]
fn sweep_of_loads_and_faults() {
    let list = |name: &str, default: &str| -> Vec<u64> {
        std::env::var(name).unwrap_or(default.into()).split(',').map(|it| it.parse().unwrap()).collect()
    };
    for percent in list("USED", "65,80,90") {
        for fault in list("FAULTS", "0,1,2,3,4,5").into_iter().map(|place| Fault::ALL[place as usize]) {
            let waits: Vec<_> = std::thread::scope(|scope| {
                let seeds = list("SEEDS", "11,12,13,14,15,16,17,18,19,20").into_iter();
                let runs = Vec::from_iter(seeds.map(|seed| scope.spawn(move || play(seed, percent as u32, fault))));
                runs.into_iter().map(|run| run.join().unwrap()).collect()
            });
            println!("{percent}% used, {fault:?}: the longest wait and the last median: {waits:.2?}");
        }
    }
}
