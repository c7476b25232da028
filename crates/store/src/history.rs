//! Settled messages, packed. Each *span* of consecutive acceptances has one [`Block`] in the table `history`.
//!
//! To find an id, `runs` gives the orders that its incarnation used, and `history_index` has each recipient's first message
//! in each block and incarnation. Within one, a recipient's numbers rise with the order, so the two allow a binary search.
//! In place of a recipient the index also has every other [`Mark`] of each block, by which a list finds its blocks.
//!
//! `pack` fills a `block`. Backups follow its `changes`, a member gets what it is `lacking` by another's `offer`, and
//! `bad_pages` and `reindex` deal with damage.

mod bad_pages;
mod block;
mod changes;
mod lacking;
mod offer;
mod pack;
mod reindex;

pub use block::{Block, Settled};
pub use changes::{RowKey, Table, Watcher, Watchers};
pub use offer::Offer;
pub use reindex::reindex;

use crate::database::{Database, misfiled};
use crate::reader::filter::Mark;
use crate::tables::rows::{SentRow, Stage};
use crate::upkeep::prune::forgotten_until;
use crate::{Error, Filter, Result};
use rusqlite::{OptionalExtension, params};
use splitmesh_protocol::MessageId;
use std::ops::{Range, RangeInclusive};

/// More would pack little better, hold up commits for longer, and lose more to one flipped bit.
pub const SPAN: u64 = 128;
/// In the index, it leads to a lost block whose messages are not known.
const ANY_RECIPIENT: i64 = 0;
const WHAT: &str = "a block of settled messages";

pub fn orders(span: u64) -> RangeInclusive<u64> {
    span * SPAN..=(span + 1) * SPAN - 1
}

fn block(db: &Database, span: u64) -> Result<Option<Block>> {
    let (sql, params) = ("SELECT row FROM history WHERE span = ?", [span]);
    db.find(sql, params, WHAT, |block: &Block| block.span == span)
}

fn decode<T>(db: &Database, span: u64, decode: impl Fn(&Block) -> Option<Vec<T>>) -> Result<Vec<T>> {
    let Some(block) = block(db, span)? else { return Ok(Vec::new()) };
    decode(&block).ok_or_else(|| Error::lost(format!("{WHAT} is malformed")))
}

pub fn rows(db: &Database, span: u64) -> Result<Vec<SentRow>> {
    decode(db, span, Block::rows)
}

pub fn messages(db: &Database, span: u64) -> Result<Vec<Settled>> {
    decode(db, span, Block::unpack)
}

pub fn by_order(db: &Database, order: u64) -> Result<Option<SentRow>> {
    Ok(rows(db, order / SPAN)?.into_iter().find(|row| row.order == order))
}

pub fn by_id(db: &Database, id: MessageId) -> Result<Option<SentRow>> {
    let Some(span) = span_of(db, id)? else { return Ok(None) };
    Ok(indexed_rows(db, span)?.into_iter().find(|row| row.id == id))
}

impl Database {
    pub fn sent_or_settled(&self, order: u64) -> Result<Option<SentRow>> {
        self.sent_by_order(order)?.map_or_else(|| by_order(self, order), |row| Ok(Some(row.into())))
    }

    pub fn index_without_ids(&self, lost_span: u64) -> Result<()> {
        self.change("REPLACE INTO history_index VALUES (?, ?, 0)", (ANY_RECIPIENT, lost_span * SPAN)).map(drop)
    }

    /// For an id that has not been found.
    pub fn fail_unless_all_ids_are_known(&self) -> Result<()> {
        self.fail_if_lacking(0..=u64::MAX)?;
        let sql = "SELECT 1 FROM sent WHERE conversation IS NULL UNION ALL
                   SELECT 1 FROM history_index CROSS JOIN history ON span = ord / ? WHERE recipient = ? AND length(row) = 0";
        match self.prepare_cached(sql)?.exists((SPAN, ANY_RECIPIENT))? {
            true => Err(Error::lost("some sent messages are lost with their ids, and this may be one")),
            false => Ok(()),
        }
    }
}

/// Of a span that an index has led to. Only a damaged block leaves its index behind when it expires.
fn indexed_rows(db: &Database, span: u64) -> Result<Vec<SentRow>> {
    let rows = rows(db, span)?;
    let has_older = || db.prepare_cached("SELECT 1 FROM history WHERE span < ?")?.exists([span]);
    if rows.is_empty() && (forgotten_until(db)?.is_none() || has_older()?) {
        return Err(misfiled(WHAT));
    }
    Ok(rows)
}

