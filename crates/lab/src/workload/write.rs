//! Writes a workload in the form that it is read in.

use super::read::{CLAIMS, FAULTS, OFFICE_EXTRAS, OFFICES, OWNERS, REGIONS, RELAYS, STREAM, TRAFFIC};
use super::{Action, Jam, Node, Process, ProcessFault, Target, Workload};
use crate::table;
use anyhow::Result;
use std::path::Path;

impl Workload {
    pub fn write(&self, dir: &Path) -> Result<()> {
        std::fs::create_dir_all(dir)?;
        let operator = |operator: usize| self.operators[operator].name.as_str();
        let office = |office: usize| self.offices[office].name.as_str();
        let regions = &self.regions;

        let pairs = (0..regions.len()).flat_map(|a| (a..regions.len()).map(move |b| (a, b)));
        let delays = pairs.map(|(a, b)| (&regions[a], &regions[b], self.delays_ms[a][b].to_string()));
        table::write(&dir.join("regions.csv"), &REGIONS, delays)?;

        let relays = self.relays.iter().filter(|relay| !relay.joins_later);
        let relays = relays.map(|r| {
            let claims = (&r.claims.site, r.claims.mbit_s);
            (&r.name, operator(r.operator), &regions[r.region], r.mbit_s.to_string(), claims)
        });
        table::write(&dir.join("relays.csv"), &[&RELAYS[..], &CLAIMS].concat(), relays)?;

        let owned = self.operators.iter().filter(|each| each.name != operator(each.owner));
        table::write(&dir.join("owners.csv"), &OWNERS, owned.map(|each| (&each.name, operator(each.owner))))?;

        let offices = self.offices.iter().map(|o| {
            let blocked: Vec<_> = o.blocked_operators.iter().map(|&blocked| operator(blocked)).collect();
            let link = [o.up_mbit_s, o.down_mbit_s, o.delay_ms].map(|number| number.to_string());
            let sites = (o.sites.zones, o.sites.zone_delay_ms.to_string(), o.sites.member_mbit_s);
            (&o.name, &regions[o.region], link, blocked.join(" "), o.members, o.mailbox.map(office), o.tolerates, sites)
        });
        table::write(&dir.join("offices.csv"), &[&OFFICES[..], &OFFICE_EXTRAS].concat(), offices)?;

        let traffic = self
            .traffic
            .iter()
            .map(|m| (m.at_ms.to_string(), office(m.from), office(m.to), m.bytes, self.channel_of(m), m.priority));
        table::write(&dir.join("traffic.csv"), &[&TRAFFIC[..], &STREAM].concat(), traffic)?;

        let faults = self.faults.iter().map(|fault| (fault.at_ms.to_string(), self.describe(fault.action)));
        table::write(&dir.join("faults.csv"), &FAULTS, faults)
    }

    /// An action's `action`, `target` and `arg` columns.
    pub fn describe(&self, action: Action) -> (&'static str, String, String) {
        let relay = |relay: usize| self.relays[relay].name.clone();
        let none = String::new();
        let ((word, arg), target) = match action {
            Action::Jam { relay: r, jam } => (self.describe_jam(jam), relay(r)),
            Action::Honest { relay: r } => (("honest", none), relay(r)),
            Action::Leave { relay: r } => (("leave", none), relay(r)),
            Action::Join { relay: r } => {
                let new = &self.relays[r];
                let (operator, region) = (&self.operators[new.operator].name, &self.regions[new.region]);
                (("join", format!("{operator} {region} {}", new.mbit_s)), relay(r))
            }
            Action::Block { office, operators } => {
                let blocked = self.operators.iter().enumerate().filter(|(place, _)| super::is_among(operators, *place));
                let names: Vec<_> = blocked.map(|(_, operator)| operator.name.as_str()).collect();
                (("block", names.join(" ")), self.offices[office].name.clone())
            }
            Action::OnMember { office, member, fault } => {
                (describe_fault(fault), self.name_of_process(Process { node: Node::Office(office), member }))
            }
            _ => match action.on_processes().expect("every other action is done to processes") {
                (Target::Node(node), fault) => (describe_fault(fault), self.name_of(node).to_owned()),
                (Target::Operator(operator), fault) => (describe_fault(fault), self.operators[operator].name.clone()),
            },
        };
        (word, target, arg)
    }

    fn describe_jam(&self, jam: Jam) -> (&'static str, String) {
        let none = String::new();
        match jam {
            Jam::Drop { fraction } => ("drop", fraction.to_string()),
            Jam::Alter { fraction } => ("alter", fraction.to_string()),
            Jam::Hold { ms } => ("hold", ms.to_string()),
            Jam::Replay => ("replay", none),
            Jam::Forge => ("forge", none),
            Jam::Misroute => ("misroute", none),
            Jam::EarlyPong => ("early-pong", none),
            Jam::DropControl { fraction } => ("drop-control", fraction.to_string()),
            Jam::Stall => ("stall", none),
            Jam::Pick { offices } => ("pick", offices.map(|o| self.offices[o].name.as_str()).join(" ")),
        }
    }
}

fn describe_fault(fault: ProcessFault) -> (&'static str, String) {
    let none = String::new();
    match fault {
        ProcessFault::Kill => ("kill", none),
        ProcessFault::Stop => ("kill", "clean".to_owned()),
        ProcessFault::Start => ("start", none),
        ProcessFault::Pause => ("pause", none),
        ProcessFault::Resume => ("resume", none),
        ProcessFault::Cut => ("cut", none),
        ProcessFault::Heal => ("heal", none),
        ProcessFault::Snapshot => ("snapshot", none),
        ProcessFault::Restore => ("restore", none),
        ProcessFault::Wipe => ("wipe", none),
        ProcessFault::Skew { ms } => ("skew", ms.to_string()),
    }
}
