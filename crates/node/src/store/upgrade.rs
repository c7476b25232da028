//! From format 1 to format 2, in one transaction.
//!
//! Only the idempotency keys are rewritten here. Settled messages are packed later, while the office runs.

use super::keys::{self, RetryKey};
use super::rows::unseal;
use super::{Result, database};
use rusqlite::Connection;
use serde::Deserialize;
use splitmesh_protocol::MessageId;

/// A row of format 1's table `retries`.
#[derive(Deserialize)]
struct RetryRow {
    key: [u8; 16],
    _id: MessageId,
    fingerprint: [u8; 16],
}

pub fn upgrade(db: &Connection) -> Result<()> {
    if database::format(db)? == database::FORMAT {
        return Ok(());
    }
    tracing::info!(format = database::FORMAT, "upgrading the store");
    let upgrade = db.unchecked_transaction()?;
    db.execute_batch(database::SINCE_FORMAT_2)?;
    copy_keys(db)?;
    db.execute_batch("DROP TABLE retries")?;
    db.pragma_update(None, "user_version", database::FORMAT)?;
    Ok(upgrade.commit()?)
}

fn copy_keys(db: &Connection) -> Result<()> {
    let mut statement = db.prepare("SELECT ord, key, row FROM retries")?;
    let mut rows = statement.query([])?;
    while let Some(columns) = rows.next()? {
        let order = columns.get(0)?;
        match unseal(columns.get_ref(2)?.as_blob().unwrap_or_default(), "an idempotency key") {
            Ok(RetryRow { key, fingerprint, .. }) => {
                keys::insert(db, order, key, &RetryKey { key, fingerprint }.row(order))?;
            }
            // It stays damaged, so that a repeat is refused and not sent twice.
            Err(_) => keys::insert(db, order, columns.get(1).unwrap_or_default(), &[])?,
        }
    }
    Ok(())
}
