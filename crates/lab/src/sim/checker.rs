//! Sees every client, disk and tap, and holds each step against the promises as it happens.

mod delivery;
mod marks;
mod mutes;
mod outcome;
mod sealed;
mod secrecy;
mod spread;
mod starts;
mod stock;

pub use secrecy::{Keyed, report_of_frame};
pub use spread::report_of_update;
pub use starts::report_of_start;

use super::events::{MILLISECOND, Nanos, nanos};
use super::request::Request;
use crate::check::{Breach, Promise};
use crate::record::{Observed, RelayRef};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use splitmesh_flow::{Rules, Slot};
use splitmesh_protocol::store::{Era, Floor, Outgoing};
use splitmesh_protocol::{Incarnation, MessageId, Stream};
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

/// One fault can breach a promise with every frame.
const MAX_BREACHES: usize = 50;

pub type Report = Box<dyn FnOnce(&mut Checker) + Send>;

/// Sender, recipient and stream: the messages among which order is promised.
type Channel = (OfficeId, OfficeId, Stream);

/// One message under one id. A client that retries across a lost disk can give a row several.
#[derive(Default)]
struct MessageFacts {
    row: usize,
    /// Its place in the order of acceptance.
    serial: usize,
    /// In its queue. That of a file is its last piece's.
    position: u64,
    /// In true time.
    deadline: Nanos,
    cancelled: bool,
    damaged: bool,
    damaged_in_inbox: bool,
    keyed_at: Option<Nanos>,
    sealed: bool,
    /// Its recipient's latest start when it was first sealed.
    sealed_in_start: Option<u32>,
    /// The start that its sender had last met by then.
    sealed_for_start: Option<u32>,
    first_sealed_at: Option<Nanos>,
    /// It was sealed, and its recipient then went back to a disk that did not know itself to be old.
    sealed_before_copy_back: bool,
    /// The earliest start of its recipient that its sender had last met when it keyed it. Zero for none.
    keyed_for_start: Option<u32>,
    /// The start that it had last met when it accepted it.
    accepted_for_start: u32,
    left_for_unknown_store: bool,
    /// The shares of its latest first wave.
    wave_bytes: u64,
    sender_went_back: bool,
    /// After it was first delivered.
    recipient_went_back: bool,
    /// One of its offices has gone back to a disk that did not know itself to be old.
    copied_back: bool,
    /// A rollback has taken it from its sender's disk, though another may have brought it back.
    forgotten: bool,
    /// Its last report was that it had failed.
    failed: bool,
    /// Since its last report, its sender has gone back to a disk on which it has not failed.
    state_undone: bool,
    /// Its sender has stopped offering it.
    let_go: bool,
    /// It was forgotten or let go, and then a restore brought it back.
    resurrected: bool,
    /// Its recipient stored a watermark for its sender while that one had let it go, or lost it.
    below_watermark: bool,
    /// With its sender's era at the last delivery.
    delivered: Option<Era>,
    shown: bool,
    /// Its application has read it and not yet been told that it is collected.
    being_collected: bool,
    collected: bool,
    rejected: bool,
}

#[derive(Clone, Default)]
struct OfficeFacts {
    /// Starts are numbered from 1.
    starts: u32,
    started_at: Nanos,
    crashed: BTreeSet<u32>,
    /// When it first heard the time after its last crash.
    blind_until: Option<Nanos>,
    /// The last start that too few relays remembered the office for.
    unwitnessed: Option<u32>,
    /// The last start before its disk last went back.
    went_back_after: Option<u32>,
    /// Until it has a successor.
    revoked: bool,
    /// A sender may hear of a revocation after the succession.
    ever_revoked: bool,
    stolen: bool,
    /// The last start under a former key.
    rekeyed_after: Option<u32>,
    has_had_mailbox: bool,
    /// The last start that took an epoch, if one has since its disk last went back.
    renewed_at: Option<u32>,
    /// Its disk knows itself to be new or old. A copy that went unnoticed does not.
    awaits_epoch: bool,
}

/// A reader held a message's bytes.
pub struct Reading {
    pub id: MessageId,
    pub row: usize,
    /// Kept only if they differ from those sent.
    pub wrong_bytes: Option<Bytes>,
    pub redelivered: bool,
    pub at: Nanos,
}

