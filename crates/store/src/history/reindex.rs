//! Makes again from the blocks all that finds them and lets them expire, which has no checksums and may have lost a page.

use super::{INDEXES, block, index_rows, rows};
use crate::Result;
use crate::database::{Database, for_each};
use crate::error::unless_damaged;
use crate::keys::hour_of;
use crate::prune::Expiring;
use std::collections::BTreeSet;

pub fn reindex(db: &Database, may_lack_expiries: bool) -> Result<()> {
    let (now, mut is_sound) = (db.totals()?.running_time, true);
    for_each(db, "SELECT span FROM history", [], |columns| {
        unless_damaged(block(db, columns.get(0)?)).map(|block| is_sound &= block.is_some())
    })?;
    // What is in a damaged block reads as damaged only while an index leads there.
    for (runs, index) in INDEXES.into_iter().filter(|_| is_sound) {
        db.execute_batch(&format!("DELETE FROM {runs}; DELETE FROM {index}"))?;
    }
    for_each(db, "SELECT span FROM history", [], |columns| {
        let span = columns.get(0)?;
        let rows = unless_damaged(rows(db, span))?.unwrap_or_default();
        index_rows(&rows).into_iter().try_for_each(|(to, order, seq)| db.index_block(to, order, seq))?;
        db.note_runs(rows.iter())?;
        // One that is damaged would otherwise stay for ever.
        let settled_at = rows.iter().map(|row| row.changed).chain(rows.is_empty().then_some(now));
        for hour in settled_at.filter(|_| may_lack_expiries).map(hour_of).collect::<BTreeSet<_>>() {
            db.change("INSERT OR IGNORE INTO expiries VALUES (?, ?, ?)", (Expiring::Keys as u8, hour, span))?;
        }
        Ok(())
    })
}
