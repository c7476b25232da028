//! What a member says of itself: its pulse for the other members, and its status for people.
//!
//! The status includes the group's `margin`, and whether the replica is the `last_resort`.

mod last_resort;
pub mod margin;

use super::process::Process;
use super::process::matches::Dispute;
use crate::agreed::entry::next_index;
use crate::net::wire::{FewMembers, Pulse};
use crate::replica::Flaw;
use crate::status::{Member, Phase, Role, Status};
use margin::Margin;
use std::time::Duration;

pub fn own_pulse(process: &Process) -> Pulse {
    // In this order, since the log lets go of those entries once they are applied.
    let (kept, applied) = (process.log.kept_from_upgrade(), process.applied());
    let in_view = applied.session_of(process.me).is_some_and(|(_, serving)| serving == process.id);
    let has_given_up = in_view && process.outbox.session().is_none();
    let is_whole = process.replica.is_whole() && !process.is_damaged();
    let is_able = is_whole && !process.is_stopping() && process.standing.lock().has_caught_up;
    let (is_intact, flaw) = (process.matching.is_intact(), process.replica.flaw());
    let logged = process.upgrade.is_none().then(|| next_index(process.log.last().max(applied.applied)));
    let health = process.health.lock();
    Pulse {
        process: process.id,
        committed: next_index(*process.committed.borrow()),
        applied: next_index(applied.applied),
        is_fit: health.is_fit() && !has_given_up,
        is_ready: is_able && health.keeps_up() && health.broken == 0,
        now: process.now(),
        is_strained: health.is_overloaded || health.ticks_behind() > process.tuning.silence,
        is_intact,
        is_stopping: process.is_stopping(),
        is_whole,
        longest_sync: process.log.sync_times().longest(),
        is_slow: health.slowness.is_slow,
        flaw,
        logged,
        unheard: FewMembers::of(health.contacts.keys().copied().filter(|&member| health.is_silent(member))),
        lacks_relays: health.lacks_relays,
        reach: kept.max(applied.applied),
        edition: applied.edition,
    }
}

pub fn publish(process: &Process) {
    // Not under the status's own lock, since this calls the replica, which may be reading the status.
    let _turn = process.reporting.lock();
    let new = status(process);
    process.status.send_if_modified(|old| {
        if (&new.phase, new.leader, &new.view) != (&old.phase, old.leader, &old.view) {
            let (phase, leader, view, serving) = (&new.phase, new.leader, new.view.number, &new.view.serving);
            tracing::info!(member = process.me, ?phase, leader, view, ?serving, "the group has changed");
        }
        std::mem::replace(old, new) != *old
    });
}

fn status(process: &Process) -> Status {
    let (applied, membership, own) = (process.applied(), process.membership(), own_pulse(process));
    let is_own = *process.is_own.borrow() && process.outbox.session().is_some();
    let (is_polling, waiting_for) = (process.raft().is_none(), process.standing.lock().waiting_for.clone());
    let (dispute, holdings, is_damaged) =
        (process.matching.dispute(), process.replica.holdings(), process.is_damaged());
    let stands_by = own.flaw == Some(Flaw::Salvaged) && process.log.kept_from_upgrade().is_some();
    let is_last_resort = last_resort::is_own(process, &membership, own);
    let health = process.health.lock();
    let leader =
        process.log.leader().map(|leader| leader.member).filter(|_| health.hears_leader() && health.has_quorum);
    let phase = process.fate.borrow().clone().unwrap_or(match () {
        () if stands_by => Phase::Damaged,
        () if is_polling => Phase::Polling { waiting_for },
        () if is_own => Phase::Serving,
        () if is_damaged => Phase::Damaged,
        () if dispute == Some(Dispute::Outvoted) => Phase::Outvoted,
        () if dispute == Some(Dispute::Split) => Phase::Disputed,
        () if !health.has_quorum || health.leaderless >= process.tuning.silence => Phase::CutOff,
        () => Phase::CatchingUp,
    });
    let committed =
        leader.and_then(|leader| health.pulse(leader)).map_or(0, |pulse| pulse.committed).max(own.committed);
    let is_serving = |id| applied.session_of(id).is_some() && !health.is_silent(id) && (id != process.me || is_own);
    let members = membership.addresses.iter().map(|(&id, address)| {
        let heard = health.heard(id).map(|heard| (heard.pulse, heard.at.elapsed()));
        let (pulse, silence) = if id == process.me { Some((own, Duration::ZERO)) } else { heard }.unzip();
        Member {
            id,
            address: address.clone(),
            zone: applied.roll.zones.0.get(&id).cloned(),
            role: match () {
                () if leader == Some(id) => Role::Leader,
                () if membership.is_voter(id) => Role::Voter,
                () => Role::Learner,
            },
            is_serving: is_serving(id),
            is_disk_full: holdings.full.contains(&id),
            is_slow: applied.roll.slow.contains(&id),
            is_strained: pulse.is_none_or(|pulse| pulse.is_strained),
            unheard: pulse.map(|pulse| pulse.unheard.to_vec()).unwrap_or_default(),
            lacks_relays: pulse.is_some_and(|pulse| pulse.lacks_relays),
            is_leaving: applied.roll.is_leaving(id),
            lag: pulse.map(|pulse| {
                pulse.committed.max(if Some(id) == leader { 0 } else { committed }).saturating_sub(pulse.applied)
            }),
            silence: silence
                .map(|silence| Duration::from_secs(if health.is_silent(id) { silence.as_secs() } else { 0 })),
        }
    });
    let members: Vec<_> = members.collect();
    let margin = Margin::new(&applied, &membership, &holdings, &members);
    let voters_bear = membership.voters.iter().map(|voters| (voters.len() as u8 - 1) / 2).min().unwrap_or(0);
    Status {
        member: process.me,
        version: env!("CARGO_PKG_VERSION").into(),
        knows: process.knows,
        phase,
        leader,
        view: applied.view(is_own),
        next_member: applied.next_member,
        removed: applied.removed.clone(),
        is_on_probation: applied.is_on_probation(process.me, process.now()),
        failures_to_spare: margin.failures_to_spare(),
        mail_outlives_zone: margin.mail_outlives_zone(),
        zone_can_be_lost: margin.zone_can_be_lost(),
        tolerates: applied.roll.tolerance().min(voters_bear).min(holdings.fewest_made.saturating_sub(1)),
        times_outvoted: process.matching.times_outvoted() + process.damage.lock().times_replaced,
        is_intact: process.matching.is_intact(),
        is_last_resort,
        members,
    }
}
