//! Peers in order of some key, each at most once.

use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

pub(super) struct Line<K> {
    order: BTreeSet<(K, OfficeId)>,
    keys: FxHashMap<OfficeId, K>,
}

impl<K> Default for Line<K> {
    fn default() -> Self {
        Self { order: BTreeSet::new(), keys: FxHashMap::default() }
    }
}

impl<K: Ord + Copy> Line<K> {
    /// `None` takes the peer out.
    pub fn set(&mut self, peer: OfficeId, key: Option<K>) {
        let old = match key {
            Some(key) => self.keys.insert(peer, key),
            None => self.keys.remove(&peer),
        };
        if old != key {
            old.into_iter().for_each(|old| _ = self.order.remove(&(old, peer)));
            self.order.extend(key.map(|key| (key, peer)));
        }
    }

    /// An emptied table keeps the memory of its busiest time.
    pub fn trim(&mut self) {
        if self.is_empty() {
            *self = Self::default();
        }
    }

    pub fn key(&self, peer: OfficeId) -> Option<K> {
        self.keys.get(&peer).copied()
    }

    pub fn first(&self) -> Option<(K, OfficeId)> {
        self.order.first().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, OfficeId)> {
        self.order.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
