//! The threads that keep this member's copies: one writes and erases them, and one syncs what it has written.

use bytes::Bytes;
use parking_lot::Mutex;
use splitmesh_placement::{BLOCK, Holder, MemberId, Members, Named, Put, Refusal, blocks};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_store::{BodyDisk, Disk, Error, Pins, Placements, Worn};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// Space comes free with each sync of the database. A round of two lets new mail overwrite nearly all of it under load.
const ERASE_ROUND: Duration = super::syncing::SYNC_EVERY.saturating_mul(2);
/// How long another member's backup holds back erasing, unless it asks again.
pub const PIN_LIFE: Duration = Duration::from_secs(60);

pub type Stored = Result<Vec<u64>, Refusal>;

enum Work {
    Put(Put, Vec<Bytes>, oneshot::Sender<Stored>),
    /// With the members if they have changed, and whether this process is in the view.
    Logged(Placements, Option<(Members, bool)>),
    /// Writes and syncs a free block.
    Probe,
    Mend(Worn),
    BeforeSync,
    AfterSync,
    /// It drops the sender once it has paused, and then hears whether a snapshot has been accepted.
    Pause(mpsc::Sender<()>, mpsc::Receiver<bool>),
    /// A snapshot has replaced the database, which names these blocks.
    Reopen(Named, BodyDisk, mpsc::Sender<Written>),
    Stop,
}

#[derive(Default)]
struct Signals {
    awaits_sync: AtomicBool,
    /// A failed sync may have dropped any write that was made before it.
    failed_syncs: AtomicU64,
    /// The last write or sync failed.
    cannot_write: AtomicBool,
    bytes_in_use: AtomicU64,
    room_for_keys: AtomicU64,
    pins: Pins,
}

impl Signals {
    fn note_write(&self, failure: Option<&Error>) {
        let was_failing = self.cannot_write.swap(failure.is_some(), SeqCst);
        if let Some(error) = failure.filter(|_| !was_failing) {
            tracing::warn!(%error, "cannot write to the file of bodies, so other members hold new mail");
        }
    }
}

