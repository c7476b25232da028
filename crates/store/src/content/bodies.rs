//! The file that holds content, encrypted: bodies, envelopes, keys and documents.
//!
//! Which space is in use is written nowhere but in the database's rows, so a crash cannot leak any.

use super::bad_sectors;
use super::body_disk::BodyDisk;
use super::ciphertexts::Ciphertext;
use super::parity;
use super::torn;
use super::wear::Worn;
use super::write_behind::{PendingParity, PendingSync, Write, WriteBehind};
use crate::cipher::{Cipher, TAG_LEN};
use crate::database::{self, Database};
use crate::disk::Disk;
use crate::placed::{Copies, Part, Peers};
use crate::{Error, Pins, Result};
use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use splitmesh_placement::{FIRST_ADDRESS, MemberId, Space};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Content;
use splitmesh_sharing::Envelope;
use std::cell::RefCell;
use std::fmt;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};

pub use splitmesh_placement::blocks;

pub const FILE: &str = "bodies";

/// Encrypted in one piece. With its tag it fills whole blocks, and the disk takes it while the next is encrypted.
const CHUNK: usize = (128 << 10) - TAG_LEN;
/// An envelope is sealed under its body's key, as a chunk that no body reaches.
const ENVELOPE_NUMBER: u64 = 1 << 32;

/// `len` bytes in chunks, each with its tag after it. The last chunk is short, or empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "PackedExtent", into = "PackedExtent")]
pub struct Extent {
    offset: u64,
    pub len: u32,
    /// Only the row knows it, so sound bytes of another message do not pass.
    salt: [u8; 16],
    /// After it, or after its envelope. What was written before version 0.7 has none. For placed content the catalog says.
    pub has_parity: bool,
}

/// The flag lies above the length, so rows from before there was one read as they are.
type PackedExtent = (u64, u64, [u8; 16]);

impl From<PackedExtent> for Extent {
    fn from((offset, len, salt): PackedExtent) -> Self {
        Self { offset, len: len as u32, salt, has_parity: len >> u32::BITS > 0 }
    }
}

impl From<Extent> for PackedExtent {
    fn from(Extent { offset, len, salt, has_parity }: Extent) -> Self {
        (offset, u64::from(has_parity) << u32::BITS | u64::from(len), salt)
    }
}

impl Extent {
    pub fn new(offset: u64, len: u32, salt: [u8; 16]) -> Self {
        Self { offset, len, salt, has_parity: false }
    }

    pub fn salt(self) -> [u8; 16] {
        self.salt
    }

    pub fn moved_to(self, offset: u64) -> Self {
        Self { offset, ..self }
    }

    pub fn end(self) -> u64 {
        self.offset + sealed_len(self.len as usize) as u64
    }

    pub fn bytes(self) -> Range<u64> {
        self.offset..self.end() + if self.has_parity { parity::LEN as u64 } else { 0 }
    }

    /// Its offset is then an address in the members' catalog, and not one in this file.
    pub fn is_placed(self) -> bool {
        is_placed(&self.bytes())
    }

    /// Reads as damaged.
    pub fn spoilt(self) -> Self {
        Self { salt: self.salt.map(|byte| !byte), ..self }
    }
}

pub fn is_placed(bytes: &Range<u64>) -> bool {
    bytes.start >= FIRST_ADDRESS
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
    pub fn new(body: Extent, envelope_len: u16) -> Self {
        Self { body, envelope_len }
    }

    pub fn body(self) -> Extent {
        self.body
    }

    pub fn envelope_len(self) -> u16 {
        self.envelope_len
    }

    fn envelope(self) -> Extent {
        Extent { offset: self.body.end(), len: self.envelope_len.into(), ..self.body }
    }

    pub fn bytes(self) -> Range<u64> {
        self.body.offset..self.envelope().bytes().end
    }

    pub fn spoilt(self) -> Self {
        Self { body: self.body.spoilt(), ..self }
    }
}

pub fn space(all: &[Range<u64>]) -> u64 {
    all.iter().cloned().map(blocks).map(|blocks| blocks.end - blocks.start).sum()
}

/// Where each chunk of so many bytes lies in them, by its number.
fn chunks(len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    (0..).zip((0..=len).step_by(CHUNK).map(move |start| start..len.min(start + CHUNK)))
}

/// The same once they are sealed, and then the envelope.
pub fn sealed_chunks(len: usize, envelope_len: Option<u16>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let with_tags = |(number, chunk): (u64, Range<usize>)| {
        let tags_before = number as usize * TAG_LEN;
        (number, chunk.start + tags_before..chunk.end + tags_before + TAG_LEN)
    };
    let end = sealed_len(len);
    chunks(len).map(with_tags).chain(envelope_len.map(|len| (ENVELOPE_NUMBER, end..end + sealed_len(len.into()))))
}

