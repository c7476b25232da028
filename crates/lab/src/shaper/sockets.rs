//! The real sockets, in sets by their path's delay, so that holding a frame back seldom costs a second wake-up.
//!
//! What comes on a socket cannot be due sooner than its delay. So while the node is going to wake within that time
//! anyway, it does not listen to that set, and collects its bytes when it does wake.

use rustix::event::{PollFd, PollFlags, Timespec};
use splitmesh_node::net::{Event, SocketId, Tcp, Transport, Waker};
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

/// The least delay of each set. The first has the listeners and the waker too, and is always listened to.
const SETS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(4), Duration::from_millis(20)];
/// What a failed move leaves behind.
const NO_SOCKET: SocketId = SocketId(usize::MAX);

#[derive(Clone, Copy)]
pub struct Socket {
    set: usize,
    id: SocketId,
}

struct Set {
    tcp: Tcp,
    /// The shaper's connection for each socket.
    owners: Vec<SocketId>,
    /// Of all the sockets that it has had.
    least_delay: Duration,
    heard_at: Instant,
    /// Bytes come so often that waking within the delay is cheaper than waking for them.
    is_busy: bool,
}

pub struct Sockets {
    /// Only the first without shaping: nothing is ever held, and the node sleeps exactly as it does in production.
    sets: Vec<Set>,
}

impl Sockets {
    pub fn new(tcp: Tcp, shaping: bool) -> anyhow::Result<Self> {
        let mut sets = vec![Set::new(tcp)];
        while shaping && sets.len() < SETS.len() {
            sets.push(Set::new(Tcp::new(None)?));
        }
        Ok(Self { sets })
    }

    pub fn waker(&self) -> Waker {
        self.sets[0].tcp.waker()
    }

    /// An `Accepted` names a socket to [`own`](Self::own). Other events name its owner. Says whether the waker may have rung.
    pub fn wait(&mut self, mut timeout: Duration, events: &mut Vec<Event>) -> io::Result<bool> {
        let [near, middle, far] = &mut self.sets[..] else { return self.sets[0].wait(timeout, events).map(|()| true) };
        let has_backlog = near.tcp.has_backlog();
        timeout = if has_backlog { timeout.min(Duration::from_millis(1)) } else { timeout };
        timeout =
            [&middle, &far].iter().filter(|set| set.is_busy).fold(timeout, |least, set| least.min(set.least_delay));
        let heard = if timeout > far.least_delay { 3 } else { 1 + usize::from(timeout > middle.least_delay) };

        // Unlike the sets' own waits, this one is finer than a millisecond.
        let mut polled = [&near.tcp, &middle.tcp, &far.tcp].map(|tcp| PollFd::new(tcp, PollFlags::IN));
        match rustix::event::poll(&mut polled[..heard], Some(&Timespec::try_from(timeout).map_err(io::Error::other)?)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let is_ready = polled.map(|set| !set.revents().is_empty());
        if is_ready[0] || has_backlog {
            near.wait(Duration::ZERO, events)?;
        }
        for (place, set) in [(1, middle), (2, far)] {
            set.collect(is_ready[place] || place >= heard && !set.owners.is_empty(), events)?;
        }
        Ok(is_ready[0] || has_backlog)
    }

    pub fn dial(&mut self, address: SocketAddr, owner: SocketId) -> io::Result<Socket> {
        let id = self.sets[0].tcp.dial(address)?;
        Ok(self.own(id, owner))
    }

    pub fn own(&mut self, id: SocketId, owner: SocketId) -> Socket {
        self.sets[0].own(id, owner);
        Socket { set: 0, id }
    }

    /// For a socket whose bytes are stamped by this machine's clock, and take at least `delay`.
    pub fn set_delay(&mut self, socket: &mut Socket, owner: SocketId, delay: Duration) -> io::Result<()> {
        let Some(set) = (1..self.sets.len()).rfind(|set| delay >= SETS[*set]) else { return Ok(()) };
        let near = std::mem::replace(socket, Socket { set, id: NO_SOCKET });
        let (stream, set) = (self.sets[0].tcp.release(near.id)?, &mut self.sets[set]);
        socket.id = set.tcp.adopt(stream)?;
        set.own(socket.id, owner);
        set.least_delay = set.least_delay.min(delay);
        Ok(())
    }

    pub fn read(&mut self, socket: Socket, buffer: &mut [u8]) -> io::Result<usize> {
        self.tcp(socket).read(socket.id, buffer)
    }

    pub fn write(&mut self, socket: Socket, bytes: &[u8]) -> io::Result<usize> {
        self.tcp(socket).write(socket.id, bytes)
    }

    pub fn close(&mut self, socket: Socket) {
        self.tcp(socket).close(socket.id);
    }

    /// Stops listening to a socket, and leaves it open.
    pub fn release(&mut self, socket: Socket) -> io::Result<OwnedFd> {
        self.tcp(socket).release(socket.id).map(OwnedFd::from)
    }

    fn tcp(&mut self, socket: Socket) -> &mut Tcp {
        &mut self.sets[socket.set].tcp
    }
}

impl Set {
    fn new(tcp: Tcp) -> Self {
        Self { tcp, owners: Vec::new(), least_delay: Duration::MAX, heard_at: Instant::now(), is_busy: false }
    }

    fn collect(&mut self, may_have_any: bool, events: &mut Vec<Event>) -> io::Result<()> {
        let (before, now) = (events.len(), Instant::now());
        if may_have_any {
            self.wait(Duration::ZERO, events)?;
        }
        let (count, is_recent) = (events.len() - before, now - self.heard_at < self.least_delay / 2);
        self.is_busy = count > 1 || is_recent && (count == 1 || self.is_busy);
        self.heard_at = if count > 0 { now } else { self.heard_at };
        Ok(())
    }

    fn own(&mut self, id: SocketId, owner: SocketId) {
        if self.owners.len() <= id.0 {
            self.owners.resize(id.0 + 1, owner);
        }
        self.owners[id.0] = owner;
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        let before = events.len();
        self.tcp.wait(timeout, events)?;
        for event in &mut events[before..] {
            if let Event::Readable(id) | Event::Writable(id) | Event::HungUp(id) = event {
                *id = self.owners[id.0];
            }
        }
        Ok(())
    }
}
