//! The statements that one key has signed for one list, less those that can no longer matter.

use super::delta::{Delta, Ending, SignedDelta};
use super::item::Item;
use super::view::Shown;
use crate::PublicKey;
use crate::keys::identity::{encode, short_hash};
use serde::{Deserialize, Serialize};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Each succession past the eighth needs one. It bounds the work that a thief can cause with one statement.
pub(crate) const MOST_FOR_A_PLACE: usize = 64;
/// What a statement, and each of its items, weighs beyond its bytes.
const OVERHEAD: usize = 64;

/// Names a statement, and orders all of one key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    version: u32,
    hash: u64,
}

#[derive(Clone)]
struct Kept<T> {
    signed: SignedDelta<T>,
    weight: usize,
    /// How many places and seals need it.
    uses: usize,
}

pub(crate) enum Novelty {
    Known,
    Overtaken,
    New,
    /// New, and past what one key may make a node hold.
    Excessive,
}

/// Enough for a peer to tell what this copy lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    head: u32,
    /// A hash of each range of versions. They widen with the distance from the head, where copies seldom differ.
    ranges: Vec<[u8; 4]>,
}

#[derive(Clone)]
pub(crate) struct Layer<T> {
    kept: BTreeMap<Rank, Kept<T>>,
    /// The latest first.
    places: BTreeMap<u32, Arc<[Rank]>>,
    /// The lowest seal of each kind: of [`Ending::Sealed`], and of [`Ending::Copy`].
    seals: [Option<(u64, Rank)>; 2],
    /// Their statements are kept for good, since a proof may come at any time.
    brought_back: BTreeSet<PublicKey>,
    sum: u64,
    weight: usize,
    digest: u64,
    void_digest: u64,
}

fn rank_and_weight<T: Item>(delta: &Delta<T>) -> (Rank, usize) {
    let bytes = encode(delta);
    let rank = Rank { version: delta.version, hash: short_hash(blake3::hash(&bytes).into()) };
    (rank, bytes.len() + OVERHEAD * (1 + delta.items.len()))
}

impl<T: Item> Layer<T> {
    pub fn new() -> Self {
        let (kept, places) = (BTreeMap::new(), BTreeMap::new());
        Self {
            kept,
            places,
            seals: [None; 2],
            brought_back: BTreeSet::new(),
            sum: 0,
            weight: 0,
            digest: 0,
            void_digest: 0,
        }
    }

    pub fn head(&self) -> u32 {
        self.kept.last_key_value().map_or(0, |(rank, _)| rank.version)
    }

