//! What a member's threads share.

use super::gate::Gate;
use crate::runtime::{Answer, Question, Standing};
use crate::store::{Backups, Disk, Item, Reader, Result, Store};
use parking_lot::Mutex;
use splitmesh_group::MemberId;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::sync::{Notify, mpsc, oneshot, watch};

pub struct Shared {
    pub member: MemberId,
    /// As it is stored.
    pub checkpoint: Mutex<Option<Vec<u8>>>,
    pub disk: Mutex<Disk>,
    pub is_disk_failing: AtomicBool,
    /// For fetching and for answering, which must not hold up the API's.
    pub reader: Mutex<Reader>,
    pub backups: Mutex<Backups>,
    pub wants: Mutex<Wants>,
    pub has_new_wants: Notify,
    /// By ticket, until the applier or a failure takes it.
    pub proposed: Mutex<HashMap<u64, Proposed>>,
    tickets: AtomicU64,
    pub gate: Gate,
    /// As the office has heard it.
    pub durable_commands: AtomicU64,
    pub standing: watch::Sender<Standing>,
    pub questions: mpsc::UnboundedSender<Question>,
}

/// Who waits for an entry.
pub enum Proposed {
    /// With it, so many of the office's commands are durable.
    Office(u64),
    Client {
        reply: Option<oneshot::Sender<Answer>>,
        memory: Box<dyn Send>,
    },
}

/// The content that is to be fetched from the other members.
pub struct Wants {
    /// Rises whenever content may have been stored as absent. The second is as far as all of it has been fetched.
    pub hollowed: u64,
    pub filled: u64,
    pub damaged: BTreeSet<Item>,
    /// No member has a good copy.
    pub lost: BTreeSet<Item>,
}

impl Shared {
    pub fn new(member: MemberId, store: &Store, questions: mpsc::UnboundedSender<Question>) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            member,
            checkpoint: Mutex::new(store.replication()?.map(|replication| replication.checkpoint)),
            disk: Mutex::new(store.disk()?),
            is_disk_failing: AtomicBool::new(false),
            reader: Mutex::new(store.reader()?),
            backups: Mutex::new(store.backups()),
            // The last process may have stopped before it had fetched all.
            wants: Mutex::new(Wants { hollowed: 1, filled: 0, damaged: BTreeSet::new(), lost: BTreeSet::new() }),
            has_new_wants: Notify::new(),
            proposed: Mutex::default(),
            tickets: AtomicU64::new(0),
            gate: Gate::default(),
            durable_commands: AtomicU64::new(0),
            standing: watch::Sender::default(),
            questions,
        }))
    }

    pub fn ticket(&self, proposed: Option<Proposed>) -> u64 {
        let ticket = self.tickets.fetch_add(1, Relaxed);
        self.proposed.lock().extend(proposed.map(|proposed| (ticket, proposed)));
        ticket
    }

    pub fn note_hollow(&self) {
        self.wants.lock().hollowed += 1;
        self.has_new_wants.notify_one();
    }

    /// Returns whether another member may have a good copy of each.
    pub fn note_damage(&self, items: &[Item]) -> bool {
        let mut wants = self.wants.lock();
        let may_heal = !items.iter().any(|item| wants.lost.contains(item));
        if may_heal {
            wants.damaged.extend(items.iter().cloned());
            self.has_new_wants.notify_one();
        }
        may_heal
    }
}
