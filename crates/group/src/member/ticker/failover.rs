//! Finds a killed member from its connections, without waiting for its silence.

use super::pulses::take_pulse;
use crate::agreed::entry::MemberId;
use crate::member::process::Process;
use crate::net::link::Break;
use crate::task::spawn;
use openraft::raft::TransferLeaderRequest;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::time::sleep;

/// A closed connection proves nothing, so the member is dialled again. A refusal proves that no process listens.
pub async fn run(process: Arc<Process>, mut breaks: mpsc::UnboundedReceiver<(MemberId, Break)>) {
    while let Some((member, how)) = breaks.recv().await {
        let process = process.clone();
        match how {
            Break::Closed => spawn(async move {
                sleep(process.tuning.retry).await;
                let tick = process.health.lock().ticks;
                take_pulse(process, member, tick).await;
            }),
            Break::Refused => note_death(&process, member, "a member refuses connections").await,
        }
    }
}

pub async fn note_death(process: &Process, member: MemberId, sign: &str) {
    let has_led = process.log.leader().is_some_and(|leader| leader.member == member);
    if !process.health.lock().note_death(member, has_led) {
        return;
    }
    tracing::warn!(member, "{sign}");
    process.peers.hang_up(member);
    if let Some(raft) = process.raft().filter(|_| has_led) {
        // A handover from the dead leader to itself elects nobody. It ends the lease that would hold up an election.
        _ = raft.handle_transfer_leader(TransferLeaderRequest::new(process.log.vote().into(), member, None)).await;
    }
    process.death.notify_one();
}
