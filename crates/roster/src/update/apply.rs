//! Checking an update, and taking it into the roster.

use super::sync::CLAIM_BITS;
use super::{FORMAT, Kind};
use crate::claims::{Claims, Content};
use crate::error::require;
use crate::keys::identity::{encode, short_hash};
use crate::list::List;
use crate::list::delta::{ListId, SignedDelta};
use crate::list::item::Item;
use crate::list::roles::Roles;
use crate::rotation::pin::{Page, Pins};
use crate::{
    Applied, Enrolment, Error, MAX_UPDATE, NetworkId, OfficeEntry, Proposal, PublicKey, Roster, Signer, Update,
};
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
            offices: Arc::new(List::new(1)),
            roles: Arc::new(List::new(1)),
            pins: Arc::default(),
            voids_held: Arc::default(),
            seen_published: Default::default(),
            receipted: Arc::default(),
            proofs: Arc::default(),
            cards: Claims::new(),
            profiles: Claims::new(),
            anchors: Vec::new(),
            attestation: None,
            bans: None,
            contested: BTreeSet::new(),
            digest: 0,
        };
        for update in updates {
            roster.check_fit(update).map_err(|_| Error::Damaged("an entry has no place under its charter"))?;
            roster.admit(update);
        }
        roster.find_anchors();
        roster.settle(roster.keys_listed_twice());
        Ok(roster)
    }

    /// Checks an update and takes it in. An error leaves the roster as it was.
    pub fn apply(&mut self, update: &Update) -> Result<Applied, Error> {
        let applied = self.judge(update)?;
        if applied == Applied::New {
            let changed = self.admit(update);
            if matches!(update.kind, Kind::Roles(_)) || update.signer() == Signer::Root {
                self.find_anchors();
            }
            self.settle(match &update.kind {
                Kind::Relays(delta) => self.keys_of(OperatorId(delta.body.list), changed),
                _ if update.signer() == Signer::Root => self.keys_listed_twice(),
                _ => Vec::new(),
            });
        }
        Ok(applied)
    }

    /// Applies all the updates or none, passing over those that were overtaken. Returns how many were new.
    pub fn apply_all(&mut self, updates: &[Update]) -> Result<usize, Error> {
        self.apply_all_but(updates, |_, _| false)
    }

    /// The same, and each is judged for leaving out by the roster that those before it have made.
    pub fn apply_all_but(
        &mut self,
        updates: &[Update],
        is_left_out: impl Fn(&Self, &Update) -> bool,
    ) -> Result<usize, Error> {
        let (mut roster, mut new) = (self.clone(), 0);
        for update in updates {
            if is_left_out(&roster, update) {
                continue;
            }
            match roster.apply(update) {
                Ok(applied) => new += usize::from(applied == Applied::New),
                // An office's own word counts for nothing once its key is disowned.
                Err(Error::Outdated { .. } | Error::Gap(Signer::Office(_))) => {}
                Err(error) => return Err(error),
            }
        }
        *self = roster;
        Ok(new)
    }

    pub(crate) fn judge(&self, update: &Update) -> Result<Applied, Error> {
        if update.format != FORMAT {
            return Err(Error::Format(update.format));
        }
        let applied = match &update.kind {
            Kind::Charter(proposal) | Kind::CharterWithTerms(proposal) => self.judge_charter(proposal),
            Kind::Relays(signed) => self.judge_relays(signed),
            Kind::Offices(signed) => self.judge_statement(&self.offices, signed, Signer::Delegate),
            Kind::Roles(signed) => self.judge_statement(&self.roles, signed, Signer::Delegate),
            Kind::Card(card) => self.cards.judge(card, self.network, &self.offices.view),
            Kind::Profile(profile) => self.profiles.judge(profile, self.network, &self.offices.view),
            Kind::Page(page) => self.pins_of(page.list, page.epoch)?.judge_page(page),
            Kind::Closing(it) if self.is_attested_since(&it.body) => Ok(Applied::Known),
            Kind::Closing(it) => self.pins_of(it.body.list, it.body.epoch)?.judge_closing(it, self.network),
            Kind::HeldBack(_)
            | Kind::Origin(_)
            | Kind::SeenPublished(_)
            | Kind::Receipted(_)
            | Kind::Receipts(..)
            | Kind::Reopening => Ok(Applied::Known),
            Kind::Proof(proof) => self.judge_proof(proof),
            Kind::Attestation(signed) => self.judge_attestation(signed),
            Kind::Bans(signed) => self.judge_bans(signed),
        }?;
        if applied == Applied::New {
            require!(update.fits(), "an update takes at most {MAX_UPDATE} bytes");
            self.check_fit(update)?;
        }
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
            return Err(Error::Fork(version));
        }
        Ok(Applied::New)
    }

    fn judge_relays(&self, signed: &SignedDelta<Option<Enrolment>>) -> Result<Applied, Error> {
        let (delta, id) = (&signed.body, OperatorId(signed.body.list));
        let signer = Signer::Operator(id);
        let operator = self.charter().operator(id).ok_or(Error::Gap(signer))?;
        if operator.removed {
            return Err(Error::Outdated { signer, version: delta.version });
        }
        let applied = self.judge_statement(&self.relays[usize::from(id.0)], signed, signer)?;
        for (place, relay) in delta.items.iter().filter(|_| applied == Applied::New) {
            let slot = self.slot(id, *place)?;
            relay.iter().try_for_each(|relay| relay.verify(self.network, slot))?;
        }
        Ok(applied)
    }

    fn judge_statement<T: Item>(
        &self,
        list: &List<T>,
        signed: &SignedDelta<T>,
        signer: Signer,
    ) -> Result<Applied, Error> {
        signed.body.validate()?;
        if signer == Signer::Delegate && self.has_attestation() && signed.body.epoch < list.basis().sealed_before {
            return Err(Error::Outdated { signer, version: signed.body.version });
        }
        list.judge(&signed.body, signer, || {
            signed.verify(self.network, self.key_of(signer, signed.body.epoch)?, signer)
        })
    }

    /// The key that was appointed for that epoch.
    pub(crate) fn key_of(&self, signer: Signer, epoch: u32) -> Result<PublicKey, Error> {
        let appointed =
            self.charters.get((epoch as usize).wrapping_sub(1)).and_then(|it| it.charter.signing_key(signer));
        appointed.filter(|it| it.epoch == epoch).map(|it| it.key).ok_or(Error::BadSignature(signer))
    }

    fn pins_of(&self, list: ListId, epoch: u32) -> Result<&Pins, Error> {
        let pins = self.pins.get(&list).filter(|_| epoch <= self.charter().version);
        // A removed operator has none.
        pins.ok_or(match epoch <= self.charter().version {
            true => Error::Outdated { signer: Signer::Root, version: epoch },
            false => Error::Gap(Signer::Root),
        })
    }

    fn slot(&self, operator: OperatorId, place: u32) -> Result<Slot, Error> {
        let slots = self.charter().operator(operator).map_or(0, |entry| entry.slots);
        let index = u16::try_from(place).ok().filter(|index| *index < slots);
        index.map(|index| Slot { operator, index }).ok_or(Error::Gap(Signer::Operator(operator)))
    }

    /// What the lists and their readers rely on. Anyone who edits a file can also mend its checksums.
    fn check_fit(&self, update: &Update) -> Result<(), Error> {
        match &update.kind {
            Kind::Charter(proposal) | Kind::CharterWithTerms(proposal) => {
                let is_next = proposal.charter.version as usize == self.charters.len() + 1;
                let previous = self.charters.last().map(|previous| &previous.charter);
                if is_next { proposal.charter.validate(previous) } else { Ok(()) }
            }
            Kind::Relays(signed) => {
                let id = OperatorId(signed.body.list);
                self.check_statement(signed, Signer::Operator(id), |place, relay| self.check_relay(id, place, relay))
            }
            Kind::Offices(signed) => self.check_office_statement(signed),
            Kind::Proof(proof) => self.check_office_statement(&proof.statement),
            Kind::Roles(signed) => {
                self.check_statement(signed, Signer::Delegate, |id, _| self.check_id(id, signed.body.epoch))
            }
            Kind::Card(signed) => signed.body.content.validate(),
            Kind::Profile(signed) => signed.body.content.validate(),
            Kind::Page(page) => self.check_page(page),
            Kind::Closing(_) | Kind::Attestation(_) | Kind::Bans(_) => Ok(()),
            Kind::HeldBack(_)
            | Kind::Origin(_)
            | Kind::SeenPublished(_)
            | Kind::Receipted(_)
            | Kind::Receipts(..)
            | Kind::Reopening => Ok(()),
        }
    }

    fn check_office_statement(&self, signed: &SignedDelta<OfficeEntry>) -> Result<(), Error> {
        self.check_statement(signed, Signer::Delegate, |id, office| {
            self.check_id(id, signed.body.epoch).and(office.validate())
        })
    }

    fn check_statement<T: Item>(
        &self,
        signed: &SignedDelta<T>,
        signer: Signer,
        check: impl Fn(u32, &T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.key_of(signer, signed.body.epoch)?;
        signed.body.validate()?;
        signed.body.items.iter().try_for_each(|(place, item)| check(*place, item))
    }

    fn check_page(&self, page: &Page) -> Result<(), Error> {
        match page.list {
            ListId::Offices => page.entries::<OfficeEntry>()?.iter().try_for_each(|(id, pinned)| {
                self.check_id(*id, page.epoch).and(pinned.item.iter().try_for_each(OfficeEntry::validate))
            }),
            ListId::Roles => page.entries::<Roles>().map(drop),
            ListId::Relays(id) => (page.entries()?.into_iter())
                .try_for_each(|(place, pinned)| self.check_relay(id, place, &pinned.item.flatten())),
        }
    }

    fn check_relay(&self, operator: OperatorId, place: u32, relay: &Option<Enrolment>) -> Result<(), Error> {
        let slot = self.slot(operator, place)?;
        relay
            .iter()
            .try_for_each(|it| if it.slot == slot { it.entry.validate() } else { Err(Error::NotCountersigned(slot)) })
    }

    fn check_id(&self, id: u32, epoch: u32) -> Result<(), Error> {
        let end = self.new_ids(epoch).end;
        require!(id < end, "the delegate's key has no office id past {}", end - 1);
        Ok(())
    }

    /// Takes in an update with no checks, and returns the places that a statement may have changed. The digest and the
    /// contested keys are stale until [`Self::settle`].
    pub(crate) fn admit(&mut self, update: &Update) -> Vec<u32> {
        match &update.kind {
            Kind::Charter(proposal) | Kind::CharterWithTerms(proposal) => self.admit_charter(proposal),
            Kind::Relays(delta) if !self.charter().operators[usize::from(delta.body.list)].removed => {
                return self.relays_mut(OperatorId(delta.body.list)).insert(delta);
            }
            Kind::Offices(delta) => self.change_offices(|offices| offices.insert(delta)),
            Kind::Roles(delta) => _ = Arc::make_mut(&mut self.roles).insert(delta),
            Kind::Card(card) => self.cards.insert(card, &self.offices.view),
            Kind::Profile(profile) => self.profiles.insert(profile, &self.offices.view),
            Kind::Page(page) => self.change_pins(page.list, |pins| pins.insert_page(page)),
            Kind::Closing(closing) => self.change_pins(closing.body.list, |pins| pins.insert_closing(closing)),
            Kind::Attestation(signed) => {
                self.attestation = Some(signed.clone());
                // Only the earlier voters kept a closing from hiding a published revocation, so its holders are heard again.
                if self.reopening().is_some() {
                    self.drop_closings(Signer::Delegate);
                }
            }
            Kind::Bans(signed) => self.bans = Some(signed.clone()),
            Kind::SeenPublished(note) => self.seen_published = *note,
            Kind::Receipted(signed) => Arc::make_mut(&mut self.receipted).statements.push(signed.clone()),
            Kind::Receipts(held, receipts) => self.admit_receipts(*held, receipts),
            Kind::Proof(proof) => self.admit_proof(proof),
            Kind::Reopening => self.change_pins(ListId::Offices, Pins::drop_closings),
            Kind::Relays(_) | Kind::HeldBack(_) | Kind::Origin(_) => {}
        }
        Vec::new()
    }

    /// Undoes an office's closing of this signer's handover, so that what it dropped can be taken again.
    pub fn reopen(&mut self, signer: Signer) {
        self.drop_closings(signer);
        self.settle(Vec::new());
    }

    fn drop_closings(&mut self, signer: Signer) {
        for list in Vec::from_iter(self.pins.keys().copied().filter(|list| list.signer() == signer)) {
            self.change_pins(list, Pins::drop_closings);
        }
    }

    fn relays_mut(&mut self, id: OperatorId) -> &mut List<Option<Enrolment>> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.relays)[usize::from(id.0)])
    }

    pub(crate) fn change_offices(&mut self, change: impl FnOnce(&mut List<OfficeEntry>) -> Vec<u32>) {
        let changed = change(Arc::make_mut(&mut self.offices));
        self.cards.refresh(&changed, &self.offices.view);
        self.profiles.refresh(&changed, &self.offices.view);
    }

    fn change_pins(&mut self, list: ListId, change: impl FnOnce(&mut Pins)) {
        let Some(pins) = Arc::make_mut(&mut self.pins).get_mut(&list) else { return };
        change(pins);
        let pins = &self.pins.clone()[&list];
        match list {
            ListId::Offices => {
                let is_pinned_anew = pins.basis().pinned != self.offices.basis().pinned;
                self.change_offices(|offices| offices.follow(pins));
                if is_pinned_anew {
                    self.review_proofs();
                }
            }
            ListId::Roles => _ = Arc::make_mut(&mut self.roles).follow(pins),
            ListId::Relays(id) => _ = self.relays_mut(id).follow(pins),
        }
    }

    fn admit_charter(&mut self, proposal: &Arc<Proposal>) {
        let charter = &proposal.charter;
        if charter.version as usize != self.charters.len() + 1 {
            return;
        }
        self.rules = Arc::new(charter.rules());
        Arc::make_mut(&mut self.charters).push(proposal.clone());
        Arc::make_mut(&mut self.relays).resize_with(charter.operators.len(), || Arc::new(List::new(charter.version)));
        if charter.delegate.epoch == charter.version {
            Arc::make_mut(&mut self.offices).appoint(charter.version);
            Arc::make_mut(&mut self.roles).appoint(charter.version);
        }
        for pin in &charter.terms.pins {
            Arc::make_mut(&mut self.pins).entry(pin.list).or_default();
            self.change_pins(pin.list, |pins| pins.insert_pin(charter.version, pin));
        }
        for (id, operator) in charter.operators() {
            if operator.removed {
                *self.relays_mut(id) = List::new(operator.signer.epoch);
                Arc::make_mut(&mut self.pins).remove(&ListId::Relays(id));
            } else if operator.signer.epoch == charter.version {
                self.relays_mut(id).appoint(charter.version);
            }
        }
    }

    fn keys_of(&self, operator: OperatorId, places: Vec<u32>) -> Vec<PublicKey> {
        places.into_iter().filter_map(|place| self.relays[usize::from(operator.0)].view.get(place)?.key()).collect()
    }

    fn keys_listed_twice(&self) -> Vec<PublicKey> {
        let mut keys: Vec<_> = self.relays().map(|(_, relay)| relay.key).collect();
        keys.sort_unstable();
        keys.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect()
    }

    /// Works out again what follows from the lists, given the relay keys that may have come to be listed twice.
    fn settle(&mut self, suspects: Vec<PublicKey>) {
        let suspects = self.contested_keys().chain(suspects);
        self.contested = suspects.filter(|&key| self.slots_of(key).nth(1).is_some()).collect();
        self.remember_edition();
        let relays: Vec<_> = self.relays.iter().map(|list| list.digest()).collect();
        let statements = (relays, self.offices.digest(), self.roles.digest(), self.bans_rank());
        // An anchor's claim counts with the lists, so that whoever publishes a change knows whom to wait for.
        let voting = (Vec::from_iter(self.acting_terms()), self.attested().map(|it| it.rank));
        let lists = (self.network, self.charters.len(), statements, self.progress_of_pins(), voting);
        let claims = self.cards.sum() ^ self.profiles.sum();
        self.digest = short_hash(blake3::hash(&encode(&lists)).into()) & !CLAIM_BITS | claims & CLAIM_BITS;
    }
}

fn first_charter(updates: &[Update]) -> Result<&Proposal, Error> {
    let first = updates.first().and_then(Update::as_proposal).filter(|first| first.charter.version == 1);
    first.ok_or(Error::Damaged("it does not start with the network's first charter"))
}
