//! One signer's list: an operator's slots, or the delegate's offices.
//!
//! Each place keeps only the latest delta that wrote it, so churn takes no room and deltas apply in any order. A
//! missing version then proves nothing, since it may have been overwritten, and a jammer could hide one among those.
//! So the signer adds a **seal**: the sum, over all places, of the version that last wrote each. A stale or empty
//! place can only lower that sum, so it matches exactly when the list is whole.

use crate::delta::{Delta, Ending, Item, Mark, SignedDelta};
use crate::error::require;
use crate::identity::short_hash;
use crate::index::{self, Index};
use crate::names::spelling;
use crate::signed::Signed;
use crate::{Applied, Error, Identity, NetworkId, PublicKey, Signer};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// The first bytes of each key that the item has or had.
fn key_prefixes(item: &impl Item) -> Vec<u64> {
    item.key().iter().chain(item.former_keys()).map(|key| short_hash(key.0)).collect()
}

fn spellings(item: &impl Item) -> Vec<String> {
    item.name().map(spelling).into_iter().collect()
}

#[derive(Clone)]
pub(crate) struct List<T> {
    places: BTreeMap<u32, SignedDelta<T>>,
    /// That of the key in force. The list stays in its own until that key's first delta, so that copies which differ
    /// in what the retired key signed still tell so.
    signers_epoch: u32,
    whole: Mark,
    /// The highest version of its epoch, its seal, and what the places add up to.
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
            places: BTreeMap::new(),
            signers_epoch: epoch,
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

    pub fn appoint(&mut self, epoch: u32) {
        self.signers_epoch = epoch;
        if self.whole.epoch == 0 {
            self.begin_epoch(epoch);
        }
    }

    fn begin_epoch(&mut self, epoch: u32) {
        let (places, kept) = (std::mem::take(&mut self.places), std::mem::take(&mut self.kept));
        let signers_epoch = self.signers_epoch;
        *self = Self { has_leftovers: !places.is_empty(), places, kept, signers_epoch, ..Self::new(epoch) };
    }

    pub fn mark(&self) -> Mark {
        self.whole
    }

    pub fn is_whole(&self) -> bool {
        self.whole.version == self.head
    }

    /// Its epoch, if all that it holds is from a key that has been retired.
    pub fn retired_epoch(&self) -> Option<u32> {
        (self.whole.epoch < self.signers_epoch && !self.places.is_empty()).then_some(self.whole.epoch)
    }

    /// The latest of its deltas that a retired key signed.
    fn last_retired(&self) -> Option<Mark> {
        self.last_before(self.signers_epoch)
    }

    /// The latest of those that tells of a voided key, or may do so since the list is not whole.
    pub fn last_retired_voiding(&self) -> Option<Mark> {
        if !self.is_whole() {
            return self.last_retired();
        }
        let mut retired = self.kept.range(..Mark { epoch: self.signers_epoch, version: 0 });
        retired
            .rfind(|(_, (kept, _))| kept.body.items.iter().any(|(_, item)| item.has_void_key()))
            .map(|(mark, _)| *mark)
    }

    fn last_before(&self, epoch: u32) -> Option<Mark> {
        self.kept.range(..Mark { epoch, version: 0 }).next_back().map(|(mark, _)| *mark)
    }

    /// Whether it rests on a reissue that had not seen this delta of a retired key, and has not got that delta either.
    pub fn overlooks(&self, retired: Mark) -> bool {
        let has_not_seen =
            |delta: &Delta<T>| retired.epoch < delta.epoch && delta.ending.seen().is_some_and(|seen| seen < retired);
        self.last_retired() < Some(retired) && self.kept.values().any(|(kept, _)| has_not_seen(&kept.body))
    }

    /// Whether the delta is a retired key's, and that key's list has not yet given way to a later one.
    pub fn is_late(&self, delta: &Delta<T>) -> bool {
        (self.whole.epoch..self.signers_epoch).contains(&delta.epoch)
    }

    /// Equal for copies of one epoch that hold the same deltas.
    pub fn summary(&self) -> (u32, u64) {
        (self.head, self.sum)
    }

    pub fn awaits_reissue(&self) -> bool {
        self.has_leftovers || self.retired_epoch().is_some()
    }

