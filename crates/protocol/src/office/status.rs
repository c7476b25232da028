//! What an office reports about itself.

use super::Office;
use crate::wire::Refusal;
use crate::{OperatorStatus, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfficeStatus {
    /// Whether there is a safe plan to an office with the same links.
    pub can_send: bool,
    pub why_not: Option<String>,
    /// The links that can be made have been made.
    pub links_settled: bool,
    pub links_up: usize,
    /// Why a relay last turned this office away, unless it has a live link.
    pub refused: Option<Refusal>,
    /// The office's own roster shows its key as revoked.
    pub revoked: bool,
    pub operators: Vec<OperatorStatus>,
    /// Messages not yet delivered or failed.
    pub undelivered: usize,
    /// How long the oldest of them has waited in this run.
    pub oldest_waiting_s: f64,
    pub memory_bytes: usize,
    pub memory_budget_bytes: usize,
    pub counters: OfficeCounters,
}

/// Since the start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OfficeCounters {
    /// With TLS and TCP/IP headers, but without handshakes.
    pub sent_bytes: BytesByPurpose,
    pub sent_frames: u64,
    pub received_frames: u64,
    pub messages_keyed: u64,
    pub messages_received: u64,
    pub repairs: u64,
    pub evictions: u64,
    pub dropped_frames: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BytesByPurpose {
    pub first_wave: u64,
    pub repair: u64,
    /// Openings, offers, receipts and link reports.
    pub control: u64,
    /// Pings and roster updates.
    pub upkeep: u64,
}

impl Office {
    pub fn status(&self, now: Time) -> OfficeStatus {
        let links = &self.shared.links;
        let ends = links.ends();
        let why_not = if !links.is_member() {
            Some("this office's key has been revoked".to_owned())
        } else if links.is_standing_down() {
            Some(crate::Warning::StandingDown.to_string())
        } else if !links.is_settled() && !ends.is_empty() {
            Some("still linking to relays".to_owned())
        } else {
            self.why_no_plan()
        };
        let mut counters = self.shared.counters.clone();
        counters.sent_bytes.upkeep = links.counters().upkeep_bytes;
        counters.sent_frames = links.counters().sent_frames;
        counters.dropped_frames += links.counters().malformed + links.counters().overflowed;
        let oldest = self.peers.values().filter_map(|peer| peer.outbound.waiting_since()).min();
        OfficeStatus {
            can_send: why_not.is_none(),
            why_not,
            links_settled: links.is_settled(),
            links_up: ends.len(),
            refused: links.refused(),
            revoked: !links.is_member(),
            operators: links.operator_status(),
            undelivered: self.peers.values().map(|peer| peer.outbound.undelivered()).sum(),
            oldest_waiting_s: oldest.map_or(0.0, |since| now.saturating_sub(since).as_secs_f64()),
            memory_bytes: self.shared.memory_used(),
            memory_budget_bytes: self.shared.config.memory_bytes,
            counters,
        }
    }
}
