//! The checksum of each page that this process has written to a database's log.
//!
//! A member reads commits that are not yet synced. If that sync fails, the kernel drops them, and what lay there before
//! comes back: an older page, whose own checksum is good.

use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

/// By the offset of each frame.
#[derive(Default)]
pub struct Written(Mutex<HashMap<u64, [u8; 4]>>);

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

    pub fn note(&self, frame: u64, page: &[u8]) {
        self.0.lock().insert(frame, super::stored_checksum(page));
    }

    pub fn is_stale(&self, frame: u64, page: &[u8]) -> bool {
        self.0.lock().get(&frame).is_some_and(|written| *written != super::stored_checksum(page))
    }
}
