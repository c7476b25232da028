//! What lies between SQLite and the disk. It checks every page that is read, and lets no failed sync pass for a good one.
//!
//! The last bytes of a page hold a checksum of the rest, of the page's number and of the database's own random key. So
//! a page that is altered, misplaced or another database's reads as damage, and a read that fails never does.
//! See journal/page-checksums.md.

mod versions;
mod vfs;
mod written;

pub use versions::{FILE as VERSIONS_FILE, read as recorded_versions};
pub use vfs::{read_first_page, reserve_room_for_checksums, vfs_name};
pub use written::Written;

use super::mender::Mender;
use crate::content::bad_sectors;
use crate::error::is_lack_of_room;
use crate::{Error, database};
use rusqlite::ffi;
use std::cell::Cell;
use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use vfs::Plain;

/// One block of the disk. A smaller page would be written with its neighbours, and fail with their damage.
pub const PAGE_BYTES: usize = 4096;
/// The checksum, and two words that cancel it in the sum which SQLite keeps over its log.
pub const TRAILER_BYTES: usize = 12;
/// Up to the end of the checksum.
pub const CHECKED_BYTES: usize = PAGE_BYTES - TRAILER_BYTES + 4;
/// The parameter of a database's URI that has the key of its checksums. One of format 5 or earlier has none.
pub const KEY_PARAMETER: &std::ffi::CStr = c"checksum_key";
/// In the URI of a member's reader. A bad page then says nothing of the mail, which another member can read.
pub const PEERS_PARAMETER: &std::ffi::CStr = c"has_peers";
/// SQLite's code for such a page.
pub const BAD_HERE_ALONE: c_int = ffi::SQLITE_IOERR_DATA;
/// A file that says that a bad page has been read since the last start.
pub const SUSPECT_MARK: &str = "suspect";

/// Of SQLite's log, and of each page in it. The latter begins with the page's number.
pub const LOG_HEADER_BYTES: u64 = 32;
pub const FRAME_HEADER_BYTES: usize = 24;
pub const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;
const FRAMES_IN_A_WRITE: usize = 16;

pub type Page = [u8; PAGE_BYTES];

/// The error is a code of SQLite's.
pub type Outcome = Result<(), c_int>;

/// A call that the system refused. SQLite's own error leaves out why, and at times that there was one.
#[derive(Clone, Copy)]
pub struct Failure {
    errno: i32,
    pub is_of_sync: bool,
}

thread_local! {
    static LAST_FAILURE: Cell<Option<Failure>> = const { Cell::new(None) };
}

impl Failure {
    /// This thread's latest, once.
    pub fn take() -> Option<Self> {
        LAST_FAILURE.take()
    }

    /// Notes one of our own calls as if it were SQLite's, and gives the code for it.
    pub fn of_write(error: &io::Error) -> c_int {
        Self::note(error, false);
        if is_lack_of_room(error) { ffi::SQLITE_FULL } else { ffi::SQLITE_IOERR_WRITE }
    }

    fn note(error: &io::Error, is_of_sync: bool) {
        LAST_FAILURE.set(Some(Self { errno: error.raw_os_error().unwrap_or(libc::EAGAIN), is_of_sync }));
    }

    pub fn cause(self) -> io::Error {
        io::Error::from_raw_os_error(self.errno)
    }
}

fn checksum(key: u32, number: u32, page: &[u8]) -> [u8; 4] {
    let mut sum = crc32fast::Hasher::new_with_initial(key);
    sum.update(&number.to_be_bytes());
    sum.update(&page[..PAGE_BYTES - TRAILER_BYTES]);
    sum.finalize().to_be_bytes()
}

pub fn stored_checksum(page: &[u8]) -> [u8; 4] {
    std::array::from_fn(|at| page[PAGE_BYTES - TRAILER_BYTES + at])
}

pub fn is_sound(key: u32, number: u32, page: &[u8]) -> bool {
    stored_checksum(page) == checksum(key, number, page)
}

/// SQLite sums a frame of its log before it hands it over. That sum must still hold, also for any other program.
fn seal(key: u32, number: u32, page: &mut [u8]) {
    let sealed = checksum(key, number, page);
    let ([old, balance @ ..], []) = page[PAGE_BYTES - TRAILER_BYTES..].as_chunks_mut() else { unreachable!() };
    let added = u32::from_ne_bytes(sealed).wrapping_sub(u32::from_ne_bytes(*old));
    balance.iter_mut().for_each(|word| *word = u32::from_ne_bytes(*word).wrapping_sub(added).to_ne_bytes());
    *old = sealed;
}

fn number_at(offset: u64) -> u32 {
    (offset / PAGE_BYTES as u64 + 1) as u32
}

pub fn number_in(frame: &[u8; FRAME_BYTES]) -> u32 {
    u32::from_be_bytes([frame[0], frame[1], frame[2], frame[3]])
}

/// Only such a frame has the size of the database.
fn ends_a_commit(frame: &[u8; FRAME_BYTES]) -> bool {
    frame[4..8] != [0; 4]
}

