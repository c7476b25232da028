//! All that the clients have been told. Across machines it is also kept in a file, so that a host can resume.

use super::Args;
use crate::record::{Received, Record, Sent, State};
use crate::report::figures::Percentiles;
use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use tokio::time::Instant;

#[derive(Serialize, Deserialize)]
pub enum Event {
    /// A digest of what must be the same when a host resumes.
    Began(String),
    CountersAtZero(Vec<[u64; 4]>),
    FaultsPlayed(usize),
    /// The host started all its nodes again at this time.
    Resumed(f64),
    Sent(Sent),
    Read(Received),
    Collected(Vec<String>),
}

#[derive(Default)]
pub struct Notes {
    file: Option<File>,
    began: Option<String>,
    pub counters_at_zero: Option<Vec<[u64; 4]>>,
    pub faults_played: usize,
    pub resumed_ms: Vec<f64>,
    /// By row, once it has been offered.
    pub sent: FxHashMap<usize, Sent>,
    /// By row, why its office last said that it was waiting, overdue or failed.
    pub reasons: FxHashMap<usize, String>,
    received: Vec<Received>,
    /// How late each of a series of timers fired.
    pub lags_ms: Vec<f64>,
    longest_inbox: usize,
    /// Each id that has been read, and when its office confirmed that it was collected.
    pub collected: FxHashMap<String, Option<Instant>>,
}

pub struct Journal(Mutex<Notes>);

impl Journal {
    pub fn open(path: Option<&Path>, args: &Args, seed: u64) -> Result<Self> {
        let mut notes = Notes::default();
        if let Some(path) = path {
            notes.recall(path).with_context(|| format!("cannot use {}", path.display()))?;
        }
        let hosts = &args.hosts;
        let run = format!(
            "{:?}",
            (
                seed,
                hosts.start_at,
                &hosts.hosts,
                hosts.relay_hosts,
                (hosts.member_hosts, hosts.clients_beside_members),
                hosts.base_port,
                args.observe
            )
        );
        let run = blake3::hash(run.as_bytes()).to_string();
        let is_the_same_run = notes.began.as_ref() == Some(&run);
        ensure!(is_the_same_run || !hosts.resume, "--resume needs the same options as the run that it takes up");
        let journal = Self(Mutex::new(notes));
        journal.note(Event::Began(run))?;
        Ok(journal)
    }

    pub fn lock(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// In the file when this returns, so that killing the lab loses nothing that a client has acted on.
    pub fn note(&self, event: Event) -> Result<()> {
        let mut notes = self.lock();
        if let Some(file) = &mut notes.file {
            file.write_all(&postcard::to_stdvec(&event)?).context("cannot write the clients' journal")?;
        }
        notes.apply(event);
        Ok(())
    }
}

impl Notes {
    fn recall(&mut self, path: &Path) -> Result<()> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut rest = &bytes[..];
        while let Ok((event, after)) = postcard::take_from_bytes(rest) {
            self.apply(event);
            rest = after;
        }
        file.set_len((bytes.len() - rest.len()) as u64)?;
        self.file = Some(file);
        Ok(())
    }

    fn apply(&mut self, event: Event) {
        match event {
            Event::Began(run) => self.began = Some(run),
            Event::CountersAtZero(counters) => self.counters_at_zero = Some(counters),
            Event::FaultsPlayed(count) => self.faults_played = count,
            Event::Resumed(at_ms) => self.resumed_ms.push(at_ms),
            Event::Sent(sent) => drop(self.sent.insert(sent.row, sent)),
            Event::Read(read) => {
                self.collected.insert(read.id.clone(), None);
                self.received.push(read);
            }
            Event::Collected(ids) => self.collected.extend(ids.into_iter().map(|id| (id, Some(Instant::now())))),
        }
    }

    pub fn saw_unread(&mut self, messages: usize) {
        self.longest_inbox = self.longest_inbox.max(messages);
    }

    pub fn move_into(&mut self, record: &mut Record, rows: impl Iterator<Item = usize>) {
        let never_offered = |row| Sent::unaccepted(row, [0; 32], State::Unknown);
        record.sent = rows.map(|row| self.sent.remove(&row).unwrap_or_else(|| never_offered(row))).collect();
        record.received = std::mem::take(&mut self.received);
        record.run.longest_inbox = self.longest_inbox;
        record.run.lab_lag_ms = Percentiles::of(self.lags_ms.drain(..).chain([0.0])).p99;
        for (_, reason) in self.reasons.drain() {
            *record.run.reasons.entry(reason).or_default() += 1;
        }
    }
}
