//! TLS over TCP, as a machine sees it: handshakes, ordered frames, back pressure, resets and silence.

use super::agenda::{Agenda, MILLISECOND, Nanos};
use super::pipe::{Packet, Pipe, TLS_RECORD_PAYLOAD};
use super::world::Event;
use rustc_hash::FxHashMap;
use splitmesh_protocol::LinkId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub type NodeIndex = usize;

/// What a connection takes from its driver before the peer has read any of it.
const WINDOW: usize = 256 << 10;
/// The driver reports pressure once it holds more than this.
const PRESSURE: usize = 64 << 10;

/// As in the real shaper: past this backlog on the uplink, connections take turns, from when it is half empty.
const UPLINK_BUFFER: Nanos = 50 * MILLISECOND;

/// Where a node is, and what it cannot reach.
pub struct Place {
    pub region: usize,
    pub access_delay: Nanos,
    pub up: Pipe,
    pub down: Pipe,
    pub operator: Option<usize>,
    pub blocked_operators: Vec<usize>,
}

struct Station {
    place: Place,
    listening: bool,
    cut_out: bool,
    cut_in: bool,
    links: FxHashMap<LinkId, EndId>,
    /// Ends that wait for the uplink.
    turns: VecDeque<EndId>,
}

/// One end of one connection. The dialling end is side 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EndId {
    connection: u32,
    generation: u16,
    side: u8,
}

impl EndId {
    fn peer(self) -> Self {
        Self { side: 1 - self.side, ..self }
    }
}

#[derive(Default)]
struct End {
    node: u32,
    link: Option<LinkId>,
    closed: bool,
    pressed: bool,
    awaits_turn: bool,
    /// Length-prefixed frames that the driver still holds.
    unsent: VecDeque<Vec<u8>>,
    unsent_bytes: u32,
    unread_by_peer: u32,
    last_arrival: Nanos,
}

struct Connection {
    generation: u16,
    ends: [End; 2],
}

pub struct Network {
    stations: Vec<Station>,
    region_delays: Vec<Vec<Nanos>>,
    connections: Vec<Connection>,
    free: Vec<u32>,
    /// Packets that met a cut, by their destination. TCP keeps resending them until it heals.
    stalled: BTreeMap<EndId, Vec<Packet>>,
    /// Ends whose frames wait for a cut to heal.
    waiting: BTreeSet<EndId>,
    written: Vec<EndId>,
    /// The most that is added to a packet's delay at random.
    pub jitter: Nanos,
    random: fastrand::Rng,
}

impl Network {
    pub fn new(region_delays: Vec<Vec<Nanos>>, random: fastrand::Rng) -> Self {
        Self {
            stations: Vec::new(),
            region_delays,
            connections: Vec::new(),
            free: Vec::new(),
            stalled: BTreeMap::new(),
            waiting: BTreeSet::new(),
            written: Vec::new(),
            jitter: 0,
            random,
        }
    }

    pub fn add(&mut self, place: Place) {
        let (links, turns) = Default::default();
        self.stations.push(Station { place, listening: false, cut_out: false, cut_in: false, links, turns });
    }

    pub fn place(&self, node: NodeIndex) -> &Place {
        &self.stations[node].place
    }

    pub fn place_mut(&mut self, node: NodeIndex) -> &mut Place {
        &mut self.stations[node].place
    }

    /// Oldest first.
    pub fn links(&self, node: NodeIndex) -> Vec<(LinkId, EndId)> {
        let mut links: Vec<_> = self.stations[node].links.iter().map(|(link, end)| (*link, *end)).collect();
        links.sort_unstable();
        links
    }

    /// The node at `id` and its name for the link, unless it has closed that end.
    pub fn owner(&self, id: EndId) -> Option<(NodeIndex, Option<LinkId>)> {
        self.end(id).filter(|end| !end.closed).map(|end| (end.node as NodeIndex, end.link))
    }

    pub fn peer_node(&self, id: EndId) -> NodeIndex {
        self.connections[id.connection as usize].ends[usize::from(id.peer().side)].node as NodeIndex
    }

    pub fn listen(&mut self, node: NodeIndex) {
        self.stations[node].listening = true;
    }

    /// A killed process's kernel closes its connections. After a power cut, peers hear nothing until they write.
    pub fn shut_down(&mut self, agenda: &mut Agenda<Event>, node: NodeIndex, tell_peers: bool) {
        let station = &mut self.stations[node];
        station.listening = false;
        station.place.up.free_at = station.place.up.free_at.min(agenda.now() + UPLINK_BUFFER);
        for (_, id) in self.links(node) {
            if tell_peers {
                self.transmit(agenda, id, Packet::Close);
            }
            self.forget(id);
        }
    }

