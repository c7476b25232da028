//! A running office, as its API sees it.

mod contents;

use super::mailbox::Mailbox;
use super::peers::Peers;
use super::request::{Client, Failure, Operation, Precondition, Request};
use super::signals::{MessageWatch, Signals};
use crate::net::Notices;
use parking_lot::{Mutex, MutexGuard};
use splitmesh_group::Group;
use splitmesh_protocol::store::Admission;
use splitmesh_protocol::{Incarnation, MessageId, Office, Time};
use splitmesh_roster::{OfficeId, Roster};
use splitmesh_store::{Backups, Reader};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use tokio::sync::{oneshot, watch};

/// The office stopped before it answered.
pub struct Stopping;

type Answer<T> = Result<Result<T, Failure>, Stopping>;

pub struct Handle {
    pub id: OfficeId,
    pub incarnation: Incarnation,
    pub signals: Arc<Signals>,
    pub backups: Backups,
    /// `None` for an office that is one process.
    pub peers: Option<Peers>,
    reader: Arc<Mutex<Reader>>,
    committer: mpsc::Sender<Vec<Request>>,
    driver: Mailbox,
}

/// What the API reaches the store by, without a command.
pub struct StoreAccess {
    pub reader: Reader,
    pub backups: Backups,
    pub peers: Option<Peers>,
}

impl Handle {
    pub fn new(
        id: OfficeId,
        incarnation: Incarnation,
        StoreAccess { reader, backups, peers }: StoreAccess,
        signals: Arc<Signals>,
        committer: mpsc::Sender<Vec<Request>>,
        driver: Mailbox,
    ) -> Self {
        let to_committer = committer.clone();
        let reader = reader.reporting_to(move |id| drop(to_committer.send(vec![Request::Damaged(id)])));
        Self { id, incarnation, signals, backups, peers, reader: Arc::new(Mutex::new(reader)), committer, driver }
    }

    pub fn group(&self) -> Option<&Group> {
        self.peers.as_ref().map(|peers| &peers.group)
    }

    pub fn is_in_view(&self) -> bool {
        self.peers.as_ref().is_none_or(|peers| peers.view_state.borrow().is_in_view)
    }

    /// While this process does what only one member may: the term in which it began to.
    pub fn keeper_term(&self) -> Option<u32> {
        self.peers.as_ref().map_or(Some(0), |peers| peers.view_state.borrow().keeper_term)
    }

    /// For a member, whose store a snapshot can replace.
    pub fn shared_reader(&self) -> Arc<Mutex<Reader>> {
        self.reader.clone()
    }

    pub fn stop(&self) {
        self.driver.stop();
    }

    pub fn reader(&self) -> MutexGuard<'_, Reader> {
        self.reader.lock()
    }

    /// While it is held, the message's receipts are stored at once.
    pub fn watch(&self, id: MessageId) -> MessageWatch<'_> {
        let watch = self.signals.watch(id);
        if self.signals.may_hold_commands.load(Relaxed) {
            let _ = self.committer.send(Vec::new());
        }
        watch
    }

    pub fn roster(&self) -> watch::Ref<'_, Roster> {
        self.signals.roster.borrow()
    }

    /// A roster from before a restore may lack an office that the store knows, so that one goes by its number.
    pub fn office_name(&self, id: OfficeId) -> String {
        self.roster().office(id).map_or_else(|| format!("#{}", id.0), |office| office.name.clone())
    }

    /// Returns at once, except in the first moments of a start.
    pub async fn wait_for_relays(&self) {
        // The sender lives as long as `self` does.
        let _ = self.signals.awaits_epoch.subscribe().wait_for(|awaits| !awaits).await;
    }

    /// Runs `question` on the link thread, so it must be brief.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Office, &Notices, Time) -> T + Send + 'static,
    ) -> Result<T, Stopping> {
        self.driver.ask(question).await.ok_or(Stopping)
    }

    /// `memory` is held until the office has taken the content.
    pub async fn write(
        &self,
        operation: Operation,
        provided: Vec<Precondition>,
        memory: impl Send + 'static,
    ) -> Answer<Vec<Admission>> {
        let ((reply, answer), began) = (oneshot::channel(), Instant::now());
        let client = Client { operation, provided, memory: Box::new(memory), reply: Some(reply) };
        self.committer.send(vec![Request::Client(client)]).map_err(|_| Stopping)?;
        answer.await.inspect(|_| self.signals.outcomes.note_commit(began.elapsed())).map_err(|_| Stopping)
    }
}
