//! The log on disk: every change to it, in order, with one sync for all that are waiting.

use super::segment::{Segments, Tail};
use super::sync_times::SyncTimes;
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{Ballot, Entry, LogId, next_index};
use crate::codec::{decode, encode};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::mpsc;

/// All of the log but its entries. Every segment begins with it.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Base {
    #[n(0)]
    pub ballot: Ballot,
    #[n(1)]
    pub purged: Option<LogId>,
    /// Stands in for the founding replica's checkpoint until it has stored one.
    #[n(2)]
    pub founding: Option<Checkpoint>,
    /// The entries up to this one are an earlier version's, which no other member may be given.
    #[n(3)]
    pub alone_until: Option<LogId>,
}

#[derive(Encode, Decode)]
#[allow(clippy::large_enum_variant, reason = "it is boxed while it waits")]
pub enum Change {
    #[n(0)]
    Base(#[n(0)] Base),
    /// Entries of 0.3, of 0.4 and 0.5, of 0.6, and of 0.7. They are dropped, once the members have
    /// [agreed](crate::agree_to_upgrade) to that.
    #[n(1)]
    FirstAppend,
    #[n(3)]
    SecondAppend,
    #[n(4)]
    ThirdAppend,
    #[n(5)]
    FourthAppend,
    /// With the entry before it, so that a lost record cannot splice two histories.
    #[n(6)]
    Append(#[n(0)] Entry, #[n(1)] Option<LogId>),
    /// Drops the entries from this index on.
    #[n(2)]
    Truncate(#[n(0)] u64),
}

pub enum Job {
    Write(Box<Change>),
    /// Runs once all earlier changes are durable.
    Then(Box<dyn FnOnce() + Send>),
}

pub struct Wal {
    segments: Arc<Segments>,
    base: Base,
    /// Each segment's number, and the index above all its entries.
    files: VecDeque<(u64, u64)>,
    tail: Option<Tail>,
    pub times: Arc<Mutex<SyncTimes>>,
}

impl Wal {
    /// Damage can only shorten the log, which the start rule treats as an old disk.
    pub async fn open(segments: Segments) -> io::Result<(Self, Base, VecDeque<Entry>)> {
        let (mut base, mut entries, mut files) = (Base::default(), VecDeque::new(), VecDeque::new());
        let mut before_first = None;
        let truncate = |entries: &mut VecDeque<Entry>, index| {
            entries.truncate(entries.partition_point(|entry| entry.id.index < index));
        };
        let loading = segments.load(|segment, records| {
            let mut end = 0;
            for record in records {
                match decode(&record.bytes).ok_or(io::Error::other("a later version wrote this log"))? {
                    Change::Base(new) => base = new,
                    Change::FirstAppend | Change::SecondAppend | Change::ThirdAppend | Change::FourthAppend => {}
                    Change::Truncate(index) => truncate(&mut entries, index),
                    Change::Append(entry, previous) => {
                        truncate(&mut entries, entry.id.index);
                        if entries.back().is_none_or(|last| Some(last.id) != previous) {
                            entries.clear();
                            before_first = previous;
                        }
                        end = end.max(entry.id.index + 1);
                        entries.push_back(entry);
                    }
                }
            }
            files.push_back((segment.number, end));
            Ok(())
        });
        loading.await?;
        let first = next_index(base.purged);
        let last_purged = entries.drain(..entries.partition_point(|entry| entry.id.index < first)).next_back();
        if last_purged.map(|entry| entry.id).or(before_first) != base.purged {
            entries.clear();
        }
        Ok((
            Self { segments: Arc::new(segments), base: base.clone(), files, tail: None, times: Arc::default() },
            base,
            entries,
        ))
    }

    /// A write that fails is tried again for ever, since Raft can do nothing without it.
    pub async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job>, is_failing: Arc<AtomicBool>, retry: Duration) {
        let mut batch = Vec::new();
        while jobs.recv_many(&mut batch, usize::MAX).await > 0 {
            let (mut changes, mut callbacks) = (Vec::new(), Vec::new());
            for job in batch.drain(..) {
                match job {
                    Job::Write(change) => changes.push(*change),
                    Job::Then(callback) => callbacks.push(callback),
                }
            }
            while let Err(error) = self.write(&changes).await {
                if !is_failing.swap(true, Ordering::Relaxed) {
                    tracing::error!(%error, "cannot write the group's log");
                }
                tokio::time::sleep(retry).await;
            }
            is_failing.store(false, Ordering::Relaxed);
            callbacks.into_iter().for_each(|callback| callback());
        }
    }

    pub async fn write(&mut self, changes: &[Change]) -> io::Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let (mut base, mut end) = (self.base.clone(), 0);
        for change in changes {
            match change {
                Change::Base(new) => base = new.clone(),
                Change::Append(entry, _) => end = end.max(entry.id.index + 1),
                Change::Truncate(_)
                | Change::FirstAppend
                | Change::SecondAppend
                | Change::ThirdAppend
                | Change::FourthAppend => {}
            }
        }
        // A purge closes the segment, so that the next one can erase it.
        let open = self.tail.take().filter(|_| base.purged == self.base.purged);
        let is_new = open.is_none();
        let mut tail = open.unwrap_or_else(|| self.segments.begin());
        let number = tail.segment.number;
        if is_new {
            tail.add(&[&encode(&Change::Base(self.base.clone()))]);
        }
        for change in changes {
            tail.add(&[&encode(change)]);
        }
        self.times.lock().begin();
        let flushed = self.segments.flush(tail).await;
        self.times.lock().end();
        if is_new && flushed.is_err() && self.segments.erase(number).await.is_ok() {
            return flushed.map(drop);
        }
        match self.files.back_mut() {
            Some((last, last_end)) if *last == number => *last_end = end.max(*last_end),
            _ => self.files.push_back((number, end)),
        }
        (self.tail, self.base) = (Some(flushed?), base);
        self.erase_purged();
        Ok(())
    }

    fn erase_purged(&mut self) {
        let first = next_index(self.base.purged);
        let count = self.files.iter().take(self.files.len() - 1).take_while(|(_, end)| *end <= first).count();
        for (number, _) in self.files.drain(..count) {
            let segments = self.segments.clone();
            // One that survives a crash holds only purged entries, and goes after the next start.
            crate::task::spawn(async move { drop(segments.erase(number).await) });
        }
    }
}
