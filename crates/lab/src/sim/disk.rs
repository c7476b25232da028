//! What an office's store holds durably. A snapshot is a clone, and a wipe is the default.

use splitmesh_protocol::{
    Bundle, Content, Corrupt, Keying, MessageId, Outgoing, Progress, RecordKey, RunId, Stored, Time, Write,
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
    /// Once it is keyed. The last member holds the keying.
    pub bundle: Option<Bundle>,
}

#[derive(Clone)]
pub struct Letter {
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
    pub inbox: BTreeMap<u64, Letter>,
    positions: BTreeMap<MessageId, u64>,
    received: u64,
    records: BTreeMap<RecordKey, Vec<u8>>,
    pub running_time: Time,
    pub history: History,
}

/// Kept for the witness alone. It rolls back with the disk, so it is exactly what this disk could know.
#[derive(Clone, Default)]
pub struct History {
    pub delivered: BTreeSet<MessageId>,
    pub last_delivered: BTreeMap<OfficeId, MessageId>,
    /// Senders' runs that it had a record of, and the last delivery from that sender before then.
    pub heard_of: BTreeMap<(OfficeId, RunId), Option<MessageId>>,
}

impl Disk {
    pub fn stored(&self) -> Stored {
        let mut outbox: Vec<Outgoing> = self.unsettled().collect();
        outbox.sort_by_key(|outgoing| outgoing.order);
        let keyed_bundle = |sent: &Sent| {
            let shape = sent.keying.as_ref()?.shape;
            Some((sent.bundle?, u32::from(shape.k) * shape.share_len))
        };
        Stored {
            outbox,
            inbox: self.inbox.values().map(|letter| (letter.id, letter.content.body.len() as u32)).collect(),
            records: self.records.iter().map(|(key, value)| (*key, value.clone())).collect(),
            bundles: self.sent.values().filter_map(keyed_bundle).collect(),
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
        self.sent
            .insert(outgoing.id, Sent { outgoing, content: Some(content), keying: None, damaged: false, bundle: None });
    }

    pub fn load(&self, id: MessageId) -> Result<(Content, Option<Keying>), Corrupt> {
        let sent = self.sent.get(&id).filter(|sent| !sent.damaged).ok_or(Corrupt)?;
        Ok((sent.content.clone().ok_or(Corrupt)?, sent.keying.clone()))
    }

    pub fn load_bundle(&self, bundle: Bundle) -> Result<(Content, Option<Keying>), Corrupt> {
        let contents: Result<_, _> = bundle.ids().map(|id| Ok(self.load(id)?.0)).collect();
        Ok((Bundle::pack(contents?), self.load(bundle.last)?.1))
    }

    /// The other messages of its sharing.
    pub fn neighbours(&self, id: MessageId) -> impl Iterator<Item = &Sent> {
        let members = self.sent.get(&id).and_then(|sent| sent.bundle).into_iter().flat_map(Bundle::ids);
        members.filter(move |member| *member != id).filter_map(|member| self.sent.get(&member))
    }

    /// Takes a message out of the inbox, and gives its length if it was there.
    pub fn collect(&mut self, id: MessageId) -> Option<u32> {
        let letter = self.inbox.remove(&self.positions.remove(&id)?)?;
        Some(letter.content.body.len() as u32)
    }

    pub fn apply(&mut self, run: RunId, write: Write) {
        match write {
            Write::Key { id, keying, .. } => {
                let bundle = Bundle { last: id, members: keying.members };
                for member in bundle.ids() {
                    self.sent
                        .entry(member)
                        .and_modify(|sent| (sent.bundle, sent.outgoing.keyed) = (Some(bundle), true));
                }
                self.sent.entry(id).and_modify(|sent| sent.keying = Some(keying));
            }
            Write::Progress { id, progress } => {
                let Some(sent) = self.sent.get_mut(&id) else { return };
                sent.outgoing.progress = progress;
                let bundle = sent.bundle.unwrap_or(Bundle { last: id, members: 1 });
                if progress.is_settled() && self.neighbours(id).all(|sent| sent.outgoing.progress.is_settled()) {
                    for member in bundle.ids() {
                        self.sent.entry(member).and_modify(|sent| (sent.content, sent.keying) = (None, None));
                    }
                }
            }
            Write::Record { key, value: Some(value) } => self.record(key, value),
            Write::Record { key, value: None } => drop(self.records.remove(&key)),
            Write::Deliver { id, content, redelivered, key, value } => {
                self.record(key, value);
                self.history.delivered.insert(id);
                self.history.last_delivered.insert(id.from, id);
                self.received += 1;
                self.positions.insert(id, self.received);
                self.inbox.insert(self.received, Letter { id, content, redelivered, stored_by: run });
            }
        }
    }

    fn record(&mut self, key: RecordKey, value: Vec<u8>) {
        if let Some(run) = key.run {
            let last = self.history.last_delivered.get(&key.peer).copied();
            self.history.heard_of.entry((key.peer, run)).or_insert(last);
        }
        self.records.insert(key, value);
    }
}
