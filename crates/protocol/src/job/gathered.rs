//! The shares of one stripe, packed into a few blocks: an allocation for each share was a fifth of a hub's work.

use crate::wire::Bits;
use splitmesh_sharing::STRIPE_LEN;

const BLOCK_LEN: usize = 2 * STRIPE_LEN;

pub(crate) struct Gathered {
    share_len: usize,
    lacking: usize,
    have: Bits,
    /// The indices, in the order that the blocks hold their shares.
    indices: Vec<u16>,
    blocks: Vec<Vec<u8>>,
}

impl Gathered {
    pub fn new(needed: usize, share_len: usize) -> Self {
        Self {
            share_len,
            lacking: needed,
            have: Bits::default(),
            indices: Vec::with_capacity(needed),
            blocks: Vec::new(),
        }
    }

    pub fn have(&self) -> &Bits {
        &self.have
    }

    pub fn count(&self) -> usize {
        self.indices.len()
    }

    pub fn is_enough(&self) -> bool {
        self.lacking == 0
    }

    /// Takes a share that it lacks.
    pub fn add(&mut self, index: u16, share: &[u8]) {
        let shares_per_block = BLOCK_LEN / self.share_len;
        if self.indices.len().is_multiple_of(shares_per_block) {
            self.blocks.push(Vec::with_capacity(shares_per_block.min(self.lacking) * self.share_len));
        }
        self.blocks.last_mut().into_iter().for_each(|block| block.extend_from_slice(share));
        self.have.insert(index);
        self.indices.push(index);
        self.lacking -= 1;
    }

    pub(super) fn shares(&self) -> Vec<(u16, &[u8])> {
        self.indices.iter().copied().zip(self.blocks.iter().flat_map(|block| block.chunks(self.share_len))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_of_any_length_come_back_under_their_indices_and_take_no_more_than_their_bytes() {
        for len in [1, 400, 10_000, STRIPE_LEN] {
            let mut gathered = Gathered::new(30, len);
            (10..40).rev().for_each(|index| gathered.add(index, &vec![index as u8; len]));
            let allocated: usize = gathered.blocks.iter().map(Vec::capacity).sum();
            assert_eq!((gathered.is_enough(), gathered.have(), allocated), (true, &(10..40).collect(), 30 * len));
            assert!(gathered.shares().iter().all(|(index, share)| *share == vec![*index as u8; len]));
        }
    }
}
