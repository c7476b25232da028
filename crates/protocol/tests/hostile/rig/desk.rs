//! An office with a store in memory.

use splitmesh_flow::Slot;
use splitmesh_protocol::wire::Uptime;
use splitmesh_protocol::{Content, Keying, LinkId, MessageId, Office, OfficeConfig, Outgoing, Progress};
use splitmesh_protocol::{RunId, Stored, Task, Time, Write};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::Founded;
use splitmesh_sharing::{Entropy, Envelope, Error, payload_len};
use std::collections::BTreeMap;

pub struct Seeded(pub fastrand::Rng);

impl Entropy for Seeded {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.fill(bytes);
        Ok(())
    }
}

/// Its bytes depend on its number, so that a mix-up shows.
pub fn content(seq: u64, len: usize) -> Content {
    Content { envelope: Envelope::default(), body: vec![seq as u8; len].into() }
}

pub struct Row {
    pub content: Content,
    pub keying: Option<Keying>,
    pub progress: Progress,
}

pub struct Desk {
    pub office: Office,
    pub links: BTreeMap<Slot, LinkId>,
    pub due: Time,
    pub outbox: BTreeMap<MessageId, Row>,
    pub inbox: Vec<(MessageId, Content)>,
    /// While it is set, no write becomes durable.
    pub disk_stalled: bool,
    pub unsynced: Vec<Write>,
    pub sent_bytes: usize,
    run: RunId,
    next_seq: BTreeMap<OfficeId, u64>,
    entropy: Seeded,
}

impl Desk {
    pub fn new(network: &Founded, index: usize, config: OfficeConfig) -> Self {
        let (run, roster) = (RunId(1000 + index as u64), network.roster.clone());
        let (identity, uptime) = (&network.offices[index], Uptime { boot: 77, ms: 1 });
        Self {
            office: Office::new(identity, roster, config, run, uptime, Stored::default(), Time::ZERO).unwrap(),
            links: BTreeMap::new(),
            due: Time::ZERO,
            outbox: BTreeMap::new(),
            inbox: Vec::new(),
            disk_stalled: false,
            unsynced: Vec::new(),
            sent_bytes: 0,
            run,
            next_seq: BTreeMap::new(),
            entropy: Seeded(fastrand::Rng::with_seed(run.0)),
        }
    }

    pub fn accept(&mut self, now: Time, to: OfficeId, len: usize) -> MessageId {
        let next_seq = self.next_seq.entry(to).or_default();
        let id = MessageId { from: self.office.id(), to, run: self.run, seq: *next_seq };
        *next_seq += 1;
        let (content, progress) = (content(id.seq, len), Progress::Pending);
        let (order, payload_len) = (self.outbox.len() as u64, payload_len(&content.envelope, len) as u32);
        let outgoing = Outgoing { id, order, payload_len, deadline: Time::from_secs(604_800), keyed: false, progress };
        self.outbox.insert(id, Row { content, keying: None, progress });
        self.office.on_accepted(now, outgoing, None);
        self.due = now;
        id
    }

    pub fn received_from(&self, from: OfficeId) -> Vec<(MessageId, Content)> {
        self.inbox.iter().filter(|(id, _)| id.from == from).cloned().collect()
    }

    /// Returns whether the office was told anything.
    pub fn do_tasks(&mut self, now: Time) -> bool {
        let mut told = false;
        while let Some(task) = self.office.poll_task() {
            told |= !matches!(task, Task::Write(_));
            match task {
                Task::Write(write) => self.write(write),
                Task::Work(job) => self.office.on_done(now, job.run(&mut self.entropy)),
                Task::Load(id) => {
                    let Row { content, keying, .. } = &self.outbox[&id];
                    self.office.on_loaded(now, id, Ok((content.clone(), keying.clone())));
                }
            }
        }
        if !self.disk_stalled && !self.unsynced.is_empty() {
            for write in std::mem::take(&mut self.unsynced) {
                if let Write::Deliver { id, content, .. } = write {
                    self.inbox.push((id, content));
                }
            }
            self.office.on_durable(now, self.office.writes_issued());
            told = true;
        }
        told
    }

    fn write(&mut self, write: Write) {
        match &write {
            Write::Key { id, keying, .. } => {
                let earlier = self.outbox.get_mut(id).unwrap().keying.replace(keying.clone());
                assert!(earlier.is_none(), "{id} was keyed twice");
            }
            Write::Progress { id, progress } => {
                let was = std::mem::replace(&mut self.outbox.get_mut(id).unwrap().progress, *progress);
                let is_undone = was == Progress::Delivered && matches!(progress, Progress::Failed { .. });
                assert!(!was.is_settled() && !is_undone, "{id} went from {was:?} to {progress:?}");
            }
            Write::Record { .. } | Write::Deliver { .. } => {}
        }
        self.unsynced.push(write);
    }
}
