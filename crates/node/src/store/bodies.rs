//! The file that holds all content, encrypted: bodies, envelopes, keys and documents.
//!
//! Space is reused lowest first, since overwriting costs a fraction of what a new file does. Which
//! space is in use is written nowhere but in the database's rows, so a crash cannot leak any.

use super::cipher::{Cipher, TAG_LEN, random};
use super::disk::Disk;
use super::write_behind::{BLOCK, Write, WriteBehind};
use super::{Error, Result, database};
use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Content;
use splitmesh_sharing::Envelope;
use std::fmt;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

pub const FILE: &str = "bodies";

/// Encrypted in one piece. With its tag it fills whole blocks, and the disk takes it while the next is encrypted.
const CHUNK: usize = (128 << 10) - TAG_LEN;
/// Commits wait while this much is zeroed.
const ERASE_STEP: u64 = 1 << 20;
/// An envelope is sealed under its body's key, as a chunk that no body reaches.
const ENVELOPE_NUMBER: u64 = 1 << 32;
static ZEROS: [u8; 16 * BLOCK as usize] = [0; _];

/// `len` bytes in chunks, each with its tag after it. The last chunk is short, or empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    offset: u64,
    pub len: u32,
    /// Only the row knows it, so sound bytes of another message do not pass.
    salt: [u8; 16],
}

impl Extent {
    fn end(self) -> u64 {
        self.offset + sealed_len(self.len as usize) as u64
    }

    pub fn bytes(self) -> Range<u64> {
        self.offset..self.end()
    }

    /// Stands for bytes that a member has yet to fetch, and reads as damaged.
    pub fn absent(self) -> Self {
        Self { salt: [0; _], ..self }
    }

    pub fn is_absent(self) -> bool {
        self.salt == [0; _]
    }

    /// Reads as damaged.
    pub fn spoilt(self) -> Self {
        Self { salt: self.salt.map(|byte| !byte), ..self }
    }
}

fn sealed_len(len: usize) -> usize {
    len + (len / CHUNK + 1) * TAG_LEN
}

/// A body, and straight after it the envelope.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredContent {
    body: Extent,
    envelope_len: u16,
}

impl StoredContent {
    pub fn absent(body: Extent) -> Self {
        Self { body, envelope_len: 0 }
    }

    pub fn is_absent(self) -> bool {
        self.body.is_absent()
    }

    fn envelope(self) -> Extent {
        Extent { offset: self.body.end(), len: self.envelope_len.into(), ..self.body }
    }

    pub fn bytes(self) -> Range<u64> {
        self.body.offset..self.envelope().end()
    }

    pub fn spoilt(self) -> Self {
        Self { body: self.body.spoilt(), ..self }
    }
}

/// The whole blocks that hold these bytes.
pub fn blocks(bytes: Range<u64>) -> Range<u64> {
    bytes.start..bytes.end.next_multiple_of(BLOCK)
}

pub fn space(all: &[Range<u64>]) -> u64 {
    all.iter().cloned().map(blocks).map(|blocks| blocks.end - blocks.start).sum()
}

pub struct BodyFile {
    file: File,
    cipher: Arc<Cipher>,
}

impl BodyFile {
    pub fn open(dir: &Path, cipher: Arc<Cipher>) -> io::Result<Self> {
        Ok(Self { file: database::open_private(&dir.join(FILE))?, cipher })
    }

    pub fn read(&self, extent: Extent, what: fmt::Arguments) -> Result<Vec<u8>> {
        self.read_chunks(extent, 0, what)
    }

    fn read_chunks(&self, extent: Extent, first_number: u64, what: fmt::Arguments) -> Result<Vec<u8>> {
        let (len, key) = (extent.len as usize, self.cipher.content_key(extent.salt));
        let mut bytes = vec![0; len + TAG_LEN];
        for (index, start) in (0..).zip((0..=len).step_by(CHUNK)) {
            // The next chunk overwrites this one's tag.
            let sealed = &mut bytes[start..len.min(start + CHUNK) + TAG_LEN];
            read_at(&self.file, sealed, extent.offset + index * (CHUNK + TAG_LEN) as u64, what)?;
            if !key.open(first_number + index, sealed) {
                return Err(Error::checksum(&what.to_string()));
            }
        }
        bytes.truncate(len);
        Ok(bytes)
    }

