//! Real link managers on real relays, joined in memory under virtual time.

use crate::guards::{Excess, Kind};
use crate::link_manager::{LinkConfig, LinkManager};
use crate::wire::Frame;
use crate::{LinkAction, LinkId, Machine, Notice, Relay, Time, Warning};
use splitmesh_flow::{Lane, Slot};
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{OfficeId, PublicKey};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub const TICK: Time = Time::from_millis(10);
/// What the relays' clocks read at the start.
pub const EPOCH: Duration = Duration::from_secs(1_800_000_000);
pub const RELAYS: usize = 48;
/// Bodies that begin so stand for those with a good tag.
/// From a sender that may have one first window of late copies.
pub const EXCESS: Excess = Excess { allowed: 256 << 10, kind: Kind::Late, has_heard: true };
pub const GOOD: u8 = 1;
pub const REPLAYED: u8 = 2;
pub const FORGED: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Relay(usize),
    Process(usize),
}

type End = (Node, LinkId);

enum Packet {
    Connected(PublicKey),
    Frame(Vec<u8>),
    Closed,
}

pub struct Process {
    pub links: LinkManager,
    key: PublicKey,
    /// While it is set, nothing passes either way, and no link closes.
    pub is_cut_off: bool,
    /// It has gone, and its machine answers each frame with a reset.
    pub resets: bool,
    /// One way, to any relay.
    pub delay: Time,
    /// Each body's sender, first byte and length.
    pub got: Vec<(OfficeId, u8, usize)>,
    pub warnings: Vec<Warning>,
}

pub struct Mesh {
    pub now: Time,
    pub network: Founded,
    pub relays: Vec<Relay>,
    pub processes: Vec<Process>,
    /// How much longer all that each relay sends takes.
    pub lateness: [Time; RELAYS],
    /// Every frame that a process has sent, by the relay's number.
    pub overheard: Vec<(usize, Vec<u8>)>,
    far_ends: BTreeMap<End, End>,
    swallowed: Vec<End>,
    in_transit: Vec<(Time, Node, End, Packet)>,
}

impl Mesh {
    pub fn new() -> Self {
        let network = Founded::new(&Blueprint::uniform(12, RELAYS as u16, 30), Keys::Seeded(1)).unwrap();
        let start = |identity| Relay::new(identity, network.roster.clone(), 1, Time::ZERO).unwrap();
        let mut relays: Vec<Relay> = network.relays.iter().map(start).collect();
        relays.iter_mut().for_each(|relay| relay.set_wall_clock(Time::ZERO, EPOCH));
        let (processes, overheard, far_ends, in_transit) = Default::default();
        Self {
            now: Time::ZERO,
            network,
            relays,
            processes,
            lateness: [Time::ZERO; RELAYS],
            overheard,
            far_ends,
            swallowed: Vec::new(),
            in_transit,
        }
    }

    /// Its present links carry nothing more, and do not close. New ones work.
    pub fn swallow_links_of(&mut self, relay: usize) {
        let ends = self.far_ends.iter().filter(|(near, _)| near.0 == Node::Relay(relay));
        self.swallowed.extend(ends.flat_map(|(near, far)| [*near, *far]));
    }

    /// Returns the process's number.
    pub fn start(&mut self, office: OfficeId) -> usize {
        let (identity, roster) = (&self.network.offices[office.0 as usize], self.network.roster.clone());
        let (number, config) = (self.processes.len(), LinkConfig::default());
        let links = LinkManager::new(self.now, office, identity, roster, config, Arc::default(), number as u64);
        let (key, delay, got, warnings) = (identity.public(), TICK * 3, Vec::new(), Vec::new());
        self.processes.push(Process { links, key, is_cut_off: false, resets: false, delay, got, warnings });
        number
    }

    pub fn start_and_settle(&mut self, office: OfficeId) -> usize {
        let process = self.start(office);
        self.time_until(|mesh| mesh.processes[process].links.is_settled());
        self.run_for(Time::from_secs(1));
        process
    }

    pub fn time_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Time {
        let began = self.now;
        while !is_done(self) {
            assert!(self.now < began + Time::from_secs(120), "it never happens");
            self.run_for(TICK);
        }
        self.now - began
    }

    pub fn slot(&self, relay: usize) -> Slot {
        self.relays[relay].slot()
    }

    pub fn send(&mut self, process: usize, lane: Lane, to: OfficeId, body: &[u8]) {
        let frame = Frame::Forward { to, via: lane.second, body }.encode();
        self.processes[process].links.send(self.now, lane.first, to, frame);
    }

    pub fn send_on_each_relay(&mut self, process: usize, to: OfficeId, body: &[u8]) {
        (0..RELAYS).for_each(|relay| self.send(process, Lane { first: self.slot(relay), second: None }, to, body));
    }

    /// The relay sends a frame of its own making to a process.
    pub fn invent(&mut self, relay: usize, process: usize, frame: &Frame) {
        self.invent_for(relay, Node::Process(process), frame);
    }

    /// The same, to each relay that it is linked to.
    pub fn invent_for_relays(&mut self, relay: usize, frame: &Frame) {
        (0..RELAYS).for_each(|other| self.invent_for(relay, Node::Relay(other), frame));
    }

