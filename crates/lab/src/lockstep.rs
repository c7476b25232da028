//! The `lockstep` command: the real office, on machines whose every step a seed decides.
//! See docs/internals/lockstep.md.

mod checker;
mod clients;
mod faults;
mod http;
mod images;
mod network;
mod node;

use crate::sim::parse_seeds;
use anyhow::Result;
use checker::Checker;
use faults::{Fault, Nemesis};
use network::Network;
use rayon::prelude::*;
use splitmesh_lockstep::{Tempo, World};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

/// After the last fault. Links and conversations back off for up to a minute.
const SETTLING_TIME: Duration = Duration::from_secs(180);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// One seed, or A..B for those from A up to but not including B
    #[arg(long, value_parser = parse_seeds, default_value = "0")]
    seeds: Range<u64>,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Draw only these faults
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// The members of headquarters, where 1 is a plain office [default: drawn from the seed]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=16))]
    members: Option<u8>,
    /// Begin no more seeds once one has failed
    #[arg(long)]
    until_breach: bool,
    /// Print each fault, answer and line of the nodes' logs
    #[arg(long)]
    trace: bool,
    #[command(subcommand)]
    node: Option<node::Node>,
}

struct Findings {
    breach: Option<String>,
    counts: BTreeMap<String, u64>,
    /// Of the order and the times of all system calls.
    fingerprint: u64,
}

/// Says whether every promise held.
pub fn run(args: &Args) -> Result<bool> {
    if let Some(node) = &args.node {
        return node.run().map(|()| true);
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.jobs.map_or(0, NonZeroUsize::get)).build()?;
    let has_failed = std::sync::OnceLock::new();
    let run_seed = |seed| {
        let findings = World::run(seed, async |world| play(world, seed, args).await)??;
        if let Some(breach) = &findings.breach {
            println!("seed {seed}: {breach}");
            has_failed.get_or_init(|| ());
        }
        Ok(findings)
    };
    let seeds = args.seeds.clone().take_while(|_| !args.until_breach || has_failed.get().is_none());
    let all: Vec<Findings> = pool.install(|| seeds.par_bridge().map(run_seed).collect::<Result<_>>())?;
    let mut counts = BTreeMap::<_, u64>::new();
    all.iter().flat_map(|it| &it.counts).for_each(|(what, count)| *counts.entry(what).or_default() += count);
    counts.iter().for_each(|(what, count)| println!("{count:>10}  {what}"));
    let (failed, fingerprint) =
        (all.iter().filter(|it| it.breach.is_some()).count(), all.iter().fold(0, |sum, it| sum ^ it.fingerprint));
    println!("{failed} of {} seeds failed; fingerprint {fingerprint:016x}", all.len());
    Ok(failed == 0)
}

async fn play(world: World, seed: u64, args: &Args) -> Result<Findings> {
    let mut rng = world.rng();
    let mut one_of = |choices: &[u32]| choices[rng.usize(..choices.len())];
    let millis = |millis: u32| Duration::from_millis(millis.into());
    let members = args.members.unwrap_or(one_of(&[1, 3, 3, 3, 3, 3, 4, 5]) as u8);
    world.set_longest_delay(millis(one_of(&[1, 3, 20])));
    let network = Network::create(world.clone(), seed, members, millis(one_of(&[1, 5, 30])), args.trace)?;
    let (switch_every, stall_every) = (one_of(&[2, 8, 64]), one_of(&[300, 3_000, u32::MAX]));
    world.set_tempo(Tempo { switch_every, stall_every, longest_stall: millis(one_of(&[5, 100])) });

    world.spawn(story(network.clone(), args.faults.clone()));
    while !network.checker().has_verdict() {
        world.sleep(millis(100)).await;
        network.read_log();
    }
    let (Checker { breach, mut counts, .. }, (calls, fingerprint)) =
        (std::mem::take(&mut *network.checker()), world.trace());
    counts.extend([("system calls".into(), calls), ("simulated seconds".into(), world.now().as_secs())]);
    Ok(Findings { breach, counts, fingerprint })
}

async fn story(network: Rc<Network>, faults: Vec<Fault>) {
    network.in_time("the members to join", network.start_all()).await;
    let senders = clients::start(&network);
    Nemesis::rage(&network, faults).await;
    network.world.note("the faults are over".into());
    network.in_time("all members to serve, with their copies made", network.until_whole()).await;
    network.in_time("all mail to be accepted and collected", senders.finish()).await;
    network.checker().is_finished = true;
}
