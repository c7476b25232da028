//! Tells a row that a damaged database never had from one that it may have lost.

use crate::Result;
use crate::database::{self, Database, pages, parity, parity::Image};
use rusqlite::ToSql;
use std::path::Path;

/// A connection that checks its pages, if the database has checksums and opens.
pub struct SoundPages(Option<Database>);

impl SoundPages {
    pub fn of(unchecked: &Database, dir: &Path) -> Self {
        let has_checksums = crate::database::has_checksums(unchecked).unwrap_or(false);
        Self(has_checksums.then(|| Database::open(dir, unchecked.cipher.clone()).ok()).flatten())
    }

    /// From one end, as far as it can be read.
    pub fn visit_key_index(&self, direction: &str, mut visit: impl FnMut(u64, Option<i32>)) {
        let Some(db) = &self.0 else { return };
        let sql = format!("SELECT ord, prefix FROM keys INDEXED BY keys_by_prefix ORDER BY prefix {direction}");
        let _ = database::for_each(db, &sql, [], |entry| {
            visit(entry.get(0)?, entry.get(1)?);
            Ok(())
        });
    }

    pub fn rule_out(&self, table: &str, row_id: impl ToSql) -> bool {
        let has_it =
            |db: &Database| db.prepare_cached(&format!("SELECT 1 FROM {table} WHERE rowid = ?"))?.exists([row_id]);
        self.0.as_ref().map(has_it).is_some_and(|found| matches!(found, Ok(false)))
    }
}

/// The first page has no row, so a repair then loses and alters nothing.
pub fn all_but_first_are_sound(unchecked: &Database, image: &mut Image) -> Result<bool> {
    image.go_to_start()?;
    image.advance(unchecked.log_frames()?)?;
    let (key, mut page) = (database::checksum_key(unchecked)?, [0; _]);
    let mut is_bad = |number: &u32| {
        image.read(*number, image.logged(*number), &mut page).is_err()
            || !pages::is_sound(key, *number, &page)
            || image.logged(*number).is_none() && image.is_stale(*number, &page)
    };
    Ok(image.numbers().filter(&mut is_bad).eq([1]))
}

/// Counts the pages that pass their checksums, and are not the last that were written. Their rows would pass for sound.
/// If only the parity shows that there are some, they count as one.
pub fn count_old_pages(unchecked: &Database, dir: &Path) -> Result<u64> {
    if !database::has_checksums(unchecked)? {
        return Ok(0);
    }
    let mut image = Image::open(dir)?.knowing(database::written(dir, unchecked)?);
    image.go_to_start()?;
    image.advance(unchecked.log_frames()?)?;
    let (key, mut page) = (database::checksum_key(unchecked)?, [0; _]);
    let is_old = |&number: &u32| {
        image.logged(number).is_none()
            && image.read(number, None, &mut page).is_ok()
            && pages::is_sound(key, number, &page)
            && image.is_stale(number, &page)
    };
    Ok((image.numbers().skip(1).filter(is_old).count() as u64).max(parity::shows_old_pages(dir)?.into()))
}
