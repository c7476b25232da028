//! What the tables hold, and the checksum around each row.

use super::bodies::{Extent, StoredContent};
use super::{Error, Result};
use rusqlite::{Connection, Params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Exposure, Ledger};
use splitmesh_protocol::{MessageId, Outgoing, Progress, RunId, Time};
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_sharing::Shape;

const CHECKSUM_LEN: usize = 16;

/// The one row that every commit rewrites. Its counts expose a row that has gone missing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    pub(super) owner: (NetworkId, OfficeId),
    pub(super) running_time: Time,
    pub commits: u64,
    pub accepted: u64,
    pub received: u64,
    pub outbox_messages: u64,
    pub outbox_bytes: u64,
    pub inbox_messages: u64,
    pub inbox_bytes: u64,
    pub(super) records: u64,
    /// Bytes in use in the file of bodies.
    pub(super) space: u64,
}

impl Totals {
    pub(super) fn new(owner: (NetworkId, OfficeId)) -> Self {
        Self {
            owner,
            running_time: Time::ZERO,
            commits: 0,
            accepted: 0,
            received: 0,
            outbox_messages: 0,
            outbox_bytes: 0,
            inbox_messages: 0,
            inbox_bytes: 0,
            records: 0,
            space: 0,
        }
    }
}

/// A message that this office accepted, in `outbox`, later in `settled`, and at last in a block of `history`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentRow {
    pub id: MessageId,
    pub order: u64,
    pub progress: Progress,
    pub exposure: Option<Exposure>,
    /// Unix seconds, for people to read. Nothing is decided by it.
    pub accepted_at: u64,
    pub(super) payload_len: u32,
    pub(super) deadline: Time,
    pub(super) changed: Time,
    pub(super) content: StoredContent,
    pub(super) key: Option<Extent>,
}

impl SentRow {
    pub fn bytes(&self) -> u32 {
        self.content.body.len
    }

    pub(super) fn extents(&self) -> impl Iterator<Item = Extent> {
        std::iter::once(self.content.extent()).chain(self.key)
    }

    pub(super) fn outgoing(&self) -> Outgoing {
        let Self { id, order, payload_len, deadline, progress, .. } = *self;
        Outgoing { id, order, payload_len, deadline, keyed: self.key.is_some(), progress }
    }
}

/// [`Progress`] without its details, as a column to search by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Pending,
    Overdue,
    Delivered,
    Collected,
    Failed,
}

impl From<Progress> for Stage {
    fn from(progress: Progress) -> Self {
        match progress {
            Progress::Pending => Self::Pending,
            Progress::Overdue(_) => Self::Overdue,
            Progress::Delivered | Progress::DeliveredButLost => Self::Delivered,
            Progress::Collected => Self::Collected,
            Progress::Failed { .. } => Self::Failed,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerRow {
    pub id: MessageId,
    pub sharing: RunId,
    pub shape: Shape,
    pub ledger: Ledger,
}

#[derive(Serialize, Deserialize)]
pub struct InboxRow {
    pub id: MessageId,
    pub position: u64,
    pub(super) stored_by: RunId,
    pub(super) redelivered: bool,
    pub(super) content: StoredContent,
}

impl InboxRow {
    pub fn bytes(&self) -> u32 {
        self.content.body.len
    }

    /// Whether a run before `run` may have shown this message.
    pub fn is_redelivered(&self, run: RunId) -> bool {
        self.redelivered || self.stored_by != run
    }
}

pub type RecordColumn = (OfficeId, Option<RunId>);

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("rows hold only types that postcard can encode")
}

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode(value);
    let checksum = blake3::hash(&bytes);
    bytes.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_LEN]);
    bytes
}

pub fn unseal<T: DeserializeOwned>(sealed: &[u8], what: &str) -> Result<T> {
    sealed
        .split_last_chunk::<CHECKSUM_LEN>()
        .filter(|(bytes, checksum)| blake3::hash(bytes).as_bytes().starts_with(*checksum))
        .and_then(|(bytes, _)| postcard::from_bytes(bytes).ok())
        .ok_or_else(|| Error::damaged(format!("{what} fails its checksum")))
}

/// Sorts by conversation and then by number, so that a run of messages touches few index pages.
pub fn id_column(id: MessageId) -> [u8; 24] {
    let mut column = [0; 24];
    column[..4].copy_from_slice(&id.from.0.to_be_bytes());
    column[4..8].copy_from_slice(&id.to.0.to_be_bytes());
    column[8..16].copy_from_slice(&id.run.0.to_be_bytes());
    column[16..].copy_from_slice(&id.seq.to_be_bytes());
    column
}

/// Runs a query whose first column is a sealed row.
pub fn for_each<T: DeserializeOwned>(
    db: &Connection,
    (sql, params): (&str, impl Params),
    what: &str,
    mut visit: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let mut statement = db.prepare_cached(sql)?;
    let mut rows = statement.query(params)?;
    while let Some(row) = rows.next()? {
        visit(unseal(row.get_ref(0)?.as_blob().unwrap_or_default(), what)?)?;
    }
    Ok(())
}

pub fn all<T: DeserializeOwned>(db: &Connection, query: (&str, impl Params), what: &str) -> Result<Vec<T>> {
    let mut found = Vec::new();
    for_each(db, query, what, |row| {
        found.push(row);
        Ok(())
    })?;
    Ok(found)
}

/// A damaged index can lead to a sound row that is the wrong one, so the row has to agree.
pub fn find<T: DeserializeOwned>(
    db: &Connection,
    query: (&str, impl Params),
    what: &str,
    is_wanted: impl Fn(&T) -> bool,
) -> Result<Option<T>> {
    match all(db, query, what)?.pop() {
        Some(row) if !is_wanted(&row) => Err(Error::damaged(format!("{what} is filed in the wrong place"))),
        row => Ok(row),
    }
}

pub fn totals(db: &Connection) -> Result<Totals> {
    all(db, ("SELECT row FROM totals", []), "the row of totals")?
        .pop()
        .ok_or_else(|| Error::damaged("the row of totals is missing"))
}

pub fn in_outbox(db: &Connection, id: MessageId) -> Result<Option<SentRow>> {
    find(db, ("SELECT row FROM outbox WHERE id = ?", [id_column(id)]), "an outbox entry", |row: &SentRow| row.id == id)
}

pub fn unpacked(db: &Connection, id: MessageId) -> Result<Option<SentRow>> {
    find(db, ("SELECT row FROM sent WHERE id = ?", [id_column(id)]), "a sent message", |row: &SentRow| row.id == id)
}

pub fn in_inbox(db: &Connection, id: MessageId) -> Result<Option<InboxRow>> {
    find(db, ("SELECT row FROM inbox WHERE id = ?", [id_column(id)]), "an inbox entry", |row: &InboxRow| row.id == id)
}

pub fn ledger(db: &Connection, of: &SentRow) -> Result<Option<LedgerRow>> {
    let query = ("SELECT row FROM ledgers WHERE ord = ?", [of.order]);
    find(db, query, "a ledger", |row: &LedgerRow| row.id == of.id)
}
