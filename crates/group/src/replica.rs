//! The state that the log drives, and what it is given.

pub mod unopened;

use crate::agreed::checkpoint::{Checkpoint, Digest};
use crate::agreed::entry::{LogId, MemberId};
use crate::agreed::view::View;
use crate::codec::encode;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use splitmesh_planted::{Bug, is_planted};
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
    },
    View {
        view: View,
        now: Duration,
    },
}

/// Where the log stands after a batch.
#[derive(Clone)]
pub struct Progress {
    /// Counts this process's batches, for [`Replica::confirm`].
    pub batch: u64,
    pub(crate) checkpoint: Checkpoint,
    pub(crate) entries: Vec<LogId>,
    /// The entry behind each delivery. A view that only tells this process that it has stopped serving has none.
    pub(crate) sources: Vec<Option<LogId>>,
    pub(crate) showing: Arc<Mutex<Option<LogId>>>,
}

impl Progress {
    /// What the replica stores with the batch. `digests` has one for each delivery.
    ///
    /// No reader can see the batch before this call, so only later reads wait for it to be matched.
    pub fn checkpoint(&self, digests: &[Digest]) -> Vec<u8> {
        if !is_planted(Bug::ShowUnmatched) {
            *self.showing.lock() = self.checkpoint.applied;
        }
        encode(&self.chain(digests).0)
    }

    /// The checkpoint, and its digest after each entry.
    pub(crate) fn chain(&self, digests: &[Digest]) -> (Checkpoint, Vec<(LogId, Digest)>) {
        assert_eq!(digests.len(), self.sources.len(), "each delivery has a digest");
        let logged = self.sources.iter().zip(digests).filter_map(|(source, &digest)| Some(((*source)?, digest)));
        let (mut logged, mut checkpoint) = (logged.peekable(), self.checkpoint.clone());
        let after = |&entry: &LogId| {
            while let Some((_, digest)) = logged.next_if(|&(source, _)| source == entry) {
                checkpoint.chain(digest);
            }
            (entry, checkpoint.digest)
        };
        let chained = self.entries.iter().map(after).collect();
        (checkpoint, chained)
    }
}

/// What a replica knows of the copies of its bodies.
#[derive(Clone, Debug)]
pub struct Holdings {
    /// The number of the view that this is true of. It follows the log's only once a majority has matched that.
    pub view: u32,
    /// Of any body, on members that serve.
    pub fewest_copies: u8,
    /// The fewest zones that those copies of any body lie in.
    pub fewest_zones: u8,
    /// Of any body, on members that serve or not.
    pub fewest_made: u8,
    /// Those who are leaving, and hold something that has yet to be copied away.
    pub needed: Vec<MemberId>,
    /// Those of them that may hold the last good copy of something.
    pub last_holders: Vec<MemberId>,
    /// Those that are short of disk, or cannot write to it.
    pub full: Vec<MemberId>,
    /// New bodies wait long for this member, or at their senders.
    pub is_overloaded: bool,
    /// This member cannot carry mail to other offices.
    pub lacks_relays: bool,
}

impl Holdings {
    /// Of a replica that holds no bodies.
    pub fn none(view: u32) -> Self {
        Self {
            view,
            fewest_copies: u8::MAX,
            fewest_zones: u8::MAX,
            fewest_made: u8::MAX,
            needed: Vec::new(),
            last_holders: Vec::new(),
            full: Vec::new(),
            is_overloaded: false,
            lacks_relays: false,
        }
    }
}

/// A request or an answer between replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transfer {
    pub head: Bytes,
    /// It is sent as it is, with no copy.
    pub content: Bytes,
}

/// Why a replica is none to copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Flaw {
    #[n(0)]
    Damaged,
    /// It was made of what could be read of a damaged one, or an upgrade has left it behind another.
    /// It serves only [as a last resort](crate::Status::is_last_resort).
    #[n(1)]
    Salvaged,
}

