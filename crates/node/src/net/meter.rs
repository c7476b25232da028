//! Counts the bytes that a transport's sockets carry: handshakes and TLS records, but not TCP/IP's own headers.

use super::transport::{Event, SocketId, Transport, Waker};
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteCounts {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl ByteCounts {
    pub fn total(self) -> u64 {
        self.sent_bytes.saturating_add(self.received_bytes)
    }
}

/// Its clones share one count.
#[derive(Clone, Default)]
pub struct Meter {
    sent: Arc<AtomicU64>,
    received: Arc<AtomicU64>,
}

impl Meter {
    pub fn read(&self) -> ByteCounts {
        ByteCounts { sent_bytes: self.sent.load(Relaxed), received_bytes: self.received.load(Relaxed) }
    }

    pub fn around<T>(&self, inner: T) -> Metered<T> {
        Metered { inner, meter: self.clone() }
    }
}

pub struct Metered<T> {
    inner: T,
    meter: Meter,
}

impl<T: Transport> Transport for Metered<T> {
    fn sibling(&self) -> anyhow::Result<Self> {
        Ok(self.meter.around(self.inner.sibling()?))
    }

    fn waker(&self) -> Waker {
        self.inner.waker()
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        self.inner.wait(timeout, events)
    }

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId> {
        self.inner.dial(address)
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
        self.inner.close(socket);
    }
}
