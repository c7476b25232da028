//! How much a path has lately delivered.

use crate::Time;

/// A sum that fades, so that on a steady path it is what was delivered in the last `span`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Throughput {
    bytes: usize,
    at: Time,
}

impl Throughput {
    pub fn bytes(&self, now: Time, span: Time) -> usize {
        (self.bytes as u128 * span.as_nanos() / (span + now.saturating_sub(self.at)).as_nanos()) as usize
    }

    /// As of the last addition.
    pub fn latest(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, now: Time, span: Time, bytes: usize) {
        *self = Self { bytes: self.bytes(now, span) + bytes, at: now };
    }
}
