//! The share log on disk: a file for each slow transfer, under a key of its own.
//!
//! ```text
//! salt | record of the name | record of a frame | ...        record: length | sealed bytes
//! ```
//!
//! The key is made from the office's disk key and the salt, so overwriting the salt erases the file. Nothing is synced
//! before that, since a frame that a crash loses is only sent again.

use parking_lot::Mutex;
use splitmesh_protocol::wire::TransferId;
use splitmesh_protocol::{LogName, MAX_FRAME, ShareLog};
use splitmesh_roster::OfficeId;
use splitmesh_store::{DiskKey, ValueKey, random};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const PREFIX: &str = "arriving-";
const BLOCK: u64 = 4096;
const SALT_LEN: usize = 32;

pub struct ShareFiles {
    folder: PathBuf,
    disk_key: DiskKey,
    files: Mutex<BTreeMap<LogName, ShareFile>>,
    /// Outside the lock, which is held across writes.
    disk: AtomicU64,
}

/// It is opened for each use, since a hub can have thousands.
struct ShareFile {
    path: PathBuf,
    key: ValueKey,
    first_frame_at: u64,
    /// Its length, and a block for rounding.
    disk: u64,
}

impl ShareFiles {
    /// Erases the files that have not been written to within `life`, or that `disk_key` does not open.
    pub fn open(folder: &Path, disk_key: &DiskKey, life: Duration) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for path in paths(folder)? {
            let is_fresh = path.metadata()?.modified()?.elapsed().unwrap_or_default() < life;
            match ShareFile::open(&path, disk_key).filter(|(name, _)| is_fresh && !files.contains_key(name)) {
                Some((name, file)) => _ = files.insert(name, file),
                None => erase(&path)?,
            }
        }
        let disk = AtomicU64::new(files.values().map(|file| file.disk).sum());
        Ok(Self { folder: folder.into(), disk_key: disk_key.clone(), disk, files: Mutex::new(files) })
    }

    pub fn erase_all(folder: &Path) -> io::Result<()> {
        paths(folder)?.iter().try_for_each(|path| erase(path))
    }

    pub fn names(&self) -> Vec<LogName> {
        self.files.lock().keys().copied().collect()
    }
}

fn paths(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let ours = entries.into_iter().filter(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX));
    Ok(ours.map(|entry| entry.path()).collect())
}

fn erase(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    // The frames go first, or the sync would write them all out.
    file.set_len(SALT_LEN as u64)?;
    let overwritten = file.write_all_at(&[0; SALT_LEN], 0).and_then(|()| file.sync_data());
    fs::remove_file(path).and(overwritten)
}

fn key_for(disk_key: &DiskKey, salt: [u8; SALT_LEN]) -> ValueKey {
    ValueKey::derive("splitmesh 4 share log", &[disk_key.0, salt].concat())
}

