//! This process's proposals, from `propose` until they are applied.
//!
//! Chained proposals that find no room are parked, so that those which would make room can pass. The first of them
//! is offered again from time to time, and the rest follow once it is taken.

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
    pub has_parked: Notify,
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
    parked: VecDeque<Proposal>,
    /// The sequence of the one that was taken out of `parked` to try for room.
    probe: Option<u64>,
    /// Applied, each in the batch of this number, and yet to be matched.
    unmatched: VecDeque<(u64, Outcome)>,
}

impl Queue {
    /// Withdraws every chained proposal from `position` on, to be proposed again later.
    fn park(&mut self, position: usize) {
        for proposal in self.proposals.range_mut(position..).rev().filter(|proposal| proposal.is_chained) {
            self.parked.push_front(std::mem::replace(proposal, Proposal::withdrawn()));
        }
    }
}

struct Proposal {
    ticket: u64,
    item: Item,
    parcel: Bytes,
    is_chained: bool,
    /// None once it is withdrawn.
    outcome: Option<Outcome>,
}

impl Proposal {
    fn withdrawn() -> Self {
        Self { ticket: 0, item: Item::Withdrawn, parcel: Bytes::new(), is_chained: false, outcome: None }
    }
}

pub struct ToSpread {
    pub id: ProposalId,
    pub parcel: Bytes,
    pub may_withdraw: bool,
}

impl Outbox {
    pub fn new(tuning: Arc<Tuning>) -> Self {
        let (queue, session, has_proposals, has_spread, has_parked) = Default::default();
        Self { tuning, queue, session, has_proposals, has_spread, has_parked }
    }

    pub fn session(&self) -> Option<Session> {
        *self.session.borrow()
    }

    pub fn is_empty(&self) -> bool {
        let queue = self.queue.lock();
        queue.proposals.is_empty() && queue.parked.is_empty() && queue.unmatched.is_empty()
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

    /// Fails every proposal: with `error`, if it has been submitted.
    pub fn end(&self, error: ProposeError) {
        let mut locked = self.queue.lock();
        self.session.send_if_modified(|session| session.take().is_some());
        let queue = std::mem::take(&mut *locked);
        queue.unmatched.into_iter().for_each(|(_, outcome)| _ = outcome.send(Err(ProposeError::Unknown)));
        for (sequence, proposal) in (queue.first..).zip(queue.proposals.into_iter().chain(queue.parked)) {
            let error = if sequence < queue.submitted { error } else { ProposeError::NotServing };
            _ = proposal.outcome.map(|outcome| outcome.send(Err(error)));
        }
    }

    pub fn propose(&self, ticket: u64, body: Bytes, parcel: Bytes, is_chained: bool, outcome: Outcome) {
        if body.len() > self.tuning.longest_body || parcel.len() > self.tuning.longest_parcel {
            _ = outcome.send(Err(ProposeError::NoRoom));
            if is_chained {
                self.give_up("a chained proposal is too long");
            }
        } else {
            let mut queue = self.queue.lock();
            if self.session().is_some() {
                let item = Item::Proposal { body, parcel_len: parcel.len() };
                let must_wait = is_chained && (queue.probe.is_some() || !queue.parked.is_empty());
                let line = if must_wait { &mut queue.parked } else { &mut queue.proposals };
                line.push_back(Proposal { ticket, item, parcel, is_chained, outcome: Some(outcome) });
                self.has_proposals.notify_one();
            } else {
                _ = outcome.send(Err(ProposeError::NotServing));
            }
        }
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
                    let may_withdraw = sequence >= queue.submitted;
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
        let queue = &mut *self.queue.lock();
        let position = id.sequence.checked_sub(queue.first).filter(|_| self.session() == Some(id.session));
        let Some(position) = position.map(|position| position as usize) else { return };
        let is_probe = queue.probe.take_if(|probe| *probe == id.sequence).is_some();
        if has_room && is_probe {
            queue.proposals.append(&mut queue.parked);
            self.has_proposals.notify_one();
        } else if !has_room && queue.proposals[position].is_chained {
            queue.park(position);
            queue.probe = None;
            self.has_parked.notify_one();
        } else if !has_room {
            let refused = std::mem::replace(&mut queue.proposals[position], Proposal::withdrawn());
            _ = refused.outcome.map(|outcome| outcome.send(Err(ProposeError::NoRoom)));
        }
        queue.spread = id.sequence + 1;
        self.has_spread.notify_one();
    }

    pub fn offer_parked(&self) {
        let queue = &mut *self.queue.lock();
        if let Some(first) = queue.parked.pop_front_if(|_| queue.probe.is_none()) {
            queue.probe = Some(queue.first + queue.proposals.len() as u64);
            queue.proposals.push_back(first);
            self.has_proposals.notify_one();
        }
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

    /// Gives the ticket of a proposal that is being applied in `batch`, if it is this process's.
    pub fn take(&self, id: ProposalId, batch: u64) -> Option<u64> {
        let mut queue = self.queue.lock();
        (self.session() == Some(id.session) && id.sequence == queue.first).then_some(())?;
        let proposal = queue.proposals.pop_front()?;
        queue.first += 1;
        queue.unmatched.push_back((batch, proposal.outcome?));
        Some(proposal.ticket)
    }

    pub fn confirm(&self, batch: u64) {
        let unmatched = &mut self.queue.lock().unmatched;
        while let Some((_, outcome)) = unmatched.pop_front_if(|(applied_in, _)| *applied_in <= batch) {
            _ = outcome.send(Ok(()));
        }
    }
}
