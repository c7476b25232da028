//! This process's proposals, from the call until they are applied and matched.

use crate::agreed::entry::{Command, Item, ProposalId, Session};
use crate::error::ProposeError;
use crate::tuning::Tuning;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::{Notify, oneshot, watch};

pub type Outcome = oneshot::Sender<Result<(), ProposeError>>;

pub struct Outbox {
    tuning: Arc<Tuning>,
    queue: Mutex<Queue>,
    /// Changes only under the lock of `queue`.
    pub session: watch::Sender<Option<Session>>,
    has_proposals: Notify,
}

#[derive(Default)]
struct Queue {
    proposals: VecDeque<Proposal>,
    /// The sequence of the first of them.
    first: u64,
    /// Those below it may be in some leader's log.
    submitted: u64,
    /// Applied, each in the batch of this number, and yet to be matched.
    unmatched: VecDeque<(u64, Outcome)>,
}

struct Proposal {
    ticket: u64,
    item: Item,
    outcome: Outcome,
}

impl Outbox {
    pub fn new(tuning: Arc<Tuning>) -> Self {
        let (queue, session, has_proposals) = Default::default();
        Self { tuning, queue, session, has_proposals }
    }

    pub fn session(&self) -> Option<Session> {
        *self.session.borrow()
    }

    pub fn is_empty(&self) -> bool {
        let queue = self.queue.lock();
        queue.proposals.is_empty() && queue.unmatched.is_empty()
    }

    pub fn begin(&self, session: Session) {
        let _queue = self.queue.lock();
        self.session.send_replace(Some(session));
    }

    /// Ends the session before the log does, so what was submitted may yet be delivered.
    pub fn give_up(&self, why: &str) {
        if self.session().is_some() {
            tracing::warn!(why, "this member stops serving");
        }
        self.end(ProposeError::Unknown);
    }

    /// Fails every proposal: with `error`, if it has been submitted and not applied.
    pub fn end(&self, error: ProposeError) {
        let mut locked = self.queue.lock();
        self.session.send_if_modified(|session| session.take().is_some());
        let queue = std::mem::take(&mut *locked);
        queue.unmatched.into_iter().for_each(|(_, outcome)| _ = outcome.send(Err(ProposeError::Unknown)));
        for (sequence, proposal) in (queue.first..).zip(queue.proposals) {
            _ = proposal.outcome.send(Err(if sequence < queue.submitted { error } else { ProposeError::NotServing }));
        }
    }

    pub fn propose(&self, ticket: u64, body: Bytes, outcome: Outcome) {
        // Refusing it alone would let later ones overtake it.
        if body.len() > self.tuning.longest_body {
            self.give_up("a proposal is too long");
        }
        let mut queue = self.queue.lock();
        if self.session().is_some() {
            queue.proposals.push_back(Proposal { ticket, item: Item { body }, outcome });
            self.has_proposals.notify_one();
        } else {
            _ = outcome.send(Err(ProposeError::NotServing));
        }
    }

    /// A batch from `next` on, which is moved past it.
    pub async fn next_to_submit(&self, next: &mut ProposalId) -> Command {
        loop {
            {
                let mut queue = self.queue.lock();
                let first = ProposalId { sequence: next.sequence.max(queue.first), ..*next };
                let (mut items, mut weight) = (Vec::new(), 0);
                for proposal in queue.proposals.iter().skip((first.sequence - queue.first) as usize) {
                    items.push(proposal.item.clone());
                    weight += proposal.item.weight();
                    if weight >= self.tuning.batch_bytes {
                        break;
                    }
                }
                if !items.is_empty() && self.session() == Some(first.session) {
                    next.sequence = first.sequence + items.len() as u64;
                    queue.submitted = queue.submitted.max(next.sequence);
                    return Command::Propose { first, items };
                }
            }
            self.has_proposals.notified().await;
        }
    }

    /// Gives the ticket of a proposal that is being applied in `batch`, if it is this process's.
    pub fn take(&self, id: ProposalId, batch: u64) -> Option<u64> {
        let mut queue = self.queue.lock();
        (self.session() == Some(id.session) && id.sequence == queue.first).then_some(())?;
        let proposal = queue.proposals.pop_front()?;
        queue.first += 1;
        queue.unmatched.push_back((batch, proposal.outcome));
        Some(proposal.ticket)
    }

    pub fn confirm(&self, batch: u64) {
        let unmatched = &mut self.queue.lock().unmatched;
        while let Some((_, outcome)) = unmatched.pop_front_if(|(applied_in, _)| *applied_in <= batch) {
            _ = outcome.send(Ok(()));
        }
    }
}
