//! The receiving half: pulls chunks from the sockets, and delivers each once it has crossed the path and the downlink.

use super::chunk::{self, Chunk};
use super::{Place, Shaper, monotonic_now, wire_bytes};
use crate::node::Panel;
use bytes::{Buf, Bytes};
use splitmesh_node::net::{Event, SocketId, Transport};
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

pub const PULL_SIZE: usize = 64 << 10;
/// The shaper holds this much of the downlink's time, bytes in flight included. Past that, each connection gets
/// one chunk at a time, and the rest backs up through TCP to its sender.
const HELD_MS: u64 = 800;
const HELD_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=32 << 20;
const HELD_WITHOUT_SHAPING: usize = 512 << 10;

#[derive(Clone, Copy)]
pub enum Peer {
    Unknown,
    /// Nothing from it ever arrives.
    Blocked,
    Known {
        delay: Duration,
        same_clock: bool,
        operator: Option<u16>,
    },
}

impl Peer {
    /// For bytes that are about to pass. A connection that has lost some to a block never recovers.
    pub fn meet_block(&mut self, panel: &Panel) -> Self {
        if matches!(*self, Self::Known { operator: Some(operator), .. } if panel.blocks(operator)) {
            *self = Self::Blocked;
        }
        *self
    }
}

/// Bytes that reach the far end of the downlink `at` a time. No bytes is the end of the stream.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival {
    at: Duration,
    order: u64,
    id: SocketId,
    serial: u64,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Inbound {
    /// The start of a chunk whose rest has not come.
    unfinished: Vec<u8>,
    /// Kept in their chunks, so that a byte is copied once however far behind the node is.
    delivered: VecDeque<Bytes>,
    /// Pulled and not yet read, whether delivered or not.
    held: usize,
    last_arrival: Duration,
    in_pull_queue: bool,
    /// The socket has more, for which there was no room.
    stalled: bool,
    hung_up: bool,
    end_pulled: bool,
    end_delivered: bool,
}

impl Inbound {
    pub fn unread(&self) -> usize {
        self.delivered.iter().map(Bytes::len).sum()
    }
}

impl Shaper {
    pub(super) fn pull_later(&mut self, id: SocketId, hung_up: bool) {
        let inbound = &mut self.connections[id.0].inbound;
        inbound.hung_up |= hung_up;
        if !inbound.end_pulled && !mem::replace(&mut inbound.in_pull_queue, true) {
            self.pull_queue.push_back(id);
        }
    }

    pub(super) fn pull_in_turns(&mut self) {
        for _ in 0..self.pull_queue.len() {
            let Some(id) = self.pull_queue.pop_front() else { return };
            let queued = self.connections.get_mut(id.0).is_some_and(|it| mem::take(&mut it.inbound.in_pull_queue));
            if queued && self.pull(id).is_err() {
                self.end(id);
            }
        }
    }

    fn pull(&mut self, id: SocketId) -> io::Result<()> {
        let crowded = self.held >= self.held_limit();
        let connection = &mut self.connections[id.0];
        let inbound = &mut connection.inbound;
        // A peer that has hung up sends no more, and a cut-off relay must be able to let go of failed dials.
        inbound.stalled = crowded && inbound.held > 0 && (connection.announced || !inbound.hung_up);
        if inbound.stalled {
            return Ok(());
        }
        let room = if crowded { chunk::HEADER_LEN + chunk::MAX_LEN } else { PULL_SIZE };
        let len = match self.sockets.read(connection.socket, &mut self.pulled[..room]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock && !inbound.hung_up => return Ok(()),
            len => len?,
        };
        let (mut joined, has_more) = (mem::take(&mut inbound.unfinished), len == room || inbound.hung_up);
        let pulled = mem::take(&mut self.pulled);
        let scheduled = if joined.is_empty() {
            self.schedule_all(id, &pulled[..len])
        } else {
            joined.extend_from_slice(&pulled[..len]);
            self.schedule_all(id, &joined)
        };
        self.pulled = pulled;
        scheduled?;
        if has_more {
            self.pull_later(id, false);
        }
        Ok(())
    }

    fn held_limit(&self) -> usize {
        let bytes = (self.spec.down_bit_s / 8000 * HELD_MS).clamp(*HELD_BYTES.start(), *HELD_BYTES.end());
        if self.spec.shaping { bytes as usize / self.downlink.sharers() } else { HELD_WITHOUT_SHAPING }
    }

    fn schedule_all(&mut self, id: SocketId, mut stream: &[u8]) -> io::Result<()> {
        let now = monotonic_now();
        while let Some((chunk, rest)) = Chunk::split_off(stream) {
            stream = rest;
            match self.connections[id.0].peer.meet_block(&self.panel) {
                Peer::Unknown => self.meet(id, &chunk, now)?,
                Peer::Blocked => {}
                Peer::Known { delay, same_clock, .. } => {
                    let written_at = if same_clock { chunk.written_at } else { now };
                    self.schedule(id, now.max(written_at + chunk.leaves_after + delay), chunk.bytes.to_vec());
                }
            }
        }
        self.connections[id.0].inbound.unfinished = stream.to_vec();
        Ok(())
    }

    fn meet(&mut self, id: SocketId, greeting: &Chunk<'_>, now: Duration) -> io::Result<()> {
        let there: Place = postcard::from_bytes(greeting.bytes).map_err(io::Error::other)?;
        let here = &self.spec.place;
        let between = *self.spec.region_delays_us.get(usize::from(there.region)).ok_or(ErrorKind::InvalidData)?;
        let delay = self.delay(u64::from(between) + u64::from(there.access_delay_us));
        let blocks = |a: &Place, b: &Place| b.operator.is_some_and(|operator| a.blocked_operators.contains(&operator));
        let same_clock = here.machine == there.machine;

        let connection = &mut self.connections[id.0];
        let blocked = blocks(here, &there) || blocks(&there, here);
        connection.peer =
            if blocked { Peer::Blocked } else { Peer::Known { delay, same_clock, operator: there.operator } };
        if !connection.dialled {
            // TCP's own handshake takes a round trip before the first byte can leave.
            connection.inbound.last_arrival = if same_clock { greeting.written_at } else { now } + 3 * delay;
        }
        if same_clock {
            self.sockets.set_delay(&mut connection.socket, id, delay)?;
        }
        Ok(())
    }

