//! Makes again from the blocks and the keys all that finds them and lets them expire. A copy may lack some of that, and
//! one that was read without checksums may have it wrong.

use super::pack::has_uncollected;
use super::{SPAN, WHAT, rows};
use crate::Result;
use crate::database::{Database, blob, for_each};
use crate::error::unless_damaged;
use crate::tables::keys::{self, hour_of};
use crate::tables::rows::as_column;
use crate::upkeep::prune::{Expiring, forgotten_until};
use std::collections::BTreeSet;

pub fn reindex(db: &Database) -> Result<()> {
    let totals = db.totals()?;
    let (now, mut known) =
        (totals.running_time, db.query_row("SELECT count(*) FROM sent", [], |row| row.get::<_, u64>(0))?);
    refile_blocks(db)?;
    let spans: Vec<u64> = db.numbers("SELECT span FROM history", [])?;
    // What was in a lost block reads as lost only while the index leads there.
    let lost = "SELECT span FROM history WHERE length(row) = 0";
    db.execute(&format!("DELETE FROM history_index WHERE ord / {SPAN} NOT IN ({lost})"), [])?;
    let is_whole = db.lacking()?.is_empty();
    db.execute(&format!("DELETE FROM runs WHERE ? AND NOT EXISTS ({lost})"), [is_whole])?;
    for span in spans {
        let rows = unless_damaged(rows(db, span))?.unwrap_or_default();
        db.index_block(&rows)?;
        known += if rows.is_empty() { SPAN } else { rows.len() as u64 };
        db.note_runs(rows.iter())?;
        let uncollected = rows.is_empty() || has_uncollected(&rows);
        db.change(
            "UPDATE history SET uncollected = ?1 WHERE span = ?2 AND uncollected IS NOT ?1",
            (uncollected, span),
        )?;
        let hours: BTreeSet<_> = rows.iter().map(|row| hour_of(row.changed)).collect();
        for hour in &hours {
            let sql = "INSERT OR IGNORE INTO expiries SELECT ?1, ?3, ?4
                       WHERE NOT EXISTS (SELECT 1 FROM expiries WHERE (what, hour, span) = (?2, ?3, ?4))";
            db.change(sql, (Expiring::Keys as u8, Expiring::Messages as u8, hour, span))?;
        }
    }
    // A lost block would otherwise stay for ever.
    let sql = format!(
        "INSERT INTO expiries SELECT ?1, ?2, span FROM ({lost}) WHERE span NOT IN (SELECT span FROM expiries WHERE what < ?3)"
    );
    db.execute(&sql, (Expiring::Keys as u8, hour_of(now), Expiring::Gone as u8))?;
    // Without the mark of what has been forgotten, an audit of that time would pass.
    if is_whole && known < totals.header.accepted && forgotten_until(db)?.is_none() {
        let sql = "INSERT INTO expiries SELECT ?, coalesce(min(hour), ?), 0 FROM expiries";
        db.execute(sql, (Expiring::Gone as u8, hour_of(now)))?;
    }
    keys::refile(db)
}

/// A block begins with its own span. One that fails its seal becomes a tombstone.
fn refile_blocks(db: &Database) -> Result<()> {
    let mut wrong = Vec::new();
    for_each(db, "SELECT row, span FROM history", [], |columns| {
        let (own, filed_at) =
            (db.cipher.unseal::<u64>(blob(columns, 0)?, WHAT).ok().map(as_column), columns.get::<_, i64>(1)?);
        wrong.extend((own != Some(filed_at)).then_some((filed_at, own)));
        Ok(())
    })?;
    wrong.into_iter().try_for_each(|(filed_at, own)| {
        let sql =
            "UPDATE OR REPLACE history SET span = coalesce(?2, ?1), row = iif(?2 IS NULL, x'', row) WHERE span = ?1";
        db.change(sql, (filed_at, own)).map(drop)
    })
}
