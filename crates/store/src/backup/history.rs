//! Sends the history ahead of the snapshot, a page in each transaction, with the rows that have changed since the last.
//!
//! One transaction over all of it could last an hour. The database's log would grow for so long, nothing could be
//! erased, and a member that took the snapshot would start an hour behind. See journal/history-ahead.md.

use super::salvage::{Salvage, is_whole};
use super::stream::{Column, Entry, EntryWriter};
use crate::Result;
use crate::database::{self, Database, for_each, misfiled};
use crate::history::{RowKey, SPAN, Table, Watcher};
use crate::prune::Expiring;
use rusqlite::params_from_iter;
use std::io::Write;

const PAGE_BYTES: usize = if cfg!(test) { 8 << 10 } else { 1 << 20 };
const READ_TRIES: u32 = 3;

/// Afterwards the stream lacks only what `watcher` has yet to give.
pub fn send_ahead(
    db: &Database,
    watcher: &Watcher,
    stream: &mut EntryWriter<impl Write>,
    salvage: &mut Salvage,
) -> Result<()> {
    for table in Table::ALL {
        let (mut first, mut last) = (RowKey::new(table, &[i64::MIN; 3]), RowKey::new(table, &[i64::MAX; 3]));
        let Err(error) = send_rows(db, watcher, stream, Way::Up, &mut first, salvage) else { continue };
        salvage.pass_over(table.name(), error)?;
        // What lies beyond a bad page is reached from the other end.
        is_whole(send_rows(db, watcher, stream, Way::Down, &mut last, salvage))?;
        let between = [first.columns()[0], last.columns()[0]];
        match table {
            Table::Keys if !add_lost_keys(db, between, stream)? => salvage.forget_keys()?,
            Table::Blocks => add_lost_blocks(db, between, stream)?,
            // A restore makes the others again.
            Table::Keys | Table::Index | Table::Expiries => {}
        }
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Up,
    Down,
}

/// Sends the rows beyond `reached`, and moves that along.
fn send_rows(
    db: &Database,
    watcher: &Watcher,
    stream: &mut EntryWriter<impl Write>,
    way: Way,
    reached: &mut RowKey,
    salvage: &mut Salvage,
) -> Result<()> {
    let mut failures = 0;
    loop {
        begin_and_catch_up(db, watcher, stream)?;
        let (before, has_more) = (*reached, add_page(db, way, reached, stream, salvage));
        if !db.is_autocommit() {
            db.execute_batch("ROLLBACK")?;
        }
        failures = if *reached == before { failures + 1 } else { 0 };
        match has_more {
            Ok(false) => return Ok(()),
            Err(error) if failures >= READ_TRIES => return Err(error),
            _ if stream.unsent_bytes() >= PAGE_BYTES => stream.send()?,
            _ => {}
        }
    }
}

/// Says whether an index still knows them all. With no row they read as damaged, so that a repeat is refused and not sent
/// twice.
fn add_lost_keys(db: &Database, between: [i64; 2], stream: &mut EntryWriter<impl Write>) -> Result<bool> {
    for index in ["keys_by_prefix", "keys_by_prefix_again"] {
        let sql = format!("SELECT ord, prefix, x'' FROM keys INDEXED BY {index} WHERE ord > ? AND ord < ?");
        if is_whole(for_each(db, &sql, between, |row| stream.add_row(place(Table::Keys), row)))? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// With no row they read as damaged, so that an audit fails and does not pass without them.
fn add_lost_blocks(db: &Database, between: [i64; 2], stream: &mut EntryWriter<impl Write>) -> Result<()> {
    let mut add = |span| {
        let columns = vec![Column::Integer(span), Column::Integer(1), Column::Blob(&[])];
        stream.add(&Entry::Row { table: place(Table::Blocks), columns });
    };
    // Each block has an expiry. Without those, any span may have had one.
    let sql = "SELECT DISTINCT span FROM expiries WHERE span > ? AND span < ? AND what <= ?";
    if !is_whole(for_each(db, sql, (between[0], between[1], Expiring::Messages as u8), |row| {
        Ok(row.get(0).map(&mut add)?)
    }))? {
        let spans = (db.totals()?.header.accepted / SPAN + 1) as i64;
        (between[0].max(-1) + 1..between[1].min(spans)).for_each(add);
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

/// Says whether the table may have more.
fn add_page(
    db: &Database,
    way: Way,
    reached: &mut RowKey,
    stream: &mut EntryWriter<impl Write>,
    salvage: &mut Salvage,
) -> Result<bool> {
    let (table, end) = (reached.table, stream.unsent_bytes() + PAGE_BYTES);
    let (key, (beyond, direction)) = (table.primary_key(), if way == Way::Up { (">", "ASC") } else { ("<", "DESC") });
    let order = Vec::from_iter(key.iter().map(|column| format!("{column} {direction}"))).join(", ");
    let mut select = db.prepare_cached(&format!("SELECT * {} ORDER BY {order}", table.where_key(beyond)))?;
    let mut rows = select.query(params_from_iter(reached.columns()))?;
    while let Some(row) = rows.next()? {
        let next = RowKey::new(table, &(0..key.len()).map(|at| row.get(at)).collect::<rusqlite::Result<Vec<_>>>()?);
        // A damaged table could otherwise be read in a circle.
        if next == *reached || (next > *reached) != (way == Way::Up) {
            return Err(misfiled("a row of the history"));
        }
        salvage.check_row(db, table.name(), row)?;
        stream.add_row(place(table), row)?;
        *reached = next;
        if stream.unsent_bytes() >= end {
            return Ok(true);
        }
    }
    Ok(false)
}

fn place(table: Table) -> usize {
    database::SCHEMA.tables.iter().position(|name| *name == table.name()).expect("the schema has the history")
}
