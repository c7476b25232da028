//! The compact record that each host of a run leaves, and how they become one.

use super::{Record, RunFacts};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const EXTENSION: &str = "part";
const COMPRESSION_LEVEL: i32 = 12;

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    /// The shared start time, which tells one run's parts from another's.
    pub start_unix_s: f64,
    pub host: usize,
    /// For every host, whether it ran an office.
    pub hosts_with_offices: Vec<bool>,
    pub record: Record,
}

impl Part {
    /// Returns the file's size.
    pub fn write(&self, dir: &Path) -> Result<usize> {
        let bytes = zstd::encode_all(&postcard::to_stdvec(self)?[..], COMPRESSION_LEVEL)?;
        let path = dir.join(format!("host-{}.{EXTENSION}", self.host));
        fs::write(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(bytes.len())
    }

    fn read(path: &Path) -> Result<Self> {
        Ok(postcard::from_bytes(&zstd::decode_all(fs::File::open(path)?)?)?)
    }
}

/// The parts in `dir` and the folders beneath it.
pub fn find(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            found.extend(find(&entry.path())?);
        } else if entry.path().extension().is_some_and(|extension| extension == EXTENSION) {
            found.push(entry.path());
        }
    }
    Ok(found)
}

/// A missing host that held only relays leaves the taps incomplete. One that held offices is an error.
pub fn merge(paths: &[PathBuf]) -> Result<Record> {
    let mut parts = BTreeMap::new();
    for path in paths {
        let part = Part::read(path).with_context(|| format!("{} is not a host's record", path.display()))?;
        ensure!(parts.insert(part.host, part).is_none(), "{} is a second record of its host", path.display());
    }
    let first = parts.values().next().context("there are no hosts' records to merge")?;
    ensure!(parts.values().all(|part| part.start_unix_s == first.start_unix_s), "these records are of several runs");

    let mut merged = Record::default();
    for (host, &had_offices) in first.hosts_with_offices.iter().enumerate() {
        match parts.get(&host) {
            Some(part) => add(&mut merged, &part.record)?,
            None if had_offices => bail!("host {host} ran offices, and its record is missing"),
            None => merged.run.taps_incomplete = true,
        }
    }
    merged.sent.sort_by_key(|sent| sent.row);
    merged.observed.sort();
    Ok(merged)
}

fn add(merged: &mut Record, part: &Record) -> Result<()> {
    merged.sent.extend_from_slice(&part.sent);
    merged.received.extend_from_slice(&part.received);
    merged.nodes.extend_from_slice(&part.nodes);
    add_facts(&mut merged.run, &part.run);
    merged.observed.absorb(&part.observed)
}

fn add_facts(merged: &mut RunFacts, part: &RunFacts) {
    merged.description.clone_from(&part.description);
    merged.observe = part.observe;
    merged.taps_incomplete |= part.taps_incomplete;
    merged.end_ms = merged.end_ms.max(part.end_ms);
    merged.setup_s = merged.setup_s.max(part.setup_s);
    merged.lab_cpu_s += part.lab_cpu_s;
    merged.lab_lag_ms = merged.lab_lag_ms.max(part.lab_lag_ms);
    merged.longest_inbox = merged.longest_inbox.max(part.longest_inbox);
    merged.crashes.extend_from_slice(&part.crashes);
    merged.unplanned_starts.extend_from_slice(&part.unplanned_starts);
    for (reason, count) in &part.reasons {
        *merged.reasons.entry(reason.clone()).or_default() += count;
    }
    for (purpose, bytes) in &part.bytes_by_purpose {
        *merged.bytes_by_purpose.entry(purpose.clone()).or_default() += bytes;
    }
}
