//! All that a member needs from its machine, besides tokio's clock. The simulator supplies another.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use rustix::io::Errno;
use std::io::{self, Read, Write};
use std::ops::Range;
use tokio::sync::mpsc;

/// The default one is a sign of progress. The answering end replies to it as to any request that it does not know.
#[derive(Clone, Debug, Default)]
pub struct Frame {
    /// Pairs a reply with its request, and counts from 1.
    pub call: u64,
    pub head: Bytes,
    /// Content, which is never copied into `head`.
    pub blob: Bytes,
}

/// An open connection to a holder of the office's key. Dropping it closes it.
pub struct Connection {
    pub outgoing: mpsc::UnboundedSender<Frame>,
    /// While a frame is slow to arrive, this gives a sign of progress at each tick in which more of it came.
    pub incoming: mpsc::Receiver<Frame>,
}

/// Each kind has its own threads at both ends, so that the log never waits behind content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Traffic {
    Log,
    Content,
}

pub trait Network: Send + Sync {
    fn connect(&self, address: &str, traffic: Traffic) -> BoxFuture<'static, io::Result<Connection>>;
}

/// A power cut during a write can destroy all of each block that it touches.
pub const BLOCK: usize = 4096;

/// A flat folder.
pub trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;

    /// Zero if it cannot tell.
    fn free_bytes(&self) -> u64;

    /// As much of `range` as the file has. Only a sector that stays unreadable gives an error that [`is_bad_sector`].
    fn read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Vec<u8>>>;

    /// Writes and syncs. At offset 0 it creates a missing file, and it may add zeros at the end. The buffer comes back, to be used again.
    fn write(&self, name: &str, offset: u64, bytes: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>>;

    /// Syncs a file and forgets its cache, so that a read gives only what is durable. A sync alone is not enough: after
    /// one that failed, Linux takes the pages for written.
    fn settle(&self, name: &str) -> BoxFuture<'static, io::Result<()>>;

    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>>;

    /// Of the machine that the folder is on.
    fn memory(&self, _name: &str) -> Box<dyn Memory> {
        Box::new(())
    }
}

pub fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// A few bytes that outlast a process, and neither a power cut nor a boot.
pub trait Memory: Send {
    /// Gives nothing while another process that kept them still runs. Bytes of a longer record may follow them.
    fn take(&mut self) -> Option<Vec<u8>>;

    /// If it cannot keep these, it keeps none.
    fn keep(&mut self, bytes: &[u8]);
}

/// Of a machine that has none.
impl Memory for () {
    fn take(&mut self) -> Option<Vec<u8>> {
        None
    }

    fn keep(&mut self, _: &[u8]) {}
}

/// The chunks of a stream. An empty chunk is its end; without one, it was cut short.
pub type Chunks = mpsc::Receiver<Bytes>;
pub type Producer = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;
pub type Consumer = Box<dyn FnOnce(&mut dyn Read) -> io::Result<()> + Send>;

pub trait Machine: Send + Sync {
    fn random(&self, bytes: &mut [u8]);

    fn unix_seconds(&self) -> u64;

    /// Runs a writer that blocks.
    fn produce(&self, producer: Producer) -> Chunks;

    /// Runs a reader that blocks.
    fn consume(&self, chunks: Chunks, consumer: Consumer) -> BoxFuture<'static, io::Result<()>>;

    fn random_u64(&self) -> u64 {
        let mut bytes = [0; 8];
        self.random(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}
