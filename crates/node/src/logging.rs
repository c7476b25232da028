//! Structured logs on standard error: JSON lines for collectors, plain lines on a terminal.

use anyhow::{Result, anyhow};
use std::io::{IsTerminal, stderr};
use tracing::level_filters::LevelFilter;

const LEVEL_VARIABLE: &str = "SPLITMESH_LOG";

/// Call once, at the start of a process.
pub fn init() -> Result<()> {
    // A full log disk must not stop a node.
    let logs = tracing_subscriber::fmt().with_max_level(level()?).with_writer(stderr).log_internal_errors(false);
    let logs = logs.with_target(false);
    let started = if stderr().is_terminal() { logs.try_init() } else { logs.json().flatten_event(true).try_init() };
    started.map_err(|error| anyhow!(error))
}

fn level() -> Result<LevelFilter> {
    let Some(name) = std::env::var_os(LEVEL_VARIABLE).filter(|name| !name.is_empty()) else {
        return Ok(LevelFilter::INFO);
    };
    let level = name.to_str().and_then(|name| name.parse().ok());
    level.ok_or_else(|| anyhow!("{LEVEL_VARIABLE} is {name:?}; set it to off, error, warn, info, debug or trace"))
}
