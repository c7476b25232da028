//! The recipient's durable place in each of a sender's runs. It alone decides what is delivered, and in what order.

use crate::RunId;
use crate::office::driver::{RecordKey, Write};
use crate::office::shared::Shared;
use crate::office::slim::{free_if_empty, free_seqs_if_empty};
use crate::wire::{LatestRun, Offer, RunAccount, RunOffer, Seqs, Tail, Talk, Uptime, append};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

const RUNS_KEPT: usize = 1024;
const PASSED_RANGES_KEPT: usize = 2048;
/// An offer costs its sender next to nothing, so after this many records it waits for the disk.
const RECORDS_AT_ONCE: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Place {
    /// Its position among the sender's runs.
    rank: u64,
    next: u64,
    passed: Seqs,
    known_from: u64,
    closed: bool,
    #[serde(skip)]
    uncollected: Seqs,
    #[serde(skip)]
    started_by: Option<Uptime>,
}

/// A later format is a new variant.
#[derive(Serialize, Deserialize)]
enum Record {
    First(Place),
    Second(Place, Option<Uptime>),
}

/// What becomes of the ended runs in an offer that have not been begun. Each may be older than the latest that has.
#[derive(Clone, Copy, Default)]
enum EndedRuns {
    /// The offer lists the latest among them, or there is none.
    #[default]
    InOrder,
    /// The sender is asked where the latest belongs.
    Wait(LatestRun),
    /// The sender's disk does not know the latest, and it cannot be asked.
    Close,
}

pub(super) struct Places {
    peer: OfficeId,
    /// Boxed, since most senders have one run and a B-tree makes room for eleven.
    runs: BTreeMap<RunId, Box<Place>>,
    /// Runs with news for the sender.
    pub changed: BTreeSet<RunId>,
    /// No account may be sent before this write is durable.
    pub last_write: u64,
    unsynced_records: usize,
    /// The run that made the newest offer, and its uptime.
    living: Option<(RunId, Option<Uptime>)>,
    ended_runs: EndedRuns,
}

impl Places {
    pub fn new(peer: OfficeId) -> Self {
        let (runs, changed, living, ended_runs) = Default::default();
        Self { peer, runs, changed, last_write: 0, unsynced_records: 0, living, ended_runs }
    }

    pub fn restore(&mut self, run: RunId, bytes: &[u8]) -> Option<()> {
        let place = match postcard::from_bytes(bytes).ok()? {
            Record::First(place) => place,
            Record::Second(place, started_by) => Place { started_by, ..place },
        };
        self.runs.insert(run, Box::new(place));
        Some(())
    }

    /// `None` if the store holds a message that its record has not reached.
    pub fn restore_uncollected(&mut self, run: RunId, seq: u64) -> Option<()> {
        self.runs.get_mut(&run).filter(|place| seq < place.next)?.uncollected.insert(seq..seq + 1);
        Some(())
    }

    pub fn slim(&mut self) {
        free_if_empty(&mut self.changed);
        self.runs.values_mut().for_each(|place| free_seqs_if_empty(&mut place.uncollected));
    }

    pub fn next(&self, run: RunId) -> u64 {
        self.runs.get(&run).map_or(0, |place| place.next)
    }

    pub fn is_past(&self, run: RunId, seq: u64) -> bool {
        self.runs.get(&run).is_some_and(|place| place.closed || seq < place.next)
    }

    pub fn collect(&mut self, run: RunId, seq: u64) -> bool {
        let Some(place) = self.runs.get_mut(&run).filter(|place| place.uncollected.contains(seq)) else { return false };
        place.uncollected.remove(seq..seq + 1);
        self.changed.insert(run);
        true
    }

    pub fn on_offer(&mut self, offer: &Offer, living: RunId) {
        self.living = Some((living, offer.uptime));
        let begun = self.runs.iter().filter(|(_, place)| place.rank > 0);
        let latest = begun.max_by_key(|(_, place)| place.rank);
        let unlisted = latest.filter(|(run, _)| offer.runs.iter().all(|offered| offered.run != **run));
        // Version 0.1.0 remembered only so many runs. If it may have forgotten the latest, plain restarts must not fail.
        let may_have_forgotten =
            |place: &Place| offer.uptime.and(place.started_by).is_none() && offer.runs.len() >= Talk::RECENT_RUNS;
        self.ended_runs = match unlisted.filter(|(_, place)| !may_have_forgotten(place)) {
            None => EndedRuns::InOrder,
            Some(_) if offer.uptime.is_none() => EndedRuns::Close,
            Some((&run, place)) => EndedRuns::Wait(LatestRun { run, started_by: place.started_by }),
        };
    }

