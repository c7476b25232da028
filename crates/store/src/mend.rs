//! Mends a plain office's database whose tables of keys or history have a bad page, which would fail all that reaches it.
//!
//! The copy replaces the database for good, so it is made only if no answer can become wrong: the damage is in the bytes and
//! not a read error that may pass, and all that is lost still reads as damaged.

use crate::backup::unpack;
use crate::database::{self, Database};
use crate::pages::SUSPECT_MARK;
use crate::{Backups, DiskKey, Error, Result, bodies, history, rebuild};
use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Those that no start checks otherwise, and that are quick to check.
const TABLES: [&str; 6] = ["totals", "keys", "runs", "runs_again", "expiries", "forgotten_early"];
const LARGE_TABLES: [&str; 3] = ["history", "history_index", "history_index_again"];
/// Each start checks those too in a database of up to so many bytes, which a slow disk reads in a second or two.
const CHECKED_WHOLE: u64 = 64 << 20;

fn has_bad_page(db: &Database, table: &str) -> bool {
    matches!(database::check(db, &format!("quick_check({table})")), Err(Error::Damaged(_)))
}

/// Has the next start check the history, which may be too large to check at each. Members check their own.
pub fn suspect(db: &Database, error: &Error) {
    if let (Error::Damaged(_), Some(path), Ok(None)) = (error, db.path(), db.replication()) {
        let _ = database::open_private(&Path::new(path).with_file_name(SUSPECT_MARK));
    }
}

/// Replaces the database by a copy of all that can be read, if it has such a page. Connect afresh if it has done so.
pub fn mend(db: &Database, dir: &Path, key: &DiskKey, checks_history: bool) -> bool {
    let mark = dir.join(SUSPECT_MARK);
    let is_small = db.bytes_in_use().is_ok_and(|bytes| bytes <= CHECKED_WHOLE);
    let large = LARGE_TABLES.into_iter().filter(|_| checks_history || is_small || mark.exists());
    let bad = TABLES.into_iter().chain(large).find(|table| has_bad_page(db, table));
    match bad.map_or(Ok(false), |table| replace(db, dir, key, table)) {
        Ok(is_replaced) => {
            let _ = fs::remove_file(mark);
            is_replaced
        }
        // The office must start all the same, or nobody could read its mail or take a backup.
        Err(error) => {
            tracing::error!(%error, "cannot mend the database: if a restart does not help, take a backup and restore it");
            let _ = rebuild::abandon(dir).and(database::open_private(&mark));
            false
        }
    }
}

pub(crate) fn read_through(file: &File) -> io::Result<()> {
    let (len, mut chunk) = (file.metadata()?.len(), vec![0; 1 << 20]);
    (0..len).step_by(chunk.len()).try_for_each(|offset| {
        chunk.truncate((len - offset) as usize);
        file.read_exact_at(&mut chunk, offset)
    })
}

fn replace(db: &Database, dir: &Path, key: &DiskKey, table: &str) -> Result<bool> {
    // SQLite takes a read that fails for a bad page.
    for file in [database::FILE, database::LOG_FILE] {
        read_through(&File::open(dir.join(file))?)?;
    }
    db.release_memory()?;
    if !has_bad_page(db, table) {
        return Ok(false);
    }
    tracing::error!(table, "the database has a bad page, so it is copied without that; check the disk");
    let backups = Backups::new(dir.to_owned(), key.clone(), db.cipher.clone(), Default::default(), Default::default());
    let (folder, (rows, to_copy)) = (dir.join(rebuild::FOLDER), io::pipe()?);
    let (new, copy, _) = std::thread::scope(|scope| {
        let writing = scope.spawn(|| backups.write_rows(BufWriter::new(to_copy)));
        let unpacked = unpack(rows, &folder);
        match writing.join().expect("a backup does not panic") {
            // The pipe breaks when the unpacking fails, and that has the cause.
            Err(error) if !matches!(&error, Error::Io(error) if error.kind() == io::ErrorKind::BrokenPipe) => {
                Err(error)
            }
            _ => unpacked,
        }
    })?;
    // The store's own stays.
    fs::remove_file(folder.join(bodies::FILE))?;
    let copy = Database::unlock(copy, key)?;
    history::reindex(&copy, true)?;
    // It is no older than the file that it replaces, and must not be taken for a copy that was put back.
    let (mut totals, replaced) = (copy.totals()?, database::file_id(dir)?);
    totals.file.take_if(|written_in| *written_in == replaced);
    copy.change("UPDATE totals SET row = ?", [copy.cipher.seal(&totals)])?;
    new.finish(copy.into_connection()).map(|()| true)
}
