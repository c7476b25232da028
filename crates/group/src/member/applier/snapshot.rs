//! Streams a replica from one member to another, on a connection of its own. It never lies on a disk in between.

use crate::agreed::entry::{LogId, MemberId};
use crate::host::{Chunks, Traffic};
use crate::member::process::Process;
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use bytes::Bytes;
use splitmesh_planted::{Bug, is_planted};
use std::io;
use std::pin::pin;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, timeout};

/// The snapshot that one connection is taking.
pub type Outflow = Mutex<Option<Chunks>>;

/// Replaces the replica with one that has applied `last`.
pub async fn pull(process: &Process, source: MemberId, last: LogId) -> io::Result<()> {
    let (giver, taker) = (process.replica.clone(), process.replica.clone());
    let install = |chunks| process.machine.consume(chunks, Box::new(move |snapshot| taker.install(snapshot)));
    if source == process.me {
        return install(process.machine.produce(Box::new(move |out| giver.write_snapshot(out)))).await;
    }
    let address = process.peers.addresses().remove(&source).ok_or(io::ErrorKind::AddrNotAvailable)?;
    let link = process.peers.dial(&address, Traffic::Content, Some(source), process.tuning.replica_patience);
    let call = async |request| match link.call(&request, Bytes::new()).await? {
        (Reply::Done, chunk) => Some(chunk),
        _ => None,
    };
    let (sender, chunks) = mpsc::channel(2);
    let mut silence = pin!(until_silent(process, source));
    let opened =
        tokio::select! { biased; opened = call(Request::OpenSnapshot(last)) => opened, () = &mut silence => None };
    opened.ok_or(io::ErrorKind::ConnectionRefused)?;
    let feed = async move {
        let pass_on = async {
            while let Some(chunk) = call(Request::NextChunk).await {
                let is_last = chunk.is_empty();
                if sender.send(chunk).await.is_err() || is_last {
                    return;
                }
            }
        };
        tokio::select! { biased; () = pass_on => {}, () = silence => {} }
    };
    tokio::join!(biased; feed, install(chunks)).1
}

/// The ticker may not be watching the source: this member's own membership can be old, or empty.
async fn until_silent(process: &Process, source: MemberId) {
    let (mut failures, mut sender) = (0, None);
    // Another process at the source's address would answer the pulses, but never the old connection.
    while failures < process.tuning.silence && sender.is_none_or(|sender| process.peers.process(source) == Some(sender))
    {
        sleep(process.tuning.tick).await;
        sender = sender.or(process.peers.process(source));
        failures = process.peers.tell(source, Lane::Control, &Request::Pulse).await.map_or(failures + 1, |_| 0);
    }
}

pub async fn open(process: &Process, outflow: &Outflow, last: LogId) -> Reply {
    let has_applied = timeout(process.tuning.disk_patience, process.has_applied(last)).await.is_ok();
    let is_sound = process.replica.is_whole() && !process.is_damaged() && process.matching.dispute().is_none();
    if !has_applied || !is_sound {
        return Reply::Unable;
    }
    let replica = process.replica.clone();
    *outflow.lock().await = Some(process.machine.produce(Box::new(move |out| replica.write_snapshot(out))));
    Reply::Done
}

pub async fn next_chunk(process: &Process, outflow: &Outflow) -> Option<Bytes> {
    let chunk = outflow.lock().await.as_mut()?.recv().await?;
    if chunk.is_empty() && !is_planted(Bug::CopyUnmatched) {
        timeout(process.tuning.disk_patience, process.matching.is_fit_to_copy()).await.ok()?;
    }
    Some(chunk)
}
