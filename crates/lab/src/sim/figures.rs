//! `sim.json`: what each office and relay pays in links, bytes and frames, which should not grow with the network.

use super::pipe::Pipe;
use super::world::Sim;
use crate::workload::{Action, Node};
use anyhow::{Context as _, Result};
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

/// For the last receipts and greetings to die down before the network counts as idle.
const QUIETING: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize)]
pub struct Figures {
    events: u64,
    messages: usize,
    links: Spread,
    /// From time 0 until all had settled.
    up_bytes: Spread,
    down_bytes: Spread,
    up_frames: Spread,
    down_frames: Spread,
    idle_up_bit_s: Option<Spread>,
    idle_down_bit_s: Option<Spread>,
    relay_links: Spread,
    relay_up_bytes: Spread,
    relay_idle_up_bit_s: Option<Spread>,
    counts: BTreeMap<&'static str, u64>,
}

/// Over all offices, or all relays.
#[derive(Clone, Copy, Debug, Serialize)]
struct Spread {
    mean: f64,
    median: f64,
    most: f64,
}

impl Spread {
    fn of(nodes: &[Node], value: impl Fn(Node) -> f64) -> Self {
        let mut values: Vec<f64> = nodes.iter().copied().map(value).collect();
        values.sort_by(f64::total_cmp);
        let at = |place: usize| values.get(place).copied().unwrap_or_default();
        let mean = values.iter().sum::<f64>() / values.len().max(1) as f64;
        Self { mean, median: at(values.len() / 2), most: at(values.len().saturating_sub(1)) }
    }
}

fn offices_and_relays(sim: &Sim) -> (Vec<Node>, Vec<Node>) {
    sim.workload().nodes().partition(|node| matches!(node, Node::Office(_)))
}

impl Figures {
    pub fn of(sim: &Sim) -> Self {
        let (offices, relays) = offices_and_relays(sim);
        let per_office = |count: fn((Pipe, Pipe)) -> u64| Spread::of(&offices, |node| count(sim.pipes(node)) as f64);
        let links = |node| sim.host(node).sockets.links().len() as f64;
        Self {
            events: sim.events(),
            messages: sim.workload().traffic.len(),
            links: Spread::of(&offices, links),
            up_bytes: per_office(|(up, _)| up.bytes),
            down_bytes: per_office(|(_, down)| down.bytes),
            up_frames: per_office(|(up, _)| up.frames),
            down_frames: per_office(|(_, down)| down.frames),
            idle_up_bit_s: None,
            idle_down_bit_s: None,
            relay_links: Spread::of(&relays, links),
            relay_up_bytes: Spread::of(&relays, |node| sim.pipes(node).0.bytes as f64),
            relay_idle_up_bit_s: None,
            counts: sim.counts().clone(),
        }
    }

    /// Runs on with no traffic, and with every relay honest.
    pub fn watch_idle(&mut self, sim: &mut Sim, time: Duration) -> Result<()> {
        if time.is_zero() {
            return Ok(());
        }
        (0..sim.workload().relays.len()).try_for_each(|relay| sim.act(Action::Honest { relay }))?;
        sim.run_for(QUIETING);
        let before = BTreeMap::from_iter(sim.workload().nodes().map(|node| (node, sim.pipes(node))));
        sim.run_for(time);
        let (offices, relays) = offices_and_relays(sim);
        let rate = |nodes, bytes: fn((Pipe, Pipe)) -> u64| {
            let since = |node| bytes(sim.pipes(node)) - bytes(before[&node]);
            Some(Spread::of(nodes, |node| since(node) as f64 * 8.0 / time.as_secs_f64()))
        };
        self.idle_up_bit_s = rate(&offices, |(up, _)| up.bytes);
        self.idle_down_bit_s = rate(&offices, |(_, down)| down.bytes);
        self.relay_idle_up_bit_s = rate(&relays, |(up, _)| up.bytes);
        Ok(())
    }

    /// Writes `sim.json`, and prints its main lines.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let path = dir.join("sim.json");
        std::fs::write(&path, serde_json::to_string_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let lines = [
            ("links", Some(self.links)),
            ("bytes up", Some(self.up_bytes)),
            ("frames up", Some(self.up_frames)),
            ("idle bit/s up", self.idle_up_bit_s),
            ("idle bit/s down", self.idle_down_bit_s),
        ];
        for (label, spread) in lines {
            if let Some(Spread { mean, median, most }) = spread {
                println!("{label:<22}per office: mean {mean:.0}, median {median:.0}, most {most:.0}");
            }
        }
        Ok(())
    }
}
