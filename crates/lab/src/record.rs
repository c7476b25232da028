//! What a run leaves behind: what clients sent and read, what relays saw, and what nodes used.

mod files;
mod observed;
pub mod parts;
mod refs;
mod stock;

pub use observed::{Observed, ShareBytes, Sharing, Sighting};
pub use refs::{RelayRef, SharingRef};
pub use stock::Stock;

use serde::{Deserialize, Serialize};
use splitmesh_api as api;
use std::collections::BTreeMap;

pub type Sha256 = [u8; 32];

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// One for each traffic row.
    pub sent: Vec<Sent>,
    /// Each office's are in the order that it read them.
    pub received: Vec<Received>,
    pub observed: Observed,
    pub nodes: Vec<NodeUse>,
    pub run: RunFacts,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    pub row: usize,
    /// Empty unless the office accepted it.
    pub id: String,
    pub sha256: Sha256,
    pub accepted_ms: Option<f64>,
    pub state: State,
    /// It failed, and its office cannot rule out that it arrived.
    pub maybe_delivered: bool,
}

impl Sent {
    /// A row that its office has not accepted.
    pub fn unaccepted(row: usize, sha256: Sha256, state: State) -> Self {
        Self { row, id: String::new(), sha256, accepted_ms: None, state, maybe_delivered: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Waiting,
    Sending,
    Held,
    Overdue,
    Delivered,
    Collected,
    Failed,
    /// The office answered, and did not accept it.
    Refused,
    /// The office no longer knows the id, or never answered.
    Unknown,
}

impl From<api::State> for State {
    fn from(state: api::State) -> Self {
        match state {
            api::State::Waiting => Self::Waiting,
            api::State::Sending => Self::Sending,
            api::State::Held => Self::Held,
            api::State::Overdue => Self::Overdue,
            api::State::Delivered => Self::Delivered,
            api::State::Collected | api::State::Rejected => Self::Collected,
            api::State::Failed => Self::Failed,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Received {
    pub office: String,
    pub from: String,
    pub id: String,
    pub sha256: Sha256,
    pub at_ms: f64,
    /// The inbox marked it as one that may have been shown before.
    pub redelivered: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeUse {
    pub name: String,
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    pub up_bytes: u64,
    pub down_bytes: u64,
    pub jammed: u64,
    /// Calls of `fsync` and `fdatasync`.
    pub syncs: u64,
}

/// How the record was made. It is kept in `run.json`, and a record without one has the defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunFacts {
    /// The command and the machine, in words.
    pub description: String,
    /// The taps kept one message in this many; 0 if that is not known.
    pub observe: u32,
    /// A host was lost with its taps, so a share may have gone by unrecorded.
    pub taps_incomplete: bool,
    /// The root had chosen short shares, for some of the run at least.
    pub allows_short: bool,
    /// When the run ended.
    pub end_ms: f64,
    /// How long the network took to come up before time 0.
    pub setup_s: f64,
    /// The CPU time of the lab's own clients.
    pub lab_cpu_s: f64,
    /// The 99th percentile of how late the clients' timers fired. That much of a wait may be the lab's own.
    pub lab_lag_ms: f64,
    /// The most messages that a reader found waiting, up to its page of 1,000. Many means that it fell behind.
    pub longest_inbox: usize,
    /// What offices say that they sent from time 0, in their last run.
    pub bytes_by_purpose: BTreeMap<String, u64>,
    /// How many messages ended refused, failed or unsettled, by their office's reason.
    pub reasons: BTreeMap<String, usize>,
    /// Nodes that ended without being told to.
    pub crashes: Vec<String>,
    /// Offices that started again after a crash that the workload does not list, and when.
    pub unplanned_starts: Vec<(String, f64)>,
    /// The simulator can also lose frames and spoil disks. Its own checker judges whether a rescue was needed.
    pub has_unlisted_faults: bool,
}
