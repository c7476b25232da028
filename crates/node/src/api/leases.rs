//! Which senders' channels are held by a claim. Leases live in memory, so a restart ends them all.

use parking_lot::{Mutex, MutexGuard};
use splitmesh_protocol::MessageId;
use splitmesh_roster::OfficeId;
use std::collections::HashMap;

use tokio::time::Instant;

/// A sender, and one of its channels.
pub type Queue = (OfficeId, Option<String>);

pub struct Lease {
    /// Claimed, and not yet seen to be collected.
    pub messages: Vec<MessageId>,
    pub until: Instant,
    /// The latest message of this queue that any claim has been given, and its order.
    pub furthest: (u64, MessageId),
}

#[derive(Default)]
pub struct Leases {
    held: Mutex<HashMap<Queue, Lease>>,
}

impl Leases {
    pub fn lock(&self) -> MutexGuard<'_, HashMap<Queue, Lease>> {
        self.held.lock()
    }
}
