//! Writes the folders that nodes start from.

use super::Run;
use crate::deployment::Deployment;
use crate::node::{Place, Rig, Role, Spec};
use crate::workload::Node;
use anyhow::Result;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::{OfficeSettings, RelaySettings};
use splitmesh_roster::{Identity, Roster};
use std::path::PathBuf;

impl Run<'_> {
    /// Folders are named by place, so that a workload's names never become paths.
    pub(super) fn folder(&self, node: Node) -> Folder {
        Folder::at(self.scratch.nodes.join(self.workload.place_of(node).to_string()))
    }

    pub(super) fn rig_dir(&self, node: Node) -> PathBuf {
        self.scratch.rigs.join(self.workload.place_of(node).to_string())
    }

    pub(super) fn create_node(&self, deployment: &Deployment, node: Node) -> Result<()> {
        Rig::create(self.rig_dir(node), &self.spec(node))?;
        let network = &deployment.network;
        match node {
            Node::Relay(relay) if self.workload.relays[relay].joins_later => Ok(()),
            Node::Relay(relay) => self.create_relay(relay, &network.relays[relay], &network.roster),
            Node::Office(office) => {
                let setup = deployment.offices[office];
                // Without shaping the link is the machine's own, and its rate is unknown.
                let rate = |kbit_s: Option<u32>| kbit_s.filter(|_| !self.args.no_shaping);
                let settings = OfficeSettings {
                    api: self.layout.api(&self.workload, office),
                    links: setup.links,
                    uplink_kbit_s: rate(setup.uplink_kbit_s),
                    downlink_kbit_s: rate(setup.downlink_kbit_s),
                    memory_mb: setup.memory_mb,
                    threads: setup.threads,
                    ..OfficeSettings::default()
                };
                self.folder(node).create_office(&network.offices[office], &network.roster, &settings).map(drop)
            }
        }
    }

    pub(super) fn create_relay(&self, relay: usize, identity: &Identity, roster: &Roster) -> Result<()> {
        let settings = RelaySettings { listen: self.layout.listen(relay), second_listen: None, metrics: None };
        self.folder(Node::Relay(relay)).create_relay(identity, roster, &settings)
    }

    fn spec(&self, node: Node) -> Spec {
        let micros = |ms: f64| (ms * 1e3).round() as u32;
        let machine = self.layout.me as u32;
        let (role, place, [up, down]) = match node {
            Node::Relay(relay) => {
                let relay = &self.workload.relays[relay];
                let (region, operator) = (relay.region as u16, Some(relay.operator as u16));
                let place = Place { machine, region, access_delay_us: 0, operator, blocked_operators: Vec::new() };
                (Role::Relay, place, [relay.mbit_s; 2])
            }
            Node::Office(office) => {
                let office = &self.workload.offices[office];
                let place = Place {
                    machine,
                    region: office.region as u16,
                    access_delay_us: micros(office.delay_ms),
                    operator: None,
                    blocked_operators: office.blocked_operators.iter().map(|&operator| operator as u16).collect(),
                };
                (Role::Office, place, [office.up_mbit_s, office.down_mbit_s])
            }
        };
        Spec {
            role,
            shaping: !self.args.no_shaping,
            observe: self.args.observe.into(),
            seed: self.workload.place_of(node) as u64,
            region_delays_us: self.workload.delays_ms[usize::from(place.region)].iter().copied().map(micros).collect(),
            place,
            up_bit_s: (up * 1e6).round() as u64,
            down_bit_s: (down * 1e6).round() as u64,
        }
    }
}
