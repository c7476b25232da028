//! From the released formats, 1 and 2, which were not encrypted.
//!
//! A whole new store is built in a folder beside the old files. Once its database has its name the upgrade has happened,
//! and the old files are overwritten with zeros and replaced. A crash before that leaves the old store as it was.

mod conversations;
mod copy;
mod released;

pub use released::schema as released_schema;

use super::cipher::DiskKey;
use super::database::{self, sync_folder};
use super::{Result, bodies, commit_count};
use rusqlite::Connection;
use splitmesh_protocol::store::Standing;
use splitmesh_roster::{NetworkId, OfficeId};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

const FOLDER: &str = "upgrade";

/// Connects to the database in `dir`, upgrading it first if need be. An upgraded store gets this `standing`.
pub fn connect(dir: &Path, owner: (NetworkId, OfficeId), key: &DiskKey, standing: Standing) -> Result<Connection> {
    let old = database::connect(dir)?;
    if database::format(&old)? == database::FORMAT {
        return Ok(old);
    }
    tracing::info!(format = database::FORMAT, "upgrading and encrypting the store");
    let copied = copy::copy(old, dir, &dir.join(FOLDER), (owner, key), standing);
    // After a failure, this gives back the disk that the attempt took.
    let resumed = resume(dir);
    copied.and(resumed)?;
    database::connect(dir)
}

/// Finishes an upgrade that has happened, and clears away one that has not.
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
    let (file, zeros) = (File::options().write(true).open(path)?, vec![0; 1 << 20]);
    let len = file.metadata()?.len();
    for offset in (0..len).step_by(zeros.len()) {
        file.write_all_at(&zeros[..zeros.len().min((len - offset) as usize)], offset)?;
    }
    file.sync_all()?;
    fs::remove_file(path)
}
