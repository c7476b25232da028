//! Keeps each office's last start on the relay's disk, so that a restart does not forget it.
//!
//! Each office has a place of its own in the file. One that is torn or out of date only makes this relay no witness.

use crate::folder::Folder;
use anyhow::Result;
use splitmesh_protocol::{Relay, Served};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// An entry, `true`, zeros, and a hash of those.
const PLACE: usize = 128;
const HASHED: usize = PLACE - 16;
const RETRY: Duration = Duration::from_secs(10);
/// Nothing waits for that sync, and offices on the same disk wait behind it: journal/syncs.md.
const SYNC_NEWS_WITHIN: Duration = Duration::from_secs(5);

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
    let (mut writer, mut is_failing, mut is_stopping) = (Writer::default(), false, false);
    while !is_stopping {
        let pause = if is_failing { RETRY } else { writer.sync_due_in(Instant::now()) };
        is_stopping = woken.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Disconnected);
        writer.unwritten.append(&mut shared.lock().unwrap_or_else(PoisonError::into_inner));
        let saved = writer.save(folder, Instant::now(), is_stopping);
        if let Some(error) = saved.as_ref().err().filter(|_| !is_failing) {
            tracing::warn!(%error, "cannot save the offices' starts, so a restart would forget them");
        }
        is_failing = saved.is_err();
    }
}

/// Writes all at once, and syncs a new start at once. News of how far a start has got waits for company.
#[derive(Default)]
struct Writer {
    unwritten: Unsaved,
    unsynced: Unsaved,
    sync_at: Option<Instant>,
}

impl Writer {
    fn sync_due_in(&self, now: Instant) -> Duration {
        self.sync_at.map_or(Duration::MAX, |at| at.saturating_duration_since(now))
    }

    fn save(&mut self, folder: &Folder, now: Instant, is_last: bool) -> io::Result<()> {
        if self.unwritten.is_empty() && self.unsynced.is_empty() {
            return Ok(());
        }
        self.write_and_sync(folder, now, is_last).inspect_err(|_| {
            // After a failed sync, Linux takes the pages for written.
            self.unsynced.append(&mut self.unwritten);
            self.unwritten = std::mem::take(&mut self.unsynced);
        })
    }

    fn write_and_sync(&mut self, folder: &Folder, now: Instant, is_last: bool) -> io::Result<()> {
        let file = open(folder)?;
        for (office, served) in &self.unwritten {
            let is_same_start = read(&file, *office).is_some_and(|known| known.is_same_start(served));
            let at = if is_same_start { now + SYNC_NEWS_WITHIN } else { now };
            self.sync_at = Some(self.sync_at.map_or(at, |earlier| earlier.min(at)));
            write(&file, *office, served)?;
        }
        self.unsynced.extend(std::mem::take(&mut self.unwritten));
        if is_last || self.sync_due_in(now).is_zero() {
            file.sync_data()?;
            *self = Self::default();
        }
        Ok(())
    }
}

fn offset_of(office: OfficeId) -> u64 {
    u64::from(office.0) * PLACE as u64
}

fn read(file: &File, office: OfficeId) -> Option<Served> {
    let mut place = [0; PLACE];
    file.read_exact_at(&mut place, offset_of(office)).ok()?;
    let (entry, hash) = place.split_at(HASHED);
    let (served, counts_keyings): (Served, bool) =
        postcard::from_bytes(entry).ok().filter(|_| blake3::hash(entry).as_bytes().starts_with(hash))?;
    // Version 0.5 wrote no `true`, and had a message's order in that field.
    Some(if counts_keyings { served } else { served.without_keyings() })
}

fn open(folder: &Folder) -> io::Result<File> {
    let path = &folder.starts_path();
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    // Once a file's times have been read, a sync may have to write its inode too.
    if (&file).seek(SeekFrom::End(0))? == 0 {
        folder.give_to_owner(path)?;
        splitmesh_durable::sync_name(path)?;
    }
    Ok(file)
}

fn write(file: &File, office: OfficeId, served: &Served) -> io::Result<()> {
    let mut place = [0; PLACE];
    let (entry, hash) = place.split_at_mut(HASHED);
    postcard::to_slice(&(served, true), entry).map_err(io::Error::other)?;
    hash.copy_from_slice(&blake3::hash(entry).as_bytes()[..PLACE - HASHED]);
    file.write_all_at(&place, offset_of(office))
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_protocol::wire::StartRank;

    const OFFICE: OfficeId = OfficeId(3);

    fn served(number: u64, received: u64) -> Served {
        let start =
            StartRank { epoch: 0, number, received: (0, received), accepted: None, incarnation: None, keyings: None };
        postcard::from_bytes(postcard::to_slice(&([7u8; 32], number, start), &mut [0; PLACE]).unwrap()).unwrap()
    }

    #[test]
    fn all_is_written_at_once_and_only_news_of_mail_waits_for_its_sync() {
        let (dir, mut writer, began) = (tempfile::tempdir().unwrap(), Writer::default(), Instant::now());
        let folder = Folder::at(dir.path());
        let steps = [(0, served(1, 0)), (1, served(1, 1)), (5, served(1, 2)), (6, served(1, 3)), (7, served(2, 3))];
        let are_synced = steps.map(|(seconds, served)| {
            writer.unwritten.insert(OFFICE, served);
            writer.save(&folder, began + Duration::from_secs(seconds), false).unwrap();
            assert_eq!(read(&open(&folder).unwrap(), OFFICE), Some(served));
            writer.unsynced.is_empty()
        });
        assert_eq!(are_synced, [true, false, false, true, true]);
    }

    #[test]
    fn what_a_failure_left_unsynced_is_written_again() {
        let (dir, mut writer, now) = (tempfile::tempdir().unwrap(), Writer::default(), Instant::now());
        let folder = Folder::at(dir.path());
        writer.unsynced.insert(OFFICE, served(1, 1));
        std::fs::create_dir(folder.starts_path()).unwrap();
        assert!(writer.save(&folder, now, true).is_err());
        std::fs::remove_dir(folder.starts_path()).unwrap();
        writer.save(&folder, now, true).unwrap();
        assert_eq!(read(&open(&folder).unwrap(), OFFICE), Some(served(1, 1)));
    }
}
