//! The handle on a running member.

use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::edition::{Edition, LATEST_EDITION};
use crate::agreed::entry::MemberId;
use crate::codec::decode;
use crate::config::Config;
use crate::error::{Error, NotServing, ProposeError, Result};
use crate::host::Disk;
use crate::member::{self, Parts, Process, Upgrade};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use crate::replica::{Boxing, Replica, Transfer};
use crate::status::Status;
use crate::storage::LOG;
use crate::storage::segment::Segments;
use crate::storage::unapplied::{self, Standing};
use crate::system::{Folder, Server, Sockets, ThisMachine};
use crate::tuning::Tuning;
use bytes::Bytes;
use parking_lot::Mutex;
use splitmesh_planted::{Bug, is_later_version, is_planted};
use std::io;
use std::net::TcpListener;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};

/// Makes `config.dir` a group of one around an existing replica. The group's running time starts at `now`.
pub fn found(config: &Config, now: Duration) -> Result<()> {
    let disk = Arc::new(Folder::open(&config.dir)?);
    let founding = member::found(&config.seat, &config.disk_key, disk, Arc::new(ThisMachine), now);
    Ok(run_aside(founding)?)
}

/// For a stopped member, whose log is in `dir` and whose replica has that checkpoint.
pub fn standing(dir: &Path, disk_key: &[u8; 32], checkpoint: &[u8]) -> io::Result<Standing> {
    let segments = Segments::new(Arc::new(Folder::open(dir)?), Arc::new(ThisMachine), disk_key, LOG);
    run_aside(unapplied::standing(&segments, checkpoint))
}

/// Whether a replica with that checkpoint knows of no other member.
pub fn is_of_one(checkpoint: &[u8]) -> bool {
    decode::<Checkpoint>(checkpoint).is_some_and(|checkpoint| checkpoint.membership.addresses.len() == 1)
}

/// On a thread of its own, since the caller may be on a runtime.
pub(crate) fn run_aside<T: Send>(work: impl Future<Output = io::Result<T>> + Send) -> io::Result<T> {
    let run = || Builder::new_current_thread().build()?.block_on(work);
    thread::scope(|scope| scope.spawn(run).join()).expect("work on the log does not panic")
}

/// Dropping the last clone ends the member at once, as a crash would.
#[derive(Clone)]
pub struct Group(Arc<Running>);

struct Running {
    process: Arc<Process>,
    log_runtime: Handle,
    content_runtime: Handle,
    /// Sending asks the thread for a planned stop, and says whether the member is to start again at once.
    thread: Mutex<Option<(oneshot::Sender<bool>, JoinHandle<()>)>>,
}

impl Group {
    /// Returns once the member has read its disk and is listening. The replica is called on the group's own threads.
    pub fn start(config: Config, replica: Arc<impl Replica>) -> Result<Self> {
        Self::start_on(Arc::new(Folder::open(&config.dir)?), config, replica, None)
    }

    pub(crate) fn start_on(
        disk: Arc<dyn Disk>,
        Config { seat, connector, disk_key, wrap, .. }: Config,
        replica: Arc<impl Replica>,
        upgrade: Option<Arc<Upgrade>>,
    ) -> Result<Self> {
        let address = seat.listen.map_or(seat.address.clone(), |listen| listen.to_string());
        let listener = seat.places_to_listen().and_then(|places| TcpListener::bind(&places[..]));
        let listener = listener.and_then(|listener| listener.set_nonblocking(true).map(|()| listener));
        let listener = listener.map_err(|error| Error::Listen(address, error))?;
        let tuning = Arc::new(Tuning::default());
        let sockets = Sockets { connector, wrap, tuning: tuning.clone() };
        let (replica, machine, network) = (Arc::new(Boxing(replica)), Arc::new(ThisMachine), Arc::new(sockets.clone()));
        let knows = LATEST_EDITION + Edition::from(is_later_version());
        let parts = Parts { seat, disk_key, tuning, replica, machine, network, disk, upgrade, knows };

        // One thread: a proposal passes through a dozen tasks, and waking another thread for each cost more than the work.
        let runtime = Builder::new_current_thread().thread_name("group-disk").enable_all().build()?;
        let content =
            Builder::new_multi_thread().worker_threads(2).thread_name("group-content").enable_all().build()?;
        let (log_runtime, content_runtime) = (runtime.handle().clone(), content.handle().clone());
        let server = |runtime: &Handle| {
            let (accepted, connections) = mpsc::unbounded_channel();
            (Server { runtime: runtime.clone(), accepted }, connections)
        };
        let ((for_log, log_connections), (for_content, content_connections)) =
            (server(&log_runtime), server(&content_runtime));
        let ((launched, launch), (stop, stopping)) = (std::sync::mpsc::channel(), oneshot::channel());
        let life = async move {
            let process = async {
                tokio::spawn(sockets.accept(listener.try_into()?, for_log, for_content));
                member::launch(parts, log_connections).await
            };
            let process = process.await;
            let own = process.as_ref().ok().cloned();
            _ = launched.send(process);
            if let Some(process) = own
                && let Ok(is_restarting) = stopping.await
            {
                member::leave(&process, is_restarting).await;
            }
        };
        let thread = thread::Builder::new().name("group".into()).spawn(move || {
            runtime.block_on(life);
            drop((runtime, content));
        })?;
        let process = match launch.recv().expect("launching does not panic") {
            Ok(process) => process,
            Err(error) => {
                // The address is free again once the thread has ended.
                _ = thread.join();
                return Err(error.into());
            }
        };
        content_runtime.spawn(member::serve(process.clone(), content_connections));
        Ok(Self(Arc::new(Running { process, log_runtime, content_runtime, thread: Mutex::new(Some((stop, thread))) })))
    }

