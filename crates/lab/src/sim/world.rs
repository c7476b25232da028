//! The whole network in one value, and the loop that moves it from event to event.

use super::agenda::{Agenda, MILLISECOND, Nanos, nanos};
use super::desk::{Desk, OfficeEvent, OfficeProcess, Request};
use super::network::{EndId, Network, NodeIndex, Place};
use super::pipe::{Packet, Pipe};
use super::witness::Witness;
use crate::deployment::{self, Deployment};
use crate::jammer::{Jammer, Jamming};
use crate::record::RelayRef;
use crate::tap::Tap;
use crate::workload::{Node, Workload};
use anyhow::Result;
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use splitmesh_protocol::wire::Frame;
use splitmesh_protocol::{Machine, OfficeConfig, Time};
use splitmesh_roster::{Identity, Roster};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    /// The taps keep one message in this many.
    pub observe: u32,
    pub deployment: deployment::Options,
    /// Also follow every share as it leaves its sender, which a full-size run has no memory for.
    pub thorough: bool,
    /// Print each fault, durable write, warning and frame between offices.
    pub trace: bool,
}

impl Options {
    pub fn new(seed: u64) -> Self {
        Self { seed, observe: 1, deployment: deployment::Options::default(), thorough: true, trace: false }
    }
}

/// What may happen to office-to-office frames at any hop, as if every relay were a little unreliable.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    pub lose: f64,
    pub repeat: f64,
    /// A frame that is put off comes after later ones, by up to `put_off_for`.
    pub put_off: f64,
    pub put_off_for: Duration,
    /// The most that is added to any packet's delay.
    pub jitter: Duration,
}

/// Sees each frame as it reaches a node, and says whether the node gets it.
pub type Sieve = Box<dyn FnMut(Node, &Frame) -> bool>;

pub enum Event {
    /// A packet reaches the far side of a downlink.
    Arrive {
        end: EndId,
        packet: Packet,
    },
    /// It is through.
    Land {
        end: EndId,
        packet: Packet,
    },
    Resend(EndId),
    Turns(NodeIndex),
    Pressure {
        end: EndId,
        blocked: bool,
    },
    Stray {
        end: EndId,
        frame: Vec<u8>,
    },
    Wake(NodeIndex),
    Restart(NodeIndex),
    Office {
        office: usize,
        start: u32,
        event: OfficeEvent,
    },
}

pub enum Process {
    Relay(Box<Tap<Jammer>>),
    Office(Box<OfficeProcess>),
}

impl Process {
    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Relay(relay) => &mut **relay,
            Self::Office(process) => &mut process.office,
        }
    }

    pub fn roster(&self) -> &Roster {
        match self {
            Self::Relay(relay) => relay.inner().relay().roster(),
            Self::Office(process) => process.office.roster(),
        }
    }
}

/// A crash that waits for a node's next few steps.
#[derive(Clone, Copy, Debug)]
pub struct Fuse {
    pub steps: u32,
    pub power_cut: bool,
    pub down_for: Duration,
}

/// One machine, through all its restarts.
pub struct Host {
    pub identity: Identity,
    pub roster_file: Roster,
    pub process: Option<Process>,
    pub starts: u32,
    pub started_at: Nanos,
    pub clock_at_start: Time,
    pub wake_at: Nanos,
    pub wanted_wake: Nanos,
    /// How often in a row its machine has asked to be called again at once.
    pub spins: u32,
    pub fuse: Option<Fuse>,
    pub paused: bool,
    /// It runs, and never reads from a link that is up.
    pub deaf: bool,
    /// What came while it was paused or deaf.
    pub backlog: Vec<Event>,
}

pub struct Post {
    pub slot: Slot,
    pub in_record: RelayRef,
    pub jamming: Jamming,
    /// By its earlier runs.
    pub jammed: u64,
    pub present: bool,
}

pub struct Sim {
    /// Grows with each message and fault, so that it always describes the run so far.
    pub(super) workload: Workload,
    pub(super) options: Options,
    pub(super) deployment: Deployment,
    pub(super) agenda: Agenda<Event>,
    pub(super) network: Network,
    /// Offices first, and then relays, so that relays can be added.
    pub(super) hosts: Vec<Host>,
    pub(super) desks: Vec<Desk>,
    pub(super) posts: Vec<Post>,
    pub(super) addresses: FxHashMap<String, Vec<NodeIndex>>,
    pub(super) witness: Witness,
    pub(super) random: fastrand::Rng,
    pub(super) weather: Weather,
    pub(super) sieve: Option<Sieve>,
    pub(super) requests: Vec<Request>,
    /// The workload's time 0.
    pub(super) origin: Nanos,
}

