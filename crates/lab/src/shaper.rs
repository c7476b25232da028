//! Delays and link rates beneath TLS.
//!
//! A sender charges its uplink, stamps the bytes with when they leave, and writes them at once. The receiver holds
//! them until they have crossed the path and its downlink. So bytes in flight outlive their sender, as on a real
//! network. Loss, slow start and TCP's acknowledgements are not modelled.

mod bare;
mod chunk;
mod member_line;
mod member_socket;
mod pipe;
mod receive;
mod send;
mod sockets;
#[cfg(test)]
mod tests;

pub use bare::Bare;
pub use pipe::wire_bytes;

use crate::node::{Panel, Rig, Spec};
use crate::place::Place;
use member_line::MemberLines;
use member_socket::{HEAL_CHECK, MemberSocket};
use pipe::Pipe;
use receive::{Arrival, Peer};
use slab::Slab;
use sockets::{Socket, Sockets};
use splitmesh_node::net::{Event, SocketId, Tcp, Transport, Waker};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

/// Timers fire on this grid, late and never early, so that frames due together share a wake-up.
const TICK_NS: u128 = 500_000;

struct Connection {
    socket: Socket,
    /// Tells this connection from others that have had its index.
    serial: u64,
    dialled: bool,
    /// The node hears of an accepted connection when its first bytes arrive.
    announced: bool,
    peer: Peer,
    inbound: receive::Inbound,
    outbound: send::Outbound,
}

pub struct Shaper {
    spec: Spec,
    panel: Arc<Panel>,
    member_lines: MemberLines,
    sockets: Sockets,
    connections: Slab<Connection>,
    /// Numbers connections and arrivals.
    serial: u64,
    cut: bool,
    /// Closed by the node while cut off. The peer must not hear of it until the cut heals.
    closed_in_silence: Vec<OwnedFd>,
    socket_events: Vec<Event>,
    scratch: Vec<u8>,

    uplink: Pipe,
    /// Connections that wait for the uplink, and the length of their next chunk.
    uplink_queue: VecDeque<(SocketId, usize)>,

    downlink: Pipe,
    arrivals: BinaryHeap<Reverse<Arrival>>,
    /// Arrivals that have their place on the downlink, with the time when they are through it.
    crossing: VecDeque<Arrival>,
    /// Bytes taken from the sockets that the node has not read.
    held: usize,
    pull_queue: VecDeque<SocketId>,
    pulled: Box<[u8]>,
}

impl Shaper {
    pub fn new(tcp: Tcp, spec: Spec, panel: Arc<Panel>) -> anyhow::Result<Self> {
        let pipe = |direction, bit_s| {
            let pipe = Pipe::new(spec.shaping.then_some(bit_s));
            let Some(link) = &spec.shared_link else { return Ok(pipe) };
            Rig::open(&link.rig).map(|rig| pipe.shared(rig.panel(), direction, link.processes))
        };
        Ok(Self {
            member_lines: MemberLines::new(&spec.member_links)?,
            sockets: Sockets::new(tcp, spec.shaping)?,
            connections: Slab::new(),
            serial: 0,
            cut: panel.is_cut(),
            closed_in_silence: Vec::new(),
            socket_events: Vec::new(),
            scratch: Vec::new(),
            uplink: pipe(0, spec.up_bit_s)?,
            uplink_queue: VecDeque::new(),
            downlink: pipe(1, spec.down_bit_s)?,
            arrivals: BinaryHeap::new(),
            crossing: VecDeque::new(),
            held: 0,
            pull_queue: VecDeque::new(),
            pulled: vec![0; receive::PULL_SIZE].into(),
            spec,
            panel,
        })
    }

