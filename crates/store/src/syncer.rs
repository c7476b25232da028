//! Syncs a member's database beside its commits, which do not wait for the disk.

use crate::database::{self, Database};
use crate::{Result, Store};
use std::fs::File;
use std::io;

pub struct Syncer {
    db: Database,
    log: File,
}

impl Store {
    pub fn syncer(&self) -> Result<Syncer> {
        let db = Database::open(&self.dir, self.db.cipher.clone())?;
        let log = database::open_private(&self.dir.join(database::LOG_FILE))?;
        Ok(Syncer { db, log })
    }
}

impl Syncer {
    /// If it succeeds, every commit from before the call is durable.
    pub fn sync(&self) -> io::Result<()> {
        self.log.sync_data()
    }

    /// Copies the database's log into it, so that the commit which has to empty that log finds little left to copy.
    /// After an error the member must start again, as after a failed sync.
    pub fn checkpoint(&self) -> Result<()> {
        self.db.checkpoint()
    }
}
