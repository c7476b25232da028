//! One member's process: its tasks, which share a [`Process`].
//!
//! Each part imports only those below it.
//!
//! | part | job |
//! | --- | --- |
//! | `server` | Answers the other members, and operators |
//! | `presence` | Enters the view, and leaves it |
//! | `ticker` | Watches the others, campaigns and leads |
//! | `start` | Decides when this disk may be trusted |
//! | `reconfigure` | Changes the members |
//! | `applier` | Feeds the replica, and compares it with the others |
//! | `retention`, `report` | Trims the log, and says how the member is doing |
//! | `committing` | Gets proposals into the log, and reads behind it |
//! | `process` | Their shared state |

mod applier;
mod committing;
mod presence;
mod process;
mod reconfigure;
mod report;
mod retention;
mod server;
mod start;
mod ticker;

pub use presence::leave;
pub use process::upgrade_plan::{Plan, Upgrade};
pub use process::{Parts, Process, found};
pub use server::run as serve;

use crate::host::Connection;
use crate::task::spawn;
use applier::{announcements, damage, matching};
use committing::{barrier, early_commit, proposer, sequencer};
use std::io;
use std::sync::Arc;
use ticker::failover;
use tokio::sync::mpsc;

/// Reads the disk and starts the tasks, which end with the runtime.
pub async fn launch(parts: Parts, accepted: mpsc::UnboundedReceiver<Connection>) -> io::Result<Arc<Process>> {
    let (process, inboxes) = Process::open(parts).await?;
    process.end_if_too_old_for(process.applied().edition);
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
