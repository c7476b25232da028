//! Bytes of arriving mail, in memory or spilled to the scratch disk.

use std::io;
use std::ops::{Deref, Range};
use std::sync::{Arc, Mutex, PoisonError};

/// Shares are packed in blocks of about this many bytes.
pub(super) const BLOCK_LEN: usize = 2 * splitmesh_sharing::STRIPE_LEN;

/// Where an office keeps what does not fit in memory. Only jobs call it, and nothing in it outlives the process.
pub trait Scratch: Send + Sync {
    fn write(&self, blocks: &[Vec<u8>]) -> io::Result<Box<dyn Spilled>>;

    /// What it now takes of the office's disk.
    fn disk(&self) -> u64 {
        0
    }
}

/// Blocks on the scratch disk. Dropping it frees their space.
pub trait Spilled: Send {
    fn read(self: Box<Self>) -> io::Result<Vec<Vec<u8>>>;
}

pub(crate) enum Block {
    Own(Vec<u8>),
    /// A share, left in the frame that it came in.
    Within(Arc<[u8]>, Range<usize>),
}

impl Block {
    pub fn memory(&self) -> usize {
        match self {
            Self::Own(bytes) => bytes.capacity(),
            Self::Within(frame, _) => frame.len() + 2 * size_of::<Self>(),
        }
    }

    fn into_vec(self) -> Vec<u8> {
        if let Self::Own(bytes) = self { bytes } else { self.to_vec() }
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Own(bytes) => bytes,
            Self::Within(frame, range) => &frame[range.clone()],
        }
    }
}

enum Blocks {
    Resident(Vec<Block>),
    Spilled(Box<dyn Spilled>),
}

/// Blocks that have been handed to a spill job. A later job reads them wherever they are by then.
#[derive(Clone)]
pub(crate) struct Extent(Arc<Mutex<Blocks>>);

impl Extent {
    pub(super) fn spill(&self, scratch: &dyn Scratch) -> io::Result<()> {
        let mut blocks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let Blocks::Resident(resident) = &mut *blocks else { return Ok(()) };
        let own = pack(std::mem::take(resident));
        let spilled = scratch.write(&own);
        resident.extend(own.into_iter().map(Block::Own));
        *blocks = Blocks::Spilled(spilled?);
        Ok(())
    }

    fn take(self) -> io::Result<Vec<Block>> {
        let mut blocks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match std::mem::replace(&mut *blocks, Blocks::Resident(Vec::new())) {
            Blocks::Resident(resident) => Ok(resident),
            Blocks::Spilled(spilled) => Ok(spilled.read()?.into_iter().map(Block::Own).collect()),
        }
    }
}

/// Each block takes a write of its own, so shares that were left in their frames are joined.
fn pack(blocks: Vec<Block>) -> Vec<Vec<u8>> {
    let (mut packed, mut follows_share) = (Vec::<Vec<u8>>::new(), false);
    for block in blocks {
        let is_share = matches!(block, Block::Within(..));
        match packed.last_mut() {
            Some(last) if is_share && follows_share && last.len() < BLOCK_LEN => last.extend_from_slice(&block),
            _ => packed.push(block.into_vec()),
        }
        follows_share = is_share;
    }
    packed
}

/// A list of blocks, of which the last are in memory.
#[derive(Default)]
pub(crate) struct Buffer {
    extents: Vec<Extent>,
    resident: Vec<Block>,
    resident_bytes: usize,
}

impl Buffer {
    pub fn of(blocks: Vec<Vec<u8>>) -> Self {
        let mut buffer = Self::default();
        blocks.into_iter().for_each(|block| buffer.push(Block::Own(block)));
        buffer
    }

    pub fn push(&mut self, block: Block) {
        self.resident_bytes += block.memory();
        self.resident.push(block);
    }

    /// Appends to the last block if that is in memory and has room, and says whether it did.
    pub fn append(&mut self, bytes: &[u8]) -> bool {
        let Some(Block::Own(last)) = self.resident.last_mut() else { return false };
        let has_room = last.capacity() - last.len() >= bytes.len();
        if has_room {
            last.extend_from_slice(bytes);
        }
        has_room
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub(super) fn is_resident(&self) -> bool {
        self.extents.is_empty()
    }

    /// Hands over what is in memory, for a job to write.
    pub fn begin_spill(&mut self) -> Option<Extent> {
        let blocks = Some(std::mem::take(&mut self.resident)).filter(|blocks| !blocks.is_empty())?;
        self.resident_bytes = 0;
        let extent = Extent(Arc::new(Mutex::new(Blocks::Resident(blocks))));
        self.extents.push(extent.clone());
        Some(extent)
    }

    /// All its blocks, in order. It may read the disk.
    pub(super) fn load(self) -> io::Result<Vec<Vec<u8>>> {
        Ok(self.load_blocks()?.into_iter().map(Block::into_vec).collect())
    }

    pub(super) fn load_blocks(self) -> io::Result<Vec<Block>> {
        if self.extents.is_empty() {
            return Ok(self.resident);
        }
        let mut blocks = Vec::new();
        for extent in self.extents {
            blocks.extend(extent.take()?);
        }
        blocks.extend(self.resident);
        Ok(blocks)
    }
}

/// A scratch disk for simulations, which is only more memory.
pub struct HeapScratch;

impl Scratch for HeapScratch {
    fn write(&self, blocks: &[Vec<u8>]) -> io::Result<Box<dyn Spilled>> {
        Ok(Box::new(blocks.to_vec()))
    }
}

impl Spilled for Vec<Vec<u8>> {
    fn read(self: Box<Self>) -> io::Result<Vec<Vec<u8>>> {
        Ok(*self)
    }
}