/// The one span that can have the message.
fn span_of(db: &Database, id: MessageId) -> Result<Option<u64>> {
    let pair = |row: &rusqlite::Row| Ok((row.get::<_, u64>(0)?, row.get::<_, u64>(1)?));
    let mut run = db.prepare_cached("SELECT first, last FROM runs WHERE run = ?")?;
    let Some((mut low, mut high)) = run.query_row([id.incarnation.0 as i64], pair).optional()? else { return Ok(None) };
    let sql = "SELECT ord, seq FROM history_index WHERE recipient = ? AND ord BETWEEN ? AND ? ORDER BY ord LIMIT 1";
    let (mut probe, recipient, mut span) = (db.prepare_cached(sql)?, db.cipher.recipient_column(id.to), None);
    while low <= high {
        let middle = low.midpoint(high);
        match probe.query_row(params![recipient, middle, high], pair).optional()? {
            Some((order, seq)) if seq <= id.seq => (span, low) = (Some(order / SPAN), order.max(middle) + 1),
            _ if middle == low => break,
            _ => high = middle - 1,
        }
    }
    Ok(span)
}

/// The first `limit` that pass the filter, among the orders `within`.
pub fn list(db: &Database, filter: Filter, within: RangeInclusive<u64>, limit: usize) -> Result<Vec<SentRow>> {
    match search(db, filter, within.clone(), limit) {
        Err(error) if !filter.needs_all && bad_pages::is_bad_page(db, &error) => {
            bad_pages::list_around(db, filter, within, limit)
        }
        found => found,
    }
}

fn search(db: &Database, filter: Filter, within: RangeInclusive<u64>, limit: usize) -> Result<Vec<SentRow>> {
    let is_wanted = |row: &SentRow| within.contains(&row.order) && filter.passes(row);
    let mut found = Vec::new();
    if !filter.may_pass_settled() {
        return Ok(found);
    }
    let mut wanted = filter.marks();
    // A block that an earlier version lost is indexed only by its recipients.
    wanted.retain(|group| !filter.needs_all || matches!(group[..], [Mark::To(_)]));
    let columns = |group: &Vec<Mark>| group.iter().map(|mark| mark.column(&db.cipher)).collect();
    let (wanted, mut left) =
        (Vec::from_iter(wanted.iter().map(columns)), within.start() / SPAN..within.end() / SPAN + 1);
    while found.len() < limit
        && let Some(span) = next_span(db, filter, &wanted, left.clone())?
    {
        left = if filter.newest_first { left.start..span } else { span + 1..left.end };
        let mut rows = match indexed_rows(db, span) {
            Err(error @ Error::Lost(_)) if !filter.needs_all => {
                tracing::warn!(%error, cursors = ?orders(span), "a list leaves out some settled messages");
                continue;
            }
            rows => rows?,
        };
        if filter.newest_first {
            rows.reverse();
        }
        found.extend(rows.into_iter().filter(is_wanted).take(limit - found.len()));
    }
    Ok(found)
}

/// The nearest block that has a mark of each group. The groups take turns to move it on, so the rarest sets the pace.
fn next_span(db: &Database, filter: Filter, wanted: &[Vec<i64>], mut among: Range<u64>) -> Result<Option<u64>> {
    if wanted.is_empty() {
        return nearest_span(db, filter, None, &among);
    }
    let (mut candidate, mut agreeing) = (None, 0);
    for group in wanted.iter().cycle() {
        let mut nearest = None;
        for mark in group {
            nearest = nearest_span(db, filter, Some(*mark), &among)?
                .into_iter()
                .chain(nearest)
                .reduce(|one, other| if filter.newest_first { one.max(other) } else { one.min(other) });
        }
        (agreeing, candidate) = (if nearest == candidate { agreeing + 1 } else { 1 }, nearest);
        let Some(span) = candidate.filter(|_| agreeing < wanted.len()) else { break };
        among = if filter.newest_first { among.start..span + 1 } else { span..among.end };
    }
    Ok(candidate)
}

fn nearest_span(db: &Database, filter: Filter, mark: Option<i64>, among: &Range<u64>) -> Result<Option<u64>> {
    if among.is_empty() {
        return Ok(None);
    }
    let direction = if filter.newest_first { "DESC" } else { "ASC" };
    let blocks = if filter.stage.is_some_and(|stage| stage != Stage::Collected) { "uncollected" } else { "1" };
    let sql = match mark {
        None => format!("SELECT span FROM history WHERE {blocks} AND span BETWEEN ?2 AND ?3 ORDER BY span {direction}"),
        Some(_) => format!(
            "SELECT span FROM history_index CROSS JOIN history ON span = ord / {SPAN}
             WHERE recipient = ?1 AND ord BETWEEN ?2 * {SPAN} AND ?3 * {SPAN} + ({SPAN} - 1) ORDER BY ord {direction}"
        ),
    };
    let (first, last) = (among.start, among.end - 1);
    let span = db.prepare_cached(&sql)?.query_row((mark, first, last), |row| row.get::<_, u64>(0)).optional()?;
    // A tree that is out of order must not make a list go round for ever.
    Ok(span.map(|span| span.clamp(first, last)))
}
