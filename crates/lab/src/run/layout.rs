//! Which host runs each node, and at what address. Every host works this out alike.

use super::Clock;
use crate::workload::{Node, Process, Workload};
use anyhow::{Result, ensure};
use std::collections::BTreeMap;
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
    /// Keep the last N hosts for offices of several members: each one's members are dealt over them, then its clients
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true, requires = "hosts")]
    pub member_hosts: usize,
    /// Give an office of several members a client beside each, so that no one host carries all its mail
    #[arg(long, requires = "hosts")]
    pub clients_beside_members: bool,
    /// Each host's relays and members listen from this port up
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

    /// The host of each process, and those of each office's clients.
    fn deal(&self, workload: &Workload) -> (Vec<usize>, Vec<Vec<usize>>) {
        let shared = self.hosts.len().max(1) - self.member_hosts;
        let first_for_offices = self.relay_hosts.unwrap_or(0);
        let office_host = |turn: usize| first_for_offices + turn % (shared - first_for_offices);
        let mut kept = (shared..shared + self.member_hosts).cycle();
        let mut hosts: Vec<_> =
            (0..workload.relays.len()).map(|relay| relay % self.relay_hosts.unwrap_or(shared)).collect();
        let mut clients = Vec::new();
        for (place, office) in workload.offices.iter().enumerate() {
            let turn = place + if self.relay_hosts.is_some() { 0 } else { workload.relays.len() };
            let mut host =
                |step| (office.members > 1).then(|| kept.next()).flatten().unwrap_or(office_host(turn + step));
            hosts.extend((0..office.members.into()).map(&mut host));
            let members = &hosts[hosts.len() - usize::from(office.members)..];
            clients.push(if self.clients_beside_members && office.members > 1 {
                members.to_vec()
            } else {
                vec![host(0)]
            });
        }
        (hosts, clients)
    }
}

struct Spot {
    /// In `Workload::processes`.
    place: usize,
    host: usize,
    /// Between hosts, for a relay or a member. A member's API has the next.
    port: Option<u16>,
}

pub struct Layout {
    /// Empty on one machine.
    names: Vec<String>,
    pub me: usize,
    spots: BTreeMap<Process, Spot>,
    /// By office: one, or that of each member.
    client_hosts: Vec<Vec<usize>>,
    /// Each run takes its own part of 127.0.0.0/8 and its own port, so that several can share a machine.
    subnet: u8,
    loopback_port: u16,
}

impl Layout {
    pub fn new(workload: &Workload, options: &Hosts) -> Result<Self> {
        let count = options.hosts.len().max(1);
        ensure!(count <= MAX_HOSTS, "--hosts lists {count} hosts, and the most is {MAX_HOSTS}");
        ensure!(options.host < count, "--host counts from 0, and --hosts lists only {count}");
        ensure!(options.member_hosts < count, "--member-hosts must leave hosts for the other nodes");
        ensure!(
            options.relay_hosts.is_none_or(|n| (1..count - options.member_hosts).contains(&n)),
            "--relay-hosts must leave hosts for both kinds"
        );
        ensure!(
            workload.processes().count() <= MAX_NODES,
            "the lab runs at most {MAX_NODES} nodes: use `sim` for more"
        );

        let (hosts, client_hosts) = options.deal(workload);
        let (mut next_port, mut spots) = (vec![options.base_port; count], BTreeMap::new());
        for (place, (process, host)) in workload.processes().zip(hosts).enumerate() {
            let ports = if workload.is_member(process) { 2 } else { matches!(process.node, Node::Relay(_)).into() };
            let port = (ports > 0 && !options.hosts.is_empty()).then_some(next_port[host]);
            if let Some(port) = port {
                ensure!(
                    (2..=FIRST_FOREIGN_PORT - ports).contains(&port),
                    "the nodes' ports must lie from 2 to {}: change --base-port, or add hosts",
                    FIRST_FOREIGN_PORT - 1
                );
                next_port[host] += ports;
            }
            spots.insert(process, Spot { place, host, port });
        }
        // Runs with one seed may share a machine, but a host that resumes must find its offices where they were.
        let this_run = options.start_at.map_or(std::process::id().into(), f64::to_bits);
        let [subnet, high, low, ..] = *blake3::hash(&this_run.to_le_bytes()).as_bytes();
        let drawn_port =
            FIRST_FOREIGN_PORT + u16::from_be_bytes([high, low]) % (FIRST_EPHEMERAL_PORT - 1 - FIRST_FOREIGN_PORT);
        let loopback_port = if options.hosts.is_empty() { drawn_port } else { options.base_port.saturating_sub(2) };
        let (names, subnet) = (options.hosts.clone(), 1 + subnet % 254);
        Ok(Self { names, me: options.host, spots, client_hosts, subnet, loopback_port })
    }

