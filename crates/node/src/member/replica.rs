//! The store, as the group's log sees it.

use super::shared::{Placement, Shared};
use super::store_thread::Work;
use super::transfers;
use bytes::Bytes;
use splitmesh_group::{Delivery, Digest, Flaw, Holdings, MemberId, Progress, Replica, Transfer};
use splitmesh_store::{DiskKey, Reader, Snapshot};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// With a link. A taker that is refused tries another member next, and a new one keeps it waiting in vain.
const TIME_TO_PUBLISH: Duration = Duration::from_secs(5);

pub struct StoreReplica {
    pub dir: PathBuf,
    pub shared: Arc<Shared>,
    pub store_thread: mpsc::Sender<Work>,
}

impl StoreReplica {
    /// Until the relays know, a folder from when this member was alone would serve again. So no other may count yet.
    fn is_growth_unpublished(&self) -> bool {
        let Shared { writing, hearsay, .. } = &*self.shared;
        let known = *hearsay.known_outgrown.lock();
        writing.is_only_voter() && writing.lone_spell().is_none_or(|(spell, _)| Some(spell) != known)
    }

    fn await_word_of_growth(&self) -> io::Result<()> {
        let patient_until = Instant::now() + TIME_TO_PUBLISH;
        while self.is_growth_unpublished() {
            if Instant::now() > patient_until || self.shared.is_stopping.load(Relaxed) {
                let why = "a new member gets the office's data only once the relays have heard of it";
                return Err(io::Error::other(why));
            }
            std::thread::sleep(TIME_TO_PUBLISH / 100);
        }
        Ok(())
    }
}

/// `old` reads the store that it is to replace, unless that is too damaged.
pub fn take_snapshot(dir: &Path, key: &DiskKey, stream: &mut dyn Read, old: Option<&Reader>) -> io::Result<Snapshot> {
    let snapshot = Snapshot::receive(dir, key, &mut *stream).map_err(io::Error::other)?;
    // All its bytes have come. But its source ends the stream only once no voter can contest what it holds (R25).
    io::copy(stream, &mut io::sink())?;
    old.map_or(Ok(()), |old| snapshot.mend_history_from(old)).map_err(io::Error::other)?;
    Ok(snapshot)
}

impl Replica for StoreReplica {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.shared.store.checkpoints.lock().durable.clone()
    }

    async fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> Option<Vec<Digest>> {
        let (done, applied) = oneshot::channel();
        let _ = self.store_thread.send(Work::Apply { batch, progress: progress.into(), done });
        // A store thread that has failed stops the process, and the log must not take the batch for applied meanwhile.
        match applied.await {
            Ok(digests) => digests,
            Err(_) => std::future::pending().await,
        }
    }

    fn confirm(&self, batch: u64) {
        _ = self
            .shared
            .store
            .unmatched_refusal_in
            .fetch_update(Relaxed, Relaxed, |refused| (refused <= batch).then_some(0));
        self.shared.copies.placement_gate.open_up_to(batch);
        self.shared.to_office.gate.open_up_to(batch);
    }

    fn holdings(&self) -> Holdings {
        let is_overloaded =
            self.shared.writing.is_overloaded.load(Relaxed) || self.shared.copies.has_long_queues.load(Relaxed);
        let Placement { members, census, .. } = &*self.shared.copies.placement.lock();
        let mut held = census.holdings(members);
        // Nobody has read every member's own copy of that, so any one may be the only good one.
        if self.shared.store.has_unadopted.load(Relaxed) {
            held.needed = members.ids().filter(|id| members.is_leaving(*id)).collect();
            (held.fewest_copies, held.last_holders) = (held.fewest_copies.min(1), held.needed.clone());
            held.fewest_zones = held.fewest_zones.min(1);
        }
        let mut holdings = Holdings {
            view: members.view(),
            fewest_copies: held.fewest_copies,
            fewest_zones: held.fewest_zones,
            fewest_made: held.fewest_made,
            needed: held.needed,
            last_holders: held.last_holders,
            is_overloaded,
            lacks_relays: self.shared.hearsay.lacks_relays.load(Relaxed),
            full: members.ids().filter(|id| !members.takes_new_mail(*id)).collect(),
        };
        let holders = self.shared.hearsay.history_holders.lock();
        if let Some(holders) = &*holders {
            super::old_history::count_in(&mut holdings, members, holders);
        }
        // One that does not answer may then have the only copy of the old history.
        if self.shared.store.lacks_history.load(Relaxed) && !holders.iter().flatten().any(|it| members.is_current(*it))
        {
            holdings.last_holders = members.ids().filter(|id| members.is_leaving(*id)).collect();
            holdings.needed.clone_from(&holdings.last_holders);
        }
        let may_go = self.shared.hearsay.may_go.lock();
        holdings.needed.extend(members.ids().filter(|id| members.is_leaving(*id) && !may_go.contains(id)));
        holdings
    }

    fn answer_transfer(&self, from: MemberId, request: Transfer) -> impl Future<Output = Transfer> + Send {
        transfers::answer(&self.shared, from, request)
    }

    async fn is_intact(&self) -> bool {
        let backups = self.shared.files.backups.lock().clone();
        let check = move || backups.reader(0).is_ok_and(|it| it.is_intact() && it.check_live_rows().is_ok());
        let is_suspect = self.shared.store.unmatched_refusal_in.load(Relaxed) > 0 || self.is_damaged();
        !is_suspect && tokio::task::spawn_blocking(check).await.unwrap_or(false)
    }

    fn proves_the_key(&self) -> bool {
        true
    }

    fn is_whole(&self) -> bool {
        !self.shared.store.is_disk_failing.load(Relaxed) && !self.is_damaged()
    }

    fn is_damaged(&self) -> bool {
        self.shared.store.is_damaged.load(Relaxed)
    }

    fn flaw(&self) -> Option<Flaw> {
        (self.is_damaged() || self.shared.store.has_flaw.load(Relaxed)).then_some(Flaw::Damaged)
    }

    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()> {
        // A damaged member gives one only to itself.
        if self.is_damaged() {
            self.shared.files.backups.lock().mend_from_parity();
        } else {
            self.await_word_of_growth()?;
        }
        let backups = self.shared.files.backups.lock().clone();
        backups.write_snapshot(out).map_err(io::Error::other)
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        let backups = self.shared.files.backups.lock().clone();
        let old = backups.reader(0).ok();
        let snapshot = take_snapshot(&self.dir, backups.key(), snapshot, old.as_ref())?;
        self.shared.copies.holding.while_paused(move || snapshot.accept(old.as_ref())).map_err(io::Error::other)?;
        let (done, reopened) = oneshot::channel();
        let _ = self.store_thread.send(Work::Reopen(done));
        reopened.blocking_recv().map_err(io::Error::other)
    }

    /// An empty answer means that there is none.
    async fn answer(&self, _from: MemberId, question: Bytes) -> Bytes {
        let (reply, answer) = oneshot::channel();
        let _ = self.shared.to_office.questions.send((question, reply));
        answer.await.unwrap_or_default()
    }
}
