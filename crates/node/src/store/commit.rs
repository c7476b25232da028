//! Any number of changes that become durable together, or not at all.

use super::bodies::Extent;
use super::history::{self, SPAN};
use super::rows::{self, InboxRow, LedgerRow, RecordColumn, SentRow, Stage, Totals, encode, id_column, seal};
use super::{Backlog, Error, Result, Store};
use rusqlite::{Params, params};
use splitmesh_flow::Exposure;
use splitmesh_protocol::{Content, Keying, MessageId, Progress, RecordKey, Time, Write};
use splitmesh_roster::OfficeId;
use std::collections::HashMap;

/// Dropping it undoes it.
pub struct Commit<'a> {
    pub(super) store: &'a mut Store,
    pub(super) totals: Totals,
    pub(super) now: Time,
    pub(super) written: Vec<Extent>,
    recipients: HashMap<OfficeId, Backlog>,
    freed: Vec<Extent>,
    changed: bool,
}

/// A commit that reported failure and may be in the log all the same, where a start would replay it.
pub(super) struct Doubt {
    cause: String,
    /// Neither erased nor reused, since the commit names them.
    written: Vec<Extent>,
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
    pub fn resolve_doubt(&mut self) -> Option<&str> {
        let doubt = self.doubt.take()?;
        let overwritten = self.begin_as_is().and_then(|mut commit| {
            commit.keep_time();
            commit.finish()
        });
        match overwritten {
            Ok(()) => doubt.written.into_iter().for_each(|extent| self.bodies.release(extent)),
            Err(_) => self.doubt = Some(doubt),
        }
        self.doubt.as_ref().map(|doubt| &*doubt.cause)
    }

    fn begin_as_is(&mut self) -> Result<Commit<'_>> {
        if !self.db.is_autocommit() {
            self.db.execute_batch("ROLLBACK")?;
        }
        self.db.prepare_cached("BEGIN")?.execute([])?;
        let (totals, now) = (self.totals, self.clock.now());
        let (written, freed, recipients) = Default::default();
        Ok(Commit { store: self, totals, now, written, recipients, freed, changed: false })
    }
}

