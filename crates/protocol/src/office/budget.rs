//! Memory for messages in flight, handed out in turn so that no peer can keep it from the others.

use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

const SMALL: usize = 256 << 10;
/// Two, so that one stolen office cannot block them all.
const OVERSIZE_AT_ONCE: usize = 2;

/// Must be given back to the budget that it came from.
#[must_use]
#[derive(Debug)]
pub(super) struct Hold {
    peer: OfficeId,
    pool: usize,
    bytes: usize,
}

impl Hold {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[derive(Default)]
struct Pool {
    limit: usize,
    /// The limit, as it stands with what the rest of the office is using.
    room: usize,
    used: usize,
    /// What one peer holds beyond half. It keeps nobody out, or a request for the other half could wait for ever.
    excess: usize,
    held: BTreeMap<OfficeId, usize>,
    line: BTreeMap<u64, (OfficeId, usize)>,
}

impl Pool {
    fn peer_limit(&self) -> usize {
        self.limit / 3
    }

    fn is_past_share(&self, peer: OfficeId, weight: usize) -> bool {
        let share = if self.line.is_empty() { 2 * self.peer_limit() } else { self.peer_limit() };
        self.held.get(&peer).is_some_and(|held| held + weight > share)
    }

    fn has_room(&self, weight: usize) -> bool {
        // A peer can shrink the room with shares that have no grant, so its own grant must not count against that.
        let room = if self.held.len() > 1 { self.room } else { self.room.max(self.limit) };
        self.used == 0 || self.used - self.excess + weight <= room
    }

    fn rebook(&mut self, peer: OfficeId, change: impl FnOnce(usize) -> usize) {
        let before = self.held.remove(&peer).unwrap_or(0);
        let after = change(before);
        self.held.extend((after > 0).then_some((peer, after)));
        self.used = self.used - before + after;
        let excess = |held: usize| held.saturating_sub(self.limit / 2).min(self.limit / 6);
        self.excess = self.excess - excess(before) + excess(after);
    }

    fn can_take(&self, peer: OfficeId, weight: usize) -> bool {
        self.has_room(weight) && !self.is_past_share(peer, weight)
    }
}

/// Small, large and oversize requests have a pool each, so that none waits behind a bigger kind.
pub(super) struct Budget {
    pools: [Pool; 3],
    places: BTreeMap<OfficeId, (usize, u64)>,
    tickets: u64,
    called: Option<OfficeId>,
    bytes: usize,
}

const SMALL_POOL: usize = 0;
const LARGE_POOL: usize = 1;
const OVERSIZE_POOL: usize = 2;

/// Oversize requests are counted, not measured.
fn weight(pool: usize, bytes: usize) -> usize {
    if pool == OVERSIZE_POOL { 1 } else { bytes.max(1) }
}

impl Budget {
    pub fn new(for_small: usize, for_large: usize) -> Self {
        let pools =
            [for_small, for_large, OVERSIZE_AT_ONCE].map(|limit| Pool { limit, room: limit, ..Pool::default() });
        Self { pools, places: BTreeMap::new(), tickets: 0, called: None, bytes: 0 }
    }

    pub fn used(&self) -> usize {
        self.bytes
    }

    /// The most that one peer gets for a run of messages.
    pub fn peer_limit(&self) -> usize {
        self.pools[LARGE_POOL].peer_limit()
    }

    /// Fits the large pool to the memory that is `free`: down to half its limit, or up to `useful` if that is more.
    pub fn fit(&mut self, free: usize, useful: usize) {
        let [small, large, _] = &mut self.pools;
        let elsewhere = small.limit + self.bytes.saturating_sub(small.used + large.used);
        large.room = free.saturating_sub(elsewhere).clamp(large.limit / 2, large.limit.max(useful));
    }

    pub fn has_line(&self) -> bool {
        !self.places.is_empty()
    }

    pub fn is_wanted(&self, hold: &Hold) -> bool {
        !self.pools[hold.pool].line.is_empty() || hold.pool == LARGE_POOL && !self.pools[SMALL_POOL].line.is_empty()
    }

    fn pool_for(&self, bytes: usize) -> usize {
        usize::from(bytes > SMALL) + usize::from(bytes > SMALL.max(self.pools[LARGE_POOL].limit / 2))
    }

    /// If refused, the peer is either in line for [`Self::call_next`], or must first give back some of what it holds.
    pub fn request(&mut self, peer: OfficeId, bytes: usize) -> Option<Hold> {
        let is_called = self.called.take_if(|called| *called == peer).is_some();
        let index = self.pool_to_ask(peer, bytes, is_called);
        let (weight, place) = (weight(index, bytes), self.places.get(&peer).copied());
        if place.is_some_and(|(pool, _)| pool == index) {
            return None;
        }
        self.withdraw(peer);
        let pool = &mut self.pools[index];
        if pool.is_past_share(peer, weight) {
            return None;
        }
        if !((is_called || pool.line.is_empty()) && pool.has_room(weight)) {
            self.tickets += 1;
            // One whose need has grown while it waited keeps its turn.
            let ticket = place.map_or(self.tickets, |(_, ticket)| ticket);
            pool.line.insert(ticket, (peer, weight));
            self.places.insert(peer, (index, ticket));
            return None;
        }
        let hold = Hold { peer, pool: index, bytes };
        self.charge(&hold);
        Some(hold)
    }

