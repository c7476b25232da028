//! What an office's store holds durably. A snapshot is a clone, and a wipe is the default.

use splitmesh_protocol::{
    Content, Corrupt, Keying, MessageId, Outgoing, Progress, RecordKey, RunId, Stored, Time, Write,
};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone)]
pub struct Sent {
    pub outgoing: Outgoing,
    /// Gone once the message is settled.
    pub content: Option<Content>,
    pub keying: Option<Keying>,
    pub damaged: bool,
}

#[derive(Clone)]
pub struct InboxEntry {
    pub id: MessageId,
    pub content: Content,
    pub redelivered: bool,
    pub stored_by: RunId,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub sent: BTreeMap<MessageId, Sent>,
    /// Idempotency keys, which are traffic rows.
    pub by_row: BTreeMap<usize, MessageId>,
    /// By position.
    pub inbox: BTreeMap<u64, InboxEntry>,
    positions: BTreeMap<MessageId, u64>,
    received: u64,
    records: BTreeMap<RecordKey, Vec<u8>>,
    pub running_time: Time,
    pub history: History,
}

/// Kept for the checker alone. It rolls back with the disk, so it is exactly what this disk could know.
#[derive(Clone, Default)]
pub struct History {
    delivered: BTreeSet<MessageId>,
    last_delivered: BTreeMap<OfficeId, MessageId>,
}

/// What a disk's history says about a message that is being delivered to it.
#[derive(Clone, Copy)]
pub struct Known {
    pub delivered: bool,
    /// From the same sender.
    pub last_delivered: Option<MessageId>,
}

impl History {
    pub fn about(&self, id: MessageId) -> Known {
        Known { delivered: self.delivered.contains(&id), last_delivered: self.last_delivered.get(&id.from).copied() }
    }
}

impl Disk {
    pub fn stored(&self) -> Stored {
        let mut outbox: Vec<Outgoing> = self.unsettled().collect();
        outbox.sort_by_key(|outgoing| outgoing.order);
        Stored {
            outbox,
            inbox: self.inbox.values().map(|entry| (entry.id, entry.content.body.len() as u32)).collect(),
            records: self.records.iter().map(|(key, value)| (*key, value.clone())).collect(),
        }
    }

    pub fn unsettled(&self) -> impl Iterator<Item = Outgoing> {
        self.sent.values().map(|sent| sent.outgoing).filter(|outgoing| !outgoing.progress.is_settled())
    }

    pub fn progress(&self, id: MessageId) -> Option<Progress> {
        self.sent.get(&id).map(|sent| sent.outgoing.progress)
    }

    pub fn accept(&mut self, row: usize, outgoing: Outgoing, content: Content) {
        self.by_row.insert(row, outgoing.id);
        self.sent.insert(outgoing.id, Sent { outgoing, content: Some(content), keying: None, damaged: false });
    }

    pub fn load(&self, id: MessageId) -> Result<(Content, Option<Keying>), Corrupt> {
        let sent = self.sent.get(&id).filter(|sent| !sent.damaged).ok_or(Corrupt)?;
        Ok((sent.content.clone().ok_or(Corrupt)?, sent.keying.clone()))
    }

    /// Takes a message out of the inbox, and gives its length if it was there.
    pub fn collect(&mut self, id: MessageId) -> Option<u32> {
        let entry = self.inbox.remove(&self.positions.remove(&id)?)?;
        Some(entry.content.body.len() as u32)
    }

    pub fn apply(&mut self, run: RunId, write: Write) {
        match write {
            Write::Key { id, keying, .. } => {
                if let Some(sent) = self.sent.get_mut(&id) {
                    (sent.keying, sent.outgoing.keyed) = (Some(keying), true);
                }
            }
            Write::Progress { id, progress } => {
                let Some(sent) = self.sent.get_mut(&id) else { return };
                sent.outgoing.progress = progress;
                if progress.is_settled() {
                    (sent.content, sent.keying) = (None, None);
                }
            }
            Write::Record { key, value: Some(value) } => drop(self.records.insert(key, value)),
            Write::Record { key, value: None } => drop(self.records.remove(&key)),
            Write::Deliver { id, content, redelivered, key, value } => {
                self.records.insert(key, value);
                self.history.delivered.insert(id);
                self.history.last_delivered.insert(id.from, id);
                self.received += 1;
                self.positions.insert(id, self.received);
                self.inbox.insert(self.received, InboxEntry { id, content, redelivered, stored_by: run });
            }
        }
    }
}
