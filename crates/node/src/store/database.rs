//! Creating and opening the SQLite file.

use super::rows::{Totals, seal};
use super::{Error, Result};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

pub const FILE: &str = "store.db";
pub const LOG_FILE: &str = "store.db-wal";
pub const FORMAT: u32 = 2;

/// A backup names a table by its place here.
pub fn tables(format: u32) -> &'static [&'static str] {
    match format {
        1 => &["totals", "outbox", "settled", "ledgers", "retries", "inbox", "records"],
        _ => &[
            "totals",
            "outbox",
            "settled",
            "ledgers",
            "keys",
            "inbox",
            "records",
            "history",
            "history_index",
            "runs",
            "expiries",
            "forgotten_early",
        ],
    }
}

/// `row` is the truth, under a checksum. The other columns only find it.
const SCHEMA: &str = "
    CREATE TABLE totals (row BLOB NOT NULL);
    CREATE TABLE outbox (ord INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, recipient INTEGER, stage INTEGER, row BLOB);
    CREATE TABLE settled (ord INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, recipient INTEGER, stage INTEGER, row BLOB);
    CREATE INDEX settled_by_recipient ON settled (recipient);
    CREATE INDEX settled_by_stage ON settled (stage);
    CREATE TABLE ledgers (ord INTEGER PRIMARY KEY, row BLOB);
    CREATE TABLE inbox (position INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, row BLOB);
    CREATE TABLE records (key BLOB PRIMARY KEY, row BLOB) WITHOUT ROWID;
    CREATE VIEW sent AS SELECT * FROM outbox UNION ALL SELECT * FROM settled;
";

const ONLY_FORMAT_1: &str = "CREATE TABLE retries (ord INTEGER PRIMARY KEY, key BLOB NOT NULL UNIQUE, row BLOB)";

pub const SINCE_FORMAT_2: &str = "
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

/// A commit changes a few bytes in each page that it touches. A store of version 0.1.0 keeps its pages of 4,096.
const PAGE_BYTES: u32 = 1024;
/// SQLite's own checkpoint holds up the commit that sets it off, so the store makes its own well before.
const MOST_LOG_PAGES: u32 = 4096;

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
    check_format(format(&db)?)?;
    db.pragma_update(None, "cache_size", -CACHE_KIB)?;
    db.pragma_update(None, "synchronous", "FULL")?;
    db.pragma_update(None, "wal_autocheckpoint", MOST_LOG_PAGES)?;
    db.pragma_update(None, "journal_size_limit", 8 << 20)?;
    db.set_prepared_statement_cache_capacity(64);
    Ok(db)
}

/// The last run may have left a commit whose sync never came or failed, and this one is about to act on it. After a
/// failed sync Linux keeps the pages but takes them for written, so only writing them again gets them to the disk.
pub fn make_log_durable(dir: &Path) -> io::Result<()> {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    let log = open_private(&dir.join(LOG_FILE))?;
    let (len, mut chunk) = (log.metadata()?.len(), vec![0; 64 << 10]);
    for offset in (0..len).step_by(chunk.len()) {
        chunk.truncate((len - offset) as usize);
        log.read_exact_at(&mut chunk, offset)?;
        match log.write_all_at(&chunk, offset) {
            // An office must start on a full disk, or nobody could collect the mail that fills it.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge) => break,
            written => written?,
        }
    }
    log.sync_all()?;
    File::open(dir)?.sync_all()
}

pub fn format(db: &Connection) -> Result<u32> {
    Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// Leaves out the pages that wait to be reused.
pub fn bytes_in_use(db: &Connection) -> Result<u64> {
    let pragma = |name| db.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
    Ok(pragma("page_count")?.saturating_sub(pragma("freelist_count")?) * pragma("page_size")?)
}

pub fn check_format(found: u32) -> Result<()> {
    match found {
        0 => Err(Error::damaged(format!("{FILE} has no format number"))),
        1..=FORMAT => Ok(()),
        _ => Err(Error::Newer { found, known: FORMAT }),
    }
}

pub fn create(dir: &Path, totals: &Totals) -> Result<()> {
    let new = NewDatabase::begin(dir, FORMAT)?;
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

    pub fn begin(dir: &Path, format: u32) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let path = dir.join(Self::FILE);
        open_private(&path)?.set_len(0)?;
        let db = Connection::open(path)?;
        db.pragma_update(None, "page_size", PAGE_BYTES)?;
        db.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN")?;
        db.execute_batch(SCHEMA)?;
        db.execute_batch(if format == 1 { ONLY_FORMAT_1 } else { SINCE_FORMAT_2 })?;
        db.pragma_update(None, "user_version", format)?;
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