    pub fn read_envelope(&self, id: MessageId, content: StoredContent) -> Result<Envelope> {
        Envelope::decode(&self.read_chunks(
            content.envelope(),
            ENVELOPE_NUMBER,
            format_args!("the envelope of message {id}"),
        )?)
        .ok_or_else(|| Error::damaged(format!("the envelope of message {id} is malformed")))
    }

    pub fn read_content(&self, id: MessageId, content: StoredContent) -> Result<Content> {
        let body = self.read(content.body, format_args!("the body of message {id}"))?.into();
        Ok(Content { envelope: self.read_envelope(id, content)?, body })
    }

    /// `in_use` is how much of the file rows name.
    pub fn disk(&self, in_use: u64) -> io::Result<Disk> {
        Disk::measure(&self.file, in_use)
    }
}

/// A file that ends too soon is damaged. Any other failure may pass.
pub fn read_at(file: &File, bytes: &mut [u8], offset: u64, what: fmt::Arguments) -> Result<()> {
    file.read_exact_at(bytes, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Error::damaged(format!("{what} is cut short")),
        _ => error.into(),
    })
}

/// While a backup holds this for reading, no space is reused or erased.
pub type Pins = Arc<parking_lot::RwLock<()>>;

pub struct Bodies {
    file: BodyFile,
    len: u64,
    /// The disk has been seen to have room for a file this long, since the last sync.
    allowed_len: u64,
    /// Reaches to the largest offset, so that growing the file is no special case.
    free: RangeSet<u64>,
    /// Free space waits a round before it is zeroed: under load, the next message overwrites it first.
    just_freed: RangeSet<u64>,
    to_erase: RangeSet<u64>,
    freed_while_pinned: Vec<Range<u64>>,
    pins: Pins,
    writes: WriteBehind,
}

impl Bodies {
    /// `used` has the blocks that rows name.
    pub fn open(dir: &Path, cipher: Arc<Cipher>, used: &RangeSet<u64>) -> io::Result<Self> {
        let file = BodyFile::open(dir, cipher)?;
        let len = file.file.metadata()?.len();
        Ok(Self {
            writes: WriteBehind::start(file.file.try_clone()?, file.cipher.clone())?,
            file,
            len,
            allowed_len: 0,
            free: used.gaps(&(0..u64::MAX)).collect(),
            // A crash may have come between freeing and erasing.
            just_freed: used.gaps(&(0..len)).collect(),
            to_erase: RangeSet::new(),
            freed_while_pinned: Vec::new(),
            pins: Pins::default(),
        })
    }

    pub fn file(&self) -> &BodyFile {
        &self.file
    }

    pub fn add_writer(&self) -> io::Result<()> {
        self.writes.add_thread()
    }

    pub fn pins(&self) -> Pins {
        self.pins.clone()
    }

    pub fn share_pins(&mut self, pins: Pins) {
        self.pins = pins;
    }

    fn end_of_use(&self) -> u64 {
        self.free.last().map_or(self.len, |tail| tail.start)
    }

    /// The bytes can be read only after a sync. An error also undoes the writes since the last one.
    pub fn write(&mut self, bytes: &Bytes) -> io::Result<Extent> {
        self.write_with(bytes, None)
    }

    pub fn write_content(&mut self, content: &Content) -> io::Result<StoredContent> {
        let envelope = content.envelope.encode().map_err(io::Error::other)?;
        let envelope_len = envelope.len() as u16;
        Ok(StoredContent { body: self.write_with(&content.body, Some(envelope.into()))?, envelope_len })
    }

    fn write_with(&mut self, bytes: &Bytes, envelope: Option<Bytes>) -> io::Result<Extent> {
        let len = sealed_len(bytes.len()) + envelope.as_ref().map_or(0, |envelope| sealed_len(envelope.len()));
        let (salt, blocks) = (random()?, self.allocate((len as u64).next_multiple_of(BLOCK)));
        let extent = Extent { offset: blocks.start, len: bytes.len() as u32, salt };
        let fits = self.check_growth(blocks.end);
        if let Err(error) = fits.and_then(|()| self.write_chunks((blocks.clone(), salt), bytes, envelope)) {
            self.abandon_writes();
            self.reclaim(blocks);
            return Err(error);
        }
        self.len = self.len.max(blocks.end);
        Ok(extent)
    }

