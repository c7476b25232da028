//! Idempotency keys. A busy office has millions, so each row is as short as it can be.

use super::rows::{self, SentRow, encode};
use super::{Error, Result, history};
use rusqlite::{Connection, params};
use splitmesh_protocol::MessageId;

const CHECKSUM_LEN: usize = 8;

/// An idempotency key and the bytes that came with it, both hashed.
#[derive(Clone, Copy)]
pub struct RetryKey {
    pub(super) key: [u8; 16],
    pub(super) fingerprint: [u8; 16],
}

impl RetryKey {
    pub fn new(key: &[u8], body: &[u8]) -> Self {
        let key = blake3::hash(key);
        Self { key: shorten(key), fingerprint: shorten(blake3::keyed_hash(key.as_bytes(), body)) }
    }

    /// For a key that stands for a whole batch, and so must not fit a longer or shorter one.
    pub fn among(self, parts: usize) -> Self {
        Self { fingerprint: shorten(blake3::hash(&[&self.fingerprint[..], &parts.to_be_bytes()].concat())), ..self }
    }

    pub(super) fn row(self, order: u64) -> Vec<u8> {
        let checksum: [u8; CHECKSUM_LEN] = shorten(blake3::hash(&encode(&(order, self.key, self.fingerprint))));
        encode(&(self.key, self.fingerprint, checksum))
    }
}

fn shorten<const LEN: usize>(hash: blake3::Hash) -> [u8; LEN] {
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// All that the index holds of a key. Keys may share it.
fn prefix(key: [u8; 16]) -> i32 {
    i32::from_be_bytes([key[0], key[1], key[2], key[3]])
}

pub fn insert(db: &Connection, order: u64, key: [u8; 16], row: &[u8]) -> Result<()> {
    db.prepare_cached("INSERT INTO keys VALUES (?, ?, ?)")?.execute(params![order, prefix(key), row])?;
    Ok(())
}

/// The message that first came with this key, and the fingerprint of its bytes.
pub fn first_use(db: &Connection, key: [u8; 16]) -> Result<Option<(MessageId, [u8; 16])>> {
    let mut statement = db.prepare_cached("SELECT ord, row FROM keys WHERE prefix = ?")?;
    let mut candidates = statement.query([prefix(key)])?;
    while let Some(columns) = candidates.next()? {
        let (order, row) = (columns.get(0)?, columns.get_ref(1)?.as_blob().unwrap_or_default());
        let stored = (postcard::from_bytes(row).ok())
            .map(|(key, fingerprint)| RetryKey { key, fingerprint })
            .filter(|stored| stored.row(order) == row && prefix(stored.key) == prefix(key))
            .ok_or_else(|| Error::damaged("an idempotency key fails its checksum"))?;
        if stored.key == key {
            return Ok(Some((id_of(db, order)?, stored.fingerprint)));
        }
    }
    Ok(None)
}

fn id_of(db: &Connection, order: u64) -> Result<MessageId> {
    let query = ("SELECT row FROM sent WHERE ord = ?", [order]);
    let row = match rows::find(db, query, "a sent message", |row: &SentRow| row.order == order)? {
        None => history::by_order(db, order)?,
        row => row,
    };
    row.map(|row| row.id).ok_or_else(|| Error::damaged("the message of an idempotency key is missing"))
}
