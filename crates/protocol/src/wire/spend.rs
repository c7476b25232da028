//! Says which stock a transfer's first shares begin with.

use minicbor::{Decode, Encode};
use splitmesh_sharing::{Nonce, Train};
use std::ops::Range;

/// The stock is from the incarnation that keyed the transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Spend {
    #[n(0)]
    pub start: u64,
    #[n(1)]
    pub columns: u16,
    /// A bit for each row that is spent. Share `i` begins with the `i`th of them.
    #[n(2)]
    pub row_bits: u64,
    #[cbor(n(3), with = "minicbor::bytes")]
    pub nonce: Nonce,
}

impl Spend {
    pub const MAX_ROWS: u16 = u64::BITS as u16;

    pub fn rows(&self) -> Vec<u16> {
        (0..Self::MAX_ROWS).filter(|row| self.row_bits >> row & 1 == 1).collect()
    }

    /// How many shares begin with stock.
    pub fn shares(&self) -> u16 {
        self.row_bits.count_ones() as u16
    }

    pub fn range(&self) -> Range<u64> {
        self.start..self.start.saturating_add(self.columns.into())
    }

    /// The columns at the start of a frame's share that the recipient has in stock. A first wave leaves them out.
    pub fn stocked(&self, index: u16, stripe: u16) -> usize {
        if stripe == 0 && index < self.shares() { self.columns.into() } else { 0 }
    }

    pub(crate) fn fits(&self, train: &Train) -> bool {
        (1..=train.stock_columns()).contains(&self.columns.into()) && self.shares() <= train.shape().z
    }
}
