//! The relays that the delegate tells offices not to use. They stay members and voters, so no quorum changes.
//!
//! A rotation pins them. The old key can add to those until its handover is closed, and the new key's list replaces both.

use crate::keys::identity::{Statement, encode, short_hash};
use crate::keys::signed::Signed;
use crate::list::delta::ListId;
use crate::rotation::pin::Pins;
use crate::update::Kind;
use crate::voting::quorum::{Quorum, UNOPPOSED};
use crate::{Applied, Error, Identity, Member, PublicKey, Roster, Update};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bans {
    /// Of the delegate's key.
    pub epoch: u32,
    version: u32,
    /// The oldest first.
    keys: Vec<PublicKey>,
}

pub(crate) type SignedBans = Arc<Signed<Bans>>;
/// The epoch, the version and a hash. The roster keeps the highest.
pub(crate) type BansRank = (u32, u32, u64);

impl Statement for Bans {
    const PURPOSE: &'static str = "splitmesh roster 1 bans";
}

impl Bans {
    fn rank(&self) -> BansRank {
        (self.epoch, self.version, short_hash(blake3::hash(&encode(&self.keys)).into()))
    }
}

impl Roster {
    /// In place of all earlier bans.
    pub fn sign_bans(&self, delegate: &Identity, keys: Vec<PublicKey>) -> Result<Update, Error> {
        let own = self.bans().filter(|held| held.body.epoch == self.charter().delegate.epoch);
        let (epoch, version) = self.next_word(delegate, own.map(|held| held.body.version))?;
        Ok(Update::new(Kind::Bans(Signed::new(delegate, self.network, Bans { epoch, version, keys }))))
    }

    /// The relays that the delegate has listed, whether or not the limits let that count.
    pub fn listed_bans(&self) -> impl Iterator<Item = (Slot, PublicKey)> {
        let with_slot = |key| if let Member::Relay(slot) = self.member(&key)? { Some((slot, key)) } else { None };
        self.banned_keys().filter_map(with_slot)
    }

    /// The same, with those that have lost their slots since.
    pub fn banned_keys(&self) -> impl Iterator<Item = PublicKey> {
        let (stated, mut seen) = (self.bans().into_iter().flat_map(|signed| &signed.body.keys), BTreeSet::new());
        self.pinned_bans().chain(stated.copied()).filter(move |key| seen.insert(*key))
    }

    fn pinned_bans(&self) -> impl Iterator<Item = PublicKey> {
        let stand = self.bans().is_none_or(|signed| signed.body.epoch < self.offices.basis().pinned);
        self.pins.get(&ListId::Offices).filter(|_| stand).into_iter().flat_map(Pins::bans)
    }

    /// Those that a retired key has banned since the pin, and with `true` those whose pinned bans it has lifted.
    pub(crate) fn unadopted_bans(&self) -> impl Iterator<Item = (Slot, bool)> {
        let retired = self.bans().filter(|signed| signed.body.epoch < self.charter().delegate.epoch);
        let pinned = BTreeSet::from_iter(self.pinned_bans());
        self.listed_bans().filter_map(move |(slot, key)| {
            let is_lifted = !retired?.body.keys.contains(&key);
            (is_lifted || !pinned.contains(&key)).then_some((slot, is_lifted))
        })
    }

    /// Whether a retired key has lifted a ban, and the new key has yet to decide on that. Any list of its own would.
    pub fn has_undecided_ban(&self) -> bool {
        self.unadopted_bans().any(|(_, is_lifted)| is_lifted)
    }

    /// A longer list can also push a ban past the limits.
    pub(crate) fn frees_a_relay_of(&self, before: &Self) -> bool {
        let mut before = before.clone();
        // A node that was away may hold bans that were lifted before the pin.
        if before.bans_rank() <= before.pins.get(&ListId::Offices).and_then(Pins::bans_rank) {
            before.bans = None;
        }
        let listed = BTreeSet::from_iter(self.listed_bans());
        before.listed_bans().any(|ban| !listed.contains(&ban)) || !before.banned().is_subset(&self.banned())
    }

    /// This roster as it would be with that update, if it is a newer list of bans.
    pub fn with_bans_of(&self, update: &Update) -> Option<Self> {
        let mut after = matches!(update.kind, Kind::Bans(_)).then(|| self.clone())?;
        matches!(after.apply(update), Ok(Applied::New)).then_some(after)
    }

    /// The latest list, unless its key has no more say.
    pub(crate) fn bans(&self) -> Option<&SignedBans> {
        self.bans.as_ref().filter(|signed| self.may_ban(signed.body.epoch))
    }

    fn may_ban(&self, epoch: u32) -> bool {
        !self.offices.has_closed(epoch) && epoch >= self.offices.basis().stolen_before
    }

