//! The protocol's [`Tables`], over the database and the file of bodies.
//!
//! `rows` has what they hold. Each other module reads and writes one kind of row.

pub mod documents;
pub mod failures;
pub mod files;
pub mod keys;
mod leases;
pub mod old_pieces;
pub mod rows;
mod summaries;
pub mod times;

use crate::content::bodies::{Extent, StoredContent, space};
use crate::history::{SPAN, Table};
use crate::{Commit, Error, Result, staged_name};
use bytes::Bytes;
use rows::{Filed, InboxRow, OutboxRow, Record, RecordKey, StoredKeying, StoredSharing, deadline_column};
use rusqlite::params;
use splitmesh_flow::Exposure;
use splitmesh_protocol::store::{
    Backlog, Carriage, Contact, Content, Cursor, Deadline, DecidedClaims, Draft, GivenKey, Header, Incoming, KeyReturn,
    Keying, Lease, LeaseKey, OutboxUsage, Outgoing, PatchKeying, SealingKeys, Sleeps, Staged, Start, Tables, Upload,
    UploadId, Watermark,
};
use splitmesh_protocol::{MessageId, QueueId, Time};
use splitmesh_roster::OfficeId;
use std::ops::{Range, RangeInclusive};

impl Commit<'_> {
    /// Here and in the next two, it is the `nth` of its command. A member's has been written ahead of the entry.
    pub(crate) fn write_content(&mut self, nth: usize, content: &Content) -> Result<StoredContent> {
        let Some(bodies) = self.store.bodies() else { return Ok(self.place_content(nth, &content.envelope, false)?.0) };
        let stored = bodies.write_content(content)?;
        self.written.push(stored.bytes());
        Ok(stored)
    }

    pub(crate) fn write_bytes(&mut self, nth: usize, bytes: Bytes) -> Result<Extent> {
        let Some(bodies) = self.store.bodies() else { return self.place_slot(nth) };
        let stored = bodies.write(&bytes)?;
        self.written.push(stored.bytes());
        Ok(stored)
    }

    /// Gives the draft's own content, and its body if other drafts have the same.
    fn write_draft(&mut self, order: u64, nth: usize, content: &Content) -> Result<(StoredContent, Option<Extent>)> {
        if self.store.is_replica() {
            self.staged.note_outgoing(order, nth)?;
            return self.place_content(nth, &content.envelope, true);
        }
        let (shared_body, mut own) = (self.share_body(nth, &content.body)?, content.clone());
        if shared_body.is_some() {
            own.body.clear();
        }
        Ok((self.write_content(nth, &own)?, shared_body))
    }

    /// For a change that none of its columns shows.
    pub(crate) fn rewrite(&mut self, row: &OutboxRow) -> Result<()> {
        self.execute("UPDATE sent SET row = ? WHERE ord = ?", (self.store.db.cipher.seal(row), row.message.order))
            .map(drop)
    }
}

/// For the newest sharing of a train that begins with this message.
fn ledger_number(first: &Outgoing) -> u64 {
    u64::from(first.rescues) << 55 | first.order
}

