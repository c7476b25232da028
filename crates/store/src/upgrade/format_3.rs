//! From format 3, which was encrypted as this one is. Its rows are rewritten in place, in one transaction.
//!
//! The types here are that format's, and must not change. Those that they borrow may only gain variants at their ends.

use super::released::Counts;
use crate::Owner;
use crate::bodies::{Extent, StoredContent};
use crate::commit_count::CommitCount;
use crate::database::{self, Database, FileId, blob, for_each};
use crate::rows::{self, Filed, Record, StoredKeying};
use crate::{Error, Result};
use serde::Deserialize;
use splitmesh_protocol::store::{
    self, Carriage, Charge, Deadline, EpochState, Era, Floor, OutboxUsage, Progress, Round, Route, Start, Watermark,
};
use splitmesh_protocol::{Incarnation, MessageId, QueueId, Ranges, StoreId, Stream, Time};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::path::Path;

/// Rows in memory at once.
const PAGE: usize = 4096;
/// With so many cursors for one sender, it forgot the oldest and kept no record of that.
const FULL_TABLE: usize = 1024;

#[derive(Deserialize)]
struct Totals {
    counts: Counts,
    start: Option<Start>,
    epoch_state: EpochState,
    clock_offset: Option<(Time, bool)>,
    commits: u64,
    owner: Owner,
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

impl From<Contact> for store::Contact {
    fn from(Contact { incarnation, offered_by, doubts, store, round }: Contact) -> Self {
        let round = round.map(|(number, route)| Box::new(Round { number, route, held_since: None, has_moved: false }));
        Self { incarnation, offered_by, doubts, store, round, ..Self::default() }
    }
}

/// To format 4, and does nothing to a later one. With `dir`, a database that has lost its end is refused first.
pub fn upgrade(db: &Database, dir: Option<&Path>) -> Result<()> {
    if database::format(db)? != 3 {
        return Ok(());
    }
    let old = db.all::<Totals>("SELECT row FROM totals", [], "the row of totals")?.pop();
    let old = old.ok_or_else(|| Error::damaged("the row of totals is missing"))?;
    dir.map(|dir| CommitCount::open(dir, old.commits)).transpose()?;
    tracing::info!(format = database::FORMAT, "upgrading the store");
    // After a failure the caller drops the connection, which undoes this.
    db.execute_batch("SAVEPOINT upgrade")?;
    let (outbox_bytes, watermarks) = (rewrite_outbox(db)?, rewrite_records(db)?);
    let Totals {
        counts,
        start,
        epoch_state,
        clock_offset,
        commits,
        owner,
        file,
        running_time,
        records,
        documents,
        space,
    } = old;
    let header = store::Header { outbox_bytes, start, clock_offset, ..counts.header(epoch_state, &db.cipher) };
    let totals =
        rows::Totals { header, commits, owner, file, running_time, records: records + watermarks, documents, space };
    db.change("UPDATE totals SET row = ?", [db.cipher.seal(&totals)])?;
    db.execute_batch(database::CATALOG_TABLE)?;
    db.pragma_update(None, "user_version", 4)?;
    Ok(db.execute_batch("RELEASE upgrade")?)
}

/// Replaces each row that decodes as `Old`, in the order of its key. A damaged row stays as it is, for a start to find.
fn rewrite<Old: serde::de::DeserializeOwned, New: Filed>(
    db: &Database,
    mut convert: impl FnMut(Old) -> New,
) -> Result<()> {
    let read = format!("SELECT row, rowid FROM {} WHERE rowid >= ? ORDER BY rowid LIMIT {PAGE}", New::TABLE);
    let (write, mut from) = (format!("UPDATE {} SET row = ? WHERE rowid = ?", New::TABLE), Some(i64::MIN));
    while let Some(first) = from.take() {
        let mut page = Vec::new();
        for_each(db, &read, [first], |columns| {
            let key: i64 = columns.get(1)?;
            from = key.checked_add(1);
            page.extend(db.cipher.unseal(blob(columns, 0)?, New::WHAT).ok().map(|old: Old| (key, old)));
            Ok(())
        })?;
        page.into_iter()
            .try_for_each(|(key, old)| db.change(&write, (db.cipher.seal(&convert(old)), key)).map(drop))?;
    }
    Ok(())
}

/// Returns the disk that the unsettled messages take.
fn rewrite_outbox(db: &Database) -> Result<u64> {
    let (mut usage, mut first_sharers) = (OutboxUsage::default(), BTreeMap::new());
    // Whether a bulletin's messages share their body differs from member to member, and what they are charged must not.
    let is_plain = db.replication()?.is_none();
    rewrite(db, |old: OutboxRow| {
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
        let message = store::Outgoing {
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
        };
        if !progress.is_settled() {
            usage.add(&message);
        }
        rows::OutboxRow { message, channel, content, shared_body, keying, changed }
    })?;
    Ok(usage.bytes())
}

/// Returns how many watermarks it added.
fn rewrite_records(db: &Database) -> Result<u64> {
    let mut tables = BTreeMap::<OfficeId, (usize, Option<Floor>)>::new();
    rewrite(db, |old| {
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
        Record::Cursor(queue, store::Cursor { next, skipped, lost, known_from, rank, era, last_seq, channel })
    })?;
    tables.retain(|_, (len, _)| *len >= FULL_TABLE);
    for (peer, (_, floor)) in &tables {
        db.insert(&Record::Watermark(*peer, Watermark { floor: *floor, ..Watermark::default() }))?;
    }
    Ok(tables.len() as u64)
}
