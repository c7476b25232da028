//! Making updates. Each builds on this copy of the roster, and leaves it to the caller to apply them.

use super::Kind;
use crate::claims::profile::{LoneSpell, Profile};
use crate::claims::{Claim, Claims, Content, SignedClaim};
use crate::error::require;
use crate::keys::signed::Signed;
use crate::list::delta::Ending;
use crate::list::entry::FORMER_KEYS_KEPT;
use crate::list::item::Item;
use crate::list::stamp::unanswered;
use crate::list::{List, Pen, Reading};
use crate::names::{Twins, check_new_name};
use crate::{
    Card, Enrolment, Epoch, Error, Identity, MAX_OFFICES, Member, NamedMailbox, OfficeEntry, OfficeId, PublicKey,
    Roster, Signer, Update,
};
use splitmesh_flow::{OperatorId, SharingKind, Slot};
use std::collections::{BTreeMap, BTreeSet};

impl Roster {
    /// An office's own word on where it is and what it reaches.
    pub fn sign_card(&self, identity: &Identity, card: Card) -> Result<Update, Error> {
        self.sign_claim(identity, &self.cards, card).map(Kind::Card).map(Update::new)
    }

    /// An office's claim of an epoch. It changes nothing in a roster that holds a higher one.
    pub fn sign_epoch(&self, identity: &Identity, epoch: Epoch) -> Result<Update, Error> {
        self.sign_profile(identity, |profile| {
            profile.store_since = profile.store_since.filter(|_| profile.epoch == Some(epoch));
            profile.outgrown = profile.outgrown.filter(|_| profile.epoch == Some(epoch));
            profile.epoch = Some(epoch);
        })
    }

    /// An office says when its present store took over, in Unix seconds, and whether the relays had shown it to be old.
    pub fn sign_store_since(&self, identity: &Identity, since: u64, was_rolled_back: bool) -> Result<Update, Error> {
        self.sign_profile(identity, |profile| {
            profile.store_since = Some(since);
            profile.rolled_back_at = was_rolled_back.then_some(since).or(profile.rolled_back_at);
        })
    }

    /// An office says that it has gained a member, so that a folder from before does not serve alone.
    pub fn sign_outgrown(&self, identity: &Identity, spell: LoneSpell) -> Result<Update, Error> {
        self.sign_profile(identity, |profile| profile.outgrown = Some(spell))
    }

    /// An office names its mailbox, or none.
    pub fn sign_mailbox(&self, identity: &Identity, mailbox: Option<NamedMailbox>) -> Result<Update, Error> {
        self.sign_profile(identity, |profile| profile.mailbox = mailbox)
    }

    /// An office's profile as it stands. Like any that is signed under short shares, it says that the office reads them.
    pub fn sign_profile_again(&self, identity: &Identity) -> Result<Update, Error> {
        self.sign_profile(identity, |_| {})
    }

    pub(crate) fn sign_profile(&self, identity: &Identity, change: impl FnOnce(&mut Profile)) -> Result<Update, Error> {
        let held = self.offices.view.with_key(identity.public()).and_then(|office| self.profiles.get(OfficeId(office)));
        let mut profile = held.map(|held| held.view.clone()).unwrap_or_default();
        change(&mut profile);
        profile.reads_short = profile.reads_short.or((self.rules().sharing == SharingKind::Short).then_some(true));
        self.sign_claim(identity, &self.profiles, profile.encode()).map(Kind::Profile).map(Update::new)
    }

    fn sign_claim<T: Content + Eq>(
        &self,
        identity: &Identity,
        claims: &Claims<T>,
        content: T,
    ) -> Result<SignedClaim<T>, Error> {
        let key = identity.public();
        let Some(Member::Office(office)) = self.member(&key) else { return Err(Error::NotASigner(key)) };
        content.validate()?;
        // Saying the same again must not send a new update to every node.
        if let Some(held) = claims.get(office).filter(|held| held.signed.body.content == content) {
            return Ok(held.signed.clone());
        }
        Ok(Signed::new(identity, self.network, Claim { office, key, version: claims.next_version(office), content }))
    }

    /// Puts a relay in the slot that it countersigned for, in place of any that is there.
    pub fn sign_relay(&self, operator: &Identity, relay: Enrolment) -> Result<Update, Error> {
        relay.verify(self.network, relay.slot)?;
        let key = relay.entry.key;
        if let Some(slot) = self.slots_of(key).find(|slot| *slot != relay.slot) {
            return Err(Error::KeyInTwoSlots { key, slot });
        }
        require!(self.offices.view.with_key(key).is_none(), "the key {key} is an office's");
        self.sign_slot(operator, relay.slot, Some(relay))
    }

    /// Leaves a slot with no relay.
    pub fn sign_vacancy(&self, operator: &Identity, slot: Slot) -> Result<Update, Error> {
        self.sign_slot(operator, slot, None)
    }

    fn sign_slot(&self, operator: &Identity, slot: Slot, relay: Option<Enrolment>) -> Result<Update, Error> {
        let items = BTreeMap::from([(slot.index.into(), relay)]);
        Ok(self.sign_slots(operator, slot.operator, items)?.remove(0))
    }

