//! Mends a plain office's database whose tables of keys or history have a bad page, which would fail every write to them.

use super::database::Database;
use super::{Backups, DiskKey, Error, Result, Snapshot};
use std::io::{self, BufWriter};
use std::path::Path;

/// Those that no start checks otherwise, and that are quick to check.
const TABLES: [&str; 5] = ["totals", "keys", "runs", "expiries", "forgotten_early"];
/// A read that fails looks the same as a bad page.
const TRIES: usize = 3;

fn has_bad_page(db: &Database, table: &str) -> bool {
    let check = || db.query_row(&format!("PRAGMA quick_check({table})"), [], |row| row.get::<_, String>(0));
    (0..TRIES).all(|_| match check().map_err(Error::from) {
        Ok(verdict) => verdict != "ok",
        Err(error) => matches!(error, Error::Unreadable(_)),
    })
}

/// Replaces the database by a copy of all that can be read, if it has such a page. Connect afresh if it has done so.
pub fn mend(db: &Database, dir: &Path, key: &DiskKey) -> bool {
    let Some(table) = TABLES.into_iter().find(|table| has_bad_page(db, table)) else { return false };
    tracing::error!(table, "the database has a bad page, so it is copied without that; check the disk");
    // The office must start all the same, or nobody could read its mail or take a backup.
    copy(db, dir, key).inspect_err(|error| tracing::error!(%error, "cannot mend the database, so it stays")).is_ok()
}

fn copy(db: &Database, dir: &Path, key: &DiskKey) -> Result<()> {
    let backups = Backups::new(dir.to_owned(), key.clone(), db.cipher.clone(), Default::default(), Default::default());
    let (copy, to_copy) = io::pipe()?;
    let received = std::thread::scope(|scope| {
        let writing = scope.spawn(|| backups.write(BufWriter::new(to_copy)));
        let received = Snapshot::receive(dir, key, copy);
        match writing.join().expect("a backup does not panic") {
            // The pipe breaks when the receiving fails, and that has the cause.
            Err(error) if !matches!(&error, Error::Io(error) if error.kind() == io::ErrorKind::BrokenPipe) => {
                Err(error)
            }
            _ => received,
        }
    });
    received?.accept(&backups.reader(0)?)
}
