//! The store as one member's copy of its office's. Only the log changes it, and all that a command's effect depends on
//! comes from the log too.

use super::database::{blob, for_each};
use super::rows::{Filed, InboxRow, OutboxRow, Record, Replication};

use super::{Commit, DiskKey, Limits, Result, Store, backup, rebuild};
use splitmesh_protocol::store::{self, Change, Command, Context, Stored};
use splitmesh_protocol::{Incarnation, Time};
use splitmesh_roster::{NetworkId, OfficeId};
use std::io::Read;
use std::path::Path;

impl Store {
    pub fn open_replica(dir: &Path, owner: ((NetworkId, OfficeId), &DiskKey), limits: Limits) -> Result<Self> {
        Ok(Self::open_as(dir, owner, None, limits)?.0)
    }

    /// `None` before the log's first entry.
    pub fn replication(&self) -> Result<Option<Replication>> {
        self.db.replication()
    }

    /// Puts a snapshot beside the store in `dir`. It takes that one's place at the next opening.
    pub fn receive_snapshot(dir: &Path, snapshot: impl Read) -> Result<()> {
        rebuild::resume(dir)?;
        let (new, db) = backup::fill(snapshot, &dir.join(rebuild::FOLDER))?;
        new.finish(db)
    }

    /// Opens the snapshot that has been received. Its readers must be reopened.
    pub fn reopen(self, key: &DiskKey) -> Result<Self> {
        let (dir, owner, limits, pins) = (self.dir.clone(), self.totals.owner, self.limits, self.bodies.pins());
        drop(self);
        let mut store = Self::open_replica(&dir, (owner, key), limits)?;
        store.bodies.share_pins(pins);
        Ok(store)
    }

    /// Overwrites and removes every file under the folder of a closed store, the log's too.
    pub fn destroy(dir: &Path) -> Result<()> {
        for entry in std::fs::read_dir(dir)? {
            let entry = entry?;
            match entry.file_type()? {
                kind if kind.is_dir() => Self::destroy(&entry.path())?,
                kind if kind.is_file() => rebuild::shred(&entry.path())?,
                _ => {}
            }
        }
        Ok(())
    }

    /// What a start would give the office, without a start's checks.
    pub fn stored(&self) -> Result<Stored> {
        let (db, mut stored) = (&self.db, Stored { header: self.totals.header, ..Stored::default() });
        for_each(db, ("SELECT row FROM sent WHERE queue IS NOT NULL", []), |columns| {
            let row: OutboxRow = db.cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT)?;
            stored.add_outgoing(&row.message);
            Ok(())
        })?;
        db.visit(|row: InboxRow| stored.add_incoming(&row.message))?;
        db.visit(|record: Record| record.add_to(&mut stored))?;
        Ok(stored)
    }
}

impl Commit<'_> {
    /// `now` is the log's running time.
    pub fn begin_entry(&mut self, now: Time, is_hollow: bool) {
        (self.now, self.is_hollow) = (now, is_hollow);
    }

    /// Does nothing if that incarnation is the living one.
    pub fn start_incarnation(&mut self, incarnation: Incarnation, key: u64) -> Result<()> {
        if self.totals.header.start.is_some_and(|start| start.incarnation == incarnation) {
            return Ok(());
        }
        self.apply_in(Context { incarnation, ..self.context() }, &Command::Start { key }).map(drop)
    }

    pub fn apply_logged(
        &mut self,
        (wall_clock, limits): (Time, store::Limits),
        command: &Command,
    ) -> Result<Vec<Change>> {
        self.apply_in(Context { wall_clock, limits, ..self.context() }, command)
    }

    /// Call last, for the entries that it has applied.
    pub fn note_replication(&mut self, replication: Replication) -> Result<()> {
        let was = |to| self.store.backlogs.get(to).map(|backlog| &backlog.numbering);
        let changed = self.backlogs.iter().filter(|(to, backlog)| was(to) != Some(&backlog.numbering));
        let numberings = changed.map(|(to, backlog)| Record::Numbering(*to, backlog.numbering.clone()));
        for record in numberings.chain([Record::Replication(replication)]).collect::<Vec<_>>() {
            self.put_record(record.key(), Some(record))?;
        }
        Ok(())
    }
}
