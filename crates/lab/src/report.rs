//! How a run ends: its record is checked, and the figures are written and summed up.

mod busiest;
mod chart;
pub mod figures;
mod floor;
mod html;
mod stalls;

use crate::check::{self, Verdict};
use crate::record::{Record, parts};
use crate::workload::Workload;
use anyhow::{Context, Result};
use figures::Figures;
use std::fs;
use std::path::Path;

/// Writes the record and its reports to `dir`, and prints a summary.
pub fn conclude(workload: &Workload, record: &Record, dir: &Path) -> Result<Verdict> {
    record.write(dir)?;
    judge(workload, record, dir)
}

/// The `check` command. If `dir` holds the records of several hosts, it merges them first.
pub fn check_folder(workload: &Workload, dir: &Path) -> Result<Verdict> {
    let parts = parts::find(dir)?;
    if parts.is_empty() {
        judge(workload, &Record::read(dir)?, dir)
    } else {
        conclude(workload, &parts::merge(&parts)?, dir)
    }
}

fn judge(workload: &Workload, record: &Record, dir: &Path) -> Result<Verdict> {
    let verdict = check::check(workload, record);
    let figures = Figures::of(workload, record, &verdict);
    for (name, text) in
        [("report.json", serde_json::to_string_pretty(&figures)?), ("report.html", html::page(&figures))]
    {
        fs::write(dir.join(name), text).with_context(|| format!("cannot write {name} in {}", dir.display()))?;
    }
    for (label, value) in figures.summary() {
        println!("{label:<22}{}", printable(&value));
    }
    for breach in &verdict.breaches {
        println!("BREACH of {}", printable(&breach.to_string()));
    }
    println!("{:<22}{}", "report", dir.join("report.html").display());
    Ok(verdict)
}

/// Names come from the workload, and must not drive the terminal.
fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
