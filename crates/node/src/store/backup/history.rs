//! Sends the history ahead of the snapshot, a page in each transaction, with the rows that have changed since the last.
//!
//! One transaction over all of it could last an hour. The database's log would grow for so long, nothing could be
//! erased, and a member that took the snapshot would start an hour behind. See journal/history-ahead.md.

use super::stream::{Entry, EntryWriter};
use crate::store::Result;
use crate::store::database::{self, Database, misfiled};
use crate::store::history::{RowKey, Table, Watcher};
use rusqlite::params_from_iter;
use std::io::Write;

const PAGE_BYTES: usize = if cfg!(test) { 8 << 10 } else { 1 << 20 };

/// Afterwards the stream lacks only what `watcher` has yet to give.
pub fn send_ahead(db: &Database, watcher: &Watcher, stream: &mut EntryWriter<impl Write>) -> Result<()> {
    for table in Table::ALL {
        let mut after = Some(RowKey::new(table, &[i64::MIN; 3]));
        while let Some(last_sent) = after {
            begin_and_catch_up(db, watcher, stream)?;
            after = add_page(db, last_sent, stream)?;
            db.execute_batch("COMMIT")?;
            if stream.unsent_bytes() >= PAGE_BYTES {
                stream.send()?;
            }
        }
    }
    Ok(())
}

/// Opens a transaction, and brings the rows that have been sent up to it.
pub fn begin_and_catch_up(db: &Database, watcher: &Watcher, stream: &mut EntryWriter<impl Write>) -> Result<()> {
    // SQLite fixes what a transaction sees at its first read.
    let mut changed = watcher.take(|| Ok(db.execute_batch("BEGIN")?).and_then(|()| database::format(db).map(drop)))?;
    changed.sort_unstable();
    changed.dedup();
    for keys in changed.chunk_by(|one, next| one.table == next.table) {
        let mut select = db.prepare_cached(&format!("SELECT * {}", keys[0].table.where_key("=")))?;
        let table = place(keys[0].table);
        for key in keys {
            match select.query(params_from_iter(key.columns()))?.next()? {
                Some(row) => stream.add_row(table, row)?,
                None => stream.add(&Entry::Deleted { table, key: key.columns().to_vec() }),
            }
        }
    }
    Ok(())
}

/// Gives the last row that it added, unless the table has no more.
fn add_page(db: &Database, after: RowKey, stream: &mut EntryWriter<impl Write>) -> Result<Option<RowKey>> {
    let (key, table, end) = (after.table.primary_key(), place(after.table), stream.unsent_bytes() + PAGE_BYTES);
    let mut select =
        db.prepare_cached(&format!("SELECT * {} ORDER BY {}", after.table.where_key(">"), key.join(", ")))?;
    let mut rows = select.query(params_from_iter(after.columns()))?;
    while let Some(row) = rows.next()? {
        stream.add_row(table, row)?;
        if stream.unsent_bytes() >= end {
            let last = (0..key.len()).map(|at| row.get(at)).collect::<rusqlite::Result<Vec<_>>>()?;
            let last = RowKey::new(after.table, &last);
            // A damaged table could otherwise be read in a circle.
            return if last.columns() > after.columns() {
                Ok(Some(last))
            } else {
                Err(misfiled("a row of the history"))
            };
        }
    }
    Ok(None)
}

fn place(table: Table) -> usize {
    database::SCHEMA.tables.iter().position(|name| *name == table.name()).expect("the schema has the history")
}
