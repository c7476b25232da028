//! The node's own store and upkeep, on real files and the simulation's clock.
//!
//! It takes every commit beside the model disk, which the checker reads. The office starts from it, loads its mail from it
//! and may hear its room from it, so whatever upkeep erases, forgets or miscounts shows as a breach.

use anyhow::{Result, ensure};
use splitmesh_node::net::Clock;
use splitmesh_protocol::store::{self, Change, Command, EpochState, Load, Loaded, Stored, Tables};
use splitmesh_protocol::{Incarnation, MessageId, Time};
use splitmesh_roster::Identity;
use splitmesh_store::{DiskKey, Limits, Owner, Store, Upkeep};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::time::Duration;
use tempfile::TempDir;

/// The unit in which the file of bodies is used and erased.
const BLOCK: usize = 4096;

/// A store's files, by name.
pub type Files = BTreeMap<OsString, Vec<u8>>;

pub struct RealStore {
    dir: TempDir,
    /// It stays when the office gets a new identity, as if its successor had been given the recovery key.
    key: Option<DiskKey>,
    /// The size of a volume that holds nothing else. Without one, the model's faults decide the inbox's room.
    pub volume: Option<u64>,
    limits: Limits,
    /// `None` while the office is down.
    running: Option<(Store, Upkeep)>,
    /// When the simulation will next call on it.
    wakes_at: Time,
}

impl RealStore {
    pub fn new(retention: Duration, volume: Option<u64>) -> Result<Self> {
        // A simulated crash loses no synced write, so nothing is gained by waiting for a disk.
        let dir = tempfile::tempdir_in("/dev/shm")?;
        let limits = Limits { outbox: super::UNLIMITED, retention, history_bytes: u64::MAX };
        Ok(Self { dir, key: None, volume, limits, running: None, wakes_at: Time::MAX })
    }

    /// Returns what it holds, and its running time.
    pub fn open(
        &mut self,
        owner: Owner,
        identity: &Identity,
        living: Incarnation,
        epoch_state: EpochState,
    ) -> Result<(Stored, Time)> {
        let key = self.key.get_or_insert_with(|| DiskKey::of(identity));
        let (mut store, mut stored) = Store::open(self.dir.path(), owner, key, living, self.limits)?;
        let now = store.totals().running_time;
        store.set_clock(Clock::stopped_at(now));
        // The model knows whether this is a first store, and whether a copy was put back by `restore`.
        stored.header.epoch_state = epoch_state;
        let mut commit = store.begin()?;
        Tables::header(&mut commit).epoch_state = epoch_state;
        commit.finish()?;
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

    /// Each command comes with the time that its office had heard, and with what the model made of it.
    pub fn commit(&mut self, context: &store::Context, batch: &[(Command, Option<Time>, Vec<Change>)]) -> Result<()> {
        let Some((store, _)) = self.at(context.now) else { return Ok(()) };
        store.set_clock(Clock::stopped_after_sleep(context.now, context.slept));
        let mut commit = store.begin()?;
        for (command, heard_time, expected) in batch {
            commit.hear_time(*heard_time);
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
        upkeep.do_what_is_due(store).expect("the simulated disk does not fail");
        let due_in = upkeep.due_in(store);
        (self.wakes_at <= now || now + due_in < self.wakes_at).then(|| {
            self.wakes_at = now + due_in;
            due_in
        })
    }

    pub fn new_inbox_room(&mut self) -> Option<u64> {
        let size = self.volume?;
        let free = size.saturating_sub(self.bytes());
        let (store, upkeep) = self.running.as_mut()?;
        upkeep.new_inbox_room_on(store.disk().ok()?.on_volume(size, free), store)
    }

    /// As a snapshot of the disk would take them.
    pub fn files(&self) -> Result<Files> {
        self.dir
            .path()
            .read_dir()?
            .map(|file| file.and_then(|file| Ok((file.file_name(), fs::read(file.path())?))))
            .map(|file| Ok(file?))
            .collect()
    }

    /// The office must be down.
    pub fn go_back_to(&mut self, files: &Files) -> Result<()> {
        self.dir.path().read_dir()?.try_for_each(|file| fs::remove_file(file?.path()))?;
        Ok(files.iter().try_for_each(|(name, bytes)| fs::write(self.dir.path().join(name), bytes))?)
    }

    pub fn bytes(&self) -> u64 {
        let files = self.dir.path().read_dir().into_iter().flatten().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }

    /// The blocks of its file of bodies that hold something, beyond those that its mail uses.
    pub fn unerased_blocks(&self) -> Result<usize> {
        let Some((store, _)) = &self.running else { return Ok(0) };
        let bodies = fs::read(self.dir.path().join("bodies"))?;
        let written = bodies.chunks(BLOCK).filter(|block| block.iter().any(|byte| *byte != 0)).count();
        Ok(written.saturating_sub(store.totals().space as usize / BLOCK))
    }

    /// Whether its history has the message. `None` while the office is down.
    pub fn remembers(&self, id: MessageId) -> Result<Option<bool>> {
        self.running.as_ref().map(|(store, _)| Ok(store.reader()?.sent(id)?.is_some())).transpose()
    }
}
