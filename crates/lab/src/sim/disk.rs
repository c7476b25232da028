//! What an office's store holds durably. A snapshot is a clone.

use splitmesh_protocol::store::{Draft, EpochState, MemoryTables, Outgoing, Progress, Tables};
use splitmesh_protocol::{MessageId, Stream, Time};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default)]
pub struct Disk {
    pub tables: MemoryTables,
    pub running_time: Time,
    pub history: History,
}

/// Kept for the checker alone. It rolls back with the disk, so it is exactly what this disk could know.
#[derive(Clone, Default)]
pub struct History {
    delivered: BTreeSet<MessageId>,
    last_delivered: BTreeMap<(OfficeId, Stream), MessageId>,
}

/// What a disk's history says about a message that is being delivered to it.
#[derive(Clone, Copy)]
pub struct Known {
    pub delivered: bool,
    /// From the same sender, in the same stream.
    pub last_delivered: Option<MessageId>,
}

impl History {
    /// Returns what was known before.
    pub fn add(&mut self, id: MessageId, stream: Stream) -> Known {
        Known {
            delivered: !self.delivered.insert(id),
            last_delivered: self.last_delivered.insert((id.from, stream), id),
        }
    }
}

impl Disk {
    /// An empty one, in the folder of an office that has run before.
    pub fn replacement() -> Self {
        let mut disk = Self::default();
        disk.tables.header.epoch_state = EpochState::New;
        disk
    }

    pub fn has_accepted(&mut self, draft: &Draft) -> bool {
        draft.retry.is_some_and(|retry| matches!(self.tables.first_use(retry.key), Ok(Some(_))))
    }

    pub fn unsettled(&self) -> impl Iterator<Item = Outgoing> {
        self.tables.sent.values().map(|sent| sent.message).filter(|message| !message.progress.is_settled())
    }

    pub fn progress(&self, id: MessageId) -> Option<Progress> {
        self.tables.sent.get(&id).map(|sent| sent.message.progress)
    }
}
