//! An office's two clients: one hands messages over, and one reads and collects them.

use super::{OfficeEvent, OfficeNode, Operation};
use crate::sim::context::{Context, Step};
use crate::sim::disk::Disk;
use crate::sim::events::{MICROSECOND, Nanos};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_protocol::{Content, MessageId, Outgoing, Progress};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, payload_len};
use std::collections::BTreeMap;
use std::time::Duration;

/// For a reader to list a message and fetch it.
const READ: Nanos = 200 * MICROSECOND;

/// What an office's application does with its inbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reader {
    #[default]
    Collects,
    /// Reads, and leaves the messages in the inbox.
    Peeks,
    /// Reads all, and collects some.
    Picks,
    Away,
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub due: Nanos,
    pub to: OfficeId,
    pub bytes: usize,
    /// The bytes follow from this, so nothing has to keep them.
    pub seed: u64,
    pub deadline: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Awaited,
    Refused,
    Accepted(MessageId, Nanos),
}

pub fn content(request: &Request) -> Content {
    let mut body = vec![0; request.bytes];
    fastrand::Rng::with_seed(request.seed).fill(&mut body);
    Content { envelope: Envelope::default(), body: body.into() }
}

/// How far one run has got with its clients.
#[derive(Default)]
pub struct Cursors {
    next_row: usize,
    next_order: u64,
    next_seq: BTreeMap<OfficeId, u64>,
    /// Positions in the inbox.
    read_below: u64,
    collected_below: u64,
}

impl Cursors {
    pub fn new(disk: &Disk) -> Self {
        Self { next_order: disk.sent.len() as u64 + 1, ..Self::default() }
    }
}

impl OfficeNode {
    /// The sending client hands over what is due and this run has not had, and the reader looks at the inbox.
    pub fn serve_clients(&mut self, context: &mut Context) -> Step {
        while let Some(process) = &mut self.process
            && let Some((&row, &request)) = self.requests.range(process.cursors.next_row..).next()
            && request.due <= context.now()
        {
            context.step()?;
            process.cursors.next_row = row + 1;
            match self.disk.by_row.get(&row) {
                Some(&id) => self.answer(context, row, Some(id)),
                None if self.faults.disk_full => self.answer(context, row, None),
                None => self.submit(context, row, request),
            }
        }
        self.call_reader(context);
        Ok(())
    }

    fn submit(&mut self, context: &mut Context, row: usize, request: Request) {
        let Some(process) = &mut self.process else { return };
        let (content, deadline, order) =
            (content(&request), context.clock() + request.deadline, process.cursors.next_order);
        let next_seq = process.cursors.next_seq.entry(request.to).or_default();
        let id = MessageId { from: self.id, to: request.to, run: process.run, seq: *next_seq };
        (*next_seq, process.cursors.next_order) = (id.seq + 1, order + 1);
        let payload_len = payload_len(&content.envelope, request.bytes) as u32;
        let outgoing = Outgoing { id, order, payload_len, deadline, keyed: false, progress: Progress::Pending };
        process.queue.push_back(Operation::Accept(row, outgoing, content));
        context.report(move |checker| checker.submitted(id, row, deadline));
        context.trace(|| format!("row {row} is {id}"));
        if is_planted(Bug::AcceptBeforeSync) {
            self.answer(context, row, Some(id));
        }
    }

    pub(super) fn answer(&mut self, context: &mut Context, row: usize, id: Option<MessageId>) {
        if self.requests.remove(&row).is_some() {
            self.answers.insert(row, id.map_or(Answer::Refused, |id| Answer::Accepted(id, context.now())));
            id.into_iter().for_each(|id| context.report(move |checker| checker.accepted(id)));
        }
    }

    pub(super) fn call_reader(&mut self, context: &mut Context) {
        let last = self.disk.inbox.last_key_value().map(|(position, _)| *position);
        if self.process.as_ref().is_some_and(|process| Some(process.cursors.collected_below) <= last) {
            self.faults.after_work(context, READ, OfficeEvent::Read);
        }
    }

    pub(super) fn read_inbox(&mut self, context: &mut Context) {
        let Some(process) = self.process.as_mut().filter(|_| self.faults.reader != Reader::Away) else { return };
        let first_new = process.cursors.read_below;
        for (position, entry) in self.disk.inbox.range(first_new..) {
            // As the real store does, it counts all that an earlier run stored.
            let (id, content, marked) =
                (entry.id, entry.content.clone(), entry.redelivered || entry.stored_by != process.run);
            context.report(move |checker| checker.shown(id, &content, marked));
            process.cursors.read_below = position + 1;
        }
        if self.faults.reader == Reader::Picks {
            let picked = self.disk.inbox.range(first_new..).filter(|_| context.random.bool());
            process.queue.extend(picked.map(|(_, entry)| Operation::Collect(entry.id)));
        }
        if self.faults.reader == Reader::Collects {
            let read = self.disk.inbox.range(process.cursors.collected_below..);
            process.queue.extend(read.map(|(_, entry)| Operation::Collect(entry.id)));
            process.cursors.collected_below = process.cursors.read_below;
        }
    }
}
