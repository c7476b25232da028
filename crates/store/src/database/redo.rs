//! The redo log, which is the record of every commit until a checkpoint has made it durable in the database.
//!
//! A flush writes the `changes` of the WAL's new commits here, in whole `blocks` with their parity, and takes one sync.
//! `replay` gives their frames back, and `restore` rebuilds the WAL at a start. See journal/one-log.md.

mod blocks;
mod changes;
mod replay;
mod restore;

pub use changes::Bases;
pub use restore::{drop_count_if_gone, is_gone, restore};

use super::commit_count;
use super::pages::PAGE_BYTES;
use super::parity::WITNESS_PAGE;
use super::wal::{self, Frame, FrameBytes, Header, Salt, Wal};
use crate::database;
use blocks::{Generation, Group, Groups};
use changes::Change;
use replay::{Overlay, Replay};
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

pub const FILE: &str = "redo";
const MOST_GROUP_BYTES: usize = 32 * blocks::PAYLOAD_BYTES;
const FEWEST_FRAMES_IN_A_GROUP: u64 = ((MOST_GROUP_BYTES - size_of::<Header>()) / changes::MOST_BYTES) as u64;
/// For a start's copy of the last flush, and for a flush that runs meanwhile and ends a group early.
const SPARE_BYTES: u64 = 16 * PAGE_BYTES as u64;
/// The file keeps this much, and twice the WAL's length. Small commits take two blocks for a frame.
const KEPT_BYTES: u64 = 256 << 10;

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
    /// Those of the frames after them.
    unflushed: Vec<Change>,
    bases: Bases,
    /// So many frames were there at the start.
    inherited: u64,
    /// Of the last flush, which may be of an earlier generation.
    pub position: Option<Position>,
    /// Until another flush has taken its place.
    pub may_have_failed_commit: bool,
}

/// It needs no lock while it runs, but only one may exist at a time.
pub struct Flush {
    redo: Arc<File>,
    header: Header,
    changes: Vec<Change>,
    first_frame: u64,
    first_group: u32,
    inherited: u64,
    start: u64,
    position: Position,
}

impl Redo {
    /// Goes on after all that the file has of this WAL, so a start never writes over what may be the only durable copy.
    ///
    /// After a failed sync Linux keeps blocks that the disk lacks. So only frames that were counted pass for durable, and the
    /// first flush copies the rest. It also copies from the first that could not bear another bad block.
    pub fn open(dir: &Path, checksum_key: u32, wal: &Wal) -> io::Result<Self> {
        let file = Arc::new(database::open_private(&dir.join(FILE))?);
        let (groups, counted) = (Groups::latest(&file)?, commit_count::position(dir));
        let known = [groups.generation(), counted.map(|it| it.generation)];
        let number = known.into_iter().flatten().map(|generation| generation.number + 1).max().unwrap_or(0);
        let generation = Generation { number, salt: wal.salt(), checksum_key };
        let (committed, mut frames, mut end, mut has_more) = (wal.committed(), 0, 0, false);
        if committed.is_empty() && known[0].is_some() {
            // What is left of the last generation has holes, or the WAL would have its commits.
            wal::unless_full(wal::zero_from(&file, 0), || cut(&file, 0).and_then(|()| file.sync_all()))?;
        } else if known[0].is_some_and(|logged| logged.is_same_life(generation)) {
            let counted = counted.filter(|it| it.generation.is_same_life(generation));
            let counted_frames = counted.map_or(0, |it| it.frames).min(committed.len() as u64);
            Replay::new(&wal.file).groups(&groups, u64::MAX, |frame| {
                has_more |= frame.at >= committed.len() as u64;
                let is_durable = frame.protected_in.zip(counted).is_some_and(|(it, counted)| it <= counted.generation);
                let is_next = frame.at == frames
                    && frames < counted_frames
                    && is_durable
                    && committed[frames as usize].is(frame.bytes);
                frames += u64::from(is_next);
                Ok(())
            })?;
            end = groups.end();
            // Someone may have just put the file there.
            file.sync_all()?;
        }
        let mut redo = Self {
            len: file.metadata()?.len(),
            file,
            generation,
            next_group: 0,
            frames,
            end,
            unflushed: Vec::new(),
            bases: Bases::default(),
            inherited: committed.len() as u64,
            position: None,
            may_have_failed_commit: false,
        };
        if has_more {
            wal::unless_full(redo.void_the_rest(wal), || Ok(()))?;
        }
        for at in frames..redo.inherited {
            redo.add(at, &wal.read_frame(at)?.ok_or_else(wal::unsteady)?);
        }
        redo.position = (frames > 0 && redo.unflushed.is_empty()).then(|| redo.position_after(wal));
        Ok(redo)
    }

