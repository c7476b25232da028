//! SQLite's WAL, as a running store knows it. It is derived from the [redo log](super::redo), and only a start syncs it.

use super::pages::{FRAME_BYTES, FRAME_HEADER_BYTES, LOG_HEADER_BYTES, PAGE_BYTES, number_in, stored_checksum};
use crate::content::bad_sectors;
use crate::database;
use crate::error::{is_bad_sector, is_lack_of_room};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// These are from SQLite's file format. Each header ends with the running checksum.
const LAST_OF_MAGIC: usize = 3;
const HEADER_SALT: Range<usize> = 16..24;
const DATABASE_SIZE: Range<usize> = 4..8;
const FRAME_SALT: Range<usize> = 8..16;
/// A salt begins with a count of generations. SQLite draws a new count for an empty WAL, which must seldom pass for a later one.
const MOST_GENERATIONS_AHEAD: u32 = 1 << 12;
/// Of a place that fails. A disk can take seconds for each.
const MOST_READS: u32 = 20;
const READS_WITHIN: Duration = Duration::from_secs(5);

pub type Header = [u8; LOG_HEADER_BYTES as usize];
pub type FrameBytes = [u8; FRAME_BYTES];
/// SQLite draws one for each generation of the WAL.
pub type Salt = [u8; 8];

/// What one frame holds.
#[derive(Clone, Copy)]
pub struct Frame {
    pub number: u32,
    pub page_checksum: [u8; 4],
    /// Only a commit's last frame has the size of the database.
    pub pages: u32,
    checksum: u32,
}

impl Frame {
    fn of(bytes: &[u8; FRAME_BYTES]) -> Self {
        Self {
            number: number_in(bytes),
            page_checksum: stored_checksum(&bytes[FRAME_HEADER_BYTES..]),
            pages: u32::from_be_bytes(std::array::from_fn(|at| bytes[DATABASE_SIZE.start + at])),
            checksum: crc32fast::hash(bytes),
        }
    }

    pub fn is(&self, bytes: &[u8; FRAME_BYTES]) -> bool {
        self.checksum == crc32fast::hash(bytes)
    }
}

/// A generation's first commits, or all of them.
#[derive(Clone, Copy)]
pub struct Commits<'a> {
    pub salt: Salt,
    pub frames: &'a [Frame],
}

pub struct Wal {
    pub file: Arc<File>,
    pub header: Header,
    /// The last ones may be of a commit that is still being written.
    frames: Vec<Frame>,
}

impl Wal {
    /// Reads the commits that SQLite would take. It stops at a frame that `is_wanted` refuses, given its place and page.
    pub fn read(dir: &Path, mut is_wanted: impl FnMut(u64, u32, &[u8]) -> bool) -> io::Result<Self> {
        let file = Arc::new(database::open_private(&dir.join(database::LOG_FILE))?);
        let (header, mut frames) = (read_or_zeros(&file, 0)?.unwrap_or_default(), Vec::new());
        let (mut chain, len) = (is_sound(&header).then(|| Chain::after(&header)), file.metadata()?.len());
        while let Some(before) = chain.filter(|_| offset_of(frames.len() as u64 + 1) <= len) {
            let Some(bytes) = read_or_zeros(&file, offset_of(frames.len() as u64))? else { break };
            let is_wanted = |_: &Chain| is_wanted(frames.len() as u64, number_in(&bytes), &bytes[FRAME_HEADER_BYTES..]);
            chain = before.followed_by(&bytes).filter(is_wanted);
            frames.extend(chain.map(|_| Frame::of(&bytes)));
        }
        let mut wal = Self { file, header, frames };
        wal.frames.truncate(wal.committed().len());
        Ok(wal)
    }

    pub fn salt(&self) -> Salt {
        salt_in(&self.header)
    }

    pub fn committed(&self) -> &[Frame] {
        &self.frames[..self.frames.iter().rposition(|frame| frame.pages != 0).map_or(0, |last| last + 1)]
    }

    pub fn commits(&self) -> Commits<'_> {
        Commits { salt: self.salt(), frames: self.committed() }
    }

    pub fn begin_generation(&mut self, header: Header) {
        self.header = header;
        self.frames.clear();
    }

    /// SQLite writes a commit over the frames of one that has failed.
    pub fn forget_from(&mut self, frame: u64) {
        assert!(frame <= self.frames.len() as u64, "SQLite leaves no gap in its WAL");
        self.frames.truncate(frame as usize);
    }

    pub fn forget_last_commit(&mut self) {
        self.frames.pop();
        self.frames.truncate(self.committed().len());
    }

    pub fn add(&mut self, frames: &[u8]) {
        self.frames.extend(frames.as_chunks().0.iter().map(Frame::of));
    }

    /// With those of a commit that is still being written.
    pub fn frames(&self) -> &[Frame] {
        &self.frames
    }

    /// `None` unless it reads as it was written.
    pub fn read_frame(&self, at: u64) -> io::Result<Option<FrameBytes>> {
        let mut bytes = [0; _];
        self.file.read_exact_at(&mut bytes, offset_of(at))?;
        Ok(self.frames[at as usize].is(&bytes).then_some(bytes))
    }
}

/// The kernel would have to read a block that is written in part, and so could never replace an unreadable one.
pub fn padded(bytes: &[u8], offset: u64) -> Vec<u8> {
    let end = offset + bytes.len() as u64;
    [bytes, &[0; PAGE_BYTES][..(end.next_multiple_of(PAGE_BYTES as u64) - end) as usize]].concat()
}

