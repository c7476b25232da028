//! Chooses whether a repair goes on with the WAL, where that and the database do not fit together.

use super::sound_pages;
use crate::database::parity::WITNESS_PAGE;
use crate::database::wal::Wal;
use crate::database::{self, Database, LOG_FILE, commit_count, sync_folder};
use crate::recover::read_live_rows;
use crate::{Result, rebuild};
use std::fs;
use std::path::Path;

/// The WAL as it was found, until a repair has succeeded.
pub const BROKEN_LOG_FILE: &str = "store.db-wal.broken";

/// The WAL comes back afterwards, unless the database has been replaced.
pub fn without_wal<T>(dir: &Path, work: impl FnOnce() -> Result<T>) -> Result<T> {
    fs::rename(dir.join(LOG_FILE), dir.join(BROKEN_LOG_FILE)).and_then(|()| sync_folder(dir))?;
    let outcome = work();
    rebuild::resume(dir).and(outcome)
}

/// For logs of which commits are gone for good. What is left of them must not be laid over pages that are newer.
pub fn from_latest_whole_commit<T>(
    dir: &Path,
    commits: impl Fn() -> Result<u64>,
    repair: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let with_wal = commits()?;
    if without_wal(dir, &commits).is_ok_and(|without| without >= with_wal) {
        without_wal(dir, repair)
    } else {
        repair()
    }
}

/// Whether the database is an old copy: sound by itself, and from before its WAL began. A merger of the two would be of no
/// moment that ever was. `connect` reads it unchecked.
pub fn is_old_copy(dir: &Path, connect: impl Fn() -> Result<Database>) -> bool {
    let start_of_wal = || {
        let wal = Wal::read(dir, |_, _, _| true)?;
        // Every commit writes the totals.
        let logged = wal.committed().iter().filter(|frame| frame.number == WITNESS_PAGE).count() as u64;
        let has_old_pages =
            connect().and_then(|db| sound_pages::count_old_pages(&db, dir)).is_ok_and(|pages| pages > 0);
        let start = commit_count::counted(dir)?.saturating_sub(logged);
        Result::Ok((logged > 0 && (has_old_pages || connect().and_then(|db| db.totals()).is_err())).then_some(start))
    };
    let is_sound_and_before = |start| {
        let db = Database::open(dir, connect()?.cipher)?;
        let totals = db.totals()?;
        let check = || database::check(&db, "integrity_check(1)").and_then(|()| read_live_rows(&db, &totals, drop));
        Ok(totals.commits < start && check().is_ok())
    };
    let start = commit_count::position(dir).and_then(|_| start_of_wal().ok()?);
    start.is_some_and(|start| without_wal(dir, || is_sound_and_before(start)).unwrap_or(false))
}