    /// What the start has not taken, such as a commit that it has undone, must not come back at the next.
    fn void_the_rest(&mut self, wal: &Wal) -> io::Result<()> {
        let (generation, first, len) = (self.generation, self.inherited as u32, wal.header.len() as u32);
        let blocks = Group { generation, number: self.next_group, first, len, is_copy: false }.encode(&wal.header);
        self.next_group += 1;
        self.file.write_all_at(&blocks, self.end).and_then(|()| self.file.sync_data())?;
        self.end += blocks.len() as u64;
        self.len = self.len.max(self.end);
        Ok(())
    }

    /// For a start that has no room for its flush. The WAL then has the only durable copy of what that would have written.
    pub fn let_wal_stand_in(&self, dir: &Path, wal: &Wal) -> io::Result<()> {
        let counted = |it: Position| if it.generation.is_same_life(self.generation) { it.frames } else { 0 };
        // Only writing them again gets them to the disk after a failed sync. A power cut could tear those that were confirmed.
        for at in commit_count::position(dir).map_or(self.inherited, counted)..self.inherited {
            let bytes = wal.read_frame(at)?.ok_or_else(wal::unsteady)?;
            wal::unless_full(wal.file.write_all_at(&bytes, wal::offset_of(at)), || Ok(()))?;
        }
        wal.file.sync_all()
    }

    /// The database has all of the last one. If SQLite has emptied the WAL, this file is emptied too.
    pub fn begin_generation(&mut self, wal: &Wal) {
        self.generation = Generation { number: self.generation.number + 1, salt: wal.salt(), ..self.generation };
        (self.next_group, self.frames, self.end, self.inherited, self.unflushed, self.bases) = Default::default();
        let kept = match wal.header == Header::default() {
            true => 0,
            false => wal
                .file
                .metadata()
                .map_or(u64::MAX, |wal| (2 * wal.len()).next_multiple_of(PAGE_BYTES as u64) + KEPT_BYTES),
        };
        if self.len > kept && cut(&self.file, kept).is_ok() {
            self.len = kept;
        }
    }

    /// Call before the WAL takes these frames. A flush then needs no room, and overwrites, which syncs faster.
    pub fn make_room_for(&mut self, frames: std::ops::Range<u64>) -> io::Result<()> {
        if frames.start < self.frames + self.unflushed.len() as u64 {
            // SQLite writes a commit over the frames of one that has failed.
            self.unflushed.truncate(frames.start.saturating_sub(self.frames) as usize);
            (self.frames, self.bases) = (self.frames.min(frames.start), Bases::default());
        }
        let unflushed = frames.end - self.frames;
        let groups = [
            (unflushed / FEWEST_FRAMES_IN_A_GROUP, FEWEST_FRAMES_IN_A_GROUP),
            (1, unflushed % FEWEST_FRAMES_IN_A_GROUP),
        ];
        let most_len = |frames| size_of::<Header>() as u64 + frames * changes::MOST_BYTES as u64;
        let bytes = groups.map(|(groups, frames)| groups * blocks::bytes_for(most_len(frames)));
        let needed = self.end + bytes[0] + bytes[1] + SPARE_BYTES;
        if needed > self.len {
            self.file.write_all_at(&vec![0; (needed - self.len) as usize], self.len)?;
            self.len = needed;
        }
        Ok(())
    }

    /// Call once the WAL has it.
    pub fn add(&mut self, at: u64, frame: &FrameBytes) {
        assert_eq!(at, self.frames + self.unflushed.len() as u64, "SQLite leaves no gap in its WAL");
        self.unflushed.push(self.bases.encode(at, frame));
    }

