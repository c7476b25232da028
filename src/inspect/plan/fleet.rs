//! A list of relays, as the planner sees it.

use crate::spreadsheet::{self, Column, Row};
use anyhow::{Result, bail, ensure};
use splitmesh_flow::{End, Operator, OperatorId, Rules, Slot};
use splitmesh_roster::names::spelling;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;

const MAX_RELAYS: usize = u16::MAX as usize;
const COLUMNS: [Column; 4] = [
    Column { names: &["name", "relay", "relay name"], required: true },
    Column { names: &["operator", "operator name", "provider"], required: true },
    Column { names: &["mbit_s", "mbps", "mbit"], required: true },
    // A workload has it. It changes no plan, since the two offices have no place.
    Column { names: &["region"], required: false },
];

pub struct Relay {
    name: String,
    operator: String,
    mbit_s: u32,
}

pub struct Fleet {
    pub rules: Rules,
    /// By operator, then by slot, strongest first.
    relays: Vec<Vec<Relay>>,
}

impl Fleet {
    pub fn read(path: &Path) -> Result<Self> {
        let mut lines = BTreeMap::new();
        let rows = spreadsheet::read(path, &COLUMNS, |row| {
            let relay = parse(row)?;
            if let Some(line) = lines.insert(relay.name.to_lowercase(), row.line) {
                bail!("the relay {:?} is also on line {line}", relay.name);
            }
            Ok(relay)
        })?;
        ensure!(
            rows.len() <= MAX_RELAYS,
            "{} lists {} relays, and the limit is {MAX_RELAYS}",
            path.display(),
            rows.len()
        );

        // One operator spelt two ways must not count as two, or the plan would look safer than it is.
        let mut by_operator = BTreeMap::<String, Vec<Relay>>::new();
        for relay in rows {
            by_operator.entry(spelling(&relay.operator)).or_default().push(relay);
        }
        let mut fleet = Self { rules: Rules::default(), relays: by_operator.into_values().collect() };
        for (relays, id) in fleet.relays.iter_mut().zip((0..=u16::MAX).map(OperatorId)) {
            relays.sort_by_key(|relay| Reverse(relay.mbit_s));
            fleet.rules.operators.insert(id, Operator { owner: id, slots: relays.len() as u16 });
        }
        Ok(fleet)
    }

    /// Takes each operator's strongest relay in turn, which spreads the links as evenly as the fleet allows.
    pub fn links(&self, count: usize) -> Vec<End> {
        let mut ends = Vec::new();
        for (relays, operator) in self.relays.iter().zip((0..=u16::MAX).map(OperatorId)) {
            let end = |(relay, index): (&Relay, u16)| End {
                slot: Slot { operator, index },
                mbit_s: relay.mbit_s,
                site: 0,
                delay_ms: 0,
            };
            ends.extend(relays.iter().zip(0..=u16::MAX).map(end));
        }
        ends.sort_by_key(|end| (end.slot.index, Reverse(end.mbit_s)));
        ends.truncate(count);
        ends.sort_by_key(|end| end.slot);
        ends
    }

    pub fn relay_name(&self, slot: Slot) -> &str {
        &self.relays[usize::from(slot.operator.0)][usize::from(slot.index)].name
    }

    pub fn operator_name(&self, operator: OperatorId) -> &str {
        &self.relays[usize::from(operator.0)][0].operator
    }
}

fn parse(row: &Row) -> Result<Relay> {
    let (name, operator) = (row.text("name")?.to_owned(), row.text("operator")?.to_owned());
    let mbit_s = row.whole_number("mbit_s")?;
    ensure!(mbit_s > 0, "`mbit_s` is 0: leave out a relay that carries nothing");
    Ok(Relay { name, operator, mbit_s })
}
