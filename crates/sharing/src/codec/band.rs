//! Both codes treat each column of bytes on its own, so each thread can take a band of columns.

use crate::{Shape, Threads};
use std::ops::Range;

/// Bands start at multiples of this, so that none cuts through a strip of the narrow code or a block of the wide one.
const ALIGNMENT: usize = 256;

/// The same columns of every fragment that is to be written.
pub struct Band<'a> {
    pub columns: Range<usize>,
    pub fragments: Vec<&'a mut [u8]>,
}

/// Makes `count` fragments, end to end, a band at a time.
pub fn fill(threads: Threads, shape: &Shape, count: u16, write: impl Fn(Band) + Send + Sync) -> Vec<u8> {
    let (len, count) = (shape.fragment_len(), usize::from(count));
    let width = len.div_ceil(threads.parts(shape.needed() * len)).next_multiple_of(ALIGNMENT);
    let mut bytes = vec![0; count * len];
    let band_at = |start| Band { columns: start..len.min(start + width), fragments: Vec::with_capacity(count) };
    let mut bands: Vec<_> = (0..len).step_by(width).map(band_at).collect();
    for fragment in bytes.chunks_mut(len) {
        fragment.chunks_mut(width).zip(&mut bands).for_each(|(part, band)| band.fragments.push(part));
    }
    threads.map(bands, write);
    bytes
}
