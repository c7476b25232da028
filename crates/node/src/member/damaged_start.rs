//! A member whose store is too damaged to open, or is [salvaged]. It keeps the log and votes, and touches nothing until it
//! has another's database to put in the place of its own.

use super::replica::take_snapshot;
use super::running::{LOOK_EVERY, conclude, config};
use super::salvaged;
use crate::folder::Folder;
use crate::net::Transport;
use anyhow::Result;
use splitmesh_group::{Config, Flaw, Group, Phase, Seat, Unopened};
use splitmesh_roster::Identity;
use splitmesh_store::{DiskKey, Reader, Store};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

const READ_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// Another member's copy comes first, since a disk that has spoilt a page may have spoilt more.
const MEND_AFTER: Duration = Duration::from_secs(10);

pub fn is_unreadable(data: &Path, key: &DiskKey) -> bool {
    Store::check_stopped(data, key).is_err_and(|error| error.is_bad_sector())
}

/// Returns once the store has been replaced or mended, is the last resort or can be read again, or `false` if the member is stopped first.
pub fn copy_afresh(
    folder: &Folder,
    identity: &Identity,
    seat: Seat,
    flaw: Flaw,
    transport: &mut impl Transport,
) -> Result<bool> {
    let (dir, key) = (folder.data_path(), DiskKey::of(identity));
    let checkpoint = Reader::of_damaged(&dir, &key).and_then(|reader| reader.replication()).ok().flatten();
    let checkpoint = checkpoint.map(|replication| replication.checkpoint);
    let mut unreadable_at = is_unreadable(&dir, &key).then(Instant::now);
    let is_replaced = Arc::new(AtomicBool::new(false));
    let is_done = is_replaced.clone();
    let install = move |snapshot: &mut dyn Read| {
        if is_done.load(SeqCst) {
            return Err(io::Error::other("this member has a new database, and is about to open it"));
        }
        let old = Reader::of_damaged(&dir, &key).ok();
        take_snapshot(&dir, &key, snapshot, old.as_ref())?.accept(old.as_ref()).map_err(io::Error::other)?;
        is_done.store(true, SeqCst);
        Ok(())
    };
    let config = Config { wrap: transport.wrap_member_sockets(), ..config(folder, identity, seat)? };
    let group =
        Group::start(config, Arc::new(Unopened { checkpoint, install: Some(Box::new(install)), flaw: Some(flaw) }))?;
    let mut mend_at = (flaw == Flaw::Damaged).then(|| Instant::now() + MEND_AFTER);
    let phase = loop {
        let phase = group.status().borrow().phase.clone();
        let has_ended = matches!(phase, Phase::Removed | Phase::Refused(_));
        let is_last_resort = group.status().borrow().is_last_resort;
        if is_last_resort {
            tracing::warn!("no member has a sound database, so all go on with what is left of this one's");
        }
        if is_last_resort || is_replaced.load(SeqCst) {
            salvaged::unmark(&folder.data_path())?;
            break phase;
        }
        if unreadable_at.is_some_and(|at| at.elapsed() > READ_AGAIN_AFTER) {
            if !is_unreadable(&folder.data_path(), &DiskKey::of(identity)) {
                break phase;
            }
            unreadable_at = Some(Instant::now());
        }
        if mend_at.take_if(|at| *at <= Instant::now()).is_some() && Store::mend_from_parity(&folder.data_path()) {
            break phase;
        }
        if has_ended || transport.waker().is_stopped() {
            break phase;
        }
        transport.wait(LOOK_EVERY, &mut Vec::new())?;
    };
    group.stop_to_restart();
    conclude(phase, &folder.data_path()).map(|()| !transport.waker().is_stopped())
}
