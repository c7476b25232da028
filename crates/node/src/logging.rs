//! Structured logs on standard error: JSON lines for collectors, plain lines on a terminal.

mod queue;

use anyhow::{Result, anyhow};
use queue::Queue;
use std::fs::File;
use std::io::{IsTerminal, stderr};
use std::os::fd::AsFd;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

const LEVEL_VARIABLE: &str = "SPLITMESH_LOG";

/// Writes the last lines when it is dropped.
pub struct Log(Queue);

impl Drop for Log {
    fn drop(&mut self) {
        self.0.drain();
    }
}

/// Call once, at the start of a process.
pub fn init() -> Result<Log> {
    let queue = Queue::to(File::from(stderr().as_fd().try_clone_to_owned()?))?;
    let log = Log(queue.clone());
    write_to(move || queue.clone()).map(|()| log)
}

/// In place of [`init`] where standard error is a file, and threads are scarce.
pub fn init_without_a_thread() -> Result<()> {
    write_to(stderr)
}

fn write_to(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) -> Result<()> {
    let logs = tracing_subscriber::fmt().with_max_level(level()?).with_writer(writer).with_target(false);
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
