//! Grants and ends the leases on the inbox's queues. A keyed claim is never undone, since its repeat may have been answered.
//!
//! A proposer only searches for queues, so a stale view can cost it a try, and never gives two claims one queue.

use super::leases::{count_attempt, is_ahead};
use super::{Change, Context, InboxQueue, Incoming, Lease, LeaseKey, Tables};
use crate::{Incarnation, MessageId, Time};
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use std::borrow::Borrow;

/// Keys are filed in so many rows of so many each, so they need no sweep and take bounded room.
const KEY_ROWS: u64 = 16_384;
const KEYS_IN_A_ROW: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// A hash of its idempotency key, or random if it has none.
    pub id: u64,
    pub is_keyed: bool,
    pub holder: Option<String>,
    pub member: u16,
    pub lease: Time,
    /// A keyed claim that names none has come to nothing, and so do all its other tries.
    pub candidates: Vec<Candidate>,
    /// Queues that were empty, each with the `last` of the lease that it had then. Those leases are deleted.
    pub finished: Vec<(InboxQueue, u64)>,
}

/// The first messages of a queue that seemed free.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub queue: InboxQueue,
    pub head: MessageId,
    /// The order of the last one that is wanted.
    pub last: u64,
}

/// Ends the lease that holds a message, if it is the caller's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseEnd {
    pub queue: InboxQueue,
    pub message: MessageId,
    pub claim: Option<u64>,
    /// `None` may end any holder's.
    pub holder: Option<String>,
    /// No claim gets its mail for so long.
    pub delay: Time,
}

/// Has a claim's running leases on these queues run for at least `lease` from now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extension {
    pub claim: u64,
    pub queues: Vec<InboxQueue>,
    pub lease: Time,
}

/// What a keyed claim has come to. It stands for as long as it asked its leases to run, even if they hold nothing any
/// more, so that a try that comes late takes no mail for a worker that has gone on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    claim: u64,
    incarnation: Incarnation,
    until: Time,
    pub queues: Vec<InboxQueue>,
}

impl Decision {
    pub fn stands(&self, living: Incarnation, now: Time) -> bool {
        is_ahead((self.incarnation, self.until), living, now)
    }
}

/// One row of decisions, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecidedClaims(Vec<Decision>);

impl DecidedClaims {
    pub fn row_of(claim: u64) -> u16 {
        (claim % KEY_ROWS) as u16
    }

    pub fn of(&self, claim: u64) -> Option<&Decision> {
        self.0.iter().find(|decision| decision.claim == claim)
    }
}

pub fn claim<T: Tables>(tables: &mut T, context: &Context, claim: &Claim) -> Result<Vec<Change>, T::Error> {
    let (mut changes, row) = (delete_finished(tables, &claim.finished)?, DecidedClaims::row_of(claim.id));
    let mut decided = if claim.is_keyed { tables.decided_claims(row)? } else { DecidedClaims::default() };
    let mut is_changed = decided.0.extract_if(.., |it| !it.stands(context.incarnation, context.now)).count() > 0;
    if decided.of(claim.id).is_none() {
        let granted = grant(tables, context, claim)?;
        // One that has lost every queue stays open, and looks again.
        if claim.is_keyed && (!granted.is_empty() || claim.candidates.is_empty()) {
            let (until, queues) = (context.now + claim.lease, granted.iter().map(|(queue, _)| queue.clone()).collect());
            decided.0.drain(..decided.0.len().saturating_sub(KEYS_IN_A_ROW - 1));
            decided.0.push(Decision { claim: claim.id, incarnation: ends_with(tables, context), until, queues });
            is_changed = true;
        }
        changes.extend(granted.into_iter().map(|(queue, lease)| Change::Leased(queue, Some(lease))));
    }
    if is_changed {
        tables.put_decided_claims(row, decided)?;
    }
    Ok(changes)
}

