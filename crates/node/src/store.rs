//! An office's durable state.
//!
//! | file | holds |
//! | --- | --- |
//! | `store.db` | SQLite: outbox, inbox, ledgers and conversations, every row under a checksum, and no content |
//! | `bodies` | Bodies, file names and keys, overwritten with zeros once they are done with |
//! | `commits` | The number of the last commit, which exposes a database that has lost its end |
//!
//! One thread owns the [`Store`] and changes it a [`Commit`] at a time. Others look through a [`Reader`].

mod accept;
mod backup;
mod bodies;
mod commit;
mod database;
mod disk;
mod error;
mod history;
mod keys;
mod prune;
mod reader;
mod recover;
mod rows;
mod upgrade;
mod witness;

#[cfg(test)]
mod tests;

pub use accept::{Admission, Draft, Limits, Refusal};
pub use backup::{Backups, restore, verify_backup};
pub use commit::Commit;
pub use disk::Disk;
pub use error::{Error, Result};
pub use keys::RetryKey;
pub use reader::{Filter, HistoryUse, Reader};
pub use rows::{InboxRow, LedgerRow, SentRow, Stage, Totals};

use crate::net::Clock;
use bodies::{Bodies, Part};
use rusqlite::Connection;
use splitmesh_protocol::{Content, Keying, MessageId, RunId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Key;
use std::collections::HashMap;
use std::path::PathBuf;
use witness::Witness;

/// A short log is soon overwritten in place, and an overwrite syncs faster than an append.
const COMMITS_TO_CHECKPOINT: u64 = 48;

pub struct Store {
    dir: PathBuf,
    office: OfficeId,
    run: RunId,
    limits: Limits,
    clock: Clock,
    db: Connection,
    bodies: Bodies,
    witness: Witness,
    totals: Totals,
    recipients: HashMap<OfficeId, Backlog>,
    packing: prune::Packing,
    /// The number of the last commit before the latest checkpoint.
    checkpointed: u64,
    doubt: Option<commit::Doubt>,
}

/// What one recipient has in the outbox.
#[derive(Clone, Copy, Default)]
struct Backlog {
    messages: u64,
    bytes: u64,
    next_seq: u64,
}

impl Store {
    pub fn clock(&self) -> Clock {
        self.clock
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn reader(&self) -> Result<Reader> {
        Reader::open(&self.dir, self.limits.history_bytes)
    }

    pub fn backups(&self) -> Backups {
        Backups::new(self.dir.clone(), self.bodies.pins())
    }

    /// An outbox message, with its key and ledger if it has been keyed.
    pub fn load(&self, id: MessageId) -> Result<(Content, Option<Keying>)> {
        let missing = |what| Error::damaged(format!("the {what} of message {id} is missing"));
        let row = rows::in_outbox(&self.db, id)?.ok_or_else(|| missing("outbox entry"))?;
        let content = self.bodies.file().read_content(id, row.content)?;
        let Some(key) = row.key else { return Ok((content, None)) };
        let key = Key::from_bytes(self.bodies.file().read(id, Part::Key, key)?);
        let LedgerRow { sharing, shape, ledger, .. } =
            rows::ledger(&self.db, &row)?.ok_or_else(|| missing("ledger"))?;
        Ok((content, Some(Keying { sharing, shape, ledger, key })))
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.totals.commits >= self.checkpointed + COMMITS_TO_CHECKPOINT
    }

    /// Copies the log into the database, so that the next commit starts it afresh.
    pub fn checkpoint(&mut self) {
        self.checkpointed = self.totals.commits;
        // If this fails the log only grows, and a commit that then has no room reports it.
        let _ = self.db.execute_batch("PRAGMA wal_checkpoint(PASSIVE)");
    }

    pub fn has_bytes_to_erase(&self) -> bool {
        self.bodies.has_bytes_to_erase()
    }

    /// Zeroes some of the space that has lain unused since the last call, and says if more is due at once.
    pub fn erase(&mut self) -> Result<bool> {
        Ok(self.bodies.erase()?)
    }
}
