//! What the ticks have shown of the other members, and of this one.

use super::slowness::Slowness;
use crate::agreed::entry::MemberId;
use crate::net::wire::Pulse;
use crate::tuning::Tuning;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tokio::time::Instant;

pub const DAMAGED: &str = "its database is damaged";

pub struct Health {
    tuning: Arc<Tuning>,
    pub ticks: u64,
    pub contacts: BTreeMap<MemberId, Contact>,
    /// Ticks since a leader was heard, or, on a leader, since a majority was.
    pub quiet: u32,
    /// Cloned while a heartbeat waits for this member's disk. The leader sends no other until it is answered.
    pub heartbeat_in_hand: Arc<()>,
    /// Ticks for which it has had no leader that it can both hear and call.
    pub leaderless: u32,
    /// Ticks for which its replica has not been whole, or its log has failed.
    pub broken: u32,
    pub has_quorum: bool,
    /// Ticks for which the voters that answer it have been a majority only with those that cannot call it.
    pub one_way: u32,
    /// Whether its replica differs from another.
    pub is_disputed: bool,
    pub is_damaged: bool,
    pub is_overloaded: bool,
    pub lacks_relays: bool,
    pub slowness: Slowness,
    applying: Stall,
    matching: Stall,
    /// What was committed at each recent tick, as far as the replica has yet to reach it.
    owed: VecDeque<u64>,
}

/// Counts the ticks for which a position has had further to go, and has not moved.
#[derive(Default)]
struct Stall {
    position: u64,
    ticks: u32,
}

impl Stall {
    fn note(&mut self, position: u64, goal: u64) {
        let is_stuck = std::mem::replace(&mut self.position, position) == position && position < goal;
        self.ticks = if is_stuck { self.ticks.saturating_add(1) } else { 0 };
    }
}

#[derive(Default)]
pub struct Contact {
    pub heard: Option<Heard>,
    /// Ticks since the oldest pulse that has had no answer.
    pub unanswered: Option<u32>,
    pub is_calling: bool,
    /// Ticks since it last answered a pulse late.
    pub punctual_for: u32,
}

#[derive(Clone, Copy)]
pub struct Heard {
    pub pulse: Pulse,
    pub asked_at_tick: u64,
    pub at: Instant,
}

impl Health {
    pub fn new(tuning: Arc<Tuning>) -> Self {
        let (contacts, owed, heartbeat_in_hand, applying, matching) = Default::default();
        Self {
            quiet: tuning.silence,
            tuning,
            ticks: 0,
            contacts,
            leaderless: 0,
            broken: 0,
            has_quorum: true,
            one_way: 0,
            heartbeat_in_hand,
            owed,
            is_disputed: false,
            is_damaged: false,
            is_overloaded: false,
            lacks_relays: false,
            slowness: Slowness::default(),
            applying,
            matching,
        }
    }

    pub fn is_silent(&self, member: MemberId) -> bool {
        self.contacts.get(&member).and_then(|contact| contact.unanswered) >= Some(self.tuning.silence)
    }

    /// Counts the member as silent from now on. Returns whether that is news.
    pub fn note_death(&mut self, member: MemberId, has_led: bool) -> bool {
        let is_news = !self.is_silent(member);
        let Some(contact) = self.contacts.get_mut(&member).filter(|_| is_news) else { return false };
        contact.unanswered = Some(self.tuning.silence);
        if has_led {
            self.quiet = self.quiet.max(self.tuning.silence);
        }
        true
    }

    pub fn heard(&self, member: MemberId) -> Option<Heard> {
        self.contacts.get(&member)?.heard
    }

    /// The last pulse of a member that still answers.
    pub fn pulse(&self, member: MemberId) -> Option<Pulse> {
        Some(self.heard(member).filter(|_| !self.is_silent(member))?.pulse)
    }

    /// Its heartbeats and campaigns would get through, and nobody could hand it a proposal.
    pub fn is_beyond_call(&self) -> bool {
        self.one_way >= self.tuning.silence
    }

    pub fn hears_leader(&self) -> bool {
        self.quiet < self.tuning.silence
    }

    pub fn note_progress(&mut self, committed: u64, applied: u64, matched: u64) {
        self.applying.note(applied, committed);
        self.matching.note(matched, applied);
        self.owed.push_back(committed);
        self.owed.retain(|&owed| owed > applied);
        if self.owed.len() > self.tuning.grace as usize {
            self.owed.pop_front();
        }
    }

    /// How many ticks ago the first entry that it has yet to apply was committed, up to `grace`.
    pub fn ticks_behind(&self) -> u32 {
        self.owed.len() as u32
    }

    /// Why it may not stay in the view. Lag is no reason: the others would only have more to do.
    pub fn ailment(&self) -> Option<&'static str> {
        let ailments = [
            (self.is_damaged, DAMAGED),
            (!self.has_quorum, "it cannot reach a majority"),
            (self.leaderless >= self.tuning.grace, "it has no leader"),
            (self.broken >= self.tuning.grace, "its disk fails"),
            (self.applying.ticks >= self.tuning.grace, "it has stopped applying the log"),
            (self.matching.ticks >= self.tuning.grace, "no majority has matched what it has applied"),
            (self.is_disputed, "its database differs from another member's"),
        ];
        ailments.into_iter().find_map(|(is_so, ailment)| is_so.then_some(ailment))
    }

    pub fn is_fit(&self) -> bool {
        self.ailment().is_none()
    }

    /// Stricter than [`Self::is_fit`], so that a member on the edge does not come and go.
    pub fn keeps_up(&self) -> bool {
        self.is_fit() && self.ticks_behind() < self.tuning.grace / 2
    }
}
