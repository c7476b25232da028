//! The numbers of `report.json`. JSON has no infinity, so an infinitely late percentile is `null` there.

use super::busiest::BusiestOffice;
use super::floor;
use super::stalls::{Stall, Stalls};
use crate::check::{Breach, Excused, Exposure, Marks, Promise, Verdict};
use crate::record::{NodeUse, Record, RunFacts, State};
use crate::workload::{Fault, Node, Office, Workload};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};

const SIZE_CLASSES: [(usize, &str); 6] = [
    (4 << 10, "up to 4 KB"),
    (16 << 10, "to 16 KB"),
    (64 << 10, "to 64 KB"),
    (256 << 10, "to 256 KB"),
    (1 << 20, "to 1 MB"),
    (usize::MAX, "over 1 MB"),
];
const TIME_STEPS: f64 = 60.0;

#[derive(Serialize)]
pub struct Figures {
    pub run: RunFacts,
    pub offices: usize,
    pub relays: usize,
    pub messages: usize,
    pub read: usize,
    pub states: BTreeMap<State, usize>,
    pub breach_counts: BTreeMap<Promise, usize>,
    pub breaches: Vec<Breach>,
    pub excused: Excused,
    pub marks: Marks,
    /// From due to read. A message that was never read is infinitely late.
    pub wait_ms: Percentiles,
    pub floor_ms: Percentiles,
    pub wait_over_floor: Percentiles,
    pub longest_stall: Stalls,
    /// By when they were due, each labelled with its start in milliseconds.
    pub each_10_s: Vec<Group<f64>>,
    pub to_accepted_ms: Percentiles,
    pub message_bytes: u64,
    pub office_up_bytes: u64,
    pub uplink_bytes_per_message_byte: f64,
    pub office_up_kbit_s: f64,
    pub office_down_kbit_s: f64,
    pub cpu_ms_per_message: f64,
    pub syncs_per_message: f64,
    pub busiest_office: Option<BusiestOffice>,
    pub jammed_frames: u64,
    pub nodes: BTreeMap<&'static str, KindUse>,
    pub by_sender_link: Vec<Group>,
    pub by_size: Vec<Group>,
    pub by_priority: Vec<Group>,
    /// By whether both of a message's offices were up from when it was due until a direct copy would have arrived.
    pub by_outage: Vec<Group>,
    pub step_ms: f64,
    /// By when they were due, one group for each `step_ms`, labelled with its start.
    pub over_time: Vec<Group<f64>>,
    pub faults: Vec<Mark>,
    /// Each relay's busier direction over the run, as a fraction of its rate, busiest first.
    pub relay_load: Vec<RelayLoad>,
    pub exposure: Vec<ExposureCount>,
    /// How many sharings took each number of attempts: the most times that one relay saw one share.
    pub attempts: BTreeMap<usize, usize>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

#[derive(Serialize)]
pub struct Group<Label = String> {
    pub label: Label,
    pub messages: usize,
    pub wait_ms: Percentiles,
    pub floor_ms: Percentiles,
}

#[derive(Default, Serialize)]
pub struct KindUse {
    pub count: usize,
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    pub up_bytes: u64,
    pub down_bytes: u64,
}

#[derive(Serialize)]
pub struct Mark {
    pub at_ms: f64,
    pub action: &'static str,
    pub target: String,
}

#[derive(Serialize)]
pub struct RelayLoad {
    pub name: String,
    pub mbit_s: f64,
    pub load: f64,
}

#[derive(Serialize)]
pub struct ExposureCount {
    #[serde(flatten)]
    pub exposure: Exposure,
    pub sharings: usize,
}

impl Percentiles {
    pub fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        let at = |fraction: f64| values.get((fraction * values.len() as f64) as usize).or(values.last());
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|fraction| at(fraction).copied().unwrap_or(f64::NAN));
        Self { p50, p99, p999, max }
    }

    fn over(self, other: Self) -> Self {
        Self {
            p50: self.p50 / other.p50,
            p99: self.p99 / other.p99,
            p999: self.p999 / other.p999,
            max: self.max / other.max,
        }
    }

    fn words(self) -> String {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(number);
        format!("p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

/// Three digits or so, and words for what is not a number.
pub fn number(value: f64) -> String {
    match value {
        _ if value.is_nan() => "none".to_owned(),
        f64::INFINITY => "infinite".to_owned(),
        100.0.. | 0.0 => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

struct Waits {
    actual: Vec<f64>,
    floor: Vec<f64>,
}

impl Waits {
    fn grouped<K: Ord, L>(&self, key: impl Fn(usize) -> K, label: impl Fn(&K) -> L) -> Vec<Group<L>> {
        let mut groups: BTreeMap<K, Vec<usize>> = BTreeMap::new();
        (0..self.actual.len()).for_each(|row| groups.entry(key(row)).or_default().push(row));
        let group = |(key, rows): (K, Vec<usize>)| Group {
            label: label(&key),
            messages: rows.len(),
            wait_ms: Percentiles::of(rows.iter().map(|&row| self.actual[row])),
            floor_ms: Percentiles::of(rows.iter().map(|&row| self.floor[row])),
        };
        groups.into_iter().map(group).collect()
    }
}

impl Figures {
    pub fn of(workload: &Workload, record: &Record, verdict: &Verdict) -> Self {
        let traffic = &workload.traffic;
        let since_due = |row: usize, ms: Option<f64>| ms.map_or(f64::INFINITY, |ms| ms - traffic[row].at_ms);
        let actual = verdict.read_ms.iter().enumerate().map(|(row, &ms)| since_due(row, ms)).collect();
        let outages = floor::Outages::of(workload);
        let waits = Waits { actual, floor: floor::waits(workload, &outages) };
        let [wait_ms, floor_ms] = [&waits.actual, &waits.floor].map(|waits| Percentiles::of(waits.iter().copied()));
        let sent = record.sent.iter().filter(|sent| sent.row < traffic.len());

        let nodes = use_by_kind(workload, &record.nodes);
        let offices = || nodes.iter().filter(|(kind, _)| **kind != RELAY).map(|(_, used)| used);
        let up_bytes = offices().map(|used| used.up_bytes).sum::<u64>() as f64;
        let down_bytes = offices().map(|used| used.down_bytes).sum::<u64>() as f64;
        let message_bytes = traffic.iter().map(|message| message.bytes as u64).sum();
        let duration_ms = record.run.end_ms.max(workload.last_due_ms());
        let kbit_s_each = |bytes: f64| bytes * 8.0 / duration_ms / workload.offices.len() as f64;
        let step_ms = (workload.last_due_ms() / TIME_STEPS / 1e3).ceil().max(1.0) * 1e3;
        let in_steps_of =
            |step_ms: f64| waits.grouped(|row| (traffic[row].at_ms / step_ms) as u64, |&step| step as f64 * step_ms);

        Self {
            run: record.run.clone(),
            offices: workload.offices.len(),
            relays: workload.relays.iter().filter(|relay| !relay.joins_later).count(),
            messages: traffic.len(),
            read: verdict.read_ms.iter().flatten().count(),
            states: tally(sent.clone().map(|sent| sent.state)),
            breach_counts: verdict.breach_counts.clone(),
            breaches: verdict.breaches.clone(),
            excused: verdict.excused,
            marks: verdict.marks,
            wait_ms,
            floor_ms,
            wait_over_floor: wait_ms.over(floor_ms),
            longest_stall: Stalls::of(workload, &waits.actual, &waits.floor),
            each_10_s: in_steps_of(10e3),
            to_accepted_ms: Percentiles::of(sent.map(|sent| since_due(sent.row, sent.accepted_ms))),
            message_bytes,
            office_up_bytes: up_bytes as u64,
            uplink_bytes_per_message_byte: up_bytes / message_bytes as f64,
            office_up_kbit_s: kbit_s_each(up_bytes),
            office_down_kbit_s: kbit_s_each(down_bytes),
            cpu_ms_per_message: nodes.values().map(|used| used.cpu_s).sum::<f64>() * 1e3 / traffic.len() as f64,
            syncs_per_message: record.nodes.iter().map(|node| node.syncs as f64).sum::<f64>() / traffic.len() as f64,
            busiest_office: BusiestOffice::of(workload, &record.nodes, &verdict.read_ms),
            jammed_frames: record.nodes.iter().map(|node| node.jammed).sum(),
            by_sender_link: waits.grouped(|row| link_type(&workload.offices[traffic[row].from]), link_words),
            by_size: waits.grouped(
                |row| SIZE_CLASSES.partition_point(|&(most, _)| most < traffic[row].bytes),
                |&class| SIZE_CLASSES[class].1.to_owned(),
            ),
            by_priority: waits.grouped(|row| traffic[row].priority, |priority| priority.name().to_owned()),
            by_outage: waits.grouped(
                |row| outages.touch(&traffic[row], waits.floor[row]),
                |&touched| if touched { "an office was down" } else { "both offices were up" }.to_owned(),
            ),
            step_ms,
            over_time: in_steps_of(step_ms),
            faults: marks(workload),
            relay_load: relay_load(workload, &record.nodes, duration_ms),
            exposure: tally(verdict.exposures.iter().copied())
                .into_iter()
                .map(|(exposure, sharings)| ExposureCount { exposure, sharings })
                .collect(),
            attempts: tally(verdict.attempts.iter().copied()),
            nodes,
        }
    }

    /// The headline figures in words, for the terminal and the top of the page.
    pub fn summary(&self) -> Vec<(&'static str, String)> {
        let states: Vec<_> =
            self.states.iter().map(|(state, count)| format!("{count} {state:?}").to_lowercase()).collect();
        let memory: Vec<_> =
            self.nodes.iter().map(|(kind, used)| format!("{kind} {}", number(used.peak_rss_mb))).collect();
        let [up, down] = [self.office_up_kbit_s, self.office_down_kbit_s].map(number);
        let stall = |stall: &Option<Stall>| stall.as_ref().map_or_else(|| "none".to_owned(), Stall::words);
        let p99s: Vec<_> = self.each_10_s.iter().map(|group| number(group.wait_ms.p99)).collect();
        let mut lines = vec![
            ("messages", format!("{} of {} read ({})", self.read, self.messages, states.join(", "))),
            ("wait, ms", self.wait_ms.words()),
            ("floor, ms", self.floor_ms.words()),
            ("wait / floor", self.wait_over_floor.words()),
            ("longest stall", stall(&self.longest_stall.of_any_pair)),
            ("of small messages", stall(&self.longest_stall.of_small_pairs)),
            ("p99 each 10 s, ms", p99s.join(" ")),
            ("to accepted, ms", self.to_accepted_ms.words()),
            ("uplink bytes a byte", number(self.uplink_bytes_per_message_byte)),
            ("mean office, kbit/s", format!("{up} up, {down} down")),
            ("CPU a message, ms", number(self.cpu_ms_per_message)),
            ("syncs a message", number(self.syncs_per_message)),
            ("peak memory, MB", memory.join(", ")),
            ("jammed frames", self.jammed_frames.to_string()),
        ];
        lines.extend(self.busiest_office.as_ref().map(|office| ("busiest office", office.words())));
        if self.run.lab_cpu_s > 0.0 {
            let ([lag, cpu], inbox) = ([self.run.lab_lag_ms, self.run.lab_cpu_s].map(number), self.run.longest_inbox);
            lines.push(("the lab's clients", format!("p99 {lag} ms late, {cpu} s of CPU, at most {inbox} unread")));
        }
        let Excused { lost, repeated, shared_again, failed_yet_read } = self.excused;
        if self.excused != Excused::default() {
            lines.push((
                "due to lost disks",
                format!(
                    "{lost} lost, {repeated} repeated, {shared_again} shared again, {failed_yet_read} failed yet read"
                ),
            ));
        }
        let Marks { redelivered, redelivered_unseen, maybe_delivered, maybe_delivered_unseen } = self.marks;
        if self.marks != Marks::default() {
            let first = format!("{redelivered} redelivered ({redelivered_unseen} not read before)");
            lines.push((
                "marks",
                format!("{first}, {maybe_delivered} maybe_delivered ({maybe_delivered_unseen} never read)"),
            ));
        }
        if !self.run.reasons.is_empty() {
            let reasons: Vec<_> = self.run.reasons.iter().map(|(reason, count)| format!("{count} {reason}")).collect();
            lines.push(("not delivered", reasons.join(", ")));
        }
        if !self.run.crashes.is_empty() {
            lines.push(("CRASHED", self.run.crashes.join(", ")));
        }
        lines.push(("promises", self.verdict_words()));
        lines
    }

    fn verdict_words(&self) -> String {
        let sharings: usize = self.exposure.iter().map(|count| count.sharings).sum();
        let taps = if self.run.taps_incomplete { "incomplete taps" } else { "the taps" };
        match self.breach_counts.values().sum() {
            0_usize => format!("no breach, with {sharings} sharings judged from {taps}"),
            breaches => format!("{breaches} BREACHED"),
        }
    }
}

fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

const RELAY: &str = "relay";

fn use_by_kind(workload: &Workload, nodes: &[NodeUse]) -> BTreeMap<&'static str, KindUse> {
    let mut kinds = HashMap::new();
    for (office, is_hub) in workload.hubs().into_iter().enumerate() {
        let names = workload.processes_of(Node::Office(office)).map(|process| workload.name_of_process(process));
        // The simulator lists an office of several members under its own name.
        let names = names.chain([workload.offices[office].name.clone()]);
        kinds.extend(names.map(|name| (name, if is_hub { "hub" } else { "field office" })));
    }
    let mut by_kind: BTreeMap<_, KindUse> = BTreeMap::new();
    for node in nodes {
        let used = by_kind.entry(kinds.get(&node.name).copied().unwrap_or(RELAY)).or_default();
        used.count += 1;
        used.cpu_s += node.cpu_s;
        used.peak_rss_mb = used.peak_rss_mb.max(node.peak_rss_mb);
        used.up_bytes = used.up_bytes.saturating_add(node.up_bytes);
        used.down_bytes = used.down_bytes.saturating_add(node.down_bytes);
    }
    by_kind
}

/// In thousandths, so that it can be a key.
fn link_type(office: &Office) -> [u64; 3] {
    [office.up_mbit_s, office.down_mbit_s, office.delay_ms].map(|value| (value * 1e3).round() as u64)
}

fn link_words(link: &[u64; 3]) -> String {
    let [up, down, delay] = link.map(|thousandths| thousandths as f64 / 1e3);
    format!("{up}/{down} Mbit/s, {delay} ms")
}

fn marks(workload: &Workload) -> Vec<Mark> {
    let mark = |fault: &Fault| {
        let (action, target, _) = workload.describe(fault.action);
        Mark { at_ms: fault.at_ms, action, target }
    };
    workload.faults.iter().map(mark).collect()
}

fn relay_load(workload: &Workload, nodes: &[NodeUse], duration_ms: f64) -> Vec<RelayLoad> {
    let rates: HashMap<_, _> = workload.relays.iter().map(|relay| (&relay.name, relay.mbit_s)).collect();
    let load = |node: &NodeUse| {
        let mbit_s = *rates.get(&node.name)?;
        let load = node.up_bytes.max(node.down_bytes) as f64 * 8e-3 / duration_ms.max(1.0) / mbit_s;
        Some(RelayLoad { name: node.name.clone(), mbit_s, load })
    };
    let mut loads: Vec<_> = nodes.iter().filter_map(load).collect();
    loads.sort_by(|a, b| b.load.total_cmp(&a.load));
    loads
}
