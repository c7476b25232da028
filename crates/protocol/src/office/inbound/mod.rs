//! The recipient's side of a conversation: gathers shares, grants room, and releases messages in order.

mod buffers;
mod ceiling;
mod gathered;
mod grant;
mod partial;
mod places;

pub(super) use buffers::Buffers;
pub(super) use ceiling::OwnNeed;
pub(super) use gathered::Gathered;

use super::driver::{Content, Write};
use super::job::{Input, Ticket};
use super::shared::{ALLOWANCE, Shared, charge};
use super::slim::free_if_empty;
use crate::wire::{Account, Offer, PartialAccount, ShareHeader, Stamp, Talk};
use crate::{MessageId, RunId, Time, Warning};
use ceiling::Ceiling;
use grant::Grant;
use partial::{Partial, PartialKey, Stage};
use places::Places;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Shape;
use std::collections::BTreeMap;

/// Long enough for a prompt reader to collect, so that one receipt says both.
const RECEIPT_DELAY: Time = Time::from_millis(15);
/// A sender holds a message in memory until its receipt, so a stream is not kept waiting once this much is delivered.
const PROMPT_RECEIPT_BYTES: usize = 512 << 10;
/// While a long message arrives its sender is told so this often, since its own asks may be queued behind its shares.
pub(super) const HEARTBEAT: Time = Time::from_secs(2);
const PARTIAL_IDLE_LIMIT: Time = Time::from_secs(120);
/// How long shares wait for their offer before the sender is asked for it, and how often it is asked.
const OFFER_PATIENCE: Time = Time::from_secs(2);
/// Uncollected mail from one sender, with each message counted as at least a page.
const MAX_UNCOLLECTED: u64 = 8 << 30;
const SMALLEST_STORED: u32 = 4096;
const EVICTABLE_AFTER: Time = Time::from_secs(2);
/// In a crowd a first offer queues behind everyone's shares, while its own message waits whole.
const EVICTABLE_BEFORE_OFFER: Time = Time::from_secs(8);
/// Each talk walks them. An honest sender has a quarter as many in flight.
const MAX_PARTIALS: usize = 1024;

pub(super) struct Inbound {
    peer: OfficeId,
    places: Places,
    /// From the sender's living run, with its talk's count. Nothing is released without one.
    offer: Option<(Offer, u64)>,
    partials: BTreeMap<PartialKey, Partial>,
    buffered: usize,
    /// What `Buffers` has on its books for this sender: all, and ungranted.
    booked: (usize, usize),
    grant: Grant,
    ceiling: Ceiling,
    /// The largest charge evicted since the last delivery. It is granted unasked, or it might be evicted for ever.
    evicted_charge: usize,
    /// A message was turned away, so its later shares could only begin one that cannot finish.
    turned_away: bool,
    uncollected_bytes: u64,
    /// Delivered since the last account.
    unreceipted_bytes: usize,
    progress_at: Time,
    /// The usual time between two shares of one message. On a thin link it is seconds.
    share_gap: Time,
    part_len: usize,
    /// The last useful share or offer.
    active_at: Time,
    pub receipt_at: Option<Time>,
    pub ask_for_offer_at: Option<Time>,
}

impl Inbound {
    pub fn new(peer: OfficeId) -> Self {
        Self {
            peer,
            places: Places::new(peer),
            offer: None,
            partials: BTreeMap::new(),
            buffered: 0,
            booked: (0, 0),
            grant: Grant::new(peer),
            ceiling: Ceiling::default(),
            evicted_charge: 0,
            turned_away: false,
            uncollected_bytes: 0,
            unreceipted_bytes: 0,
            progress_at: Time::ZERO,
            share_gap: Time::ZERO,
            part_len: 0,
            active_at: Time::ZERO,
            receipt_at: None,
            ask_for_offer_at: None,
        }
    }

    pub fn restore(&mut self, run: RunId, record: &[u8]) -> Option<()> {
        self.places.restore(run, record)
    }

    pub fn restore_uncollected(&mut self, id: MessageId, bytes: u32) -> Option<()> {
        self.uncollected_bytes += u64::from(bytes.max(SMALLEST_STORED));
        self.places.restore_uncollected(id.run, id.seq)
    }

    pub fn slim(&mut self) {
        free_if_empty(&mut self.partials);
        self.places.slim();
    }

    pub fn last_write(&self) -> u64 {
        self.places.last_write
    }

    pub fn ungranted(&self) -> usize {
        self.booked.1
    }

