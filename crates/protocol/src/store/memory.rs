//! Tables in memory, for simulations and tests. A clone is a snapshot of the disk.

use super::{
    Backlog, Contact, Content, Cursor, Deadline, DecidedClaims, Draft, Header, Incoming, Inconsistent, KeyReturn,
    Keying, Lease, LeaseKey, Outbox, OutboxUsage, Outgoing, SealingKeys, Staged, Start, Stored, Tables, Upload,
    UploadId, Watermark,
};
use crate::{MessageId, QueueId, Time};
use bytes::Bytes;
use splitmesh_flow::Exposure;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

type Result<T> = std::result::Result<T, Inconsistent>;

#[derive(Clone, Debug)]
pub struct Sent {
    pub message: Outgoing,
    /// `None` once it is settled. Taking it away before then makes the message damaged.
    pub content: Option<Content>,
    pub keying: Option<Keying>,
    pub rejection: Option<String>,
    pub digest: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Received {
    pub message: Incoming,
    /// Taking it away makes the message damaged.
    pub content: Option<Content>,
    pub digest: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct MemoryTables {
    pub header: Header,
    /// Settled messages too.
    pub sent: BTreeMap<MessageId, Sent>,
    /// By order.
    pub inbox: BTreeMap<u64, Received>,
    /// What `lacks_room` answers.
    pub is_full: bool,
    /// What the outbox may take with its keys and parcels.
    pub most_outbox_bytes: Option<u64>,
    pub staged: BTreeMap<(UploadId, Staged), Bytes>,
    uploads: BTreeMap<UploadId, Upload>,
    key_return: Option<KeyReturn>,
    pub sealing_keys: SealingKeys,
    by_position: BTreeMap<(QueueId, u64), MessageId>,
    by_deadline: BTreeMap<(Deadline, u64), MessageId>,
    by_retry_key: BTreeMap<[u8; 16], (MessageId, [u8; 16])>,
    inbox_orders: BTreeMap<MessageId, u64>,
    backlogs: BTreeMap<OfficeId, Backlog>,
    usage: OutboxUsage,
    last_arrivals: BTreeMap<OfficeId, Time>,
    sleeps: Option<super::Sleeps>,
    replays_until: Option<Time>,
    leases: BTreeMap<LeaseKey, Lease>,
    decided_claims: BTreeMap<u16, DecidedClaims>,
    cursors: BTreeMap<QueueId, Cursor>,
    watermarks: BTreeMap<OfficeId, Watermark>,
    contacts: BTreeMap<OfficeId, Contact>,
    reply_keys: BTreeMap<OfficeId, super::GivenKey>,
    starts: BTreeMap<u64, Start>,
}

impl MemoryTables {
    /// Call at each start, before any command.
    pub fn open(&mut self) -> Stored {
        let mut stored = self.stored();
        self.backlogs = std::mem::take(&mut stored.backlogs);
        self.usage = std::mem::take(&mut stored.usage);
        stored
    }

    /// The same for a member that takes conversations over from a store that is running.
    pub fn stored(&self) -> Stored {
        let mut stored = Stored {
            header: self.header,
            starts: self.starts.values().copied().collect(),
            contacts: self.contacts.clone().into_iter().collect(),
            cursors: self.cursors.clone().into_iter().collect(),
            watermarks: self.watermarks.clone(),
            last_arrivals: self.last_arrivals.clone(),
            has_uncounted_sleep: self.sleeps.as_ref().is_some_and(super::Sleeps::are_uncounted),
            replays_until: self.replays_until,
            reply_keys: self.reply_keys.clone(),
            key_return: self.key_return,
            sealing_keys: self.sealing_keys.clone(),
            ..Stored::default()
        };
        self.by_position.values().for_each(|id| stored.add_outgoing(&self.sent[id].message));
        self.uploads.iter().for_each(|(id, upload)| stored.usage.set_upload(*id, Some(upload)));
        self.inbox.values().for_each(|received| stored.add_incoming(&received.message));
        stored
    }

    /// What holds the bytes of a message in the inbox, in order.
    pub fn pieces(&self, id: MessageId) -> Vec<&Received> {
        let find = |id| self.inbox_orders.get(&id).map(|order| &self.inbox[order]);
        let mut pieces: Vec<_> = std::iter::successors(find(id), |piece| find(piece.message.piece?.after?)).collect();
        pieces.reverse();
        pieces
    }

    fn index(&mut self, message: &Outgoing) {
        if message.progress.awaits_deadline() {
            self.by_deadline.insert((message.deadline, message.order), message.id);
        }
        put(
            &mut self.by_position,
            (message.queue(), message.position),
            (!message.progress.is_settled()).then_some(message.id),
        );
    }
}

fn put<K: Ord, V>(table: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => table.insert(key, value),
        None => table.remove(&key),
    };
}

impl Tables for MemoryTables {
    type Error = Inconsistent;
    type OutboxRow = Outgoing;
    type InboxRow = Incoming;

    fn header(&mut self) -> &mut Header {
        &mut self.header
    }

    fn backlog(&mut self, to: OfficeId) -> &mut Backlog {
        self.backlogs.entry(to).or_default()
    }

