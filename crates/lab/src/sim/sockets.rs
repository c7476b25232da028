//! One host's TLS over TCP, as its machine sees it: handshakes, ordered frames, back pressure, resets and silence.

use super::context::{Context, Event};
use super::events::{MILLISECOND, Nanos, nanos};
use super::network::{HostIndex, Network};
use super::pipe::{Packet, Pipe, TLS_RECORD_PAYLOAD};
use super::processor::Processor;
use rustc_hash::FxHashMap;
use splitmesh_protocol::LinkId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What a connection takes from its driver before the peer has read any of it.
const WINDOW: u32 = 256 << 10;
const ACK_EVERY: u32 = WINDOW / 4;
/// The driver reports pressure once it holds more than this.
const PRESSURE: u32 = 64 << 10;
/// As in the real shaper: past this backlog on the uplink, connections take turns, from when it is half empty.
const UPLINK_BUFFER: Nanos = 50 * MILLISECOND;

/// A connection, as one of its ends names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Connection {
    peer: u32,
    /// The dialler's count, doubled, and one more at the other end.
    number: u32,
}

impl Connection {
    pub fn to(peer: HostIndex, number: u32) -> Self {
        Self { peer: peer as u32, number }
    }

    pub fn peer(self) -> HostIndex {
        self.peer as HostIndex
    }
}

/// A packet, and the name that its destination has for the connection.
pub struct Segment {
    pub on: Connection,
    pub packet: Packet,
}

#[derive(Default)]
struct End {
    /// `None` until the machine has accepted it.
    link: Option<LinkId>,
    pressed: bool,
    awaits_turn: bool,
    /// Records that the driver still holds.
    unsent: VecDeque<Vec<u8>>,
    unsent_bytes: u32,
    in_flight: u32,
    unacknowledged: u32,
    last_arrival: Nanos,
}

pub struct Sockets {
    host: HostIndex,
    pub up: Pipe,
    pub down: Pipe,
    pub processor: Processor,
    pub listening: bool,
    pub dialled: u32,
    ends: FxHashMap<Connection, End>,
    links: FxHashMap<LinkId, Connection>,
    written: Vec<Connection>,
    turns: VecDeque<Connection>,
    /// Packets that met a cut on their way here. TCP keeps resending them until it heals. With when the first did.
    stalled: BTreeMap<Connection, (Nanos, Vec<Packet>)>,
    /// Connections whose records wait for a cut to heal.
    waiting: BTreeSet<Connection>,
    /// With when and where each arrives.
    pub outbox: Vec<(Nanos, HostIndex, Segment)>,
}

impl Sockets {
    pub fn new(host: HostIndex, up: Pipe, down: Pipe) -> Self {
        let (processor, listening, dialled, ends, links, written, turns, stalled, waiting, outbox) = Default::default();
        Self { host, up, down, processor, listening, dialled, ends, links, written, turns, stalled, waiting, outbox }
    }

    /// Oldest first.
    pub fn links(&self) -> Vec<(LinkId, Connection)> {
        let mut links: Vec<_> = self.links.iter().map(|(link, on)| (*link, *on)).collect();
        links.sort_unstable();
        links
    }

    pub fn is_open(&self, on: Connection) -> bool {
        self.ends.contains_key(&on)
    }

    pub fn link(&self, on: Connection) -> Option<LinkId> {
        self.ends.get(&on)?.link
    }

    pub fn connection(&self, link: LinkId) -> Option<Connection> {
        self.links.get(&link).copied()
    }

    /// A killed process's kernel closes its connections. After a power cut, peers hear nothing until they write.
    pub fn shut_down(&mut self, context: &mut Context, network: &Network, tell_peers: bool) {
        self.listening = false;
        let mut open: Vec<Connection> = self.ends.keys().copied().filter(|_| tell_peers).collect();
        open.sort_unstable();
        open.into_iter().for_each(|on| self.transmit(context, network, on, Packet::Close));
        (self.ends, self.links) = Default::default();
    }

