//! The file of bodies as mere bytes: how far it may grow, zeroing what is unused, and giving that back.

use super::bodies;
use crate::database;
use crate::disk::{Disk, start_writing};
use rustix::fs::{Advice, FallocateFlags, fadvise};
use rustix::io::Errno;
use splitmesh_placement::{BLOCK, Space};
use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

/// Writes wait while this much is zeroed.
const ERASE_STEP: u64 = 1 << 20;
static ZEROS: [u8; 16 * BLOCK as usize] = [0; _];

pub struct BodyDisk {
    file: Arc<File>,
    /// With the writes that are still on their way.
    len: u64,
    /// The disk has been seen to have room for a file this long.
    allowed_len: u64,
    /// How far it may grow past its room, until that is measured afresh.
    overdraft: u64,
    /// Since it last gave back all that it could.
    has_erased: bool,
    has_holes: bool,
}

impl BodyDisk {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let file = database::open_private(&dir.join(bodies::FILE))?;
        let metadata = file.metadata()?;
        let (len, has_holes) = (metadata.len(), metadata.blocks() * 512 < metadata.len());
        Ok(Self { len, file: file.into(), allowed_len: 0, overdraft: 0, has_erased: false, has_holes })
    }

    pub fn file(&self) -> &Arc<File> {
        &self.file
    }

    pub fn file_len(&self) -> u64 {
        self.len
    }

    /// `in_use` is how much of the file holds content.
    pub fn measure(&self, in_use: u64) -> io::Result<Disk> {
        Disk::measure(&self.file, in_use)
    }

    /// Call before a write that ends there.
    pub fn grow_to(&mut self, end: u64) -> io::Result<()> {
        if end > self.len.max(self.allowed_len) {
            // Writes that are still on their way have yet to take their share of the free disk.
            let written_len = (&*self.file).seek(SeekFrom::End(0))?;
            self.allowed_len = written_len + self.measure(self.len)?.room_for_bodies();
        }
        let excess = end.saturating_sub(self.len.max(self.allowed_len));
        self.overdraft = self.overdraft.checked_sub(excess).ok_or(io::ErrorKind::StorageFull)?;
        self.len = self.len.max(end);
        Ok(())
    }

    pub fn let_grow_by(&mut self, bytes: u64) {
        self.overdraft += bytes;
    }

    pub fn measure_room_afresh(&mut self) {
        (self.allowed_len, self.overdraft) = (0, 0);
    }

    pub fn forget_failed_writes(&mut self) {
        self.measure_room_afresh();
        self.len = self.file.metadata().map_or(self.len, |file| file.len());
    }

    /// Fills the last block with zeros. That spares the kernel a read, and leaves nothing of the block's last owner.
    pub fn write_blocks(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let padding = bytes.len().next_multiple_of(BLOCK as usize) - bytes.len();
        self.grow_to(offset + (bytes.len() + padding) as u64)?;
        let (mut parts, mut offset) = ([IoSlice::new(bytes), IoSlice::new(&ZEROS[..padding])], offset);
        let mut rest = &mut parts[..];
        while !rest.is_empty() {
            let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, rest, offset))?;
            IoSlice::advance_slices(&mut rest, written);
            offset += written as u64;
        }
        Ok(())
    }

    /// Sets the disk going, so that a later sync has less to wait for.
    pub fn start_writing(&self) {
        start_writing(&self.file);
    }

    pub fn sync(&self, space: &mut Space) -> io::Result<()> {
        self.file.sync_data().inspect_err(|_| self.doubt_zeros(space))
    }

    /// For a sync that has failed. The kernel may go on showing zeros that the disk never got.
    pub fn doubt_zeros(&self, space: &mut Space) {
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        space.erase_all_again(self.len);
    }

    /// Does one step of a round of erasing, and says whether that was a full one.
    pub fn zero_some(&mut self, space: &mut Space) -> io::Result<bool> {
        let mut zeroed = 0;
        while let Some(step) = space.next_to_erase(ZEROS.len() as u64).filter(|_| zeroed < ERASE_STEP) {
            let in_file = step.start..step.end.min(self.len).max(step.start);
            zeroed += in_file.end - in_file.start;
            self.zero(in_file)?;
            space.note_erased(step);
        }
        Ok(zeroed >= ERASE_STEP)
    }

    /// Zeros in a hole would take disk again.
    fn zero(&mut self, bytes: Range<u64>) -> io::Result<()> {
        let zeros = &ZEROS[..(bytes.end - bytes.start) as usize];
        self.has_erased = true;
        if !self.has_holes {
            return self.file.write_all_at(zeros, bytes.start);
        }
        let mut block = [0; BLOCK as usize];
        for (offset, zeros) in bytes.step_by(block.len()).zip(zeros.chunks(block.len())) {
            let block = &mut block[..zeros.len()];
            if self.file.read_exact_at(block, offset).is_err() || block != zeros {
                self.file.write_all_at(zeros, offset)?;
            }
        }
        Ok(())
    }

    /// Says whether the round has more. If not, it gives back the end of the file as far as that has been zeroed.
    pub fn end_round_if_done(&mut self, space: &mut Space) -> io::Result<bool> {
        if space.next_to_erase(1).is_some() {
            return Ok(true);
        }
        space.end_round();
        // Under load the end is soon wanted again.
        let spare = self.measure(self.len)?.spare_to_keep() * if space.has_bytes_to_erase() { 8 } else { 1 };
        let kept = space.end_of_content() + spare;
        if self.len > kept {
            self.sync(space)?;
            self.file.set_len(kept)?;
            self.len = kept;
        }
        self.give_back_if_needed(space).map(|()| false)
    }

    /// Makes holes of the unused blocks, if the database needs their room.
    pub fn give_back_if_needed(&mut self, space: &mut Space) -> io::Result<()> {
        if self.has_erased && self.measure(self.len)?.starves_database() { self.give_back(space) } else { Ok(()) }
    }

    /// Makes holes of the unused blocks. Those that lie too far apart for a blob so become room at the file's end.
    pub fn give_back(&mut self, space: &mut Space) -> io::Result<()> {
        if !self.has_erased {
            return Ok(());
        }
        // A hole drops zeros that have yet to reach the disk.
        self.sync(space)?;
        self.has_holes = true;
        for blocks in space.erased().iter().filter(|blocks| blocks.start < self.len) {
            let (hole, end) = (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, blocks.end.min(self.len));
            match rustix::fs::fallocate(&self.file, hole, blocks.start, end - blocks.start) {
                Err(Errno::OPNOTSUPP) => break,
                punched => punched?,
            }
        }
        self.has_erased = false;
        Ok(())
    }
}
