//! The way into the log: commands go to the leader, which stamps them and logs them in the order of their arrival.

use crate::agreed::entry::{Ballot, Command, Payload, Stamped, next_index};
use crate::member::process::{Process, Submission};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use crate::task::spawn;
use futures_util::future::Either;
use futures_util::{FutureExt, StreamExt, stream};
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

/// Sends at once. The future says whether the command is known to be committed.
pub fn submit(process: &Arc<Process>, command: Command) -> impl Future<Output = bool> + Send + use<> {
    let (process, leader) = (process.clone(), process.log.leader());
    let sent = leader.map(|leader| match leader.member == process.me {
        true => Either::Left(receive(&process, command).map(Some)),
        false => Either::Right(process.peers.tell(leader.member, Lane::Log, &Request::Submit(command))),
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

pub fn receive(process: &Process, command: Command) -> impl Future<Output = Reply> + use<> {
    let (committed, wait) = oneshot::channel();
    _ = process.submissions.send(Submission { command, committed });
    async { if wait.await == Ok(true) { Reply::Done } else { Reply::Unable } }
}

/// Two stamps must be no further apart than the time between them. A new leader may have yet to apply the last.
fn go_on_from_last_stamp(process: &Process) {
    let unapplied = next_index(process.applied().applied)..next_index(process.log.last());
    for entry in process.log.read(unapplied, usize::MAX) {
        if let Payload::Command(stamped) = entry.payload {
            process.set_clock(stamped.now);
        }
    }
}

/// Logs in rounds, since each costs every member a sync however much it holds. A round begins once the last is committed.
/// Between distant members that is mostly time on the line, so there the rounds overlap.
pub async fn run(process: Arc<Process>, mut submissions: mpsc::UnboundedReceiver<Submission>) {
    let (mut round, mut under_way, mut ballot) = (Vec::new(), VecDeque::new(), None);
    while submissions.recv_many(&mut round, usize::MAX).await > 0 {
        let leader = process.log.leader();
        if std::mem::replace(&mut ballot, leader) != leader {
            go_on_from_last_stamp(&process);
        }
        let now = process.now();
        // A silent member would be dropped again at the next tick.
        round.retain(|it| !matches!(it.command, Command::Enter { member, .. } if process.is_silent(member)));
        let (commands, waiters): (Vec<_>, Vec<_>) =
            round.drain(..).map(|Submission { command, committed }| (Stamped { now, command }, committed)).unzip();
        if let Some(raft) = process.leading().filter(|_| !commands.is_empty())
            && let Ok(results) = raft.client_write_many(commands, Default::default()).await
        {
            let (done, mut is_done) = oneshot::channel();
            let answers = results.zip(stream::iter(waiters)).for_each(async |(result, committed)| {
                _ = committed.send(matches!(result, Ok(Ok(_))));
            });
            spawn(answers.map(|()| _ = done.send(())));
            if timeout(process.tuning.round_gap, &mut is_done).await.is_err() {
                under_way.push_back(is_done);
            }
            let surplus = (under_way.len() + 1).saturating_sub(process.most_rounds());
            let awaited = under_way.drain(..surplus).next_back();
            if let Some(is_done) = awaited {
                _ = timeout(process.tuning.tick, is_done).await;
            }
        }
    }
}
