//! Takes proposals from the outbox: first their parcels to a majority, then the proposals to the leader.

use super::outbox::ToSpread;
use super::process::Process;
use super::sequencer::submit;
use crate::config::MemberId;
use crate::entry::{Membership, ProposalId, Session};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use bytes::Bytes;
use futures_util::future::Either;
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::sleep;

pub async fn run(process: Arc<Process>) {
    let mut sessions = process.outbox.session.subscribe();
    loop {
        let session = *sessions.borrow_and_update();
        let serve = async {
            let Some(session) = session else { return std::future::pending().await };
            tokio::join!(biased; spread_for_ever(&process, session), submit_for_ever(&process, session))
        };
        tokio::select! { biased; _ = sessions.changed() => {}, _ = serve => {} }
    }
}

/// Takes a parcel from its proposer.
pub fn receive(process: &Process, id: ProposalId, parcel: Bytes) -> impl Future<Output = Reply> + Send + use<> {
    // The parcel that the log is waiting for must get past those that wait for it.
    let is_next = process.applied().next_sequence(id.session) == Some(id.sequence);
    let stored = if !process.replica.has_room(parcel.len()) {
        Err(Reply::NoRoom)
    } else if !is_next && process.spool.waiting_bytes() > process.tuning.spool_bytes {
        Err(Reply::Unable)
    } else {
        process.spool.hold(id, parcel.clone());
        Ok(process.spool.store(id, parcel))
    };
    async {
        match stored {
            Ok(stored) => {
                stored.await.map_or(Reply::Unable, |is_stored| if is_stored { Reply::Done } else { Reply::NoRoom })
            }
            Err(refusal) => refusal,
        }
    }
}

/// Starts over when the voters change, or when one restarts and so may have lost what it took.
async fn spread_for_ever(process: &Process, session: Session) {
    let (mut memberships, mut meetings) = (process.log.memberships.subscribe(), process.peers.meetings.subscribe());
    loop {
        let membership = process.membership();
        process.outbox.spread_anew(membership.id);
        let new_members =
            async { while memberships.changed().await.is_ok() && process.membership().id == membership.id {} };
        tokio::select! {
            biased;
            () = new_members => {}
            _ = meetings.changed() => {}
            () = spread_in_order(process, session, &membership) => {}
        }
    }
}

async fn spread_in_order(process: &Process, session: Session, membership: &Membership) {
    let (mut next, mut bytes, mut spreading) = (ProposalId { session, sequence: 0 }, 0, FuturesOrdered::new());
    loop {
        // The slowest member that serves sets the pace. It would otherwise fall out of the view.
        let is_held_up = process.applied().sessions().any(|(session, _)| is_backed_up(process, session.member));
        tokio::select! {
            biased;
            Some((id, len, has_room)) = spreading.next() => {
                bytes -= len;
                process.outbox.note_spread(id, has_room);
            }
            job = process.outbox.next_to_spread(next), if !is_held_up && bytes < process.tuning.window_bytes => {
                let (id, len) = (job.id, job.parcel.len());
                next.sequence = id.sequence + 1;
                bytes += len;
                spreading.push_back(spread(process, membership, job).map(move |has_room| (id, len, has_room)));
            }
            () = sleep(process.tuning.retry), if is_held_up => {}
        }
    }
}

fn is_backed_up(process: &Process, member: MemberId) -> bool {
    process.peers.backlog(member, Lane::Push) > process.tuning.window_bytes
}

/// Returns true once a majority holds the parcel, or false if it is to be withdrawn for lack of room.
async fn spread(process: &Process, membership: &Membership, job: ToSpread) -> bool {
    let ToSpread { id, parcel, may_withdraw } = job;
    if parcel.is_empty() {
        return true;
    }
    if may_withdraw && !process.replica.has_room(parcel.len()) {
        return false;
    }
    process.spool.hold(id, parcel.clone());
    let push = |member| match member == process.me {
        true => Either::Left(receive(process, id, parcel.clone())),
        false => {
            let call = process.peers.call(member, Lane::Push, &Request::Push(id), parcel.clone());
            Either::Right(call.map(|reply| reply.map_or(Reply::Unable, |(reply, _)| reply)))
        }
    };
    let (mut holders, mut pause) = (BTreeSet::new(), process.tuning.retry);
    loop {
        let applied = process.applied();
        let mut asked: BTreeSet<MemberId> = membership.addresses.keys().copied().collect();
        asked.retain(|&member| {
            let is_behind = applied.session_of(member).is_none() && is_backed_up(process, member);
            !holders.contains(&member) && !process.is_silent(member) && !is_behind
        });
        let mut pushes: FuturesUnordered<_> = asked.iter().map(|&to| push(to).map(move |reply| (to, reply))).collect();
        let mut lacks_room = false;
        while let Some((member, reply)) = pushes.next().await {
            asked.remove(&member);
            match reply {
                Reply::Done => _ = holders.insert(member),
                Reply::NoRoom => lacks_room = true,
                _ => {}
            }
            if membership.is_quorum(|member| holders.contains(&member))
                || is_planted(Bug::ConfirmOnOneCopy) && holders.contains(&process.me)
            {
                return true;
            }
            let has_hope = membership.is_quorum(|member| holders.contains(&member) || asked.contains(&member));
            if may_withdraw && lacks_room && !has_hope {
                return false;
            }
        }
        sleep(pause).await;
        pause = process.tuning.longest_retry.min(pause * 2);
    }
}

/// After any failure it starts over from the first proposal not yet applied. The checkpoint drops the repeats.
async fn submit_for_ever(process: &Arc<Process>, session: Session) {
    loop {
        let (mut next, mut submitted) = (ProposalId { session, sequence: 0 }, FuturesUnordered::new());
        loop {
            let has_room = submitted.len() < process.tuning.submits_in_flight;
            tokio::select! {
                biased;
                Some(is_committed) = submitted.next() => match is_committed {
                    true => {}
                    false => break,
                },
                (command, membership) = process.outbox.next_to_submit(&mut next), if has_room => {
                    submitted.push(submit(process, command, membership));
                }
            }
        }
        sleep(process.tuning.retry).await;
    }
}
