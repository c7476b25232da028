//! Read barriers. All that are waiting share one question to the leader, which a majority must confirm.
//!
//! A read must see all that was confirmed, and a majority has applied that. So it need not wait for the rest of the log.

use super::sequencer::while_led_by;
use crate::agreed::entry::{LogId, Membership};
use crate::member::process::{Barrier, Process};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use crate::task::spawn;
use futures_util::future::{Either, maybe_done, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::ReadPolicy;
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

/// A barrier fails by being dropped.
pub async fn run(process: Arc<Process>, mut asked: mpsc::UnboundedReceiver<Barrier>) {
    let (mut waiting, patience) = (Vec::new(), process.tuning.barrier_patience);
    loop {
        if waiting.is_empty() {
            let Some(barrier) = asked.recv().await else { return };
            waiting.push((Instant::now(), barrier));
        }
        waiting.extend(std::iter::from_fn(|| Some((Instant::now(), asked.try_recv().ok()?))));
        if process.outbox.session().is_none() {
            waiting.clear();
        } else if let Some(index) = confirmed_index(&process).await {
            let (process, batch) = (process.clone(), std::mem::take(&mut waiting));
            spawn(async move {
                let matched = timeout(patience, process.matching.has_matched(Some(index))).await;
                if matched.is_ok() && process.outbox.session().is_some() {
                    batch.into_iter().for_each(|(_, barrier)| _ = barrier.send(()));
                }
            });
        } else {
            waiting.retain(|(since, _)| since.elapsed() < patience);
            sleep(process.tuning.retry).await;
        }
    }
}

/// An entry at or after all that were committed before the call.
pub async fn read_index(process: &Process) -> Option<LogId> {
    ask_leader(process, Request::ReadIndex, confirm_lead(process)).await
}

/// An entry at or after all that were confirmed before the call.
async fn confirmed_index(process: &Process) -> Option<LogId> {
    ask_leader(process, Request::ConfirmedIndex, bound_confirmed(process)).await
}

async fn ask_leader(
    process: &Process,
    request: Request,
    own_answer: impl Future<Output = Option<LogId>> + Send,
) -> Option<LogId> {
    let leader = process.log.leader()?;
    if leader.member == process.me {
        return while_led_by(process, leader, own_answer).await;
    }
    let call = process.peers.tell(leader.member, Lane::Control, &request);
    if let Reply::ReadIndex(index) = while_led_by(process, leader, call).await? { Some(index) } else { None }
}

/// At the leader. The committed index is always a right answer, and stands in whenever a shorter one is in doubt.
pub async fn bound_confirmed(process: &Process) -> Option<LogId> {
    if process.applied().applied >= *process.log.synced.borrow() {
        return confirm_lead(process).await;
    }
    let voters = process.membership();
    let mut applied = pin!(maybe_done(applied_by_any_of_a_majority(process, &voters)));
    let committed = match select(pin!(confirm_lead(process)), applied.as_mut()).await {
        Either::Left((committed, _)) => committed?,
        Either::Right(((), committed)) => committed.await?,
    };
    _ = timeout(process.tuning.retry, applied.as_mut()).await;
    // Under another leader or other voters, another majority may have confirmed more.
    let is_sure = |applied: &LogId| {
        applied.leader == committed.leader && voters.id <= Some(*applied) && process.membership().id == voters.id
    };
    Some(applied.take_output().flatten().filter(is_sure).map_or(committed, |applied| applied.min(committed)))
}

/// Every majority that has matched an entry shares a voter with this one.
async fn applied_by_any_of_a_majority(process: &Process, voters: &Membership) -> Option<LogId> {
    let ask = |voter| process.peers.tell(voter, Lane::Control, &Request::Applied).map(move |reply| (voter, reply));
    let others = voters.all_voters().into_iter().filter(|&voter| voter != process.me);
    let mut asking: FuturesUnordered<_> = others.map(ask).collect();
    let mut heard = BTreeMap::from([(process.me, own_applied(process)?)]);
    while !voters.is_quorum(|voter| heard.contains_key(&voter)) && !is_planted(Bug::BarrierAsksNoMajority) {
        // Any majority will do, so a voter that is away or does not serve is passed over.
        if let (voter, Some(Reply::ReadIndex(applied))) = asking.next().await? {
            heard.insert(voter, applied);
        }
    }
    heard.into_values().max()
}

/// `None` unless it serves. Until then, an earlier process of its member may have applied more than it has.
pub fn own_applied(process: &Process) -> Option<LogId> {
    process.applied().applied.filter(|_| *process.is_own.borrow() && process.outbox.session().is_some())
}

pub async fn confirm_lead(process: &Process) -> Option<LogId> {
    let linearizer = process.leading()?.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    // Followers may have confirmed all that this member has synced, before their acknowledgements reach it.
    let synced = *process.log.synced.borrow();
    Some((*linearizer.read_log_id().log_id()).into()).max(synced)
}
