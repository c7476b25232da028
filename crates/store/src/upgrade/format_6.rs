//! From format 5 to this version's, in a copy that is not yet in use.
//!
//! Each member does this alone, and all must come to the same. So it depends only on the rows: on no clock, and on no
//! content, which a member may not hold.

use super::format_5 as old;
use crate::Result;
use crate::database::{self, Database, blob, for_each};
use crate::tables::rows::{Filed, InboxRow, OutboxRow, Record, Replication, StoredKeying, Totals};
use rusqlite::Connection;
use serde::de::DeserializeOwned;
use splitmesh_protocol::store::{Charge, Cursor, Header, Incoming, Outgoing, Start};

/// What takes more than one row at a time. Each finds every row in this version's form, and keeps the totals true.
const STEPS: &[fn(&Database, &mut Totals) -> Result<()>] = &[super::forgotten::mark, count_packed];

fn count_packed(db: &Database, totals: &mut Totals) -> Result<()> {
    totals.packed =
        db.query_row("SELECT max(0, ? - count(*)) FROM sent", [totals.header.accepted], |row| row.get(0))?;
    Ok(())
}

/// `before_steps` runs once the rows are in this version's form.
pub fn upgrade(db: &Database, before_steps: impl FnOnce() -> Result<()>) -> Result<()> {
    // After a failure the caller drops the connection, which undoes this.
    db.execute_batch("SAVEPOINT upgrade")?;
    let mut totals = Totals::from(super::totals::<old::Totals>(db)?);
    [OutboxRow::TABLE, InboxRow::TABLE, Record::TABLE].into_iter().try_for_each(|table| set_aside(db, table))?;
    let wanted = Connection::open_in_memory()?;
    database::SCHEMA.sql.iter().try_for_each(|sql| wanted.execute_batch(sql))?;
    lacking(db, &wanted)?.iter().try_for_each(|object| db.execute_batch(&object.sql))?;

    convert(db, |row: old::OutboxRow| Some(OutboxRow::from(row)))?;
    convert(db, |row: old::InboxRow| Some(InboxRow::from(row)))?;
    totals.records -= convert(db, record)?;
    before_steps()?;
    STEPS.iter().try_for_each(|step| step(db, &mut totals))?;

    for Object { kind, name, .. } in lacking(&wanted, db)? {
        db.execute_batch(&format!("DROP {kind} IF EXISTS {name}"))?;
    }
    db.change("UPDATE totals SET row = ?", [db.cipher.seal(&totals)])?;
    db.pragma_update(None, "user_version", database::FORMAT)?;
    Ok(db.execute_batch("RELEASE upgrade")?)
}

/// A table, an index or a trigger.
struct Object {
    kind: String,
    name: String,
    sql: String,
}

fn objects(db: &Connection, table: &str) -> Result<Vec<Object>> {
    let sql = "SELECT type, name, sql FROM sqlite_schema WHERE sql NOT NULL AND tbl_name GLOB ? ORDER BY rowid";
    let mut found = Vec::new();
    for_each(db, sql, [table], |columns| {
        found.push(Object { kind: columns.get(0)?, name: columns.get(1)?, sql: columns.get(2)? });
        Ok(())
    })?;
    Ok(found)
}

/// What `db` lacks of `other`.
fn lacking(db: &Connection, other: &Connection) -> Result<Vec<Object>> {
    let (own, mut others) = (objects(db, "*")?, objects(other, "*")?);
    others.retain(|object| own.iter().all(|it| it.name != object.name));
    Ok(others)
}

/// Frees the names of a table and of its indexes.
fn set_aside(db: &Database, table: &str) -> Result<()> {
    for index in objects(db, table)?.iter().filter(|object| object.kind == "index") {
        db.execute_batch(&format!("DROP INDEX {}", index.name))?;
    }
    Ok(db.execute_batch(&format!("ALTER TABLE {table} RENAME TO old_{table}"))?)
}

/// Fills a table from the one that was set aside, and says how many rows `change` has left out. A damaged row is kept
/// as it is, so that it still reads as damaged.
fn convert<Old: DeserializeOwned, New: Filed>(db: &Database, change: impl Fn(Old) -> Option<New>) -> Result<u64> {
    let (table, mut left_out) = (New::TABLE, 0);
    let in_both =
        "SELECT group_concat(name) FROM pragma_table_info(?1) JOIN pragma_table_info('old_' || ?1) USING (name)";
    let columns: String = db.query_row(in_both, [table], |row| row.get(0))?;
    let keep = format!("INSERT INTO {table} ({columns}) SELECT {columns} FROM old_{table} WHERE rowid = ?");
    for_each(db, &format!("SELECT row, rowid FROM old_{table}"), [], |columns| {
        match db.cipher.unseal(blob(columns, 0)?, New::WHAT).map(&change) {
            Ok(Some(row)) => db.insert(&row)?,
            Ok(None) => left_out += 1,
            Err(_) => drop(db.change(&keep, [columns.get::<_, i64>(1)?])?),
        }
        Ok(())
    })?;
    Ok(left_out)
}

