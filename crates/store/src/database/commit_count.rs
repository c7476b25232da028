//! SQLite takes a cut or damaged log for a crash, and silently drops the commits from there on. The file `commits` is
//! synced after each commit and before anyone hears of it, so a database that is behind it has lost something confirmed.
//! That of a member with company counts only the commits that have been synced.
//!
//! A lone store's also has what the parity cannot give back: sums over the log, a list of what each of its frames
//! holds, the totals, and the first two pages.

use super::Database;
use super::mender::Mender;
use super::pages::{PAGE_BYTES, Page};
use super::parity::{LogSums, SummedLog, Version};
use crate::cipher::{TAG_LEN, checksummed, unchecksummed};
use crate::error::is_bad_sector;
use crate::{Error, Result, database};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub const FILE: &str = "commits";
/// Each has a count, and then a lone store's [`Spare`] after its length.
const SLOT_BYTES: u64 = 3 * PAGE_BYTES as u64;
/// They take turns, so that a cut which tears one leaves the count of the last confirmed commit.
const SLOTS: [u64; 2] = [0, SLOT_BYTES];
const SECOND_SLOT_UNTIL_FORMAT_5: u64 = 4096;
const FIRST_PAGES_AT: u64 = 2 * SLOT_BYTES;
const VERSIONS_AT: u64 = FIRST_PAGES_AT + 2 * PAGE_BYTES as u64;
/// The end of that list waits in the slot, so that most commits write in one place.
const VERSION_BYTES_IN_SLOT: usize = 2048;
const COUNT_LEN: usize = 8 + TAG_LEN;

/// As of one commit.
#[derive(Default, Serialize, Deserialize)]
struct Spare {
    commits: u64,
    /// The sealed row.
    #[serde(with = "serde_bytes")]
    totals: Vec<u8>,
    log: LogSums,
    versions: NewVersions,
}

/// The end of the list of versions, which has yet to join the rest.
#[derive(Default, Serialize, Deserialize)]
struct NewVersions {
    offset: u64,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

pub struct CommitCount {
    dir: PathBuf,
    file: Option<File>,
    pub is_missing: bool,
    lone: Option<Box<Lone>>,
}

#[derive(Default)]
struct Lone {
    spare: Spare,
    /// Blocks of the list of versions that are to be written, after their offset in it.
    unlisted: Option<(u64, Vec<u8>)>,
    /// Until they are written.
    first_pages: Option<[Page; 2]>,
}

impl CommitCount {
    pub fn open(dir: &Path, commits: u64) -> Result<Self> {
        let counted = counted(dir)?;
        if counted > commits {
            return Err(Error::damaged(format!(
                "it ends at commit {commits} of {counted}, so {0} or {0}-wal was cut short or altered \
                 (run `splitmesh repair`)",
                database::FILE
            )));
        }
        Ok(Self { dir: dir.to_owned(), file: None, is_missing: !dir.join(FILE).try_exists()?, lone: None })
    }

    pub fn keep_spares(&mut self, first_pages: Option<[Page; 2]>) {
        self.lone = Some(Box::new(Lone { first_pages, ..Lone::default() }));
    }

    /// Leaves only counts, before a commit that no sums cover.
    pub fn drop_spares(&mut self, commits: u64) -> io::Result<()> {
        let (file, mut count) = (self.file()?, checksummed(&commits.to_le_bytes()));
        count.resize(SLOT_BYTES as usize, 0);
        SLOTS.iter().try_for_each(|&slot| file.write_all_at(&count, slot).and_then(|()| file.sync_data()))?;
        self.lone = None;
        Ok(())
    }

    /// Creates it if need be.
    pub fn file(&mut self) -> io::Result<&File> {
        let file = self.file.take().map_or_else(|| database::open_private(&self.dir.join(FILE)), Ok)?;
        Ok(self.file.insert(file))
    }

    /// For a lone store, whose last commit wrote this row of totals.
    pub fn note_with_spare(&mut self, commits: u64, totals: Vec<u8>, db: &Database, mender: &Mender) {
        let Some(lone) = &mut self.lone else { return };
        (lone.spare.commits, lone.spare.totals) = (commits, totals);
        if let Err(error) = mender.with_log(db, |log| lone.take(log)) {
            tracing::warn!(%error, "cannot sum the end of the database's log");
        }
        self.note(commits);
    }

    pub fn note(&mut self, commits: u64) {
        // The commit stands without it, and the next one makes up for it.
        if let Err(error) = self.write(commits) {
            tracing::warn!(%error, "cannot write or sync the count of commits");
        }
    }

