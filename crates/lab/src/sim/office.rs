//! What a real office does around its machine: jobs, and a store with group commit.

mod clients;
mod commit;
mod log;
mod mailbox;
mod real_store;

pub use clients::{Answer, Reader};
pub use log::{Entry, Log, MemberProcess, Proposal, Proposer};
pub use real_store::{Files, RealStore};

use super::checker;
use super::context::{Context, Event, Line, Step};
use super::disk::Disk;
use super::events::{MICROSECOND, Nanos, nanos};
use super::member::MemberEvent;
use super::request::Request;
use crate::check::Promise;
use splitmesh_flow::Slot;
use splitmesh_protocol::store::{self, Admission, Applied, Change, Command, Limits, Load, Loaded, Stored};
use splitmesh_protocol::{
    Done, HeapScratch, Incarnation, Job, MessageId, Office, OfficeConfig, RoomReporter, StartError, StreamKey, Task,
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
const UNLIMITED: Limits =
    Limits { messages: u64::MAX, bytes: u64::MAX, messages_per_recipient: u64::MAX, bytes_per_recipient: u64::MAX };

/// What can be wrong with an office's own machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MachineFaults {
    /// No write becomes durable.
    pub disk_full: bool,
    /// The bytes that the inbox may hold.
    pub inbox_limit: Option<u64>,
    /// The bytes that the inbox may hold, less those in the outbox.
    pub disk_bytes: Option<u64>,
    /// The bytes that the outbox may hold with its keys and parcels. It takes no new mail meanwhile.
    pub outbox_room: Option<u64>,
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
    Upkeep,
    Cancel(MessageId),
    Proposed(Proposal),
}

pub struct OfficeNode {
    id: OfficeId,
    pub config: OfficeConfig,
    pub disk: Disk,
    pub snapshot: Option<Disk>,
    pub real_store: Option<Box<RealStore>>,
    pub faults: MachineFaults,
    /// By row. The client keeps trying each until it has an answer.
    pub requests: BTreeMap<usize, Request>,
    pub answers: BTreeMap<usize, Answer>,
    /// Whether the checker is shown every share that leaves.
    thorough: bool,
    /// A copy that was started while the office itself runs.
    is_twin: bool,
    /// If it runs as several members: the longest that they and their log take to hear of each other.
    pub member_lag: Option<Nanos>,
    hoard: mailbox::Hoard,
    process: Option<Process>,
}

/// All that a crash loses.
struct Process {
    audience: Audience,
    incarnation: Incarnation,
    queue: VecDeque<Operation>,
    syncing: bool,
    durable_commands: u64,
    inbox_room: RoomReporter,
    cursors: clients::Cursors,
}

/// Who hears of the store.
enum Audience {
    Office(Box<Office>),
    Members(Box<Log>),
}

impl Audience {
    fn office_mut(&mut self) -> Option<&mut Office> {
        if let Self::Office(office) = self { Some(office) } else { None }
    }

    fn log(&mut self) -> Option<&mut Log> {
        if let Self::Members(log) = self { Some(log) } else { None }
    }

    fn roster(&self) -> &Roster {
        match self {
            Self::Office(office) => office.roster(),
            Self::Members(log) => &log.roster,
        }
    }
}

#[derive(Clone, Copy)]
enum Issuer {
    Office,
    Member(Proposer),
    /// The sending client, with the row and when it was handed over.
    Sender(usize, Nanos),
    Client,
}

enum Operation {
    Apply(Issuer, Box<Command>),
    Entry(Entry),
}

impl Operation {
    fn bytes(&self) -> usize {
        let Self::Apply(_, command) = self else { return 0 };
        match &**command {
            Command::Accept(drafts) => drafts.iter().map(|draft| draft.content.body.len()).sum(),
            Command::Stage { piece, .. } => piece.body.len(),
            other => other.content_len(),
        }
    }
}

/// What the machine and the clients are told once a commit is durable.
struct Outcome(Issuer, Applied);

impl Outcome {
    fn of(issuer: Issuer, command: &Command, changes: Vec<Change>) -> Self {
        let is_office = matches!(issuer, Issuer::Office | Issuer::Member(_));
        let by = if is_office { store::Issuer::PlainOffice } else { store::Issuer::Client { is_own: true } };
        let mut applier = store::Applier::default();
        let Ok(_) = applier.apply(by, command, |_| Ok::<_, std::convert::Infallible>(changes));
        Self(issuer, applier.end_batch())
    }
}

/// `None` fails.
struct Randomness<'a>(Option<&'a mut fastrand::Rng>);

