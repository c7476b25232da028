//! Bytes of arriving mail, in memory or spilled to the scratch disk.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

/// Where an office keeps what does not fit in memory. Only jobs call it, and nothing in it outlives the process.
pub trait Scratch: Send + Sync {
    fn write(&self, blocks: &[Vec<u8>]) -> io::Result<Box<dyn Spilled>>;
}

/// Blocks on the scratch disk. Dropping it frees their space.
pub trait Spilled: Send {
    fn read(self: Box<Self>) -> io::Result<Vec<Vec<u8>>>;
}

enum Blocks {
    Resident(Vec<Vec<u8>>),
    Spilled(Box<dyn Spilled>),
}

/// Blocks that have been handed to a spill job. A later job reads them wherever they are by then.
#[derive(Clone)]
pub(crate) struct Extent(Arc<Mutex<Blocks>>);

impl Extent {
    pub(super) fn spill(&self, scratch: &dyn Scratch) -> io::Result<()> {
        let mut blocks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Blocks::Resident(resident) = &*blocks {
            *blocks = Blocks::Spilled(scratch.write(resident)?);
        }
        Ok(())
    }

    fn take(self) -> io::Result<Vec<Vec<u8>>> {
        let mut blocks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match std::mem::replace(&mut *blocks, Blocks::Resident(Vec::new())) {
            Blocks::Resident(resident) => Ok(resident),
            Blocks::Spilled(spilled) => spilled.read(),
        }
    }
}

/// A list of blocks, of which the last are in memory.
#[derive(Default)]
pub(crate) struct Buffer {
    extents: Vec<Extent>,
    resident: Vec<Vec<u8>>,
}

impl Buffer {
    pub fn of(blocks: Vec<Vec<u8>>) -> Self {
        Self { extents: Vec::new(), resident: blocks }
    }

    pub fn push(&mut self, block: Vec<u8>) {
        self.resident.push(block);
    }

    /// The last block, unless it is spilled.
    pub fn last_mut(&mut self) -> Option<&mut Vec<u8>> {
        self.resident.last_mut()
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident.iter().map(Vec::capacity).sum()
    }

    /// Hands over what is in memory, for a job to write.
    pub fn begin_spill(&mut self) -> Option<Extent> {
        let blocks = Some(std::mem::take(&mut self.resident)).filter(|blocks| !blocks.is_empty())?;
        let extent = Extent(Arc::new(Mutex::new(Blocks::Resident(blocks))));
        self.extents.push(extent.clone());
        Some(extent)
    }

    /// All its blocks, in order. It may read the disk.
    pub(super) fn load(self) -> io::Result<Vec<Vec<u8>>> {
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
