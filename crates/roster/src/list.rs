//! One list: an operator's slots, or the delegate's offices or roles.
//!
//! It holds what the root has pinned, and a [`Layer`] of statements for each key whose handover is not closed. What stands
//! at a place is worked out from those alone.
//!
//! Each key's `layer` has its statements, each a `delta`. The `view` gives the `item` that they leave at each place: an
//! `entry`, or an office's `roles`. A `stamp` revokes an office under any key.

pub mod delta;
pub mod entry;
pub mod item;
pub mod layer;
pub mod roles;
pub mod stamp;
pub mod view;

use crate::error::require;
use crate::keys::signed::Signed;
use crate::rotation::pin::{Basis, Pinned, Pins};
use crate::{Applied, Error, Identity, NetworkId, PublicKey, Signer};
use delta::{Delta, Ending, Mark, SignedDelta};
use item::{Item, Standing, Trust, Voice};
use layer::{Layer, Novelty, Summary};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use view::{Shown, View};

/// What to make of the statements of earlier keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    AsItIs,
    /// With all that they give, unless they were stolen.
    Adopted,
    Closed,
}

#[derive(Clone)]
pub(crate) struct List<T> {
    pub view: View<T>,
    /// That of the key in force.
    epoch: u32,
    basis: Basis,
    pinned: Arc<BTreeMap<u32, Arc<Pinned<T>>>>,
    /// The keys that the root has brought back, each with its [`Pinned::overrules`].
    returned: BTreeMap<PublicKey, u32>,
    layers: BTreeMap<u32, Layer<T>>,
    /// Retired keys' statements that no closing drops, by place and hash.
    proven: BTreeMap<(u32, u64), SignedDelta<T>>,
    proven_digest: u64,
    closed_before: u32,
    /// As far as that rests on a later key's seal.
    sealed_before: u32,
    retired_before: u32,
    /// The latest key that reissued without an office, as versions up to 0.5 could.
    copied_by: u32,
}

impl<T: Item> List<T> {
    pub fn new(epoch: u32) -> Self {
        Self {
            view: View::new(),
            epoch,
            basis: Basis::default(),
            pinned: Arc::default(),
            returned: BTreeMap::new(),
            layers: BTreeMap::new(),
            proven: BTreeMap::new(),
            proven_digest: 0,
            closed_before: epoch,
            sealed_before: epoch,
            retired_before: 0,
            copied_by: 0,
        }
    }

    pub fn appoint(&mut self, epoch: u32) {
        self.epoch = epoch;
    }

    /// How far the key in force has come.
    pub fn head(&self) -> Mark {
        Mark { epoch: self.epoch, version: self.layers.get(&self.epoch).map_or(0, Layer::head) }
    }

    pub fn basis(&self) -> Basis {
        self.basis
    }

    /// Whether what an earlier key signs still counts.
    pub fn is_open(&self) -> bool {
        self.closed_before < self.epoch
    }

    /// Whether the handover from the key of that epoch is over.
    pub fn has_closed(&self, epoch: u32) -> bool {
        epoch < self.closed_before.max(self.sealed_before())
    }

    pub fn sealed_before(&self) -> u32 {
        self.sealed_before.max(self.basis.sealed_before)
    }

    /// Without the keys that the pin calls sealed. This copy may have missed that seal, and a closing has dropped it since.
    pub fn less_sealed(&self) -> Self {
        let mut list = Self { sealed_before: self.sealed_before(), ..self.clone() };
        if list.review_earlier_keys() {
            list.refresh_all();
        }
        list
    }

    pub fn has_statements_before(&self, epoch: u32) -> bool {
        self.layers.range(..epoch).next().is_some()
    }

    /// Whether an earlier version rotated its key, and this copy holds no reissue.
    pub fn lacks_reissue(&self) -> bool {
        self.is_open() && self.retired_before < self.epoch && self.basis.awaited.is_none()
    }

    pub fn has_pin_for_its_key(&self) -> bool {
        self.basis.pinned == self.epoch
    }

