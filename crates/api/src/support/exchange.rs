//! Takes a request to an office, and waits for its reply.

use super::talk;
use crate::Api;
use crate::members::peers;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::{Dispatch, Unsent};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::OsEntropy;
use std::time::Duration;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

/// When each try ends. The first leaves a thin satellite link the time to answer, so that it is not asked twice.
const TRIES_END_AFTER: [Duration; 2] = [Duration::from_secs(8), PATIENCE];
pub const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Serialize, Deserialize)]
pub struct Try {
    pub office: OfficeId,
    request: Vec<u8>,
}

/// The reply, if one came.
pub type Tried = Result<Option<Vec<u8>>, Unsent>;

/// Each try has a fresh plan and key. A late reply to the first ends the second.
pub async fn run(api: &Api, office: OfficeId, request: Vec<u8>) -> Tried {
    let (began, attempt) = (Instant::now(), Try { office, request });
    for end in TRIES_END_AFTER.map(|after| began + after) {
        if let Some(reply) = timeout_at(end, peers::exchange(api, attempt.clone())).await.unwrap_or(Ok(None))? {
            return Ok(Some(reply));
        }
        // The member that was to ask may have failed at once, and another needs the time to take over.
        sleep_until(end).await;
    }
    Ok(None)
}

pub async fn try_here(api: &Api, Try { office: peer, request }: Try) -> Tried {
    let (exchange, request) = (talk::exchange_of(&request), Dispatch { peer, is_reply: false, bytes: request });
    let sent = api.office.ask(move |office, notices, now| {
        office.send_dispatch(now, &request, &mut OsEntropy).map(|()| notices.dispatches())
    });
    let mut arrivals = sent.await.unwrap_or(Err(Unsent::CannotSend))?;
    let reply = async {
        loop {
            match arrivals.recv().await {
                Ok(it) if it.is_reply && it.peer == peer && talk::exchange_of(&it.bytes) == exchange => {
                    return Some(it.bytes);
                }
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return None,
            }
        }
    };
    Ok(timeout(PATIENCE, reply).await.ok().flatten())
}
