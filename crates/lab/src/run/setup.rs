//! Writes the folders that nodes start from.

use super::Run;
use crate::deployment::Deployment;
use crate::node::{MemberLinks, Place, Rig, Role, SharedLink, Spec};
use crate::workload::{Node, Process};
use anyhow::Result;
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::{OfficeSettings, RelaySettings};
use splitmesh_roster::{Identity, Roster};
use std::fs;
use std::path::PathBuf;

impl Run<'_> {
    /// Folders are named by place, so that a workload's names never become paths.
    pub(super) fn folder(&self, process: Process) -> Folder {
        let own = self.args.first_office_data.as_ref().filter(|_| process.node == Node::Office(0));
        Folder::at(own.unwrap_or(&self.scratch.nodes).join(self.layout.place(process).to_string()))
    }

    pub(super) fn rig_dir(&self, process: Process) -> PathBuf {
        self.scratch.rigs.join(self.layout.place(process).to_string())
    }

    /// It follows from the seed, since an office's members and clients may be on different hosts.
    pub(super) fn token(&self, office: usize) -> String {
        hex::encode(blake3::derive_key(
            "splitmesh lab token",
            &[self.seed, office as u64].map(u64::to_le_bytes).concat(),
        ))
    }

    pub(super) fn create_node(&self, deployment: &Deployment, process: Process) -> Result<()> {
        Rig::create(self.rig_dir(process), &self.spec(process))?;
        let network = &deployment.network;
        match process.node {
            Node::Relay(relay) if self.workload.relays[relay].joins_later => Ok(()),
            Node::Relay(relay) => self.create_relay(process, &network.relays[relay], &network.roster),
            Node::Office(office) => {
                let (setup, (_, part)) = (deployment.offices[office], self.link_of(process));
                // Without shaping the link is the machine's own, and its rate is unknown.
                let rate = |kbit_s: Option<u32>| {
                    kbit_s.filter(|_| !self.args.no_shaping).map(|kbit_s| (f64::from(kbit_s) * part).ceil() as u32)
                };
                let settings = OfficeSettings {
                    links: setup.links,
                    uplink_kbit_s: rate(setup.uplink_kbit_s),
                    downlink_kbit_s: rate(setup.downlink_kbit_s),
                    memory_mb: setup.memory_mb,
                    threads: setup.threads,
                    mailbox: self.workload.mailbox_of(office),
                    key_ahead: self.args.deployment.key_ahead,
                    outbox_mb: self.args.outbox_mb,
                    ..OfficeSettings::default().with_api_at(self.layout.api_listen(process))
                };
                let folder = self.folder(process);
                folder.create_office(&network.offices[office], &network.roster, &settings)?;
                if process.member > 0 {
                    fs::remove_dir_all(folder.data_path())?;
                }
                Ok(splitmesh_durable::replace(&folder.token_path(), Access::Private, self.token(office).as_bytes())?)
            }
        }
    }

    pub(super) fn create_relay(&self, relay: Process, identity: &Identity, roster: &Roster) -> Result<()> {
        let settings = RelaySettings { listen: self.layout.listen(relay), second_listen: None, metrics: None };
        self.folder(relay).create_relay(identity, roster, &settings)
    }

    /// The members on one host share one link, which has their part of the office's rates.
    fn link_of(&self, process: Process) -> (Option<SharedLink>, f64) {
        let all = || self.workload.processes_of(process.node);
        let here: Vec<_> = all().filter(|&member| self.layout.is_here(member)).collect();
        let shared = (here.len() > 1).then(|| SharedLink { rig: self.rig_dir(here[0]), processes: here.len() });
        (shared, here.len() as f64 / all().count() as f64)
    }

    fn spec(&self, process: Process) -> Spec {
        let (shared_link, part) = self.link_of(process);
        let machine = self.layout.me as u32;
        let (role, place, [up, down]) = match process.node {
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
            is_bare: self.is_bare,
            has_one_core: self.args.one_core.as_deref() == Some(self.workload.name_of(process.node)),
            observe: self.args.observe.into(),
            seed: self.layout.place(process) as u64,
            region_delays_us: self.workload.delays_ms[usize::from(place.region)].iter().copied().map(micros).collect(),
            place,
            up_bit_s: (up * part * 1e6).round() as u64,
            down_bit_s: (down * part * 1e6).round() as u64,
            shared_link,
            member_links: self.member_links(process).filter(|_| !self.args.no_shaping).unwrap_or_default(),
        }
    }

    fn member_links(&self, process: Process) -> Option<MemberLinks> {
        let Node::Office(office) = process.node else { return None };
        let (office, members) = (&self.workload.offices[office], self.workload.processes_of(process.node));
        let far = members.filter(|other| office.zone_of(other.member) != office.zone_of(process.member));
        Some(MemberLinks {
            in_other_zones: far.map(|other| self.layout.address(other)).collect(),
            zone_delay_us: micros(office.sites.zone_delay_ms),
            bit_s: office.sites.member_mbit_s.map(|mbit_s| (mbit_s * 1e6).round() as u64),
        })
    }
}

fn micros(ms: f64) -> u32 {
    (ms * 1e3).round() as u32
}
