//! What an office tells the fleet's observers of itself.

use super::RelayFinding;
use super::body::{HEALTH, Note};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeEntry;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Health {
    /// Unix seconds. An observer keeps each office's latest, so a replay changes nothing.
    #[n(0)]
    pub sent_at: u64,
    #[n(1)]
    pub version: String,
    #[n(2)]
    pub undelivered: u64,
    #[n(3)]
    pub oldest_waiting_s: u32,
    #[n(4)]
    pub uncollected: u64,
    #[n(5)]
    pub safe_plan: bool,
    #[n(6)]
    pub disk_free_bytes: u64,
    #[n(7)]
    pub disk_full: bool,
    /// Its writes are failing, for whatever cause.
    #[n(8)]
    pub disk_failing: bool,
    /// Only urgent mail moves. Version 0.3 does not say.
    #[n(9)]
    pub budget_spent: Option<bool>,
    /// [`crate::Margin::operators`].
    #[n(10)]
    pub operators_to_spare: Option<u16>,
    /// The start of the key that it came under, which the observer notes. One before 0.7 did not.
    #[cbor(skip)]
    pub reporter: Option<u32>,
}

impl Health {
    const LONGEST_VERSION: usize = 32;

    /// Whether it is the word of the office's present key, and not of one that was replaced.
    pub fn is_of(&self, office: &OfficeEntry) -> bool {
        self.reporter.map_or(office.former_keys.is_empty(), |it| it == RelayFinding::holder_with(office.key))
    }
}

impl Note for Health {
    const KIND: u8 = HEALTH;

    fn is_within_limits(&self) -> bool {
        self.version.len() <= Self::LONGEST_VERSION && self.version.bytes().all(|byte| byte.is_ascii_graphic())
    }
}
