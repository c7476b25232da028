//! The one timer of an idle member: pulses, its own health, elections or the leader's duties, and purges.
//!
//! Those are in `pulses`, `election` and `leading`. `failover` notices a death between two ticks.

mod election;
pub mod failover;
mod leading;
pub mod pulses;

use super::committing::sequencer::submit;
use super::process::Process;
use super::{report, retention, start};
use crate::agreed::entry::{Command, Membership, next_index};
use crate::storage::sync_times::median;
use crate::task::spawn;
use election::Election;
use futures_util::FutureExt;
use leading::Leader;
use pulses::send_pulses;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub async fn run(process: &Arc<Process>) {
    let (mut election, mut leader, mut hurry_until) = (Election::default(), Leader::default(), Instant::now());
    loop {
        let membership = process.membership();
        for member in send_pulses(process, &membership) {
            failover::note_death(process, member, "a member has gone silent").await;
        }
        check_health(process, &membership);
        judge_disk(process);
        if !process.is_stopping() {
            start::leave_testament(process, |voter| process.health.lock().pulse(voter).is_some());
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

fn check_health(process: &Process, membership: &Membership) {
    let (applied, is_whole) = (process.applied().applied, process.replica.is_whole());
    let (is_running, leader) = (process.raft().is_some(), process.log.leader().map(|leader| leader.member));
    let mut standing = process.standing.lock();
    standing.has_caught_up |= is_running && is_whole && applied.is_some() && applied >= standing.floor;
    drop(standing);

    let (holdings, is_damaged) = (process.replica.holdings(), process.is_damaged());
    if is_damaged {
        process.damage_found.notify_one();
    }
    let count = |ticks: u32, is_so: bool| if is_so { ticks.saturating_add(1) } else { 0 };
    let mut health = process.health.lock();
    health.quiet = count(health.quiet, Arc::strong_count(&health.heartbeat_in_hand) == 1);
    let is_led = health.hears_leader() && leader.is_some_and(|leader| !health.is_silent(leader));
    health.leaderless = count(health.leaderless, is_running && !is_led);
    health.broken = count(health.broken, !is_whole || process.log.is_failing());
    let hears_most = membership.is_quorum(|member| !health.is_silent(member));
    let can_call = |member| health.pulse(member).is_none_or(|pulse| !pulse.unheard.has(process.me));
    let is_mutual = membership.is_quorum(|member| !health.is_silent(member) && can_call(member));
    health.one_way = count(health.one_way, hears_most && !is_mutual);
    health.has_quorum = membership.id.is_none() || hears_most && !health.is_beyond_call();
    let heard = leader.and_then(|leader| health.pulse(leader)).map_or(0, |pulse| pulse.committed);
    let committed = heard.max(next_index(*process.committed.borrow()));
    health.note_progress(committed, next_index(applied), next_index(process.matching.matched()));
    (health.is_overloaded, health.lacks_relays) = (holdings.is_overloaded, holdings.lacks_relays);
    health.is_damaged = is_damaged;
    health.is_disputed = process.matching.dispute().is_some();
    if let Some(why) = health.ailment() {
        process.outbox.give_up(why);
    }
}

fn judge_disk(process: &Arc<Process>) {
    let (times, tuning) = (process.log.sync_times(), &process.tuning);
    let mut health = process.health.lock();
    let others = median(health.contacts.keys().filter_map(|&member| health.pulse(member)?.longest_sync));
    let bar = others.map_or(Duration::MAX, |others| health.slowness.bar(others, tuning));
    health.slowness.note(times.typical() > Some(bar), tuning);
    let rest = tuning.tick * if health.slowness.is_slow { tuning.silence } else { 1 };
    drop(health);
    // An idle group syncs nothing, and would judge by the last few syncs for ever.
    if times.typical().max(times.latest()) > Some(bar) && times.idle_for() >= rest && process.outbox.session().is_some()
    {
        spawn(submit(process, Command::Fence).map(drop));
    }
}
