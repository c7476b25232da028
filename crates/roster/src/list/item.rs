//! What a place in a list holds, and what follows when several statements speak of one place.

use super::delta::Mark;
use super::entry::FORMER_KEYS_KEPT;
use super::stamp::unanswered;
use crate::{Enrolment, OfficeEntry, PublicKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;

/// How far a statement's signer is trusted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    Full,
    /// It may have signed this after its retirement, so only what it takes away counts.
    Retired,
    /// The same, and no successor may adopt what it gives.
    Stolen,
}

/// What one statement says of one place.
pub(crate) struct Voice<'a, T> {
    pub item: &'a T,
    pub decided: Mark,
    pub signed: Mark,
    pub trust: Trust,
}

/// What all statements together say of one place.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Standing<T> {
    pub item: Option<T>,
    pub decided: Mark,
    pub void_keys: BTreeSet<PublicKey>,
    /// Two statements give it to different keys, so neither has it.
    pub is_disputed: bool,
}

impl<T: Item> Standing<T> {
    pub fn of(place: u32, voices: &[Voice<T>], void_keys: BTreeSet<PublicKey>) -> Self {
        match T::resolve(place, voices, &void_keys) {
            Some((item, decided, is_disputed)) => Self { item: Some(item), decided, void_keys, is_disputed },
            None => Self { item: None, decided: Mark::default(), void_keys, is_disputed: false },
        }
    }
}

/// The defaults are for an item that the latest statement decides.
pub(crate) trait Item: Serialize + DeserializeOwned + Clone + Eq {
    const PURPOSE: &'static str;
    const MOST_IN_A_DELTA: usize;
    /// The most that one key's statements may weigh at a node, in bytes.
    const BUDGET: usize;

    /// One that gives nothing.
    fn blank(place: u32) -> Self;

    fn key(&self) -> Option<PublicKey> {
        None
    }

    /// `None` unless it is looked up by name.
    fn name(&self) -> Option<&str> {
        None
    }

    fn former_keys(&self) -> &[PublicKey] {
        &[]
    }

    /// The keys that it voids for good.
    fn void_keys(&self, _place: u32) -> Vec<PublicKey> {
        Vec::new()
    }

    /// Whether it has a revocation's stamp, or answers one.
    fn is_stamped(&self) -> bool {
        false
    }

    /// How it reads while its key is not in force. `None` if it has no such form.
    fn suspended(&self) -> Option<Self> {
        None
    }

    /// As much of it as the other gives too.
    fn shared_with(&self, other: &Self, place: u32) -> Self {
        if self.key() == other.key() { self.clone() } else { Self::blank(place) }
    }

    /// Which of one key's items, each with when it was decided and the last signed first, can still matter. One that cannot is of
    /// no use beside any others either, so nodes keep the same ones whatever came first. The first always is.
    fn needed(_place: u32, items: &[(Mark, &Self)]) -> Vec<bool> {
        let latest = items.iter().map(|(decided, _)| *decided).max();
        let deciding: Vec<_> = (0..items.len()).filter(|at| Some(items[*at].0) == latest).take(2).collect();
        (0..items.len()).map(|at| at == 0 || deciding.contains(&at)).collect()
    }

    /// The item, when it was decided, and whether it is disputed. `voices` has the latest first.
    fn resolve(place: u32, voices: &[Voice<Self>], _void: &BTreeSet<PublicKey>) -> Option<(Self, Mark, bool)> {
        let latest = voices.iter().find(|voice| voice.trust == Trust::Full)?;
        let (mut item, mut is_disputed) = (latest.item.clone(), false);
        for other in voices.iter().filter(|other| other.decided >= latest.decided) {
            match other.trust {
                // A thief may have brought back what was taken away in between.
                Trust::Stolen if other.decided > latest.decided => item = Self::blank(place),
                _ => {
                    is_disputed |= other.signed == latest.signed && other.item.key() != latest.item.key();
                    item = item.shared_with(other.item, place);
                }
            }
        }
        Some((item, latest.decided, is_disputed))
    }
}

