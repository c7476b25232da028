//! One signer's list: an operator's slots, or the delegate's offices.
//!
//! Each place keeps only the latest delta that wrote it, so churn takes no room and deltas apply in any order. A
//! missing version then proves nothing, since it may have been overwritten, and a jammer could hide one among those.
//! So the signer adds a **seal**: the sum, over all places, of the version that last wrote each. A stale or empty
//! place can only lower that sum, so it matches exactly when the list is whole.

use crate::error::require;
use crate::identity::Statement;
use crate::update::Signed;
use crate::{Applied, Enrolment, Error, Identity, NetworkId, OfficeEntry, PublicKey, Signer};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

pub(crate) trait Item: Serialize + Clone + Eq {
    const PURPOSE: &'static str;
    /// A delta is kept while any of its items is current, so this bounds the dead weight that a signer can plant.
    const MOST_IN_A_DELTA: usize;
    fn key(&self) -> Option<PublicKey>;
    fn name(&self) -> Option<&str>;
}

impl Item for Option<Enrolment> {
    const PURPOSE: &'static str = "splitmesh roster 1 relays";
    const MOST_IN_A_DELTA: usize = 1;

    fn key(&self) -> Option<PublicKey> {
        self.as_ref().map(|relay| relay.entry.key)
    }

    fn name(&self) -> Option<&str> {
        self.as_ref().map(|relay| relay.entry.name.as_str())
    }
}

impl Item for OfficeEntry {
    const PURPOSE: &'static str = "splitmesh roster 1 offices";
    const MOST_IN_A_DELTA: usize = 48;

    fn key(&self) -> Option<PublicKey> {
        Some(self.key)
    }

    fn name(&self) -> Option<&str> {
        Some(&self.name)
    }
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
    fn stamp(&self) -> (u32, u32) {
        (self.epoch, self.version)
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

/// How far a copy of a list is known to be whole.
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
    by_key: OnceLock<Vec<u32>>,
    by_name: OnceLock<Vec<u32>>,
}

impl<T: Item> List<T> {
    pub fn new(epoch: u32) -> Self {
        let (whole, by_key, by_name) = (Mark { epoch, version: 0 }, OnceLock::new(), OnceLock::new());
        Self { places: Vec::new(), whole, head: 0, seal: None, sum: 0, has_leftovers: false, by_key, by_name }
    }

    pub fn begin_epoch(&mut self, epoch: u32) {
        let places = std::mem::take(&mut self.places);
        *self = Self { has_leftovers: !places.is_empty(), places, ..Self::new(epoch) };
    }

    pub fn mark(&self) -> Mark {
        self.whole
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

    pub fn with_key(&self, key: PublicKey) -> Option<u32> {
        self.find(&self.by_key, key, T::key)
    }

    /// Ignores letter case.
    pub fn named(&self, name: &str) -> Option<u32> {
        self.find(&self.by_name, name.to_lowercase(), |item| item.name().map(str::to_lowercase))
    }

    /// Of several matches, which only a list that is not whole can hold, the one written last.
    fn find<K: Ord>(&self, index: &OnceLock<Vec<u32>>, wanted: K, key_of: impl Fn(&T) -> Option<K>) -> Option<u32> {
        let key_at = |place: u32| self.get(place).and_then(&key_of);
        let index = index.get_or_init(|| {
            let mut places: Vec<u32> = (0..self.end()).collect();
            places.sort_by_cached_key(|&place| (key_at(place), self.writer(place).map(Delta::stamp)));
            places
        });
        let wanted = Some(wanted);
        let last = index[..index.partition_point(|&place| key_at(place) <= wanted)].last()?;
        (key_at(*last) == wanted).then_some(*last)
    }

    /// The deltas that a copy at the mark may lack, oldest first.
    pub fn since(&self, mark: Mark) -> Vec<SignedDelta<T>> {
        let mark = (mark.epoch, mark.version);
        if (self.whole.epoch, self.head) <= mark {
            return Vec::new();
        }
        let later = self.places.iter().flatten().filter(|delta| delta.body.stamp() > mark);
        let distinct: BTreeMap<_, _> = later.map(|delta| (delta.body.stamp(), delta)).collect();
        distinct.into_values().cloned().collect()
    }

    fn is_written_by(&self, place: u32, delta: &Delta<T>) -> bool {
        self.writer(place).is_none_or(|writer| writer.stamp() < delta.stamp())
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
        let mut writers = delta.items.iter().filter_map(|item| self.writer(item.0));
        if writers.find(|writer| writer.stamp() == delta.stamp()) == Some(delta) {
            return Ok(Applied::Known);
        }
        if delta.epoch < self.whole.epoch {
            return Err(Error::Outdated { signer, version });
        }
        let has_twin = version <= self.head && self.places.iter().flatten().any(|d| d.body.stamp() == delta.stamp());
        let writes = version > self.whole.version && delta.items.iter().any(|item| self.is_written_by(item.0, delta));
        if !has_twin && !writes {
            return Err(Error::Outdated { signer, version });
        }
        verify()?;
        if has_twin { Err(Error::Fork { signer, version }) } else { Ok(Applied::New) }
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
        self.places[place as usize] = writer;
        (self.by_key, self.by_name) = Default::default();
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
        if self.whole.version != self.head {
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
