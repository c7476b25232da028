//! The byte streams beneath TLS.

use parking_lot::{Condvar, Mutex};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// A small index, which is used again after [`Transport::close`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub usize);

/// Each is reported once, when it becomes true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Accepted(SocketId),
    /// Read until a read leaves room in its buffer.
    Readable(SocketId),
    /// A dial went through, or there is room again after a short write.
    Writable(SocketId),
    /// Read until the end or an error, which is now certain to come.
    HungUp(SocketId),
}

impl Event {
    pub fn socket(self) -> SocketId {
        let (Self::Accepted(socket) | Self::Readable(socket) | Self::Writable(socket) | Self::HungUp(socket)) = self;
        socket
    }
}

/// Non-blocking sockets. The product has only [`Tcp`](super::Tcp); the lab wraps that to shape it.
pub trait Transport: Sized + Send + 'static {
    /// More sockets on the same access link, for another thread. It does not listen.
    fn sibling(&self) -> anyhow::Result<Self>;

    fn waker(&self) -> Waker;

    /// Sleeps for up to `timeout`, and appends what happened. It may return early with nothing.
    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()>;

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId>;

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize>;

    /// After a short write or `WouldBlock`, wait for [`Event::Writable`].
    fn write(&mut self, socket: SocketId, bytes: &[u8]) -> io::Result<usize>;

    fn close(&mut self, socket: SocketId);

    /// Caps TCP's pause between resends, or lifts that cap, if the system can.
    fn resend_often(&mut self, _socket: SocketId, _is_on: bool) {}

    /// What TCP/IP has added to a socket's own bytes so far, if the system can tell.
    fn overhead(&self, _socket: SocketId) -> Option<super::ByteCounts> {
        None
    }

    /// What stands between a member and its sockets to the other members.
    fn wrap_member_sockets(&self) -> Option<splitmesh_group::Wrap> {
        None
    }
}

/// Ends a [`Transport::wait`] from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    poll: mio::Waker,
    stopped: AtomicBool,
    /// Since the last [`Waker::pause`].
    was_woken: Mutex<bool>,
    pausing: Condvar,
}

impl Waker {
    pub(super) fn new(poll: mio::Waker) -> Self {
        Self(Arc::new(Shared {
            poll,
            stopped: AtomicBool::new(false),
            was_woken: Mutex::new(false),
            pausing: Condvar::new(),
        }))
    }

    /// Sleeps through what sockets bring, but not through a wake.
    pub(super) fn pause(&self, pause: Duration) {
        let mut was_woken = self.0.was_woken.lock();
        self.0.pausing.wait_while_for(&mut was_woken, |was_woken| !*was_woken, pause);
        *was_woken = false;
    }

    pub fn wake(&self) {
        *self.0.was_woken.lock() = true;
        self.0.pausing.notify_one();
        if let Err(error) = self.0.poll.wake() {
            tracing::error!(%error, "cannot wake the link thread");
        }
    }

    /// Asks the node to stop, as SIGTERM does.
    pub fn stop(&self) {
        self.0.stopped.store(true, Ordering::Release);
        self.wake();
    }

    pub fn is_stopped(&self) -> bool {
        self.0.stopped.load(Ordering::Acquire)
    }
}