#[derive(Default)]
pub struct Checker {
    tracing: bool,
    pub now: Nanos,
    /// The workload's time 0.
    pub origin: Nanos,
    /// By row.
    pub requests: Vec<Request>,
    /// Since when no fault has been at work, but for jammers within the policy.
    pub faults_ended_at: Option<Nanos>,
    /// The start of its recipient for which a message was last keyed.
    planned_for_start: FxHashMap<MessageId, u32>,
    pub rules_tightened: bool,
    pub mutes: mutes::Mutes,
    /// Of all shares that have left their senders, with every repeat.
    pub share_bytes: u64,
    messages: FxHashMap<MessageId, MessageFacts>,
    /// What clients have been told is accepted.
    accepted: FxHashSet<MessageId>,
    offices: Vec<OfficeFacts>,
    incarnations: FxHashMap<Incarnation, starts::IncarnationFacts>,
    /// The floors of all watermarks that have been stored, by sender and recipient.
    floors: BTreeMap<(OfficeId, OfficeId), Vec<Floor>>,
    /// By sender and recipient.
    contacts: BTreeMap<(OfficeId, OfficeId), marks::Contacts>,
    /// What the senders' present disks hold as pending, with its serial.
    pending: BTreeSet<(Channel, usize)>,
    /// The latest in send order that each channel has ever delivered.
    furthest: FxHashMap<Channel, MessageId>,
    /// The serial of the latest that each queue has keyed, and the start of its recipient that was last met by then.
    furthest_keyed: FxHashMap<(Channel, Incarnation), (usize, u32)>,
    sharings: FxHashMap<secrecy::SharingId, secrecy::Sharing>,
    /// Samples of every key that was ever stored.
    key_samples: FxHashSet<u128>,
    stock: BTreeMap<OfficeId, stock::Stock>,
    pub relays_in_slots: BTreeMap<Slot, RelayRef>,
    rules: Vec<Rules>,
    spread: spread::Spread,
    pub observed: Observed,
    pub readings: Vec<Reading>,
    /// The offices that started again by themselves after a crash point, and when.
    pub unplanned_starts: Vec<(usize, Nanos)>,
    pub breaches: Vec<Breach>,
    /// How often each outcome and rare case came up.
    pub counts: BTreeMap<&'static str, u64>,
}

impl Checker {
    pub fn new(offices: usize, tracing: bool) -> Self {
        Self { tracing, offices: vec![OfficeFacts::default(); offices], ..Self::default() }
    }

    pub fn breach(&mut self, promise: Promise, what: impl std::fmt::Display) {
        self.trace(format_args!("BREACH: {what}"));
        if self.breaches.len() < MAX_BREACHES {
            self.breaches.push(Breach { promise, detail: format!("at {:.0} ms, {what}", self.ms(self.now)) });
        }
    }

    pub fn count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    /// In the workload's time.
    pub fn ms(&self, time: Nanos) -> f64 {
        time.saturating_sub(self.origin) as f64 / MILLISECOND as f64
    }

    pub fn trace(&self, what: std::fmt::Arguments) {
        if self.tracing {
            println!("{:>12.3}  {what}", self.ms(self.now));
        }
    }

    /// A store has taken `row`, which its client handed over at `submitted`.
    pub fn admitted(&mut self, message: &Outgoing, row: usize, submitted: Nanos) {
        let (id, serial) = (message.id, self.messages.len());
        self.trace(format_args!("row {row} is {id}, position {} of {:x?}", message.position, message.stream));
        let deadline = submitted.saturating_add(nanos(self.requests[row].deadline));
        let (position, accepted_for_start) = (message.position, self.last_start_met(id));
        let facts = MessageFacts { row, serial, position, deadline, accepted_for_start, ..Default::default() };
        if self.messages.insert(id, facts).is_some() {
            self.breach(Promise::ExactlyOnce, format_args!("two messages have the id {id}"));
        }
        self.pending.insert((self.channel(id), serial));
    }

    pub fn accepted(&mut self, id: MessageId) {
        self.accepted.insert(id);
    }

    pub fn cancelled(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.cancelled = true);
    }

    pub fn rejected(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.rejected = true);
    }

    pub fn damaged(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.damaged = true);
    }

    pub fn damaged_in_inbox(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.damaged_in_inbox = true);
    }

    pub fn revoked(&mut self, office: usize) {
        (self.offices[office].revoked, self.offices[office].ever_revoked) = (true, true);
    }

    pub fn succeeded(&mut self, office: usize) {
        let facts = &mut self.offices[office];
        (facts.revoked, facts.rekeyed_after) = (false, Some(facts.starts));
    }

    /// What a thief sends in this office's name is no longer its own doing.
    pub fn stolen(&mut self, office: usize) {
        self.offices[office].stolen = true;
    }

    /// Zero until it is keyed.
    pub fn wave_bytes(&self, id: MessageId) -> u64 {
        self.messages.get(&id).map_or(0, |facts| facts.wave_bytes)
    }

    /// Since the workload's time 0.
    pub fn keyed_at(&self, id: MessageId) -> Option<std::time::Duration> {
        self.messages.get(&id)?.keyed_at.map(|at| std::time::Duration::from_nanos(at.saturating_sub(self.origin)))
    }

    /// By what its client asked for, and not by what the store made of that.
    fn channel(&self, id: MessageId) -> Channel {
        (id.from, id.to, Stream::by_name(&self.requests[self.messages[&id].row].envelope()))
    }

    fn sender(&self, id: MessageId) -> &OfficeFacts {
        &self.offices[id.from.0 as usize]
    }

    fn recipient(&self, id: MessageId) -> &OfficeFacts {
        &self.offices[id.to.0 as usize]
    }
}
