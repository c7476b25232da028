//! The real sockets, in two sets, so that holding a frame back does not cost a second wake-up.
//!
//! What comes on a *far* socket cannot be due for at least [`FAR`]. So while the node is going to wake within that
//! time anyway, it does not listen to those, and collects their bytes when it does wake.

use rustix::event::{PollFd, PollFlags, Timespec};
use splitmesh_node::net::{Event, SocketId, Tcp, Transport, Waker};
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

pub const FAR: Duration = Duration::from_millis(20);
/// What a failed move leaves behind.
const NO_SOCKET: SocketId = SocketId(usize::MAX);

#[derive(Clone, Copy)]
pub struct Socket {
    far: bool,
    id: SocketId,
}

struct Set {
    tcp: Tcp,
    /// The shaper's connection for each socket.
    owners: Vec<SocketId>,
}

pub struct Sockets {
    near: Set,
    /// `None` without shaping: nothing is ever held, and the node sleeps exactly as it does in production.
    far: Option<Set>,
    far_is_busy: bool,
}

impl Sockets {
    pub fn new(tcp: Tcp, shaping: bool) -> anyhow::Result<Self> {
        let set = |tcp| Set { tcp, owners: Vec::new() };
        Ok(Self { near: set(tcp), far: shaping.then(|| Tcp::new(None)).transpose()?.map(set), far_is_busy: false })
    }

    pub fn waker(&self) -> Waker {
        self.near.tcp.waker()
    }

    /// An `Accepted` names a socket to [`own`](Self::own). Other events name its owner.
    pub fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        let Some(far) = &mut self.far else { return self.near.wait(timeout, events) };
        let timeout = if self.near.tcp.has_backlog() { timeout.min(Duration::from_millis(1)) } else { timeout };
        let napping = timeout <= FAR || self.far_is_busy;
        let timeout = Timespec::try_from(if napping { timeout.min(FAR) } else { timeout }).map_err(io::Error::other)?;

        // Unlike the sets' own waits, this one is finer than a millisecond.
        let mut sets = [PollFd::new(&self.near.tcp, PollFlags::IN), PollFd::new(&far.tcp, PollFlags::IN)];
        match rustix::event::poll(&mut sets[..if napping { 1 } else { 2 }], Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !sets[0].revents().is_empty() || self.near.tcp.has_backlog() {
            self.near.wait(Duration::ZERO, events)?;
        }
        let before = events.len();
        far.wait(Duration::ZERO, events)?;
        self.far_is_busy = events.len() > before;
        Ok(())
    }

    pub fn dial(&mut self, address: SocketAddr, owner: SocketId) -> io::Result<Socket> {
        let id = self.near.tcp.dial(address)?;
        Ok(self.own(id, owner))
    }

    pub fn own(&mut self, id: SocketId, owner: SocketId) -> Socket {
        self.near.own(id, owner);
        Socket { far: false, id }
    }

    pub fn move_far(&mut self, socket: &mut Socket, owner: SocketId) -> io::Result<()> {
        let Some(far) = &mut self.far else { return Ok(()) };
        let near = std::mem::replace(socket, Socket { far: true, id: NO_SOCKET });
        socket.id = far.tcp.adopt(self.near.tcp.release(near.id)?)?;
        far.own(socket.id, owner);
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
        &mut self.far.as_mut().filter(|_| socket.far).unwrap_or(&mut self.near).tcp
    }
}

impl Set {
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
