//! A backup is one stream: the rows of a single snapshot, the content that they name, and a digest.
//! Rows and content stay encrypted as they are. Taking one needs no free disk and holds up no commit.

use super::bodies::{self, Pins};
use super::cipher::{Cipher, DiskKey, encode};
use super::database::{self, Database, NewDatabase, Schema, for_each};
use super::placed::{Copies, Gathering, Peers, Sealer};
use super::recover::{FIRST_STORE_MARK, read_live_rows};
use super::{Error, Result, rebuild, rekey, upgrade};
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};
use splitmesh_placement::MemberId;
use splitmesh_protocol::store::EpochState;
use splitmesh_roster::{NetworkId, OfficeId};
use std::fs;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const MAGIC: &[u8; 16] = b"splitmesh backup";
const CHUNK: u64 = 256 << 10;
const MAX_ENTRY: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Row {
        table: usize,
        #[serde(borrow)]
        columns: Vec<Column<'a>>,
    },
    Content {
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The digest of all that came before.
    End([u8; 32]),
}

#[derive(Serialize, Deserialize)]
enum Column<'a> {
    Integer(i64),
    Blob(#[serde(with = "serde_bytes")] &'a [u8]),
    Null,
}

/// Takes backups of a running store, from any thread.
#[derive(Clone)]
pub struct Backups {
    dir: PathBuf,
    cipher: Arc<Cipher>,
    pins: Pins,
    /// For a member.
    peers: Option<(MemberId, Arc<dyn Peers>)>,
}

impl Backups {
    pub(super) fn new(dir: PathBuf, cipher: Arc<Cipher>, pins: Pins) -> Self {
        Self { dir, cipher, pins, peers: None }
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
        let _pins = self.peers.as_ref().map(|(_, peers)| peers.pin()).transpose()?;
        self.write_with(out, self.reader(0)?.copies())
    }

    /// For another member. It leaves the catalog as it is, and what that lists with its holders.
    pub fn write_snapshot(&self, out: impl Write) -> Result<()> {
        self.write_with(out, None)
    }

    fn write_with(&self, mut out: impl Write, gather_from: Option<&Copies>) -> Result<()> {
        // Pinned before the snapshot begins, so all that the snapshot names stays where it is.
        let _pin = self.pins.read();
        let db = Database::open(&self.dir, self.cipher.clone())?;
        db.execute_batch("BEGIN")?;
        let mut in_use = Vec::new();
        read_live_rows(&db, &db.totals()?, |bytes| in_use.extend(Some(bytes).filter(|it| !bodies::is_placed(it))))?;
        let mut gathering = Gathering::after(in_use.iter().map(|bytes| bytes.end).max().unwrap_or(0), &db)?;
        out.write_all(MAGIC)?;
        out.write_all(&database::FORMAT.to_be_bytes())?;
        let mut stream = EntryWriter { out, digest: new_digest(database::FORMAT) };
        for (table, name) in database::SCHEMA.tables.iter().enumerate() {
            match gather_from.filter(|_| *name == "copies") {
                Some(copies) => db.visit_blobs(|blob| {
                    let (address, row) = (blob.address as i64, db.cipher.seal(&gathering.add(blob, copies)?));
                    Ok(stream
                        .entry(&Entry::Row { table, columns: vec![Column::Integer(address), Column::Blob(&row)] })?)
                })?,
                None => stream.table(&db, table, name)?,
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
                stream.entry(&Entry::Content { offset, bytes: &chunk })?;
            }
        }
        if let Some(copies) = gather_from {
            gathering.read(copies, |start, sealed| {
                let mut chunks = (start..).step_by(CHUNK as usize).zip(sealed.chunks(CHUNK as usize));
                Ok(chunks.try_for_each(|(offset, bytes)| stream.entry(&Entry::Content { offset, bytes }))?)
            })?;
        }
        stream.entry(&Entry::End(stream.digest.finalize().into()))?;
        Ok(stream.out.flush()?)
    }
}

