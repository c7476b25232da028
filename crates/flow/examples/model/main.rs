//! Plays a workload's traffic through the real planner and a model of the network, in seconds.
//!
//! Access links are first come, first served, and a jammer that loses shares loses all. There are no disks, processors, control
//! frames, first contacts or churn, so it compares plans and does not predict a run.

mod network;

use clap::Parser;
use network::{Message, Network, Pick};
use splitmesh_flow::{End, Ledger, Planner, Prices, Request, wire_bytes};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

const SIZES: [(usize, &str); 7] = [
    (4 << 10, "4 KB"),
    (16 << 10, "to 16 KB"),
    (64 << 10, "to 64 KB"),
    (256 << 10, "to 256 KB"),
    ((1 << 20) - 1, "to 1 MB"),
    (usize::MAX, "from 1 MB"),
    (usize::MAX, "all"),
];

#[derive(Parser)]
struct Args {
    /// A workload's folder
    workload: PathBuf,
    /// Links of an office that is not a hub
    #[arg(long, default_value_t = 240)]
    links: usize,
    #[arg(long, value_enum, default_value_t = Pick::Site)]
    pick: Pick,
    /// Hide every delay from the planner
    #[arg(long)]
    blind: bool,
    /// Hide the recipient's delays, and guess that every site but its own is this many ms farther
    #[arg(long, value_name = "MS")]
    guess: Option<u16>,
    /// Plan every message as if it had this many bytes, for one width throughout
    #[arg(long)]
    plan_as: Option<usize>,
    /// Send the nearest lanes first
    #[arg(long)]
    nearest_first: bool,
    #[arg(long, default_value_t = Prices::default().kilobyte)]
    kilobyte: f64,
    #[arg(long, default_value_t = Prices::default().link_time)]
    link_time: f64,
    #[arg(long, default_value_t = Prices::default().copy)]
    copy: f64,
    #[arg(long, default_value_t = Prices::default().frame)]
    frame: f64,
}

/// What became of one message.
struct Outcome {
    bytes: usize,
    shares: usize,
    second_hops: usize,
    share_wire_bytes: usize,
    missing: u16,
    solved: bool,
    planning_us: f64,
    wait_ms: f64,
}

/// A share that has reached the recipient's downlink: when, and of which message.
type Arrival = (f64, u32);

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let network = Network::read(&args.workload)?;
    let (mut outcomes, arrivals) = send(&args, &network)?;
    receive(&network, arrivals, &mut outcomes);
    report(&outcomes);
    Ok(())
}

fn send(args: &Args, network: &Network) -> anyhow::Result<(Vec<Outcome>, Vec<Vec<Arrival>>)> {
    let offices = network.offices.len();
    let mut ends: Vec<_> = (0..offices).map(|office| network.ends(office, args.links, args.pick)).collect();
    if args.blind {
        ends.iter_mut().flatten().for_each(|end| end.delay_ms = 0);
    }
    let prices = Prices { kilobyte: args.kilobyte, link_time: args.link_time, copy: args.copy, frame: args.frame };
    let mut planners: Vec<_> = (0..offices).map(|_| Planner::with_prices(prices)).collect();
    let mut uplink_free_ms = vec![0.0_f64; offices];
    let (mut outcomes, mut arrivals) = (Vec::new(), vec![Vec::new(); offices]);
    for (message, row) in network.traffic.iter().zip(0_u32..) {
        let &Message { at_ms, from, to, bytes } = message;
        let up_mbit_s = network.offices[from].up_mbit_s;
        let guessed = args.guess.map(|ms| guessed(&ends[to], network.offices[to].region, ms));
        let request = Request {
            rules: &network.rules,
            sender: &ends[from],
            recipient: guessed.as_ref().unwrap_or(&ends[to]),
            payload_len: args.plan_as.unwrap_or(bytes),
            kbit_s: Some((up_mbit_s.min(network.offices[to].down_mbit_s) * 1000.0) as u32),
            seed: row.into(),
        };
        let (ledger, outcome) = plan(&mut planners[from], &request, bytes)?;
        let mut lanes = ledger.lanes()[..outcome.shares].to_vec();
        if args.nearest_first {
            lanes.reverse();
        }
        let free_ms = &mut uplink_free_ms[from];
        for lane in lanes {
            *free_ms = free_ms.max(at_ms) + link_ms(outcome.share_wire_bytes, up_mbit_s);
            arrivals[to].extend(network.delay_ms(message, lane).map(|delay_ms| (*free_ms + delay_ms, row)));
        }
        outcomes.push(outcome);
    }
    Ok((outcomes, arrivals))
}

