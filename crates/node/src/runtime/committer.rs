//! The store's thread. Whatever arrives while one commit syncs goes into the next.
//!
//! The office's memory budget bounds that. A lower cap would hold an office whose syncs are slow to so much a sync.

use super::announcement::Announcement;
use super::mailbox::{Event, Mailbox};
use super::request::{Answer, Client, Failure, Request};
use super::signals::{Signals, Stall};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Applier, Change, Command, Issuer, Refusal, Verdict};
use splitmesh_store::{Commit, Error, Progressed, Result, Store, Upkeep};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

/// How long a command that nobody waits on may wait for company.
const LINGER: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_millis(500);

type Finish = fn(Commit) -> Result<Vec<Progressed>>;

impl From<&Stall> for Failure {
    fn from(Stall { cause, is_lack_of_room }: &Stall) -> Self {
        if *is_lack_of_room { Self::Refused(Refusal::NoRoom(cause.clone())) } else { Self::Disk(cause.clone()) }
    }
}

pub struct Committer {
    store: Store,
    driver: Mailbox,
    signals: Arc<Signals>,
    upkeep: Upkeep,
    /// The office's own, in order.
    commands: VecDeque<Command>,
    durable_commands: u64,
    clients: Vec<Client>,
    /// Each commit marks these first until one succeeds, so that none can be collected as if it were sound.
    damaged: BTreeSet<MessageId>,
    stall: Option<Stall>,
    /// Until then, queued mail counts as having no room.
    lacks_room_until: Option<Instant>,
    /// Whether the commit that is in doubt holds a client's request.
    is_client_in_doubt: bool,
    commit_at: Option<Instant>,
    accepts_before_sync: bool,
}

impl Committer {
    pub fn start(
        store: Store,
        requests: Receiver<Vec<Request>>,
        driver: Mailbox,
        signals: Arc<Signals>,
    ) -> io::Result<JoinHandle<Result<()>>> {
        let mut committer = Self {
            upkeep: Upkeep::new(&store),
            store,
            driver,
            signals,
            commands: VecDeque::new(),
            durable_commands: 0,
            clients: Vec::new(),
            damaged: BTreeSet::new(),
            stall: None,
            lacks_room_until: None,
            is_client_in_doubt: false,
            commit_at: None,
            accepts_before_sync: is_planted(Bug::AcceptBeforeSync),
        };
        thread::Builder::new().name("store".into()).spawn(move || {
            let outcome = committer.run(&requests);
            committer.driver.stop();
            outcome
        })
    }

    /// Fails only if the office's own command meets damage, since the office cannot go on without that command.
    fn run(&mut self, requests: &Receiver<Vec<Request>>) -> Result<()> {
        self.store.note_stored_leases();
        let is_clean = loop {
            self.signals.note_usage(&self.store);
            if self.signals.gauge.lock().replace(self.store.gauge()).is_none() {
                self.upkeep.forget_inbox_room();
            }
            let inbox_room = match self.stall {
                Some(Stall { is_lack_of_room: true, .. }) => self.upkeep.no_inbox_room(&self.store),
                _ => self.upkeep.new_inbox_room(&self.store),
            };
            if let Some((bytes, driver)) = inbox_room.map(|bytes| (bytes, self.driver.clone())) {
                self.store.once_counted(move || driver.post([Event::InboxRoom(bytes)]));
            }
            if let Some(is_clean) = self.receive(requests) {
                break is_clean;
            }
            // Here and below: the log keeps all that a failed checkpoint was to copy, and the next one copies it again.
            let _ = self.store.keep_room_for_database();
            if !self.clients.is_empty() || self.commit_at.is_some_and(|at| at <= Instant::now()) {
                self.commit_next()?;
            }
            let _ = self.upkeep.do_what_is_due(&mut self.store);
            if self.lacks_room_until.take_if(|until| *until <= Instant::now()).is_some() {
                self.publish_stall();
            }
        };
        self.commands.extend(is_clean.then_some(Command::Stop));
        self.commit_next()?;
        while !self.commands.is_empty() && self.stall.is_none() {
            self.commit_next()?;
        }
        self.upkeep.finish(&mut self.store);
        Ok(())
    }