/// As [`Bodies`] would write them, without the parity.
pub fn seal(cipher: &Cipher, salt: [u8; 16], body: &[u8], envelope: Option<&[u8]>) -> Vec<u8> {
    let key = cipher.content_key(salt);
    let len = sealed_len(body.len()) + envelope.map_or(0, |it| sealed_len(it.len()));
    let mut sealed = Vec::with_capacity(len + parity::LEN);
    chunks(body.len()).for_each(|(number, chunk)| key.append_sealed(number, &body[chunk], &mut sealed));
    envelope.into_iter().for_each(|envelope| key.append_sealed(ENVELOPE_NUMBER, envelope, &mut sealed));
    sealed
}

/// Those of a body that has no envelope after it.
pub fn tags(sealed: &[u8]) -> impl Iterator<Item = Option<&[u8; TAG_LEN]>> {
    sealed.chunks(CHUNK + TAG_LEN).map(<[u8]>::last_chunk)
}

/// Where sealed bytes are read from.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    File(&'a File),
    /// The bytes from the offset `start` on.
    Memory {
        bytes: &'a [u8],
        start: u64,
    },
}

impl Source<'_> {
    pub fn open_body(self, cipher: &Cipher, extent: Extent, what: fmt::Arguments) -> Result<Vec<u8>> {
        self.open(cipher, extent, 0, what)
    }

    pub fn open_envelope(self, cipher: &Cipher, content: StoredContent, what: fmt::Arguments) -> Result<Vec<u8>> {
        self.open(cipher, content.envelope(), ENVELOPE_NUMBER, what)
    }

    fn open(self, cipher: &Cipher, extent: Extent, first_number: u64, what: fmt::Arguments) -> Result<Vec<u8>> {
        let (len, key) = (extent.len as usize, cipher.content_key(extent.salt));
        let mut opened = vec![0; len + TAG_LEN];
        for (index, chunk) in chunks(len) {
            // The next chunk overwrites this one's tag.
            let sealed = &mut opened[chunk.start..chunk.end + TAG_LEN];
            let offset = extent.offset + index * (CHUNK + TAG_LEN) as u64;
            match self {
                Self::File(file) => read_at(file, sealed, offset, what)?,
                Self::Memory { bytes, start } => {
                    let stored = bytes.get((offset - start) as usize..).and_then(|rest| rest.get(..sealed.len()));
                    sealed.copy_from_slice(stored.ok_or_else(|| cut_short(what))?);
                }
            }
            if !key.open(first_number + index, sealed) {
                return Err(Error::checksum(&what.to_string()));
            }
        }
        opened.truncate(len);
        Ok(opened)
    }
}

