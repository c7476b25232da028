//! Old history, which a member's snapshot leaves out. Its taker serves at once, and fetches that afterwards.
//!
//! A span is *old* once all its messages are packed and their keys have expired. No command reads it then, and it changes
//! only by being forgotten, so any member's copy will do, at any time. See journal/history-later.md.

use super::{SPAN, orders};
use crate::database::Database;
use crate::tables::rows::{Record, RecordKey};
use crate::upkeep::prune::Expiring;
use crate::{Error, Reader, Result};
use splitmesh_protocol::Ranges;
use std::ops::RangeInclusive;

impl Database {
    /// The spans that it has yet to fetch.
    pub fn lacking(&self) -> Result<Ranges> {
        let Some(Record::Lacking(spans)) = self.record(RecordKey::Lacking)? else { return Ok(Ranges::default()) };
        Ok(spans)
    }

    /// For a snapshot that is not yet in use.
    pub fn add_lacking(&self, mut spans: Ranges) -> Result<()> {
        spans.insert_all(&self.lacking()?);
        let (mut totals, key) = (self.totals()?, self.cipher.record_column(&RecordKey::Lacking));
        totals.records += 1 - self.change("DELETE FROM records WHERE key = ?", [key])? as u64;
        self.insert(&Record::Lacking(spans))?;
        self.change("UPDATE totals SET row = ?", [self.cipher.seal(&totals)]).map(drop)
    }

    /// For an answer that rests on there being no other message among these orders.
    pub fn fail_if_lacking(&self, among: RangeInclusive<u64>) -> Result<()> {
        match !among.is_empty() && self.lacking()?.within(among.start() / SPAN..among.end() / SPAN + 1).next().is_some()
        {
            true => Err(Error::Unavailable("the older history, which this member is still copying,".into())),
            false => Ok(()),
        }
    }

    /// With those that it lacks. It takes no longer for a longer history.
    pub fn old_spans(&self) -> Result<Ranges> {
        let _snapshot = self.unchecked_transaction()?;
        let least = |sql: &str, from: u64| self.numbers::<_, Vec<Option<u64>>>(sql, [from]).map(|found| found[0]);
        let Some(first) = least("SELECT min(span) FROM history WHERE span >= ?", 0)? else { return self.lacking() };
        let mut old = Ranges::from(first..first.max(self.totals()?.header.accepted / SPAN));
        for table in ["sent", "keys"] {
            let (sql, mut from) = (format!("SELECT min(ord) / {SPAN} FROM {table} WHERE ord >= ?"), 0);
            while let Some(span) = least(&sql, from)? {
                old.remove(span..span + 1);
                from = orders(span).end() + 1;
            }
        }
        // Clients mostly ask about the last day's mail, with or without keys.
        for span in self.numbers::<u64, Vec<_>>("SELECT span FROM expiries WHERE what = ?", [Expiring::Keys as u8])? {
            old.remove(span..span + 1);
        }
        old.insert_all(&self.lacking()?);
        Ok(old)
    }
}

impl Reader {
    pub fn lacks_history(&self) -> Result<bool> {
        Ok(!self.db.lacking()?.is_empty())
    }

    /// The highest order that it has yet to fetch.
    pub fn lacks_history_up_to(&self) -> Result<Option<u64>> {
        Ok(self.db.lacking()?.last().map(|spans| *orders(spans.end - 1).end()))
    }

    /// Whether any member may lack some.
    pub fn has_old_history(&self) -> Result<bool> {
        let mut expiries = self.db.prepare_cached("SELECT 1 FROM expiries WHERE what = ?")?;
        Ok(expiries.exists([Expiring::Messages as u8])? || self.lacks_history()?)
    }
}
