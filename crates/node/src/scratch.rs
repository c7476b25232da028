//! A sparse file with no name, for the stock that a hub holds.

use rustix::fs::{FallocateFlags, fallocate};
use splitmesh_protocol::{Extent, Office, Scratch};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const BLOCK: u64 = 4096;
const HUB_MEMORY_BYTES: usize = 128 << 20;
const SCRATCH_BYTES: usize = 2 << 30;

struct ScratchFile {
    file: Arc<File>,
    end: AtomicU64,
}

struct FileExtent {
    file: Arc<File>,
    start: u64,
    len: u64,
}

pub fn attach(office: &mut Office, memory_bytes: usize, folder: &Path) -> io::Result<()> {
    if memory_bytes >= HUB_MEMORY_BYTES {
        let file = Arc::new(tempfile::tempfile_in(folder)?);
        office.set_scratch(Box::new(ScratchFile { file, end: AtomicU64::new(0) }), SCRATCH_BYTES);
    }
    Ok(())
}

impl Scratch for ScratchFile {
    fn allocate(&self, len: usize) -> Box<dyn Extent> {
        let len = (len as u64).next_multiple_of(BLOCK);
        Box::new(FileExtent { file: self.file.clone(), start: self.end.fetch_add(len, Ordering::Relaxed), len })
    }
}

impl Extent for FileExtent {
    fn write(&self, at: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.start + at as u64)
    }

    fn read(&self, at: usize, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(bytes, self.start + at as u64)
    }
}

impl Drop for FileExtent {
    fn drop(&mut self) {
        _ = fallocate(&*self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, self.start, self.len);
    }
}