impl Sim {
    /// Founds the network of `workload`, with every node down. Its traffic and faults are not played.
    pub fn new(workload: &Workload, options: Options) -> Result<Self> {
        let workload = Workload { traffic: Vec::new(), faults: Vec::new(), ..workload.clone() };
        let mut deployment = Deployment::found(&workload, options.seed, &options.deployment, address)?;
        deployment.network.amend(|charter| {
            for (operator, entry) in charter.operators.iter_mut().enumerate() {
                entry.seeds = vec![format!("operator-{operator}.invalid:7400")];
            }
        })?;
        let mut random = fastrand::Rng::with_seed(options.seed);
        let delays = workload.delays_ms.iter().map(|row| row.iter().copied().map(from_ms).collect()).collect();
        let mut sim = Self {
            deployment,
            agenda: Agenda::default(),
            network: Network::new(delays, random.fork()),
            hosts: Vec::new(),
            desks: Vec::new(),
            posts: Vec::new(),
            addresses: FxHashMap::default(),
            witness: Witness::new(random.u64(..), workload.offices.len()),
            weather: Weather::default(),
            sieve: None,
            requests: Vec::new(),
            origin: 0,
            workload,
            options,
            random,
        };
        (0..sim.workload.offices.len()).for_each(|office| sim.add_office(office));
        (0..sim.workload.relays.len()).try_for_each(|relay| sim.add_relay(relay))?;
        Ok(sim)
    }

    fn add_office(&mut self, index: usize) {
        let office = &self.workload.offices[index];
        self.network.add(Place {
            region: office.region,
            access_delay: from_ms(office.delay_ms),
            up: Pipe::new(office.up_mbit_s),
            down: Pipe::new(office.down_mbit_s),
            operator: None,
            blocked_operators: office.blocked_operators.clone(),
        });
        self.add_host(self.deployment.network.offices[index].clone());
        let setup = self.deployment.offices[index];
        let config = OfficeConfig {
            links: setup.links,
            bundle_bytes: 0,
            keys_late: false,
            uplink_kbit_s: Some(setup.uplink_kbit_s),
            downlink_kbit_s: Some(setup.downlink_kbit_s),
            memory_bytes: (setup.memory_mb as usize) << 20,
        };
        self.desks.push(Desk::new(config, self.random.fork()));
    }

    pub(super) fn add_relay(&mut self, index: usize) -> Result<()> {
        let relay = &self.workload.relays[index];
        self.network.add(Place {
            region: relay.region,
            access_delay: 0,
            up: Pipe::new(relay.mbit_s),
            down: Pipe::new(relay.mbit_s),
            operator: Some(relay.operator),
            blocked_operators: Vec::new(),
        });
        let in_record = self.witness.observed.relay(&relay.name)?;
        let slot = Slot { operator: splitmesh_flow::OperatorId(relay.operator as u16), index: relay.slot };
        let present = !relay.joins_later;
        self.posts.push(Post { slot, in_record, jamming: Jamming::default(), jammed: 0, present });
        // One that joins later gets its key then.
        self.add_host(
            self.deployment.network.relays.get(index).cloned().unwrap_or_else(|| Identity::from_seed([0; 32])),
        );
        if present {
            self.publish_address(index);
        }
        Ok(())
    }

    /// An operator's lasting names lead to each of its relays.
    pub(super) fn publish_address(&mut self, relay: usize) {
        let (slot, node, roster) =
            (self.posts[relay].slot, self.index_of(Node::Relay(relay)), &self.deployment.network.roster);
        let own = roster.relay(slot).map(|entry| &entry.address);
        let seeds = roster.charter().operator(slot.operator).into_iter().flat_map(|operator| &operator.seeds);
        for address in own.into_iter().chain(seeds) {
            self.addresses.entry(address.clone()).or_default().push(node);
        }
    }