    fn write_chunks(
        &mut self,
        (mut blocks, salt): (Range<u64>, [u8; 16]),
        bytes: &Bytes,
        mut envelope: Option<Bytes>,
    ) -> io::Result<()> {
        for (number, start) in (0..).zip((0..=bytes.len()).step_by(CHUNK)) {
            let chunk = bytes.slice(start..bytes.len().min(start + CHUNK));
            let is_last = chunk.len() < CHUNK;
            let end = if is_last { blocks.end } else { blocks.start + (CHUNK + TAG_LEN) as u64 };
            let envelope = envelope.take_if(|_| is_last).map(|envelope| (ENVELOPE_NUMBER, envelope));
            self.writes.write(Write { blocks: blocks.start..end, salt, chunks: [Some((number, chunk)), envelope] })?;
            blocks.start = end;
        }
        Ok(())
    }

    /// Call when a write or its sync has failed, or is not wanted, and before releasing its space.
    pub fn abandon_writes(&mut self) {
        self.writes.abandon();
        self.allowed_len = 0;
        self.len = self.file.file.metadata().map_or(self.len, |file| file.len());
    }

    fn check_growth(&mut self, to: u64) -> io::Result<()> {
        if to > self.len.max(self.allowed_len) {
            // Writes that are still on their way have yet to take their share of the free disk.
            let written_len = (&self.file.file).seek(SeekFrom::End(0))?;
            self.allowed_len = written_len + self.file.disk(self.len)?.room_for_bodies();
        }
        if to <= self.len.max(self.allowed_len) { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn allocate(&mut self, len: u64) -> Range<u64> {
        let gap = self.free.iter().find(|gap| gap.end - gap.start >= len).expect("the last gap is endless");
        let blocks = gap.start..gap.start + len;
        for set in [&mut self.free, &mut self.just_freed, &mut self.to_erase] {
            set.remove(blocks.clone());
        }
        blocks
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.allowed_len = 0;
        self.writes.finish()?;
        self.file.file.sync_data()
    }

    /// Call only once no durable row names the bytes.
    pub fn release(&mut self, bytes: Range<u64>) {
        if self.pins.is_locked() { self.freed_while_pinned.push(bytes) } else { self.reclaim(blocks(bytes)) }
    }

    fn reclaim(&mut self, blocks: Range<u64>) {
        self.free.insert(blocks.clone());
        // With no round under way, a whole one passes before the next erasing. A quiet office so wakes once.
        if self.has_bytes_to_erase() { self.just_freed.insert(blocks) } else { self.to_erase.insert(blocks) }
    }

    pub fn has_bytes_to_erase(&self) -> bool {
        !(self.just_freed.is_empty() && self.to_erase.is_empty() && self.freed_while_pinned.is_empty())
    }

    /// Does one step of a round of erasing, and says whether the round has more.
    pub fn erase(&mut self) -> io::Result<bool> {
        if !self.to_erase.is_empty() {
            self.zero_some()?;
        }
        if !self.to_erase.is_empty() {
            return Ok(true);
        }
        self.to_erase = std::mem::take(&mut self.just_freed);
        for bytes in std::mem::take(&mut self.freed_while_pinned) {
            self.release(bytes);
        }
        self.shrink()?;
        Ok(false)
    }

    fn zero_some(&mut self) -> io::Result<()> {
        let mut zeroed = 0;
        while let Some(range) = self.to_erase.first().filter(|_| zeroed < ERASE_STEP) {
            let step = range.start..range.end.min(range.start + ZEROS.len() as u64);
            let in_file = step.end.min(self.len).saturating_sub(step.start);
            self.file.file.write_all_at(&ZEROS[..in_file as usize], step.start)?;
            zeroed += in_file;
            self.to_erase.remove(step);
        }
        // A little is left to the kernel or the next commit. A lot would hold that commit up.
        if zeroed >= ERASE_STEP { self.sync() } else { Ok(()) }
    }

    /// Gives back the end of the file once it has been zeroed.
    fn shrink(&mut self) -> io::Result<()> {
        let unerased = [&self.just_freed, &self.to_erase].into_iter().filter_map(|set| Some(set.last()?.end));
        let needed = unerased.fold(self.end_of_use(), u64::max);
        // Under load the end is soon wanted again.
        let spare = self.file.disk(self.len)?.spare_to_keep() * if self.to_erase.is_empty() { 1 } else { 8 };
        if self.len > needed + spare {
            self.sync()?;
            self.file.file.set_len(needed + spare)?;
            self.len = needed + spare;
        }
        Ok(())
    }
}