impl Tables for Commit<'_> {
    type Error = Error;
    type OutboxRow = OutboxRow;
    type InboxRow = InboxRow;

    fn header(&mut self) -> &mut Header {
        &mut self.totals.header
    }

    fn replays_earlier_version(&self) -> bool {
        self.staged.is_of_earlier_version
    }

    fn backlog(&mut self, to: OfficeId) -> &mut Backlog {
        self.backlogs.entry(to).or_insert_with(|| self.store.backlogs.get(&to).cloned().unwrap_or_default())
    }

    fn usage(&mut self) -> &mut OutboxUsage {
        self.usage.get_or_insert_with(|| self.store.usage.clone())
    }

    fn lacks_room(&mut self, bytes: u64) -> Result<Option<String>> {
        // A member's own disk must not decide, or the members would differ.
        if self.stall.is_some() || self.store.is_replica() {
            return Ok(self.stall.clone());
        }
        let disk = self.store.file.disk(self.totals.space + space(&self.written))?;
        let set_aside = self.store.key_size.room_for(self.usage().to_key());
        Ok((!disk.can_accept(bytes + set_aside)).then(|| match disk.can_accept(0) {
            true => format!("{}, and queued mail and its keys need them", disk.describe_lack()),
            false => disk.describe_lack(),
        }))
    }

    /// What the inbox has taken of the room for keys does not count against it.
    fn lacks_room_for_urgent(&mut self, bytes: u64) -> Result<Option<String>> {
        let lack = self.lacks_room(bytes)?;
        if lack.is_none() || self.stall.is_some() {
            return Ok(lack);
        }
        let disk = self.store.file.disk(self.totals.space + space(&self.written))?;
        let set_aside = self.store.key_size.room_for(self.usage().to_key());
        let needed = bytes + set_aside.saturating_sub(disk.lent_to_inbox(&self.totals.header));
        Ok(lack.filter(|_| !disk.can_accept(needed)))
    }

    fn room_for_keys(&self, bytes: u64) -> u64 {
        self.store.key_size.room_for(bytes)
    }

    fn take_room_to_cancel(&mut self, bytes: u64, later: u64) -> Result<bool> {
        // Each blob is rounded up to whole blocks.
        let (bytes, later) = (2 * bytes, 2 * later);
        let fits = self.stall.is_none() && self.store.file.disk(self.totals.space)?.can_cancel(bytes + later);
        Ok(self.store.bodies().filter(|_| fits).map(|bodies| bodies.let_grow_by(bytes)).is_some())
    }

    fn room_to_send(&mut self) -> Result<u64> {
        if self.stall.is_some() || self.store.is_replica() {
            return Ok(if self.stall.is_some() { 0 } else { u64::MAX });
        }
        Ok(self.store.file.disk(self.totals.space + space(&self.written))?.room_to_send())
    }

    fn first_use(&mut self, key: [u8; 16]) -> Result<Option<(MessageId, [u8; 16])>> {
        keys::first_use(&self.store.db, key, self.now)
    }

    fn upload(&mut self, id: UploadId) -> Result<Option<Upload>> {
        self.store.db.upload(id)
    }

    fn put_upload(&mut self, id: UploadId, upload: Option<&Upload>) -> Result<()> {
        self.note_effect(&(id, upload));
        self.put_record(RecordKey::Upload(id), upload.map(|upload| Record::Upload(id, upload.clone())))
    }

    fn put_staged(&mut self, id: UploadId, which: Staged, content: Option<&Content>) -> Result<()> {
        self.replace_staged(&staged_name(id, which), content)
    }

    fn note_rejection(&mut self, row: &mut OutboxRow, words: &str) {
        self.note_effect(&words);
        row.rejection = Some(words.into());
    }

    fn insert_outgoing(
        &mut self,
        message: &Outgoing,
        (nth, draft): (usize, &Draft),
        staged: Option<(UploadId, Staged)>,
    ) -> Result<()> {
        self.note_outgoing(message);
        let ((content, shared_body), channel) =
            (self.write_draft(message.order, nth, &draft.content)?, draft.content.envelope.channel.clone());
        let shared_body =
            staged.map(|(id, which)| self.share_staged(&staged_name(id, which))).transpose()?.or(shared_body);
        self.store.db.insert(&OutboxRow {
            message: *message,
            channel,
            content,
            shared_body,
            keying: None,
            changed: self.now,
            rejection: None,
            accepted: Some(self.now),
            times: Default::default(),
            digest: draft.content.envelope.digest(message.id.seq),
            parcels: Vec::new(),
        })?;
        let Some(retry) = draft.retry else { return Ok(()) };
        self.note_history_row(Table::Keys, &[message.order as i64]);
        keys::insert(&self.store.db, message.order, retry)
    }

    fn outgoing(&mut self, id: MessageId) -> Result<Option<OutboxRow>> {
        Ok(self.store.db.sent(id)?.filter(|row| !row.message.progress.is_settled()))
    }

    fn queued(&mut self, queue: QueueId, positions: Range<u64>, limit: usize) -> Result<Vec<OutboxRow>> {
        self.store.db.queued(queue, positions, limit)
    }

    fn due(&mut self, deadlines: RangeInclusive<Deadline>, limit: usize) -> Result<Vec<OutboxRow>> {
        let sql = "SELECT row FROM sent WHERE deadline BETWEEN ? AND ? ORDER BY deadline, ord LIMIT ?";
        let values = (deadline_column(*deadlines.start()), deadline_column(*deadlines.end()), limit);
        self.store.db.find_all(sql, values, OutboxRow::WHAT, |OutboxRow { message, .. }| {
            message.progress.awaits_deadline() && deadlines.contains(&message.deadline)
        })
    }

    fn unstamped(&mut self, up_to: u64, limit: usize) -> Result<Vec<OutboxRow>> {
        // The sign keeps SQLite from searching by order, which would read all the older mail.
        let sql = "SELECT row FROM sent WHERE deadline < 0 AND +ord <= ? ORDER BY deadline, ord LIMIT ?";
        self.store.db.find_all(sql, (up_to, limit), OutboxRow::WHAT, |OutboxRow { message, .. }| {
            let is_running = matches!(message.deadline, Deadline::Running(_));
            message.progress.awaits_deadline() && is_running && message.order <= up_to
        })
    }

    fn backdate(&mut self, orders: RangeInclusive<u64>, by: Time) -> Result<()> {
        for order in orders {
            let sql = "SELECT row FROM sent WHERE ord = ?";
            let is_it = |row: &OutboxRow| row.message.order == order;
            for mut row in self.store.db.find_all(sql, [order], OutboxRow::WHAT, is_it)? {
                row.message.sent_at_ms = row.message.sent_at_ms.saturating_sub(by.as_millis() as u64);
                self.rewrite(&row)?;
            }
        }
        Ok(())
    }

    fn update_outgoing(&mut self, mut row: OutboxRow) -> Result<()> {
        self.note_outgoing(&row.message);
        let Outgoing { order, progress, .. } = row.message;
        if !row.message.has_content() {
            self.freed.extend(row.stored_bytes());
            row.shared_body.into_iter().for_each(|body| self.unshare_body(body));
            row.drop_content();
        }
        if let Carriage::Deposited(parcel) = row.message.carriage
            && row.parcels.last() != Some(&parcel)
        {
            row.parcels.push(parcel);
        }
        // Setting a column rewrites its index entry, so `queue` is set only when it changes.
        let sql = if progress.is_settled() {
            self.spans.insert(order / SPAN);
            "UPDATE sent SET stage = ?, deadline = ?, row = ?, queue = NULL WHERE ord = ?"
        } else {
            "UPDATE sent SET stage = ?, deadline = ?, row = ? WHERE ord = ?"
        };
        *self.restaged.entry(order / SPAN).or_default() |= summaries::bits_of(row.stage(), rows::is_held(&row.message));
        row.changed = self.now;
        self.time_progress(&mut row)?;
        let sealed = self.store.db.cipher.seal(&row);
        self.execute(sql, params![row.stage() as u8, row.deadline_column(), sealed, order]).map(drop)
    }

    fn erase_key(&mut self, mut row: OutboxRow) -> Result<()> {
        self.note_outgoing(&row.message);
        self.freed.extend(row.keying.as_mut().and_then(|keying| Some(keying.key.take()?.bytes())));
        self.rewrite(&row)
    }

    fn insert_keyings(&mut self, keyed: Vec<(OutboxRow, (usize, &Keying))>, exposure: &Exposure) -> Result<()> {
        let Some((first, (_, keying))) = keyed.first() else { return Ok(()) };
        let ledger = ledger_number(&first.message);
        self.store.db.insert_ledger(ledger, keyed.len(), &keying.ledger)?;
        let mut parts = Vec::with_capacity(keyed.len());
        for (mut row, (nth, Keying { sharing, shape, key, .. })) in keyed {
            self.note_outgoing(&row.message);
            self.time_keying(&mut row);
            let kept = row.message.has_content().then(|| self.write_bytes(nth, Bytes::from_owner(key.clone())));
            let key = kept.transpose()?;
            let last = row.keying.take();
            self.freed
                .extend(last.as_ref().filter(|_| row.message.has_content()).and_then(|last| Some(last.key?.bytes())));
            let earlier = last.iter().flat_map(StoredKeying::sharings).collect();
            let exposure = last.map_or_else(|| exposure.clone(), |last| last.exposure);
            row.keying = Some(StoredKeying {
                sharing: *sharing,
                shape: *shape,
                exposure,
                key,
                ledger,
                earlier,
                patches: Vec::new(),
                patch_key_at: None,
            });
            self.rewrite(&row)?;
            parts.push(row.message);
        }
        parts.iter().try_for_each(|part| self.time_keying_of_whole(part))
    }

    fn insert_patch(&mut self, mut row: OutboxRow, patch: &PatchKeying) -> Result<()> {
        self.note_outgoing(&row.message);
        let stored = StoredSharing { sharing: patch.sharing, shape: patch.shape, ledger: ledger_number(&row.message) };
        self.store.db.insert_ledger(stored.ledger, 1, &patch.ledger)?;
        if let Some(keying) = &mut row.keying {
            keying.patches.push(stored);
            if row.message.has_content() {
                self.freed.extend(keying.key.map(|key| key.bytes()));
                keying.key = Some(self.write_bytes(0, Bytes::from_owner(patch.keys.clone()))?);
                keying.patch_key_at = Some(patch.own_key_at);
            }
        }
        self.rewrite(&row)
    }

    fn insert_incoming(&mut self, message: &Incoming, content: &Content) -> Result<()> {
        self.note_effect(message);
        let (channel, sent_at_ms) = (content.envelope.channel.clone(), content.envelope.sent_at_ms);
        let is_date_in_doubt = content.envelope.undated_at_ms.is_some();
        let digest = content.envelope.digest(message.id.seq);
        let content = self.write_content(0, content)?;
        self.store.db.insert(&InboxRow { message: *message, channel, sent_at_ms, is_date_in_doubt, content, digest })
    }

    fn incoming(&mut self, id: MessageId) -> Result<Option<InboxRow>> {
        self.store.db.in_inbox(id)
    }

    fn update_incoming(&mut self, mut row: InboxRow, content: Option<&Content>) -> Result<()> {
        self.note_effect(&row.message);
        if let Some(content) = content {
            self.freed.push(row.content.bytes());
            row.content = self.write_content(0, content)?;
        }
        let (sealed, [channel, sender]) = (self.store.db.cipher.seal(&row), row.listing_columns(&self.store.db.cipher));
        let sql = "UPDATE inbox SET channel = ?, sender = ?, row = ? WHERE ord = ?";
        self.execute(sql, (channel, sender, sealed, row.message.order)).map(drop)
    }

    fn remove_incoming(&mut self, row: InboxRow) -> Result<()> {
        self.note_effect(&row.message.id);
        self.freed.push(row.content.bytes());
        self.execute("DELETE FROM inbox WHERE ord = ?", [row.message.order]).map(drop)
    }

    fn sent_digest(&self, row: &OutboxRow) -> Option<u64> {
        row.digest
    }

    fn received_digest(&self, row: &InboxRow) -> Option<u64> {
        row.digest
    }

    fn cursor(&mut self, queue: QueueId) -> Result<Option<Cursor>> {
        if let Some(cursor) = self.cursors.get(&queue) {
            return Ok(cursor.clone());
        }
        let Some(Record::Cursor(_, cursor)) = self.store.db.record(RecordKey::Cursor(queue))? else { return Ok(None) };
        Ok(Some(cursor))
    }

    fn put_cursor(&mut self, queue: QueueId, cursor: Option<Cursor>) -> Result<()> {
        self.note_effect(&(queue, &cursor));
        self.cursors.insert(queue, cursor);
        Ok(())
    }

    fn lease(&mut self, key: &LeaseKey) -> Result<Option<Lease>> {
        self.store.db.lease(key)
    }

    fn put_lease(&mut self, key: &LeaseKey, lease: Option<&Lease>) -> Result<()> {
        self.note_effect(&(key, lease));
        self.store.note_lease(key, lease);
        self.put_record(RecordKey::Lease(key.clone()), lease.map(|lease| Record::Lease(key.clone(), lease.clone())))
    }

    fn decided_claims(&mut self, row: u16) -> Result<DecidedClaims> {
        self.store.db.decided_claims(row)
    }

    fn put_decided_claims(&mut self, row: u16, claims: DecidedClaims) -> Result<()> {
        self.note_effect(&(row, &claims));
        self.put_record(RecordKey::DecidedClaims(row), Some(Record::DecidedClaims(row, claims)))
    }

    fn put_watermark(&mut self, peer: OfficeId, watermark: &Watermark) -> Result<()> {
        self.put_record(RecordKey::Watermark(peer), Some(Record::Watermark(peer, watermark.clone())))
    }

    fn sealing_keys(&mut self) -> Result<SealingKeys> {
        let Some(Record::SealingKeys(keys)) = self.store.db.record(RecordKey::SealingKeys)? else {
            return Ok(SealingKeys::default());
        };
        Ok(keys)
    }

    fn put_sealing_keys(&mut self, keys: &SealingKeys) -> Result<()> {
        self.store.has_erased_rows = true;
        self.put_record(RecordKey::SealingKeys, Some(Record::SealingKeys(keys.clone())))
    }

    fn put_key_return(&mut self, key_return: KeyReturn) -> Result<()> {
        self.put_record(RecordKey::KeyReturn, Some(Record::KeyReturn(key_return)))
    }

    fn put_reply_key(&mut self, peer: OfficeId, key: GivenKey) -> Result<()> {
        self.put_record(RecordKey::ReplyKey(peer), Some(Record::ReplyKey(peer, key)))
    }

    fn sleeps(&mut self) -> Result<Option<Sleeps>> {
        let Some(Record::Sleeps(sleeps)) = self.store.db.record(RecordKey::Sleeps)? else { return Ok(None) };
        Ok(Some(sleeps))
    }

    fn put_sleeps(&mut self, sleeps: Option<Sleeps>) -> Result<()> {
        self.put_record(RecordKey::Sleeps, sleeps.map(Record::Sleeps))
    }

    fn put_replays_until(&mut self, until: Time) -> Result<()> {
        self.put_record(RecordKey::ReplaysUntil, Some(Record::ReplaysUntil(until)))
    }

    fn last_arrival(&mut self, to: OfficeId) -> Result<Option<Time>> {
        let Some(Record::LastArrival(_, date)) = self.store.db.record(RecordKey::LastArrival(to))? else {
            return Ok(None);
        };
        Ok(Some(date))
    }

    fn put_last_arrival(&mut self, to: OfficeId, date: Time) -> Result<()> {
        self.put_record(RecordKey::LastArrival(to), Some(Record::LastArrival(to, date)))
    }

    fn put_contact(&mut self, peer: OfficeId, contact: &Contact) -> Result<()> {
        self.put_record(RecordKey::Contact(peer), Some(Record::Contact(peer, contact.clone())))
    }

    fn start(&mut self, number: u64) -> Result<Option<Start>> {
        let Some(Record::Start(start)) = self.store.db.record(RecordKey::Start(number))? else { return Ok(None) };
        Ok(Some(start))
    }

    fn put_start(&mut self, number: u64, start: Option<Start>) -> Result<()> {
        self.put_record(RecordKey::Start(number), start.map(Record::Start))
    }
}
