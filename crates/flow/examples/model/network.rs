//! A workload's network and traffic, and the links that its offices would keep.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use splitmesh_flow::{End, Lane, Operator, OperatorId, Rules, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// An office at least this fast is a hub, and links to every relay.
const HUB_MBIT_S: f64 = 100.0;
/// An office's measure of a delay is up to this much too long.
const NOISE_MS: u16 = 3;
const JAMMING: [&str; 4] = ["drop", "alter", "hold", "misroute"];

/// How an office picks its links within each operator.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Pick {
    /// Its own site first, then by a random order that the offices of one site share
    Site,
    /// Its own site first, then by a random order that all offices share
    SiteThenCommon,
    /// The nearest
    Nearest,
    /// By a random order of its own
    Random,
}

pub struct Relay {
    end: End,
    jams: bool,
}

pub struct Office {
    pub region: usize,
    pub up_mbit_s: f64,
    pub down_mbit_s: f64,
    pub delay_ms: u16,
}

pub struct Message {
    pub at_ms: f64,
    pub from: usize,
    pub to: usize,
    pub bytes: usize,
}

pub struct Network {
    pub rules: Rules,
    pub offices: Vec<Office>,
    pub traffic: Vec<Message>,
    /// By operator, then by slot.
    relays: Vec<Vec<Relay>>,
    between_ms: Vec<Vec<u16>>,
}

fn table<Row: DeserializeOwned>(folder: &Path, name: &str) -> Result<Vec<Row>> {
    let path = folder.join(name);
    let rows = csv::Reader::from_path(&path).and_then(|reader| reader.into_deserialize().collect());
    rows.with_context(|| path.display().to_string())
}

/// Numbers the distinct names, in order.
struct Names(BTreeMap<String, usize>);

impl Names {
    fn of<'a>(names: impl Iterator<Item = &'a String>) -> Self {
        let mut numbers = BTreeMap::new();
        for name in names {
            let next = numbers.len();
            numbers.entry(name.clone()).or_insert(next);
        }
        Self(numbers)
    }

    fn get(&self, name: &str) -> Result<usize> {
        self.0.get(name).copied().with_context(|| format!("the workload does not define {name:?}"))
    }
}

impl Network {
    pub fn read(folder: &Path) -> Result<Self> {
        let regions: Vec<(String, String, u16)> = table(folder, "regions.csv")?;
        let region_names = Names::of(regions.iter().map(|row| &row.0));
        let mut between_ms = vec![vec![0; region_names.0.len()]; region_names.0.len()];
        for (a, b, delay_ms) in &regions {
            let (a, b) = (region_names.get(a)?, region_names.get(b)?);
            (between_ms[a][b], between_ms[b][a]) = (*delay_ms, *delay_ms);
        }

        let rows: Vec<(String, String, f64, f64, u16, String)> = table(folder, "offices.csv")?;
        let office_names = Names::of(rows.iter().map(|row| &row.0));
        let offices = rows.iter().map(|&(_, ref region, up_mbit_s, down_mbit_s, delay_ms, _)| {
            Ok(Office { region: region_names.get(region)?, up_mbit_s, down_mbit_s, delay_ms })
        });
        let offices = offices.collect::<Result<_>>()?;

        let rows: Vec<(f64, String, String, usize)> = table(folder, "traffic.csv")?;
        let traffic = rows.iter().map(|&(at_ms, ref from, ref to, bytes)| {
            Ok(Message { at_ms, from: office_names.get(from)?, to: office_names.get(to)?, bytes })
        });
        let traffic = traffic.collect::<Result<_>>()?;

        let relays = read_relays(folder, &region_names)?;
        let operators = relays
            .iter()
            .zip(0..)
            .map(|(slots, id)| (OperatorId(id), Operator { owner: OperatorId(id), slots: slots.len() as u16 }));
        Ok(Self {
            rules: Rules { operators: operators.collect(), ..Rules::default() },
            offices,
            traffic,
            relays,
            between_ms,
        })
    }

    /// An office's links, with the delays that it would measure.
    pub fn ends(&self, office: usize, links: usize, pick: Pick) -> Vec<End> {
        let Office { region, up_mbit_s, delay_ms, .. } = self.offices[office];
        let each = if up_mbit_s >= HUB_MBIT_S { usize::MAX } else { links / self.relays.len() };
        let mut noise = fastrand::Rng::with_seed(!(office as u64));
        let mut draws = fastrand::Rng::with_seed(match pick {
            Pick::Site | Pick::Nearest => region as u64,
            Pick::SiteThenCommon => 0,
            Pick::Random => office as u64,
        });
        let mut ends = Vec::new();
        for operator in &self.relays {
            let mut own: Vec<End> = operator.iter().map(|relay| relay.end).collect();
            draws.shuffle(&mut own);
            match pick {
                Pick::Site | Pick::SiteThenCommon => own.sort_by_key(|end| usize::from(end.site) != region),
                Pick::Nearest => own.sort_by_key(|end| self.between_ms[region][usize::from(end.site)]),
                Pick::Random => {}
            }
            ends.extend(own.into_iter().take(each).map(|end| End {
                delay_ms: delay_ms + self.between_ms[region][usize::from(end.site)] + noise.u16(..=NOISE_MS),
                ..end
            }));
        }
        ends.sort_by_key(|end| end.slot);
        ends
    }

    /// The true delay along a lane. `None` if a jammer is on it.
    pub fn delay_ms(&self, message: &Message, lane: Lane) -> Option<f64> {
        let (sender, recipient) = (&self.offices[message.from], &self.offices[message.to]);
        let (mut region, mut delay_ms) = (sender.region, sender.delay_ms + recipient.delay_ms);
        for slot in lane.slots() {
            let relay =
                Some(&self.relays[usize::from(slot.operator.0)][usize::from(slot.index)]).filter(|r| !r.jams)?;
            delay_ms += self.between_ms[region][usize::from(relay.end.site)];
            region = relay.end.site.into();
        }
        Some(f64::from(delay_ms + self.between_ms[region][recipient.region]))
    }
}

fn read_relays(folder: &Path, regions: &Names) -> Result<Vec<Vec<Relay>>> {
    let faults: Vec<(f64, String, String, String)> = table(folder, "faults.csv")?;
    let jammers: BTreeSet<_> = faults.iter().filter(|row| JAMMING.contains(&&*row.1)).map(|row| &row.2).collect();
    let rows: Vec<(String, String, String, u32)> = table(folder, "relays.csv")?;
    let operators = Names::of(rows.iter().map(|row| &row.1));
    let mut relays: Vec<Vec<Relay>> = operators.0.iter().map(|_| Vec::new()).collect();
    for (name, operator, region, mbit_s) in &rows {
        let operator = operators.get(operator)?;
        let slot = Slot { operator: OperatorId(operator as u16), index: relays[operator].len() as u16 };
        let end = End { slot, mbit_s: *mbit_s, site: regions.get(region)? as u16, delay_ms: 0 };
        relays[operator].push(Relay { end, jams: jammers.contains(name) });
    }
    Ok(relays)
}
