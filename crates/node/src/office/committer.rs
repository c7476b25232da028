//! The store's thread. Whatever arrives while one commit syncs goes into the next.

use super::driver::{Event, Mailbox};
use super::news::News;
use crate::store::{Admission, Draft, Error, Refusal, Result, Store};
use splitmesh_protocol::{Corrupt, MessageId, Progress, Write};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// How long a write that nobody waits on may wait for company.
const LINGER: Duration = Duration::from_millis(30);
/// A commit takes no more of the protocol's writes once it has this much, so that clients never wait behind a flood.
const COMMIT_BYTES: usize = 4 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// Freed space is zeroed within two of these.
const ERASE_ROUND: Duration = Duration::from_millis(250);
/// The most running time that a crash can add to a deadline.
const UPKEEP_WITH_OUTBOX: Duration = Duration::from_secs(60);
/// Between steps of packing and forgetting, so that they leave most of the thread to messages.
const UPKEEP_PAUSE: Duration = Duration::from_millis(8);
const UPKEEP_IDLE: Duration = Duration::from_secs(3600);

type Reply<T> = oneshot::Sender<std::result::Result<T, Refusal>>;
pub type FlushReply = Reply<()>;

pub enum Request {
    Write(Write),
    Load(MessageId),
    /// Answered once all earlier writes are durable.
    Flush(FlushReply),
    Client(ClientRequest),
    Stop,
}

pub enum ClientRequest {
    Accept { drafts: Vec<Draft>, memory: OwnedSemaphorePermit, reply: Reply<Vec<Admission>> },
    Collect { ids: Vec<MessageId>, reply: Reply<()> },
}

enum Outcome {
    Admitted(Vec<Admission>),
    Collected(Vec<(MessageId, u32)>),
    Refused(Refusal),
}

pub struct Committer {
    store: Store,
    driver: Mailbox,
    news: Arc<News>,
    writes: VecDeque<Write>,
    durable_writes: u64,
    clients: Vec<ClientRequest>,
    loads: Vec<MessageId>,
    /// Each with the number of the write that it waits for.
    flushes: Vec<(u64, FlushReply)>,
    stall: Option<String>,
    /// Whether the commit that is in doubt holds a client's request.
    is_client_in_doubt: bool,
    /// When a load has met a disk error, loads wait until this.
    load_at: Option<Instant>,
    write_at: Option<Instant>,
    erase_at: Option<Instant>,
    last_upkeep: Instant,
    has_more_to_prune: bool,
}

impl Committer {
    pub fn start(
        store: Store,
        requests: Receiver<Vec<Request>>,
        driver: Mailbox,
        news: Arc<News>,
    ) -> io::Result<JoinHandle<Result<()>>> {
        let mut committer = Self {
            has_more_to_prune: store.totals().accepted > 0,
            store,
            driver,
            news,
            writes: VecDeque::new(),
            durable_writes: 0,
            clients: Vec::new(),
            loads: Vec::new(),
            flushes: Vec::new(),
            stall: None,
            is_client_in_doubt: false,
            load_at: None,
            write_at: None,
            erase_at: None,
            last_upkeep: Instant::now(),
        };
        thread::Builder::new().name("store".into()).spawn(move || {
            let outcome = committer.run(&requests);
            committer.driver.stop();
            outcome
        })
    }

    /// Fails only if the protocol's own write meets damage, since the office cannot go on without that write.
    fn run(&mut self, requests: &Receiver<Vec<Request>>) -> Result<()> {
        while self.receive(requests) {
            self.load();
            if !self.clients.is_empty() || self.write_at.is_some_and(|at| at <= Instant::now()) {
                self.commit_next()?;
                self.load();
            }
            if self.erase_at.is_some_and(|at| at <= Instant::now()) {
                self.erase();
            }
            if self.upkeep_at() <= Instant::now() {
                self.upkeep();
            }
            if self.store.is_checkpoint_due() {
                self.store.checkpoint();
            }
        }
        while !self.writes.is_empty() && self.stall.is_none() {
            self.commit_next()?;
        }
        self.upkeep();
        // Two rounds cover all that has been freed.
        for _ in 0..2 {
            while self.store.erase().unwrap_or(false) {}
        }
        Ok(())
    }

