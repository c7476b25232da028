//! Asks the other members how they are, and notes who has stopped answering.

use crate::agreed::entry::{MemberId, Membership};
use crate::member::process::Process;
use crate::member::process::health::Heard;
use crate::net::wire::Reply;
use crate::status::Phase;
use crate::task::spawn;
use crate::tuning::Tuning;
use std::sync::Arc;
use tokio::time::Instant;

/// Two followers that have a leader, no call open and no doubt of their disks, pulse each other only once in `silence` ticks.
///
/// Returns the punctual members that have just stopped answering. One that has lately stalled is waited for longer.
pub fn send_pulses(process: &Arc<Process>, membership: &Membership) -> Vec<MemberId> {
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
        // One line at a time, since all may share a thin link.
        if (tick + u64::from(member)).is_multiple_of(process.tuning.full_packets_every) && contact.unanswered.is_none()
        {
            spawn(process.peers.clone().try_full_packets(member));
        }
        let is_watched = leader.is_none_or(|leader| [process.me, member].contains(&leader.member))
            || process.peers.is_awaiting(member)
            || contact.heard.is_some_and(|heard| heard.pulse.unheard.has(process.me))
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
    let reply = process.peers.pulse(member).await;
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
            process.end_if_too_old_for(pulse.edition);
            process.peers.note_round_trip(member, asked_at.elapsed());
            if process.log.leader().is_some_and(|leader| leader.member == member) {
                process.follow_clock(pulse.now, asked_at.elapsed());
            }
            process.standing.lock().declared_dead.remove(&member);
        }
        Some(Reply::Removed) => process.end_as(Phase::Removed),
        Some(Reply::Superseded) => process.end_as_superseded(),
        _ if process.is_silent(member) => process.peers.hang_up(member),
        _ => {}
    }
}
