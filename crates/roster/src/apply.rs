//! Checking an update, and taking it into the roster.

use crate::Applied;
use crate::claims::{Claims, Content};
use crate::delta::{Item, SignedDelta};
use crate::error::require;
use crate::identity::encode;
use crate::identity::short_hash;
use crate::list::List;
use crate::sync::CLAIM_BITS;
use crate::update::{FORMAT, Kind};
use crate::{Charter, Enrolment, Error, MAX_UPDATE, NetworkId, Proposal, PublicKey};
use crate::{Roster, Signer, SigningKey, Update};
use splitmesh_flow::{OperatorId, Slot};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Roster {
    /// Builds a roster from updates that came from elsewhere, checking each. The first charter must come first.
    pub fn verified(updates: &[Update]) -> Result<Self, Error> {
        let first = first_charter(updates)?;
        let mut roster = Self::trusted(&updates[..1])?;
        first.verify(&first.charter.roots)?;
        roster.apply_all(updates)?;
        Ok(roster)
    }

    /// Builds a roster from updates that this machine has checked or signed before, so no signature is checked.
    pub(crate) fn trusted(updates: &[Update]) -> Result<Self, Error> {
        let mut roster = Self {
            network: NetworkId(first_charter(updates)?.charter.fingerprint()),
            charters: Arc::default(),
            rules: Arc::default(),
            relays: Arc::default(),
            offices: Arc::new(List::new(0)),
            roles: Arc::new(List::new(0)),
            last_retired_voiding: None,
            cards: Claims::new(),
            profiles: Claims::new(),
            contested: BTreeSet::new(),
            digest: 0,
        };
        for update in updates {
            roster.check_fit(update)?;
            roster.admit(update);
        }
        let mut keys: Vec<_> = roster.relays().map(|(_, relay)| relay.key).collect();
        keys.sort_unstable();
        roster.settle(keys.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
        Ok(roster)
    }

    /// Checks an update and takes it in. An error leaves the roster as it was.
    pub fn apply(&mut self, update: &Update) -> Result<Applied, Error> {
        self.take(update, false)
    }

    /// Whether a retired key signed this, for a list that its successor has yet to sign.
    pub fn is_late(&self, update: &Update) -> bool {
        match &update.kind {
            Kind::Relays(delta) => {
                self.relays.get(usize::from(delta.body.list)).is_some_and(|list| list.is_late(&delta.body))
            }
            Kind::Offices(delta) => self.offices.is_late(&delta.body),
            Kind::Roles(delta) => self.roles.is_late(&delta.body),
            Kind::Charter(_) | Kind::Card(_) | Kind::Profile(_) => false,
        }
    }

    /// Like [`Self::apply`], for an update that [is late](Self::is_late) here, but that an honest node has taken.
    pub fn apply_late(&mut self, update: &Update) -> Result<Applied, Error> {
        self.take(update, true)
    }

    /// Whether the update gives no key anything, and can only take a right away.
    pub fn only_voids(&self, update: &Update) -> bool {
        match &update.kind {
            Kind::Offices(delta) => delta.body.items.iter().all(|(id, office)| {
                office.revoked && self.offices.get(*id).is_none_or(|held| !office.grants_beyond(held))
            }),
            Kind::Relays(delta) => delta.body.items.iter().all(|(_, relay)| relay.is_none()),
            Kind::Charter(_) | Kind::Roles(_) | Kind::Card(_) | Kind::Profile(_) => false,
        }
    }

    fn take(&mut self, update: &Update, takes_late: bool) -> Result<Applied, Error> {
        let applied = self.judge(update, takes_late)?;
        if applied == Applied::New {
            self.admit(update);
            let relay = if let Kind::Relays(delta) = &update.kind { delta.body.items[0].1.as_ref() } else { None };
            self.settle(relay.map(|relay| relay.entry.key));
        }
        Ok(applied)
    }

    /// Applies all the updates or none, passing over those that were overtaken. Returns how many were new.
    pub fn apply_all(&mut self, updates: &[Update]) -> Result<usize, Error> {
        let (mut roster, mut new) = (self.clone(), 0);
        for update in updates {
            match roster.apply(update) {
                Ok(applied) => new += usize::from(applied == Applied::New),
                Err(error) if error.is_outdated() => {}
                Err(error) => return Err(error),
            }
        }
        *self = roster;
        Ok(new)
    }

    fn judge(&self, update: &Update, takes_late: bool) -> Result<Applied, Error> {
        if update.format != FORMAT {
            return Err(Error::Format(update.format));
        }
        let applied = match &update.kind {
            Kind::Charter(proposal) => self.judge_charter(proposal),
            Kind::Relays(delta) => self.judge_relays(delta, takes_late),
            Kind::Offices(delta) => self.judge_delegates(&self.offices, delta, takes_late),
            Kind::Roles(delta) => self.judge_delegates(&self.roles, delta, takes_late),
            Kind::Card(card) => self.cards.judge(card, self.network, &self.offices),
            Kind::Profile(profile) => self.profiles.judge(profile, self.network, &self.offices),
        }?;
        let fits = applied == Applied::Known || encode(update).len() <= MAX_UPDATE;
        require!(fits, "an update takes at most {MAX_UPDATE} bytes");
        Ok(applied)
    }

    fn judge_charter(&self, proposal: &Proposal) -> Result<Applied, Error> {
        let version = proposal.charter.version;
        let held = |version: u32| Some(&self.charters.get(version.checked_sub(1)? as usize)?.charter);
        if held(version) == Some(&proposal.charter) {
            return Ok(Applied::Known);
        }
        if version <= 1 {
            return Err(Error::OtherNetwork);
        }
        let previous = held(version - 1).ok_or(Error::Gap(Signer::Root))?;
        proposal.verify(&previous.roots)?;
        if held(version).is_some() {
            return Err(Error::Fork { signer: Signer::Root, version });
        }
        proposal.charter.validate(Some(previous))?;
        Ok(Applied::New)
    }

    fn judge_relays(&self, signed: &SignedDelta<Option<Enrolment>>, takes_late: bool) -> Result<Applied, Error> {
        let delta = &signed.body;
        delta.validate()?;
        let (id, (place, relay)) = (OperatorId(delta.list), &delta.items[0]);
        let signer = Signer::Operator(id);
        let operator = self.charter().operator(id).ok_or(Error::Gap(signer))?;
        if operator.removed {
            return Err(Error::Outdated { signer, version: delta.version });
        }
        let index = u16::try_from(*place).ok().filter(|index| *index < operator.slots).ok_or(Error::Gap(signer))?;
        self.relays[usize::from(id.0)].judge(delta, signer, takes_late, || {
            self.verify_in_epoch(signed, signer, |charter| Some(charter.operator(id)?.signer))?;
            relay.iter().try_for_each(|relay| self.verify_relay(relay, Slot { operator: id, index }))
        })
    }

    fn verify_relay(&self, relay: &Enrolment, slot: Slot) -> Result<(), Error> {
        relay.verify(self.network, slot)?;
        // A clash between two operators is settled in `settle`: refusing the later claim would depend on order.
        let key = relay.entry.key;
        match self.slots_of(key).find(|held| held.operator == slot.operator && *held != slot) {
            Some(slot) => Err(Error::KeyInTwoSlots { key, slot }),
            None => Ok(()),
        }
    }

    fn judge_delegates<T: Item>(
        &self,
        list: &List<T>,
        signed: &SignedDelta<T>,
        takes_late: bool,
    ) -> Result<Applied, Error> {
        signed.body.validate()?;
        list.judge(&signed.body, Signer::Delegate, takes_late, || {
            self.verify_in_epoch(signed, Signer::Delegate, |charter| Some(charter.delegate))?;
            self.validate_by_office(signed)
        })
    }

    /// Checks the signature by the key that was appointed for the delta's epoch.
    fn verify_in_epoch<T: Item>(
        &self,
        signed: &SignedDelta<T>,
        signer: Signer,
        key_in: impl Fn(&Charter) -> Option<SigningKey>,
    ) -> Result<(), Error> {
        let mut keys = self.charters.iter().filter_map(|held| key_in(&held.charter));
        let appointed = keys.rfind(|key| key.epoch == signed.body.epoch).ok_or(Error::BadSignature(signer))?;
        signed.verify(self.network, appointed.key, signer)
    }

    fn validate_by_office<T: Item>(&self, signed: &SignedDelta<T>) -> Result<(), Error> {
        signed.body.validate()?;
        let ids = self.new_ids(signed.body.epoch);
        signed.body.items.iter().try_for_each(|(id, item)| {
            require!(*id < ids.end, "the delegate's key has no office id past {}", ids.end - 1);
            item.validate()
        })
    }

    /// What the lists and their readers rely on, since anyone who edits a file can also mend its checksums.
    fn check_fit(&self, update: &Update) -> Result<(), Error> {
        const MISPLACED: Error = Error::Damaged("an entry has no place under its charter");
        match &update.kind {
            Kind::Charter(proposal) if proposal.charter.version as usize == self.charters.len() + 1 => {
                proposal.charter.validate(self.charters.last().map(|previous| &previous.charter))
            }
            Kind::Charter(_) => Ok(()),
            kind if self.last_charter_for(kind) == 0 => Err(MISPLACED),
            Kind::Relays(signed) => {
                signed.body.validate()?;
                let (id, (place, relay)) = (OperatorId(signed.body.list), &signed.body.items[0]);
                let operator = self.charter().operator(id).ok_or(MISPLACED)?;
                let index = u16::try_from(*place).ok().filter(|index| *index < operator.slots).ok_or(MISPLACED)?;
                if relay.as_ref().is_some_and(|relay| relay.slot != Slot { operator: id, index }) {
                    return Err(MISPLACED);
                }
                relay.iter().try_for_each(|relay| relay.entry.validate())
            }
            Kind::Offices(signed) => self.validate_by_office(signed),
            Kind::Roles(signed) => self.validate_by_office(signed),
            Kind::Card(signed) => signed.body.content.validate(),
            Kind::Profile(signed) => signed.body.content.validate(),
        }
    }

    /// Takes in an update with no checks. The digest and the contested keys are stale until [`Self::settle`].
    pub(crate) fn admit(&mut self, update: &Update) {
        match &update.kind {
            Kind::Charter(proposal) => self.admit_charter(proposal),
            Kind::Relays(delta) => {
                if let Some(list) = Arc::make_mut(&mut self.relays).get_mut(usize::from(delta.body.list)) {
                    Arc::make_mut(list).insert(delta);
                }
            }
            Kind::Offices(delta) => {
                let changed = Arc::make_mut(&mut self.offices).insert(delta);
                self.cards.refresh(&changed, &self.offices);
                self.profiles.refresh(&changed, &self.offices);
            }
            Kind::Roles(delta) => _ = Arc::make_mut(&mut self.roles).insert(delta),
            Kind::Card(card) => self.cards.insert(card, &self.offices),
            Kind::Profile(profile) => self.profiles.insert(profile, &self.offices),
        }
    }

    fn admit_charter(&mut self, proposal: &Arc<Proposal>) {
        let charter = &proposal.charter;
        if charter.version as usize != self.charters.len() + 1 {
            return;
        }
        let lists = Arc::make_mut(&mut self.relays);
        lists.resize_with(charter.operators.len(), || Arc::new(List::new(0)));
        for (operator, list) in charter.operators.iter().zip(lists) {
            if operator.removed {
                *list = Arc::new(List::new(operator.signer.epoch));
            } else if operator.signer.epoch == charter.version {
                Arc::make_mut(list).appoint(charter.version);
            }
        }
        if charter.delegate.epoch == charter.version {
            Arc::make_mut(&mut self.offices).appoint(charter.version);
            Arc::make_mut(&mut self.roles).appoint(charter.version);
        }
        self.rules = Arc::new(charter.rules());
        Arc::make_mut(&mut self.charters).push(proposal.clone());
    }

    /// Works out again what follows from the lists, given the relay keys that may have come to be listed twice.
    fn settle(&mut self, suspects: impl IntoIterator<Item = PublicKey>) {
        let suspects = self.contested_keys().chain(suspects);
        self.contested = suspects.filter(|&key| self.slots_of(key).count() > 1).collect();
        self.last_retired_voiding = self.offices.last_retired_voiding();
        let relays: Vec<_> = self.relays.iter().map(|list| fingerprint(list)).collect();
        let lists = (self.network, self.charters.len(), relays, fingerprint(&self.offices), fingerprint(&self.roles));
        let claims = self.cards.sum() ^ self.profiles.sum();
        self.digest = short_hash(blake3::hash(&encode(&lists)).into()) & !CLAIM_BITS | claims & CLAIM_BITS;
    }
}

/// A retired key's list and its reissue may well have one summary.
fn fingerprint<T: Item>(list: &List<T>) -> (u32, u64) {
    let (head, sum) = list.summary();
    (head, sum ^ list.retired_epoch().map_or(0, |epoch| u64::from(epoch).reverse_bits()))
}

fn first_charter(updates: &[Update]) -> Result<&Proposal, Error> {
    let first = updates.first().and_then(Update::as_proposal).filter(|first| first.charter.version == 1);
    first.ok_or(Error::Damaged("it does not start with the network's first charter"))
}
