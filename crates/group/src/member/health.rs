//! What the ticks have shown of the other members, and of this one.

use crate::config::MemberId;
use crate::net::wire::Pulse;
use crate::tuning::Tuning;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tokio::time::Instant;

pub struct Health {
    tuning: Arc<Tuning>,
    pub ticks: u64,
    pub contacts: BTreeMap<MemberId, Contact>,
    /// Ticks since a leader was heard, or, on a leader, since a majority was.
    pub quiet: u32,
    /// Ticks for which it has had no leader that it can both hear and call.
    pub leaderless: u32,
    /// Ticks for which its replica has not been whole, or its log has failed.
    pub broken: u32,
    pub has_quorum: bool,
    /// What was committed at each recent tick, as far as the replica has yet to reach it.
    owed: VecDeque<u64>,
}

#[derive(Default)]
pub struct Contact {
    pub heard: Option<Heard>,
    /// Ticks since the oldest pulse that has had no answer.
    pub unanswered: Option<u32>,
    pub is_calling: bool,
}

#[derive(Clone, Copy)]
pub struct Heard {
    pub pulse: Pulse,
    pub asked_at_tick: u64,
    pub at: Instant,
}

impl Health {
    pub fn new(tuning: Arc<Tuning>) -> Self {
        let (contacts, owed) = Default::default();
        Self { quiet: tuning.silence, tuning, ticks: 0, contacts, leaderless: 0, broken: 0, has_quorum: true, owed }
    }

    pub fn is_silent(&self, member: MemberId) -> bool {
        self.contacts.get(&member).and_then(|contact| contact.unanswered) >= Some(self.tuning.silence)
    }

    pub fn heard(&self, member: MemberId) -> Option<Heard> {
        self.contacts.get(&member)?.heard
    }

    /// The last pulse of a member that still answers.
    pub fn pulse(&self, member: MemberId) -> Option<Pulse> {
        Some(self.heard(member).filter(|_| !self.is_silent(member))?.pulse)
    }

    pub fn hears_leader(&self) -> bool {
        self.quiet < self.tuning.silence
    }

    pub fn note_progress(&mut self, committed: u64, applied: u64) {
        self.owed.push_back(committed);
        self.owed.retain(|&owed| owed > applied);
        if self.owed.len() > self.tuning.grace as usize {
            self.owed.pop_front();
        }
    }

    /// Whether it may stay in the view.
    pub fn is_fit(&self) -> bool {
        self.has_quorum && self.leaderless.max(self.broken).max(self.owed.len() as u32) < self.tuning.grace
    }

    /// Stricter than [`Self::is_fit`], so that a member on the edge does not come and go.
    pub fn keeps_up(&self) -> bool {
        self.is_fit() && (self.owed.len() as u32) < self.tuning.grace / 2
    }
}
