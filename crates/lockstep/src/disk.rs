//! What one machine's files would lose in a power cut. Names, and the shortening of a file, are durable at once.

use fastrand::Rng;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

const BLOCK: u64 = 4096;
const SOUND: &str = "the real disk works";

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    pub longest_sync: Duration,
    /// As on Linux, a sync that fails takes its blocks for written. They can be read until the cache is lost.
    pub failed_syncs_percent: u32,
    pub failed_reads_percent: u32,
    pub failed_writes_percent: u32,
    /// Those three strike only the files whose paths have this in them.
    pub failing_files: &'static str,
    /// No file can grow.
    pub is_full: bool,
}

impl DiskFaults {
    pub(crate) fn strikes(&self, percent: u32, path: &str, rng: &mut Rng) -> bool {
        rng.u32(..100) < percent && fs::read_link(path).expect(SOUND).to_string_lossy().contains(self.failing_files)
    }
}

#[derive(Default)]
pub struct Disk {
    pub faults: DiskFaults,
    /// In the order of their first writes, since the numbers of inodes differ from run to run.
    unsynced: Vec<Unsynced>,
}

struct Unsynced {
    inode: u64,
    file: File,
    durable_len: u64,
    blocks: BTreeMap<u64, Block>,
}

struct Block {
    durable: Vec<u8>,
    /// No sync will write it, unless the program does first.
    is_dropped: bool,
}

impl Unsynced {
    fn len(&self) -> u64 {
        self.file.metadata().expect(SOUND).len()
    }

    fn undo(&mut self, mut is_lost: impl FnMut(&Block) -> bool) {
        let len = self.len();
        for (start, Block { durable, .. }) in self.blocks.extract_if(.., |_, block| is_lost(block)) {
            self.file.write_all_at(&durable[..len.saturating_sub(start).min(BLOCK) as usize], start).expect(SOUND);
        }
    }
}

impl Disk {
    fn find(&mut self, path: &str) -> Option<&mut Unsynced> {
        let inode = fs::metadata(path).ok()?.ino();
        self.unsynced.iter_mut().find(|it| it.inode == inode)
    }

    pub fn before_write(&mut self, path: &str, bytes: Range<u64>) -> Result<(), i32> {
        let Some(metadata) = fs::metadata(path).ok().filter(|it| it.is_file()) else { return Ok(()) };
        if self.faults.is_full && bytes.end > metadata.len().next_multiple_of(BLOCK) {
            return Err(libc::ENOSPC);
        }
        let (inode, durable_len) = (metadata.ino(), metadata.len());
        let place = self.unsynced.iter().position(|it| it.inode == inode).unwrap_or_else(|| {
            let file = File::options().read(true).write(true).open(path).expect(SOUND);
            self.unsynced.push(Unsynced { inode, file, durable_len, blocks: BTreeMap::new() });
            self.unsynced.len() - 1
        });
        let Unsynced { file, blocks, .. } = &mut self.unsynced[place];
        for start in (bytes.start / BLOCK * BLOCK..bytes.end).step_by(BLOCK as usize) {
            let block = blocks.entry(start).or_insert_with(|| {
                let mut durable = vec![0; BLOCK as usize];
                file.read_at(&mut durable, start).expect(SOUND);
                Block { durable, is_dropped: false }
            });
            block.is_dropped = false;
        }
        Ok(())
    }

    pub fn before_truncation(&mut self, path: &str, len: u64) {
        if let Some(unsynced) = self.find(path) {
            unsynced.durable_len = unsynced.durable_len.min(len);
            unsynced.blocks.split_off(&len);
        }
    }

    pub fn sync(&mut self, path: &str, rng: &mut Rng) -> Result<(), i32> {
        let fails = self.faults.strikes(self.faults.failed_syncs_percent, path, rng);
        if let Some(unsynced) = self.find(path) {
            unsynced.blocks.values_mut().for_each(|block| block.is_dropped |= fails && rng.u8(..4) > 0);
            unsynced.blocks.retain(|_, block| block.is_dropped);
            unsynced.durable_len = unsynced.len();
            let (inode, is_clean) = (unsynced.inode, unsynced.blocks.is_empty());
            self.unsynced.retain(|it| it.inode != inode || !is_clean);
        }
        if fails { Err(libc::EIO) } else { Ok(()) }
    }

    pub fn forget_cache(&mut self, path: &str) {
        self.find(path).into_iter().for_each(|unsynced| unsynced.undo(|block| block.is_dropped));
    }

    /// Each file loses all that was not synced, or any of those blocks.
    pub fn lose_power(&mut self, rng: &mut Rng) {
        for mut unsynced in self.unsynced.drain(..) {
            let loses_all = rng.bool();
            unsynced.undo(|block| loses_all || block.is_dropped || rng.bool());
            if loses_all || rng.bool() {
                unsynced.file.set_len(unsynced.durable_len.min(unsynced.len())).expect(SOUND);
            }
        }
    }
}
