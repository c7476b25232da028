//! Which host runs each node, and at what address. Every host works this out alike.

use super::Clock;
use crate::workload::{Node, Workload};
use anyhow::{Result, ensure};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

const MAX_HOSTS: usize = 1000;
/// Between hosts, ports from here up are left to outgoing connections.
const FIRST_FOREIGN_PORT: u16 = 16_384;
/// Linux takes outgoing connections' ports from here up.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;
const NODES_PER_BLOCK: usize = 250;
const MAX_NODES: usize = 256 * NODES_PER_BLOCK;

#[derive(Debug, clap::Args)]
#[group(id = "spanning")]
#[command(next_help_heading = "Across machines (start the same command on each)")]
pub struct Hosts {
    /// Every host's name or IP address, with commas between
    #[arg(long, value_delimiter = ',', requires_all = ["host", "start_at", "seed"])]
    pub hosts: Vec<String>,
    /// This host's place in the list, from 0
    #[arg(long, default_value_t = 0, hide_default_value = true, requires = "hosts")]
    pub host: usize,
    /// Time 0, in Unix seconds: far enough ahead for every link to come up
    #[arg(long, value_name = "UNIX_S", requires = "hosts")]
    pub start_at: Option<f64>,
    /// Put the relays on the first N hosts, and the offices on the rest
    #[arg(long, value_name = "N", requires = "hosts")]
    pub relay_hosts: Option<usize>,
    /// Each host's relays listen from this port up
    #[arg(long, default_value_t = 10_000, requires = "hosts")]
    pub base_port: u16,
    /// Take up this host's part again, on the data that it had when it was stopped or lost power
    #[arg(long, requires = "hosts")]
    pub resume: bool,
}

impl Hosts {
    pub(super) fn shared_clock(&self) -> Result<Option<Clock>> {
        let clock = self.start_at.map(Clock::starting_at).transpose()?;
        let has_begun = clock.is_some_and(|clock| clock.now_ms() > 0.0);
        ensure!(self.resume || !has_begun, "--start-at has passed: choose a later time, or add --resume");
        Ok(clock)
    }

    /// Keeps the files of hosts that share a folder apart.
    pub fn suffix(&self) -> String {
        if self.hosts.is_empty() { String::new() } else { format!("-{}", self.host) }
    }

    fn of(&self, workload: &Workload, node: Node) -> usize {
        let count = self.hosts.len().max(1);
        match (self.relay_hosts, node) {
            (None, _) => workload.place_of(node) % count,
            (Some(for_relays), Node::Relay(relay)) => relay % for_relays,
            (Some(for_relays), Node::Office(office)) => for_relays + office % (count - for_relays),
        }
    }
}

pub struct Layout {
    /// Empty on one machine.
    names: Vec<String>,
    pub me: usize,
    /// By `Workload::place_of`.
    hosts: Vec<usize>,
    /// By relay, between hosts.
    ports: Vec<u16>,
    /// Each run takes its own part of 127.0.0.0/8 and its own port, so that several can share a machine.
    subnet: u8,
    loopback_port: u16,
}

impl Layout {
    pub fn new(workload: &Workload, options: &Hosts) -> Result<Self> {
        let count = options.hosts.len().max(1);
        ensure!(count <= MAX_HOSTS, "--hosts lists {count} hosts, and the most is {MAX_HOSTS}");
        ensure!(options.host < count, "--host counts from 0, and --hosts lists only {count}");
        ensure!(
            options.relay_hosts.is_none_or(|n| (1..count).contains(&n)),
            "--relay-hosts must leave hosts for both kinds"
        );
        ensure!(workload.nodes().count() <= MAX_NODES, "the lab runs at most {MAX_NODES} nodes: use `sim` for more");

        let hosts: Vec<_> = workload.nodes().map(|node| options.of(workload, node)).collect();
        let mut next_port = vec![options.base_port; count];
        let mut ports = Vec::new();
        for &host in hosts[..workload.relays.len()].iter().filter(|_| !options.hosts.is_empty()) {
            ensure!(
                (2..FIRST_FOREIGN_PORT).contains(&next_port[host]),
                "the relays' ports must lie from 2 to {}: change --base-port, or add hosts",
                FIRST_FOREIGN_PORT - 1
            );
            ports.push(next_port[host]);
            next_port[host] += 1;
        }
        // Runs with one seed may share a machine, but a host that resumes must find its offices where they were.
        let this_run = options.start_at.map_or(std::process::id().into(), f64::to_bits);
        let [subnet, high, low, ..] = *blake3::hash(&this_run.to_le_bytes()).as_bytes();
        let drawn_port =
            FIRST_FOREIGN_PORT + u16::from_be_bytes([high, low]) % (FIRST_EPHEMERAL_PORT - FIRST_FOREIGN_PORT);
        let loopback_port = if options.hosts.is_empty() { drawn_port } else { options.base_port.saturating_sub(1) };
        Ok(Self {
            names: options.hosts.clone(),
            me: options.host,
            hosts,
            ports,
            subnet: 1 + subnet % 254,
            loopback_port,
        })
    }

