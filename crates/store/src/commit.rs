//! Any number of commands that become durable together, or not at all.

use crate::content::bodies::{blocks, space};
use crate::content::repeated_bodies::RepeatedBodies;
use crate::counter::Counter;
use crate::history::RowKey;
use crate::placed::Staged;
use crate::tables::rows::{Record, RecordKey, Totals};
use crate::{Error, Progressed, Result, Role, Store};
use rusqlite::Params;
use splitmesh_placement::{Event, Members};
use splitmesh_protocol::store::{self, Backlog, Change, Command, Context, Cursor, OutboxUsage};
use splitmesh_protocol::{Incarnation, QueueId, Time};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::SystemTime;
use std::{io, mem};

/// Dropping it undoes it, and after an error it must be dropped.
pub struct Commit<'a> {
    pub(crate) store: &'a mut Store,
    pub(crate) totals: Totals,
    pub(crate) now: Time,
    /// Of the command in hand, since 1970.
    pub(crate) date: Time,
    pub(crate) slept: Time,
    pub(crate) heard_time: Option<Time>,
    /// For a member: who holds copies, what it has changed in the catalog, and the content of the entry in hand.
    pub(crate) members: Members,
    pub(crate) events: Vec<Event>,
    pub(crate) staged: Staged,
    /// Why it takes no new messages or documents, if it takes none.
    pub(crate) stall: Option<String>,
    /// Bytes of the file of bodies.
    pub(crate) written: Vec<Range<u64>>,
    pub(crate) freed: Vec<Range<u64>>,
    pub(crate) backlogs: BTreeMap<OfficeId, Backlog>,
    /// `None` until it is first used.
    pub(crate) usage: Option<OutboxUsage>,
    /// Written at the end, since each delivery moves one.
    pub(crate) cursors: BTreeMap<QueueId, Option<Cursor>>,
    /// Those in which a message has settled.
    pub(crate) spans: BTreeSet<u64>,
    /// Those whose rows have changed, each with a bit for every stage that it has set.
    pub(crate) restaged: BTreeMap<u64, u8>,
    pub(crate) history_changes: Vec<RowKey>,
    pub(crate) progressed: Vec<Progressed>,
    pub(crate) repeated_bodies: RepeatedBodies,
    /// The counts that it has changed.
    pub(crate) sharers: BTreeMap<u64, u64>,
    pub(crate) effects: blake3::Hasher,
    changes_before: u64,
    is_forced: bool,
    is_finished: bool,
}

/// A commit that reported failure and may be in the log all the same, where a start would replay it.
pub(crate) struct Doubt {
    cause: String,
    kind: io::ErrorKind,
    /// Neither erased nor reused, since the commit names them.
    written: Vec<Range<u64>>,
}

impl Doubt {
    fn error(&self) -> io::Error {
        io::Error::new(self.kind, self.cause.clone())
    }
}

impl Store {
    /// While the last commit is in doubt, a new one can read but not finish.
    pub fn begin(&mut self) -> Result<Commit<'_>> {
        self.resolve_doubt();
        self.begin_as_is()
    }

    /// Says why the last commit's outcome is still unknown, if it is.
    ///
    /// SQLite writes the next commit where the failed one lies, so an empty one that succeeds undoes it for good.
    pub fn resolve_doubt(&mut self) -> Option<Error> {
        let doubt = self.doubt.take()?;
        match self.commit_nothing() {
            Ok(()) => self.release(doubt.written),
            Err(_) => self.doubt = Some(doubt),
        }
        self.doubt.as_ref().map(|doubt| Error::InDoubt(doubt.error()))
    }

    /// Only the totals are written.
    pub(crate) fn commit_nothing(&mut self) -> Result<()> {
        let mut commit = self.begin_as_is()?;
        commit.keep_time();
        commit.finish().map(drop)
    }

    /// Call only once no durable row names the bytes. A member's holder sees to that by itself.
    pub(crate) fn release(&mut self, freed: Vec<Range<u64>>) {
        match &mut self.role {
            Role::Plain { bodies, .. } => freed.into_iter().for_each(|bytes| bodies.release(bytes)),
            Role::Replica { placements, .. } => placements.freed.extend(freed.into_iter().map(blocks)),
        }
    }

    pub(crate) fn begin_as_is(&mut self) -> Result<Commit<'_>> {
        if !self.db.is_autocommit() {
            self.db.roll_back()?;
        }
        self.release_if_counted();
        let number = self.totals.commits + 1;
        self.bodies().into_iter().for_each(|bodies| bodies.begin_commit(number));
        // A reader can hold the write lock for a moment, and SQLite waits for that only before a transaction has read.
        self.db.change("BEGIN IMMEDIATE", [])?;
        Ok(Commit {
            totals: self.totals,
            now: self.now(),
            slept: if self.is_replica() { Time::ZERO } else { self.clock.slept() },
            date: Time::ZERO,
            heard_time: None,
            members: self.members.clone(),
            events: Vec::new(),
            staged: Staged::default(),
            changes_before: self.db.total_changes(),
            store: self,
            stall: None,
            written: Vec::new(),
            freed: Vec::new(),
            backlogs: BTreeMap::new(),
            usage: None,
            cursors: BTreeMap::new(),
            spans: BTreeSet::new(),
            restaged: BTreeMap::new(),
            history_changes: Vec::new(),
            progressed: Vec::new(),
            repeated_bodies: RepeatedBodies::default(),
            sharers: BTreeMap::new(),
            effects: blake3::Hasher::new(),
            is_forced: false,
            is_finished: false,
        })
    }
}

