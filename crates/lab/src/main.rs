use anyhow::{Result, ensure};
use clap::Parser;
use rustix::process::{Signal, set_parent_process_death_signal};
use splitmesh_lab::sim;
use splitmesh_lab::workload::Workload;
use splitmesh_lab::{node, report, run};
use std::path::PathBuf;
use std::process::ExitCode;

/// Plays workloads on real processes or in a simulator, and checks the record.
#[derive(Parser)]
#[command(version, after_help = "Exit status: 0 if every promise held, 1 on a breach, 2 on any other error.")]
enum Command {
    /// Play a workload on real processes, with real sockets, TLS and fsync
    Run(run::Args),
    /// Play a workload in one process under virtual time
    Sim(sim::SimArgs),
    /// Simulate small networks under faults drawn from seeds, checking the promises at every step
    Explore(sim::ExploreArgs),
    /// Run real members, relays and clients one thread at a time, under faults drawn from seeds
    #[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
    Lockstep(splitmesh_lab::lockstep::Args),
    /// Simulate months of a small network, checking that what its offices keep, spend and wait levels off
    Age(sim::AgeArgs),
    /// Hold a record against the five promises, merging the hosts' records if there are several
    Check {
        /// The workload's folder
        workload: PathBuf,
        /// The record's folder
        dir: PathBuf,
    },
    /// Run a relay that misbehaves, in a network of production nodes
    Jam(node::jamming_relay::Args),
    /// One node of a run
    #[command(hide = true)]
    Node {
        #[command(flatten)]
        node: node::Args,
        /// End when this process, which started it, does
        #[arg(long)]
        parent: Option<u32>,
    },
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Whether every promise held.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Sim(args) => sim::simulate(&args),
        Command::Explore(args) => sim::explore(&args),
        #[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
        Command::Lockstep(args) => splitmesh_lab::lockstep::run(&args),
        Command::Age(args) => sim::age(&args),
        Command::Run(args) => {
            // Its nodes run the same file, and could not drop the small pages that this process has mapped.
            splitmesh_node::huge_code::load();
            run::run(&args)
        }
        Command::Jam(args) => node::jamming_relay::run(&args).map(|()| true),
        Command::Node { node, parent } => {
            parent.map(die_with).transpose()?;
            splitmesh_node::huge_code::load();
            node::run(&node).map(|()| true)
        }
        Command::Check { workload, dir } => Ok(report::check_folder(&Workload::read(&workload)?, &dir)?.holds()),
    }
}

fn die_with(parent: u32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == parent, "the lab that started this node has already ended");
    Ok(())
}