    pub fn set_cut(&mut self, agenda: &mut Agenda<Event>, node: NodeIndex, outward: bool, inward: bool) {
        (self.stations[node].cut_out, self.stations[node].cut_in) = (outward, inward);
        let healed = self.stalled.keys().filter(|&&to| self.is_open(self.peer_node(to), self.peer_node(to.peer())));
        for to in healed.copied().collect::<Vec<_>>() {
            agenda.after(self.delay(to), Event::Resend(to));
        }
        for id in std::mem::take(&mut self.waiting) {
            self.flush_end(agenda, id);
        }
    }

    /// What a cut held up on its way to `to` has crossed the path again.
    pub fn take_stalled(&mut self, to: EndId) -> Vec<Packet> {
        self.stalled.remove(&to).unwrap_or_default()
    }

    pub fn dial(&mut self, agenda: &mut Agenda<Event>, from: NodeIndex, link: LinkId, to: NodeIndex) {
        let ends =
            [End { node: from as u32, link: Some(link), ..End::default() }, End { node: to as u32, ..End::default() }];
        let connection = match self.free.pop() {
            Some(connection) => {
                self.connections[connection as usize].ends = ends;
                connection
            }
            None => {
                self.connections.push(Connection { generation: 0, ends });
                self.connections.len() as u32 - 1
            }
        };
        let id = EndId { connection, generation: self.connections[connection as usize].generation, side: 0 };
        self.stations[from].links.insert(link, id);
        self.transmit(agenda, id, Packet::Syn);
    }

    pub fn accept(&mut self, id: EndId, link: LinkId) {
        let Some(end) = self.end_mut(id) else { return };
        end.link = Some(link);
        let node = end.node as NodeIndex;
        self.stations[node].links.insert(link, id);
    }

    /// Queues a frame. Frames queued before the next [`Self::flush`] share their TLS records.
    pub fn write(&mut self, node: NodeIndex, link: LinkId, frame: &[u8]) {
        let station = &mut self.stations[node];
        let Some(&id) = station.links.get(&link) else { return };
        station.place.up.frames += 1;
        let length = u16::try_from(frame.len()).expect("machines keep their frames within MAX_FRAME");
        let end = &mut self.connections[id.connection as usize].ends[usize::from(id.side)];
        let size = frame.len() + 2;
        if end.unsent.back().is_none_or(|record| record.len() + size > TLS_RECORD_PAYLOAD) {
            end.unsent.push_back(Vec::with_capacity(size));
            self.written.push(id);
        }
        let record = end.unsent.back_mut().expect("just filled");
        record.extend_from_slice(&length.to_be_bytes());
        record.extend_from_slice(frame);
        end.unsent_bytes += size as u32;
    }

    pub fn flush(&mut self, agenda: &mut Agenda<Event>) {
        let mut written = std::mem::take(&mut self.written);
        written.drain(..).for_each(|id| self.flush_end(agenda, id));
        self.written = written;
    }

    pub fn close_link(&mut self, agenda: &mut Agenda<Event>, node: NodeIndex, link: LinkId) {
        if let Some(&id) = self.stations[node].links.get(&link) {
            self.send_records(agenda, id, true);
            self.close(agenda, id);
        }
    }

    pub fn close(&mut self, agenda: &mut Agenda<Event>, id: EndId) {
        self.transmit(agenda, id, Packet::Close);
        self.forget(id);
    }

    /// The process at `id` has read `bytes`, which makes room for its peer.
    pub fn consumed(&mut self, agenda: &mut Agenda<Event>, id: EndId, bytes: usize) {
        let Some(peer) = self.end_mut(id.peer()) else { return };
        peer.unread_by_peer -= bytes as u32;
        if peer.unsent_bytes > 0 {
            self.flush_end(agenda, id.peer());
        }
    }

    /// Sends `packet` from the end `id`, through its node's uplink.
    pub fn transmit(&mut self, agenda: &mut Agenda<Event>, id: EndId, packet: Packet) {
        let Some(from) = self.end(id).map(|end| end.node as NodeIndex) else { return };
        let left = self.stations[from].place.up.carry(agenda.now(), &packet);
        let jitter = if self.jitter > 0 { self.random.u64(..self.jitter) } else { 0 };
        let arrival = left + self.delay(id) + jitter;
        let Some(peer) = self.end_mut(id.peer()) else { return };
        peer.last_arrival = peer.last_arrival.max(arrival);
        agenda.at(peer.last_arrival, Event::Arrive { end: id.peer(), packet });
    }

