//! Starts and stops a member's threads.

use super::custodian::{Custodian, Nudge};
use super::limits::{self, OutboxSettings};
use super::outdated::mark_outdated;
use super::proposer::Proposer;
use super::replica::StoreReplica;
use super::shared::Shared;
use super::store_thread::{Audience, StoreThread, Work};
use super::transfers::Transfers;
use super::{backpressure, checking, parcels, parting, readiness, salvaged};
use crate::folder::Folder;
use crate::net::{Transport, member_connector};
use crate::runtime::{Loader, Mailbox, Peers, Request, Signals, StoreAccess};
use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use splitmesh_group::{Agreement, Config, Flaw, Group, OUTDATED, Phase, Seat, Status};
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{Era, Stored};
use splitmesh_roster::Identity;
use splitmesh_store::group_log::EarlierReplica;
use splitmesh_store::{self as store, DiskKey, Limits, Reader, Store, Survey};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::sync::{oneshot, watch};
use tokio::task::block_in_place;

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(10);
const WRITE_SEAT_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// After a failover most loads wait for another member, and must not do so one after another.
const LOADERS: usize = 16;
/// Further suspicions are dropped. The next read of a damaged copy raises its own again.
const MOST_NUDGES: usize = 16;

pub(super) fn config(folder: &Folder, identity: &Identity, seat: Seat) -> Result<Config> {
    let disk_key = store::group_log::key(&DiskKey::of(identity));
    Ok(Config {
        seat,
        dir: store::group_log::folder(&folder.data_path()),
        connector: member_connector(identity)?,
        disk_key,
        wrap: None,
    })
}

/// Makes a stopped office the first member of a group. Until the seat is written it is a plain office still.
pub fn found(folder: &Folder, identity: &Identity, seat: Seat, running_time: Duration) -> Result<()> {
    let config = config(folder, identity, seat)?;
    if config.dir.try_exists()? {
        std::fs::remove_dir_all(&config.dir)?;
    }
    splitmesh_group::found(&config, running_time)?;
    folder.create_seat(&config.seat)
}

/// Waits until the members agree to upgrade their stores. `false` if this one is stopped first.
pub fn await_upgrade(
    folder: &Folder,
    identity: &Identity,
    seat: Seat,
    EarlierReplica { checkpoint, outbox }: EarlierReplica,
    transport: &mut impl Transport,
) -> Result<bool> {
    tracing::info!("the store is an earlier version's, and is upgraded once every member runs this one");
    let data = folder.data_path();
    let flaw = salvaged::is_damaged(&data, &DiskKey::of(identity), &seat).then_some(Flaw::Damaged);
    let config = Config { wrap: transport.wrap_member_sockets(), ..config(folder, identity, seat)? };
    let wait = || transport.wait(LOOK_EVERY, &mut Vec::new()).map(|_| !transport.waker().is_stopped());
    let stand_by = || salvaged::mark(&data);
    match splitmesh_group::agree_to_upgrade(config, (checkpoint, flaw), super::translator(outbox), stand_by, wait)? {
        Agreement::Reached if flaw.is_some() => Ok(salvaged::mark(&data).map(|()| true)?),
        Agreement::Reached => Ok(true),
        Agreement::CalledOff => Ok(false),
        Agreement::Refused(reason) if reason == OUTDATED => mark_outdated(&data, true).map(|()| false),
        Agreement::Refused(reason) => bail!(reason),
    }
}

/// Notes the other members outside `data`, so that a member still knows of them when that is lost or old.
async fn keep_seat(folder: Folder, mut seat: Seat, mut status: watch::Receiver<Status>) {
    let mut has_failed = false;
    loop {
        let new = seat.after(&status.borrow_and_update());
        if new.is_some() || has_failed {
            seat = new.unwrap_or(seat);
            let failure = block_in_place(|| folder.replace_seat(&seat)).err();
            if let Some(error) = failure.as_ref().filter(|_| !has_failed) {
                tracing::warn!(%error, "cannot note the other members in member.toml");
            }
            has_failed = failure.is_some();
        }
        tokio::select! {
            changed = status.changed() => if changed.is_err() { return },
            () = tokio::time::sleep(WRITE_SEAT_AGAIN_AFTER), if has_failed => {}
        }
    }
}

/// One that a snapshot replaces.
fn new_reader(shared: &Shared) -> store::Result<Arc<Mutex<Reader>>> {
    let mut readers = shared.files.readers.lock();
    let reader = Arc::new(Mutex::new(shared.files.backups.lock().reader(0)?));
    readers.push(reader.clone());
    Ok(reader)
}

