//! Idempotency keys. A busy office has millions, so each row is as short as it can be.

use super::cipher::shorten;
use super::database::{Database, blob, for_each, misfiled};
use super::{Error, Result, history};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::RetryKey;

const WHAT: &str = "an idempotency key";

/// Hashes an idempotency key, and the bytes that came with it.
pub fn retry_key(key: &[u8], body: &[u8]) -> RetryKey {
    let key = *blake3::hash(key).as_bytes();
    RetryKey { key: shorten(key), fingerprint: shorten(*blake3::keyed_hash(&key, body).as_bytes()) }
}

/// For a key that stands for a whole batch, and so must not fit a longer or shorter one.
pub fn among(retry: RetryKey, parts: usize) -> RetryKey {
    let fingerprint = blake3::hash(&[&retry.fingerprint[..], &parts.to_be_bytes()].concat());
    RetryKey { fingerprint: shorten(*fingerprint.as_bytes()), ..retry }
}

/// All that the index holds of a key. Keys may share it.
fn prefix(db: &Database, key: [u8; 16]) -> i32 {
    db.cipher.blind("idempotency key", &key) as i32
}

pub fn insert(db: &Database, order: u64, RetryKey { key, fingerprint }: RetryKey) -> Result<()> {
    insert_row(db, order, key, &db.cipher.seal(&(order, key, fingerprint)))
}

pub fn insert_row(db: &Database, order: u64, key: [u8; 16], row: &[u8]) -> Result<()> {
    db.change("INSERT INTO keys VALUES (?, ?, ?)", (order, prefix(db, key), row)).map(drop)
}

/// The message that first came with this key, and the fingerprint of its bytes.
pub fn first_use(db: &Database, key: [u8; 16]) -> Result<Option<(MessageId, [u8; 16])>> {
    let (wanted, mut found) = (prefix(db, key), None);
    for_each(db, ("SELECT row, ord FROM keys WHERE prefix = ?", [wanted]), |columns| {
        let (order, stored, fingerprint): (u64, _, _) = db.cipher.unseal(blob(columns, 0)?, WHAT)?;
        if order != columns.get::<_, u64>(1)? || prefix(db, stored) != wanted {
            return Err(misfiled(WHAT));
        }
        if stored == key {
            found = Some((id_of(db, order)?, fingerprint));
        }
        Ok(())
    })?;
    Ok(found)
}

fn id_of(db: &Database, order: u64) -> Result<MessageId> {
    let id = match db.sent_by_order(order)? {
        Some(row) => Some(row.message.id),
        None => history::by_order(db, order)?.map(|row| row.id),
    };
    id.ok_or_else(|| Error::damaged("the message of an idempotency key is missing"))
}
