//! From formats 1 and 2 to format 5. They were not encrypted, so such a store is rebuilt, and the old files are erased.

use super::conversations::{Conversations, RecordKey};
use super::format_5::{self, Charge, Deadline, EpochState, InboxRow, OutboxRow, Record, StoredKeying, Totals};
use super::released::{self, BodyFile, RetryRow};
use super::{FIRST_ENCRYPTED, range_coded};
use crate::cipher::{DiskKey, unchecksummed};
use crate::content::bodies::{self, StoredContent};
use crate::database::commit_count::CommitCount;
use crate::database::{self, blob, for_each, scan};
use crate::rebuild::{NewStore, rebuild};
use crate::tables::keys;
use crate::tables::rows::LedgerRow;
use crate::{Error, Owner, Result};
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension};
use splitmesh_protocol::store::RetryKey;
use splitmesh_protocol::{Incarnation, Stream};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Shape;
use std::path::Path;

/// Stands for the shape of a message whose ledger is lost.
const NO_SHAPE: Shape = Shape { codec: 0, n: 0, z: 0, k: 0, share_len: 0 };

struct Copy<'a> {
    old: &'a Connection,
    old_bodies: BodyFile,
    new: &'a mut NewStore,
}

/// Connects to the database in `dir`, encrypting it first if need be. It then gets this `epoch_state`.
pub fn connect(dir: &Path, owner: Owner, key: &DiskKey, epoch_state: EpochState) -> Result<Connection> {
    let old = database::connect(dir)?;
    let format = database::format(&old)?;
    if format >= FIRST_ENCRYPTED {
        return Ok(old);
    }
    tracing::info!("encrypting the store");
    let row: Vec<u8> = old.query_row("SELECT row FROM totals", [], |row| row.get(0))?;
    let released: released::Totals = unchecksummed(&row, "the row of totals")?;
    if released.owner != owner {
        return Err(Error::Foreign);
    }
    CommitCount::open(dir, released.commits)?;

    let old_bodies = BodyFile(database::open_private(&dir.join(bodies::FILE))?);
    rebuild(dir, key, &format_5::SCHEMA, move |new| {
        let mut header = released.counts.header(epoch_state, &new.db.cipher);
        let mut copy = Copy { old: &old, old_bodies, new };
        let records = copy.live_rows(&released, &mut header)?;
        copy.settled()?;
        if format == 1 { copy.first_keys() } else { copy.history() }?;
        let released::Totals { commits, running_time, .. } = released;
        Ok(Totals { header, commits, owner, file: None, running_time, records, documents: 0, space: new.space })
    })?;
    database::connect(dir)
}

