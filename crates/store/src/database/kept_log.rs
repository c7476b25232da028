//! A second name for the database's log, which looks like a file that can be deleted.

use super::{LOG_FILE, commit_count, parity, sync_folder};
use crate::Result;
use std::fs;
use std::path::Path;

pub const FILE: &str = "last-writes";

/// Call once the log's file is in place. Some file systems have no second names.
pub fn keep(dir: &Path) {
    let _ = fs::remove_file(dir.join(FILE));
    let _ = fs::hard_link(dir.join(LOG_FILE), dir.join(FILE));
}

/// `commits` reads how many the database has. Another program deletes the log too, once it has copied all of it.
pub fn take_back_if_deleted(dir: &Path, commits: impl FnOnce() -> Result<u64>) -> Result<()> {
    let len = |file| dir.join(file).metadata().map(|file| file.len());
    let is_gone = len(FILE).is_ok_and(|len| len > 0) && (!dir.join(LOG_FILE).try_exists()? || len(LOG_FILE)? == 0);
    // The count is among the first pages that a checkpoint copies.
    let is_half_copied = || parity::is_half_copied(dir, FILE).unwrap_or(false);
    if is_gone && (commits().unwrap_or(u64::MAX) < commit_count::counted(dir)? || is_half_copied()) {
        fs::rename(dir.join(FILE), dir.join(LOG_FILE)).and_then(|()| sync_folder(dir))?;
        tracing::warn!("{LOG_FILE} had been deleted, and is back with no loss");
    }
    Ok(())
}
