//! Sets a workload's network up as an agency would: from its links and sites, never from its traffic or faults.

use crate::workload::{Office, Relay, Workload};
use anyhow::Result;
use splitmesh_flow::{OperatorId, Policy, SharingKind, Slot};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::founding::{Blueprint, Founded, Keys, OfficeSpec, OperatorSpec, RelaySpec};
use splitmesh_roster::{Card, Identity, OfficeId};

const HUB_MEMORY_MB: u32 = 256;
/// Every slot of a fleet up to this size. Past it, a hub's links must not grow with the network.
const MOST_HUB_LINKS: u16 = 600;
const MBIT_S_PER_HUB_THREAD: f64 = 250.0;
const MOST_HUB_THREADS: f64 = 4.0;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "deployment")]
pub struct Options {
    /// Links of each office that is not a hub
    #[arg(long, default_value_t = Options::default().office_links, value_parser = clap::value_parser!(u16).range(1..))]
    pub office_links: u16,
    /// Leave the operators that an office reaches out of its card, so that senders ask first
    #[arg(long)]
    pub unknown_reach: bool,
    /// Leave the links' rates out of the offices' settings, as a default install does
    #[arg(long)]
    pub unknown_rates: bool,
    /// The offices' `key_ahead` setting
    #[arg(long, value_name = "BOOL", action = clap::ArgAction::Set, default_value_t = Options::default().key_ahead)]
    pub key_ahead: bool,
    /// The kind of shares that the root has chosen
    #[arg(long, value_name = "full|short", default_value_t)]
    pub sharing: SharingKind,
    #[arg(skip)]
    pub policy: Policy,
}

impl Default for Options {
    fn default() -> Self {
        let OfficeSettings { links, key_ahead, .. } = OfficeSettings::default();
        let office_links = links.unwrap_or(MOST_HUB_LINKS);
        let (sharing, policy) = Default::default();
        Self { office_links, unknown_reach: false, unknown_rates: false, key_ahead, sharing, policy }
    }
}

/// What an office's administrator would write in its settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OfficeSetup {
    pub links: Option<u16>,
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
    pub memory_mb: u32,
    pub threads: u16,
}

/// An operator's or office's id is its place in the workload, and so is a first relay's place in `network.relays`.
pub struct Deployment {
    pub network: Founded,
    pub offices: Vec<OfficeSetup>,
}

impl Deployment {
    /// The same seed gives the same keys. `address` gives a relay's `host:port` by its place in the workload.
    pub fn found(workload: &Workload, seed: u64, options: &Options, address: impl Fn(usize) -> String) -> Result<Self> {
        let offices = workload.offices.iter().zip(workload.hubs());
        let offices: Vec<_> = offices.map(|(office, is_hub)| office_setup(office, is_hub, options)).collect();
        let first_relays = || workload.relays.iter().enumerate().filter(|(_, relay)| !relay.joins_later);
        let operator = |(id, name): (usize, &String)| {
            let slots = first_relays().filter(|(_, relay)| relay.operator == id).count();
            OperatorSpec { name: name.clone(), slots: slots.max(1) as u16, seeds: Vec::new() }
        };
        let office = |(office, setup): (&Office, &OfficeSetup)| {
            let blocked = office.blocked_operators.iter().map(|&operator| operator_id(operator)).collect();
            let blocked = (!options.unknown_reach).then_some(blocked);
            let card = Card { site: workload.regions[office.region].clone(), links: setup.links, blocked };
            OfficeSpec { name: office.name.clone(), card }
        };
        let blueprint = Blueprint {
            policy: options.policy,
            sharing: options.sharing,
            operators: workload.operators.iter().map(|each| &each.name).enumerate().map(operator).collect(),
            relays: first_relays().map(|(place, relay)| relay_spec(workload, relay, address(place))).collect(),
            offices: workload.offices.iter().zip(&offices).map(office).collect(),
        };
        let mut network = Founded::new(&blueprint, Keys::Seeded(seed))?;
        for (id, operator) in workload.operators.iter().enumerate().filter(|(id, operator)| operator.owner != *id) {
            network.merge_owners(operator_id(id), operator_id(operator.owner))?;
        }
        let served = |mailbox| (0..).zip(&workload.offices).filter(move |(_, office)| office.mailbox == Some(mailbox));
        for mailbox in (0..workload.offices.len()).filter(|mailbox| served(*mailbox).next().is_some()) {
            let offices: Vec<_> = served(mailbox).map(|(id, _)| OfficeId(id)).collect();
            let allowed =
                network.roster.sign_allowed_mailbox(&network.delegate, &offices, Some(OfficeId(mailbox as u32)))?;
            network.roster.apply_all(&allowed)?;
        }
        if !offices.is_empty() {
            network.name_anchor(OfficeId(0))?;
        }
        Ok(Self { network, offices })
    }

