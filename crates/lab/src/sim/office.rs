//! What a real office does around its machine: jobs, and a store with group commit.

mod clients;
mod commit;
mod mailbox;

pub use clients::{Answer, Reader};

use super::checker;
use super::context::{Context, Event, Step};
use super::disk::Disk;
use super::events::{MICROSECOND, Nanos, nanos};
use super::request::Request;
use crate::check::Promise;
use splitmesh_flow::Slot;
use splitmesh_protocol::store::{self, Admission, Change, Command, Limits, Load, Loaded};
use splitmesh_protocol::{Done, Incarnation, MessageId, Office, OfficeConfig, StartError, Task};
use splitmesh_roster::{Identity, OfficeId, Roster};
use splitmesh_sharing::Entropy;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

// From prototypes: 0.25 ms to sync 4 KB and 4 ms for 2 MB, and about 1 GB/s to split or join.
const SYNC: Nanos = 250 * MICROSECOND;
const SYNC_PER_BYTE: Nanos = 2;
const JOB: Nanos = 20 * MICROSECOND;
const JOB_PER_BYTE: Nanos = 1;
const UNLIMITED: Limits =
    Limits { messages: u64::MAX, bytes: u64::MAX, messages_per_recipient: u64::MAX, bytes_per_recipient: u64::MAX };

/// What can be wrong with an office's own machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MachineFaults {
    /// No write becomes durable.
    pub disk_full: bool,
    /// The bytes that the inbox may hold.
    pub inbox_limit: Option<u64>,
    /// The month's bytes are spent, but for those kept for urgent mail.
    pub budget_spent: bool,
    /// The chance that a read of queued messages fails.
    pub failing_reads: f64,
    pub no_randomness: bool,
    /// Each sync and job takes up to this much longer.
    pub slowness: Duration,
    pub reader: Reader,
    /// The chance that, as a mailbox, it drops or alters a parcel.
    pub cheating: f64,
}

pub enum OfficeEvent {
    /// The first so many queued operations are on the disk.
    Synced(usize),
    Done(Box<Done>),
    Loaded(Box<(Load, Option<Loaded>)>),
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
    /// A copy that was started while the office itself runs.
    is_twin: bool,
    hoard: mailbox::Hoard,
    process: Option<Process>,
}

/// All that a crash loses.
struct Process {
    office: Office,
    incarnation: Incarnation,
    queue: VecDeque<Operation>,
    syncing: bool,
    durable_commands: u64,
    inbox_room: u64,
    cursors: clients::Cursors,
}

#[derive(Clone, Copy)]
enum Issuer {
    Office,
    /// The sending client, with the row and when it was handed over.
    Sender(usize, Nanos),
    Client,
}

struct Operation(Issuer, Box<Command>);

impl Operation {
    fn bytes(&self) -> usize {
        match &*self.1 {
            Command::Accept(drafts) => drafts.iter().map(|draft| draft.content.body.len()).sum(),
            other => other.content_len(),
        }
    }
}

/// What the machine and the clients are told once a commit is durable.
struct Outcome(Issuer, Vec<Change>);

/// `None` fails.
struct Randomness<'a>(Option<&'a mut fastrand::Rng>);

impl Entropy for Randomness<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), splitmesh_sharing::Error> {
        let failure = || splitmesh_sharing::Error::Entropy("a simulated failure".into());
        self.0.as_mut().map(|random| random.fill(bytes)).ok_or_else(failure)
    }
}

impl Process {
    fn issue(&mut self, issuer: Issuer, command: Command) {
        self.queue.push_back(Operation(issuer, Box::new(command)));
    }

    fn store_context(&self, context: &Context) -> store::Context {
        let (office, incarnation) = (self.office.id(), self.incarnation);
        store::Context {
            office,
            incarnation,
            now: context.clock(),
            wall_clock: context.wall_clock(),
            limits: UNLIMITED,
        }
    }
}

