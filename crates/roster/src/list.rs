//! One signer's list: an operator's slots, or the delegate's offices.
//!
//! Each place keeps only the latest delta that wrote it, so churn takes no room and deltas apply in any order. A
//! missing version then proves nothing, since it may have been overwritten, and a jammer could hide one among those.
//! So the signer adds a **seal**: the sum, over all places, of the version that last wrote each. A stale or empty
//! place can only lower that sum, so it matches exactly when the list is whole.

use crate::error::require;
use crate::identity::Statement;
use crate::identity::short_hash;
use crate::index::{self, Index};
use crate::names::spelling;
use crate::signed::Signed;
use crate::{Applied, Enrolment, Error, Identity, NetworkId, OfficeEntry, PublicKey, Signer};
use serde::{Deserialize, Serialize};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

pub(crate) trait Item: Serialize + Clone + Eq {
    const PURPOSE: &'static str;
    /// A delta is kept while any of its items is current, so this bounds the dead weight that a signer can plant.
    const MOST_IN_A_DELTA: usize;
    fn key(&self) -> Option<PublicKey>;

    fn former_keys(&self) -> &[PublicKey] {
        &[]
    }

    fn validate(&self) -> Result<(), Error> {
        Ok(())
    }

    /// `None` unless it is looked up by name.
    fn name(&self) -> Option<&str> {
        None
    }
}

impl Item for Option<Enrolment> {
    const PURPOSE: &'static str = "splitmesh roster 1 relays";
    const MOST_IN_A_DELTA: usize = 1;

    fn key(&self) -> Option<PublicKey> {
        self.as_ref().map(|relay| relay.entry.key)
    }
}

impl Item for OfficeEntry {
    const PURPOSE: &'static str = "splitmesh roster 1 offices";
    const MOST_IN_A_DELTA: usize = 48;

    fn key(&self) -> Option<PublicKey> {
        Some(self.key)
    }

    fn former_keys(&self) -> &[PublicKey] {
        &self.former_keys
    }

    fn validate(&self) -> Result<(), Error> {
        OfficeEntry::validate(self)
    }

    fn name(&self) -> Option<&str> {
        Some(&self.name)
    }
}

/// The first bytes of each key that the item has or had.
fn key_prefixes(item: &impl Item) -> Vec<u64> {
    item.key().iter().chain(item.former_keys()).map(|key| short_hash(key.0)).collect()
}

fn spellings(item: &impl Item) -> Vec<String> {
    item.name().map(spelling).into_iter().collect()
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delta<T> {
    /// The operator's id, or 0 in the list of offices.
    pub list: u16,
    pub epoch: u32,
    pub version: u32,
    /// Only on the last of the deltas that were signed together.
    pub seal: Option<u64>,
    /// By rising place.
    pub items: Vec<(u32, T)>,
}

pub(crate) type SignedDelta<T> = Arc<Signed<Delta<T>>>;

impl<T: Item> Statement for Delta<T> {
    const PURPOSE: &'static str = T::PURPOSE;
}

impl<T: Item> Delta<T> {
    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, version: self.version }
    }

    fn item(&self, place: u32) -> Option<&T> {
        // Most deltas write consecutive places, and this is on the path of every frame.
        let guess = self.items.get(place.checked_sub(self.items.first()?.0)? as usize).filter(|item| item.0 == place);
        let search = || self.items.binary_search_by_key(&place, |item| item.0).ok().map(|at| &self.items[at]);
        guess.or_else(search).map(|item| &item.1)
    }

    pub fn validate(&self) -> Result<(), Error> {
        let most = T::MOST_IN_A_DELTA;
        require!((1..=most).contains(&self.items.len()), "this kind of update holds from 1 to {most} entries");
        require!(self.items.is_sorted_by(|a, b| a.0 < b.0), "an update's entries must be in order, each once");
        require!(self.version > 0, "versions start at 1");
        Ok(())
    }
}

/// A point in a list's history: a delta's, or how far a copy is known to be whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub epoch: u32,
    pub version: u32,
}

