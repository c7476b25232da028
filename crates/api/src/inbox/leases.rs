//! What claims and turns share.

use crate::Api;
use crate::error::{Error, Result};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Command, InboxQueue, Lease, LeaseKey};
use splitmesh_store::InboxRow;
use std::collections::BTreeMap;

/// The clock of the log, which leases end by.
pub fn now(api: &Api) -> Time {
    api.office.group().map_or_else(|| api.clock.now(), |group| group.now())
}

pub fn random() -> Result<u64> {
    Ok(u64::from_le_bytes(splitmesh_store::random().map_err(splitmesh_store::Error::from)?))
}

pub async fn apply(api: &Api, command: Command) -> Result<()> {
    api.office.apply(command).await?.map_err(|failure| Error::refused(failure, &api.office))
}

/// The leases of the queues in one answer, each read once.
#[derive(Default)]
pub struct EarlierClaims(BTreeMap<InboxQueue, splitmesh_store::Result<Option<Lease>>>);

impl EarlierClaims {
    /// Whether any claim may have had it, besides one that holds it now.
    pub fn have_had(&mut self, api: &Api, InboxRow { message, channel, .. }: &InboxRow) -> bool {
        let read = |queue: &InboxQueue| api.office.reader().lease(&LeaseKey::Queue(queue.clone()));
        match self.0.entry(InboxQueue { from: message.id.from, channel: channel.clone() }).or_insert_with_key(read) {
            Ok(Some(lease)) => {
                let is_held = !lease.is_released() && lease.holds(message.order, api.office.incarnation, now(api));
                lease.attempts_of(message.order) > u32::from(is_held)
            }
            unread => unread.is_err(),
        }
    }
}
