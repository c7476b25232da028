//! The redo log, which is the record of every commit until a checkpoint has made it durable in the database.
//!
//! A flush copies the WAL's new commits here, in whole blocks with their parity, and takes one sync. `blocks` has that
//! format, and `restore` rebuilds the WAL from it. See journal/one-log.md.

mod blocks;
mod restore;

pub use restore::restore;

use super::commit_count;
use super::pages::{FRAME_BYTES, PAGE_BYTES};
use super::parity::WITNESS_PAGE;
use super::wal::{self, Commits, Frame, Header, Salt, Wal};
use crate::content::bad_sectors;
use crate::{Error, Result, database};
use blocks::{Generation, Group, Groups};
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

pub const FILE: &str = "redo";
const FRAMES_IN_A_GROUP: usize = 31;
/// A flush that runs meanwhile may end a group early, which takes a part of a block and a parity.
const SPARE_BYTES: u64 = 2 * PAGE_BYTES as u64;
/// The file keeps this much, and twice the WAL's length. Small commits take three blocks for a frame.
const KEPT_BYTES: u64 = 256 << 10;
/// A frame that fails so many in a row is on a bad sector.
const READS_OF_A_FRAME: usize = 20;

/// Where a flush has ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    generation: Generation,
    pub frames: u64,
    /// The checksum that the page of totals had there.
    witness: Option<[u8; 4]>,
}

impl Position {
    pub fn salt(&self) -> Salt {
        self.generation.salt
    }

    pub fn checksum_key(&self) -> u32 {
        self.generation.checksum_key
    }

    pub fn order(&self) -> (u64, u64) {
        (self.generation.number, self.frames)
    }
}

pub struct Redo {
    file: Arc<File>,
    len: u64,
    generation: Generation,
    next_group: u32,
    /// So many frames of this generation are durable, in so many bytes.
    frames: u64,
    end: u64,
    /// Of the last flush, which may be of an earlier generation.
    pub position: Option<Position>,
    /// Until another flush has taken its place.
    pub may_have_failed_commit: bool,
}

/// It needs no lock while it runs, but only one may exist at a time.
pub struct Flush {
    wal: Arc<File>,
    redo: Arc<File>,
    header: Header,
    frames: Vec<Frame>,
    first_frame: u64,
    first_group: u32,
    start: u64,
    position: Position,
}

impl Redo {
    /// Begins a generation with none of the WAL in it, so the WAL must be durable.
    pub fn open(dir: &Path, checksum_key: u32, wal: &Wal) -> io::Result<Self> {
        let file = Arc::new(database::open_private(&dir.join(FILE))?);
        let known = [Groups::latest(&file)?.generation(), commit_count::position(dir).map(|it| it.generation)];
        let number = known.into_iter().flatten().map(|generation| generation.number + 1).max().unwrap_or(0);
        let generation = Generation { number, salt: wal.salt(), checksum_key };
        // What is left of the last generation has holes, or the WAL would have its commits.
        if wal.committed().is_empty() && known[0].is_some() {
            wal::unless_full(wal::zero_from(&file, 0), || file.set_len(0).and_then(|()| file.sync_all()))?;
        }
        Ok(Self {
            len: file.metadata()?.len(),
            file,
            generation,
            next_group: 0,
            frames: 0,
            end: 0,
            position: None,
            may_have_failed_commit: false,
        })
    }

    /// The database has all of the last one. If SQLite has emptied the WAL, this file is emptied too.
    pub fn begin_generation(&mut self, wal: &Wal) {
        self.generation = Generation { number: self.generation.number + 1, salt: wal.salt(), ..self.generation };
        (self.next_group, self.frames, self.end) = (0, 0, 0);
        let kept = match wal.header == Header::default() {
            true => 0,
            false => wal
                .file
                .metadata()
                .map_or(u64::MAX, |wal| (2 * wal.len()).next_multiple_of(PAGE_BYTES as u64) + KEPT_BYTES),
        };
        if self.len > kept && self.file.set_len(kept).is_ok() {
            self.len = kept;
        }
    }

    /// Call before the WAL takes these frames. A flush then needs no room, and overwrites, which syncs faster.
    pub fn make_room_for(&mut self, frames: std::ops::Range<u64>) -> io::Result<()> {
        self.frames = self.frames.min(frames.start);
        let unflushed = frames.end - self.frames;
        let groups = [
            (unflushed / FRAMES_IN_A_GROUP as u64, FRAMES_IN_A_GROUP as u64),
            (1, unflushed % FRAMES_IN_A_GROUP as u64),
        ];
        let bytes = groups.map(|(groups, frames)| groups * blocks::bytes_for(wal::offset_of(frames)));
        let needed = self.end + bytes[0] + bytes[1] + SPARE_BYTES;
        if needed > self.len {
            self.file.write_all_at(&vec![0; (needed - self.len) as usize], self.len)?;
            self.len = needed;
        }
        Ok(())
    }

