//! `splitmesh office` and `splitmesh relay`.

use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct NodeDir {
    /// The node's folder
    #[arg(long, env = "SPLITMESH_DIR", value_hint = clap::ValueHint::DirPath)]
    pub dir: PathBuf,
}

pub fn run(args: NodeDir, node: fn(&Path) -> Result<()>) -> Result<ExitCode> {
    splitmesh_node::http::passed::take_over().context("cannot use the socket that this process was given")?;
    let _log = splitmesh_node::logging::init()?;
    // Renewal hooks and log rotators send SIGHUP. A node has nothing to reload on it, and must not die of it.
    signal_hook::flag::register(signal_hook::consts::SIGHUP, std::sync::Arc::default())?;
    node(&args.dir)?;
    Ok(ExitCode::SUCCESS)
}
