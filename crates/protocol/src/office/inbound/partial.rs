//! A message that has begun to arrive.

use super::gathered::Gathered;
use crate::office::driver::Content;
use crate::office::shared::{ALLOWANCE, charge, partial_overhead};
use crate::wire::{Bits, ShareHeader};
use crate::{RunId, Time};
use splitmesh_sharing::Shape;

/// Two sharings of one message never mix, and neither displaces the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PartialKey {
    pub run: RunId,
    pub seq: u64,
    pub sharing: RunId,
}

impl PartialKey {
    pub fn of(header: &ShareHeader) -> Self {
        Self { run: header.run, seq: header.seq, sharing: header.sharing }
    }

    pub fn all_of(run: RunId, seq: u64) -> std::ops::RangeInclusive<Self> {
        Self { run, seq, sharing: RunId(0) }..=Self { run, seq, sharing: RunId(u64::MAX) }
    }
}

pub(super) enum Stage {
    Gathering(Gathered),
    Joining { ticket: u64 },
    Whole(Content),
}

pub(super) struct Partial {
    pub shape: Shape,
    pub stage: Stage,
    held: usize,
    pub progress_at: Time,
}

impl Partial {
    pub fn new(now: Time, shape: Shape) -> Self {
        Self { shape, stage: Stage::Gathering(Gathered::new(shape)), held: partial_overhead(&shape), progress_at: now }
    }

    /// What it holds, or will once the sender's allowance has come. A message that is let in has room to finish.
    pub fn bytes(&self) -> usize {
        match self.stage {
            // The body's buffer still holds its padding.
            Stage::Whole(_) => usize::from(self.shape.k) * self.shape.share_len as usize + 512,
            _ => self.held.max(charge(&self.shape).min(ALLOWANCE)),
        }
    }

    pub fn wants(&self, header: &ShareHeader) -> bool {
        matches!(&self.stage, Stage::Gathering(gathered) if gathered.wants(header))
    }

    /// Takes a part that it wants. Once there are enough shares it gives them to `join`, which returns its ticket.
    pub fn add(&mut self, now: Time, header: &ShareHeader, data: &[u8], join: impl FnOnce(Gathered) -> u64) {
        let Stage::Gathering(gathered) = &mut self.stage else { return };
        gathered.add(header, data);
        (self.held, self.progress_at) = (partial_overhead(&self.shape) + gathered.reserved(), now);
        if gathered.is_enough()
            && let Stage::Gathering(gathered) = std::mem::replace(&mut self.stage, Stage::Joining { ticket: 0 })
        {
            self.stage = Stage::Joining { ticket: join(gathered) };
        }
    }

    /// `None` once it has enough.
    pub fn have(&self) -> Option<Bits> {
        let Stage::Gathering(gathered) = &self.stage else { return None };
        Some(gathered.have())
    }
}
