//! Moving messages from the tables `sent` and `ledgers` into their span's block.

use super::{Block, SPAN, Settled, Table, orders};
use crate::cipher::Cipher;
use crate::database::{Database, blob, for_each};
use crate::error::unless_damaged;
use crate::reader::filter::Mark;
use crate::tables::rows::{Filed, LastLedger, OutboxRow, SentRow, Stage, StoredKeying};
use crate::{Commit, Result};
use rusqlite::params;
use splitmesh_protocol::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Well short of the life of an idempotency key, since only a packed message's key expires.
const LONGEST_UNPACKED: Duration = Duration::from_secs(12 * 3600);

impl Commit<'_> {
    /// Whether all of a span's messages have been accepted and have settled.
    pub(crate) fn is_complete(&self, span: u64) -> Result<bool> {
        let (first, last) = orders(span).into_inner();
        let sql = "SELECT 1 FROM sent WHERE ord BETWEEN ? AND ? AND +queue IS NOT NULL";
        Ok(self.totals.header.accepted >= last && !self.store.db.prepare_cached(sql)?.exists([first, last])?)
    }

    fn unsettled(&self, span: u64) -> Result<u64> {
        let (first, last) = orders(span).into_inner();
        let mut count = self
            .store
            .db
            .prepare_cached("SELECT count(*) FROM sent WHERE ord BETWEEN ? AND ? AND +queue IS NOT NULL")?;
        Ok(count.query_row([first, last], |row| row.get::<_, u64>(0))?
            + last.saturating_sub(self.totals.header.accepted))
    }

    /// Packing rewrites the whole block, so it waits until half of what is left has settled. Says if it packed.
    pub(crate) fn pack_if_due(&mut self, span: u64, now: Time) -> Result<bool> {
        let rows = self.unpacked(span)?;
        let has_waited = rows.iter().any(|row| row.changed + LONGEST_UNPACKED < now);
        if rows.is_empty() || !(has_waited || rows.len() as u64 >= self.unsettled(span)?) {
            return Ok(false);
        }
        // A damaged block stays for someone to see, and later messages of its span stay beside it.
        let Some(mut messages) = unless_damaged(super::messages(&self.store.db, span))? else { return Ok(false) };
        let indexed = index(&self.store.db.cipher, &messages);
        let (mut added, mut ledger_users, mut last_ledger) = (Vec::new(), BTreeMap::new(), LastLedger::default());
        for row in rows {
            for sharing in row.keying.iter().flat_map(StoredKeying::sharings) {
                *ledger_users.entry(sharing.ledger).or_insert(0) += 1;
            }
            // With one of them damaged it keeps none, or an audit would pass without that one.
            let stored = unless_damaged(last_ledger.all_of(&self.store.db, &row))?.unwrap_or_default();
            self.execute("DELETE FROM sent WHERE ord = ?", [row.message.order])?;
            added.push(Settled::new(row.into(), stored));
        }
        for gone in ledger_users {
            if self.execute("DELETE FROM ledgers WHERE number = ? AND users <= ?", gone)? == 0 {
                self.execute("UPDATE ledgers SET users = users - ?2 WHERE number = ?1", gone)?;
            }
        }
        self.restaged.entry(span).or_default();
        self.totals.packed += added.len() as u64;
        self.schedule_expiry(span, added.iter().map(|message| message.row.changed))?;
        messages.append(&mut added);
        messages.sort_by_key(|message| message.row.order);
        self.store.db.note_runs(messages.iter().map(|message| &message.row))?;
        self.replace_block(span, &indexed, &messages)?;
        Ok(true)
    }

    /// Takes out those that settled by `cutoff`, and says how many they were.
    pub(crate) fn forget(&mut self, span: u64, cutoff: Time) -> Result<u64> {
        let tombstones = "DELETE FROM sent WHERE ord BETWEEN ? AND ? AND length(row) = 0 RETURNING ord";
        for order in self.store.db.numbers::<i64, Vec<_>>(tombstones, orders(span).into_inner())? {
            self.delete_history_row(Table::Keys, &[order])?;
        }
        let Some(rows) = unless_damaged(super::rows(&self.store.db, span))? else {
            return self.replace_block(span, &Index::new(), &[]).map(|()| 0);
        };
        // The key of a batch can outlast its first message's time.
        let keyed: Vec<u64> =
            self.store.db.numbers("SELECT ord FROM keys WHERE ord BETWEEN ? AND ?", orders(span).into_inner())?;
        let (stays, mut kept) = (|row: &crate::SentRow| row.changed > cutoff || keyed.contains(&row.order), Vec::new());
        if rows.iter().any(stays) {
            kept = super::messages(&self.store.db, span)?;
            kept.retain(|message| stays(&message.row));
        }
        let indexed = index_rows(&self.store.db.cipher, &rows);
        self.replace_block(span, &indexed, &kept)?;
        self.execute("DELETE FROM runs WHERE last < coalesce((SELECT min(span) FROM history) * ?, last + 1)", [SPAN])?;
        Ok((rows.len() - kept.len()) as u64)
    }

    /// A damaged row stays for someone to see, and holds up no others.
    fn unpacked(&self, span: u64) -> Result<Vec<OutboxRow>> {
        let (db, mut sound) = (&self.store.db, Vec::new());
        let sql = "SELECT row, ord FROM sent WHERE ord BETWEEN ? AND ? AND queue IS NULL";
        for_each(db, sql, orders(span).into_inner(), |columns| {
            let (order, row) = (columns.get::<_, u64>(1)?, db.cipher.unseal(blob(columns, 0)?, OutboxRow::WHAT));
            sound.extend(
                row.ok().filter(|OutboxRow { message, .. }| message.order == order && message.progress.is_settled()),
            );
            Ok(())
        })?;
        Ok(sound)
    }

    fn replace_block(&mut self, span: u64, indexed: &Index, messages: &[Settled]) -> Result<()> {
        let wanted = index(&self.store.db.cipher, messages);
        indexed.difference(&wanted).try_for_each(|row| self.delete_history_row(Table::Index, &row[..2]))?;
        for row in wanted.difference(indexed) {
            self.note_history_row(Table::Index, &row[..2]);
            self.store.db.add_to_index(*row)?;
        }
        self.delete_history_row(Table::Blocks, &[span as i64])?;
        if !messages.is_empty() {
            self.note_history_row(Table::Blocks, &[span as i64]);
            self.store.db.put_block(span, messages)?;
        }
        Ok(())
    }
}

