//! Counts the bytes that a transport's sockets carry, and apart from those what TCP/IP adds, which a provider bills too.

use super::transport::{Event, SocketId, Transport, Waker};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Between readings of the overhead, each of which asks the kernel about every socket.
const READING_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteCounts {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl ByteCounts {
    fn each(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            sent_bytes: join(self.sent_bytes, other.sent_bytes),
            received_bytes: join(self.received_bytes, other.received_bytes),
        }
    }

    pub fn total(self) -> u64 {
        self.sent_bytes.saturating_add(self.received_bytes)
    }
}

/// Its clones share one count.
#[derive(Clone, Default)]
pub struct Meter {
    sent: Arc<AtomicU64>,
    received: Arc<AtomicU64>,
    overhead: Arc<Mutex<ByteCounts>>,
}

impl Meter {
    pub fn read(&self) -> ByteCounts {
        ByteCounts { sent_bytes: self.sent.load(Relaxed), received_bytes: self.received.load(Relaxed) }
    }

    pub fn billed(&self) -> ByteCounts {
        self.read().each(*self.overhead.lock(), u64::saturating_add)
    }

    pub fn around<T>(&self, inner: T) -> Metered<T> {
        Metered { inner, meter: self.clone(), overheads: BTreeMap::new(), read_at: Instant::now() }
    }
}

pub struct Metered<T> {
    inner: T,
    meter: Meter,
    /// Of each socket, as far as the meter has it.
    overheads: BTreeMap<usize, ByteCounts>,
    read_at: Instant,
}

impl<T: Transport> Metered<T> {
    fn read_overhead(&mut self, socket: SocketId) {
        if let Some(overhead) = self.inner.overhead(socket) {
            let before = self.overheads.insert(socket.0, overhead).unwrap_or_default();
            let mut all = self.meter.overhead.lock();
            *all = all.each(overhead.each(before, u64::saturating_sub), u64::saturating_add);
        }
    }
}

impl<T: Transport> Transport for Metered<T> {
    fn sibling(&self) -> anyhow::Result<Self> {
        Ok(self.meter.around(self.inner.sibling()?))
    }

    fn waker(&self) -> Waker {
        self.inner.waker()
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        if self.read_at.elapsed() >= READING_PAUSE {
            self.read_at = Instant::now();
            Vec::from_iter(self.overheads.keys().copied().map(SocketId))
                .into_iter()
                .for_each(|it| self.read_overhead(it));
        }
        self.inner.wait(timeout, events)
    }

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId> {
        self.inner.dial(address).inspect(|socket| _ = self.overheads.insert(socket.0, ByteCounts::default()))
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(socket, buffer).inspect(|len| _ = self.meter.received.fetch_add(*len as u64, Relaxed))
    }

    fn write(&mut self, socket: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.inner.write(socket, bytes).inspect(|len| _ = self.meter.sent.fetch_add(*len as u64, Relaxed))
    }

    fn resend_often(&mut self, socket: SocketId, is_on: bool) {
        self.inner.resend_often(socket, is_on);
    }

    fn close(&mut self, socket: SocketId) {
        self.read_overhead(socket);
        self.overheads.remove(&socket.0);
        self.inner.close(socket);
    }
}
