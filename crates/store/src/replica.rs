//! The store as one member's copy of its office's. Only the log changes it, and all that a command's effect depends on
//! comes from the log too.
//!
//! `syncer` syncs it, and `group_log` holds it against the log. `effects`, `scrub` and `integrity` find out that it is
//! wrong, and `snapshot` replaces it. `gained` loads the conversations that the member takes over.

mod effects;
mod gained;
pub mod group_log;
mod integrity;
pub mod scrub;
pub mod snapshot;
pub mod syncer;

use crate::database::{self, Database};
use crate::tables::rows::{Record, Replication};
use crate::{Commit, DiskKey, Error, Pins, Placements, Reader, Result, Role, Store, Survey, rebuild};
use splitmesh_placement::{MemberId, Members};
use splitmesh_protocol::store::{self, Change, Command, Context, Tables};
use splitmesh_protocol::{Incarnation, Time};
use splitmesh_roster::OfficeId;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

impl Store {
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    pub fn pins(&self) -> Pins {
        self.pins.clone()
    }

    pub fn file_of_bodies(&self) -> Arc<File> {
        self.file.file.clone()
    }

    /// What the commits since the last call have changed.
    pub fn take_placements(&mut self) -> Placements {
        let Role::Replica { placements, .. } = &mut self.role else { return Placements::default() };
        Placements { bytes_in_use: self.totals.space, ..std::mem::take(placements) }
    }

    /// `None` before the log's first entry.
    pub fn replication(&self) -> Result<Option<Replication>> {
        self.db.replication()
    }

    /// A repair has given up its place in the log, so it can go on only as a plain office.
    pub fn has_left_its_group(&self) -> Result<bool> {
        Ok(self.db.replication()?.is_none() && self.db.members()?.is_some())
    }

    /// Opens the snapshot that has been received. Its readers must be reopened.
    pub fn reopen(self, member: MemberId, key: &DiskKey) -> Result<(Self, Survey)> {
        let (dir, owner, limits, pins) = (self.dir.clone(), self.totals.owner, self.limits, self.pins());
        let history_watchers = self.history_watchers.clone();
        drop(self);
        let (store, survey) = Self::open_replica(&dir, owner, key, (member, true), limits)?;
        Ok((Self { pins, history_watchers, ..store }, survey))
    }

    /// Overwrites and removes every file under the folder of a closed store, the log's too.
    pub fn destroy(dir: &Path) -> Result<()> {
        Ok(rebuild::destroy(dir)?)
    }
}

impl Reader {
    /// For what can still be read of a member's store that does not open.
    pub fn of_damaged(dir: &Path, key: &DiskKey) -> Result<Self> {
        // SQLite would take an emptied file for a new one, and delete the log beside it.
        if dir.join(database::FILE).metadata()?.len() == 0 {
            return Err(Error::damaged("the database is empty"));
        }
        Self::open(dir, Database::unlock(database::connect(dir)?, key)?.cipher, 0)
    }

    pub fn replication(&self) -> Result<Option<Replication>> {
        self.db.replication()
    }
}

impl Commit<'_> {
    /// A holder leaves room only for the key of the parcel that it takes. So when room is short, one parcel waits for
    /// its key at a time for each mailbox. One that is off must hold up no other.
    pub fn must_key_parcels_first(&mut self, mailbox: OfficeId) -> bool {
        self.members.are_short_of_room() && self.backlog(mailbox).unkeyed_copies > 0
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// `now` is the log's running time.
    pub fn begin_entry(&mut self, now: Time) {
        (self.now, self.heard_time) = (now, None);
    }

    /// Does nothing if that incarnation is the living one.
    pub fn start_incarnation(&mut self, incarnation: Incarnation, key: u64) -> Result<()> {
        if self.totals.header.start.is_some_and(|start| start.incarnation == incarnation) {
            return Ok(());
        }
        self.apply_in(Context { incarnation, ..self.context() }, &Command::Start { key, salt: None }).map(drop)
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
        let Role::Replica { member, .. } = self.store.role else { return Ok(()) };
        let members = (self.members != self.store.members).then(|| Record::Members(member, self.members.clone()));
        for record in numberings.chain(members).chain([Record::Replication(replication)]).collect::<Vec<_>>() {
            self.put_record(record.key(), Some(record))?;
        }
        Ok(())
    }
}