    /// The one-way delay of a path that takes `beyond_us` past this node's own access link.
    fn delay(&self, beyond_us: u64) -> Duration {
        let micros = u64::from(self.spec.place.access_delay_us) + beyond_us;
        Duration::from_micros(if self.spec.shaping { micros } else { 0 })
    }

    fn delay_from(&self, peer: Peer) -> Duration {
        match peer {
            Peer::Known { delay, .. } => delay,
            // Nobody said where a refused dial went, so it is charged the longest round trip.
            _ => 2 * self.delay(self.spec.region_delays_us.iter().copied().max().unwrap_or(0).into()),
        }
    }

    fn end(&mut self, id: SocketId) {
        let connection = &mut self.connections[id.0];
        let peer = connection.peer;
        connection.inbound.end_pulled = true;
        // The node need not hear of a dial that was given up before anything could arrive.
        if !connection.announced && connection.inbound.held == 0 {
            self.close(id);
        } else if !connection.announced && self.cut {
            self.close(id);
            self.forget_arrivals(id);
        } else {
            self.schedule(id, monotonic_now() + self.delay_from(peer), Vec::new());
        }
    }

    fn forget_arrivals(&mut self, id: SocketId) {
        let mut keep = |arrival: &Arrival| {
            self.held -= if arrival.id == id { arrival.bytes.len() } else { 0 };
            arrival.id != id
        };
        self.arrivals.retain(|Reverse(arrival)| keep(arrival));
        self.crossing.retain(keep);
    }

    fn schedule(&mut self, id: SocketId, at: Duration, bytes: Vec<u8>) {
        let connection = &mut self.connections[id.0];
        let at = at.max(connection.inbound.last_arrival);
        connection.inbound.last_arrival = at;
        connection.inbound.held += bytes.len();
        self.held += bytes.len();
        self.serial += 1;
        self.arrivals.push(Reverse(Arrival { at, order: self.serial, id, serial: connection.serial, bytes }));
    }

    /// What was on its way during a cut was lost, and has to cross the path again.
    pub(super) fn send_arrivals_again(&mut self, now: Duration) {
        self.arrivals.extend(self.crossing.drain(..).map(Reverse));
        for Reverse(mut arrival) in mem::take(&mut self.arrivals) {
            let Some(connection) = self.connections.get(arrival.id.0).filter(|it| it.serial == arrival.serial) else {
                self.held -= arrival.bytes.len();
                continue;
            };
            arrival.at = arrival.at.max(now + self.delay_from(connection.peer));
            let last_arrival = &mut self.connections[arrival.id.0].inbound.last_arrival;
            *last_arrival = arrival.at.max(*last_arrival);
            self.arrivals.push(Reverse(arrival));
        }
    }

    pub(super) fn next_delivery(&self) -> Option<Duration> {
        // With other threads on the downlink, an arrival must take its place there as soon as it comes.
        let is_alone = self.downlink.sharers() == 1;
        let due =
            |next: &Arrival| if is_alone { self.downlink.would_finish(next.at, next.bytes.len()) } else { next.at };
        let arriving = self.arrivals.peek().map(|Reverse(next)| due(next));
        arriving.into_iter().chain(self.crossing.front().map(|next| next.at)).min()
    }

    pub(super) fn deliver_due(&mut self, now: Duration, events: &mut Vec<Event>) {
        while self.arrivals.peek().is_some_and(|Reverse(next)| next.at <= now)
            && let Some(Reverse(arrival)) = self.arrivals.pop()
        {
            self.crossing.push_back(Arrival { at: self.downlink.carry(arrival.at, arrival.bytes.len()), ..arrival });
        }
        while let Some(Arrival { id, serial, bytes, .. }) = self.crossing.pop_front_if(|next| next.at <= now) {
            self.panel.count_down(wire_bytes(bytes.len()));
            let Some(connection) = self.connections.get_mut(id.0).filter(|it| it.serial == serial) else {
                self.held -= bytes.len();
                continue;
            };
            if !mem::replace(&mut connection.announced, true) {
                events.push(Event::Accepted(id));
            }
            let inbound = &mut connection.inbound;
            if bytes.is_empty() {
                inbound.end_delivered = true;
                events.push(Event::HungUp(id));
            } else {
                events.extend(inbound.delivered.is_empty().then_some(Event::Readable(id)));
                inbound.delivered.push_back(bytes.into());
            }
        }
    }

    pub(super) fn read_delivered(&mut self, id: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let inbound = &mut self.connections.get_mut(id.0).ok_or(ErrorKind::NotConnected)?.inbound;
        if inbound.delivered.is_empty() && !inbound.end_delivered {
            return Err(ErrorKind::WouldBlock.into());
        }
        let mut len = 0;
        while len < buffer.len()
            && let Some(chunk) = inbound.delivered.front_mut()
        {
            let end = buffer.len().min(len + chunk.len());
            chunk.copy_to_slice(&mut buffer[len..end]);
            len = end;
            inbound.delivered.pop_front_if(|chunk| chunk.is_empty());
        }
        inbound.held -= len;
        self.held -= len;
        if inbound.stalled {
            self.pull_later(id, false);
        }
        Ok(len)
    }
}