    fn has_partials(&self) -> bool {
        !self.partials.is_empty()
    }

    pub fn awaits_disk(&self, shared: &Shared) -> bool {
        self.offer.is_some() && self.places.awaits_disk() || shared.buffers.is_disk_behind() && self.has_partials()
    }

    /// The sender has restarted, so its last offer is void.
    pub fn forget_offer(&mut self, shared: &mut Shared) {
        self.offer = None;
        self.grant.end(&mut shared.grants);
        self.book(shared);
    }

    /// Cheap, and asked before the tag is checked, so that spare and replayed shares cost little.
    pub fn wants(&self, header: &ShareHeader) -> bool {
        match self.partials.get(&PartialKey::of(header)) {
            Some(partial) => partial.wants(header),
            None => header.part == 0 && !self.places.is_past(header.run, header.seq),
        }
    }

    /// Takes a wanted share whose tag is good. Returns whether there is more to do than wait.
    pub fn on_share(&mut self, now: Time, shared: &mut Shared, header: &ShareHeader, data: &[u8]) -> bool {
        let key = PartialKey::of(header);
        let is_first = !self.partials.contains_key(&key);
        if is_first && (!self.ceiling.admits(shared, header) || self.turns_away(now, shared, &header.shape)) {
            return false;
        }
        let partial = self.partials.entry(key).or_insert_with(|| Partial::new(now, header.shape));
        let before = if is_first { 0 } else { partial.bytes() };
        let id = MessageId { from: self.peer, to: shared.id, run: key.run, seq: key.seq };
        partial.add(now, header, data, |gathered| shared.start_job(id, header.shape, Input::Join(gathered)));
        self.buffered += partial.bytes() - before;
        if !is_first {
            // One long pause is a loss, and must not pass for the link's pace.
            let gap = (now - self.progress_at).min(self.share_gap * 4 + Time::from_millis(100));
            (self.share_gap, self.part_len) = ((self.share_gap * 7 + gap) / 8, (self.part_len * 7 + data.len()) / 8);
        }
        let starts_heartbeat = self.receipt_at.is_none();
        self.receipt_by(now + HEARTBEAT);
        (self.progress_at, self.active_at) = (now, now);
        if is_first && !self.offer.as_ref().is_some_and(|(offer, _)| offer.runs.iter().any(|run| run.run == key.run)) {
            self.ask_for_offer_at.get_or_insert(now + OFFER_PATIENCE);
        }
        if self.partials.len() > MAX_PARTIALS {
            self.in_order().into_iter().skip(MAX_PARTIALS / 2).for_each(|key| drop(self.remove(key)));
        }
        self.book(shared);
        is_first || starts_heartbeat
    }

    /// With no room, a new message is refused whole. Evicting those that are under way would let none finish.
    fn turns_away(&mut self, now: Time, shared: &mut Shared, shape: &Shape) -> bool {
        let is_full = shared.buffers.ungranted > shared.room_for_ungranted();
        if is_full {
            shared.buffers.note_crowding(now);
        }
        self.turned_away = self.grant.bytes() == 0 && (is_full || self.turned_away && shared.buffers.is_crowded(now));
        if self.turned_away {
            self.evicted_charge = self.evicted_charge.max(charge(shape));
            shared.counters.dropped_frames += 1;
        }
        self.turned_away
    }

    /// It holds more than an honest sender would, or its shares have stopped coming.
    pub fn is_evictable(&self, now: Time) -> bool {
        let patience = if self.offer.is_some() { EVICTABLE_AFTER } else { EVICTABLE_BEFORE_OFFER };
        self.ungranted() > 2 * ALLOWANCE || now >= self.progress_at + self.share_gap * 3 + patience
    }

    fn receipt_by(&mut self, time: Time) {
        self.receipt_at = Some(self.receipt_at.map_or(time, |due| due.min(time)));
    }

    pub fn on_joined(&mut self, now: Time, shared: &mut Shared, ticket: Ticket, content: Option<Content>) {
        let mut sharings = self.partials.range_mut(PartialKey::all_of(ticket.id.run, ticket.id.seq));
        let is_awaited =
            |partial: &Partial| matches!(partial.stage, Stage::Joining { ticket: number } if number == ticket.number);
        let Some((&key, partial)) = sharings.find(|(_, partial)| is_awaited(partial)) else { return };
        if let Some(content) = content {
            self.buffered -= partial.bytes();
            partial.stage = Stage::Whole(content);
            self.buffered += partial.bytes();
        } else {
            shared.links.warn_sparingly(now, Warning::Undecodable(ticket.id));
            self.remove(key);
        }
    }

