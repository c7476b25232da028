//! Read barriers. All that are waiting share one question to the leader, which a majority must confirm.

use super::sequencer::while_led_by;
use crate::agreed::entry::LogId;
use crate::member::process::{Barrier, Process};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use crate::task::spawn;
use openraft::ReadPolicy;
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
        } else if let Some(index) = read_index(&process).await {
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
    let leader = process.log.leader()?;
    if leader.member == process.me {
        return while_led_by(process, leader, confirm_lead(process)).await;
    }
    let call = process.peers.tell(leader.member, Lane::Control, &Request::ReadIndex);
    if let Reply::ReadIndex(index) = while_led_by(process, leader, call).await? { Some(index) } else { None }
}

pub async fn confirm_lead(process: &Process) -> Option<LogId> {
    let linearizer = process.leading()?.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    // Followers may have confirmed all that this member has synced, before their acknowledgements reach it.
    let synced = *process.log.synced.borrow();
    Some((*linearizer.read_log_id().log_id()).into()).max(synced)
}
