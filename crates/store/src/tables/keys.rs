//! Idempotency keys. A busy office has millions, so each row is as short as it can be.
//!
//! A key that is lost leaves an empty row under its prefix, which refuses its repeats until it would have expired. If the
//! prefix is lost too, the row has none, and stands for any unknown key that the index's lost pages could have had.

mod resumable;

pub use resumable::ResumableHasher;

use crate::cipher::{ColumnKey, shorten};
use crate::database::{Database, blob, for_each, misfiled};
use crate::error::unless_damaged;
use crate::history::{self, SPAN};
use crate::{Error, Reader, Result, SentRow};
use splitmesh_protocol::store::RetryKey;
use splitmesh_protocol::{MessageId, Time};
use std::ops::RangeInclusive;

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

/// For a key that stands for a whole batch, and so must not fit another.
pub fn among(retry: RetryKey, batch: &[u8]) -> RetryKey {
    let fingerprint = blake3::hash(&[&retry.fingerprint[..], batch].concat());
    RetryKey { fingerprint: shorten(*fingerprint.as_bytes()), ..retry }
}

/// All parts of a batch under one key get the same fingerprint, by which the store knows them.
pub fn as_part_of(retry: RetryKey, batch: blake3::Hash) -> RetryKey {
    RetryKey { fingerprint: shorten(*batch.as_bytes()), ..retry }
}

/// Puts a hash of the recipient's name into the end of the fingerprint, which a repeat need not match.
pub fn with_name(mut retry: RetryKey, name: &str) -> RetryKey {
    let mut hash = blake3::Hasher::new().update(&retry.key).update(name.as_bytes()).finalize_xof();
    hash.fill(&mut retry.fingerprint[RetryKey::CONTENT_LEN..]);
    retry
}

/// All that the index holds of a key. Keys may share it.
fn prefix(db: &Database, key: [u8; 16]) -> i32 {
    prefix_under(db.cipher.columns(), key)
}

fn prefix_under(columns: ColumnKey, key: [u8; 16]) -> i32 {
    columns.blind("idempotency key", &key) as i32
}

/// A tombstone that is filed under no prefix: its order, and its lowest and highest possible one under that key, which
/// may be an earlier store's.
type Unfiled = (u64, ColumnKey, i32, i32);

/// Those from before version 0.7 have one prefix.
fn unfiled(db: &Database, row: &[u8]) -> Option<Unfiled> {
    let with_one = || db.cipher.unseal(row, WHAT).map(|(order, columns, prefix)| (order, columns, prefix, prefix));
    db.cipher.unseal(row, WHAT).or_else(|_| with_one()).ok()
}

pub fn bury_among(db: &Database, order: u64, prefixes: &RangeInclusive<i32>) -> Result<()> {
    let tombstone: Unfiled = (order, db.cipher.columns(), *prefixes.start(), *prefixes.end());
    db.change("REPLACE INTO keys VALUES (?, NULL, ?)", (order, db.cipher.seal(&tombstone))).map(drop)
}

pub fn insert(db: &Database, order: u64, RetryKey { key, fingerprint }: RetryKey) -> Result<()> {
    insert_row(db, order, key, &db.cipher.seal(&(order, key, fingerprint)))
}

pub fn insert_row(db: &Database, order: u64, key: [u8; 16], row: &[u8]) -> Result<()> {
    db.change("REPLACE INTO keys VALUES (?, ?, ?)", (order, prefix(db, key), row)).map(drop)
}

fn keeps_key(message: &SentRow, now: Time) -> bool {
    !message.progress.is_settled() || HOUR * hour_of(message.changed) + RETRY_WINDOW > now
}

/// The order and fingerprint of the key that `sql` finds. `None` also if it is damaged.
fn fingerprint_by(db: &Database, sql: &str, order: u64) -> Result<Option<(u64, Vec<u8>)>> {
    let rows: Vec<Vec<u8>> = unless_damaged(db.numbers(sql, [order]))?.unwrap_or_default();
    let key = rows.first().and_then(|row| db.cipher.unseal::<(u64, [u8; 16], [u8; 16])>(row, WHAT).ok());
    Ok(key.map(|(order, _, fingerprint)| (order, fingerprint[..RetryKey::CONTENT_LEN].to_vec())))
}