#[derive(Clone)]
pub(crate) struct List<T> {
    places: Vec<Option<SignedDelta<T>>>,
    whole: Mark,
    /// The highest version of this epoch, its seal, and what the places add up to.
    head: u32,
    seal: Option<u64>,
    sum: u64,
    /// Entries that an earlier key signed stay until the new key's list is whole, so a rotation drops no link.
    has_leftovers: bool,
    /// For each delta that is kept, by its mark, how many places it still writes.
    kept: BTreeMap<Mark, (SignedDelta<T>, usize)>,
    by_key: Index<u64>,
    by_name: Index<String>,
}

impl<T: Item> List<T> {
    pub fn new(epoch: u32) -> Self {
        Self {
            places: Vec::new(),
            whole: Mark { epoch, version: 0 },
            head: 0,
            seal: None,
            sum: 0,
            has_leftovers: false,
            kept: BTreeMap::new(),
            by_key: Index::new(),
            by_name: Index::new(),
        }
    }

    pub fn begin_epoch(&mut self, epoch: u32) {
        let (places, kept) = (std::mem::take(&mut self.places), std::mem::take(&mut self.kept));
        *self = Self { has_leftovers: !places.is_empty(), places, kept, ..Self::new(epoch) };
    }

    pub fn mark(&self) -> Mark {
        self.whole
    }

    pub fn is_whole(&self) -> bool {
        self.whole.version == self.head
    }

    /// Equal for copies that hold the same deltas.
    pub fn summary(&self) -> (u32, u64) {
        (self.head, self.sum)
    }

    pub fn awaits_reissue(&self) -> bool {
        self.has_leftovers
    }

    /// One more than the highest place that was written.
    pub fn end(&self) -> u32 {
        self.places.len() as u32
    }

    fn writer(&self, place: u32) -> Option<&Delta<T>> {
        Some(&self.places.get(place as usize)?.as_ref()?.body)
    }

