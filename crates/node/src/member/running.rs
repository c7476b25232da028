//! Starts and stops a member's threads.

use super::applier::{Applier, Audience, Work};
use super::proposer::Proposer;
use super::replica::StoreReplica;
use super::shared::Shared;
use super::{fetcher, fitness};
use crate::folder::Folder;
use crate::net::{Transport, member_connector};
use crate::runtime::{Fellows, Mailbox, News, Request};
use crate::store::{self, Backups, DiskKey, Limits, Reader, Store};
use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use splitmesh_group::{Config, Group, Phase, Seat};
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{Era, Stored};
use splitmesh_roster::Identity;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::sync::oneshot;

const LOOK_EVERY: Duration = Duration::from_millis(10);

fn config(folder: &Folder, identity: &Identity, seat: Seat) -> Result<Config> {
    let disk_key = blake3::derive_key("splitmesh 3 group", &DiskKey::of(identity).0);
    Ok(Config {
        seat,
        dir: folder.data_path().join("group"),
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

pub struct Member {
    proposer: Proposer,
    fellows: Option<Fellows>,
    data: PathBuf,
    history_bytes: u64,
    applier: JoinHandle<store::Result<()>>,
    /// Its tasks end when it is dropped.
    runtime: tokio::runtime::Runtime,
}

impl Member {
    pub fn start(
        folder: &Folder,
        identity: &Identity,
        seat: Seat,
        (store, limits): (Store, Limits),
        transport: &impl Transport,
    ) -> Result<Self> {
        let (process, wrap) = (transport.waker(), transport.wrap_member_sockets());
        let (to_api, questions) = tokio::sync::mpsc::unbounded_channel();
        let (shared, (to_applier, work)) = (Shared::new(seat.member, &store, to_api)?, mpsc::channel());
        let applier = Applier::new(store, Era::key_hash(identity.public()), shared.clone(), process.clone())?;
        let (disk_key, stopper) = (DiskKey::of(identity), process.clone());
        let applier = thread::Builder::new().name("store".into()).spawn(move || {
            let outcome = applier.run(&work, &disk_key);
            stopper.stop();
            outcome
        })?;
        let replica = StoreReplica { dir: folder.data_path(), shared: shared.clone(), applier: to_applier.clone() };
        let group = Group::start(Config { wrap, ..config(folder, identity, seat)? }, Arc::new(replica))?;
        let fellows = Fellows::new(shared.member, group.clone(), shared.standing.subscribe(), questions);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("member")
            .enable_time()
            .build()?;
        let proposer =
            Proposer { group, shared, applier: to_applier, limits: limits.outbox, runtime: runtime.handle().clone() };
        runtime.spawn(fetcher::run(proposer.clone()));
        let mut status = proposer.group.status();
        runtime.spawn(async move {
            let _ = status.wait_for(|status| matches!(status.phase, Phase::Removed | Phase::Refused(_))).await;
            process.stop();
        });
        Ok(Self {
            proposer,
            fellows: Some(fellows),
            data: folder.data_path(),
            history_bytes: limits.history_bytes,
            applier,
            runtime,
        })
    }

    /// Waits until the member has caught up, and gives what its store then holds. `None` if it is stopped first.
    pub fn wait_to_serve(&self, transport: &mut impl Transport) -> Result<Option<Stored>> {
        while !self.proposer.shared.standing.borrow().is_in_view {
            if transport.waker().is_stopped() {
                return Ok(None);
            }
            transport.wait(LOOK_EVERY, &mut Vec::new())?;
        }
        let (reply, stored) = oneshot::channel();
        let _ = self.proposer.applier.send(Work::Describe(reply));
        Ok(stored.blocking_recv().ok())
    }

    /// What the office's handle needs.
    pub fn access(&mut self) -> store::Result<(Reader, Backups, Option<Fellows>)> {
        let backups = self.proposer.shared.backups.lock().clone();
        Ok((backups.reader(self.history_bytes)?, backups, self.fellows.take()))
    }

    /// From here on the office hears of the log. The thread ends at [`Request::Stop`].
    pub fn attach(
        &self,
        (incarnation, news, reader): (Incarnation, Arc<News>, Arc<Mutex<Reader>>),
        driver: Mailbox,
        requests: mpsc::Receiver<Vec<Request>>,
    ) -> Result<JoinHandle<()>> {
        let _ =
            self.proposer.applier.send(Work::Attach(Audience { incarnation, driver: driver.clone(), news, reader }));
        self.runtime.spawn(fitness::run(self.proposer.clone(), driver));
        let proposer = self.proposer.clone();
        Ok(thread::Builder::new().name("proposer".into()).spawn(move || proposer.run(&requests))?)
    }

    /// Fails with the reason, if the member could not go on.
    pub fn stop(self) -> Result<store::Result<()>> {
        let Self { proposer: Proposer { group, applier: to_applier, .. }, data, applier, runtime, .. } = self;
        let phase = group.status().borrow().phase.clone();
        group.stop();
        let _ = to_applier.send(Work::Stop);
        let applied = applier.join().map_err(|_| anyhow!("the store's thread panicked"))?;
        drop(runtime);
        match phase {
            Phase::Refused(reason) => bail!(reason),
            Phase::Removed => {
                Store::destroy(&data)?;
                bail!("this member has been removed from its office, and has erased its copy of the mail")
            }
            _ => Ok(applied),
        }
    }
}
