//! The memory for stock: the office's own, and what it holds for its peers. Nobody waits for it.

use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;

pub(super) struct StockMemory {
    limit: usize,
    used: [usize; 2],
    accounts: FxHashMap<OfficeId, [usize; 2]>,
}

impl StockMemory {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: [0; 2], accounts: FxHashMap::default() }
    }

    pub fn used(&self) -> usize {
        self.used.iter().sum()
    }

    /// Most offices mainly send or mainly receive, so either side may take all but a quarter, which is kept for the other.
    pub fn free(&self) -> [usize; 2] {
        [0, 1].map(|side| self.limit.saturating_sub(self.used[side] + self.used[1 - side].max(self.limit / 4)))
    }

    pub fn book(&mut self, peer: OfficeId, bytes: [usize; 2]) {
        let old = if bytes == [0; 2] { self.accounts.remove(&peer) } else { self.accounts.insert(peer, bytes) };
        self.used = [0, 1].map(|side| self.used[side] - old.unwrap_or_default()[side] + bytes[side]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_side_takes_what_the_other_leaves_but_never_its_last_quarter() {
        let free_with = |bytes| {
            let mut memory = StockMemory::new(100);
            memory.book(OfficeId(1), bytes);
            memory.free()
        };
        assert_eq!([[0, 0], [75, 0], [0, 75], [50, 40]].map(free_with), [[75, 75], [0, 25], [25, 0], [10, 10]]);
    }
}
