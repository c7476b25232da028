//! Syncs a member's database beside its commits, which do not wait for the disk.

use crate::database::commit_count::CommitCount;
use crate::database::mender::Mender;
use crate::database::{self, Database};
use crate::{Result, Store};
use std::fs::File;
use std::io;
use std::sync::Arc;

pub struct Syncer {
    db: Database,
    log: File,
    count: CommitCount,
    /// From a sync to its checkpoint it reads the last commit that was counted, so that no later one is copied.
    counted: Database,
    /// While it is alone, the store counts its commits and makes its checkpoints itself.
    mender: Arc<Mender>,
    /// The parity has all that a checkpoint would copy.
    is_covered: bool,
}

impl Store {
    pub fn syncer(&self) -> Result<Syncer> {
        let open = || Database::open(&self.dir, self.db.cipher.clone());
        let log = database::open_private(&self.dir.join(database::LOG_FILE))?;
        Ok(Syncer {
            db: open()?,
            counted: open()?,
            mender: self.mender.clone(),
            is_covered: false,
            log,
            count: CommitCount::open(&self.dir, self.totals.commits)?,
        })
    }

    /// As [`Syncer::sync`], before a checkpoint that the store makes itself.
    pub(crate) fn sync_and_count(&mut self) -> io::Result<()> {
        database::open_private(&self.dir.join(database::LOG_FILE))?.sync_data()?;
        self.commit_count.note(self.totals.commits);
        Ok(())
    }
}

impl Syncer {
    /// If it succeeds, every commit from before the call is durable.
    ///
    /// It counts those. A start would otherwise take a bad frame among them for a power cut, and lay the frames before it over
    /// the newer pages that a checkpoint has copied.
    pub fn sync(&mut self) -> io::Result<()> {
        let totals = self.counted.change("BEGIN", []).and_then(|_| self.counted.totals());
        // Before the sync, since a start must sum afresh if the parity is ahead of the log.
        let cover = || self.mender.cover(&self.db).err().is_none_or(|error| error.is_lack_of_room());
        self.is_covered = totals.is_ok() && self.mender.unless_alone(cover) == Some(true);
        self.log.sync_data()?;
        self.mender.unless_alone(|| totals.into_iter().for_each(|totals| self.count.note(totals.commits)));
        Ok(())
    }

    /// Copies the database's log into it, so that the commit which has to empty that log finds little left to copy.
    /// After an error the member must start again, as after a failed sync.
    pub fn checkpoint(&self) -> Result<()> {
        let copy = || if self.is_covered { self.db.checkpoint() } else { Ok(()) };
        let copied = self.mender.unless_alone(copy).unwrap_or(Ok(()));
        // After a failed read SQLite may have ended it already.
        let _ = self.counted.change("ROLLBACK", []);
        copied
    }
}
