//! The tables and rows of formats 4 and 5, to which every earlier format is brought first. Nothing here may change.
//!
//! The types that it borrows may only gain variants at their ends. To change one otherwise, copy it here first.

use crate::cipher::Cipher;
use crate::content::bodies::{Extent, StoredContent};
use crate::database::{self, Database, FileId, Schema};
use crate::{Owner, Result};
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};
use splitmesh_flow::Exposure;
use splitmesh_placement::{EarlierMembers, MemberId};
pub use splitmesh_protocol::store::earlier::{Contact, Round};
pub use splitmesh_protocol::store::{
    Account, Carriage, Deadline, EpochState, Era, Floor, KeyReturn, Lease, LeaseKey, Numbering, Progress, Route,
};
use splitmesh_protocol::{Incarnation, MessageId, QueueId, Ranges, ShardMap, Stream, StreamKey, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Shape;

/// Format 3 has the first of these tables. Format 5 also had each index of the history twice, which no backup holds.
pub const SCHEMA: Schema = Schema {
    format: 5,
    tables: &[
        "keyring",
        "totals",
        "sent",
        "ledgers",
        "inbox",
        "records",
        "documents",
        "keys",
        "history",
        "history_index",
        "runs",
        "expiries",
        "forgotten_early",
        "copies",
    ],
    sql: &[LIVE_TABLES, HISTORY_TABLES, CATALOG_TABLE],
};

const LIVE_TABLES: &str = "
    CREATE TABLE keyring (row BLOB NOT NULL);
    CREATE TABLE totals (row BLOB NOT NULL);
    CREATE TABLE sent (ord INTEGER PRIMARY KEY, conversation INTEGER, seq INTEGER, recipient INTEGER, stage INTEGER,
                       queue INTEGER, position INTEGER, deadline INTEGER, row BLOB, UNIQUE (conversation, seq));
    CREATE INDEX sent_by_queue ON sent (queue, position) WHERE queue IS NOT NULL;
    CREATE INDEX sent_by_deadline ON sent (deadline) WHERE deadline IS NOT NULL;
    CREATE TABLE ledgers (number INTEGER PRIMARY KEY, users INTEGER, row BLOB);
    CREATE TABLE inbox (ord INTEGER PRIMARY KEY, conversation INTEGER, seq INTEGER, channel INTEGER, sender INTEGER,
                        row BLOB, UNIQUE (conversation, seq));
    CREATE INDEX inbox_by_channel ON inbox (channel);
    CREATE INDEX inbox_by_channel_and_sender ON inbox (channel, sender);
    CREATE TABLE records (key INTEGER PRIMARY KEY, row BLOB);
    CREATE TABLE documents (name INTEGER PRIMARY KEY, row BLOB);
";

/// As in format 2.
pub const HISTORY_TABLES: &str = "
    CREATE TABLE keys (ord INTEGER PRIMARY KEY, prefix INTEGER, row BLOB);
    CREATE INDEX keys_by_prefix ON keys (prefix);
    CREATE TABLE history (span INTEGER PRIMARY KEY, uncollected INTEGER, row BLOB);
    CREATE INDEX history_uncollected ON history (span) WHERE uncollected;
    CREATE TABLE history_index (recipient INTEGER, ord INTEGER, seq INTEGER, PRIMARY KEY (recipient, ord)) WITHOUT ROWID;
    CREATE TABLE runs (run INTEGER PRIMARY KEY, first INTEGER, last INTEGER);
    CREATE TABLE expiries (what INTEGER, hour INTEGER, span INTEGER, PRIMARY KEY (what, hour, span)) WITHOUT ROWID;
    CREATE TABLE forgotten_early (only INTEGER PRIMARY KEY, messages INTEGER);
";

pub const CATALOG_TABLE: &str = "CREATE TABLE IF NOT EXISTS copies (address INTEGER PRIMARY KEY, row BLOB);";

#[derive(Serialize, Deserialize)]
pub struct Totals {
    pub header: Header,
    pub commits: u64,
    pub owner: Owner,
    pub file: Option<FileId>,
    pub running_time: Time,
    pub records: u64,
    pub documents: u64,
    pub space: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub accepted: u64,
    pub received: u64,
    pub outbox_messages: u64,
    pub outbox_bytes: u64,
    pub inbox_messages: u64,
    pub inbox_bytes: u64,
    pub start: Option<Start>,
    pub epoch_state: EpochState,
    pub clock_offset: Option<(Time, bool)>,
    pub stream_key: StreamKey,
}

#[derive(Serialize, Deserialize)]
pub struct OutboxRow {
    pub id: MessageId,
    pub order: u64,
    pub stream: Stream,
    pub position: u64,
    pub body_len: u32,
    pub sent_at_ms: u64,
    pub deadline: Deadline,
    pub keyed: bool,
    pub progress: Progress,
    pub carriage: Carriage,
    pub charge: Charge,
    pub channel: Option<String>,
    pub content: StoredContent,
    pub shared_body: Option<Extent>,
    pub keying: Option<StoredKeying>,
    pub changed: Time,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Charge {
    pub account: Account,
    /// Its highest bit marks the piece of a file.
    pub shared_body: Option<u64>,
    pub key_len: u32,
    pub is_released: bool,
}

#[derive(Serialize, Deserialize)]
pub struct StoredKeying {
    pub sharing: Incarnation,
    pub shape: Shape,
    pub exposure: Exposure,
    pub key: Extent,
    pub ledger: u64,
}

#[derive(Serialize, Deserialize)]
pub struct InboxRow {
    pub id: MessageId,
    pub order: u64,
    pub stream: Stream,
    pub position: u64,
    pub body_len: u32,
    pub received_at_ms: Option<u64>,
    pub stored_by: Incarnation,
    pub sender_key: u64,
    pub in_doubt: bool,
    pub damaged: bool,
    pub channel: Option<String>,
    pub sent_at_ms: Option<u64>,
    pub content: StoredContent,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Cursor(QueueId, Cursor),
    Contact(OfficeId, Contact),
    Start(Start),
    Numbering(OfficeId, Numbering),
    Replication { checkpoint: Vec<u8>, position: u64, view: u32, shard_map: ShardMap },
    Lease(LeaseKey, Lease),
    Watermark(OfficeId, Watermark),
    Members(MemberId, EarlierMembers),
    UnsignedUntil(Time),
    KeyReturn(KeyReturn),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    pub number: u64,
    pub incarnation: Incarnation,
    pub era: Era,
    pub had_mail: bool,
    pub stopped_cleanly: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Cursor {
    pub next: u64,
    pub skipped: Ranges,
    pub lost: Ranges,
    pub known_from: u64,
    pub rank: u64,
    pub era: Era,
    pub last_seq: u64,
    pub channel: Option<Stream>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Watermark {
    pub floor: Option<Floor>,
    pub above: std::collections::BTreeMap<Incarnation, u64>,
}

/// Those under which the earlier upgrades file a record, or look for one.
#[derive(Serialize)]
pub enum RecordKey {
    Cursor(QueueId),
    Contact(OfficeId),
    Start(u64),
    _Numbering,
    Replication,
    _Lease,
    Watermark(OfficeId),
}

impl OutboxRow {
    pub fn insert(&self, db: &Database) -> Result<()> {
        let (cipher, &Self { id, order, stream, position, progress, .. }) = (&db.cipher, self);
        let [conversation, seq] = cipher.id_columns(id);
        let queue = QueueId { peer: id.to, stream, incarnation: id.incarnation };
        let queue = (!progress.is_settled()).then(|| cipher.queue_column(queue));
        let deadline = progress.awaits_deadline().then(|| self.deadline_column());
        let (recipient, stage) = (cipher.recipient_column(id.to), crate::Stage::from(progress) as i64);
        let values = (order, conversation, seq, recipient, stage, queue, position, deadline, cipher.seal(self));
        db.change("INSERT INTO sent VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", values).map(drop)
    }

    fn deadline_column(&self) -> i64 {
        let nanos = |time: Time| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
        match self.deadline {
            Deadline::Running(time) => i64::MIN + nanos(time),
            Deadline::Network(time) => nanos(time),
        }
    }
}

impl InboxRow {
    pub fn insert(&self, db: &Database) -> Result<()> {
        let (cipher, [conversation, seq]) = (&db.cipher, db.cipher.id_columns(self.id));
        let (channel, sender) = (cipher.channel_column(&self.channel), cipher.sender_column(self.id.from));
        let values = (self.order, conversation, seq, channel, sender, cipher.seal(self));
        db.change("INSERT INTO inbox VALUES (?, ?, ?, ?, ?, ?)", values).map(drop)
    }
}

impl Record {
    pub fn insert(&self, db: &Database, key: RecordKey) -> Result<()> {
        db.change("INSERT INTO records VALUES (?, ?)", (key.column(&db.cipher), db.cipher.seal(self))).map(drop)
    }
}

impl RecordKey {
    fn column(&self, cipher: &Cipher) -> Value {
        cipher.blind("record", self).into()
    }
}

/// Where a member's store of format 3 to 5 stands in its log.
pub fn checkpoint(db: &Database) -> Result<Option<Vec<u8>>> {
    let key = [RecordKey::Replication.column(&db.cipher)];
    match db.all("SELECT row FROM records WHERE key = ?", key, "a member's place in its log")?.pop() {
        Some(Record::Replication { checkpoint, .. }) => Ok(Some(checkpoint)),
        Some(_) => Err(database::misfiled("a member's place in its log")),
        None => Ok(None),
    }
}
