//! Reads a span of sent messages around its damage, and dates what is lost, so that it fails only its own audits.

use super::Reader;
use crate::database::blob;
use crate::error::unless_damaged;
use crate::history::{self, SPAN};
use crate::tables::keys::HOUR;
use crate::tables::rows::{Filed, OutboxRow, SentRow};
use crate::upkeep::prune::Expiring;
use crate::{Filter, Result};
use splitmesh_protocol::Time;
use std::collections::BTreeMap;

/// By order. What is lost has the running time by which it was last keyed.
type Remains = BTreeMap<u64, std::result::Result<SentRow, Time>>;

impl Reader {
    /// Those past `after`, of the first span that has any. With parcels and pieces.
    pub fn next_sent_span(&self, after: u64) -> Result<Remains> {
        let _snapshot = self.db.unchecked_transaction()?;
        let totals = self.db.totals()?;
        for span in after / SPAN..=totals.header.accepted / SPAN {
            let remains = self.remains_of(span, after, totals.running_time)?;
            if !remains.is_empty() {
                return Ok(remains);
            }
        }
        Ok(Remains::new())
    }

    fn remains_of(&self, span: u64, after: u64, now: Time) -> Result<Remains> {
        let (db, mut remains) = (&self.db, Remains::new());
        db.fail_if_lacking(history::orders(span))?;
        let settled_by = || {
            let mut last = db.prepare_cached("SELECT max(hour) FROM expiries WHERE what < ? AND span = ?")?;
            let hour = last.query_row((Expiring::Gone as u8, span), |row| row.get::<_, Option<u32>>(0))?;
            Result::Ok(hour.map_or(now, |hour| now.min(HOUR * hour)))
        };
        let mut unpacked = db.prepare_cached("SELECT ord, row FROM sent WHERE ord BETWEEN ? AND ?")?;
        let mut rows = unpacked.query(history::orders(span).into_inner())?;
        while let Some(columns) = rows.next()? {
            let sealed = blob(columns, 1)?;
            let row = match unless_damaged::<OutboxRow>(db.cipher.unseal(sealed, OutboxRow::WHAT))? {
                Some(row) => Ok(row.into()),
                // A repair has given it up.
                None if sealed.is_empty() => Err(settled_by()?),
                None => Err(now),
            };
            remains.insert(columns.get(0)?, row);
        }
        let all = Filter { with_parcels: true, needs_all: true, ..Filter::default() };
        match unless_damaged(history::list(db, all, history::orders(span), SPAN as usize))? {
            Some(packed) => remains.extend(packed.into_iter().map(|row| (row.order, Ok(row)))),
            None => {
                // Both ends are marked, since the mail that remains between them may be later than some that is lost.
                let lost = Vec::from_iter(history::orders(span).filter(|it| *it > after && !remains.contains_key(it)));
                let until = settled_by()?;
                remains.extend([lost.first(), lost.last()].into_iter().flatten().map(|order| (*order, Err(until))));
            }
        }
        Ok(remains.split_off(&after.saturating_add(1)))
    }
}
