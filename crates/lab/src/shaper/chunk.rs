//! What two shapers really send each other: the node's bytes in chunks, each stamped with when it leaves.
//! A connection's first chunk holds its sender's [`Place`](crate::place::Place). Neither that nor the stamps are charged.

use std::time::Duration;

/// One full TLS record, which is of no use to the reader until it is whole.
pub const MAX_LEN: usize = 16_406;
pub const HEADER_LEN: usize = 14;

pub struct Chunk<'a> {
    /// By the clock of the sender's machine.
    pub written_at: Duration,
    /// From then until its last byte is through the sender's uplink.
    pub leaves_after: Duration,
    pub bytes: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub fn append_to(&self, stream: &mut Vec<u8>) {
        stream.extend_from_slice(&(self.bytes.len() as u16).to_le_bytes());
        stream.extend_from_slice(&(self.written_at.as_nanos() as u64).to_le_bytes());
        stream.extend_from_slice(&(self.leaves_after.as_nanos().div_ceil(1000) as u32).to_le_bytes());
        stream.extend_from_slice(self.bytes);
    }

    /// The first chunk of `stream`, if it is whole, and the rest.
    pub fn split_off(stream: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (len, stream) = stream.split_first_chunk()?;
        let (written_at, stream) = stream.split_first_chunk()?;
        let (leaves_after, stream) = stream.split_first_chunk()?;
        let (bytes, rest) = stream.split_at_checked(u16::from_le_bytes(*len).into())?;
        let written_at = Duration::from_nanos(u64::from_le_bytes(*written_at));
        let leaves_after = Duration::from_micros(u32::from_le_bytes(*leaves_after).into());
        Some((Self { written_at, leaves_after, bytes }, rest))
    }
}
