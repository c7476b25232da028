//! The file `versions` carries what [`Written`](super::Written) knows of the database's pages over a restart.
//!
//! It gains a record each time that the log starts afresh, which says what the database then has. Its records form
//! a chain, and count only up to one that names the present log. Each is synced beside its log's first flush.
//! A start that finds none for the present log asks the parity.

use crate::cipher::encode;
use crate::database::{
    self,
    wal::{self, Header, Salt},
};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::{self, JoinHandle};

pub const FILE: &str = "versions";
/// The file begins again once it is this much longer than twice its first record.
const SLACK_BYTES: u64 = 16 << 10;

/// Each page's checksum, or `None` if that is no longer known.
pub type Versions = BTreeMap<u32, Option<[u8; 4]>>;

/// Where the next record goes.
#[derive(Default)]
pub struct End {
    offset: u64,
    limit: u64,
    chain: u32,
    /// An office that is mostly idle begins a log for each message, which need not wait for this.
    syncing: Option<JoinHandle<io::Result<()>>>,
}

fn chained(chain: u32, record: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new_with_initial(chain);
    sum.update(record);
    sum.finalize()
}

impl End {
    /// If so the next record must have every page, and else those that have changed.
    pub fn begins_afresh(&mut self) -> bool {
        if self.syncing.take().is_some_and(|syncing| !matches!(syncing.join(), Ok(Ok(())))) {
            self.offset = self.limit;
        }
        self.offset >= self.limit
    }

    pub fn append(&mut self, dir: &Path, salt: Salt, versions: &Versions) {
        let mut record = encode(&(salt, versions));
        if self.begins_afresh() {
            (self.offset, self.limit, self.chain) = (0, 2 * record.len() as u64 + SLACK_BYTES, 0);
        }
        self.chain = chained(self.chain, &record);
        record.extend(self.chain.to_le_bytes());
        let written = database::open_private(&dir.join(FILE)).and_then(|file| {
            file.write_all_at(&record, self.offset)?;
            thread::Builder::new().name("store-versions".into()).spawn(move || file.sync_data())
        });
        self.syncing = written.ok();
        self.offset = if self.syncing.is_some() { self.offset + record.len() as u64 } else { self.limit };
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let _ = self.syncing.take().map(JoinHandle::join);
    }
}

/// As of the start of the present log.
pub fn read(dir: &Path) -> Option<Versions> {
    let mut header = Header::default();
    File::open(dir.join(database::LOG_FILE)).ok()?.read_exact_at(&mut header, 0).ok()?;
    up_to(wal::salt_in(&header), &fs::read(dir.join(FILE)).ok()?)
}

fn up_to(wanted: Salt, mut file: &[u8]) -> Option<Versions> {
    let (mut versions, mut chain) = (Versions::new(), 0);
    loop {
        let ((salt, changed), rest): ((Salt, Versions), _) = postcard::take_from_bytes(file).ok()?;
        chain = chained(chain, &file[..file.len() - rest.len()]);
        file = rest.strip_prefix(&chain.to_le_bytes())?;
        versions.extend(changed);
        if salt == wanted {
            return Some(versions);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_cut_or_altered_anywhere_says_nothing() {
        let (dir, mut end) = (tempfile::tempdir().unwrap(), End::default());
        (1..=3).for_each(|nth| end.append(dir.path(), [nth; 8], &[(1, Some([nth; 4])), (nth.into(), None)].into()));
        let file = fs::read(dir.path().join(FILE)).unwrap();
        assert_eq!(up_to([2; 8], &file), Some([(1, Some([2; 4])), (2, None)].into()));
        for (at, bit) in (0..file.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut altered = file.clone();
            altered[at] ^= 1 << bit;
            assert_eq!((up_to([3; 8], &altered), up_to([3; 8], &file[..at])), (None, None));
        }
    }
}
