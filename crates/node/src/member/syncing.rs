//! Syncs a member's database twice a second. The group's log holds all that a crash could take from it.

use super::shared::Shared;
use super::store_thread::Work;
use splitmesh_store::{Result, Syncer};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub const SYNC_EVERY: Duration = Duration::from_millis(500);

/// Dropping it syncs once more, and waits for the thread, which has the store open.
pub struct Syncing(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Syncing {
    /// A sync that fails ends the member: Linux then takes the pages for written, and only a start writes them again.
    pub fn start(mut syncer: Syncer, shared: Arc<Shared>, store_thread: mpsc::Sender<Work>) -> io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let run = move || {
            loop {
                let is_last = stopped.recv_timeout(SYNC_EVERY) != Err(RecvTimeoutError::Timeout);
                match sync(&mut syncer, &shared) {
                    Err(error) => return drop(store_thread.send(Work::Fail(error))),
                    Ok(()) if is_last => return,
                    Ok(()) => {}
                }
            }
        };
        Ok(Self(Some((stop, thread::Builder::new().name("store-sync".into()).spawn(run)?))))
    }
}

fn sync(syncer: &mut Syncer, shared: &Shared) -> Result<()> {
    let applied = shared.store.checkpoints.lock().applied.clone();
    if applied != shared.store.checkpoints.lock().durable || shared.copies.holding.awaits_sync() {
        shared.copies.holding.around_sync(|| syncer.sync())?;
        shared.store.checkpoints.lock().durable = applied;
        syncer.checkpoint()?;
    }
    Ok(())
}

impl Drop for Syncing {
    fn drop(&mut self) {
        let _ = self.0.take().map(|(_, thread)| thread).map(JoinHandle::join);
    }
}
