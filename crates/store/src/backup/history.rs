//! Sends the history ahead of the snapshot, a batch in each transaction, with the rows that have changed since the last.
//!
//! One transaction over all of it could last an hour. The database's log would grow for so long, nothing could be
//! erased, and a member that took the snapshot would start an hour behind. See journal/history-ahead.md.

use super::probing::next_readable;
use super::salvage::Salvage;
use super::stream::{Column, Entry, EntryWriter};
use super::tombstones::Tombstones;
use crate::database::{self, Database, blob, misfiled};
use crate::history::{RowKey, SPAN, Table, Watcher};
use crate::upkeep::prune::Expiring;
use crate::{Result, upgrade};
use rusqlite::{Row, params_from_iter};
use splitmesh_protocol::Ranges;
use std::io::Write;

const BATCH_BYTES: usize = if cfg!(test) { 8 << 10 } else { 1 << 20 };
const READ_TRIES: u32 = 3;

pub struct HistoryCopy<'a, W> {
    pub db: &'a Database,
    /// Spans.
    pub left_out: Ranges,
    pub watcher: Watcher,
    pub stream: &'a mut EntryWriter<W>,
    pub salvage: &'a mut Salvage,
}

/// How far the copy of one table has come.
struct Progress {
    reached: RowKey,
    /// Whether rows are missing just beyond that.
    has_gap: bool,
    /// Whether every row of the table has had a tombstone, which the row itself then replaces.
    has_tombstones: bool,
}