    fn usage(&mut self) -> &mut OutboxUsage {
        &mut self.usage
    }

    fn lacks_room(&mut self, _: u64) -> Result<Option<String>> {
        Ok(self.is_full.then(|| "the disk is full".to_owned()))
    }

    fn room_to_send(&mut self) -> Result<u64> {
        Ok(self.most_outbox_bytes.map_or(u64::MAX, |most| most.saturating_sub(self.header.outbox_bytes)))
    }

    fn first_use(&mut self, key: [u8; 16]) -> Result<Option<(MessageId, [u8; 16])>> {
        Ok(self.by_retry_key.get(&key).copied())
    }

    fn upload(&mut self, id: UploadId) -> Result<Option<Upload>> {
        Ok(self.uploads.get(&id).cloned())
    }

    fn put_upload(&mut self, id: UploadId, upload: Option<&Upload>) -> Result<()> {
        put(&mut self.uploads, id, upload.cloned());
        Ok(())
    }

    fn put_staged(&mut self, id: UploadId, which: Staged, content: Option<&Content>) -> Result<()> {
        put(&mut self.staged, (id, which), content.map(|content| content.body.clone()));
        Ok(())
    }

    fn note_rejection(&mut self, row: &mut Outgoing, words: &str) {
        self.sent.entry(row.id).and_modify(|sent| sent.rejection = Some(words.into()));
    }

    fn insert_outgoing(
        &mut self,
        message: &Outgoing,
        (_, draft): (usize, &Draft),
        staged: Option<(UploadId, Staged)>,
    ) -> Result<()> {
        let body = staged.map_or(Some(&draft.content.body), |staged| self.staged.get(&staged));
        let body = body.ok_or_else(|| Inconsistent("a piece of an upload is missing".into()))?.clone();
        let content = Some(Content { envelope: draft.content.envelope.clone(), body });
        let digest = draft.content.envelope.digest(message.id.seq);
        self.sent.insert(message.id, Sent { message: *message, content, keying: None, rejection: None, digest });
        self.by_retry_key.extend(draft.retry.map(|retry| (retry.key, (message.id, retry.fingerprint))));
        self.index(message);
        Ok(())
    }

    fn outgoing(&mut self, id: MessageId) -> Result<Option<Outgoing>> {
        Ok(self.sent.get(&id).map(|sent| sent.message).filter(|message| !message.progress.is_settled()))
    }

    fn queued(&mut self, queue: QueueId, positions: Range<u64>, limit: usize) -> Result<Vec<Outgoing>> {
        let ids = self.by_position.range((queue, positions.start)..(queue, positions.end));
        Ok(ids.take(limit).map(|(_, id)| self.sent[id].message).collect())
    }

    fn due(&mut self, deadlines: RangeInclusive<Deadline>, limit: usize) -> Result<Vec<Outgoing>> {
        let due = self.by_deadline.range((*deadlines.start(), 0)..=(*deadlines.end(), u64::MAX));
        Ok(due.take(limit).map(|(_, id)| self.sent[id].message).collect())
    }

    fn unstamped(&mut self, up_to: u64, limit: usize) -> Result<Vec<Outgoing>> {
        let running = self.by_deadline.range(..(Deadline::Network(Time::ZERO), 0));
        Ok(running.filter(|((_, order), _)| *order <= up_to).take(limit).map(|(_, id)| self.sent[id].message).collect())
    }

    fn backdate(&mut self, orders: RangeInclusive<u64>, by: Time) -> Result<()> {
        for sent in self.sent.values_mut().filter(|sent| orders.contains(&sent.message.order)) {
            sent.message.sent_at_ms = sent.message.sent_at_ms.saturating_sub(by.as_millis() as u64);
        }
        Ok(())
    }

    fn update_outgoing(&mut self, row: Outgoing) -> Result<()> {
        let sent = self.sent.get_mut(&row.id).ok_or_else(|| Inconsistent(format!("message {} is missing", row.id)))?;
        self.by_deadline.remove(&(std::mem::replace(&mut sent.message, row).deadline, row.order));
        if !row.has_content() {
            (sent.content, sent.keying) = (None, None);
        }
        self.index(&row);
        Ok(())
    }

    fn erase_key(&mut self, row: Outgoing) -> Result<()> {
        if let Some(keying) = self.sent.get_mut(&row.id).and_then(|sent| sent.keying.as_mut()) {
            keying.key = splitmesh_sharing::Key::from_bytes(Vec::new());
        }
        self.update_outgoing(row)
    }

    fn insert_keyings(&mut self, keyed: Vec<(Outgoing, (usize, &Keying))>, _: &Exposure) -> Result<()> {
        keyed.into_iter().try_for_each(|(row, (_, keying))| {
            self.sent.entry(row.id).and_modify(|sent| sent.keying = Some(keying.clone()));
            self.update_outgoing(row)
        })
    }

    fn insert_patch(&mut self, row: Outgoing, patch: &super::PatchKeying) -> Result<()> {
        if let Some(keying) = self.sent.get_mut(&row.id).and_then(|sent| sent.keying.as_mut()) {
            keying.patch_key = patch.keys.split_at(patch.own_key_at as usize).map(|(_, own)| own);
        }
        self.update_outgoing(row)
    }

