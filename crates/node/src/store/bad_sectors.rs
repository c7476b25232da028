//! Tells a sector that can never be read from an error that passes, which must cost no mail.

use super::{Error, Result};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use splitmesh_placement::BLOCK;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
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

/// Either end of the file will do, since one of them may be the bad sector.
fn can_read_elsewhere(file: &File) -> bool {
    let last = file.metadata().map_or(0, |file| file.len().saturating_sub(1) / BLOCK * BLOCK);
    [0, last].into_iter().any(|offset| {
        // The kernel's copy would hide a disk that has gone.
        let _ = fadvise(file, offset, BLOCK.try_into().ok(), Advice::DontNeed);
        file.read_exact_at(&mut [0], offset).is_ok()
    })
}
