//! What an observer shows of other offices.

use super::{FleetSettings, Priority, State, Status};
use serde::{Deserialize, Serialize};

/// The answer to `GET /v1/fleet`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fleet {
    pub offices: Vec<FleetOffice>,
    #[serde(default)]
    pub relays: Vec<FleetRelay>,
    /// Over the mail of all offices that are not silent.
    pub wait_ms: Option<WaitMs>,
    /// Oldest first. The last is the present.
    #[serde(default)]
    pub day: Vec<FleetSample>,
}

/// What the offices have lately held against a relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetRelay {
    pub name: String,
    pub key: String,
    pub operator: String,
    pub version: Option<String>,
    pub missing: u32,
    pub late: u32,
    pub bad: u32,
    pub witnesses: usize,
    pub suspect: bool,
    pub banned: bool,
    /// By the observer's own link. `None` if it keeps none to this relay.
    pub is_down: Option<bool>,
}

/// An office as it last reported itself. All after `revoked` is null or empty if it never has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetOffice {
    pub name: String,
    pub site: String,
    pub revoked: bool,
    pub last_contact: Option<String>,
    pub version: Option<String>,
    pub undelivered: Option<u64>,
    pub oldest_waiting_s: Option<u32>,
    pub uncollected: Option<u64>,
    pub safe_plan: Option<bool>,
    pub disk_free_bytes: Option<u64>,
    pub disk_full: Option<bool>,
    pub disk_failing: Option<bool>,
    pub budget_spent: Option<bool>,
    pub operators_to_spare: Option<u16>,
    pub wait_ms: Option<WaitMs>,
    #[serde(default)]
    pub waiting: Vec<Waiting>,
    /// Since its last report, by the relays' clocks.
    pub silent_s: Option<u64>,
    pub trouble: Option<Trouble>,
    /// `None` if it has none from headquarters, and needs none.
    pub settings: Option<FleetSettings>,
}

/// The worst that is known of an office.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    NeverHeard,
    Silent,
    DiskFull,
    DiskFailing,
    NoSafePlan,
    BudgetSpent,
}

/// From acceptance to the receipt for delivery, for the messages that were delivered in the last hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitMs {
    pub p50: u64,
    pub p99: u64,
    pub messages: u64,
}

/// Mail of which its recipient has taken none for a while.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// `None` for the recipients that its office had no room to name.
    pub to: Option<String>,
    pub reason: String,
    pub messages: u64,
    pub waited_s: u32,
}

/// The fleet at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetSample {
    /// Unix seconds.
    pub at: u64,
    pub wait_ms: Option<WaitMs>,
    pub waiting_messages: u64,
    pub offices_in_trouble: u32,
    pub relays_down: u32,
}

/// The answer to `GET /v1/fleet/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoteStatus {
    #[serde(flatten)]
    pub status: Status,
    pub waiting: Vec<Waiting>,
}

/// The answer to `GET /v1/fleet/messages/{id}`. It has nothing that the message's writer chose, but for its priority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoteMessage {
    pub id: String,
    pub to: String,
    pub state: State,
    /// Never the text of a rejection.
    pub reason: Option<String>,
    pub maybe_delivered: bool,
    pub priority: Priority,
    pub bytes: u32,
    pub bytes_arrived: Option<u32>,
    /// Unix seconds.
    pub accepted_at: u64,
    pub after_ms: splitmesh_store::Times,
}

/// What `doctor` finds, and the answer to `GET /v1/fleet/doctor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Diagnosis {
    pub healthy: bool,
    pub findings: Vec<Finding>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub check: String,
    pub problem: Option<String>,
    pub warning: Option<String>,
    pub detail: String,
    pub advice: Option<String>,
}
