//! The keys that an office's held mail is sealed to. Each is drawn, published, retired and erased, so that a later
//! seizure of the office opens nothing that its mailbox once held.

use super::Keeping;
use crate::ids::short_hash;
use crate::store::{DAY, SealingKey, SealingKeys};
use crate::{OfficeTuning, Time};
use splitmesh_roster::{Identity, NamedMailbox, OfficeId, Roster};
use splitmesh_sharing::KemKey;

/// No mailbox holds a parcel for so long after its key has retired.
const MOST_DAYS_RETIRED: u16 = Keeping::MOST_DAYS + 1;
/// Only a thief who keeps rewriting the profile brings so many about.
const MOST_KEYS: usize = MOST_DAYS_RETIRED as usize + 32;

#[derive(Clone)]
pub struct Keyring {
    stored: SealingKeys,
    /// Each with the hash of its public key: the one that the identity gives, and then one for each that is stored.
    keys: Vec<(u64, KemKey)>,
}

/// What an office knows when it reviews its keys.
pub(crate) struct Review<'a> {
    /// The relays hold this one.
    pub roster: &'a Roster,
    pub published: Option<&'a NamedMailbox>,
    pub wants_mailbox: bool,
    pub network_time: Time,
    /// Since this network time, its mailbox has said that its parcels need only the keys with these hashes.
    pub told_at: Time,
    pub held_keys: &'a [u64],
    /// Its mailbox has just said that no parcel is under way.
    pub may_renew: bool,
    pub tuning: &'a OfficeTuning,
}

pub(crate) enum Step {
    Draw,
    Store(SealingKeys),
    /// A key is due to go, unless the mailbox holds mail for it, or to be replaced, unless it awaits some.
    AskMailbox,
}

impl Keyring {
    /// Version 0.6 sealed to the key that the identity gives, and an office with no mailbox has rejections sealed to it.
    pub fn new(identity: &Identity, stored: SealingKeys) -> Self {
        let drawn = stored.keys.iter().map(|key| KemKey::drawn(&identity.seed(), &key.seed));
        let keys = [KemKey::derive(&identity.seed())].into_iter().chain(drawn);
        Self { keys: keys.map(|key| (short_hash(&key.public()), key)).collect(), stored }
    }

    pub(crate) fn adopt(&mut self, identity: &Identity, stored: SealingKeys) {
        if stored.version > self.stored.version {
            *self = Self::new(identity, stored);
        }
    }

    /// A parcel that names no key is from 0.5 or 0.6.
    pub(super) fn find(&self, hash: Option<u64>) -> Option<&KemKey> {
        self.keys.iter().find(|(own, _)| hash.is_none_or(|hash| hash == *own)).map(|(_, key)| key)
    }

    /// For the profile. `None` until a key has been stored that is in it, or was drawn to follow the one that is.
    pub(crate) fn naming(&self, mailbox: OfficeId, published: Option<&NamedMailbox>) -> Option<NamedMailbox> {
        Some(NamedMailbox::new(mailbox, self.keys.last()?.1.public()).in_series(self.current(published)?.series))
    }

    fn current(&self, published: Option<&NamedMailbox>) -> Option<&SealingKey> {
        let (hash, newest) = (published.map(|named| short_hash(&named.key)), self.stored.keys.last()?);
        (newest.retired_at.is_none() && [Some(self.keys.last()?.0), newest.replaces].contains(&hash)).then_some(newest)
    }

    pub(crate) fn next_step(&self, review: &Review) -> Option<Step> {
        let Review { network_time: now, tuning, .. } = *review;
        let current = self.current(review.published).filter(|_| review.wants_mailbox);
        let age = current.map_or(Time::MAX, |key| now.abs_diff(key.drawn_at));
        let is_due = review.wants_mailbox
            && age >= tuning.sealing_key_life
            && age >= tuning.sealing_key_spacing * review.roster.offices().count() as u32;
        if is_due && (review.may_renew || age >= tuning.parcel_life) {
            return Some(Step::Draw);
        }
        if self.stored.keys.len() == usize::from(current.is_some()) {
            return is_due.then_some(Step::AskMailbox);
        }
        let (mut keys, published) = (self.stored.keys.clone(), review.published.map(|named| short_hash(&named.key)));
        for (key, (hash, _)) in keys.iter_mut().zip(&self.keys[1..]) {
            if Some(*hash) != published && Some(&*key) != current {
                key.retired_at.get_or_insert(now);
            }
        }
        let is_past = |key: &SealingKey, wait: Time, by: Time| key.retired_at.is_some_and(|at| at + wait <= by);
        let is_needed = |(key, (hash, _)): &(SealingKey, &(u64, KemKey))| {
            (!is_past(key, tuning.sealing_key_grace, review.told_at) || review.held_keys.contains(hash))
                && !is_past(key, DAY * MOST_DAYS_RETIRED.into(), now)
        };
        let keys = Vec::from_iter(keys.into_iter().zip(&self.keys[1..]).filter(is_needed).map(|(key, _)| key));
        if keys != self.stored.keys {
            return Some(Step::Store(self.changed_to(keys)));
        }
        (is_due || keys.iter().any(|key| is_past(key, tuning.sealing_key_grace, now))).then_some(Step::AskMailbox)
    }

    pub(crate) fn with_drawn(&self, seed: [u8; 32], review: &Review) -> SealingKeys {
        let replaces = review.published.map(|named| short_hash(&named.key));
        let unbroken = review.published.filter(|_| self.find(replaces).is_some());
        let series = unbroken.map_or(Some(short_hash(&seed)), |named| named.series);
        let kept = &self.stored.keys[self.stored.keys.len().saturating_sub(MOST_KEYS - 1)..];
        let drawn = SealingKey { seed, series, replaces, drawn_at: review.network_time, retired_at: None };
        self.changed_to([kept, &[drawn]].concat())
    }

    fn changed_to(&self, keys: Vec<SealingKey>) -> SealingKeys {
        SealingKeys { version: self.stored.version + 1, keys }
    }
}
