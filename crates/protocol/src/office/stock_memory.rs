//! The memory for stock: the office's own, and what it holds for its peers. Nobody waits for it.

use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;

pub(super) struct StockMemory {
    limits: [usize; 2],
    used: [usize; 2],
    accounts: FxHashMap<OfficeId, [usize; 2]>,
}

impl StockMemory {
    pub fn new(limits: [usize; 2]) -> Self {
        Self { limits, used: [0; 2], accounts: FxHashMap::default() }
    }

    pub fn used(&self) -> usize {
        self.used.iter().sum()
    }

    pub fn free(&self) -> [usize; 2] {
        [0, 1].map(|side| self.limits[side].saturating_sub(self.used[side]))
    }

    pub fn book(&mut self, peer: OfficeId, bytes: [usize; 2]) {
        let old = if bytes == [0; 2] { self.accounts.remove(&peer) } else { self.accounts.insert(peer, bytes) };
        self.used = [0, 1].map(|side| self.used[side] - old.unwrap_or_default()[side] + bytes[side]);
    }
}
