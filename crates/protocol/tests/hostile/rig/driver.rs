//! An office with its store in memory.

use super::scratch::ScratchDisk;
use splitmesh_flow::Slot;
use splitmesh_protocol::store::{
    self, Admission, Change, Command, Content, Context, Draft, Limits, MemoryTables, Sent,
};
use splitmesh_protocol::{Incarnation, LinkId, Machine, MessageId, Office, OfficeConfig, Task, Time, Warning};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::Founded;
use splitmesh_sharing::{Entropy, Envelope, Error};
use std::collections::BTreeMap;

const UNLIMITED: Limits =
    Limits { messages: u64::MAX, bytes: u64::MAX, messages_per_recipient: u64::MAX, bytes_per_recipient: u64::MAX };

pub struct Seeded(pub fastrand::Rng);

impl Entropy for Seeded {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.fill(bytes);
        Ok(())
    }
}

/// Its bytes depend on `number`, so that a mix-up shows.
pub fn content(number: u64, len: usize) -> Content {
    Content { envelope: Envelope::default(), body: vec![number as u8; len].into() }
}

pub struct Driver {
    pub office: Office,
    _scratch: ScratchDisk,
    pub warnings: Vec<Warning>,
    pub dispatches: Vec<splitmesh_protocol::Dispatch>,
    pub links: BTreeMap<Slot, LinkId>,
    pub due: Time,
    pub tables: MemoryTables,
    /// All that was ever accepted, as the store completed it, and all that was ever delivered.
    pub accepted: Vec<(MessageId, Content)>,
    pub inbox: Vec<(MessageId, Content)>,
    /// While it is set, none of the office's commands is applied.
    pub disk_stalled: bool,
    pub unsynced: Vec<Command>,
    pub durable_commands: u64,
    pub sent_bytes: usize,
    incarnation: Incarnation,
    entropy: Seeded,
}

impl Driver {
    pub fn new(network: &Founded, index: usize, config: OfficeConfig) -> Self {
        Self::on(MemoryTables::default(), network, index, config)
    }

    pub fn on(mut tables: MemoryTables, network: &Founded, index: usize, config: OfficeConfig) -> Self {
        let starts = tables.header.start.map_or(0, |last| last.number + 1);
        let (incarnation, roster) = (Incarnation(1000 + index as u64 + 10 * starts), network.roster.clone());
        let scratch = ScratchDisk::default();
        Self {
            office: Office::new(&network.offices[index], roster, config, (incarnation, 7), tables.open(), Time::ZERO)
                .unwrap()
                .with_scratch(scratch.clone()),
            _scratch: scratch,
            warnings: Vec::new(),
            dispatches: Vec::new(),
            links: BTreeMap::new(),
            due: Time::ZERO,
            tables,
            accepted: Vec::new(),
            inbox: Vec::new(),
            disk_stalled: false,
            unsynced: Vec::new(),
            durable_commands: 0,
            sent_bytes: 0,
            incarnation,
            entropy: Seeded(fastrand::Rng::with_seed(incarnation.0)),
        }
    }

    /// In every other second it comes as a hub's link threads would pass it on.
    pub fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        match self.office.tag_checker().check(frame).filter(|_| now.as_secs().is_multiple_of(2)) {
            Some(checked) => self.office.on_checked_frame(now, link, &checked),
            None => self.office.on_frame(now, link, frame),
        }
    }

    pub fn accept(&mut self, now: Time, to: OfficeId, len: usize) -> MessageId {
        self.accept_content(now, to, content(self.accepted.len() as u64, len))
    }

    pub fn accept_content(&mut self, now: Time, to: OfficeId, mut content: Content) -> MessageId {
        content.salt_with(Some([self.accepted.len() as u8; 16]));
        self.apply(
            now,
            &Command::Accept(vec![Draft {
                to,
                content,
                deadline: Time::from_secs(604_800),
                retry: None,
                payer: Default::default(),
            }]),
        );
        self.accepted.last().unwrap().0
    }

    pub fn sent(&self, id: MessageId) -> &Sent {
        &self.tables.sent[&id]
    }

    pub fn received_from(&self, from: OfficeId) -> Vec<(MessageId, Content)> {
        self.inbox.iter().filter(|(id, _)| id.from == from).cloned().collect()
    }

    /// Returns whether the office was told anything.
    pub fn do_tasks(&mut self, now: Time) -> bool {
        let mut told = false;
        while let Some(task) = self.office.poll_task() {
            told |= !matches!(task, Task::Apply(_));
            match task {
                Task::Apply(command) => self.unsynced.push(command),
                Task::Work(job) => self.office.on_done(now, job.run(&mut self.entropy)),
                Task::Load(load) => {
                    self.office.on_loaded(now, &load, Some(store::load(&mut self.tables, &load).unwrap()))
                }
            }
        }
        if !self.disk_stalled && !self.unsynced.is_empty() {
            for command in std::mem::take(&mut self.unsynced) {
                self.apply(now, &command);
                self.durable_commands += 1;
            }
            self.office.on_durable(now, self.durable_commands);
            told = true;
        }
        told
    }

    /// The store refuses a second key for a message, and a delivery out of order.
    pub fn apply(&mut self, now: Time, command: &Command) {
        let (office, incarnation, received) = (self.office.id(), self.incarnation, self.tables.header.received);
        let context = Context {
            office,
            incarnation,
            now,
            slept: Time::ZERO,
            heard_time: None,
            wall_clock: now,
            limits: UNLIMITED,
        };
        for change in store::apply(&mut self.tables, &context, command).unwrap() {
            if let Change::Accepted(admissions) = &change
                && let [Admission::New(message, Some(content))] = &admissions[..]
            {
                self.accepted.push((message.id, content.clone()));
            }
            self.office.on_change(now, change);
        }
        if let Command::Deliver { id, content, .. } = command
            && self.tables.header.received > received
        {
            self.inbox.push((*id, content.clone()));
        }
        self.due = now;
    }
}
