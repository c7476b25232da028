//! The file that holds all content: bodies, envelopes and keys.
//!
//! Space is reused lowest first, since overwriting costs a fraction of what a new file does. Which
//! space is in use is written nowhere but in the database's rows, so a crash cannot leak any.

use super::disk::{Disk, start_writing};
use super::rows::{encode, id_column};
use super::{Error, Result, database};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::{Content, MessageId};
use splitmesh_sharing::Envelope;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

pub const FILE: &str = "bodies";

/// Messages never share a block, so a torn write harms no neighbour.
const BLOCK: u64 = 4096;
const CHECKSUM_LEN: u64 = 16;
/// Commits wait while this much is zeroed.
const ERASE_STEP: u64 = 1 << 20;
const WRITE_AHEAD: usize = 256 << 10;
static ZEROS: [u8; 16 * BLOCK as usize] = [0; _];

/// `len` bytes, and their checksum after them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + u64::from(self.len) + CHECKSUM_LEN
    }

    pub fn space(self) -> u64 {
        self.blocks().end - self.offset
    }

    fn blocks(self) -> Range<u64> {
        self.offset..self.end().next_multiple_of(BLOCK)
    }
}

/// A body, and straight after it the envelope, if that says anything.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredContent {
    pub body: Extent,
    envelope_len: u16,
}

impl StoredContent {
    /// Only the length of the body is still known.
    pub fn erased(len: u32) -> Self {
        Self { body: Extent { offset: 0, len }, envelope_len: 0 }
    }

    fn envelope(self) -> Option<Extent> {
        (self.envelope_len > 0).then(|| Extent { offset: self.body.end(), len: self.envelope_len.into() })
    }

    pub fn extent(self) -> Extent {
        let end = self.envelope().unwrap_or(self.body).end();
        Extent { offset: self.body.offset, len: (end - self.body.offset - CHECKSUM_LEN) as u32 }
    }
}

#[derive(Clone, Copy)]
pub enum Part {
    Body,
    Envelope,
    Key,
}

/// Covers the owner too, so that sound bytes of another message do not pass.
fn checksum(id: MessageId, part: Part, bytes: &[u8]) -> [u8; CHECKSUM_LEN as usize] {
    let mut key = [part as u8; 32];
    key[..24].copy_from_slice(&id_column(id));
    let hash = blake3::keyed_hash(&key, bytes);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

pub struct BodyFile(pub File);

impl BodyFile {
    pub fn open(dir: &Path) -> io::Result<Self> {
        database::open_private(&dir.join(FILE)).map(Self)
    }

    pub fn read(&self, id: MessageId, part: Part, extent: Extent) -> Result<Vec<u8>> {
        let name = ["body", "envelope", "key"][part as usize];
        let len = extent.len as usize;
        let mut bytes = vec![0; len + CHECKSUM_LEN as usize];
        self.0.read_exact_at(&mut bytes, extent.offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::damaged(format!("the {name} of message {id} is cut short")),
            _ => error.into(),
        })?;
        if bytes[len..] != checksum(id, part, &bytes[..len]) {
            return Err(Error::damaged(format!("the {name} of message {id} fails its checksum")));
        }
        bytes.truncate(len);
        Ok(bytes)
    }

    pub fn read_envelope(&self, id: MessageId, content: StoredContent) -> Result<Envelope> {
        let Some(extent) = content.envelope() else { return Ok(Envelope::default()) };
        postcard::from_bytes(&self.read(id, Part::Envelope, extent)?)
            .map_err(|_| Error::damaged(format!("the envelope of message {id} is malformed")))
    }

    pub fn read_content(&self, id: MessageId, content: StoredContent) -> Result<Content> {
        let envelope = self.read_envelope(id, content)?;
        Ok(Content { envelope, body: self.read(id, Part::Body, content.body)?.into() })
    }

    /// `in_use` is how much of the file rows name.
    pub fn disk(&self, in_use: u64) -> io::Result<Disk> {
        Disk::measure(&self.0, in_use)
    }
}

/// While a backup holds this for reading, no space is reused or erased.
pub type Pins = Arc<parking_lot::RwLock<()>>;

pub struct Bodies {
    file: BodyFile,
    len: u64,
    /// Reaches to the largest offset, so that growing the file is no special case.
    free: RangeSet<u64>,
    /// Free space waits a round before it is zeroed: under load, the next message overwrites it first.
    just_freed: RangeSet<u64>,
    to_erase: RangeSet<u64>,
    freed_while_pinned: Vec<Extent>,
    pins: Pins,
    /// Bytes written that the disk has not been asked to take.
    unstarted: usize,
}

