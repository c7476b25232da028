//! The codes beneath the sharing. A codec's share bytes are stored and sent, so they never change:
//! a better code gets a new id.

mod band;
mod fft;
mod gf256;
mod narrow;
mod strip;
mod wide;

use crate::{Error, MAX_SHARES, Shape, Threads};
use fearless_simd::Level;

/// A share's index, and its bytes.
pub(crate) type Share<'a> = (u16, &'a [u8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Codec {
    /// Over GF(2^16), for any number of shares. A process that uses it builds over 8 MiB of tables.
    Wide = 1,
    /// Over GF(2^8), so for at most 256 shares. It is faster, and needs no set-up.
    Narrow = 2,
}

impl Codec {
    pub fn best_for(n: u16) -> Codec {
        if n <= Codec::Narrow.max_shares() { Codec::Narrow } else { Codec::Wide }
    }

    pub fn from_id(id: u8) -> Result<Codec, Error> {
        [Codec::Wide, Codec::Narrow].into_iter().find(|&codec| codec as u8 == id).ok_or(Error::UnknownCodec(id))
    }

    pub fn max_shares(self) -> u16 {
        match self {
            Codec::Wide => MAX_SHARES,
            Codec::Narrow => gf256::ORDER as u16,
        }
    }

    /// Bytes in one field element.
    pub fn symbol_len(self) -> usize {
        match self {
            Codec::Wide => 2,
            Codec::Narrow => 1,
        }
    }

    /// Turns `z` pieces of key and then `k` of payload into `n` shares. A piece that is short ends in zeros.
    pub fn encode(self, threads: Threads, shape: &Shape, pieces: &[&[u8]]) -> Vec<u8> {
        band::fill(threads, shape, shape.n, |shares| match self {
            Codec::Wide => wide::encode(shape, pieces, shares),
            Codec::Narrow => narrow::encode(Level::new(), pieces, shares),
        })
    }

    /// Turns exactly `z + k` shares of the right length, with rising indices below `n`, into the payload.
    pub fn decode(self, threads: Threads, shape: &Shape, shares: &[Share]) -> Vec<u8> {
        band::fill(threads, shape, shape.k, |payload| match self {
            Codec::Wide => wide::decode(shape, shares, payload),
            Codec::Narrow => narrow::decode(Level::new(), shape, shares, payload),
        })
    }
}
