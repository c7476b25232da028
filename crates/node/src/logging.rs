//! Structured logs on standard error: JSON lines for collectors, plain lines on a terminal.

use anyhow::{Result, anyhow};
use std::io::{IsTerminal, stderr};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const LEVEL_VARIABLE: &str = "SPLITMESH_LOG";

/// Call once, at the start of a process.
pub fn init() -> Result<()> {
    // A full log disk must not stop a node.
    let logs = tracing_subscriber::fmt().with_max_level(level()?).with_writer(stderr).log_internal_errors(false);
    let logs = logs.with_target(false);
    // Raft's own lines are many, and can quote a log entry. The group logs what an operator needs.
    let ours = Targets::new().with_default(LevelFilter::TRACE).with_target("openraft", LevelFilter::OFF);
    let started = match stderr().is_terminal() {
        true => logs.finish().with(ours).try_init(),
        false => logs.json().flatten_event(true).finish().with(ours).try_init(),
    };
    started.map_err(|error| anyhow!(error))
}

fn level() -> Result<LevelFilter> {
    let Some(name) = std::env::var_os(LEVEL_VARIABLE).filter(|name| !name.is_empty()) else {
        return Ok(LevelFilter::INFO);
    };
    let level = name.to_str().and_then(|name| name.parse().ok());
    level.ok_or_else(|| anyhow!("{LEVEL_VARIABLE} is {name:?}; set it to off, error, warn, info, debug or trace"))
}
