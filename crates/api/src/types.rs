//! The JSON that the API reads and writes. The node, the command and the lab all use these types.

mod fleet;
mod settings;

use crate::members::group::{GroupStatus, Phase, Role};
pub use fleet::*;
use serde::{Deserialize, Serialize};
pub use settings::*;
use splitmesh_flow::Ledger;
use splitmesh_protocol::OfficeStatus;
pub use splitmesh_sharing::{Meta, Priority};
use splitmesh_sharing::{Shape, SharingKind};
use std::collections::BTreeMap;

/// The channel of a message that names none.
pub const DEFAULT_CHANNEL: &str = "default";
const LONGEST_CHANNEL: usize = 64;
/// The reason of a rejection by `recv --discard` or the staff page.
pub const DISCARDED: &str = "discarded unread";
pub const LARGEST_MESSAGE: u64 = splitmesh_sharing::Piece::LARGEST_FILE as u64;

/// Whether this is the type under which versions 0.3 to 0.5 sent a part of a large file.
pub fn is_old_piece(content_type: &str) -> bool {
    content_type.split(';').next().is_some_and(|it| it.trim().eq_ignore_ascii_case(splitmesh_store::OLD_PIECE_TYPE))
}

pub fn check_channel(name: &str) -> Result<(), String> {
    let is_sound =
        (1..=LONGEST_CHANNEL).contains(&name.len()) && name.trim() == name && !name.contains(char::is_control);
    let rule =
        || format!("a channel's name has 1 to {LONGEST_CHANNEL} bytes, no control character, and no space at an end");
    is_sound.then_some(()).ok_or_else(rule)
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Messages<T> {
    pub messages: Vec<T>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Waiting,
    Sending,
    Held,
    Overdue,
    Delivered,
    Collected,
    Rejected,
    Failed,
}

impl State {
    pub fn has_arrived(self) -> bool {
        matches!(self, Self::Delivered | Self::Collected | Self::Rejected)
    }
}

/// The answer to a send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub id: String,
    pub state: State,
}

/// A message that this office has accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub id: String,
    pub to: String,
    pub state: State,
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub maybe_delivered: bool,
    /// Only in the answer for a key: this office no longer has its bytes. If it is overdue, it never left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub copy_erased: bool,
    pub exposure: Option<ExposureView>,
    pub bytes: u32,
    /// These five are erased with the body.
    pub filename: Option<String>,
    pub content_type: Option<String>,
    pub subject: Option<String>,
    /// The name of the scoped token that sent it.
    pub author: Option<String>,
    #[serde(default)]
    pub meta: Meta,
    pub channel: String,
    pub priority: Priority,
    /// Unix seconds.
    pub accepted_at: u64,
    #[serde(default)]
    pub after_ms: splitmesh_store::Times,
    pub cursor: String,
    /// How much of a large file its recipient has, while that is on its way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes_arrived: Option<u32>,
}

impl Message {
    pub fn has_arrived(&self) -> bool {
        self.state.has_arrived()
    }

    /// It was delivered, and is gone unread with no copy left.
    pub fn is_lost(&self) -> bool {
        is_lost(self.state, self.reason.as_deref())
    }

    pub fn has_failed(&self) -> bool {
        self.state == State::Failed
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExposureView {
    /// Short if any of its sharings is. `None` if their ledgers were not read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<SharingKind>,
    pub z: u16,
    pub k: u16,
    pub worst_coalition: u16,
    pub by_operator: Vec<OperatorShares>,
    /// The audit lists the ledgers themselves instead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sharings: Vec<SharingView>,
    /// How many of those took a sealed copy to a mailbox.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub sealed: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// So many of a message's sharings have these figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharingView {
    #[serde(default)]
    pub kind: SharingKind,
    pub z: u16,
    pub k: u16,
    pub worst_coalition: u16,
    pub count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorShares {
    pub operator: String,
    pub shares: u16,
}

/// The answer to `POST /v1/bulletins`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BulletinReceipt {
    pub id: String,
    pub recipients: usize,
    /// The offices that it is not sent to, because the outbox holds all that it may for them.
    pub left_out: Vec<String>,
}

/// Who has a bulletin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BulletinReport {
    pub id: String,
    pub bytes: u32,
    pub counts: BTreeMap<State, usize>,
    pub recipients: Vec<BulletinRecipient>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BulletinRecipient {
    pub to: String,
    pub id: String,
    pub state: State,
    pub reason: Option<String>,
    pub maybe_delivered: bool,
}

impl BulletinRecipient {
    pub fn is_lost(&self) -> bool {
        is_lost(self.state, self.reason.as_deref())
    }
}

fn is_lost(state: State, reason: Option<&str>) -> bool {
    state == State::Delivered && reason == Some("lost_by_recipient")
}

/// A message that has been delivered here, and not collected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InboxEntry {
    pub id: String,
    pub from: String,
    pub bytes: u32,
    pub filename: Option<String>,
    pub content_type: Option<String>,
    pub subject: Option<String>,
    /// The name of the scoped token that sent it.
    pub author: Option<String>,
    #[serde(default)]
    pub meta: Meta,
    pub channel: String,
    pub priority: Priority,
    /// RFC 3339. Both are `None` for mail that an earlier version stored.
    pub sent_at: Option<String>,
    pub received_at: Option<String>,
    /// Its sender had yet to hear the time from its relays, and its own clock has not been shown to be right.
    #[serde(default)]
    pub sent_at_is_estimate: bool,
    pub sender_revoked: bool,
    /// It comes again if its sender still has it, and until then may lack its file name, content type, subject, author and `meta`.
    pub damaged: bool,
    pub cursor: String,
    pub redelivered: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub letter: Option<PlaceInLetter>,
    /// Only in the answer to a claim: how often it has been claimed, this time included.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempts: Option<u32>,
    /// Only there too: the claim's id, for its release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<String>,
}

/// Marks a message as one of several that a person wrote as one letter, so that its reader can tell what is missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceInLetter {
    /// The sender's word, and the same for all of the letter's parts.
    pub id: String,
    /// From 0.
    pub part: u16,
    pub parts: u16,
}

