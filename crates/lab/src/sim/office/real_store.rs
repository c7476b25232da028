//! The node's own store and upkeep, on real files and the simulation's clock.
//!
//! It takes every commit beside the model disk, which the checker reads. The office starts from it, loads its mail from it
//! and hears its room from it, so whatever upkeep erases, forgets or miscounts shows as a breach.

use anyhow::{Result, ensure};
use splitmesh_node::net::Clock;
use splitmesh_node::store::{DiskKey, Limits, Store, Upkeep};
use splitmesh_protocol::store::{self, Change, Command, Load, Loaded, Stored};
use splitmesh_protocol::{Incarnation, MessageId, Time};
use splitmesh_roster::{Identity, NetworkId, OfficeId};
use std::time::Duration;
use tempfile::TempDir;

/// The unit in which the file of bodies is used and erased.
const BLOCK: usize = 4096;

pub struct RealStore {
    dir: TempDir,
    limits: Limits,
    /// `None` while the office is down.
    running: Option<(Store, Upkeep)>,
    /// When the simulation will next call on it.
    wakes_at: Time,
}

impl RealStore {
    pub fn new(retention: Duration) -> Result<Self> {
        // A simulated crash loses no synced write, so nothing is gained by waiting for a disk.
        let dir = tempfile::tempdir_in("/dev/shm")?;
        let limits = Limits { outbox: super::UNLIMITED, retention, history_bytes: u64::MAX };
        Ok(Self { dir, limits, running: None, wakes_at: Time::MAX })
    }

    /// Returns what it holds, and its running time.
    pub fn open(
        &mut self,
        owner: (NetworkId, OfficeId),
        identity: &Identity,
        living: Incarnation,
    ) -> Result<(Stored, Time)> {
        let (mut store, stored) = Store::open(self.dir.path(), (owner, &DiskKey::of(identity)), living, self.limits)?;
        let now = store.totals().running_time;
        store.set_clock(Clock::stopped_at(now));
        let upkeep = Upkeep::new(&store);
        (self.running, self.wakes_at) = (Some((store, upkeep)), Time::MAX);
        Ok((stored, now))
    }

    pub fn close(&mut self, now: Time, cleanly: bool) {
        if let Some((store, upkeep)) = self.at(now).filter(|_| cleanly) {
            upkeep.finish(store);
        }
        self.running = None;
    }

    fn at(&mut self, now: Time) -> Option<&mut (Store, Upkeep)> {
        self.running.iter_mut().for_each(|(store, _)| store.set_clock(Clock::stopped_at(now)));
        self.running.as_mut()
    }

    /// Each command comes with what the model made of it.
    pub fn commit(&mut self, context: &store::Context, batch: &[(Command, Vec<Change>)]) -> Result<()> {
        let Some((store, _)) = self.at(context.now) else { return Ok(()) };
        let mut commit = store.begin()?;
        for (command, expected) in batch {
            let changes = commit.apply_logged((context.wall_clock, context.limits), command)?;
            ensure!(format!("{changes:?}") == format!("{expected:?}"), "{command:?} gave {changes:?}");
        }
        Ok(commit.finish().map(drop)?)
    }

    pub fn load(&self, load: &Load) -> Option<Loaded> {
        self.running.as_ref()?.0.load(load).ok()
    }

    /// Does what is due. Returns how long until it must be called again, if that is sooner than it will be.
    pub fn keep_up(&mut self, now: Time) -> Option<Duration> {
        let (store, upkeep) = self.at(now)?;
        upkeep.do_what_is_due(store);
        let due_in = upkeep.due_in(store);
        (self.wakes_at <= now || now + due_in < self.wakes_at).then(|| {
            self.wakes_at = now + due_in;
            due_in
        })
    }

    /// On a volume of `size` bytes that holds nothing else.
    pub fn new_inbox_room(&mut self, size: Option<u64>) -> Option<u64> {
        let size = size.unwrap_or(1 << 40);
        let free = size.saturating_sub(self.bytes());
        let (store, upkeep) = self.running.as_mut()?;
        upkeep.new_inbox_room_on(store.disk().ok()?.on_volume(size, free), store)
    }

    pub fn bytes(&self) -> u64 {
        let files = self.dir.path().read_dir().into_iter().flatten().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }

    /// The blocks of its file of bodies that hold something, beyond those that its mail uses.
    pub fn unerased_blocks(&self) -> Result<usize> {
        let Some((store, _)) = &self.running else { return Ok(0) };
        let bodies = std::fs::read(self.dir.path().join("bodies"))?;
        let written = bodies.chunks(BLOCK).filter(|block| block.iter().any(|byte| *byte != 0)).count();
        Ok(written.saturating_sub(store.totals().space as usize / BLOCK))
    }

    /// Whether its history has the message. `None` while the office is down.
    pub fn remembers(&self, id: MessageId) -> Result<Option<bool>> {
        self.running.as_ref().map(|(store, _)| Ok(store.reader()?.sent(id)?.is_some())).transpose()
    }
}
