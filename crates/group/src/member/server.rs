//! The answering end of every connection.
//!
//! Raft's requests go to `following`.

mod following;

use super::applier::snapshot::{self, Outflow};
use super::applier::{announcements, matching};
use super::committing::{barrier, early_commit, sequencer};
use super::process::Process;
use super::reconfigure::requests;
use super::{report, start};
use crate::codec::decode;
use crate::host::Connection;
use crate::net::wire::{Hello, Reply, Request, Speaker, frame};
use crate::replica::Transfer;
use crate::status::{OUTDATED, Phase};
use crate::task::spawn;
use bytes::Bytes;
use futures_util::future::{BoxFuture, ready};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::sleep;

type Answering<'a> = BoxFuture<'a, (Reply, Bytes)>;

pub async fn run(process: Arc<Process>, mut accepted: mpsc::UnboundedReceiver<Connection>) {
    while let Some(connection) = accepted.recv().await {
        spawn(serve(process.clone(), connection).map(drop));
    }
}

async fn serve(process: Arc<Process>, mut connection: Connection) -> Option<()> {
    let hello: Hello = decode(&connection.incoming.recv().await?.head)?;
    (hello.group == process.seat.group).then_some(())?;
    connection.outgoing.send(frame(0, &process.dialler.hello, Bytes::new())).ok()?;
    hello.speaker.iter().for_each(|speaker| process.peers.suggest_address(speaker));
    let outflow = Outflow::default();
    let mut answering = FuturesUnordered::new();
    loop {
        // A replica that is writing a snapshot cannot free what it deletes.
        let is_holding_up = answering.is_empty() && outflow.try_lock().is_ok_and(|chunks| chunks.is_some());
        tokio::select! {
            biased;
            Some((call, (reply, blob))) = answering.next() => connection.outgoing.send(frame(call, &reply, blob)).ok()?,
            request = connection.incoming.recv() => {
                let request = request?;
                let answer = match (decode(&request.head), &hello.speaker) {
                    (Some(Request::Status), _) => status(&process),
                    _ if process.fate.borrow().is_some() => at_once(Reply::Unable),
                    (Some(Request::Announce(entry, digest)), Some(caller)) => {
                        if !process.peers.is_superseded(caller.process) {
                            early_commit::note_committed(&process, entry);
                            announcements::take(&process, caller.member, entry, digest);
                        }
                        continue;
                    }
                    (Some(Request::Backlog(micros)), Some(caller)) => {
                        process.backlogs.lock().note(caller.member, Duration::from_micros(micros));
                        continue;
                    }
                    (Some(Request::Synced(entry)), Some(caller)) => {
                        early_commit::take(&process, caller, entry);
                        continue;
                    }
                    (Some(known), Some(caller)) => answer_member(&process, caller, &outflow, known, request.blob),
                    (Some(known), None) => answer_operator(&process, known),
                    (None, _) => at_once(Reply::Unable),
                };
                answering.push(answer.map(move |answer| (request.call, answer)));
            }
            () = sleep(process.tuning.replica_patience), if is_holding_up => return None,
        }
    }
}

fn at_once<'a>(reply: Reply) -> Answering<'a> {
    ready((reply, Bytes::new())).boxed()
}

fn later<'a>(reply: impl Future<Output = impl Into<Option<Reply>>> + Send + 'a) -> Answering<'a> {
    reply.map(|reply| (reply.into().unwrap_or(Reply::Unable), Bytes::new())).boxed()
}

fn status<'a>(process: &Process) -> Answering<'a> {
    ready((Reply::Done, serde_json::to_vec(&*process.status.borrow()).unwrap_or_default().into())).boxed()
}

/// Whatever must keep its order takes its place before this returns.
fn answer_member<'a>(
    process: &'a Process,
    caller: &'a Speaker,
    outflow: &'a Outflow,
    request: Request,
    blob: Bytes,
) -> Answering<'a> {
    if process.applied().has_removed(caller.member) {
        return at_once(Reply::Removed);
    }
    if process.peers.is_superseded(caller.process) {
        return at_once(Reply::Superseded);
    }
    // A lone member that is called by one it never added has an old folder. Its log would outrank theirs, and keep them from serving what they have confirmed.
    let is_stranger = caller.member >= process.applied().next_member;
    if is_stranger && *process.is_own.borrow() && process.membership().addresses.len() == 1 {
        process.end_as(Phase::Refused(OUTDATED.into()));
        return at_once(Reply::Unable);
    }
    match request {
        Request::Pulse => ready((Reply::Pulse(report::own_pulse(process)), blob)).boxed(),
        Request::Poll => later(start::answer(process, caller)),
        _ if process.peers.process(caller.member).is_some_and(|met| met != caller.process) => at_once(Reply::Unable),
        Request::Raft(request) => later(following::answer(process, request)),
        Request::Submit(command) => later(sequencer::receive(process, command)),
        Request::ReadIndex => later(barrier::confirm_lead(process).map(|index| index.map(Reply::ReadIndex))),
        Request::Witness => at_once(barrier::witness(process).map_or(Reply::Unable, Reply::Witness)),
        Request::Match(entry) => later(matching::testify(process, entry)),
        Request::Ask => process.replica.answer(caller.member, blob).map(|answer| (Reply::Done, answer)).boxed(),
        Request::Transfer(head) => {
            let answer = process.replica.answer_transfer(caller.member, Transfer { head, content: blob });
            answer.map(|answer| (Reply::Transfer(answer.head), answer.content)).boxed()
        }
        Request::OpenSnapshot(last) => later(snapshot::open(process, outflow, last)),
        Request::NextChunk => snapshot::next_chunk(process, outflow)
            .map(|chunk| chunk.map_or((Reply::Unable, Bytes::new()), |chunk| (Reply::Done, chunk)))
            .boxed(),
        _ => at_once(Reply::Unable),
    }
}

fn answer_operator(process: &Arc<Process>, request: Request) -> Answering<'_> {
    match request {
        Request::DeclareDead(member) => {
            process.standing.lock().declared_dead.insert(member);
            at_once(Reply::Done)
        }
        Request::Add(address) => later(requests::add(process, address)),
        Request::Remove(member, condition) => later(requests::remove(process, member, condition)),
        Request::Zone(member, zone) => later(requests::set_zone(process, member, zone)),
        Request::Tolerate(losses) => later(requests::tolerate(process, losses)),
        _ => at_once(Reply::Unable),
    }
}
