//! The codes beneath the sharing. A codec's share bytes are stored and sent, so they never change:
//! a better code gets a new id.

mod band;
mod fft;
mod gf256;
mod id;
mod narrow;
mod strip;
mod wide;

pub(crate) use id::Codec;

use crate::{Shape, Threads};
use fearless_simd::Level;

/// A share's index, and its bytes.
pub(crate) type Share<'a> = (u16, &'a [u8]);

impl Codec {
    /// Turns `z + k` fragments into `n` shares. A fragment that is short ends in zeros.
    pub fn encode(self, threads: Threads, shape: &Shape, fragments: &[&[u8]]) -> Vec<u8> {
        band::fill(threads, shape, shape.n, |shares| match self {
            Codec::Wide => wide::encode(shape, fragments, shares),
            Codec::Narrow | Codec::Short => narrow::encode(Level::new(), fragments, shares),
        })
    }

    /// Turns exactly `z + k` shares of the right length, with rising indices below `n`, into the fragments
    /// that hold payload.
    pub fn decode(self, threads: Threads, shape: &Shape, shares: &[Share]) -> Vec<u8> {
        band::fill(threads, shape, shape.payload_fragments() as u16, |payload| match self {
            Codec::Wide => wide::decode(shape, shares, payload),
            Codec::Narrow | Codec::Short => narrow::decode(Level::new(), shape, shares, payload),
        })
    }
}
