//! A backup is one stream: the history, the other rows of a single snapshot, the content that they name, and a digest.
//! Rows and content stay encrypted as they are. Taking one needs no free disk and holds up no commit.

mod history;
mod stream;

use super::bodies::{self, Pins};
use super::cipher::{Cipher, DiskKey};
use super::database::{self, Database, NewDatabase, Schema};
use super::history::{Table, Watchers};
use super::placed::{Copies, Gathering, Peers, Sealer};
use super::recover::{FIRST_STORE_MARK, read_live_rows};
use super::{Error, Result, rebuild, rekey, upgrade};
use crate::store::Owner;
use rusqlite::{Connection, ToSql, params_from_iter};
use splitmesh_placement::MemberId;
use splitmesh_protocol::store::EpochState;
use std::fs;
use std::io::{BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use stream::{Column, Entry, EntryWriter, damaged_backup, read_entries, read_format};

const CHUNK: u64 = 256 << 10;

/// Takes backups of a running store, from any thread.
#[derive(Clone)]
pub struct Backups {
    dir: PathBuf,
    cipher: Arc<Cipher>,
    pins: Pins,
    watchers: Watchers,
    /// For a member.
    peers: Option<(MemberId, Arc<dyn Peers>)>,
}

impl Backups {
    pub(super) fn new(dir: PathBuf, cipher: Arc<Cipher>, pins: Pins, watchers: Watchers) -> Self {
        Self { dir, cipher, pins, watchers, peers: None }
    }

    /// From here on its readers and backups have all that the members hold.
    pub fn for_member(self, member: MemberId, peers: Arc<dyn Peers>) -> Self {
        Self { peers: Some((member, peers)), ..self }
    }

    /// Goes over to the store that `fresh` backs up.
    pub fn replace_with(&mut self, fresh: Self) {
        *self = Self { peers: self.peers.take(), ..fresh };
    }

    pub fn sealer(&self) -> Sealer {
        Sealer(self.cipher.clone())
    }

    /// Whether only a holder of the office's key can have made it. Formats 1 and 2 were not encrypted.
    pub fn is_authentic(mut backup: impl Read) -> Result<bool> {
        Ok(read_format(&mut backup)? >= 3)
    }

    pub fn reader(&self, history_limit: u64) -> Result<super::Reader> {
        let reader = super::Reader::open(&self.dir, self.cipher.clone(), history_limit)?;
        let Some((member, peers)) = self.peers.clone() else { return Ok(reader) };
        reader.for_member(member, peers)
    }

    /// A member gathers the content from all, and its backup is that of a member which holds everything.
    pub fn write(&self, out: impl Write) -> Result<()> {
        self.write_with(out, self.reader(0)?.copies())
    }

    /// For another member. It leaves the catalog as it is, and what that lists with its holders.
    pub fn write_snapshot(&self, out: impl Write) -> Result<()> {
        self.write_with(out, None)
    }

    fn write_with(&self, out: impl Write, gather_from: Option<&Copies>) -> Result<()> {
        let db = Database::open(&self.dir, self.cipher.clone())?;
        let (watcher, mut stream) = (self.watchers.watch(), EntryWriter::new(out));
        history::send_ahead(&db, &watcher, &mut stream)?;
        // Pinned before the snapshot begins, so all that the snapshot names stays where it is.
        let _pins = gather_from.and(self.peers.as_ref()).map(|(_, peers)| peers.pin()).transpose()?;
        let _pin = self.pins.read();
        history::begin_and_catch_up(&db, &watcher, &mut stream)?;
        drop(watcher);
        let mut in_use = Vec::new();
        read_live_rows(&db, &db.totals()?, |bytes| in_use.extend(Some(bytes).filter(|it| !bodies::is_placed(it))))?;
        let mut gathering = Gathering::after(in_use.iter().map(|bytes| bytes.end).max().unwrap_or(0), &db)?;
        for (table, name) in database::SCHEMA.tables.iter().enumerate().filter(|(_, name)| Table::named(name).is_none())
        {
            match gather_from.filter(|_| *name == "copies") {
                Some(copies) => db.visit_blobs(|blob| {
                    let (address, row) = (blob.address as i64, db.cipher.seal(&gathering.add(blob, copies)?));
                    Ok(stream.send_entry(&Entry::Row {
                        table,
                        columns: vec![Column::Integer(address), Column::Blob(&row)],
                    })?)
                })?,
                None => stream.send_table(&db, table, name)?,
            }
        }
        drop(db);

        let file = fs::File::open(self.dir.join(bodies::FILE))?;
        let len = file.metadata()?.len();
        let mut chunk = Vec::new();
        for bytes in in_use {
            // What a damaged file lacks is left out, and fails its checksum after a restore as it does now.
            let end = bytes.end.min(len);
            for offset in (bytes.start..end).step_by(CHUNK as usize) {
                chunk.resize(CHUNK.min(end - offset) as usize, 0);
                file.read_exact_at(&mut chunk, offset)?;
                stream.send_entry(&Entry::Content { offset, bytes: &chunk })?;
            }
        }
        if let Some(copies) = gather_from {
            gathering.read(copies, |start, sealed| {
                let mut chunks = (start..).step_by(CHUNK as usize).zip(sealed.chunks(CHUNK as usize));
                Ok(chunks.try_for_each(|(offset, bytes)| stream.send_entry(&Entry::Content { offset, bytes }))?)
            })?;
        }
        Ok(stream.finish()?)
    }
}

/// Checks that a backup is whole and unaltered.
pub fn verify_backup(backup: impl Read) -> Result<()> {
    let mut backup = BufReader::new(backup);
    let format = read_format(&mut backup)?;
    read_entries(backup, format, |_| Ok(()))
}

/// Makes a store for `owner` and its `key` in `dir`, which must be empty or absent. A backup that was made under another
/// key needs that one as `recovery_key`. After a failure, `dir` is empty.
pub fn restore(
    backup: impl Read,
    dir: &Path,
    owner: Owner,
    key: &DiskKey,
    recovery_key: Option<&DiskKey>,
) -> Result<()> {
    if fs::read_dir(dir).is_ok_and(|files| files.flatten().any(|file| file.file_name() != FIRST_STORE_MARK)) {
        return Err(Error::Backup(format!("{} is not empty: move it aside first", dir.display())));
    }
    let restored = fill(backup, dir).and_then(|(new, db)| {
        if database::format(&db)? < upgrade::FIRST_ENCRYPTED {
            new.finish(db)?;
            return upgrade::connect(dir, owner, key, EpochState::Old).map(drop);
        }
        let db = Database::unlock(db, recovery_key.unwrap_or(key))?;
        upgrade::format_3::upgrade(&db, None)?;
        let mut totals = db.totals()?;
        if totals.owner != owner {
            return Err(Error::Foreign);
        }
        totals.header.epoch_state = EpochState::Old;
        db.change("UPDATE totals SET row = ?", [db.cipher.seal(&totals)])?;
        let needs_rebuilding = recovery_key.is_some() || db.has_blobs()?;
        new.finish(db.into_connection())?;
        if needs_rebuilding { rekey(dir, owner, key, recovery_key.unwrap_or(key)) } else { Ok(()) }
    });
    restored.inspect_err(|_| {
        // A released backup is not encrypted.
        fs::read_dir(dir).into_iter().flatten().flatten().for_each(|file| drop(rebuild::shred(&file.path())));
    })
}

pub(super) fn fill(backup: impl Read, dir: &Path) -> Result<(NewDatabase, Connection)> {
    let mut backup = BufReader::new(backup);
    let format = read_format(&mut backup)?;
    let schema: Schema = upgrade::released_schema(format).unwrap_or(database::SCHEMA);
    let (new, db) = NewDatabase::begin(dir, &schema)?;
    let bodies = database::open_private(&dir.join(bodies::FILE))?;
    let insertions = schema.tables.iter().map(|table| insertion(&db, table)).collect::<Result<Vec<_>>>()?;
    let deletion = |table: usize| Some(format!("DELETE {}", Table::named(schema.tables.get(table)?)?.where_key("=")));
    read_entries(backup, format, |entry| match entry {
        Entry::Row { table, columns } => change(&db, insertions.get(table), columns.iter().map(Column::value)),
        Entry::Deleted { table, key } => change(&db, deletion(table).as_ref(), key),
        Entry::Content { offset, bytes } => Ok(bodies.write_all_at(bytes, offset)?),
        Entry::End(_) => Ok(bodies.sync_all()?),
    })?;
    Ok((new, db))
}

/// Only what is in the backup can make such a change break a rule of the schema.
fn change(db: &Connection, sql: Option<&String>, values: impl IntoIterator<Item = impl ToSql>) -> Result<()> {
    let changed =
        db.prepare_cached(sql.ok_or_else(damaged_backup)?).and_then(|mut it| it.execute(params_from_iter(values)));
    match changed.map_err(Error::from) {
        Err(Error::Damaged(_)) => Err(damaged_backup()),
        changed => changed.map(drop),
    }
}

fn insertion(db: &Connection, table: &str) -> Result<String> {
    let width = db.prepare(&format!("SELECT * FROM {table}"))?.column_count();
    let verb = if Table::named(table).is_some() { "REPLACE" } else { "INSERT" };
    Ok(format!("{verb} INTO {table} VALUES ({})", vec!["?"; width].join(", ")))
}
