//! SQLite takes a cut or damaged log for a crash, and silently drops the commits from there on. The file `commits` is
//! synced after each commit and before anyone hears of it, so a database that is behind it has lost something confirmed.
//! A member's counts only the commits that have been synced.

use crate::cipher::{TAG_LEN, checksummed, unchecksummed};
use crate::{Error, Result, database};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub const FILE: &str = "commits";
/// Two blocks take turns, so that a cut which tears one leaves the count of the last confirmed commit.
const BLOCK: u64 = 4096;
const COUNT_LEN: usize = 8 + TAG_LEN;

pub struct CommitCount {
    dir: PathBuf,
    file: Option<File>,
    pub is_missing: bool,
}

impl CommitCount {
    pub fn open(dir: &Path, commits: u64) -> Result<Self> {
        let found = match fs::read(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => Some(found?),
        };
        let blocks = found.iter().flat_map(|bytes| bytes.chunks(BLOCK as usize));
        let counts = blocks.filter_map(|block| unchecksummed(block.get(..COUNT_LEN)?, FILE).ok());
        let counted = counts.map(u64::from_le_bytes).max().unwrap_or(0);
        if counted > commits {
            return Err(Error::damaged(format!(
                "it ends at commit {commits} of {counted}, so {0} or {0}-wal was cut short or altered \
                 (to go on without the lost commits, delete the file `{FILE}`)",
                database::FILE
            )));
        }
        Ok(Self { dir: dir.to_owned(), file: None, is_missing: found.is_none() })
    }

    /// Creates it if need be.
    pub fn file(&mut self) -> io::Result<&File> {
        let file = self.file.take().map_or_else(|| database::open_private(&self.dir.join(FILE)), Ok)?;
        Ok(self.file.insert(file))
    }

    pub fn note(&mut self, commits: u64) {
        // The commit stands without it, and the next one makes up for it.
        if let Err(error) = self.write(commits) {
            tracing::warn!(%error, "cannot write or sync the count of commits");
        }
    }

    fn write(&mut self, commits: u64) -> io::Result<()> {
        let file = self.file()?;
        file.write_all_at(&checksummed(&commits.to_le_bytes()), commits % 2 * BLOCK)?;
        file.sync_data()?;
        if self.is_missing {
            database::sync_folder(&self.dir)?;
            self.is_missing = false;
        }
        Ok(())
    }
}
