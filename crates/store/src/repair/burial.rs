//! Leaves a tombstone for each row of `sent` that a copy lacks, so that the message reads as lost until it expires, and
//! never as unknown. The totals say how many rows there were, and the old index by id says which.

use crate::Result;
use crate::database::{Database, for_each};
use crate::error::unless_damaged;
use crate::history::{self, SPAN};
use crate::tables::keys::hour_of;
use crate::tables::rows::Totals;
use crate::upkeep::prune::Expiring;
use std::collections::BTreeSet;

/// Says how many it has left.
pub fn bury_sent(old: &Database, copy: &Database, totals: &mut Totals) -> Result<u64> {
    // A cell that has been zeroed reads as a row.
    copy.change("DELETE FROM sent WHERE row IS NULL OR ord NOT BETWEEN 1 AND ?", [totals.header.accepted])?;
    let had = rows(copy)?;
    let sql = "SELECT ord, conversation, seq FROM sent INDEXED BY sqlite_autoindex_sent_1 WHERE +ord BETWEEN 1 AND ?";
    let by_index = for_each(old, sql, [totals.header.accepted], |columns| {
        let order: u64 = columns.get(0)?;
        let is_there = copy.prepare_cached("SELECT 1 FROM sent WHERE ord = ?")?.exists([order])?;
        if is_there || unless_damaged(history::by_order(copy, order))?.flatten().is_some() {
            return Ok(());
        }
        bury(copy, totals, order, [columns.get(1)?, columns.get(2)?])
    });
    by_index.or_else(|error| if error.may_be_of_bad_page() { Ok(()) } else { Err(error) })?;
    bury_without_ids(copy, totals)?;
    Ok(rows(copy)? - had)
}

/// Each takes the latest order that nothing else has, and stands for any id that is not known.
pub fn bury_without_ids(copy: &Database, totals: &mut Totals) -> Result<()> {
    let accepted = totals.header.accepted;
    let (mut lacking, mut spans) = ((accepted - totals.packed).saturating_sub(rows(copy)?), 0..=accepted / SPAN);
    while lacking > 0
        && let Some(span) = spans.next_back()
    {
        let (orders, packed) = (history::orders(span), unless_damaged(history::rows(copy, span))?);
        let mut taken: BTreeSet<u64> =
            copy.numbers("SELECT ord FROM sent WHERE ord BETWEEN ? AND ?", orders.clone().into_inner())?;
        taken.extend(packed.iter().flatten().map(|row| row.order));
        let free = orders.rev().filter(|order| (1..=accepted).contains(order) && !taken.contains(order));
        for order in free.take(lacking as usize) {
            bury(copy, totals, order, [None; 2])?;
            lacking -= 1;
        }
    }
    // An earlier format kept no count, so only its index has told.
    totals.packed = accepted.saturating_sub(rows(copy)?);
    Ok(())
}

fn rows(db: &Database) -> Result<u64> {
    Ok(db.query_row("SELECT count(*) FROM sent", [], |row| row.get(0))?)
}

fn bury(copy: &Database, totals: &Totals, order: u64, [conversation, seq]: [Option<i64>; 2]) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO sent (ord, conversation, seq, row) VALUES (?, ?, ?, x'')";
    if copy.change(sql, (order, conversation, seq))? > 0 {
        let expiry = (Expiring::Keys as u8, hour_of(totals.running_time), order / SPAN);
        copy.change("INSERT OR IGNORE INTO expiries VALUES (?, ?, ?)", expiry)?;
    }
    Ok(())
}