    /// A packet has reached the downlink of the node at `id`. Returns when it is through, if its process gets it.
    pub fn arrive(&mut self, agenda: &mut Agenda<Event>, id: EndId, packet: Packet) -> Option<(Nanos, Packet)> {
        let (node, closed) = self.end(id).map(|end| (end.node as NodeIndex, end.closed))?;
        if !self.is_open(self.peer_node(id), node) || self.stalled.contains_key(&id) {
            self.stalled.entry(id).or_default().push(packet);
            return None;
        }
        let station = &mut self.stations[node];
        if closed || !station.listening {
            match packet {
                Packet::Close => self.forget(id),
                _ => self.close(agenda, id),
            }
            return None;
        }
        let through = station.place.down.carry(agenda.now(), &packet);
        if let Packet::Syn = packet {
            // The kernel answers, even for a process that is paused.
            self.transmit(agenda, id, Packet::SynAck);
            return None;
        }
        Some((through, packet))
    }

    /// Closes the end `id` without a word to its peer.
    pub fn forget(&mut self, id: EndId) {
        let Some(end) = self.end_mut(id) else { return };
        (end.closed, end.unsent, end.unsent_bytes) = (true, VecDeque::new(), 0);
        let (node, link) = (end.node as NodeIndex, end.link.take());
        if let Some(link) = link {
            self.stations[node].links.remove(&link);
        }
        let connection = &mut self.connections[id.connection as usize];
        if connection.ends.iter().all(|end| end.closed) {
            connection.generation = connection.generation.wrapping_add(1);
            self.free.push(id.connection);
            self.stalled.remove(&id);
            self.stalled.remove(&id.peer());
        }
    }

    /// Lets the ends that wait for a node's uplink send a record each, until it is full again.
    pub fn give_turns(&mut self, agenda: &mut Agenda<Event>, node: NodeIndex) {
        while self.stations[node].place.up.free_at < agenda.now() + UPLINK_BUFFER
            && let Some(&id) = self.stations[node].turns.front()
        {
            if let Some(end) = self.end_mut(id) {
                end.awaits_turn = false;
                self.send_records(agenda, id, true);
            }
            self.stations[node].turns.pop_front();
        }
        if !self.stations[node].turns.is_empty() {
            self.plan_turns(agenda, node);
        }
    }

    fn plan_turns(&self, agenda: &mut Agenda<Event>, node: NodeIndex) {
        agenda.at(self.stations[node].place.up.free_at.saturating_sub(UPLINK_BUFFER / 2), Event::Turns(node));
    }

    fn flush_end(&mut self, agenda: &mut Agenda<Event>, id: EndId) {
        self.send_records(agenda, id, false);
    }

    fn send_records(&mut self, agenda: &mut Agenda<Event>, id: EndId, mut has_turn: bool) {
        let Some((node, Some(_))) = self.owner(id) else { return };
        let open = self.is_open(node, self.peer_node(id));
        if !open {
            self.waiting.insert(id);
        }
        loop {
            let (end, station) =
                (&mut self.connections[id.connection as usize].ends[usize::from(id.side)], &mut self.stations[node]);
            if !open || end.awaits_turn || end.unsent.is_empty() || end.unread_by_peer as usize >= WINDOW {
                break;
            }
            let has_room = station.turns.is_empty() && station.place.up.free_at < agenda.now() + UPLINK_BUFFER;
            if !(std::mem::take(&mut has_turn) || has_room) {
                end.awaits_turn = true;
                station.turns.push_back(id);
                if station.turns.len() == 1 {
                    self.plan_turns(agenda, node);
                }
            } else if let Some(record) = end.unsent.pop_front() {
                end.unsent_bytes -= record.len() as u32;
                end.unread_by_peer += record.len() as u32;
                self.transmit(agenda, id, Packet::Data(record));
            }
        }
        let end = &mut self.connections[id.connection as usize].ends[usize::from(id.side)];
        let blocked = end.unsent_bytes as usize > if end.pressed { 0 } else { PRESSURE };
        if std::mem::replace(&mut end.pressed, blocked) != blocked {
            agenda.after(0, Event::Pressure { end: id, blocked });
        }
    }

    fn delay(&self, id: EndId) -> Nanos {
        let [a, b] = [id, id.peer()].map(|end| &self.stations[self.peer_node(end)].place);
        a.access_delay + self.region_delays[a.region][b.region] + b.access_delay
    }

    fn is_open(&self, from: NodeIndex, to: NodeIndex) -> bool {
        let (from, to) = (&self.stations[from], &self.stations[to]);
        let blocks = |a: &Place, b: &Place| b.operator.is_some_and(|operator| a.blocked_operators.contains(&operator));
        !(from.cut_out || to.cut_in || blocks(&from.place, &to.place) || blocks(&to.place, &from.place))
    }

    fn end(&self, id: EndId) -> Option<&End> {
        let connection = &self.connections[id.connection as usize];
        (connection.generation == id.generation).then(|| &connection.ends[usize::from(id.side)])
    }

    fn end_mut(&mut self, id: EndId) -> Option<&mut End> {
        let connection = &mut self.connections[id.connection as usize];
        (connection.generation == id.generation).then(|| &mut connection.ends[usize::from(id.side)])
    }
}
