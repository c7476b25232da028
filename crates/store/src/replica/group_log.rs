//! The members' log, which lies in the store's folder. A store that goes on without it must lack nothing that it has.

use crate::database::{self, Database};
use crate::{DiskKey, Error, Result, Store, rebuild, upgrade};
use splitmesh_group::Standing;
use std::path::{Path, PathBuf};

/// From this format on, members upgrade one at a time and keep their logs.
const FIRST_WITH_EDITIONS: u32 = 8;
const _: () = assert!(
    database::FORMAT == FIRST_WITH_EDITIONS,
    "a member's store must keep its format until the log's edition rises: docs/internals/replication.md#editions"
);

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

pub(crate) fn leads_on_from(db: &Database, dir: &Path, key: &DiskKey) -> bool {
    matches!(standing(db, dir, key), Ok(Some(Standing { can_catch_up: true, .. })))
}

/// For a store that is about to become a plain office's.
pub(crate) fn refuse_if_behind(db: &Database, dir: &Path, key: &DiskKey) -> Result<()> {
    let Some(Standing { members, unapplied, .. }) = standing(db, dir, key)? else { return Ok(()) };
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

/// A member's store that version 0.7 or an earlier one wrote.
pub struct EarlierReplica {
    /// `None` if it has applied nothing.
    pub checkpoint: Option<Vec<u8>>,
    /// `None` if that cannot be read.
    pub outbox: Option<Fullness>,
}

/// What the limits of an outbox count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fullness {
    pub messages: u64,
    pub bytes: u64,
    /// The most that one recipient has.
    pub queues: u64,
}

fn fullness(db: &Database) -> Result<Fullness> {
    let (messages, bytes) = upgrade::outbox(db)?;
    let sql =
        "SELECT coalesce(max(queues), 0) FROM (SELECT count(DISTINCT queue) AS queues FROM sent GROUP BY recipient)";
    Ok(Fullness { messages, bytes, queues: db.query_row(sql, [], |row| row.get(0))? })
}

impl Store {
    /// Looks at the store in `dir`, and changes nothing but a bad block that it can mend. It fails if an upgrade
    /// would lack room, since the members change their logs before they copy their stores.
    pub fn awaits_upgrade(dir: &Path, key: &DiskKey) -> Result<Option<EarlierReplica>> {
        rebuild::resume(dir)?;
        if !crate::recover::has_database(dir)? {
            return Ok(None);
        }
        let db = database::connect(dir).or_else(|_| {
            database::redo::restore(dir)?;
            crate::repair::mend(dir);
            database::connect(dir)
        })?;
        if !(upgrade::FIRST_ENCRYPTED..FIRST_WITH_EDITIONS).contains(&database::format(&db)?) {
            return Ok(None);
        }
        let db = Database::unlock(db, key)?;
        // Damage is for later steps to judge.
        if lacks_room_to_upgrade(&db, dir).unwrap_or(false) {
            let why = "No space left for an upgrade, which needs as much free disk as that folder takes";
            return Err(std::io::Error::new(std::io::ErrorKind::StorageFull, why).into());
        }
        Ok(Some(EarlierReplica { checkpoint: upgrade::checkpoint(&db)?, outbox: fullness(&db).ok() }))
    }
}

/// The database and the log are copied, and the lists of mail once more.
fn lacks_room_to_upgrade(db: &Database, dir: &Path) -> Result<bool> {
    let sql = "SELECT (page_count - freelist_count) * page_size
            + (SELECT coalesce(sum(length(row)), 0) FROM sent) + (SELECT coalesce(sum(length(row)), 0) FROM inbox)
        FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
    let mut needed = db.query_row(sql, [], |row| row.get::<_, i64>(0))? as u64;
    for segment in rebuild::entries(&folder(dir))? {
        needed += segment.metadata()?.len();
    }
    let disk = rustix::fs::statvfs(dir).map_err(std::io::Error::from)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize) < needed)
}

pub(crate) fn erase(dir: &Path) -> Result<()> {
    let log = folder(dir);
    if log.try_exists()? {
        rebuild::destroy(&log)?;
        std::fs::remove_dir(log)?;
    }
    Ok(())
}
