//! The sending half: the uplink, which busy connections take in turns.

use super::chunk::{self, Chunk};
use super::receive::Peer;
use super::{Shaper, monotonic_now, wire_bytes};
use splitmesh_node::net::{Event, SocketId};
use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

/// The uplink's buffer. Writers that found it full go on when it is half empty.
const UPLINK_BUFFER: Duration = Duration::from_millis(50);

#[derive(PartialEq)]
enum Waiting {
    No,
    ForSocket,
    ForUplink,
    /// Its turn has come: one chunk goes however full the uplink is.
    TurnGiven,
}

pub struct Outbound {
    waiting: Waiting,
    has_written: bool,
    /// Stamped chunks that the kernel has not taken.
    unsent: Vec<u8>,
}

impl Outbound {
    pub fn new(connecting: bool) -> Self {
        let waiting = if connecting { Waiting::ForSocket } else { Waiting::No };
        Self { waiting, has_written: false, unsent: Vec::new() }
    }

    pub fn is_queued(&self) -> bool {
        self.waiting == Waiting::ForUplink
    }

    pub fn has_written(&self) -> bool {
        self.has_written
    }
}

impl Shaper {
    pub(super) fn write_stamped(&mut self, id: SocketId, bytes: &[u8]) -> io::Result<usize> {
        let outbound = &mut self.connections.get_mut(id.0).ok_or(ErrorKind::NotConnected)?.outbound;
        if outbound.is_queued() {
            return Err(ErrorKind::WouldBlock.into());
        }
        if !outbound.unsent.is_empty() {
            outbound.waiting = Waiting::ForSocket;
            return Err(ErrorKind::WouldBlock.into());
        }

        let now = monotonic_now();
        let mut has_turn = mem::replace(&mut outbound.waiting, Waiting::No) == Waiting::TurnGiven;
        let mut taken = 0;
        self.scratch.clear();
        for bytes in bytes.chunks(chunk::MAX_LEN) {
            let has_room = self.uplink_queue.is_empty() && self.uplink.free_at() < now + UPLINK_BUFFER;
            if self.cut || !(mem::take(&mut has_turn) || has_room) {
                outbound.waiting = Waiting::ForUplink;
                self.uplink_queue.push_back((id, bytes.len()));
                break;
            }
            if !mem::replace(&mut outbound.has_written, true) {
                let place = postcard::to_stdvec(&self.spec.place).map_err(io::Error::other)?;
                Chunk { written_at: now, leaves_after: Duration::ZERO, bytes: &place }.append_to(&mut self.scratch);
            }
            let leaves_after = self.uplink.carry(now, bytes.len()) - now;
            Chunk { written_at: now, leaves_after, bytes }.append_to(&mut self.scratch);
            self.panel.count_up(wire_bytes(bytes.len()));
            taken += bytes.len();
        }
        if taken == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.write_scratch(id);
        Ok(taken)
    }

    pub(super) fn on_socket_writable(&mut self, id: SocketId, events: &mut Vec<Event>) {
        let outbound = &mut self.connections[id.0].outbound;
        if !outbound.unsent.is_empty() {
            self.scratch.clear();
            self.scratch.extend_from_slice(&outbound.unsent);
            self.write_scratch(id);
        }
        let outbound = &mut self.connections[id.0].outbound;
        if outbound.unsent.is_empty() && outbound.waiting == Waiting::ForSocket {
            outbound.waiting = Waiting::No;
            events.push(Event::Writable(id));
        }
    }

    fn write_scratch(&mut self, id: SocketId) {
        let connection = &mut self.connections[id.0];
        if let Peer::Blocked = connection.peer.meet_block(&self.panel) {
            return connection.outbound.unsent.clear();
        }
        let written = match self.sockets.write(connection.socket, &self.scratch) {
            Ok(written) => written,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            // News of a dead peer takes time, so it is left to the receiving half.
            Err(_) => self.scratch.len(),
        };
        connection.outbound.unsent = self.scratch[written..].to_vec();
    }

    pub(super) fn next_uplink_turn(&self) -> Option<Duration> {
        self.uplink_queue.front().map(|_| self.uplink.free_at().saturating_sub(UPLINK_BUFFER / 2))
    }

    pub(super) fn give_uplink_turns(&mut self, now: Duration, events: &mut Vec<Event>) {
        if self.next_uplink_turn().is_none_or(|due| now < due) {
            return;
        }
        let mut backlog = self.uplink.free_at().saturating_sub(now);
        while backlog < UPLINK_BUFFER
            && let Some((id, len)) = self.uplink_queue.pop_front()
        {
            backlog += self.uplink.time_for(len);
            self.connections[id.0].outbound.waiting = Waiting::TurnGiven;
            events.push(Event::Writable(id));
        }
    }
}