/// A block's rows in `history_index`.
type Index = BTreeSet<[i64; 3]>;

impl Database {
    /// `rows` are in their order.
    pub(super) fn note_runs<'a>(&self, rows: impl Iterator<Item = &'a SentRow>) -> Result<()> {
        let sql = "INSERT INTO runs VALUES (?1, ?2, ?3)
                   ON CONFLICT DO UPDATE SET first = min(first, ?2), last = max(last, ?3)";
        for run in Vec::from_iter(rows).chunk_by(|a, b| a.id.incarnation == b.id.incarnation) {
            let (first, last) = (run[0], run[run.len() - 1]);
            self.change(sql, params![first.id.incarnation.0 as i64, first.order, last.order])?;
        }
        Ok(())
    }

    pub fn put_block(&self, span: u64, messages: &[Settled]) -> Result<()> {
        let uncollected = has_uncollected(messages.iter().map(|message| &message.row));
        let block = self.cipher.seal(&Block::pack(span, messages));
        self.change("REPLACE INTO history VALUES (?, ?, ?)", params![span, uncollected, block]).map(drop)
    }

    pub fn add_to_index(&self, row: [i64; 3]) -> Result<()> {
        self.change("REPLACE INTO history_index VALUES (?, ?, ?)", row).map(drop)
    }

    pub fn index_block(&self, rows: &[SentRow]) -> Result<()> {
        index_rows(&self.cipher, rows).into_iter().try_for_each(|row| self.add_to_index(row))
    }
}

pub(super) fn has_uncollected<'a>(rows: impl IntoIterator<Item = &'a SentRow>) -> bool {
    rows.into_iter().any(|row| Stage::from(row.progress) != Stage::Collected)
}

fn index(cipher: &Cipher, messages: &[Settled]) -> Index {
    index_rows(cipher, messages.iter().map(|message| &message.row))
}

/// A recipient has the order and number of its first message of each incarnation. Any other mark has the span's last order.
pub fn index_rows<'a>(cipher: &Cipher, rows: impl IntoIterator<Item = &'a SentRow>) -> Index {
    let mut places = BTreeMap::new();
    for row @ SentRow { id, order, .. } in rows {
        for mark in Mark::all_of(row) {
            match mark {
                Mark::To(_) => places.entry((mark, Some(id.incarnation))).or_insert((*order, id.seq)),
                _ => places.entry((mark, None)).or_insert((*orders(order / SPAN).end(), 0)),
            };
        }
    }
    places.into_iter().map(|((mark, _), (order, seq))| [mark.column(cipher), order as i64, seq as i64]).collect()
}
