//! Takes proposals from the outbox to the leader.

use super::sequencer::submit;
use crate::agreed::entry::{ProposalId, Session};
use crate::member::process::Process;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use std::sync::Arc;
use tokio::time::sleep;

pub async fn run(process: Arc<Process>) {
    let mut sessions = process.outbox.session.subscribe();
    loop {
        let session = *sessions.borrow_and_update();
        let serve = async {
            let Some(session) = session else { return std::future::pending().await };
            submit_for_ever(&process, session).await
        };
        tokio::select! { biased; _ = sessions.changed() => {}, () = serve => {} }
    }
}

/// After any failure it starts over from the first proposal not yet applied. The checkpoint drops the repeats.
async fn submit_for_ever(process: &Arc<Process>, session: Session) {
    loop {
        let (mut next, mut submitted) = (ProposalId { session, sequence: 0 }, FuturesUnordered::new());
        loop {
            let has_room = submitted.len() < process.tuning.submits_in_flight * process.most_rounds();
            tokio::select! {
                biased;
                Some(is_committed) = submitted.next() => match is_committed {
                    true => {}
                    false => break,
                },
                command = process.outbox.next_to_submit(&mut next), if has_room => {
                    submitted.push(submit(process, command));
                }
            }
        }
        sleep(process.tuning.retry).await;
    }
}
