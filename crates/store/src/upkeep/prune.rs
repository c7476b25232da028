//! Packing settled messages and later forgetting them, so that the disk levels off.

use crate::database::Database;
use crate::error::unless_damaged;
use crate::history::{self, SPAN, Table};
use crate::tables::keys::{self, HOUR, RETRY_WINDOW, hour_of};
use crate::{Commit, Result, Store};
use rusqlite::OptionalExtension;
use splitmesh_protocol::Time;
use std::collections::BTreeSet;
use std::time::Duration;

/// Spans that one step of a sweep looks at, so that no client waits long behind it.
const SWEEP_STEP: usize = 16;
/// So many spans without a summary start a step. A list reads them in about a millisecond.
const UNSUMMARISED_SPANS: u64 = 4;
/// Spans beyond these are left to the next sweep.
const MOST_COMPLETE_SPANS: usize = 10_000;
/// One stall of the disk must not make a long step, or a long pause.
const LONGEST_DISK_WAIT: Time = Time::from_millis(200);
/// Running time that is not worth a commit of its own.
const TIME_UNSTORED: Duration = Duration::from_secs(1);

/// A row of `expiries` says that messages of a span settled in the hour up to `hour`, and what of them goes next.
#[derive(Clone, Copy)]
pub(crate) enum Expiring {
    Keys,
    Messages,
    /// Nothing: the one such row marks the latest hour of which messages are gone.
    Gone,
}

pub(crate) fn forgotten_until(db: &Database) -> Result<Option<Time>> {
    let mut hour = db.prepare_cached("SELECT max(hour) FROM expiries WHERE what = ?")?;
    Ok(hour.query_row([Expiring::Gone as u8], |row| row.get::<_, Option<u32>>(0))?.map(|hour| HOUR * hour))
}

/// What is to be packed. None of it need survive a restart, since each start sweeps.
#[derive(Default)]
pub struct Packing {
    /// Spans whose last message has settled.
    complete: BTreeSet<u64>,
    /// An hourly sweep finds the others. This is the order that it has reached.
    sweep: Option<u64>,
    next_sweep: Time,
    /// The spans below this have their summaries.
    summarised: u64,
    next_warning: Time,
    /// How long the last step waited for the disk, if it was beside commits that finish early.
    pub disk_wait: Time,
}

impl Packing {
    pub fn add_complete(&mut self, span: u64) {
        if self.complete.len() < MOST_COMPLETE_SPANS {
            self.complete.insert(span);
        }
    }
}

impl Store {
    pub fn has_spans_to_pack(&self) -> bool {
        !self.packing.complete.is_empty() || self.packing.summarised + UNSUMMARISED_SPANS <= self.full_spans()
    }

    fn full_spans(&self) -> u64 {
        self.totals.header.accepted / SPAN
    }

    /// Stores the running time, packs or forgets a span by `now`, and says if there may be more to do. On a slow disk it
    /// takes more spans, for half as long as their commit will take.
    pub fn prune(&mut self, now: Time) -> Result<bool> {
        let (clock, until) = (self.clock, self.clock.now() + self.packing.disk_wait / 2);
        // If this step fails they wait for the next sweep, or it would be due again at once, for ever.
        let full_spans = self.full_spans();
        let summarised = std::mem::replace(&mut self.packing.summarised, full_spans);
        let mut commit = self.begin()?;
        let mut has_more = commit.prune_span(now)?;
        while has_more && clock.now() < until {
            has_more = commit.prune_span(now)?;
        }
        commit.store.packing.summarised = summarised.min(commit.store.packing.summarised);
        has_more |= commit.summarise_next()?;
        if commit.now >= commit.totals.running_time + TIME_UNSTORED || commit.has_unstored_lapse() {
            commit.keep_time();
        }
        if commit.store.counter.is_none() {
            return commit.finish().map(|_| has_more);
        }
        let began = clock.now();
        commit.finish_early()?;
        self.packing.disk_wait = clock.now().saturating_sub(began).min(LONGEST_DISK_WAIT);
        Ok(has_more)
    }
}

