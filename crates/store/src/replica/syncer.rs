//! Flushes a member's redo log beside its commits, which do not wait for the disk.

use crate::database::Database;
use crate::database::commit_count::CommitCount;
use crate::database::mender::Mender;
use crate::{Result, Store};
use std::sync::Arc;

pub struct Syncer {
    db: Database,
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
        Ok(Syncer {
            db: open()?,
            counted: open()?,
            mender: self.mender.clone(),
            is_covered: false,
            count: CommitCount::open(&self.dir, self.totals.commits)?,
        })
    }

    /// As [`Syncer::sync`], before a checkpoint that the store makes itself.
    pub(crate) fn sync_and_count(&mut self) -> Result<()> {
        self.mender.flush()?;
        self.mender.unless_alone(|| self.commit_count.note(self.totals.commits, None, &self.mender));
        Ok(())
    }
}

impl Syncer {
    /// If it succeeds, every commit from before the call is durable.
    ///
    /// It counts those. A start would otherwise take a bad frame among them for a power cut, and lay the frames before it over
    /// the newer pages that a checkpoint has copied.
    pub fn sync(&mut self) -> Result<()> {
        let totals = self.counted.change("BEGIN", []).and_then(|_| self.counted.totals());
        let covered = self.mender.unless_alone(|| {
            self.mender.flush()?;
            totals.iter().for_each(|totals| self.count.note(totals.commits, None, &self.mender));
            Result::Ok(self.mender.cover().err().is_none_or(|error| error.is_lack_of_room()))
        });
        let covered = covered.transpose().inspect_err(|_| drop(self.counted.change("ROLLBACK", [])));
        self.is_covered = covered? == Some(true) && totals.is_ok();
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