impl Copy<'_> {
    /// Says how many records it has made.
    fn live_rows(&mut self, old: &released::Totals, header: &mut format_5::Header) -> Result<u64> {
        let (mut conversations, counts, mut records) = (Conversations::default(), old.counts, Vec::new());
        scan(self.old, "outbox", counts.outbox_messages, |columns| {
            let row: released::SentRow = unchecksummed(blob(columns, 0)?, "a sent message")?;
            conversations.note_outgoing(row.id.incarnation);
            self.sent(row).map(|()| true)
        })?;
        scan(self.old, "inbox", counts.inbox_messages, |columns| {
            self.received(unchecksummed(blob(columns, 0)?, "an inbox entry")?).map(|()| true)
        })?;
        scan(self.old, "records", old.records, |columns| {
            let (key, value): (RecordKey, Vec<u8>) = unchecksummed(blob(columns, 0)?, "a record of a conversation")?;
            records.extend(conversations.convert(key, &value)?);
            Ok(true)
        })?;
        let mut starts = conversations.starts();
        header.start = starts.pop();
        records.extend(starts.into_iter().map(|it| (format_5::RecordKey::Start(it.number), Record::Start(it))));
        let count = records.len() as u64;
        records.into_iter().try_for_each(|(key, record)| record.insert(&self.new.db, key)).map(|()| count)
    }

    fn received(&mut self, old: released::InboxRow) -> Result<()> {
        let read = self.old_bodies.content(old.id, old.content);
        let (damaged, content) = (read.is_err(), self.new.copy_content(read)?);
        let row = InboxRow {
            id: old.id,
            order: old.position,
            stream: Stream::DEFAULT,
            position: old.id.seq,
            body_len: old.content.body.len,
            received_at_ms: None,
            stored_by: old.stored_by,
            sender_key: 0,
            in_doubt: old.redelivered,
            damaged,
            channel: None,
            sent_at_ms: None,
            content,
        };
        row.insert(&self.new.db)
    }

    /// The envelope gains no field, so that a keyed message keeps its shares.
    fn sent(&mut self, old: released::SentRow) -> Result<()> {
        let is_settled = old.progress.is_settled();
        let content = if is_settled {
            StoredContent::default()
        } else {
            self.new.copy_content(self.old_bodies.content(old.id, old.content))?
        };
        let keying = old.key.map(|key| self.keying(&old, (!is_settled).then_some(key))).transpose()?;
        let row = OutboxRow {
            carriage: Default::default(),
            id: old.id,
            order: old.order,
            stream: Stream::DEFAULT,
            position: old.id.seq,
            body_len: old.content.body.len,
            sent_at_ms: old.accepted_at * 1000,
            deadline: Deadline::Running(old.deadline),
            keyed: keying.is_some(),
            progress: old.progress,
            charge: Charge { key_len: keying.as_ref().map_or(0, |keying| keying.key.len), ..Charge::default() },
            channel: None,
            content,
            shared_body: None,
            keying,
            changed: old.changed,
        };
        row.insert(&self.new.db)
    }

    fn keying(&mut self, old: &released::SentRow, old_key: Option<released::Extent>) -> Result<StoredKeying> {
        let key =
            old_key.map(|key| self.new.copy_bytes(self.old_bodies.key(old.id, key))).transpose()?.unwrap_or_default();
        let mut find = self.old.prepare_cached("SELECT row FROM ledgers WHERE ord = ?")?;
        let row = find.query_row([old.order], |row| {
            Ok(unchecksummed::<LedgerRow>(row.get_ref(0)?.as_blob().unwrap_or_default(), ""))
        });
        let ledger = row.optional()?.and_then(Result::ok).filter(|ledger| ledger.id == old.id);
        if let Some(LedgerRow { ledger, .. }) = &ledger {
            self.new.db.insert_ledger(old.order, 1, ledger)?;
        }
        let (sharing, shape) = ledger.map_or((Incarnation(0), NO_SHAPE), |ledger| (ledger.sharing, ledger.shape));
        let exposure =
            old.exposure.clone().ok_or_else(|| Error::damaged(format!("message {} has no exposure", old.id)))?;
        Ok(StoredKeying { sharing, shape, exposure, key, ledger: old.order })
    }

    fn settled(&mut self) -> Result<()> {
        for_each(self.old, "SELECT row, ord, id, stage FROM settled", [], |columns| {
            if let Ok(row) = unchecksummed(blob(columns, 0)?, "a sent message") {
                return self.sent(row);
            }
            let id = released::id_from_column(columns.get(2).unwrap_or_default());
            let ([conversation, seq], recipient) =
                (self.new.db.cipher.id_columns(id), self.new.db.cipher.recipient_column(id.to));
            let sql = "INSERT OR IGNORE INTO sent VALUES (?, ?, ?, ?, ?, NULL, 0, NULL, x'')";
            self.new
                .db
                .change(sql, [columns.get(1)?, conversation, seq, recipient, columns.get(3).unwrap_or(0)])
                .map(drop)
        })
    }

    /// A damaged key stays damaged, so that a repeat is refused and not sent twice.
    fn key(&self, order: u64, sound: Option<RetryKey>, filed_under: [u8; 16]) -> Result<()> {
        match sound {
            Some(retry) => keys::insert(&self.new.db, order, retry),
            None => keys::insert_row(&self.new.db, order, filed_under, &[]),
        }
    }

    fn first_keys(&self) -> Result<()> {
        for_each(self.old, "SELECT row, ord, key FROM retries", [], |columns| {
            let row = unchecksummed(blob(columns, 0)?, "").ok();
            let sound = row.map(|RetryRow { key, fingerprint, .. }| RetryKey { key, fingerprint });
            self.key(columns.get(1)?, sound, columns.get(2).unwrap_or_default())
        })
    }

    fn history(&self) -> Result<()> {
        let cipher = &self.new.db.cipher;
        for_each(self.old, "SELECT row, ord FROM keys", [], |columns| {
            let (row, order) = (blob(columns, 0)?, columns.get(1)?);
            self.key(order, released::retry_key(order, row), row.first_chunk().copied().unwrap_or_default())
        })?;
        for_each(self.old, "SELECT row, span, uncollected FROM history", [], |columns| {
            let block = unchecksummed(blob(columns, 0)?, "").ok().and_then(range_coded::Block::repack);
            let block = block.map(|block| cipher.seal(&block));
            let values = (columns.get::<_, i64>(1)?, columns.get::<_, Value>(2)?, block.unwrap_or_default());
            self.new.db.change("INSERT INTO history VALUES (?, ?, ?)", values).map(drop)
        })?;
        for_each(self.old, "SELECT * FROM history_index", [], |columns| {
            let to = self.new.db.cipher.recipient_column(OfficeId(columns.get(0)?));
            self.new.db.add_to_index([to, columns.get(1)?, columns.get(2)?])
        })?;
        self.new.copy_plain_tables(self.old)
    }
}
