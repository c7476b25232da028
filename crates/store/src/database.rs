//! Creating and opening the SQLite file.
//!
//! `redo` makes commits durable, and rebuilds SQLite's `wal`. `pages` finds a bad page, `mender` has `parity` or `redo` give
//! it back, and `commit_count` finds a log that has lost its end.

pub mod commit_count;
pub mod mender;
pub mod pages;
pub mod parity;
pub mod redo;
pub mod undo;
pub mod wal;

use crate::cipher::{Cipher, DiskKey, random};
use crate::{Error, Result};
use mender::Mender;
use pages::{Failure, PAGE_BYTES, Page, Written};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::types::FromSql;
use rusqlite::{Connection, OpenFlags, Params, Row};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::ops::Deref;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

pub const FILE: &str = "store.db";
pub const LOG_INDEX_FILE: &str = "store.db-shm";
pub const LOG_FILE: &str = "store.db-wal";
pub const SECOND_NAME_OF_WAL_IN_FORMAT_7: &str = "last-writes";
pub const FORMAT: u32 = 8;

/// Earlier versions take `wal_checkpoint(NOOP)` for a checkpoint, which would overtake the parity.
const LEAST_SQLITE: i32 = 3_051_000;
/// In the first page, where SQLite has `user_version` and `application_id`.
const FORMAT_AT: usize = 60;
pub const CHECKSUM_KEY_AT: usize = 68;

pub struct Schema {
    pub format: u32,
    /// A backup names a table by its place here.
    pub tables: &'static [&'static str],
    pub sql: &'static [&'static str],
}

/// `row` is the truth, encrypted. The other columns only find it, and those that would name anyone are blinded.
/// The inbox's index by id has each message's position too, so that a repair knows just which it has lost.
pub const SCHEMA: Schema = Schema {
    format: FORMAT,
    tables: &[
        "keyring",
        "totals",
        "sent",
        "ledgers",
        "inbox",
        "records",
        "documents",
        "keys",
        "history",
        "history_index",
        "runs",
        "expiries",
        "forgotten_early",
        "copies",
    ],
    sql: &[LIVE_TABLES, HISTORY_TABLES, CATALOG_TABLE, SUMMARIES_TABLE],
};

const LIVE_TABLES: &str = "
    CREATE TABLE keyring (row BLOB NOT NULL);
    CREATE TABLE totals (row BLOB NOT NULL);
    CREATE TABLE sent (ord INTEGER PRIMARY KEY, conversation INTEGER, seq INTEGER, recipient INTEGER, stage INTEGER,
                       queue INTEGER, position INTEGER, deadline INTEGER, row BLOB, UNIQUE (conversation, seq));
    CREATE INDEX sent_by_queue ON sent (queue, position) WHERE queue IS NOT NULL;
    CREATE INDEX sent_by_deadline ON sent (deadline) WHERE deadline IS NOT NULL;
    CREATE TABLE ledgers (number INTEGER PRIMARY KEY, users INTEGER, row BLOB);
    CREATE TABLE inbox (ord INTEGER PRIMARY KEY, conversation INTEGER, seq INTEGER, queue INTEGER, position INTEGER,
                        channel INTEGER, sender INTEGER, row BLOB, UNIQUE (conversation, seq, queue, position));
    CREATE INDEX inbox_by_channel ON inbox (channel);
    CREATE INDEX inbox_by_sender ON inbox (sender, channel);
    CREATE TABLE records (key INTEGER PRIMARY KEY, row BLOB);
    CREATE TABLE documents (name INTEGER PRIMARY KEY, row BLOB);
";

/// Empty but for a member's store.
const CATALOG_TABLE: &str = "CREATE TABLE IF NOT EXISTS copies (address INTEGER PRIMARY KEY, row BLOB);";

/// It is not among the schema's `tables`, since a copy of the store makes its own.
const SUMMARIES_TABLE: &str = "CREATE TABLE summaries (span INTEGER PRIMARY KEY, stages INTEGER, marks BLOB);";

