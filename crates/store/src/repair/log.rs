//! SQLite ends its log at the first bad frame. Where the log's sums cannot mend it, this writes the log anew with every
//! commit, so that a bad block costs only the pages of which it held the last copy. Those then read as bad.

use super::first_pages::StandIns;
use crate::database::pages::{Page, is_sound, stored_checksum};
use crate::database::parity::{Frames, Image, Version};
use crate::database::{self, LOG_COPY_FILE, LOG_FILE, commit_count, sync_folder};
use crate::{Error, Result, rebuild};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// The log as it was found, until a repair has succeeded.
pub const BROKEN_LOG_FILE: &str = "store.db-wal.broken";

pub fn rewrite_if_nothing_is_lost(dir: &Path) -> Result<()> {
    BrokenLog::find(dir)?.map_or(Ok(()), |log| log.replace(dir, false))
}

/// If the repair fails the log is put back, so that one can still go on from before its first bad frame.
pub fn with_every_commit<T>(dir: &Path, repair: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some(log) = BrokenLog::find(dir)? else { return repair() };
    fs::rename(dir.join(LOG_FILE), dir.join(BROKEN_LOG_FILE)).and_then(|()| sync_folder(dir))?;
    let repaired = log.replace(dir, true).and_then(|()| repair());
    rebuild::resume(dir).and(repaired)
}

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

struct BrokenLog {
    frames: Frames,
    versions: Vec<Version>,
    stand_ins: StandIns,
}

impl BrokenLog {
    /// `None` also if nothing says what it held.
    fn find(dir: &Path) -> Result<Option<Self>> {
        let Some(frames) = Frames::open(dir)?.filter(Frames::have_changed) else { return Ok(None) };
        let known = commit_count::logged_versions(dir).zip(StandIns::read(dir)?);
        Ok(known.map(|(versions, stand_ins)| Self { frames, versions, stand_ins }))
    }

    fn replace(self, dir: &Path, may_lose_pages: bool) -> Result<()> {
        let copy = dir.join(LOG_COPY_FILE);
        self.write(dir, &copy, may_lose_pages).inspect_err(|_| drop(fs::remove_file(&copy)))?;
        fs::rename(copy, dir.join(LOG_FILE))?;
        tracing::error!("the database's log had bad blocks, and has been written anew: check the disk");
        Ok(sync_folder(dir)?)
    }

    fn write(&self, dir: &Path, to: &Path, may_lose_pages: bool) -> Result<()> {
        let (database, copy) = (Image::open(dir)?, database::open_private(to)?);
        let last_frames = BTreeMap::from_iter(self.versions.iter().map(|version| version.number).zip(0..));
        let pages = self.versions.iter().zip(0..).map(|(&version, at)| {
            let page = match self.copy_of(version, at, &database)? {
                Some(page) => page,
                // What is left in the frame may be an older log's, whose rows would pass for sound.
                None if may_lose_pages || at < last_frames[&version.number] => {
                    self.stand_ins.page(version.number).unwrap_or([0; _])
                }
                None => {
                    return Err(Error::damaged(format!("the last copy of a page was in a bad block of {LOG_FILE}")));
                }
            };
            Ok((version.number, page))
        });
        copy.set_len(0)?;
        self.frames.write_anew(pages, &copy)?;
        Ok(copy.sync_all()?)
    }

    fn copy_of(&self, Version { number, checksum }: Version, frame: u64, database: &Image) -> Result<Option<Page>> {
        let is_it = |page: &Page| stored_checksum(page) == checksum && is_sound(self.stand_ins.key, number, page);
        let checkpointed = || {
            let mut page = [0; _];
            database.read(number, None, &mut page).ok().map(|()| page).filter(is_it)
        };
        Ok(self.frames.guesses(frame)?.into_iter().find(is_it).or_else(checkpointed))
    }
}
