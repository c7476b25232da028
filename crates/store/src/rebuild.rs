//! Replaces a store by a copy under a new key.
//!
//! The copy is built in a folder beside the old files. Once its database has its name the change has happened, and the
//! old files are overwritten with zeros and replaced. A crash before that leaves the old store as it was. The old database
//! gives up its name just before, so that no earlier version goes on with a store that is about to be replaced.
//!
//! The upgrade of an unencrypted store does so, and `rekey` for an office's successor.

pub mod rekey;

use crate::cipher::DiskKey;
use crate::content::bodies::{self, Bodies, Extent, StoredContent, space};
use crate::database::pages::{SUSPECT_MARK, VERSIONS_FILE};
use crate::database::{self, Database, NewDatabase, Schema, commit_count, for_each, parity, redo, sync_folder};
use crate::error::unless_damaged;
use crate::repair::BROKEN_LOG_FILE;
use crate::upgrade::FIRST_ENCRYPTED;
use crate::{Error, Result};
use rangemap::RangeSet;
use rusqlite::types::Value;
use rusqlite::{Connection, params_from_iter};
use serde::Serialize;
use splitmesh_protocol::store::Content;
use std::fs::{self, DirEntry, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub const FOLDER: &str = "rebuilt";
/// A member's database from before its snapshot, until it has the old history again. Its own may be the last good copy.
pub const FORMER: &str = "former";
/// A start that was cut off has left it.
const COPY_OF_WAL_IN_FORMAT_7: &str = "store.db-wal.new";
const REPLACED_DATABASE: &str = "store.db.replaced";

pub struct NewStore {
    pub db: Database,
    /// Bytes in use in its file of bodies.
    pub space: u64,
    bodies: Bodies,
}

/// `fill` gives the row of totals, and must close the old database before it returns.
pub fn rebuild<T: Serialize>(
    dir: &Path,
    key: &DiskKey,
    schema: &Schema,
    fill: impl FnOnce(&mut NewStore) -> Result<T>,
) -> Result<()> {
    replace_database(dir, |folder| {
        let (new, db) = NewDatabase::begin(folder, schema)?;
        let db = Database::lock(db, key)?;
        let bodies = Bodies::open(folder, db.cipher.clone(), &RangeSet::new())?;
        let mut store = NewStore { db, space: 0, bodies };
        let totals = fill(&mut store)?;
        store.db.change("INSERT INTO totals VALUES (?)", [store.db.cipher.seal(&totals)])?;
        store.bodies.sync()?;
        Ok((new, store.db))
    })
}

/// By the one that `build` makes in the folder that it is given, with any file of bodies that it leaves there. It must
/// close the old database before it returns.
pub fn replace_database(dir: &Path, build: impl FnOnce(&Path) -> Result<(NewDatabase, Database)>) -> Result<()> {
    let built = build(&dir.join(FOLDER)).and_then(|(new, db)| {
        fs::rename(dir.join(database::FILE), dir.join(REPLACED_DATABASE))?;
        sync_folder(dir)?;
        new.finish(db.into_connection())
    });
    // After a failure, this gives back the disk that the attempt took.
    let resumed = resume(dir);
    built.and(resumed)
}

impl NewStore {
    /// What is damaged in the old store stays damaged in the new, here and in the next.
    pub fn copy_bytes(&mut self, read: Result<Vec<u8>>) -> Result<Extent> {
        let bytes = unless_damaged(read)?.map(bytes::Bytes::from);
        let stored = self.bodies.write(&bytes.clone().unwrap_or_default())?;
        self.space += space(&[stored.bytes()]);
        Ok(if bytes.is_some() { stored } else { stored.spoilt() })
    }

    pub fn copy_content(&mut self, read: Result<Content>) -> Result<StoredContent> {
        let (content, nothing) =
            (unless_damaged(read)?, Content { envelope: Default::default(), body: Default::default() });
        let stored = self.bodies.write_content(content.as_ref().unwrap_or(&nothing))?;
        self.space += space(&[stored.bytes()]);
        Ok(if content.is_some() { stored } else { stored.spoilt() })
    }

    /// Copies the tables that hold nothing secret.
    pub fn copy_plain_tables(&self, old: &Connection) -> Result<()> {
        for (table, width) in [("runs", 3), ("expiries", 3), ("forgotten_early", 2)] {
            let insert = format!("INSERT INTO {table} VALUES ({})", vec!["?"; width].join(", "));
            for_each(old, &format!("SELECT * FROM {table}"), [], |columns| {
                let values = (0..width).map(|at| columns.get::<_, Value>(at)).collect::<rusqlite::Result<Vec<_>>>()?;
                self.db.change(&insert, params_from_iter(values)).map(drop)
            })?;
        }
        Ok(())
    }
}

/// Finishes a change that has happened, and clears away one that has not.
pub fn resume(dir: &Path) -> Result<()> {
    let (new, replaced) = (dir.join(FOLDER), dir.join(REPLACED_DATABASE));
    if new.join(database::FILE).try_exists()? {
        refuse_if_both_may_be_in_use(dir)?;
        sync_folder(&new)?;
        sync_folder(dir)?;
        set_former_aside(dir)?;
        shred(&replaced)?;
        shred(&dir.join(database::LOG_FILE))?;
        shred(&dir.join(redo::FILE))?;
        match dir.join(database::SECOND_NAME_OF_WAL_IN_FORMAT_7) {
            // The WAL has been set aside.
            name if name.metadata().is_ok_and(|file| file.nlink() > 1) => fs::remove_file(name)?,
            name => shred(&name)?,
        }
        shred(&dir.join(COPY_OF_WAL_IN_FORMAT_7))?;
        shred(&dir.join(BROKEN_LOG_FILE))?;
        shred(&dir.join(commit_count::FILE))?;
        // Without that file, a store takes itself for old.
        database::open_private(&dir.join(commit_count::FILE))?;
        shred(&dir.join(parity::FILE))?;
        shred(&dir.join(VERSIONS_FILE))?;
        // A reader of the old database may still have its index mapped, so the new one must get another.
        shred(&dir.join(database::LOG_INDEX_FILE))?;
        for file in [bodies::FILE, database::FILE] {
            if new.join(file).try_exists()? {
                replace(&dir.join(file), &new.join(file))?;
            }
            sync_folder(dir)?;
            sync_folder(&new)?;
        }
        shred(&dir.join(SUSPECT_MARK))?;
    } else if replaced.try_exists()? {
        fs::rename(replaced, dir.join(database::FILE))?;
        sync_folder(dir)?;
    }
    if dir.join(BROKEN_LOG_FILE).try_exists()? {
        replace(&dir.join(database::LOG_FILE), &dir.join(BROKEN_LOG_FILE))?;
        sync_folder(dir)?;
    }
    Ok(abandon(dir)?)
}

/// Has the database kept when the copy that is being built replaces it, unless an earlier one still is.
pub fn keep_former(dir: &Path) -> io::Result<()> {
    database::open_private(&dir.join(FOLDER).join(FORMER)).map(drop)
}

fn set_former_aside(dir: &Path) -> io::Result<()> {
    let former = dir.join(FORMER);
    if dir.join(FOLDER).join(FORMER).try_exists()? && !former.join(database::FILE).try_exists()? {
        splitmesh_durable::create_folder(&former)?;
        // It will have no redo log. What a failure costs it, the other members have.
        let _ = redo::restore(dir).and_then(|()| File::open(dir.join(database::LOG_FILE))?.sync_all());
        for file in [database::LOG_FILE, database::FILE] {
            if dir.join(file).try_exists()? {
                replace(&former.join(file), &dir.join(file))?;
            }
            sync_folder(&former).and_then(|()| sync_folder(dir))?;
        }
    }
    Ok(())
}

/// Versions 0.3 and 0.4 left an unencrypted store usable beside its finished copy, so it may have taken mail since.
fn refuse_if_both_may_be_in_use(dir: &Path) -> Result<()> {
    // No member ever had such a store, and its snapshot may replace a header that cannot be read.
    if crate::group_log::folder(dir).try_exists()? {
        return Ok(());
    }
    let mut header = [0; 72];
    match File::open(dir.join(database::FILE)).and_then(|mut file| file.read_exact(&mut header)) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => return Ok(()),
        read => read?,
    }
    // A key of checksums shows a later store, whose format number is damaged.
    let (format, checksum_key) = (u32::from(header[63]), &header[68..]);
    if header.starts_with(b"SQLite") && format < FIRST_ENCRYPTED && checksum_key == [0; 4] {
        return Err(Error::Backup(format!(
            "an earlier upgrade was cut off, and has left the old store beside its copy. If 0.1 or 0.2 has run here \
             since, move `{FOLDER}` out of this folder. If neither has, move `{}` out. Keep what you move",
            database::FILE
        )));
    }
    Ok(())
}

