//! What a real office does around its machine: a store with group commit, jobs, and its clients.

use super::agenda::{MICROSECOND, Nanos, nanos};
use super::disk::Disk;
use super::world::{Event, Process, Sim};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_protocol::{
    Bundle, Content, Done, MessageId, Office, OfficeConfig, Outgoing, Progress, RunId, StartError, Task, Time, Write,
};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Entropy, payload_len};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

// From the store's and the code's benchmarks: 0.25 ms to sync 4 KB and 4 ms for 2 MB, and about 1 GB/s to code.
const SYNC: Nanos = 250 * MICROSECOND;
const SYNC_PER_BYTE: Nanos = 2;
const JOB: Nanos = 20 * MICROSECOND;
const JOB_PER_BYTE: Nanos = 1;
/// For a reader to list a message and fetch it.
const READ: Nanos = 200 * MICROSECOND;

/// What an office's application does with its inbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reader {
    #[default]
    Collects,
    /// Reads, and leaves the messages in the inbox.
    Peeks,
    Away,
}

/// What can be wrong with an office's own machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ailments {
    pub disk_full: bool,
    pub no_randomness: bool,
    /// Each sync and job takes up to this much longer.
    pub slowness: Duration,
    pub reader: Reader,
}

/// All of an office that outlives a crash.
pub struct Desk {
    pub config: OfficeConfig,
    pub disk: Disk,
    pub snapshot: Option<Disk>,
    pub ailments: Ailments,
    /// Rows that its client keeps trying until it has an answer.
    pub unanswered: BTreeSet<usize>,
    random: fastrand::Rng,
}

impl Desk {
    pub fn new(mut config: OfficeConfig, random: fastrand::Rng) -> Self {
        // Switches for the experiment, so that `sim`, `explore` and the tests all take them.
        let switch = |name| std::env::var(name).map_or(0, |text| text.parse::<u32>().expect("a whole number"));
        (config.bundle_bytes, config.keys_late) = (switch("BUNDLE_KIB") << 10, switch("KEYS_LATE") == 1);
        let (disk, snapshot, ailments, unanswered) = Default::default();
        Self { config, disk, snapshot, ailments, unanswered, random }
    }
}

impl Entropy for Desk {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), splitmesh_sharing::Error> {
        if self.ailments.no_randomness {
            return Err(splitmesh_sharing::Error::Entropy("a simulated failure".into()));
        }
        self.random.fill(bytes);
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Awaited,
    Refused,
    Accepted(MessageId, Nanos),
}

/// What each traffic row's client asked for, and was told.
pub struct Request {
    pub deadline: Duration,
    pub answer: Answer,
}

pub struct OfficeProcess {
    pub office: Office,
    run: RunId,
    next_seq: BTreeMap<usize, u64>,
    /// Rows below this have been handed to this run.
    next_row: usize,
    next_order: u64,
    queue: VecDeque<Operation>,
    syncing: bool,
    durable_writes: u64,
    /// The reader has read the inbox below this position, and asked to collect it below the other.
    read_below: u64,
    collected_below: u64,
}

enum Operation {
    Accept(usize, Outgoing, Content),
    Collect(MessageId),
    Write(Box<Write>),
    Load(Bundle),
}

