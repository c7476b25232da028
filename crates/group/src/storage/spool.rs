//! Parcels, from their arrival until shortly after they are applied.
//!
//! One that waits for its entry is in memory, and in a segment. An applied one lingers in the segment alone, for
//! members that lack it.

use super::segment::{Segment, Segments, Tail};
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::entry::ProposalId;
use crate::tuning::Tuning;
use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout_at};

pub struct Spool {
    segments: Segments,
    tuning: Arc<Tuning>,
    applied: watch::Receiver<Arc<Checkpoint>>,
    held: Mutex<Held>,
    has_writes: Notify,
    has_closed_files: Notify,
    /// Wakes the one task that waits for parcels.
    pub arrival: Notify,
}

#[derive(Default)]
struct Held {
    waiting: BTreeMap<ProposalId, Bytes>,
    waiting_bytes: usize,
    /// Each with whoever wants to know whether it became durable.
    to_write: Vec<(ProposalId, Bytes, oneshot::Sender<bool>)>,
    files: BTreeMap<u64, File>,
}

struct File {
    segment: Segment,
    places: BTreeMap<ProposalId, Range<u64>>,
    /// When it last took a parcel, or when it was last seen to hold no applied one.
    fresh_at: Instant,
    is_open: bool,
}

impl File {
    fn new(segment: Segment, is_open: bool) -> Self {
        Self { segment, places: BTreeMap::new(), fresh_at: Instant::now(), is_open }
    }
}

impl Held {
    fn hold(&mut self, id: ProposalId, parcel: Bytes) {
        self.waiting_bytes += parcel.len();
        self.waiting_bytes -= self.waiting.insert(id, parcel).map_or(0, |old| old.len());
    }
}

impl Spool {
    pub async fn open(
        segments: Segments,
        applied: watch::Receiver<Arc<Checkpoint>>,
        tuning: Arc<Tuning>,
    ) -> io::Result<Self> {
        let mut held = Held::default();
        let loading = segments.load(|segment, records| {
            let mut file = File::new(segment, false);
            for record in records {
                let (id, parcel) = split(record.bytes).ok_or(io::Error::other("a later version wrote this spool"))?;
                file.places.insert(id, record.place);
                if !applied.borrow().has_passed(id) {
                    held.hold(id, parcel);
                }
            }
            held.files.insert(file.segment.number, file);
            Ok(())
        });
        loading.await?;
        let (has_writes, has_closed_files, arrival) = Default::default();
        Ok(Self { segments, tuning, applied, held: Mutex::new(held), has_writes, has_closed_files, arrival })
    }

    pub fn waiting_bytes(&self) -> usize {
        self.held.lock().waiting_bytes
    }

    pub fn waiting(&self, id: ProposalId) -> Option<Bytes> {
        self.held.lock().waiting.get(&id).cloned()
    }

    /// Keeps a parcel in memory until it is applied.
    pub fn hold(&self, id: ProposalId, parcel: Bytes) {
        let mut held = self.held.lock();
        if !self.applied.borrow().has_passed(id) {
            held.hold(id, parcel);
            self.arrival.notify_one();
        }
    }

    /// Answers whether the parcel is durable, or no longer needed.
    pub fn store(&self, id: ProposalId, parcel: Bytes) -> oneshot::Receiver<bool> {
        let (done, wait) = oneshot::channel();
        let mut held = self.held.lock();
        if self.applied.borrow().has_passed(id) || held.files.values().any(|file| file.places.contains_key(&id)) {
            _ = done.send(true);
        } else {
            held.to_write.push((id, parcel, done));
            self.has_writes.notify_one();
        }
        wait
    }

    pub async fn find(&self, id: ProposalId) -> Option<Bytes> {
        if let Some(parcel) = self.waiting(id) {
            return Some(parcel);
        }
        let (segment, place) = self
            .held
            .lock()
            .files
            .values()
            .find_map(|file| Some((file.segment.clone(), file.places.get(&id)?.clone())))?;
        Some(split(self.segments.read(&segment, place).await?)?.1)
    }