    pub fn is_here(&self, workload: &Workload, node: Node) -> bool {
        self.hosts[workload.place_of(node)] == self.me
    }

    /// The offices on this host.
    pub fn offices(&self, workload: &Workload) -> impl Iterator<Item = usize> {
        (0..workload.offices.len()).filter(|&office| self.is_here(workload, Node::Office(office)))
    }

    /// The traffic rows that this host sends.
    pub fn rows(&self, workload: &Workload) -> impl Iterator<Item = usize> {
        (0..workload.traffic.len()).filter(|&row| self.is_here(workload, Node::Office(workload.traffic[row].from)))
    }

    pub fn hosts_with_offices(&self, workload: &Workload) -> Vec<bool> {
        (0..self.names.len()).map(|host| self.hosts[workload.relays.len()..].contains(&host)).collect()
    }

    /// One address a node, since a single one would run out of ports.
    fn loopback(&self, place: usize) -> SocketAddr {
        let (block, within) = (place / NODES_PER_BLOCK, place % NODES_PER_BLOCK);
        (Ipv4Addr::new(127, self.subnet, block as u8, within as u8 + 1), self.loopback_port).into()
    }

    pub fn api(&self, workload: &Workload, office: usize) -> SocketAddr {
        self.loopback(workload.place_of(Node::Office(office)))
    }

    /// A host that is listed by name listens on every interface.
    pub fn listen(&self, relay: usize) -> SocketAddr {
        match self.names.get(self.hosts[relay]) {
            None => self.loopback(relay),
            Some(name) => (name.parse().unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED)), self.ports[relay]).into(),
        }
    }

    /// What the roster says.
    pub fn address(&self, relay: usize) -> String {
        match self.listen(relay) {
            any if any.ip().is_unspecified() => format!("{}:{}", self.names[self.hosts[relay]], any.port()),
            exact => exact.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse;
    use std::collections::BTreeSet;

    fn hosts(count: usize, relay_hosts: Option<usize>, base_port: u16) -> Hosts {
        let hosts = (0..count).map(|host| format!("host{host}.invalid")).collect();
        Hosts { hosts, host: 0, start_at: None, relay_hosts, base_port, resume: false }
    }

    #[test]
    fn every_relay_has_its_own_address_on_any_number_of_hosts() {
        let workload = parse(6000, "", "").unwrap();
        for count in [0, 1, 7, 1000] {
            let layout = Layout::new(&workload, &hosts(count, None, 10_000)).unwrap();
            assert_eq!((0..6000).map(|relay| layout.address(relay)).collect::<BTreeSet<_>>().len(), 6000);
            assert!(count == 0 || (0..6000).all(|relay| layout.listen(relay).port() < 16_384));
        }
    }

    #[test]
    fn relays_and_offices_can_be_kept_apart() {
        let workload = parse(120, "", "").unwrap();
        let layout = Layout::new(&workload, &hosts(5, Some(3), 10_000)).unwrap();
        assert_eq!(layout.hosts_with_offices(&workload), [false, false, false, true, true]);
        assert!(layout.hosts[..120].iter().all(|&host| host < 3));
    }

    #[test]
    fn a_layout_that_cannot_work_is_refused() {
        let workload = parse(120, "", "").unwrap();
        for options in
            [hosts(1001, None, 10_000), hosts(2, Some(2), 10_000), hosts(2, Some(0), 10_000), hosts(1, None, 16_300)]
        {
            assert!(Layout::new(&workload, &options).is_err());
        }
    }
}
