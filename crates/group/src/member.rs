//! One member's process: its tasks, which share a [`Process`].

mod announcements;
mod applier;
mod barrier;
mod damage;
mod digests;
mod early_commit;
mod election;
mod failover;
mod following;
mod health;
mod leading;
mod margin;
mod matching;
mod outbox;
mod presence;
mod process;
mod proposer;
mod reconfigure;
mod replay;
mod report;
mod requests;
mod retention;
mod sequencer;
mod server;
mod slowness;
mod snapshot;
mod start;
mod start_rule;
mod ticker;

pub use presence::leave;
pub use process::{Parts, Process, found};
pub use server::run as serve;

use crate::host::Connection;
use crate::task::spawn;
use std::io;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Reads the disk and starts the tasks, which end with the runtime.
pub async fn launch(parts: Parts, accepted: mpsc::UnboundedReceiver<Connection>) -> io::Result<Arc<Process>> {
    let (process, inboxes) = Process::open(parts).await?;
    report::publish(&process);
    spawn(server::run(process.clone(), accepted));
    spawn(applier::run(process.clone()));
    spawn(announcements::run(process.clone()));
    spawn(early_commit::run(process.clone()));
    spawn(matching::run(process.clone()));
    spawn(damage::run(process.clone()));
    spawn(failover::run(process.clone(), inboxes.breaks));
    spawn(retention::archive_for_ever(process.clone()));
    spawn(barrier::run(process.clone(), inboxes.barriers));
    spawn(sequencer::run(process.clone(), inboxes.submissions));
    spawn(proposer::run(process.clone()));
    spawn(take_part(process.clone()));
    Ok(process)
}

/// Until the member is removed or refused. It then only answers for its status.
async fn take_part(process: Arc<Process>) {
    let mut fate = process.fate.subscribe();
    tokio::select! {
        biased;
        _ = fate.wait_for(Option::is_some) => {}
        _ = async { tokio::join!(biased; start::run(&process), ticker::run(&process), presence::run(&process)) } => {}
    }
    process.outbox.end(crate::error::ProposeError::Unknown);
    report::publish(&process);
    start::stop_raft(&process).await;
}