/// The answer to `GET /v1/inbox/channels`.
#[derive(Debug, Serialize, Deserialize)]
pub struct InboxChannels {
    pub channels: Vec<InboxChannel>,
}

/// A channel that has uncollected mail, with the id and the sender of the oldest.
#[derive(Debug, Serialize, Deserialize)]
pub struct InboxChannel {
    pub channel: String,
    pub id: String,
    pub from: String,
}

/// The answer to `GET /v1/parts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parts {
    pub parts: Vec<PartHome>,
}

/// Where some parts of the inbox are read most cheaply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartHome {
    /// A value for the parameter `part`.
    pub part: String,
    /// `None` for a plain office.
    pub member: Option<u16>,
    /// A base URL. `None` means the caller's own connection, by `api.sock`.
    pub address: Option<String>,
}

/// The body of a request that names messages.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ids {
    pub ids: Vec<String>,
}

/// The body of `POST /v1/collect`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Collection {
    pub ids: Vec<String>,
    /// Why they are not taken, for their senders to read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejected: Option<String>,
    /// Leaves the messages that a later claim has had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<String>,
}

/// `sharing`, `kind`, `shape` and `ledger` are null if a stored ledger fails its checksum.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuditEntry {
    pub id: String,
    /// The id of the file that it is an earlier piece of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub piece_of: Option<String>,
    pub to: String,
    pub state: State,
    pub cursor: String,
    pub accepted_at: u64,
    /// The latest Unix time at which it can have been keyed, if the office knows the network's time.
    pub keyed_by: Option<u64>,
    /// It may have left on an earlier day than that of `accepted_at`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_dated_ahead: bool,
    pub exposure: ExposureView,
    pub sharing: Option<String>,
    #[serde(default)]
    pub kind: Option<SharingKind>,
    pub shape: Option<Shape>,
    pub ledger: Option<Ledger>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rescues: Vec<AuditRescue>,
}

/// It stands for sent messages that damage has taken.
#[derive(Serialize, Deserialize)]
pub struct AuditGap {
    pub cursor: String,
    /// The latest Unix time at which they can have been keyed, if the office knows the network's time.
    pub lost_until: Option<u64>,
}

/// A further sharing of a message, under a key of its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuditRescue {
    pub sharing: String,
    #[serde(default)]
    pub kind: SharingKind,
    pub shape: Shape,
    pub ledger: Ledger,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AuditCoverage {
    /// The office has the ledger of all that it keyed since this Unix time. `None` until it has reached its relays.
    pub whole_from: Option<u64>,
    /// It has let no ledger expire since this Unix time. `None` until it has reached its relays, and before version 0.8.
    pub kept_from: Option<u64>,
    /// It may lack ledgers that it would not yet have forgotten, as its store or key was replaced or restored.
    pub lost_ledgers: bool,
    /// The Unix time of its last start that its relays could not bear out. A rollback may have lost ledgers before it.
    pub unwitnessed_at: Option<u64>,
    /// The Unix time of the last rollback that its relays have shown. Version 0.7 does not say.
    pub rolled_back_at: Option<u64>,
}