    /// Small requests spill into the large pool, or a stream of them could not fill a long, fast path.
    fn pool_to_ask(&self, peer: OfficeId, bytes: usize, is_called: bool) -> usize {
        let [small, large, _] = &self.pools;
        let is_next = is_called || !self.places.contains_key(&peer) && large.line.is_empty();
        let overflows = is_next && !small.has_room(bytes) && large.can_take(peer, bytes);
        match self.pool_for(bytes) {
            SMALL_POOL if overflows || small.is_past_share(peer, bytes) => LARGE_POOL,
            index => index,
        }
    }

    pub fn withdraw(&mut self, peer: OfficeId) {
        if let Some((pool, ticket)) = self.places.remove(&peer) {
            self.pools[pool].line.remove(&ticket);
        }
    }

    /// Takes the first peer that now fits out of its line. Its next request goes ahead of the rest.
    pub fn call_next(&mut self) -> Option<OfficeId> {
        let [small, large, _] = &self.pools;
        let first_that_fits =
            |pool: &Pool| pool.line.values().next().filter(|(_, weight)| pool.has_room(*weight)).copied();
        // A small request waits for the large pool too, in its turn, or a crowd of them would have only their own.
        let spills = small.line.first_key_value().filter(|(ticket, (peer, bytes))| {
            large.line.keys().next().is_none_or(|first| *ticket < first) && large.can_take(*peer, *bytes)
        });
        let next = spills.map(|(_, request)| *request).or_else(|| self.pools.iter().find_map(first_that_fits));
        self.called = next.map(|(peer, _)| peer);
        self.withdraw(self.called?);
        self.called
    }

    /// Whether `bytes` is too far above the estimate for the pool that let it in.
    pub fn is_outgrown(&self, hold: &Hold, bytes: usize) -> bool {
        bytes > 2 * hold.bytes || self.pool_for(bytes) == OVERSIZE_POOL && hold.pool != OVERSIZE_POOL
    }

    /// Corrects an estimate. A hold that is outgrown moves up, or it would block its whole pool.
    pub fn resize(&mut self, hold: &mut Hold, bytes: usize) {
        self.refund(hold);
        if self.is_outgrown(hold, bytes) {
            hold.pool = self.pool_for(bytes);
        }
        hold.bytes = bytes;
        self.charge(hold);
    }

    pub fn release(&mut self, hold: Hold) {
        self.refund(&hold);
    }

    fn charge(&mut self, hold: &Hold) {
        self.pools[hold.pool].rebook(hold.peer, |held| held + weight(hold.pool, hold.bytes));
        self.bytes += hold.bytes;
    }

    fn refund(&mut self, hold: &Hold) {
        self.pools[hold.pool].rebook(hold.peer, |held| held - weight(hold.pool, hold.bytes));
        self.bytes -= hold.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    #[test]
    fn one_peer_cannot_take_a_pool() {
        let mut budget = Budget::new(4 * MB, 12 * MB);
        let holds: Vec<Hold> = std::iter::from_fn(|| budget.request(OfficeId(0), MB)).collect();
        assert_eq!(holds.len(), 8);
        assert!(budget.request(OfficeId(1), 6 * MB).is_some());
    }

    #[test]
    fn peers_are_served_in_turn_and_small_requests_do_not_wait() {
        let mut budget = Budget::new(4 * MB, 12 * MB);
        let mut holds: Vec<Hold> = (0..3).filter_map(|peer| budget.request(OfficeId(peer), 4 * MB)).collect();
        assert!(budget.request(OfficeId(3), 4 * MB).is_none());
        assert!(budget.request(OfficeId(4), 4096).is_some());
        budget.release(holds.remove(0));
        assert!(budget.request(OfficeId(0), 4 * MB).is_none(), "it must not jump the line");
        assert_eq!(budget.call_next(), Some(OfficeId(3)));
        assert!(budget.request(OfficeId(3), 4 * MB).is_some());
        assert_eq!(budget.call_next(), None);
    }

    #[test]
    fn small_requests_take_their_turn_at_the_large_pool() {
        let mut budget = Budget::new(SMALL, 8 * MB);
        let mut holds: Vec<Hold> = (0..2).filter_map(|peer| budget.request(OfficeId(peer), 4 * MB)).collect();
        holds.extend(budget.request(OfficeId(2), SMALL));
        assert!(budget.request(OfficeId(3), SMALL).is_none() && budget.request(OfficeId(4), 4 * MB).is_none());
        budget.release(holds.remove(0));
        assert_eq!(budget.call_next(), Some(OfficeId(3)));
        assert!(budget.request(OfficeId(3), SMALL).is_some());
    }
}
