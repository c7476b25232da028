//! What an office needs of its store at a start. Rows are added one at a time, and leave only ranges behind.

use super::{
    Backlog, Carriage, Contact, Cursor, Deadline, Header, Incoming, KeyReturn, LastDays, OutboxUsage, Outgoing,
    Progress, Start, Watermark,
};
use crate::order::SeqBounds;
use crate::{QueueId, Ranges, Stream};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// As it was before this incarnation's `Start`.
    pub header: Header,
    /// It has taken itself for a plain office's latest store, and nobody has since chosen that it should take over.
    /// So whatever its epoch state, it may be an old copy.
    pub is_copy: bool,
    /// The ended incarnations, by number, without the header's own.
    pub starts: Vec<Start>,
    pub contacts: Vec<(OfficeId, Contact)>,
    pub cursors: Vec<(QueueId, Cursor)>,
    pub watermarks: BTreeMap<OfficeId, Watermark>,
    pub reply_keys: BTreeMap<OfficeId, super::GivenKey>,
    pub key_return: Option<KeyReturn>,
    pub sealing_keys: super::SealingKeys,
    pub has_uncounted_sleep: bool,
    pub replays_until: Option<crate::Time>,
    pub last_arrivals: BTreeMap<OfficeId, crate::Time>,
    pub outbox: BTreeMap<QueueId, StoredQueue>,
    pub inbox: BTreeMap<QueueId, StoredInbox>,
    /// For the tables to keep.
    pub backlogs: BTreeMap<OfficeId, Backlog>,
    pub usage: OutboxUsage,
}

/// The positions of a queue's unsettled messages.
#[derive(Clone, Debug, Default)]
pub struct StoredQueue {
    pub unsettled: Ranges,
    /// Those that are pending or delivered, and can so be sent if the recipient lacks them.
    pub offered: Ranges,
    pub delivered: Ranges,
    /// Those of them whose content has been erased.
    pub released: Option<Box<Ranges>>,
    /// No client knows of these.
    pub inner_pieces: Option<Box<Ranges>>,
    pub keyed_below: u64,
    /// A slow split can be overtaken, so some of these may lie below `keyed_below`.
    pub unkeyed: Ranges,
    pub seqs: SeqBounds,
    /// Of all that it has had.
    pub longest_body: u32,
    pub accounts: super::AccountMask,
    /// When the oldest that was undelivered was accepted, in milliseconds since 1970.
    pub pending_since_ms: Option<std::num::NonZeroU64>,
    /// The order of one of its messages, which places it among the other queues of its stream.
    pub order: u64,
    /// `None` unless some of it has been sealed for a mailbox, or is a tombstone.
    pub sealed: Option<Box<StoredCopies>>,
}

/// The positions of a queue's messages that have sealed copies.
#[derive(Clone, Debug, Default)]
pub struct StoredCopies {
    /// On their way to the mailbox, at it, and in need of another copy.
    pub deposited: Ranges,
    pub held: Ranges,
    pub lapsed: Ranges,
    pub below: u64,
    /// Withdrawn, and given tombstones since the start.
    pub buried: Ranges,
    /// Withdrawn, and the mailbox has erased them but refused their tombstones.
    pub refused: Ranges,
    /// Recalled since the start, for a receipt that called them damaged.
    pub healing: Ranges,
    pub last_days: LastDays,
    /// Among a mailbox's notes: for each line of parcels, the position of the last tombstone that it waits for.
    pub held_tombstones: BTreeMap<Stream, u64>,
    /// Among a sender's notes: no tombstone has this position or a later one.
    pub own_tombstones_below: u64,
    /// In a mailbox's line of parcels: those that are known to need each of their recipient's sealing keys.
    pub by_sealing_key: BTreeMap<u64, Ranges>,
}

/// The positions of a queue's uncollected messages.
#[derive(Clone, Debug, Default)]
pub struct StoredInbox {
    pub uncollected: Ranges,
    pub damaged: Ranges,
    /// The disk that they take.
    pub bytes: u64,
}

