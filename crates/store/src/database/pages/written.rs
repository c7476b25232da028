//! The checksum of each page that this process has written to a database's log, and lately to the database.
//!
//! Nothing syncs the WAL. If the kernel fails to write it back, it drops those frames, and what lay there before
//! comes back: an older page, whose own checksum is good. So it does if a disk confirms a write and drops it.

use super::versions::{self, End, Versions};
use crate::database::wal;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

/// The pages of 256 MiB, in about 2 MB of memory.
const MOST_PAGES: u32 = 1 << 16;

#[derive(Default)]
pub struct Written {
    /// By the offset of each frame.
    logged: Mutex<HashMap<u64, [u8; 4]>>,
    /// By each page's number, modulo [`MOST_PAGES`].
    latest: Mutex<HashMap<u32, Latest>>,
    /// The pages that have changed since the last record of `versions`.
    unrecorded: Mutex<(BTreeSet<u32>, End)>,
    recalling: OnceLock<()>,
}

#[derive(Clone, Copy)]
struct Latest {
    number: u32,
    checksum: [u8; 4],
    /// Until then the database may have any version, since other programs can copy the log too.
    is_copied: bool,
}

impl Written {
    /// All connections to one database share it, until the last closes.
    pub fn of(dir: &Path, key: Option<u32>) -> Arc<Self> {
        type Database = (PathBuf, Option<u32>);
        static OPEN: Mutex<BTreeMap<Database, Weak<Written>>> = Mutex::new(BTreeMap::new());
        let mut open = OPEN.lock();
        open.retain(|_, written| written.strong_count() > 0);
        let shared = open.entry((dir.to_owned(), key)).or_default();
        let written = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&written);
        written
    }

    /// Takes up what the last process knew. A log with no commit may have lost some that the database has.
    pub fn recall(&self, dir: &Path, log_has_commits: impl FnOnce() -> bool) {
        self.recalling.get_or_init(|| {
            let (recorded, mut latest) = (versions::read(dir).filter(|_| log_has_commits()), self.latest.lock());
            for (number, checksum) in recorded.into_iter().flatten().filter_map(|(at, it)| Some((at, it?))) {
                latest.entry(number % MOST_PAGES).or_insert(Latest { number, checksum, is_copied: true });
            }
        });
    }

    /// All of the old one is then in the database.
    pub fn note_new_log(&self, dir: &Path, header: &[u8]) {
        let ((unrecorded, end), Some(salt)) = (&mut *self.unrecorded.lock(), header.try_into().ok().map(wal::salt_in))
        else {
            return;
        };
        let latest = self.latest.lock();
        if end.begins_afresh() {
            unrecorded.extend(latest.values().map(|it| it.number));
        }
        let copied = |number| latest.get(&(number % MOST_PAGES)).filter(|it| it.number == number && it.is_copied);
        let changed = std::mem::take(unrecorded).into_iter().map(|at| (at, copied(at).map(|it| it.checksum)));
        let changed: Versions = changed.collect();
        drop(latest);
        end.append(dir, salt, &changed);
    }

    pub fn note_logged(&self, frame: u64, number: u32, page: &[u8]) {
        let checksum = super::stored_checksum(page);
        self.logged.lock().insert(frame, checksum);
        self.latest.lock().insert(number % MOST_PAGES, Latest { number, checksum, is_copied: false });
        self.unrecorded.lock().0.insert(number);
    }

    pub fn note_copied(&self, number: u32, page: &[u8]) {
        let (checksum, mut latest) = (super::stored_checksum(page), self.latest.lock());
        let has_later = |it: &Latest| it.number == number && !it.is_copied && it.checksum != checksum;
        if !latest.get(&(number % MOST_PAGES)).is_some_and(has_later) {
            latest.insert(number % MOST_PAGES, Latest { number, checksum, is_copied: true });
        }
        drop(latest);
        self.unrecorded.lock().0.insert(number);
    }

    pub fn is_stale_in_log(&self, frame: u64, page: &[u8]) -> bool {
        self.logged.lock().get(&frame).is_some_and(|written| *written != super::stored_checksum(page))
    }

    pub fn is_stale_in_database(&self, number: u32, page: &[u8]) -> bool {
        let latest = self.latest.lock().get(&(number % MOST_PAGES)).copied();
        latest.is_some_and(|it| it.is_copied && it.number == number && it.checksum != super::stored_checksum(page))
    }
}
