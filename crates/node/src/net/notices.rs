//! Acts on a machine's notices: roster updates go to the roster file, warnings to the log.

use splitmesh_protocol::{Machine, Notice, Warning};
use splitmesh_roster::{Update, file};
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Of each kind. Peers cause warnings, so they must not be able to fill the log.
const LOGGED_A_MINUTE: u32 = 20;
const MINUTE: Duration = Duration::from_secs(60);
const SAVE_RETRY: Duration = Duration::from_secs(10);

pub struct Notices {
    roster_path: PathBuf,
    /// Kept in order until the disk takes them, because the file must have no gaps.
    unsaved: VecDeque<Update>,
    save_failed: Option<Instant>,
    counts: BTreeMap<&'static str, u64>,
    latest: BTreeMap<&'static str, String>,
    /// When each kind's minute began, and its warnings since.
    this_minute: BTreeMap<&'static str, (Instant, u32)>,
}

impl Notices {
    pub fn new(roster_path: PathBuf) -> Self {
        Self {
            roster_path,
            unsaved: VecDeque::new(),
            save_failed: None,
            counts: BTreeMap::new(),
            latest: BTreeMap::new(),
            this_minute: BTreeMap::new(),
        }
    }

    pub fn drain(&mut self, machine: &mut impl Machine) {
        while let Some(notice) = machine.poll_notice() {
            match notice {
                Notice::RosterUpdated(update) => self.unsaved.push_back(update),
                Notice::Warning(warning) => self.warn(&warning),
            }
        }
        if !self.unsaved.is_empty() && self.save_failed.is_none_or(|at| at.elapsed() >= SAVE_RETRY) {
            self.save();
        }
    }

    /// Warnings so far, by kind.
    pub fn counts(&self) -> &BTreeMap<&'static str, u64> {
        &self.counts
    }

    /// The text of the last warning of each kind.
    pub fn latest(&self) -> &BTreeMap<&'static str, String> {
        &self.latest
    }

    fn warn(&mut self, warning: &Warning) {
        let count = self.counts.entry(warning.kind()).or_default();
        *count += 1;
        let (began, recent) = self.this_minute.entry(warning.kind()).or_insert((Instant::now(), 0));
        if began.elapsed() >= MINUTE {
            (*began, *recent) = (Instant::now(), 0);
        }
        if *recent < LOGGED_A_MINUTE {
            *recent += 1;
            tracing::warn!(kind = warning.kind(), count = *count, detail = warning.to_string());
        }
        self.latest.insert(warning.kind(), warning.to_string());
    }

    fn save(&mut self) {
        while let Some(update) = self.unsaved.front() {
            if let Err(error) = file::append(&self.roster_path, update) {
                tracing::warn!(%error, path = ?self.roster_path, "cannot save a roster update; it is in force meanwhile");
                self.save_failed = Some(Instant::now());
                return;
            }
            self.unsaved.pop_front();
        }
        self.save_failed = None;
    }
}