    fn add_host(&mut self, identity: Identity) {
        self.hosts.push(Host {
            identity,
            roster_file: self.deployment.network.roster.clone(),
            process: None,
            starts: 0,
            started_at: 0,
            clock_at_start: Time::ZERO,
            wake_at: Nanos::MAX,
            wanted_wake: Nanos::MAX,
            spins: 0,
            fuse: None,
            paused: false,
            deaf: false,
            backlog: Vec::new(),
        });
    }

    pub(super) fn index_of(&self, node: Node) -> NodeIndex {
        match node {
            Node::Office(office) => office,
            Node::Relay(relay) => self.desks.len() + relay,
        }
    }

    pub(super) fn node_at(&self, index: NodeIndex) -> Node {
        index.checked_sub(self.desks.len()).map_or(Node::Office(index), Node::Relay)
    }

    /// What a node's own clock says.
    pub(super) fn clock(&self, node: NodeIndex) -> Time {
        let host = &self.hosts[node];
        host.clock_at_start + Duration::from_nanos(self.agenda.now() - host.started_at)
    }

    /// Since the workload's time 0.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.agenda.now() - self.origin)
    }

    pub(super) fn ms(&self, time: Nanos) -> f64 {
        time.saturating_sub(self.origin) as f64 / MILLISECOND as f64
    }

    pub fn workload(&self) -> &Workload {
        &self.workload
    }

    pub fn events(&self) -> u64 {
        self.agenda.taken()
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_to(self.agenda.now() + nanos(time));
    }

    /// Runs until `done`, which is asked ever more rarely, or for `limit`. Returns the last answer.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let (start, end) = (self.agenda.now(), self.agenda.now() + nanos(limit));
        while !done(self) {
            let now = self.agenda.now();
            if now >= end {
                return false;
            }
            self.run_to(end.min(now + ((now - start) / 50).max(10 * MILLISECOND)));
        }
        true
    }

    pub(super) fn run_to(&mut self, time: Nanos) {
        while let Some(event) = self.agenda.next_until(time) {
            self.witness.now = self.agenda.now();
            self.handle(event);
        }
        self.witness.now = self.agenda.now();
    }

    pub(super) fn handle(&mut self, event: Event) {
        if let Some(node) = self.held_up_at(&event) {
            return self.hosts[node].backlog.push(event);
        }
        match event {
            Event::Arrive { end, packet } => self.arrive(end, packet),
            Event::Resend(end) => {
                self.network.take_stalled(end).into_iter().for_each(|packet| self.arrive(end, packet))
            }
            Event::Land { end, packet } => self.land(end, packet),
            Event::Turns(node) => self.network.give_turns(&mut self.agenda, node),
            Event::Pressure { end, blocked } => {
                self.tell(end, |machine, now, link| machine.on_pressure(now, link, blocked))
            }
            Event::Stray { end, frame } => self.tell(end, |machine, now, link| machine.on_frame(now, link, &frame)),
            Event::Wake(node) => self.wake(node),
            Event::Restart(node) => self.start(node),
            Event::Office { office, start, event } if start == self.hosts[office].starts => {
                self.office_event(office, event)
            }
            Event::Office { .. } => {}
        }
    }

    /// The node that cannot take `event` yet.
    fn held_up_at(&self, event: &Event) -> Option<NodeIndex> {
        let (node, is_read) = match event {
            Event::Land { end, packet } => {
                (self.network.owner(*end)?.0, matches!(packet, Packet::Data(_) | Packet::Close))
            }
            Event::Pressure { end, .. } | Event::Stray { end, .. } => (self.network.owner(*end)?.0, false),
            Event::Wake(node) | Event::Office { office: node, .. } => (*node, false),
            Event::Arrive { .. } | Event::Resend(_) | Event::Turns(_) | Event::Restart(_) => return None,
        };
        (self.hosts[node].paused || is_read && self.hosts[node].deaf).then_some(node)
    }

    fn arrive(&mut self, end: EndId, packet: Packet) {
        if let Some((through, packet)) = self.network.arrive(&mut self.agenda, end, packet) {
            self.agenda.at(through, Event::Land { end, packet });
        }
    }

    pub(super) fn trace(&self, what: std::fmt::Arguments) {
        if self.options.trace {
            println!("{:>12.3}  {what}", self.ms(self.agenda.now()));
        }
    }
}

pub(super) fn address(relay: usize) -> String {
    format!("relay-{relay}.invalid:7400")
}

pub fn from_ms(ms: f64) -> Nanos {
    (ms * MILLISECOND as f64).round() as Nanos
}
