//! The recipient's durable place in each of a sender's runs. It alone decides what is delivered, and in what order.

use crate::RunId;
use crate::office::driver::{RecordKey, Write};
use crate::office::shared::Shared;
use crate::wire::{RunAccount, RunOffer, Seqs, Tail, append};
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
}

/// A later format is a new variant.
#[derive(Serialize, Deserialize)]
enum Record {
    First(Place),
}

pub(super) struct Places {
    peer: OfficeId,
    runs: BTreeMap<RunId, Place>,
    /// Runs with news for the sender.
    pub changed: BTreeSet<RunId>,
    /// No account may be sent before this write is durable.
    pub last_write: u64,
    unsynced_records: usize,
}

impl Places {
    pub fn new(peer: OfficeId) -> Self {
        Self { peer, runs: BTreeMap::new(), changed: BTreeSet::new(), last_write: 0, unsynced_records: 0 }
    }

    pub fn restore(&mut self, run: RunId, bytes: &[u8]) -> Option<()> {
        let Record::First(place) = postcard::from_bytes(bytes).ok()?;
        self.runs.insert(run, place);
        Some(())
    }

    /// `None` if the store holds a message that its record has not reached.
    pub fn restore_uncollected(&mut self, run: RunId, seq: u64) -> Option<()> {
        self.runs.get_mut(&run).filter(|place| seq < place.next)?.uncollected.insert(seq..seq + 1);
        Some(())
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

    /// Passes over all that the offer does not want, and returns the message that must be delivered next.
    pub fn seek<'a>(&mut self, shared: &mut Shared, offer: &'a [RunOffer]) -> Option<(&'a RunOffer, u64)> {
        if self.last_write <= shared.writes_durable {
            self.unsynced_records = 0;
        }
        // Once a run has begun, the order forbids any before it.
        let begun = offer.iter().rposition(|offered| self.runs.contains_key(&offered.run)).unwrap_or(0);
        for offered in &offer[..begun] {
            if !self.runs.contains_key(&offered.run) {
                self.make_room(shared, offered.run, offer)?;
                self.runs.insert(offered.run, Place { closed: true, known_from: u64::MAX, ..Place::default() });
                self.save(shared, offered.run);
            }
        }
        for offered in &offer[begun..] {
            if self.runs.get(&offered.run).is_some_and(|place| place.closed) {
                continue;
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
        self.runs.entry(run).or_insert(Place { rank, ..Place::default() })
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
        let Place { rank, next, ref passed, known_from, closed, .. } = self.runs[&run];
        let place = Place { rank, next, passed: passed.clone(), known_from, closed, uncollected: Seqs::default() };
        (RecordKey { peer: self.peer, run: Some(run) }, append(&Record::First(place), Vec::new()))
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
        let place = self.runs.get(&offered.run).unwrap_or(&unbegun);
        let (passed, cut) = place.passed.excerpt(offered.from, &mut room[0]);
        let next = cut.unwrap_or(place.next);
        let (mut uncollected, rest) = place.uncollected.excerpt(offered.floor, &mut room[1]);
        uncollected.insert(rest.unwrap_or(next)..next);
        let closed = place.closed && cut.is_none();
        RunAccount { run: offered.run, next, passed, known_from: place.known_from, uncollected, closed }
    }
}
