//! Sees every client, disk and tap, and holds each step against the promises as it happens.

mod delivery;
mod disks;
mod outcome;
mod secrecy;

pub use disks::report_of_start;
pub use secrecy::report_of_frame;

use super::context::Report;
use super::disk::Disk;
use super::events::{MILLISECOND, Nanos};
use super::office::Request;
use crate::check::{Breach, Promise};
use crate::record::Observed;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use splitmesh_flow::Rules;
use splitmesh_protocol::{MessageId, RunId, Time, Write};
use splitmesh_roster::{OfficeId, Roster};
use std::collections::{BTreeMap, BTreeSet};

/// One fault can breach a promise with every frame.
const MAX_BREACHES: usize = 50;

/// One message under one id. A client that retries across a lost disk can give a row several.
#[derive(Default)]
struct MessageFacts {
    row: usize,
    /// Its place in the order of submission.
    serial: usize,
    deadline: Time,
    accepted: bool,
    cancelled: bool,
    damaged: bool,
    keyed_at: Option<Nanos>,
    /// The shares of its latest first wave.
    wave_bytes: u64,
    /// A rollback has taken it from its sender's disk, though another may have brought it back.
    forgotten: bool,
    /// Reported failed, and every disk of its sender since then has said so.
    failed: bool,
    /// Its sender started from a disk that held it, and had seen no delivery to its recipient.
    restarted_before_contact: bool,
    /// The start of its recipient that its sender had had a receipt from when it was submitted.
    recipient_met: Option<u32>,
    /// The start of its recipient that first stored it.
    first_stored_by: Option<u32>,
    /// Its sender has stopped offering it.
    let_go: bool,
    /// It was forgotten or let go, and then a restore brought it back.
    resurrected: bool,
    delivered: bool,
    shown: bool,
    /// Its application has read it and not yet been told that it is collected.
    being_collected: bool,
    collected: bool,
}

#[derive(Clone, Default)]
struct OfficeFacts {
    starts: u32,
    rollbacks: u32,
    /// Until it has a successor.
    revoked: bool,
    /// A sender may hear of a revocation after the succession.
    ever_revoked: bool,
    stolen: bool,
}

/// A reader held a message's bytes.
pub struct Reading {
    pub id: MessageId,
    pub row: usize,
    /// Kept only if they differ from those sent.
    pub wrong_bytes: Option<Bytes>,
    pub at: Nanos,
    pub marked: bool,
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
    pub rules_tightened: bool,
    messages: FxHashMap<MessageId, MessageFacts>,
    offices: Vec<OfficeFacts>,
    runs: FxHashMap<RunId, disks::RunFacts>,
    /// What the senders' present disks hold as pending: sender, recipient and serial.
    pending: BTreeSet<(OfficeId, OfficeId, usize)>,
    /// By sender and recipient: the recipient's last start that the sender's present disk has a receipt from.
    met: BTreeMap<(OfficeId, OfficeId), u32>,
    /// The latest in send order that each pair has ever delivered.
    furthest: FxHashMap<(u32, u32), MessageId>,
    sharings: FxHashMap<(MessageId, RunId), secrecy::Sharing>,
    rules: Vec<Rules>,
    pub observed: Observed,
    pub readings: Vec<Reading>,
    pub breaches: Vec<Breach>,
    /// How often each outcome and rare case came up.
    pub counts: BTreeMap<&'static str, u64>,
}

impl Checker {
    pub fn new(offices: usize, tracing: bool) -> Self {
        Self { tracing, offices: vec![OfficeFacts::default(); offices], ..Self::default() }
    }

    pub fn breach(&mut self, promise: Promise, what: impl std::fmt::Display) {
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

    pub fn submitted(&mut self, id: MessageId, row: usize, deadline: Time) {
        let recipient_met = self.met.get(&(id.from, id.to)).copied();
        let facts =
            MessageFacts { row, serial: self.messages.len(), deadline, recipient_met, ..MessageFacts::default() };
        self.pending.insert((id.from, id.to, facts.serial));
        self.messages.insert(id, facts);
    }

    pub fn accepted(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.accepted = true);
    }

    pub fn cancelled(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.cancelled = true);
    }

    pub fn damaged(&mut self, id: MessageId) {
        self.messages.entry(id).and_modify(|facts| facts.damaged = true);
    }

    pub fn revoked(&mut self, office: usize) {
        (self.offices[office].revoked, self.offices[office].ever_revoked) = (true, true);
    }

    pub fn succeeded(&mut self, office: usize) {
        self.offices[office].revoked = false;
    }

    /// What a thief sends in this office's name is no longer its own doing.
    pub fn stolen(&mut self, office: usize) {
        self.offices[office].stolen = true;
    }

    /// Zero until it is keyed.
    pub fn wave_bytes(&self, id: MessageId) -> u64 {
        self.messages.get(&id).map_or(0, |facts| facts.wave_bytes)
    }

    fn sender(&self, id: MessageId) -> &OfficeFacts {
        &self.offices[id.from.0 as usize]
    }

    fn recipient(&self, id: MessageId) -> &OfficeFacts {
        &self.offices[id.to.0 as usize]
    }
}

/// `write` is about to become durable on `disk`, at the office's running time `clock`.
pub fn report_of_write(disk: &Disk, clock: Time, roster: &Roster, write: &Write) -> Option<Report> {
    Some(match *write {
        Write::Key { id, ref keying, ref exposure } => {
            let keying = secrecy::Keyed {
                is_first: disk
                    .sent
                    .get(&id)
                    .is_some_and(|sent| !sent.outgoing.keyed && !sent.outgoing.progress.is_settled()),
                sharing: keying.sharing,
                needed: keying.shape.needed(),
                share_len: keying.shape.share_len,
                ledger: keying.ledger.clone(),
                claimed: exposure.worst_coalition,
            };
            let roster = roster.clone();
            Box::new(move |checker| checker.keyed(id, keying, roster.rules()))
        }
        Write::Progress { id, progress } => {
            let before = disk.progress(id);
            Box::new(move |checker| checker.progressed(clock, id, before, progress))
        }
        Write::Deliver { id, .. } => {
            let known = disk.history.about(id);
            Box::new(move |checker| checker.delivered(id, known))
        }
        Write::Record { .. } => return None,
    })
}
