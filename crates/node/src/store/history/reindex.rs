//! Makes again from the blocks all that finds them and lets them expire, after a bad page has taken some of that.

use super::{index_rows, rows};
use crate::store::Result;
use crate::store::database::{Database, for_each};
use crate::store::error::unless_damaged;
use crate::store::keys::hour_of;
use crate::store::prune::Expiring;
use std::collections::BTreeSet;

pub fn reindex(db: &Database) -> Result<()> {
    let now = db.totals()?.running_time;
    for_each(db, "SELECT span FROM history", [], |columns| {
        let span = columns.get(0)?;
        let rows = unless_damaged(rows(db, span))?.unwrap_or_default();
        index_rows(&rows).into_iter().try_for_each(|(to, order, seq)| db.index_block(to, order, seq))?;
        db.note_runs(rows.iter())?;
        // One that is damaged would otherwise stay for ever.
        let settled_at = rows.iter().map(|row| row.changed).chain(rows.is_empty().then_some(now));
        for hour in settled_at.map(hour_of).collect::<BTreeSet<_>>() {
            db.change("INSERT OR IGNORE INTO expiries VALUES (?, ?, ?)", (Expiring::Keys as u8, hour, span))?;
        }
        Ok(())
    })
}
