//! The whole network in one value, and the loop that moves it on.
//!
//! Time goes in windows as long as the shortest delay. Within one, no host can affect another, so each runs by itself,
//! on any thread. Packets and reports are then handed on in the hosts' order, so the threads change nothing.

use super::bottleneck::{Bottleneck, Forwarder, PacketCounts};
use super::checker::Checker;
use super::context::{Context, Event};
use super::events::{MILLISECOND, Nanos, nanos};
use super::host::{Host, Role};
use super::members::Seat;
use super::network::{HostIndex, Network, Site};
use super::office::OfficeNode;
use super::pipe::Pipe;
use super::processor::SharedProcessors;
use super::relay::RelayNode;
use super::sockets::Sockets;
use crate::deployment::{self, Deployment};
use crate::workload::{Node, Workload};
use anyhow::Result;
use rayon::prelude::*;
use splitmesh_flow::{OperatorId, SharingKind, Slot};
use splitmesh_protocol::{OfficeConfig, Tuning};
use splitmesh_roster::{Identity, OfficeId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// With fewer busy hosts, waking other threads costs more than it saves.
const FEWEST_FOR_THREADS: usize = 16;

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    /// The taps keep one message in this many.
    pub observe: u32,
    pub deployment: deployment::Options,
    /// Of every office and relay.
    pub tuning: Arc<Tuning>,
    /// Also hold the run to what a wide seed is held to.
    pub wide: bool,
    /// The delegate lets every office be a mailbox, whatever the workload names.
    pub any_mailbox: bool,
    /// Also follow every share as it leaves its sender, which a full-size run has no memory for.
    pub thorough: bool,
    /// Run busy hosts on the current thread pool. The result is the same.
    pub parallel: bool,
    /// The explorer gives its offices the node's own store and upkeep.
    pub real_stores: bool,
    /// Print each fault, durable write, warning and frame between offices.
    pub trace: bool,
}

impl Options {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            observe: 1,
            // The checks must cover stock, whatever the default is.
            deployment: deployment::Options { key_ahead: true, ..Default::default() },
            tuning: Arc::default(),
            wide: false,
            any_mailbox: false,
            thorough: true,
            parallel: false,
            real_stores: false,
            trace: false,
        }
    }

    pub fn sharing(mut self, kind: SharingKind) -> Self {
        self.deployment.sharing = kind;
        self
    }
}

