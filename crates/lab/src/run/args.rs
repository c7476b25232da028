//! The options of `run`.

use super::layout::Hosts;
use crate::deployment;
use std::path::PathBuf;

const MAX_DRAIN_S: u64 = 366 * 24 * 3600;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The workload's folder
    pub(super) workload: PathBuf,
    /// Where the record and the reports go
    #[arg(long, value_name = "DIR")]
    pub(super) out: PathBuf,
    /// Leave out the workload's delays and link rates
    #[arg(long)]
    pub(super) no_shaping: bool,
    /// The limit on each office's outbox
    #[arg(long, default_value_t = splitmesh_node::settings::OfficeSettings::default().outbox_mb)]
    pub(super) outbox_mb: u64,
    /// Give this node one processor, so that it can be overloaded long before the machine is
    #[arg(long, value_name = "NAME")]
    pub(super) one_core: Option<String>,
    /// End this long after the last message was due, if some have not settled
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(..=MAX_DRAIN_S))]
    pub(super) drain_s: u64,
    /// Have the taps keep one message in N
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) observe: u32,
    /// Where the nodes' folders go while it runs [default: the --out folder]
    #[arg(long, value_name = "DIR")]
    pub(super) data: Option<PathBuf>,
    /// Put the first office's folder in this empty one instead, as on a small disk of its own
    #[arg(long, value_name = "DIR")]
    pub(super) first_office_data: Option<PathBuf>,
    /// The secret from which keys and message bytes are made [default: random]
    #[arg(long)]
    pub(super) seed: Option<u64>,
    #[command(flatten)]
    pub(super) deployment: deployment::Options,
    #[command(flatten)]
    pub(super) hosts: Hosts,
}