impl From<old::Totals> for Totals {
    fn from(old: old::Totals) -> Self {
        let header = Header {
            accepted: old.header.accepted,
            received: old.header.received,
            outbox_messages: old.header.outbox_messages,
            outbox_bytes: old.header.outbox_bytes,
            inbox_messages: old.header.inbox_messages,
            inbox_bytes: old.header.inbox_bytes,
            start: old.header.start.map(Start::from),
            epoch_state: old.header.epoch_state,
            clock_offset: old.header.clock_offset,
            stream_key: old.header.stream_key,
            outbox_pieces: 0,
            inbox_pieces: 0,
            uploads: 0,
            unwitnessed_at: None,
        };
        let old::Totals { commits, owner, file, running_time, records, documents, space, .. } = old;
        Self { header, commits, owner, file, running_time, records, documents, packed: 0, space, may_be_copy: false }
    }
}

impl From<old::OutboxRow> for OutboxRow {
    fn from(old: old::OutboxRow) -> Self {
        let old::Charge { account, shared_body, key_len, is_released } = old.charge;
        let message = Outgoing {
            id: old.id,
            order: old.order,
            stream: old.stream,
            position: old.position,
            body_len: old.body_len,
            sent_at_ms: old.sent_at_ms,
            deadline: old.deadline,
            keyed: old.keyed,
            rescues: 0,
            progress: old.progress,
            carriage: old.carriage,
            charge: Charge { account, shared_body, key_len, is_released },
            piece: None,
            expanded_len: None,
        };
        let old::OutboxRow { channel, content, shared_body, keying, changed, .. } = old;
        Self {
            message,
            channel,
            content,
            shared_body,
            keying: keying.map(Into::into),
            changed,
            rejection: None,
            accepted: None,
            times: Default::default(),
            digest: None,
            parcels: Vec::new(),
        }
    }
}

impl From<old::StoredKeying> for StoredKeying {
    fn from(old::StoredKeying { sharing, shape, exposure, key, ledger }: old::StoredKeying) -> Self {
        Self {
            sharing,
            shape,
            exposure,
            key: Some(key),
            ledger,
            earlier: Vec::new(),
            patches: Vec::new(),
            patch_key_at: None,
        }
    }
}

impl From<old::InboxRow> for InboxRow {
    fn from(old: old::InboxRow) -> Self {
        let message = Incoming {
            id: old.id,
            order: old.order,
            stream: old.stream,
            position: old.position,
            body_len: old.body_len,
            received_at_ms: old.received_at_ms,
            stored_by: old.stored_by,
            sender_key: old.sender_key,
            in_doubt: old.in_doubt,
            damaged: old.damaged,
            piece: None,
            expanded_len: None,
        };
        Self {
            message,
            channel: old.channel,
            sent_at_ms: old.sent_at_ms,
            is_date_in_doubt: false,
            content: old.content,
            digest: None,
        }
    }
}

impl From<old::Start> for Start {
    fn from(old::Start { number, incarnation, era, had_mail, stopped_cleanly }: old::Start) -> Self {
        Self {
            number,
            incarnation,
            era,
            had_mail,
            stopped_cleanly,
            is_unwitnessed: false,
            is_quiet: false,
            keyings: 0,
            first_offset: None,
            dating: Default::default(),
            accepted_before: None,
            secret: None,
        }
    }
}

impl From<old::Cursor> for Cursor {
    fn from(old::Cursor { next, skipped, lost, known_from, rank, era, last_seq, channel }: old::Cursor) -> Self {
        Self {
            next,
            skipped,
            lost,
            known_from,
            rank,
            era,
            last_seq,
            channel,
            unfinished: None,
            rejections: None,
            authors: None,
            origin: None,
            last_sharing: None,
            retired_count: 0,
            trail: Default::default(),
            recent: Default::default(),
        }
    }
}

/// `None` if it has no use any more.
fn record(old: old::Record) -> Option<Record> {
    Some(match old {
        old::Record::Cursor(queue, cursor) => Record::Cursor(queue, cursor.into()),
        old::Record::Contact(peer, contact) => Record::Contact(peer, contact.into()),
        old::Record::Start(start) => Record::Start(start.into()),
        old::Record::Numbering(to, numbering) => Record::Numbering(to, numbering),
        old::Record::Replication { checkpoint, position, view, shard_map } => {
            Record::Replication(Replication { checkpoint, position, view, shard_map, refusals: 0 })
        }
        old::Record::Lease(key, lease) => Record::Lease(key, lease),
        old::Record::Watermark(peer, old::Watermark { floor, above }) => {
            Record::Watermark(peer, splitmesh_protocol::store::Watermark { floor, above, ..Default::default() })
        }
        old::Record::Members(member, members) => Record::Members(member, members.into()),
        old::Record::UnsignedUntil(_) => return None,
        old::Record::KeyReturn(key_return) => Record::KeyReturn(key_return),
    })
}