    /// Frees the memory of parcels that the replica has passed.
    pub fn release(&self) {
        let (applied, mut held) = (self.applied.borrow().clone(), self.held.lock());
        let freed: usize = held.waiting.extract_if(.., |&id, _| applied.has_passed(id)).map(|(_, old)| old.len()).sum();
        held.waiting_bytes -= freed;
    }

    pub async fn run(&self) {
        tokio::join!(biased; self.write_for_ever(), self.erase_for_ever());
    }

    async fn write_for_ever(&self) {
        loop {
            self.has_writes.notified().await;
            let tail = self.segments.begin();
            let (number, closing) = (tail.segment.number, Instant::now() + self.tuning.segment_time);
            self.held.lock().files.insert(number, File::new(tail.segment.clone(), true));
            let mut open = self.write_batch(tail).await;
            while let Some(tail) = open.take() {
                if Instant::now() < closing && timeout_at(closing, self.has_writes.notified()).await.is_ok() {
                    open = self.write_batch(tail).await;
                }
            }
            self.held.lock().files.entry(number).and_modify(|file| file.is_open = false);
            self.has_closed_files.notify_one();
        }
    }

    async fn write_batch(&self, mut tail: Tail) -> Option<Tail> {
        let batch = std::mem::take(&mut self.held.lock().to_write);
        if batch.is_empty() {
            return Some(tail);
        }
        let number = tail.segment.number;
        let places: Vec<_> = batch.iter().map(|(id, parcel, _)| (*id, tail.add(&[&encode(id), parcel]))).collect();
        let flushed =
            self.segments.flush(tail).await.inspect_err(|error| tracing::debug!(%error, "parcels not stored"));
        if flushed.is_ok() {
            self.held.lock().files.entry(number).and_modify(|file| {
                file.places.extend(places);
                file.fresh_at = Instant::now();
            });
        }
        batch.into_iter().for_each(|(_, _, done)| _ = done.send(flushed.is_ok()));
        flushed.ok()
    }

    async fn erase_for_ever(&self) {
        loop {
            while self.held.lock().files.values().any(|file| !file.is_open) {
                sleep(self.tuning.tick).await;
                self.erase_applied(Instant::now() - self.tuning.parcel_linger).await;
            }
            self.has_closed_files.notified().await;
        }
    }

    /// Erases each closed file that has held an applied parcel since `before`.
    async fn erase_applied(&self, before: Instant) {
        let (applied, mut due) = (self.applied.borrow().clone(), Vec::new());
        for (&number, file) in self.held.lock().files.iter_mut().filter(|(_, file)| !file.is_open) {
            if !file.places.is_empty() && !file.places.keys().any(|&id| applied.has_passed(id)) {
                file.fresh_at = Instant::now();
            } else if file.fresh_at <= before {
                due.push(number);
            }
        }
        join_all(due.into_iter().map(|number| self.erase(number))).await;
    }

    /// First moves the parcels that still wait to the open file.
    async fn erase(&self, number: u64) {
        let moves = {
            let held = &mut *self.held.lock();
            let mut moves = Vec::new();
            for (&id, parcel) in held.files[&number].places.keys().filter_map(|id| held.waiting.get_key_value(id)) {
                let (done, wait) = oneshot::channel();
                held.to_write.push((id, parcel.clone(), done));
                self.has_writes.notify_one();
                moves.push(wait);
            }
            moves
        };
        if join_all(moves).await.iter().all(|moved| *moved == Ok(true)) && self.segments.erase(number).await.is_ok() {
            self.held.lock().files.remove(&number);
        }
    }
}

fn split(record: Bytes) -> Option<(ProposalId, Bytes)> {
    let mut decoder = minicbor::Decoder::new(&record);
    Some((decoder.decode().ok()?, record.slice(decoder.position()..)))
}