    /// The run that the sender must list in its next offer.
    pub fn unlisted(&self) -> Option<LatestRun> {
        if let EndedRuns::Wait(latest) = self.ended_runs { Some(latest) } else { None }
    }

    fn is_living(&self, offered: &RunOffer) -> bool {
        offered.tail == Tail::Open || self.living.is_some_and(|(run, _)| run == offered.run)
    }

    /// How many of the offered runs can no longer be begun: once a run has, the order forbids any before it.
    fn overtaken(&self, offer: &[RunOffer]) -> usize {
        match self.ended_runs {
            EndedRuns::Close => offer.iter().take_while(|offered| !self.is_living(offered)).count(),
            _ => offer.iter().rposition(|offered| self.runs.contains_key(&offered.run)).unwrap_or(0),
        }
    }

    /// Passes over all that the offer does not want, and returns the message that must be delivered next.
    pub fn seek<'a>(&mut self, shared: &mut Shared, offer: &'a [RunOffer]) -> Option<(&'a RunOffer, u64)> {
        if self.last_write <= shared.writes_durable {
            self.unsynced_records = 0;
        }
        let (overtaken, rest) = offer.split_at(self.overtaken(offer));
        for offered in overtaken {
            if !self.runs.contains_key(&offered.run) {
                self.make_room(shared, offered.run, offer)?;
                // A full table may have forgotten what it delivered of this run.
                let known_from = if self.runs.len() + 1 >= RUNS_KEPT { u64::MAX } else { 0 };
                self.runs.insert(offered.run, Box::new(Place { closed: true, known_from, ..Place::default() }));
                self.save(shared, offered.run);
            }
        }
        for offered in rest {
            if self.runs.get(&offered.run).is_some_and(|place| place.closed) {
                continue;
            }
            if self.unlisted().is_some() && offered.end > 0 && !self.is_living(offered) {
                return None;
            }
            self.make_room(shared, offered.run, offer)?;
            let next = self.next(offered.run);
            let wanted = offered.wanted.first_from(next).filter(|seq| *seq < offered.end);
            let target = wanted.unwrap_or(offered.end.max(next));
            if target > next {
                self.pass_over(shared, offered.run, next..target);
            }
            match (wanted, offered.tail) {
                (Some(_), _) | (None, Tail::Open) => return Some((offered, target)),
                (None, Tail::Cut) => return None,
                (None, Tail::Ended) => {}
            }
        }
        None
    }

    /// The offer still wants a message that will never be delivered from this disk. Nothing may overtake it until its
    /// sender has withdrawn it durably, or it would be offered again, and shown late, after the loss of this disk.
    pub fn awaits_withdrawal(&self, offer: &[RunOffer]) -> bool {
        offer.iter().any(|RunOffer { run, wanted, .. }| {
            let (Some(first), Some(place)) = (wanted.first_from(0), self.runs.get(run)) else { return false };
            let never_reached = place.closed.then_some(place.next..u64::MAX);
            let mut refused = place.passed.ranges_from(first).chain(never_reached);
            refused.any(|seqs| wanted.first_from(seqs.start).is_some_and(|seq| seq < seqs.end))
        })
    }

    fn pass_over(&mut self, shared: &mut Shared, run: RunId, seqs: std::ops::Range<u64>) {
        let place = self.enter(shared, run);
        place.next = seqs.end;
        place.passed.insert(seqs);
        if place.passed.range_count() > PASSED_RANGES_KEPT {
            place.known_from = place.passed.ranges_from(0).next().map_or(0, |oldest| oldest.end);
            place.passed.remove(0..place.known_from);
        }
        self.save(shared, run);
    }

    /// Moves past `seq`, and returns the record that must be stored in one step with the message.
    pub fn deliver(&mut self, shared: &mut Shared, run: RunId, seq: u64) -> (RecordKey, Vec<u8>) {
        let place = self.enter(shared, run);
        place.next = seq + 1;
        place.uncollected.insert(seq..seq + 1);
        self.changed.insert(run);
        self.record(run)
    }

    /// Beginning a run closes all others for good.
    fn enter(&mut self, shared: &mut Shared, run: RunId) -> &mut Place {
        let mut rank = 0;
        if !self.runs.contains_key(&run) {
            rank = self.runs.values().map(|place| place.rank + 1).max().unwrap_or(1);
            while let Some((&open, place)) = self.runs.iter_mut().find(|(_, place)| !place.closed) {
                place.closed = true;
                self.save(shared, open);
            }
        }
        let started_by = self.living.and_then(|(_, uptime)| uptime);
        self.runs.entry(run).or_insert_with(|| Box::new(Place { rank, started_by, ..Place::default() }))
    }

    pub fn awaits_disk(&self) -> bool {
        self.unsynced_records >= RECORDS_AT_ONCE
    }

    /// `None` if a record of `run` must wait: for the disk, or until all mail of some old run has been collected.
    fn make_room(&mut self, shared: &mut Shared, run: RunId, offer: &[RunOffer]) -> Option<()> {
        if self.awaits_disk() {
            return None;
        }
        if self.runs.len() >= RUNS_KEPT && !self.runs.contains_key(&run) {
            let offered: BTreeSet<RunId> = offer.iter().map(|offered| offered.run).collect();
            let finished = self.runs.iter().filter(|(_, place)| place.closed && place.uncollected.range_count() == 0);
            let (&oldest, _) =
                finished.filter(|(run, _)| !offered.contains(run)).min_by_key(|(_, place)| place.rank)?;
            self.runs.remove(&oldest);
            self.changed.remove(&oldest);
            shared.write(Write::Record { key: RecordKey { peer: self.peer, run: Some(oldest) }, value: None });
        }
        Some(())
    }

    fn record(&self, run: RunId) -> (RecordKey, Vec<u8>) {
        let Place { rank, next, ref passed, known_from, closed, started_by, .. } = *self.runs[&run];
        let place = Place { rank, next, passed: passed.clone(), known_from, closed, ..Place::default() };
        (RecordKey { peer: self.peer, run: Some(run) }, append(&Record::Second(place, started_by), Vec::new()))
    }

    fn save(&mut self, shared: &mut Shared, run: RunId) {
        let (key, value) = self.record(run);
        self.last_write = shared.write(Write::Record { key, value: Some(value) });
        self.unsynced_records += 1;
        self.changed.insert(run);
    }

    /// Where `room` runs out it claims less: fewer messages reached, and fewer collected.
    pub fn account(&self, offered: &RunOffer, room: &mut [usize; 2]) -> RunAccount {
        let unbegun = Place::default();
        let place = self.runs.get(&offered.run).map_or(&unbegun, Box::as_ref);
        let (passed, cut) = place.passed.excerpt(offered.from, &mut room[0]);
        let next = cut.unwrap_or(place.next);
        let (mut uncollected, rest) = place.uncollected.excerpt(offered.floor, &mut room[1]);
        uncollected.insert(rest.unwrap_or(next)..next);
        let closed = place.closed && cut.is_none();
        RunAccount { run: offered.run, next, passed, known_from: place.known_from, uncollected, closed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_the_first_release_load_and_the_latest_must_still_be_listed() {
        let mut places = Places::new(OfficeId(0));
        places.restore(RunId(1), &[0, 1, 1, 0, 0, 1]).unwrap();
        places.restore(RunId(2), &[0, 3, 3, 1, 0, 3, 0, 0]).unwrap();
        assert_eq!((places.is_past(RunId(1), 9), places.is_past(RunId(2), 3), places.next(RunId(2))), (true, false, 3));
        let uptime = Some(Uptime { boot: 1, ms: 1 });
        places.on_offer(&Offer { runs: vec![RunOffer::finished(RunId(1))], uptime, ..Offer::default() }, RunId(3));
        assert_eq!(places.unlisted(), Some(LatestRun { run: RunId(2), started_by: None }));
    }
}