impl Bodies {
    pub fn open(dir: &Path, in_use: impl IntoIterator<Item = Extent>) -> io::Result<Self> {
        let file = BodyFile::open(dir)?;
        let len = file.0.metadata()?.len();
        let used: RangeSet<u64> = in_use.into_iter().map(Extent::blocks).collect();
        Ok(Self {
            file,
            len,
            free: used.gaps(&(0..u64::MAX)).collect(),
            // A crash may have come between freeing and erasing.
            just_freed: used.gaps(&(0..len)).collect(),
            to_erase: RangeSet::new(),
            freed_while_pinned: Vec::new(),
            pins: Pins::default(),
            unstarted: 0,
        })
    }

    pub fn file(&self) -> &BodyFile {
        &self.file
    }

    pub fn pins(&self) -> Pins {
        self.pins.clone()
    }

    fn end_of_use(&self) -> u64 {
        self.free.last().map_or(self.len, |tail| tail.start)
    }

    pub fn write_key(&mut self, id: MessageId, key: &[u8]) -> io::Result<Extent> {
        self.write(id, Part::Key, key, &[])
    }

    pub fn write_content(&mut self, id: MessageId, content: &Content) -> io::Result<StoredContent> {
        let mut envelope = if content.envelope == Envelope::default() { Vec::new() } else { encode(&content.envelope) };
        let envelope_len = envelope.len() as u16;
        if !envelope.is_empty() {
            envelope.extend(checksum(id, Part::Envelope, &envelope));
        }
        Ok(StoredContent { body: self.write(id, Part::Body, &content.body, &envelope)?, envelope_len })
    }

    /// Writes the bytes, their checksum and the trailer. It writes whole blocks only, which spares the kernel a read
    /// and leaves nothing of the last owner.
    fn write(&mut self, id: MessageId, part: Part, bytes: &[u8], trailer: &[u8]) -> io::Result<Extent> {
        let blocks = self.allocate(((bytes.len() + trailer.len()) as u64 + CHECKSUM_LEN).next_multiple_of(BLOCK));
        let (whole, rest) = bytes.split_at(bytes.len() - bytes.len() % BLOCK as usize);
        let written = self.check_growth(blocks.end).and_then(|()| {
            self.write_ahead(whole, blocks.start)?;
            // The disk works while this is computed.
            let mut last = [rest, &checksum(id, part, bytes), trailer].concat();
            last.resize(last.len().next_multiple_of(BLOCK as usize), 0);
            self.file.0.write_all_at(&last, blocks.start + whole.len() as u64)
        });
        if let Err(error) = written {
            self.reclaim(blocks);
            self.len = self.file.0.metadata()?.len();
            return Err(error);
        }
        self.len = self.len.max(blocks.end);
        Ok(Extent { offset: blocks.start, len: bytes.len() as u32 })
    }

    /// Sets the disk going as bytes pile up, so that the sync has only the last of them to wait for.
    fn write_ahead(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        for (chunk, offset) in bytes.chunks(WRITE_AHEAD).zip((offset..).step_by(WRITE_AHEAD)) {
            self.file.0.write_all_at(chunk, offset)?;
            self.unstarted += chunk.len();
            if self.unstarted >= WRITE_AHEAD {
                self.unstarted = 0;
                start_writing(&self.file.0);
            }
        }
        Ok(())
    }

    fn check_growth(&self, to: u64) -> io::Result<()> {
        let fits = to <= self.len || self.file.disk(self.len)?.can_grow_bodies_by(to - self.len);
        if fits { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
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
        self.unstarted = 0;
        self.file.0.sync_data()
    }

    /// Call only once no durable row names the extent.
    pub fn release(&mut self, extent: Extent) {
        if self.pins.is_locked() { self.freed_while_pinned.push(extent) } else { self.reclaim(extent.blocks()) }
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
        for extent in std::mem::take(&mut self.freed_while_pinned) {
            self.release(extent);
        }
        self.shrink()?;
        Ok(false)
    }

    fn zero_some(&mut self) -> io::Result<()> {
        let mut zeroed = 0;
        while let Some(range) = self.to_erase.first().filter(|_| zeroed < ERASE_STEP) {
            let step = range.start..range.end.min(range.start + ZEROS.len() as u64);
            let in_file = step.end.min(self.len).saturating_sub(step.start);
            self.file.0.write_all_at(&ZEROS[..in_file as usize], step.start)?;
            zeroed += in_file;
            self.to_erase.remove(step);
        }
        // A little is left to the kernel or the next commit. A lot would hold that commit up.
        if zeroed >= ERASE_STEP { self.sync() } else { Ok(()) }
    }

    /// Gives back the end of the file once it has been zeroed.
    fn shrink(&mut self) -> io::Result<()> {
        let needed = self.end_of_use().max(self.to_erase.last().map_or(0, |range| range.end));
        // Under load the end is soon wanted again.
        let spare = self.file.disk(self.len)?.spare_to_keep() * if self.to_erase.is_empty() { 1 } else { 8 };
        if self.len > needed + spare {
            self.sync()?;
            self.file.0.set_len(needed + spare)?;
            self.len = needed + spare;
        }
        Ok(())
    }
}
