//! Applied entries that another member still needs, moved from memory to files. They are lost at a restart, which
//! costs that member another snapshot at worst.

use super::segment::{Segment, Segments};
use crate::agreed::entry::{Entry, LogId, next_index};
use crate::codec::{decode, encode};
use crate::task::spawn;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

pub struct Archive {
    segments: Arc<Segments>,
    runs: VecDeque<Run>,
}

/// Consecutive entries, in a file of their own.
#[derive(Clone)]
pub struct Run {
    /// The entry before the first that has not been purged.
    before: Option<LogId>,
    /// The last entry of each leader.
    ends: Vec<LogId>,
    weight: usize,
    segment: Segment,
    place: Range<u64>,
}

impl Archive {
    pub async fn open(segments: Segments) -> io::Result<Self> {
        segments.erase_all().await?;
        Ok(Self { segments: Arc::new(segments), runs: VecDeque::new() })
    }

    /// The entry before its first, unless it is empty.
    pub fn before(&self) -> Option<Option<LogId>> {
        Some(self.runs.front()?.before)
    }

    pub fn weight(&self) -> usize {
        self.runs.iter().map(|run| run.weight).sum()
    }

    /// The lowest index from which it weighs at most `weight`, unless it is empty.
    pub fn start_of_last(&self, mut weight: usize) -> Option<u64> {
        let mut fits = |run: &Run| weight.checked_sub(run.weight).map(|rest| weight = rest).is_some();
        let too_many = self.runs.iter().rev().find(|run| !fits(run));
        too_many.map(Run::end).or(self.before().map(next_index))
    }

    fn run_with(&self, index: u64) -> Option<&Run> {
        let run = self.runs.get(self.runs.partition_point(|run| run.end() <= index));
        run.filter(|run| next_index(run.before) <= index)
    }

    /// The run is for [`Self::push`], if the log has not changed meanwhile.
    pub fn write(&self, before: Option<LogId>, entries: Vec<Entry>) -> impl Future<Output = io::Result<Run>> + use<> {
        let segments = self.segments.clone();
        async move {
            let ends = entries.chunk_by(|a, b| a.id.leader == b.id.leader).filter_map(|run| Some(run.last()?.id));
            let (ends, weight, mut tail) = (ends.collect(), entries.iter().map(Entry::weight).sum(), segments.begin());
            let (place, segment) = (tail.add(&[&encode(&entries)]), tail.segment.clone());
            if let Err(error) = segments.flush(tail).await {
                return segments.erase(segment.number).await.and(Err(error));
            }
            Ok(Run { before, ends, weight, segment, place })
        }
    }

    pub fn push(&mut self, run: Run) {
        self.runs.push_back(run);
    }

    /// Drops the entries up to `id`.
    pub fn purge(&mut self, id: LogId) {
        while let Some(run) = self.runs.pop_front_if(|run| run.end() <= id.index + 1) {
            self.discard(&run);
        }
        if let Some(first) = self.runs.front_mut() {
            first.before = first.before.max(Some(id));
        }
    }

    pub fn clear(&mut self) {
        std::mem::take(&mut self.runs).iter().for_each(|run| self.discard(run));
    }

    /// A file that survives a crash goes at the next start.
    pub fn discard(&self, run: &Run) {
        let (segments, number) = (self.segments.clone(), run.segment.number);
        spawn(async move { drop(segments.erase(number).await) });
    }

    /// The entries of `range` that lie in the same run as its first, if that is here.
    pub fn read(&self, range: Range<u64>) -> Option<impl Future<Output = io::Result<Vec<Entry>>> + use<>> {
        let (segments, run) = (self.segments.clone(), self.run_with(range.start)?.clone());
        Some(async move {
            let bytes = segments.read(&run.segment, run.place).await?;
            let mut entries: Vec<Entry> = decode(&bytes).ok_or(io::ErrorKind::InvalidData)?;
            entries.retain(|entry| range.contains(&entry.id.index));
            Ok(entries)
        })
    }

    /// Whether `id` is among its entries. `None` if that place is not.
    pub fn contains(&self, id: LogId) -> Option<bool> {
        let end = self.run_with(id.index)?.ends.iter().find(|end| end.index >= id.index)?;
        Some(end.leader == id.leader)
    }

    pub fn free_bytes(&self) -> u64 {
        self.segments.free_bytes()
    }
}

impl Run {
    fn end(&self) -> u64 {
        next_index(self.ends.last().copied())
    }
}