impl OfficeNode {
    pub fn new(id: OfficeId, config: OfficeConfig, thorough: bool) -> Self {
        let (disk, snapshot, faults, requests, answers, hoard, process) = Default::default();
        Self { id, config, disk, snapshot, faults, requests, answers, thorough, is_twin: false, hoard, process }
    }

    /// A copy of its folder, on a machine with no clients.
    pub fn twin(&self) -> Self {
        let (disk, faults) = (self.disk.clone(), MachineFaults { reader: Reader::Away, ..MachineFaults::default() });
        Self { disk, faults, is_twin: true, ..Self::new(self.id, self.config.clone(), false) }
    }

    pub fn office(&self) -> Option<&Office> {
        Some(&self.process.as_ref()?.office)
    }

    pub fn office_mut(&mut self) -> Option<&mut Office> {
        Some(&mut self.process.as_mut()?.office)
    }

    pub fn start(&mut self, context: &mut Context, identity: &Identity, roster: Roster) -> Result<(), StartError> {
        let (id, incarnation, stored) = (self.id, Incarnation(context.random.u64(..)), self.disk.tables.open());
        let report = checker::report_of_start(id, &self.disk, &stored, incarnation);
        let mut office =
            Office::new(identity, roster, self.config.clone(), incarnation, stored, self.disk.running_time)?;
        splitmesh_node::scratch::attach(&mut office, self.config.memory_bytes, &std::env::temp_dir())
            .expect("a scratch file");
        context.clock_at_start = self.disk.running_time;
        if !self.is_twin {
            context.report(report);
        }
        context.trace(|| format!("Office({}) starts as {:016x}", id.0, incarnation.0));
        let (queue, syncing, durable_commands, cursors) = Default::default();
        self.process =
            Some(Process { office, incarnation, queue, syncing, durable_commands, inbox_room: u64::MAX, cursors });
        Ok(())
    }

    /// A crash keeps any prefix of the queued writes. A clean stop keeps all, and records that it did.
    pub fn stop(&mut self, context: &mut Context, cleanly: bool) {
        let Some(process) = &mut self.process else { return };
        let cleanly = cleanly && !self.faults.disk_full;
        if cleanly {
            while let Some(task) = process.office.poll_task() {
                if let Task::Apply(command) = task {
                    process.issue(Issuer::Office, command);
                }
            }
            process.issue(Issuer::Client, Command::Stop);
        }
        let queued = process.queue.len();
        let kept = match (cleanly, self.faults.disk_full) {
            (true, _) => queued,
            (false, true) => 0,
            (false, false) => context.random.usize(..=queued),
        };
        if kept < queued {
            context.count("unsynced writes lost");
        }
        self.commit(context, kept);
        self.process = None;
        if let (id, false) = (self.id, cleanly || self.is_twin) {
            context.report(move |checker| checker.crashed(id));
        }
    }

    pub fn handle(&mut self, context: &mut Context, event: OfficeEvent) -> Step {
        let Some(process) = &mut self.process else { return Ok(()) };
        match event {
            OfficeEvent::Synced(count) => self.synced(context, count)?,
            OfficeEvent::Done(done) => process.office.on_done(context.clock(), *done),
            OfficeEvent::Loaded(answer) => process.office.on_loaded(context.clock(), &answer.0, answer.1),
            OfficeEvent::Read => self.read_inbox(context),
            OfficeEvent::Cancel(id) => process.issue(Issuer::Client, Command::Cancel(id)),
        }
        Ok(())
    }

    pub fn watch_frame(&self, context: &mut Context, first: Slot, frame: &[u8]) {
        if let Some(office) = self.office().filter(|_| self.thorough || self.is_twin) {
            checker::report_of_frame(office, first, frame, self.is_twin)
                .into_iter()
                .for_each(|report| context.report(report));
        }
    }

