//! Keeps a running store's redo log and parity. Every connection of the process tells it what it writes to the WAL, has it
//! flush where SQLite would sync, and asks it before it believes a bad read. So neither takes in what has gone bad, and no
//! caller meets damage that they can mend. See journal/mending-while-running.md.

use super::Database;
use super::commit_count::Standing;
use super::pages::{FRAME_BYTES, Failure, LOG_HEADER_BYTES, Outcome, Page, VERSIONS_FILE, Written};
use super::parity::{Image, Parity};
use super::redo::Redo;
use super::wal::{self, Commits, FrameBytes, Wal};
use crate::content::write_behind::PendingSync;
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
    checksum_key: u32,
    files: Mutex<Files>,
    /// Taken before `files`. A member's commits go on while it takes in a flush.
    parity: Mutex<Box<Parity>>,
    /// Held through a flush, and taken before `files`. A member's commits go on meanwhile.
    flushing: Mutex<()>,
    content_sync: Mutex<Option<PendingSync>>,
    /// Held through the work of a member's syncer.
    is_alone: Mutex<bool>,
    mends_reads: AtomicBool,
}

struct Files {
    wal: Wal,
    redo: Redo,
}

impl Mender {
    /// It must outlive the connection, since closing the database's file would end SQLite's locks.
    ///
    /// The last incarnation may have left a commit whose flush never came or failed, and this one is about to act on it.
    /// So it flushes that again.
    pub fn register(dir: &Path, db: &Database) -> Result<Arc<Self>> {
        let (dir, checksum_key) = (dir.canonicalize()?, database::checksum_key(db)?);
        let wal = Wal::read(&dir, |_, _, _| true)?;
        if wal.committed().len() as u64 != db.log_frames()? {
            return Err(wal::unsteady().into());
        }
        wal.file.sync_all()?;
        [super::redo::FILE, VERSIONS_FILE]
            .iter()
            .try_for_each(|name| database::open_private(&dir.join(name)).map(drop))?;
        database::sync_folder(&dir)?;
        let mut redo = Redo::open(&dir, checksum_key, &wal)?;
        let flushed = redo.begin_flush(&wal).map_or(Ok(()), |flush| flush.run().map(|end| redo.end_flush(&flush, end)));
        // An office must start on a full disk, or nobody could collect the mail that fills it. The next flush makes up for it.
        wal::unless_full(flushed, || redo.let_wal_stand_in(&dir, &wal))?;
        let image = Image::open(&dir)?.knowing(Written::of(&dir, Some(checksum_key)));
        let parity = Parity::open(&dir, image, checksum_key, wal.commits());
        let (flushing, content_sync, is_alone, mends_reads) = Default::default();
        let (files, parity) = (Mutex::new(Files { wal, redo }), Mutex::new(Box::new(parity)));
        let mender = Arc::new(Self { checksum_key, files, parity, flushing, content_sync, is_alone, mends_reads });
        let mut menders = MENDERS.lock();
        menders.retain(|_, mender| mender.strong_count() > 0);
        menders.insert(dir, Arc::downgrade(&mender));
        Ok(mender)
    }

    pub fn of(dir: &Path) -> Option<Arc<Self>> {
        MENDERS.lock().get(dir)?.upgrade()
    }

    pub fn set_alone(&self, is_alone: bool) {
        *self.is_alone.lock() = is_alone;
        self.mends_reads.store(is_alone, Relaxed);
    }

    /// Those of the schema and the keyring, if they are sound.
    pub fn first_pages(&self) -> Option<[Page; 2]> {
        self.parity.lock().first_pages()
    }

    /// A member with company copies another's database if it can, since its commits would wait while it mends.
    pub fn mend_from_now_on(&self) {
        self.mends_reads.store(true, Relaxed);
    }

