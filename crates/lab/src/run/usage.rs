//! What the operating system says that a process has used.

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::read_to_string;

/// `utime` and `stime`, counted from the field after the command's name.
const CPU_FIELDS: std::ops::Range<usize> = 11..13;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
}

pub fn of(pid: u32) -> Result<Usage> {
    let stat = read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit_once(')').context("/proc's stat has no command name")?.1.split_whitespace();
    let ticks = fields.skip(CPU_FIELDS.start).take(CPU_FIELDS.len()).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    // A process that has ended has no such line.
    let status = read_to_string(format!("/proc/{pid}/status"))?;
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(Usage {
        cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
        peak_rss_mb: peak_kib.map_or(Ok(0.0), str::parse::<f64>)? * 1024.0 / 1e6,
    })
}

/// The clients keep a few connections to every office.
pub fn raise_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the limit on open files")
}
