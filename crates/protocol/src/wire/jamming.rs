//! What offices say in order to find out which relays jam.

use super::Bits;
use super::TransferId;
use super::body::{ECHO, FINDINGS, Note, WAYBILL};
use super::cbor::number;
use super::report::{LinkReport, decode_slots, encode_slots};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::PublicKey;

/// A sender's word, after the fact, on which relays it handed a transfer's first shares to, for lanes of one relay.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Waybill {
    #[n(0)]
    pub transfer: TransferId,
    #[cbor(n(1), encode_with = "encode_slots", decode_with = "decode_slots")]
    pub slots: Vec<(OperatorId, Bits)>,
    /// `None` for the first of a transfer.
    #[n(2)]
    pub sequel: Option<Sequel>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Sequel {
    /// From the recipient: these brought no share.
    #[n(0)]
    Query,
    /// From the sender: these of them still answer on the links that it used.
    #[n(1)]
    Answer,
}

impl Waybill {
    /// `slots` must be in order.
    pub fn new(transfer: TransferId, slots: &[Slot], sequel: Option<Sequel>) -> Self {
        Self { transfer, slots: LinkReport::listing(slots.iter().copied()), sequel }
    }

    pub fn listed(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().flat_map(|&(operator, ref bits)| bits.iter().map(move |index| Slot { operator, index }))
    }
}

impl Note for Waybill {
    const KIND: u8 = WAYBILL;

    fn is_within_limits(&self) -> bool {
        self.slots.is_sorted_by(|a, b| a.0 < b.0)
    }
}

/// A number that an office sends to itself through one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Echo(pub u64);

impl Note for Echo {
    const KIND: u8 = ECHO;
}

/// What an office, or one of its members, tells the observers of relays.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Findings {
    /// Unix seconds, by network time.
    #[n(0)]
    pub sent_at: u64,
    #[n(1)]
    pub relays: Vec<RelayFinding>,
    #[n(2)]
    pub member: Option<u16>,
}

impl Findings {
    pub const MAX_RELAYS: usize = 64;
}

impl Note for Findings {
    const KIND: u8 = FINDINGS;

    fn is_within_limits(&self) -> bool {
        self.relays.len() <= Self::MAX_RELAYS
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RelayFinding {
    #[cbor(n(0), with = "number")]
    pub slot: Slot,
    /// [`Self::holder_with`], so that the slot's next relay inherits nothing.
    #[n(1)]
    pub holder: u32,
    #[n(2)]
    pub faults: ShareFaults,
    /// By evidence that no one other office can have made.
    #[n(3)]
    pub jams: bool,
    /// A sender whose mail alone would convict it. Each member of an office hears other senders.
    #[n(4)]
    pub spoils_mail_of: Option<u32>,
}

impl RelayFinding {
    pub fn holder_with(key: PublicKey) -> u32 {
        let [a, b, c, d, ..] = key.0;
        u32::from_le_bytes([a, b, c, d])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ShareFaults {
    #[n(0)]
    pub missing: u32,
    #[n(1)]
    pub late: u32,
    #[n(2)]
    pub bad: u32,
}

impl ShareFaults {
    pub fn total(self) -> u64 {
        [self.missing, self.late, self.bad].into_iter().map(u64::from).sum()
    }
}

impl std::ops::AddAssign for ShareFaults {
    fn add_assign(&mut self, more: Self) {
        self.missing = self.missing.saturating_add(more.missing);
        self.late = self.late.saturating_add(more.late);
        self.bad = self.bad.saturating_add(more.bad);
    }
}
