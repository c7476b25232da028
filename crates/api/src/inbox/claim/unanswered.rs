//! Takes back a claim with no key whose request ends without an answer, as when its worker hangs up.

use crate::Api;
use crate::access::guard;
use crate::error::Result;
use crate::inbox::leases;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use splitmesh_protocol::store::{Claim, Command};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PAUSE: Duration = Duration::from_secs(1);

pub struct Unanswered {
    api: Arc<Api>,
    commit: Option<BoxFuture<'static, Result<()>>>,
    /// A keyed claim has none: its repeat gets the mail.
    undoing: Option<Command>,
    lease: Duration,
}

impl Unanswered {
    pub async fn commit(api: &Arc<Api>, claim: Claim) -> Result<Self> {
        let queues = || claim.candidates.iter().map(|it| it.queue.clone()).collect();
        let (undoing, lease) = ((!claim.is_keyed).then(|| Command::TakeBackClaim(claim.id, queues())), claim.lease);
        let own = api.clone();
        let commit = guard::for_same_caller(async move { leases::apply(&own, Command::Claim(claim)).await });
        let mut this = Self { api: api.clone(), commit: None, undoing, lease };
        let outcome = this.commit.insert(commit.boxed()).await;
        this.commit = None;
        outcome.map(|()| this)
    }

    pub fn note_answer(mut self) {
        self.undoing = None;
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        let Some(undoing) = self.undoing.take() else { return };
        let (api, commit, lease) = (self.api.clone(), self.commit.take(), self.lease);
        tokio::spawn(async move {
            // It would do nothing if it overtook the claim.
            if let Some(commit) = commit {
                let _ = commit.await;
            }
            let undo = async {
                while leases::apply(&api, undoing.clone()).await.is_err() {
                    sleep(PAUSE).await;
                }
            };
            // A store that refuses every claim must not gather these for a day.
            let _ = timeout(lease.min(super::DEFAULT_LEASE), undo).await;
        });
    }
}
