//! The memory for messages that are being sent. Conversations take it freely until it is short, and then in turn.

use super::line::Line;
use crate::Time;
use crate::conversation::MemoryUse;
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

pub(super) struct SendMemory {
    limit: usize,
    used: usize,
    accounts: FxHashMap<OfficeId, MemoryUse>,
    line: Line<(Priority, Time)>,
}

impl SendMemory {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: 0, accounts: FxHashMap::default(), line: Line::default() }
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// `turn` places a peer that has just begun to wait.
    pub fn book(&mut self, peer: OfficeId, usage: MemoryUse, turn: impl FnOnce(usize) -> Time) {
        let old =
            if usage == MemoryUse::default() { self.accounts.remove(&peer) } else { self.accounts.insert(peer, usage) };
        self.used = self.used - old.map_or(0, |old| old.held) + usage.held;
        let kept =
            self.line.key(peer).filter(|(priority, _)| usage.wanted.is_some_and(|(wanted, _)| wanted == *priority));
        self.line.set(peer, kept.or_else(|| usage.wanted.map(|(priority, bytes)| (priority, turn(bytes)))));
    }

    fn free(&self) -> usize {
        self.limit.saturating_sub(self.used)
    }

    /// What `peer` may take now, and how much of that it may use to read ahead.
    pub fn room_for(&self, peer: OfficeId) -> (usize, usize) {
        // The last eighth is for small messages, so that they never wait behind large ones.
        let (reserve, own) = (self.limit / 8, self.accounts.get(&peer).map_or(0, |usage| usage.held));
        let small = (self.free() + reserve).saturating_sub(self.used.saturating_sub(self.limit)).min(reserve / 4);
        match self.line.first() {
            None => (self.free().max(small), self.free().saturating_sub(self.limit / 2)),
            // A message too large for the pool goes over it, once little else is held.
            Some((_, first)) if first == peer && self.used - own <= self.limit / 4 && own <= self.limit => {
                (self.free().max(self.accounts[&peer].wanted.map_or(0, |(_, bytes)| bytes)), 0)
            }
            Some((_, first)) if first == peer => (self.free().max(small), 0),
            Some(_) => (small, 0),
        }
    }

    /// The first in line, if what it waits for is there.
    pub fn next_served(&self) -> Option<OfficeId> {
        let (_, peer) = self.line.first()?;
        (self.accounts[&peer].wanted?.1 <= self.room_for(peer).0).then_some(peer)
    }

    pub fn is_short(&self) -> bool {
        !self.line.is_empty()
    }

    /// While someone waits: those that hold any, in order.
    pub fn holders_to_ask(&self) -> Option<Vec<OfficeId>> {
        self.line.first()?;
        let mut holders: Vec<OfficeId> =
            self.accounts.iter().filter(|(_, usage)| usage.held > 0).map(|(peer, _)| *peer).collect();
        holders.sort_unstable();
        Some(holders)
    }
}
