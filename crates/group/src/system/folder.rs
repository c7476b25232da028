use super::memory::SharedMemory;
use crate::host::{Disk, Memory, is_bad_sector};
use futures_util::future::BoxFuture;
use rustix::fs::{Advice, fadvise, fstatvfs};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How far a file is filled with zeros beyond its last write.
const LEAST_AHEAD: u64 = 64 << 10;
const MOST_AHEAD: u64 = 512 << 10;
/// Of a place that fails. A disk can take seconds for each.
const MOST_READS: u32 = 20;
const READS_WITHIN: Duration = Duration::from_secs(5);

pub struct Folder {
    path: PathBuf,
    /// Holds the lock.
    handle: Arc<File>,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|_| io::Error::other(format!("another process is using {}", path.display())))?;
        Ok(Self { path: path.into(), handle: Arc::new(handle) })
    }

    fn on_thread<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path, &File) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (path, folder) = (self.path.join(name), self.handle.clone());
        Box::pin(async move { tokio::task::spawn_blocking(move || work(&path, &folder)).await? })
    }
}

/// A start gives up what lies beyond a bad sector, so neither an error that passes nor an outage may read as one.
fn insist(path: &Path, mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let (mut tries, began) = (1..MOST_READS, Instant::now());
    loop {
        match read() {
            Err(error) if is_bad_sector(&error) && !can_read_beside(path) => {
                return Err(io::Error::other(format!("no file of the members' log can be read: {error}")));
            }
            Err(error) if is_bad_sector(&error) && tries.next().is_some() && began.elapsed() < READS_WITHIN => {}
            outcome => return outcome,
        }
    }
}

/// Whether the disk itself gives either end of any file in that one's folder.
fn can_read_beside(path: &Path) -> bool {
    let files = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    files.filter_map(|entry| File::open(entry.ok()?.path()).ok()).any(|file| {
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
        let last = file.metadata().map_or(0, |file| file.len().saturating_sub(1));
        [0, last].into_iter().any(|offset| file.read_exact_at(&mut [0], offset).is_ok())
    })
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn free_bytes(&self) -> u64 {
        fstatvfs(&self.handle).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    fn read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        self.on_thread(name, move |path, _| {
            let file = File::open(path)?;
            let mut bytes = vec![0; range.end.min(file.metadata()?.len()).saturating_sub(range.start) as usize];
            insist(path, || file.read_exact_at(&mut bytes, range.start))?;
            Ok(bytes)
        })
    }

    fn write(&self, name: &str, offset: u64, bytes: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        self.on_thread(name, move |path, folder| {
            let file = File::options().write(true).create(offset == 0).truncate(false).mode(0o600).open(path)?;
            file.write_all_at(&bytes, offset)?;
            let end = offset + bytes.len() as u64;
            // An overwrite syncs several times faster than an append. A disk too full for this only stays slower.
            if file.metadata()?.len() <= end {
                _ = file.write_all_at(&vec![0; end.clamp(LEAST_AHEAD, MOST_AHEAD) as usize], end);
            }
            file.sync_data()?;
            // These pages are almost never read. Freed at once, they serve the next write, and evict nothing.
            fadvise(&file, 0, NonZeroU64::new(end), Advice::DontNeed)?;
            if offset == 0 {
                folder.sync_all()?;
            }
            Ok(bytes)
        })
    }

    fn settle(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.on_thread(name, |path, folder| {
            let file = File::open(path)?;
            file.sync_data()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            folder.sync_all()
        })
    }

    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.on_thread(name, |path, _| fs::remove_file(path))
    }

    fn memory(&self, name: &str) -> Box<dyn Memory> {
        SharedMemory::named(name).map_or(Box::new(()), |memory| Box::new(memory))
    }
}
