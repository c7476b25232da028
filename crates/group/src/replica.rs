//! The state that the log drives, and what it is given.

use crate::config::MemberId;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

/// The same, in the same order, on every member. `now` is the group's running time, which never goes back.
#[derive(Clone, Debug)]
pub enum Delivery {
    Entry {
        from: MemberId,
        /// Only in the process that proposed it.
        ticket: Option<u64>,
        now: Duration,
        body: Bytes,
        /// `None` makes the entry hollow: it had a parcel, which is no longer to be had.
        parcel: Option<Bytes>,
    },
    View {
        view: View,
        now: Duration,
    },
}

/// The members whose proposals are delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Rises, except in a view that only tells this process that it has stopped serving.
    pub number: u32,
    /// Random. It changes when confirmed entries may have been lost.
    pub incarnation: u64,
    /// Each member, with the number of the view in which it entered.
    pub serving: Vec<(MemberId, u32)>,
    /// Whether this very process is among `serving`, and not an earlier one of this member.
    pub is_own: bool,
}

pub trait Replica: Send + Sync + 'static {
    /// As last stored by `apply`, or brought by `install`. `None` for an empty or a founding replica.
    fn checkpoint(&self) -> Option<Vec<u8>>;

    /// Returns once all of `batch` and `checkpoint` are durable together. It retries by itself.
    fn apply(&self, batch: Vec<Delivery>, checkpoint: Vec<u8>) -> impl Future<Output = ()> + Send;

    /// False after a hollow entry or an install, until the replica has fetched what it lacks, and while its disk fails.
    fn is_whole(&self) -> bool;

    fn has_room(&self, bytes: usize) -> bool;

    /// Writes the replica as it is at some checkpoint no older than the last `apply` that returned. It may block.
    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()>;

    /// Replaces the replica atomically. It may block. A snapshot that was cut short gives an error, never an early end.
    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()>;

    /// Answers [`Group::ask`](crate::Group::ask), even before this member serves.
    fn answer(&self, from: MemberId, question: Bytes) -> impl Future<Output = Bytes> + Send;
}

/// A [`Replica`] behind a pointer.
pub(crate) trait AnyReplica: Send + Sync {
    fn checkpoint(&self) -> Option<Vec<u8>>;
    fn apply(&self, batch: Vec<Delivery>, checkpoint: Vec<u8>) -> BoxFuture<'_, ()>;
    fn is_whole(&self) -> bool;
    fn has_room(&self, bytes: usize) -> bool;
    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()>;
    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()>;
    fn answer(&self, from: MemberId, question: Bytes) -> BoxFuture<'_, Bytes>;
}

pub(crate) struct Boxing<R>(pub Arc<R>);

impl<R: Replica> AnyReplica for Boxing<R> {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.0.checkpoint()
    }

    fn apply(&self, batch: Vec<Delivery>, checkpoint: Vec<u8>) -> BoxFuture<'_, ()> {
        Box::pin(self.0.apply(batch, checkpoint))
    }

    fn is_whole(&self) -> bool {
        self.0.is_whole()
    }

    fn has_room(&self, bytes: usize) -> bool {
        self.0.has_room(bytes)
    }

    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()> {
        self.0.write_snapshot(out)
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        self.0.install(snapshot)
    }

    fn answer(&self, from: MemberId, question: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(self.0.answer(from, question))
    }
}