    pub fn on_offer(&mut self, now: Time, shared: &mut Shared, mut offer: Offer, Stamp { run, count }: Stamp) {
        match &self.offer {
            Some((_, newest)) if *newest >= count => return,
            None if offer.runs.iter().any(|run| run.delivered_below > self.places.next(run.run)) => {
                shared.links.warn_sparingly(
                    now,
                    Warning::InboxRolledBack(crate::OfficeName::of(shared.links.roster(), self.peer)),
                );
            }
            _ => {}
        }
        self.places.on_offer(&offer, run);
        shared.links.request(now, self.peer, std::mem::take(&mut offer.please_link));
        let least = self.ceiling.least_grant(now, shared, self.peer, &offer).max(self.evicted_charge);
        self.grant.ask(&mut shared.grants, least, usize::try_from(offer.full_grant).unwrap_or(usize::MAX));
        self.ceiling.strike_out(now, &mut offer, |run| self.places.next(run));
        self.retain(|key| offer.runs.iter().any(|run| run.run == key.run));
        (self.offer, self.ask_for_offer_at, self.active_at) = (Some((offer, count)), None, now);
    }

    pub fn on_collected(&mut self, now: Time, id: MessageId, bytes: u32) {
        if self.places.collect(id.run, id.seq) {
            self.uncollected_bytes = self.uncollected_bytes.saturating_sub(u64::from(bytes.max(SMALLEST_STORED)));
            self.receipt_by(now + RECEIPT_DELAY);
        }
    }

    /// Returns when it next has something to do unprompted.
    pub fn step(&mut self, now: Time, shared: &mut Shared) -> Time {
        let mut is_spent = false;
        if let Some((offer, count)) = self.offer.take() {
            is_spent = self.release(shared, &offer) && !self.has_partials();
            self.offer = Some((offer, count));
            if !self.places.changed.is_empty() {
                let is_streaming = self.unreceipted_bytes >= PROMPT_RECEIPT_BYTES && self.has_partials();
                self.receipt_by(if is_streaming { now } else { now + RECEIPT_DELAY });
            }
        }
        // An ask can come after the shares that it was for. Its grant would lie unused while others wait.
        if is_spent && shared.grants.has_line() {
            self.grant.end(&mut shared.grants);
        }
        if now >= self.active_at + PARTIAL_IDLE_LIMIT {
            self.retain(|_| false);
            self.grant.end(&mut shared.grants);
        }
        if self.grant.take_turn(now, &mut shared.grants) {
            self.receipt_at = Some(now);
            // Letting everyone send freely again while they still queue for grants would start it all over.
            if shared.buffers.is_crowded(now) && self.grant.is_contended(&shared.grants) {
                shared.buffers.note_crowding(now);
            }
        }
        let grant_due = self.grant.lapse(now, &mut shared.grants, self.progress_at + self.share_gap * 3, is_spent);
        self.book(shared);
        if self.has_partials() { grant_due.min(self.active_at + PARTIAL_IDLE_LIMIT) } else { grant_due }
    }

    /// Returns whether all that the offer lists has been delivered.
    fn release(&mut self, shared: &mut Shared, offer: &Offer) -> bool {
        let (first_write, mut is_all_delivered) = (self.places.last_write, false);
        while let Some((offered, seq)) = self.places.seek(shared, &offer.runs) {
            is_all_delivered = seq >= offered.end;
            let mut candidates = PartialKey::all_of(offered.run, seq);
            if is_planted(Bug::ReleaseOutOfOrder) {
                candidates = *candidates.start()..=*PartialKey::all_of(offered.run, u64::MAX).end();
            }
            let whole = self.partials.range(candidates).find(|(_, partial)| matches!(partial.stage, Stage::Whole(_)));
            let has_room = self.uncollected_bytes < MAX_UNCOLLECTED && !shared.buffers.is_disk_behind();
            let whole = whole.filter(|_| has_room && !self.places.awaits_withdrawal(&offer.runs));
            let Some(key) = whole.map(|(key, _)| *key) else { break };
            let held = self.partials[&key].bytes();
            let Some(Partial { shape, stage: Stage::Whole(content), .. }) = self.remove(key) else { break };

            let id = MessageId { from: self.peer, to: shared.id, run: key.run, seq: key.seq };
            let bytes = content.body.len();
            let (key, value) = self.places.deliver(shared, id.run, seq);
            let redelivered = seq < offered.doubt_below;
            let held = held + value.len();
            self.places.last_write = shared.write(Write::Deliver { id, content, redelivered, key, value });
            shared.buffers.add_unsynced(self.places.last_write, held);
            shared.counters.messages_received += 1;
            self.unreceipted_bytes += bytes;
            self.uncollected_bytes += (bytes as u64).max(u64::from(SMALLEST_STORED));
            self.evicted_charge = 0;
            self.ceiling.on_delivery();
            self.grant.spend(&mut shared.grants, charge(&shape), !self.partials.is_empty());
        }
        if self.places.last_write != first_write {
            let past: Vec<PartialKey> =
                self.partials.keys().filter(|key| self.places.is_past(key.run, key.seq)).copied().collect();
            past.into_iter().for_each(|key| drop(self.remove(key)));
        }
        is_all_delivered
    }

