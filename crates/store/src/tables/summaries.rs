//! What each span of the table `sent` has, so that a list passes over a backlog without reading it.
//!
//! A summary only ever rules a span out. A span without one is read, so no copy of the store need bring any, and they are
//! made between commits, for mail that has stayed. See journal/lists-follow-their-answers.md.

use crate::cipher::Cipher;
use crate::database::{Database, blob, for_each};
use crate::history::{SPAN, orders};
use crate::reader::filter::Mark;
use crate::tables::rows::{Filed, OutboxRow, SentRow, Stage};
use crate::{Commit, Filter, Result};
use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

/// Of a mark's column. A span has 385 at most, so its row needs no second page.
type Fingerprint = [u8; 2];

/// Beside the bits of the stages. No column shows it, so it stays for as long as any of the span is pending.
const HELD: u8 = 1 << 7;

pub(super) fn bits_of(stage: Stage, is_held: bool) -> u8 {
    1 << stage as u8 | if is_held { HELD } else { 0 }
}

fn fingerprint(mark: Mark, cipher: &Cipher) -> Fingerprint {
    (mark.column(cipher) as u16).to_be_bytes()
}

impl Commit<'_> {
    /// Call only once all of the span has been accepted. From then on only its stages change.
    pub(crate) fn summarise(&mut self, span: u64) -> Result<()> {
        let (db, mut rows) = (&self.store.db, Vec::<SentRow>::new());
        if db.prepare_cached("SELECT 1 FROM summaries WHERE span = ?")?.exists([span])? {
            return Ok(());
        }
        for_each(db, "SELECT row FROM sent WHERE ord BETWEEN ? AND ?", orders(span).into_inner(), |columns| {
            // A list would leave a damaged one out too.
            rows.extend(db.cipher.unseal::<OutboxRow>(blob(columns, 0)?, OutboxRow::WHAT).ok().map(SentRow::from));
            Ok(())
        })?;
        let stages = rows.iter().fold(0, |bits, row| bits | bits_of(row.progress.into(), row.is_held));
        let lasting =
            BTreeSet::from_iter(rows.iter().flat_map(Mark::all_of).filter(|it| !matches!(it, Mark::Stage(_))));
        let fingerprints = BTreeSet::from_iter(lasting.into_iter().map(|mark| fingerprint(mark, &db.cipher)));
        if stages != 0 {
            let values = (span, stages, Vec::from_iter(fingerprints).into_flattened());
            db.change("INSERT INTO summaries VALUES (?, ?, ?)", values)?;
        }
        Ok(())
    }

    /// For a span whose rows have changed or gone. `reached` has a bit for each stage that one has been given.
    pub(crate) fn restage(&mut self, span: u64, reached: u8) -> Result<()> {
        let (db, (first, last)) = (&self.store.db, orders(span).into_inner());
        let sql = "SELECT stages FROM summaries WHERE span = ?";
        let Some(before) = db.numbers::<u8, Vec<_>>(sql, [span])?.pop() else { return Ok(()) };
        let mut has_stage = db.prepare_cached("SELECT 1 FROM sent WHERE ord BETWEEN ? AND ? AND stage = ?")?;
        let mut stages = reached;
        for stage in (0..HELD.ilog2()).filter(|stage| before & !reached & 1 << stage != 0) {
            stages |= u8::from(has_stage.exists((first, last, stage))?) << stage;
        }
        if stages & bits_of(Stage::Pending, false) != 0 {
            stages |= before & HELD;
        }
        if stages == 0 {
            db.change("DELETE FROM summaries WHERE span = ?", [span])?;
        } else if stages != before {
            db.change("UPDATE summaries SET stages = ? WHERE span = ?", (stages, span))?;
        }
        Ok(())
    }
}

impl Database {
    /// Visits, in the filter's direction, the parts of `left` in which the table `sent` may have messages that pass.
    pub(crate) fn visit_likely_orders(
        &self,
        filter: Filter,
        mut left: Range<u64>,
        mut visit: impl FnMut(Range<u64>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        // No summary speaks for a damaged row.
        if filter.needs_all {
            return visit(left).map(drop);
        }
        let fingerprints = |group: &Vec<Mark>| group.iter().map(|mark| fingerprint(*mark, &self.cipher)).collect();
        let wanted: Vec<Vec<Fingerprint>> = Filter { stage: None, ..filter }.marks().iter().map(fingerprints).collect();
        let wanted_bits = filter.stage.map_or(0, |stage| bits_of(stage, filter.is_held));
        let direction = if filter.newest_first { "DESC" } else { "ASC" };
        let mut select = self
            .prepare_cached(&format!("SELECT * FROM summaries WHERE span BETWEEN ? AND ? ORDER BY span {direction}"))?;
        let mut summaries = select.query((left.start / SPAN, left.end / SPAN))?;
        while let Some(summary) = summaries.next()? {
            let (span, stages, has) = (summary.get::<_, u64>(0)?, summary.get::<_, u8>(1)?, blob(summary, 2)?);
            let may_pass = stages & wanted_bits == wanted_bits
                && wanted.iter().all(|group| group.iter().any(|it| has.as_chunks().0.binary_search(it).is_ok()));
            let [start, end] = [span, span + 1].map(|span| (span * SPAN).clamp(left.start, left.end));
            let part;
            (part, left) = match filter.newest_first {
                false => (left.start..if may_pass { end } else { start }, end..left.end),
                true => (if may_pass { start } else { end }..left.end, left.start..start),
            };
            if !part.is_empty() && visit(part)?.is_break() {
                return Ok(());
            }
        }
        visit(left).map(drop)
    }
}
