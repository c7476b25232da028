//! Applies what an [upgrade](crate::agree_to_upgrade) has left in this member's log for it alone.

use crate::member::process::Process;
use crate::member::retention::durable;
use crate::replica::Flaw;
use tokio::time::sleep;

/// Call before Raft starts. Another member would apply them from another place, and might come to other outcomes.
pub async fn run(process: &Process) {
    let Some(last) = process.log.kept_from_upgrade().filter(|_| process.upgrade.is_none()) else { return };
    let applied = process.applied().applied;
    if applied > Some(last) {
        // It has copied a later leader's outcome, so what it kept beyond that was never committed.
        return process.log.continue_from(applied);
    }
    if process.replica.flaw() == Some(Flaw::Salvaged) {
        // It starts again once it has copied another, or has found that it is the last resort.
        return std::future::pending().await;
    }
    tracing::info!("applying the end of the earlier version's log, which the other members will then copy");
    process.committed.send_replace(Some(last));
    while durable(process) <= last.index {
        sleep(process.tuning.retry).await;
    }
    process.log.purge(last);
}