    /// Says whether the waker may have rung.
    fn wait_once(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<bool> {
        let mut socket_events = mem::take(&mut self.socket_events);
        let may_be_woken = self.sockets.wait(self.sleep_within(timeout), &mut socket_events)?;
        for event in socket_events.drain(..) {
            match event {
                Event::Accepted(id) => {
                    let socket = self.sockets.own(id, self.next_id());
                    self.open(socket, false);
                }
                Event::Writable(id) => self.on_socket_writable(id, events),
                Event::Readable(id) => self.pull_later(id, false),
                Event::HungUp(id) => self.pull_later(id, true),
            }
        }
        self.socket_events = socket_events;

        self.pull_in_turns();
        let now = monotonic_now();
        self.follow_cut_switch(now);
        if !self.cut {
            self.deliver_due(now, events);
            self.give_uplink_turns(now, events);
        }
        Ok(may_be_woken)
    }

    fn sleep_within(&self, timeout: Duration) -> Duration {
        if !self.pull_queue.is_empty() {
            return Duration::ZERO;
        }
        if self.cut {
            return timeout.min(HEAL_CHECK);
        }
        let Some(due) = self.next_delivery().into_iter().chain(self.next_uplink_turn()).min() else { return timeout };
        let now = monotonic_now();
        let tick = Duration::from_nanos(due.as_nanos().next_multiple_of(TICK_NS) as u64);
        if due <= now { Duration::ZERO } else { timeout.min(tick - now) }
    }

    fn follow_cut_switch(&mut self, now: Duration) {
        if mem::replace(&mut self.cut, self.panel.is_cut()) && !self.cut {
            self.send_arrivals_again(now);
            self.closed_in_silence.clear();
        }
    }

    fn next_id(&self) -> SocketId {
        SocketId(self.connections.vacant_key())
    }

    fn open(&mut self, socket: Socket, dialled: bool) -> SocketId {
        self.serial += 1;
        SocketId(self.connections.insert(Connection {
            socket,
            serial: self.serial,
            dialled,
            announced: dialled,
            peer: Peer::Unknown,
            inbound: receive::Inbound::default(),
            outbound: send::Outbound::new(dialled),
        }))
    }
}

impl Transport for Shaper {
    fn sibling(&self) -> anyhow::Result<Self> {
        let sibling = Self::new(Tcp::new(None)?, self.spec.clone(), self.panel.clone())?;
        Ok(Self { uplink: self.uplink.clone(), downlink: self.downlink.clone(), ..sibling })
    }

    fn wrap_member_sockets(&self) -> Option<splitmesh_group::Wrap> {
        let (panel, lines) = (self.panel.clone(), self.member_lines.clone());
        Some(Arc::new(move |stream| Box::new(MemberSocket::new(lines.shape(stream), panel.clone()))))
    }

    fn waker(&self) -> Waker {
        self.sockets.waker()
    }

    fn wait(&mut self, timeout: Duration, events: &mut Vec<Event>) -> io::Result<()> {
        let (before, mut now) = (events.len(), monotonic_now());
        let until = now.saturating_add(timeout);
        // Bytes that are only being held would not wake a real node, so they must not cost this one a turn.
        while !self.wait_once(until - now, events)? && events.len() == before {
            now = monotonic_now();
            if now >= until {
                break;
            }
        }
        Ok(())
    }

    fn dial(&mut self, address: SocketAddr) -> io::Result<SocketId> {
        let socket = self.sockets.dial(address, self.next_id())?;
        Ok(self.open(socket, true))
    }

    fn read(&mut self, id: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_delivered(id, buffer)
    }

    fn write(&mut self, id: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.write_stamped(id, bytes)
    }

    fn close(&mut self, id: SocketId) {
        let Some(connection) = self.connections.try_remove(id.0) else { return };
        self.held -= connection.inbound.unread();
        if connection.outbound.is_queued() {
            self.uplink_queue.retain(|(queued, _)| *queued != id);
        }
        let peer_knows_of_it = connection.outbound.has_written() || (connection.announced && !connection.dialled);
        if self.cut && peer_knows_of_it {
            self.closed_in_silence.extend(self.sockets.release(connection.socket));
        } else {
            self.sockets.close(connection.socket);
        }
    }
}

/// The same for every process on a machine, which `Instant` does not let us use.
fn monotonic_now() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
