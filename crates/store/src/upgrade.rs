//! From the released formats. 1 and 2 were not encrypted, so such a store is rebuilt, and the old files are erased.

mod conversations;
pub mod format_3;
mod range_coded;
mod released;

pub use released::schema as released_schema;

use crate::Owner;
use crate::bodies::{self, StoredContent};
use crate::cipher::{DiskKey, unchecksummed};
use crate::commit_count::CommitCount;
use crate::database::{self, Database, blob, for_each, scan};
use crate::mend::suspect;
use crate::rebuild::{NewStore, rebuild};
use crate::rows::{Filed, InboxRow, LedgerRow, OutboxRow, Record, StoredKeying, Totals};
use crate::{Error, Result, keys};
use conversations::{Conversations, RecordKey};
use released::{BodyFile, RetryRow};
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension};
use splitmesh_protocol::store::{Charge, Deadline, EpochState, Incoming, Outgoing, RetryKey, Stored};
use splitmesh_protocol::{Incarnation, Stream, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Shape;
use std::path::Path;

pub const FIRST_ENCRYPTED: u32 = 3;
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
    tracing::info!(format = database::FORMAT, "upgrading and encrypting the store");
    let row: Vec<u8> = old.query_row("SELECT row FROM totals", [], |row| row.get(0))?;
    let released: released::Totals = unchecksummed(&row, "the row of totals")?;
    if released.owner != owner {
        return Err(Error::Foreign);
    }
    CommitCount::open(dir, released.commits)?;
    let totals = Totals { commits: released.commits, running_time: released.running_time, ..Totals::new(owner) };

    let old_bodies = BodyFile(database::open_private(&dir.join(bodies::FILE))?);
    rebuild(dir, key, totals, move |new| {
        new.totals.header = released.counts.header(epoch_state, &new.db.cipher);
        let mut copy = Copy { old: &old, old_bodies, new };
        copy.live_rows(&released)?;
        copy.settled()?;
        if format == 1 { copy.first_keys() } else { copy.history() }
    })?;
    database::connect(dir)
}

/// No row changes, but from here on rows and the members' log can hold what 0.4 would misread.
/// `totals` and `stored` are as they were read, and gain the record that it adds.
pub fn from_format_4(db: &Database, totals: &mut Totals, stored: &mut Stored) -> Result<()> {
    if database::format(db)? == 4 {
        db.execute_batch(database::SECOND_INDEX_OF_KEYS)?;
        db.execute_batch(database::SECOND_INDEX_OF_HISTORY)?;
        for table in ["history_index", "runs"] {
            let fill = format!("INSERT OR IGNORE INTO {table}_again SELECT * FROM {table}");
            match db.change(&fill, []) {
                // A bad page of the history keeps no office from starting, and mending it fills both.
                Err(error @ Error::Damaged(_)) => suspect(db, &error),
                filled => filled.map(drop)?,
            }
        }
        // After a failure the caller drops the connection, which undoes this.
        db.execute_batch("SAVEPOINT upgrade")?;
        let record = Record::UnsignedUntil(Time::MAX);
        db.insert(&record)?;
        record.add_to(stored);
        totals.records += 1;
        db.change("UPDATE totals SET row = ?", [db.cipher.seal(&Totals { records: totals.records, ..db.totals()? })])?;
        db.pragma_update(None, "user_version", database::FORMAT)?;
        db.execute_batch("RELEASE upgrade")?;
    }
    Ok(())
}

impl Copy<'_> {
    fn live_rows(&mut self, released::Totals { counts, records, .. }: &released::Totals) -> Result<()> {
        let mut conversations = Conversations::default();
        scan(self.old, "outbox", counts.outbox_messages, |columns| {
            let row: released::SentRow = unchecksummed(blob(columns, 0)?, OutboxRow::WHAT)?;
            conversations.note_outgoing(row.id.incarnation);
            self.sent(row).map(|()| true)
        })?;
        scan(self.old, "inbox", counts.inbox_messages, |columns| {
            self.received(unchecksummed(blob(columns, 0)?, InboxRow::WHAT)?).map(|()| true)
        })?;
        scan(self.old, "records", *records, |columns| {
            let (key, value): (RecordKey, Vec<u8>) = unchecksummed(blob(columns, 0)?, Record::WHAT)?;
            conversations.convert(key, &value)?.map_or(Ok(()), |record| self.record(&record)).map(|()| true)
        })?;
        let mut starts = conversations.starts();
        self.new.totals.header.start = starts.pop();
        starts.into_iter().try_for_each(|start| self.record(&Record::Start(start)))
    }

    fn record(&mut self, record: &Record) -> Result<()> {
        self.new.totals.records += 1;
        self.new.db.insert(record)
    }

    fn received(&mut self, old: released::InboxRow) -> Result<()> {
        let read = self.old_bodies.content(old.id, old.content);
        let (damaged, content) = (read.is_err(), self.new.copy_content(read)?);
        let message = Incoming {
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
        };
        self.new.db.insert(&InboxRow { message, channel: None, sent_at_ms: None, content })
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
        let message = Outgoing {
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
        };
        self.new.db.insert(&OutboxRow {
            message,
            channel: None,
            content,
            shared_body: None,
            keying,
            changed: old.changed,
        })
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
            if let Ok(row) = unchecksummed(blob(columns, 0)?, OutboxRow::WHAT) {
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
            self.new.db.index_block(OfficeId(columns.get(0)?), columns.get(1)?, columns.get(2)?)
        })?;
        self.new.copy_plain_tables(self.old)
    }
}