    pub fn flushed<'a>(&self, wal: &'a Wal) -> Commits<'a> {
        Commits { salt: wal.salt(), frames: &wal.committed()[..self.frames as usize] }
    }

    /// `None` if all commits are durable.
    pub fn begin_flush(&mut self, wal: &Wal) -> Option<Flush> {
        let (committed, first_group) = (wal.committed(), self.next_group);
        let frames = committed.get(self.frames as usize..).filter(|frames| !frames.is_empty())?.to_vec();
        self.next_group += frames.len().div_ceil(FRAMES_IN_A_GROUP) as u32;
        let witness = committed.iter().rfind(|frame| frame.number == WITNESS_PAGE).map(|frame| frame.page_checksum);
        Some(Flush {
            wal: wal.file.clone(),
            redo: self.file.clone(),
            header: wal.header,
            frames,
            first_frame: self.frames,
            first_group,
            start: self.end,
            position: Position { generation: self.generation, frames: committed.len() as u64, witness },
        })
    }

    /// After a failure the next flush writes the same blocks, which hold nothing that was confirmed.
    pub fn end_flush(&mut self, flush: &Flush, end: u64) {
        assert!(flush.position.generation == self.generation, "SQLite starts its WAL afresh only once all is flushed");
        (self.frames, self.end, self.position) = (flush.position.frames, end, Some(flush.position));
        (self.len, self.may_have_failed_commit) = (self.len.max(end), false);
    }

    /// Writes the bad blocks of the WAL anew, as far as they have been flushed.
    pub fn mend(&self, wal: &Wal) -> io::Result<()> {
        if !self.needs_mending(wal)? {
            return Ok(());
        }
        let groups = Groups::latest(&self.file)?;
        if groups.generation() == Some(self.generation) && self.frames > 0 {
            let blocks = groups.lay_over(&wal.file, wal::offset_of(self.frames))?;
            if blocks > 0 {
                tracing::error!(
                    blocks,
                    "a bad block of the database's log has been mended, with no loss: check the disk"
                );
            }
        }
        Ok(())
    }

    /// A mend takes each failed read for a bad sector, and would spoil the WAL. So it waits while errors come and go.
    fn needs_mending(&self, wal: &Wal) -> io::Result<bool> {
        let (mut is_bad, mut has_passing_errors, mut bytes) = (false, false, [0; FRAME_BYTES]);
        for (frame, at) in self.flushed(wal).frames.iter().zip(0..) {
            let read = |_| wal.file.read_exact_at(&mut bytes, wal::offset_of(at)).is_ok();
            let failures = (0..READS_OF_A_FRAME).position(read);
            has_passing_errors |= failures > Some(0);
            is_bad |= failures.is_none() || !frame.is(&bytes);
        }
        if is_bad && has_passing_errors { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(is_bad) }
    }

    /// Beyond the last flush, the file has the pages of earlier generations.
    pub fn zero_unused(&self) -> io::Result<()> {
        wal::zero_from(&self.file, self.end)
    }

    /// It needs no room. The WAL must be durable, in case a start had none for its flush.
    pub fn cut_failed_commit(&mut self) -> io::Result<()> {
        self.file.set_len(self.end)?;
        self.len = self.end;
        self.file.sync_all().inspect(|()| self.may_have_failed_commit = false)
    }
}

impl Flush {
    /// Gives the offset at which it ends.
    pub fn run(&self) -> Result<u64> {
        let mut end = self.start;
        let firsts = (self.first_frame..).step_by(FRAMES_IN_A_GROUP);
        for ((frames, first), number) in self.frames.chunks(FRAMES_IN_A_GROUP).zip(firsts).zip(self.first_group..) {
            let header = if first == 0 { &self.header[..] } else { &[] };
            let mut bytes = vec![0; header.len() + frames.len() * FRAME_BYTES];
            let (of_header, of_frames) = bytes.split_at_mut(header.len());
            of_header.copy_from_slice(header);
            self.read_back(of_frames, wal::offset_of(first))?;
            if !frames.iter().zip(of_frames.as_chunks().0).all(|(frame, bytes)| frame.is(bytes)) {
                return Err(Error::damaged(format!("{} does not read as it was just written", database::LOG_FILE)));
            }
            let offset = wal::offset_of(first) - header.len() as u64;
            let blocks =
                Group { generation: self.position.generation, number, offset, len: bytes.len() as u32 }.encode(&bytes);
            self.redo.write_all_at(&blocks, end)?;
            end += blocks.len() as u64;
        }
        self.redo.sync_data().or_else(|error| if is_planted(Bug::FailedSyncIgnored) { Ok(()) } else { Err(error) })?;
        Ok(end)
    }

    fn read_back(&self, frames: &mut [u8], offset: u64) -> Result<()> {
        let place = ((u128::from(self.position.checksum_key()) << 1 | 1).to_le_bytes(), offset);
        match self.wal.read_exact_at(frames, offset) {
            Ok(()) => bad_sectors::note_read(place),
            Err(_) if bad_sectors::note_failure(place, &self.wal) => return Err(Error::checksum(database::LOG_FILE)),
            Err(error) => return Err(Error::postponed(error)),
        }
        Ok(())
    }
}
