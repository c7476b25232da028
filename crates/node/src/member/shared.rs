//! What a member's threads share.

use super::backpressure::IncomingPuts;
use super::gate::Gate;
use super::holding::Holding;
use super::limits::OutboxSettings;
use super::mending::Nudge;
use super::proposal::{Action, Proposal};
use super::writing::Writing;
use crate::runtime::{Announcement, Answer, Failure, Question, ViewState};
use parking_lot::Mutex;
use splitmesh_group::MemberId;
use splitmesh_placement::{Census, Job, Kind, Members, Session};
use splitmesh_protocol::store::{Admission, Change, Content, Limits, with_secrets};
use splitmesh_roster::LoneSpell;
use splitmesh_store::{Backups, Reader, Result, Store, Survey};
use std::collections::HashMap;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Sender, SyncSender};
use tokio::sync::{mpsc, oneshot, watch};

type Reply = oneshot::Sender<Answer>;

pub struct Shared {
    pub member: MemberId,
    pub own_settings: OutboxSettings,
    /// Only once every member has said so.
    pub spares_give_way: Arc<AtomicBool>,
    /// The smallest of any member's.
    pub limits: Arc<Mutex<Limits>>,
    /// The relays have been seen to hold the word that it is over.
    pub known_outgrown: Mutex<Option<LoneSpell>>,
    pub checkpoints: Mutex<Checkpoints>,
    pub is_disk_failing: AtomicBool,
    /// It applies nothing until a snapshot has replaced its database.
    pub is_damaged: AtomicBool,
    /// The last batch in which it refused something, unless a majority has since matched that. Otherwise 0.
    pub unmatched_refusal_in: AtomicU64,
    pub has_long_queues: AtomicBool,
    pub is_stopping: AtomicBool,
    pub backups: Mutex<Backups>,
    /// All that are in use, since a snapshot replaces what they read. It is locked while that happens.
    pub readers: Mutex<Vec<Arc<Mutex<Reader>>>>,
    /// The file of bodies, for other members to read.
    pub bodies: Mutex<Arc<File>>,
    pub holding: Holding,
    pub incoming_puts: IncomingPuts,
    pub writing: Writing,
    pub placement: Mutex<Placement>,
    /// When a read from each other member last failed.
    pub failed_reads: Mutex<HashMap<MemberId, std::time::Instant>>,
    pub has_unadopted: AtomicBool,
    pub lacks_history: AtomicBool,
    /// Those that are known to have all of the old history, if there is any.
    pub history_holders: Mutex<Option<Vec<Session>>>,
    /// Counts the entries that have brought new content.
    pub mail_entries: AtomicU64,
    pub nudges: SyncSender<Nudge>,
    /// By ticket, until the applier or a failure takes it.
    pub proposed: Mutex<HashMap<u64, Proposed>>,
    tickets: AtomicU64,
    pub gate: Gate,
    /// The holder must hear of every batch, also of those that are matched while this process is outside the view.
    pub placement_gate: Gate,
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

/// Who waits for an entry. `contents` has the body in each of its slots.
pub enum Proposed {
    /// With it, so many of the office's commands are durable.
    Office {
        commands: u64,
        contents: Vec<Option<Content>>,
    },
    Client {
        reply: Option<Reply>,
        memory: Box<dyn Send>,
        contents: Vec<Option<Content>>,
        without_room: Option<Box<Proposal>>,
    },
    Mending(Sender<()>),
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
            own_settings,
            spares_give_way: Arc::default(),
            limits: Arc::new(own_settings.limits.into()),
            known_outgrown: Mutex::default(),
            checkpoints: Mutex::new(Checkpoints::of(store)?),
            is_disk_failing: AtomicBool::new(false),
            is_damaged: AtomicBool::new(false),
            unmatched_refusal_in: AtomicU64::new(0),
            has_long_queues: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            backups: Mutex::new(store.backups()),
            readers: Mutex::default(),
            bodies: Mutex::new(store.file_of_bodies()),
            holding: Holding::start(member, store.dir(), named, store.pins())?,
            incoming_puts: IncomingPuts::new(),
            writing: Writing::new(member),
            placement: Mutex::new(Placement { members: store.members().clone(), census, is_in_view: false }),
            failed_reads: Mutex::default(),
            history_holders: Mutex::default(),
            has_unadopted: AtomicBool::new(has_unadopted),
            lacks_history: AtomicBool::new(lacks_history),
            mail_entries: AtomicU64::new(0),
            nudges,
            proposed: Mutex::default(),
            tickets: AtomicU64::new(0),
            gate: Gate::default(),
            placement_gate: Gate::default(),
            view_state: watch::Sender::default(),
            questions,
        }))
    }

    /// `None` outside the view. Only there does a snapshot replace the files, which then read as damaged.
    pub fn own_session(&self) -> Option<Session> {
        let placement = self.placement.lock();
        placement.members.session_of(self.member).filter(|_| placement.is_in_view)
    }

    pub fn ticket(&self, proposed: Option<Proposed>) -> u64 {
        let ticket = self.tickets.fetch_add(1, Relaxed);
        self.proposed.lock().extend(proposed.map(|proposed| (ticket, proposed)));
        ticket
    }

    /// For what has no content, nobody waits on, and is proposed again if it is lost.
    pub fn propose_aside(&self, action: Action) {
        let (ticket, entry) = (self.ticket(None), Proposal::new(*self.limits.lock(), action, Vec::new()).encode());
        self.writing.submit(Job::new(ticket, Kind::Request, entry, Vec::new()));
    }

    /// A new message has only its outline so far. The process that proposed it has the content at hand, and gives it to its
    /// office. Any other loads it when it needs it.
    pub fn fill_in_content(&self, ticket: Option<u64>, changes: &mut [Change], slot_of: impl Fn(u64) -> Option<usize>) {
        let at_hand = |order, outline: Content| {
            let (ticket, proposed) = (ticket?, self.proposed.lock());
            let (Proposed::Office { contents, .. } | Proposed::Client { contents, .. }) = proposed.get(&ticket)? else {
                return None;
            };
            let Content { envelope, body } = contents.get(slot_of(order)?)?.as_ref()?;
            Some(Content { envelope: with_secrets(outline.envelope, envelope), body: body.clone() })
        };
        for change in changes {
            let Change::Accepted(admissions) = change else { continue };
            for admission in admissions {
                if let Admission::New(message, content) = admission {
                    *content = content.take().and_then(|outline| at_hand(message.order, outline));
                }
            }
        }
    }

    /// Takes those who wait for the entries that have these answers. The clients among them are to be answered last.
    pub fn end_waits(&self, answers: Vec<(u64, Answer)>, announcement: &mut Announcement) -> Vec<(Reply, Answer)> {
        let mut replies = Vec::new();
        for (ticket, answer) in answers {
            match self.proposed.lock().remove(&ticket) {
                Some(Proposed::Office { commands, .. }) => announcement.applied.note_durable(commands),
                Some(Proposed::Client { reply, memory, .. }) => {
                    replies.extend(reply.map(|reply| (reply, answer)));
                    announcement.memory.push(memory);
                }
                Some(Proposed::Mending(done)) => drop(done.send(())),
                None => {}
            }
        }
        replies
    }

    /// The office is not told: its commands fail only when this process leaves the view, and it then drops all that
    /// rests on them.
    pub fn fail(&self, ticket: u64, failure: Failure) {
        let proposed = self.proposed.lock().remove(&ticket);
        if let Some(Proposed::Client { reply: Some(reply), .. }) = proposed {
            let _ = reply.send(Err(failure));
        }
    }
}
