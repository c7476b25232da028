//! Raft's requests, as they come in, and the checks that stand before it.

use crate::agreed::entry::{Entry, LogId, Membership, Vote, next_index};
use crate::member::process::Process;
use crate::net::wire::{RaftRequest, Reply};
use crate::raft::Raft;
use crate::raft::types::snapshot_meta;
use openraft::Snapshot;
use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest};
use tokio::time::timeout;

pub async fn answer(process: &Process, request: RaftRequest) -> Option<Reply> {
    let raft = process.raft().filter(|_| !process.log.is_failing())?;
    let floor = process.standing.lock().floor;
    match request {
        RaftRequest::Append { vote, previous, entries, committed } => {
            if let Some(objection) = object_to(process, vote) {
                return Some(objection);
            }
            if let Some(index) = conflict_under_membership(process, previous, &entries) {
                process.rewind.send_replace(Some(index));
                return None;
            }
            let unapplied = next_index(process.applied().applied)..next_index(*process.committed.borrow());
            (entries.is_empty() || process.log.weight_of(unapplied) <= process.tuning.log_bytes).then_some(())?;
            let _in_hand = entries.is_empty().then(|| process.health.lock().heartbeat_in_hand.clone());
            // Raft would remember a commit beyond this log even after a new era had lost it.
            let last = entries.last().map(|entry| entry.id).or(previous);
            let is_held = committed.is_some_and(|id| process.log.contains(id) == Some(true));
            let committed = if is_held { committed } else { committed.min(last) };
            let request = AppendEntriesRequest {
                vote: vote.into(),
                prev_log_id: previous.map(Into::into),
                entries: entries.into_iter().map(Into::into).collect(),
                leader_commit: committed.map(Into::into),
            };
            Some(match raft.append_entries(request).await.ok()? {
                Ok(last) => Reply::Appended(last.map(Into::into)),
                Err(AppendError::HigherVote(higher)) => Reply::OwnVote(higher.into()),
                Err(AppendError::Conflict { log_id, hint }) => {
                    Reply::Conflict(log_id.into(), hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()))
                }
            })
        }
        RaftRequest::Vote { vote, last, is_trial, .. } if last < floor || is_trial && is_late_rival(process, vote) => {
            Some(Reply::Voted { vote: process.log.vote(), last: process.log.last(), is_granted: false })
        }
        RaftRequest::Vote { vote, last, handed_over_by, is_trial } => {
            let (last_log_id, leadership_transfer_from) = (last.map(Into::into), handed_over_by.map(Into::into));
            let request = VoteRequest { vote: vote.into(), last_log_id, leadership_transfer_from };
            let response = if is_trial { raft.pre_vote(request).await } else { raft.vote(request).await }.ok()?;
            let last = response.last_log_id.map(Into::into);
            Some(Reply::Voted { vote: response.vote.into(), last, is_granted: response.vote_granted })
        }
        RaftRequest::HandOver { vote, to, last } => {
            (to != process.me || last >= floor).then_some(())?;
            let request = TransferLeaderRequest::new(vote.into(), to, last.map(Into::into));
            raft.handle_transfer_leader(request).await.ok()?.ok().map(|()| Reply::Done)
        }
        RaftRequest::Snapshot { vote, last, membership } => match object_to(process, vote) {
            Some(objection) => Some(objection),
            None => take_snapshot(process, &raft, vote, last, membership).await,
        },
        RaftRequest::Vouch { vote, entry, is_held } => {
            (vote >= process.log.vote() && Some(entry) == last_committed(process)).then_some(())?;
            if is_held {
                process.standing.lock().vouched = Some(vote);
            } else {
                process.end_as_diverged();
            }
            Some(Reply::Done)
        }
    }
}

/// A higher ballot of the same term deposes that term's winner, and then loses for lack of the winner's first entry.
fn is_late_rival(process: &Process, rival: Vote) -> bool {
    rival.ballot.term <= process.log.vote().ballot.term && process.log.has_voted_within(process.tuning.lease)
}

/// Raft takes a membership for committed once another follows it, and would never cut it. A new era may have lost both.
fn conflict_under_membership(process: &Process, previous: Option<LogId>, entries: &[Entry]) -> Option<u64> {
    let taken_for_committed = process.log.memberships.borrow().iter().nth_back(1)?.id?;
    let ids = previous.into_iter().chain(entries.iter().map(|entry| entry.id));
    let mut ids = ids.take_while(|id| id.index <= taken_for_committed.index);
    ids.find(|&id| process.log.contains(id) == Some(false)).map(|id| id.index)
}

fn last_committed(process: &Process) -> Option<LogId> {
    process.applied().applied.max(*process.committed.borrow())
}

/// Raft takes it for granted that a leader holds all that was ever committed. In a new era it may not.
fn object_to(process: &Process, leader: Vote) -> Option<Reply> {
    let own = process.log.vote();
    if leader < own {
        return Some(Reply::OwnVote(own));
    }
    let mut standing = process.standing.lock();
    match last_committed(process).filter(|_| standing.vouched != Some(leader)) {
        Some(entry) if entry.leader > leader.ballot => return Some(Reply::Unable),
        Some(entry) => return Some(Reply::Vouch(entry)),
        None => standing.vouched = Some(leader),
    }
    drop(standing);
    process.health.lock().quiet = 0;
    None
}

/// Raft hears of a snapshot only once the replica has it. Until then the leader is told to ask again.
async fn take_snapshot(
    process: &Process,
    raft: &Raft,
    vote: Vote,
    last: LogId,
    membership: Membership,
) -> Option<Reply> {
    if process.applied().applied < Some(last) {
        process.wanted_snapshot.send_replace(Some((vote.ballot.member, last)));
        _ = timeout(process.tuning.longest_retry, process.has_applied(last)).await;
        return Some(Reply::Done);
    }
    process.log.testament.lock().promise(vote.ballot, Some(last));
    let snapshot = Snapshot { meta: snapshot_meta(Some(last), membership), snapshot: () };
    Some(Reply::OwnVote(raft.install_full_snapshot(vote.into(), snapshot).await.ok()?.vote.into()))
}