struct SharedBody(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedBody {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub struct BodyFile {
    pub(crate) file: Arc<File>,
    pub(crate) cipher: Arc<Cipher>,
    /// For a member's store, with a connection to its catalog.
    placed: Option<(Copies, Database)>,
    /// The last shared body that was read, by its address, for as long as any message holds it in memory.
    last_shared: RefCell<(u64, Weak<Vec<u8>>)>,
}

impl BodyFile {
    pub fn is_a_members(&self) -> bool {
        self.placed.is_some()
    }

    pub fn open(dir: &Path, cipher: Arc<Cipher>) -> io::Result<Self> {
        Ok(Self {
            file: Arc::new(database::open_private(&dir.join(FILE))?),
            cipher,
            placed: None,
            last_shared: RefCell::default(),
        })
    }

    /// From here on it reads placed content too: with `peers` wherever that is, and else from this member's copies.
    pub fn for_member(self, dir: &Path, me: MemberId, peers: Option<Arc<dyn Peers>>) -> Result<Self> {
        Ok(Self { placed: Some((Copies::new(me, &self, peers), Database::open(dir, self.cipher.clone())?)), ..self })
    }

    pub fn copies(&self) -> Option<&Copies> {
        self.placed.as_ref().map(|(copies, _)| copies)
    }

    pub fn read(&self, extent: Extent, what: fmt::Arguments) -> Result<Vec<u8>> {
        match &self.placed {
            Some((copies, db)) if extent.is_placed() => Ok(copies.read_one(db, extent.offset, Part::Whole)?.body),
            _ => self.read_own(extent.into(), extent, what, |source| source.open_body(&self.cipher, extent, what)),
        }
    }

    /// A member would otherwise fetch a bulletin once for each of its recipients.
    pub fn read_shared(&self, extent: Extent, what: fmt::Arguments) -> Result<Bytes> {
        let (address, last) = self.last_shared.borrow().clone();
        let held = last.upgrade().filter(|_| extent.is_placed() && address == extent.offset);
        let body = held.map_or_else(|| self.read(extent, what).map(Arc::new), Ok)?;
        self.last_shared.replace((extent.offset, Arc::downgrade(&body)));
        Ok(Bytes::from_owner(SharedBody(body)))
    }

    pub fn read_envelope(&self, id: MessageId, content: StoredContent) -> Result<Envelope> {
        if let Some((copies, db)) = self.placed.as_ref().filter(|_| content.body.is_placed()) {
            return Ok(copies.read_one(db, content.body.offset, Part::Envelope)?.into_content()?.envelope);
        }
        let what = format_args!("the envelope of message {id}");
        let open = |source: Source| source.open_envelope(&self.cipher, content, what);
        Envelope::decode(&self.read_own(content.into(), content.envelope(), what, open)?)
            .ok_or_else(|| Error::damaged(format!("the envelope of message {id} is malformed")))
    }

    pub fn read_content(&self, id: MessageId, content: StoredContent) -> Result<Content> {
        if let Some((copies, db)) = self.placed.as_ref().filter(|_| content.body.is_placed()) {
            return copies.read_one(db, content.body.offset, Part::Whole)?.into_content();
        }
        let what = format_args!("the body of message {id}");
        let open = |source: Source| source.open_body(&self.cipher, content.body, what);
        let body = self.read_own(content.into(), content.body, what, open)?.into();
        Ok(Content { envelope: self.read_envelope(id, content)?, body })
    }

    /// Another member may have a good copy of what this one has yet to adopt, and will then adopt it.
    fn read_own(
        &self,
        whole: Ciphertext,
        part: Extent,
        what: fmt::Arguments,
        open: impl Fn(Source) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        let place = (part.salt, part.offset);
        match whole.open_part((&self.file, &self.cipher), what, open) {
            Ok(bytes) => {
                bad_sectors::note_read(place);
                Ok(bytes)
            }
            Err(Error::Io(error)) if self.placed.is_none() && bad_sectors::note_failure(place, &self.file) => {
                Err(Error::damaged(format!("{what} lies on a sector that cannot be read: {error}")))
            }
            Err(Error::Damaged(_)) if self.copies().is_some_and(|copies| copies.peers.is_some()) => {
                Err(Error::Unavailable("a message's content".into()))
            }
            read => read,
        }
    }

    /// `in_use` is how much of the file rows name.
    pub fn disk(&self, in_use: u64) -> io::Result<Disk> {
        Disk::measure(&self.file, in_use)
    }
}

/// A file that ends too soon is damaged. Any other failure may pass.
pub fn read_at(file: &File, bytes: &mut [u8], offset: u64, what: fmt::Arguments) -> Result<()> {
    file.read_exact_at(bytes, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => cut_short(what),
        _ => error.into(),
    })
}

fn cut_short(what: fmt::Arguments) -> Error {
    Error::damaged(format!("{what} is cut short"))
}

/// Writes and erases a plain office's content.
pub struct Bodies {
    disk: BodyDisk,
    space: Space,
    freed_while_pinned: Vec<Range<u64>>,
    pins: Pins,
    writes: WriteBehind,
    /// The number of the commit that its writes are for.
    commit: u64,
    /// A full step of zeros has been written since the last sync.
    has_unsynced_zeros: bool,
}

impl Bodies {
    /// `used` has the blocks that rows name.
    pub fn open(dir: &Path, cipher: Arc<Cipher>, used: &RangeSet<u64>) -> io::Result<Self> {
        let disk = BodyDisk::open(dir)?;
        Ok(Self {
            writes: WriteBehind::start(disk.file().clone(), cipher)?,
            space: Space::new(used, disk.file_len()),
            disk,
            freed_while_pinned: Vec::new(),
            pins: Pins::default(),
            commit: 0,
            has_unsynced_zeros: false,
        })
    }

    pub fn file(&self, cipher: Arc<Cipher>) -> BodyFile {
        BodyFile { file: self.disk.file().clone(), cipher, placed: None, last_shared: RefCell::default() }
    }

    pub fn add_writer(&self) -> io::Result<()> {
        self.writes.add_thread()
    }

    pub fn pins(&self) -> Pins {
        self.pins.clone()
    }

    pub fn begin_commit(&mut self, number: u64) {
        self.commit = number;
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
        let (salt, blocks) = (torn::salt_for(self.commit)?, self.space.allocate((len + parity::LEN) as u64));
        let extent = Extent { offset: blocks.start, len: bytes.len() as u32, salt, has_parity: true };
        self.pins.note_written(blocks.clone());
        let fits = self.disk.grow_to(blocks.end);
        let parity = PendingParity::new(blocks.start + len as u64);
        if let Err(error) = fits.and_then(|()| self.write_chunks(extent, parity, bytes, envelope)) {
            self.abandon_writes();
            self.space.release(blocks);
            if crate::error::is_lack_of_room(&error) {
                // The unused blocks may lie too far apart for it. If this fails too, the first error says enough.
                let _ = self.disk.give_back(&mut self.space);
            }
            return Err(error);
        }
        Ok(extent)
    }

    fn write_chunks(
        &mut self,
        Extent { offset: start, salt, .. }: Extent,
        parity: Arc<PendingParity>,
        bytes: &Bytes,
        mut envelope: Option<Bytes>,
    ) -> io::Result<()> {
        // No handle may be kept here, since the chunk that gives up the last one writes the parity.
        let handles = std::iter::repeat_n(parity, chunks(bytes.len()).count());
        for ((number, chunk), parity) in chunks(bytes.len()).zip(handles) {
            let (is_last, chunk) = (chunk.len() < CHUNK, bytes.slice(chunk));
            let offset = start + number * (CHUNK + TAG_LEN) as u64;
            let envelope = envelope.take_if(|_| is_last).map(|envelope| (ENVELOPE_NUMBER, envelope));
            self.writes.write(Write { offset, salt, chunks: [Some((number, chunk)), envelope], parity })?;
        }
        Ok(())
    }

    pub fn let_grow_by(&mut self, bytes: u64) {
        self.disk.let_grow_by(bytes);
    }

    /// Call when a write or its sync has failed, or is not wanted, and before releasing its space.
    pub fn abandon_writes(&mut self) {
        self.writes.abandon();
        self.disk.forget_failed_writes();
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.finish_writes()?;
        self.disk.sync(&mut self.space)
    }

    fn finish_writes(&mut self) -> io::Result<()> {
        self.has_unsynced_zeros = false;
        self.disk.measure_room_afresh();
        self.writes.finish()
    }

    /// As [`Self::sync`], on another thread. Call [`Self::end_sync`] next.
    pub fn start_sync(&mut self) -> io::Result<PendingSync> {
        self.finish_writes().map(|()| self.writes.start_sync())
    }

    pub fn end_sync(&mut self, sync: &PendingSync) {
        if sync.wait().is_err() {
            self.disk.doubt_zeros(&mut self.space);
        }
    }

    /// Call only once no durable row names the bytes.
    pub fn release(&mut self, bytes: Range<u64>) {
        let freed = blocks(bytes);
        if self.pins.held_of(&freed).is_empty() {
            self.space.release(freed)
        } else {
            self.freed_while_pinned.push(freed)
        }
    }

    pub fn has_bytes_to_erase(&self) -> bool {
        self.space.has_bytes_to_erase() || !self.freed_while_pinned.is_empty()
    }

    pub fn give_back_if_needed(&mut self) -> io::Result<()> {
        self.disk.give_back_if_needed(&mut self.space)
    }

    /// The unused blocks may lie too far apart for what is to be written.
    pub fn give_all_back(&mut self) -> io::Result<()> {
        while self.space.has_bytes_to_erase() {
            self.erase()?;
        }
        self.disk.give_back(&mut self.space)
    }

    /// Call between commits.
    pub fn mend(&mut self, worn: &Worn) -> io::Result<()> {
        if self.space.is_any_free(&worn.blocks()) { Ok(()) } else { self.disk.rewrite(worn).and_then(|()| self.sync()) }
    }

    /// Does one step of a round of erasing, and says whether the round has more.
    pub fn erase(&mut self) -> io::Result<bool> {
        // One step rides on the next commit's sync. More would hold that commit up.
        if self.has_unsynced_zeros {
            self.sync()?;
        }
        self.has_unsynced_zeros = self.disk.zero_some(&mut self.space)?;
        let has_more = self.disk.end_round_if_done(&mut self.space)?;
        // Nothing else may sync the last zeros, and so show that they were dropped.
        if !self.space.has_bytes_to_erase() {
            self.sync()?;
        }
        if !has_more && !self.pins.is_locked() {
            std::mem::take(&mut self.freed_while_pinned).into_iter().for_each(|bytes| self.release(bytes));
        }
        Ok(has_more)
    }
}
