//! What stands at each place of a list, by place, key and name.

use super::delta::SignedDelta;
use super::item::{Item, Standing};
use crate::PublicKey;
use crate::names::spelling;
use crate::rotation::pin::Pinned;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

/// Nearly every place is just as one statement or the pin has it, and thousands of nodes should hold that only once.
#[derive(Clone)]
pub(crate) enum Shown<T> {
    /// With the item's position.
    Signed(SignedDelta<T>, u8),
    Pinned(Arc<Pinned<T>>),
    Derived(Arc<Standing<T>>),
}

impl<T: Item> Shown<T> {
    pub fn item(&self) -> Option<&T> {
        match self {
            Self::Signed(signed, at) => Some(&signed.body.items[usize::from(*at)].1),
            Self::Pinned(pinned) => pinned.item.as_ref(),
            Self::Derived(standing) => standing.item.as_ref(),
        }
    }

    fn derived(&self) -> Option<&Standing<T>> {
        if let Self::Derived(standing) = self { Some(standing) } else { None }
    }

    fn ties(&self) -> impl Iterator<Item = (PublicKey, Tie)> {
        let holds = self.item().and_then(Item::key).map(|key| (key, Tie::Holds));
        let is_void = |key: &PublicKey| self.derived().is_some_and(|it| it.void_keys.contains(key));
        let held = self.item().into_iter().flat_map(Item::former_keys).filter(move |key| !is_void(key));
        let voids = self.derived().into_iter().flat_map(|it| &it.void_keys).map(|key| (*key, Tie::Voids));
        holds.into_iter().chain(held.map(|key| (*key, Tie::Held))).chain(voids)
    }

    fn spelling(&self) -> Option<String> {
        self.item()?.name().map(spelling)
    }
}

#[derive(Clone)]
pub(crate) struct View<T> {
    standings: BTreeMap<u32, Shown<T>>,
    /// The items whose key is voided at another place, or held at a lower one.
    suspended: BTreeMap<u32, T>,
    disputed: BTreeSet<u32>,
    by_key: BTreeSet<(PublicKey, Tie, u32)>,
    /// Built at its first use, since a relay never asks for a name.
    by_name: OnceLock<BTreeSet<(String, u32)>>,
}

/// What a place has to do with a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tie {
    Holds,
    Held,
    Voids,
}

impl<T: Item> View<T> {
    pub fn new() -> Self {
        Self {
            standings: BTreeMap::new(),
            suspended: BTreeMap::new(),
            disputed: BTreeSet::new(),
            by_key: BTreeSet::new(),
            by_name: OnceLock::new(),
        }
    }

    pub fn get(&self, place: u32) -> Option<&T> {
        self.suspended.get(&place).or_else(|| self.standings.get(&place)?.item())
    }

    pub fn has_had(&self, place: u32) -> bool {
        self.standings.contains_key(&place)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        let items = self.standings.iter().filter_map(|(place, standing)| Some((place, standing.item()?)));
        items.map(|(place, item)| (*place, self.suspended.get(place).unwrap_or(item)))
    }

    pub fn places(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.standings.keys().copied()
    }

    pub fn disputed(&self) -> impl Iterator<Item = u32> {
        self.disputed.iter().copied()
    }

    /// The lowest first.
    pub fn tied(&self, key: PublicKey, tie: Tie) -> impl Iterator<Item = u32> {
        self.by_key.range((key, tie, 0)..=(key, tie, u32::MAX)).map(|(.., place)| *place)
    }

    pub fn with_key(&self, key: PublicKey) -> Option<u32> {
        self.tied(key, Tie::Holds).next()
    }

    pub fn is_void(&self, key: PublicKey) -> bool {
        self.tied(key, Tie::Voids).next().is_some()
    }

    pub fn void_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.by_key.iter().filter(|(_, tie, _)| *tie == Tie::Voids).map(|(key, ..)| *key)
    }

    /// Each name's [`spelling`], with its place.
    pub fn spellings(&self) -> &BTreeSet<(String, u32)> {
        let all = || self.standings.iter().filter_map(|(place, standing)| Some((standing.spelling()?, *place)));
        self.by_name.get_or_init(|| all().collect())
    }

    /// Returns the places that may have changed.
    pub fn set(&mut self, place: u32, new: Option<Shown<T>>) -> Vec<u32> {
        let (old, mut keys) = (self.standings.remove(&place), Vec::new());
        for (key, tie) in old.iter().flat_map(Shown::ties) {
            self.by_key.remove(&(key, tie, place));
            keys.push(key);
        }
        for (key, tie) in new.iter().flat_map(Shown::ties) {
            self.by_key.insert((key, tie, place));
            keys.push(key);
        }
        if let Some(by_name) = self.by_name.get_mut() {
            old.and_then(|old| old.spelling()).map(|name| by_name.remove(&(name, place)));
            by_name.extend(new.as_ref().and_then(Shown::spelling).map(|name| (name, place)));
        }
        self.disputed.remove(&place);
        self.disputed.extend(new.as_ref().and_then(Shown::derived).filter(|it| it.is_disputed).map(|_| place));
        self.standings.extend(new.map(|new| (place, new)));
        // Only a key's lowest holder can be in force, so no third one changes.
        let others = keys.into_iter().flat_map(|key| self.tied(key, Tie::Holds).take(2));
        let changed: Vec<u32> = others.filter(|other| *other != place).chain([place]).collect();
        changed.iter().for_each(|place| self.review(*place));
        changed
    }

    fn review(&mut self, place: u32) {
        let is_barred = |key: PublicKey| self.is_void(key) || self.with_key(key) != Some(place);
        let item = self.standings.get(&place).and_then(Shown::item);
        match item
            .filter(|item| item.key().is_some_and(is_barred))
            .and_then(Item::suspended)
            .filter(|it| Some(it) != item)
        {
            Some(suspended) => self.suspended.insert(place, suspended),
            None => self.suspended.remove(&place),
        };
    }
}
