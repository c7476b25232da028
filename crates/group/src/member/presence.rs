//! Entering the view, and leaving it for a planned stop.

use super::committing::barrier::read_index;
use super::committing::sequencer::submit;
use super::process::Process;
use super::reconfigure::hand_over;
use super::start::leave_testament;
use super::ticker::pulses::take_pulse;
use crate::agreed::checkpoint::End;
use crate::agreed::entry::{Command, MemberId};
use futures_util::future::join_all;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::time::{Instant, sleep, timeout};

pub async fn run(process: &Arc<Process>) {
    let mut is_own = process.is_own.subscribe();
    loop {
        _ = is_own.wait_for(|is_own| !is_own).await;
        let pause = match is_eligible(process) {
            true => timeout(process.tuning.disk_patience, enter(process)).await.map(|_| process.tuning.retry).ok(),
            false => None,
        };
        sleep(pause.unwrap_or(process.tuning.tick)).await;
    }
}

fn is_eligible(process: &Process) -> bool {
    let has_left = process.outbox.session().is_none() && !*process.is_own.borrow();
    let is_sound = process.replica.is_whole() && !process.log.is_failing() && process.health.lock().keeps_up();
    let is_sound = is_sound && !process.is_damaged();
    // While there are too few voters to bear a loss, a new member first becomes one.
    let membership = process.membership();
    let has_place = membership.is_voter(process.me)
        || membership.addresses.contains_key(&process.me) && membership.has_enough_voters();
    has_left && is_sound && !process.is_stopping() && process.raft().is_some() && has_place
}

async fn enter(process: &Arc<Process>) -> Option<()> {
    process.matching.has_matched(Some(read_index(process).await?)).await;
    let applied = process.applied();
    // A new incarnation restarts every member, and is of no use while those who ended the last are on their way out.
    if applied.end.is_some() {
        let running = running_outside_view(process).await;
        applied.membership.is_quorum(|voter| voter == process.me || running.contains(&voter)).then_some(())?;
    }
    is_eligible(process).then_some(())?;
    let (era, seen, knows) = (applied.era(), applied.view, process.knows);
    let command = Command::Enter { member: process.me, process: process.id, era, seen, knows };
    submit(process, command).await.then_some(())
}

/// The other voters that do not serve, and yet answer and are not stopping.
async fn running_outside_view(process: &Arc<Process>) -> BTreeSet<MemberId> {
    let (applied, mut voters) = (process.applied(), process.membership().all_voters());
    voters.retain(|&voter| voter != process.me && applied.session_of(voter).is_none() && !process.is_silent(voter));
    let tick = process.health.lock().ticks;
    let is_gone = async |voter| {
        let asked_at = Instant::now();
        let is_slow = timeout(process.tuning.tick, take_pulse(process.clone(), voter, tick)).await.is_err();
        let heard = process.health.lock().heard(voter);
        heard.is_none_or(|heard| heard.pulse.is_stopping || !is_slow && heard.at < asked_at)
    };
    let are_gone = join_all(voters.iter().copied().map(is_gone)).await;
    voters.into_iter().zip(are_gone).filter_map(|(voter, is_gone)| (!is_gone).then_some(voter)).collect()
}

/// Lets what was proposed finish, leaves the view, and hands over the lead. It gives up on any step that takes long.
///
/// One that is to start again at once ends no incarnation, or members could restart each other for ever.
pub async fn leave(process: &Arc<Process>, is_restarting: bool) {
    step_down(process, is_restarting).await;
    if is_restarting && !process.standing.lock().is_fresh() {
        process.log.testament.lock().hand_over(process.peers.met());
    }
}

async fn step_down(process: &Arc<Process>, is_restarting: bool) {
    let (patience, retry) = (process.tuning.stop_patience, process.tuning.retry);
    process.is_stopping.store(true, Ordering::Relaxed);
    let leaving = async {
        let drained = async {
            while !process.outbox.is_empty() {
                sleep(process.tuning.retry).await;
            }
        };
        _ = timeout(patience / 2, drained).await;
        while let Some(session) = process.outbox.session() {
            let command = match is_restarting {
                true => Command::Leave(session),
                false => Command::Stop(session, running_outside_view(process).await),
            };
            if submit(process, command).await {
                break;
            }
            sleep(retry).await;
        }
        _ = process.is_own.subscribe().wait_for(|is_own| !is_own).await;
    };
    _ = timeout(patience, leaving).await;
    _ = timeout(patience, seal(process)).await;
    let answering = answering_voters(process).await;
    leave_testament(process, |voter| answering.contains(&voter));
    let Some(raft) = process.leading() else { return };
    if hand_over(process, &raft, |voter| answering.contains(&voter)).await {
        let mut votes = process.log.vote.subscribe();
        _ = timeout(patience, votes.wait_for(|vote| vote.has_won && vote.ballot.member != process.me)).await;
    } else if !is_restarting {
        // The others may be stopping too, and would elect nobody to log that.
        let mut applied = process.applied.subscribe();
        _ = timeout(patience, applied.wait_for(|applied| applied.sessions().next().is_none())).await;
        _ = timeout(patience, seal(process)).await;
    }
}

/// The last tick knows nothing of one that has just died, or begun to stop.
async fn answering_voters(process: &Arc<Process>) -> BTreeSet<MemberId> {
    let (asked_at, mut voters) = (Instant::now(), process.membership().all_voters());
    voters.retain(|&voter| voter != process.me && !process.is_silent(voter));
    let tick = process.health.lock().ticks;
    _ = timeout(process.tuning.tick, join_all(voters.iter().map(|&it| take_pulse(process.clone(), it, tick)))).await;
    voters.retain(|&voter| process.health.lock().heard(voter).is_some_and(|heard| heard.at >= asked_at));
    voters
}

/// If the incarnation has ended, stays until the log says that this is committed.
async fn seal(process: &Arc<Process>) {
    let applied = process.applied();
    while applied.end.is_some() && process.applied().end == Some(End::Stopped) {
        submit(process, Command::Seal(applied.incarnation())).await;
        sleep(process.tuning.retry).await;
    }
}
