//! A message that has begun to arrive.

use crate::office::driver::Content;
use crate::office::shared::{ALLOWANCE, SHARE_OVERHEAD, charge, partial_overhead};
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
    Gathering { shares: Vec<Vec<u8>>, complete: usize },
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
        let stage = Stage::Gathering { shares: vec![Vec::new(); usize::from(shape.n)], complete: 0 };
        Self { shape, stage, held: partial_overhead(&shape), progress_at: now }
    }

    /// What it holds, or will once the sender's allowance has come. A message that is let in has room to finish.
    pub fn bytes(&self) -> usize {
        self.held.max(charge(&self.shape).min(ALLOWANCE))
    }

    /// The parts of a share are taken in order only. One that is out of order is sent again with its share.
    pub fn wants(&self, header: &ShareHeader) -> bool {
        let Stage::Gathering { shares, .. } = &self.stage else { return false };
        header.shape == self.shape && shares[usize::from(header.index)].len() == header.part_range().start
    }

    /// Takes a part that it wants. Returns the shares once there are enough.
    pub fn add(&mut self, now: Time, header: &ShareHeader, data: &[u8]) -> Option<Vec<(u16, Vec<u8>)>> {
        let Stage::Gathering { shares, complete } = &mut self.stage else { return None };
        let (share, share_len) = (&mut shares[usize::from(header.index)], self.shape.share_len as usize);
        if share.is_empty() {
            self.held += share_len + SHARE_OVERHEAD;
        }
        // It grows with the bytes that come, not with the length that is claimed.
        if share.len() == share.capacity() {
            share.reserve_exact(share.len().max(data.len()).min(share_len - share.len()));
        }
        share.extend_from_slice(data);
        self.progress_at = now;
        *complete += usize::from(share.len() == share_len);
        let whole = |(_, share): &(u16, Vec<u8>)| share.len() == share_len;
        (*complete == self.shape.needed()).then(|| (0..).zip(std::mem::take(shares)).filter(whole).collect())
    }

    /// `None` once it has enough.
    pub fn have(&self) -> Option<Bits> {
        let Stage::Gathering { shares, .. } = &self.stage else { return None };
        let whole = (0..).zip(shares).filter(|(_, share)| share.len() == self.shape.share_len as usize);
        Some(whole.map(|(index, _)| index).collect())
    }
}
