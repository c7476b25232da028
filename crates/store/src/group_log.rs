//! The members' log, which lies in the store's folder. A store that goes on without it must lack nothing that it has.

use crate::database::{self, Database};
use crate::{DiskKey, Error, Result, Store, rebuild, upgrade};
use splitmesh_group::Standing;
use std::path::{Path, PathBuf};

pub fn folder(dir: &Path) -> PathBuf {
    dir.join("group")
}

pub fn key(key: &DiskKey) -> [u8; 32] {
    blake3::derive_key("splitmesh 3 group", &key.0)
}

/// `None` unless the store is a member's, and has its log beside it.
fn standing(db: &Database, dir: &Path, disk_key: &DiskKey) -> Result<Option<Standing>> {
    let log = folder(dir);
    let Some(checkpoint) = upgrade::checkpoint(db)? else { return Ok(None) };
    let read = || splitmesh_group::standing(&log, &key(disk_key), &checkpoint);
    Ok(log.try_exists()?.then(read).transpose()?)
}

/// For a store that is about to become a plain office's.
pub(crate) fn refuse_if_behind(db: &Database, dir: &Path, key: &DiskKey) -> Result<()> {
    let Some(Standing { members, unapplied }) = standing(db, dir, key)? else { return Ok(()) };
    let cause = match (members, unapplied) {
        (1, 0) => return Ok(()),
        (1, _) => format!(
            "this is a member's store, and {unapplied} entries of its log have yet to reach it: start that member once, \
             with its own key and `member.toml`, and stop it"
        ),
        _ => "this is one member's store, and the others may have mail that it lacks: start the members with their \
              `member.toml`, take a backup, and restore that"
            .into(),
    };
    Err(Error::Backup(format!(
        "{cause}. Only if that cannot be done, move `data/group` aside to go on without that mail"
    )))
}

/// A member's store that an earlier version wrote.
pub struct EarlierReplica {
    /// `None` if it has applied nothing.
    pub checkpoint: Option<Vec<u8>>,
}

impl Store {
    /// Looks at the store in `dir`, and leaves it as it is.
    pub fn awaits_upgrade(dir: &Path, key: &DiskKey) -> Result<Option<EarlierReplica>> {
        rebuild::resume(dir)?;
        if !crate::recover::has_database(dir)? {
            return Ok(None);
        }
        let db = database::connect(dir)?;
        if !(upgrade::FIRST_ENCRYPTED..database::FORMAT).contains(&database::format(&db)?) {
            return Ok(None);
        }
        Ok(Some(EarlierReplica { checkpoint: upgrade::checkpoint(&Database::unlock(db, key)?)? }))
    }
}

pub(crate) fn erase(dir: &Path) -> Result<()> {
    let log = folder(dir);
    if log.try_exists()? {
        rebuild::destroy(&log)?;
        std::fs::remove_dir(log)?;
    }
    Ok(())
}