/// A batch's first part has the client's own key, so that lasts as long as any other part's.
pub fn is_kept_for_its_batch(db: &Database, order: u64, now: Time) -> Result<bool> {
    const BEFORE: &str = "SELECT row FROM keys WHERE ord < ? ORDER BY ord DESC LIMIT 1";
    const AFTER: &str = "SELECT row FROM keys WHERE ord > ? ORDER BY ord LIMIT 1";
    let Some((_, own)) = fingerprint_by(db, "SELECT row FROM keys WHERE ord = ?", order)? else { return Ok(false) };
    let (mut block, mut accepted_at) = (Vec::<SentRow>::new(), None);
    let mut message = |order: u64| {
        if let Some(row) = unless_damaged(db.sent_by_order(order))?.flatten() {
            return Ok(Some(SentRow::from(row)));
        }
        if block.first().is_none_or(|row| row.order / SPAN != order / SPAN) {
            block = unless_damaged(history::rows(db, order / SPAN))?.unwrap_or_default();
        }
        Result::Ok(block.iter().find(|row| row.order == order).cloned())
    };
    let mut sibling = |sql, from| {
        let Some((other, _)) = fingerprint_by(db, sql, from)?.filter(|(_, it)| *it == own) else { return Ok(None) };
        if accepted_at.is_none() {
            accepted_at = message(order)?.map(|first| first.accepted_at);
        }
        // The same batch may have been sent again after its key had lapsed.
        Result::Ok(message(other)?.filter(|other| Some(other.accepted_at) == accepted_at))
    };
    if sibling(BEFORE, order)?.is_some() {
        return Ok(false);
    }
    let mut last = order;
    while let Some(part) = sibling(AFTER, last)? {
        if keeps_key(&part, now) {
            return Ok(true);
        }
        last = part.order;
    }
    Ok(false)
}

/// The message that first came with this key, and the fingerprint of its bytes. The answer is the same whether or not
/// the keys that have expired by `now` have been deleted yet.
pub fn first_use(db: &Database, key: [u8; 16], now: Time) -> Result<Option<(MessageId, [u8; 16])>> {
    let (wanted, mut found, mut is_lost) = (prefix(db, key), None, false);
    let sql = "SELECT row, ord FROM keys INDEXED BY keys_by_prefix WHERE prefix IS ?";
    for filed_under in [Some(wanted), None] {
        let mut select = db.prepare_cached(sql)?;
        let mut rows = select.query([filed_under])?;
        while found.is_none()
            && !(is_lost && filed_under.is_none())
            && let Some(columns) = rows.next()?
        {
            let (row, filed_at) = (blob(columns, 0)?, columns.get(1)?);
            if filed_under.is_some()
                && let Ok((order, stored, fingerprint)) = db.cipher.unseal::<(u64, _, _)>(row, WHAT)
            {
                if order != filed_at || prefix(db, stored) != wanted {
                    return Err(misfiled(WHAT));
                }
                if stored == key {
                    let message = db
                        .sent_or_settled(order)?
                        .ok_or_else(|| Error::lost(format!("the message of {WHAT} is missing")))?;
                    let is_in_force = keeps_key(&message, now) || is_kept_for_its_batch(db, order, now)?;
                    found = is_in_force.then_some((message.id, fingerprint));
                }
            } else if unfiled(db, row)
                .is_none_or(|(_, columns, low, high)| (low..=high).contains(&prefix_under(columns, key)))
            {
                is_lost |= db.sent_or_settled(filed_at)?.is_some_and(|message| keeps_key(&message, now));
            }
        }
    }
    if found.is_none() && is_lost {
        Err(Error::lost(format!("{WHAT} is lost, and it may be this one")))
    } else {
        Ok(found)
    }
}

/// The order and prefix that a row would be filed under, if it is a key's.
pub fn columns_of(db: &Database, row: &[u8]) -> Option<[i64; 2]> {
    let (order, key, _): (u64, _, [u8; 16]) = db.cipher.unseal(row, WHAT).ok()?;
    Some([order as i64, prefix(db, key).into()])
}

/// For a copy whose columns were read without checksums.
pub fn refile(db: &Database) -> Result<()> {
    let mut misfiled = Vec::new();
    for_each(db, "SELECT row, ord, prefix FROM keys", [], |columns| {
        let sound = db.cipher.unseal::<(u64, [u8; 16], [u8; 16])>(blob(columns, 0)?, WHAT);
        if let (Ok((order, key, _)), Some(filed_under)) =
            (sound, columns.get_ref(2)?.as_i64_or_null().unwrap_or(Some(0)))
            && (order, i64::from(prefix(db, key))) != (columns.get(1)?, filed_under)
        {
            misfiled.push((columns.get::<_, i64>(1)?, order, key, blob(columns, 0)?.to_vec()));
        }
        Ok(())
    })?;
    misfiled.iter().try_for_each(|(filed_at, ..)| db.change("DELETE FROM keys WHERE ord = ?", [filed_at]).map(drop))?;
    misfiled.iter().try_for_each(|(_, order, key, row)| insert_row(db, *order, *key, row))
}

/// For a store under another key.
pub fn copy(old: &Database, new: &Database) -> Result<()> {
    for_each(old, "SELECT row, ord, prefix FROM keys", [], |columns| {
        let (row, order) = (blob(columns, 0)?, columns.get(1)?);
        let inherited: Option<Unfiled> = match columns.get(2)? {
            None => unfiled(old, row),
            Some(prefix) => match old.cipher.unseal(row, WHAT) {
                Ok((order, key, fingerprint)) => return insert(new, order, RetryKey { key, fingerprint }),
                Err(_) => Some((order, old.cipher.columns(), prefix, prefix)),
            },
        };
        let row = inherited.map(|it| new.cipher.seal(&it)).unwrap_or_default();
        new.change("INSERT INTO keys VALUES (?, NULL, ?)", (order, row)).map(drop)
    })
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