const HISTORY_TABLES: &str = "
    CREATE TABLE keys (ord INTEGER PRIMARY KEY, prefix INTEGER, row BLOB);
    CREATE INDEX keys_by_prefix ON keys (prefix);
    CREATE TABLE history (span INTEGER PRIMARY KEY, uncollected INTEGER, row BLOB);
    CREATE INDEX history_uncollected ON history (span) WHERE uncollected;
    CREATE TABLE history_index (recipient INTEGER, ord INTEGER, seq INTEGER, PRIMARY KEY (recipient, ord)) WITHOUT ROWID;
    CREATE TABLE runs (run INTEGER PRIMARY KEY, first INTEGER, last INTEGER);
    CREATE TABLE expiries (what INTEGER, hour INTEGER, span INTEGER, PRIMARY KEY (what, hour, span)) WITHOUT ROWID;
    CREATE TABLE forgotten_early (only INTEGER PRIMARY KEY, messages INTEGER);
";

/// Room for the pages that each commit touches. The kernel caches the rest, and gives that memory back when it is short.
const CACHE_KIB: i32 = 384;

/// A member's commits wait for no sync, so another thread copies its log as it grows, and it is emptied less often.
/// The redo log takes as much again.
const MEMBERS_LOG_BYTES: u64 = 32 << 20;
const MEMBERS_CACHE_KIB: i32 = 16 << 10;

/// A connection, and the cipher of its rows.
pub struct Database {
    connection: Connection,
    pub cipher: Arc<Cipher>,
}

impl Deref for Database {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl Database {
    pub fn open(dir: &Path, cipher: Arc<Cipher>) -> Result<Self> {
        let open = || {
            // It stays open meanwhile, or SQLite would read its log again.
            let unchecked = connect(dir)?;
            let _written = written(dir, &unchecked)?;
            connect_with(dir, Some(checksum_key(&unchecked)?), false)
        };
        // The first page has the key of the checksums, so it is read unchecked, and that read asks no mender.
        let connection = open().or_else(|error| if Mender::mend_first_page(dir)? { open() } else { Err(error) })?;
        Ok(Self { connection, cipher })
    }

    /// For a member's reader. A bad page is then [`Error::Unavailable`], so that nobody takes it for damaged mail.
    pub fn among_peers(&self, dir: &Path) -> Result<Self> {
        Ok(Self { connection: connect_with(dir, Some(checksum_key(self)?), true)?, cipher: self.cipher.clone() })
    }

    pub fn with_cipher(connection: Connection, cipher: Arc<Cipher>) -> Self {
        Self { connection, cipher }
    }

    pub fn unlock(connection: Connection, key: &DiskKey) -> Result<Self> {
        let keyring: Vec<u8> = connection.query_row("SELECT row FROM keyring", [], |row| row.get(0))?;
        Ok(Self { connection, cipher: Arc::new(Cipher::from_keyring(&keyring, key)?) })
    }

    /// Gives a new database a key of its own.
    pub fn lock(connection: Connection, key: &DiskKey) -> Result<Self> {
        let cipher = Arc::new(Cipher::generate()?);
        connection.execute("INSERT INTO keyring VALUES (?)", [cipher.keyring(key)])?;
        Ok(Self { connection, cipher })
    }

    pub fn sync_each_commit(&self, is_on: bool) -> Result<()> {
        Ok(self.pragma_update(None, "synchronous", if is_on { "FULL" } else { "NORMAL" })?)
    }

    pub fn size_for_member(&self) -> Result<()> {
        self.pragma_update(None, "cache_size", -MEMBERS_CACHE_KIB)?;
        Ok(self.pragma_update(None, "journal_size_limit", MEMBERS_LOG_BYTES * 5 / 4)?)
    }

    /// Up to the end of the last commit.
    pub fn log_frames(&self) -> Result<u64> {
        log_frames(self)
    }

    pub fn has_long_log(&self) -> bool {
        self.log_frames().is_ok_and(|frames| wal::offset_of(frames) >= MEMBERS_LOG_BYTES)
    }

    /// Fails only for a failed sync or a bad page. After another error the log only grows, and a commit that then has no
    /// room reports it.
    pub fn checkpoint(&self) -> Result<()> {
        self.copy_log("PASSIVE")
    }

    /// Moves all of the log into the database, where a bad page costs only its own rows. A start would drop the log from
    /// that page on, and lay the rest over pages that are newer.
    pub fn empty_log_unchecked(&self, dir: &Path) -> Result<()> {
        Self::with_cipher(connect(dir)?, self.cipher.clone()).copy_log("TRUNCATE")
    }

