//! What an office asks of its driver.

use crate::Tuning;
use crate::job::Job;
use crate::store::{Command, Load, Reason};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct OfficeConfig {
    /// How many standing links to keep. `None` links to every slot.
    pub links: Option<u16>,
    /// Rates that are not given are measured.
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
    /// For messages in flight, both ways.
    pub memory_bytes: usize,
    /// The name of the office that holds mail for this one.
    pub mailbox: Option<String>,
    /// What this office holds for each one that it is the mailbox of.
    pub mailbox_quota_bytes: u64,
    /// Whether it sends stock, and has room for its peers'.
    pub key_ahead: bool,
    /// Only simulations change it, to shrink limits until they are reached.
    pub tuning: Arc<Tuning>,
}

impl Default for OfficeConfig {
    fn default() -> Self {
        Self {
            links: Some(240),
            uplink_kbit_s: None,
            downlink_kbit_s: None,
            memory_bytes: 40 << 20,
            mailbox: None,
            mailbox_quota_bytes: 1 << 30,
            key_ahead: true,
            tuning: Arc::default(),
        }
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most tasks are commands")]
pub enum Task {
    /// Commands are numbered from 1 as they are polled, and must become durable in that order.
    Apply(Command),
    /// It need not wait for any command.
    Load(Load),
    Work(Job),
}

/// The live view of a pending message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Activity {
    Sending,
    Waiting(Reason),
}
