//! The memory that is promised to one sender, and for how long.

use crate::Time;
use crate::office::budget::{Budget, Hold};
use splitmesh_roster::OfficeId;

/// A grant that brings no share for this long lapses.
const IDLE_LIMIT: Time = Time::from_secs(60);
/// The same while others wait. It covers the queue that other grants can make on the downlink.
const CONTENDED_IDLE_LIMIT: Time = Time::from_secs(8);
/// The same once all that it was asked for has come. It is kept that long for a stream that goes on.
const SPENT_IDLE_LIMIT: Time = Time::from_secs(1);

pub(super) struct Grant {
    peer: OfficeId,
    hold: Option<Hold>,
    granted_at: Time,
    /// Asked for, and not yet given.
    wanted: Option<usize>,
    /// What the sender has yet to deliver of what it asked for.
    demand: usize,
}

impl Grant {
    pub fn new(peer: OfficeId) -> Self {
        Self { peer, hold: None, granted_at: Time::ZERO, wanted: None, demand: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.hold.as_ref().map_or(0, Hold::bytes)
    }

    pub fn is_contended(&self, budget: &Budget) -> bool {
        self.hold.as_ref().is_some_and(|hold| budget.is_wanted(hold))
    }

    /// The sender's next message needs `least`, and it could use `full`.
    pub fn ask(&mut self, budget: &mut Budget, least: usize, full: usize) {
        if least == 0 {
            return self.end(budget);
        }
        // The sender estimates its backlog, and a little high.
        self.demand = full / 4 * 3;
        // Where there is a backlog, more is likely to follow.
        let generosity = if full > least && budget.used() < budget.peer_limit() * 2 { 2 } else { 1 };
        let size = least.max(full.saturating_mul(generosity).min(budget.peer_limit()));
        if self.bytes() < least || self.bytes() < size && !self.is_contended(budget) {
            self.hold.take().into_iter().for_each(|hold| budget.release(hold));
            self.wanted = Some(size);
        }
    }

    /// Returns whether what was wanted has just been given.
    pub fn take_turn(&mut self, now: Time, budget: &mut Budget) -> bool {
        let Some(hold) = self.wanted.and_then(|bytes| budget.request(self.peer, bytes)) else { return false };
        (self.hold, self.wanted, self.granted_at) = (Some(hold), None, now);
        true
    }

    /// Ends it if no share was expected later than `expected_by`. Returns when to look again.
    pub fn lapse(&mut self, now: Time, budget: &mut Budget, expected_by: Time, is_spent: bool) -> Time {
        let idle = now.saturating_sub(expected_by.max(self.granted_at));
        let soonest = if is_spent { SPENT_IDLE_LIMIT } else { CONTENDED_IDLE_LIMIT };
        if self.hold.is_some() && idle >= if is_spent || self.is_contended(budget) { soonest } else { IDLE_LIMIT } {
            self.end(budget);
        }
        let pause = soonest.checked_sub(idle).filter(|pause| !pause.is_zero());
        if self.hold.is_some() { now + pause.unwrap_or(soonest) } else { Time::MAX }
    }

    /// A message has been delivered. While others wait a grant is used up, and otherwise it is a window that slides.
    pub fn spend(&mut self, budget: &mut Budget, bytes: usize, more_is_arriving: bool) {
        self.demand = self.demand.saturating_sub(bytes);
        let contended = self.is_contended(budget);
        let left = self.bytes().saturating_sub(bytes);
        // A sender that is still in line has got this far without a grant, and asks again if it needs one.
        if !more_is_arriving && (contended || self.hold.is_none() || self.demand == 0) || contended && left == 0 {
            self.end(budget);
        } else if let Some(hold) = self.hold.as_mut().filter(|_| contended) {
            budget.resize(hold, left);
        }
    }

    pub fn end(&mut self, budget: &mut Budget) {
        self.wanted = None;
        budget.withdraw(self.peer);
        self.hold.take().into_iter().for_each(|hold| budget.release(hold));
    }
}
