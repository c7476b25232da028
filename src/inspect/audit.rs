//! `splitmesh audit`: exports an office's ledgers, and checks exports.

mod check;
mod comparison;
mod doubt;
mod export;
mod format;
mod report;

use crate::client::OfficeDir;
use crate::mail::recv;
use crate::output::{self, count};
use anyhow::Result;
use export::export;
use format::Period;
use report::Periods;
use splitmesh_node::folder::Folder;
use splitmesh_roster::file;
use std::path::PathBuf;
use std::process::ExitCode;

const CHANNEL: &str = "audit";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write out and sign the ledgers of a running office, as lines of JSON with nothing of the messages' content
    Export {
        #[command(flatten)]
        office: OfficeDir,
        #[command(flatten)]
        period: Period,
        /// The file to create [default: standard output]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Check exports' signatures, and that no ledger lets any coalition see past its cap; exit 1 if either fails, and 5 if it cannot tell
    Check {
        /// What `audit export` wrote, or folders of such files
        #[arg(required = true)]
        exports: Vec<PathBuf>,
        /// A roster of the network, whose signatures are all verified
        #[arg(long, value_name = "FILE")]
        roster: PathBuf,
        #[command(flatten)]
        options: report::Options,
    },
    /// Save the exports that offices have sent to this one on the channel `audit`, and check all in the folder
    Gather {
        #[command(flatten)]
        office: OfficeDir,
        /// The folder for this period's exports
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
        #[command(flatten)]
        options: report::Options,
    },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Export { office, period, out } => {
            let ledgers = match out {
                Some(path) => output::create_file(&path, |file| export(&office.dir, period, file))?,
                None => export(&office.dir, period, output::checked_stdout()?)?,
            };
            remark!("Exported {}.", count(ledgers, "ledger"));
            Ok(ExitCode::SUCCESS)
        }
        Command::Check { exports, roster, options } => {
            options.period.validate()?;
            report::run(&exports, &file::import(&roster)?, &options, Periods::Any)
        }
        Command::Gather { office, out, options } => {
            options.period.validate()?;
            let roster = Folder::at(&office.dir).roster()?;
            recv::save_channel(office, CHANNEL, out.clone())?;
            report::run(&[out], &roster, &options, Periods::Same)
        }
    }
}