    pub fn unless_alone<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let is_alone = self.is_alone.lock();
        (!*is_alone).then(work)
    }

    /// `bytes` are the WAL's header, or whole frames. At its start, anything but a header empties it.
    pub fn write_wal(&self, bytes: &[u8], offset: u64, write: impl FnOnce(&[u8]) -> Outcome) -> Outcome {
        let parity = (offset == 0).then(|| self.parity.lock());
        let Files { wal, redo } = &mut *self.files.lock();
        if let Some(mut parity) = parity {
            parity.end_generation(wal.commits());
            wal.begin_generation(bytes.try_into().unwrap_or_default());
            redo.begin_generation(wal);
            return write(&wal::padded(bytes, offset));
        }
        let first = (offset - LOG_HEADER_BYTES) / FRAME_BYTES as u64;
        wal.forget_from(first);
        redo.make_room_for(first..first + (bytes.len() / FRAME_BYTES) as u64)
            .map_err(|error| Failure::of_write(&error))?;
        write(&wal::padded(bytes, offset))?;
        wal.add(bytes);
        (first..).zip(bytes.as_chunks().0).for_each(|(at, frame)| redo.add(at, frame));
        Ok(())
    }

    /// If it succeeds, every commit from before the call is durable.
    pub fn flush(&self) -> Result<()> {
        let _flushing = self.flushing.lock();
        let flush = {
            let Files { wal, redo } = &mut *self.files.lock();
            redo.begin_flush(wal)
        };
        let Some(flush) = flush else { return Ok(()) };
        let end = flush.run()?;
        self.content_sync.lock().iter().try_for_each(PendingSync::wait)?;
        self.files.lock().redo.end_flush(&flush, end);
        Ok(())
    }

    /// Until the next call, a flush succeeds only once this sync has.
    pub fn flush_beside(&self, content_sync: Option<PendingSync>) {
        *self.content_sync.lock() = content_sync;
    }

    /// SQLite rolls back a commit whose flush has failed.
    pub fn forget_last_commit(&self) {
        let Files { wal, redo } = &mut *self.files.lock();
        wal.forget_last_commit();
        redo.may_have_failed_commit = true;
    }

    /// Takes a commit whose flush has failed out of both files, and needs no room for that. No other is whole in either.
    pub fn cut_failed_commit(&self) -> Result<()> {
        let Files { wal, redo } = &mut *self.files.lock();
        if redo.may_have_failed_commit {
            wal.file.set_len(wal.file.metadata()?.len().min(wal::offset_of(wal.committed().len() as u64)))?;
            wal.file.sync_all()?;
            redo.cut_failed_commit()?;
        }
        Ok(())
    }

    /// Beyond the last commit, both files have the pages of earlier generations.
    pub fn zero_unused(&self) -> Result<()> {
        self.flush()?;
        let Files { wal, redo } = &*self.files.lock();
        wal::zero_from(&wal.file, wal::offset_of(wal.committed().len() as u64))?;
        Ok(redo.zero_unused()?)
    }

    pub fn standing(&self) -> Standing {
        let parity = self.parity.lock();
        Standing { position: self.files.lock().redo.position, parity_turn: parity.turn_if_current() }
    }

    /// Has the parity take in all that has been flushed. A checkpoint after a failure would leave it behind.
    pub fn cover(&self) -> Result<()> {
        let mut parity = self.parity.lock();
        let (salt, frames) = {
            let Files { wal, redo } = &*self.files.lock();
            (wal.salt(), redo.flushed(wal).to_vec())
        };
        Ok(parity.cover(Commits { salt, frames: &frames }, || self.mend_wal())?)
    }

    fn mend_wal(&self) -> io::Result<()> {
        let Files { wal, redo } = &*self.files.lock();
        redo.mend(wal)
    }

    pub fn note_copied(&self, number: u32) {
        self.parity.lock().note_copied(number);
    }

    /// For a connection that has failed to open. Says whether to try again.
    pub fn mend_first_page(dir: &Path) -> io::Result<bool> {
        Self::of(&dir.canonicalize()?).map_or(Ok(false), |mender| mender.mend(mender.checksum_key, 1))
    }

    /// For a bad page of the database with that key. Says whether to read it again.
    /// An error leaves open whether it can be mended.
    pub fn mend(&self, key: u32, number: u32) -> io::Result<bool> {
        if key != self.checksum_key || !self.mends_reads.load(Relaxed) {
            return Ok(false);
        }
        let mut parity = self.parity.lock();
        self.mend_wal()?;
        parity.mend_page(number).map(|()| true)
    }

    /// The same for a frame of its WAL, which it gives, since the next read of that file may fail as well.
    pub fn mend_frame(&self, key: u32, offset: u64) -> io::Result<Option<FrameBytes>> {
        if key != self.checksum_key || !self.mends_reads.load(Relaxed) {
            return Ok(None);
        }
        let Files { wal, redo } = &*self.files.lock();
        redo.frame(wal, (offset - LOG_HEADER_BYTES) / FRAME_BYTES as u64)
    }
}