    /// Takes its place in this process's order at the call, whether or not the future is ever polled.
    ///
    /// The future gives `Ok` once the local replica has applied it, and a majority has matched that. It fails only if
    /// this process leaves the view, which fails all its later ones too.
    pub fn propose(&self, ticket: u64, body: Bytes) -> impl Future<Output = Result<(), ProposeError>> + Send + use<> {
        let (outcome, wait) = oneshot::channel();
        self.0.process.outbox.propose(ticket, body, outcome);
        async { wait.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    /// `Ok` once the local replica holds all that was confirmed before the call, if this process is serving.
    pub async fn barrier(&self) -> Result<(), NotServing> {
        if is_planted(Bug::BarrierSkipped) { Ok(()) } else { self.0.process.barrier().await }
    }

    /// `Ok` once a majority has matched all that the local replica can have shown before the call.
    pub async fn vouch_for_reads(&self) -> Result<(), NotServing> {
        self.0.process.vouch_for_reads().await
    }

    /// How long that member has lately needed for what it had left to apply. Zero if it has not said.
    pub fn backlog_of(&self, member: MemberId) -> Duration {
        self.0.process.backlogs.lock().of(member)
    }

    /// For a replica that has damage, and can still apply. Returns once another's has replaced it, or one try has failed.
    pub async fn copy_afresh(&self) {
        self.0.process.copy_afresh().await;
    }

    /// This process leaves the view at once, and never enters it again. It goes on voting until it is stopped.
    pub fn resign(&self, why: &str) {
        self.0.process.is_stopping.store(true, Ordering::Relaxed);
        self.0.process.outbox.give_up(why);
    }

    pub fn id(&self) -> u64 {
        self.0.process.seat.group
    }

    /// Whether that member answers this one's pulses.
    pub fn hears(&self, member: MemberId) -> bool {
        !self.0.process.is_silent(member)
    }

    /// Waits for the other replica's answer for as long as its member answers pulses.
    pub async fn ask(&self, member: MemberId, question: Bytes) -> Result<Bytes> {
        let process = &self.0.process;
        if member == process.me {
            return Ok(process.replica.answer(member, question).await);
        }
        let call = {
            let _context = self.0.content_runtime.enter();
            process.peers.call(member, Lane::Ask, &Request::Ask, question)
        };
        if let Some((Reply::Done, answer)) = call.await { Ok(answer) } else { Err(Error::Unreachable(member)) }
    }

    /// Sends at once to another member, on the connection of one of the lanes, so only a single lane keeps the order.
    /// It fails when that breaks or the member is silent.
    pub fn transfer(
        &self,
        member: MemberId,
        lanes: Range<u8>,
        request: Transfer,
    ) -> impl Future<Output = Result<Transfer>> + Send + use<> {
        let _context = self.0.content_runtime.enter();
        let lane = self.0.process.peers.lane_with_room(member, lanes);
        let call = self.0.process.peers.call(member, lane, &Request::Transfer(request.head), request.content);
        async move {
            let Some((Reply::Transfer(head), content)) = call.await else { return Err(Error::Unreachable(member)) };
            Ok(Transfer { head, content })
        }
    }

    /// How long ago bytes of a long transfer last moved on one of those lanes.
    pub fn since_transfer_moved(&self, member: MemberId, lanes: Range<u8>) -> Option<Duration> {
        self.0.process.peers.moved_at(member, lanes).map(|at| at.elapsed())
    }

    /// This member's estimate of the group's running time, which follows the leader's.
    pub fn now(&self) -> Duration {
        self.0.process.now()
    }

    /// How much this machine's clock has gained on the leaders', since the member started.
    pub fn clock_gain(&self) -> Duration {
        *self.0.process.clock_gain.lock()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.0.process.status.subscribe()
    }

    /// Names the last time that the group went on without logs which may have held confirmed entries.
    pub fn latest_loss(&self) -> Option<u64> {
        self.0.process.log.vote().ballot.term.era.latest_loss
    }

    /// Blocks until the member has left the view, handed over any leadership, and stopped.
    pub fn stop(self) {
        self.0.end(Some(false));
    }

    /// The same, for a member that starts again at once.
    pub fn stop_to_restart(self) {
        self.0.end(Some(true));
    }
}

impl Running {
    /// `None` unless it is planned.
    fn end(&self, is_restarting: Option<bool>) {
        let Some((stop, thread)) = self.thread.lock().take() else { return };
        _ = is_restarting.map(move |is_restarting| stop.send(is_restarting));
        // The group's own threads cannot wait for themselves.
        let own = [self.log_runtime.id(), self.content_runtime.id()];
        if Handle::try_current().ok().is_none_or(|current| !own.contains(&current.id())) {
            _ = thread.join();
        }
        self.process.outbox.end(ProposeError::Unknown);
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.end(None);
    }
}
