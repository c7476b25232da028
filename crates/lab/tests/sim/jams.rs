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
fn set_up(seed: u64) -> (Sim, Workload) {
    let dir = tempfile::tempdir().unwrap();
    let status = Command::new("python3")
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/mission.py")])
        .arg(dir.path())
        .args(format!("--seed {seed} --seconds {END} --offices {OFFICES}").split_whitespace())
        .args("--relays 120 --load 4 --links 10 --churn 0".split_whitespace())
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
    let (mut sim, workload) = set_up(seed);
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
        match (fault, second.checked_sub(FAULT)) {
            (Fault::SilentOperator, Some(0)) => act(&mut sim, [Action::Cut(Target::Operator(3))]),
            (Fault::SilentOperator, Some(8)) => act(&mut sim, [Action::Heal(Target::Operator(3))]),
            (Fault::HalfSpeed, Some(0)) => {
                sim.set_bottleneck(Bottleneck { per_packet: limits.per_packet * 2, ..limits })
            }
            (Fault::HalfSpeed, Some(3)) => sim.set_bottleneck(limits),
            _ => {}
        }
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

/// Expected to fail: link reports fill the forwarder, and the pongs that it drops cause more reports and pings.
#[test]
#[should_panic(expected = "it jams")]
fn a_busy_network_recovers_from_an_operator_that_was_silent_for_eight_seconds() {
    assert_recovers_under_load(1, Fault::SilentOperator);
}

/// Expected to fail: the pings, reports and asks that three slow seconds set off keep the forwarder full.
#[test]
#[should_panic(expected = "it jams")]
fn a_busy_network_recovers_from_three_seconds_at_half_speed() {
    assert_recovers_under_load(2, Fault::HalfSpeed);
}

#[test]
#[ignore = "the whole sweep"]
fn sweep_of_loads_and_faults() {
    for percent in [65, 80, 90] {
        for fault in [Fault::None, Fault::SilentOperator, Fault::HalfSpeed] {
            let waits: Vec<_> = (1..=10).map(|seed| play(seed, percent, fault)).collect();
            println!("{percent}% used, {fault:?}: the longest wait and the last median: {waits:.2?}");
        }
    }
}