pub struct Member {
    group: Group,
    proposer: Proposer,
    to_store: mpsc::Sender<Work>,
    peers: Option<Peers>,
    data: PathBuf,
    history_bytes: u64,
    store_thread: JoinHandle<store::Result<()>>,
    custodian: JoinHandle<()>,
    /// Its tasks end when it is dropped.
    runtime: tokio::runtime::Runtime,
}

impl Member {
    pub fn start(
        folder: &Folder,
        identity: &Identity,
        seat: Seat,
        ((store, survey), limits): ((Store, Survey), Limits),
        spares_give_way: bool,
        transport: &impl Transport,
    ) -> Result<Self> {
        let (process, wrap) = (transport.waker(), transport.wrap_member_sockets());
        let ((to_api, questions), (nudges, nudged)) =
            (tokio::sync::mpsc::unbounded_channel(), mpsc::sync_channel(MOST_NUDGES));
        let (member, (to_store, work)) = (seat.member, mpsc::channel());
        let settings = OutboxSettings { limits: limits.outbox, spares_give_way };
        let (shared, key) =
            (Shared::new(member, &store, survey, settings, to_api, nudges)?, Era::key_hash(identity.public()));
        let store_thread = StoreThread::new(store, key, shared.clone(), process.clone())?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("member")
            .enable_time()
            .build()?;
        let replica = StoreReplica { dir: folder.data_path(), shared: shared.clone(), store_thread: to_store.clone() };
        let group = Group::start(Config { wrap, ..config(folder, identity, seat.clone())? }, Arc::new(replica))?;

        let transfers = Transfers { group: group.clone(), shared: shared.clone(), runtime: runtime.handle().clone() };
        shared.writing.connect(Some(transfers.clone()));
        let backups = shared.files.backups.lock().clone().for_member(member, Arc::new(transfers.clone()));
        *shared.files.backups.lock() = backups;
        let custodian = Custodian::new(transfers.clone(), new_reader(&shared)?, limits.outbox);
        let custodian = thread::Builder::new().name("custodian".into()).spawn(move || custodian.run(&nudged))?;
        let (disk_key, stopper, work) = (DiskKey::of(identity), process.clone(), (to_store.clone(), work));
        let store_thread = thread::Builder::new().name("store".into()).spawn(move || {
            let outcome = store_thread.run(work, &disk_key);
            stopper.stop();
            outcome
        })?;
        runtime.spawn(keep_seat(Folder::at(folder.path()), seat, group.status()));
        runtime.spawn(limits::run(transfers.clone()));
        runtime.spawn(super::later_version::propose_its_kind(transfers.clone()));
        runtime.spawn(checking::watch_live_rows(transfers.clone(), new_reader(&shared)?));
        let history_reader = new_reader(&shared)?;
        runtime.spawn(super::old_history::fetch(transfers.clone(), history_reader.clone(), to_store.clone()));
        runtime.spawn(super::old_history::count_holders(transfers.clone(), history_reader));
        runtime.spawn(checking::copy_when_flawed(transfers.clone()));
        runtime.spawn(parting::check_for_leavers(transfers.clone(), new_reader(&shared)?));
        runtime.spawn(parting::gather_word(transfers.clone()));
        runtime.spawn(checking::watch_pages_and_history(transfers, new_reader(&shared)?));
        let (timed, mut status) = (shared.clone(), group.status());
        runtime.spawn(async move { timed.writing.keep_time().await });
        runtime.spawn(async move {
            let _ = status.wait_for(|status| matches!(status.phase, Phase::Removed | Phase::Refused(_))).await;
            process.stop();
        });
        let (view_state, is_overloaded) =
            (shared.to_office.view_state.subscribe(), shared.writing.is_overloaded.clone());
        let writers = Arc::downgrade(&shared);
        let log_pace = move || writers.upgrade().map(|shared| shared.writing.log_pace()).unwrap_or_default();
        Ok(Self {
            peers: Some(Peers::new(
                member,
                group.clone(),
                view_state,
                is_overloaded,
                Box::new(log_pace),
                (shared.outbox.limits.clone(), shared.outbox.spares_give_way.clone()),
                questions,
            )),
            group,
            proposer: Proposer { shared },
            to_store,
            data: folder.data_path(),
            history_bytes: limits.history_bytes,
            store_thread,
            custodian,
            runtime,
        })
    }

