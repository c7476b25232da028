//! SQLite takes a cut or damaged log for a crash, and silently drops the commits from there on. The
//! file `commits` is written after each commit, so a database that is behind it has lost something durable.

use super::cipher::{checksummed, unchecksummed};
use super::{Error, Result, database};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub const FILE: &str = "commits";

pub struct CommitCount(File);

impl CommitCount {
    pub fn open(dir: &Path, commits: u64) -> Result<Self> {
        let file = database::open_private(&dir.join(FILE))?;
        // It is never synced, so after a power cut it may be behind or blank.
        let counted = unchecksummed(&std::fs::read(dir.join(FILE))?, FILE).map_or(0, u64::from_le_bytes);
        if counted > commits {
            return Err(Error::damaged(format!(
                "it ends at commit {commits} of {counted}, so {0} or {0}-wal was cut short or altered \
                 (to go on without the lost commits, delete the file `{FILE}`)",
                database::FILE
            )));
        }
        Ok(Self(file))
    }

    pub fn note(&self, commits: u64) {
        // The commit stands without it, and a count that is behind does no harm.
        let _ = self.0.write_all_at(&checksummed(&commits.to_le_bytes()), 0);
    }
}
