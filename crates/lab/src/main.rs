use anyhow::Result;
use clap::Parser;
use splitmesh_lab::report;
use splitmesh_lab::workload::Workload;
use std::path::PathBuf;
use std::process::ExitCode;

/// Plays workloads on real processes or in a simulator, and checks the record.
#[derive(Parser)]
#[command(version, after_help = "Exit status: 0 if every promise held, 1 on a breach, 2 on any other error.")]
enum Command {
    /// Hold a record against the five promises, merging the hosts' records if there are several
    Check {
        /// The workload's folder
        workload: PathBuf,
        /// The record's folder
        dir: PathBuf,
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
        Command::Check { workload, dir } => Ok(report::check_folder(&Workload::read(&workload)?, &dir)?.holds()),
    }
}
