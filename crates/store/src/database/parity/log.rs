//! Sums over a lone store's log, which give back any one bad block of it. They are written with the count of each
//! commit, and so need no sync of their own. See journal/log-parity.md.

use super::sums::add;
use crate::database::pages::{
    FRAME_BYTES, FRAME_HEADER_BYTES, LOG_HEADER_BYTES, PAGE_BYTES, Page, number_in, stored_checksum,
};
use crate::database::{self, commit_count};
use crate::error::is_bad_sector;
use crate::{Error, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A block lies in two frames at most, and those are neighbours.
const STRIPES: u64 = 2;

/// These are from SQLite's file format. Each header ends with the running checksum.
const MAGIC: Range<usize> = 0..4;
const LOG_SALT: Range<usize> = 16..24;
const DATABASE_SIZE: Range<usize> = 4..8;
const FRAME_SALT: Range<usize> = 8..16;

pub type Header = [u8; LOG_HEADER_BYTES as usize];
pub type Frame = [u8; FRAME_BYTES];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LogSums {
    header: Header,
    frames: u64,
    /// Of the database, as the last frame has it.
    size: [u8; 4],
    /// Of the list of versions, which grows with the log and so is kept apart.
    list_checksum: u32,
    stripes: [Stripe; STRIPES as usize],
    /// SQLite's running checksum after the last frame.
    #[serde(skip)]
    chain: [u32; 2],
}

/// What a frame held. A bad one cannot say so itself, and an older copy of its page must not pass for the last.
#[derive(Clone, Copy, PartialEq)]
pub struct Version {
    pub number: u32,
    pub checksum: [u8; 4],
}

impl Version {
    fn of(frame: &Frame) -> Self {
        Self { number: number_in(frame), checksum: stored_checksum(&frame[FRAME_HEADER_BYTES..]) }
    }

    pub fn to_bytes(self) -> [[u8; 4]; 2] {
        [self.number.to_be_bytes(), self.checksum]
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Stripe(#[serde(with = "serde_bytes")] Frame);

impl Default for Stripe {
    fn default() -> Self {
        Self([0; _])
    }
}

impl LogSums {
    pub(super) fn after(header: Header) -> Self {
        Self { header, chain: Chain::after(&header).sums, ..Self::default() }
    }

    pub fn frames(&self) -> u64 {
        self.frames
    }

    pub fn salt(&self) -> [u8; 8] {
        std::array::from_fn(|at| self.header[LOG_SALT.start + at])
    }

    pub(super) fn pages(&self) -> u32 {
        u32::from_be_bytes(self.size)
    }

    pub(super) fn is_followed_by(&self, frame: &Frame) -> bool {
        Chain { header: &self.header, sums: self.chain }.followed_by(frame).is_some()
    }

    pub(super) fn add(&mut self, frame: &Frame) -> Version {
        add(self.stripe(self.frames), frame);
        let version = Version::of(frame);
        let mut checksum = crc32fast::Hasher::new_with_initial(self.list_checksum);
        checksum.update(version.to_bytes().as_flattened());
        self.size.copy_from_slice(&frame[DATABASE_SIZE]);
        self.chain = std::array::from_fn(|at| u32::from_be_bytes(frame[FRAME_SALT.end..].as_chunks().0[at]));
        (self.frames, self.list_checksum) = (self.frames + 1, checksum.finalize());
        version
    }

    fn stripe(&mut self, frame: u64) -> &mut Frame {
        &mut self.stripes[(frame % STRIPES) as usize].0
    }

    /// What each frame held, if this is the list of the versions that it has taken in.
    pub fn versions(&self, list: &[u8]) -> Option<Vec<Version>> {
        let list = Some(list).filter(|list| crc32fast::hash(list) == self.list_checksum)?;
        let version = |&[number, checksum]: &[[u8; 4]; 2]| Version { number: u32::from_be_bytes(number), checksum };
        Some(list.as_chunks().0.as_chunks().0.iter().map(version).collect())
    }
}

/// Those of the log on the disk that the last sums cover.
pub struct Frames {
    log: File,
    /// Each stripe is left with what has changed in its frames.
    sums: LogSums,
    found_header: Header,
    has_broken_chain: bool,
}

impl Frames {
    pub fn open(dir: &Path) -> io::Result<Option<Self>> {
        let path = dir.join(database::LOG_FILE);
        let Some(sums) = commit_count::log_sums(dir).filter(|it| it.frames > 0 && path.exists()) else {
            return Ok(None);
        };
        let log = File::options().read(true).write(true).open(path)?;
        if log.metadata()?.len() < offset_of(sums.frames) {
            return Ok(None);
        }
        if is_a_later_log(&read_past_bad_sectors(&log, 0)?, &sums.header) {
            return Ok(None);
        }
        Self::of(log, sums).map(Some)
    }

    pub(super) fn of(log: File, mut sums: LogSums) -> io::Result<Self> {
        let (header, found_header) = (sums.header, read_past_bad_sectors(&log, 0)?);
        let mut chain = Some(Chain::after(&header));
        for at in 0..sums.frames {
            let frame = read_past_bad_sectors(&log, offset_of(at))?;
            chain = chain.and_then(|chain| chain.followed_by(&frame));
            add(sums.stripe(at), &frame);
        }
        Ok(Self { log, sums, found_header, has_broken_chain: chain.is_none() })
    }

    /// Gives a log that was cut short its length again, so that its lost end counts as bad blocks.
    pub fn pad(dir: &Path) -> io::Result<()> {
        let path = dir.join(database::LOG_FILE);
        let Some(sums) = commit_count::log_sums(dir).filter(|_| path.exists()) else { return Ok(()) };
        let (log, end) = (File::options().read(true).write(true).open(path)?, offset_of(sums.frames));
        if (LOG_HEADER_BYTES..end).contains(&log.metadata()?.len()) && read_past_bad_sectors(&log, 0)? == sums.header {
            log.set_len(end)?;
        }
        Ok(())
    }

    pub fn have_changed(&self) -> bool {
        self.has_broken_chain || self.found_header != self.sums.header
    }

    fn differ_from_sums(&self) -> bool {
        self.have_changed() || self.sums.stripes.iter().any(|stripe| stripe.0 != [0; FRAME_BYTES])
    }

    /// Writes every bad frame anew, or changes nothing, and says how many blocks that took.
    ///
    /// A page's trailer cancels in the chain, so only its version shows that it is zeroed, or an earlier log's.
    pub fn mend(self, versions: &[Version]) -> io::Result<usize> {
        let (mut chain, mut patches) = (Chain::after(&self.sums.header), Patches::default());
        patches.add(0, &self.found_header, &self.sums.header);
        for at in 0..self.sums.frames {
            let [found, mended] = self.found_and_mended(at)?;
            let is_another = versions.get(at as usize).is_some_and(|version| *version != Version::of(&found));
            chain = match (chain.followed_by(&found), chain.followed_by(&mended), is_another) {
                (Some(next), _, false) | (Some(next), None, true) => next,
                (_, Some(next), _) => {
                    patches.add(offset_of(at), &found, &mended);
                    next
                }
                (None, None, _) => return Ok(0),
            };
        }
        patches.write_durably(&self.log)
    }

    /// The second is right if no other frame of its stripe is bad.
    fn found_and_mended(&self, at: u64) -> io::Result<[Frame; 2]> {
        let mut frames = [read_past_bad_sectors(&self.log, offset_of(at))?; 2];
        add(&mut frames[1], &self.sums.stripes[(at % STRIPES) as usize].0);
        Ok(frames)
    }

    /// At the page that a frame held.
    pub fn guesses(&self, at: u64) -> io::Result<[Page; 2]> {
        Ok(self.found_and_mended(at)?.map(|frame| *frame.last_chunk().expect("a frame ends with its page")))
    }

    /// Writes a log that has a numbered page in place of each frame, all in one commit.
    pub fn write_anew(&self, pages: impl Iterator<Item = Result<(u32, Page)>>, mut out: &File) -> Result<()> {
        let LogSums { header, frames, size, .. } = &self.sums;
        if *size == [0; _] {
            return Err(Error::damaged("the sums over its log end within a commit"));
        }
        let mut chain = Chain::after(header);
        out.write_all(header)?;
        for (page, count) in pages.zip(1..) {
            let (number, page) = page?;
            let start = [number.to_be_bytes(), if *frames == count { *size } else { [0; _] }];
            chain = chain.with(start.as_flattened()).with(&page);
            out.write_all(&[start.as_flattened(), &header[LOG_SALT], chain.stored().as_flattened(), &page].concat())?;
        }
        Ok(())
    }
}

fn is_a_later_log(found: &Header, summed: &Header) -> bool {
    // SQLite counts it up for each log, so a write that was lost leaves the number before.
    let turn = |header: &Header| u32::from_be_bytes(std::array::from_fn(|at| header[LOG_SALT.start + at]));
    turn(summed).wrapping_sub(turn(found)) > 1
        && summed[MAGIC] == found[MAGIC]
        && Chain::after(found).is_stored_in(found)
}

/// Writes a bad block of a lone store's log anew, and says how many it has. Nothing may have the database open.
pub fn mend_log(dir: &Path) -> io::Result<usize> {
    let mend = |frames: Frames| frames.mend(&commit_count::logged_versions(dir).unwrap_or_default());
    let mended = Frames::open(dir)?.filter(Frames::differ_from_sums).map_or(Ok(0), mend)?;
    clear_unused_bad_sectors(dir).map(|cleared| mended + cleared)
}

/// A start reads on past the last commit that was confirmed.
fn clear_unused_bad_sectors(dir: &Path) -> io::Result<usize> {
    let path = dir.join(database::LOG_FILE);
    let Some(sums) = commit_count::log_sums(dir).filter(|_| path.exists()) else { return Ok(0) };
    let (log, mut patches) = (File::options().read(true).write(true).open(path)?, Patches::default());
    let len = log.metadata()?.len();
    let has_none = len < LOG_HEADER_BYTES || is_a_later_log(&read_past_bad_sectors(&log, 0)?, &sums.header);
    let confirmed = offset_of(if has_none { 0 } else { sums.frames });
    for offset in (confirmed.next_multiple_of(PAGE_BYTES as u64)..len).step_by(PAGE_BYTES) {
        if is_unreadable(&log, offset) {
            patches.0.insert(offset / PAGE_BYTES as u64, Patch { offset, bytes: Vec::new(), is_needed: true });
        }
    }
    // Then it is the disk that fails, which may pass.
    if is_unreadable(&log, 0) { Ok(0) } else { patches.write_durably(&log) }
}

fn is_unreadable(log: &File, offset: u64) -> bool {
    log.read_at(&mut [0; PAGE_BYTES], offset).is_err_and(|error| is_bad_sector(&error))
}

/// SQLite's checksum of the log so far. It covers every byte that the checksum of a page does not.
#[derive(Clone, Copy)]
pub struct Chain<'a> {
    header: &'a Header,
    sums: [u32; 2],
}

impl<'a> Chain<'a> {
    pub fn after(header: &'a Header) -> Self {
        Self { header, sums: [0; _] }.with(&header[..LOG_SALT.end])
    }

    fn followed_by(self, frame: &Frame) -> Option<Self> {
        let (header, page) = frame.split_at(FRAME_HEADER_BYTES);
        let next = self.with(&header[..FRAME_SALT.start]).with(page);
        (header[FRAME_SALT] == self.header[LOG_SALT] && next.is_stored_in(header)).then_some(next)
    }

    fn with(mut self, bytes: &[u8]) -> Self {
        let is_big_endian = self.header[MAGIC.end - 1] & 1 == 1;
        for (at, &word) in bytes.as_chunks().0.iter().enumerate() {
            let word = if is_big_endian { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) };
            self.sums[at % 2] = self.sums[0].wrapping_add(self.sums[1]).wrapping_add(word);
        }
        self
    }

    pub fn is_stored_in(self, header: &[u8]) -> bool {
        header.ends_with(self.stored().as_flattened())
    }

    fn stored(self) -> [[u8; 4]; 2] {
        self.sums.map(u32::to_be_bytes)
    }
}

/// By block. Only a bad one is written, so a power cut tears no other, and in one piece, as an unreadable one must be.
#[derive(Default)]
struct Patches(BTreeMap<u64, Patch>);

#[derive(Default)]
struct Patch {
    offset: u64,
    bytes: Vec<u8>,
    is_needed: bool,
}

impl Patches {
    fn add(&mut self, start: u64, found: &[u8], mended: &[u8]) {
        for (offset, part) in split_at_blocks(start, found.len()) {
            let patch = self.0.entry(offset / PAGE_BYTES as u64).or_insert(Patch { offset, ..Patch::default() });
            patch.is_needed |= found[part.clone()] != mended[part.clone()];
            patch.bytes.extend(&mended[part]);
        }
    }

    fn write_durably(mut self, log: &File) -> io::Result<usize> {
        self.0.retain(|_, patch| patch.is_needed);
        for Patch { offset, bytes, .. } in self.0.values_mut() {
            if offset.is_multiple_of(PAGE_BYTES as u64) && is_unreadable(log, *offset) {
                bytes.resize(PAGE_BYTES, 0);
            }
            log.write_all_at(bytes, *offset).and_then(|()| log.sync_data())?;
            tracing::error!(offset, "a bad block of the database's log has been mended, with no loss: check the disk");
        }
        Ok(self.0.len())
    }
}

pub fn offset_of(frame: u64) -> u64 {
    frame.saturating_mul(FRAME_BYTES as u64).saturating_add(LOG_HEADER_BYTES)
}

/// Each part's offset in the file, and its place among the bytes.
fn split_at_blocks(start: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let before = (start % PAGE_BYTES as u64) as usize;
    (0..before + len).step_by(PAGE_BYTES).map(move |block| {
        let part = block.saturating_sub(before)..len.min(block + PAGE_BYTES - before);
        (start + part.start as u64, part)
    })
}

/// A block that cannot be read gives zeros.
fn read_past_bad_sectors<const LEN: usize>(log: &File, start: u64) -> io::Result<[u8; LEN]> {
    let mut bytes = [0; LEN];
    for (offset, part) in split_at_blocks(start, LEN) {
        match log.read_exact_at(&mut bytes[part], offset) {
            Err(error) if is_bad_sector(&error) => {}
            read => read?,
        }
    }
    Ok(bytes)
}
