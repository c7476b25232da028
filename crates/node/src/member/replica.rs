//! The store, as the group's log sees it.

use super::applier::Work;
use super::fetcher;
use super::shared::Shared;
use crate::runtime::Topic;
use crate::store::Store;
use bytes::Bytes;
use splitmesh_group::{Delivery, Digest, Holdings, MemberId, Progress, Replica, Transfer};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use tokio::sync::oneshot;

pub struct StoreReplica {
    pub dir: PathBuf,
    pub shared: Arc<Shared>,
    pub applier: mpsc::Sender<Work>,
}

impl Replica for StoreReplica {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.shared.checkpoint.lock().clone()
    }

    async fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> Vec<Digest> {
        let (done, applied) = oneshot::channel();
        let _ = self.applier.send(Work::Apply { batch, progress: progress.into(), done });
        // An applier that has failed stops the process, and the log must not take the batch for applied meanwhile.
        match applied.await {
            Ok(digests) => digests,
            Err(_) => std::future::pending().await,
        }
    }

    fn confirm(&self, batch: u64) {
        self.shared.gate.open_up_to(batch);
    }

    /// Every member holds every body.
    fn holdings(&self) -> Holdings {
        Holdings::default()
    }

    async fn answer_transfer(&self, _from: MemberId, _request: Transfer) -> Transfer {
        Transfer::default()
    }

    fn is_whole(&self) -> bool {
        let wants = self.shared.wants.lock();
        wants.filled == wants.hollowed && !self.shared.is_disk_failing.load(Relaxed)
    }

    fn has_room(&self, bytes: usize) -> bool {
        self.shared.disk.lock().can_take_parcel(bytes as u64)
    }

    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()> {
        let backups = self.shared.backups.lock().clone();
        backups.write(out).map_err(io::Error::other)
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        Store::receive_snapshot(&self.dir, snapshot).map_err(io::Error::other)?;
        let (done, reopened) = oneshot::channel();
        let _ = self.applier.send(Work::Reopen(done));
        reopened.blocking_recv().map_err(io::Error::other)
    }

    /// An empty answer means that there is none.
    async fn answer(&self, _from: MemberId, question: Bytes) -> Bytes {
        match Topic::of(question) {
            Some((Topic::Copies, question)) => fetcher::answer(self.shared.clone(), question).await,
            Some((Topic::Api, question)) => {
                let (reply, answer) = oneshot::channel();
                let _ = self.shared.questions.send((question, reply));
                answer.await.ok()
            }
            None => None,
        }
        .unwrap_or_default()
    }
}