fn replace(old: &Path, new: &Path) -> io::Result<()> {
    // A power cut in the middle of a rename can leave the file with both names.
    if old.try_exists()? && old.metadata()?.ino() == new.metadata()?.ino() {
        return fs::remove_file(new);
    }
    shred(old).and_then(|()| fs::rename(new, old))
}

/// Clears away a copy of which nothing is in use, even one whose database has its name.
pub fn abandon(dir: &Path) -> io::Result<()> {
    let new = dir.join(FOLDER);
    if !new.try_exists()? {
        return Ok(());
    }
    if new.join(database::FILE).try_exists()? {
        fs::remove_file(new.join(database::FILE))?;
        sync_folder(&new)?;
    }
    fs::remove_dir_all(new)
}

/// None if the folder is absent. A file system's own `lost+found` is root's, and no part of the store.
pub fn entries(dir: &Path) -> io::Result<Vec<DirEntry>> {
    let mut entries: Vec<_> =
        if dir.try_exists()? { fs::read_dir(dir)?.collect::<io::Result<_>>()? } else { Vec::new() };
    entries.retain(|entry| entry.file_name() != "lost+found");
    Ok(entries)
}

/// Overwrites and removes all that a folder holds. It goes on past an error, and gives the first.
pub fn destroy(dir: &Path) -> io::Result<()> {
    let mut entries = entries(dir)?;
    // The database has the key to the rest.
    entries.sort_by_key(|entry| entry.file_name() != database::FILE);
    let destroy_one = |entry: DirEntry| match entry.file_type()? {
        kind if kind.is_dir() => destroy(&entry.path()).and_then(|()| fs::remove_dir(entry.path())),
        kind if kind.is_file() => shred(&entry.path()),
        _ => fs::remove_file(entry.path()),
    };
    entries.into_iter().map(destroy_one).reduce(io::Result::and).unwrap_or(Ok(()))
}

/// Overwrites a file with zeros and removes it, if it is there.
pub fn shred(path: &Path) -> io::Result<()> {
    if !path.try_exists()? {
        return Ok(());
    }
    splitmesh_durable::erase(&File::options().write(true).open(path)?)?;
    fs::remove_file(path)
}