fn write_log(dir: &Path, bytes: &[u8], offset: u64, write: impl FnOnce(&[u8]) -> Outcome) -> Outcome {
    match Mender::of(dir) {
        Some(mender) => mender.write_wal(bytes, offset, write),
        None => write(bytes),
    }
}

/// One connection's database, or its log.
struct PageFile {
    plain: Plain,
    dir: PathBuf,
    key: Option<u32>,
    is_log: bool,
    has_peers: bool,
    written: Arc<Written>,
    /// A page, with its header if it is the log's.
    frame: [u8; FRAME_BYTES],
    /// SQLite writes a frame in parts. These are its offset, and how many of its bytes have come.
    assembling: Option<(u64, usize)>,
    /// Whole frames that wait for the rest of their commit, after the offset of the first.
    unwritten: (u64, Vec<u8>),
    /// It has written a commit since SQLite last asked for a sync.
    has_new_commit: bool,
    checkpoint: Checkpoint,
}

#[derive(Clone, Copy, PartialEq)]
enum Checkpoint {
    None,
    Copying,
    /// Its pages have been synced, or that has failed.
    Copied(Outcome),
}

impl PageFile {
    fn new(plain: Plain, dir: PathBuf, key: Option<u32>, is_log: bool, has_peers: bool) -> Self {
        let (frame, checkpoint) = ([0; _], Checkpoint::None);
        Self {
            written: Written::of(&dir, key),
            plain,
            dir,
            key,
            is_log,
            has_peers,
            frame,
            assembling: None,
            unwritten: Default::default(),
            has_new_commit: false,
            checkpoint,
        }
    }

    fn read(&mut self, bytes: &mut [u8], offset: u64) -> Outcome {
        let read = match self.key.filter(|_| bytes.len() == PAGE_BYTES) {
            Some(key) => self.read_mended(key, bytes, offset),
            None => self.plain.read(bytes, offset),
        };
        let place = self.key.map(|key| ((u128::from(key) << 1 | u128::from(self.is_log)).to_le_bytes(), offset));
        match read {
            Ok(()) => place.into_iter().for_each(bad_sectors::note_read),
            Err(ffi::SQLITE_IOERR_SHORT_READ) => {}
            Err(ffi::SQLITE_CORRUPT) => return self.damage(offset),
            // SQLite would report EIO as a malformed file.
            Err(_) => {
                // Closing another handle of the database itself would end SQLite's locks.
                let log = File::open(self.dir.join(database::LOG_FILE)).ok();
                let lasts = place.zip(log).is_some_and(|(place, log)| bad_sectors::note_failure(place, &log));
                return if lasts { self.damage(offset) } else { Err(ffi::SQLITE_IOERR_READ) };
            }
        }
        read
    }

    fn read_mended(&mut self, key: u32, page: &mut [u8], offset: u64) -> Outcome {
        let Err(code) = self.read_page(key, page, offset) else { return Ok(()) };
        let Some(mender) = Mender::of(&self.dir) else { return Err(code) };
        let mended = match self.is_log {
            true => mender
                .mend_frame(key, offset)
                .map(|frame| frame.inspect(|frame| page.copy_from_slice(&frame[FRAME_HEADER_BYTES..])).is_some()),
            false => mender.mend(key, number_at(offset)),
        };
        match mended {
            Ok(false) => Err(code),
            Ok(true) => {
                Failure::take();
                if self.is_log { Ok(()) } else { self.read_page(key, page, offset) }
            }
            Err(error) => {
                Failure::note(&error, false);
                Err(ffi::SQLITE_IOERR_READ)
            }
        }
    }

    fn read_page(&mut self, key: u32, page: &mut [u8], offset: u64) -> Outcome {
        let (read, number) = if self.is_log {
            let read = self.plain.read(&mut self.frame, offset - FRAME_HEADER_BYTES as u64);
            page.copy_from_slice(&self.frame[FRAME_HEADER_BYTES..]);
            (read, number_in(&self.frame))
        } else {
            (self.plain.read(page, offset), number_at(offset))
        };
        let is_stale = match self.is_log {
            true => self.written.is_stale_in_log(offset - FRAME_HEADER_BYTES as u64, page),
            false => self.written.is_stale_in_database(number, page),
        };
        match read {
            Ok(()) if is_sound(key, number, page) && !is_stale => Ok(()),
            Ok(()) | Err(ffi::SQLITE_IOERR_SHORT_READ) => Err(ffi::SQLITE_CORRUPT),
            failed => failed,
        }
    }

