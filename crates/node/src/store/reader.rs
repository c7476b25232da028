//! A second connection, which sees each commit once it is durable and never waits for one.

use super::bodies::BodyFile;
use super::disk::Disk;
use super::history::{self, SPAN, Settled};
use super::rows::{self, InboxRow, LedgerRow, SentRow, Stage, Totals};
use super::{Error, Result, database};
use rusqlite::{Connection, params};
use splitmesh_protocol::MessageId;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Envelope;
use std::cell::RefCell;
use std::path::Path;

pub struct Reader {
    db: Connection,
    bodies: BodyFile,
    history_limit: u64,
    /// An audit reads ledgers in order, and a block is unpacked whole.
    last_unpacked: RefCell<Vec<Settled>>,
}

/// How the database stands against its limit.
pub struct HistoryUse {
    pub bytes: u64,
    pub limit_bytes: u64,
    /// Messages that the limit has cut short, in the life of the store.
    pub forgotten_early: u64,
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
    pub(super) fn open(dir: &Path, history_limit: u64) -> Result<Self> {
        let (db, bodies) = (database::connect(dir)?, BodyFile::open(dir)?);
        Ok(Self { db, bodies, history_limit, last_unpacked: RefCell::default() })
    }

    pub fn totals(&self) -> Result<Totals> {
        rows::totals(&self.db)
    }

    pub fn disk(&self) -> Result<Disk> {
        Ok(self.bodies.disk(self.totals()?.space)?)
    }

    pub fn history_use(&self) -> Result<HistoryUse> {
        let sql = "SELECT coalesce(sum(messages), 0) FROM forgotten_early";
        let forgotten_early = self.db.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
        Ok(HistoryUse { bytes: database::bytes_in_use(&self.db)?, limit_bytes: self.history_limit, forgotten_early })
    }

    pub fn sent(&self, id: MessageId) -> Result<Option<SentRow>> {
        if let Some(row) = rows::unpacked(&self.db, id)? {
            return Ok(Some(row));
        }
        let _snapshot = self.db.unchecked_transaction()?;
        history::by_id(&self.db, id)
    }

    pub fn list_sent(&self, filter: Filter, limit: usize) -> Result<Vec<SentRow>> {
        let _snapshot = self.db.unchecked_transaction()?;
        let mut rows = self.list_unpacked(filter, limit)?;
        // A full page of those already ends the search.
        let end = rows.last().filter(|_| rows.len() == limit).map(|row| row.order);
        let highest = i64::MAX as u64;
        let within = match (filter.after.map(|after| after.min(highest)), filter.newest_first) {
            (after, false) => after.map_or(0, |after| after + 1)..=end.unwrap_or(highest),
            (after, true) => end.unwrap_or(0)..=after.map_or(highest, |after| after.saturating_sub(1)),
        };
        rows.extend(history::list(&self.db, filter, within, limit)?);
        rows.sort_by_key(|row| if filter.newest_first { !row.order } else { row.order });
        rows.truncate(limit);
        Ok(rows)
    }

    fn list_unpacked(&self, filter: Filter, limit: usize) -> Result<Vec<SentRow>> {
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
        if let Some(ledger) = rows::ledger(&self.db, of)? {
            return Ok(Some(ledger));
        }
        let mut unpacked = self.last_unpacked.borrow_mut();
        if unpacked.iter().all(|message| message.row.id != of.id) {
            *unpacked = history::messages(&self.db, of.order / SPAN)?;
        }
        Ok(unpacked.iter().find(|message| message.row.id == of.id).and_then(|message| message.ledger.clone()))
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
