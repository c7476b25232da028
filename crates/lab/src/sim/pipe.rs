//! What crosses a connection, and the access link that it must get through at each end.

use super::events::Nanos;
use crate::shaper::wire_bytes;
use std::time::Duration;

pub const TLS_RECORD_PAYLOAD: usize = 16_384;
const TLS_RECORD_OVERHEAD: usize = 22;
/// A handshake takes each end about as long as so many frames.
const HANDSHAKE_FRAMES: usize = 10;

pub enum Packet {
    Syn,
    SynAck,
    ClientHello,
    ServerHello,
    Finished,
    /// Whole frames, each behind its two-byte length.
    Data(Vec<u8>),
    /// The peer has read this many more bytes.
    Ack(u32),
    Close,
}

impl Packet {
    /// What it costs the processor that it reaches, in frames.
    pub fn work(&self) -> usize {
        match self {
            Self::Data(data) => frames(data).count(),
            Self::ClientHello | Self::ServerHello => HANDSHAKE_FRAMES,
            _ => 0,
        }
    }

    /// With TLS, TCP and IP. Like the real shaper, it charges nothing for a segment with no payload.
    pub fn wire_bytes(&self) -> u64 {
        wire_bytes(match self {
            Self::Syn | Self::SynAck | Self::Ack(_) | Self::Close => 0,
            // Mostly the hybrid key exchange: 1,216 bytes one way and 1,120 back.
            Self::ClientHello => 1_400,
            Self::ServerHello => 1_500,
            Self::Finished => 220,
            Self::Data(frames) => frames.len() + TLS_RECORD_OVERHEAD * frames.len().div_ceil(TLS_RECORD_PAYLOAD),
        })
    }
}

/// The frames in a [`Packet::Data`].
pub fn frames(mut data: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = data.split_first_chunk()?;
        let frame;
        (frame, data) = rest.split_at(usize::from(u16::from_be_bytes(*length)));
        Some(frame)
    })
}

/// One direction of an access link, shared by all of a node's connections.
#[derive(Clone, Copy, Debug)]
pub struct Pipe {
    pub mbit_s: f64,
    pub free_at: Nanos,
    pub bytes: u64,
    pub frames: u64,
}

impl Pipe {
    pub fn new(mbit_s: f64) -> Self {
        Self { mbit_s, free_at: 0, bytes: 0, frames: 0 }
    }

    pub fn backlog(&self, now: Nanos) -> Duration {
        Duration::from_nanos(self.free_at.saturating_sub(now))
    }

    /// When the last byte of a packet that is offered at `now` is through.
    pub fn carry(&mut self, now: Nanos, packet: &Packet) -> Nanos {
        let bytes = packet.wire_bytes();
        self.bytes += bytes;
        self.free_at = self.free_at.max(now) + (bytes as f64 * 8_000.0 / self.mbit_s).ceil() as Nanos;
        self.free_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_pays_for_each_record_and_each_segment() {
        let cost = |len| Packet::Data(vec![0; len]).wire_bytes();
        assert_eq!([1, 1_426, 1_427, 16_385].map(cost), [75, 1_500, 1_553, 16_385 + 2 * 22 + 12 * 52]);
    }

    #[test]
    fn packets_queue_and_idle_time_is_not_saved() {
        let (mut pipe, packet) = (Pipe::new(12.0), Packet::Data(vec![0; 1_426]));
        assert_eq!([0, 0, 10_000_000].map(|now| pipe.carry(now, &packet)), [1_000_000, 2_000_000, 11_000_000]);
    }
}
