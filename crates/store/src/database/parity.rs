//! A plain office has no other member to copy from, so the file `parity` gives back any two bad pages of its database,
//! or eight in a row. See journal/parity.md.
//!
//! It stands for the database as of one commit, and is on the disk before a checkpoint copies that commit. So after any
//! crash all the pages that it has summed are still there, in the database or in its log.

mod image;
mod log;
mod sums;

pub use image::Image;
pub use log::{Frames, LogSums, NewVersions, Version};

use super::Database;
use super::pages::{PAGE_BYTES, Page, is_sound, stored_checksum};
use crate::cipher::{checksummed, unchecksummed};
use crate::error::is_bad_sector;
use crate::repair::CHECKED_WHOLE;
use crate::{Error, Result, database};
use image::{Logged, Position};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};
use sums::{MOST_MISSING, Sums};

pub const FILE: &str = "parity";
/// Two slots take turns, so that a power cut which tears one leaves the other.
const SLOT_BYTES: usize = 9 * PAGE_BYTES;
/// As many as a slot has room to name.
const MOST_LEFT_OUT: usize = 512;
/// That of the totals, which every commit changes.
const WITNESS_PAGE: u32 = 3;

#[derive(Default, Serialize, Deserialize)]
struct Slot {
    turn: u64,
    checksum_key: u32,
    position: Position,
    /// Shows whether the log has been copied further since, as another program would.
    witness: [u8; 4],
    /// Pages that were bad already when it came to them.
    left_out: BTreeSet<u32>,
    sums: Sums,
}

pub struct Parity {
    dir: PathBuf,
    image: Image,
    slot: Box<Slot>,
    /// A page could not be read when it was to be taken out, so all must be summed afresh.
    is_spoilt: bool,
    is_saved: bool,
}

impl Parity {
    /// It must outlive the connection.
    pub fn open(dir: &Path, db: &Database) -> Result<Self> {
        let (mut image, checksum_key) = (Image::open(dir)?, database::checksum_key(db)?);
        let (mut slot, mut page) = (Slot::latest(dir).unwrap_or_default(), [0; _]);
        let still_holds = slot.checksum_key == checksum_key
            && image.go_to(slot.position).is_ok()
            && slot.read(&image, WITNESS_PAGE, image.logged(WITNESS_PAGE), &mut page).is_ok_and(|is_sound| is_sound)
            && stored_checksum(&page) == slot.witness;
        slot.checksum_key = checksum_key;
        let mut parity = Self { dir: dir.to_owned(), image, slot, is_spoilt: !still_holds, is_saved: true };
        parity.cover_reading(db, u64::MAX);
        Ok(parity)
    }

    /// Takes in all that has been committed. Call it before each checkpoint.
    pub fn cover(&mut self, db: &Database) {
        self.cover_reading(db, CHECKED_WHOLE);
    }

    /// Takes in the pages that it had left out, once the log has been mended.
    pub fn cover_mended(&mut self, db: &Database) {
        let mut left_out = std::mem::take(&mut self.slot.left_out).into_iter();
        self.is_spoilt |= left_out.try_for_each(|number| self.slot.add(&self.image, number)).is_err();
        self.is_saved = false;
        self.cover(db);
    }

    /// Those of the schema and the keyring, if they are sound.
    pub fn first_pages(&self) -> Option<[Page; 2]> {
        let sound = |number| {
            let mut page = [0; _];
            self.slot.read(&self.image, number, self.image.logged(number), &mut page).ok()?.then_some(page)
        };
        Some([sound(1)?, sound(2)?])
    }

    /// Mail goes on without it, as on a full disk.
    fn cover_reading(&mut self, db: &Database, most_bytes: u64) {
        let had_failed = !self.is_saved;
        if let Err(error) = self.sum(db, most_bytes).and_then(|()| Ok(self.save()?)) {
            self.is_saved = false;
            if !had_failed {
                tracing::warn!(%error, "cannot keep the database's parity, so a bad page may now cost its rows");
            }
        }
    }

    fn sum(&mut self, db: &Database, most_bytes: u64) -> Result<()> {
        self.is_spoilt = self.is_spoilt || self.sum_changes(db).is_err();
        if self.is_spoilt {
            if u64::from(self.image.position.pages) * PAGE_BYTES as u64 > most_bytes {
                return Err(Error::damaged("a page cannot be read: restart the office"));
            }
            self.image.go_to_start()?;
            self.image.advance(db.log_frames()?)?;
            (self.slot.sums, self.slot.left_out, self.is_saved) = Default::default();
            self.image.numbers().try_for_each(|number| self.slot.add(&self.image, number))?;
            self.is_spoilt = false;
        }
        Ok(())
    }

