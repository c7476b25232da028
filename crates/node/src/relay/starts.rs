//! Keeps each office's last start on the relay's disk, so that a restart does not forget it.
//!
//! Each office has a place of its own in the file. One that is torn or out of date only makes this relay no witness.

use crate::folder::Folder;
use anyhow::Result;
use splitmesh_protocol::{Relay, Served};
use splitmesh_roster::{OfficeId, Roster};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

/// An entry, `true`, zeros, and a hash of those.
const PLACE: usize = 128;
const HASHED: usize = PLACE - 16;
const RETRY: Duration = Duration::from_secs(10);

type Unsaved = BTreeMap<OfficeId, Served>;

pub struct Starts {
    unsaved: Arc<Mutex<Unsaved>>,
    writer: Option<(SyncSender<()>, JoinHandle<()>)>,
}

impl Starts {
    /// Gives the relay what the file has. A relay whose disk fails still forwards.
    pub fn open(dir: &Path, relay: &mut Relay) -> Result<Self> {
        let folder = Folder::at(dir);
        if let Ok(file) = File::open(folder.starts_path()) {
            let offices = relay.roster().offices().map(|(office, _)| office);
            let served: Vec<_> = offices.filter_map(|office| Some((office, read(&file, office)?))).collect();
            relay.restore_served(served);
        }
        let (unsaved, (wake, woken)) = (Arc::default(), mpsc::sync_channel(1));
        let shared = Arc::clone(&unsaved);
        let thread = std::thread::Builder::new().name("starts".into()).spawn(move || run(&folder, &shared, &woken))?;
        Ok(Self { unsaved, writer: Some((wake, thread)) })
    }

    /// It does not wait for the disk.
    pub fn save(&self, relay: &mut Relay) {
        while let Some((office, served)) = relay.poll_served() {
            self.unsaved.lock().unwrap_or_else(PoisonError::into_inner).insert(office, served);
            self.writer.iter().for_each(|(wake, _)| _ = wake.try_send(()));
        }
    }
}

impl Drop for Starts {
    fn drop(&mut self) {
        if let Some((wake, thread)) = self.writer.take() {
            drop(wake);
            let _ = thread.join();
        }
    }
}

fn run(folder: &Folder, shared: &Mutex<Unsaved>, woken: &Receiver<()>) {
    let (mut unsaved, mut is_failing) = (Unsaved::new(), false);
    while woken.recv_timeout(if is_failing { RETRY } else { Duration::MAX })
        != Err(mpsc::RecvTimeoutError::Disconnected)
    {
        unsaved.append(&mut shared.lock().unwrap_or_else(PoisonError::into_inner));
        let written = write(folder, &unsaved);
        match &written {
            Ok(()) => unsaved.clear(),
            Err(_) if is_failing => {}
            Err(error) => tracing::warn!(%error, "cannot save the offices' starts, so a restart would forget them"),
        }
        is_failing = written.is_err();
    }
}

fn offset_of(office: OfficeId) -> u64 {
    u64::from(office.0) * PLACE as u64
}

/// Whether version 0.5 served an office from this folder, whose place has not been written since.
pub fn has_entry_of_earlier_version(folder: &Folder, roster: &Roster) -> bool {
    let Ok(file) = File::open(folder.starts_path()) else { return false };
    roster.offices().any(|(office, _)| matches!(read_place(&file, office), Some((_, false))))
}

fn read_place(file: &File, office: OfficeId) -> Option<(Served, bool)> {
    let mut place = [0; PLACE];
    file.read_exact_at(&mut place, offset_of(office)).ok()?;
    let (entry, hash) = place.split_at(HASHED);
    postcard::from_bytes(entry).ok().filter(|_| blake3::hash(entry).as_bytes().starts_with(hash))
}

fn read(file: &File, office: OfficeId) -> Option<Served> {
    let (served, counts_keyings) = read_place(file, office)?;
    // Version 0.5 wrote no `true`, and had a message's order in that field.
    Some(if counts_keyings { served } else { served.without_keyings() })
}

fn write(folder: &Folder, unsaved: &Unsaved) -> io::Result<()> {
    let path = &folder.starts_path();
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    if file.metadata()?.len() == 0 {
        folder.give_to_owner(path)?;
        splitmesh_durable::sync_name(path)?;
    }
    for (office, served) in unsaved {
        let mut place = [0; PLACE];
        let (entry, hash) = place.split_at_mut(HASHED);
        postcard::to_slice(&(served, true), entry).map_err(io::Error::other)?;
        hash.copy_from_slice(&blake3::hash(entry).as_bytes()[..PLACE - HASHED]);
        file.write_all_at(&place, offset_of(*office))?;
    }
    file.sync_data()
}