fn guessed(ends: &[End], own_site: usize, farther_ms: u16) -> Vec<End> {
    ends.iter()
        .map(|&end| End { delay_ms: if usize::from(end.site) == own_site { 0 } else { farther_ms }, ..end })
        .collect()
}

fn plan(planner: &mut Planner, request: &Request, bytes: usize) -> anyhow::Result<(Ledger, Outcome)> {
    let (solves, started) = (planner.solves(), Instant::now());
    let ledger = planner.plan(request)?;
    let planning_us = started.elapsed().as_secs_f64() * 1e6;
    let first_wave = &ledger.lanes()[..ledger.first_wave().into()];
    let outcome = Outcome {
        bytes,
        shares: first_wave.len(),
        second_hops: first_wave.iter().filter(|lane| lane.second.is_some()).count(),
        share_wire_bytes: wire_bytes(bytes.div_ceil(ledger.k().into())),
        missing: ledger.z() + ledger.k(),
        solved: planner.solves() > solves,
        planning_us,
        wait_ms: f64::INFINITY,
    };
    Ok((ledger, outcome))
}

fn link_ms(bytes: usize, mbit_s: f64) -> f64 {
    bytes as f64 * 8e-3 / mbit_s
}

/// Passes the shares through each downlink, and releases each pair's messages in order.
fn receive(network: &Network, arrivals: Vec<Vec<Arrival>>, outcomes: &mut [Outcome]) {
    let mut decoded_ms = vec![f64::INFINITY; outcomes.len()];
    for (office, mut arrivals) in network.offices.iter().zip(arrivals) {
        arrivals.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut free_ms = 0.0_f64;
        for (at_ms, row) in arrivals {
            let outcome = &mut outcomes[row as usize];
            free_ms = free_ms.max(at_ms) + link_ms(outcome.share_wire_bytes, office.down_mbit_s);
            if outcome.missing == 1 {
                decoded_ms[row as usize] = free_ms;
            }
            outcome.missing = outcome.missing.saturating_sub(1);
        }
    }
    let mut released_ms = BTreeMap::new();
    for ((message, outcome), decoded_ms) in network.traffic.iter().zip(outcomes).zip(decoded_ms) {
        let released_ms = released_ms.entry((message.from, message.to)).or_insert(0.0_f64);
        *released_ms = released_ms.max(decoded_ms);
        outcome.wait_ms = *released_ms - message.at_ms;
    }
}

fn percentile(values: impl Iterator<Item = f64>, fraction: f64) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get((fraction * values.len() as f64) as usize).copied().unwrap_or(f64::NAN)
}

fn report(outcomes: &[Outcome]) {
    println!("size        messages  shares  second hops  uplink/byte  p50 ms  p99 ms");
    for (size, (_, name)) in SIZES.iter().enumerate() {
        let belongs = |outcome: &&Outcome| SIZES.iter().position(|&(most, _)| outcome.bytes <= most) == Some(size);
        let group: Vec<_> = outcomes.iter().filter(|outcome| *name == "all" || belongs(outcome)).collect();
        let sum = |of: fn(&Outcome) -> usize| group.iter().map(|outcome| of(outcome)).sum::<usize>() as f64;
        let [p50, p99] = [0.5, 0.99].map(|fraction| percentile(group.iter().map(|outcome| outcome.wait_ms), fraction));
        let messages = group.len() as f64;
        let (shares, second_hops) = (sum(|o| o.shares) / messages, sum(|o| o.second_hops) / messages);
        let uplink = sum(|o| o.shares * o.share_wire_bytes) / sum(|o| o.bytes);
        println!("{name:<10} {messages:>9} {shares:>7.1} {second_hops:>12.1} {uplink:>12.3} {p50:>7.1} {p99:>7.0}");
    }
    let median_us = |solved| percentile(outcomes.iter().filter(|o| o.solved == solved).map(|o| o.planning_us), 0.5);
    let misses = outcomes.iter().filter(|outcome| outcome.solved).count() as f64 / outcomes.len() as f64;
    let mean_us = outcomes.iter().map(|outcome| outcome.planning_us).sum::<f64>() / outcomes.len() as f64;
    let (hit_us, miss_us) = (median_us(false), median_us(true));
    println!(
        "planning: median {hit_us:.0} us cached, {miss_us:.0} us not; {:.0}% not; mean {mean_us:.0} us",
        misses * 100.0
    );
}