pub trait Replica: Send + Sync + 'static {
    /// The last that is durable, from `apply` or `install`. `None` for an empty or a founding replica.
    /// The log keeps all that follows it.
    fn checkpoint(&self) -> Option<Vec<u8>>;

    /// Whether that was read under the same key as the log. Otherwise a header that does not open may be sound.
    fn proves_the_key(&self) -> bool {
        false
    }

    /// Applies all of `batch` together with [`Progress::checkpoint`], and returns a digest for each delivery.
    /// It retries by itself, and need not sync: the log is replayed after a power cut.
    ///
    /// Nobody may hear of the batch, and nothing that it frees may be erased, before [`Self::confirm`]. Only a view in
    /// which this process does not serve takes effect at once.
    ///
    /// `None` if it [is damaged](Self::is_damaged), and has taken nothing from the batch but such a view.
    fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> impl Future<Output = Option<Vec<Digest>>> + Send;

    /// A majority has matched the batches up to this one, but for those from before an `install`. It must not block.
    fn confirm(&self, batch: u64);

    /// Checks the whole replica for damage, to tell an operator which of two that differ to trust.
    fn is_intact(&self) -> impl Future<Output = bool> + Send;

    /// False while its disk fails, or it is damaged.
    fn is_whole(&self) -> bool;

    /// It has met damage, and applies nothing until an [`install`](Self::install).
    fn is_damaged(&self) -> bool;

    /// Also one that does not keep it from applying.
    fn flaw(&self) -> Option<Flaw> {
        self.is_damaged().then_some(Flaw::Damaged)
    }

    /// It must not block.
    fn holdings(&self) -> Holdings;

    /// Writes the replica as it is at some checkpoint no older than the last `apply` that returned. It may block.
    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()>;

    /// Replaces the replica, durably, or fails and changes nothing. It may block. A snapshot that was cut short gives
    /// an error, never an early end.
    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()>;

    /// Answers [`Group::ask`](crate::Group::ask), even before this member serves.
    fn answer(&self, from: MemberId, question: Bytes) -> impl Future<Output = Bytes> + Send;

    /// Answers [`Group::transfer`](crate::Group::transfer), even outside the view. One lane's calls begin in order.
    fn answer_transfer(&self, from: MemberId, request: Transfer) -> impl Future<Output = Transfer> + Send;
}

/// A [`Replica`] behind a pointer.
pub(crate) trait AnyReplica: Send + Sync {
    fn checkpoint(&self) -> Option<Vec<u8>>;
    fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> BoxFuture<'_, Option<Vec<Digest>>>;
    fn confirm(&self, batch: u64);
    fn proves_the_key(&self) -> bool;
    fn holdings(&self) -> Holdings;
    fn is_intact(&self) -> BoxFuture<'_, bool>;
    fn is_whole(&self) -> bool;
    fn is_damaged(&self) -> bool;
    fn flaw(&self) -> Option<Flaw>;
    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()>;
    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()>;
    fn answer(&self, from: MemberId, question: Bytes) -> BoxFuture<'_, Bytes>;
    fn answer_transfer(&self, from: MemberId, request: Transfer) -> BoxFuture<'_, Transfer>;
}

pub(crate) struct Boxing<R>(pub Arc<R>);

impl<R: Replica> AnyReplica for Boxing<R> {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.0.checkpoint()
    }

    fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> BoxFuture<'_, Option<Vec<Digest>>> {
        Box::pin(self.0.apply(batch, progress))
    }

    fn confirm(&self, batch: u64) {
        self.0.confirm(batch);
    }

    fn holdings(&self) -> Holdings {
        self.0.holdings()
    }

    fn is_intact(&self) -> BoxFuture<'_, bool> {
        Box::pin(self.0.is_intact())
    }

    fn proves_the_key(&self) -> bool {
        self.0.proves_the_key()
    }

    fn is_whole(&self) -> bool {
        self.0.is_whole()
    }

    fn is_damaged(&self) -> bool {
        self.0.is_damaged()
    }

    fn flaw(&self) -> Option<Flaw> {
        self.0.flaw()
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

    fn answer_transfer(&self, from: MemberId, request: Transfer) -> BoxFuture<'_, Transfer> {
        Box::pin(self.0.answer_transfer(from, request))
    }
}