    /// Sleeps until there is work, and takes in all that has come. False once told to stop.
    fn receive(&mut self, requests: &Receiver<Vec<Request>>) -> bool {
        if self.erase_at.is_none() && self.store.has_bytes_to_erase() {
            self.erase_at = Some(Instant::now() + ERASE_ROUND);
        }
        let wake_at =
            [self.write_at, self.erase_at, self.load_at].into_iter().flatten().fold(self.upkeep_at(), Instant::min);
        let first = match requests.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
            Ok(first) => first,
            Err(error) => return error == RecvTimeoutError::Timeout,
        };
        for request in first.into_iter().chain(requests.try_iter().flatten()) {
            match request {
                Request::Write(write) => {
                    self.write_within(if self.can_linger(&write) { LINGER } else { Duration::ZERO });
                    self.writes.push_back(write);
                }
                Request::Flush(reply) => {
                    self.write_within(Duration::ZERO);
                    self.flushes.push((self.durable_writes + self.writes.len() as u64, reply));
                }
                Request::Load(id) => self.loads.push(id),
                Request::Client(request) => self.clients.push(request),
                Request::Stop => return false,
            }
        }
        true
    }

    fn can_linger(&self, write: &Write) -> bool {
        // The protocol withholds its talks until any other write is durable.
        match write {
            Write::Progress { id, progress: Progress::Delivered } => !self.news.is_watched(*id),
            Write::Record { key, .. } => key.run.is_none(),
            _ => false,
        }
    }

    fn write_within(&mut self, delay: Duration) {
        if self.stall.is_none() {
            let at = Instant::now() + delay;
            self.write_at = Some(self.write_at.map_or(at, |earlier| earlier.min(at)));
        }
    }

    /// A load waits only for the write that keys its own message.
    fn load(&mut self) {
        if self.load_at.is_some_and(|at| at > Instant::now()) {
            return;
        }
        let is_retry = self.load_at.take().is_some();
        for id in mem::take(&mut self.loads) {
            if self.writes.iter().any(|write| matches!(write, Write::Key { id: keyed, .. } if *keyed == id)) {
                self.loads.push(id);
                continue;
            }
            let loaded = match self.store.load(id) {
                Ok(loaded) => Ok(loaded),
                Err(error @ Error::Damaged(_)) => {
                    tracing::error!(%id, %error, "a message in the outbox is damaged");
                    Err(Corrupt)
                }
                Err(error) => {
                    if !is_retry {
                        tracing::warn!(%id, %error, "cannot read a message from the outbox yet");
                    }
                    self.load_at = Some(Instant::now() + RETRY_AFTER);
                    self.loads.push(id);
                    continue;
                }
            };
            self.driver.post([Event::Loaded(id, Box::new(loaded))]);
        }
    }

    fn commit_next(&mut self) -> Result<()> {
        let (clients, writes) = (mem::take(&mut self.clients), self.writes_that_fit());
        match self.commit(writes, &clients, None) {
            Ok(outcomes) => {
                let doubt = self.resolve_doubt();
                self.set_stall(doubt);
                self.announce(writes, clients.into_iter().zip(outcomes));
            }
            Err(_) => self.commit_one_by_one(clients)?,
        }
        let pause = if self.stall.is_some() { RETRY_AFTER } else { Duration::ZERO };
        self.write_at = (!self.writes.is_empty() || self.stall.is_some()).then(|| Instant::now() + pause);
        let is_answered = |(write, _): &mut (u64, FlushReply)| *write <= self.durable_writes || self.stall.is_some();
        for (_, reply) in self.flushes.extract_if(.., is_answered) {
            let _ = reply.send(self.stall.clone().map_or(Ok(()), |stall| Err(Refusal::Disk(stall))));
        }
        Ok(())
    }

    fn writes_that_fit(&self) -> usize {
        let mut bytes = 0;
        let fits = |write: &&Write| {
            let before = bytes;
            bytes += match write {
                Write::Key { keying, .. } => keying.key.as_bytes().len(),
                Write::Deliver { content, .. } => content.body.len(),
                Write::Progress { .. } | Write::Record { .. } => 0,
            };
            before < COMMIT_BYTES
        };
        self.writes.iter().take_while(fits).count()
    }

    /// Finds out what still fits. Collecting goes on during a stall, since it frees space.
    fn commit_one_by_one(&mut self, clients: Vec<ClientRequest>) -> Result<()> {
        // The log may be what has no room to grow.
        self.store.checkpoint();
        let mut stall = self.resolve_doubt();
        while stall.is_none() && !self.writes.is_empty() {
            match self.commit(1, &[], None) {
                Ok(_) => self.announce(1, []),
                Err(error @ Error::Damaged(_)) => return Err(error),
                Err(error) => stall = Some(error.to_string()),
            }
        }
        self.set_stall(stall.clone());
        // If even this does not fit, it is tried again with the rest.
        let _ = self.settle_early();
        for client in clients {
            let outcomes = self.commit(0, std::slice::from_ref(&client), stall.as_deref());
            let outcomes = outcomes.unwrap_or_else(|error| vec![Outcome::Refused(error.into())]);
            self.announce(0, [client].into_iter().zip(outcomes));
        }
        let doubt = self.resolve_doubt();
        self.set_stall(stall.or(doubt));
        Ok(())
    }

    fn resolve_doubt(&mut self) -> Option<String> {
        let doubt = self.store.resolve_doubt().map(str::to_owned);
        self.is_client_in_doubt &= doubt.is_some();
        doubt
    }

    /// A key that has no room would otherwise hold up for ever the very writes that make room. That a
    /// message was collected is true whatever came before, and writing it again in its turn changes nothing.
    fn settle_early(&mut self) -> Result<()> {
        let mut commit = self.store.begin()?;
        let is_collected = |write: &&Write| matches!(write, Write::Progress { progress: Progress::Collected, .. });
        self.writes.iter().filter(is_collected).try_for_each(|write| commit.apply(write))?;
        commit.finish()
    }

    fn commit(&mut self, writes: usize, clients: &[ClientRequest], stall: Option<&str>) -> Result<Vec<Outcome>> {
        let mut commit = self.store.begin()?;
        self.writes.range(..writes).try_for_each(|write| commit.apply(write))?;
        let mut outcomes = Vec::new();
        for client in clients {
            outcomes.push(match client {
                ClientRequest::Accept { drafts, .. } => {
                    commit.accept(drafts, stall)?.map_or_else(Outcome::Refused, Outcome::Admitted)
                }
                ClientRequest::Collect { ids, .. } => Outcome::Collected(commit.collect(ids)?),
            });
        }
        let finished = commit.finish();
        self.is_client_in_doubt |= matches!(finished, Err(Error::InDoubt(_))) && !clients.is_empty();
        finished.map(|()| outcomes)
    }

    /// Tells the driver before the clients, so that a client's next request finds the protocol up to date.
    fn announce(&mut self, writes: usize, answers: impl IntoIterator<Item = (ClientRequest, Outcome)>) {
        self.durable_writes += writes as u64;
        self.driver.post((writes > 0).then_some(Event::Durable(self.durable_writes)));
        for write in self.writes.drain(..writes) {
            match write {
                Write::Deliver { .. } => self.news.inbox.send_replace(()),
                Write::Progress { id, .. } => self.news.progressed(id),
                Write::Key { .. } | Write::Record { .. } => {}
            }
        }
        for (client, outcome) in answers {
            self.answer(client, outcome);
        }
    }

    /// A client that has hung up misses its answer, and what it asked for stands.
    fn answer(&mut self, client: ClientRequest, mut outcome: Outcome) {
        // A later request may be a repeat of the one in doubt, so none is told that it was refused.
        if let Outcome::Refused(refusal) = &mut outcome
            && let Some(cause) = self.resolve_doubt().filter(|_| self.is_client_in_doubt)
        {
            *refusal = Refusal::OutcomeUnknown(cause);
        }
        match (client, outcome) {
            (ClientRequest::Accept { drafts, memory, reply }, Outcome::Admitted(admissions)) => {
                let new = admissions.iter().zip(drafts).filter_map(|(admission, draft)| match admission {
                    Admission::New(outgoing) => Some((*outgoing, draft.content)),
                    Admission::Repeat(_) => None,
                });
                let new: Vec<_> = new.collect();
                if !new.is_empty() {
                    self.news.set_disk_refusal(None);
                    self.driver.post([Event::Accepted(new, memory)]);
                }
                let _ = reply.send(Ok(admissions));
            }
            (ClientRequest::Collect { reply, .. }, Outcome::Collected(collected)) => {
                self.driver.post(collected.into_iter().map(|(id, bytes)| Event::Collected(id, bytes)));
                let _ = reply.send(Ok(()));
            }
            (ClientRequest::Accept { reply, .. }, Outcome::Refused(refusal)) => {
                if let Refusal::Disk(cause) = &refusal {
                    self.news.set_disk_refusal(Some(cause));
                }
                let _ = reply.send(Err(refusal));
            }
            (ClientRequest::Collect { reply, .. }, Outcome::Refused(refusal)) => drop(reply.send(Err(refusal))),
            _ => unreachable!("each outcome comes from its own request"),
        }
    }

    fn set_stall(&mut self, stall: Option<String>) {
        if self.stall == stall {
            return;
        }
        match &stall {
            Some(error) => {
                tracing::error!(error, "cannot write to the disk; new messages are refused until it has room")
            }
            None => tracing::info!("the disk takes writes again"),
        }
        self.news.stall.send_replace(stall.clone());
        self.stall = stall;
    }

    fn erase(&mut self) {
        self.erase_at = match self.store.erase() {
            Ok(has_more) => has_more.then(Instant::now),
            Err(error) => {
                tracing::warn!(%error, "cannot erase settled messages yet");
                Some(Instant::now() + UPKEEP_WITH_OUTBOX)
            }
        };
    }

    fn upkeep_at(&self) -> Instant {
        self.last_upkeep
            + match self.store.totals().outbox_messages {
                _ if self.has_more_to_prune || self.store.has_spans_to_pack() => UPKEEP_PAUSE,
                0 => UPKEEP_IDLE,
                _ => UPKEEP_WITH_OUTBOX,
            }
    }

    /// Stores the running time, and prunes by it.
    fn upkeep(&mut self) {
        self.last_upkeep = Instant::now();
        let now = self.store.clock().now();
        self.has_more_to_prune = self.store.prune(now).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot prune old ledgers yet");
            false
        });
    }
}