    pub fn flushed<'a>(&self, wal: &'a Wal) -> &'a [Frame] {
        &wal.committed()[..self.frames as usize]
    }

    /// `None` if all commits are durable.
    pub fn begin_flush(&mut self, wal: &Wal) -> Option<Flush> {
        let (count, first_group) = (wal.committed().len().saturating_sub(self.frames as usize), self.next_group);
        self.next_group += count as u32;
        (count > 0).then(|| Flush {
            redo: self.file.clone(),
            header: wal.header,
            changes: self.unflushed[..count].to_vec(),
            first_frame: self.frames,
            first_group,
            inherited: self.inherited,
            start: self.end,
            position: self.position_after(wal),
        })
    }

    fn position_after(&self, wal: &Wal) -> Position {
        let witness = wal.committed().iter().rfind(|frame| frame.number == WITNESS_PAGE);
        let frames = wal.committed().len() as u64;
        Position { generation: self.generation, frames, witness: witness.map(|frame| frame.page_checksum) }
    }

    /// After a failure the next flush writes the same blocks, which hold nothing that was confirmed.
    pub fn end_flush(&mut self, flush: &Flush, end: u64) {
        assert!(flush.position.generation == self.generation, "SQLite starts its WAL afresh only once all is flushed");
        // A commit may have been given up meanwhile.
        let standing = self.unflushed.iter().zip(&flush.changes).take_while(|(is, was)| Arc::ptr_eq(is, was)).count();
        self.frames += self.unflushed.drain(..standing).len() as u64;
        (self.end, self.position) = (end, Some(flush.position));
        (self.len, self.may_have_failed_commit) = (self.len.max(end), false);
    }

    /// Writes the bad blocks of the WAL anew, if it has any.
    pub fn mend(&self, wal: &Wal) -> io::Result<()> {
        let is_sound = (0..wal.frames().len() as u64).all(|at| matches!(wal.read_frame(at), Ok(Some(_))));
        if is_sound { Ok(()) } else { self.lay_over(wal, |_, _| ()) }
    }

    /// For one that the WAL has failed to give. It needs no read or write of that file to succeed.
    pub fn frame(&self, wal: &Wal, wanted: u64) -> io::Result<Option<FrameBytes>> {
        let mut found = None;
        let mended = self.lay_over(wal, |at, bytes| found = if at == wanted { Some(*bytes) } else { found });
        if found.is_some() { Ok(found) } else { mended.map(|()| None) }
    }

    fn lay_over(&self, wal: &Wal, mut visit: impl FnMut(u64, &FrameBytes)) -> io::Result<()> {
        let (mut replay, mut overlay, mut written) = (Replay::new(&wal.file), Overlay::new(&wal.file), Ok(()));
        let mut lay = |at: u64, bytes: &FrameBytes| {
            if wal.frames().get(at as usize).is_some_and(|frame| frame.is(bytes)) {
                visit(at, bytes);
                written = std::mem::replace(&mut written, Ok(())).and_then(|()| overlay.add(&wal.header, at, bytes));
            }
        };
        replay.groups(&Groups::latest(&self.file)?, self.frames, |frame| {
            lay(frame.at, frame.bytes);
            Ok(())
        })?;
        for (change, at) in self.unflushed.iter().zip(self.frames..) {
            replay.frame(at, &mut &change[..]).inspect(|bytes| lay(at, bytes));
        }
        let blocks = written.and_then(|()| overlay.finish(wal::offset_of(wal.frames().len() as u64)))?;
        if blocks > 0 {
            tracing::error!(blocks, "a bad block of the database's log has been mended, with no loss: check the disk");
        }
        Ok(())
    }

    /// Beyond the last flush, the file has the pages of earlier generations.
    pub fn zero_unused(&self) -> io::Result<()> {
        wal::zero_from(&self.file, self.end)
    }

    /// It needs no room. The WAL must be durable, in case a start had none for its flush.
    pub fn cut_failed_commit(&mut self) -> io::Result<()> {
        cut(&self.file, self.end)?;
        self.len = self.end;
        self.file.sync_all().inspect(|()| self.may_have_failed_commit = false)
    }
}

/// It leaves a byte, so that the file does not read as [gone](is_gone).
fn cut(file: &File, len: u64) -> io::Result<()> {
    file.set_len(len.max(1))
}

impl Flush {
    /// Gives the offset at which it ends.
    pub fn run(&self) -> io::Result<u64> {
        let (mut end, mut changes) = (self.start, self.changes.iter().zip(self.first_frame..).peekable());
        for number in self.first_group.. {
            let Some(&(_, first)) = changes.peek() else { break };
            let (mut bytes, is_copy) = (self.header.to_vec(), first < self.inherited);
            while let Some((change, _)) = changes
                .next_if(|(it, at)| bytes.len() + it.len() <= MOST_GROUP_BYTES && (*at < self.inherited) == is_copy)
            {
                bytes.extend_from_slice(change);
            }
            let (generation, len) = (self.position.generation, bytes.len() as u32);
            let blocks = Group { generation, number, first: first as u32, len, is_copy }.encode(&bytes);
            self.redo.write_all_at(&blocks, end)?;
            end += blocks.len() as u64;
        }
        self.redo.sync_data().or_else(|error| if is_planted(Bug::FailedSyncIgnored) { Ok(()) } else { Err(error) })?;
        Ok(end)
    }
}
