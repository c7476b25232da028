//! Sees every client, disk and tap, and holds each step against the promises as it happens.

mod delivery;
mod outcome;
mod secrecy;

use super::agenda::{MILLISECOND, Nanos};
use super::disk::Disk;
use crate::check::{Breach, Promise};
use crate::record::Observed;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use splitmesh_flow::Rules;
use splitmesh_protocol::{Bundle, Content, MessageId, RunId, Time, Write};
use splitmesh_sharing::Envelope;
use std::collections::BTreeMap;

/// One fault can breach a promise with every frame.
const MAX_BREACHES: usize = 50;

/// One message under one id. A client that retries across a lost disk can give a row several.
#[derive(Default)]
struct Story {
    row: usize,
    bytes: usize,
    /// Its place in the order of submission.
    serial: usize,
    deadline: Time,
    accepted: bool,
    cancelled: bool,
    damaged: bool,
    keyed_at: Option<Nanos>,
    /// A rollback has taken it from its sender's disk, though another may have brought it back.
    forgotten: bool,
    /// Reported failed, and how many rollbacks its sender had had by then.
    failed_in_life: Option<u32>,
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
struct OfficeStory {
    starts: u32,
    rollbacks: u32,
    revoked: bool,
    stolen: bool,
}

/// A reader held a message's bytes.
pub struct Reading {
    pub id: MessageId,
    pub row: usize,
    /// Kept only if they differ from those sent.
    pub wrong_bytes: Option<Bytes>,
    pub at: Nanos,
}

#[derive(Default)]
pub struct Witness {
    seed: u64,
    pub now: Nanos,
    /// Since when no fault has been at work, but for jammers within the policy.
    pub calm_since: Option<Nanos>,
    pub rules_tightened: bool,
    stories: FxHashMap<MessageId, Story>,
    offices: Vec<OfficeStory>,
    /// The latest in send order that each pair has ever delivered.
    furthest: FxHashMap<(u32, u32), MessageId>,
    sharings: FxHashMap<(MessageId, RunId), secrecy::Sharing>,
    rules: Vec<Rules>,
    pub observed: Observed,
    pub readings: Vec<Reading>,
    pub breaches: Vec<Breach>,
    /// How often each outcome and rare case came up.
    pub marks: BTreeMap<&'static str, u64>,
}

impl Witness {
    pub fn new(seed: u64, offices: usize) -> Self {
        Self { seed, offices: vec![OfficeStory::default(); offices], ..Self::default() }
    }

    pub fn breach(&mut self, promise: Promise, what: impl std::fmt::Display) {
        if self.breaches.len() < MAX_BREACHES {
            self.breaches.push(Breach { promise, detail: format!("at {} ms, {what}", self.now / MILLISECOND) });
        }
    }

    pub fn mark(&mut self, name: &'static str) {
        *self.marks.entry(name).or_default() += 1;
    }

    /// A row's bytes follow from the seed, so nothing has to keep them.
    pub fn content(&self, row: usize, bytes: usize) -> Content {
        let mut body = vec![0; bytes];
        let start = fastrand::Rng::with_seed(self.seed ^ (row as u64).rotate_left(32)).u64(..);
        fastrand::Rng::with_seed(start).fill(&mut body);
        Content { envelope: Envelope::default(), body: body.into() }
    }

    pub fn submitted(&mut self, id: MessageId, row: usize, bytes: usize, deadline: Time) {
        let story = Story { row, bytes, serial: self.stories.len(), deadline, ..Story::default() };
        self.stories.insert(id, story);
    }

    pub fn accepted(&mut self, id: MessageId) {
        self.stories.entry(id).and_modify(|story| story.accepted = true);
    }

    pub fn cancelled(&mut self, id: MessageId) {
        self.stories.entry(id).and_modify(|story| story.cancelled = true);
    }

    pub fn damaged(&mut self, id: MessageId) {
        self.stories.entry(id).and_modify(|story| story.damaged = true);
    }

    pub fn revoked(&mut self, office: usize) {
        self.offices[office].revoked = true;
    }

    /// What a thief sends in this office's name is no longer its own doing.
    pub fn stolen(&mut self, office: usize) {
        self.offices[office].stolen = true;
    }

    pub fn rolled_back(&mut self, office: usize, to: &Disk) {
        self.offices[office].rollbacks += 1;
        for (id, story) in self.stories.iter_mut().filter(|(id, _)| id.from.0 as usize == office) {
            story.forgotten |= !to.sent.contains_key(id);
            story.resurrected |=
                (story.forgotten || story.let_go) && to.progress(*id).is_some_and(|was| !was.is_settled());
        }
    }

    pub fn started(&mut self, office: usize, disk: &Disk) {
        self.offices[office].starts += 1;
        if self.offices[office].starts == 1 {
            return;
        }
        let owed = self.stories.iter().filter(|(id, story)| id.from.0 as usize == office && story.accepted);
        let lost = owed.filter(|(id, story)| !story.forgotten && !disk.sent.contains_key(id)).map(|(id, _)| *id).min();
        if let Some(id) = lost {
            self.breach(Promise::ExactlyOnce, format_args!("{id} was accepted, and a crash lost it"));
        }
    }

    /// `write` is about to become durable on `disk`, at the office's running time `clock`.
    pub fn written(&mut self, disk: &Disk, clock: Time, rules: &Rules, write: &Write) {
        match write {
            Write::Key { id, keying, exposure } => {
                for member in (Bundle { last: *id, members: keying.members }).ids() {
                    self.keyed(disk, member, keying, exposure.worst_coalition, rules);
                    self.mark(if keying.members > 1 { "keyed in company" } else { "keyed alone" });
                }
                self.mark("sharings");
            }
            Write::Progress { id, progress } => self.progressed(disk, clock, *id, *progress),
            Write::Deliver { id, .. } => self.delivered(disk, *id),
            Write::Record { .. } => {}
        }
    }

    fn sender(&self, id: MessageId) -> &OfficeStory {
        &self.offices[id.from.0 as usize]
    }

    fn recipient(&self, id: MessageId) -> &OfficeStory {
        &self.offices[id.to.0 as usize]
    }
}
