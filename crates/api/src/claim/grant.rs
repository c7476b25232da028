//! Changes to leases on their way through the log.

use crate::error::Result;
use crate::{Api, guard, leases};
use splitmesh_protocol::store::{InboxQueue, Lease, LeaseEdit, LeaseKey};
use std::sync::Arc;
use std::time::Duration;

/// Long enough for a failover. After that the leases lapse by themselves.
const UNDO_TRIES: u32 = 20;
const UNDO_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Change {
    queue: InboxQueue,
    before: Option<Lease>,
    pub after: Lease,
}

impl Change {
    pub fn new(queue: &InboxQueue, before: Option<&Lease>, after: Lease) -> Self {
        Self { queue: queue.clone(), before: before.cloned(), after }
    }

    fn edit(&self, from: Option<&Lease>, to: Option<&Lease>) -> LeaseEdit {
        let expected = from.map(|lease| lease.version);
        LeaseEdit { key: LeaseKey::Queue(self.queue.clone()), expected, lease: to.cloned() }
    }
}

/// No other claim at this member picks its queues meanwhile. Dropping it without [`Self::keep`] undoes it.
pub struct Grant {
    api: Arc<Api>,
    changes: Vec<Change>,
    is_kept: bool,
}

impl Grant {
    /// Call with no wait since the changes were chosen.
    pub fn begin(api: &Arc<Api>, changes: Vec<Change>) -> Self {
        let mut index = api.claims.lock();
        changes.iter().for_each(|change| index.queues.reserve(&change.queue));
        index.versions_under_way.extend(changes.first().map(|change| change.after.version));
        Self { api: api.clone(), changes, is_kept: false }
    }

    /// Says for each change whether it took effect.
    pub async fn commit(&mut self) -> Result<Vec<bool>> {
        if self.changes.is_empty() {
            return Ok(Vec::new());
        }
        let edits = self.changes.iter().map(|change| change.edit(change.before.as_ref(), Some(&change.after)));
        let edits: Vec<_> = edits.chain(self.api.claims.lock().queues.take_finished()).collect();
        let mut won = apply(&self.api, &edits).await?;
        won.truncate(self.changes.len());
        Ok(won)
    }

    /// Has its leases run from now.
    pub fn run_for(&mut self, time: Duration) {
        let until = leases::now(&self.api) + time;
        self.changes.iter_mut().for_each(|change| change.after.until = Some(until));
    }

    pub fn keep(mut self) {
        self.is_kept = true;
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let (api, changes) = (self.api.clone(), std::mem::take(&mut self.changes));
        if self.is_kept {
            return unreserve(&api, &changes);
        }
        tokio::spawn(async move {
            let edits: Vec<_> = changes.iter().map(|it| it.edit(Some(&it.after), it.before.as_ref())).collect();
            for _ in 0..UNDO_TRIES {
                if apply(&api, &edits).await.is_ok() {
                    break;
                }
                tokio::time::sleep(UNDO_PAUSE).await;
            }
            unreserve(&api, &changes);
        });
    }
}

fn unreserve(api: &Api, changes: &[Change]) {
    let mut index = api.claims.lock();
    let version = changes.first().map(|change| change.after.version);
    if let Some(at) = index.versions_under_way.iter().position(|it| Some(*it) == version) {
        index.versions_under_way.swap_remove(at);
    }
    let is_any_ready = changes.iter().fold(false, |is_any, change| index.queues.unreserve(&change.queue) | is_any);
    api.office.signals.queue_freed.send_if_modified(|()| is_any_ready);
}

/// Brings the index up to date with whatever comes of the edits.
async fn apply(api: &Api, edits: &[LeaseEdit]) -> Result<Vec<bool>> {
    // A plain office's leases take effect in the index alone.
    let _permit = guard::permit()?;
    let won = leases::commit(api, edits).await?;
    let mut index = api.claims.lock();
    for (LeaseEdit { key, lease, .. }, is_won) in edits.iter().zip(&won) {
        if let LeaseKey::Queue(queue) = key {
            index.queues.set_lease(queue, if *is_won { lease.clone() } else { api.office.reader().lease(key)? });
        }
    }
    Ok(won)
}