    pub fn has_met_a_cut(&self) -> bool {
        !(self.stalled.is_empty() && self.waiting.is_empty())
    }

    pub fn resume_after_cuts(&mut self, context: &mut Context, network: &Network) {
        for (&on, (since, _)) in self.stalled.iter().filter(|(on, _)| !network.is_cut(on.peer(), self.host)) {
            let pause = network.until_resend(on.peer(), self.host, *since, context.now());
            context.events.after(pause + network.delay(on.peer(), self.host), Event::Resend(on));
        }
        for on in std::mem::take(&mut self.waiting) {
            self.send_records(context, network, on, false);
        }
    }

    pub fn resend(&mut self, context: &mut Context, network: &Network, on: Connection) {
        for packet in self.stalled.remove(&on).unwrap_or_default().1 {
            self.arrive(context, network, Segment { on, packet });
        }
    }

    /// A dial to a blocked operator is never answered.
    pub fn dial(&mut self, context: &mut Context, network: &Network, link: LinkId, to: HostIndex) {
        if !network.is_blocked(self.host, to) {
            self.dialled += 1;
            let on = Connection::to(to, self.dialled * 2);
            self.ends.insert(on, End::default());
            self.name(on, link);
            self.transmit(context, network, on, Packet::Syn);
        }
    }

    pub fn name(&mut self, on: Connection, link: LinkId) {
        self.ends.entry(on).and_modify(|end| end.link = Some(link));
        self.links.insert(link, on);
    }

    /// Queues a frame. Frames queued before the next [`Self::flush`] share their TLS records.
    pub fn write(&mut self, link: LinkId, frame: &[u8]) {
        let Some((on, end)) = self.links.get(&link).and_then(|on| Some((*on, self.ends.get_mut(on)?))) else { return };
        self.up.frames += 1;
        self.processor.note_write();
        let length = u16::try_from(frame.len()).expect("machines keep their frames within MAX_FRAME").to_be_bytes();
        let size = length.len() + frame.len();
        match end.unsent.back_mut().filter(|record| record.len() + size <= TLS_RECORD_PAYLOAD) {
            Some(record) => record.extend(length.iter().chain(frame)),
            None => {
                end.unsent.push_back([&length[..], frame].concat());
                self.written.push(on);
            }
        }
        end.unsent_bytes += size as u32;
    }

    pub fn flush(&mut self, context: &mut Context, network: &Network) {
        let mut written = std::mem::take(&mut self.written);
        written.drain(..).for_each(|on| self.send_records(context, network, on, false));
        self.written = written;
    }

    pub fn close(&mut self, context: &mut Context, network: &Network, on: Connection) {
        self.send_records(context, network, on, true);
        self.transmit(context, network, on, Packet::Close);
        self.forget(on);
    }

    /// Closes this end without a word to the other.
    pub fn forget(&mut self, on: Connection) -> Option<LinkId> {
        self.ends.remove(&on)?.link.inspect(|link| _ = self.links.remove(link))
    }

    /// The process reads `bytes`, which makes room for its peer.
    pub fn read(&mut self, context: &mut Context, network: &Network, on: Connection, bytes: usize) -> Option<LinkId> {
        let end = self.ends.get_mut(&on)?;
        end.unacknowledged += bytes as u32;
        let link = end.link;
        if end.unacknowledged >= ACK_EVERY {
            let ack = Packet::Ack(std::mem::take(&mut end.unacknowledged));
            self.enqueue(context.now() + network.delay(self.host, on.peer()), on, ack);
        }
        link
    }

    /// Sends `packet` through the uplink. It never passes an earlier one on its connection.
    pub fn transmit(&mut self, context: &mut Context, network: &Network, on: Connection, packet: Packet) {
        let jitter = context.random.u64(..=nanos(network.impairment.jitter));
        let mut arrival = self.up.carry(context.now(), &packet) + network.delay(self.host, on.peer()) + jitter;
        if let Some(end) = self.ends.get_mut(&on) {
            arrival = arrival.max(end.last_arrival);
            end.last_arrival = arrival;
        }
        self.enqueue(arrival, on, packet);
    }

