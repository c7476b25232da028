//! Tells a sector that can never be read from an error that passes, which must cost no mail.

use crate::database::commit_count;
use crate::{Error, Result};
use parking_lot::Mutex;
use rustix::fs::{Advice, SeekFrom, fadvise, seek};
use splitmesh_placement::BLOCK;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);
const FEWEST_FAILURES: u32 = 3;

/// Names stored bytes, in any file: their salt and their offset.
pub type Place = ([u8; 16], u64);

/// Since when and how often each has failed while other reads worked. All connections of the process add to it.
static FAILING: Mutex<BTreeMap<Place, (Instant, u32)>> = Mutex::new(BTreeMap::new());

pub fn note_read(place: Place) {
    FAILING.lock().remove(&place);
}

/// Says whether the failure has now proved to last.
pub fn note_failure(place: Place, file: &File) -> bool {
    if !can_read_elsewhere(file) {
        return false;
    }
    let mut failing = FAILING.lock();
    let (since, failures) = failing.entry(place).or_insert((Instant::now(), 0));
    *failures = failures.saturating_add(1);
    *failures >= FEWEST_FAILURES && since.elapsed() >= PATIENCE
}

/// For a copy of the whole store, which cannot come back to a read later.
pub fn insist<T>(file: &File, read: impl Fn() -> Result<T>) -> Result<T> {
    let since = Instant::now();
    loop {
        match read() {
            Err(Error::Io(_)) if since.elapsed() < PATIENCE && can_read_elsewhere(file) => {
                std::thread::sleep(PATIENCE / FEWEST_FAILURES);
            }
            Err(Error::Io(error)) if can_read_elsewhere(file) => {
                tracing::warn!(%error, "a sector of `bodies` cannot be read, so what lies there counts as damaged");
                return Err(Error::damaged("a sector cannot be read"));
            }
            read => return read,
        }
    }
}

#[repr(align(4096))]
pub struct AlignedBlock(pub [u8; BLOCK as usize]);

impl Default for AlignedBlock {
    fn default() -> Self {
        Self([0; _])
    }
}

/// The same file, for reads of aligned blocks that reach the disk. `None` if its file system has no such reads.
pub fn past_the_cache(file: &File) -> Option<File> {
    File::options().read(true).custom_flags(libc::O_DIRECT).open(path_of(file)).ok()
}

/// The bad sector may be all that the file has at either end, so the count of commits beside it will do too.
pub fn can_read_elsewhere(file: &File) -> bool {
    let count = || File::open(fs::read_link(path_of(file))?.with_file_name(commit_count::FILE));
    can_read_an_end(file) || count().is_ok_and(|count| can_read_an_end(&count))
}

pub(super) fn path_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// The read must reach the disk: the kernel's copy, or a hole, would hide one that has gone.
fn can_read_an_end(file: &File) -> bool {
    // For a file system that has no direct reads. The kernel can keep a part that is smaller than its unit.
    let _ = fadvise(file, 0, None, Advice::DontNeed);
    let direct = past_the_cache(file);
    let (file, mut block) = (direct.as_ref().unwrap_or(file), AlignedBlock::default());
    let last = file.metadata().map_or(0, |file| file.len().saturating_sub(1));
    let mut data = [0, last].into_iter().filter_map(|offset| seek(file, SeekFrom::Data(offset)).ok());
    data.any(|offset| file.read_at(&mut block.0, offset / BLOCK * BLOCK).is_ok_and(|bytes| bytes > 0))
}
