//! Gives a store to a successor. All of it is encrypted afresh, since the old key may be in a thief's hands.

use super::NewStore;
use crate::cipher::DiskKey;
use crate::content::bad_sectors::insist;
use crate::content::bodies::BodyFile;
use crate::database::{self, Database, blob, for_each};
use crate::history::Block;
use crate::recover::{read_live_rows, scan};
use crate::repair::{self, Opener};
use crate::replica::group_log;
use crate::tables::documents::{Document, Place};
use crate::tables::keys;
use crate::tables::rows::{Filed, InboxRow, OutboxRow, Record, Totals};
use crate::{Error, Owner, Result, rebuild};
use splitmesh_flow::Ledger;
use splitmesh_protocol::store::EpochState;
use std::collections::BTreeMap;
use std::path::Path;

/// Makes the store in `dir`, which `recovery_key` opens, one that only `key` does. A member's becomes a plain one.
/// Says how many bodies, keys and documents only other members had. Those then read as damaged.
pub fn rekey(dir: &Path, owner: Owner, key: &DiskKey, recovery_key: &DiskKey) -> Result<u64> {
    rebuild::resume(dir)?;
    let unchecked = || {
        let db = Database::unlock(database::connect(dir)?, recovery_key)?;
        group_log::refuse_if_behind(&db, dir, recovery_key).map(|()| db)
    };
    repair::go_on_from_old_copy(dir, owner, recovery_key)?;
    let is_adopted =
        || Result::Ok(Database::unlock(database::connect(dir)?, key)?.totals()?.header.epoch_state == EpochState::Old);
    let old = match repair::open(unchecked, dir, owner, Opener::Successor) {
        // An earlier call was cut off after the change had happened.
        Err(Error::WrongKey) if is_adopted().unwrap_or(false) => return group_log::erase(dir).map(|()| 0),
        old => old?,
    };
    let mut totals = old.totals()?;
    read_live_rows(&old, &totals, drop)?;
    let member = old.members()?.unwrap_or_default().0;
    let lacking = old.count_held_elsewhere()?;
    let bodies = BodyFile::open(dir, old.cipher.clone())?.for_member(dir, member, None)?;
    // Nothing says that this disk is the latest.
    totals.take_over();
    rebuild::rebuild(dir, key, &database::SCHEMA, move |new| {
        copy_sent(&old, &bodies, new)?;
        scan(&old, totals.header.inbox_messages, |row: InboxRow| {
            let content =
                new.copy_content(insist(&bodies.file, || bodies.read_content(row.message.id, row.content)))?;
            new.db.insert(&InboxRow { content, ..row })
        })?;
        scan(&old, totals.documents, |mut document: Document| {
            if document.stored_bytes().is_some() {
                document.place = Place::InBodies(new.copy_bytes(insist(&bodies.file, || document.read(&bodies)))?);
            }
            new.db.insert(&document)
        })?;
        scan(&old, totals.records, |record: Record| new.db.insert(&record))?;
        copy_history(&old, new)?;
        repair::bury_without_ids(&new.db, &mut totals)?;
        Ok(Totals { file: None, space: new.space, ..totals })
    })?;
    group_log::erase(dir).map(|()| lacking)
}

/// Visits the rows of a query that are sound. The others could not be filed under the new key.
fn for_each_sound<T: serde::de::DeserializeOwned>(
    old: &Database,
    sql: &str,
    mut visit: impl FnMut(T, &rusqlite::Row) -> Result<()>,
) -> Result<()> {
    for_each(old, sql, [], |columns| match old.cipher.unseal(blob(columns, 0)?, "a row of the history") {
        Ok(row) => visit(row, columns),
        Err(error) => {
            tracing::warn!(%error, "a damaged row is left out");
            Ok(())
        }
    })
}

fn copy_sent(old: &Database, bodies: &BodyFile, new: &mut NewStore) -> Result<()> {
    let read = |extent| insist(&bodies.file, || bodies.read(extent, format_args!("a key or a body")));
    let mut shared_bodies = BTreeMap::new();
    for_each_sound(old, &format!("SELECT row FROM {}", OutboxRow::TABLE), |mut row: OutboxRow, _| {
        if !row.message.has_content() {
            return new.db.insert(&row);
        }
        row.content = new.copy_content(insist(&bodies.file, || bodies.read_content(row.message.id, row.content)))?;
        if let Some(key) = row.keying.as_mut().and_then(|keying| keying.key.as_mut()) {
            *key = new.copy_bytes(read(*key))?;
        }
        if let Some(body) = &mut row.shared_body {
            let start = body.bytes().start;
            let copied = shared_bodies.get(&start).copied();
            *body = copied.map_or_else(|| new.copy_bytes(read(*body)), Ok)?;
            shared_bodies.insert(start, *body);
        }
        new.db.insert(&row)
    })?;
    for_each_sound(old, "SELECT row, users FROM ledgers", |(number, ledger): (u64, Ledger), columns| {
        new.db.insert_ledger(number, columns.get(1)?, &ledger)
    })
}

fn copy_history(old: &Database, new: &NewStore) -> Result<()> {
    for_each_sound(old, "SELECT row, span, uncollected FROM history", |block: Block, columns| {
        let values = (block.span, columns.get::<_, bool>(2)?, new.db.cipher.seal(&block));
        new.db.change("INSERT INTO history VALUES (?, ?, ?)", values)?;
        new.db.index_block(&block.rows().unwrap_or_default())
    })?;
    // The others stay damaged, or an audit would pass without them.
    for_each(old, "SELECT span FROM history", [], |columns| {
        let span = columns.get(0)?;
        let is_lost = new.db.change("INSERT OR IGNORE INTO history VALUES (?, 1, x'')", [span])? > 0;
        if is_lost { new.db.index_without_ids(span) } else { Ok(()) }
    })?;
    keys::copy(old, &new.db)?;
    new.copy_plain_tables(old)
}