impl Stored {
    /// For each unsettled message, in any order.
    pub fn add_outgoing(&mut self, message: &Outgoing) {
        self.backlogs.entry(message.id.to).or_default().add(message);
        self.usage.add(message);
        self.outbox.entry(message.queue()).or_default().add(message);
    }

    /// Old mail has not been stalled since its acceptance if other mail has arrived.
    pub(crate) fn date_waits(&mut self) {
        for (id, rows) in &mut self.outbox {
            let moved_at = self.last_arrivals.get(&id.peer).and_then(|date| (date.as_millis() as u64).try_into().ok());
            rows.pending_since_ms = rows.pending_since_ms.and_then(|since| moved_at.max(Some(since)));
        }
    }

    /// Keeps the conversations with some peers, and drops the rest.
    pub(crate) fn retain(&mut self, keeps: impl Fn(OfficeId) -> bool) {
        self.contacts.retain(|(peer, _)| keeps(*peer));
        self.cursors.retain(|(queue, _)| keeps(queue.peer));
        self.watermarks.retain(|peer, _| keeps(*peer));
        self.reply_keys.retain(|peer, _| keeps(*peer));
        self.outbox.retain(|queue, _| keeps(queue.peer));
    }

    /// For each message in the inbox, in any order.
    pub fn add_incoming(&mut self, message: &Incoming) {
        let inbox = self.inbox.entry(message.queue()).or_default();
        inbox.add(message.position, message.counted_len());
        if message.damaged {
            inbox.damaged.insert(message.position..message.position + 1);
        }
    }
}

impl StoredQueue {
    pub(crate) fn add(&mut self, message: &Outgoing) {
        let position = message.position..message.position + 1;
        (self.order, self.longest_body) = (message.order, self.longest_body.max(message.body_len));
        self.accounts.add(super::usage::account_of(message));
        if message.keyed {
            self.keyed_below = self.keyed_below.max(position.end);
        } else {
            self.unkeyed.insert(position.clone());
        }
        self.seqs.add(message.position, message.id.seq, self.unsettled.first());
        self.unsettled.insert(position.clone());
        if message.is_inner_piece() {
            self.inner_pieces.get_or_insert_default().insert(position.clone());
        }
        if matches!(message.progress, Progress::Pending | Progress::Overdue(_)) {
            self.pending_since_ms = self.pending_since_ms.into_iter().chain(message.sent_at_ms.try_into()).min();
        }
        if let Carriage::HeldAhead(_, line) = message.carriage {
            let last = self.sealed.get_or_insert_default().held_tombstones.entry(line).or_default();
            *last = message.position.max(*last);
        }
        if let Carriage::HeldSealed(.., key) = message.carriage {
            self.sealed.get_or_insert_default().by_sealing_key.entry(key).or_default().insert(position.clone());
        }
        if let Carriage::TombstoneOf(..) = message.carriage {
            let below = &mut self.sealed.get_or_insert_default().own_tombstones_below;
            *below = position.end.max(*below);
        }
        if message.carriage.was_sealed() {
            let copies = self.sealed.get_or_insert_default();
            copies.below = copies.below.max(position.end);
            if let Deadline::Network(deadline) = message.deadline {
                copies.last_days.add(message.position, deadline);
            }
            match message.carriage {
                Carriage::Held => copies.held.insert(position.clone()),
                Carriage::Lapsed => copies.lapsed.insert(position.clone()),
                _ => copies.deposited.insert(position.clone()),
            }
        }
        if message.progress == Progress::Delivered {
            self.delivered.insert(position.clone());
            if !message.has_content() {
                self.released.get_or_insert_default().insert(position.clone());
            }
        }
        if matches!(message.progress, Progress::Pending | Progress::Delivered) {
            self.offered.insert(position);
        }
    }
}

impl StoredInbox {
    pub(crate) fn add(&mut self, position: u64, body_len: usize) {
        self.uncollected.insert(position..position + 1);
        self.bytes += super::inbox_disk_for(body_len);
    }
}
