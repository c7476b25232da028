//! Starting from what is on disk. Nothing is changed until all of it has been checked.

use super::bodies::{self, Bodies, Extent};
use super::rows::{self, InboxRow, RecordColumn, SentRow, Totals, encode, id_column, unseal};
use super::upgrade::upgrade;
use super::witness::{self, Witness};
use super::{Backlog, Error, Limits, Result, Store, database};
use crate::net::Clock;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Row};
use serde::de::DeserializeOwned;
use splitmesh_protocol::{RecordKey, RunId, Stored};
use splitmesh_roster::{NetworkId, OfficeId};
use std::collections::HashMap;
use std::path::Path;

impl Store {
    /// Opens the store in `dir`, or creates one. An existing store opens on a full disk, unless it needs upgrading.
    pub fn open(dir: &Path, owner: (NetworkId, OfficeId), run: RunId, limits: Limits) -> Result<(Self, Stored)> {
        ensure_database(dir, owner)?;
        let db = database::connect(dir)?;
        let totals = rows::totals(&db)?;
        if totals.owner != owner {
            return Err(Error::Foreign);
        }
        let witness = Witness::open(dir, totals.commits)?;
        let Live { stored, extents, recipients } = Live::read(&db, &totals)?;
        database::make_log_durable(dir)?;
        upgrade(&db)?;
        let bodies = Bodies::open(dir, extents)?;
        let clock = Clock::starting_at(totals.running_time);
        let (dir, packing, checkpointed) = (dir.to_owned(), Default::default(), totals.commits);
        Ok((
            Self {
                dir,
                office: owner.1,
                run,
                limits,
                clock,
                db,
                bodies,
                witness,
                totals,
                recipients,
                packing,
                checkpointed,
                doubt: None,
            },
            stored,
        ))
    }
}

/// SQLite would take an emptied file for a new one, and delete the log beside it.
fn ensure_database(dir: &Path, owner: (NetworkId, OfficeId)) -> Result<()> {
    let len = |file: &str| dir.join(file).metadata().map_or(0, |file| file.len());
    if len(database::FILE) >= 4096 {
        return Ok(());
    }
    if dir.join(database::FILE).exists() {
        return Err(Error::damaged(format!("{} has been cut short", database::FILE)));
    }
    match [database::LOG_FILE, bodies::FILE, witness::FILE].into_iter().find(|file| len(file) > 0) {
        Some(file) => Err(Error::damaged(format!("{} is missing, though `{file}` is there", database::FILE))),
        None => database::create(dir, &Totals::new(owner)),
    }
}

/// Everything that delivery and order rest on. History is checked when it is read.
#[derive(Default)]
pub(super) struct Live {
    stored: Stored,
    pub extents: Vec<Extent>,
    recipients: HashMap<OfficeId, Backlog>,
}

impl Live {
    pub fn read(db: &Connection, totals: &Totals) -> Result<Self> {
        let mut live = Self::default();
        scan(db, "outbox", totals.outbox_messages, |columns, row: SentRow| {
            let backlog = live.recipients.entry(row.id.to).or_default();
            backlog.messages += 1;
            backlog.bytes += u64::from(row.bytes());
            live.extents.extend(row.extents());
            live.stored.outbox.push(row.outgoing());
            Ok(columns.get::<_, u64>(1)? == row.order && columns.get_ref(2)? == ValueRef::Blob(&id_column(row.id)))
        })?;
        scan(db, "inbox", totals.inbox_messages, |columns, row: InboxRow| {
            live.extents.push(row.content.extent());
            live.stored.inbox.push((row.id, row.bytes()));
            Ok(columns.get::<_, u64>(1)? == row.position && columns.get_ref(2)? == ValueRef::Blob(&id_column(row.id)))
        })?;
        scan(db, "records", totals.records, |columns, (key, value): (RecordColumn, Vec<u8>)| {
            live.stored.records.push((RecordKey { peer: key.0, run: key.1 }, value));
            Ok(columns.get_ref(1)? == ValueRef::Blob(&encode(&key)))
        })?;
        Ok(live)
    }
}

/// Checks a table's structure, indexes, checksums and count. `visit` says if a row matches its columns.
fn scan<T: DeserializeOwned>(
    db: &Connection,
    table: &str,
    expected: u64,
    mut visit: impl FnMut(&Row, T) -> Result<bool>,
) -> Result<()> {
    let verdict: String = db.query_row(&format!("PRAGMA integrity_check({table})"), [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Error::Unreadable(format!("in the table `{table}`: {}", verdict.replace('\n', " "))));
    }
    let what = format!("a row of the table `{table}`");
    let mut statement = db.prepare(&format!("SELECT row, * FROM {table} ORDER BY 2"))?;
    let mut rows = statement.query([])?;
    let mut found = 0;
    while let Some(columns) = rows.next()? {
        if !visit(columns, unseal(columns.get_ref(0)?.as_blob().unwrap_or_default(), &what)?)? {
            return Err(Error::damaged(format!("{what} is filed in the wrong place")));
        }
        found += 1;
    }
    if found != expected {
        return Err(Error::damaged(format!("the table `{table}` has {found} rows of {expected}")));
    }
    Ok(())
}
