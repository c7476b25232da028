//! Rows with nothing in them, in place of keys and blocks that are lost. With one, a repeat is refused and not sent twice,
//! and an audit fails and does not pass without its ledgers.

use super::history::place;
use super::stream::{Column, Entry, EntryWriter};
use crate::Result;
use crate::database::{Database, for_each};
use crate::history::{Table, orders};
use crate::upkeep::prune::Expiring;
use std::io::Write;
use std::ops::Range;

/// Rows of so many bytes are sent at once.
const BATCH_BYTES: usize = 1 << 20;

pub struct Tombstones<'a, W> {
    pub db: &'a Database,
    pub stream: &'a mut EntryWriter<W>,
    pub table: Table,
}

impl<W: Write> Tombstones<'_, W> {
    /// For those rows `among` these numbers that another tree knows of.
    pub fn add_known(&mut self, among: Range<i64>) -> Result<()> {
        let sql = match self.table {
            Table::Keys => "SELECT ord, prefix FROM keys INDEXED BY keys_by_prefix WHERE ord >= ? AND ord < ?".into(),
            _ => {
                format!("SELECT span, 1 FROM expiries WHERE span >= ? AND span < ? AND what < {}", Expiring::Gone as u8)
            }
        };
        for_each(self.db, &sql, [among.start, among.end], |row| self.add(row.get(0)?, row.get(1)?))
    }

    /// For each message `among` these whose key would still count. Such a tombstone stands for any key.
    pub fn add_recent_keys(&mut self, among: Range<i64>) -> Result<()> {
        let sql = "SELECT ord FROM sent WHERE ord >= ? AND ord < ?";
        for_each(self.db, sql, [among.start, among.end], |row| self.add(row.get(0)?, None))?;
        for_each(self.db, "SELECT span FROM expiries WHERE what = ?", [Expiring::Keys as u8], |row| {
            let orders = orders(row.get::<_, u32>(0)?.into()).map(|order| order as i64);
            orders.filter(|order| among.contains(order)).try_for_each(|order| self.add(order, None))
        })
    }

    pub fn add_all(&mut self, mut among: Range<i64>) -> Result<()> {
        among.try_for_each(|number| self.add(number, (self.table == Table::Blocks).then_some(1)))
    }

    /// `second` is a key's prefix, or whether a block has uncollected mail.
    fn add(&mut self, number: i64, second: Option<i64>) -> Result<()> {
        let columns = vec![Column::Integer(number), second.map_or(Column::Null, Column::Integer), Column::Blob(&[])];
        self.stream.add(&Entry::Row { table: place(self.table), columns });
        if self.stream.unsent_bytes() >= BATCH_BYTES {
            self.stream.send()?;
        }
        Ok(())
    }
}
