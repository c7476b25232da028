//! Replaces a store by a copy under a new key.
//!
//! The copy is built in a folder beside the old files. Once its database has its name the change has happened, and the
//! old files are overwritten with zeros and replaced. A crash before that leaves the old store as it was.

use super::bodies::{self, Bodies, Extent, StoredContent, space};
use super::cipher::DiskKey;
use super::database::{self, Database, NewDatabase, for_each, sync_folder};
use super::error::unless_damaged;
use super::rows::Totals;
use super::{Result, commit_count};
use rangemap::RangeSet;
use rusqlite::types::Value;
use rusqlite::{Connection, params_from_iter};
use splitmesh_protocol::store::Content;
use std::fs::{self, File};
use std::io;
use std::path::Path;

pub const FOLDER: &str = "rebuilt";

pub struct NewStore {
    pub db: Database,
    pub totals: Totals,
    bodies: Bodies,
}

/// `fill` must close the old database before it returns.
pub fn rebuild(
    dir: &Path,
    key: &DiskKey,
    totals: Totals,
    fill: impl FnOnce(&mut NewStore) -> Result<()>,
) -> Result<()> {
    let build = |folder: &Path| {
        let (new, db) = NewDatabase::begin(folder, &database::SCHEMA)?;
        let db = Database::lock(db, key)?;
        let bodies = Bodies::open(folder, db.cipher.clone(), &RangeSet::new())?;
        let mut store = NewStore { db, totals: Totals { file: None, space: 0, ..totals }, bodies };
        fill(&mut store)?;
        store.db.change("INSERT INTO totals VALUES (?)", [store.db.cipher.seal(&store.totals)])?;
        store.bodies.sync()?;
        new.finish(store.db.into_connection())
    };
    let built = build(&dir.join(FOLDER));
    // After a failure, this gives back the disk that the attempt took.
    let resumed = resume(dir);
    built.and(resumed)
}

impl NewStore {
    /// What is damaged in the old store stays damaged in the new, here and in the next.
    pub fn copy_bytes(&mut self, read: Result<Vec<u8>>) -> Result<Extent> {
        let bytes = unless_damaged(read)?.map(bytes::Bytes::from);
        let stored = self.bodies.write(&bytes.clone().unwrap_or_default())?;
        self.totals.space += space(&[stored.bytes()]);
        Ok(if bytes.is_some() { stored } else { stored.spoilt() })
    }

    pub fn copy_content(&mut self, read: Result<Content>) -> Result<StoredContent> {
        let (content, nothing) =
            (unless_damaged(read)?, Content { envelope: Default::default(), body: Default::default() });
        let stored = self.bodies.write_content(content.as_ref().unwrap_or(&nothing))?;
        self.totals.space += space(&[stored.bytes()]);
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
    let new = dir.join(FOLDER);
    if !new.try_exists()? {
        return Ok(());
    }
    if new.join(database::FILE).try_exists()? {
        sync_folder(&new)?;
        sync_folder(dir)?;
        shred(&dir.join(database::LOG_FILE))?;
        shred(&dir.join(commit_count::FILE))?;
        // A reader of the old database may still have its index mapped, so the new one must get another.
        shred(&dir.join(database::LOG_INDEX_FILE))?;
        for file in [bodies::FILE, database::FILE] {
            if new.join(file).try_exists()? {
                shred(&dir.join(file))?;
                fs::rename(new.join(file), dir.join(file))?;
            }
            sync_folder(dir)?;
            sync_folder(&new)?;
        }
    }
    Ok(fs::remove_dir_all(new)?)
}

/// Overwrites a file with zeros and removes it, if it is there.
pub fn shred(path: &Path) -> io::Result<()> {
    if !path.try_exists()? {
        return Ok(());
    }
    splitmesh_durable::erase(&File::options().write(true).open(path)?)?;
    fs::remove_file(path)
}
