//! Copies a store of a released format into a new one. What is damaged in the old stays damaged in the new.

use super::conversations::{Conversations, RecordKey};
use super::released::{self, BodyFile, RetryRow};
use crate::store::bodies::{self, Bodies, StoredContent, space};
use crate::store::cipher::{DiskKey, unchecksummed};
use crate::store::commit_count::CommitCount;
use crate::store::database::{self, Database, NewDatabase, blob, for_each, scan};
use crate::store::error::unless_damaged;
use crate::store::rows::{Filed, InboxRow, LedgerRow, OutboxRow, Record, StoredKeying, Totals};
use crate::store::{Error, Result, keys};
use rangemap::RangeSet;
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use splitmesh_protocol::store::{Content, Deadline, Header, Incoming, Outgoing, RetryKey, Standing};
use splitmesh_protocol::{Incarnation, MessageId, Stream};
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_sharing::{Envelope, Shape};
use std::path::Path;

/// Stands for the shape of a message whose ledger is lost.
const NO_SHAPE: Shape = Shape { codec: 0, n: 0, z: 0, k: 0, share_len: 0 };

struct Copy<'a> {
    old: &'a Connection,
    old_bodies: BodyFile,
    db: Database,
    bodies: Bodies,
    totals: Totals,
}

pub fn copy(
    old: Connection,
    from: &Path,
    to: &Path,
    (owner, key): ((NetworkId, OfficeId), &DiskKey),
    standing: Standing,
) -> Result<()> {
    let row: Vec<u8> = old.query_row("SELECT row FROM totals", [], |row| row.get(0))?;
    let counts: released::Totals = unchecksummed(&row, "the row of totals")?;
    if counts.owner != owner {
        return Err(Error::Foreign);
    }
    CommitCount::open(from, counts.commits)?;
    let released::Totals { accepted, received, outbox_messages, outbox_bytes, inbox_messages, inbox_bytes, .. } =
        counts;
    let header = Header {
        accepted,
        received,
        outbox_messages,
        outbox_bytes,
        inbox_messages,
        inbox_bytes,
        standing,
        ..Header::default()
    };
    let totals = Totals { header, commits: counts.commits, running_time: counts.running_time, ..Totals::new(owner) };

    let (new, db) = NewDatabase::begin(to, &database::SCHEMA)?;
    let db = Database::lock(db, key)?;
    let bodies = Bodies::open(to, db.cipher.clone(), &RangeSet::new())?;
    let old_bodies = BodyFile(database::open_private(&from.join(bodies::FILE))?);
    let mut copy = Copy { old: &old, old_bodies, db, bodies, totals };
    copy.live_rows(&counts)?;
    copy.settled()?;
    if database::format(&old)? == 1 {
        copy.first_keys()?
    } else {
        copy.history()?
    }

    copy.db.change("INSERT INTO totals VALUES (?)", [copy.db.cipher.seal(&copy.totals)])?;
    copy.bodies.sync()?;
    new.finish(copy.db.into_connection())
}

