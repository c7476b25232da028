//! Members that an earlier version left agree on what becomes of its log, before any of them changes its folder.
//!
//! An entry may come to another outcome now than it did then, so no two members may both apply it. The furthest replica
//! leads, and the others copy it. If the logs may have committed more than the replicas hold, as after a power cut, the
//! voter with the longest first applies the rest, alone. So does a sound voter if the furthest replica is damaged. The
//! others keep their logs until they have copied it.

use crate::agreed::checkpoint::Checkpoint;
use crate::codec::decode;
use crate::config::Config;
use crate::error::Result;
use crate::group::{Group, run_aside};
use crate::host::Disk;
use crate::member::{Plan, Upgrade};
use crate::replica::Flaw;
use crate::replica::unopened::Unopened;
use crate::status::Phase;
use crate::storage::segment::Segments;
use crate::storage::{LOG, earlier, unapplied};
use crate::system::{Folder, ThisMachine};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// A member that has decided goes on answering for this long, since the others may be a poll behind.
const LINGER: Duration = Duration::from_secs(1);

const UNAPPLIED: &str = "the earlier version was stopped with entries of its log that too few members had applied. They \
                         may hold accepted mail, and only that version can apply them. Nothing has been changed: start \
                         every member with that version until all serve, stop them with SIGTERM, and upgrade again";

/// How [`agree_to_upgrade`] has ended.
pub enum Agreement {
    Reached,
    Refused(String),
    CalledOff,
}

/// Runs the member, with a replica that has this checkpoint, until every other has answered. It writes nothing before
/// then. `translate` puts a proposal into this version's form. `stand_by` marks the replica as [`Flaw::Salvaged`].
/// `wait` passes a moment, and says whether to go on.
pub fn agree_to_upgrade(
    config: Config,
    (checkpoint, flaw): (Option<Vec<u8>>, Option<Flaw>),
    translate: impl FnMut(&[u8]) -> Option<Bytes> + Send,
    stand_by: impl FnOnce() -> io::Result<()>,
    mut wait: impl FnMut() -> io::Result<bool>,
) -> Result<Agreement> {
    let (disk, dir, disk_key) = (Arc::new(ReadOnly(Folder::open(&config.dir)?)), config.dir.clone(), config.disk_key);
    let has_company = config.seat.has_company;
    let log_on =
        |disk: Arc<dyn Disk>| Segments::new(disk, Arc::new(ThisMachine), &disk_key, LOG).with_copies(has_company);
    let unapplied = run_aside(unapplied::last_that_matters(&log_on(disk.clone()), checkpoint.as_deref()))?;
    let applied = checkpoint.as_deref().and_then(decode::<Checkpoint>).and_then(|checkpoint| checkpoint.applied);
    let tail = run_aside(earlier::tail(&log_on(disk.clone()), applied, translate))?;
    let upgrade = Arc::new(Upgrade { unapplied, tail: tail.last().map(|entry| entry.id), plan: OnceLock::new() });
    let group =
        Group::start_on(disk, config, Arc::new(Unopened { checkpoint, install: None, flaw }), Some(upgrade.clone()))?;
    let (status, mut decided_at) = (group.status(), None);
    while wait()? {
        let phase = status.borrow().phase.clone();
        match (phase, upgrade.plan.get()) {
            (Phase::Refused(reason), _) => return Ok(Agreement::Refused(reason)),
            // It is about to erase its folder.
            (Phase::Removed, _) => return Ok(Agreement::Reached),
            (_, Some(plan)) if decided_at.get_or_insert_with(Instant::now).elapsed() > LINGER => {
                drop(group);
                match plan {
                    Plan::Refuse => return Ok(Agreement::Refused(UNAPPLIED.into())),
                    Plan::DropLog => return Ok(Agreement::Reached),
                    Plan::StandBy => stand_by()?,
                    Plan::ApplyTail => {}
                }
                run_aside(earlier::keep(log_on(Arc::new(Folder::open(&dir)?)), applied, tail))?;
                return Ok(Agreement::Reached);
            }
            _ => {}
        }
    }
    Ok(Agreement::CalledOff)
}

/// Takes every change for made.
struct ReadOnly(Folder);

impl Disk for ReadOnly {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn free_bytes(&self) -> u64 {
        self.0.free_bytes()
    }

    fn read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        self.0.read(name, range)
    }

    fn write(&self, _name: &str, _offset: u64, bytes: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        ready(Ok(bytes)).boxed()
    }

    fn settle(&self, _name: &str) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }

    fn remove(&self, _name: &str) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }
}
