//! Entering the view, and leaving it for a planned stop.

use super::barrier::read_index;
use super::process::Process;
use super::reconfigure::hand_over;
use super::sequencer::submit;
use crate::entry::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::time::{sleep, timeout};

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
    let is_sound = is_sound && !process.damage.lock().is_being_replaced;
    // While there are too few voters to bear a loss, a new member first becomes one.
    let membership = process.membership();
    let has_place = membership.is_voter(process.me)
        || membership.addresses.contains_key(&process.me) && membership.has_enough_voters();
    has_left && is_sound && !process.is_stopping() && process.raft().is_some() && has_place
}

async fn enter(process: &Arc<Process>) -> Option<()> {
    process.matching.has_matched(Some(read_index(process).await?)).await;
    let applied = process.applied();
    is_eligible(process).then_some(())?;
    let command = Command::Enter { member: process.me, process: process.id, era: applied.era(), seen: applied.view };
    submit(process, command).await.then_some(())
}

/// Lets what was proposed finish, leaves the view, and hands over the lead. It gives up on any step that takes long.
pub async fn leave(process: &Arc<Process>) {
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
            if submit(process, Command::Leave(session)).await {
                break;
            }
            sleep(retry).await;
        }
        _ = process.is_own.subscribe().wait_for(|is_own| !is_own).await;
    };
    _ = timeout(patience, leaving).await;
    if let Some(raft) = process.leading()
        && hand_over(process, &raft).await
    {
        let mut votes = process.log.vote.subscribe();
        _ = timeout(patience, votes.wait_for(|vote| vote.has_won && vote.ballot.member != process.me)).await;
    }
}