    /// Waits until the member has caught up, and gives what its store then holds. `None` if it is stopped first.
    pub fn wait_to_serve(&self, transport: &mut impl Transport) -> Result<Option<Stored>> {
        while !transport.waker().is_stopped() {
            if self.proposer.shared.to_office.view_state.borrow().is_in_view {
                let (reply, stored) = oneshot::channel();
                let _ = self.to_store.send(Work::Describe(reply));
                // It gets no answer if that meets damage.
                if let Ok(stored) = stored.blocking_recv() {
                    return Ok(Some(stored));
                }
            }
            transport.wait(LOOK_EVERY, &mut Vec::new())?;
        }
        Ok(None)
    }

    pub fn is_alone(&self) -> bool {
        self.group.status().borrow().members.len() == 1
    }

    pub fn latest_loss(&self) -> Option<u64> {
        self.group.latest_loss()
    }

    /// What the office's handle needs.
    pub fn access(&mut self) -> store::Result<StoreAccess> {
        let _no_snapshot = self.proposer.shared.files.readers.lock();
        let backups = self.proposer.shared.files.backups.lock().clone();
        Ok(StoreAccess { reader: backups.reader(self.history_bytes)?, backups, peers: self.peers.take() })
    }

    /// From here on the office hears of the log. The thread ends at [`Request::Stop`].
    pub fn attach(
        &self,
        incarnation: Incarnation,
        signals: Arc<Signals>,
        reader: Arc<Mutex<Reader>>,
        driver: Mailbox,
        requests: mpsc::Receiver<Vec<Request>>,
    ) -> Result<JoinHandle<()>> {
        let (proposer, shared) = (self.proposer.clone(), &self.proposer.shared);
        let mut readers = shared.files.readers.lock();
        // A snapshot may have come since it was opened.
        reader.lock().replace_with(shared.files.backups.lock().reader(0)?);
        readers.push(reader);
        drop(readers);
        let sealer = shared.files.backups.lock().sealer();
        let loader =
            Loader::sharing((0..LOADERS).map(|_| new_reader(shared)).collect::<Result<_, _>>()?, driver.clone())?;
        let (parcels, passed) = tokio::sync::mpsc::unbounded_channel();
        self.runtime.spawn(parcels::run(passed, new_reader(shared)?, driver.clone()));
        let _ = self.to_store.send(Work::Attach(Audience {
            incarnation,
            driver: driver.clone(),
            signals: signals.clone(),
            parcels,
        }));
        self.runtime.spawn(readiness::run(proposer.clone(), driver.clone()));
        self.runtime.spawn(super::drift::run(self.group.clone(), driver.clone()));
        self.runtime.spawn(backpressure::run(shared.clone()));
        let propose = move || {
            if let Err(error) = proposer.run(&requests, &sealer, &loader, &signals) {
                tracing::error!(%error, "cannot encrypt mail, so this member stops");
                driver.stop();
            }
        };
        Ok(thread::Builder::new().name("proposer".into()).spawn(propose)?)
    }

    /// Fails with the reason, if the member could not go on.
    pub fn stop(self, is_restarting: bool) -> Result<store::Result<()>> {
        let Self { group, proposer: Proposer { shared }, to_store, data, store_thread, custodian, runtime, .. } = self;
        let phase = group.status().borrow().phase.clone();
        shared.is_stopping.store(true, Relaxed);
        let _ = shared.copies.nudges.try_send(Nudge::Look);
        shared.writing.finish();
        if is_restarting {
            group.stop_to_restart()
        } else {
            group.stop()
        }
        shared.writing.connect(None);
        let _ = to_store.send(Work::Stop);
        let applied = store_thread.join().map_err(|_| anyhow!("the store's thread panicked"))?;
        custodian.join().map_err(|_| anyhow!("the thread that looks after copies panicked"))?;
        shared.copies.holding.stop();
        shared.files.readers.lock().clear();
        drop(runtime);
        conclude(phase, &data).map(|()| applied)
    }
}

/// Call once the group has stopped and the store is closed. Fails with the reason, if the member is out for good.
pub(super) fn conclude(phase: Phase, data: &Path) -> Result<()> {
    match phase {
        Phase::Refused(reason) if reason == OUTDATED => mark_outdated(data, true),
        Phase::Refused(reason) => bail!(reason),
        Phase::Removed => {
            Store::destroy(data)?;
            bail!("this member has been removed from its office, and has erased its copy of the mail")
        }
        _ => Ok(()),
    }
}