impl Entropy for Randomness<'_> {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), splitmesh_sharing::Error> {
        let failure = || splitmesh_sharing::Error::Entropy("a simulated failure".into());
        self.0.as_mut().map(|random| random.fill(bytes)).ok_or_else(failure)
    }

    /// From a generator beside the run's own, which also draws its delays and faults.
    fn secret(&mut self) -> Result<[u8; 32], splitmesh_sharing::Error> {
        let (mut beside, mut secret) = (self.0.as_ref().map(|it| fastrand::Rng::with_seed(!it.get_seed())), [0; 32]);
        Randomness(beside.as_mut()).fill(&mut secret).map(|()| secret)
    }
}

/// Returns how long it takes, and its result.
pub fn run_job(job: Job, random: Option<&mut fastrand::Rng>) -> (Nanos, Box<Done>) {
    (JOB + JOB_PER_BYTE * job.bytes() as Nanos, Box::new(job.run(&mut Randomness(random))))
}

impl Process {
    fn issue(&mut self, issuer: Issuer, command: Command) {
        self.queue.push_back(Operation::Apply(issuer, Box::new(command)));
    }

    fn store_context(&self, office: OfficeId, context: &Context) -> store::Context {
        store::Context {
            office,
            incarnation: self.incarnation,
            now: context.running_time(),
            slept: context.slept,
            heard_time: if let Audience::Office(office) = &self.audience { office.heard_time() } else { None },
            wall_clock: context.wall_clock(),
            limits: UNLIMITED,
        }
    }
}

impl OfficeNode {
    pub fn new(id: OfficeId, config: OfficeConfig, thorough: bool) -> Self {
        let (disk, snapshot, faults, requests, answers, hoard, process) = Default::default();
        Self {
            id,
            config,
            disk,
            snapshot,
            real_store: None,
            faults,
            requests,
            answers,
            thorough,
            is_twin: false,
            member_lag: None,
            hoard,
            process,
        }
    }

    /// A copy of its folder, on a machine with no clients.
    pub fn twin(&self) -> Self {
        let (disk, faults) = (self.disk.clone(), MachineFaults { reader: Reader::Away, ..MachineFaults::default() });
        Self { disk, faults, is_twin: true, ..Self::new(self.id, self.config.clone(), false) }
    }

    pub fn copy_of_disk(&self) -> Disk {
        let files = self.real_store.as_ref().map(|real| real.files().expect("its files can be read").into());
        Disk { files, ..self.disk.clone() }
    }

    /// It must be down.
    pub fn go_back_to(&mut self, mut disk: Disk) {
        let files = disk.files.take().unwrap_or_default();
        self.real_store.iter_mut().for_each(|real| real.go_back_to(&files).expect("its files can be written"));
        self.disk = disk;
    }

    pub fn office(&self) -> Option<&Office> {
        if let Audience::Office(office) = &self.process.as_ref()?.audience { Some(office) } else { None }
    }