    fn copy_log(&self, mode: &str) -> Result<()> {
        Failure::take();
        let copied = self.execute_batch(&format!("PRAGMA wal_checkpoint({mode})"));
        if let Some(failure) = Failure::take().filter(|failure| failure.is_of_sync) {
            tracing::error!(error = %failure.cause(), "a sync of the database has failed: check the disk");
            return Err(failure.cause().into());
        }
        copied.map_err(Error::from).or_else(|error| if error.is_lasting() { Err(error) } else { Ok(()) })
    }

    pub fn into_connection(self) -> Connection {
        self.connection
    }

    /// Says how many rows it changed.
    pub fn change(&self, sql: &str, params: impl Params) -> Result<usize> {
        Ok(self.prepare_cached(sql)?.execute(params)?)
    }

    /// Runs a query whose first column is a number.
    pub fn numbers<T: FromSql, C: FromIterator<T>>(&self, sql: &str, params: impl Params) -> Result<C> {
        Ok(self.prepare_cached(sql)?.query_map(params, |row| row.get(0))?.collect::<rusqlite::Result<C>>()?)
    }

    /// Runs a query whose first column is a sealed row.
    pub fn all<T: DeserializeOwned>(&self, sql: &str, params: impl Params, what: &str) -> Result<Vec<T>> {
        let mut found = Vec::new();
        for_each(self, sql, params, |columns| self.cipher.unseal(blob(columns, 0)?, what).map(|row| found.push(row)))?;
        Ok(found)
    }

    /// A column that was damaged before pages had checksums can lead to the wrong rows, so each has to agree.
    pub fn find_all<T: DeserializeOwned>(
        &self,
        sql: &str,
        params: impl Params,
        what: &str,
        is_wanted: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>> {
        let rows = self.all(sql, params, what)?;
        if rows.iter().all(is_wanted) { Ok(rows) } else { Err(misfiled(what)) }
    }

    pub fn find<T: DeserializeOwned>(
        &self,
        sql: &str,
        params: impl Params,
        what: &str,
        is_wanted: impl Fn(&T) -> bool,
    ) -> Result<Option<T>> {
        Ok(self.find_all(sql, params, what, is_wanted)?.pop())
    }

    /// Leaves out the pages that wait to be reused.
    pub fn bytes_in_use(&self) -> Result<u64> {
        let pragma = |name| self.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
        Ok(pragma("page_count")?.saturating_sub(pragma("freelist_count")?) * pragma("page_size")?)
    }
}

impl super::Store {
    /// A member's cache would otherwise fill with pages of history, which are written once and seldom read.
    pub fn empty_cache(&self) {
        let _ = self.db.release_memory();
    }
}

pub fn misfiled(what: &str) -> Error {
    Error::lost(format!("{what} is filed in the wrong place"))
}

pub fn for_each(
    db: &Connection,
    sql: &str,
    params: impl Params,
    mut visit: impl FnMut(&Row) -> Result<()>,
) -> Result<()> {
    let mut statement = db.prepare_cached(sql)?;
    let mut rows = statement.query(params)?;
    while let Some(row) = rows.next()? {
        visit(row)?;
    }
    Ok(())
}

/// A value of another type reads as empty, and so fails its checksum.
pub fn blob<'a>(columns: &'a Row, at: usize) -> Result<&'a [u8]> {
    Ok(columns.get_ref(at)?.as_blob().unwrap_or_default())
}

/// Reads all the pages of a table and its indexes, and checks that those agree.
pub fn check_structure(db: &Connection, table: &str) -> Result<()> {
    check(db, &format!("integrity_check({table})"))
}

/// One of SQLite's checks, whose verdict does not tell a failed read from a bad page.
pub fn check(db: &Connection, pragma: &str) -> Result<()> {
    Failure::take();
    let verdict: String = db.query_row(&format!("PRAGMA {pragma}"), [], |row| row.get(0))?;
    match Failure::take() {
        Some(failure) => Err(failure.cause().into()),
        None if verdict == "ok" => Ok(()),
        None => Err(Error::damaged(format!("{FILE} fails `{pragma}`: {}", verdict.replace('\n', " ")))),
    }
}

