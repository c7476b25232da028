//! No row can be read without the first three pages: the schema, the keyring and the totals. Where the parity cannot
//! mend one, the file `commits` has enough of it for a repair to begin.

use crate::database::commit_count;
use crate::database::pages::{PAGE_BYTES, Page, TRAILER_BYTES, is_sound};
use crate::database::parity::Image;
use crate::error::is_bad_sector;
use std::io;
use std::ops::Range;
use std::path::Path;

/// These are from SQLite's file format.
const SIZE_AND_FREE_LIST: Range<usize> = 28..40;

/// Those for the schema and the totals fail their checksums. So only a repair reads them, and it trusts no list of free pages.
pub struct StandIns {
    /// Of the checksums.
    key: u32,
    pages: [Option<Page>; 3],
}

impl StandIns {
    /// Here and below, nothing may have the database open.
    pub fn read(dir: &Path) -> io::Result<Option<Self>> {
        let Some([mut schema, keyring]) = commit_count::first_pages(dir) else { return Ok(None) };
        let key = u32::from_be_bytes(std::array::from_fn(|at| schema[crate::database::CHECKSUM_KEY_AT + at]));
        let mut image = Image::open(dir)?;
        image.go_to_start()?;
        let is_this_databases = || image.numbers().any(|number| is_bad(&image, key, number).is_ok_and(|it| !it));
        if !(is_sound(key, 1, &schema) && is_this_databases()) {
            return Ok(None);
        }
        // They have changed since the copy was made. SQLite then takes the size from the file.
        schema[SIZE_AND_FREE_LIST].fill(0);
        let keyring = Some(keyring).filter(|page| is_sound(key, 2, page));
        let totals = commit_count::last_totals(dir).and_then(|row| leaf_with(&row));
        Ok(Some(Self { key, pages: [Some(schema), keyring, totals] }))
    }

    pub fn write_over_bad_pages(&self, dir: &Path) -> io::Result<()> {
        let mut image = Image::open(dir)?;
        image.go_to_start()?;
        for (number, page) in image.numbers().zip(&self.pages) {
            if let Some(page) = page
                && is_bad(&image, self.key, number)?
            {
                image.write_durably(number, page)?;
                tracing::error!(page = number, "a copy stands in for a bad page of the database: check the disk");
            }
        }
        Ok(())
    }
}

fn is_bad(image: &Image, key: u32, number: u32) -> io::Result<bool> {
    let mut page = [0; _];
    match image.read(number, None, &mut page) {
        Err(error) if is_bad_sector(&error) => Ok(true),
        read => read.map(|()| !is_sound(key, number, &page)),
    }
}

/// The page of a table that has one row, of one column.
fn leaf_with(row: &[u8]) -> Option<Page> {
    let varint = |value: usize| [(value >> 7) as u8 | 0x80, value as u8 & 0x7f];
    let (row_id, record_header_len) = (1, 3);
    let cell = [&varint(row.len() + 3)[..], &[row_id, record_header_len], &varint(12 + 2 * row.len()), row].concat();
    let (mut page, start) = ([0; PAGE_BYTES], (PAGE_BYTES - TRAILER_BYTES).checked_sub(cell.len())?);
    page[start..][..cell.len()].copy_from_slice(&cell);
    let [high, low] = (start as u16).to_be_bytes();
    page[..10].copy_from_slice(&[super::leaves::TABLE_LEAF, 0, 0, 0, 1, high, low, 0, high, low]);
    Some(page)
}