    pub fn place(&self, process: Process) -> usize {
        self.spots[&process].place
    }

    pub fn is_here(&self, process: Process) -> bool {
        self.spots[&process].host == self.me
    }

    /// Those on this host.
    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.spots.keys().copied().filter(|&process| self.is_here(process))
    }

    /// The offices whose clients are on this host.
    pub fn clients(&self) -> impl Iterator<Item = usize> {
        (0..self.client_hosts.len()).filter(|&office| self.client_hosts[office].contains(&self.me))
    }

    /// Whether this host runs the office's clients for `turn`: a recipient's place, or a member's.
    pub fn has_client_for(&self, office: usize, turn: usize) -> bool {
        let hosts = &self.client_hosts[office];
        hosts[turn % hosts.len()] == self.me
    }

    pub fn has_clients_beside_members(&self, office: usize) -> bool {
        self.client_hosts[office].len() > 1
    }

    /// The traffic rows that this host sends.
    pub fn rows(&self, workload: &Workload) -> impl Iterator<Item = usize> {
        (0..workload.traffic.len())
            .filter(|&row| self.has_client_for(workload.traffic[row].from, workload.traffic[row].to))
    }

    pub fn hosts_with_offices(&self) -> Vec<bool> {
        (0..self.names.len()).map(|host| self.client_hosts.iter().any(|hosts| hosts.contains(&host))).collect()
    }

    /// Where a relay listens for links, or a member for the other members. A host that is listed by name listens on
    /// every interface. On one machine each node has its own address, since a single one would run out of ports.
    pub fn listen(&self, process: Process) -> SocketAddr {
        let Spot { place, host, port } = self.spots[&process];
        let (block, within) = (place / NODES_PER_BLOCK, place % NODES_PER_BLOCK);
        match port {
            None => (Ipv4Addr::new(127, self.subnet, block as u8, within as u8 + 1), self.loopback_port).into(),
            Some(port) => (self.names[host].parse().unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED)), port).into(),
        }
    }

    pub fn api_listen(&self, process: Process) -> SocketAddr {
        let listen = self.listen(process);
        SocketAddr::new(listen.ip(), listen.port() + 1)
    }

    /// What the roster says of a relay, or the group of a member.
    pub fn address(&self, process: Process) -> String {
        self.as_dialled(process, self.listen(process))
    }

    pub fn relay_address(&self, relay: usize) -> String {
        self.address(Node::Relay(relay).into())
    }

    pub fn api(&self, process: Process) -> String {
        self.as_dialled(process, self.api_listen(process))
    }

    fn as_dialled(&self, process: Process, listen: SocketAddr) -> String {
        match listen.ip().is_unspecified() {
            true => format!("{}:{}", self.names[self.spots[&process].host], listen.port()),
            false => listen.to_string(),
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
        Hosts {
            hosts,
            host: 0,
            start_at: None,
            relay_hosts,
            member_hosts: 0,
            clients_beside_members: false,
            base_port,
            resume: false,
        }
    }

    #[test]
    fn every_relay_has_its_own_address_on_any_number_of_hosts() {
        let workload = parse(6000, "", "").unwrap();
        for count in [0, 1, 7, 1000] {
            let layout = Layout::new(&workload, &hosts(count, None, 10_000)).unwrap();
            assert_eq!((0..6000).map(|relay| layout.relay_address(relay)).collect::<BTreeSet<_>>().len(), 6000);
            assert!(count == 0 || (0..6000).all(|relay| layout.listen(Node::Relay(relay).into()).port() < 16_384));
        }
    }

    #[test]
    fn relays_and_offices_can_be_kept_apart() {
        let workload = parse(120, "", "").unwrap();
        let layout = Layout::new(&workload, &hosts(5, Some(3), 10_000)).unwrap();
        assert_eq!(layout.hosts_with_offices(), [false, false, false, true, true]);
        assert!(layout.spots.values().take(120).all(|spot| spot.host < 3));
    }

    #[test]
    fn members_go_to_separate_hosts_which_can_be_their_own() {
        let workload = parse(120, "", "").unwrap();
        let dealt = |member_hosts| Hosts { member_hosts, ..hosts(8, Some(2), 10_000) }.deal(&workload);
        let [(among, _), (apart, clients)] = [0, 4].map(dealt);
        assert_eq!(among[120..], [2, 3, 4, 5, 6, 7]);
        assert_eq!((&apart[120..], &clients.concat()[..]), (&[2, 3, 2, 4, 5, 6][..], &[2, 3, 2, 7][..]));
        let beside = Hosts { member_hosts: 3, clients_beside_members: true, ..hosts(8, Some(2), 10_000) };
        assert_eq!(beside.deal(&workload).1[3], [5, 6, 7]);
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
