//! The way into the log: commands go to the leader, which stamps them and logs them in the order of their arrival.

use super::process::{Process, Submission};
use crate::entry::{Ballot, Command, LogId, Stamped};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use futures_util::future::Either;
use futures_util::{FutureExt, StreamExt};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

/// Sends at once. The future says whether the command is known to be committed.
pub fn submit(
    process: &Arc<Process>,
    command: Command,
    membership: Option<LogId>,
) -> impl Future<Output = bool> + Send + use<> {
    let (process, leader) = (process.clone(), process.log.leader());
    let sent = leader.map(|leader| match leader.member == process.me {
        true => Either::Left(receive(&process, command, membership).map(Some)),
        false => Either::Right(process.peers.tell(leader.member, Lane::Log, &Request::Submit(command, membership))),
    });
    async move {
        let Some((leader, sent)) = leader.zip(sent) else { return false };
        matches!(while_led_by(&process, leader, sent).await, Some(Reply::Done))
    }
}

/// Gives up on a call when the leader changes, since a dead one would keep it waiting.
pub async fn while_led_by<T>(process: &Process, leader: Ballot, call: impl Future<Output = Option<T>>) -> Option<T> {
    let mut votes = process.log.vote.subscribe();
    tokio::select! { biased; reply = call => reply, _ = votes.wait_for(|vote| vote.ballot != leader) => None }
}

pub fn receive(process: &Process, command: Command, membership: Option<LogId>) -> impl Future<Output = Reply> + use<> {
    let (logged, wait) = oneshot::channel();
    _ = process.submissions.send(Submission { command, membership, logged });
    async {
        let Ok(is_committed) = wait.await else { return Reply::Unable };
        if is_committed.await { Reply::Done } else { Reply::Unable }
    }
}

pub async fn run(process: Arc<Process>, mut submissions: mpsc::UnboundedReceiver<Submission>) {
    while let Some(Submission { command, membership, logged }) = submissions.recv().await {
        let is_allowed = match command {
            Command::Propose { .. } => membership == process.membership().id,
            // It would be dropped again at the next tick.
            Command::Enter { member, .. } => !process.is_silent(member),
            Command::Leave(_) => true,
        };
        let Some(raft) = process.leading().filter(|_| is_allowed) else { continue };
        if let Ok(mut results) =
            raft.client_write_many([Stamped { now: process.now(), command }], Default::default()).await
        {
            _ = logged.send(async move { matches!(results.next().await, Some(Ok(Ok(_)))) }.boxed());
        }
    }
}
