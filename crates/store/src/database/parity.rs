//! There may be no other member to copy from, so the file `parity` gives back any two bad pages of the
//! database, or eight in a row. See journal/parity.md.
//!
//! It stands for the database as of one commit, and is on the disk before a checkpoint copies that commit. So after any
//! crash all the pages that it has summed are still there, in the database or in its log.

mod image;
mod old_pages;
mod slot;
mod sums;

pub use image::Image;
pub use old_pages::shows_old_pages;
pub use slot::WITNESS_PAGE;
pub use sums::add as xor;

use super::pages::{Page, Written, stored_checksum};
use super::wal::{Commits, Wal};
use crate::repair::CHECKED_WHOLE;
use image::Logged;
use slot::Slot;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub const FILE: &str = "parity";

pub struct Parity {
    dir: PathBuf,
    image: Image,
    slot: Box<Slot>,
    /// A page that it had summed is gone for good, so all must be summed afresh.
    is_spoilt: bool,
    is_saved: bool,
    has_warned: bool,
    /// Pages that the image has in the log, and that a checkpoint has since written to the database.
    copied: BTreeSet<u32>,
    /// The bad pages for which it last read the whole database in vain.
    beyond_mending: Vec<u32>,
}

impl Parity {
    pub fn open(dir: &Path, mut image: Image, checksum_key: u32, log: Commits) -> Self {
        let (mut slot, mut page) = (Slot::latest(dir).unwrap_or_default(), [0; _]);
        let is_of_these_files = slot.checksum_key == checksum_key && image.go_to(slot.position).is_ok();
        let is_outdated = if image.bytes() <= CHECKED_WHOLE {
            slot.survey(&image).is_outdated()
        } else {
            slot.read(&image, WITNESS_PAGE, image.logged(WITNESS_PAGE), &mut page).unwrap_or(false)
                && stored_checksum(&page) != slot.witness
        };
        let is_spoilt = !is_of_these_files || is_outdated || image.position.frames > log.frames.len() as u64;
        slot.checksum_key = checksum_key;
        let (has_warned, copied, beyond_mending) = Default::default();
        let mut parity =
            Self { dir: dir.to_owned(), image, slot, is_spoilt, is_saved: true, has_warned, copied, beyond_mending };
        // Each checkpoint tries again.
        let _ = parity.cover_reading(log, || Ok(()), u64::MAX);
        parity
    }

    /// Takes in these commits. After an error it can still mend all that it could.
    pub fn cover(&mut self, log: Commits, mend_wal: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.cover_reading(log, mend_wal, if self.has_warned { CHECKED_WHOLE } else { u64::MAX })
    }

    /// That of its slot on the disk, unless the database may have left that behind.
    pub fn turn_if_current(&self) -> Option<u64> {
        (self.is_saved && !self.is_spoilt).then_some(self.slot.turn)
    }

    /// SQLite starts its log afresh only once all of the old one is in the database.
    pub fn end_generation(&mut self, log: Commits) {
        self.is_spoilt |= self.image.position.frames != log.frames.len() as u64;
        self.image.leave_log();
        self.copied.clear();
    }

    pub fn note_copied(&mut self, number: u32) {
        self.copied.insert(number);
    }

    /// Those of the schema and the keyring, if they are sound.
    pub fn first_pages(&self) -> Option<[Page; 2]> {
        let sound = |number| self.sound(number, self.image.logged(number)).ok()?;
        Some([sound(1)?, sound(2)?])
    }

    /// For one that has been read from the database's own file.
    pub fn mend_page(&mut self, number: u32) -> io::Result<()> {
        if self.is_spoilt || matches!(self.sound(number, None), Ok(Some(_))) {
            return Ok(());
        }
        match self.image.logged(number) {
            None => self.mend_pages(),
            logged if self.copied.contains(&number) => {
                self.sound(number, logged)?.map_or(Ok(()), |page| write_mended(&self.image, number, &page))
            }
            Some(_) => Err(io::Error::other("the page has changed since the read began")),
        }
    }

    fn mend_pages(&mut self) -> io::Result<()> {
        let read_again = |&number: &u32| self.sound(number, self.image.logged(number));
        let known = Vec::from_iter(self.beyond_mending.iter().map(read_again));
        if !known.is_empty() && !known.iter().any(|page| matches!(page, Ok(Some(_)))) {
            return known.into_iter().try_for_each(|page| page.map(drop));
        }
        let survey = self.slot.survey(&self.image);
        self.beyond_mending.clear();
        if survey.mend(&self.image)? > 0 {
            return Ok(());
        }
        self.beyond_mending = survey.bad;
        survey.failed_read.map_or(Ok(()), Err)
    }

    fn sound(&self, number: u32, logged: Logged) -> io::Result<Option<Page>> {
        let mut page = [0; _];
        Ok(self.slot.read(&self.image, number, logged, &mut page)?.then_some(page))
    }