    pub fn pinned(&self, place: u32) -> Option<&Pinned<T>> {
        self.pinned.get(&place).map(Arc::as_ref)
    }

    /// All of which anything is said.
    pub fn places(&self) -> BTreeSet<u32> {
        let proven = self.proven.keys().map(|(place, _)| *place);
        self.pinned.keys().copied().chain(self.layers.values().flat_map(Layer::places)).chain(proven).collect()
    }

    /// Those of the key in force.
    pub fn revocations(&self) -> Vec<SignedDelta<T>> {
        self.layers.get(&self.epoch).map(Layer::revocations).unwrap_or_default()
    }

    /// The epoch of the signer, not yet retired, whose take-over has brought this key back. Otherwise 0.
    pub fn brought_back_in(&self, key: PublicKey) -> u32 {
        self.layers.range(self.basis.pinned..).rfind(|(_, layer)| layer.brings_back(key)).map_or(0, |(epoch, _)| *epoch)
    }

    pub fn proven_at(&self, place: u32) -> impl Iterator<Item = Voice<'_, T>> {
        self.proven.range((place, 0)..=(place, u64::MAX)).filter_map(move |(_, signed)| {
            let (delta, key) = (&signed.body, self.pinned(place).and_then(|it| it.item.as_ref()?.key()));
            let item = delta.item(place).filter(|_| key.is_none_or(|key| self.brought_back_in(key) <= delta.epoch))?;
            Some(Voice { item, decided: delta.decided(), signed: delta.mark(), trust: Trust::Stolen })
        })
    }

    /// Returns the places that may have changed.
    pub fn insert_proven(&mut self, hash: u64, signed: &SignedDelta<T>, places: Vec<u32>) -> Vec<u32> {
        self.proven.extend(places.iter().map(|place| ((*place, hash), signed.clone())));
        self.proven_digest ^= hash;
        self.refresh(places.into_iter())
    }

    /// Returns the places that may have changed.
    pub fn drop_proven(&mut self) -> Vec<u32> {
        self.proven_digest = 0;
        let dropped = std::mem::take(&mut self.proven);
        self.refresh(dropped.into_keys().map(|(place, _)| place))
    }

    pub fn proven_digest(&self) -> u64 {
        self.proven_digest
    }

    /// The latest first.
    pub fn voices(&self, place: u32, reading: Reading) -> Vec<Voice<'_, T>> {
        let pinned = self.pinned(place);
        let first = if reading == Reading::Closed { self.epoch } else { pinned.map_or(0, |pinned| pinned.overrules) };
        let mut voices = Vec::from_iter(self.proven_at(place).filter(|_| reading != Reading::Closed));
        for (&epoch, layer) in self.layers.range(first..) {
            let trust = match reading {
                // Such a reissue does not tell whether it followed a theft.
                _ if epoch < self.basis.stolen_before.max(self.copied_by) => Trust::Stolen,
                Reading::AsItIs if epoch < self.retired_before => Trust::Retired,
                _ => Trust::Full,
            };
            let voice =
                |(delta, item): (&Delta<T>, _)| Voice { item, decided: delta.decided(), signed: delta.mark(), trust };
            voices.extend(layer.at(place).map(voice));
        }
        if let Some(Pinned { item: Some(item), decided, .. }) = pinned {
            let signed = Mark { epoch: self.basis.pinned, version: 0 };
            voices.push(Voice { item, decided: *decided, signed, trust: Trust::Full });
        }
        voices.sort_by_key(|voice| std::cmp::Reverse((voice.decided, voice.signed)));
        voices
    }

    /// By what is said of that place alone. The [`View`] adds what follows from other places.
    pub fn standing(&self, place: u32, reading: Reading) -> Standing<T> {
        let voices = self.voices(place, reading);
        let mut void_keys = BTreeSet::from_iter(self.pinned(place).into_iter().flat_map(|it| it.void_keys.clone()));
        void_keys.retain(|key| stamp::Stamp::from_key(key).is_none());
        for voice in &voices {
            let is_overruled = |key: &PublicKey| {
                voice.signed.epoch < self.brought_back_in(*key).max(self.returned.get(key).copied().unwrap_or(0))
            };
            void_keys.extend(voice.item.void_keys(place).into_iter().filter(|key| !is_overruled(key)));
        }
        Standing::of(place, &voices, void_keys)
    }

    /// For carrying past a handover, which a stamp may not outlast: the keys that only a stamp has revoked are void.
    pub fn lasting(&self, place: u32, reading: Reading) -> Standing<T> {
        let mut standing = self.standing(place, reading);
        let revoked = standing.item.as_ref().filter(|it| it.suspended().as_ref() == Some(it) && !standing.is_disputed);
        if revoked.and_then(Item::key).is_some_and(|key| !standing.void_keys.contains(&key)) {
            let voices = self.voices(place, reading);
            let honest = voices.iter().filter(|voice| voice.trust != Trust::Stolen);
            standing.void_keys.extend(honest.filter_map(|voice| voice.item.key()));
            return Standing::of(place, &voices, standing.void_keys);
        }
        standing
    }

    /// Decides whether a statement is news. The signature is checked only if the answer depends on it.
    pub fn judge(
        &self,
        delta: &Delta<T>,
        signer: Signer,
        verify: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Applied, Error> {
        match self.layers.get(&delta.epoch).unwrap_or(&Layer::new()).judge(delta) {
            _ if delta.epoch > self.epoch => Err(Error::Gap(signer)),
            Novelty::Known => Ok(Applied::Known),
            Novelty::New if delta.epoch >= self.closed_before => verify().map(|()| Applied::New),
            Novelty::Excessive => verify().and(Err(Error::Excessive(signer))),
            Novelty::New | Novelty::Overtaken => Err(Error::Outdated { signer, version: delta.version }),
        }
    }

    /// Returns the places that may have changed.
    pub fn insert(&mut self, signed: &SignedDelta<T>) -> Vec<u32> {
        if signed.body.epoch < self.closed_before {
            return Vec::new();
        }
        self.layers.entry(signed.body.epoch).or_insert_with(Layer::new).insert(signed);
        if self.review_earlier_keys() {
            self.refresh_all()
        } else {
            self.refresh(signed.body.items.iter().map(|item| item.0))
        }
    }

    /// Returns the places that may have changed.
    pub fn follow(&mut self, pins: &Pins) -> Vec<u32> {
        let before = std::mem::replace(&mut self.basis, pins.basis());
        let is_pinned_anew = self.basis.pinned != before.pinned;
        if is_pinned_anew {
            self.pinned = Arc::new(pins.entries());
            let returned = self.pinned.values().filter(|pinned| pinned.overrules > 0);
            self.returned = returned.filter_map(|it| Some((it.item.as_ref()?.key()?, it.overrules))).collect();
        }
        if self.review_earlier_keys() || is_pinned_anew { self.refresh_all() } else { Vec::new() }
    }

    /// Returns whether any was retired or closed.
    fn review_earlier_keys(&mut self) -> bool {
        let before = [self.closed_before, self.retired_before, self.copied_by];
        // A seal relies on its key's pin.
        let sealed = |kind: usize| {
            let mut layers = self.layers.range(..self.basis.awaited.unwrap_or(u32::MAX));
            layers.rfind(|(_, layer)| layer.seals_in_effect()[kind]).map_or(0, |(epoch, _)| *epoch)
        };
        self.sealed_before = self.sealed_before.max(sealed(0));
        let closed_before = self.sealed_before.max(self.basis.closed_before);
        self.copied_by = self.copied_by.max(sealed(1));
        self.retired_before = self.retired_before.max(self.basis.pinned).max(self.copied_by);
        self.closed_before = closed_before;
        self.layers.retain(|epoch, _| *epoch >= closed_before);
        before != [self.closed_before, self.retired_before, self.copied_by]
    }

    fn refresh_all(&mut self) -> Vec<u32> {
        let mut places = self.places();
        places.extend(self.view.places());
        self.refresh(places.into_iter())
    }

    fn refresh(&mut self, places: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut changed = Vec::new();
        for place in places {
            changed.extend(self.view.set(place, self.shown(place)));
        }
        changed
    }

    fn shown(&self, place: u32) -> Option<Shown<T>> {
        let mut standing = self.standing(place, Reading::AsItIs);
        // An office that waits to be adopted keeps its name and its id, so that its mail waits too.
        standing.item = standing.item.or_else(|| {
            let voices = self.voices(place, Reading::AsItIs);
            voices.iter().find(|voice| voice.trust == Trust::Retired)?.item.suspended()
        });
        let is_plain = standing.void_keys.is_empty() && !standing.is_disputed;
        if is_plain && standing.item.is_none() {
            return None;
        }
        let signed = self.layers.values().filter_map(|layer| layer.latest_at(place));
        let mut sources = self.pinned.get(&place).cloned().map(Shown::Pinned).into_iter().chain(signed);
        let source = sources.find(|source| is_plain && source.item() == standing.item.as_ref());
        Some(source.unwrap_or_else(|| Shown::Derived(Arc::new(standing))))
    }

    /// Equal for copies that hold the same statements.
    pub fn digest(&self) -> u64 {
        self.layers.values().fold(self.proven_digest, |digest, layer| digest ^ layer.digest())
    }

    /// Equal for copies that hold the same pin, and the same statements that void a key. Zero if there is neither.
    pub fn void_digest(&self) -> u64 {
        let lasting = u64::from(self.basis.pinned) ^ self.proven_digest;
        self.layers.values().fold(lasting, |digest, layer| digest ^ layer.void_digest())
    }

    pub fn summaries(&self) -> BTreeMap<u32, Summary> {
        self.layers.iter().map(|(epoch, layer)| (*epoch, layer.summary())).collect()
    }

    pub fn lacked_by(&self, theirs: &BTreeMap<u32, Summary>) -> Vec<SignedDelta<T>> {
        self.layers.iter().flat_map(|(epoch, layer)| layer.lacked_by(theirs.get(epoch))).collect()
    }

    pub fn pen<'a>(&self, identity: &'a Identity, signer: Signer, network: NetworkId) -> Pen<'a> {
        let (version, sum) = self.layers.get(&self.epoch).map_or((0, 0), |layer| (layer.head(), layer.sum()));
        Pen { identity, signer, network, epoch: self.epoch, version, sum }
    }
}

