//! From the released formats. The first five are brought to format 5, whose types are frozen, and one step leads on from there.
//!
//! `unencrypted` (with `released` and `range_coded`) and `format_3` lead to `format_5`, and `format_6` leads on. The other
//! modules each convert or supply one kind of record.

mod conversations;
pub mod forgotten;
mod format_3;
mod format_5;
mod format_6;
mod key_names;
mod range_coded;
mod released;
mod unencrypted;

pub use released::schema as released_schema;
pub use unencrypted::connect;

use crate::database::{self, Database};
use crate::{Error, Owner, Result};
use serde::de::DeserializeOwned;

pub const FIRST_ENCRYPTED: u32 = 3;
/// Later formats have only added kinds of rows and of values, and fields at the ends of rows.
pub const FIRST_WITH_THESE_ROWS: u32 = 6;

/// `once_readable` runs as soon as the rows are in this version's form, also if they were already.
pub fn to_latest(db: &Database, once_readable: impl FnOnce() -> Result<()>) -> Result<()> {
    if database::format(db)? == database::FORMAT {
        return once_readable();
    }
    tracing::info!(
        format = database::FORMAT,
        "upgrading the store, which can need as much free disk as its folder takes"
    );
    if database::format(db)? >= FIRST_WITH_THESE_ROWS {
        db.pragma_update(None, "user_version", database::FORMAT)?;
        return once_readable();
    }
    format_3::upgrade(db)?;
    format_6::upgrade(db, once_readable)
}

/// Of an encrypted store of any format, as is the next.
pub fn owner_and_commits(db: &Database) -> Result<(Owner, u64)> {
    match database::format(db)? {
        3 => totals(db).map(|it: format_3::Totals| (it.owner, it.commits)),
        4 | 5 => totals(db).map(|it: format_5::Totals| (it.owner, it.commits)),
        _ => db.totals().map(|it| (it.owner, it.commits)),
    }
}

/// The order of the last message.
pub fn accepted(db: &Database) -> Result<u64> {
    match database::format(db)? {
        FIRST_WITH_THESE_ROWS.. => Ok(db.totals()?.header.accepted),
        // The totals of each begin with it.
        _ => totals(db),
    }
}

/// The messages and bytes in the outbox. The totals of each format have them next after the messages received.
pub fn outbox(db: &Database) -> Result<(u64, u64)> {
    totals(db).map(|[_, _, messages, bytes]: [u64; 4]| (messages, bytes))
}

/// Where a member's store stands in its log.
pub fn checkpoint(db: &Database) -> Result<Option<Vec<u8>>> {
    match database::format(db)? {
        FIRST_WITH_THESE_ROWS.. => Ok(db.replication()?.map(|replication| replication.checkpoint)),
        _ => format_5::checkpoint(db),
    }
}

fn totals<T: DeserializeOwned>(db: &Database) -> Result<T> {
    let totals = db.all("SELECT row FROM totals", [], "the row of totals")?.pop();
    totals.ok_or_else(|| Error::damaged("the row of totals is missing"))
}