impl<W: Write> HistoryCopy<'_, W> {
    /// Afterwards the stream lacks only what the watcher has yet to give.
    pub fn send_ahead(&mut self) -> Result<()> {
        for table in Table::ALL {
            let first = if table.is_derived() { i64::MIN } else { -1 };
            let mut progress =
                Progress { reached: RowKey::new(table, &[first; 3]), has_gap: false, has_tombstones: false };
            // Without checksums, a row can be missing and leave no error.
            if !table.is_derived() && !self.salvage.trusts_pages {
                let all = 0..self.end_of(table)?;
                let added = self.tombstones(table).add_known(all);
                progress.has_tombstones = self.salvage.unless_bad(added)?.is_some();
            }
            self.send_table(&mut progress)?;
        }
        Ok(())
    }

    fn send_table(&mut self, progress: &mut Progress) -> Result<()> {
        let (table, mut beyond) = (progress.reached.table, progress.reached);
        while !self.send_rows(beyond, progress)? {
            if table.is_derived() {
                // No block gives back the mark of what has been forgotten.
                if table == Table::Expiries {
                    self.send_rows(RowKey::new(table, &[Expiring::Gone as i64, i64::MIN, i64::MIN]), progress)?;
                }
                return self.salvage.pass_over(table.name());
            }
            progress.has_gap = true;
            let bad = progress.reached.max(beyond).columns()[0] + 1;
            let Some(next) = next_readable(self.db, table.name(), bad..self.end_of(table)?, self.salvage)? else {
                break;
            };
            beyond = RowKey::new(table, &[next - 1]);
        }
        self.close_gap(progress, self.end_of(table)?)
    }

    /// Says whether it has come to the end, and not to a bad page.
    fn send_rows(&mut self, beyond: RowKey, progress: &mut Progress) -> Result<bool> {
        let mut failures = 0;
        loop {
            self.begin_and_catch_up()?;
            let before = progress.reached;
            let has_more = self.add_batch(beyond.max(before), progress);
            if !self.db.is_autocommit() {
                self.db.execute_batch("ROLLBACK")?;
            }
            failures = if progress.reached == before { failures + 1 } else { 0 };
            match has_more {
                Ok(false) => return Ok(true),
                // A damaged tree can be read in a circle, with no error.
                _ if failures >= READ_TRIES => return self.salvage.unless_bad(has_more).map(|_| false),
                _ if self.stream.unsent_bytes() >= BATCH_BYTES => self.stream.send()?,
                _ => {}
            }
        }
    }

    /// Opens a transaction, and brings the rows that have been sent up to it.
    pub fn begin_and_catch_up(&mut self) -> Result<()> {
        // SQLite fixes what a transaction sees at its first read.
        let begin = || Ok(self.db.execute_batch("BEGIN")?).and_then(|()| database::format(self.db).map(drop));
        let mut changed = self.watcher.take(begin)?;
        changed.retain(|key| self.last_left_out(*key).is_none());
        changed.sort_unstable();
        changed.dedup();
        for keys in changed.chunk_by(|one, next| one.table == next.table) {
            let mut select = self.db.prepare_cached(&format!("SELECT * {}", keys[0].table.where_key("=")))?;
            let table = place(keys[0].table);
            for key in keys {
                match select.query(params_from_iter(key.columns()))?.next()? {
                    Some(row) => self.stream.add_row(table, row)?,
                    None => self.stream.add(&Entry::Deleted { table, key: key.columns().to_vec() }),
                }
            }
        }
        Ok(())
    }

    /// Says whether the table may have more.
    fn add_batch(&mut self, beyond: RowKey, progress: &mut Progress) -> Result<bool> {
        let (db, table, end) = (self.db, beyond.table, self.stream.unsent_bytes() + BATCH_BYTES);
        // To look just beyond a number, SQLite would read the page that has it, which may be the bad one.
        let (operator, from) = match beyond.columns() {
            [number] => (">=", RowKey::new(table, &[number + 1])),
            _ => (">", beyond),
        };
        let order = table.primary_key().join(", ");
        let mut select = db.prepare_cached(&format!("SELECT * {} ORDER BY {order}", table.where_key(operator)))?;
        let mut rows = select.query(params_from_iter(from.columns()))?;
        while let Some(row) = rows.next()? {
            // `get` would name the column in its error, and panics if damage has left that name no text.
            let number = |at| row.get_ref(at).map_or(0, |value| value.as_i64().unwrap_or(0));
            let key = RowKey::new(table, &[0, 1, 2].map(number)[..table.primary_key().len()]);
            if let Some(last) = self.last_left_out(key) {
                self.close_gap(progress, key.columns()[0])?;
                progress.reached = progress.reached.max(last);
                return Ok(true);
            }
            if table.is_derived() {
                self.add_derived_row(row, progress)?;
            } else {
                self.add_sealed_row(row, progress)?;
            }
            if self.stream.unsent_bytes() >= end {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If the row is left out, the last key of those in a row that are.
    fn last_left_out(&self, key: RowKey) -> Option<RowKey> {
        let last_from = |span: i64| {
            let spans = self.left_out.within(span as u64..u64::MAX).next()?;
            (spans.start == span as u64).then(|| spans.end as i64 - 1)
        };
        let columns = match (key.table, key.columns()) {
            (Table::Blocks, &[span]) => [last_from(span)?, 0, 0],
            (Table::Index, &[recipient, order]) => {
                [recipient, (last_from(order / SPAN as i64)? + 1) * SPAN as i64 - 1, 0]
            }
            (Table::Expiries, &[what, hour, span]) if what != Expiring::Gone as i64 => [what, hour, last_from(span)?],
            _ => return None,
        };
        Some(RowKey::new(key.table, &columns))
    }

    fn add_derived_row(&mut self, row: &Row, progress: &mut Progress) -> Result<()> {
        let table = progress.reached.table;
        let columns = (0..row.as_ref().column_count()).map(|at| row.get(at)).collect::<rusqlite::Result<Vec<_>>>()?;
        let key = RowKey::new(table, &columns[..table.primary_key().len()]);
        if key <= progress.reached {
            return Err(misfiled("a row of the history"));
        }
        progress.reached = key;
        self.stream.add_row(place(table), row)
    }

    /// A key and a block each begin with their own number, which counts rather than the one that they are filed under.
    fn add_sealed_row(&mut self, row: &Row, progress: &mut Progress) -> Result<()> {
        let (table, sealed) = (progress.reached.table, blob(row, 2)?);
        let number = match self.db.cipher.unseal::<u64>(sealed, "") {
            Ok(own) => own as i64,
            Err(_) if self.salvage.trusts_pages || sealed.is_empty() => {
                self.salvage.check_row(self.db, table.name(), row)?;
                row.get(0)?
            }
            Err(_) => {
                progress.has_gap = true;
                return Ok(());
            }
        };
        self.close_gap(progress, number)?;
        let second = row.get_ref(1)?.as_i64().map_or(Column::Null, Column::Integer);
        let columns = vec![Column::Integer(number), second, Column::Blob(sealed)];
        self.stream.add(&Entry::Row { table: place(table), columns });
        progress.reached = progress.reached.max(RowKey::new(table, &[number]));
        Ok(())
    }

    /// Leaves tombstones for what may be missing below `end`, as few as the other trees allow.
    fn close_gap(&mut self, progress: &mut Progress, end: i64) -> Result<()> {
        let table = progress.reached.table;
        // Spans count from zero, and messages from one.
        let gap = (progress.reached.columns()[0] + 1).max((table == Table::Keys).into())..end;
        if !progress.has_gap {
            return Ok(());
        }
        self.salvage.pass_over(table.name())?;
        let mut added = if progress.has_tombstones { Ok(()) } else { self.tombstones(table).add_known(gap.clone()) };
        if table == Table::Keys && added.is_err() {
            self.salvage.unless_bad(added)?;
            added = self.tombstones(table).add_recent_keys(gap.clone());
        }
        if self.salvage.unless_bad(added)?.is_none() {
            self.tombstones(table).add_all(gap)?;
        }
        progress.has_gap = false;
        Ok(())
    }

    /// Past the number of any key or block.
    fn end_of(&self, table: Table) -> Result<i64> {
        let accepted = upgrade::accepted(self.db)?;
        Ok(1 + if table == Table::Blocks { accepted / SPAN } else { accepted } as i64)
    }

    fn tombstones(&mut self, table: Table) -> Tombstones<'_, W> {
        Tombstones { db: self.db, stream: self.stream, table }
    }
}

/// The same in every format since the third.
pub fn place(table: Table) -> usize {
    database::SCHEMA.tables.iter().position(|name| *name == table.name()).expect("the schema has the history")
}
