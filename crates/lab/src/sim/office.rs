//! What a real office does around its machine: jobs, and a store with group commit.

mod clients;

pub use clients::{Answer, Reader, Request, content};

use super::checker;
use super::context::{Context, Event, Step};
use super::disk::Disk;
use super::events::{MICROSECOND, Nanos, nanos};
use splitmesh_protocol::{
    Content, Corrupt, Done, Keying, MessageId, Office, OfficeConfig, Outgoing, RunId, StartError, Task, Write,
};
use splitmesh_roster::{Identity, OfficeId, Roster};
use splitmesh_sharing::Entropy;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

// From prototypes: 0.25 ms to sync 4 KB and 4 ms for 2 MB, and about 1 GB/s to split or join.
const SYNC: Nanos = 250 * MICROSECOND;
const SYNC_PER_BYTE: Nanos = 2;
const JOB: Nanos = 20 * MICROSECOND;
const JOB_PER_BYTE: Nanos = 1;

/// What can be wrong with an office's own machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MachineFaults {
    pub disk_full: bool,
    pub no_randomness: bool,
    /// Each sync and job takes up to this much longer.
    pub slowness: Duration,
    pub reader: Reader,
}

pub enum OfficeEvent {
    /// The first so many queued operations are on the disk.
    Synced(usize),
    Done(Box<Done>),
    Read,
    Cancel(MessageId),
}

pub struct OfficeNode {
    id: OfficeId,
    pub config: OfficeConfig,
    pub disk: Disk,
    pub snapshot: Option<Disk>,
    pub faults: MachineFaults,
    /// By row. The client keeps trying each until it has an answer.
    pub requests: BTreeMap<usize, Request>,
    pub answers: BTreeMap<usize, Answer>,
    /// Whether the checker is shown every share that leaves.
    thorough: bool,
    process: Option<Process>,
}

/// All that a crash loses.
struct Process {
    office: Office,
    run: RunId,
    queue: VecDeque<Operation>,
    syncing: bool,
    durable_writes: u64,
    cursors: clients::Cursors,
}

enum Operation {
    Accept(usize, Outgoing, Content),
    Collect(MessageId),
    Write(Box<Write>),
    Load(MessageId),
}

impl Operation {
    fn bytes(&self) -> usize {
        match self {
            Self::Accept(_, _, content) => content.body.len(),
            Self::Write(write) => match &**write {
                Write::Deliver { content, .. } => content.body.len(),
                Write::Key { keying, .. } => keying.key.as_bytes().len(),
                _ => 0,
            },
            _ => 0,
        }
    }
}

/// What the machine and the clients are told once a commit is durable.
enum Outcome {
    Accepted(usize, Outgoing, Content),
    Collected(MessageId, Option<u32>),
    Written,
    Loaded(MessageId, Box<Result<(Content, Option<Keying>), Corrupt>>),
}

/// `None` fails.
struct Randomness<'a>(Option<&'a mut fastrand::Rng>);

impl Entropy for Randomness<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), splitmesh_sharing::Error> {
        let failure = || splitmesh_sharing::Error::Entropy("a simulated failure".into());
        self.0.as_mut().map(|random| random.fill(bytes)).ok_or_else(failure)
    }
}

impl OfficeNode {
    pub fn new(id: OfficeId, config: OfficeConfig, thorough: bool) -> Self {
        let (disk, snapshot, faults, requests, answers, process) = Default::default();
        Self { id, config, disk, snapshot, faults, requests, answers, thorough, process }
    }

    pub fn office(&self) -> Option<&Office> {
        Some(&self.process.as_ref()?.office)
    }

    pub fn office_mut(&mut self) -> Option<&mut Office> {
        Some(&mut self.process.as_mut()?.office)
    }

    pub fn start(&mut self, context: &mut Context, identity: &Identity, roster: Roster) -> Result<(), StartError> {
        let (id, disk, run) = (self.id, &self.disk, RunId(context.random.u64(..)));
        let uptime = context.uptime();
        let office = Office::new(identity, roster, self.config.clone(), run, uptime, disk.stored(), disk.running_time)?;
        context.clock_at_start = disk.running_time;
        context.report(checker::report_of_start(id, disk, run, uptime.boot));
        context.trace(|| format!("Office({}) starts run {:016x}", id.0, run.0));
        let cursors = clients::Cursors::new(disk);
        self.process =
            Some(Process { office, run, queue: VecDeque::new(), syncing: false, durable_writes: 0, cursors });
        Ok(())
    }

    pub fn stop(&mut self, context: &mut Context) {
        let queued = self.process.as_ref().map_or(0, |process| process.queue.len());
        let kept = if self.faults.disk_full { 0 } else { context.random.usize(..=queued) };
        if kept < queued {
            context.count("unsynced writes lost");
        }
        self.commit(context, kept);
        self.process = None;
    }

