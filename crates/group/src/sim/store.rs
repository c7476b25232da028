//! What the simulated replica keeps on its disk.

use crate::agreed::edition::Edition;
use crate::agreed::entry::MemberId;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::time::Duration;

/// Numbers the proposals of a run.
pub type Tag = u64;

#[derive(Clone, Default, Encode, Decode)]
pub struct Store {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub checkpoint: Option<Vec<u8>>,
    /// Stands for what the founder held before there was a log.
    #[n(1)]
    pub is_founded: bool,
    /// The count of events.
    #[n(2)]
    pub len: usize,
    #[n(3)]
    pub digest: u64,
    #[n(4)]
    pub positions: BTreeMap<Tag, usize>,
    #[n(6)]
    pub latest: BTreeMap<MemberId, Tag>,
    #[n(7)]
    pub view: u32,
    #[n(8)]
    pub incarnation: u64,
    #[n(9)]
    pub serving: Vec<(MemberId, u32)>,
    #[n(10)]
    pub now: Duration,
    #[n(12)]
    pub edition: Edition,
    /// The position from which damage has made its outcomes wrong, and how. A snapshot carries it along.
    #[n(11)]
    pub wrong_since: Option<(usize, u64)>,
    /// Damage that no entry has met yet. It lies in an index, which a snapshot leaves out.
    #[cbor(skip)]
    pub has_flipped_bit: bool,
}

impl Store {
    pub fn is_corrupt(&self) -> bool {
        self.has_flipped_bit || self.wrong_since.is_some()
    }

    pub fn is_right_up_to(&self, position: usize) -> bool {
        self.wrong_since.is_none_or(|(since, _)| position < since)
    }
}

#[derive(Debug, Hash)]
pub enum Event {
    Entry(Tag),
    View(u32, u64, Vec<(MemberId, u32)>),
}