    pub fn get(&self, place: u32) -> Option<&T> {
        self.writer(place)?.item(place)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..self.end()).filter_map(|place| Some((place, self.get(place)?)))
    }

    /// Of several, which only a list that is not whole can hold, the one written last.
    pub fn with_key(&self, key: PublicKey) -> Option<u32> {
        let holders = self.ever_with_key(key).filter(|(_, item)| item.key() == Some(key));
        holders.map(|(place, _)| place).max_by_key(|&place| self.writer(place).map(Delta::mark))
    }

    /// The items that have the key, or had it.
    pub fn ever_with_key(&self, key: PublicKey) -> impl Iterator<Item = (u32, &T)> {
        let places = index::places(self.by_key.entries(|| self.keyed_by(key_prefixes)), short_hash(key.0));
        let items = places.filter_map(|place| Some((place, self.get(place)?)));
        items.filter(move |(_, item)| item.key() == Some(key) || item.former_keys().contains(&key))
    }

    /// Each name's [`spelling`], with its place.
    pub fn spellings(&self) -> &BTreeSet<(String, u32)> {
        self.by_name.entries(|| self.keyed_by(spellings))
    }

    fn keyed_by<K>(&self, keys_of: impl Fn(&T) -> Vec<K>) -> impl Iterator<Item = (K, u32)> {
        self.iter().flat_map(move |(place, item)| keys_of(item).into_iter().map(move |key| (key, place)))
    }

    /// The deltas that a copy at the mark may lack, oldest first.
    pub fn since(&self, mark: Mark) -> Vec<SignedDelta<T>> {
        self.kept.range((Bound::Excluded(mark), Bound::Unbounded)).map(|(_, (delta, _))| delta.clone()).collect()
    }

    /// The deltas that it holds beyond [`Self::mark`], oldest first.
    pub fn past_whole(&self) -> Vec<Mark> {
        self.kept.range((Bound::Excluded(self.whole), Bound::Unbounded)).map(|(mark, _)| *mark).collect()
    }

    fn is_written_by(&self, place: u32, delta: &Delta<T>) -> bool {
        self.writer(place).is_none_or(|writer| writer.mark() < delta.mark())
    }

    /// Decides whether a delta is news. The signature is checked only if the answer depends on it.
    pub fn judge(
        &self,
        delta: &Delta<T>,
        signer: Signer,
        verify: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Applied, Error> {
        let version = delta.version;
        if delta.epoch > self.whole.epoch {
            return Err(Error::Gap(signer));
        }
        let kept = self.kept.get(&delta.mark()).map(|(kept, _)| &kept.body);
        if kept == Some(delta) {
            return Ok(Applied::Known);
        }
        if delta.epoch < self.whole.epoch {
            return Err(Error::Outdated { signer, version });
        }
        let writes = version > self.whole.version && delta.items.iter().any(|item| self.is_written_by(item.0, delta));
        if kept.is_none() && !writes {
            return Err(Error::Outdated { signer, version });
        }
        verify()?;
        if kept.is_some() { Err(Error::Fork { signer, version }) } else { Ok(Applied::New) }
    }

    /// Returns the places that changed.
    pub fn insert(&mut self, signed: &SignedDelta<T>) -> Vec<u32> {
        let delta = &signed.body;
        let places = delta.items.iter().map(|item| item.0);
        let mut changed: Vec<u32> = places.filter(|&place| self.is_written_by(place, delta)).collect();
        changed.iter().for_each(|&place| self.write(place, Some(signed.clone())));
        if delta.version > self.head {
            (self.head, self.seal) = (delta.version, delta.seal);
        }
        if self.seal == Some(self.sum) {
            self.whole.version = self.head;
            changed.extend(self.drop_leftovers());
        }
        changed
    }

    fn write(&mut self, place: u32, writer: Option<SignedDelta<T>>) {
        let weight = self.weight(writer.as_ref().map(|signed| &signed.body));
        self.sum = self.sum - self.weight(self.writer(place)) + weight;
        self.places.resize(self.end().max(place + 1) as usize, None);
        let old = std::mem::replace(&mut self.places[place as usize], writer.clone());
        let [was, is] = [&old, &writer].map(|signed| signed.as_ref()?.body.item(place));
        self.by_key.update(place, was, is, key_prefixes);
        self.by_name.update(place, was, is, spellings);
        if let Some(new) = writer {
            self.kept.entry(new.body.mark()).or_insert((new, 0)).1 += 1;
        }
        if let Some(Entry::Occupied(mut kept)) = old.map(|old| self.kept.entry(old.body.mark())) {
            kept.get_mut().1 -= 1;
            if kept.get().1 == 0 {
                kept.remove();
            }
        }
    }

    fn weight(&self, writer: Option<&Delta<T>>) -> u64 {
        writer.filter(|delta| delta.epoch == self.whole.epoch).map_or(0, |delta| delta.version.into())
    }

    fn drop_leftovers(&mut self) -> Vec<u32> {
        if !std::mem::take(&mut self.has_leftovers) {
            return Vec::new();
        }
        let is_left_over = |place: &u32| self.writer(*place).is_some_and(|delta| delta.epoch != self.whole.epoch);
        let leftovers: Vec<u32> = (0..self.end()).filter(is_left_over).collect();
        leftovers.iter().for_each(|&place| self.write(place, None));
        self.places.truncate(self.places.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
        leftovers
    }

    /// Signs the deltas that write these items on top of this copy.
    pub fn sign(
        &self,
        (identity, signer): (&Identity, Signer),
        network: NetworkId,
        items: BTreeMap<u32, T>,
    ) -> Result<Vec<SignedDelta<T>>, Error> {
        if !self.is_whole() {
            return Err(Error::Gap(signer));
        }
        if self.has_leftovers && self.iter().any(|(place, _)| !items.contains_key(&place)) {
            return Err(Error::NeedsReissue(signer));
        }
        let list = if let Signer::Operator(id) = signer { id.0 } else { 0 };
        let (mut version, mut sum) = (self.head, self.sum);
        let mut items = items.into_iter().peekable();
        let mut deltas = Vec::new();
        while items.peek().is_some() {
            require!(version < u32::MAX, "{signer} has used up its versions: appoint a new key");
            version += 1;
            let chunk: Vec<_> = items.by_ref().take(T::MOST_IN_A_DELTA).collect();
            sum += chunk.iter().map(|item| u64::from(version) - self.weight(self.writer(item.0))).sum::<u64>();
            let seal = items.peek().is_none().then_some(sum);
            let delta = Delta { list, epoch: self.whole.epoch, version, seal, items: chunk };
            deltas.push(Signed::new(identity, network, delta));
        }
        Ok(deltas)
    }
}
