//! The log, which is read from memory but for what only a distant member needs. Every change is also queued for the disk.

use super::archive::Archive;
use super::segment::Segments;
use super::sync_times::SyncTimes;
use super::testament::{Keeper, Testament};
use super::wal::{Base, Change, Job, Wal};
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{Ballot, Entry, LogId, Membership, Payload, Vote, next_index};
use crate::host::Memory;
use crate::task::spawn;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

pub struct Log {
    held: Mutex<Held>,
    jobs: mpsc::UnboundedSender<Job>,
    is_failing: Arc<AtomicBool>,
    sync_times: Arc<Mutex<SyncTimes>>,
    /// Only its ballot is stored, so that learning who won costs no sync.
    pub vote: watch::Sender<Vote>,
    /// Those among the entries, oldest first.
    pub memberships: watch::Sender<Vec<Membership>>,
    /// The last entry that was appended, once it is durable. It may have been cut off since.
    pub synced: watch::Sender<Option<LogId>>,
    is_syncing_vote: AtomicBool,
    /// When its ballot last changed.
    voted_at: Mutex<Option<Instant>>,
    pub testament: Arc<Mutex<Keeper>>,
}

struct Held {
    /// Its `purged` is the entry before those in memory, and the last of the archive.
    base: Base,
    archive: Archive,
    /// Each with the weight of all before it.
    entries: VecDeque<(Entry, usize)>,
    total_weight: usize,
}

impl Held {
    fn last(&self) -> Option<LogId> {
        self.entries.back().map(|(entry, _)| entry.id).or(self.base.purged)
    }

    fn position(&self, index: u64) -> usize {
        (index.saturating_sub(next_index(self.base.purged)) as usize).min(self.entries.len())
    }

    fn weight_before(&self, position: usize) -> usize {
        self.entries.get(position).map_or(self.total_weight, |(_, before)| *before)
    }
}

impl Log {
    pub async fn open(
        segments: Segments,
        archive: Segments,
        memory: Box<dyn Memory>,
        retry: Duration,
    ) -> io::Result<Self> {
        let (wal, base, entries) = Wal::open(segments).await?;
        let archive = Archive::open(archive).await?;
        let (jobs, to_write) = mpsc::unbounded_channel();
        let last = entries.back().map(|entry| entry.id).or(base.purged);
        let log = Self {
            testament: Arc::new(Mutex::new(Keeper::new(memory, base.ballot, last))),
            vote: watch::Sender::new(Vote { ballot: base.ballot, has_won: false }),
            held: Mutex::new(Held { base, archive, entries: VecDeque::new(), total_weight: 0 }),
            jobs,
            is_failing: Arc::default(),
            sync_times: wal.times.clone(),
            is_syncing_vote: AtomicBool::default(),
            voted_at: Mutex::default(),
            memberships: watch::Sender::default(),
            synced: watch::Sender::default(),
        };
        entries.into_iter().for_each(|entry| log.hold(&mut log.held.lock(), entry));
        spawn(wal.run(to_write, log.is_failing.clone(), retry));
        Ok(log)
    }

