//! What an office tells the fleet's observers of itself.

use super::body::{HEALTH, Note};
use super::{Backlog, RelayFinding, Waits};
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
    /// Of the messages that it has had delivered in the last hour. `None` if there were none, and before version 0.8.
    #[n(11)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waits: Option<Waits>,
    /// A [`Backlog::summary`]. `None` if nothing is held up, and before version 0.8.
    #[n(12)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backlogs: Option<Vec<Backlog>>,
    /// `None` until headquarters has given it any, and before version 0.8.
    #[n(13)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settings: Option<SettingsReport>,
    /// The start of the key that it came under, which the observer notes. One before 0.7 did not.
    #[cbor(skip)]
    pub reporter: Option<u32>,
}

/// How far an office has got with its settings from headquarters. Only the drivers know what the numbers mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SettingsReport {
    /// These three are of the latest that it has been given.
    #[n(0)]
    pub fingerprint: u64,
    #[n(1)]
    pub stage: u8,
    #[n(2)]
    pub latest_at: u64,
    /// When the last of those that it runs was signed, in Unix seconds.
    #[n(3)]
    pub running_at: Option<u64>,
}

impl Health {
    const LONGEST_VERSION: usize = 32;

    /// Whether its office has shown that it knows dispatches. An earlier one would take them for a flood.
    pub fn takes_dispatches(&self) -> bool {
        let mut numbers = self.version.split('.').map(|number| number.parse::<u32>().ok());
        numbers.next().flatten().zip(numbers.next().flatten()) >= Some((0, 8))
    }

    /// Whether it is the word of the office's present key, and not of one that was replaced.
    pub fn is_of(&self, office: &OfficeEntry) -> bool {
        self.reporter.map_or(office.former_keys.is_empty(), |it| it == RelayFinding::holder_with(office.key))
    }
}

impl Note for Health {
    const KIND: u8 = HEALTH;

    fn is_within_limits(&self) -> bool {
        self.version.len() <= Self::LONGEST_VERSION
            && self.version.bytes().all(|byte| byte.is_ascii_graphic())
            && self.waits.as_ref().is_none_or(Waits::is_sound)
            && self.backlogs.as_ref().is_none_or(|backlogs| backlogs.len() <= Backlog::MOST_LISTED)
    }
}
