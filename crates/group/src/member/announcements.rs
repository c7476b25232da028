//! Matches a batch in one hop: each voter announces its digest as soon as it has applied a batch.
//!
//! This only finds agreement. Where announcements are lost or differ, [`matching`](super::matching) asks.

use super::process::Process;
use crate::config::MemberId;
use crate::entry::LogId;
use crate::net::wire::Request;
use crate::replica::Digest;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Of one voter. A member that is further behind asks.
const MOST_WAITING: usize = 256;

#[derive(Default)]
pub struct Announcements(BTreeMap<MemberId, Voter>);

#[derive(Default)]
struct Voter {
    /// For entries that this member has yet to apply.
    waiting: VecDeque<(LogId, Digest)>,
    /// Digests are chained, so it agrees on all up to this entry.
    agrees_up_to: Option<LogId>,
}

pub async fn run(process: Arc<Process>) {
    let mut checkpoints = process.applied.subscribe();
    while checkpoints.changed().await.is_ok() {
        let (checkpoint, membership) = (checkpoints.borrow_and_update().clone(), process.membership());
        let Some(entry) = checkpoint.applied else { continue };
        if membership.is_voter(process.me) {
            let hearers = membership.addresses.keys().copied().filter(|&member| member != process.me);
            process.peers.notify(hearers, &Request::Announce(entry, checkpoint.digest));
        }
        take(&process, process.me, entry, checkpoint.digest);
    }
}

pub fn take(process: &Process, from: MemberId, entry: LogId, digest: Digest) {
    let (matching, membership, applied) = (&process.matching, process.membership(), process.applied().applied);
    let voters = &mut matching.announcements.lock().0;
    let waiting = &mut voters.entry(from).or_default().waiting;
    waiting.drain(..(waiting.len() + 1).saturating_sub(MOST_WAITING));
    waiting.push_back((entry, digest));
    voters.retain(|&member, _| membership.is_voter(member));
    for voter in voters.values_mut() {
        while let Some((entry, digest)) = voter.waiting.pop_front_if(|(entry, _)| Some(*entry) <= applied) {
            if matching.digest_at(entry) == Some(digest) {
                voter.agrees_up_to = Some(entry);
            }
        }
    }
    let agrees = |entry, member| voters.get(&member).is_some_and(|voter| voter.agrees_up_to >= Some(entry));
    let candidates = voters.values().filter_map(|voter| voter.agrees_up_to);
    if let Some(entry) = candidates.filter(|&entry| membership.is_quorum(|member| agrees(entry, member))).max() {
        super::matching::note_match(process, entry);
    }
}