    fn write(&mut self, commits: u64) -> io::Result<()> {
        let (count, slot) = (checksummed(&commits.to_le_bytes()), SLOTS[(commits % 2) as usize]);
        self.file()?;
        let file = self.file.as_ref().expect("it has just been opened");
        let written = match &mut self.lone {
            Some(lone) => lone.write(file, &count, slot),
            None => file.write_all_at(&count, slot),
        };
        // A full disk may have had room for the count alone.
        file.sync_data()?;
        if self.is_missing {
            database::sync_folder(&self.dir)?;
            self.is_missing = false;
        }
        written
    }
}

impl Lone {
    fn take(&mut self, log: &SummedLog) {
        const VERSION_BYTES: usize = size_of::<Version>();
        let list_from = |offset: usize| {
            Vec::from_iter(log.versions()[offset / VERSION_BYTES..].iter().flat_map(|it| it.to_bytes()).flatten())
        };
        let is_same_log = self.spare.log.salt() == log.sums().salt() && self.unlisted.is_none();
        let (mut listed, len) =
            (if is_same_log { self.spare.versions.offset as usize } else { 0 }, size_of_val(log.versions()));
        self.unlisted = None;
        if len > listed + VERSION_BYTES_IN_SLOT {
            let from = listed / PAGE_BYTES * PAGE_BYTES;
            (self.unlisted, listed) = (Some((from as u64, list_from(from))), len);
        }
        self.spare.versions = NewVersions { offset: listed as u64, bytes: list_from(listed) };
        self.spare.log.clone_from(log.sums());
    }

    fn write(&mut self, file: &File, count: &[u8], slot: u64) -> io::Result<()> {
        let mut list = self.unlisted.iter();
        let listed = list.try_for_each(|(offset, bytes)| write_whole_blocks(file, bytes.clone(), VERSIONS_AT + offset));
        self.unlisted.take_if(|_| listed.is_ok());
        let spare = checksummed(&self.spare);
        write_whole_blocks(file, [count, &(spare.len() as u16).to_le_bytes(), &spare].concat(), slot).and(listed)?;
        if let Some(pages) = &self.first_pages {
            file.write_all_at(pages.as_flattened(), FIRST_PAGES_AT)?;
            self.first_pages = None;
        }
        Ok(())
    }
}

/// The kernel would have to read a block that is written in part, and so could never replace an unreadable one.
fn write_whole_blocks(file: &File, mut bytes: Vec<u8>, offset: u64) -> io::Result<()> {
    bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
    file.write_all_at(&bytes, offset)
}

/// The last commit that may have been confirmed.
pub fn counted(dir: &Path) -> io::Result<u64> {
    let file = match File::open(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(0),
        file => file?,
    };
    let mut slots = SLOTS.into_iter().chain([SECOND_SLOT_UNTIL_FORMAT_5]);
    slots.try_fold(0, |counted, slot| Ok(count_in(&file, slot)?.unwrap_or(0).max(counted)))
}

fn count_in(file: &File, slot: u64) -> io::Result<Option<u64>> {
    let mut count = [0; COUNT_LEN];
    match file.read_exact_at(&mut count, slot) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof || is_bad_sector(&error) => Ok(None),
        read => read.map(|()| unchecksummed(&count, FILE).ok().map(u64::from_le_bytes)),
    }
}

/// Those that are sound, the latest last. A member writes only counts, and so outdates them all.
fn spares(dir: &Path) -> Vec<Spare> {
    let spare_in = |slot| {
        let (file, mut len, at) = (File::open(dir.join(FILE)).ok()?, [0; 2], slot + COUNT_LEN as u64);
        file.read_exact_at(&mut len, at).ok()?;
        let mut bytes = vec![0; u16::from_le_bytes(len).into()];
        file.read_exact_at(&mut bytes, at + len.len() as u64).ok()?;
        let count = count_in(&file, slot).ok()??;
        unchecksummed(&bytes, FILE).ok().map(|spare: Spare| (spare.commits == count).then_some(spare))
    };
    let mut spares = SLOTS.into_iter().filter_map(spare_in).collect::<Option<Vec<_>>>().unwrap_or_default();
    spares.sort_by_key(|spare| spare.commits);
    spares
}

pub fn log_sums(dir: &Path) -> Option<LogSums> {
    spares(dir).pop().map(|spare| spare.log)
}

pub fn logged_versions(dir: &Path) -> Option<Vec<Version>> {
    let (file, Spare { log, versions, .. }) = (File::open(dir.join(FILE)).ok()?, spares(dir).pop()?);
    let mut list = vec![0; versions.offset.min(file.metadata().ok()?.len()) as usize];
    file.read_exact_at(&mut list, VERSIONS_AT).ok()?;
    log.versions(&[list, versions.bytes].concat())
}

/// `None` if either slot is bad, since that may have been the later one.
pub fn last_totals(dir: &Path) -> Option<Vec<u8>> {
    spares(dir).into_iter().nth(SLOTS.len() - 1).map(|spare| spare.totals)
}

/// As they were at the last start, and unchecked.
pub fn first_pages(dir: &Path) -> Option<[Page; 2]> {
    let mut pages = [[0; _]; _];
    File::open(dir.join(FILE)).ok()?.read_exact_at(pages.as_flattened_mut(), FIRST_PAGES_AT).ok().map(|()| pages)
}