    fn remove(&mut self, key: PartialKey) -> Option<Partial> {
        self.partials.remove(&key).inspect(|partial| self.buffered -= partial.bytes())
    }

    fn retain(&mut self, keep: impl Fn(&PartialKey) -> bool) {
        self.partials.retain(|key, _| keep(key));
        self.buffered = self.partials.values().map(|partial| partial.bytes()).sum();
    }

    fn book(&mut self, shared: &mut Shared) {
        let ungranted = self.buffered.saturating_sub(self.grant.bytes());
        shared.buffers.buffered = shared.buffers.buffered - self.booked.0 + self.buffered;
        shared.buffers.ungranted = shared.buffers.ungranted - self.booked.1 + ungranted;
        self.booked = (self.buffered, ungranted);
    }

    /// The partials in the order that they would be delivered, and then those of runs that were not offered.
    fn in_order(&self) -> Vec<PartialKey> {
        let runs = self.offer.as_ref().map_or(&[][..], |(offer, _)| &offer.runs);
        let mut keys: Vec<PartialKey> = self.partials.keys().copied().collect();
        let place = |key: &PartialKey| runs.iter().position(|run| run.run == key.run).unwrap_or(usize::MAX);
        // Of two sharings of one message, the one that the sender has given up on must be evicted first.
        keys.sort_by_cached_key(|key| {
            (place(key), key.run, key.seq, std::cmp::Reverse(self.partials[key].progress_at))
        });
        keys
    }

    /// Drops the partials furthest from delivery, until at most `keep` ungranted bytes are left.
    pub fn evict(&mut self, shared: &mut Shared, keep: usize) {
        let mut keys = self.in_order();
        while self.ungranted() > keep
            && let Some(key) = keys.pop()
        {
            let evicted = self.remove(key).map_or(0, |partial| charge(&partial.shape));
            self.evicted_charge = self.evicted_charge.max(evicted);
            self.book(shared);
            shared.counters.evictions += 1;
        }
    }

    /// A `full` account answers an ask. Otherwise it is a receipt, with only the runs that have news.
    pub fn account(&mut self, now: Time, shared: &Shared, full: bool) -> Option<Account> {
        (self.receipt_at, self.unreceipted_bytes) = (None, 0);
        let changed = std::mem::take(&mut self.places.changed);
        let (offer, offer_count) = self.offer.as_ref()?;
        let mut room = [Talk::MAX_RANGES; 2];
        let listed = offer.runs.iter().filter(|run| full || changed.contains(&run.run));
        let idle_ms =
            |since: Time| now.saturating_sub(since + self.share_gap * 3).as_millis().min(u32::MAX.into()) as u32;
        let describe = |key: PartialKey| {
            let (PartialKey { run, seq, sharing }, partial) = (key, &self.partials[&key]);
            PartialAccount { run, seq, sharing, have: partial.have(), idle_ms: idle_ms(partial.progress_at) }
        };
        Some(Account {
            offer_count: *offer_count,
            runs: listed.map(|run| self.places.account(run, &mut room)).collect(),
            grant: self.grant.bytes() as u64,
            crowded: shared.buffers.is_crowded(now),
            partials: full.then(|| self.in_order().into_iter().take(Talk::MAX_PARTIALS).map(describe).collect()),
            idle_ms: idle_ms(self.progress_at),
            unlisted: self.places.unlisted(),
            arriving_kbit_s: if self.has_partials() {
                (self.part_len as u128 * 8 / self.share_gap.as_millis().max(1)) as u32
            } else {
                0
            },
        })
    }
}
