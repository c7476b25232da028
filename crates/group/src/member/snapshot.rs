//! Streams a replica from one member to another, on a connection of its own. It never lies on a disk in between.

use super::process::Process;
use crate::config::MemberId;
use crate::entry::LogId;
use crate::host::{Pieces, Traffic};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use bytes::Bytes;
use splitmesh_planted::{Bug, is_planted};
use std::io;
use std::pin::pin;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, timeout};

/// The snapshot that one connection is taking.
pub type Outflow = Mutex<Option<Pieces>>;

/// What the replica has found in itself.
#[derive(Default)]
pub struct Damage {
    pub is_being_replaced: bool,
    pub times_found: u32,
    /// Until the replica is replaced.
    pub is_malformed: bool,
    /// From this index on its digests are made up, likewise.
    pub gave_up_at: Option<u64>,
}

impl Process {
    /// Leaves the view, and tries once to take a snapshot from a member that serves. It does nothing if there is none.
    pub async fn copy_afresh(&self) {
        let applied = self.applied();
        let others = applied.sessions().map(|(session, _)| session.member).filter(|&it| it != self.me);
        let sources: Vec<_> = others.filter(|&it| !self.is_silent(it)).collect();
        let Some(last) = applied.applied.filter(|_| !sources.is_empty()) else { return };
        {
            let mut damage = self.damage.lock();
            // The last source may have been damaged too.
            let source = sources[damage.times_found as usize % sources.len()];
            damage.is_being_replaced = true;
            self.wanted_snapshot.send_replace(Some((source, last)));
        }
        _ = self.wanted_snapshot.subscribe().wait_for(Option::is_none).await;
        let mut damage = self.damage.lock();
        (damage.is_being_replaced, damage.times_found) = (false, damage.times_found + 1);
    }
}

/// Replaces the replica with one that has applied `last`.
pub async fn pull(process: &Process, source: MemberId, last: LogId) -> io::Result<()> {
    let address = process.peers.addresses().remove(&source).ok_or(io::ErrorKind::AddrNotAvailable)?;
    let link = process.peers.dial(&address, Traffic::Content, Some(source), process.tuning.replica_patience);
    let call = async |request| match link.call(&request, Bytes::new()).await? {
        (Reply::Done, piece) => Some(piece),
        _ => None,
    };
    let (sender, pieces) = mpsc::channel(2);
    let mut silence = pin!(until_silent(process, source));
    let opened =
        tokio::select! { biased; opened = call(Request::OpenSnapshot(last)) => opened, () = &mut silence => None };
    opened.ok_or(io::ErrorKind::ConnectionRefused)?;
    let feed = async move {
        let pass_on = async {
            while let Some(piece) = call(Request::NextPiece).await {
                let is_last = piece.is_empty();
                if sender.send(piece).await.is_err() || is_last {
                    return;
                }
            }
        };
        tokio::select! { biased; () = pass_on => {}, () = silence => {} }
    };
    let replica = process.replica.clone();
    let install = process.machine.consume(pieces, Box::new(move |snapshot| replica.install(snapshot)));
    tokio::join!(biased; feed, install).1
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
    let is_sound = process.replica.is_whole() && process.matching.dispute().is_none();
    if !has_applied || !is_sound {
        return Reply::Unable;
    }
    let replica = process.replica.clone();
    *outflow.lock().await = Some(process.machine.produce(Box::new(move |out| replica.write_snapshot(out))));
    Reply::Done
}

pub async fn next_piece(process: &Process, outflow: &Outflow) -> Option<Bytes> {
    let piece = outflow.lock().await.as_mut()?.recv().await?;
    if piece.is_empty() && !is_planted(Bug::CopyUnmatched) {
        timeout(process.tuning.disk_patience, process.matching.is_fit_to_copy()).await.ok()?;
    }
    Some(piece)
}
