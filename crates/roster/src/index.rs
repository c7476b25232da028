//! Finds a list's places by something that they hold.

use std::collections::BTreeSet;
use std::sync::OnceLock;

/// Built at its first use, since a relay never asks for a name, and then kept up to date place by place.
#[derive(Clone)]
pub(crate) struct Index<K>(OnceLock<BTreeSet<(K, u32)>>);

impl<K: Ord + Clone> Index<K> {
    pub fn new() -> Self {
        Self(OnceLock::new())
    }

    pub fn entries<I: Iterator<Item = (K, u32)>>(&self, build: impl FnOnce() -> I) -> &BTreeSet<(K, u32)> {
        self.0.get_or_init(|| build().collect())
    }

    pub fn update<T>(&mut self, place: u32, old: Option<&T>, new: Option<&T>, keys_of: impl Fn(&T) -> Vec<K>) {
        if let Some(entries) = self.0.get_mut() {
            for key in old.into_iter().flat_map(&keys_of) {
                entries.remove(&(key, place));
            }
            entries.extend(new.into_iter().flat_map(&keys_of).map(|key| (key, place)));
        }
    }
}

pub(crate) fn places<K: Ord + Clone>(entries: &BTreeSet<(K, u32)>, key: K) -> impl Iterator<Item = u32> + use<'_, K> {
    entries.range((key.clone(), 0)..=(key, u32::MAX)).map(|(_, place)| *place)
}
