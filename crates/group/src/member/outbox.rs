//! This process's proposals, from `propose` until they are applied.

use crate::entry::{Command, Item, LogId, ProposalId, Session};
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
    has_spread: Notify,
}

#[derive(Default)]
struct Queue {
    proposals: VecDeque<Proposal>,
    /// The sequence of the first of them.
    first: u64,
    /// Those below it have their parcels on a majority of `membership`.
    spread: u64,
    membership: Option<LogId>,
    /// Those below it may be in some leader's log.
    submitted: u64,
}

struct Proposal {
    ticket: u64,
    item: Item,
    parcel: Bytes,
    is_chained: bool,
    /// None once it is withdrawn.
    outcome: Option<Outcome>,
}

pub struct ToSpread {
    pub id: ProposalId,
    pub parcel: Bytes,
    pub may_withdraw: bool,
}

impl Outbox {
    pub fn new(tuning: Arc<Tuning>) -> Self {
        let (queue, session, has_proposals, has_spread) = Default::default();
        Self { tuning, queue, session, has_proposals, has_spread }
    }

    pub fn session(&self) -> Option<Session> {
        *self.session.borrow()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().proposals.is_empty()
    }

    pub fn begin(&self, session: Session) {
        let _queue = self.queue.lock();
        self.session.send_replace(Some(session));
    }

    /// Fails every proposal: with `error`, if it has been submitted.
    pub fn end(&self, error: ProposeError) {
        let mut locked = self.queue.lock();
        self.session.send_if_modified(|session| session.take().is_some());
        let queue = std::mem::take(&mut *locked);
        for (sequence, proposal) in (queue.first..).zip(queue.proposals) {
            let error = if sequence < queue.submitted { error } else { ProposeError::NotServing };
            _ = proposal.outcome.map(|outcome| outcome.send(Err(error)));
        }
    }

    pub fn propose(
        &self,
        ticket: u64,
        body: Bytes,
        parcel: Bytes,
        is_chained: bool,
    ) -> impl Future<Output = Result<(), ProposeError>> + Send + use<> {
        let (outcome, wait) = oneshot::channel();
        if body.len() > self.tuning.longest_body || parcel.len() > self.tuning.longest_parcel {
            _ = outcome.send(Err(ProposeError::NoRoom));
            if is_chained {
                self.end(ProposeError::Unknown);
            }
        } else {
            let mut queue = self.queue.lock();
            if self.session().is_some() {
                let item = Item::Proposal { body, parcel_len: parcel.len() };
                queue.proposals.push_back(Proposal { ticket, item, parcel, is_chained, outcome: Some(outcome) });
                self.has_proposals.notify_one();
            } else {
                _ = outcome.send(Err(ProposeError::NotServing));
            }
        }
        async { wait.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    /// Counts every parcel as unspread again, now under `membership`.
    pub fn spread_anew(&self, membership: Option<LogId>) {
        let mut queue = self.queue.lock();
        (queue.spread, queue.membership) = (queue.first, membership);
    }

    /// The first proposal from `from` on.
    pub async fn next_to_spread(&self, from: ProposalId) -> ToSpread {
        loop {
            {
                let queue = self.queue.lock();
                let sequence = from.sequence.max(queue.first);
                let proposal = queue.proposals.get((sequence - queue.first) as usize);
                if let Some(proposal) = proposal.filter(|_| self.session() == Some(from.session)) {
                    let may_withdraw = !proposal.is_chained && sequence >= queue.submitted;
                    return ToSpread {
                        id: ProposalId { sequence, ..from },
                        parcel: proposal.parcel.clone(),
                        may_withdraw,
                    };
                }
            }
            self.has_proposals.notified().await;
        }
    }

    /// Called in order.
    pub fn note_spread(&self, id: ProposalId, has_room: bool) {
        let mut queue = self.queue.lock();
        let position = id.sequence.checked_sub(queue.first).filter(|_| self.session() == Some(id.session));
        let Some(proposal) = position.and_then(|position| queue.proposals.get_mut(position as usize)) else { return };
        if !has_room {
            (proposal.item, proposal.parcel) = (Item::Withdrawn, Bytes::new());
            _ = proposal.outcome.take().map(|outcome| outcome.send(Err(ProposeError::NoRoom)));
        }
        queue.spread = id.sequence + 1;
        self.has_spread.notify_one();
    }

    /// A batch from `next` on, which is moved past it, with the membership under which it was spread.
    pub async fn next_to_submit(&self, next: &mut ProposalId) -> (Command, Option<LogId>) {
        loop {
            {
                let mut queue = self.queue.lock();
                let first = ProposalId { sequence: next.sequence.max(queue.first), ..*next };
                if first.sequence < queue.spread && self.session() == Some(first.session) {
                    let ready = (first.sequence - queue.first) as usize..(queue.spread - queue.first) as usize;
                    let (mut items, mut weight) = (Vec::new(), 0);
                    for proposal in queue.proposals.range(ready) {
                        items.push(proposal.item.clone());
                        weight += proposal.item.weight() + proposal.parcel.len();
                        if weight >= self.tuning.batch_bytes {
                            break;
                        }
                    }
                    next.sequence = first.sequence + items.len() as u64;
                    queue.submitted = queue.submitted.max(next.sequence);
                    return (Command::Propose { first, items }, queue.membership);
                }
            }
            self.has_spread.notified().await;
        }
    }

    /// Takes out a proposal that is being applied, if it is this process's.
    pub fn take(&self, id: ProposalId) -> Option<(u64, Outcome)> {
        let mut queue = self.queue.lock();
        (self.session() == Some(id.session) && id.sequence == queue.first).then_some(())?;
        let proposal = queue.proposals.pop_front()?;
        queue.first += 1;
        Some((proposal.ticket, proposal.outcome?))
    }
}
