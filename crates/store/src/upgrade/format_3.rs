//! From format 3, which was encrypted as this one is. Its rows are rewritten in place, in one transaction.
//!
//! The types here are that format's, and must not change.

use super::format_5::{
    self, Carriage, Charge, Deadline, EpochState, Era, Floor, Header, Progress, Record, RecordKey, Round, Route, Start,
    StoredKeying, Watermark,
};
use super::released::Counts;
use crate::content::bodies::{Extent, StoredContent};
use crate::database::{self, Database, FileId, blob, for_each};
use crate::{Owner, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::{Incarnation, MessageId, QueueId, Ranges, StoreId, Stream, Time};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

/// Rows in memory at once.
const PAGE: usize = 4096;
/// With so many cursors for one sender, it forgot the oldest and kept no record of that.
const FULL_TABLE: usize = 1024;

#[derive(Deserialize)]
pub struct Totals {
    counts: Counts,
    start: Option<Start>,
    epoch_state: EpochState,
    clock_offset: Option<(Time, bool)>,
    pub commits: u64,
    pub owner: Owner,
    file: Option<FileId>,
    running_time: Time,
    records: u64,
    documents: u64,
    space: u64,
}

#[derive(Deserialize)]
struct OutboxRow {
    id: MessageId,
    order: u64,
    stream: Stream,
    position: u64,
    body_len: u32,
    sent_at_ms: u64,
    deadline: Deadline,
    keyed: bool,
    progress: Progress,
    carriage: Carriage,
    channel: Option<String>,
    content: StoredContent,
    shared_body: Option<Extent>,
    keying: Option<StoredKeying>,
    changed: Time,
}

/// The other kinds of record have not changed, and do not decode as this.
#[derive(Deserialize)]
enum ChangedRecord {
    Cursor(QueueId, Cursor),
    Contact(OfficeId, Contact),
}

#[derive(Deserialize)]
struct Cursor {
    next: u64,
    skipped: Ranges,
    lost: Ranges,
    known_from: u64,
    rank: u64,
    era: Era,
    last_seq: u64,
}

#[derive(Deserialize)]
struct Contact {
    incarnation: Option<Incarnation>,
    offered_by: u64,
    doubts: Vec<(Stream, Incarnation, u64)>,
    store: Option<StoreId>,
    /// Its number and its route.
    round: Option<(u32, Route)>,
}

impl From<Contact> for format_5::Contact {
    fn from(Contact { incarnation, offered_by, doubts, store, round }: Contact) -> Self {
        let round = round.map(|(number, route)| Box::new(Round { number, route, held_since: None, has_moved: false }));
        Self { incarnation, offered_by, doubts, store, round, ..Self::default() }
    }
}

/// To format 4, and does nothing to a later one.
pub fn upgrade(db: &Database) -> Result<()> {
    if database::format(db)? != 3 {
        return Ok(());
    }
    let old: Totals = super::totals(db)?;
    // After a failure the caller drops the connection, which undoes this.
    db.execute_batch("SAVEPOINT upgrade")?;
    rewrite_outbox(db)?;
    let records = old.records + rewrite_records(db)?;
    let Totals { start, clock_offset, commits, owner, file, running_time, documents, space, .. } = old;
    let header = Header { start, clock_offset, ..old.counts.header(old.epoch_state, &db.cipher) };
    let totals = format_5::Totals { header, commits, owner, file, running_time, records, documents, space };
    db.change("UPDATE totals SET row = ?", [db.cipher.seal(&totals)])?;
    db.execute_batch(format_5::CATALOG_TABLE)?;
    db.pragma_update(None, "user_version", 4)?;
    Ok(db.execute_batch("RELEASE upgrade")?)
}

/// Replaces each row that decodes as `Old`, in the order of its key. A damaged row stays as it is, for a start to find.
fn rewrite<Old: DeserializeOwned, New: Serialize>(
    db: &Database,
    table: &str,
    mut convert: impl FnMut(Old) -> New,
) -> Result<()> {
    let read = format!("SELECT row, rowid FROM {table} WHERE rowid >= ? ORDER BY rowid LIMIT {PAGE}");
    let (write, mut from) = (format!("UPDATE {table} SET row = ? WHERE rowid = ?"), Some(i64::MIN));
    while let Some(first) = from.take() {
        let mut page = Vec::new();
        for_each(db, &read, [first], |columns| {
            let key: i64 = columns.get(1)?;
            from = key.checked_add(1);
            page.extend(db.cipher.unseal(blob(columns, 0)?, table).ok().map(|old: Old| (key, old)));
            Ok(())
        })?;
        page.into_iter()
            .try_for_each(|(key, old)| db.change(&write, (db.cipher.seal(&convert(old)), key)).map(drop))?;
    }
    Ok(())
}

fn rewrite_outbox(db: &Database) -> Result<()> {
    let mut first_sharers = BTreeMap::new();
    // Whether a bulletin's messages share their body differs from member to member, and what they are charged must not.
    let is_plain = format_5::checkpoint(db)?.is_none();
    rewrite(db, "sent", |old: OutboxRow| {
        let OutboxRow {
            id, order, stream, position, body_len, sent_at_ms, deadline, keyed, progress, carriage, ..
        } = old;
        let OutboxRow { channel, content, shared_body, keying, changed, .. } = old;
        let shared = shared_body.filter(|_| is_plain && !progress.is_settled());
        let charge = Charge {
            shared_body: shared.map(|body| *first_sharers.entry(body.bytes().start).or_insert(order)),
            key_len: keying.as_ref().map_or(0, |keying| keying.key.len),
            ..Charge::default()
        };
        format_5::OutboxRow {
            id,
            order,
            stream,
            position,
            body_len,
            sent_at_ms,
            deadline,
            keyed,
            progress,
            carriage,
            charge,
            channel,
            content,
            shared_body,
            keying,
            changed,
        }
    })
}

/// Returns how many watermarks it added.
fn rewrite_records(db: &Database) -> Result<u64> {
    let mut tables = BTreeMap::<OfficeId, (usize, Option<Floor>)>::new();
    rewrite(db, "records", |old| {
        let (queue, Cursor { next, skipped, lost, known_from, rank, era, last_seq }) = match old {
            ChangedRecord::Cursor(queue, cursor) => (queue, cursor),
            ChangedRecord::Contact(peer, contact) => return Record::Contact(peer, contact.into()),
        };
        let (len, oldest) = tables.entry(queue.peer).or_default();
        *len += 1;
        if rank > 0 && oldest.is_none_or(|oldest| rank < oldest.rank) {
            *oldest = Some(Floor { incarnation: queue.incarnation, seq: last_seq, era, rank });
        }
        let channel = (rank > 0).then_some(queue.stream);
        Record::Cursor(queue, format_5::Cursor { next, skipped, lost, known_from, rank, era, last_seq, channel })
    })?;
    tables.retain(|_, (len, _)| *len >= FULL_TABLE);
    for (peer, (_, floor)) in &tables {
        let watermark = Watermark { floor: *floor, ..Watermark::default() };
        Record::Watermark(*peer, watermark).insert(db, RecordKey::Watermark(*peer))?;
    }
    Ok(tables.len() as u64)
}
