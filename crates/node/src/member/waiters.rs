//! Who waits for each entry that this process has proposed.

use super::proposal::Proposal;
use crate::runtime::{Announcement, Answer, Failure};
use parking_lot::Mutex;
use splitmesh_protocol::store::{Admission, Change, Content, with_secrets};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use tokio::sync::oneshot;

type Reply = oneshot::Sender<Answer>;

#[derive(Default)]
pub struct Waiters {
    /// By ticket, until the applier or a failure takes it.
    pub proposed: Mutex<HashMap<u64, Proposed>>,
    tickets: AtomicU64,
}

/// Who waits for an entry. `contents` has the body in each of its slots, if that is to be sent on.
pub enum Proposed {
    /// With it, so many of the office's commands are durable.
    Office {
        commands: u64,
        contents: Vec<Option<Content>>,
    },
    Client {
        reply: Option<Reply>,
        memory: Box<dyn Send>,
        contents: Vec<Option<Content>>,
        without_room: Option<Box<Proposal>>,
    },
    Custodian(Sender<()>),
}

impl Waiters {
    pub fn ticket(&self, proposed: Option<Proposed>) -> u64 {
        let ticket = self.tickets.fetch_add(1, Relaxed);
        self.proposed.lock().extend(proposed.map(|proposed| (ticket, proposed)));
        ticket
    }

    /// A new message has only its outline so far. The process that proposed it has the content at hand, and gives it to its
    /// office. Any other loads it when it needs it.
    pub fn fill_in_content(&self, ticket: Option<u64>, changes: &mut [Change], slot_of: impl Fn(u64) -> Option<usize>) {
        let at_hand = |order, outline: Content| {
            let (ticket, proposed) = (ticket?, self.proposed.lock());
            let (Proposed::Office { contents, .. } | Proposed::Client { contents, .. }) = proposed.get(&ticket)? else {
                return None;
            };
            let Content { envelope, body } = contents.get(slot_of(order)?)?.as_ref()?;
            Some(Content { envelope: with_secrets(outline.envelope, envelope), body: body.clone() })
        };
        for change in changes {
            let Change::Accepted(admissions) = change else { continue };
            for admission in admissions {
                if let Admission::New(message, content) = admission {
                    *content = content.take().and_then(|outline| at_hand(message.order, outline));
                }
            }
        }
    }

    /// Takes those who wait for the entries that have these answers. The clients among them are to be answered last.
    pub fn end_waits(&self, answers: Vec<(u64, Answer)>, announcement: &mut Announcement) -> Vec<(Reply, Answer)> {
        let mut replies = Vec::new();
        for (ticket, answer) in answers {
            match self.proposed.lock().remove(&ticket) {
                Some(Proposed::Office { commands, .. }) => announcement.applied.note_durable(commands),
                Some(Proposed::Client { reply, memory, .. }) => {
                    replies.extend(reply.map(|reply| (reply, answer)));
                    announcement.memory.push(memory);
                }
                Some(Proposed::Custodian(done)) => drop(done.send(())),
                None => {}
            }
        }
        replies
    }

    /// The office is not told: its commands fail only when this process leaves the view, and it then drops all that
    /// rests on them.
    pub fn fail(&self, ticket: u64, failure: Failure) {
        let proposed = self.proposed.lock().remove(&ticket);
        if let Some(Proposed::Client { reply: Some(reply), .. }) = proposed {
            let _ = reply.send(Err(failure));
        }
    }
}
