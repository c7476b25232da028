//! Chooses where a repair goes on from, if neither the redo log nor the WAL has the last commits.

use crate::database::{LOG_FILE, sync_folder};
use crate::{Result, rebuild};
use std::fs;
use std::path::Path;

/// The WAL as it was found, until a repair has succeeded.
pub const BROKEN_LOG_FILE: &str = "store.db-wal.broken";

/// For a log of which commits are gone for good. What is left of it must not be laid over pages that are newer.
pub fn from_latest_whole_commit<T>(
    dir: &Path,
    commits: impl Fn() -> Result<u64>,
    repair: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let with_log = commits()?;
    fs::rename(dir.join(LOG_FILE), dir.join(BROKEN_LOG_FILE)).and_then(|()| sync_folder(dir))?;
    if !commits().is_ok_and(|without| without >= with_log) {
        rebuild::resume(dir)?;
    }
    let repaired = repair();
    rebuild::resume(dir).and(repaired)
}
