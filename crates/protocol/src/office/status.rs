//! What an office reports about itself.

use crate::wire::Refusal;
use crate::{Margin, OperatorStatus};
use serde::{Deserialize, Serialize};
use splitmesh_roster::TermTag;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfficeStatus {
    /// Whether there is a safe plan to an office with the same links.
    pub can_send: bool,
    pub why_not: Option<String>,
    /// The links that can be made have been made, and if they allow a plan, the relays have confirmed the rules.
    pub links_settled: bool,
    pub links_up: usize,
    /// Enough relays hold no newer charter or revocation. Until then mail is accepted, and waits.
    pub rules_confirmed: bool,
    /// Enough relays have shown every update that this office was handed or started with.
    pub roster_published: bool,
    pub why_unpublished: Option<String>,
    /// Anchors that may still act, though the roster no longer shows them. Nothing is published until they end.
    #[serde(default)]
    pub unlisted_anchors: Vec<TermTag>,
    #[serde(default)]
    pub margin: Margin,
    /// Why a relay last turned this office away, unless it has a live link.
    pub refused: Option<Refusal>,
    /// The office's own roster shows its key as revoked.
    pub revoked: bool,
    /// It yields to another running copy of itself.
    pub standing_down: bool,
    pub operators: Vec<OperatorStatus>,
    /// The relays that this office has found to jam, by name.
    #[serde(default)]
    pub jammers: Vec<String>,
    /// Messages not yet delivered or failed.
    pub undelivered: usize,
    /// How long a recipient has gone without taking any of the mail that waits for it, at most, since the start.
    pub oldest_waiting_s: f64,
    pub memory_bytes: usize,
    pub memory_budget_bytes: usize,
    pub counters: OfficeCounters,
    /// `None` unless its settings name one.
    pub mailbox: Option<MailboxStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MailboxStatus {
    pub name: String,
    /// Why senders do not use it, if they do not.
    pub problem: Option<String>,
}

/// What holds its mail to a pace just now. A rate is `None` until it is declared or measured.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
    /// The width of the window of work, and what it holds.
    pub work_window: usize,
    pub work: usize,
}

/// Since the start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OfficeCounters {
    /// Frames alone, without TLS and TCP/IP headers.
    pub sent_bytes: BytesByPurpose,
    pub sent_frames: u64,
    pub received_frames: u64,
    pub messages_keyed: u64,
    pub messages_received: u64,
    pub repairs: u64,
    pub rescues: u64,
    pub evictions: u64,
    pub dropped_frames: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BytesByPurpose {
    pub first_wave: u64,
    pub repair: u64,
    /// Key shares that were sent ahead of their messages.
    pub stock: u64,
    /// Greetings, offers, acks and link reports.
    pub control: u64,
    /// Pings and roster updates.
    pub upkeep: u64,
}