    /// One more than the highest place that was written.
    pub fn end(&self) -> u32 {
        self.places.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    pub fn writer(&self, place: u32) -> Option<&Delta<T>> {
        Some(&self.places.get(&place)?.body)
    }

    pub fn get(&self, place: u32) -> Option<&T> {
        self.writer(place)?.item(place)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        self.places.iter().filter_map(|(&place, writer)| Some((place, writer.body.item(place)?)))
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
        takes_late: bool,
        verify: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Applied, Error> {
        let version = delta.version;
        if delta.epoch > self.signers_epoch {
            return Err(Error::Gap(signer));
        }
        let kept = self.kept.get(&delta.mark()).map(|(kept, _)| &kept.body);
        if kept == Some(delta) {
            return Ok(Applied::Known);
        }
        if delta.epoch < self.signers_epoch && !(takes_late && self.is_late(delta)) {
            return Err(Error::Outdated { signer, version });
        }
        let writes = delta.mark() > self.whole && delta.items.iter().any(|item| self.is_written_by(item.0, delta));
        if kept.is_none() && !writes {
            return Err(Error::Outdated { signer, version });
        }
        verify()?;
        // A copy of the signer's folder that writes a place twice leaves no two deltas with one version.
        let takes_anothers_place = |(place, item): &(u32, T)| {
            let held = self.writer(*place).filter(|held| held.epoch == delta.epoch && held.version < version);
            held.and_then(|held| held.item(*place)).is_some_and(|held| item.is_stranger_to(held))
        };
        let moves_void_key = |(place, item): &(u32, T)| {
            item.key().into_iter().flat_map(|key| self.ever_with_key(key)).any(|(other, held)| {
                let is_same_signers = self.writer(other).is_some_and(|writer| writer.epoch == delta.epoch);
                other != *place && is_same_signers && held.key() == item.key() && held.voids(item)
            })
        };
        if kept.is_some() || delta.items.iter().any(|item| takes_anothers_place(item) || moves_void_key(item)) {
            return Err(Error::Fork { signer, version });
        }
        let undoes_unseen_change = |(place, item): &(u32, T)| {
            let unseen = self.writer(*place).filter(|held| delta.has_not_seen(held));
            unseen.and_then(|held| held.item(*place)).is_some_and(|held| item.grants_beyond(held))
        };
        // It may rest on the list of a key before it, which this node has refused.
        let inherits_stale_entry = |(place, item): &(u32, T)| {
            let earlier = self.writer(*place).filter(|held| held.epoch < delta.epoch && delta.ending.seen().is_some());
            earlier.and_then(|held| held.item(*place)).is_some_and(|held| item.overlooks_a_voiding_in(held))
        };
        // Once whole, the new list would drop an entry that it does not know of, with its id, revocation or role.
        let drops_unseen_entry = delta.ending.seen().is_some()
            && self.iter().any(|(place, item)| {
                !item.is_blank() && self.writer(place).is_some_and(|held| delta.has_not_seen(held))
            });
        if drops_unseen_entry || delta.items.iter().any(|item| undoes_unseen_change(item) || inherits_stale_entry(item))
        {
            return Err(Error::StaleReissue(signer));
        }
        Ok(Applied::New)
    }

    /// Returns the places that changed.
    pub fn insert(&mut self, signed: &SignedDelta<T>) -> Vec<u32> {
        let delta = &signed.body;
        if delta.epoch > self.whole.epoch {
            self.begin_epoch(delta.epoch);
        }
        let places = delta.items.iter().map(|item| item.0);
        let mut changed: Vec<u32> = places.filter(|&place| self.is_written_by(place, delta)).collect();
        changed.iter().for_each(|&place| self.write(place, Some(signed.clone())));
        if delta.version > self.head {
            (self.head, self.seal) = (delta.version, delta.ending.seal());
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
        let old = self.places.remove(&place);
        self.places.extend(writer.clone().map(|writer| (place, writer)));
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
        let leftovers: Vec<u32> = self.places.keys().copied().filter(is_left_over).collect();
        leftovers.iter().for_each(|&place| self.write(place, None));
        leftovers
    }

    pub fn signers_epoch(&self) -> u32 {
        self.signers_epoch
    }

    /// Those that were last written by their key's first signing of the whole list, which goes through them in order.
    fn places_signed_first(&self) -> BTreeSet<u32> {
        let ranked = self.places.iter().enumerate();
        let first = ranked.filter(|(rank, (_, signed))| signed.body.version as usize == rank / T::MOST_IN_A_DELTA + 1);
        first.map(|(_, (place, _))| *place).collect()
    }

    /// What wrote each place, here or, if a retired key wrote it later, in the other copies.
    pub fn latest_writers<'a>(&'a self, others: &[&'a Self]) -> BTreeMap<u32, &'a Delta<T>> {
        let mut writers: BTreeMap<u32, &Delta<T>> =
            self.places.iter().map(|(at, signed)| (*at, &signed.body)).collect();
        let signed_first = self.places_signed_first();
        let retired = others.iter().flat_map(|other| &other.places).filter(|(_, s)| s.body.epoch < self.signers_epoch);
        for (&place, Signed { body: theirs, .. }) in retired.map(|(place, signed)| (place, &**signed)) {
            let held = writers.entry(place).or_insert(theirs);
            let items = held.item(place).zip(theirs.item(place));
            // What a key signs first is a copy, and no newer than the list that it had seen.
            let is_copy = held.epoch == self.signers_epoch && signed_first.contains(&place);
            let made = held.ending.seen().filter(|_| is_copy).unwrap_or(held.mark());
            // A key that 0.4 brought back shows no sign of it, but a later signer's checked list stands for that.
            let is_settled = made.epoch < theirs.epoch && theirs.ending.seen().is_none();
            let is_brought_back = made < theirs.mark()
                && (is_settled || items.is_some_and(|(held, theirs)| theirs.knows_the_voidings_in(held)));
            let is_voided = !is_brought_back && items.is_some_and(|(held, theirs)| held.voids(theirs));
            let is_of_a_fork = held.epoch < self.signers_epoch
                && items.is_some_and(|(held, theirs)| held.overlooks_a_voiding_in(theirs));
            if (held.mark() <= theirs.mark() || held.has_not_seen(theirs)) && !is_voided || is_of_a_fork {
                *held = theirs;
            }
        }
        writers
    }

    /// How far [`Self::latest_writers`] has seen the retired key's list. `None` if no more of it can matter.
    pub fn seen(&self, others: &[&Self]) -> Option<Mark> {
        let whole = |list: &Self| (list.whole.epoch < self.signers_epoch).then_some(list.whole);
        let own = whole(self).or_else(|| self.kept.values().filter_map(|(kept, _)| kept.body.ending.seen()).max())?;
        let last_leftover = |list: &Self| list.last_before(self.signers_epoch);
        others.iter().filter_map(|other| whole(other).or_else(|| last_leftover(other))).chain([own]).max()
    }

    /// Signs the deltas that write these items on top of this copy.
    pub fn sign(
        &self,
        signer: (&Identity, Signer),
        network: NetworkId,
        items: BTreeMap<u32, T>,
    ) -> Result<Vec<SignedDelta<T>>, Error> {
        // Nothing is better checked than the list that it rests on. But no node may refuse a revocation, and 0.4 cannot
        // read one that says so.
        let rests_on = self.kept.values().filter_map(|(kept, _)| kept.body.ending.seen());
        let seen = rests_on.min().filter(|_| !items.values().all(T::is_void));
        let seen = seen.or((self.whole.epoch < self.signers_epoch).then_some(self.whole));
        self.sign_having_seen(signer, network, items, seen)
    }

    pub fn sign_having_seen(
        &self,
        (identity, signer): (&Identity, Signer),
        network: NetworkId,
        items: BTreeMap<u32, T>,
        seen: Option<Mark>,
    ) -> Result<Vec<SignedDelta<T>>, Error> {
        if self.whole.epoch < self.signers_epoch {
            let mut begun = self.clone();
            begun.begin_epoch(self.signers_epoch);
            return begun.sign_having_seen((identity, signer), network, items, seen);
        }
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
            let ending = Ending::new(items.peek().is_none().then_some(sum), seen);
            let delta = Delta { list, epoch: self.whole.epoch, version, ending, items: chunk };
            deltas.push(Signed::new(identity, network, delta));
        }
        Ok(deltas)
    }
}
