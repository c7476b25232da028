//! Connections that behave as TCP's do: in order, stalled by a cut, closed when a process dies, and silent when a machine does.

use crate::kernel::{Event, Kernel};
use crate::objects::{Kind, ObjectId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

/// The world's own tasks are on machine 0.
pub type Machine = u8;

/// The longest that TCP takes to notice that a path works again.
const RESEND_WITHIN: Duration = Duration::from_millis(400);

/// Nothing real is ever bound to it, or dialled.
pub fn address_of(machine: Machine, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(127, 0, machine, 1), port)
}

fn machine_of(address: SocketAddrV4) -> Machine {
    address.ip().octets()[2]
}

#[derive(Default)]
pub struct Net {
    pub listeners: BTreeMap<SocketAddrV4, ObjectId>,
    /// From the first to the second. A path is here once for each fault that cuts it.
    pub cuts: Vec<(Machine, Machine)>,
    pub unpowered: BTreeSet<Machine>,
    pub longest_delay: Duration,
    stalled: BTreeSet<ObjectId>,
}

enum Segment {
    Dial,
    Accepted,
    Data(Vec<u8>),
    End,
    Reset,
}

/// One end of a connection.
pub struct Stream {
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    pub is_connected: bool,
    pub error: Option<i32>,
    other_end: ObjectId,
    /// Towards this end, each with when it is due.
    under_way: VecDeque<(Duration, Segment)>,
    unread: VecDeque<u8>,
    has_ended: bool,
    is_closed: bool,
}

impl Stream {
    fn new(local: SocketAddrV4, remote: SocketAddrV4, other_end: ObjectId) -> Self {
        let (is_connected, error, under_way, unread, has_ended, is_closed) = Default::default();
        Self { local, remote, is_connected, error, other_end, under_way, unread, has_ended, is_closed }
    }

    pub fn readiness(&self) -> i32 {
        let events = [
            (!self.unread.is_empty(), libc::EPOLLIN),
            (self.is_connected, libc::EPOLLOUT),
            (self.has_ended, libc::EPOLLIN | libc::EPOLLRDHUP),
            (self.error.is_some(), libc::EPOLLIN | libc::EPOLLOUT | libc::EPOLLRDHUP | libc::EPOLLERR | libc::EPOLLHUP),
        ];
        events.iter().filter(|(holds, _)| *holds && !self.is_closed).fold(0, |all, (_, events)| all | events)
    }

    /// Nothing is its end.
    pub fn read(&mut self, most: usize, only_peeks: bool) -> Result<Vec<u8>, i32> {
        if self.unread.is_empty() && !self.has_ended {
            return Err(self.error.unwrap_or(libc::EAGAIN));
        }
        let len = most.min(self.unread.len());
        let bytes = self.unread.make_contiguous()[..len].to_vec();
        self.unread.drain(..if only_peeks { 0 } else { len });
        Ok(bytes)
    }
}

impl Kernel {
    pub fn stream(&mut self, id: ObjectId) -> &mut Stream {
        let Kind::Stream(stream) = self.objects.kind(id) else { panic!("it is not connected") };
        stream
    }

    /// Makes `socket` one end, and gives the other.
    fn join(&mut self, socket: ObjectId, from: Machine, to: SocketAddrV4) -> ObjectId {
        let local = address_of(from, 0x8000 | socket as u16);
        let far = self.objects.add(Kind::Stream(Stream::new(to, local, socket)));
        *self.objects.kind(socket) = Kind::Stream(Stream::new(local, to, far));
        far
    }

    pub fn dial(&mut self, socket: ObjectId, from: Machine, to: SocketAddrV4) {
        self.join(socket, from, to);
        self.send(socket, Segment::Dial);
    }

    pub fn socket_pair(&mut self, machine: Machine) -> [ObjectId; 2] {
        let near = self.objects.add(Kind::Socket);
        let ends = [near, self.join(near, machine, address_of(machine, 0))];
        ends.iter().for_each(|end| self.stream(*end).is_connected = true);
        ends
    }

    pub fn write_to(&mut self, id: ObjectId, bytes: Vec<u8>) -> Result<(), i32> {
        match self.stream(id) {
            Stream { error: Some(error), .. } => return Err(*error),
            Stream { is_connected: false, .. } => return Err(libc::EAGAIN),
            _ => self.send(id, Segment::Data(bytes)),
        }
        Ok(())
    }

    pub fn shut_down(&mut self, id: ObjectId) {
        self.send(id, Segment::End);
    }

    pub fn hang_up(&mut self, id: ObjectId) {
        self.stream(id).is_closed = true;
        let &mut Stream { other_end, local, .. } = self.stream(id);
        if self.stream(other_end).is_closed {
            self.objects.remove(id);
            self.objects.remove(other_end);
        } else if self.net.unpowered.contains(&machine_of(local)) {
            self.stream(other_end).under_way.clear();
        } else {
            self.shut_down(id);
        }
    }

    fn send(&mut self, from: ObjectId, segment: Segment) {
        let (to, due) = (self.stream(from).other_end, self.now + self.up_to(self.net.longest_delay));
        self.stream(to).under_way.push_back((due, segment));
        self.schedule(due, Event::Arrive(to));
    }

    /// Call when a path may have opened.
    pub fn resend(&mut self) {
        for stream in std::mem::take(&mut self.net.stalled) {
            let due = self.now + self.up_to(RESEND_WITHIN);
            self.schedule(due, Event::Arrive(stream));
        }
    }

    pub fn arrive(&mut self, id: ObjectId) {
        while let Some(Kind::Stream(stream)) = self.objects.get(id) {
            let (from, to) = (machine_of(stream.remote), machine_of(stream.local));
            if self.net.cuts.contains(&(from, to)) || [from, to].iter().any(|it| self.net.unpowered.contains(it)) {
                self.net.stalled.insert(id);
                return;
            }
            let Some((_, segment)) = stream.under_way.pop_front_if(|(due, _)| *due <= self.now) else { return };
            match segment {
                Segment::Dial => self.answer_dial(id),
                Segment::Accepted => stream.is_connected = true,
                Segment::Data(_) if stream.is_closed => self.send(id, Segment::Reset),
                Segment::Data(bytes) => stream.unread.extend(bytes),
                Segment::End => stream.has_ended = true,
                Segment::Reset if stream.is_connected => stream.error = Some(libc::ECONNRESET),
                Segment::Reset => stream.error = Some(libc::ECONNREFUSED),
            }
            self.has_news |= to == 0;
            self.note_change(id);
        }
    }

    fn answer_dial(&mut self, id: ObjectId) {
        let address = self.stream(id).local;
        let Some(&listener) = self.net.listeners.get(&address) else {
            self.stream(id).is_closed = true;
            return self.send(id, Segment::Reset);
        };
        self.stream(id).is_connected = true;
        self.send(id, Segment::Accepted);
        if let Kind::Listener(_, backlog) = self.objects.kind(listener) {
            backlog.push_back(id);
        }
        self.note_change(listener);
    }
}