    /// Starts the machine's jobs and loads, queues its commands, and commits the queue unless a commit is under way.
    pub fn take_tasks(&mut self, context: &mut Context) -> Step {
        let (Some(process), faults) = (&mut self.process, self.faults) else { return Ok(()) };
        while let Some(task) = process.office.poll_task() {
            context.step()?;
            match task {
                Task::Apply(mut command) => {
                    if self.thorough {
                        self.hoard.tamper(context, &mut command, faults.cheating);
                    }
                    process.issue(Issuer::Office, command);
                }
                Task::Load(load) => {
                    // Commits may overtake it, so its answer can be out of date.
                    let fails = context.random.f64() < faults.failing_reads;
                    let loaded = store::load(&mut self.disk.tables, &load).ok().filter(|_| !fails);
                    if fails {
                        context.count("failed read");
                    }
                    faults.after_work(context, SYNC, OfficeEvent::Loaded(Box::new((load, loaded))));
                }
                Task::Work(job) => {
                    let work = JOB + JOB_PER_BYTE * job.bytes() as Nanos;
                    let done = job.run(&mut Randomness((!faults.no_randomness).then_some(&mut context.random)));
                    faults.after_work(context, work, OfficeEvent::Done(Box::new(done)));
                }
            }
        }
        let batch = process.queue.iter().filter(|_| !process.syncing && !faults.disk_full);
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
        self.tell_limits(context);
        self.call_reader(context);
        Ok(())
    }

    fn tell_limits(&mut self, context: &Context) {
        let used = self.disk.tables.header.inbox_bytes;
        let room = self.faults.inbox_limit.map_or(u64::MAX, |limit| limit.saturating_sub(used));
        let Some(process) = &mut self.process else { return };
        process.office.set_budget_spent(self.faults.budget_spent);
        if std::mem::replace(&mut process.inbox_room, room) != room {
            process.office.set_inbox_room(context.clock(), room);
        }
    }

    fn commit(&mut self, context: &mut Context, count: usize) -> Vec<Outcome> {
        let (Some(process), disk) = (&mut self.process, &mut self.disk) else { return Vec::new() };
        process.syncing = false;
        if !self.faults.disk_full {
            disk.running_time = context.clock();
        }
        let store = process.store_context(context);
        let apply = |operation| match operation {
            Operation(issuer, command) if self.is_twin => {
                if let Command::Key { .. } | Command::Deliver { .. } | Command::Skip(..) = *command {
                    let what = format!("a twin of office {} did not stand down", store.office.0);
                    context.report(move |checker| checker.breach(Promise::ExactlyOnce, what));
                }
                Outcome(issuer, store::apply(&mut disk.tables, &store, &command).unwrap_or_default())
            }
            Operation(issuer, command) => {
                let changes = commit::apply(disk, context, &store, process.office.roster(), &command);
                if let (Issuer::Sender(row, at), [Change::Accepted(admissions)]) = (issuer, &changes[..])
                    && let [Admission::New(message, _)] = admissions[..]
                {
                    context.report(move |checker| checker.admitted(&message, row, at));
                }
                Outcome(issuer, changes)
            }
        };
        process.queue.drain(..count).map(apply).collect()
    }

    fn announce(&mut self, context: &mut Context, outcome: Outcome) {
        let (Some(process), now) = (&mut self.process, context.clock()) else { return };
        let Outcome(issuer, changes) = outcome;
        let mut accepted = None;
        for change in changes {
            match change {
                Change::Accepted(ref admissions) => accepted = admissions.first().map(Admission::id),
                Change::Collected(message) => context.report(move |checker| checker.collected(message.id, true)),
                _ => {}
            }
            process.office.on_change(now, change);
        }
        match issuer {
            Issuer::Office => {
                process.durable_commands += 1;
                process.office.on_durable(now, process.durable_commands);
            }
            Issuer::Sender(row, _) => self.answer(context, row, accepted),
            Issuer::Client => {}
        }
    }
}

impl MachineFaults {
    fn after_work(self, context: &mut Context, work: Nanos, event: OfficeEvent) {
        let extra = context.random.u64(..=nanos(self.slowness));
        context.events.after(work + extra, Event::Office(context.starts, event));
    }
}
