//! The shares of one message, packed into a few blocks: an allocation for each share was a fifth of a hub's work.

use crate::wire::{Bits, PART_LEN, ShareHeader};
use splitmesh_sharing::Shape;

/// Shares that come whole are packed into blocks of up to this size. One that comes in parts has its own.
const BLOCK_LEN: usize = 2 * PART_LEN;

pub(in crate::office) struct Gathered {
    shape: Shape,
    /// For each index, how many shares were begun before it.
    turns: Vec<Option<u16>>,
    blocks: Vec<Vec<u8>>,
    begun: u16,
    complete: usize,
    /// What the blocks take once every share that is begun is whole.
    reserved: usize,
}

impl Gathered {
    pub fn new(shape: Shape) -> Self {
        Self { shape, turns: vec![None; usize::from(shape.n)], blocks: Vec::new(), begun: 0, complete: 0, reserved: 0 }
    }

    fn share_len(&self) -> usize {
        self.shape.share_len as usize
    }

    fn shares_per_block(&self) -> usize {
        (BLOCK_LEN / self.share_len()).max(1)
    }

    pub fn reserved(&self) -> usize {
        self.reserved
    }

    pub fn is_enough(&self) -> bool {
        self.complete == self.shape.needed()
    }

    /// As much of the share as has come.
    fn share(&self, index: u16) -> &[u8] {
        let Some(turn) = self.turns[usize::from(index)].map(usize::from) else { return &[] };
        let block = &self.blocks[turn / self.shares_per_block()];
        let start = turn % self.shares_per_block() * self.share_len();
        &block[start..block.len().min(start + self.share_len())]
    }

    /// The parts of a share are taken in order only. One that is out of order is sent again with its share.
    pub fn wants(&self, header: &ShareHeader) -> bool {
        header.shape == self.shape && self.share(header.index).len() == header.part_range().start
    }

    /// Takes a part that it wants.
    pub fn add(&mut self, header: &ShareHeader, data: &[u8]) {
        let turn = self.turns[usize::from(header.index)].unwrap_or_else(|| self.begin(header.index));
        let (share_len, at) = (self.share_len(), usize::from(turn) / self.shares_per_block());
        let block = &mut self.blocks[at];
        // A share in parts grows with the bytes that come, not with the length that is claimed.
        if block.len() == block.capacity() {
            block.reserve_exact(block.len().max(data.len()).min(share_len - block.len()));
        }
        block.extend_from_slice(data);
        self.complete += usize::from(header.part_range().end == share_len);
    }

    fn begin(&mut self, index: u16) -> u16 {
        let turn = self.begun;
        if usize::from(turn).is_multiple_of(self.shares_per_block()) {
            let lacking = self.shape.needed().saturating_sub(usize::from(turn)).max(1);
            let len = self.shares_per_block().min(lacking) * self.share_len();
            self.blocks.push(Vec::with_capacity(if self.share_len() > PART_LEN { 0 } else { len }));
            self.reserved += len;
        }
        (self.turns[usize::from(index)], self.begun) = (Some(turn), turn + 1);
        turn
    }

    /// Those that are whole, by index.
    pub fn shares(&self) -> impl Iterator<Item = (u16, &[u8])> {
        (0..self.shape.n).map(|index| (index, self.share(index))).filter(|(_, share)| share.len() == self.share_len())
    }

    pub fn have(&self) -> Bits {
        self.shares().map(|(index, _)| index).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RunId;

    /// Feeds each share's first part, then each one's second, and so on, last share first.
    fn gather(shape: Shape) -> Gathered {
        let mut gathered = Gathered::new(shape);
        for part in 0..shape.share_len.div_ceil(PART_LEN as u32) as u16 {
            for index in (0..shape.n).rev() {
                let header = ShareHeader { run: RunId(0), seq: 0, sharing: RunId(0), shape, index, part };
                if !gathered.is_enough() {
                    assert!(gathered.wants(&header));
                    gathered.add(&header, &vec![index as u8; header.part_range().len()]);
                    assert!(!gathered.wants(&header));
                }
            }
        }
        gathered
    }

    #[test]
    fn shares_of_any_length_come_back_under_their_indices_and_within_the_charge() {
        for share_len in [400, 10_000, PART_LEN, PART_LEN + 2, 5 * PART_LEN] {
            let shape = Shape::new(40, 10, 20, 20 * share_len).unwrap();
            let gathered = gather(shape);
            assert_eq!(gathered.have(), (10..40).collect());
            assert!(gathered.shares().all(|(index, share)| share == vec![index as u8; share_len]));
            assert!(gathered.blocks.iter().map(Vec::capacity).sum::<usize>() <= gathered.reserved());
            assert!(gathered.reserved() <= crate::office::shared::charge(&shape));
        }
    }
}