    fn invent_for(&mut self, relay: usize, to: Node, frame: &Frame) {
        let from = Node::Relay(relay);
        let mut ends = self.far_ends.range((from, LinkId(0))..(from, LinkId(u64::MAX)));
        if let Some((&near, _)) = ends.rfind(|(_, far)| far.0 == to) {
            self.transmit(near, Packet::Frame(frame.encode()));
        }
    }

    pub fn run_for(&mut self, time: Time) {
        for _ in 0..time.as_millis() / TICK.as_millis() {
            self.now += TICK;
            for (at, from, to, packet) in std::mem::take(&mut self.in_transit) {
                if at > self.now || self.is_cut_off(from) || self.is_cut_off(to.0) {
                    self.in_transit.push((at, from, to, packet));
                } else {
                    self.arrive(to, packet);
                }
            }
            (0..RELAYS).for_each(|relay| self.turn(Node::Relay(relay)));
            (0..self.processes.len()).for_each(|process| self.turn(Node::Process(process)));
        }
    }

    fn is_cut_off(&self, node: Node) -> bool {
        matches!(node, Node::Process(process) if self.processes[process].is_cut_off)
    }

    fn arrive(&mut self, (node, link): End, packet: Packet) {
        let now = self.now;
        match (node, packet) {
            (Node::Relay(relay), Packet::Connected(key)) => self.relays[relay].on_connected(now, link, key),
            (Node::Relay(relay), Packet::Frame(frame)) => self.relays[relay].on_frame(now, link, &frame),
            (Node::Relay(relay), Packet::Closed) => self.relays[relay].on_closed(now, link),
            (Node::Process(at), Packet::Connected(key)) => self.processes[at].links.on_connected(now, link, key),
            (Node::Process(at), Packet::Closed) => self.processes[at].links.on_closed(now, link),
            (Node::Process(at), Packet::Frame(frame)) => {
                let Process { links, got, .. } = &mut self.processes[at];
                let Some(delivery) = links.on_frame(now, link, frame.len(), crate::wire::Frame::parse(&frame)) else {
                    return;
                };
                let (from, back, len) = (delivery.from, delivery.back, delivery.body.len());
                match delivery.body[0] {
                    GOOD => links.note_good_tag(now, from),
                    REPLAYED => links.note_excess(now, from, back, len, EXCESS),
                    _ => links.note_bad_tag(now, from, back, len),
                }
                got.push((from, delivery.body[0], len));
            }
        }
    }

    fn turn(&mut self, node: Node) {
        let actions: Vec<LinkAction> = match node {
            Node::Relay(relay) => {
                self.relays[relay].advance(self.now);
                std::iter::from_fn(|| self.relays[relay].poll_link()).collect()
            }
            Node::Process(process) => {
                let Process { links, warnings, .. } = &mut self.processes[process];
                links.advance(self.now);
                links.take_changes();
                while let Some(notice) = links.poll_notice() {
                    if let Notice::Warning(warning) = notice {
                        warnings.push(warning);
                    }
                }
                std::iter::from_fn(|| links.poll_link()).map(crate::UnsealedAction::seal).collect()
            }
        };
        for action in actions {
            match action {
                LinkAction::Dial { link, addresses } => self.connect((node, link), &addresses[0]),
                LinkAction::Send { link, frame } => self.transmit((node, link), Packet::Frame(frame)),
                LinkAction::Close { link } => self.transmit((node, link), Packet::Closed),
                LinkAction::ResendOften { .. } => {}
            }
        }
    }

    fn connect(&mut self, near: End, address: &str) {
        let (slot, entry) = self.network.roster.relays().find(|(_, relay)| relay.address == address).unwrap();
        let (relays_key, relay) = (entry.key, (0..RELAYS).find(|relay| self.slot(*relay) == slot).unwrap());
        let far = (Node::Relay(relay), self.relays[relay].on_incoming(self.now).unwrap());
        self.far_ends.extend([(near, far), (far, near)]);
        let own_key = match near.0 {
            Node::Relay(relay) => self.network.relays[relay].public(),
            Node::Process(process) => self.processes[process].key,
        };
        // The relay's flight goes out and the dialler's comes back, as in TLS.
        let delay = self.delay(near.0) + self.lateness[relay];
        self.in_transit.push((self.now + delay, far.0, near, Packet::Connected(relays_key)));
        self.in_transit.push((self.now + delay * 2, near.0, far, Packet::Connected(own_key)));
    }

    fn delay(&self, node: Node) -> Time {
        if let Node::Process(process) = node { self.processes[process].delay } else { TICK }
    }

    fn transmit(&mut self, near: End, packet: Packet) {
        if self.swallowed.contains(&near) {
            return;
        }
        let far = self.far_ends[&near];
        if let (Node::Process(_), Node::Relay(relay), Packet::Frame(frame)) = (near.0, far.0, &packet) {
            self.overheard.push((relay, frame.clone()));
        }
        let lateness = if let Node::Relay(relay) = near.0 { self.lateness[relay] } else { Time::ZERO };
        let delay = self.delay(near.0).max(self.delay(far.0)) + lateness;
        if matches!(far.0, Node::Process(process) if self.processes[process].resets) {
            self.in_transit.push((self.now + delay * 2, near.0, near, Packet::Closed));
        } else {
            self.in_transit.push((self.now + delay, near.0, far, packet));
        }
    }
}