struct EntryWriter<W> {
    out: W,
    digest: blake3::Hasher,
}

impl<W: Write> EntryWriter<W> {
    fn table(&mut self, db: &Connection, table: usize, name: &str) -> Result<()> {
        for_each(db, (&format!("SELECT * FROM {name}"), []), |row| {
            let columns = (0..row.as_ref().column_count()).map(|at| match row.get_ref(at)? {
                ValueRef::Null => Ok(Column::Null),
                ValueRef::Integer(value) => Ok(Column::Integer(value)),
                value => Ok(Column::Blob(value.as_blob().unwrap_or_default())),
            });
            Ok(self.entry(&Entry::Row { table, columns: columns.collect::<Result<_>>()? })?)
        })
    }

    fn entry(&mut self, entry: &Entry) -> io::Result<()> {
        let bytes = encode(entry);
        self.digest.update(&bytes);
        self.out.write_all(&(bytes.len() as u32).to_be_bytes())?;
        self.out.write_all(&bytes)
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
    (owner, key): ((NetworkId, OfficeId), &DiskKey),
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
        if needs_rebuilding { rekey(dir, (owner, key), recovery_key.unwrap_or(key)) } else { Ok(()) }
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
    read_entries(backup, format, |entry| match entry {
        Entry::Row { table, columns } => insert(&db, schema.tables.get(table).ok_or_else(damaged_backup)?, &columns),
        Entry::Content { offset, bytes } => Ok(bodies.write_all_at(bytes, offset)?),
        Entry::End(_) => Ok(bodies.sync_all()?),
    })?;
    Ok((new, db))
}

fn insert(db: &Connection, table: &str, columns: &[Column]) -> Result<()> {
    let sql = format!("INSERT INTO {table} VALUES ({})", vec!["?"; columns.len()].join(", "));
    let values = columns.iter().map(|column| match *column {
        Column::Integer(value) => Value::Integer(value),
        Column::Blob(bytes) => Value::Blob(bytes.to_vec()),
        Column::Null => Value::Null,
    });
    match db.prepare_cached(&sql).and_then(|mut insert| insert.execute(params_from_iter(values))).map_err(Error::from) {
        Err(Error::Damaged(_)) => Err(damaged_backup()),
        inserted => inserted.map(drop),
    }
}

fn read(backup: &mut impl Read, bytes: &mut [u8]) -> Result<()> {
    match backup.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(damaged_backup()),
        read => Ok(read?),
    }
}

fn read_number(backup: &mut impl Read) -> Result<u32> {
    let mut number = [0; 4];
    read(backup, &mut number).map(|()| u32::from_be_bytes(number))
}

fn read_format(backup: &mut impl Read) -> Result<u32> {
    let mut magic = [0; MAGIC.len()];
    read(backup, &mut magic)?;
    if magic != *MAGIC {
        return Err(Error::Backup("this is not a splitmesh backup".into()));
    }
    let format = read_number(backup)?;
    database::check_format(format).map(|()| format)
}

fn read_entries(mut backup: impl Read, format: u32, mut visit: impl FnMut(Entry) -> Result<()>) -> Result<()> {
    let (mut digest, mut bytes) = (new_digest(format), Vec::new());
    loop {
        bytes.resize((read_number(&mut backup)? as usize).min(MAX_ENTRY), 0);
        read(&mut backup, &mut bytes)?;
        match postcard::from_bytes(&bytes).map_err(|_| damaged_backup())? {
            end @ Entry::End(expected) if digest.finalize() == expected => return visit(end),
            Entry::End(_) => return Err(damaged_backup()),
            entry => visit(entry)?,
        }
        digest.update(&bytes);
    }
}

fn damaged_backup() -> Error {
    Error::Backup("the backup is cut short or altered: use another copy".into())
}

/// Since format 2 it covers the format's number too, so that no format passes for another.
fn new_digest(format: u32) -> blake3::Hasher {
    let mut digest = blake3::Hasher::new();
    if format > 1 {
        digest.update(&format.to_be_bytes());
    }
    digest
}
