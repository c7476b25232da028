//! `splitmesh office` and `splitmesh relay`.

use anyhow::{Context, Result};
use std::io::IsTerminal;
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
    // A collector that reads only JSON would miss the command's last words.
    let is_logged = !std::io::stderr().is_terminal();
    node(&args.dir).inspect_err(|error| {
        if is_logged {
            tracing::error!(error = format!("{error:#}"), "the node exits");
        }
    })?;
    Ok(ExitCode::SUCCESS)
}
