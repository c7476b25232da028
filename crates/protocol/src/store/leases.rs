//! Leases on the inbox: on its queues, and on the turn to read it.

use super::{Context, Tables};
use crate::{Incarnation, Time};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::ops::RangeInclusive;

/// One sender's channel in the inbox: the unit that a claim holds. `None` is the default channel.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InboxQueue {
    pub from: OfficeId,
    pub channel: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseKey {
    Queue(InboxQueue),
    /// What readers that make no claims take turns with.
    Turn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The id of the claim that took it, or the number of the turn.
    pub claim: u64,
    /// The lease ends with this incarnation, as a turn does and as any lease did before version 0.7. Or [`Self::LASTING`].
    pub incarnation: Incarnation,
    /// In running time. `None` once it has been released with no delay.
    pub until: Option<Time>,
    /// The scoped token that took it, as the API names the owners of things.
    pub holder: Option<String>,
    /// The member that granted it.
    pub member: u16,
    /// The order of the last message that it holds.
    pub last: u64,
    /// The messages up to this order were held by a lease that lapsed.
    pub lapsed_through: u64,
    /// By rising order: the messages up to each order have been claimed so many times.
    pub attempts: Vec<(u64, u32)>,
}

impl Lease {
    /// The `claim` of one that was released with a delay. It keeps its mail from every worker until it runs out.
    pub const DELAY: u64 = u64::MAX;
    /// The `incarnation` of a claim's lease, which outlasts a restart as its worker may.
    pub const LASTING: Incarnation = Incarnation(u64::MAX);
    pub const LONGEST: Time = Time::from_secs(24 * 3600);

    pub fn is_released(&self) -> bool {
        self.until.is_none() || self.claim == Self::DELAY
    }

    pub fn is_running(&self, living: Incarnation, now: Time) -> bool {
        self.until.is_some_and(|until| is_ahead((self.incarnation, until), living, now))
    }

    /// Whether it holds the message of this order in its queue.
    pub fn holds(&self, order: u64, living: Incarnation, now: Time) -> bool {
        order <= self.last && self.is_running(living, now)
    }

    /// The next lease's `lapsed_through`. One that was released, or ended with its office, has not lapsed.
    pub fn lapsed_once_over(&self) -> u64 {
        self.lapsed_through.max(if self.is_released() || self.incarnation != Self::LASTING { 0 } else { self.last })
    }

    pub fn attempts_of(&self, order: u64) -> u32 {
        attempts_of(&self.attempts, order)
    }
}

/// Running time goes on from one incarnation to the next, unless a repair has lost it. That must not hold mail for months.
pub(super) fn is_ahead((incarnation, until): (Incarnation, Time), living: Incarnation, now: Time) -> bool {
    [living, Lease::LASTING].contains(&incarnation) && now < until && until <= now + 2 * Lease::LONGEST
}

fn attempts_of(attempts: &[(u64, u32)], order: u64) -> u32 {
    attempts.iter().find(|(last, _)| order <= *last).map_or(0, |(_, count)| *count)
}

/// `attempts` with one more for the messages of `claimed`, which begins at the head of their queue.
pub fn count_attempt(attempts: &[(u64, u32)], claimed: RangeInclusive<u64>) -> Vec<(u64, u32)> {
    let (head, last) = claimed.into_inner();
    let within = attempts.iter().filter(|(order, _)| (head..last).contains(order)).copied();
    let counted = within.chain([(last, attempts_of(attempts, last))]).map(|(order, n)| (order, n.saturating_add(1)));
    counted.chain(attempts.iter().filter(|(order, _)| *order > last).copied()).collect()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TurnStep {
    /// If it is free.
    Take(Time),
    /// Unless another has had it meanwhile.
    Renew(Time),
    GiveBack,
}

pub fn turn<T: Tables>(tables: &mut T, context: &Context, number: u64, step: TurnStep) -> Result<(), T::Error> {
    let (stored, incarnation) = (tables.lease(&LeaseKey::Turn)?, context.incarnation);
    let is_own = stored.as_ref().is_some_and(|lease| lease.claim == number);
    let until = match step {
        TurnStep::Take(time) if is_own || stored.is_none_or(|it| !it.is_running(incarnation, context.now)) => {
            Some(time)
        }
        TurnStep::Renew(time) if is_own => Some(time),
        TurnStep::GiveBack if is_own => None,
        _ => return Ok(()),
    };
    let (until, (holder, member, last, lapsed_through, attempts)) =
        (until.map(|it| context.now + it), Default::default());
    let lease = Lease { claim: number, incarnation, until, holder, member, last, lapsed_through, attempts };
    tables.put_lease(&LeaseKey::Turn, Some(&lease))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempts_are_those_of_each_message_however_claims_overlap() {
        let (mut attempts, mut counts, mut head) = (Vec::new(), [0; 400], 1);
        for round in 0..300u64 {
            let random = blake3::hash(&round.to_le_bytes()).as_bytes().map(u64::from);
            head += random[0] % 2;
            let claimed = head..=head + random[1] % 20;
            claimed.clone().for_each(|order| counts[order as usize] += 1);
            attempts = count_attempt(&attempts, claimed);
            assert!((head..400).all(|order| attempts_of(&attempts, order) == counts[order as usize]));
            assert!(attempts.len() <= 20);
        }
    }
}
