//! What a member's threads share, grouped by who uses it.

use super::backpressure::IncomingPuts;
use super::collectors::Collectors;
use super::custodian::Nudge;
use super::gate::Gate;
use super::holding::Holding;
use super::limits::OutboxSettings;
use super::proposal::{Action, Proposal};
use super::waiters::Waiters;
use super::writing::Writing;
use crate::runtime::{Question, ViewState};
use parking_lot::Mutex;
use splitmesh_group::MemberId;
use splitmesh_placement::{Census, Job, Kind, Members, Session};
use splitmesh_protocol::store::Limits;
use splitmesh_roster::LoneSpell;
use splitmesh_store::{Backups, Reader, Result, Store, Survey};
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::SyncSender;
use tokio::sync::{mpsc, watch};

pub struct Shared {
    pub member: MemberId,
    pub is_stopping: AtomicBool,
    pub outbox: OutboxRules,
    pub waiters: Waiters,
    pub writing: Writing,
    pub store: StoreState,
    pub files: Files,
    pub copies: Copies,
    pub hearsay: Hearsay,
    pub to_office: ToOffice,
}

/// `limits` keeps these, for the proposer and the API.
pub struct OutboxRules {
    pub own_settings: OutboxSettings,
    /// Only once every member has said so.
    pub spares_give_way: Arc<AtomicBool>,
    /// The smallest of any member's.
    pub limits: Arc<Mutex<Limits>>,
    pub members_limits: Mutex<BTreeMap<MemberId, Limits>>,
}

/// What the store's thread tells the log and the custodian.
pub struct StoreState {
    pub checkpoints: Mutex<Checkpoints>,
    pub is_disk_failing: AtomicBool,
    /// It applies nothing until a snapshot has replaced its database.
    pub is_damaged: AtomicBool,
    /// A read or a check has found damage that no command has met yet.
    pub has_flaw: AtomicBool,
    /// Those that were leaving when its last whole check began.
    pub checked_for: Mutex<Vec<MemberId>>,
    /// The last batch in which it refused something, unless a majority has since matched that. Otherwise 0.
    pub unmatched_refusal_in: AtomicU64,
    pub has_unadopted: AtomicBool,
    pub lacks_history: AtomicBool,
    /// Counts the entries that have brought new content.
    pub mail_entries: AtomicU64,
}

/// How other threads read the store. Its own thread replaces them all after a snapshot.
pub struct Files {
    pub backups: Mutex<Backups>,
    /// All that are in use. It is locked while they are replaced.
    pub readers: Mutex<Vec<Arc<Mutex<Reader>>>>,
    /// For other members to read.
    pub bodies: Mutex<Arc<File>>,
}

/// What the store's thread, the custodian and `transfers` share.
pub struct Copies {
    pub placement: Mutex<Placement>,
    pub holding: Holding,
    /// The holder must hear of every batch, also of those that are matched while this process is outside the view.
    pub placement_gate: Gate,
    pub incoming_puts: IncomingPuts,
    pub collectors: Collectors,
    pub has_long_queues: AtomicBool,
    /// When a read from each other member last failed.
    pub failed_reads: Mutex<HashMap<MemberId, std::time::Instant>>,
    pub nudges: SyncSender<Nudge>,
}

/// What `readiness`, `old_history` and `parting` have learnt elsewhere, for the log.
#[derive(Default)]
pub struct Hearsay {
    /// The relays have been seen to hold the word that it is over.
    pub known_outgrown: Mutex<Option<LoneSpell>>,
    /// Those that are known to have all of the old history, if there is any.
    pub history_holders: Mutex<Option<Vec<Session>>>,
    /// Those that are leaving, and for which one that stays has found its database sound.
    pub may_go: Mutex<Vec<MemberId>>,
    pub lacks_relays: AtomicBool,
}

/// What goes to the office's driver and its API.
pub struct ToOffice {
    pub gate: Gate,
    pub view_state: watch::Sender<ViewState>,
    pub questions: mpsc::UnboundedSender<Question>,
}

/// The log's record of where the store stands.
pub struct Checkpoints {
    pub applied: Option<Vec<u8>>,
    pub durable: Option<Vec<u8>>,
}

/// As of the last batch that a majority has matched.
pub struct Placement {
    pub members: Members,
    pub census: Census,
    pub is_in_view: bool,
}

impl Placement {
    /// A member holds what it takes delivery of, so one that is full, slow or leaving gives its conversations up.
    pub fn can_own_conversations(&self, member: MemberId) -> bool {
        !self.members.is_full(member) && !self.members.is_slow(member) && !self.members.is_leaving(member)
    }
}

impl Checkpoints {
    pub fn of(store: &Store) -> Result<Self> {
        let stored = store.replication()?.map(|replication| replication.checkpoint);
        Ok(Self { applied: stored.clone(), durable: stored })
    }
}

impl Shared {
    pub fn new(
        member: MemberId,
        store: &Store,
        survey: Survey,
        own_settings: OutboxSettings,
        questions: mpsc::UnboundedSender<Question>,
        nudges: SyncSender<Nudge>,
    ) -> Result<Arc<Self>> {
        let Survey { named, census, has_unadopted, lacks_history } = survey;
        Ok(Arc::new(Self {
            member,
            is_stopping: AtomicBool::new(false),
            outbox: OutboxRules {
                own_settings,
                spares_give_way: Arc::default(),
                limits: Arc::new(own_settings.limits.into()),
                members_limits: Mutex::default(),
            },
            waiters: Waiters::default(),
            writing: Writing::new(member),
            store: StoreState {
                checkpoints: Mutex::new(Checkpoints::of(store)?),
                is_disk_failing: AtomicBool::new(false),
                is_damaged: AtomicBool::new(false),
                has_flaw: AtomicBool::new(false),
                checked_for: Mutex::default(),
                unmatched_refusal_in: AtomicU64::new(0),
                has_unadopted: AtomicBool::new(has_unadopted),
                lacks_history: AtomicBool::new(lacks_history),
                mail_entries: AtomicU64::new(0),
            },
            files: Files {
                backups: Mutex::new(store.backups()),
                readers: Mutex::default(),
                bodies: Mutex::new(store.file_of_bodies()),
            },
            copies: Copies {
                placement: Mutex::new(Placement { members: store.members().clone(), census, is_in_view: false }),
                holding: Holding::start(member, store.dir(), named, store.pins())?,
                placement_gate: Gate::default(),
                incoming_puts: IncomingPuts::new(),
                collectors: Collectors::default(),
                has_long_queues: AtomicBool::new(false),
                failed_reads: Mutex::default(),
                nudges,
            },
            hearsay: Hearsay::default(),
            to_office: ToOffice { gate: Gate::default(), view_state: watch::Sender::default(), questions },
        }))
    }

    /// `None` outside the view. Only there does a snapshot replace the files, which then read as damaged.
    pub fn own_session(&self) -> Option<Session> {
        let placement = self.copies.placement.lock();
        placement.members.session_of(self.member).filter(|_| placement.is_in_view)
    }

    /// For what has no content, nobody waits on, and is proposed again if it is lost.
    pub fn propose_aside(&self, action: Action) {
        let (ticket, entry) =
            (self.waiters.ticket(None), Proposal::new(*self.outbox.limits.lock(), action, Vec::new()).encode());
        self.writing.submit(Job::new(ticket, Kind::Request, entry, Vec::new()));
    }
}
