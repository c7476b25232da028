//! How much of the log a member keeps, and where.

use super::process::{Process, stored_checkpoint};
use crate::agreed::entry::{Membership, next_index};
use crate::host::BLOCK;
use crate::raft::Raft;
use splitmesh_planted::{Bug, is_planted};
use std::sync::Arc;
use tokio::time::sleep;

/// Of the free disk, the log may take one part in so many for a member that is catching up.
const PARTS_OF_DISK: usize = 4;
/// And one in so many for applied entries that each may fill a block. Several seconds of them come on top.
const PARTS_FOR_BLOCKS: usize = 16;
/// Each file of the archive has some zeros too.
const FEWEST_TO_ARCHIVE: usize = 256;

/// The index after the last entry that this member's replica would keep in a power cut.
pub fn durable(process: &Process) -> u64 {
    let checkpoint = stored_checkpoint(&*process.replica, process.seat.group).ok().flatten();
    let durable = checkpoint.and_then(|checkpoint| checkpoint.applied);
    next_index(if is_planted(Bug::PurgeUnsynced) { process.applied().applied } else { durable })
}

/// Keeps what any member has yet to apply, within limits, and what this one has yet to sync.
pub async fn purge(process: &Process, raft: &Raft, membership: &Membership) {
    let (tuning, log) = (&process.tuning, &process.log);
    if log.founding().is_some() && durable(process) > 0 {
        log.forget_founding();
    }
    let step = process.health.lock().ticks % u64::from(tuning.purge_every);
    if step > 1 {
        return;
    }
    // A snapshot can take an hour, and is of use only if the log then still leads on from it.
    let (own, catch_up_bytes) = (durable(process), tuning.log_bytes.max(log.room_to_archive() / PARTS_OF_DISK));
    let needed = {
        let health = process.health.lock();
        let others = membership.addresses.keys().filter(|&&member| member != process.me);
        let needs = others.map(|&member| {
            let limit =
                if health.is_silent(member) { tuning.absence_bytes.min(catch_up_bytes) } else { catch_up_bytes };
            health.heard(member).map_or(0, |heard| heard.pulse.applied).max(log.start_of_last(limit))
        });
        needs.fold(own, u64::min)
    };
    // Raft purges only what lies in a snapshot, so one is noted a tick ahead.
    match step {
        _ if needed <= next_index(log.purged()) => {}
        0 => _ = raft.trigger().snapshot().await,
        _ => _ = raft.trigger().purge_log(needed - 1).await,
    }
}

/// Keeps the applied entries in memory to `log_bytes` and `log_entries`, and to fewer on a disk that is nearly full.
pub async fn archive_for_ever(process: Arc<Process>) {
    let (tuning, log) = (&process.tuning, &process.log);
    loop {
        sleep(tuning.longest_retry).await;
        let end = durable(&process).min(next_index(*process.committed.borrow()));
        let fitting = (log.free_bytes() / PARTS_FOR_BLOCKS / BLOCK).max(FEWEST_TO_ARCHIVE).min(tuning.log_entries);
        let is_long = || log.weight_of(0..end) > tuning.log_bytes || log.count_below(end) > fitting;
        // On a full disk, the next purge makes the room.
        while is_long() && log.archive(end, tuning.batch_bytes).await.is_ok() {}
    }
}
