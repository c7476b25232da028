//! Matches a batch in one hop: each voter announces its digest as soon as it has applied a batch.
//!
//! This only finds agreement. Where announcements are lost or differ, [`matching`](super::matching) asks.

use crate::agreed::checkpoint::Digest;
use crate::agreed::entry::{LogId, MemberId};
use crate::member::process::Process;
use crate::net::wire::Request;
use std::sync::Arc;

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
    let mut announcements = matching.announcements.lock();
    if let Some(agreed) = announcements.take(from, (entry, digest), &membership, applied, |at| matching.digest_at(at)) {
        super::matching::note_match(process, agreed);
    }
}