    fn insert_incoming(&mut self, message: &Incoming, content: &Content) -> Result<()> {
        self.inbox_orders.insert(message.id, message.order);
        let digest = content.envelope.digest(message.id.seq);
        self.inbox.insert(message.order, Received { message: *message, content: Some(content.clone()), digest });
        Ok(())
    }

    fn incoming(&mut self, id: MessageId) -> Result<Option<Incoming>> {
        Ok(self.inbox_orders.get(&id).map(|order| self.inbox[order].message))
    }

    fn update_incoming(&mut self, row: Incoming, content: Option<&Content>) -> Result<()> {
        self.inbox.entry(row.order).and_modify(|received| {
            *received = Received { message: row, content: content.cloned().or(received.content.take()), ..*received };
        });
        Ok(())
    }

    fn remove_incoming(&mut self, row: Incoming) -> Result<()> {
        self.inbox_orders.remove(&row.id);
        self.inbox.remove(&row.order);
        Ok(())
    }

    fn sent_digest(&self, row: &Outgoing) -> Option<u64> {
        self.sent.get(&row.id)?.digest
    }

    fn received_digest(&self, row: &Incoming) -> Option<u64> {
        self.inbox.get(&row.order)?.digest
    }

    fn cursor(&mut self, queue: QueueId) -> Result<Option<Cursor>> {
        Ok(self.cursors.get(&queue).cloned())
    }

    fn put_cursor(&mut self, queue: QueueId, cursor: Option<Cursor>) -> Result<()> {
        put(&mut self.cursors, queue, cursor);
        Ok(())
    }

    fn lease(&mut self, key: &LeaseKey) -> Result<Option<Lease>> {
        Ok(self.leases.get(key).cloned())
    }

    fn put_lease(&mut self, key: &LeaseKey, lease: Option<&Lease>) -> Result<()> {
        put(&mut self.leases, key.clone(), lease.cloned());
        Ok(())
    }

    fn decided_claims(&mut self, row: u16) -> Result<DecidedClaims> {
        Ok(self.decided_claims.get(&row).cloned().unwrap_or_default())
    }

    fn put_decided_claims(&mut self, row: u16, claims: DecidedClaims) -> Result<()> {
        self.decided_claims.insert(row, claims);
        Ok(())
    }

    fn put_watermark(&mut self, peer: OfficeId, watermark: &Watermark) -> Result<()> {
        self.watermarks.insert(peer, watermark.clone());
        Ok(())
    }

    fn sealing_keys(&mut self) -> Result<SealingKeys> {
        Ok(self.sealing_keys.clone())
    }

    fn put_sealing_keys(&mut self, keys: &SealingKeys) -> Result<()> {
        self.sealing_keys = keys.clone();
        Ok(())
    }

    fn put_key_return(&mut self, key_return: KeyReturn) -> Result<()> {
        self.key_return = Some(key_return);
        Ok(())
    }

    fn put_reply_key(&mut self, peer: OfficeId, key: super::GivenKey) -> Result<()> {
        self.reply_keys.insert(peer, key);
        Ok(())
    }

    fn sleeps(&mut self) -> Result<Option<super::Sleeps>> {
        Ok(self.sleeps.clone())
    }

    fn put_sleeps(&mut self, sleeps: Option<super::Sleeps>) -> Result<()> {
        self.sleeps = sleeps;
        Ok(())
    }

    fn put_replays_until(&mut self, until: Time) -> Result<()> {
        self.replays_until = Some(until);
        Ok(())
    }

    fn last_arrival(&mut self, to: OfficeId) -> Result<Option<Time>> {
        Ok(self.last_arrivals.get(&to).copied())
    }

    fn put_last_arrival(&mut self, to: OfficeId, date: Time) -> Result<()> {
        self.last_arrivals.insert(to, date);
        Ok(())
    }

    fn put_contact(&mut self, peer: OfficeId, contact: &Contact) -> Result<()> {
        self.contacts.insert(peer, contact.clone());
        Ok(())
    }

    fn start(&mut self, number: u64) -> Result<Option<Start>> {
        Ok(self.starts.get(&number).copied())
    }

    fn put_start(&mut self, number: u64, start: Option<Start>) -> Result<()> {
        put(&mut self.starts, number, start);
        Ok(())
    }
}

impl Outbox for MemoryTables {
    type Error = Inconsistent;
    type Row = Outgoing;

    fn rows(&mut self, queue: QueueId, positions: Range<u64>, limit: usize) -> Result<Vec<Outgoing>> {
        self.queued(queue, positions, limit)
    }

    fn stored_len(&self, row: &Outgoing) -> usize {
        row.body_len as usize + self.sent[&row.id].keying.as_ref().map_or(0, |keying| keying.key.as_bytes().len())
    }

    fn read(&mut self, row: &Outgoing) -> Result<Option<(Content, Option<Keying>)>> {
        let sent = &self.sent[&row.id];
        Ok(sent.content.clone().map(|content| (content, sent.keying.clone())))
    }
}
