//! Rebuilds a stopped store's WAL. A power cut leaves that file old, torn or absent.

use super::blocks::{Generation, Groups};
use super::replay::{Overlay, Replay};
use super::{FILE, Position};
use crate::database::pages::{self, FRAME_HEADER_BYTES, PAGE_BYTES, Page};
use crate::database::parity::WITNESS_PAGE;
use crate::database::wal::{self, Header, Wal};
use crate::database::{self, commit_count};
use crate::error::is_lack_of_room;
use crate::upkeep::BALLAST_FILE;
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Call before SQLite opens the database, and while nothing has it open. It changes only the WAL. Commits that both files
/// lack show afterwards, by the count.
pub fn restore(dir: &Path) -> io::Result<()> {
    match rebuild_wal(dir) {
        Err(error) if is_lack_of_room(&error) && fs::remove_file(dir.join(BALLAST_FILE)).is_ok() => rebuild_wal(dir),
        rebuilt => rebuilt,
    }
}

/// Whether `redo` has been deleted or emptied since a flush. Only the count can then show that a power cut has taken commits,
/// and that may be old too.
pub fn is_gone(dir: &Path) -> io::Result<bool> {
    let len = open_if_there(dir, FILE)?.map_or(Ok(0), |file| file.metadata().map(|file| file.len()))?;
    Ok(len == 0 && commit_count::position(dir).is_some())
}

/// A store that has met its count gives it up, and goes on as any does that has none. Says whether it did.
pub fn drop_count_if_gone(dir: &Path) -> io::Result<bool> {
    if !is_gone(dir)? {
        return Ok(false);
    }
    tracing::error!("`{FILE}` is gone, so the last writes may be too: the office goes on as after a restore");
    fs::remove_file(dir.join(commit_count::FILE))?;
    database::sync_folder(dir).map(|()| true)
}

fn rebuild_wal(dir: &Path) -> io::Result<()> {
    let (Some(db), redo) = (open_if_there(dir, database::FILE)?, open_if_there(dir, FILE)?) else { return Ok(()) };
    let (groups, counted) = (redo.as_ref().map(Groups::latest).transpose()?, commit_count::position(dir));
    let logged = groups.as_ref().and_then(Groups::generation);
    let Some(generation) = logged.max(counted.map(|counted| counted.generation)) else { return Ok(()) };
    if wal::read_or_zeros(&db, 0)?.is_some_and(|first| database::is_of_another(&first, generation.checksum_key)) {
        return Ok(());
    }
    let file = database::open_private(&dir.join(database::LOG_FILE))?;
    let header: Header = wal::read_or_zeros(&file, 0)?.unwrap_or_default();
    let salt = if wal::follows(&header, generation.salt) { wal::salt_in(&header) } else { generation.salt };
    if let Some(groups) = groups.filter(|_| logged.is_some_and(|logged| logged.salt == salt)) {
        let mut overlay = Overlay::new(&file);
        Replay::new(&file).groups(&groups, u64::MAX, |frame| overlay.add(frame.header, frame.at, frame.bytes))?;
        let blocks = overlay.finish(u64::MAX)?;
        if blocks > 0 {
            tracing::info!(blocks, "the database's WAL has been rebuilt from the redo log");
        }
    }
    trim(dir, &db, Generation { salt, ..generation }, counted.filter(|counted| counted.salt() == salt))
}

/// Leaves SQLite nothing in the WAL that it would take, and should not.
fn trim(dir: &Path, db: &File, generation: Generation, counted: Option<Position>) -> io::Result<()> {
    let (confirmed, mut bad_frame) = (counted.map_or(0, |counted| counted.frames), None);
    // The end of a page cancels in SQLite's checksum, so that passes some torn frames.
    let wal = Wal::read(dir, |at, number, page| {
        let is_torn = at >= confirmed && !pages::is_sound(generation.checksum_key, number, page);
        bad_frame = is_torn.then_some(at);
        !is_torn
    })?;
    let frames = wal.committed().len() as u64;
    let is_short = frames < confirmed;
    if wal::is_sound(&wal.header) && (wal.salt() != generation.salt || is_short && has_been_copied(db, counted)?) {
        // Its pages are older than the database's.
        wal::unless_full(wal::overlay(&wal.file, 0, &Header::default()).map(drop), || wal.file.set_len(0))?;
    }
    if let Some(at) = bad_frame {
        wal::overlay(&wal.file, wal::offset_of(at), &[0; FRAME_HEADER_BYTES])?;
    }
    // SQLite reads on past the last commit.
    let unused = wal::offset_of(frames).next_multiple_of(PAGE_BYTES as u64)..wal.file.metadata()?.len();
    for offset in unused.step_by(PAGE_BYTES).filter(|_| !is_short) {
        if wal::read_or_zeros::<PAGE_BYTES>(&wal.file, offset)?.is_none() {
            wal::overlay(&wal.file, offset, &[0])?;
        }
    }
    Ok(())
}

/// Whether a checkpoint has given the database the totals of that commit. If it was cut off, the parity shows that.
fn has_been_copied(db: &File, position: Option<Position>) -> io::Result<bool> {
    let totals: Option<Page> = wal::read_or_zeros(db, u64::from(WITNESS_PAGE - 1) * PAGE_BYTES as u64)?;
    Ok(totals.is_some_and(|page| Some(pages::stored_checksum(&page)) == position.and_then(|it| it.witness)))
}

fn open_if_there(dir: &Path, name: &str) -> io::Result<Option<File>> {
    match File::open(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}
