//! Creating and opening the SQLite file.

use super::rows::{Totals, seal};
use super::{Error, Result};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

pub const FILE: &str = "store.db";
pub const LOG_FILE: &str = "store.db-wal";
pub const FORMAT: u32 = 1;

pub const TABLES: [&str; 7] = ["totals", "outbox", "settled", "ledgers", "retries", "inbox", "records"];

/// `row` is the truth, under a checksum. The other columns only find it.
const SCHEMA: &str = "
    CREATE TABLE totals (row BLOB NOT NULL);
    CREATE TABLE outbox (ord INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, recipient INTEGER, stage INTEGER, row BLOB);
    CREATE TABLE settled (ord INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, recipient INTEGER, stage INTEGER, row BLOB);
    CREATE INDEX settled_by_recipient ON settled (recipient);
    CREATE INDEX settled_by_stage ON settled (stage);
    CREATE TABLE ledgers (ord INTEGER PRIMARY KEY, row BLOB);
    CREATE TABLE retries (ord INTEGER PRIMARY KEY, key BLOB NOT NULL UNIQUE, row BLOB);
    CREATE TABLE inbox (position INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, row BLOB);
    CREATE TABLE records (key BLOB PRIMARY KEY, row BLOB) WITHOUT ROWID;
    CREATE VIEW sent AS SELECT * FROM outbox UNION ALL SELECT * FROM settled;
";

/// A short log is soon overwritten in place, and an overwrite syncs faster than an append.
const CHECKPOINT_PAGES: u32 = 256;

pub fn open_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

pub fn connect(dir: &Path) -> Result<Connection> {
    // This VFS keeps the log's index in memory, so opening needs no free disk.
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let db = Connection::open_with_flags_and_vfs(dir.join(FILE), flags, "unix-excl")?;
    // A store that is refused must stay as it was found.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // Otherwise a statement with a bound LIMIT is compiled afresh for each use.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    check_format(db.pragma_query_value(None, "user_version", |row| row.get(0))?)?;
    db.pragma_update(None, "synchronous", "FULL")?;
    db.pragma_update(None, "wal_autocheckpoint", CHECKPOINT_PAGES)?;
    db.pragma_update(None, "journal_size_limit", 8 << 20)?;
    db.set_prepared_statement_cache_capacity(48);
    Ok(db)
}

pub fn check_format(found: u32) -> Result<()> {
    match found {
        0 => Err(Error::damaged(format!("{FILE} has no format number"))),
        FORMAT => Ok(()),
        _ => Err(Error::Newer { found, known: FORMAT }),
    }
}

pub fn create(dir: &Path, totals: &Totals) -> Result<()> {
    let new = NewDatabase::begin(dir)?;
    new.db.execute("INSERT INTO totals VALUES (?)", [seal(totals)])?;
    new.finish()
}

/// A database being filled under another name, so that a crash never leaves half of one.
pub struct NewDatabase {
    pub db: Connection,
    dir: PathBuf,
}

impl NewDatabase {
    pub const FILE: &str = "store.db.new";

    pub fn begin(dir: &Path) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let path = dir.join(Self::FILE);
        open_private(&path)?.set_len(0)?;
        let db = Connection::open(path)?;
        db.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN")?;
        db.execute_batch(SCHEMA)?;
        db.pragma_update(None, "user_version", FORMAT)?;
        Ok(Self { db, dir: dir.to_owned() })
    }

    pub fn finish(self) -> Result<()> {
        self.db.execute_batch("COMMIT; PRAGMA journal_mode = WAL")?;
        self.db.close().map_err(|(_, error)| error)?;
        let path = self.dir.join(Self::FILE);
        File::open(&path)?.sync_all()?;
        fs::rename(path, self.dir.join(FILE))?;
        File::open(&self.dir)?.sync_all()?;
        Ok(File::open(self.dir.join(".."))?.sync_all()?)
    }
}
