//! Streams a replica from one member to another, on a connection of its own. It never lies on a disk in between.

use super::process::Process;
use crate::config::MemberId;
use crate::entry::LogId;
use crate::host::Pieces;
use crate::net::wire::{Reply, Request};
use bytes::Bytes;
use std::io;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, timeout};

/// The snapshot that one connection is taking.
pub type Outflow = Mutex<Option<Pieces>>;

/// Replaces the replica with one that has applied `last`.
pub async fn pull(process: &Process, source: MemberId, last: LogId) -> io::Result<()> {
    let address = process.peers.addresses().remove(&source).ok_or(io::ErrorKind::AddrNotAvailable)?;
    let link = process.peers.dial(&address, Some(source), process.tuning.replica_patience);
    let call = |request| {
        let call = link.call(&request, Bytes::new());
        let silence = async {
            while !process.is_silent(source) {
                sleep(process.tuning.tick).await;
            }
        };
        async {
            let reply = tokio::select! { biased; reply = call => reply, () = silence => None };
            if let (Reply::Done, piece) = reply? { Some(piece) } else { None }
        }
    };
    call(Request::OpenSnapshot(last)).await.ok_or(io::ErrorKind::ConnectionRefused)?;
    let (sender, pieces) = mpsc::channel(2);
    let feed = async move {
        while let Some(piece) = call(Request::NextPiece).await {
            let is_last = piece.is_empty();
            if sender.send(piece).await.is_err() || is_last {
                return;
            }
        }
    };
    let replica = process.replica.clone();
    let install = process.machine.consume(pieces, Box::new(move |snapshot| replica.install(snapshot)));
    tokio::join!(biased; feed, install).1
}

pub async fn open(process: &Process, outflow: &Outflow, last: LogId) -> Reply {
    let has_applied = timeout(process.tuning.disk_patience, process.has_applied(last)).await.is_ok();
    if !has_applied || process.log.founding().is_some() {
        return Reply::Unable;
    }
    let replica = process.replica.clone();
    *outflow.lock().await = Some(process.machine.produce(Box::new(move |out| replica.write_snapshot(out))));
    Reply::Done
}

pub async fn next_piece(outflow: &Outflow) -> Option<Bytes> {
    outflow.lock().await.as_mut()?.recv().await
}
