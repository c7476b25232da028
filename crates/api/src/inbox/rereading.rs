//! Reads mail again that is listed as damaged. The error may have passed, and readers do not try what has that mark.

use crate::Api;
use parking_lot::Mutex;
use splitmesh_protocol::MessageId;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// A few of these fit in the time for which `recv` waits.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Rereading {
    listed: Mutex<BTreeSet<MessageId>>,
    has_any: Notify,
}

impl Rereading {
    pub fn add(&self, id: MessageId) {
        self.listed.lock().insert(id);
        self.has_any.notify_one();
    }
}

pub async fn run(api: Arc<Api>) {
    loop {
        api.office.rereading.has_any.notified().await;
        let listed = std::mem::take(&mut *api.office.rereading.listed.lock());
        for id in listed {
            let began = Instant::now();
            for (_, piece) in super::pieces(&api, id).into_iter().flatten().filter(|(_, it)| it.message.damaged) {
                let Ok(_memory) = api.downloads.reserve(piece.message.own_len() as usize).await else { break };
                // A read that succeeds takes the mark away.
                if api.office.bodies(&[piece]).await.remove(0).is_err() {
                    break;
                }
            }
            // A bad sector can hold this thread for seconds, and clients must have most of its time.
            sleep(began.elapsed() * 10).await;
        }
        sleep(PAUSE).await;
    }
}