    /// The last process's, if this log holds all that it promised.
    pub fn inherit(&self) -> Option<Testament> {
        let testament = self.testament.lock().take_inherited()?;
        let has_entries =
            testament.last.is_none_or(|last| Some(last) <= self.last() && self.contains(last) != Some(false));
        (has_entries && testament.ballot <= self.vote().ballot).then_some(testament)
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Ordering::Relaxed)
    }

    pub fn sync_times(&self) -> SyncTimes {
        self.sync_times.lock().clone()
    }

    pub fn vote(&self) -> Vote {
        *self.vote.borrow()
    }

    pub fn leader(&self) -> Option<Ballot> {
        Some(self.vote()).filter(|vote| vote.has_won).map(|vote| vote.ballot)
    }

    pub fn purged(&self) -> Option<LogId> {
        let held = self.held.lock();
        held.archive.before().unwrap_or(held.base.purged)
    }

    pub fn founding(&self) -> Option<Checkpoint> {
        self.held.lock().base.founding.clone()
    }

    /// See [`Base::alone_until`].
    pub fn alone_until(&self) -> Option<LogId> {
        self.held.lock().base.alone_until
    }

    /// The same, while the log still has those entries.
    pub fn kept_from_upgrade(&self) -> Option<LogId> {
        self.alone_until().filter(|&last| Some(last) > self.purged() && self.contains(last) == Some(true))
    }

    pub fn last(&self) -> Option<LogId> {
        self.held.lock().last()
    }

    /// Whether `id` is in this log. `None` if its place has been purged.
    pub fn contains(&self, id: LogId) -> Option<bool> {
        let held = self.held.lock();
        match held.base.purged {
            Some(purged) if id.index < purged.index => {
                let before = held.archive.before().flatten().filter(|before| before.index == id.index);
                before.map(|before| before == id).or(held.archive.contains(id))
            }
            Some(purged) if id.index == purged.index => Some(id == purged),
            _ => Some(held.entries.get(held.position(id.index)).is_some_and(|(entry, _)| entry.id == id)),
        }
    }

    /// As [`Self::read`], but also from the archive.
    pub async fn fetch(&self, range: Range<u64>, weight: usize) -> io::Result<Vec<Entry>> {
        let archived = self.held.lock().archive.read(range.clone());
        if let Some(reading) = archived { reading.await } else { Ok(self.read(range, weight)) }
    }

    /// The entries of `range` that are in memory, until they weigh more than `weight`.
    pub fn read(&self, range: Range<u64>, weight: usize) -> Vec<Entry> {
        let held = self.held.lock();
        let start = held.position(range.start);
        let entries = held.entries.range(start..held.position(range.end).max(start));
        let fitting = entries.take_while(|(_, before)| before - held.weight_before(start) <= weight);
        fitting.map(|(entry, _)| entry.clone()).collect()
    }

    pub fn weight_of(&self, range: Range<u64>) -> usize {
        let held = self.held.lock();
        held.weight_before(held.position(range.end)).saturating_sub(held.weight_before(held.position(range.start)))
    }

    /// Of the entries in memory.
    pub fn count_below(&self, index: u64) -> usize {
        self.held.lock().position(index)
    }

    /// The lowest index from which the log weighs at most `weight`.
    pub fn start_of_last(&self, weight: usize) -> u64 {
        let held = self.held.lock();
        let rest = weight.checked_sub(held.total_weight - held.weight_before(0));
        rest.and_then(|rest| held.archive.start_of_last(rest)).unwrap_or_else(|| {
            let too_many = held.entries.partition_point(|(_, before)| held.total_weight - before > weight);
            next_index(held.base.purged) + too_many as u64
        })
    }

    pub fn free_bytes(&self) -> usize {
        self.held.lock().archive.free_bytes() as usize
    }

    /// The disk that the archive takes, and could take.
    pub fn room_to_archive(&self) -> usize {
        let archive = &self.held.lock().archive;
        archive.weight() + archive.free_bytes() as usize
    }

    /// Moves about `weight` of the oldest entries below `end` from memory to the archive.
    pub async fn archive(&self, end: u64, weight: usize) -> io::Result<()> {
        let before = self.held.lock().base.purged;
        let entries = self.read(0..end, weight);
        let Some(last) = entries.last().map(|entry| entry.id) else { return Ok(()) };
        let writing = self.held.lock().archive.write(before, entries);
        let (run, is_unchanged) = (writing.await?, self.contains(last) == Some(true));
        let mut held = self.held.lock();
        if is_unchanged && held.base.purged == before {
            held.archive.push(run);
            self.forget(&mut held, last);
        } else {
            held.archive.discard(&run);
        }
        Ok(())
    }

    pub fn has_voted_within(&self, time: Duration) -> bool {
        self.voted_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub fn set_vote(&self, vote: Vote) {
        if vote.ballot != self.vote().ballot {
            *self.voted_at.lock() = Some(Instant::now());
        }
        self.change_base(&mut self.held.lock(), |base| base.ballot = vote.ballot);
        self.vote.send_if_modified(|old| std::mem::replace(old, vote) != vote);
    }

    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.set_vote(vote);
        self.is_syncing_vote.store(true, Ordering::Relaxed);
        let synced = self.synced().await;
        self.testament.lock().promise(vote.ballot, None);
        self.is_syncing_vote.store(false, Ordering::Relaxed);
        synced
    }

    pub fn is_syncing_vote(&self) -> bool {
        self.is_syncing_vote.load(Ordering::Relaxed)
    }

    pub fn forget_founding(&self) {
        self.change_base(&mut self.held.lock(), |base| base.founding = None);
    }

    pub fn append(&self, entries: impl Iterator<Item = Entry>) {
        let mut held = self.held.lock();
        for entry in entries {
            self.queue(Job::Write(Change::Append(entry.clone(), held.last()).into()));
            self.hold(&mut held, entry);
        }
    }

    /// Drops the entries from `index` on.
    pub fn truncate(&self, index: u64) {
        let mut held = self.held.lock();
        let position = held.position(index);
        held.total_weight = held.weight_before(position);
        held.entries.truncate(position);
        self.queue(Job::Write(Change::Truncate(index).into()));
        self.keep_memberships(|kept| kept < index);
    }

    /// Drops the entries up to `id`.
    pub fn purge(&self, id: LogId) {
        let mut held = self.held.lock();
        held.archive.purge(id);
        if id.index + 1 >= next_index(held.base.purged) {
            self.forget(&mut held, id);
        }
    }

    fn forget(&self, held: &mut Held, id: LogId) {
        let position = held.position(id.index + 1);
        held.entries.drain(..position);
        self.change_base(held, |base| base.purged = Some(id));
        self.keep_memberships(|kept| kept > id.index);
    }

    /// Empties the log unless it leads on from `applied`. A snapshot, or a replica of another age, can leave it so.
    pub fn continue_from(&self, applied: Option<LogId>) {
        if !applied.map_or(self.purged().is_none(), |id| self.contains(id) == Some(true)) {
            self.truncate(0);
            self.drop_archive();
            self.change_base(&mut self.held.lock(), |base| base.purged = applied);
        }
    }

    /// Call only while Raft is stopped.
    pub fn drop_archive(&self) {
        self.held.lock().archive.clear();
    }

    /// Calls back once all changes so far are durable.
    pub fn when_synced(&self, callback: impl FnOnce() + Send + 'static) {
        self.queue(Job::Then(Box::new(callback)));
    }

    async fn synced(&self) -> io::Result<()> {
        let (done, wait) = oneshot::channel();
        self.when_synced(move || _ = done.send(()));
        wait.await.map_err(io::Error::other)
    }

    fn hold(&self, held: &mut Held, entry: Entry) {
        if let Payload::Membership(membership) = &entry.payload {
            self.memberships.send_modify(|memberships| memberships.push(membership.clone()));
        }
        let before = held.total_weight;
        held.total_weight += entry.weight();
        held.entries.push_back((entry, before));
    }

    fn keep_memberships(&self, keep: impl Fn(u64) -> bool) {
        self.memberships.send_if_modified(|memberships| {
            memberships.extract_if(.., |membership| !membership.id.is_some_and(|id| keep(id.index))).count() > 0
        });
    }

    fn change_base(&self, held: &mut Held, change: impl FnOnce(&mut Base)) {
        let old = held.base.clone();
        change(&mut held.base);
        if held.base != old {
            self.queue(Job::Write(Change::Base(held.base.clone()).into()));
        }
    }

    fn queue(&self, job: Job) {
        // The writer ends only with the runtime.
        drop(self.jobs.send(job));
    }
}
