//! An office: routes each input to its conversation, and shares time, memory and the uplink between them.

mod agenda;
mod arrivals;
mod card;
mod conversations;
mod deadlines;
mod epoch;
mod fleet;
mod grant_queue;
mod inbox_room;
mod input;
mod key_size;
mod line;
mod lost_receipts;
mod mailbox;
mod member;
mod outbound;
mod pool;
mod probes;
mod receive_memory;
mod refusals;
mod reports;
mod resuming;
mod schedule;
mod sealing_keys;
mod send_memory;
mod stamps;
mod state;
mod status;
mod stock_memory;
mod tasks;
mod uplink;
mod witnesses;
mod work_window;

pub use inbox_room::RoomReporter;
pub use status::{BytesByPurpose, MailboxStatus, OfficeCounters, OfficeStatus, Pace};

use crate::conversation::Events;
use crate::dispatches::Dispatches;
use crate::health::HealthReports;
use crate::jamming::{FindingsDesk, JammerWatch};
use crate::link_manager::LinkManager;
use crate::mailbox::Mailroom;
use crate::order::Lineage;
use crate::{OwnedShards, Time, Tuning};
use splitmesh_flow::{Planner, Rules};
use splitmesh_roster::Identity;
use std::cell::OnceCell;
use std::sync::Arc;

pub struct Office {
    /// `None` for an office that is one process.
    member: Option<u16>,
    owned: OwnedShards,
    identity: Identity,
    tuning: Arc<Tuning>,
    memory_bytes: usize,
    now: Time,
    /// The last frame was a share that brought no news, so the next is likely to bring none either.
    is_in_burst: bool,
    links: LinkManager,
    card: card::CardKeeper,
    lineage: Lineage,
    claims: epoch::Claims,
    health: HealthReports,
    dispatches: Dispatches,
    watch: JammerWatch,
    findings: FindingsDesk,
    mailroom: Mailroom,
    key_upkeep: sealing_keys::KeyUpkeep,
    untold_peers: reports::UntoldPeers,
    lost_receipts: lost_receipts::LostReceipts,
    deadlines: deadlines::Deadlines,
    conversations: conversations::Conversations,
    agenda: agenda::Agenda,
    inbound: arrivals::Inbound,
    resuming: resuming::Resuming,
    outbound: outbound::Outbound,
    stock_memory: stock_memory::StockMemory,
    is_budget_spent: bool,
    excess: crate::store::Excess,
    witnesses: witnesses::Witnesses,
    is_stopping: bool,
    planner: Planner,
    events: Events,
    tasks: tasks::Tasks,
    /// What the ledgers under way were checked against.
    rules: Rules,
    /// Worked out when a client asks, and forgotten when the links change.
    can_plan: OnceCell<bool>,
    counters: OfficeCounters,
}
