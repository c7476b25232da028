//! Acts on a machine's notices: roster updates go to the roster file, warnings to the log, dispatches to the API.

use super::roster_writer::{Outcome, RosterWriter};
use anyhow::Result;
use splitmesh_protocol::{Dispatch, Machine, Notice, Warning};
use splitmesh_roster::{OwnFile, Recorder, Roster};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::sync::broadcast;

/// Of each kind. Peers cause warnings, so they must not be able to fill the log.
const LOGGED_A_MINUTE: u32 = 20;
const MINUTE: Duration = Duration::from_secs(60);
const ROSTER_UNSAVED: &str = "roster_unsaved";
/// A listener that falls further behind loses some, as the network may.
const DISPATCHES_KEPT: usize = 64;

pub struct Notices {
    roster_writer: RosterWriter,
    roster_error: Option<String>,
    counts: BTreeMap<&'static str, u64>,
    latest: BTreeMap<&'static str, String>,
    /// When each kind's minute began, and its warnings since.
    this_minute: BTreeMap<&'static str, (Instant, u32)>,
    dispatches: broadcast::Sender<Dispatch>,
}

impl Notices {
    /// `roster` is what the file holds.
    pub fn new(file: OwnFile, roster: Roster) -> Result<Self> {
        file.renew()?;
        Ok(Self {
            roster_writer: RosterWriter::start(Recorder::new(file, roster))?,
            roster_error: None,
            counts: BTreeMap::new(),
            latest: BTreeMap::new(),
            this_minute: BTreeMap::new(),
            dispatches: broadcast::Sender::new(DISPATCHES_KEPT),
        })
    }

    pub fn drain(&mut self, machine: &mut impl Machine) {
        while let Some(notice) = machine.poll_notice() {
            match notice {
                Notice::RosterUpdated(update) => self.roster_writer.save(update),
                Notice::Warning(warning) => self.warn(warning.kind(), warning.to_string()),
                Notice::Dispatch(dispatch) => _ = self.dispatches.send(dispatch),
            }
        }
        while let Some(outcome) = self.roster_writer.poll_outcome() {
            self.roster_error = outcome.err();
            if let Some(error) = self.roster_error.clone() {
                self.warn(ROSTER_UNSAVED, error);
            }
        }
    }

    /// Calls back, on another thread, once every roster update that was drained is saved or has failed to be.
    pub fn confirm_roster_saved(&self, reply: impl FnOnce(Outcome) + Send + 'static) {
        self.roster_writer.confirm(reply);
    }

    /// Those that arrive from now on.
    pub fn dispatches(&self) -> broadcast::Receiver<Dispatch> {
        self.dispatches.subscribe()
    }

    /// Why the roster file lags behind the roster, while it does.
    pub fn roster_error(&self) -> Option<&str> {
        self.roster_error.as_deref()
    }

    /// Every kind with its count, from 0: an alert on a rise would miss the first sample of a series.
    pub fn series(count_of: impl Fn(&str) -> Option<u64>) -> impl Iterator<Item = (&'static str, u64)> {
        Warning::KINDS.iter().copied().chain([ROSTER_UNSAVED]).map(move |kind| (kind, count_of(kind).unwrap_or(0)))
    }

    /// Warnings so far, by kind.
    pub fn counts(&self) -> &BTreeMap<&'static str, u64> {
        &self.counts
    }

    /// The text of the last warning of each kind.
    pub fn latest(&self) -> &BTreeMap<&'static str, String> {
        &self.latest
    }

    fn warn(&mut self, kind: &'static str, detail: String) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        let (began, recent) = self.this_minute.entry(kind).or_insert((Instant::now(), 0));
        if began.elapsed() >= MINUTE {
            (*began, *recent) = (Instant::now(), 0);
        }
        if *recent < LOGGED_A_MINUTE {
            *recent += 1;
            tracing::warn!(kind, count = *count, detail);
        }
        self.latest.insert(kind, detail);
    }
}
