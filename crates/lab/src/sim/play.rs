//! The `sim` command: plays a workload, and leaves the same record and report as `run`.

use super::events::Nanos;
use super::figures::Figures;
use super::office::Answer;
use super::users::Mail;
use super::world::{Options, Sim, from_ms};
use crate::record::{NodeUse, Received, Record, RunFacts, Sent, State};
use crate::run::bytes_since;
use crate::workload::{Node, Workload};
use crate::{deployment, report};
use anyhow::{Context as _, Result};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::Progress;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

#[derive(Debug, clap::Args)]
pub struct SimArgs {
    /// The workload's folder
    pub workload: PathBuf,
    /// The folder for the record and the reports
    #[arg(long)]
    pub out: PathBuf,
    /// The same seed replays the same run
    #[arg(long)]
    pub seed: u64,
    /// Keep the taps' sightings of one message in this many
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub observe: u32,
    /// How long to wait for messages to settle after the last one was due
    #[arg(long, default_value_t = 120)]
    pub drain_s: u32,
    /// How long to watch the idle network afterwards, for sim.json
    #[arg(long, default_value_t = 300)]
    pub idle_s: u32,
    /// Threads to use, which change nothing in the result
    #[arg(long, default_value = "8")]
    pub jobs: NonZeroUsize,
    /// Make each `kill` a power cut: the node's peers hear nothing until they write to it
    #[arg(long)]
    pub power_cuts: bool,
    /// Microseconds that the first office takes over each frame, in or out, to model a hub that cannot keep up
    #[arg(long, default_value_t = 0)]
    pub first_office_frame_us: u64,
    /// Deal the other offices over shared processors, which take these microseconds over each frame
    #[arg(long, value_delimiter = ',', value_name = "US,..")]
    pub office_processors: Vec<u64>,
    /// The same for the relays
    #[arg(long, value_delimiter = ',', value_name = "US,..")]
    pub relay_processors: Vec<u64>,
    /// After a cut, make TCP resend only when its doubling pause is up, and not at once
    #[arg(long)]
    pub tcp_backoff: bool,
    /// Print each fault, durable write, warning and frame between offices
    #[arg(long)]
    pub trace: bool,
    #[command(flatten)]
    pub deployment: deployment::Options,
}

/// Returns whether every promise held.
pub fn simulate(args: &SimArgs) -> Result<bool> {
    rayon::ThreadPoolBuilder::new().num_threads(args.jobs.get()).build()?.install(|| play_and_report(args))
}

fn play_and_report(args: &SimArgs) -> Result<bool> {
    let started = Instant::now();
    let say = |sim: &Sim, what| eprintln!("{:.0} s, {} events: {what}", started.elapsed().as_secs_f64(), sim.events());
    let workload = Workload::read(&args.workload)?;
    std::fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    let SimArgs { seed, observe, trace, .. } = *args;
    let mut sim = Sim::new(
        &workload,
        Options {
            observe,
            trace,
            deployment: args.deployment.clone(),
            thorough: false,
            parallel: true,
            ..Options::new(seed)
        },
    )?;
    sim.kills_cut_power = args.power_cuts;
    sim.let_tcp_back_off(args.tcp_backoff);
    sim.bring_up();
    say(&sim, "the network is up");
    sim.slow_down(0, Duration::from_micros(args.first_office_frame_us));
    sim.deal_over_processors((1..sim.offices()).map(Node::Office), &args.office_processors);
    sim.deal_over_processors((0..workload.relays.len()).map(Node::Relay), &args.relay_processors);
    sim.play(&workload, Duration::from_secs(args.drain_s.into()))?;
    say(&sim, "the workload is played");

    let (record, mut figures) = (sim.record(), Figures::of(&sim));
    figures.watch_idle(&mut sim, Duration::from_secs(args.idle_s.into()))?;
    say(&sim, "writing the record");
    let verdict = report::conclude(&workload, &record, &args.out)?;
    figures.write(&args.out)?;
    for breach in &sim.checker.breaches {
        println!("BREACH of {}", breach.to_string().escape_debug());
    }
    let holds = verdict.holds() && sim.checker.breaches.is_empty();
    // Freeing millions of links one by one takes longer than a short run.
    std::mem::forget(sim);
    Ok(holds)
}

impl Sim {
    /// In turn, as `run` deals nodes over hosts.
    fn deal_over_processors(&mut self, nodes: impl Iterator<Item = Node> + Clone, frame_us: &[u64]) {
        for (place, us) in frame_us.iter().enumerate() {
            self.share_processor(nodes.clone().skip(place).step_by(frame_us.len()), Duration::from_micros(*us));
        }
    }

    /// Plays the traffic and the faults, until all is settled or `drain` after the last of them.
    pub fn play(&mut self, workload: &Workload, drain: Duration) -> Result<()> {
        let (origin, mut traffic) = (self.checker.origin, workload.traffic.iter().peekable());
        for fault in workload.faults.iter().map(Some).chain([None]) {
            while let Some(message) = traffic.next_if(|message| fault.is_none_or(|fault| message.at_ms < fault.at_ms)) {
                let mail = Mail { channel: message.channel, priority: message.priority, ..Mail::default() };
                self.send_at(origin + from_ms(message.at_ms), message.from, message.to, message.bytes, mail);
            }
            self.run_to(origin + from_ms(fault.map_or(workload.last_due_ms(), |fault| fault.at_ms)));
            fault.map(|fault| self.act(fault.action)).transpose()?;
        }
        self.settle(drain);
        Ok(())
    }

