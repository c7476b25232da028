//! Applies what an [upgrade](crate::agree_to_upgrade) has left in this member's log for it alone.

use crate::member::process::Process;
use crate::member::retention::durable;
use tokio::time::sleep;

/// Call before Raft starts. Another member would apply them from another place, and might come to other outcomes.
pub async fn run(process: &Process) {
    let Some(last) = process.log.alone_until().filter(|last| Some(*last) > process.log.purged()) else { return };
    if process.upgrade.is_some() || process.log.contains(last) != Some(true) {
        return;
    }
    tracing::info!("applying the end of the earlier version's log, which the other members will then copy");
    process.committed.send_replace(Some(last));
    while durable(process) <= last.index {
        sleep(process.tuning.retry).await;
    }
    process.log.purge(last);
}