    /// What a seal would be now.
    pub fn sum(&self) -> u64 {
        self.sum
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Of the statements that void a key or answer a stamp.
    pub fn void_digest(&self) -> u64 {
        self.void_digest
    }

    /// Whether its seals have taken effect: the one that ends earlier keys, and the one that retires them.
    pub fn seals_in_effect(&self) -> [bool; 2] {
        self.seals.map(|seal| seal.is_some_and(|(seal, _)| seal <= self.sum))
    }

    pub fn brings_back(&self, key: PublicKey) -> bool {
        self.brought_back.contains(&key)
    }

    pub fn revocations(&self) -> Vec<SignedDelta<T>> {
        self.kept.values().map(|kept| &kept.signed).filter(|it| it.body.bears_on_revocations()).cloned().collect()
    }

    pub fn places(&self) -> impl Iterator<Item = u32> {
        self.places.keys().copied()
    }

    /// The latest first.
    pub fn at(&self, place: u32) -> impl Iterator<Item = (&Delta<T>, &T)> {
        self.ranks_at(place).iter().filter_map(move |rank| {
            let delta = &self.kept[rank].signed.body;
            Some((delta, delta.item(place)?))
        })
    }

    pub fn latest_at(&self, place: u32) -> Option<Shown<T>> {
        let signed = &self.kept[self.ranks_at(place).first()?].signed;
        let at = signed.body.items.binary_search_by_key(&place, |item| item.0).ok()?;
        Some(Shown::Signed(signed.clone(), at as u8))
    }

    fn ranks_at(&self, place: u32) -> &[Rank] {
        self.places.get(&place).map_or(&[], |ranks| ranks)
    }

    /// The statements that a place would need, with this one among those offered.
    fn needed_with(&self, rank: Rank, place: u32, said: (&Delta<T>, &T)) -> Vec<Rank> {
        let held = self.ranks_at(place).iter().copied().zip(self.at(place));
        let mut all: Vec<_> = held.chain([(rank, said)]).collect();
        all.sort_unstable_by_key(|(rank, _)| std::cmp::Reverse(*rank));
        let needed = T::needed(place, &Vec::from_iter(all.iter().map(|(_, (delta, item))| (delta.decided(), *item))));
        all.into_iter().zip(needed).filter_map(|((rank, _), is_needed)| is_needed.then_some(rank)).collect()
    }

    /// The kind and value of its seal, if that is the lowest so far.
    fn lower_seal(&self, rank: Rank, delta: &Delta<T>) -> Option<(usize, u64)> {
        let (kind, seal) = match delta.ending {
            Ending::Open | Ending::BringsBack { .. } => return None,
            Ending::Sealed(seal) => (0, seal),
            Ending::Copy { seal, .. } => (1, seal?),
        };
        self.seals[kind].is_none_or(|held| (seal, rank) < held).then_some((kind, seal))
    }

    pub fn judge(&self, delta: &Delta<T>) -> Novelty {
        let (rank, weight) = rank_and_weight(delta);
        if let Some(kept) = self.kept.get(&rank) {
            return if kept.signed.body == *delta { Novelty::Known } else { Novelty::Overtaken };
        }
        let needs = delta.items.iter().map(|(place, item)| self.needed_with(rank, *place, (delta, item)));
        let most = needs.filter(|ranks| ranks.contains(&rank)).map(|ranks| ranks.len()).max();
        let lasts = matches!(delta.ending, Ending::BringsBack { .. }) || self.lower_seal(rank, delta).is_some();
        match most.or(lasts.then_some(0)) {
            None => Novelty::Overtaken,
            Some(most) if most > MOST_FOR_A_PLACE || self.weight + weight > T::BUDGET => Novelty::Excessive,
            Some(_) => Novelty::New,
        }
    }

    pub fn insert(&mut self, signed: &SignedDelta<T>) {
        let (rank, weight) = rank_and_weight(&signed.body);
        let Entry::Vacant(vacant) = self.kept.entry(rank) else { return };
        vacant.insert(Kept { signed: signed.clone(), weight, uses: 1 });
        self.weight += weight;
        self.toggle_in_digests(rank, &signed.body);
        let alone: Arc<[Rank]> = Arc::new([rank]);
        for (place, item) in &signed.body.items {
            let is_first = !self.places.contains_key(place);
            let needed =
                if is_first { alone.clone() } else { self.needed_with(rank, *place, (&signed.body, item)).into() };
            needed.iter().for_each(|rank| self.hold(*rank));
            self.sum += u64::from(needed[0].version);
            if let Some(old) = self.places.insert(*place, needed) {
                self.sum -= u64::from(old[0].version);
                old.iter().for_each(|rank| self.release(*rank));
            }
        }
        if let Some((kind, seal)) = self.lower_seal(rank, &signed.body) {
            self.hold(rank);
            self.seals[kind].replace((seal, rank)).into_iter().for_each(|(_, old)| self.release(old));
        }
        if let Ending::BringsBack { .. } = signed.body.ending {
            self.hold(rank);
            self.brought_back.extend(signed.body.items.iter().filter_map(|(_, item)| item.key()));
        }
        self.release(rank);
    }

    fn hold(&mut self, rank: Rank) {
        self.kept.entry(rank).and_modify(|kept| kept.uses += 1);
    }

    fn release(&mut self, rank: Rank) {
        if let Entry::Occupied(kept) = self.kept.entry(rank).and_modify(|kept| kept.uses -= 1)
            && kept.get().uses == 0
        {
            let Kept { signed, weight, .. } = kept.remove();
            self.weight -= weight;
            self.toggle_in_digests(rank, &signed.body);
        }
    }

    fn toggle_in_digests(&mut self, rank: Rank, delta: &Delta<T>) {
        self.digest ^= rank.hash;
        self.void_digest ^= if delta.bears_on_revocations() { rank.hash } else { 0 };
    }

    /// Every sync carries every operator's ranges, so a list of small statements has few.
    fn range_of(&self, rank: Rank) -> usize {
        let distance = u64::from(self.head() - rank.version) + 1;
        (if T::MOST_IN_A_DELTA == 1 { distance.ilog(16) } else { (distance * distance).ilog2() }) as usize
    }

    pub fn summary(&self) -> Summary {
        let mut ranges = vec![0; self.kept.first_key_value().map_or(0, |(oldest, _)| self.range_of(*oldest) + 1)];
        self.kept.keys().for_each(|rank| ranges[self.range_of(*rank)] ^= rank.hash as u32);
        Summary { head: self.head(), ranges: ranges.into_iter().map(u32::to_le_bytes).collect() }
    }

    /// What that copy may lack, oldest first. Copies first come level at the head, which is all that churn needs. Only
    /// then do they compare the rest, since until then it differs by what was overtaken.
    pub fn lacked_by(&self, theirs: Option<&Summary>) -> Vec<SignedDelta<T>> {
        let level = theirs.filter(|theirs| theirs.head == self.head()).map(|theirs| (self.summary(), theirs));
        let is_lacked = |rank: Rank| match &level {
            Some((own, theirs)) => own.ranges.get(self.range_of(rank)) != theirs.ranges.get(self.range_of(rank)),
            None => theirs.is_none_or(|theirs| rank.version > theirs.head),
        };
        self.kept.iter().filter(|(rank, _)| is_lacked(**rank)).map(|(_, kept)| kept.signed.clone()).collect()
    }
}
