//! Lists the history around a bad page, as a list would once a restart has repaired that.

use super::{SPAN, rows, search};
use crate::database::Database;
use crate::tables::rows::SentRow;
use crate::{Error, Filter, Result};
use std::ops::RangeInclusive;

/// No mail may be left out at a member, which gets the page from another.
pub fn is_bad_page(db: &Database, error: &Error) -> bool {
    matches!(error, Error::Damaged(_)) && matches!(db.replication(), Ok(None))
}

/// No scan gets past such a page, so this takes ever fewer spans at once as it comes near, and ever more beyond it.
pub fn list_around(db: &Database, filter: Filter, within: RangeInclusive<u64>, limit: usize) -> Result<Vec<SentRow>> {
    tracing::warn!("a list has met a bad page, and may leave out some settled messages");
    let (first, last) = (*within.start(), db.totals()?.header.accepted.min(*within.end()));
    let (mut left, mut width, mut found) = (first / SPAN..last / SPAN + 1, 1, Vec::new());
    while found.len() < limit && !left.is_empty() {
        width = width.min(left.end - left.start);
        let span = if filter.newest_first { left.end - width } else { left.start };
        let part = first.max(span * SPAN)..=last.min((span + width) * SPAN - 1);
        let listed = match search(db, filter, part.clone(), limit - found.len()) {
            Err(error) if is_bad_page(db, &error) && width > 1 => {
                width /= 2;
                continue;
            }
            Err(error) if is_bad_page(db, &error) => {
                let is_wanted = |row: &SentRow| part.contains(&row.order) && filter.passes(row);
                without_index(db, span, filter.newest_first)?.into_iter().filter(is_wanted).collect()
            }
            listed => listed?,
        };
        found.extend(listed.into_iter().take(limit - found.len()));
        left = if filter.newest_first { left.start..span } else { span + width..left.end };
        width *= 2;
    }
    Ok(found)
}

/// If only an index has the bad page, nothing is left out.
fn without_index(db: &Database, span: u64, newest_first: bool) -> Result<Vec<SentRow>> {
    match rows(db, span) {
        Err(error) if error.is_damage() => Ok(Vec::new()),
        Ok(rows) if newest_first => Ok(rows.into_iter().rev().collect()),
        rows => rows,
    }
}
