//! What an office's store holds durably. A snapshot is a clone.

use super::office::Files;
use splitmesh_protocol::store::{Draft, EpochState, MemoryTables, Outgoing, Progress, Tables};
use splitmesh_protocol::{LogName, MessageId, ShareLog, Stream, Time};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

#[derive(Clone, Default)]
pub struct Disk {
    pub tables: MemoryTables,
    pub running_time: Time,
    pub history: History,
    /// Some sent mail has been damaged, which happens only to the model.
    pub is_damaged: bool,
    /// In a copy, if the office has a real store.
    pub files: Option<Arc<Files>>,
    pub share_log: HeapShareLog,
}

/// A clone is a copy, as in a snapshot. [`Self::open`] gives the running office the same one.
#[derive(Default)]
pub struct HeapShareLog(Arc<Mutex<BTreeMap<LogName, Vec<Vec<u8>>>>>);

impl HeapShareLog {
    fn frames(&self) -> MutexGuard<'_, BTreeMap<LogName, Vec<Vec<u8>>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn open(&self) -> Self {
        Self(self.0.clone())
    }

    pub fn names(&self) -> Vec<LogName> {
        self.frames().keys().copied().collect()
    }
}

impl Clone for HeapShareLog {
    fn clone(&self) -> Self {
        Self(Arc::new(Mutex::new(self.frames().clone())))
    }
}

impl ShareLog for HeapShareLog {
    fn append(&self, name: LogName, frame: &[u8]) -> io::Result<()> {
        self.frames().entry(name).or_default().push(frame.to_vec());
        Ok(())
    }

    fn read(&self, name: LogName, cursor: u64) -> Option<(Vec<u8>, u64)> {
        Some((self.frames().get(&name)?.get(cursor as usize)?.clone(), cursor + 1))
    }

    fn erase(&self, name: LogName) -> io::Result<()> {
        self.frames().remove(&name);
        Ok(())
    }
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
