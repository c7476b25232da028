//! Loads the conversations that a member takes over, in a time that does not grow with the mail of the others.

use crate::database::{Database, blob};
use crate::tables::rows::{Filed, InboxRow, OutboxRow, Record};
use crate::{Result, Store};
use splitmesh_protocol::store::Stored;
use splitmesh_roster::OfficeId;

impl Store {
    /// What a start would give the office, without a start's checks, and with only the mail of some peers.
    pub fn stored_for(&self, is_wanted: &dyn Fn(OfficeId) -> bool) -> Result<Stored> {
        let (db, mut stored) = (&self.db, Stored { header: self.totals.header, ..Stored::default() });
        db.visit_groups("queue", |row: OutboxRow| {
            is_wanted(row.message.id.to).then(|| stored.add_outgoing(&row.message))
        })?;
        db.visit_groups("conversation", |row: InboxRow| {
            is_wanted(row.message.id.from).then(|| stored.add_incoming(&row.message))
        })?;
        db.visit(|record: Record| record.add_to(&mut stored))?;
        Ok(stored)
    }

    /// For a member's new office. It holds no conversation yet, but checks the whole outbox against the relays' word.
    pub fn stored_for_start(&self) -> Result<Stored> {
        let mut stored = self.stored_for(&|_| false)?;
        self.db.visit_groups("queue", |row: OutboxRow| {
            stored.add_outgoing(&row.message);
            Some(())
        })?;
        Ok(stored)
    }
}

impl Database {
    /// Visits the rows that have a value in an indexed `column`. `None` from `visit` skips the others with that value.
    ///
    /// The column is blinded, so only a row can say whose it is.
    fn visit_groups<T: Filed>(&self, column: &str, mut visit: impl FnMut(T) -> Option<()>) -> Result<()> {
        let sql = format!("SELECT row, {column} FROM {} WHERE {column} >= ? ORDER BY {column}", T::TABLE);
        let (mut statement, mut from) = (self.prepare_cached(&sql)?, Some(i64::MIN));
        while let Some(least) = from.take() {
            let mut rows = statement.query([least])?;
            while let Some(columns) = rows.next()? {
                if visit(self.cipher.unseal(blob(columns, 0)?, T::WHAT)?).is_none() {
                    from = columns.get::<_, i64>(1)?.checked_add(1);
                    break;
                }
            }
        }
        Ok(())
    }
}