fn grant<T: Tables>(tables: &mut T, context: &Context, claim: &Claim) -> Result<Vec<(InboxQueue, Lease)>, T::Error> {
    let mut granted = Vec::new();
    for Candidate { queue, head, last } in &claim.candidates {
        let Some(Incoming { order: head, .. }) = incoming(tables, *head)? else { continue };
        let earlier = tables.lease(&LeaseKey::Queue(queue.clone()))?;
        let is_held = earlier.as_ref().is_some_and(|lease| lease.holds(head, context.incarnation, context.now));
        if is_held && !is_planted(Bug::HeldQueueGranted) {
            continue;
        }
        let lapsed_through = earlier.as_ref().map_or(0, Lease::lapsed_once_over);
        // It may be what killed a worker, and must not take other mail down with it again.
        let goes_alone = head <= lapsed_through;
        if goes_alone && !granted.is_empty() {
            continue;
        }
        let last = if goes_alone { head } else { *last };
        let lease = Lease {
            claim: claim.id,
            incarnation: ends_with(tables, context),
            until: Some(context.now + claim.lease),
            holder: claim.holder.clone(),
            member: claim.member,
            last,
            lapsed_through,
            attempts: count_attempt(earlier.as_ref().map_or(&[], |lease| &lease.attempts), head..=last),
        };
        tables.put_lease(&LeaseKey::Queue(queue.clone()), Some(&lease))?;
        granted.push((queue.clone(), lease));
        if goes_alone {
            break;
        }
    }
    Ok(granted)
}

fn ends_with<T: Tables>(tables: &T, context: &Context) -> Incarnation {
    if tables.replays_earlier_version() { context.incarnation } else { Lease::LASTING }
}

fn delete_finished<T: Tables>(tables: &mut T, finished: &[(InboxQueue, u64)]) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for (queue, last) in finished {
        if tables.lease(&LeaseKey::Queue(queue.clone()))?.is_some_and(|lease| lease.last <= *last) {
            changes.push(put(tables, queue, None)?);
        }
    }
    Ok(changes)
}

pub fn end<T: Tables>(tables: &mut T, context: &Context, ends: &[LeaseEnd]) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for LeaseEnd { queue, message, claim, holder, delay } in ends {
        let Some((message, lease)) = incoming(tables, *message)?.zip(tables.lease(&LeaseKey::Queue(queue.clone()))?)
        else {
            continue;
        };
        // A worker whose lease has lapsed, or was lost in a restore, must not end the next worker's.
        let had_no_late_worker = message.order > lease.lapsed_through && message.stored_by == context.incarnation;
        // No worker holds mail that has been put off, and after a restart nothing else would end its delay.
        let ends_delay = lease.claim == Lease::DELAY
            && delay.is_zero()
            && message.stored_by != context.incarnation
            && !tables.replays_earlier_version();
        let is_callers = (holder.is_none() || *holder == lease.holder)
            && claim.map_or(had_no_late_worker || ends_delay, |claim| claim == lease.claim);
        if is_callers && lease.holds(message.order, context.incarnation, context.now) {
            let released = match delay.is_zero() {
                true => Lease { until: None, holder: None, ..lease },
                // It keeps its holder, so that revoking a token ends its delays too.
                false => Lease { claim: Lease::DELAY, until: Some(context.now + *delay), ..lease },
            };
            changes.push(put(tables, queue, Some(released))?);
        }
    }
    Ok(changes)
}

pub fn extend<T: Tables>(tables: &mut T, context: &Context, extension: &Extension) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    let is_callers = |it: &Lease| it.claim == extension.claim && it.is_running(context.incarnation, context.now);
    for queue in &extension.queues {
        if let Some(lease) = tables.lease(&LeaseKey::Queue(queue.clone()))?.filter(is_callers) {
            let until = lease.until.max(Some(context.now + extension.lease));
            changes.push(put(tables, queue, Some(Lease { until, ..lease }))?);
        }
    }
    Ok(changes)
}

/// For a claim whose answer never left. Nobody has seen its mail, so it neither lapses nor counts as an attempt.
pub fn take_back<T: Tables>(tables: &mut T, claim: u64, queues: &[InboxQueue]) -> Result<Vec<Change>, T::Error> {
    let mut changes = Vec::new();
    for queue in queues {
        let lease = tables.lease(&LeaseKey::Queue(queue.clone()))?;
        let Some(mut lease) = lease.filter(|it| it.claim == claim && it.until.is_some()) else { continue };
        let counted = lease.attempts.iter_mut().filter(|(order, _)| *order <= lease.last);
        counted.for_each(|(_, count)| *count = count.saturating_sub(1));
        changes.push(put(tables, queue, Some(Lease { until: None, holder: None, ..lease }))?);
    }
    Ok(changes)
}

fn incoming<T: Tables>(tables: &mut T, id: MessageId) -> Result<Option<Incoming>, T::Error> {
    Ok(tables.incoming(id)?.map(|row| *row.borrow()))
}

fn put<T: Tables>(tables: &mut T, queue: &InboxQueue, lease: Option<Lease>) -> Result<Change, T::Error> {
    tables.put_lease(&LeaseKey::Queue(queue.clone()), lease.as_ref())?;
    Ok(Change::Leased(queue.clone(), lease))
}

#[cfg(test)]
mod tests;