pub struct Holding {
    work: mpsc::Sender<Work>,
    signals: Arc<Signals>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Holding {
    pub fn start(me: MemberId, dir: &Path, named: Named, pins: Pins) -> io::Result<Self> {
        let ((work, to_do), signals) = (mpsc::channel(), Arc::new(Signals { pins, ..Signals::default() }));
        let (disk, to_sync) = open(dir, &signals)?;
        let holder = Holder::new(me, named);
        let thread = Thread { me, holder, disk, to_sync, signals: signals.clone(), erase_at: None, failed_syncs: 0 };
        let thread = thread::Builder::new().name("bodies".into()).spawn(move || thread.run(&to_do))?;
        Ok(Self { work, signals, thread: Mutex::new(Some(thread)) })
    }

    /// Begins at once, and ends when the bytes are synced.
    pub fn put(&self, put: Put, blobs: Vec<Bytes>) -> impl Future<Output = Stored> + Send + use<> {
        let (reply, stored) = oneshot::channel();
        self.send(Work::Put(put, blobs, reply));
        async { stored.await.unwrap_or(Err(Refusal::Unable)) }
    }

    pub fn on_logged(&self, placements: Placements, members: Option<(Members, bool)>) {
        self.signals.bytes_in_use.store(placements.bytes_in_use, SeqCst);
        self.send(Work::Logged(placements, members));
    }

    /// What writers of new mail ask to be left, for the keys of queued mail.
    pub fn room_for_keys(&self) -> &AtomicU64 {
        &self.signals.room_for_keys
    }

    pub fn bytes_in_use(&self) -> u64 {
        self.signals.bytes_in_use.load(SeqCst)
    }

    /// Writers pass over such a member, so each call has it try again by itself.
    pub fn cannot_write(&self) -> bool {
        let cannot_write = self.signals.cannot_write.load(SeqCst);
        if cannot_write {
            self.send(Work::Probe);
        }
        cannot_write
    }

    pub fn mend(&self, worn: Worn) {
        self.send(Work::Mend(worn));
    }

    pub fn awaits_sync(&self) -> bool {
        self.signals.awaits_sync.load(SeqCst)
    }

    /// Space that was freed before `sync` began is reused once it has ended well.
    pub fn around_sync<E>(&self, sync: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        self.send(Work::BeforeSync);
        sync().inspect(|()| self.send(Work::AfterSync))
    }

    pub fn pin_for(&self, member: MemberId, life: Duration, has_snapshot: bool) {
        self.signals.pins.take_for(member, life, has_snapshot);
    }

    /// Nothing is written or erased while `accept` adds a snapshot's content to the file. If that succeeds, it stays so
    /// until [`Self::reopen`], since the old holder would take that content for free space.
    pub fn while_paused<E>(&self, accept: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        let ((paused, pausing), (outcome, awaited)) = (mpsc::channel(), mpsc::channel());
        self.send(Work::Pause(paused, awaited));
        let _ = pausing.recv();
        let accepted = accept();
        let _ = outcome.send(accepted.is_ok());
        accepted
    }

    pub fn reopen(&self, dir: &Path, named: Named) -> io::Result<()> {
        open(dir, &self.signals).map(|(disk, to_sync)| self.send(Work::Reopen(named, disk, to_sync)))
    }

    /// Returns once all that is free has been zeroed.
    pub fn stop(&self) {
        self.send(Work::Stop);
        let _ = self.thread.lock().take().map(JoinHandle::join);
    }

    fn send(&self, work: Work) {
        // Once the thread has stopped, a put's reply is dropped, and that refuses it.
        let _ = self.work.send(work);
    }
}

/// A put that has been written, and how many syncs had failed before that.
type Written = (Vec<u64>, oneshot::Sender<Stored>, u64);

/// The thread that syncs has a descriptor of its own, since Linux reports a failure once on each.
fn open(dir: &Path, signals: &Arc<Signals>) -> io::Result<(BodyDisk, mpsc::Sender<Written>)> {
    let (own, signals, (to_sync, written)) = (BodyDisk::open(dir)?, signals.clone(), mpsc::channel::<Written>());
    // What this member verifies may have been copied back a moment ago, and lie only in the kernel's memory.
    own.file().sync_data()?;
    let sync = move || {
        while let Ok(first) = written.recv() {
            let batch: Vec<_> = std::iter::once(first).chain(written.try_iter()).collect();
            let failure = own.file().sync_data().err().filter(|_| !is_planted(Bug::FailedSyncOfBodiesIgnored));
            signals.failed_syncs.fetch_add(failure.is_some().into(), SeqCst);
            signals.note_write(failure.map(Into::into).as_ref());
            let failed = signals.failed_syncs.load(SeqCst);
            for (offsets, reply, failed_before) in batch {
                let _ = reply.send(if failed == failed_before { Ok(offsets) } else { Err(Refusal::Unable) });
            }
        }
    };
    thread::Builder::new().name("bodies-sync".into()).spawn(sync)?;
    Ok((BodyDisk::open(dir)?, to_sync))
}

struct Thread {
    me: MemberId,
    holder: Holder,
    disk: BodyDisk,
    to_sync: mpsc::Sender<Written>,
    signals: Arc<Signals>,
    erase_at: Option<Instant>,
    /// Those after which it has zeroed all again.
    failed_syncs: u64,
}

impl Thread {
    fn run(mut self, work: &mpsc::Receiver<Work>) {
        loop {
            let patience = self.erase_at.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            match work.recv_timeout(patience) {
                Ok(Work::Stop) | Err(RecvTimeoutError::Disconnected) => break,
                Ok(Work::Pause(paused, is_accepted)) => {
                    drop(paused);
                    if is_accepted.recv() == Ok(true) {
                        match work.iter().find(|work| matches!(work, Work::Reopen(..) | Work::Stop)) {
                            Some(reopen @ Work::Reopen(..)) => self.take(reopen),
                            _ => return,
                        }
                    }
                }
                Ok(work) => self.take(work),
                Err(RecvTimeoutError::Timeout) => {}
            }
            self.signals.awaits_sync.store(self.holder.awaits_sync(), SeqCst);
            let failed_syncs = self.signals.failed_syncs.load(SeqCst);
            if std::mem::replace(&mut self.failed_syncs, failed_syncs) != failed_syncs {
                self.holder.space().into_iter().for_each(|space| self.disk.doubt_zeros(space));
            }
            let is_round_due = self.erase_at.take_if(|at| *at <= Instant::now()).is_some();
            if is_round_due && self.erase() {
                self.erase_at = Some(Instant::now());
            } else if self.holder.space().is_some_and(|space| space.has_bytes_to_erase()) {
                self.erase_at.get_or_insert(Instant::now() + ERASE_ROUND);
            }
        }
        // Two rounds cover all that has been freed.
        (0..2).for_each(|_| while self.erase() {});
    }

    fn take(&mut self, work: Work) {
        match work {
            Work::Put(put, blobs, reply) => {
                let failed_before = self.signals.failed_syncs.load(SeqCst);
                match self.write(&put, &blobs) {
                    Ok(offsets) => drop(self.to_sync.send((offsets, reply, failed_before))),
                    Err(refusal) => drop(reply.send(Err(refusal))),
                }
            }
            Work::Logged(Placements { events, freed, .. }, members) => {
                events.iter().for_each(|event| self.holder.on_event(event));
                freed.into_iter().for_each(|blocks| self.holder.free_unadopted(blocks));
                if let Some((members, is_in_view)) = members {
                    self.holder.on_members(&members, is_in_view, self.disk.file_len());
                }
            }
            Work::Probe => self.probe(),
            Work::Mend(worn) => self.mend(&worn),
            Work::BeforeSync => self.holder.before_sync(),
            Work::AfterSync => self.holder.after_sync_but_for(|freed| self.signals.pins.held_of(freed)),
            Work::Reopen(named, disk, to_sync) => {
                (self.holder, self.disk, self.to_sync) = (Holder::new(self.me, named), disk, to_sync);
            }
            Work::Pause(..) | Work::Stop => {}
        }
    }