    fn cover_reading(
        &mut self,
        log: Commits,
        mend_wal: impl FnOnce() -> io::Result<()>,
        most_bytes: u64,
    ) -> io::Result<()> {
        let covered = self.sum(log, mend_wal, most_bytes).and_then(|()| self.save());
        if let Err(error) = &covered
            && !self.has_warned
        {
            tracing::warn!(%error, "cannot keep the database's parity up to date: check the disk");
        }
        self.has_warned = covered.is_err();
        // Then there is nothing left that a checkpoint could spoil.
        if self.is_spoilt { Ok(()) } else { covered }
    }

    fn sum(&mut self, log: Commits, mend_wal: impl FnOnce() -> io::Result<()>, most_bytes: u64) -> io::Result<()> {
        if !self.is_spoilt && !self.sum_changes(log, false).unwrap_or(false) {
            mend_wal()?;
            if !self.sum_changes(log, false).unwrap_or(false) {
                self.mend_pages()?;
                self.is_spoilt = !self.sum_changes(log, true)?;
            }
        }
        if self.is_spoilt {
            if self.image.bytes() > most_bytes {
                return Err(io::Error::other("too many pages are bad: restart the office"));
            }
            self.image.go_to_start()?;
            self.image.follow(log);
            (self.copied, self.beyond_mending, self.is_saved) = Default::default();
            self.slot.sum_afresh(&self.image)?;
            self.is_spoilt = false;
        }
        for number in self.slot.left_out.clone() {
            if let Ok(Some(page)) = self.sound(number, self.image.logged(number)) {
                self.slot.add(number, &page);
                self.is_saved = false;
            }
        }
        Ok(())
    }

    /// Says whether it could, and otherwise changes nothing.
    fn sum_changes(&mut self, log: Commits, may_leave_out: bool) -> io::Result<bool> {
        let (mut slot, mut image) = (self.slot.clone(), self.image.clone());
        let changed: BTreeMap<u32, [u8; 4]> = image.follow(log);
        for (&number, checksum) in &changed {
            if number <= self.image.position.pages && !slot.left_out.contains(&number) {
                let Some(old) = self.sound(number, self.image.logged(number))? else { return Ok(false) };
                slot.take_out(number, &old);
            }
            // A write that was lost leaves an older page, whose checksum is as good.
            match self.sound(number, image.logged(number))?.filter(|new| stored_checksum(new) == *checksum) {
                Some(new) => slot.add(number, &new),
                None if may_leave_out && slot.leave_out(number).is_ok() => {}
                None => return Ok(false),
            }
        }
        self.copied.retain(|number| !changed.contains_key(number));
        self.is_saved &= changed.is_empty();
        (self.slot, self.image) = (slot, image);
        Ok(true)
    }

    fn save(&mut self) -> io::Result<()> {
        if !self.is_saved {
            self.slot.position = self.image.position;
            self.slot.save(&self.dir)?;
            self.is_saved = true;
        }
        Ok(())
    }
}

fn write_mended(image: &Image, number: u32, page: &Page) -> io::Result<()> {
    image.write_durably(number, page)?;
    tracing::error!(page = number, "a bad page of the database has been mended, with no loss: check the disk");
    Ok(())
}

/// So many frames of the WAL with that salt.
pub fn frames_taken_in(dir: &Path, salt: [u8; 8]) -> u64 {
    Slot::latest(dir).filter(|slot| slot.position.salt == salt).map_or(0, |slot| slot.position.frames)
}

/// Writes every bad page of the database anew, or changes nothing, and says how many they were. Nothing may have it open.
pub fn mend(dir: &Path) -> io::Result<usize> {
    let Some(slot) = Slot::latest(dir) else { return Ok(0) };
    let mut image = Image::open(dir)?;
    match image.go_to(slot.position) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(0),
        moved => moved?,
    }
    // SQLite reads the start of the file even if the log has that page.
    let (logged, mut page) = (image.logged(1), [0; _]);
    let is_first_unreadable =
        logged.is_some() && image.read(1, None, &mut page).is_err() && slot.read(&image, 1, logged, &mut page)?;
    if is_first_unreadable {
        write_mended(&image, 1, &page)?;
    }
    let survey = slot.survey_versions(&image);
    let mended = match survey.mend(&image)? {
        0 if survey.is_outdated() || !survey.bad.is_empty() => mend_stale_pages(dir, &slot, image)?,
        mended => mended,
    };
    Ok(usize::from(is_first_unreadable) + mended)
}

/// The sums confirm a page before it is written, so a record that is wrong does no harm.
fn mend_stale_pages(dir: &Path, slot: &Slot, image: Image) -> io::Result<usize> {
    let written = Arc::<Written>::default();
    written.recall(dir, || true);
    let image = image.knowing(written);
    slot.survey(&image).mend(&image)
}

/// For a database that has just been made. A page can go bad before its first start.
pub fn sum_new_database(dir: &Path) -> crate::Result<()> {
    let db = super::connect(dir)?;
    let key = super::checksum_key(&db)?;
    drop(db);
    Parity::open(dir, Image::open(dir)?, key, Wal::read(dir, |_, _, _| true)?.commits());
    Ok(())
}
