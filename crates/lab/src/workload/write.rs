//! Writes a workload in the form that it is read in.

use super::read::{CLAIMS, FAULTS, OFFICES, OWNERS, REGIONS, RELAYS, STREAM, TRAFFIC};
use super::{Action, Jam, Node, Target, Workload};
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
            (&o.name, &regions[o.region], link, blocked.join(" "))
        });
        table::write(&dir.join("offices.csv"), &OFFICES, offices)?;

        let traffic = self
            .traffic
            .iter()
            .map(|m| (m.at_ms.to_string(), office(m.from), office(m.to), m.bytes, self.channel_of(m), m.priority));
        table::write(&dir.join("traffic.csv"), &[&TRAFFIC[..], &STREAM].concat(), traffic)?;

        let faults = self.faults.iter().map(|fault| (fault.at_ms.to_string(), self.describe(fault.action)));
        table::write(&dir.join("faults.csv"), &FAULTS, faults)
    }

    /// An action's `action`, `target` and `arg` columns.
    pub fn describe(&self, action: Action) -> (&'static str, &str, String) {
        let relay = |relay| Target::Node(Node::Relay(relay));
        let office = |office| Target::Node(Node::Office(office));
        let none = String::new();
        let (word, target, arg) = match action {
            Action::Jam { relay: r, jam } => match jam {
                Jam::Drop { fraction } => ("drop", relay(r), fraction.to_string()),
                Jam::Alter { fraction } => ("alter", relay(r), fraction.to_string()),
                Jam::Hold { ms } => ("hold", relay(r), ms.to_string()),
                Jam::Replay => ("replay", relay(r), none),
                Jam::Forge => ("forge", relay(r), none),
                Jam::Misroute => ("misroute", relay(r), none),
                Jam::EarlyPong => ("early-pong", relay(r), none),
                Jam::DropControl { fraction } => ("drop-control", relay(r), fraction.to_string()),
                Jam::Stall => ("stall", relay(r), none),
                Jam::Pick { offices } => ("pick", relay(r), offices.map(|o| self.offices[o].name.as_str()).join(" ")),
            },
            Action::Honest { relay: r } => ("honest", relay(r), none),
            Action::Leave { relay: r } => ("leave", relay(r), none),
            Action::Join { relay: r } => {
                let new = &self.relays[r];
                let (operator, region) = (&self.operators[new.operator].name, &self.regions[new.region]);
                ("join", relay(r), format!("{operator} {region} {}", new.mbit_s))
            }
            Action::Kill(target) => ("kill", target, none),
            Action::Stop(target) => ("kill", target, "clean".to_owned()),
            Action::Start(target) => ("start", target, none),
            Action::Pause(target) => ("pause", target, none),
            Action::Resume(target) => ("resume", target, none),
            Action::Cut(target) => ("cut", target, none),
            Action::Heal(target) => ("heal", target, none),
            Action::Snapshot { office: o } => ("snapshot", office(o), none),
            Action::Restore { office: o } => ("restore", office(o), none),
            Action::Wipe { office: o } => ("wipe", office(o), none),
            Action::Skew { office: o, ms } => ("skew", office(o), ms.to_string()),
        };
        let name = match target {
            Target::Node(node) => self.name_of(node),
            Target::Operator(operator) => &self.operators[operator].name,
        };
        (word, name, arg)
    }
}
