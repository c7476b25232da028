//! Replaces a member's database by another's. Its file of bodies stays, since it may have the only copies of some mail.
//!
//! Content that is yet to be adopted comes with a snapshot. The taker goes on using its own copy of each piece if that is
//! sound and no sound one that comes differs from it, and adds the others at the end of its file.

use crate::backup::unpack;
use crate::database::{self, Database, NewDatabase};
use crate::error::unless_damaged;
use crate::pieces::Piece;
use crate::{DiskKey, Reader, Result, bodies, history, rebuild};
use rangemap::RangeSet;
use splitmesh_placement::BLOCK;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Lies whole beside the store, which it has not touched.
#[must_use]
pub struct Snapshot {
    dir: PathBuf,
    new: NewDatabase,
    db: Database,
}

impl Snapshot {
    pub fn receive(dir: &Path, key: &DiskKey, snapshot: impl Read) -> Result<Self> {
        rebuild::abandon(dir)?;
        let receive = || {
            let (new, db, mut packing) = unpack(snapshot, &dir.join(rebuild::FOLDER))?;
            let db = Database::unlock(db, key)?;
            packing.correct_rows(&db).map(|()| Self { dir: dir.to_owned(), new, db })
        };
        receive().inspect_err(|_| drop(rebuild::abandon(dir)))
    }

    /// Where a block of the history comes damaged, keeps that of the store which `old` reads: it may be the last sound one.
    /// Only if neither store has more of its span to pack, so that the two were alike.
    pub fn mend_history_from(&self, old: &Reader) -> Result<()> {
        let is_all_packed = |db: &Database, span| -> Result<bool> {
            let (first, last) = history::orders(span).into_inner();
            let has_rows = db.prepare_cached("SELECT 1 FROM sent WHERE ord BETWEEN ? AND ?")?.exists([first, last])?;
            Ok(!has_rows && db.totals()?.header.accepted >= last)
        };
        let own_block = |span| -> Result<Option<(bool, Vec<u8>)>> {
            let (_snapshot, sql) =
                (old.db.unchecked_transaction()?, "SELECT uncollected, row FROM history WHERE span = ?");
            history::messages(&old.db, span)?;
            let block = old.db.query_row(sql, [span], |row| row.try_into())?;
            Ok(is_all_packed(&old.db, span)?.then_some(block))
        };
        let mut spans = self.db.prepare("SELECT span FROM history")?;
        for span in spans.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<Vec<u64>>>()? {
            if unless_damaged(history::rows(&self.db, span))?.is_none()
                && is_all_packed(&self.db, span)?
                && let Ok(Some((uncollected, block))) = own_block(span)
            {
                self.db
                    .change("UPDATE history SET uncollected = ?, row = ? WHERE span = ?", (uncollected, block, span))?;
            }
        }
        Ok(())
    }

    /// It takes the place of the store that `old` reads, at the next opening. From the call until then, nothing else may
    /// write or erase in the file of bodies. After a failure that store is as it was.
    pub fn accept<'a>(self, old: impl Into<Option<&'a Reader>>) -> Result<()> {
        let old = old.into();
        let (dir, own) = (self.dir.clone(), database::open_private(&self.dir.join(bodies::FILE))?);
        let len = own.metadata()?.len();
        let accept = || {
            if len > 0 {
                self.move_content_to(&own, len, old)?;
            }
            self.new.finish(self.db.into_connection())
        };
        accept().inspect_err(|_| drop(rebuild::abandon(&dir).and_then(|()| own.set_len(len))))
    }

    fn move_content_to(&self, own: &File, mut end: u64, old: Option<&Reader>) -> Result<()> {
        let (path, cipher) = (self.dir.join(rebuild::FOLDER).join(bodies::FILE), &self.db.cipher);
        let (brought, mut kept) = (File::open(&path)?, RangeSet::new());
        self.db.move_pieces(|subject, piece| {
            // The old database may be damaged, and be replaced for that reason.
            let copy = old.and_then(|old| old.db.piece_of(subject).ok()?).filter(|copy| copy.has_lengths_of(piece));
            let (sealed, opened) = piece.read(&brought, cipher);
            let will_do =
                |copy: &Piece| copy.read(own, cipher).1.is_some_and(|own| opened.as_ref().is_none_or(|it| *it == own));
            if let Some(copy) = copy.filter(|copy| !kept.overlaps(&copy.bytes())).filter(will_do) {
                kept.insert(copy.bytes());
                return Ok(copy.body);
            }
            let start = end.next_multiple_of(BLOCK);
            own.write_all_at(&sealed, start)?;
            end = start + sealed.len() as u64;
            Ok(piece.body.moved_to(start))
        })?;
        own.sync_all()?;
        Ok(rebuild::shred(&path)?)
    }
}
