//! Says when something has been ready for erasure for long enough. The wall clock has no say.
//!
//! A period begins when a sweep first asks about it. It has run once this process has kept the page's mail for that
//! long, or the relays' time has moved on that far.

use super::letter::Document;
use crate::error::Result;
use serde::{Deserialize, Serialize};
use splitmesh_node::runtime::Handle;
use splitmesh_store::DocumentEdit;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// After a start nothing is erased for this long, so that an Undo or a receipt that has waited comes first.
const GRACE: Duration = Duration::from_mins(5);
const LONGEST_PAUSE: Duration = Duration::from_hours(1);

/// The network time at which a period began.
#[derive(Serialize, Deserialize)]
struct Start(Duration);

impl Document for Start {
    const PREFIX: &str = "countdown/";
}

#[derive(Default)]
pub struct Countdowns {
    /// Counted in ticks, so that a pause adds nothing.
    served: Duration,
    network_time: Option<Duration>,
    /// By `served`, as is `next_round`.
    first_asked: BTreeMap<String, Duration>,
    next_round: Option<Duration>,
    /// By the clock that ages the history, so that a round sees each late failure before that is forgotten.
    last_round: Option<Instant>,
    asked: BTreeSet<String>,
    new_starts: Vec<DocumentEdit>,
}

/// What the store must note after a round.
#[derive(Default)]
pub struct Notes {
    pub lapsed: Vec<DocumentEdit>,
    /// These need free disk.
    pub begun: Vec<DocumentEdit>,
}

impl Countdowns {
    pub fn tick(&mut self, length: Duration) {
        self.served += length;
    }

    pub fn ask_for_round(&mut self) {
        self.next_round = Some(self.served);
    }

    /// Begins a round, if one is due.
    pub fn begin_round(&mut self, network_time: Option<Duration>) -> bool {
        let has_learnt_time =
            std::mem::replace(&mut self.network_time, network_time).is_none() && network_time.is_some();
        let has_paused = self.last_round.is_none_or(|last| last.elapsed() >= LONGEST_PAUSE);
        let is_due = has_paused || has_learnt_time || self.next_round.is_some_and(|next| self.served >= next);
        if is_due {
            (self.last_round, self.next_round) = (Some(Instant::now()), None);
            (self.asked, self.new_starts) = (BTreeSet::new(), Vec::new());
        }
        is_due
    }

    pub fn has_begun(&self, office: &Handle, name: &str) -> Result<bool> {
        Ok(self.first_asked.contains_key(name) || Start::load_if_sound(office, name)?.is_some())
    }

    pub fn has_run(&mut self, office: &Handle, name: String, period: Duration) -> Result<bool> {
        let watched = self.served - *self.first_asked.entry(name.clone()).or_insert(self.served);
        let mut passed = watched;
        if let Some(now) = self.network_time {
            match Start::load_if_sound(office, &name)? {
                Some(Start(start)) => passed = passed.max(now.saturating_sub(start)),
                None => self.new_starts.push(Start(now).put(&name)),
            }
        }
        self.asked.insert(name);
        let left = period.saturating_sub(passed).max(GRACE.saturating_sub(watched));
        if !left.is_zero() {
            let end = self.served + left;
            self.next_round = Some(self.next_round.map_or(end, |next| next.min(end)));
        }
        Ok(left.is_zero())
    }

    /// A period that this round has not asked about is off, and would begin anew.
    pub fn end_round(&mut self, documents: &[String]) -> Notes {
        self.first_asked.retain(|name, _| self.asked.contains(name));
        let lapsed = Start::ids(documents).filter(|name| !self.asked.contains(*name)).map(Start::delete).collect();
        Notes { lapsed, begun: std::mem::take(&mut self.new_starts) }
    }
}