    fn damage(&self, offset: u64) -> Outcome {
        Failure::take();
        // A reader may outlive its database, which is then overwritten with zeros.
        let mark = self.dir.join(SUSPECT_MARK);
        if self.key.is_some() && !self.plain.has_moved() && !mark.exists() {
            let file = if self.is_log { database::LOG_FILE } else { database::FILE };
            tracing::error!(file, offset, "the database has a bad page: check the disk");
            let _ = database::open_private(&mark);
        }
        Err(if self.has_peers { BAD_HERE_ALONE } else { ffi::SQLITE_CORRUPT })
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> Outcome {
        match self.key {
            None => self.plain.write(bytes, offset),
            Some(_) if self.is_log && offset < LOG_HEADER_BYTES => {
                self.has_new_commit = false;
                self.written.note_new_log(&self.dir, bytes);
                write_log(&self.dir, bytes, offset, |bytes| self.plain.write(bytes, offset))
            }
            Some(key) if self.is_log => self.write_to_frame(key, bytes, offset),
            Some(_) if bytes.len() != PAGE_BYTES => Err(ffi::SQLITE_MISUSE),
            // It was sealed in the log. To seal it again would bless a frame that is another page's.
            Some(key) if self.checkpoint == Checkpoint::Copying => match is_sound(key, number_at(offset), bytes) {
                true => {
                    Mender::of(&self.dir).inspect(|mender| mender.note_copied(number_at(offset)));
                    self.plain.write(bytes, offset).inspect(|()| self.written.note_copied(number_at(offset), bytes))
                }
                false => self.damage(offset),
            },
            Some(key) => {
                let page = &mut self.frame[..PAGE_BYTES];
                page.copy_from_slice(bytes);
                seal(key, number_at(offset), page);
                self.plain.write(page, offset)
            }
        }
    }

    /// Only a connection that spills its cache into the log would leave a frame incomplete, and none does.
    fn write_to_frame(&mut self, key: u32, part: &[u8], offset: u64) -> Outcome {
        let within = ((offset - LOG_HEADER_BYTES) % FRAME_BYTES as u64) as usize;
        let start = offset - within as u64;
        let (begun, had) = self.assembling.take().unwrap_or((start, 0));
        let place = self.frame.get_mut(within..within + part.len()).filter(|_| begun == start);
        place.ok_or(ffi::SQLITE_MISUSE)?.copy_from_slice(part);
        if had + part.len() < FRAME_BYTES {
            self.assembling = Some((start, had + part.len()));
            return Ok(());
        }
        let number = number_in(&self.frame);
        seal(key, number, &mut self.frame[FRAME_HEADER_BYTES..]);
        self.written.note_logged(start, number, &self.frame[FRAME_HEADER_BYTES..]);
        self.append_frame(start)
    }

    /// A commit's frames go to the kernel together. Nothing reads them before the last.
    fn append_frame(&mut self, start: u64) -> Outcome {
        let (from, frames) = &mut self.unwritten;
        // Any that end elsewhere are of a commit that was given up.
        if *from + frames.len() as u64 != start {
            *from = start;
            frames.clear();
        }
        frames.extend_from_slice(&self.frame);
        if !ends_a_commit(&self.frame) && frames.len() < FRAMES_IN_A_WRITE * FRAME_BYTES {
            return Ok(());
        }
        let written = write_log(&self.dir, frames, *from, |bytes| self.plain.write(bytes, *from));
        frames.clear();
        self.has_new_commit = written.is_ok() && ends_a_commit(&self.frame);
        written
    }

    fn sync(&mut self, flags: c_int) -> Outcome {
        match (self.checkpoint, Mender::of(&self.dir).filter(|_| self.is_log)) {
            (Checkpoint::Copied(synced), _) => synced,
            (_, Some(mender)) => self.flush(&mender),
            (_, None) => self.plain.sync(flags),
        }
    }

    /// In place of each sync of a running store's WAL.
    fn flush(&mut self, mender: &Mender) -> Outcome {
        let has_new_commit = std::mem::take(&mut self.has_new_commit);
        let Err(error) = mender.flush() else { return Ok(()) };
        if has_new_commit {
            mender.forget_last_commit();
        }
        let errno = if let Error::Io(error) = error { error.raw_os_error() } else { None };
        Failure::note(&io::Error::from_raw_os_error(errno.unwrap_or(libc::EIO)), true);
        Err(ffi::SQLITE_IOERR_FSYNC)
    }

    fn truncate(&mut self, len: i64) -> Outcome {
        let truncate = || self.plain.truncate(len);
        if self.is_log && len == 0 { write_log(&self.dir, &[], 0, |_| truncate()) } else { truncate() }
    }

    fn begin_checkpoint(&mut self) {
        self.checkpoint = Checkpoint::Copying;
    }

    /// SQLite syncs only a checkpoint that reaches the end of the log, and never writes the pages of another again.
    fn end_copying(&mut self) {
        self.checkpoint = Checkpoint::Copied(self.plain.sync(ffi::SQLITE_SYNC_NORMAL));
    }

    /// A checkpoint still has its locks then, so nothing can have started the log afresh.
    fn before_lock_changes(&mut self) {
        if let Checkpoint::Copied(Err(_)) = std::mem::replace(&mut self.checkpoint, Checkpoint::None) {
            self.plain.forget_what_was_copied();
        }
    }
}
