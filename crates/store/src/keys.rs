//! Idempotency keys. A busy office has millions, so each row is as short as it can be.

use crate::cipher::shorten;
use crate::database::{Database, blob, for_each, misfiled};
use crate::{Error, Reader, Result, SentRow, history};
use splitmesh_protocol::store::RetryKey;
use splitmesh_protocol::{MessageId, Time};

const WHAT: &str = "an idempotency key";
pub const HOUR: Time = Time::from_secs(3600);
/// From the end of the hour in which its message settled.
pub const RETRY_WINDOW: Time = Time::from_secs(24 * 3600);

/// Packing rounds the time up to a second, which must not change this: members pack at different times.
pub fn hour_of(settled_at: Time) -> u32 {
    settled_at.as_nanos().div_ceil(HOUR.as_nanos()) as u32
}

/// Hashes an idempotency key, and the bytes that came with it.
pub fn retry_key(key: &[u8], body: &[u8]) -> RetryKey {
    let mut hasher = RetryKeyHasher::new(key);
    hasher.update(body);
    hasher.finish()
}

/// The same, for bytes that come bit by bit.
pub struct RetryKeyHasher {
    key: [u8; 16],
    body: blake3::Hasher,
}

impl RetryKeyHasher {
    pub fn new(key: &[u8]) -> Self {
        let key = *blake3::hash(key).as_bytes();
        Self { key: shorten(key), body: blake3::Hasher::new_keyed(&key) }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.body.update(bytes);
    }

    pub fn finish(self) -> RetryKey {
        RetryKey { key: self.key, fingerprint: shorten(*self.body.finalize().as_bytes()) }
    }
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

/// The message that first came with this key, and the fingerprint of its bytes. The answer is the same whether or not
/// the keys that have expired by `now` have been deleted yet.
pub fn first_use(db: &Database, key: [u8; 16], now: Time) -> Result<Option<(MessageId, [u8; 16])>> {
    let (wanted, mut found) = (prefix(db, key), None);
    let sql = "SELECT row, ord FROM keys INDEXED BY keys_by_prefix WHERE prefix = ?1
               UNION ALL SELECT row, ord FROM keys INDEXED BY keys_by_prefix_again WHERE prefix = ?1";
    for_each(db, sql, [wanted], |columns| {
        let (order, stored, fingerprint): (u64, _, _) = db.cipher.unseal(blob(columns, 0)?, WHAT)?;
        if order != columns.get::<_, u64>(1)? || prefix(db, stored) != wanted {
            return Err(misfiled(WHAT));
        }
        if stored == key && found.is_none() {
            let row = message(db, order)?;
            let has_expired = row.progress.is_settled() && HOUR * hour_of(row.changed) + RETRY_WINDOW <= now;
            found = found.or((!has_expired).then_some((row.id, fingerprint)));
        }
        Ok(())
    })?;
    Ok(found)
}

impl Reader {
    /// The message that was accepted under an idempotency key, while that is kept.
    pub fn accepted_under(&self, retry: RetryKey) -> Result<Option<MessageId>> {
        Ok(self.first_use(retry)?.map(|(id, _)| id))
    }

    /// Also gives the key with the fingerprint of that message.
    pub fn first_use(&self, RetryKey { key, .. }: RetryKey) -> Result<Option<(MessageId, RetryKey)>> {
        let now = self.totals()?.running_time;
        let _snapshot = self.db.unchecked_transaction()?;
        Ok(first_use(&self.db, key, now)?.map(|(id, fingerprint)| (id, RetryKey { key, fingerprint })))
    }
}

fn message(db: &Database, order: u64) -> Result<SentRow> {
    let row = match db.sent_by_order(order)? {
        Some(row) => Some(row.into()),
        None => history::by_order(db, order)?,
    };
    row.ok_or_else(|| Error::lost("the message of an idempotency key is missing"))
}
