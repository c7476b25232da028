//! Voters announce what they have synced. So a follower sees that a majority has an entry, up to two hops before the
//! leader could tell it. That majority must have the leader in it, whose reads wait for all that it has synced.

use crate::agreed::entry::LogId;
use crate::member::process::Process;
use crate::net::wire::{Request, Speaker};
use std::collections::BTreeMap;
use std::sync::Arc;

pub async fn run(process: Arc<Process>) {
    let mut synced = process.log.synced.subscribe();
    while synced.changed().await.is_ok() {
        // What a later leader passes on of an earlier term can still be replaced, however many have it.
        let entry = *synced.borrow_and_update();
        if let Some(entry) = entry.filter(|entry| process.log.leader() == Some(entry.leader)) {
            announce(&process, entry);
            commit(&process);
        }
    }
}

/// With three voters the leader's word is enough. With more, all must tell all, which pays only where hops are long.
fn announce(process: &Process, entry: LogId) {
    let (membership, leader, is_far) = (process.membership(), entry.leader.member, process.most_rounds() > 1);
    let gains = |&follower: &_| match membership.is_quorum(|voter| [leader, follower].contains(&voter)) {
        true => process.me == leader,
        false => is_far,
    };
    let followers = membership.all_voters().into_iter().filter(|voter| ![process.me, leader].contains(voter));
    process.peers.notify(followers.filter(gains), &Request::Synced(entry));
}

pub fn take(process: &Process, from: &Speaker, entry: LogId) {
    process.standing.lock().synced.insert(from.member, (entry, from.process));
    commit(process);
}

fn commit(process: &Process) -> Option<()> {
    let leader = process.log.leader().filter(|leader| leader.member != process.me)?;
    let (own, membership) = ((*process.log.synced.borrow())?, process.membership());
    let heard = process.standing.lock().synced.clone().into_iter().chain([(process.me, (own, process.id))]);
    // A voter's later process may have an old disk, and have polled this member before the entry came.
    let counts = heard.filter(|(_, (entry, speaker))| entry.leader == leader && !process.peers.is_superseded(*speaker));
    let synced: BTreeMap<_, _> = counts.map(|(voter, (entry, _))| (voter, entry)).collect();
    let most = synced.get(&leader.member).min(synced.get(&process.me))?;
    let has_majority = |entry: &&LogId| membership.is_quorum(|voter| synced.get(&voter) >= Some(entry));
    let entry = *synced.values().filter(has_majority).max()?.min(most);
    (membership.id == process.applied().membership.id).then_some(())?;
    note_committed(process, entry)
}

/// Also for an entry that a voter has applied. A learner so hears of it a hop before the leader could tell it.
pub fn note_committed(process: &Process, entry: LogId) -> Option<()> {
    let is_of_leader = process.log.leader() == Some(entry.leader) && entry.leader.member != process.me;
    (is_of_leader && process.log.contains(entry)? && process.raft().is_some()).then_some(())?;
    process
        .committed
        .send_if_modified(|committed| std::mem::replace(committed, Some(entry).max(*committed)) < Some(entry));
    Some(())
}