impl Operation {
    fn bytes(&self) -> Nanos {
        match self {
            Self::Accept(_, _, content) => content.body.len() as Nanos,
            Self::Write(write) => match &**write {
                Write::Deliver { content, .. } => content.body.len() as Nanos,
                Write::Key { keying, .. } => keying.key.as_bytes().len() as Nanos,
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
    Loaded(MessageId, Box<Result<(Content, Option<splitmesh_protocol::Keying>), splitmesh_protocol::Corrupt>>),
}

pub enum OfficeEvent {
    /// The first so many queued operations are on the disk.
    Synced(usize),
    Done(Box<Done>),
    Read,
    Serve,
    Cancel(MessageId),
}

impl Sim {
    pub(super) fn start_office(&mut self, office: usize) -> Result<Process, StartError> {
        let (host, desk, run) = (&mut self.hosts[office], &self.desks[office], RunId(self.random.u64(..)));
        let (disk, roster) = (&desk.disk, host.roster_file.clone());
        let machine = Office::new(&host.identity, roster, desk.config.clone(), run, disk.stored(), disk.running_time)?;
        host.clock_at_start = disk.running_time;
        self.witness.started(office, disk);
        let next_order = disk.sent.len() as u64 + 1;
        self.trace(format_args!("office {office} starts run {:016x}", run.0));
        Ok(Process::Office(Box::new(OfficeProcess {
            office: machine,
            run,
            next_seq: BTreeMap::new(),
            next_row: 0,
            next_order,
            queue: VecDeque::new(),
            syncing: false,
            durable_writes: 0,
            read_below: 0,
            collected_below: 0,
        })))
    }

    pub(super) fn process(&mut self, office: usize) -> Option<&mut OfficeProcess> {
        match &mut self.hosts[office].process {
            Some(Process::Office(process)) => Some(process),
            _ => None,
        }
    }

    pub(super) fn later(&mut self, office: usize, delay: Nanos, event: OfficeEvent) {
        self.agenda.after(delay, Event::Office { office, start: self.hosts[office].starts, event });
    }

    /// As [`Self::later`], on a machine that may be slow.
    fn after_work(&mut self, office: usize, work: Nanos, event: OfficeEvent) {
        let extra = self.random.u64(..=nanos(self.desks[office].ailments.slowness));
        self.later(office, work + extra, event);
    }

    pub(super) fn office_event(&mut self, office: usize, event: OfficeEvent) {
        let now = self.clock(office);
        let Some(process) = self.process(office) else { return };
        match event {
            OfficeEvent::Synced(count) => self.synced(office, count),
            OfficeEvent::Done(done) => process.office.on_done(now, *done),
            OfficeEvent::Read => self.read_inbox(office),
            OfficeEvent::Serve => self.serve_clients(office),
            OfficeEvent::Cancel(id) => {
                process.office.cancel(now, id);
                self.witness.cancelled(id);
            }
        }
        self.drive(office);
    }

    /// False if the office crashed on the way.
    pub(super) fn take_tasks(&mut self, office: usize) -> bool {
        while let Some(task) = self.process(office).and_then(|process| process.office.poll_task()) {
            if !self.survives_step(office) {
                return false;
            }
            match task {
                Task::Write(write) => self.enqueue(office, Operation::Write(Box::new(write))),
                Task::Load(last) => self.enqueue(office, Operation::Load(Bundle { last, members: 1 })),
                Task::LoadBundle(bundle) => self.enqueue(office, Operation::Load(bundle)),
                Task::Work(job) => {
                    let work = JOB + JOB_PER_BYTE * job.bytes() as Nanos;
                    let done = job.run(&mut self.desks[office]);
                    self.after_work(office, work, OfficeEvent::Done(Box::new(done)));
                }
            }
        }
        self.begin_sync(office);
        true
    }

    fn enqueue(&mut self, office: usize, operation: Operation) {
        if let Some(process) = self.process(office) {
            process.queue.push_back(operation);
        }
    }

    fn begin_sync(&mut self, office: usize) {
        let full = self.desks[office].ailments.disk_full;
        let Some(process) = self.process(office).filter(|process| !process.syncing) else { return };
        let possible = process.queue.iter().take_while(|operation| !full || matches!(operation, Operation::Load(_)));
        let (count, bytes) = possible.fold((0, 0), |(count, bytes), operation| (count + 1, bytes + operation.bytes()));
        if count > 0 {
            process.syncing = true;
            self.after_work(office, SYNC + SYNC_PER_BYTE * bytes, OfficeEvent::Synced(count));
        }
    }

    fn synced(&mut self, office: usize, count: usize) {
        if !self.survives_step(office) {
            return;
        }
        let outcomes = self.commit(office, count);
        for outcome in outcomes {
            if !self.survives_step(office) {
                return;
            }
            self.announce(office, outcome);
        }
        if let Some(process) = self.process(office) {
            process.syncing = false;
        }
        self.call_reader(office);
    }

    pub(super) fn keep_some_writes(&mut self, office: usize) {
        let queued = self.process(office).map_or(0, |process| process.queue.len());
        let kept = if self.desks[office].ailments.disk_full { 0 } else { self.random.usize(..=queued) };
        if kept < queued {
            self.witness.mark("unsynced writes lost");
        }
        self.commit(office, kept);
    }

    fn commit(&mut self, office: usize, count: usize) -> Vec<Outcome> {
        let (clock, now_ms) = (self.clock(office), self.ms(self.agenda.now()));
        let Some(Process::Office(process)) = &mut self.hosts[office].process else { return Vec::new() };
        let (desk, witness, trace) = (&mut self.desks[office], &mut self.witness, self.options.trace);
        if !desk.ailments.disk_full {
            desk.disk.running_time = clock;
        }
        let disk = &mut desk.disk;
        let apply = |operation| match operation {
            Operation::Accept(row, outgoing, content) => {
                disk.accept(row, outgoing, content.clone());
                Outcome::Accepted(row, outgoing, content)
            }
            Operation::Collect(id) => {
                witness.collected(id, false);
                Outcome::Collected(id, disk.collect(id))
            }
            Operation::Write(write) => {
                if trace {
                    println!("{now_ms:>12.3}  office {office} stores {}", describe(&write));
                }
                witness.written(disk, clock, process.office.roster().rules(), &write);
                disk.apply(process.run, *write);
                Outcome::Written
            }
            Operation::Load(bundle) => Outcome::Loaded(bundle.last, Box::new(disk.load_bundle(bundle))),
        };
        process.queue.drain(..count).map(apply).collect()
    }

    fn announce(&mut self, office: usize, outcome: Outcome) {
        let now = self.clock(office);
        let Some(process) = self.process(office) else { return };
        match outcome {
            Outcome::Accepted(row, outgoing, content) => {
                process.office.on_accepted(now, outgoing, Some(content));
                self.answer(office, row, Some(outgoing.id));
            }
            Outcome::Collected(id, bytes) => {
                if let Some(bytes) = bytes {
                    process.office.on_collected(now, id, bytes);
                }
                self.witness.collected(id, true);
            }
            Outcome::Written => {
                process.durable_writes += 1;
                process.office.on_durable(now, process.durable_writes);
            }
            Outcome::Loaded(id, loaded) => process.office.on_loaded(now, id, *loaded),
        }
    }

    /// The sending client hands over what this run has not yet had, and the reader looks at the inbox.
    pub(super) fn serve_clients(&mut self, office: usize) {
        let Some(next_row) = self.process(office).map(|process| process.next_row) else { return };
        for row in self.desks[office].unanswered.range(next_row..).copied().collect::<Vec<_>>() {
            let desk = &self.desks[office];
            match desk.disk.by_row.get(&row) {
                Some(&id) => self.answer(office, row, Some(id)),
                None if desk.ailments.disk_full => self.answer(office, row, None),
                None => self.submit(office, row),
            }
        }
        self.call_reader(office);
    }

    fn submit(&mut self, office: usize, row: usize) {
        let message = self.workload.traffic[row];
        let deadline: Time = self.clock(office) + self.requests[row].deadline;
        let content = self.witness.content(row, message.bytes);
        let Some(process) = self.process(office) else { return };
        let next_seq = process.next_seq.entry(message.to).or_default();
        let (from, to) = (OfficeId(office as u32), OfficeId(message.to as u32));
        let id = MessageId { from, to, run: process.run, seq: *next_seq };
        let payload_len = payload_len(&content.envelope, message.bytes) as u32;
        let outgoing = Outgoing {
            id,
            order: process.next_order,
            payload_len,
            deadline,
            keyed: false,
            progress: Progress::Pending,
        };
        (*next_seq, process.next_order, process.next_row) = (id.seq + 1, outgoing.order + 1, row + 1);
        process.queue.push_back(Operation::Accept(row, outgoing, content));
        self.witness.submitted(id, row, message.bytes, deadline);
        self.trace(format_args!("row {row} is {id}"));
        if is_planted(Bug::AcceptBeforeSync) {
            self.answer(office, row, Some(id));
        }
    }

    fn answer(&mut self, office: usize, row: usize, id: Option<MessageId>) {
        if self.desks[office].unanswered.remove(&row) {
            self.requests[row].answer = id.map_or(Answer::Refused, |id| Answer::Accepted(id, self.agenda.now()));
            id.inspect(|&id| self.witness.accepted(id));
        }
    }

    fn call_reader(&mut self, office: usize) {
        let last = self.desks[office].disk.inbox.last_key_value().map(|(position, _)| *position);
        if self.process(office).is_some_and(|process| Some(process.collected_below) <= last) {
            self.after_work(office, READ, OfficeEvent::Read);
        }
    }

    fn read_inbox(&mut self, office: usize) {
        let Some(Process::Office(process)) = &mut self.hosts[office].process else { return };
        let Desk { disk, ailments, .. } = &self.desks[office];
        if ailments.reader != Reader::Away {
            for (position, letter) in disk.inbox.range(process.read_below..) {
                self.witness.shown(process.run, letter);
                process.read_below = position + 1;
            }
        }
        if ailments.reader == Reader::Collects {
            process
                .queue
                .extend(disk.inbox.range(process.collected_below..).map(|(_, letter)| Operation::Collect(letter.id)));
            process.collected_below = process.read_below;
        }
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