/// Signs the next statements of a list.
pub(crate) struct Pen<'a> {
    identity: &'a Identity,
    signer: Signer,
    network: NetworkId,
    epoch: u32,
    version: u32,
    sum: u64,
}

impl Pen<'_> {
    pub fn sign<T: Item>(&mut self, items: BTreeMap<u32, T>, ending: Ending) -> Result<Vec<SignedDelta<T>>, Error> {
        Vec::from_iter(items).chunks(T::MOST_IN_A_DELTA).map(|items| self.sign_one(items.to_vec(), ending)).collect()
    }

    /// It stands on what the list held when this pen was made.
    pub fn seal<T: Item>(mut self) -> Result<SignedDelta<T>, Error> {
        self.sign_one(Vec::new(), Ending::Sealed(self.sum))
    }

    fn sign_one<T: Item>(&mut self, items: Vec<(u32, T)>, ending: Ending) -> Result<SignedDelta<T>, Error> {
        require!(self.version < u32::MAX, "{} has used up its versions: appoint a new key", self.signer);
        self.version += 1;
        let list = if let Signer::Operator(id) = self.signer { id.0 } else { 0 };
        let delta = Delta { list, epoch: self.epoch, version: self.version, ending, items };
        Ok(Signed::new(self.identity, self.network, delta))
    }
}
