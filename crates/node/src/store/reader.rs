//! A second connection, which sees each commit once it is durable and never waits for one.

use super::bodies::BodyFile;
use super::disk::Disk;
use super::rows::{self, InboxRow, LedgerRow, SentRow, Stage, Totals};
use super::{Error, Result, database};
use rusqlite::{Connection, params};
use splitmesh_protocol::MessageId;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use std::path::Path;

pub struct Reader {
    db: Connection,
    bodies: BodyFile,
}

/// Which sent messages to list.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filter {
    pub stage: Option<Stage>,
    pub to: Option<OfficeId>,
    /// The `order` of the last one seen.
    pub after: Option<u64>,
    pub newest_first: bool,
}

impl Reader {
    pub(super) fn open(dir: &Path) -> Result<Self> {
        Ok(Self { db: database::connect(dir)?, bodies: BodyFile::open(dir)? })
    }

    pub fn totals(&self) -> Result<Totals> {
        rows::totals(&self.db)
    }

    pub fn disk(&self) -> Result<Disk> {
        Ok(self.bodies.disk(self.totals()?.space)?)
    }

    pub fn sent(&self, id: MessageId) -> Result<Option<SentRow>> {
        rows::sent(&self.db, id)
    }

    pub fn list_sent(&self, filter: Filter, limit: usize) -> Result<Vec<SentRow>> {
        let (beyond, direction, start) = if filter.newest_first { ("<", "DESC", i64::MAX) } else { (">", "ASC", 0) };
        let stage = if filter.stage.is_some() { "AND stage = ?2" } else { "" };
        let to = if filter.to.is_some() { "AND recipient = ?3" } else { "" };
        let sql =
            format!("SELECT row, ord FROM sent WHERE ord {beyond} ?1 {stage} {to} ORDER BY ord {direction} LIMIT ?4");
        let after = filter.after.map_or(start, as_column);
        let values = params![after, filter.stage.map(|stage| stage as u8), filter.to.map(|to| to.0), limit];
        rows::all(&self.db, (&sql, values), "a sent message")
    }

    /// The name that a message was sent under, until it is erased with the body.
    pub fn filename(&self, row: &SentRow) -> Option<String> {
        if row.progress.is_settled() { None } else { self.bodies.read_envelope(row.id, row.content).ok()?.filename }
    }

    pub fn ledger(&self, of: &SentRow) -> Result<Option<LedgerRow>> {
        rows::ledger(&self.db, of)
    }

    pub fn list_inbox(&self, after: u64, limit: usize) -> Result<Vec<InboxRow>> {
        let sql = "SELECT row FROM inbox WHERE position > ? ORDER BY position LIMIT ?";
        rows::all(&self.db, (sql, params![as_column(after), limit]), "an inbox entry")
    }

    pub fn in_inbox(&self, id: MessageId) -> Result<Option<InboxRow>> {
        rows::in_inbox(&self.db, id)
    }

    /// `None` if the message has been collected since `row` was read.
    pub fn envelope(&self, row: &InboxRow) -> Result<Option<Envelope>> {
        self.unless_collected(row, self.bodies.read_envelope(row.id, row.content))
    }

    /// `None` if the message has been collected since `row` was read.
    pub fn body(&self, row: &InboxRow) -> Result<Option<Vec<u8>>> {
        self.unless_collected(row, self.bodies.read_content(row.id, row.content).map(|content| content.body.into()))
    }

    /// A collected message's space is reused at once, which looks like damage to a read that raced with it.
    fn unless_collected<T>(&self, row: &InboxRow, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(Error::Damaged(_)) if self.in_inbox(row.id)?.is_none() => Ok(None),
            read => read.map(Some),
        }
    }
}

fn as_column(cursor: u64) -> i64 {
    i64::try_from(cursor).unwrap_or(i64::MAX)
}