    /// The run so far. Nothing here measures a processor or memory, so those columns are 0.
    pub fn record(&self) -> Record {
        let digests: Vec<[u8; 32]> =
            self.checker.requests.par_iter().map(|request| Sha256::digest(request.body()).into()).collect();
        let sent: Vec<Sent> = digests.into_iter().enumerate().map(|(row, sha256)| self.sent(row, sha256)).collect();
        let name = |office: splitmesh_roster::OfficeId| self.workload.offices[office.0 as usize].name.clone();
        let received = self.checker.readings.iter().map(|reading| Received {
            office: name(reading.id.to),
            from: name(reading.id.from),
            id: reading.id.to_string(),
            sha256: reading.wrong_bytes.as_ref().map_or(sent[reading.row].sha256, |bytes| Sha256::digest(bytes).into()),
            at_ms: self.checker.ms(reading.at),
            redelivered: reading.redelivered,
        });
        let received = received.collect();
        let mut observed = self.checker.observed.clone();
        observed.sort();
        let run = RunFacts {
            description: format!("simulated, with seed {}", self.options.seed),
            observe: self.options.observe,
            allows_short: self.founded().roster.has_allowed_short(),
            has_unlisted_faults: self.has_unlisted_faults,
            end_ms: self.checker.ms(self.now),
            setup_s: Duration::from_nanos(self.checker.origin).as_secs_f64(),
            bytes_by_purpose: bytes_since(&self.bytes_at_origin, &self.bytes_by_purpose()),
            reasons: self.reasons(),
            unplanned_starts: (self.checker.unplanned_starts.iter())
                .map(|&(office, at)| (self.workload.offices[office].name.clone(), self.checker.ms(at)))
                .collect(),
            ..RunFacts::default()
        };
        Record { sent, received, observed, nodes: self.workload.nodes().map(|node| self.node_use(node)).collect(), run }
    }

    fn sent(&self, row: usize, sha256: [u8; 32]) -> Sent {
        let (id, accepted): (String, Option<Nanos>) = match self.answer_to(row) {
            Answer::Accepted(id, at) => (id.to_string(), Some(at)),
            Answer::Awaited | Answer::Refused => (String::new(), None),
        };
        let state = match self.progress(row) {
            None if self.answer_to(row) == Answer::Refused => State::Refused,
            None => State::Unknown,
            Some(Progress::Pending) if self.is_held(row) => State::Held,
            Some(Progress::Pending) if self.activity(row) == Some(Activity::Sending) => State::Sending,
            Some(Progress::Pending) => State::Waiting,
            Some(Progress::Overdue(_) | Progress::Withheld(_)) => State::Overdue,
            Some(Progress::Delivered | Progress::DeliveredButLost | Progress::DeliveredAndForgotten) => {
                State::Delivered
            }
            Some(Progress::Collected | Progress::Rejected) => State::Collected,
            Some(Progress::Failed { .. }) => State::Failed,
        };
        let maybe_delivered = matches!(self.progress(row), Some(Progress::Failed { maybe_delivered: true, .. }));
        Sent { row, id, sha256, accepted_ms: accepted.map(|at| self.checker.ms(at)), state, maybe_delivered }
    }

    fn node_use(&self, node: Node) -> NodeUse {
        let (up, down) = self.pipes(node);
        let jammed = if let Node::Relay(relay) = node { self.relay_node(relay).jammed() } else { 0 };
        let name = self.workload.name_of(node).to_owned();
        NodeUse { name, up_bytes: up.bytes, down_bytes: down.bytes, jammed, ..NodeUse::default() }
    }

    /// By office and purpose, since each office's last start.
    pub(super) fn bytes_by_purpose(&self) -> BTreeMap<usize, BTreeMap<String, u64>> {
        let of_office = |office| {
            let bytes = serde_json::to_value(self.status(office)?.counters.sent_bytes).ok()?;
            Some((office, serde_json::from_value(bytes).ok()?))
        };
        (0..self.offices()).filter_map(of_office).collect()
    }

    /// Why the rows that were not delivered were not.
    fn reasons(&self) -> BTreeMap<String, usize> {
        let reason = |row| match (self.progress(row), self.activity(row)) {
            (Some(Progress::Failed { reason, .. } | Progress::Overdue(reason) | Progress::Withheld(reason)), _)
            | (Some(Progress::Pending), Some(Activity::Waiting(reason))) => Some(reason.code()),
            _ => (self.answer_to(row) == Answer::Refused).then_some("refused with 507"),
        };
        let mut counts = BTreeMap::new();
        for reason in (0..self.workload.traffic.len()).filter_map(reason) {
            *counts.entry(reason.to_owned()).or_default() += 1;
        }
        counts
    }
}
