//! An office's two clients: one hands messages over, and one reads and collects them.

use super::{Issuer, OfficeEvent, OfficeNode};
use crate::sim::context::{Context, Step};
use crate::sim::events::{MICROSECOND, Nanos};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_protocol::store::{Command, Content, Received};
use splitmesh_protocol::{MessageId, Stream};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

/// For a reader to list a message and fetch it.
const READ: Nanos = 200 * MICROSECOND;

/// What an office's application does with its inbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reader {
    #[default]
    Collects,
    /// Reads, and leaves the messages in the inbox.
    Peeks,
    /// Reads all, and collects every second one.
    Picks,
    Away,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Awaited,
    Refused,
    Accepted(MessageId, Nanos),
}

/// How far one incarnation has got with its clients.
#[derive(Default)]
pub struct Cursors {
    next_row: usize,
    handed_over: BTreeMap<OfficeId, u64>,
    /// The rest are orders in the inbox.
    listed_below: u64,
    /// Listed, but damaged or behind a damaged one of its channel.
    unread: BTreeSet<u64>,
    uncollected: BTreeSet<u64>,
}

impl OfficeNode {
    /// The sending client hands over what is due and this incarnation has not had, and the reader looks at the inbox.
    pub fn serve_clients(&mut self, context: &mut Context) -> Step {
        while let Some(process) = &mut self.process
            && let Some((&row, &request)) = self.requests.range(process.cursors.next_row..).next()
            && request.due <= context.now()
        {
            context.step()?;
            process.cursors.next_row = row + 1;
            if self.faults.disk_full && !self.disk.has_accepted(&request.draft(row)) {
                self.answer(context, row, None);
                continue;
            }
            for command in request.commands(row, process.incarnation) {
                let issuer =
                    if command.drafts().is_some() { Issuer::Sender(row, context.now()) } else { Issuer::Client };
                process.issue(issuer, command);
            }
            if is_planted(Bug::AcceptBeforeSync) && !self.disk.has_accepted(&request.draft(row)) {
                let next_seq = process.cursors.handed_over.entry(request.to).or_default();
                let id = MessageId { from: self.id, to: request.to, incarnation: process.incarnation, seq: *next_seq };
                *next_seq += 1;
                self.answer(context, row, Some(id));
            }
        }
        self.tell_limits(context);
        self.call_reader(context);
        Ok(())
    }

    pub(super) fn answer(&mut self, context: &mut Context, row: usize, id: Option<MessageId>) {
        if self.requests.remove(&row).is_some() {
            self.answers.insert(row, id.map_or(Answer::Refused, |id| Answer::Accepted(id, context.now())));
            id.into_iter().for_each(|id| context.report(move |checker| checker.accepted(id)));
        }
    }

    /// The application gives up on a message that it cannot read.
    pub fn discard(&mut self, id: MessageId) {
        self.process.iter_mut().for_each(|process| process.issue(Issuer::Client, Command::Collect(vec![id])));
    }

    pub fn reject(&mut self, id: MessageId, words: &str) {
        let reject = Command::Reject(vec![id], words.into());
        self.process.iter_mut().for_each(|process| process.issue(Issuer::Client, reject.clone()));
    }

    pub(super) fn call_reader(&mut self, context: &mut Context) {
        let Some(Cursors { listed_below, unread, uncollected, .. }) =
            self.process.as_ref().map(|process| &process.cursors)
        else {
            return;
        };
        let has_work = self.disk.tables.inbox.range(listed_below..).next().is_some()
            || !unread.is_empty()
            || (self.faults.reader == Reader::Collects && !uncollected.is_empty());
        if has_work {
            self.faults.after_work(context, READ, OfficeEvent::Read);
        }
    }

    pub(super) fn read_inbox(&mut self, context: &mut Context) {
        let Some(process) = self.process.as_mut().filter(|_| self.faults.reader != Reader::Away) else { return };
        let inbox = &self.disk.tables.inbox;
        let listed = inbox.range(process.cursors.listed_below..).map(|(order, _)| order);
        process.cursors.unread.extend(listed);
        process.cursors.listed_below = self.disk.tables.header.received + 1;

        let (mut held_up, mut collected) = (BTreeSet::<(OfficeId, Stream)>::new(), Vec::new());
        for order in std::mem::take(&mut process.cursors.unread) {
            let Some(Received { message, .. }) = inbox.get(&order).filter(|it| !it.message.is_inner_piece()) else {
                continue;
            };
            let (id, channel) = (message.id, (message.id.from, message.stream));
            let pieces = self.disk.tables.pieces(id);
            let Some(content) = join(&pieces).filter(|_| !held_up.contains(&channel)) else {
                for unreadable in pieces.iter().filter(|piece| piece.content.is_none() && !piece.message.damaged) {
                    process.issue(Issuer::Client, Command::MarkDamaged(unreadable.message.id));
                }
                held_up.insert(channel);
                process.cursors.unread.insert(order);
                continue;
            };
            let marked = message.is_redelivered(process.incarnation);
            context.report(move |checker| checker.shown(id, &content, marked));
            if self.faults.reader == Reader::Picks && order % 2 == 0 {
                collected.push(id);
            } else {
                process.cursors.uncollected.insert(order);
            }
        }
        if self.faults.reader == Reader::Collects {
            let read = std::mem::take(&mut process.cursors.uncollected).into_iter();
            collected.extend(read.filter_map(|order| Some(inbox.get(&order)?.message.id)));
        }
        if !collected.is_empty() {
            process.issue(Issuer::Client, Command::Collect(collected));
        }
    }
}

/// `None` if any piece is damaged.
fn join(pieces: &[&Received]) -> Option<Content> {
    let contents: Vec<&Content> = pieces.iter().map(|piece| piece.content.as_ref()).collect::<Option<_>>()?;
    match contents[..] {
        [only] => Some(only.clone()),
        _ => {
            let bodies: Vec<&[u8]> = contents.iter().map(|content| &content.body[..]).collect();
            Some(Content { envelope: contents.last()?.envelope.clone(), body: bodies.concat().into() })
        }
    }
}