    /// Enrols a relay that joins. Nobody is told: the news spreads from its own copy of `network.roster`.
    pub fn enrol(&mut self, workload: &Workload, relay: usize, address: String) -> Result<Identity> {
        let relay = &workload.relays[relay];
        if relay.slot >= self.network.roster.charter().operators[relay.operator].slots {
            self.network.amend(|charter| charter.operators[relay.operator].slots = relay.slot + 1)?;
        }
        Ok(self.network.enrol_relay(&relay_spec(workload, relay, address))?.0)
    }
}

fn operator_id(place: usize) -> OperatorId {
    OperatorId(place as u16)
}

fn relay_spec(workload: &Workload, relay: &Relay, address: String) -> RelaySpec {
    RelaySpec {
        name: relay.name.clone(),
        slot: Slot { operator: operator_id(relay.operator), index: relay.slot },
        address,
        site: relay.claims.site.as_ref().unwrap_or(&workload.regions[relay.region]).clone(),
        mbit_s: relay.claims.mbit_s.unwrap_or(relay.mbit_s).ceil() as u32,
    }
}

fn office_setup(office: &Office, is_hub: bool, options: &Options) -> OfficeSetup {
    let hub_threads = (office.up_mbit_s / MBIT_S_PER_HUB_THREAD).ceil().min(MOST_HUB_THREADS) as u16;
    let declared = |mbit_s: f64| (!options.unknown_rates).then_some((mbit_s * 1e3).round() as u32);
    let defaults = OfficeSettings::default();
    OfficeSetup {
        links: Some(if is_hub { MOST_HUB_LINKS } else { options.office_links }),
        uplink_kbit_s: declared(office.up_mbit_s),
        downlink_kbit_s: declared(office.down_mbit_s),
        memory_mb: if is_hub { HUB_MEMORY_MB } else { defaults.memory_mb },
        threads: if is_hub { hub_threads } else { defaults.threads },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Claims;
    use crate::workload::tests::parse;
    use splitmesh_roster::Member;

    fn address(relay: usize) -> String {
        format!("relay-{relay}.invalid:1")
    }

    #[test]
    fn a_joining_relay_replaces_one_that_left_or_gets_a_new_slot() {
        let workload = parse(24, "", "1,leave,r13,\n2,join,x,op1 north 1\n3,join,y,op1 north 1\n").unwrap();
        let mut deployment = Deployment::found(&workload, 7, &Options::default(), address).unwrap();
        let keys = [24, 25].map(|relay| deployment.enrol(&workload, relay, address(relay)).unwrap().public());
        let network = &deployment.network;
        let slot = |index| Some(Member::Relay(Slot { operator: OperatorId(1), index }));
        assert_eq!(keys.map(|key| network.roster.member(&key)), [slot(1), slot(2)]);
        assert_eq!(network.roster.member(&network.relays[13].public()), None);
    }

    #[test]
    fn nodes_know_the_rates_unless_told_not_to_and_a_relay_can_lie_about_its_own() {
        let mut workload = parse(24, "", "").unwrap();
        workload.relays[0].claims = Claims { site: Some("nowhere".into()), mbit_s: Some(1e5) };
        let found = |unknown_rates| {
            Deployment::found(&workload, 7, &Options { unknown_rates, ..Options::default() }, address).unwrap()
        };
        let rates = |setup: OfficeSetup| (setup.uplink_kbit_s, setup.downlink_kbit_s);
        assert_eq!(rates(found(false).offices[1]), (Some(256), Some(8_000)));
        assert_eq!(rates(found(true).offices[1]), (None, None));
        let liar = relay_spec(&workload, &workload.relays[0], address(0));
        assert_eq!((liar.site.as_str(), liar.mbit_s), ("nowhere", 100_000));
    }

    #[test]
    fn a_hub_stands_out_from_the_other_offices() {
        let mut workload = parse(12, "", "").unwrap();
        let mut hubs = |rates: &[f64]| {
            let office = workload.offices[0].clone();
            workload.offices =
                rates.iter().map(|&r| Office { up_mbit_s: r, down_mbit_s: r, ..office.clone() }).collect();
            workload.hubs().iter().filter(|&&is_hub| is_hub).count()
        };
        let mission = [1000.0, 100.0, 20.0, 20.0, 10.0, 10.0, 10.0, 5.0, 5.0, 2.0];
        assert_eq!(hubs(&mission), 2);
        assert_eq!(hubs(&mission.map(|rate| rate * 10.0)), 2);
        assert_eq!(hubs(&[1000.0, 1000.0]), 2);
        assert_eq!(hubs(&[50.0, 1.0, 1.0]), 0);
    }
}
