//! A log that has lost its end looks like one whose last write was torn. The file `commits` is synced after each flush of
//! the redo log and before anyone hears of it, so a database that is behind it has lost something confirmed.
//!
//! A lone store's also has what a repair cannot do without: the totals, and the first two pages.

use super::mender::Mender;
use super::pages::{PAGE_BYTES, Page};
use super::redo::Position;
use super::wal::read_or_zeros;
use crate::cipher::{TAG_LEN, checksummed, unchecksummed};
use crate::{Error, Result, database};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

pub const FILE: &str = "commits";
/// Each is a block with a count, and then a [`Note`] after its length. They take turns, so that a cut which tears one leaves
/// the count of the last confirmed commit. They lie where format 7 had them, whose notes were longer than a block.
const SLOTS: [u64; 2] = [0, 3 * PAGE_BYTES as u64];
/// The next block repeats a slot, so that one bad block hides no count. The first one's is where format 5 had the second slot.
const COPIES: [u64; 2] = [0, PAGE_BYTES as u64];
const FIRST_PAGES_AT: u64 = 6 * PAGE_BYTES as u64;
const COUNT_LEN: usize = 8 + TAG_LEN;

/// How the other files stood at a count.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Standing {
    /// `None` if the redo log had nothing.
    pub position: Option<Position>,
    /// That of the parity's last slot, unless a checkpoint had left that behind.
    pub parity_turn: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Note {
    commits: u64,
    standing: Standing,
    /// The sealed row. Empty for a member with company, whose later commits may stand too.
    #[serde(with = "serde_bytes")]
    totals: Vec<u8>,
}

pub struct CommitCount {
    dir: PathBuf,
    file: Option<Arc<File>>,
    /// For each slot, the last count that this has synced there with all that went with it, or 0.
    synced: Arc<[AtomicU64; 2]>,
    pub is_missing: bool,
    /// Until they are written.
    first_pages: Option<Box<[Page; 2]>>,
}

impl CommitCount {
    pub fn open(dir: &Path, commits: u64) -> Result<Self> {
        let counted = counted(dir)?;
        if counted > commits {
            let advice = match dir.join(database::SECOND_NAME_OF_WAL_IN_FORMAT_7).try_exists()? {
                true => "before you give anything up, start it with version 0.7, which may mend that",
                false => "run `splitmesh repair`",
            };
            return Err(Error::damaged(format!(
                "it ends at commit {commits} of {counted}, so {} or its logs were cut short or altered ({advice})",
                database::FILE
            )));
        }
        let is_missing = !dir.join(FILE).try_exists()?;
        Ok(Self { dir: dir.to_owned(), file: None, synced: Arc::default(), is_missing, first_pages: None })
    }

    pub fn keep_first_pages(&mut self, pages: Option<[Page; 2]>) {
        self.first_pages = pages.map(Box::new);
    }

    /// Call before a commit whose totals it will not have.
    pub fn drop_totals(&mut self, commits: u64, mender: &Mender) -> io::Result<()> {
        let note = Note { commits, standing: mender.standing(), totals: Vec::new() };
        (0..SLOTS.len()).try_for_each(|slot| self.write(&note, slot))
    }

    /// Creates it if need be.
    pub fn file(&mut self) -> io::Result<&Arc<File>> {
        let file = self.file.take().map_or_else(|| database::open_private(&self.dir.join(FILE)).map(Arc::new), Ok)?;
        Ok(self.file.insert(file))
    }

    /// Call once so many commits have been flushed. A lone store gives the row of totals that the last one wrote.
    pub fn note(&mut self, commits: u64, totals: Option<Vec<u8>>, mender: &Mender) {
        let note = Note { commits, standing: mender.standing(), totals: totals.unwrap_or_default() };
        self.write(&note, slot_of(commits)).unwrap_or_else(|error| note.do_without(error, mender));
    }

    /// Whether [`shows_uncounted`] would hold for that commit, from its flush until its count.
    pub fn would_show_uncounted(&self, commit: u64) -> bool {
        let synced = self.synced[slot_of(commit)].load(SeqCst);
        synced > 0 && synced + 2 == commit
    }

    /// As [`Self::note`], for another thread to run before the next count. Call only if it [would show](Self::would_show_uncounted).
    pub fn note_later(&self, commits: u64, totals: Vec<u8>, mender: Arc<Mender>) -> impl FnOnce() + Send + use<> {
        let (note, slot) = (Note { commits, standing: mender.standing(), totals }, slot_of(commits));
        let (file, synced) = (self.file.clone().expect("it has synced a count"), self.synced.clone());
        move || {
            let written = note.write(&file, slot).and_then(|copied| file.sync_data().and(copied));
            written.map_or_else(|error| note.do_without(error, &mender), |()| synced[slot].store(commits, SeqCst))
        }
    }