/// Checks a table's structure, and that `visit` counts as many rows as expected. `row` is its first column.
pub fn scan(db: &Connection, table: &str, expected: u64, mut visit: impl FnMut(&Row) -> Result<bool>) -> Result<()> {
    check_structure(db, table)?;
    let (sql, mut found) = (format!("SELECT row, * FROM {table} ORDER BY 2"), 0);
    for_each(db, &sql, [], |columns| visit(columns).map(|counts| found += u64::from(counts)))?;
    if found != expected {
        return Err(Error::damaged(format!("the table `{table}` has {found} rows of {expected}")));
    }
    Ok(())
}

/// Copying a file changes this, and moving it within its file system does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileId {
    inode: u64,
    born: Option<SystemTime>,
}

impl FileId {
    pub fn of(path: &Path) -> io::Result<Self> {
        let file = path.metadata()?;
        Ok(Self { inode: file.ino(), born: file.created().ok().filter(|born| *born >= SystemTime::UNIX_EPOCH) })
    }
}

pub fn file_id(dir: &Path) -> io::Result<FileId> {
    FileId::of(&dir.join(FILE))
}

pub fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn open_file(path: &Path, key: Option<u32>, has_peers: bool) -> Result<Connection> {
    assert!(rusqlite::version_number() >= LEAST_SQLITE, "build with the bundled SQLite, not {}", rusqlite::version());
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX | OpenFlags::SQLITE_OPEN_URI;
    let path = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
    let key = key.map(|key| format!("&{}={key}", pages::KEY_PARAMETER.to_string_lossy())).unwrap_or_default();
    let peers = format!("&{}={has_peers}", pages::PEERS_PARAMETER.to_string_lossy());
    // With `psow=1` SQLite pads no commit. A torn block of its WAL costs nothing.
    Ok(Connection::open_with_flags_and_vfs(format!("file:{path}?psow=1{key}{peers}"), flags, pages::vfs_name())?)
}

fn log_frames(db: &Connection) -> Result<u64> {
    Ok(db.query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(1))?)
}

/// What is known of the latest versions of its pages.
pub fn written(dir: &Path, db: &Connection) -> Result<Arc<Written>> {
    let written = Written::of(&dir.canonicalize()?, Some(checksum_key(db)?));
    written.recall(dir, || log_frames(db).is_ok_and(|frames| frames > 0));
    Ok(written)
}

pub fn checksum_key(db: &Connection) -> Result<u32> {
    Ok(db.pragma_query_value(None, "application_id", |row| row.get::<_, i32>(0))? as u32)
}

pub fn has_checksums(db: &Connection) -> Result<bool> {
    Ok(checksum_key(db)? != 0 && db.pragma_query_value(None, "page_size", |row| row.get::<_, usize>(0))? == PAGE_BYTES)
}

/// For a database of any format. It checks no page, and cannot write.
pub fn connect(dir: &Path) -> Result<Connection> {
    connect_with(dir, None, false)
}

fn connect_with(dir: &Path, key: Option<u32>, has_peers: bool) -> Result<Connection> {
    let db = open_file(&dir.join(FILE), key, has_peers)?;
    // A store that is refused must stay as it was found.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // Otherwise a statement with a bound LIMIT is compiled afresh for each use.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    let found = format(&db)?;
    if found != FORMAT && has_checksums(&db)? && is_sound_but_for_its_format(&db, checksum_key(&db)?) {
        return Err(Error::damaged(format!("the format number of {FILE} fails its page's checksum")));
    }
    check_format(found)?;
    db.pragma_update(None, "query_only", key.is_none())?;
    db.pragma_update(None, "cache_size", -CACHE_KIB)?;
    // Every page on the disk then has its checksum, and is written to the log whole.
    db.execute_batch("PRAGMA temp_store = MEMORY; PRAGMA cache_spill = OFF")?;
    db.pragma_update(None, "synchronous", "FULL")?;
    db.pragma_update(None, "secure_delete", "ON")?;
    // The store makes its own, and so hears when one fails.
    db.pragma_update(None, "wal_autocheckpoint", 0)?;
    db.pragma_update(None, "journal_size_limit", 8 << 20)?;
    db.set_prepared_statement_cache_capacity(64);
    Ok(db)
}

