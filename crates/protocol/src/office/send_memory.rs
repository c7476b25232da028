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
    line: Line<(Time, Priority)>,
}

impl SendMemory {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: 0, accounts: FxHashMap::default(), line: Line::default() }
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// The peers whose mail holds memory or waits for it.
    pub fn peers(&self) -> usize {
        self.accounts.len()
    }

    /// `turn` places a peer that has just begun to wait. One that has been served goes to the back for more.
    pub fn book(&mut self, peer: OfficeId, usage: MemoryUse, turn: impl FnOnce(Priority, usize) -> Time) {
        let old =
            if usage == MemoryUse::default() { self.accounts.remove(&peer) } else { self.accounts.insert(peer, usage) };
        self.used = self.used - old.map_or(0, |old| old.held) + usage.held;
        let was_served = old.is_some_and(|old| old.wanted.is_some_and(|(_, bytes)| usage.held >= old.held + bytes / 2));
        let is_same = |(_, priority): &(Time, Priority)| usage.wanted.is_some_and(|(wanted, _)| wanted == *priority);
        let kept = self.line.key(peer).filter(|key| is_same(key) && !was_served);
        self.line.set(peer, kept.or_else(|| usage.wanted.map(|(priority, bytes)| (turn(priority, bytes), priority))));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_always_wants_more_does_not_keep_the_head_of_the_line() {
        let (mut memory, [busy, other]) = (SendMemory::new(100), [OfficeId(1), OfficeId(2)]);
        for (second, (peer, held)) in (0..).zip([(busy, 0), (other, 0), (busy, 90), (busy, 0)]) {
            memory.book(peer, MemoryUse { held, wanted: Some((Priority::Normal, 90)) }, |_, _| Time::from_secs(second));
        }
        assert_eq!(memory.next_served(), Some(other));
    }
}