    fn write(&mut self, note: &Note, slot: usize) -> io::Result<()> {
        let file = self.file()?.clone();
        let copied = note.write(&file, slot)?;
        let spared =
            self.first_pages.iter().try_for_each(|pages| file.write_all_at(pages.as_flattened(), FIRST_PAGES_AT));
        self.first_pages.take_if(|_| spared.is_ok());
        // A full disk may have had room for the count alone.
        file.sync_data()?;
        if self.is_missing {
            database::sync_folder(&self.dir)?;
            self.is_missing = false;
        }
        if copied.is_ok() && spared.is_ok() {
            self.synced[slot].store(note.commits, SeqCst);
        }
        spared
    }
}

impl Note {
    /// Gives the outcome for the second copy, without which the count still holds.
    fn write(&self, file: &File, slot: usize) -> io::Result<io::Result<()>> {
        let (count, note) = (checksummed(&self.commits.to_le_bytes()), checksummed(self));
        let mut block = [&count[..], &(note.len() as u16).to_le_bytes(), &note].concat();
        // The kernel would have to read a block that is written in part, and so could never replace an unreadable one.
        block.resize(PAGE_BYTES, 0);
        let [first, second] = COPIES.map(|copy| file.write_all_at(&block, SLOTS[slot] + copy));
        first.map(|()| second)
    }

    /// The commit stands without its count, and the next one makes up for it. Meanwhile the parity takes a lone store's in,
    /// so that no start [undoes](super::undo) it.
    fn do_without(&self, error: io::Error, mender: &Mender) {
        tracing::warn!(%error, "cannot write or sync the count of commits");
        if !self.totals.is_empty() {
            let _ = mender.cover();
        }
    }
}

fn slot_of(commits: u64) -> usize {
    (commits % 2) as usize
}

/// The last commit that may have been confirmed.
pub fn counted(dir: &Path) -> io::Result<u64> {
    Ok(counts(dir)?.into_iter().flatten().max().unwrap_or(0))
}

/// Whether the slot that would have that commit's count is sound, and still has the one before. A count that is only
/// missing may have been lost.
pub fn shows_uncounted(dir: &Path, commit: u64) -> io::Result<bool> {
    let counts = counts(dir)?;
    Ok(counts[slot_of(commit)].is_some_and(|count| count + 2 == commit) && counts.iter().all(|it| *it < Some(commit)))
}

/// For each slot, the latest in a sound copy.
fn counts(dir: &Path) -> io::Result<[Option<u64>; 2]> {
    let file = match File::open(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok([None; _]),
        file => file?,
    };
    let [first, second] = SLOTS.map(|slot| {
        COPIES.iter().try_fold(None, |latest, copy| count_in(&file, slot + copy).map(|count| count.max(latest)))
    });
    Ok([first?, second?])
}

fn count_in(file: &File, slot: u64) -> io::Result<Option<u64>> {
    let count = read_or_zeros::<COUNT_LEN>(file, slot)?;
    Ok(count.and_then(|count| unchecksummed(&count, FILE).ok()).map(u64::from_le_bytes))
}

/// One for each slot that is sound, the latest last.
fn notes(dir: &Path) -> Vec<Note> {
    let note_in = |slot| {
        let mut block = [0; PAGE_BYTES];
        File::open(dir.join(FILE)).ok()?.read_exact_at(&mut block, slot).ok()?;
        let (len, rest) = block[COUNT_LEN..].split_first_chunk()?;
        unchecksummed::<Note>(rest.get(..u16::from_le_bytes(*len).into())?, FILE).ok()
    };
    let order = |note: &Note| (note.standing.position.map(|position| position.order()), note.commits);
    let latest_in = |slot: u64| COPIES.iter().filter_map(|copy| note_in(slot + copy)).max_by_key(order);
    let mut notes = Vec::from_iter(SLOTS.into_iter().filter_map(latest_in));
    notes.sort_by_key(order);
    notes
}

pub fn standing(dir: &Path) -> Standing {
    notes(dir).pop().map(|note| note.standing).unwrap_or_default()
}

pub fn position(dir: &Path) -> Option<Position> {
    standing(dir).position
}

/// Whether the store had no other to copy from at its last count.
pub fn was_alone(dir: &Path) -> bool {
    notes(dir).pop().is_some_and(|note| !note.totals.is_empty())
}

/// `None` if either slot is bad, since that may have been the later one.
pub fn last_totals(dir: &Path) -> Option<Vec<u8>> {
    notes(dir).into_iter().nth(SLOTS.len() - 1).map(|note| note.totals).filter(|totals| !totals.is_empty())
}

/// As they were at the last start, and unchecked.
pub fn first_pages(dir: &Path) -> Option<[Page; 2]> {
    let mut pages = [[0; _]; _];
    File::open(dir.join(FILE)).ok()?.read_exact_at(pages.as_flattened_mut(), FIRST_PAGES_AT).ok().map(|()| pages)
}
