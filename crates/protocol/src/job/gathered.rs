//! The shares of one stripe. Those that no other thread has copied are packed, since an allocation for each is dear.

use super::buffer::{BLOCK_LEN, Block, Buffer};
use crate::wire::Bits;

pub(crate) struct Gathered {
    share_len: usize,
    lacking: usize,
    have: Bits,
    /// The indices, in the order that the blocks hold their shares.
    indices: Vec<u16>,
    pub blocks: Buffer,
}

impl Gathered {
    pub fn new(needed: usize, share_len: usize) -> Self {
        Self {
            share_len,
            lacking: needed,
            have: Bits::default(),
            indices: Vec::with_capacity(needed),
            blocks: Buffer::default(),
        }
    }

    pub fn have(&self) -> &Bits {
        &self.have
    }

    /// The bytes of its shares, wherever they are.
    pub fn bytes(&self) -> usize {
        self.indices.len() * self.share_len
    }

    pub fn is_enough(&self) -> bool {
        self.lacking == 0
    }

    /// Takes a share that it lacks. Returns the memory that it allocated.
    pub fn add(&mut self, index: u16, share: &[u8]) -> usize {
        self.add_or_keep(index, share, || None)
    }

    /// The same, with no copy if `keep` gives those bytes in a block of their own.
    pub fn add_or_keep(&mut self, index: u16, share: &[u8], keep: impl FnOnce() -> Option<Block>) -> usize {
        let before = self.blocks.resident_bytes();
        if !self.blocks.append(share) {
            self.blocks.push(keep().unwrap_or_else(|| {
                // Blocks double, or the first shares of a crowd would each take a whole one, and be spilled one by one.
                let shares = (before.min(BLOCK_LEN) / self.share_len).clamp(1, self.lacking);
                let mut block = Vec::with_capacity(shares * self.share_len);
                block.extend_from_slice(share);
                Block::Own(block)
            }));
        }
        self.have.insert(index);
        self.indices.push(index);
        self.lacking -= 1;
        self.blocks.resident_bytes() - before
    }

    /// Calls `read` with its shares, which may come from the disk.
    pub(super) fn with_shares<T>(self, read: impl FnOnce(&[(u16, &[u8])]) -> T) -> std::io::Result<T> {
        let blocks = self.blocks.load_blocks()?;
        let shares = blocks.iter().flat_map(|block| block.chunks(self.share_len));
        Ok(read(&self.indices.into_iter().zip(shares).collect::<Vec<_>>()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HeapScratch;
    use splitmesh_sharing::STRIPE_LEN;

    fn assert_intact(gathered: Gathered, len: usize) {
        assert_eq!((gathered.is_enough(), gathered.have()), (true, &(10..40).collect()));
        let is_intact = |shares: &[(u16, &[u8])]| {
            shares.len() == 30 && shares.iter().all(|(index, share)| *share == vec![*index as u8; len])
        };
        assert!(gathered.with_shares(is_intact).unwrap());
    }

    #[test]
    fn shares_of_any_length_come_back_under_their_indices_and_take_no_more_than_their_bytes() {
        for len in [1, 400, 10_000, STRIPE_LEN] {
            let mut gathered = Gathered::new(30, len);
            let allocated: usize = (10..40).rev().map(|index| gathered.add(index, &vec![index as u8; len])).sum();
            assert_eq!((allocated, gathered.blocks.resident_bytes()), (30 * len, 30 * len));
            assert_intact(gathered, len);
        }
    }

    #[test]
    fn a_stripe_that_has_only_begun_takes_at_most_twice_its_bytes() {
        let mut gathered = Gathered::new(200, 1300);
        for index in 0..200 {
            gathered.add(index, &[0; 1300]);
            assert!(gathered.blocks.resident_bytes() <= 2 * gathered.bytes(), "after share {index}");
        }
    }

    #[test]
    fn copied_and_kept_shares_come_back_whether_or_not_their_spill_has_run() {
        let mut gathered = Gathered::new(30, 400);
        for index in 10..40 {
            let frame = [&b"head"[..], &[index as u8; 400], b"tag"].concat();
            let keep = || (index % 5 != 4).then(|| Block::Within(frame.as_slice().into(), 4..404));
            gathered.add_or_keep(index, &frame[4..404], keep);
            let extent = (index % 7 == 0).then(|| gathered.blocks.begin_spill().unwrap());
            extent.filter(|_| index % 2 == 0).into_iter().for_each(|extent| extent.spill(&HeapScratch).unwrap());
        }
        assert_intact(gathered, 400);
    }
}
