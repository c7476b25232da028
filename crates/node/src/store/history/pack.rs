//! Moving messages from the tables `settled` and `ledgers` into their span's block.

use super::{Block, SPAN, Settled, orders};
use crate::store::error::unless_damaged;
use crate::store::rows::{self, SentRow, Stage, seal};
use crate::store::{Commit, Result};
use rusqlite::params;
use splitmesh_protocol::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Well short of the life of an idempotency key, since only a packed message's key expires.
const LONGEST_UNPACKED: Duration = Duration::from_secs(12 * 3600);

impl Commit<'_> {
    /// Whether all of a span's messages have been accepted and have settled.
    pub(in crate::store) fn is_complete(&self, span: u64) -> Result<bool> {
        let (first, last) = orders(span).into_inner();
        let sql = "SELECT 1 FROM outbox WHERE ord BETWEEN ? AND ?";
        Ok(self.totals.accepted >= last && !self.store.db.prepare_cached(sql)?.exists([first, last])?)
    }

    fn unsettled(&self, span: u64) -> Result<u64> {
        let (first, last) = orders(span).into_inner();
        let mut count = self.store.db.prepare_cached("SELECT count(*) FROM outbox WHERE ord BETWEEN ? AND ?")?;
        Ok(count.query_row([first, last], |row| row.get::<_, u64>(0))? + last.saturating_sub(self.totals.accepted))
    }

    /// Packing rewrites the whole block, so it waits until half of what is left has settled. Says if it packed.
    pub(in crate::store) fn pack_if_due(&mut self, span: u64, now: Time) -> Result<bool> {
        let rows = self.unpacked(span)?;
        let has_waited = rows.iter().any(|row| row.changed + LONGEST_UNPACKED < now);
        if rows.is_empty() || !(has_waited || rows.len() as u64 >= self.unsettled(span)?) {
            return Ok(false);
        }
        // A damaged block stays for someone to see, and later messages of its span stay beside it.
        let Some(mut messages) = unless_damaged(super::messages(&self.store.db, span))? else { return Ok(false) };
        let indexed = index(&messages);
        let mut added = Vec::new();
        for row in rows {
            let ledger = unless_damaged(rows::ledger(&self.store.db, &row))?.flatten();
            self.execute("DELETE FROM settled WHERE ord = ?", [row.order])?;
            self.execute("DELETE FROM ledgers WHERE ord = ?", [row.order])?;
            added.push(Settled::new(row, ledger));
        }
        self.schedule_expiry(span, added.iter().map(|message| message.row.changed))?;
        messages.append(&mut added);
        messages.sort_by_key(|message| message.row.order);
        self.note_runs(&messages)?;
        self.replace_block(span, &indexed, &messages)?;
        Ok(true)
    }

    /// Takes out those that settled by `cutoff`, and says how many they were.
    pub(in crate::store) fn forget(&mut self, span: u64, cutoff: Time) -> Result<u64> {
        let Some(rows) = unless_damaged(super::rows(&self.store.db, span))? else {
            let sql = "DELETE FROM keys WHERE ord BETWEEN ?1 AND ?2
                       AND ord NOT IN (SELECT ord FROM sent WHERE ord BETWEEN ?1 AND ?2)";
            self.execute(sql, <[u64; 2]>::from(orders(span).into_inner()))?;
            return self.replace_block(span, &Index::new(), &[]).map(|()| 0);
        };
        let mut kept = Vec::new();
        if rows.iter().any(|row| row.changed > cutoff) {
            kept = super::messages(&self.store.db, span)?;
            kept.retain(|message| message.row.changed > cutoff);
        }
        self.replace_block(span, &index_rows(&rows), &kept)?;
        let sql = "DELETE FROM runs WHERE last < coalesce((SELECT min(span) FROM history) * ?, last + 1)";
        self.execute(sql, [SPAN])?;
        Ok((rows.len() - kept.len()) as u64)
    }

    /// A damaged row stays for someone to see, and holds up no others.
    fn unpacked(&self, span: u64) -> Result<Vec<SentRow>> {
        let mut statement = self.store.db.prepare_cached("SELECT row, ord FROM settled WHERE ord BETWEEN ? AND ?")?;
        let (mut found, mut sound) = (statement.query(orders(span).into_inner())?, Vec::new());
        while let Some(columns) = found.next()? {
            let order: u64 = columns.get(1)?;
            let row = rows::unseal::<SentRow>(columns.get_ref(0)?.as_blob().unwrap_or_default(), "a sent message");
            sound.extend(row.ok().filter(|row| row.order == order));
        }
        Ok(sound)
    }

    fn note_runs(&mut self, messages: &[Settled]) -> Result<()> {
        let sql = "INSERT INTO runs VALUES (?1, ?2, ?3)
                   ON CONFLICT DO UPDATE SET first = min(first, ?2), last = max(last, ?3)";
        for run in messages.chunk_by(|a, b| a.row.id.run == b.row.id.run) {
            let (first, last) = (&run[0].row, &run[run.len() - 1].row);
            self.execute(sql, params![first.id.run.0 as i64, first.order, last.order])?;
        }
        Ok(())
    }

    fn replace_block(&mut self, span: u64, indexed: &Index, messages: &[Settled]) -> Result<()> {
        let wanted = index(messages);
        for &(recipient, order, _) in indexed.difference(&wanted) {
            self.execute("DELETE FROM history_index WHERE recipient = ? AND ord = ?", (recipient, order))?;
        }
        for &entry in wanted.difference(indexed) {
            self.execute("INSERT OR REPLACE INTO history_index VALUES (?, ?, ?)", entry)?;
        }
        self.execute("DELETE FROM history WHERE span = ?", [span])?;
        if !messages.is_empty() {
            let uncollected = messages.iter().any(|message| Stage::from(message.row.progress) != Stage::Collected);
            let block = seal(&Block::pack(span, messages));
            self.execute("INSERT INTO history VALUES (?, ?, ?)", params![span, uncollected, block])?;
        }
        Ok(())
    }
}

/// A block's rows in `history_index`: recipient, order and number.
type Index = BTreeSet<(u32, u64, u64)>;

fn index(messages: &[Settled]) -> Index {
    index_rows(messages.iter().map(|message| &message.row))
}

fn index_rows<'a>(rows: impl IntoIterator<Item = &'a SentRow>) -> Index {
    let mut firsts = BTreeMap::new();
    for SentRow { id, order, .. } in rows {
        firsts.entry((id.to, id.run)).or_insert((id.to.0, *order, id.seq));
    }
    firsts.into_values().collect()
}