pub fn unsteady() -> io::Error {
    io::Error::other(format!("{} has not read the same twice", database::LOG_FILE))
}

/// An office must start on a full disk, and some file systems need room even to overwrite.
pub fn unless_full(written: io::Result<()>, without_room: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    written.or_else(|error| if is_lack_of_room(&error) { without_room() } else { Err(error) })
}

pub fn is_sound(header: &Header) -> bool {
    *header != Header::default() && Chain::after(header).is_stored_in(header)
}

pub fn salt_in(header: &Header) -> Salt {
    std::array::from_fn(|at| header[HEADER_SALT.start + at])
}

/// Whether SQLite began this header's generation after that one, and so had copied all of that into the database.
pub fn follows(header: &Header, earlier: Salt) -> bool {
    let count = |salt: Salt| u32::from_be_bytes(std::array::from_fn(|at| salt[at]));
    let generations = count(salt_in(header)).wrapping_sub(count(earlier));
    is_sound(header) && (1..=MOST_GENERATIONS_AHEAD).contains(&generations)
}

pub fn offset_of(frame: u64) -> u64 {
    frame.saturating_mul(FRAME_BYTES as u64).saturating_add(LOG_HEADER_BYTES)
}

/// `None` for a bad sector, and an error if the whole disk fails. What lies beyond the file's end reads as zeros.
pub fn read_or_zeros<const LEN: usize>(file: &File, offset: u64) -> io::Result<Option<[u8; LEN]>> {
    let (mut bytes, mut filled, mut tries, began) = ([0; LEN], 0, 1..MOST_READS, Instant::now());
    while filled < LEN {
        match file.read_at(&mut bytes[filled..], offset + filled as u64) {
            Ok(0) => break,
            Ok(len) => filled += len,
            // Callers give up what lies in a bad sector, so an error that passes must not count as one.
            Err(error) if is_bad_sector(&error) && bad_sectors::can_read_elsewhere(file) => {
                if tries.next().is_none() || began.elapsed() > READS_WITHIN {
                    return Ok(None);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Some(bytes))
}

/// Gives the file these bytes at that offset, and says how many blocks that changed. Each is written in one piece, as an
/// unreadable one must be. Only a part of a block depends on a read.
pub fn overlay(file: &File, mut offset: u64, mut bytes: &[u8]) -> io::Result<usize> {
    let mut changed = 0;
    while !bytes.is_empty() {
        let within = (offset % PAGE_BYTES as u64) as usize;
        let (start, (part, rest)) = (offset - within as u64, bytes.split_at(bytes.len().min(PAGE_BYTES - within)));
        let mut block = [0; PAGE_BYTES];
        let found = match part.len() {
            PAGE_BYTES => file.read_exact_at(&mut block, start).ok().map(|()| block),
            _ => read_or_zeros(file, start)?,
        };
        let is_there = found.is_some_and(|block| block[within..].starts_with(part))
            && (part.last() != Some(&0) || offset + part.len() as u64 <= file.metadata()?.len());
        if !is_there {
            block = found.unwrap_or([0; _]);
            block[within..][..part.len()].copy_from_slice(part);
            file.write_all_at(&block, start)?;
            changed += 1;
        }
        (offset, bytes) = (offset + part.len() as u64, rest);
    }
    Ok(changed)
}

/// Durably, and it writes only where the file has something else.
pub fn zero_from(file: &File, start: u64) -> io::Result<()> {
    let (len, zeros) = (file.metadata()?.len(), vec![0; 64 << 10]);
    let mut chunk = zeros.clone();
    for offset in (start..len).step_by(zeros.len()) {
        chunk.truncate((len - offset) as usize);
        if file.read_exact_at(&mut chunk, offset).is_err() || !zeros.starts_with(&chunk) {
            file.write_all_at(&zeros[..chunk.len()], offset)?;
        }
    }
    file.sync_data()
}

/// SQLite's checksum of the WAL so far. It covers every byte that the checksum of a page does not.
#[derive(Clone, Copy)]
struct Chain<'a> {
    header: &'a Header,
    sums: [u32; 2],
}

impl<'a> Chain<'a> {
    fn after(header: &'a Header) -> Self {
        Self { header, sums: [0; _] }.with(&header[..HEADER_SALT.end])
    }

    fn followed_by(self, frame: &[u8; FRAME_BYTES]) -> Option<Self> {
        let (header, page) = frame.split_at(FRAME_HEADER_BYTES);
        let next = self.with(&header[..FRAME_SALT.start]).with(page);
        (header[FRAME_SALT] == self.header[HEADER_SALT] && next.is_stored_in(header)).then_some(next)
    }

    fn with(mut self, bytes: &[u8]) -> Self {
        let is_big_endian = self.header[LAST_OF_MAGIC] & 1 == 1;
        for (at, &word) in bytes.as_chunks().0.iter().enumerate() {
            let word = if is_big_endian { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) };
            self.sums[at % 2] = self.sums[0].wrapping_add(self.sums[1]).wrapping_add(word);
        }
        self
    }

    fn is_stored_in(self, header: &[u8]) -> bool {
        header.ends_with(self.sums.map(u32::to_be_bytes).as_flattened())
    }
}