    fn enqueue(&mut self, arrival: Nanos, on: Connection, packet: Packet) {
        let theirs = Connection::to(self.host, on.number ^ 1);
        self.outbox.push((arrival, on.peer(), Segment { on: theirs, packet }));
    }

    /// What the kernel does with a packet, even for a process that is paused.
    pub fn arrive(&mut self, context: &mut Context, network: &Network, Segment { on, packet }: Segment) {
        if network.is_cut(on.peer(), self.host) || self.stalled.contains_key(&on) {
            return self.stall(context.now(), on, packet);
        }
        match (self.ends.get_mut(&on), packet) {
            (None, Packet::Syn) if self.listening => {
                self.ends.insert(on, End::default());
                self.transmit(context, network, on, Packet::SynAck);
            }
            (None, Packet::Close | Packet::Ack(_)) => {}
            (None, _) => self.transmit(context, network, on, Packet::Close),
            (Some(end), Packet::Ack(bytes)) => {
                end.in_flight -= bytes;
                self.send_records(context, network, on, false);
            }
            (Some(_), packet) => {
                let through = self.down.carry(context.now(), &packet);
                context.events.at(self.processor.work(through, packet.work()), Event::Land(Segment { on, packet }));
            }
        }
    }

    fn stall(&mut self, now: Nanos, on: Connection, packet: Packet) {
        let (_, stalled) = self.stalled.entry(on).or_insert((now, Vec::new()));
        match (&stalled[..], packet) {
            // A dial that is given up is not tried again.
            ([Packet::Syn], Packet::Close) => _ = self.stalled.remove(&on),
            (_, packet) => stalled.push(packet),
        }
    }

    /// Lets the connections that wait for the uplink send a record each, until it is full again.
    pub fn give_turns(&mut self, context: &mut Context, network: &Network) {
        while self.up.free_at < context.now() + UPLINK_BUFFER
            && let Some(&on) = self.turns.front()
        {
            self.ends.entry(on).and_modify(|end| end.awaits_turn = false);
            self.send_records(context, network, on, true);
            self.turns.pop_front();
        }
        if !self.turns.is_empty() {
            context.events.at(self.up.free_at.saturating_sub(UPLINK_BUFFER / 2), Event::UplinkTurns);
        }
    }

    fn send_records(&mut self, context: &mut Context, network: &Network, on: Connection, mut has_turn: bool) {
        while let Some(record) = self.next_record(context, network, on, std::mem::take(&mut has_turn)) {
            self.transmit(context, network, on, Packet::Data(record));
        }
        let Some(end) = self.ends.get_mut(&on) else { return };
        let blocked = end.unsent_bytes > if end.pressed { 0 } else { PRESSURE };
        if std::mem::replace(&mut end.pressed, blocked) != blocked {
            context.events.after(0, Event::Pressure(on, blocked));
        }
    }

    fn next_record(
        &mut self,
        context: &mut Context,
        network: &Network,
        on: Connection,
        has_turn: bool,
    ) -> Option<Vec<u8>> {
        let end =
            self.ends.get_mut(&on).filter(|end| !end.awaits_turn && end.unsent_bytes > 0 && end.in_flight < WINDOW)?;
        // Where TCP backs off, the first record goes, to be lost and to time the resending.
        if network.is_cut(self.host, on.peer()) && !(self.waiting.insert(on) && network.tcp_backs_off) {
            return None;
        }
        let has_room = self.turns.is_empty() && self.up.free_at < context.now() + UPLINK_BUFFER;
        if !(has_turn || has_room) {
            if self.turns.is_empty() {
                context.events.at(self.up.free_at.saturating_sub(UPLINK_BUFFER / 2), Event::UplinkTurns);
            }
            end.awaits_turn = true;
            self.turns.push_back(on);
            return None;
        }
        let record = end.unsent.pop_front()?;
        end.unsent_bytes -= record.len() as u32;
        end.in_flight += record.len() as u32;
        Some(record)
    }
}