impl Database {
    /// SQLite may have done so already. Its rollback reads the first page again, and if that is bad it stops there, and
    /// keeps the other changed pages in its cache as if they were stored.
    pub fn roll_back(&self) -> Result<()> {
        let rolled_back = if self.is_autocommit() { Ok(()) } else { self.execute_batch("ROLLBACK") };
        let _ = self.release_memory();
        Ok(rolled_back?)
    }

    /// A commit whose flush ran out of room is whole in the WAL. This writes one that changes nothing in its place. If
    /// that has no room either, it may not have written a byte, so the failed one is cut off.
    pub fn void_failed_commit(&self, mender: &Mender) -> Result<()> {
        self.roll_back()?;
        match self.pragma_update(None, "user_version", FORMAT).map_err(Error::from) {
            Err(error) if error.is_lack_of_room() => mender.cut_failed_commit(),
            written => written,
        }
    }
}

pub fn sync_folder(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

pub fn format(db: &Connection) -> Result<u32> {
    Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// A later format may have other checksums, so only a first page that is sound with a known number shows damage.
fn is_sound_but_for_its_format(db: &Connection, key: u32) -> bool {
    let mut page = [0; PAGE_BYTES];
    let read = pages::read_first_page(db, &mut page);
    let is_damaged = read.is_ok() && !pages::is_sound(key, 1, &page);
    is_damaged
        && (crate::upgrade::FIRST_WITH_THESE_ROWS..=FORMAT).any(|format| {
            page[FORMAT_AT..][..4].copy_from_slice(&format.to_be_bytes());
            pages::is_sound(key, 1, &page)
        })
}

/// Whether this first page is certainly not that of the database with that key.
pub fn is_of_another(page: &Page, checksum_key: u32) -> bool {
    let [format, key] =
        [FORMAT_AT, CHECKSUM_KEY_AT].map(|at| u32::from_be_bytes(std::array::from_fn(|nth| page[at + nth])));
    let has_no_checksums =
        page.starts_with(b"SQLite") && key == 0 && (1..crate::upgrade::FIRST_WITH_THESE_ROWS).contains(&format);
    has_no_checksums || key != checksum_key && pages::is_sound(key, 1, page)
}

pub fn check_format(found: u32) -> Result<()> {
    match found {
        0 => Err(Error::damaged(format!("{FILE} has no format number"))),
        1..=FORMAT => Ok(()),
        _ => Err(Error::Newer { found, known: FORMAT }),
    }
}

/// A database being filled under another name, so that a crash never leaves half of one.
pub struct NewDatabase {
    dir: PathBuf,
}

impl NewDatabase {
    pub const FILE: &str = "store.db.new";

    pub fn begin(dir: &Path, schema: &Schema) -> Result<(Self, Connection)> {
        splitmesh_durable::create_folder(dir)?;
        let path = dir.join(Self::FILE);
        open_private(&path)?.set_len(0)?;
        let key = u32::from_ne_bytes(random()?).max(1);
        let db = open_file(&path, Some(key), false)?;
        db.pragma_update(None, "page_size", PAGE_BYTES)?;
        pages::reserve_room_for_checksums(&db);
        // Without `secure_delete`, a page that is freed again is never written, and so has no checksum.
        db.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; BEGIN")?;
        db.pragma_update(None, "application_id", key as i32)?;
        schema.sql.iter().try_for_each(|sql| db.execute_batch(sql))?;
        db.pragma_update(None, "user_version", schema.format)?;
        Ok((Self { dir: dir.to_owned() }, db))
    }

    pub fn finish(self, db: Connection) -> Result<()> {
        db.execute_batch("COMMIT")?;
        // This pragma commits after it has given its row, so a failure shows only to one who asks for the next.
        db.pragma(None, "journal_mode", "WAL", |_| Ok(()))?;
        db.close().map_err(|(_, error)| error)?;
        let path = self.dir.join(Self::FILE);
        File::open(&path)?.sync_all()?;
        // Once it has its name, whether `bodies` lies beside it decides whether the store's own is replaced.
        sync_folder(&self.dir)?;
        fs::rename(path, self.dir.join(FILE))?;
        sync_folder(&self.dir)?;
        Ok(sync_folder(&self.dir.join(".."))?)
    }
}
