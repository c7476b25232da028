//! A file of bodies. No two blobs of a run have one length, so a block need only say whose it is and which.

use crate::BLOCK;
use std::ops::Range;

/// A blob's length and the block's number within it. All zeros for a block that is erased.
type Block = (u32, u32);

#[derive(Clone, Default)]
pub struct Disk {
    cached: Vec<Block>,
    durable: Vec<Block>,
    dirty: Vec<usize>,
}

fn blocks_of(offset: u64, len: u64) -> impl Iterator<Item = (usize, Block)> {
    (0..len.div_ceil(BLOCK)).map(move |number| ((offset / BLOCK + number) as usize, (len as u32, number as u32)))
}

impl Disk {
    pub fn len(&self) -> u64 {
        self.cached.len() as u64 * BLOCK
    }

    pub fn write(&mut self, offset: u64, len: u64) {
        blocks_of(offset, len).for_each(|(at, block)| self.set(at, block));
    }

    pub fn zero(&mut self, bytes: Range<u64>) {
        (bytes.start / BLOCK..bytes.end.min(self.len()) / BLOCK).for_each(|at| self.set(at as usize, (0, 0)));
    }

    fn set(&mut self, at: usize, block: Block) {
        for blocks in [&mut self.cached, &mut self.durable] {
            blocks.resize(blocks.len().max(at + 1), (0, 0));
        }
        self.cached[at] = block;
        self.dirty.push(at);
    }

    pub fn sync(&mut self) {
        self.dirty.drain(..).for_each(|at| self.durable[at] = self.cached[at]);
    }

    /// Any of the unsynced blocks may have reached the disk.
    pub fn lose_power(&mut self, rng: &mut fastrand::Rng) {
        self.dirty.retain(|_| rng.bool());
        self.sync();
        self.cached.clone_from(&self.durable);
    }

    pub fn reads(&self, offset: u64, len: u64) -> bool {
        blocks_of(offset, len).all(|(at, block)| self.cached.get(at) == Some(&block))
    }

    /// Whether the blob is there now, and would be after any power cut.
    pub fn keeps(&self, offset: u64, len: u64) -> bool {
        self.reads(offset, len) && blocks_of(offset, len).all(|(at, block)| self.durable[at] == block)
    }

    pub fn blocks_with_content(&self) -> u64 {
        self.cached.iter().filter(|block| **block != (0, 0)).count() as u64
    }
}
