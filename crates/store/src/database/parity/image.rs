//! The database's pages as of one commit, read from its file and its log without SQLite.

use crate::database;
use crate::database::pages::{FRAME_HEADER_BYTES, PAGE_BYTES, Page, Written};
use crate::database::wal::{Commits, offset_of as offset_of_frame};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

const SALT_AT: u64 = 16;
/// SQLite keeps its locks there, and never writes it.
const LOCK_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// SQLite draws it whenever it starts the log afresh, which it does only once all of the old one is in the database.
    pub salt: [u8; 8],
    pub frames: u64,
    pub pages: u32,
}

impl Position {
    pub fn after_checkpoint(self) -> Self {
        Self { pages: self.pages, ..Self::default() }
    }
}

/// Where a page lies in the log, if it does.
pub type Logged = Option<u64>;

#[derive(Clone)]
pub struct Image {
    /// Closing it ends SQLite's locks in this process.
    database: Arc<File>,
    log: Option<Arc<File>>,
    pub position: Position,
    logged: BTreeMap<u32, u64>,
    written: Arc<Written>,
}

impl Image {
    /// Without any of the log.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let log = dir.join(database::LOG_FILE);
        let log = log.try_exists()?.then(|| File::open(log)).transpose()?.map(Arc::new);
        let database = File::options().read(true).write(true).open(dir.join(database::FILE))?.into();
        Ok(Self { database, log, position: Position::default(), logged: BTreeMap::new(), written: Arc::default() })
    }

    /// For a database that this process has open.
    pub fn knowing(self, written: Arc<Written>) -> Self {
        Self { written, ..self }
    }

    pub fn is_stale(&self, number: u32, page: &Page) -> bool {
        self.written.is_stale_in_database(number, page)
    }

    pub fn go_to_start(&mut self) -> io::Result<()> {
        let pages = (self.database.metadata()?.len() / PAGE_BYTES as u64) as u32;
        (self.position, self.logged) = (Position { pages, ..Position::default() }, BTreeMap::new());
        Ok(())
    }

    pub fn go_to(&mut self, position: Position) -> io::Result<()> {
        (self.position, self.logged) = (Position { frames: 0, ..position }, BTreeMap::new());
        self.advance(if self.salt()? == position.salt { position.frames } else { 0 })
    }

    /// Goes on to the commit that ends with so many frames. It believes their headers, so the log must be sound.
    pub fn advance(&mut self, frames: u64) -> io::Result<()> {
        self.position.salt = self.salt()?;
        while self.position.frames < frames {
            let mut header = [[0; 4]; 2];
            self.log()?.read_exact_at(header.as_flattened_mut(), offset_of_frame(self.position.frames))?;
            // Only a commit's last frame has the size.
            let [number, pages] = header.map(u32::from_be_bytes);
            self.add_frame(number, pages);
        }
        Ok(())
    }

    /// Goes on to the last commit. Gives the pages that have changed, and their checksums.
    pub fn follow(&mut self, log: Commits) -> BTreeMap<u32, [u8; 4]> {
        let new = log.frames.get(self.position.frames as usize..).unwrap_or_default();
        self.position.salt = log.salt;
        new.iter().for_each(|frame| self.add_frame(frame.number, frame.pages));
        new.iter().map(|frame| (frame.number, frame.page_checksum)).collect()
    }

    fn add_frame(&mut self, number: u32, pages: u32) {
        self.logged.insert(number, offset_of_frame(self.position.frames) + FRAME_HEADER_BYTES as u64);
        (self.position.frames, self.position.pages) = (self.position.frames + 1, self.position.pages.max(pages));
    }

    pub fn leave_log(&mut self) {
        (self.position, self.logged) = (self.position.after_checkpoint(), BTreeMap::new());
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.position.pages) * PAGE_BYTES as u64
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> + use<> {
        (1..=self.position.pages).filter(|&number| number != LOCK_PAGE)
    }

    pub fn logged(&self, number: u32) -> Logged {
        self.logged.get(&number).copied()
    }

    pub fn read(&self, number: u32, logged: Logged, page: &mut Page) -> io::Result<()> {
        match logged {
            Some(offset) => self.log()?.read_exact_at(page, offset),
            None => self.database.read_exact_at(page, offset_of(number)),
        }
    }

    pub fn write_durably(&self, number: u32, page: &Page) -> io::Result<()> {
        self.database.write_all_at(page, offset_of(number)).and_then(|()| self.database.sync_all())
    }

    fn log(&self) -> io::Result<&File> {
        self.log.as_deref().ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// Zeros for an empty log.
    fn salt(&self) -> io::Result<[u8; 8]> {
        let mut salt = [0; _];
        match self.log().and_then(|log| log.read_exact_at(&mut salt, SALT_AT)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok([0; _]),
            read => read.map(|()| salt),
        }
    }
}

fn offset_of(number: u32) -> u64 {
    u64::from(number.wrapping_sub(1)) * PAGE_BYTES as u64
}