    /// Every node applies the limits for itself, so they bind a thief of the delegate's key too.
    pub fn banned(&self) -> BTreeSet<Slot> {
        let mut banned = BTreeSet::new();
        if self.listed_bans().next().is_none() {
            return banned;
        }
        let (most, sizes, quorum) = (self.most_bans(), self.relays_by(|operator| operator), Quorum::of(self));
        let mut left = sizes.clone();
        for (slot, _) in self.listed_bans() {
            let (size, had) = (sizes[&slot.operator], left[&slot.operator]);
            if banned.len() == most || size - had == size.div_ceil(3) {
                continue;
            }
            left.insert(slot.operator, had - 1);
            if self.can_publish_through(&left, &quorum) {
                banned.insert(slot);
            } else {
                left.insert(slot.operator, had);
            }
        }
        banned
    }

    /// A fifth of the relays, and half of those that a safe plan can spare.
    pub fn most_bans(&self) -> usize {
        let sizes = self.relays_by(|operator| self.rules.owner(operator));
        let (all, largest) = (sizes.values().sum::<usize>(), sizes.values().copied().max().unwrap_or(0));
        (all / 5).min((all - largest).saturating_sub(self.rules.policy.lanes_needed()) / 2)
    }

    /// Despite the jammers, or the root could not publish the key that ends a thief's bans.
    fn can_publish_through(&self, relays: &BTreeMap<OperatorId, usize>, quorum: &Quorum) -> bool {
        let votes =
            |(id, left): (&OperatorId, &usize)| std::iter::repeat_n((*id, UNOPPOSED), quorum.votes_of(*id).min(*left));
        quorum.is_met_by(relays.iter().flat_map(votes).skip(self.rules.policy.jammers.into()))
    }

    fn relays_by(&self, group: impl Fn(OperatorId) -> OperatorId) -> BTreeMap<OperatorId, usize> {
        let mut sizes = BTreeMap::new();
        self.relays().for_each(|(slot, _)| *sizes.entry(group(slot.operator)).or_default() += 1);
        sizes
    }

    pub(crate) fn bans_rank(&self) -> Option<BansRank> {
        self.bans().map(|signed| signed.body.rank())
    }

    pub(crate) fn judge_bans(&self, signed: &SignedBans) -> Result<Applied, Error> {
        let Bans { epoch, version, .. } = signed.body;
        self.judge_word(signed, (epoch, version), Some(signed.body.rank()).cmp(&self.bans_rank()), self.may_ban(epoch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::founding::{Blueprint, Founded, Keys};
    use crate::voting::electorate::Voters;

    fn keys_of(roster: &Roster) -> Vec<PublicKey> {
        roster.relays().map(|(_, relay)| relay.key).collect()
    }

    #[test]
    fn a_thief_who_lists_every_relay_bans_few_and_changes_no_voter() {
        for (operators, relays, expected) in [(12, 120, 24), (12, 48, 5), (12, 36, 0), (3, 60, 3), (2, 100, 8)] {
            let Founded { mut roster, delegate, .. } =
                Founded::new(&Blueprint::uniform(operators, relays, 1), Keys::Seeded(1)).unwrap();
            let (voters, edition) = (Voters::of(&roster).hash(), roster.edition());
            let each_twice = keys_of(&roster).into_iter().flat_map(|key| [key; 2]).collect();
            roster.apply(&roster.sign_bans(&delegate, each_twice).unwrap()).unwrap();
            let banned = roster.banned();
            assert_eq!(banned.len(), expected, "of {relays}");
            let of_first = banned.iter().filter(|slot| slot.operator.0 == 0).count();
            assert!(of_first <= (relays / operators).div_ceil(3).into());
            assert_eq!((Voters::of(&roster).hash(), roster.edition()), (voters, edition));
        }
    }

    #[test]
    fn only_the_delegate_bans_and_copies_agree_on_its_last_list() {
        let Founded { roster, delegate, offices, .. } =
            Founded::new(&Blueprint::uniform(12, 60, 1), Keys::Seeded(1)).unwrap();
        let keys = keys_of(&roster);
        let body = Bans { epoch: 1, version: 1, keys: keys.clone() };
        let forged = Update::new(Kind::Bans(Signed::new(&offices[0], roster.network, body)));
        assert!(roster.clone().apply(&forged).is_err());

        let [mut one, mut other] = [0, 1].map(|nth| {
            let mut copy = roster.clone();
            copy.apply(&roster.sign_bans(&delegate, vec![keys[nth]]).unwrap()).unwrap();
            copy
        });
        assert_ne!(one.digest(), other.digest());
        one.apply_all(&other.updates_since(&one.versions())).unwrap();
        other.apply_all(&one.updates_since(&other.versions())).unwrap();
        assert_eq!((one.digest(), one.banned().len()), (other.digest(), 1));

        one.apply(&one.sign_bans(&delegate, Vec::new()).unwrap()).unwrap();
        one.apply_all(&other.updates_since(&Default::default())).unwrap();
        assert!(one.banned().is_empty());
    }
}
