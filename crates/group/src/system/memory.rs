use crate::host::Memory;
use rustix::fs::OFlags;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// POSIX shared memory, as Linux shows it. Elsewhere nothing is kept.
const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: i128 = 0x0102_1994;

pub struct SharedMemory {
    path: PathBuf,
    /// Locked, so that nobody inherits from a process that still runs.
    file: Option<File>,
}

impl SharedMemory {
    /// `None` if the folder is missing, or lies on a disk.
    pub fn named(name: &str) -> Option<Self> {
        let is_memory = i128::from(rustix::fs::statfs(FOLDER).ok()?.f_type) == TMPFS_MAGIC;
        is_memory.then(|| Self { path: Path::new(FOLDER).join(name), file: None })
    }

    /// Any user can make files in that folder.
    fn open(&mut self, creates: bool) -> io::Result<File> {
        if let Some(file) = self.file.take() {
            return Ok(file);
        }
        let mut options = File::options();
        options.read(true).write(true).create(creates).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&self.path)?;
        let about = file.metadata()?;
        if !about.is_file() || about.nlink() != 1 || about.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other("it is not this user's own file"));
        }
        file.try_lock()?;
        Ok(file)
    }
}

impl Memory for SharedMemory {
    fn take(&mut self) -> Option<Vec<u8>> {
        let (mut file, mut bytes) = (self.open(false).ok()?, Vec::new());
        // Either of the last two makes it void.
        file.read_to_end(&mut bytes).and(file.set_len(0)).and(fs::remove_file(&self.path)).ok().map(|()| bytes)
    }

    fn keep(&mut self, bytes: &[u8]) {
        let Ok(file) = self.open(true) else { return };
        let has_failed = self.file.insert(file).write_all_at(bytes, 0).is_err();
        if has_failed {
            self.take();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn it_is_inherited_once_and_only_from_a_process_that_has_ended() {
        let memory = || SharedMemory::named(&format!("splitmesh-test-{}", std::process::id())).unwrap();
        let mut first = memory();
        first.keep(b"one");
        first.keep(b"two");
        assert_eq!(memory().take(), None);
        drop(first);
        assert_eq!([memory().take(), memory().take()], [Some(b"two".to_vec()), None]);
    }
}