impl Commit<'_> {
    fn prune_span(&mut self, now: Time) -> Result<bool> {
        let has_packed = self.pack_next(now)?;
        let has_more = has_packed || self.expire_keys(now)? || self.expire_messages(now)?;
        self.store.has_erased_rows |= has_more && !has_packed;
        Ok(has_more)
    }

    fn pack_next(&mut self, now: Time) -> Result<bool> {
        let packing = &mut self.store.packing;
        if let Some(span) = packing.complete.pop_first() {
            return self.pack_if_due(span, now).map(|_| true);
        }
        if packing.sweep.is_none() && packing.next_sweep <= now {
            (packing.sweep, packing.next_sweep, packing.summarised) = (Some(0), now + HOUR, 0);
        }
        for _ in 0..SWEEP_STEP {
            let Some(span) = self.next_to_sweep()? else { return Ok(false) };
            if self.pack_if_due(span, now)? {
                break;
            }
        }
        Ok(true)
    }

    /// Says if there may be more. A span that fails waits for the next sweep.
    fn summarise_next(&mut self) -> Result<bool> {
        let end = self.store.full_spans();
        for _ in 0..SWEEP_STEP {
            let from = std::mem::replace(&mut self.store.packing.summarised, end);
            let Some(span) = self.span_with_rows_from(from * SPAN)?.filter(|span| *span < end) else {
                return Ok(false);
            };
            self.store.packing.summarised = span + 1;
            self.summarise(span)?;
        }
        Ok(true)
    }

    fn span_with_rows_from(&self, order: u64) -> Result<Option<u64>> {
        let mut next = self.store.db.prepare_cached("SELECT min(ord) FROM sent WHERE ord >= ?")?;
        Ok(next.query_row([order], |row| row.get::<_, Option<u64>>(0))?.map(|order| order / SPAN))
    }

    fn next_to_sweep(&mut self) -> Result<Option<u64>> {
        let Some(from) = self.store.packing.sweep.take() else { return Ok(None) };
        let span = self.span_with_rows_from(from)?;
        self.store.packing.sweep = span.map(|span| history::orders(span).end() + 1);
        Ok(span)
    }

    pub(crate) fn schedule_expiry(&mut self, span: u64, settled_at: impl Iterator<Item = Time>) -> Result<()> {
        let hours: BTreeSet<_> = settled_at.map(hour_of).collect();
        hours.into_iter().try_for_each(|hour| self.add_expiry(Expiring::Keys, hour, span))
    }

    fn add_expiry(&mut self, what: Expiring, hour: u32, span: u64) -> Result<()> {
        self.note_history_row(Table::Expiries, &[what as i64, hour.into(), span as i64]);
        self.execute("INSERT OR IGNORE INTO expiries VALUES (?, ?, ?)", (what as u8, hour, span)).map(drop)
    }

    /// Takes the earliest expiry, if its hour ended at least `kept_for` ago.
    fn take_expiry(&mut self, what: Expiring, now: Time, kept_for: Duration) -> Result<Option<(u32, u64)>> {
        let sql = "SELECT hour, span FROM expiries WHERE what = ? ORDER BY hour, span LIMIT 1";
        let earliest = self.store.db.prepare_cached(sql)?.query_row([what as u8], |row| row.try_into()).optional()?;
        let Some((hour, span)) = earliest.filter(|&(hour, _): &(u32, u64)| HOUR * hour + kept_for <= now) else {
            return Ok(None);
        };
        self.delete_history_row(Table::Expiries, &[what as i64, hour.into(), span as i64])?;
        Ok(Some((hour, span)))
    }

    fn expire_keys(&mut self, now: Time) -> Result<bool> {
        let Some((hour, span)) = self.take_expiry(Expiring::Keys, now, RETRY_WINDOW)? else { return Ok(false) };
        let db = &self.store.db;
        let later: BTreeSet<_> = match unless_damaged(history::rows(db, span))? {
            Some(rows) => rows.iter().filter(|row| hour_of(row.changed) > hour).map(|row| row.order).collect(),
            // The keys of a lost block go with the last of them.
            None => {
                let mut more = db.prepare_cached("SELECT 1 FROM expiries WHERE what = ? AND span = ?")?;
                let has_more = more.exists((Expiring::Keys as u8, span))?;
                history::orders(span).filter(|_| has_more).collect()
            }
        };
        let sql = "SELECT ord FROM keys WHERE ord BETWEEN ?1 AND ?2
                   AND ord NOT IN (SELECT ord FROM sent WHERE ord BETWEEN ?1 AND ?2)";
        let expired: Vec<u64> = db.numbers(sql, history::orders(span).into_inner())?;
        // Before any is deleted, or each part in turn would pass for its batch's first, and have all the others read.
        let judge = |order| Ok((order, keys::is_kept_for_its_batch(db, order, now)?));
        let verdicts: Result<Vec<_>> = expired.into_iter().filter(|order| !later.contains(order)).map(judge).collect();
        for (order, is_kept) in verdicts? {
            if is_kept {
                self.add_expiry(Expiring::Keys, hour_of(now), span)?;
            } else {
                self.delete_history_row(Table::Keys, &[order as i64])?;
            }
        }
        self.add_expiry(Expiring::Messages, hour, span)?;
        Ok(true)
    }

    fn forget_and_mark(&mut self, span: u64, hour: u32) -> Result<u64> {
        self.mark_forgotten(hour)?;
        self.forget(span, HOUR * hour)
    }

    pub(crate) fn mark_forgotten(&mut self, hour: u32) -> Result<()> {
        if forgotten_until(&self.store.db)? < Some(HOUR * hour) {
            self.take_expiry(Expiring::Gone, Time::MAX, Duration::ZERO)?;
            self.add_expiry(Expiring::Gone, hour, 0)?;
        }
        Ok(())
    }

    /// Past the limit on size, the oldest go early. Those whose keys still count have no such expiry yet.
    fn expire_messages(&mut self, now: Time) -> Result<bool> {
        // What it still lacks is older, and must go first.
        if !self.store.db.lacking()?.is_empty() {
            return Ok(false);
        }
        let limits = self.store.limits;
        if let Some((hour, span)) = self.take_expiry(Expiring::Messages, now, limits.retention)? {
            return self.forget_and_mark(span, hour).map(|_| true);
        }
        if self.store.db.bytes_in_use()? <= limits.history_bytes {
            return Ok(false);
        }
        let Some((hour, span)) = self.take_expiry(Expiring::Messages, now, Duration::ZERO)? else { return Ok(false) };
        let messages = self.forget_and_mark(span, hour)?;
        let sql = "INSERT INTO forgotten_early VALUES (0, ?1) ON CONFLICT DO UPDATE SET messages = messages + ?1";
        self.execute(sql, [messages])?;
        if self.store.packing.next_warning <= now {
            self.store.packing.next_warning = now + RETRY_WINDOW;
            let kept_hours = (now - HOUR * hour).as_secs() / HOUR.as_secs();
            tracing::warn!(kept_hours, "the store has reached `history_mb`, so the oldest ledgers are forgotten early");
        }
        Ok(true)
    }
}
