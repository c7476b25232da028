//! The file that arriving mail is spilled to when it does not fit in memory.
//!
//! The file has no name, and each write has a key of its own that is kept only in memory. So what is dropped is
//! erased, and nothing is left after a crash.

mod space;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate};
use space::Space;
use splitmesh_protocol::{Scratch, Spilled};
use splitmesh_store::random;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, Weak};

/// The file exists only while something is in it.
pub struct ScratchFile {
    folder: PathBuf,
    open: Mutex<Weak<Shared>>,
}

struct Shared {
    file: File,
    free: Mutex<Space>,
}

struct SealedBlocks {
    shared: Arc<Shared>,
    key: [u8; 32],
    places: Vec<Range<u64>>,
}

impl ScratchFile {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, open: Mutex::default() }
    }

    fn open(&self) -> io::Result<Arc<Shared>> {
        let mut open = self.open.lock();
        if let Some(shared) = open.upgrade() {
            return Ok(shared);
        }
        let shared = Arc::new(Shared { file: tempfile::tempfile_in(&self.folder)?, free: Mutex::default() });
        *open = Arc::downgrade(&shared);
        Ok(shared)
    }
}

impl SealedBlocks {
    fn cipher(&self) -> io::Result<LessSafeKey> {
        UnboundKey::new(&AES_256_GCM, &self.key).map(LessSafeKey::new).map_err(io::Error::other)
    }
}

/// One key's blocks never overlap, so a block's place is its nonce.
fn nonce_for(place: &Range<u64>) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&place.start.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Scratch for ScratchFile {
    fn write(&self, blocks: &[Vec<u8>]) -> io::Result<Box<dyn Spilled>> {
        let mut written = SealedBlocks { shared: self.open()?, key: random()?, places: Vec::new() };
        let (cipher, mut sealed) = (written.cipher()?, Vec::new());
        for block in blocks {
            let place = written.shared.free.lock().take((block.len() + AES_256_GCM.tag_len()) as u64);
            written.places.push(place.clone());
            sealed.clear();
            sealed.reserve((place.end - place.start) as usize);
            sealed.extend_from_slice(block);
            cipher.seal_in_place_append_tag(nonce_for(&place), Aad::empty(), &mut sealed).map_err(io::Error::other)?;
            written.shared.file.write_all_at(&sealed, place.start)?;
        }
        Ok(Box::new(written))
    }

    fn disk(&self) -> u64 {
        let open = self.open.lock().upgrade();
        open.map_or(0, |shared| shared.file.metadata().map_or(u64::MAX, |file| file.blocks() * 512))
    }
}

impl Spilled for SealedBlocks {
    fn read(self: Box<Self>) -> io::Result<Vec<Vec<u8>>> {
        let cipher = self.cipher()?;
        let read_block = |place: &Range<u64>| {
            let mut block = vec![0; (place.end - place.start) as usize];
            self.shared.file.read_exact_at(&mut block, place.start)?;
            let opened = cipher.open_in_place(nonce_for(place), Aad::empty(), &mut block);
            let len = opened.map_err(|_| io::Error::other("the scratch file gave back other bytes"))?.len();
            block.truncate(len);
            Ok(block)
        };
        self.places.iter().map(read_block).collect()
    }
}

impl Drop for SealedBlocks {
    fn drop(&mut self) {
        let mut free = self.shared.free.lock();
        let before = free.end();
        let freed: RangeSet<u64> = self.places.drain(..).collect();
        freed.iter().for_each(|place| free.give_back(place.clone()));
        // Space that is not given back now is used again, and goes with the process.
        if free.end() < before {
            let _ = self.shared.file.set_len(free.end());
        }
        for place in freed.iter().filter(|place| place.start < free.end()) {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(&self.shared.file, hole, place.start, place.end - place.start);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_at_the_end_of_the_file_keeps_none_of_the_disk_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = ScratchFile::new(folder.path().into());
        let [first, last] = [4 << 20, 5000].map(|len| scratch.write(&[vec![7; len]]).unwrap());
        drop(first);
        let taken = std::os::unix::fs::MetadataExt::blocks(&scratch.open().unwrap().file.metadata().unwrap()) * 512;
        assert!(taken < 3 << 20, "{taken}");
        assert_eq!(last.read().unwrap(), [vec![7; 5000]]);
    }

    #[test]
    fn blocks_come_back_whole_are_never_plain_on_disk_and_give_their_space_back() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = ScratchFile::new(folder.path().into());
        let shared = scratch.open().unwrap();
        let (len, blocks) = (|| shared.file.metadata().unwrap().len(), vec![vec![7; 5000], Vec::new(), vec![9; 70]]);
        let [first, second] = [(); 2].map(|()| scratch.write(&blocks).unwrap());
        let mut on_disk = vec![0; len() as usize];
        shared.file.read_exact_at(&mut on_disk, 0).unwrap();
        assert!(!on_disk.windows(16).any(|bytes| bytes == [7; 16]));
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);

        assert_eq!(first.read().unwrap(), blocks);
        let third = scratch.write(&blocks).unwrap();
        assert_eq!(len(), on_disk.len() as u64);
        shared.file.write_all_at(&[!on_disk[on_disk.len() - 1]], len() - 1).unwrap();
        assert!(second.read().is_err());
        assert_eq!(third.read().unwrap(), blocks);
        assert_eq!(len(), 0);
    }
}
