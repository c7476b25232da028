//! What the simulated replica keeps on its disk.

use crate::config::MemberId;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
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
    /// Those whose parcels it lacks.
    #[n(5)]
    pub missing: BTreeSet<Tag>,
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
}

#[derive(Debug, Hash)]
pub enum Event {
    Entry(Tag),
    View(u32, u64, Vec<(MemberId, u32)>),
}
