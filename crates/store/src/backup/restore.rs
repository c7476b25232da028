//! Makes a store from a backup. It is built in a folder of its own, and no office starts while that is there.

use super::stream::{Colophon, HAS_COLOPHON, damaged_backup};
use super::{FIRST_WITH_COLOPHON, unpack};
use crate::cipher::DiskKey;
use crate::database::{self, Database, sync_folder};
use crate::rebuild::{self, destroy, entries, rekey::rekey};
use crate::recover::FIRST_STORE_MARK;
use crate::repair::{self, Opener};
use crate::{Error, Owner, Result, history, upgrade};
use splitmesh_protocol::store::EpochState;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

const FOLDER: &str = "restoring";

/// A whole store that is not yet in use.
#[must_use]
pub struct Restored {
    dir: PathBuf,
    /// The scoped tokens that a plain office kept outside its store. Backups before version 0.7 do not say.
    pub tokens: Option<Vec<String>>,
}

impl Restored {
    /// For `owner` and its `key`, in `dir`, which must have no store. A backup that was made under another key needs that
    /// one as `recovery_key`. After a failure, nothing of it is left.
    pub fn from(
        backup: impl Read,
        dir: &Path,
        owner: Owner,
        key: &DiskKey,
        recovery_key: Option<&DiskKey>,
    ) -> Result<Self> {
        if entries(dir)?.iter().any(|file| file.file_name() != FIRST_STORE_MARK && file.file_name() != FOLDER) {
            return Err(Error::Backup(format!("{} is not empty: move it aside first", dir.display())));
        }
        let folder = dir.join(FOLDER);
        splitmesh_durable::create_folder(&folder)?;
        destroy(&folder)?;
        // A released backup is not encrypted.
        let tokens = build(backup, &folder, owner, key, recovery_key)
            .inspect_err(|_| drop(destroy(&folder).and_then(|()| fs::remove_dir(&folder))))?;
        Ok(Self { dir: dir.to_owned(), tokens })
    }

    pub fn put_in_place(self) -> Result<()> {
        fs::rename(self.dir.join(FOLDER), self.dir.join(rebuild::FOLDER))?;
        sync_folder(&self.dir)?;
        rebuild::resume(&self.dir)
    }
}

fn build(
    backup: impl Read,
    dir: &Path,
    owner: Owner,
    key: &DiskKey,
    recovery_key: Option<&DiskKey>,
) -> Result<Option<Vec<String>>> {
    let (new, db, mut packing) = unpack(backup, dir)?;
    if database::format(&db)? < upgrade::FIRST_ENCRYPTED {
        new.finish(db)?;
        let unchecked = || Database::unlock(upgrade::connect(dir, owner, key, EpochState::Old)?, key);
        return repair::open(unchecked, dir, owner, Opener::Office).map(|_| None);
    }
    let db = Database::unlock(db, recovery_key.unwrap_or(key))?;
    let tokens = check_colophon(&db, packing.colophon.take())?;
    if upgrade::owner_and_commits(&db)?.0 != owner {
        return Err(Error::Foreign);
    }
    upgrade::to_latest(&db, || packing.correct_rows(&db).and_then(|()| packing.correct_catalog(&db)))?;
    let tokens = if db.replication()?.is_some() { None } else { tokens };
    let mut totals = db.totals()?;
    totals.take_over();
    db.change("UPDATE totals SET row = ?", [db.cipher.seal(&totals)])?;
    history::reindex(&db)?;
    db.release_leases()?;
    new.finish(db.into_connection())?;
    // The first start moves what a members' catalog lists into plain rows.
    recovery_key.map(|former| rekey(dir, owner, key, former)).transpose().map(|_| tokens)
}

fn check_colophon(db: &Database, colophon: Option<(Vec<u8>, blake3::Hash)>) -> Result<Option<Vec<String>>> {
    let Some((sealed, digest)) = colophon else {
        let totals: Vec<Vec<u8>> = db.numbers("SELECT row FROM totals", [])?;
        let had_one = database::format(db)? >= FIRST_WITH_COLOPHON
            || totals.iter().any(|row| db.cipher.ends_with(row, &HAS_COLOPHON));
        return if had_one { Err(damaged_backup()) } else { Ok(None) };
    };
    let colophon = db.cipher.unseal(&sealed, "").ok().filter(|colophon: &Colophon| digest == colophon.digest);
    colophon.map(|colophon| Some(colophon.tokens)).ok_or_else(damaged_backup)
}

/// The office would otherwise start empty, as if its disk had been lost.
pub(crate) fn refuse_if_unfinished(dir: &Path) -> Result<()> {
    match dir.join(FOLDER).try_exists()? {
        true => Err(Error::Backup("a restore was cut off: run `splitmesh restore` again".into())),
        false => Ok(()),
    }
}
