//! The one timer of an idle member: pulses, its own health, elections or the leader's duties, and purges.

use super::election::Election;
use super::health::Heard;
use super::leading::Leader;
use super::process::Process;
use super::{failover, report, retention, slowness, start};
use crate::config::MemberId;
use crate::entry::{Membership, next_index};
use crate::net::peers::Lane;
use crate::net::wire::{Reply, Request};
use crate::status::Phase;
use crate::task::spawn;
use crate::tuning::Tuning;
use std::sync::Arc;
use tokio::time::{Instant, sleep};

pub async fn run(process: &Arc<Process>) {
    let (mut election, mut leader, mut hurry_until) = (Election::default(), Leader::default(), Instant::now());
    loop {
        let membership = process.membership();
        for member in send_pulses(process, &membership) {
            failover::note_death(process, member, "a member has gone silent").await;
        }
        check_health(process, &membership);
        slowness::tick(process);
        if !process.is_stopping() {
            start::leave_testament(process, |voter| !process.is_silent(voter));
        }
        if let Some(raft) = process.raft().filter(|_| !process.log.is_failing()) {
            let is_leading = process.leading().is_some();
            // On a leader, Raft's own timer does nothing but recover from a handover that failed.
            if raft.runtime_config().is_elect_enabled() != is_leading {
                raft.runtime_config().elect(is_leading);
            }
            if is_leading {
                leader.tick(process, &raft).await;
            }
            election.tick(process, &raft).await;
            retention::purge(process, &raft, &membership).await;
        }
        report::publish(process);
        let between_ticks = react(process, &mut election, &mut leader, &mut hurry_until);
        tokio::select! { biased; () = sleep(process.tuning.tick) => {}, () = between_ticks => {} }
    }
}

/// After a death, and on taking the lead, a member does not wait for its next tick.
async fn react(process: &Arc<Process>, election: &mut Election, leader: &mut Leader, hurry_until: &mut Instant) {
    let (mut commits, led_by) = (process.committed.subscribe(), process.committed.borrow().map(|id| id.leader));
    let mut may_take_over = !process.health.lock().hears_leader();
    loop {
        let has_taken_over =
            async { commits.wait_for(|id| id.is_some_and(|id| Some(id.leader) != led_by)).await.is_ok() };
        tokio::select! {
            biased;
            () = process.death.notified() => *hurry_until = Instant::now() + process.tuning.tick,
            _ = has_taken_over, if may_take_over => may_take_over = false,
            // A voter that has yet to hear of the death refuses the first campaign.
            () = sleep(process.tuning.retry), if Instant::now() < *hurry_until => {}
        }
        match process.raft().filter(|_| !process.log.is_failing()) {
            Some(raft) if process.leading().is_some() => leader.tick(process, &raft).await,
            Some(raft) => election.campaign_if_due(process, &raft).await,
            None => {}
        }
    }
}

/// Two followers that have a leader, no call open and no doubt of their disks, pulse each other only once in `silence` ticks.
///
/// Returns the punctual members that have just stopped answering. One that has lately stalled is waited for longer.
fn send_pulses(process: &Arc<Process>, membership: &Membership) -> Vec<MemberId> {
    let Tuning { silence, sudden_silence, punctuality, .. } = *process.tuning;
    let (mut health, mut gone) = (process.health.lock(), Vec::new());
    health.ticks += 1;
    health.contacts.retain(|member, _| membership.addresses.contains_key(member));
    let (tick, leader) = (health.ticks, process.log.leader().filter(|_| health.hears_leader()));
    for (&member, address) in membership.addresses.iter().filter(|&(&member, _)| member != process.me) {
        process.peers.set_address(member, address);
        let is_comparing = health.slowness.is_suspect();
        let contact = health.contacts.entry(member).or_default();
        contact.unanswered = contact.unanswered.map(|ticks| ticks.saturating_add(1));
        contact.punctual_for = contact.punctual_for.saturating_add(1);
        if contact.unanswered == Some(sudden_silence) && contact.punctual_for > punctuality {
            gone.push(member);
        } else if contact.unanswered == Some(silence) {
            tracing::warn!(member, "a member has gone silent");
            process.peers.hang_up(member);
        }
        let is_watched = leader.is_none_or(|leader| [process.me, member].contains(&leader.member))
            || process.peers.is_awaiting(member)
            || is_comparing;
        if !contact.is_calling && (is_watched || contact.unanswered.is_some() || tick % u64::from(silence) == 0) {
            contact.is_calling = true;
            contact.unanswered.get_or_insert(0);
            spawn(take_pulse(process.clone(), member, tick));
        }
    }
    gone
}

pub async fn take_pulse(process: Arc<Process>, member: MemberId, asked_at_tick: u64) {
    let asked_at = Instant::now();
    let reply = process.peers.tell(member, Lane::Control, &Request::Pulse).await;
    process.health.lock().contacts.entry(member).and_modify(|contact| {
        contact.is_calling = false;
        if let Some(Reply::Pulse(pulse)) = reply {
            if contact.unanswered > Some(0) {
                contact.punctual_for = 0;
            }
            (contact.heard, contact.unanswered) = (Some(Heard { pulse, asked_at_tick, at: Instant::now() }), None);
        }
    });
    match reply {
        Some(Reply::Pulse(pulse)) => {
            process.peers.note_round_trip(member, asked_at.elapsed());
            process.advance_clock(pulse.now);
            process.standing.lock().declared_dead.remove(&member);
        }
        Some(Reply::Removed) => process.end_as(Phase::Removed),
        Some(Reply::Superseded) => process.end_as_superseded(),
        _ if process.is_silent(member) => process.peers.hang_up(member),
        _ => {}
    }
}

fn check_health(process: &Process, membership: &Membership) {
    let (applied, is_whole) = (process.applied().applied, process.replica.is_whole());
    let (is_running, leader) = (process.raft().is_some(), process.log.leader().map(|leader| leader.member));
    let mut standing = process.standing.lock();
    standing.has_caught_up |= is_running && is_whole && applied.is_some() && applied >= standing.floor;
    drop(standing);

    let (is_overloaded, is_damaged) = (process.replica.holdings().is_overloaded, process.is_damaged());
    if is_damaged {
        process.damage_found.notify_one();
    }
    let count = |ticks: u32, is_so: bool| if is_so { ticks.saturating_add(1) } else { 0 };
    let mut health = process.health.lock();
    health.quiet = count(health.quiet, Arc::strong_count(&health.heartbeat_in_hand) == 1);
    let is_led = health.hears_leader() && leader.is_some_and(|leader| !health.is_silent(leader));
    health.leaderless = count(health.leaderless, is_running && !is_led);
    health.broken = count(health.broken, !is_whole || process.log.is_failing());
    health.has_quorum = membership.id.is_none() || membership.is_quorum(|member| !health.is_silent(member));
    let heard = leader.and_then(|leader| health.pulse(leader)).map_or(0, |pulse| pulse.committed);
    let committed = heard.max(next_index(*process.committed.borrow()));
    health.note_progress(committed, next_index(applied), next_index(process.matching.matched()));
    (health.is_overloaded, health.is_damaged) = (is_overloaded, is_damaged);
    health.is_disputed = process.matching.dispute().is_some();
    if let Some(why) = health.ailment() {
        process.outbox.give_up(why);
    }
}
