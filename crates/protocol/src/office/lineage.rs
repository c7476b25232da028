//! The starts that this disk has been through, in order, and what it can prove about a run that is not among them.

use super::driver::{RecordKey, Stored, Write};
use crate::RunId;
use crate::wire::{LatestRun, Uptime, append};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

/// Besides those with unsettled messages.
const STARTS_KEPT: usize = 1024;
const HEARD_OF_KEPT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
struct Start {
    run: RunId,
    /// None for a run of version 0.1.0.
    uptime: Option<Uptime>,
    had_mail: bool,
    /// Runs that recipients named while this one was alive, and which therefore came before it.
    heard_of: Vec<RunId>,
}

/// A later format is a new variant.
#[derive(Serialize, Deserialize)]
enum Record {
    /// Keeps version 0.1.0 from taking this for a sender's notes.
    Notes,
    First(Vec<Start>),
}

pub(super) struct Lineage {
    /// Oldest first. The living run is last.
    starts: Vec<Start>,
    pub uptime: Uptime,
}

impl Lineage {
    /// No roster is long enough to give an office this id.
    const KEY: RecordKey = RecordKey { peer: OfficeId(u32::MAX), run: None };

    /// Takes its record out of `stored`, and adds the living run. `None` if the record is unreadable.
    pub fn take_from(stored: &mut Stored, run: RunId, uptime: Uptime) -> Option<Self> {
        let record = stored.records.extract_if(.., |(key, _)| *key == Self::KEY).next().map(|(_, record)| record);
        Self::begin(record.as_deref(), stored.outbox.iter().map(|outgoing| outgoing.id.run), run, uptime)
    }

    /// `outbox` names the run of each unsettled message, in order.
    fn begin(record: Option<&[u8]>, outbox: impl Iterator<Item = RunId>, run: RunId, uptime: Uptime) -> Option<Self> {
        let starts = match record.map(postcard::from_bytes) {
            None => Vec::new(),
            Some(Ok(Record::First(starts))) => starts,
            Some(_) => return None,
        };
        let (mut lineage, mut unsettled) = (Self { starts, uptime }, BTreeSet::new());
        for run in outbox.filter(|run| unsettled.insert(*run)) {
            match lineage.position(run) {
                Some(at) => lineage.starts[at].had_mail = true,
                None => lineage.starts.push(Start { run, uptime: None, had_mail: true, heard_of: Vec::new() }),
            }
        }
        lineage.trim(&unsettled);
        lineage.starts.push(Start { run, uptime: Some(uptime), had_mail: false, heard_of: Vec::new() });
        Some(lineage)
    }

    /// Starts without mail go first, so that a crash loop cannot push out a run that a recipient will ask about.
    fn trim(&mut self, unsettled: &BTreeSet<RunId>) {
        while self.starts.len() >= STARTS_KEPT + unsettled.len() {
            let settled = self.starts.iter().enumerate().filter(|(_, start)| !unsettled.contains(&start.run));
            let Some((at, _)) = settled.min_by_key(|(_, start)| start.had_mail) else { return };
            self.starts.remove(at);
        }
    }

    pub fn record(&self) -> Write {
        Write::Record { key: Self::KEY, value: Some(append(&Record::First(self.starts.clone()), Vec::new())) }
    }

    /// The living run has accepted a message. Returns whether that is news.
    pub fn note_mail(&mut self) -> bool {
        self.starts.last_mut().is_some_and(|living| !std::mem::replace(&mut living.had_mail, true))
    }

    /// A recipient has named a run. Only the name is kept, since a stolen one could lie about when it started.
    /// Returns whether that is news.
    pub fn hear_of(&mut self, run: RunId) -> bool {
        let is_known = self.starts.iter().any(|start| start.run == run || start.heard_of.contains(&run));
        let living = self.starts.last_mut().filter(|living| !is_known && living.heard_of.len() < HEARD_OF_KEPT);
        living.map(|living| living.heard_of.push(run)).is_some()
    }

    pub fn position(&self, run: RunId) -> Option<usize> {
        self.starts.iter().rposition(|start| start.run == run)
    }

    /// The position of the first start that surely came after `latest`, a run that is not among them.
    pub fn first_after(&self, latest: LatestRun) -> usize {
        let is_later = |start: &Start| {
            let by_uptime = latest.started_by.zip(start.uptime).is_some_and(|(its, own)| its.is_surely_before(own));
            by_uptime || start.heard_of.contains(&latest.run)
        };
        self.starts.iter().position(is_later).unwrap_or(self.starts.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn restart(before: Option<&Lineage>, outbox: &[u64], run: u64) -> Lineage {
        let record = before.map(|lineage| match lineage.record() {
            Write::Record { value: Some(value), .. } => value,
            other => panic!("{other:?}"),
        });
        let (outbox, uptime) = (outbox.iter().copied().map(RunId), Uptime { boot: 1, ms: run });
        Lineage::begin(record.as_deref(), outbox, RunId(run), uptime).unwrap()
    }

    #[test]
    fn a_crash_loop_forgets_no_run_that_had_mail() {
        let mut lineage = restart(None, &[], 0);
        lineage.note_mail();
        (1..1100).for_each(|run| lineage = restart(Some(&lineage), &[], run));
        assert_eq!((lineage.position(RunId(0)), lineage.starts.len()), (Some(0), STARTS_KEPT));
    }

    #[test]
    fn runs_with_unsettled_mail_keep_their_order_however_old() {
        let mut lineage = restart(None, &[5001, 5001, 5000], 0);
        for run in 1..1100 {
            lineage.note_mail();
            lineage = restart(Some(&lineage), &[5001, 5000], run);
        }
        assert_eq!([5001, 5000, 0].map(|run| lineage.position(RunId(run))), [Some(0), Some(1), None]);
        assert_eq!(lineage.starts.len(), STARTS_KEPT + 2);
    }
}