    /// Sleeps until there is work, and takes in all that has come. Once told to stop, says whether cleanly.
    fn receive(&mut self, requests: &Receiver<Vec<Request>>) -> Option<bool> {
        let wake_at =
            self.commit_at.into_iter().chain(self.lacks_room_until).fold(self.upkeep.due_at(&self.store), Instant::min);
        let first = match requests.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
            Ok(first) => first,
            Err(error) => return (error == RecvTimeoutError::Disconnected).then_some(false),
        };
        for request in first.into_iter().chain(requests.try_iter().flatten()) {
            match request {
                Request::Apply(command) => {
                    self.commit_within(LINGER);
                    self.commands.push_back(command);
                }
                Request::MapVersion(_) | Request::Load(_) => unreachable!("only a member asks this of its store"),
                Request::Client(client) => self.clients.push(client),
                Request::Damaged(id) => {
                    self.commit_within(Duration::ZERO);
                    self.damaged.insert(id);
                }
                Request::Mend(worn) => self.store.mend(&worn),
                Request::Stop { is_clean } => return Some(is_clean),
            }
        }
        self.signals.may_hold_commands.store(!self.commands.is_empty(), Relaxed);
        if !self.commands.iter().all(|command| self.can_linger(command)) {
            self.commit_within(Duration::ZERO);
        }
        None
    }

    fn can_linger(&self, command: &Command) -> bool {
        match command {
            // The office must hear of what a parcel's settling does.
            Command::Settle { queue, verdict: Verdict::Collected, .. } | Command::SettleArrived { queue, .. } => {
                !queue.stream.is_of_parcels() && !self.signals.is_watching(*queue)
            }
            command => matches!(command, Command::SetClock { .. }),
        }
    }

    fn commit_within(&mut self, delay: Duration) {
        if self.stall.is_none() {
            let at = Instant::now() + delay;
            self.commit_at = Some(self.commit_at.map_or(at, |earlier| earlier.min(at)));
        }
    }

    fn commit_next(&mut self) -> Result<()> {
        let mut clients = mem::take(&mut self.clients);
        if !clients.is_empty() {
            self.store.set_key_size(self.signals.key_size());
        }
        // While the disk fails, a sync of content that comes first refuses its commit with no doubt.
        let finish: Finish = if self.stall.is_some() { |it| it.finish() } else { |it| it.finish_early() };
        let stall = match self.commit_by(finish, self.commands.len(), &mut clients, None) {
            Ok(()) => None,
            Err(_) => self.commit_one_by_one(clients)?,
        };
        let stall = stall.or(self.resolve_doubt().map(Stall::from));
        let pause = if stall.is_some() { RETRY_AFTER } else { Duration::ZERO };
        self.commit_at = (!self.commands.is_empty() || stall.is_some()).then(|| Instant::now() + pause);
        self.stall = stall;
        self.publish_stall();
        Ok(())
    }

    /// Finds out what still fits, and says why the rest does not. Collecting and cancelling go on during a stall.
    fn commit_one_by_one(&mut self, clients: Vec<Client>) -> Result<Option<Stall>> {
        // The log may be what has no room to grow.
        let _ = self.store.checkpoint();
        let mut stall = self.commit(0, &mut Vec::new(), None).err().map(Stall::from);
        while stall.is_none() && !self.commands.is_empty() {
            match self.commit_or_refuse_first() {
                Ok(()) => {}
                Err(error) if error.is_lasting() => return Err(error),
                Err(error) => stall = Some(error.into()),
            }
        }
        // If even this does not fit, it is tried again with the rest.
        let _ = self.settle_early();
        for client in clients {
            self.commit_alone(client, stall.as_ref());
        }
        Ok(stall)
    }

    /// A quota, or free space in small pieces, shows only when a write fails. Under a stall the store refuses a key or a
    /// parcel as it would have if it had known, so that the commands behind it go on.
    fn commit_or_refuse_first(&mut self) -> Result<()> {
        match self.commit(1, &mut Vec::new(), None) {
            Err(error) if error.is_lack_of_room() => self.commit(1, &mut Vec::new(), Some(&error.into())),
            outcome => outcome,
        }
    }

    fn commit_alone(&mut self, client: Client, stall: Option<&Stall>) {
        let (is_accept, mut alone) = (client.operation.is_accept(), vec![client]);
        let Err(error) = self.commit(0, &mut alone, stall) else { return };
        let failure = match error {
            Error::Damaged(what) | Error::Lost(what) | Error::Inconsistent(what) => Failure::Damaged(what),
            // It may repeat a message that was accepted. With a stall, a commit only looks that up.
            error if is_accept => match self.commit(0, &mut alone, Some(&error.into())) {
                Ok(()) => return,
                Err(error) => Failure::OutcomeUnknown(error.to_string()),
            },
            error => Failure::from(&Stall::from(error)),
        };
        self.answer(&mut alone[0], Err(failure));
    }

    /// A delivery that has no room would otherwise hold up for ever the very commands that make room. That a
    /// message was collected is true whatever came before, and applying it again in its turn changes nothing.
    fn settle_early(&mut self) -> Result<()> {
        let mut commit = self.store.begin()?;
        for command in &self.commands {
            // The office must hear of what a parcel's settling does, so that waits for its turn.
            if command.frees_spares().is_some_and(|queue| !queue.stream.is_of_parcels()) {
                commit.apply(command)?;
            }
        }
        self.signals.progressed(&commit.finish()?);
        Ok(())
    }

    fn commit(&mut self, commands: usize, clients: &mut Vec<Client>, stall: Option<&Stall>) -> Result<()> {
        self.commit_by(|it| it.finish(), commands, clients, stall)
    }

    /// Commits the first of the office's commands and the clients' requests. If that succeeds, all hear of it.
    fn commit_by(
        &mut self,
        finish: Finish,
        commands: usize,
        clients: &mut Vec<Client>,
        stall: Option<&Stall>,
    ) -> Result<()> {
        // Under a stall, a commit that only looks up a repeat must change nothing.
        let network_time = self.signals.network_time().filter(|_| stall.is_none());
        let (mut commit, mut applier, mut answers) = (self.store.begin()?, Applier::default(), Vec::new());
        commit.hear_time(network_time);
        commit.stall(stall.map(|stall| &*stall.cause));
        let marks: Vec<_> = self.damaged.iter().copied().map(Command::MarkDamaged).collect();
        for command in marks.iter().chain(self.commands.range(..commands)) {
            drop(applier.apply(Issuer::PlainOffice, command, |_| commit.apply(command))?);
        }
        for client in clients.iter_mut() {
            let apply = |commit: &mut Commit, command: &Command| {
                applier.apply(Issuer::Client { is_own: true }, command, |_| commit.apply(command))
            };
            let answer = match (client.operation.carry_out(&client.provided, &mut commit, apply)?, stall) {
                (Err(Failure::Refused(Refusal::NoRoom(_))), Some(stall)) => Err(stall.into()),
                (answer, _) => answer,
            };
            if let Some(reply) = client.reply.take_if(|_| self.accepts_before_sync) {
                let _ = reply.send(answer.clone());
            }
            answers.push(answer);
        }
        let finished = finish(commit);
        self.is_client_in_doubt |= matches!(finished, Err(Error::InDoubt(_))) && !clients.is_empty();
        let (progressed, mut applied) = (finished?, applier.end_batch());

        if applied.changes().iter().any(Change::is_lack_of_room) {
            self.lacks_room_until = Some(Instant::now() + Stall::OF_QUEUED_MAIL_FOR);
        }
        self.damaged.clear();
        self.commands.drain(..commands);
        if commands > 0 {
            self.durable_commands += commands as u64;
            applied.note_durable(self.durable_commands);
        }
        let memory = clients.iter_mut().map(|client| mem::replace(&mut client.memory, Box::new(()))).collect();
        let inbox_room = if applied.adds_to_inbox() { self.upkeep.new_inbox_room(&self.store) } else { None };
        let mut announcement = Announcement { applied, progressed, memory };
        announcement.make_early_part(&self.driver, &self.signals);
        let (driver, signals) = (self.driver.clone(), self.signals.clone());
        self.store.once_counted(move || announcement.make_with_room(inbox_room, &driver, &signals));
        clients.drain(..).zip(answers).for_each(|(mut client, answer)| self.answer(&mut client, answer));
        Ok(())
    }

    /// A client that has hung up misses its answer, and what it asked for stands.
    fn answer(&mut self, client: &mut Client, mut answer: Answer) {
        if client.operation.is_accept() {
            self.signals.note_answer(&answer);
        }
        // A later request may be a repeat of the one in doubt, so none is told that it was refused.
        if answer.is_err()
            && let Some(cause) = self.resolve_doubt().filter(|_| self.is_client_in_doubt)
        {
            answer = Err(Failure::OutcomeUnknown(cause.to_string()));
        }
        if let Some(reply) = client.reply.take() {
            // A repeat, or a refusal, may rest on a commit that is still being counted.
            self.store.once_counted(move || drop(reply.send(answer)));
        }
    }

    fn resolve_doubt(&mut self) -> Option<Error> {
        let doubt = self.store.resolve_doubt();
        self.is_client_in_doubt &= doubt.is_some();
        doubt
    }

    fn publish_stall(&self) {
        let stall = self.stall.clone().or_else(|| self.lacks_room_until.map(|_| Stall::of_queued_mail()));
        if *self.signals.stall.borrow() == stall {
            return;
        }
        match &stall {
            Some(stall) => {
                tracing::error!(error = stall.cause, "cannot write to the disk; new messages are refused until it can")
            }
            None => tracing::info!("the disk takes writes again"),
        }
        self.signals.stall.send_replace(stall);
    }
}
