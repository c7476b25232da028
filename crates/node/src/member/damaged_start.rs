//! A member whose store is too damaged to open. It keeps the log and votes, and touches nothing until it has another's
//! database to put in the place of its own.

use super::replica::take_snapshot;
use super::running::{LOOK_EVERY, conclude, config};
use crate::folder::Folder;
use crate::net::Transport;
use anyhow::Result;
use splitmesh_group::{Config, Group, Phase, Seat, Unopened};
use splitmesh_roster::Identity;
use splitmesh_store::{DiskKey, Reader};
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Returns once the store has been replaced, or `false` if the member is stopped first.
pub fn copy_afresh(folder: &Folder, identity: &Identity, seat: Seat, transport: &mut impl Transport) -> Result<bool> {
    let (dir, key) = (folder.data_path(), DiskKey::of(identity));
    let checkpoint = Reader::of_damaged(&dir, &key).and_then(|reader| reader.replication()).ok().flatten();
    let checkpoint = checkpoint.map(|replication| replication.checkpoint);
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
    let group = Group::start(config, Arc::new(Unopened { checkpoint, install: Some(Box::new(install)) }))?;
    let phase = loop {
        let phase = group.status().borrow().phase.clone();
        let has_ended = matches!(phase, Phase::Removed | Phase::Refused(_));
        if has_ended || is_replaced.load(SeqCst) || transport.waker().is_stopped() {
            break phase;
        }
        transport.wait(LOOK_EVERY, &mut Vec::new())?;
    };
    group.stop_to_restart();
    conclude(phase, &folder.data_path()).map(|()| !transport.waker().is_stopped())
}