/// The body of `GET /v1/audit/received`.
#[derive(Serialize, Deserialize)]
pub struct AuditReceived {
    pub as_of: AuditMoment,
    pub received: Vec<AuditArrival>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AuditMoment {
    /// The office's present incarnation, as in its messages' ids.
    pub start: String,
    pub at_ms: u64,
    /// By the relays' word alone. Version 0.6 does not say.
    pub not_before_ms: Option<u64>,
}

/// The last message that has come in shares from one start of a sender, which must have its ledger.
#[derive(Serialize, Deserialize)]
pub struct AuditArrival {
    pub id: String,
    pub at_ms: u64,
}

/// The body of `POST /v1/tokens`, and an item of `GET /v1/tokens`. A misspelt `channels` would open them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedToken {
    pub name: String,
    pub can: std::collections::BTreeSet<Right>,
    pub channels: Option<std::collections::BTreeSet<String>>,
    pub send_channels: Option<std::collections::BTreeSet<String>>,
    pub read_channels: Option<std::collections::BTreeSet<String>>,
    /// `None` for half of the outbox.
    pub outbox_mb: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub suspended: bool,
}

#[derive(Serialize, Deserialize)]
pub struct NewToken {
    pub token: String,
}

/// The answer to `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub version: String,
    /// Where its port listens, if it has one, which the settings may no longer say.
    pub api: Option<std::net::SocketAddr>,
    pub api_has_tls: bool,
    /// Why it serves an earlier certificate than that in its files.
    pub certificate_error: Option<String>,
    #[serde(flatten)]
    pub office: OfficeStatus,
    pub store: StoreStatus,
    /// `None` for a plain office.
    pub group: Option<GroupStatus>,
    pub traffic: splitmesh_node::traffic::TrafficStatus,
    #[serde(default)]
    pub gateways: Vec<splitmesh_node::net::GatewayStatus>,
    /// `None` until headquarters has given it any.
    pub settings: Option<SettingsStatus>,
    /// Why changes to the roster are in force but not on disk.
    pub roster_error: Option<String>,
    pub warnings: Vec<WarningCount>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    pub outbox_messages: u64,
    pub outbox_bytes: u64,
    pub inbox_messages: u64,
    pub inbox_bytes: u64,
    pub commits: u64,
    pub history_bytes: u64,
    pub history_limit_bytes: u64,
    pub history_forgotten_early: u64,
    pub disk_free_bytes: u64,
    pub disk_full: bool,
    /// Incoming mail may have to wait at its senders.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_room_for_inbox: bool,
    /// Why keys, receipts or deliveries are not being stored, or why a message's write has failed in the last minute.
    pub write_error: Option<String>,
    /// Why a message was refused in the last minute, unless one has been accepted since.
    pub disk_refusal: Option<String>,
    /// It is at a limit, and has no spares left to give way.
    pub outbox_full: bool,
    /// Why a send was refused for a limit of the outbox in the last minute, unless its token has had one accepted since.
    pub outbox_refusal: Option<String>,
}

/// One kind of warning since the start, such as a rollback, with the latest of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarningCount {
    pub kind: String,
    pub message: String,
    pub count: u64,
}

/// What a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    Send,
    Read,
    Metrics,
    Admin,
}

/// The answer to `GET /v1/token`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenInfo {
    /// `None` for the file `token`.
    pub name: Option<String>,
    pub can: Vec<Right>,
    /// Those that it opens both ways. In these three, `None` stands for all.
    pub channels: Option<Vec<String>>,
    pub send_channels: Option<Vec<String>>,
    pub read_channels: Option<Vec<String>>,
    pub office: String,
    pub can_send: bool,
    pub why_not: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ErrorBody {
    pub error: Code,
    pub message: String,
    /// Even an empty outbox would refuse it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_fits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    Unauthorized,
    Forbidden,
    Revoked,
    NotFound,
    UnknownRecipient,
    UnknownMessage,
    UnknownUpload,
    MethodNotAllowed,
    Timeout,
    AmbiguousRecipient,
    IdempotencyConflict,
    DraftConflict,
    TooLate,
    WrongOffset,
    UnsupportedVersion,
    BadRange,
    TooLarge,
    UnsupportedEncoding,
    RosterRefused,
    Corrupt,
    Internal,
    Busy,
    StandingDown,
    OutcomeUnknown,
    DiskError,
    OutboxFull,
    DiskFull,
    NoAnswer,
    OfficeTooOld,
}

/// Gives enums the spelling that they have in JSON.
macro_rules! display_as_in_json {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}
display_as_in_json!(State, Right, Phase, Role, Code, SettingsState);

/// Reads an enum by the spelling that it has in JSON.
pub fn parse_name<T: serde::de::DeserializeOwned>(name: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(serde::de::value::StrDeserializer::new(name))
}