impl Item for Option<Enrolment> {
    const PURPOSE: &'static str = "splitmesh roster 1 relays";
    const MOST_IN_A_DELTA: usize = 1;
    /// The slots bound it.
    const BUDGET: usize = usize::MAX;

    fn blank(_: u32) -> Self {
        None
    }

    fn key(&self) -> Option<PublicKey> {
        self.as_ref().map(|relay| relay.entry.key)
    }
}

impl Item for OfficeEntry {
    const PURPOSE: &'static str = "splitmesh roster 1 offices";
    const MOST_IN_A_DELTA: usize = 48;
    const BUDGET: usize = 32 << 20;

    /// It holds the id of an office that nobody vouches for, so that `rename` and `succeed` can bring back a real one.
    fn blank(id: u32) -> Self {
        Self { revoked: true, ..Self::new(format!("disowned-{id}"), nobodys_key(id), Default::default()) }
    }

    fn key(&self) -> Option<PublicKey> {
        Some(self.key)
    }

    fn name(&self) -> Option<&str> {
        Some(&self.name)
    }

    fn former_keys(&self) -> &[PublicKey] {
        &self.former_keys
    }

    fn void_keys(&self, id: u32) -> Vec<PublicKey> {
        // Versions up to 0.5 listed a disowned key before nobody's, though it might be in force under another id.
        let terms = self.former_keys.iter().zip(self.former_keys.iter().skip(1).chain([&self.key]));
        let replaced = terms.filter(|(key, next)| **key != self.key && **next != nobodys_key(id)).map(|(key, _)| *key);
        replaced.chain(self.revoked.then_some(self.key)).collect()
    }

    fn is_stamped(&self) -> bool {
        !self.stamps.is_empty()
    }

    fn suspended(&self) -> Option<Self> {
        Some(Self { revoked: true, ..self.clone() })
    }

    fn needed(id: u32, items: &[(Mark, &Self)]) -> Vec<bool> {
        let (mut void, mut granted) = (BTreeSet::new(), BTreeSet::new());
        let (mut stamped, mut answered) = (BTreeSet::new(), BTreeSet::new());
        let is_needed = |(_, office): &(Mark, &Self)| {
            let grants_anew = !void.contains(&office.key) && granted.insert(office.key);
            let known = void.len() + stamped.len() + answered.len();
            void.extend(office.void_keys(id));
            stamped.extend(office.stamps.iter().copied());
            answered.extend(office.answers().iter().copied());
            grants_anew || void.len() + stamped.len() + answered.len() > known
        };
        items.iter().map(is_needed).collect()
    }

    fn resolve(_: u32, voices: &[Voice<Self>], void: &BTreeSet<PublicKey>) -> Option<(Self, Mark, bool)> {
        let trusted = || voices.iter().filter(|voice| voice.trust == Trust::Full);
        let is_live = |office: &Self| !office.revoked && !void.contains(&office.key);
        let live = trusted().find(|voice| is_live(voice.item));
        let Voice { item: office, decided, .. } = *live.or(trusted().next())?;
        // Mail may wait under this id for an office that is void by now, and must not go to a stranger.
        let is_rival = |other: &Self| other.key != office.key && (is_live(other) || !office.is_related_to(other));
        let is_disputed = live.is_some() && trusted().any(|other| is_rival(other.item));
        let revoked = live.is_none() || is_disputed || unanswered(voices).next().is_some();
        Some((Self { revoked, ..office.clone() }, decided, is_disputed))
    }
}

impl OfficeEntry {
    /// Whether the two have had a key in common, as far as its former keys reach.
    fn is_related_to(&self, other: &Self) -> bool {
        let has_had = |key: &PublicKey| *key == self.key || self.former_keys.contains(key);
        self.former_keys.len() == FORMER_KEYS_KEPT || other.former_keys.iter().chain([&other.key]).any(has_had)
    }
}

fn nobodys_key(id: u32) -> PublicKey {
    PublicKey(blake3::derive_key("splitmesh roster 1 disowned office", &id.to_le_bytes()))
}
