//! `run`: plays a workload on real processes, and drives the offices through their HTTP API alone.

mod args;
mod client;
mod clock;
mod faults;
mod fleet;
mod journal;
mod layout;
mod members;
mod scratch;
mod setup;
mod startup;
mod usage;

pub use args::Args;
pub(crate) use client::bytes_since;

use crate::record::parts::Part;
use crate::record::{Record, RunFacts};
use crate::report;
use crate::workload::{Node, Process, Workload};
use anyhow::{Result, bail};
use client::Clients;
use clock::Clock;
use faults::Network;
use journal::{Event, Journal};
use layout::Layout;
use scratch::Scratch;
use std::sync::Arc;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep_until};

/// From the last look at the nodes' counters to time 0, in which the clients make their first messages.
const LEAD: Duration = Duration::from_millis(300);
const MOST_CLIENT_THREADS: usize = 8;

/// Whether every promise held. One host of several cannot tell, and leaves that to `check`.
pub fn run(args: &Args) -> Result<bool> {
    let workload = Arc::new(Workload::read(&args.workload)?);
    if let Some(name) = &args.one_core {
        anyhow::ensure!(workload.nodes().any(|node| workload.name_of(node) == name), "the workload has no `{name}`");
    }
    let seed = args.seed.map_or_else(getrandom::u64, Ok).map_err(|error| anyhow::anyhow!("no random seed: {error}"))?;
    let layout = Layout::new(&workload, &args.hosts)?;
    let shared_clock = args.hosts.shared_clock()?;
    usage::raise_file_limit()?;
    let mut scratch = Scratch::claim(&args.out, args.data.as_deref().unwrap_or(&args.out), &args.hosts)?;
    let journal = Arc::new(Journal::open(scratch.journal_path().as_deref(), args, seed)?);

    let threads = std::thread::available_parallelism()?.get().min(MOST_CLIENT_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let is_bare = args.no_shaping && !workload.cuts_or_blocks();
    let run = Run { args, workload: workload.clone(), seed, is_bare, layout: &layout, scratch: &scratch, journal };
    // Nodes are started only from here, because each dies with the thread that started it.
    let mut record = runtime.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            record = run.play(shared_clock) => record,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })?;
    drop(runtime);
    record.observed.sort();

    if let Some(start_unix_s) = args.hosts.start_at {
        let (host, hosts_with_offices) = (args.hosts.host, layout.hosts_with_offices());
        let bytes = Part { start_unix_s, host, hosts_with_offices, record }.write(&args.out)?;
        scratch.will_not_resume();
        println!(
            "host {host} left a record of {bytes} bytes: gather every host's in one folder, and run `check` on it"
        );
        return Ok(true);
    }
    // Removing thousands of folders and writing millions of rows need not wait for each other.
    std::thread::scope(|scope| {
        scope.spawn(move || drop(scratch));
        Ok(report::conclude(&workload, &record, &args.out)?.holds())
    })
}

struct Run<'a> {
    args: &'a Args,
    workload: Arc<Workload>,
    seed: u64,
    is_bare: bool,
    layout: &'a Layout,
    scratch: &'a Scratch,
    journal: Arc<Journal>,
}