    fn write(&mut self, put: &Put, blobs: &[Bytes]) -> Stored {
        let (bytes, in_use) =
            (blobs.iter().map(|blob| blob.len() as u64).sum(), self.signals.bytes_in_use.load(SeqCst));
        let with_keys = put.leaves_room.saturating_add(bytes);
        let has_room = |disk: Disk| match put.is_new_mail {
            true => disk.can_accept(with_keys),
            false => disk.can_accept(bytes) || with_keys <= disk.room_to_send(),
        };
        if !self.disk.measure(in_use).is_ok_and(has_room) {
            return Err(Refusal::NoRoom);
        }
        let offsets = self.holder.allocate(put)?;
        for (&offset, blob) in offsets.iter().zip(blobs) {
            self.signals.pins.note_written(blocks(offset..offset + blob.len() as u64));
        }
        self.disk.measure_room_afresh();
        let written = offsets.iter().zip(blobs).try_for_each(|(offset, blob)| self.disk.write_blocks(*offset, blob));
        let Err(error) = written.map_err(Error::from) else {
            self.disk.start_writing();
            return Ok(offsets);
        };
        self.signals.note_write(Some(&error));
        self.holder.undo(put);
        self.disk.forget_failed_writes();
        if !error.is_lack_of_room() {
            return Err(Refusal::Unable);
        }
        if let Some(Err(error)) = self.holder.space().map(|space| self.disk.give_back(space)) {
            tracing::warn!(%error, "cannot give unused blocks back to the disk");
        }
        Err(Refusal::NoRoom)
    }

    fn mend(&mut self, worn: &Worn) {
        match self.holder.lists_once(&worn.blocks()).then(|| self.disk.rewrite(worn)) {
            Some(Ok(())) => drop(self.to_sync.send((Vec::new(), oneshot::channel().0, 0))),
            Some(Err(error)) => self.signals.note_write(Some(&error.into())),
            None => {}
        }
    }

    fn probe(&mut self) {
        let Some(space) = self.holder.space() else { return };
        let block = space.allocate(BLOCK);
        self.disk.measure_room_afresh();
        match self.disk.write_blocks(block.start, &[0]) {
            Ok(()) => drop(self.to_sync.send((Vec::new(), oneshot::channel().0, 0))),
            Err(_) => self.disk.forget_failed_writes(),
        }
        space.release(block);
    }

    /// Does one step of a round, and says whether the round has more.
    fn erase(&mut self) -> bool {
        let Some(space) = self.holder.space() else { return false };
        let step = self.disk.zero_some(space).and_then(|_| self.disk.end_round_if_done(space));
        self.disk.start_writing();
        // Nothing else may sync the last zeros, and so show that they were dropped.
        if !space.has_bytes_to_erase() {
            let _ = self.to_sync.send((Vec::new(), oneshot::channel().0, 0));
        }
        step.inspect_err(|error| tracing::warn!(%error, "cannot erase settled messages yet")).unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_placement::View;
    use splitmesh_store::wait_for;

    #[test]
    fn another_members_backup_holds_space_back_until_its_hold_lapses() {
        let (dir, mut members) = (tempfile::tempdir().unwrap(), Members::default());
        members.on_view(View {
            number: 1,
            incarnation: 0,
            serving: &[(1, 1)],
            members: &[1],
            copies: 2,
            ..View::default()
        });
        let (session, first) = (members.session_of(1).unwrap(), std::iter::once(0..BLOCK));
        let named = Named { unadopted: first.clone().collect(), ..Named::default() };
        let holding = Holding::start(1, dir.path(), named, Pins::default()).unwrap();
        let next_offset = || {
            holding.around_sync(|| io::Result::Ok(())).unwrap();
            let (since, blobs) = (Duration::ZERO, vec![(0, 1)]);
            let put = Put { writer: session, holder: session, is_new_mail: false, leaves_room: 0, since, blobs };
            wait_for(holding.put(put, vec![vec![1].into()])).unwrap()[0]
        };
        holding.pin_for(2, PIN_LIFE, true);
        holding.on_logged(Placements { freed: first.collect(), ..Placements::default() }, Some((members, true)));
        assert_eq!(next_offset(), BLOCK);
        let later = std::iter::once(BLOCK..2 * BLOCK).collect();
        holding.on_logged(Placements { freed: later, ..Placements::default() }, None);
        assert_eq!(next_offset(), BLOCK, "what was written after the snapshot began is not held");
        holding.pin_for(2, Duration::from_millis(1), true);
        thread::sleep(Duration::from_millis(2));
        assert_eq!(next_offset(), 0);
        holding.stop();
    }
}