pub struct Sim {
    /// Grows with each message and fault, so that it always describes the run so far.
    pub(super) workload: Workload,
    pub(super) options: Options,
    pub(super) deployment: Deployment,
    pub(super) network: Network,
    pub(super) hosts: Vec<Host>,
    relay_hosts: Vec<HostIndex>,
    /// By office.
    pub(super) twin_hosts: BTreeMap<usize, HostIndex>,
    pub(super) member_hosts: BTreeMap<Seat, HostIndex>,
    pub(super) shared_processors: SharedProcessors,
    forwarder: Option<Forwarder>,
    /// When each host next has something to do.
    next_at: Vec<Nanos>,
    pub(super) checker: Checker,
    pub(super) random: fastrand::Rng,
    pub(super) now: Nanos,
    pub(super) kills_cut_power: bool,
    /// The run has had a fault that can need a rescue, and that no workload can list.
    pub(super) has_unlisted_faults: bool,
    pub(super) bytes_at_origin: BTreeMap<usize, BTreeMap<String, u64>>,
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
        if options.any_mailbox {
            deployment.network.allow_all_mailboxes()?;
        }
        let region_delays = workload.delays_ms.iter().map(|row| row.iter().copied().map(from_ms).collect()).collect();
        let mut sim = Self {
            deployment,
            network: Network { region_delays, ..Network::default() },
            hosts: Vec::new(),
            relay_hosts: Vec::new(),
            twin_hosts: BTreeMap::new(),
            member_hosts: BTreeMap::new(),
            shared_processors: SharedProcessors::default(),
            forwarder: None,
            next_at: Vec::new(),
            checker: Checker::new(workload.offices.len(), options.trace),
            random: fastrand::Rng::with_seed(options.seed),
            now: 0,
            kills_cut_power: false,
            has_unlisted_faults: false,
            bytes_at_origin: BTreeMap::new(),
            workload,
            options,
        };
        (0..sim.offices()).for_each(|office| sim.add_office(office));
        (0..sim.workload.relays.len()).try_for_each(|relay| sim.add_relay(relay))?;
        Ok(sim)
    }

    fn add_office(&mut self, index: usize) {
        let setup = self.deployment.offices[index];
        let config = OfficeConfig {
            links: setup.links,
            uplink_kbit_s: setup.uplink_kbit_s,
            downlink_kbit_s: setup.downlink_kbit_s,
            memory_bytes: (setup.memory_mb as usize) << 20,
            mailbox: self.workload.mailbox_of(index),
            key_ahead: self.options.deployment.key_ahead,
            tuning: self.options.tuning.clone(),
            ..OfficeConfig::default()
        };
        if config.mailbox.is_some() {
            self.checker.names_mailbox(index);
        }
        let node = OfficeNode::new(OfficeId(index as u32), config, self.options.thorough);
        self.add_office_host(index, Role::Office(Box::new(node)), self.deployment.network.offices[index].clone());
    }

    pub(super) fn add_office_host(&mut self, index: usize, role: Role, identity: Identity) {
        let office = self.workload.offices[index].clone();
        let place =
            self.add_host(Node::Office(index), role, identity, office.region, [office.up_mbit_s, office.down_mbit_s]);
        (place.access_delay, place.blocked_operators) = (from_ms(office.delay_ms), office.blocked_operators);
    }

    pub(super) fn add_relay(&mut self, index: usize) -> Result<()> {
        let relay = self.workload.relays[index].clone();
        let (slot, present) =
            (Slot { operator: OperatorId(relay.operator as u16), index: relay.slot }, !relay.joins_later);
        let node = RelayNode::new(slot, self.checker.observed.relay(&relay.name)?, &self.options, present);
        self.relay_hosts.push(self.hosts.len());
        // One that joins later gets its key then.
        let identity =
            self.deployment.network.relays.get(index).cloned().unwrap_or_else(|| Identity::from_seed([0; 32]));
        let place =
            self.add_host(Node::Relay(index), Role::Relay(Box::new(node)), identity, relay.region, [relay.mbit_s; 2]);
        (place.slot, place.present) = (Some(slot), present);
        if present {
            self.publish_address(index);
        }
        Ok(())
    }

    fn add_host(&mut self, node: Node, role: Role, identity: Identity, region: usize, mbit_s: [f64; 2]) -> &mut Site {
        let (index, key, [up, down]) = (self.hosts.len(), identity.public(), mbit_s.map(Pipe::new));
        let (context, sockets) = (Context::new(self.random.fork(), self.options.trace), Sockets::new(index, up, down));
        self.hosts.push(Host::new(node, role, context, sockets, identity, self.deployment.network.roster.clone()));
        self.next_at.push(Nanos::MAX);
        let (access_delay, slot, blocked_operators, cut_outward, cut_inward) = Default::default();
        self.network.sites.push_mut(Site {
            key,
            region,
            access_delay,
            slot,
            blocked_operators,
            is_hidden: false,
            present: true,
            cut_outward,
            cut_inward,
            cut_operators: 0,
            is_far: false,
        })
    }

    /// Its own address leads to it, and its operator's lasting one may.
    pub(super) fn publish_address(&mut self, relay: usize) {
        let operator = &self.deployment.network.roster.charter().operators[self.workload.relays[relay].operator];
        let host = self.index_of(Node::Relay(relay));
        for address in operator.seeds.iter().cloned().chain([address(relay)]) {
            self.network.addresses.entry(address).or_default().push(host);
        }
        let RelayNode { slot, in_record, .. } = *self.relay_node(relay);
        self.checker.relays_in_slots.insert(slot, in_record);
    }

    pub fn offices(&self) -> usize {
        self.workload.offices.len()
    }

    pub fn workload(&self) -> &Workload {
        &self.workload
    }

    pub(super) fn index_of(&self, node: Node) -> HostIndex {
        match node {
            Node::Office(office) => office,
            Node::Relay(relay) => self.relay_hosts[relay],
        }
    }

    pub(super) fn host(&self, node: Node) -> &Host {
        &self.hosts[self.index_of(node)]
    }

    pub(super) fn office_node(&self, office: usize) -> &OfficeNode {
        match &self.host(Node::Office(office)).role {
            Role::Office(node) => node,
            _ => panic!("there is no office {office}"),
        }
    }

    pub(super) fn relay_node(&self, relay: usize) -> &RelayNode {
        match &self.host(Node::Relay(relay)).role {
            Role::Relay(node) => node,
            _ => panic!("there is no relay {relay}"),
        }
    }

    /// Does something to a host now, between two windows.
    pub(super) fn at_host<T>(&mut self, node: Node, action: impl FnOnce(&mut Host, &Network) -> T) -> T {
        self.at_index(self.index_of(node), action)
    }

    pub(super) fn at_index<T>(&mut self, index: HostIndex, action: impl FnOnce(&mut Host, &Network) -> T) -> T {
        self.hosts[index].run_to(&self.network, self.now);
        let result = action(&mut self.hosts[index], &self.network);
        self.hand_on(index);
        self.checker.now = self.now;
        result
    }

    pub(super) fn at_office(&mut self, office: usize, action: impl FnOnce(&mut OfficeNode, &mut Context)) {
        self.at_host(Node::Office(office), |host, _| {
            if let Role::Office(node) = &mut host.role {
                action(node, &mut host.context);
            }
        });
    }

    /// Since the workload's time 0.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.now - self.checker.origin)
    }

    pub fn events(&self) -> u64 {
        self.hosts.iter().map(|host| host.context.events.taken()).sum()
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_to(self.now + nanos(time));
    }

    /// Runs until `done`, which is asked ever more rarely, or for `limit`. Returns the last answer.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let (start, end) = (self.now, self.now + nanos(limit));
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run_to(end.min(self.now + ((self.now - start) / 50).max(10 * MILLISECOND)));
        }
        true
    }

    pub(super) fn run_to(&mut self, time: Nanos) {
        let (window, mut busy) = (self.network.shortest_delay(), Vec::new());
        while let Some(start) = self.next_event_at().filter(|&start| start <= time) {
            let (end, network) = (time.min(start + window - 1), &self.network);
            for (arrival, to, segment) in self.forwarder.iter_mut().flat_map(|it| it.run_to(network, end)) {
                self.hosts[to].context.events.at(arrival, Event::Arrive(segment));
                self.next_at[to] = self.next_at[to].min(arrival);
            }
            busy.extend((0..self.hosts.len()).filter(|&host| self.next_at[host] <= end));
            busy.iter().for_each(|&host| self.shared_processors.queue(host, &mut self.hosts[host].sockets.processor));
            if self.options.parallel && busy.len() >= FEWEST_FOR_THREADS {
                let due = self.hosts.iter_mut().zip(&self.next_at).filter(|(_, next_at)| **next_at <= end);
                due.collect::<Vec<_>>().into_par_iter().with_max_len(8).for_each(|(host, _)| host.run_to(network, end));
            } else {
                busy.iter().for_each(|&host| self.hosts[host].run_to(network, end));
            }
            for host in busy.drain(..) {
                self.shared_processors.charge(start, host, &mut self.hosts[host].sockets.processor);
                self.hand_on(host);
            }
        }
        self.now = self.now.max(time);
        self.checker.now = self.now;
    }

    fn next_event_at(&self) -> Option<Nanos> {
        self.next_at.iter().copied().chain(self.forwarder.as_ref().map(Forwarder::next_at)).min()
    }

    /// From now on every packet passes one forwarder. A further call changes its limits.
    pub fn set_bottleneck(&mut self, limits: Bottleneck) {
        self.checker.trace(format_args!("{limits:?}"));
        self.has_unlisted_faults = true;
        self.forwarder.get_or_insert_default().limits = limits;
    }

    /// Since the first [`Self::set_bottleneck`].
    pub fn packets(&self) -> PacketCounts {
        self.forwarder.as_ref().map(|forwarder| forwarder.counts).unwrap_or_default()
    }

    fn hand_on(&mut self, index: HostIndex) {
        let host = &mut self.hosts[index];
        self.next_at[index] = host.context.events.next_at();
        for (time, report) in host.context.reports.drain(..) {
            self.checker.now = time;
            report(&mut self.checker);
        }
        let mut outbox = std::mem::take(&mut host.sockets.outbox);
        for (arrival, to, segment) in outbox.drain(..) {
            if let Some(forwarder) = &mut self.forwarder {
                forwarder.offer(arrival, to, segment);
                continue;
            }
            self.hosts[to].context.events.at(arrival, Event::Arrive(segment));
            self.next_at[to] = self.next_at[to].min(arrival);
        }
        self.hosts[index].sockets.outbox = outbox;
        for (arrival, to, event) in std::mem::take(&mut self.hosts[index].context.posted) {
            self.hosts[to].context.events.at(arrival, event);
            self.next_at[to] = self.next_at[to].min(arrival);
        }
    }
}

pub(super) fn address(relay: usize) -> String {
    format!("relay-{relay}.invalid:7400")
}

pub fn from_ms(ms: f64) -> Nanos {
    (ms * MILLISECOND as f64).round() as Nanos
}
