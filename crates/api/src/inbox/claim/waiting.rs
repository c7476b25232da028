//! The claims that wait. A queue that becomes ready is offered to one of them, which passes it on unless it takes it.

use super::index::Index;
use super::release;
use crate::Api;
use crate::access::guard::RECHECK_EVERY;
use crate::inbox::waiting::Waiters;
use crate::inbox::{Selection, leases};
use futures_util::future::select;
use splitmesh_protocol::store::InboxQueue;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;

#[derive(Default)]
pub struct Claims {
    /// Each wakes when its sender is dropped.
    asleep: Waiters<oneshot::Sender<()>>,
    /// The same by their claims' ids, which the tries of a keyed claim share.
    by_id: BTreeSet<(u64, u64)>,
    offers: BTreeMap<u64, InboxQueue>,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.asleep.is_empty()
    }

    pub fn offer(&mut self, queue: InboxQueue) {
        if let Some(number) = self.asleep.first_for(queue.from, &queue.channel) {
            self.asleep.remove(number);
            self.offers.insert(number, queue);
        }
    }

    /// Another try of a claim may have been granted its mail.
    pub fn wake_tries_of(&mut self, id: u64) {
        self.by_id.range((id, 0)..=(id, u64::MAX)).for_each(|(_, number)| drop(self.asleep.remove(*number)));
    }
}

/// One request's waits.
pub struct Waiter<'a> {
    api: &'a Api,
    id: u64,
    /// That of its last wait.
    number: Option<u64>,
    offered: BTreeSet<InboxQueue>,
}

impl<'a> Waiter<'a> {
    pub fn new(api: &'a Api, id: u64) -> Self {
        Self { api, id, number: None, offered: BTreeSet::new() }
    }

    /// Call it straight after a look that found nothing.
    pub fn news(&mut self, selection: &Arc<Selection>) -> oneshot::Receiver<()> {
        let ((waker, woken), mut index) = (oneshot::channel(), self.api.claims.lock());
        self.end_wait(&mut index.waiting);
        let number = *self.number.insert(index.waiting.asleep.add(selection, waker));
        index.waiting.by_id.insert((self.id, number));
        // The one that keeps time may have had nobody to keep it for.
        index.has_new_waiter.notify_one();
        woken
    }

    fn end_wait(&mut self, claims: &mut Claims) {
        let Some(number) = self.number.take() else { return };
        claims.asleep.remove(number);
        claims.by_id.remove(&(self.id, number));
        self.offered.extend(claims.offers.remove(&number));
    }

    /// Call it once the queues that it takes are reserved.
    pub fn pass_on_the_rest(&mut self) {
        let mut index = self.api.claims.lock();
        self.end_wait(&mut index.waiting);
        index.offer(std::mem::take(&mut self.offered));
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.pass_on_the_rest();
    }
}

/// While claims wait, it keeps the index current for all of them: at each commit, and when a lease ends.
pub async fn wake_claims(api: Arc<Api>) {
    let (mut arrivals, mut freed) = (api.office.signals.inbox.subscribe(), api.office.signals.queue_freed.subscribe());
    let has_new_waiter = api.claims.lock().has_new_waiter.clone();
    loop {
        let look_again_in = if api.claims.lock().waiting.is_empty() { Duration::MAX } else { look(&api).await };
        let commits = async { _ = select(pin!(arrivals.changed()), pin!(freed.changed())).await };
        let _ = timeout(look_again_in, select(pin!(commits), pin!(has_new_waiter.notified()))).await;
    }
}

/// Says when a queue may become ready with no news.
async fn look(api: &Api) -> Duration {
    // A release that fails is made again, since its holder stays.
    let _ = release::those_of_revoked_tokens(api).await;
    let Ok(index) = Index::current(api) else {
        // Each then meets the error, and tells its client.
        api.claims.lock().waiting.asleep.clear();
        return Duration::MAX;
    };
    let next_expiry = index.queues.next_expiry().map_or(Duration::MAX, |until| until.saturating_sub(leases::now(api)));
    if index.queues.holders().next().is_some() { next_expiry.min(RECHECK_EVERY) } else { next_expiry }
}