impl Commit<'_> {
    pub fn apply(&mut self, command: &Command) -> Result<Vec<Change>> {
        if matches!(command, Command::Start { .. }) {
            self.leave_group()?;
        }
        // Its refusal tells a worker that the lease is over.
        if matches!(command, Command::ExtendLeases(_)) && self.has_unstored_lapse() {
            self.keep_time();
        }
        self.apply_in(self.context(), command)
    }

    /// A member's store that goes on alone counts as newly old each time that it is opened, until this is done.
    pub fn leave_group(&mut self) -> Result<()> {
        self.put_record(RecordKey::Replication, None)?;
        self.put_record(RecordKey::Members, None)
    }

    pub(crate) fn has_unstored_lapse(&self) -> bool {
        self.store.next_lease_end().is_some_and(|end| end <= self.now)
    }

    pub(crate) fn apply_in(&mut self, context: Context, command: &Command) -> Result<Vec<Change>> {
        self.repeated_bodies =
            if self.store.is_replica() { RepeatedBodies::default() } else { RepeatedBodies::of(command) };
        store::update_clock(self, &context)?;
        self.date = self.totals.header.date(self.now, context.wall_clock);
        store::apply(self, &context, command).inspect(|changes| self.note_answers(changes))
    }

    pub(crate) fn incarnation(&self) -> Incarnation {
        let logged = self.totals.header.start.map_or(Incarnation(0), |start| start.incarnation);
        if let Role::Plain { incarnation, .. } = self.store.role { incarnation } else { logged }
    }

    pub(crate) fn context(&self) -> Context {
        Context {
            office: self.totals.owner.office,
            incarnation: self.incarnation(),
            now: self.now,
            slept: self.slept,
            heard_time: self.heard_time,
            wall_clock: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            limits: self.store.limits.outbox,
        }
    }

    /// As [`Context::heard_time`], for the commands from here on. It must be from before the commit began.
    pub fn hear_time(&mut self, network_time: Option<Time>) {
        self.heard_time = network_time;
    }

    /// From here on it refuses new messages and documents, for this reason. Repeats are still answered.
    pub fn stall(&mut self, reason: Option<&str>) {
        self.stall = reason.map(str::to_owned);
    }

    /// Stores the running time even if nothing else has changed.
    pub(crate) fn keep_time(&mut self) {
        self.is_forced = true;
    }

    /// Lists the sent messages whose rows it changed.
    pub fn finish(self) -> Result<Vec<Progressed>> {
        self.store.wait_for_count();
        self.conclude(false)
    }

    /// As [`Self::finish`], in the time of one sync and not three. It is then durable, and is confirmed
    /// [once it is counted](Store::once_counted). If it has changed anything, all that waited for earlier counts has run.
    pub fn finish_early(self) -> Result<Vec<Progressed>> {
        if self.store.is_replica() || !self.store.commit_count.would_show_uncounted(self.totals.commits + 1) {
            return self.finish();
        }
        if self.store.counter.is_none() {
            self.store.counter = Some(Counter::start()?);
        }
        self.conclude(true)
    }

    fn conclude(mut self, is_early: bool) -> Result<Vec<Progressed>> {
        for (queue, cursor) in mem::take(&mut self.cursors) {
            self.put_record(RecordKey::Cursor(queue), cursor.map(|cursor| Record::Cursor(queue, cursor)))?;
        }
        let has_changed_rows = self.store.db.total_changes() != self.changes_before;
        if !(has_changed_rows || self.is_forced || self.totals.header != self.store.totals.header) {
            self.is_finished = true;
            return Ok(Vec::new());
        }
        if let Some(doubt) = &self.store.doubt {
            return Err(doubt.error().into());
        }
        mem::take(&mut self.restaged).into_iter().try_for_each(|(span, reached)| self.restage(span, reached))?;
        for span in mem::take(&mut self.spans) {
            if self.is_complete(span)? {
                self.store.packing.add_complete(span);
            }
        }
        if let Role::Replica { member, .. } = self.store.role {
            self.settle_placements(member)?;
        }
        let totals = self.make_durable(is_early)?;

        self.is_finished = true;
        self.written.clear();
        self.store.wait_for_count();
        let Store { counter, commit_count, mender, was_alone, .. } = &mut *self.store;
        match counter.as_mut().filter(|_| is_early) {
            Some(counter) => counter.count(
                commit_count.note_later(self.totals.commits, totals, mender.clone()),
                mem::take(&mut self.freed),
            ),
            None if *was_alone == Some(true) => commit_count.note(self.totals.commits, Some(totals), mender),
            // A member with company may lose its last commits in a power cut, and then takes them from the log again.
            None => {}
        }
        if let Role::Replica { placements, .. } = &mut self.store.role {
            placements.events.append(&mut self.events);
        }
        self.store.members = mem::take(&mut self.members);
        self.store.totals = self.totals;
        self.store.backlogs.extend(mem::take(&mut self.backlogs));
        if let Some(usage) = self.usage.take() {
            self.store.usage = usage;
        }
        for (offset, sharers) in mem::take(&mut self.sharers) {
            if sharers == 0 {
                self.store.sharers.remove(&offset)
            } else {
                self.store.sharers.insert(offset, sharers)
            };
        }
        self.store.release(mem::take(&mut self.freed));
        Ok(mem::take(&mut self.progressed))
    }

    /// Gives the row of totals that it wrote.
    fn make_durable(&mut self, is_early: bool) -> Result<Vec<u8>> {
        let content_sync = match self.store.bodies().filter(|_| !self.written.is_empty()) {
            Some(bodies) if is_early => Some(bodies.start_sync()?),
            Some(bodies) => bodies.sync().map(|()| None)?,
            None => None,
        };
        self.store.mender.flush_beside(content_sync.clone());
        let committed = self.commit_rows();
        self.store.mender.flush_beside(None);
        self.store.bodies().zip(content_sync).into_iter().for_each(|(bodies, sync)| bodies.end_sync(&sync));
        committed
    }

    fn commit_rows(&mut self) -> Result<Vec<u8>> {
        self.totals.commits += 1;
        self.totals.space = self.totals.space + space(&self.written) - space(&self.freed);
        self.totals.running_time = self.now;
        let totals = self.store.db.cipher.seal(&self.totals);
        self.execute("UPDATE totals SET row = ?", [&totals])?;
        let _watchers = self.store.history_watchers.before_commit(&self.history_changes);
        match self.execute("COMMIT", []) {
            Ok(_) => Ok(totals),
            Err(error) if error.is_lack_of_room() && self.store.db.void_failed_commit(&self.store.mender).is_ok() => {
                Err(error)
            }
            Err(error) => {
                let kind = if let Error::Io(error) = &error { error.kind() } else { io::ErrorKind::Other };
                let doubt = Doubt { cause: error.to_string(), kind, written: mem::take(&mut self.written) };
                Err(Error::InDoubt(self.store.doubt.insert(doubt).error()))
            }
        }
    }

    pub(crate) fn execute(&self, sql: &str, params: impl Params) -> Result<usize> {
        self.store.db.change(sql, params)
    }

    /// `None` deletes.
    pub(crate) fn put_record(&mut self, key: RecordKey, record: Option<Record>) -> Result<()> {
        let db = &self.store.db;
        let column = db.cipher.record_column(&key);
        let Some(record) = record else {
            self.totals.records -= db.change("DELETE FROM records WHERE key = ?", [column])? as u64;
            return Ok(());
        };
        if db.change("UPDATE records SET row = ? WHERE key = ?", (db.cipher.seal(&record), column))? == 0 {
            db.insert(&record)?;
            self.totals.records += 1;
        }
        Ok(())
    }
}

impl Drop for Commit<'_> {
    fn drop(&mut self) {
        // If this fails, the next commit tries again.
        if !self.is_finished {
            let _ = self.store.db.roll_back();
        } else if !self.store.db.is_autocommit() {
            let _ = self.execute("ROLLBACK", []);
        }
        if let Some(bodies) = self.store.bodies().filter(|_| !self.written.is_empty()) {
            bodies.abandon_writes();
        }
        self.store.release(mem::take(&mut self.written));
    }
}