    pub fn office_mut(&mut self) -> Option<&mut Office> {
        self.process.as_mut()?.audience.office_mut()
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// From here on a member's process hears of the log. Returns what the store holds now.
    pub fn attach(&mut self, member: MemberProcess, line: Line) -> Stored {
        // The new process has heard no measurement.
        self.process.iter_mut().for_each(|process| process.inbox_room = RoomReporter::default());
        self.process
            .iter_mut()
            .filter_map(|process| process.audience.log())
            .zip([line])
            .for_each(|(log, line)| log.attach(member, line));
        self.disk.tables.stored()
    }

    pub fn start(&mut self, context: &mut Context, identity: &Identity, roster: Roster) -> Result<(), StartError> {
        let (id, incarnation) = (self.id, Incarnation(context.random.u64(..)));
        if self.disk.tables.header.start.is_none() {
            self.disk.tables.header.stream_key = StreamKey(u128::from(incarnation.0).to_le_bytes());
        }
        let mut stored = self.disk.tables.open();
        if let Some(real) = &mut self.real_store {
            let opened = real.open(
                splitmesh_store::Owner { network: roster.network(), office: id },
                identity,
                incarnation,
                stored.header.epoch_state,
            );
            (stored, self.disk.running_time) = opened.expect("a real store opens whole");
            self.disk.tables.header.stream_key = stored.header.stream_key;
        }
        let report = checker::report_of_start(id, &self.disk, &stored, incarnation);
        let (config, now) = (self.config.clone(), self.disk.running_time);
        let audience = match self.member_lag {
            None => Audience::Office(Box::new(
                Office::new(identity, roster, config, (incarnation, !incarnation.0), stored, now)?
                    .with_scratch(HeapScratch)
                    .with_share_log(self.disk.share_log.open(), self.disk.share_log.names()),
            )),
            Some(_) => Audience::Members(Box::new(Log::new(roster))),
        };
        (context.clock_at_start, context.slept) = (self.disk.running_time, Default::default());
        if !self.is_twin {
            context.report(report);
        }
        context.trace(|| format!("Office({}) starts as {:016x}", id.0, incarnation.0));
        let (queue, syncing, durable_commands, cursors) = Default::default();
        let process = Process {
            audience,
            incarnation,
            queue,
            syncing,
            durable_commands,
            inbox_room: RoomReporter::default(),
            cursors,
        };
        let process = self.process.insert(process);
        if self.member_lag.is_some() {
            context.started_at = context.now();
            process.issue(Issuer::Client, Command::Start { key: store::Era::key_hash(identity.public()), salt: None });
            self.commit(context, 1);
        }
        Ok(())
    }

    /// A crash keeps any prefix of the queued writes. A clean stop keeps all, and records that it did.
    pub fn stop(&mut self, context: &mut Context, cleanly: bool) {
        let Some(process) = &mut self.process else { return };
        let cleanly = cleanly && !self.faults.disk_full;
        if cleanly {
            while let Some(task) = process.audience.office_mut().and_then(Office::poll_task) {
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
        self.real_store.iter_mut().for_each(|real| real.close(context.running_time(), cleanly));
        if let (id, false) = (self.id, cleanly || self.is_twin) {
            context.report(move |checker| checker.crashed(id));
        }
    }

    pub fn handle(&mut self, context: &mut Context, event: OfficeEvent) -> Step {
        let Some(process) = &mut self.process else { return Ok(()) };
        match event {
            OfficeEvent::Synced(count) => self.synced(context, count)?,
            OfficeEvent::Done(done) => {
                if let Some(office) = process.audience.office_mut() {
                    office.on_done(context.clock(), *done);
                }
            }
            OfficeEvent::Proposed(Proposal::Apply(proposer, command)) => {
                process.issue(Issuer::Member(proposer), *command)
            }
            OfficeEvent::Proposed(Proposal::Entry(entry)) => process.queue.push_back(Operation::Entry(entry)),
            OfficeEvent::Proposed(Proposal::Load(member, load)) => {
                let loaded = store::load(&mut self.disk.tables, &load).ok();
                if let Some(log) = process.audience.log() {
                    log.tell(context, member, MemberEvent::Loaded(load, loaded));
                }
            }
            OfficeEvent::Loaded(answer) => {
                if let Some(office) = process.audience.office_mut() {
                    office.on_loaded(context.clock(), &answer.0, answer.1);
                }
            }
            OfficeEvent::Upkeep => self.keep_up(context),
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
        while let Some(task) = process.audience.office_mut().and_then(Office::poll_task) {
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
                    let loaded = match self.real_store.as_ref().filter(|_| !self.disk.is_damaged) {
                        Some(real) => real.load(&load),
                        None => store::load(&mut self.disk.tables, &load).ok(),
                    };
                    let loaded = loaded.filter(|_| !fails);
                    if fails {
                        context.count("failed read");
                    }
                    faults.after_work(context, SYNC, OfficeEvent::Loaded(Box::new((load, loaded))));
                }
                Task::Work(job) => {
                    let (work, done) = run_job(job, (!faults.no_randomness).then_some(&mut context.random));
                    faults.after_work(context, work, OfficeEvent::Done(done));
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
        self.keep_up(context);
        self.call_reader(context);
        Ok(())
    }

    pub fn tell_store_time(&mut self, context: &Context) {
        if let Some(Process { audience: Audience::Office(office), .. }) = &mut self.process {
            office.on_store_time(context.clock(), context.running_time());
        }
    }

    fn keep_up(&mut self, context: &mut Context) {
        let real = self.real_store.as_mut().filter(|_| !self.faults.disk_full);
        if let Some(due_in) = real.and_then(|real| real.keep_up(context.running_time())) {
            context.events.after(nanos(due_in), Event::Office(context.starts, OfficeEvent::Upkeep));
        }
        self.tell_limits(context);
    }

    fn tell_limits(&mut self, context: &mut Context) {
        let header = self.disk.tables.header;
        let left_of = |size: Option<u64>, used| size.map_or(u64::MAX, |size| size.saturating_sub(used));
        let room = left_of(self.faults.inbox_limit, header.inbox_bytes)
            .min(left_of(self.faults.disk_bytes, header.inbox_bytes + header.outbox_bytes));
        let Some(process) = &mut self.process else { return };
        process.audience.office_mut().into_iter().for_each(|office| office.set_budget_spent(self.faults.budget_spent));
        let new_room = match self.real_store.as_mut().filter(|real| real.volume.is_some()) {
            Some(real) => real.new_inbox_room(),
            None => process.inbox_room.report(room, &header),
        };
        if let Some(room) = new_room {
            match &mut process.audience {
                Audience::Office(office) => office.set_inbox_room(context.clock(), room),
                Audience::Members(log) => log.tell_all(context, |_| MemberEvent::InboxRoom(room)),
            }
        }
    }

    fn commit(&mut self, context: &mut Context, count: usize) -> Vec<Outcome> {
        let (Some(process), disk) = (&mut self.process, &mut self.disk) else { return Vec::new() };
        process.syncing = false;
        (disk.tables.most_outbox_bytes, disk.tables.is_full) =
            (self.faults.outbox_room, self.faults.outbox_room.is_some());
        if !self.faults.disk_full {
            disk.running_time = context.running_time();
        }
        let (store, mut for_real_store) = (process.store_context(self.id, context), Vec::new());
        let apply = |operation| match operation {
            Operation::Apply(issuer, command) if self.is_twin => {
                if let Command::Key { .. } | Command::KeyPatch(..) | Command::Deliver { .. } | Command::Skip(..) =
                    *command
                {
                    let what = format!("a twin of office {} did not stand down", store.office.0);
                    context.report(move |checker| checker.breach(Promise::ExactlyOnce, what));
                }
                Outcome::of(issuer, &command, store::apply(&mut disk.tables, &store, &command).unwrap_or_default())
            }
            Operation::Entry(entry) => {
                process.audience.log().into_iter().for_each(|log| log.apply(entry));
                Outcome(Issuer::Client, Applied::default())
            }
            Operation::Apply(issuer, command) => {
                let proposer = if let Issuer::Member(proposer) = issuer { Some(proposer) } else { None };
                if process.audience.log().zip(proposer).is_some_and(|(log, by)| !log.admits(context, by, &command)) {
                    return Outcome(issuer, Applied::default());
                }
                let store =
                    store::Context { heard_time: proposer.map_or(store.heard_time, |it| it.heard_time), ..store };
                let changes = commit::apply(disk, context, &store, process.audience.roster(), &command);
                for_real_store.extend(
                    self.real_store.is_some().then(|| (Command::clone(&command), store.heard_time, changes.clone())),
                );
                if let Some(log) = process.audience.log() {
                    log.note(proposer.map(|proposer| proposer.process), &command, &changes);
                }
                if let (Issuer::Sender(row, at), [Change::Accepted(admissions)]) = (issuer, &changes[..])
                    && let [.., Admission::New(message, _)] = admissions[..]
                {
                    context.report(move |checker| checker.admitted(&message, row, at));
                }
                Outcome::of(issuer, &command, changes)
            }
        };
        let outcomes = process.queue.drain(..count).map(apply).collect();
        process.audience.log().into_iter().for_each(|log| log.end_batch(context, &disk.tables));
        if let Some(Err(error)) = self.real_store.as_mut().map(|real| real.commit(&store, &for_real_store)) {
            let what = format!("the real store of office {} differs from the model: {error}", store.office.0);
            context.report(move |checker| checker.breach(Promise::ExactlyOnce, what));
        }
        outcomes
    }

    fn announce(&mut self, context: &mut Context, outcome: Outcome) {
        let (Some(process), now) = (&mut self.process, context.clock()) else { return };
        let (Outcome(issuer, mut applied), mut accepted) = (outcome, None);
        for change in applied.changes() {
            match *change {
                Change::Accepted(ref admissions) => accepted = admissions.last().map(Admission::id),
                Change::Collected(message) => context.report(move |checker| checker.collected(message.id, true)),
                _ => {}
            }
        }
        if let Issuer::Office = issuer {
            process.durable_commands += 1;
            applied.note_durable(process.durable_commands);
        }
        if let Some(office) = process.audience.office_mut() {
            applied.tell(office, now).tell(office, now);
        }
        if let Issuer::Sender(row, _) = issuer {
            self.answer(context, row, accepted);
        }
    }
}

impl MachineFaults {
    fn after_work(self, context: &mut Context, work: Nanos, event: OfficeEvent) {
        let extra = context.random.u64(..=nanos(self.slowness));
        context.events.after(work + extra, Event::Office(context.starts, event));
    }
}
