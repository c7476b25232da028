//! The sums over all pages as of one commit, and how the file `parity` keeps them.

use super::image::{Image, Logged, Position};
use super::sums::{MOST_MISSING, Sums};
use super::{FILE, write_mended};
use crate::cipher::{checksummed, unchecksummed};
use crate::database;
use crate::database::pages::{PAGE_BYTES, Page, is_sound, stored_checksum};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

/// Two slots take turns, so that a power cut which tears one leaves the other.
const SLOT_BYTES: usize = 9 * PAGE_BYTES;
/// As many as a slot has room to name.
const MOST_LEFT_OUT: usize = 512;
/// That of the totals, which every commit changes.
pub const WITNESS_PAGE: u32 = 3;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Slot {
    pub turn: u64,
    pub checksum_key: u32,
    pub position: Position,
    /// Shows whether the log has been copied further since, as another program would.
    pub witness: [u8; 4],
    /// Pages that were bad already when it came to them, and have been ever since.
    pub left_out: BTreeSet<u32>,
    sums: Sums,
}

/// What a reading of all pages has found.
pub struct Survey {
    checksum_key: u32,
    /// It stops at one more than can be mended.
    pub bad: Vec<u32>,
    pub failed_read: Option<io::Error>,
    /// The sums without the sound pages.
    rest: Sums,
}

impl Slot {
    pub fn latest(dir: &Path) -> Option<Box<Self>> {
        let (file, mut bytes) = (fs::File::open(dir.join(FILE)).ok()?, vec![0; SLOT_BYTES]);
        let slots = [0, SLOT_BYTES as u64].into_iter().filter_map(|offset| {
            file.read_exact_at(&mut bytes, offset).ok()?;
            let (len, rest) = bytes.split_first_chunk()?;
            unchecksummed::<Box<Self>>(rest.get(..u16::from_le_bytes(*len).into())?, FILE).ok()
        });
        slots.max_by_key(|slot| slot.turn)
    }

    pub fn save(&mut self, dir: &Path) -> io::Result<()> {
        let (last, file) = (self.turn, database::open_private(&dir.join(FILE))?);
        self.turn = last + 1;
        let sealed = checksummed(self);
        // After a failure the same slot is written again, and the other stays whole.
        self.turn = last;
        let mut bytes = [&(sealed.len() as u16).to_le_bytes(), &sealed[..]].concat();
        bytes.resize(SLOT_BYTES, 0);
        file.write_all_at(&bytes, last % 2 * SLOT_BYTES as u64).and_then(|()| file.sync_data())?;
        if last == 0 {
            database::sync_folder(dir)?;
        }
        self.turn = last + 1;
        // The other could give back a page as it was before something was erased from it.
        file.write_all_at(&vec![0; SLOT_BYTES], (last + 1) % 2 * SLOT_BYTES as u64)
    }

    /// Says whether the page is sound. A read that fails proves nothing.
    pub fn read(&self, image: &Image, number: u32, logged: Logged, page: &mut Page) -> io::Result<bool> {
        match image.read(number, logged, page) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            read => read.map(|()| {
                is_sound(self.checksum_key, number, page) && (logged.is_some() || !image.is_stale(number, page))
            }),
        }
    }

    pub fn add(&mut self, number: u32, page: &Page) {
        self.left_out.remove(&number);
        self.sums.toggle(number, page);
        if number == WITNESS_PAGE {
            self.witness = stored_checksum(page);
        }
    }

    pub fn take_out(&mut self, number: u32, page: &Page) {
        self.sums.toggle(number, page);
    }

    pub fn leave_out(&mut self, number: u32) -> io::Result<()> {
        self.left_out.insert(number);
        if self.left_out.len() > MOST_LEFT_OUT { Err(io::Error::other("too many pages are bad")) } else { Ok(()) }
    }

    pub fn sum_afresh(&mut self, image: &Image) -> io::Result<()> {
        (self.sums, self.left_out) = Default::default();
        let mut page = [0; _];
        for number in image.numbers() {
            match self.read(image, number, image.logged(number), &mut page) {
                Ok(true) => self.add(number, &page),
                _ => self.leave_out(number)?,
            }
        }
        Ok(())
    }

    pub fn survey(&self, image: &Image) -> Survey {
        self.survey_doubting(image, |_, _| false)
    }

    /// A page that is in doubt counts as bad.
    pub fn survey_doubting(&self, image: &Image, is_in_doubt: impl Fn(u32, &Page) -> bool) -> Survey {
        let (mut rest, mut bad, mut failed_read, mut page) = (self.sums.clone(), Vec::new(), None, [0; _]);
        for number in image.numbers().filter(|number| !self.left_out.contains(number)) {
            match self.read(image, number, image.logged(number), &mut page) {
                Ok(true) if !is_in_doubt(number, &page) => rest.toggle(number, &page),
                read => {
                    failed_read = failed_read.or(read.err());
                    bad.push(number);
                }
            }
            if bad.len() > MOST_MISSING {
                break;
            }
        }
        Survey { checksum_key: self.checksum_key, bad, failed_read, rest }
    }

    /// It also finds one page whose last write the disk has dropped, and whose checksum is therefore good.
    pub fn survey_versions(&self, image: &Image) -> Survey {
        let (mut survey, mut page) = (self.survey(image), [0; _]);
        // If that is the witness, it may be the sums that are behind.
        if let Some(stale) = survey.rest.locate().filter(|number| survey.bad.is_empty() && *number != WITNESS_PAGE)
            && self.read(image, stale, image.logged(stale), &mut page).unwrap_or(false)
        {
            survey.rest.toggle(stale, &page);
            survey.bad.push(stale);
        }
        survey
    }
}

impl Survey {
    /// Whether the sums are certainly of other pages than those that are there.
    pub fn is_outdated(&self) -> bool {
        self.bad.is_empty() && self.rest.clone().solve(&[]).is_none()
    }

    /// The same, whatever the bad pages held.
    pub fn has_other_sound_pages(&self) -> bool {
        Sums::can_solve(&self.bad) && self.rest.clone().solve(&self.bad).is_none()
    }

    /// Writes every bad page anew, or none, and says how many.
    pub fn mend(&self, image: &Image) -> io::Result<usize> {
        let is_right = |(&number, page): (&u32, &Page)| {
            image.logged(number).is_none() && is_sound(self.checksum_key, number, page)
        };
        let pages = self.rest.clone().solve(&self.bad).filter(|pages| self.bad.iter().zip(pages).all(is_right));
        let pages = pages.unwrap_or_default();
        self.bad.iter().zip(&pages).try_for_each(|(&number, page)| write_mended(image, number, page))?;
        Ok(pages.len())
    }
}
