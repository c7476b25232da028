//! With three voters, a follower and its leader are a majority. So the leader announces what it has synced, and a
//! follower that has synced the same knows that it is committed, two hops before the leader could tell it.

use super::process::Process;
use crate::entry::LogId;
use crate::net::wire::{Request, Speaker};
use std::sync::Arc;

pub async fn run(process: Arc<Process>) {
    let mut synced = process.log.synced.subscribe();
    while synced.changed().await.is_ok() {
        let Some(entry) = *synced.borrow_and_update() else { continue };
        if entry.leader.member == process.me {
            let membership = process.membership();
            let makes_majority = |other: &_| membership.is_quorum(|voter| [process.me, *other].contains(&voter));
            let followers = membership.all_voters().into_iter().filter(|&voter| voter != process.me);
            process.peers.notify(followers.filter(makes_majority), &Request::Synced(entry));
        } else {
            commit(&process);
        }
    }
}

pub fn take(process: &Process, from: &Speaker, entry: LogId) {
    if entry.leader.member == from.member {
        process.standing.lock().leader_has_synced = Some((entry, from.process));
        commit(process);
    }
}

fn commit(process: &Process) -> Option<()> {
    let ((theirs, their_process), own) = (process.standing.lock().leader_has_synced?, (*process.log.synced.borrow())?);
    let (leader, entry, membership) = (process.log.leader()?, theirs.min(own), process.membership());
    // A later process of the leader may have an old disk, and have polled this member before the entry came.
    let is_one_term = theirs.leader == leader && own.leader == leader && !process.peers.is_superseded(their_process);
    let is_majority = membership.id == process.applied().membership.id
        && membership.is_quorum(|voter| [process.me, leader.member].contains(&voter));
    (is_one_term && is_majority && process.log.contains(entry)? && process.raft().is_some()).then_some(())?;
    process
        .committed
        .send_if_modified(|committed| std::mem::replace(committed, Some(entry).max(*committed)) < Some(entry));
    Some(())
}