    pub fn handle(&mut self, context: &mut Context, event: OfficeEvent) -> Step {
        let Some(Process { office, .. }) = &mut self.process else { return Ok(()) };
        match event {
            OfficeEvent::Synced(count) => self.synced(context, count)?,
            OfficeEvent::Done(done) => office.on_done(context.clock(), *done),
            OfficeEvent::Read => self.read_inbox(context),
            OfficeEvent::Cancel(id) => {
                office.cancel(context.clock(), id);
                context.report(move |checker| checker.cancelled(id));
            }
        }
        Ok(())
    }

    pub fn watch_frame(&self, context: &mut Context, frame: &[u8]) {
        if let Some(office) = self.office().filter(|_| self.thorough) {
            checker::report_of_frame(office, frame).into_iter().for_each(|report| context.report(report));
        }
    }

    /// Starts the machine's jobs, queues its writes and loads, and commits all that is queued unless a commit is under way.
    pub fn take_tasks(&mut self, context: &mut Context) -> Step {
        let (Some(process), faults) = (&mut self.process, self.faults) else { return Ok(()) };
        while let Some(task) = process.office.poll_task() {
            context.step()?;
            match task {
                Task::Write(write) => process.queue.push_back(Operation::Write(Box::new(write))),
                Task::Load(id) => process.queue.push_back(Operation::Load(id)),
                Task::Work(job) => {
                    let work = JOB + JOB_PER_BYTE * job.bytes() as Nanos;
                    let done = job.run(&mut Randomness((!faults.no_randomness).then_some(&mut context.random)));
                    faults.after_work(context, work, OfficeEvent::Done(Box::new(done)));
                }
            }
        }
        let can_go =
            |operation: &&Operation| !process.syncing && (!faults.disk_full || matches!(operation, Operation::Load(_)));
        let batch = process.queue.iter().take_while(can_go);
        let (count, bytes) = batch.fold((0, 0), |(count, bytes), operation| (count + 1, bytes + operation.bytes()));
        if count > 0 {
            process.syncing = true;
            faults.after_work(context, SYNC + SYNC_PER_BYTE * bytes as Nanos, OfficeEvent::Synced(count));
        }
        Ok(())
    }

    fn synced(&mut self, context: &mut Context, count: usize) -> Step {
        context.step()?;
        for outcome in self.commit(context, count) {
            context.step()?;
            self.announce(context, outcome);
        }
        self.call_reader(context);
        Ok(())
    }

    fn commit(&mut self, context: &mut Context, count: usize) -> Vec<Outcome> {
        let (Some(process), disk) = (&mut self.process, &mut self.disk) else { return Vec::new() };
        process.syncing = false;
        if !self.faults.disk_full {
            disk.running_time = context.clock();
        }
        let apply = |operation| match operation {
            Operation::Accept(row, outgoing, content) => {
                disk.accept(row, outgoing, content.clone());
                Outcome::Accepted(row, outgoing, content)
            }
            Operation::Collect(id) => {
                context.report(move |checker| checker.collected(id, false));
                Outcome::Collected(id, disk.collect(id))
            }
            Operation::Write(write) => {
                context.trace(|| format!("Office({}) stores {}", self.id.0, describe(&write)));
                let report = checker::report_of_write(disk, context.clock(), process.office.roster(), &write);
                report.into_iter().for_each(|report| context.report(report));
                disk.apply(process.run, *write);
                Outcome::Written
            }
            Operation::Load(id) => Outcome::Loaded(id, Box::new(disk.load(id))),
        };
        process.queue.drain(..count).map(apply).collect()
    }

    fn announce(&mut self, context: &mut Context, outcome: Outcome) {
        let (Some(process), now) = (&mut self.process, context.clock()) else { return };
        match outcome {
            Outcome::Accepted(row, outgoing, content) => {
                process.office.on_accepted(now, outgoing, Some(content));
                self.answer(context, row, Some(outgoing.id));
            }
            Outcome::Collected(id, bytes) => {
                bytes.into_iter().for_each(|bytes| process.office.on_collected(now, id, bytes));
                context.report(move |checker| checker.collected(id, true));
            }
            Outcome::Written => {
                process.durable_writes += 1;
                process.office.on_durable(now, process.durable_writes);
            }
            Outcome::Loaded(id, loaded) => process.office.on_loaded(now, id, *loaded),
        }
    }
}

impl MachineFaults {
    fn after_work(self, context: &mut Context, work: Nanos, event: OfficeEvent) {
        let extra = context.random.u64(..=nanos(self.slowness));
        context.events.after(work + extra, Event::Office(context.starts, event));
    }
}

fn describe(write: &Write) -> String {
    match write {
        Write::Key { id, keying, .. } => format!("the key of {id}: {:?}", keying.shape),
        Write::Progress { id, progress } => format!("{id} as {progress:?}"),
        Write::Record { key, value } => format!("{key:x?} = {value:?}"),
        Write::Deliver { id, redelivered, .. } => format!("{id} in its inbox, redelivered: {redelivered}"),
    }
}
