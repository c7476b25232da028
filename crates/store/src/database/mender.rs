//! Undoes damage under a running store. Every connection of the process tells it
//! what it writes to the log, and asks it before it believes a bad read. So the sums never take in what has gone bad, and
//! no caller meets damage that they can mend. See journal/mending-while-running.md.

use super::Database;
use super::pages::{Outcome, Page, Written};
use super::parity::{Image, Parity, SummedLog};
use crate::{Result, database};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// By folder. SQLite gives a file nothing but its name.
static MENDERS: Mutex<BTreeMap<PathBuf, Weak<Mender>>> = Mutex::new(BTreeMap::new());

pub struct Mender {
    dir: PathBuf,
    checksum_key: u32,
    /// It stays open without the sums too, since closing it would end SQLite's locks.
    image: Image,
    sums: Mutex<Option<Box<Sums>>>,
    /// Held through the work of a member's syncer.
    is_alone: Mutex<bool>,
    mends_reads: AtomicBool,
}

struct Sums {
    log: SummedLog,
    parity: Parity,
}

impl Mender {
    /// It has no sums yet, and must outlive the connection.
    pub fn register(dir: &Path, db: &Database) -> Result<Arc<Self>> {
        let (dir, checksum_key, image) = (dir.canonicalize()?, database::checksum_key(db)?, Image::open(dir)?);
        let image = image.knowing(Written::of(&dir, Some(checksum_key)));
        let (sums, is_alone, mends_reads) = Default::default();
        let mender = Arc::new(Self { dir: dir.clone(), checksum_key, image, sums, is_alone, mends_reads });
        let mut menders = MENDERS.lock();
        menders.retain(|_, mender| mender.strong_count() > 0);
        menders.insert(dir, Arc::downgrade(&mender));
        Ok(mender)
    }

    pub fn of(dir: &Path) -> Option<Arc<Self>> {
        MENDERS.lock().get(dir)?.upgrade()
    }

    /// Gives the pages of the schema and the keyring, if they are sound.
    pub fn keep_sums(&self, db: &Database, is_alone: bool) -> Result<Option<[Page; 2]>> {
        *self.is_alone.lock() = is_alone;
        self.mends_reads.store(is_alone, Relaxed);
        if self.sums.lock().is_none() {
            let log = SummedLog::open(&self.dir, db.log_frames()?)?;
            let parity = Parity::open(&self.dir, self.image.clone(), self.checksum_key, &log);
            *self.sums.lock() = Some(Box::new(Sums { log, parity }));
        }
        Ok(self.sums.lock().as_ref().and_then(|sums| sums.parity.first_pages()))
    }

    /// A member with company copies another's database if it can, since its commits would wait while it mends.
    pub fn mend_from_now_on(&self) {
        self.mends_reads.store(true, Relaxed);
    }

    #[cfg(test)]
    pub fn end_sums(&self) {
        *self.sums.lock() = None;
    }

    pub fn unless_alone<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let is_alone = self.is_alone.lock();
        (!*is_alone).then(work)
    }

    /// `bytes` are the log's header, or whole frames.
    pub fn write_log(&self, bytes: &[u8], offset: u64, write: impl FnOnce() -> Outcome) -> Outcome {
        let mut sums = self.sums.lock();
        let Some(Sums { log, parity }) = sums.as_deref_mut() else { return write() };
        if offset == 0 {
            parity.end_log(log);
        }
        log.write(bytes, offset, write)
    }

    /// Shows the log's sums as of the last commit.
    pub fn with_log<T>(&self, db: &Database, look: impl FnOnce(&SummedLog) -> T) -> Result<Option<T>> {
        let (frames, mut sums) = (db.log_frames()?, self.sums.lock());
        Ok(sums.as_mut().map(|sums| sums.log.commit(frames).map(|()| look(&sums.log))).transpose()?)
    }

    /// Has the parity take in all that has been committed. A checkpoint after a failure would leave it behind.
    pub fn cover(&self, db: &Database) -> Result<()> {
        let salt = self.sums.lock().as_ref().map(|sums| sums.log.sums().salt());
        let (frames, mut sums) = (db.log_frames()?, self.sums.lock());
        let Some(Sums { log, parity }) = sums.as_deref_mut() else { return Ok(()) };
        if salt != Some(log.sums().salt()) {
            return Err(io::Error::other("another thread has started the log afresh").into());
        }
        log.commit(frames)?;
        Ok(parity.cover(log)?)
    }

    pub fn note_copied(&self, number: u32) {
        self.sums.lock().iter_mut().for_each(|sums| sums.parity.note_copied(number));
    }

    /// For a connection that has failed to open. Says whether to try again.
    pub fn mend_first_page(dir: &Path) -> io::Result<bool> {
        Self::of(&dir.canonicalize()?).map_or(Ok(false), |mender| mender.mend(mender.checksum_key, Some(1)))
    }

    /// For a bad page of the database with that key, or of its log if it has no number. Says whether to read it again.
    /// An error leaves open whether it can be mended.
    pub fn mend(&self, key: u32, number: Option<u32>) -> io::Result<bool> {
        let mut sums = self.sums.lock();
        let Some(Sums { log, parity }) =
            sums.as_deref_mut().filter(|_| key == self.checksum_key && self.mends_reads.load(Relaxed))
        else {
            return Ok(false);
        };
        log.mend()?;
        number.map_or(Ok(()), |number| parity.mend_page(number)).map(|()| true)
    }
}
