//! Replaces a member's database by another's. Its file of bodies stays, since it may have the only copies of some mail.
//!
//! Content that is yet to be adopted comes with a snapshot. The taker goes on using its own copy of each ciphertext if that is
//! sound and no sound one that comes differs from it, and adds the others at the end of its file.

use crate::backup::unpack;
use crate::content::bodies;
use crate::content::ciphertexts::{Ciphertext, Subject};
use crate::database::{self, Database, NewDatabase};
use crate::error::unless_damaged;
use crate::history::{self, Settled};
use crate::{DiskKey, Reader, Result, rebuild};
use rangemap::RangeSet;
use splitmesh_placement::BLOCK;
use std::collections::BTreeSet;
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
            if !packing.left_out.is_empty() {
                db.add_lacking(std::mem::take(&mut packing.left_out))?;
            }
            if packing.lacks_history {
                history::reindex(&db)?;
            }
            packing.correct_rows(&db).map(|()| Self { dir: dir.to_owned(), new, db })
        };
        receive().inspect_err(|_| drop(rebuild::abandon(dir)))
    }

    /// Where a block of the history comes as lost, keeps that of the store which `old` reads, if it has all that the
    /// other had. A message that has settled never changes.
    pub fn mend_history_from(&self, old: &Reader) -> Result<()> {
        let unpacked = |db: &Database, span| -> Result<BTreeSet<u64>> {
            db.numbers("SELECT ord FROM sent WHERE ord BETWEEN ? AND ?", history::orders(span).into_inner())
        };
        let own_messages = |span| -> Result<Option<Vec<Settled>>> {
            let (_snapshot, apart) = (old.db.unchecked_transaction()?, unpacked(&self.db, span)?);
            let mut later = old.db.totals()?.header.accepted + 1..=self.db.totals()?.header.accepted;
            later = *history::orders(span).start().max(later.start())..=*history::orders(span).end().min(later.end());
            let lacks_none = unpacked(&old.db, span)?.into_iter().chain(later).all(|order| apart.contains(&order));
            let mut messages = history::messages(&old.db, span)?;
            messages.retain(|message| !apart.contains(&message.row.order));
            Ok(Some(messages).filter(|messages| lacks_none && !messages.is_empty()))
        };
        let mut has_changed = false;
        for span in self.db.numbers::<u64, Vec<_>>("SELECT span FROM history", [])? {
            if unless_damaged(history::rows(&self.db, span))?.is_none()
                && let Ok(Some(messages)) = own_messages(span)
            {
                self.db.put_block(span, &messages)?;
                has_changed = true;
            }
        }
        if has_changed { history::reindex(&self.db) } else { Ok(()) }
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
            if !self.db.lacking()?.is_empty() {
                rebuild::keep_former(&self.dir)?;
            }
            self.new.finish(self.db.into_connection())
        };
        accept().inspect_err(|_| drop(rebuild::abandon(&dir).and_then(|()| own.set_len(len))))
    }

    fn move_content_to(&self, own: &File, mut end: u64, old: Option<&Reader>) -> Result<()> {
        let (path, cipher) = (self.dir.join(rebuild::FOLDER).join(bodies::FILE), &self.db.cipher);
        let (brought, mut kept) = (File::open(&path)?, RangeSet::new());
        self.db.move_ciphertexts(|subject, ciphertext| {
            // The old database may be damaged, and be replaced for that reason.
            let copy =
                old.and_then(|old| old.db.ciphertext_of(subject).ok()?).filter(|copy| copy.has_lengths_of(ciphertext));
            let (sealed, opened) = ciphertext.read(&brought, cipher);
            let will_do = |copy: &Ciphertext| match (copy.read(own, cipher).1, &opened) {
                (None, _) => false,
                (Some(own), Some(brought)) => own == *brought,
                // A document changes under its name, so only its salt or its tags tell which version has come.
                (Some([own, _]), None) if matches!(subject, Subject::Document(_)) => {
                    let (salt, sealed) =
                        (ciphertext.body.salt(), &sealed[..ciphertext.body.moved_to(0).end() as usize]);
                    copy.body.salt() == salt
                        || bodies::tags(&bodies::seal(cipher, salt, &own, None)).eq(bodies::tags(sealed))
                }
                (Some(_), None) => true,
            };
            if let Some(copy) = copy.filter(|copy| !kept.overlaps(&copy.bytes())).filter(will_do) {
                kept.insert(copy.bytes());
                return Ok(copy.body);
            }
            let start = end.next_multiple_of(BLOCK);
            own.write_all_at(&sealed, start)?;
            end = start + sealed.len() as u64;
            Ok(ciphertext.body.moved_to(start))
        })?;
        own.sync_all()?;
        Ok(rebuild::shred(&path)?)
    }
}