fn record(sealed: Vec<u8>) -> Vec<u8> {
    [&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat()
}

/// The sealed bytes of the record at `at`, and where the next begins.
fn read_record(file: &File, at: u64) -> Option<(Vec<u8>, u64)> {
    let mut len = [0; 4];
    file.read_exact_at(&mut len, at).ok()?;
    let mut sealed = vec![0; Some(u32::from_le_bytes(len) as usize).filter(|len| *len <= 2 * MAX_FRAME)?];
    file.read_exact_at(&mut sealed, at + 4).ok()?;
    let next = at + 4 + sealed.len() as u64;
    Some((sealed, next))
}

impl ShareFile {
    fn create(folder: &Path, disk_key: &DiskKey, name: LogName) -> io::Result<Self> {
        let (salt, path) = (random()?, folder.join(format!("{PREFIX}{:016x}", u64::from_le_bytes(random()?))));
        let key = key_for(disk_key, salt);
        let header = [&salt[..], &record(key.seal(&(name.from, name.transfer.0)))].concat();
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        file.write_all(&header).inspect_err(|_| _ = fs::remove_file(&path))?;
        Ok(Self { path, key, first_frame_at: header.len() as u64, disk: 0 })
    }

    fn open(path: &Path, disk_key: &DiskKey) -> Option<(LogName, Self)> {
        let (file, mut salt) = (File::open(path).ok()?, [0; SALT_LEN]);
        file.read_exact_at(&mut salt, 0).ok()?;
        let (key, (sealed, first_frame_at)) = (key_for(disk_key, salt), read_record(&file, SALT_LEN as u64)?);
        let (from, transfer): (OfficeId, u64) = key.open(&sealed)?;
        let disk = file.metadata().ok()?.len() + BLOCK;
        Some((LogName { from, transfer: TransferId(transfer) }, Self { path: path.into(), key, first_frame_at, disk }))
    }
}

impl ShareLog for ShareFiles {
    fn append(&self, name: LogName, frame: &[u8]) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = match files.entry(name) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(ShareFile::create(&self.folder, &self.disk_key, name)?),
        };
        let record = record(file.key.seal(&frame));
        let growth = record.len() as u64 + if file.disk == 0 { file.first_frame_at + BLOCK } else { 0 };
        file.disk += growth;
        self.disk.fetch_add(growth, Relaxed);
        File::options().append(true).open(&file.path)?.write_all(&record)
    }

    fn read(&self, name: LogName, cursor: u64) -> Option<(Vec<u8>, u64)> {
        let files = self.files.lock();
        let ShareFile { path, key, first_frame_at, .. } = files.get(&name)?;
        let (file, at) = (File::options().read(true).write(true).open(path).ok()?, cursor.max(*first_frame_at));
        let frame = read_record(&file, at).and_then(|(sealed, next)| Some((key.open(&sealed)?, next)));
        // A record that a crash has torn would hide all that is appended after it.
        if frame.is_none() && file.metadata().ok()?.len() > at {
            file.set_len(at).ok()?;
        }
        frame
    }

    fn erase(&self, name: LogName) -> io::Result<()> {
        let Some(file) = self.files.lock().remove(&name) else { return Ok(()) };
        let erased = erase(&file.path);
        self.disk.fetch_sub(file.disk, Relaxed);
        erased
    }

    fn disk(&self) -> u64 {
        self.disk.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: LogName = LogName { from: OfficeId(7), transfer: TransferId(9) };
    const KEY: DiskKey = DiskKey([1; 32]);
    const DAY: Duration = Duration::from_secs(24 * 3600);

    fn frames(files: &ShareFiles) -> Vec<Vec<u8>> {
        let read = std::iter::successors(files.read(NAME, 0), |(_, next)| files.read(NAME, *next));
        read.map(|(frame, _)| frame).collect()
    }

    fn folder_with_two_frames() -> (tempfile::TempDir, PathBuf) {
        let folder = tempfile::tempdir().unwrap();
        let files = ShareFiles::open(folder.path(), &KEY, DAY).unwrap();
        [5, 6].into_iter().for_each(|byte| files.append(NAME, &[byte; 3000]).unwrap());
        let path = paths(folder.path()).unwrap().remove(0);
        (folder, path)
    }

    #[test]
    fn frames_are_never_plain_on_disk_and_outlive_a_torn_write() {
        let (folder, path) = folder_with_two_frames();
        let on_disk = fs::read(&path).unwrap();
        assert!(!on_disk.windows(16).any(|bytes| bytes == [5; 16]));
        fs::write(&path, &on_disk[..on_disk.len() - 1]).unwrap();
        let files = ShareFiles::open(folder.path(), &KEY, DAY).unwrap();
        assert_eq!((files.names(), frames(&files)), (vec![NAME], vec![vec![5; 3000]]));
        files.append(NAME, &[7; 10]).unwrap();
        assert_eq!(frames(&files), [vec![5; 3000], vec![7; 10]]);
    }

    #[test]
    fn a_file_is_erased_on_request_when_it_is_old_and_when_the_key_is_another() {
        let ways: [fn(&Path) -> io::Result<()>; 4] = [
            |folder| ShareFiles::open(folder, &KEY, DAY)?.erase(NAME),
            |folder| ShareFiles::open(folder, &KEY, Duration::ZERO).map(drop),
            |folder| ShareFiles::open(folder, &DiskKey([2; 32]), DAY).map(drop),
            ShareFiles::erase_all,
        ];
        for way in ways {
            let (folder, path) = folder_with_two_frames();
            let still_open = File::open(&path).unwrap();
            way(folder.path()).unwrap();
            assert_eq!(io::read_to_string(still_open).unwrap().as_bytes(), [0; SALT_LEN]);
            assert!(!path.exists());
        }
    }
}
