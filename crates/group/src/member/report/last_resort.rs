//! A salvaged replica may lack rows, and no digest shows that. So it serves only if no other can take its place.

use crate::agreed::entry::{Condition, MemberId, Membership, next_index};
use crate::member::process::Process;
use crate::net::wire::Pulse;
use crate::replica::Flaw;
use std::cmp::Reverse;

pub fn is_own(process: &Process, membership: &Membership, own: Pulse) -> bool {
    if own.flaw != Some(Flaw::Salvaged) {
        return false;
    }
    let (applied, log_begins_at) = (process.applied(), next_index(process.log.purged()));
    // No other member can be given these entries. They rank by id, since a deposed leader's log may be the longest.
    let kept = process.log.kept_from_upgrade();
    let has_none_better = |&member: &MemberId| {
        let pulse = process.health.lock().pulse(member);
        let Some(Pulse { flaw, logged, reach, .. }) = pulse else {
            return applied.roll.condition(member) >= Some(Condition::Dead)
                || process.standing.lock().declared_dead.contains(&member);
        };
        logged.is_some_and(|logged| match flaw {
            Some(Flaw::Damaged) => true,
            Some(Flaw::Salvaged) => (reach, Reverse(member)) < (own.reach, Reverse(process.me)),
            None => logged < log_begins_at || reach < kept,
        })
    };
    let mut others = membership.addresses.keys().filter(|&&member| member != process.me);
    applied.applied.is_some() && others.all(has_none_better)
}
