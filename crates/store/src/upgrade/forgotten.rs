//! Versions before 0.5 left no mark of the messages that they had forgotten, so an audit would pass without them.

use crate::Result;
use crate::database::Database;
use crate::history::{self, SPAN};
use crate::tables::keys::hour_of;
use crate::tables::rows::Totals;
use crate::upkeep::prune::{Expiring, forgotten_until};

/// Messages are forgotten by the hour in which they settled, so none is gone from after the earliest that has yet to go.
/// The mark is each member's own, as its pruning is.
pub fn mark(db: &Database, totals: &mut Totals) -> Result<()> {
    if forgotten_until(db)?.is_some() || !has_gap(db, totals.header.accepted)? {
        return Ok(());
    }
    let sql = "INSERT INTO expiries SELECT ?, coalesce(min(hour), ?), 0 FROM expiries";
    db.change(sql, (Expiring::Gone as u8, hour_of(totals.running_time))).map(drop)
}

fn has_gap(db: &Database, accepted: u64) -> Result<bool> {
    let mut unpacked = db.prepare("SELECT count(*) FROM sent WHERE ord BETWEEN ? AND ?")?;
    for span in 0..=accepted / SPAN {
        let orders = history::orders(span);
        let (first, last) = (*orders.start().max(&1), accepted.min(*orders.end()));
        let packed = match history::rows(db, span) {
            // An audit fails for that by itself.
            Err(error) if error.is_damage() => continue,
            rows => rows?.len() as u64,
        };
        if first + packed + unpacked.query_row([first, last], |row| row.get::<_, u64>(0))? <= last {
            return Ok(true);
        }
    }
    Ok(false)
}