impl Commit<'_> {
    pub fn apply(&mut self, write: &Write) -> Result<()> {
        match write {
            Write::Key { id, keying, exposure } => self.key(*id, keying, exposure),
            Write::Progress { id, progress } => self.progress(*id, *progress),
            Write::Record { key, value } => self.record(key, value.as_deref()),
            Write::Deliver { id, content, redelivered, key, value } => {
                self.deliver(*id, content, *redelivered)?;
                self.record(key, Some(value))
            }
        }
    }

    /// Takes messages out of the inbox, and lists those that were there, with their sizes.
    pub fn collect(&mut self, ids: &[MessageId]) -> Result<Vec<(MessageId, u32)>> {
        let mut collected = Vec::new();
        for &id in ids {
            let Some(row) = rows::in_inbox(&self.store.db, id)? else { continue };
            self.execute("DELETE FROM inbox WHERE position = ?", [row.position])?;
            self.freed.push(row.content.extent());
            self.totals.inbox_messages -= 1;
            self.totals.inbox_bytes -= u64::from(row.bytes());
            collected.push((id, row.bytes()));
        }
        Ok(collected)
    }

    /// Stores the running time even if nothing else has changed.
    pub(super) fn keep_time(&mut self) {
        self.changed = true;
    }

    pub fn finish(mut self) -> Result<()> {
        if !self.changed {
            return Ok(());
        }
        if let Some(doubt) = &self.store.doubt {
            return Err(std::io::Error::other(doubt.cause.clone()).into());
        }
        // Content first, so that no durable row ever names bytes that are not.
        if !self.written.is_empty() {
            self.store.bodies.sync()?;
        }
        self.totals.commits += 1;
        self.totals.space = self.totals.space + space(&self.written) - space(&self.freed);
        self.totals.running_time = self.now;
        self.execute("UPDATE totals SET row = ?", [seal(&self.totals)])?;
        match self.execute("COMMIT", []) {
            Ok(_) => {}
            // The kernel took none of the write, so the log lacks the commit's end.
            Err(error) if error.is_disk_full() => return Err(error),
            Err(error) => {
                let (cause, written) = (error.to_string(), std::mem::take(&mut self.written));
                self.store.doubt = Some(Doubt { cause: cause.clone(), written });
                return Err(Error::InDoubt(cause));
            }
        }

        self.written.clear();
        self.store.witness.note(self.totals.commits);
        self.store.totals = self.totals;
        self.store.recipients.extend(self.recipients.drain());
        self.freed.drain(..).for_each(|extent| self.store.bodies.release(extent));
        Ok(())
    }

    pub(super) fn execute(&mut self, sql: &str, params: impl Params) -> Result<usize> {
        let rows = self.store.db.prepare_cached(sql)?.execute(params)?;
        self.changed |= rows > 0;
        Ok(rows)
    }

    pub(super) fn backlog(&mut self, to: OfficeId) -> &mut Backlog {
        self.recipients.entry(to).or_insert_with(|| self.store.recipients.get(&to).copied().unwrap_or_default())
    }

    pub(super) fn insert_sent(&mut self, sql: &str, row: &SentRow) -> Result<()> {
        let stage = Stage::from(row.progress) as u8;
        self.execute(sql, params![row.order, id_column(row.id), row.id.to.0, stage, seal(row)]).map(drop)
    }

    fn update_outbox(&mut self, row: &SentRow) -> Result<()> {
        let values = params![Stage::from(row.progress) as u8, seal(row), row.order];
        self.execute("UPDATE outbox SET stage = ?, row = ? WHERE ord = ?", values).map(drop)
    }

    /// `None` if the message has settled, after which nothing about it changes.
    fn outbox_row(&self, id: MessageId) -> Result<Option<SentRow>> {
        let db = &self.store.db;
        match rows::in_outbox(db, id)? {
            None if rows::unpacked(db, id)?.is_none() && history::by_id(db, id)?.is_none() => {
                Err(Error::damaged(format!("message {id} is missing")))
            }
            row => Ok(row),
        }
    }

    fn key(&mut self, id: MessageId, keying: &Keying, exposure: &Exposure) -> Result<()> {
        let Some(mut row) = self.outbox_row(id)? else { return Ok(()) };
        let ledger = LedgerRow { id, sharing: keying.sharing, shape: keying.shape, ledger: keying.ledger.clone() };
        // A plain INSERT: a second ledger for one message is an error, never a replacement (R6).
        self.execute("INSERT INTO ledgers VALUES (?, ?)", params![row.order, seal(&ledger)])?;
        let key = self.store.bodies.write_key(id, keying.key.as_bytes())?;
        self.written.push(key);
        row.key = Some(key);
        row.exposure = Some(exposure.clone());
        self.update_outbox(&row)
    }

    fn progress(&mut self, id: MessageId, progress: Progress) -> Result<()> {
        let Some(row) = self.outbox_row(id)? else { return Ok(()) };
        let row = SentRow { progress, changed: self.now, ..row };
        if !progress.is_settled() {
            return self.update_outbox(&row);
        }
        self.execute("DELETE FROM outbox WHERE ord = ?", [row.order])?;
        self.insert_sent("INSERT INTO settled VALUES (?, ?, ?, ?, ?)", &row)?;
        if self.is_complete(row.order / SPAN)? {
            self.store.packing.add_complete(row.order / SPAN);
        }
        self.freed.extend(row.extents());
        let bytes = u64::from(row.bytes());
        self.totals.outbox_messages -= 1;
        self.totals.outbox_bytes -= bytes;
        let backlog = self.backlog(id.to);
        backlog.messages -= 1;
        backlog.bytes -= bytes;
        Ok(())
    }

    fn record(&mut self, key: &RecordKey, value: Option<&[u8]>) -> Result<()> {
        let key: RecordColumn = (key.peer, key.run);
        let column = encode(&key);
        let Some(value) = value else {
            self.totals.records -= self.execute("DELETE FROM records WHERE key = ?", [column])? as u64;
            return Ok(());
        };
        let row = seal(&(key, value));
        if self.execute("UPDATE records SET row = ?2 WHERE key = ?1", [&column, &row])? == 0 {
            self.totals.records += self.execute("INSERT INTO records VALUES (?, ?)", [&column, &row])? as u64;
        }
        Ok(())
    }

    fn deliver(&mut self, id: MessageId, content: &Content, redelivered: bool) -> Result<()> {
        // The copy that is already there keeps its place in the order.
        if rows::in_inbox(&self.store.db, id)?.is_some() {
            return Ok(());
        }
        let content = self.store.bodies.write_content(id, content)?;
        self.written.push(content.extent());
        self.totals.received += 1;
        let row = InboxRow { id, position: self.totals.received, stored_by: self.store.run, redelivered, content };
        self.execute("INSERT INTO inbox VALUES (?, ?, ?)", params![row.position, id_column(id), seal(&row)])?;
        self.totals.inbox_messages += 1;
        self.totals.inbox_bytes += u64::from(row.bytes());
        Ok(())
    }
}

pub(super) fn space(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| extent.space()).sum()
}

impl Drop for Commit<'_> {
    fn drop(&mut self) {
        if !self.store.db.is_autocommit() {
            // If this fails, the next commit tries again.
            let _ = self.store.db.execute_batch("ROLLBACK");
        }
        self.written.drain(..).for_each(|extent| self.store.bodies.release(extent));
    }
}
