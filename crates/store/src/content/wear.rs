//! Writes a block again that a reader has worked out from its parity, before a second one goes bad.
//!
//! The reader cannot: the space may have been erased or reused since. So it tells the thread that gives out the space,
//! which alone knows whether the disk is at fault.

use super::bad_sectors::path_of;
use super::bodies;
use super::body_disk::BodyDisk;
use super::parity::{LEN, read_blocks};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

/// Each has a whole ciphertext. The next read reports one that is left out.
const MOST_WAITING: usize = 8;

static WATCHES: Mutex<BTreeMap<PathBuf, Weak<WearWatch>>> = Mutex::new(BTreeMap::new());

/// A ciphertext with one bad block.
pub struct Worn {
    start: u64,
    sound: Vec<u8>,
    _waiting: Arc<()>,
}

pub struct WearWatch {
    tell: Box<dyn Fn(Worn) + Send + Sync>,
    waiting: Arc<()>,
}

impl WearWatch {
    /// Until it is dropped, `tell` hears from every reader of the store in `dir`.
    pub fn begin(dir: &Path, tell: impl Fn(Worn) + Send + Sync + 'static) -> io::Result<Arc<Self>> {
        let (watch, mut watches) = (Arc::new(Self { tell: Box::new(tell), waiting: Arc::default() }), WATCHES.lock());
        watches.retain(|_, watch| watch.strong_count() > 0);
        watches.insert(dir.join(bodies::FILE).canonicalize()?, Arc::downgrade(&watch));
        Ok(watch)
    }
}

pub(super) fn report(file: &File, start: u64, sound: &[u8]) {
    let watch = fs::read_link(path_of(file)).ok().and_then(|path| WATCHES.lock().get(&path)?.upgrade());
    if let Some(watch) = watch.filter(|watch| Arc::strong_count(&watch.waiting) <= MOST_WAITING) {
        (watch.tell)(Worn { start, sound: sound.to_vec(), _waiting: watch.waiting.clone() });
    }
}

impl Worn {
    pub fn blocks(&self) -> Range<u64> {
        bodies::blocks(self.start..self.start + self.sound.len() as u64)
    }
}

impl BodyDisk {
    /// Call only if all of its blocks are in use and written, and then sync. They are still its own if just one differs.
    pub fn rewrite(&mut self, Worn { start, sound, .. }: &Worn) -> io::Result<()> {
        let mut stored = vec![0; sound.len()];
        read_blocks(self.file(), &mut stored, *start);
        let blocks = (*start..).step_by(LEN).zip(sound.chunks(LEN).zip(stored.chunks(LEN)));
        match Vec::from_iter(blocks.filter(|(_, (sound, stored))| sound != stored))[..] {
            [(offset, (sound, _))] => {
                tracing::warn!("a block of `bodies` is bad, and was worked out from its parity: check the disk");
                self.write_blocks(offset, sound)
            }
            _ => Ok(()),
        }
    }
}