    pub(crate) fn sign_slots(
        &self,
        identity: &Identity,
        id: OperatorId,
        items: BTreeMap<u32, Option<Enrolment>>,
    ) -> Result<Vec<Update>, Error> {
        let list = self.relays.get(usize::from(id.0)).ok_or(Error::NotASigner(identity.public()))?;
        let mut pen = self.pen(list, identity, Signer::Operator(id))?;
        let operator = &self.charter().operators[usize::from(id.0)];
        let (name, last) = (&operator.name, operator.slots - 1);
        require!(items.keys().all(|&index| index <= last.into()), "operator {name:?} has only slots 0 to {last}");
        let deltas = pen.sign(items, Ending::Open)?;
        Ok(deltas.into_iter().map(Kind::Relays).map(Update::new).collect())
    }

    /// Enrols, changes or revokes offices: each entry voids its former keys, and its own if it is revoked.
    pub fn sign_offices(
        &self,
        delegate: &Identity,
        entries: BTreeMap<OfficeId, OfficeEntry>,
    ) -> Result<Vec<Update>, Error> {
        self.refuse_new_twins(&entries)?;
        let mut pen = self.pen(&self.offices, delegate, Signer::Delegate)?;
        self.check_offices(&entries)?;
        let items = entries.into_iter().map(|(id, entry)| (id.0, entry)).collect();
        Ok(pen.sign(items, Ending::Open)?.into_iter().map(Kind::Offices).map(Update::new).collect())
    }

    /// The entry that gives an id to this key, or with `None` to no key, and voids all others that it was given to.
    pub fn entry_for(&self, id: OfficeId, key: Option<PublicKey>) -> Option<OfficeEntry> {
        let shown = self.enrolled_office(id)?;
        let own = self.claimants(id).find(|office| Some(office.key) == key && office.key != shown.key);
        let mut entry = match key {
            Some(key) if own.is_none() && key != shown.key => shown.succeeded_by(key),
            _ => OfficeEntry { revoked: key.is_none(), ..own.unwrap_or(shown).clone() },
        };
        let is_disputed = self.disputes().any(|disputed| disputed == Member::Office(id));
        let rivals = self.claimants(id).filter(|_| is_disputed).map(|rival| rival.key);
        for other in rivals.chain(self.waiting_keys(id)) {
            if other != entry.key && !entry.former_keys.contains(&other) {
                entry.former_keys.push(other);
            }
        }
        entry.former_keys.drain(..entry.former_keys.len().saturating_sub(FORMER_KEYS_KEPT));
        entry.add_stamps(unanswered(&self.offices.voices(id.0, Reading::AsItIs)));
        Some(entry)
    }

    /// Twins that are enrolled already can still be revoked, succeeded and renamed.
    fn refuse_new_twins(&self, entries: &BTreeMap<OfficeId, OfficeEntry>) -> Result<(), Error> {
        let is_new = |id: u32, entry: &OfficeEntry| self.offices.view.get(id).is_none_or(|old| old.name != entry.name);
        let is_renamed = |id: u32| entries.get(&OfficeId(id)).is_some_and(|entry| is_new(id, entry));
        let mut twins = Twins::default();
        for (_, office) in self.offices.view.iter().filter(|(id, _)| !is_renamed(*id)) {
            twins.add(&office.name, office.name.as_str());
        }
        for name in entries.iter().filter(|(id, entry)| is_new(id.0, entry)).map(|(_, entry)| entry.name.as_str()) {
            check_new_name(name, twins.add(name, name))?;
        }
        Ok(())
    }

    fn check_offices(&self, entries: &BTreeMap<OfficeId, OfficeEntry>) -> Result<(), Error> {
        let (view, ids) = (&self.offices.view, self.new_ids(self.charter().delegate.epoch));
        let has_room =
            view.iter().count() + entries.keys().filter(|id| view.get(id.0).is_none()).count() <= MAX_OFFICES as usize;
        let mut new_keys = BTreeSet::new();
        for (id, office) in entries {
            let (name, key) = (&office.name, office.key);
            require!(has_room && id.0 < ids.end, "a network has at most {MAX_OFFICES} offices");
            office.validate()?;
            require!(office.revoked || !view.is_void(key), "the key of office {name:?} was revoked");
            if view.get(id.0).is_none_or(|enrolled| enrolled.key != key) {
                let is_free = view.with_key(key).is_none() && new_keys.insert(key);
                require!(is_free, "the key of office {name:?} is already another office's");
                require!(self.slots_of(key).next().is_none(), "the key of office {name:?} is a relay's");
            }
        }
        Ok(())
    }

    pub(crate) fn pen<'a, T: Item>(
        &self,
        list: &List<T>,
        identity: &'a Identity,
        signer: Signer,
    ) -> Result<Pen<'a>, Error> {
        let key = identity.public();
        if self.signer_with(key) == Some(signer) {
            Ok(list.pen(identity, signer, self.network))
        } else {
            Err(Error::NotASigner(key))
        }
    }
}