impl Copy<'_> {
    fn live_rows(&mut self, counts: &released::Totals) -> Result<()> {
        let mut conversations = Conversations::default();
        scan(self.old, "outbox", counts.outbox_messages, |columns| {
            let row: released::SentRow = unchecksummed(blob(columns, 0)?, OutboxRow::WHAT)?;
            conversations.note_outgoing(row.id.run);
            self.sent(row).map(|()| true)
        })?;
        scan(self.old, "inbox", counts.inbox_messages, |columns| {
            self.received(unchecksummed(blob(columns, 0)?, InboxRow::WHAT)?).map(|()| true)
        })?;
        scan(self.old, "records", counts.records, |columns| {
            let (key, value): (RecordKey, Vec<u8>) = unchecksummed(blob(columns, 0)?, Record::WHAT)?;
            conversations.convert(key, &value)?.map_or(Ok(()), |record| self.record(&record)).map(|()| true)
        })?;
        let mut starts = conversations.starts();
        self.totals.header.start = starts.pop();
        starts.into_iter().try_for_each(|start| self.record(&Record::Start(start)))
    }

    fn record(&mut self, record: &Record) -> Result<()> {
        self.totals.records += 1;
        self.db.insert(record)
    }

    /// Says too whether it is damaged.
    fn content(&mut self, id: MessageId, old: released::StoredContent) -> Result<(StoredContent, bool)> {
        let content = unless_damaged(self.old_bodies.content(id, old))?;
        let nothing = Content { envelope: Envelope::default(), body: Default::default() };
        let stored = self.bodies.write_content(content.as_ref().unwrap_or(&nothing))?;
        self.totals.space += space(&[stored.bytes()]);
        Ok(if content.is_some() { (stored, false) } else { (stored.spoilt(), true) })
    }

    fn received(&mut self, old: released::InboxRow) -> Result<()> {
        let (content, damaged) = self.content(old.id, old.content)?;
        let message = Incoming {
            id: old.id,
            order: old.position,
            stream: Stream::DEFAULT,
            position: old.id.seq,
            body_len: old.content.body.len,
            received_at_ms: None,
            stored_by: old.stored_by,
            in_doubt: old.redelivered,
            damaged,
        };
        self.db.insert(&InboxRow { message, channel: None, sent_at_ms: None, content })
    }

    /// The envelope gains no field, so that a keyed message keeps its shares.
    fn sent(&mut self, old: released::SentRow) -> Result<()> {
        let is_settled = old.progress.is_settled();
        let content = if is_settled { StoredContent::default() } else { self.content(old.id, old.content)?.0 };
        let keying = old.key.map(|key| self.keying(&old, (!is_settled).then_some(key))).transpose()?;
        let message = Outgoing {
            id: old.id,
            order: old.order,
            stream: Stream::DEFAULT,
            position: old.id.seq,
            body_len: old.content.body.len,
            sent_at_ms: old.accepted_at * 1000,
            deadline: Deadline::Running(old.deadline),
            keyed: keying.is_some(),
            progress: old.progress,
        };
        self.db.insert(&OutboxRow { message, channel: None, content, keying, changed: old.changed })
    }

    fn keying(&mut self, old: &released::SentRow, old_key: Option<released::Extent>) -> Result<StoredKeying> {
        let mut key = Default::default();
        if let Some(old_key) = old_key {
            let bytes = unless_damaged(self.old_bodies.key(old.id, old_key))?;
            let stored = self.bodies.write(bytes.as_deref().unwrap_or_default())?;
            self.totals.space += space(&[stored.bytes()]);
            key = if bytes.is_some() { stored } else { stored.spoilt() };
        }
        let mut find = self.old.prepare_cached("SELECT row FROM ledgers WHERE ord = ?")?;
        let row = find.query_row([old.order], |row| {
            Ok(unchecksummed::<LedgerRow>(row.get_ref(0)?.as_blob().unwrap_or_default(), ""))
        });
        let ledger = row.optional()?.and_then(Result::ok).filter(|ledger| ledger.id == old.id);
        if let Some(LedgerRow { ledger, .. }) = &ledger {
            self.db.insert_ledger(old.order, 1, ledger)?;
        }
        let (sharing, shape) = ledger.map_or((Incarnation(0), NO_SHAPE), |ledger| (ledger.sharing, ledger.shape));
        let exposure =
            old.exposure.clone().ok_or_else(|| Error::damaged(format!("message {} has no exposure", old.id)))?;
        Ok(StoredKeying { sharing, shape, exposure, key, ledger: old.order })
    }

    fn settled(&mut self) -> Result<()> {
        for_each(self.old, ("SELECT row, ord, id, stage FROM settled", []), |columns| {
            if let Ok(row) = unchecksummed(blob(columns, 0)?, OutboxRow::WHAT) {
                return self.sent(row);
            }
            let id = released::id_from_column(columns.get(2).unwrap_or_default());
            let ([conversation, seq], recipient) =
                (self.db.cipher.id_columns(id), self.db.cipher.recipient_column(id.to));
            let sql = "INSERT OR IGNORE INTO sent VALUES (?, ?, ?, ?, ?, NULL, 0, NULL, x'')";
            self.db.change(sql, [columns.get(1)?, conversation, seq, recipient, columns.get(3).unwrap_or(0)]).map(drop)
        })
    }

    /// A damaged key stays damaged, so that a repeat is refused and not sent twice.
    fn key(&self, order: u64, sound: Option<RetryKey>, filed_under: [u8; 16]) -> Result<()> {
        match sound {
            Some(retry) => keys::insert(&self.db, order, retry),
            None => keys::insert_row(&self.db, order, filed_under, &[]),
        }
    }

    fn first_keys(&self) -> Result<()> {
        for_each(self.old, ("SELECT row, ord, key FROM retries", []), |columns| {
            let row = unchecksummed(blob(columns, 0)?, "").ok();
            let sound = row.map(|RetryRow { key, fingerprint, .. }| RetryKey { key, fingerprint });
            self.key(columns.get(1)?, sound, columns.get(2).unwrap_or_default())
        })
    }

    fn history(&self) -> Result<()> {
        let cipher = &self.db.cipher;
        for_each(self.old, ("SELECT row, ord FROM keys", []), |columns| {
            let (row, order) = (blob(columns, 0)?, columns.get(1)?);
            self.key(order, released::retry_key(order, row), row.first_chunk().copied().unwrap_or_default())
        })?;
        for_each(self.old, ("SELECT row, span, uncollected FROM history", []), |columns| {
            let block = unchecksummed(blob(columns, 0)?, "").map(|block| cipher.seal(&released::upgrade_block(block)));
            let values = (columns.get::<_, i64>(1)?, columns.get::<_, Value>(2)?, block.unwrap_or_default());
            self.db.change("INSERT INTO history VALUES (?, ?, ?)", values).map(drop)
        })?;
        for_each(self.old, ("SELECT * FROM history_index", []), |columns| {
            let values = [cipher.recipient_column(OfficeId(columns.get(0)?)), columns.get(1)?, columns.get(2)?];
            self.db.change("INSERT INTO history_index VALUES (?, ?, ?)", values).map(drop)
        })?;
        for (table, width) in [("runs", 3), ("expiries", 3), ("forgotten_early", 2)] {
            let insert = format!("INSERT INTO {table} VALUES ({})", vec!["?"; width].join(", "));
            for_each(self.old, (&format!("SELECT * FROM {table}"), []), |columns| {
                let values = (0..width).map(|at| columns.get::<_, Value>(at)).collect::<rusqlite::Result<Vec<_>>>()?;
                self.db.change(&insert, params_from_iter(values)).map(drop)
            })?;
        }
        Ok(())
    }
}