impl Run<'_> {
    async fn play(&self, shared_clock: Option<Clock>) -> Result<Record> {
        let (workload, began) = (&self.workload, Instant::now());
        let mut network = Network::set_up(self)?;
        let ((apis, own_apis), folders_s) = (self.apis()?, began.elapsed().as_secs_f64());
        startup::bring_up(self, &mut network.fleet, &own_apis, shared_clock.map(|clock| clock.zero - LEAD)).await?;
        let setup_s = began.elapsed().as_secs_f64();
        eprintln!("the network came up in {setup_s:.1} s, of which {folders_s:.1} s went on making its folders");

        if let Some(clock) = shared_clock.filter(|_| self.args.hosts.resume) {
            self.journal.note(Event::Resumed(clock.now_ms()))?;
        }
        let bytes_before = client::bytes_by_purpose(&own_apis).await;
        if let Some(clock) = shared_clock {
            sleep_until(clock.zero - LEAD).await;
        }
        network.fleet.count_from_now();
        if self.journal.lock().counters_at_zero.is_none() {
            self.journal.note(Event::CountersAtZero(network.fleet.counters()))?;
        }
        let lab_cpu_before = usage::of(std::process::id())?.cpu_s;
        let clock = shared_clock.unwrap_or(Clock { zero: Instant::now() + LEAD });

        let clients = Clients::start(workload, self.layout, &apis, &self.journal, clock, self.seed);
        network.play_faults(clock).await?;
        let deadline_ms = workload.last_event_ms().max(workload.last_due_ms() + self.args.drain_s as f64 * 1e3);
        clients.finish(clock.at(deadline_ms), shared_clock.is_some()).await?;
        // A reader on another host may still be emptying their inbox.
        if shared_clock.is_some() && self.layout.processes().any(|process| workload.is_member(process)) {
            sleep_until(Clients::last_read_by(clock.at(deadline_ms))).await;
        }

        let run = RunFacts {
            description: self.description(),
            observe: self.args.observe,
            allows_short: self.args.deployment.sharing == splitmesh_flow::SharingKind::Short,
            end_ms: clock.now_ms(),
            setup_s,
            lab_cpu_s: usage::of(std::process::id())?.cpu_s - lab_cpu_before,
            bytes_by_purpose: client::bytes_since(&bytes_before, &client::bytes_by_purpose(&own_apis).await),
            unplanned_starts: self.unplanned_starts(),
            ..RunFacts::default()
        };
        let mut record = Record { run, ..Record::default() };
        network.fleet.stop_all()?;
        let mut notes = self.journal.lock();
        notes.move_into(&mut record, self.layout.rows(workload));
        network.fleet.gather(notes.counters_at_zero.as_deref().unwrap_or_default(), &mut record)?;
        network.fleet.keep_logs(&self.args.out.join(format!("nodes{}.log", self.args.hosts.suffix())), workload)?;
        Ok(record)
    }

    fn unplanned_starts(&self) -> Vec<(String, f64)> {
        let resumed_ms = &self.journal.lock().resumed_ms;
        let offices = self.layout.processes().filter(|process| matches!(process.node, Node::Office(_)));
        let names = offices.map(|process| self.workload.name_of_process(process));
        names.flat_map(|name| resumed_ms.iter().map(move |&at_ms| (name.clone(), at_ms))).collect()
    }

    fn apis(&self) -> Result<(client::Apis, client::OwnApis)> {
        let hubs = self.workload.hubs();
        let open = |office: usize, processes: &[Process]| {
            let addresses = processes.iter().map(|&process| self.layout.api(process)).collect();
            let mut api = client::Api::new(addresses, &self.token(office), hubs[office])?;
            let is_spread = processes.iter().any(|&process| !self.layout.is_here(process));
            api.nearest = processes.iter().position(|&process| is_spread && self.layout.is_here(process));
            api.sends_to_nearest = self.layout.has_clients_beside_members(office);
            anyhow::Ok(Arc::new(api))
        };
        let (mut apis, mut own_apis) = (client::Apis::new(), client::OwnApis::new());
        for office in self.layout.clients() {
            apis.insert(office, open(office, &Vec::from_iter(self.workload.processes_of(Node::Office(office))))?);
        }
        for process in self.layout.processes() {
            let Node::Office(office) = process.node else { continue };
            let api = if self.workload.is_member(process) { open(office, &[process])? } else { apis[&office].clone() };
            own_apis.insert(process, api);
        }
        Ok((apis, own_apis))
    }

    fn description(&self) -> String {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let shaping = if self.args.no_shaping { "without" } else { "with" };
        let machines = match self.args.hosts.hosts.len() {
            0 | 1 => format!("one machine with {cores} cores"),
            hosts => format!("{hosts} hosts"),
        };
        format!("Real processes on {machines}, {shaping} the workload's delays and link rates.")
    }
}
