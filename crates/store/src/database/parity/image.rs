//! The database's pages as of one commit, read from its file and its log without SQLite.

use crate::database;
use crate::database::pages::{FRAME_BYTES, FRAME_HEADER_BYTES, LOG_HEADER_BYTES, PAGE_BYTES, Page};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

const SALT_AT: u64 = 16;
/// SQLite keeps its locks there, and never writes it.
const LOCK_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// SQLite draws it whenever it starts the log afresh, which it does only once all of the old one is in the database.
    salt: [u8; 8],
    frames: u64,
    pub pages: u32,
}

/// Where a page lies in the log, if it does.
pub type Logged = Option<u64>;

pub struct Image {
    /// Closing it ends SQLite's locks in this process.
    database: File,
    log: Option<File>,
    pub position: Position,
    logged: BTreeMap<u32, u64>,
}

impl Image {
    /// Without any of the log.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let log = dir.join(database::LOG_FILE);
        let log = log.try_exists()?.then(|| File::open(log)).transpose()?;
        let database = File::options().read(true).write(true).open(dir.join(database::FILE))?;
        Ok(Self { database, log, position: Position::default(), logged: BTreeMap::new() })
    }

    pub fn go_to_start(&mut self) -> io::Result<()> {
        let pages = (self.database.metadata()?.len() / PAGE_BYTES as u64) as u32;
        self.go_to(Position { pages, ..Position::default() })
    }

    pub fn go_to(&mut self, position: Position) -> io::Result<()> {
        (self.position, self.logged) = (Position { frames: 0, ..position }, BTreeMap::new());
        self.advance(if self.salt()? == position.salt { position.frames } else { 0 }).map(drop)
    }

    /// Goes on to the commit that ends with so many frames. Gives the pages that have changed, and where they lay.
    pub fn advance(&mut self, frames: u64) -> io::Result<BTreeMap<u32, Logged>> {
        let (salt, mut changed) = (self.salt()?, BTreeMap::new());
        if salt != self.position.salt || frames < self.position.frames {
            (self.position, self.logged) = (Position { salt, frames: 0, ..self.position }, BTreeMap::new());
        }
        for frame in self.position.frames..frames {
            let (offset, mut header) = (LOG_HEADER_BYTES + frame * FRAME_BYTES as u64, [[0; 4]; 2]);
            self.log()?.read_exact_at(header.as_flattened_mut(), offset)?;
            // Only a commit's last frame has the size.
            let [number, pages] = header.map(u32::from_be_bytes);
            changed.entry(number).or_insert(self.logged.insert(number, offset + FRAME_HEADER_BYTES as u64));
            self.position = Position { salt, frames: frame + 1, pages: self.position.pages.max(pages) };
        }
        Ok(changed)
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
        self.log.as_ref().ok_or(io::ErrorKind::UnexpectedEof.into())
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