    fn sum_changes(&mut self, db: &Database) -> Result<()> {
        let (had, mut page) = (self.image.position.pages, [0; _]);
        for (number, was) in self.image.advance(db.log_frames()?)? {
            if number <= had && !self.slot.left_out.remove(&number) {
                if !self.slot.read(&self.image, number, was, &mut page)? {
                    return Err(Error::checksum("a page"));
                }
                self.slot.sums.toggle(number, &page);
            }
            self.slot.add(&self.image, number)?;
            self.is_saved = false;
        }
        Ok(())
    }

    fn save(&mut self) -> io::Result<()> {
        if self.is_saved {
            return Ok(());
        }
        let (last, file) = (self.slot.turn, database::open_private(&self.dir.join(FILE))?);
        (self.slot.turn, self.slot.position) = (last + 1, self.image.position);
        let sealed = checksummed(&self.slot);
        // After a failure the same slot is written again, and the other stays whole.
        self.slot.turn = last;
        let mut bytes = [&(sealed.len() as u16).to_le_bytes(), &sealed[..]].concat();
        bytes.resize(SLOT_BYTES, 0);
        file.write_all_at(&bytes, last % 2 * SLOT_BYTES as u64).and_then(|()| file.sync_data())?;
        if last == 0 {
            database::sync_folder(&self.dir)?;
        }
        (self.slot.turn, self.is_saved) = (last + 1, true);
        // The other could give back a page as it was before something was erased from it.
        file.write_all_at(&vec![0; SLOT_BYTES], (last + 1) % 2 * SLOT_BYTES as u64)
    }
}

impl Slot {
    fn latest(dir: &Path) -> Option<Box<Self>> {
        let (file, mut bytes) = (fs::File::open(dir.join(FILE)).ok()?, vec![0; SLOT_BYTES]);
        let slots = [0, SLOT_BYTES as u64].into_iter().filter_map(|offset| {
            file.read_exact_at(&mut bytes, offset).ok()?;
            let (len, rest) = bytes.split_first_chunk()?;
            unchecksummed::<Box<Self>>(rest.get(..u16::from_le_bytes(*len).into())?, FILE).ok()
        });
        slots.max_by_key(|slot| slot.turn)
    }

    /// Says whether the page is sound.
    fn read(&self, image: &Image, number: u32, logged: Logged, page: &mut Page) -> io::Result<bool> {
        match image.read(number, logged, page) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof || is_bad_sector(&error) => Ok(false),
            read => read.map(|()| is_sound(self.checksum_key, number, page)),
        }
    }

    fn add(&mut self, image: &Image, number: u32) -> Result<()> {
        let mut page = [0; _];
        if self.read(image, number, image.logged(number), &mut page)? {
            self.sums.toggle(number, &page);
        } else if self.left_out.insert(number) && self.left_out.len() > MOST_LEFT_OUT {
            return Err(Error::damaged("the database has too many bad pages"));
        }
        if number == WITNESS_PAGE {
            self.witness = stored_checksum(&page);
        }
        Ok(())
    }
}

/// Writes a bad block of a plain office's log anew, and says how many it has. Nothing may commit meanwhile.
pub fn mend_log(dir: &Path) -> io::Result<usize> {
    Frames::open(dir)?.filter(Frames::have_changed).map_or(Ok(0), Frames::mend)
}

/// Writes every bad page of the database anew, or changes nothing, and says how many they were. Nothing may have it open.
pub fn mend(dir: &Path) -> Result<usize> {
    let Some(mut slot) = Slot::latest(dir) else { return Ok(0) };
    let (mut image, mut page, mut bad) = (Image::open(dir)?, [0; _], Vec::new());
    match image.go_to(slot.position) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(0),
        moved => moved?,
    }
    for number in image.numbers().filter(|number| !slot.left_out.contains(number)) {
        if slot.read(&image, number, image.logged(number), &mut page)? {
            slot.sums.toggle(number, &page);
        } else if image.logged(number).is_none() && bad.len() < MOST_MISSING {
            bad.push(number);
        } else {
            return Ok(0);
        }
    }
    let are_sound = |pages: &Vec<Page>| bad.iter().zip(pages).all(|(&at, page)| is_sound(slot.checksum_key, at, page));
    let Some(pages) = slot.sums.solve(&bad).filter(are_sound) else { return Ok(0) };
    for (&number, page) in bad.iter().zip(&pages) {
        image.write_durably(number, page)?;
        tracing::error!(page = number, "a bad page of the database has been mended, with no loss: check the disk");
    }
    Ok(bad.len())
}
