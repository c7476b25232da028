//! Signing a whole list again, as a new key must do first. No key that was voided comes back unless it is named.

use crate::delta::{Item, SignedDelta};
use crate::error::require;
use crate::list::List;
use crate::merging::{disowned, join_duplicates, with_void_keys_of};
use crate::roles::Roles;
use crate::update::Kind;
use crate::{Error, Identity, OfficeEntry, OfficeId, Roster, Signer, Update};
use splitmesh_flow::OperatorId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Default)]
pub struct Reissue<'a> {
    /// A roster from before the old key was stolen, whose entries are signed in place of the latest.
    pub as_in: Option<&'a Roster>,
    /// The names of those entries that come back although their keys were voided since.
    pub bring_back: &'a [String],
    /// The key's last reissue was as in that roster too. All that it has signed since is its own work, and stands.
    pub is_repeat: bool,
    /// Those of `bring_back` that an earlier run has honoured. They undo nothing that the key has signed since.
    pub named_before: &'a [String],
    /// A running office's roster, which may hold more of what the old key signed.
    pub office: Option<&'a Roster>,
    /// The relays hold what that office does. Otherwise each node refuses what would undo a change that it has.
    pub is_checked: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Reissued {
    pub updates: Vec<Update>,
    /// The names of the entries of `as_in` whose keys stay void.
    pub left_void: Vec<String>,
    /// And of those whose roles do.
    pub lost_roles: Vec<String>,
    /// The offices that the new key had enrolled, not knowing that the old key had.
    pub duplicates: Vec<String>,
}

/// The offices that are to come back.
struct Named {
    all: BTreeSet<OfficeId>,
    anew: BTreeSet<OfficeId>,
}

/// One list, in the signer's roster and in the others that it was given.
struct Copies<'a, T> {
    own: &'a List<T>,
    others: Vec<&'a List<T>>,
    as_in: Option<&'a List<T>>,
    is_repeat: bool,
    is_checked: bool,
}

impl<'a, T: Item> Copies<'a, T> {
    fn new(own: &'a List<T>, terms: Reissue<'a>, list_in: impl Fn(&'a Roster) -> Option<&'a List<T>>) -> Self {
        let as_in = terms.as_in.and_then(&list_in);
        let others = as_in.into_iter().chain(terms.office.and_then(list_in)).collect();
        Self { own, others, as_in, is_repeat: terms.is_repeat, is_checked: terms.is_checked }
    }

    fn latest(&self) -> BTreeMap<u32, T> {
        let writers = self.own.latest_writers(&self.others).into_iter();
        writers.filter_map(|(place, writer)| Some((place, writer.item(place)?.clone()))).collect()
    }

    /// On a repeat, the items that the key in force wrote last.
    fn own_work(&self) -> impl Iterator<Item = (u32, T)> {
        let latest = self.own.latest_writers(&self.others).into_iter().filter(|_| self.is_repeat);
        let own = latest.filter(|(_, writer)| writer.epoch == self.own.signers_epoch());
        own.filter_map(|(place, writer)| Some((place, writer.item(place)?.clone())))
    }

    /// Whether the key in force has written that place.
    fn is_signers(&self, place: u32) -> bool {
        self.own.writer(place).is_some_and(|writer| writer.epoch == self.own.signers_epoch())
    }

    /// Whether one key has signed a copy with both that item and the other place.
    fn has_beside(&self, (place, item): (u32, &T), other: u32) -> bool {
        let epoch = |list: &List<T>, place| list.writer(place).map(|writer| writer.epoch);
        let has_both = |list: &&List<T>| list.get(place) == Some(item) && epoch(list, place) == epoch(list, other);
        self.others.iter().chain([&self.own]).any(has_both)
    }

    fn trusted_at(&self, place: u32) -> Option<&'a T> {
        self.as_in?.get(place)
    }

    fn trusted(&self) -> impl Iterator<Item = (u32, &'a T)> {
        self.as_in.into_iter().flat_map(List::iter)
    }

    fn sign(
        &self,
        roster: &Roster,
        signer: (&Identity, Signer),
        items: BTreeMap<u32, T>,
        kind: fn(SignedDelta<T>) -> Kind,
    ) -> Result<Vec<Update>, Error> {
        let seen = self.own.seen(&self.others).filter(|_| !self.is_checked);
        let deltas = self.own.sign_having_seen(signer, roster.network, items, seen)?;
        Ok(deltas.into_iter().map(kind).map(Update::new).collect())
    }
}

impl Roster {
    pub fn reissue(&self, identity: &Identity, terms: Reissue) -> Result<Reissued, Error> {
        if terms.as_in.iter().chain(&terms.office).any(|other| other.network != self.network) {
            return Err(Error::OtherNetwork);
        }
        match self.signer_with(identity.public()) {
            Some(Signer::Operator(id)) => self.reissue_relays((identity, Signer::Operator(id)), id, terms),
            _ => {
                let signer = self.as_signer(identity, Signer::Delegate)?;
                let find = |names: &[String]| {
                    let found = terms.as_in.iter().flat_map(|good| names.iter().map(|name| good.find_office(name)));
                    found.collect::<Result<BTreeSet<_>, _>>().map_err(|why| Error::Invalid(why.to_string()))
                };
                let all = find(terms.bring_back)?;
                let named = Named { anew: &all - &find(terms.named_before)?, all };
                let (mut left_void, mut duplicates) = (BTreeSet::new(), Vec::new());
                let offices = self.reissue_offices(signer, terms, &named, (&mut left_void, &mut duplicates))?;
                let (roles, lost_roles) = self.reissue_roles(signer, terms)?;
                let names = |ids: BTreeSet<OfficeId>| {
                    ids.into_iter().filter_map(|id| Some(terms.as_in?.office(id)?.name.clone())).collect()
                };
                let updates = [roles, offices].concat();
                Ok(Reissued { updates, left_void: names(left_void), lost_roles: names(lost_roles), duplicates })
            }
        }
    }

    fn reissue_offices(
        &self,
        signer: (&Identity, Signer),
        terms: Reissue,
        named: &Named,
        (left_void, duplicates): (&mut BTreeSet<OfficeId>, &mut Vec<String>),
    ) -> Result<Vec<Update>, Error> {
        let copies = Copies::new(&self.offices, terms, |roster| Some(&*roster.offices));
        let mut offices = copies.latest();
        let mut own_work: BTreeMap<_, _> = copies.own_work().collect();
        let latest = offices.clone();
        if terms.as_in.is_some() {
            offices.clear();
            for (id, own) in self.offices.iter().filter(|(id, _)| terms.is_repeat && copies.is_signers(*id)) {
                // The signer's own voiding or successor outlasts whatever else a thief did to that office.
                let is_as_trusted = !own.revoked && copies.trusted_at(id).is_some_and(|it| it.key == own.key);
                if !is_as_trusted && !latest[&id].voids(own) {
                    own_work.entry(id).or_insert_with(|| with_void_keys_of(id, own.clone(), &latest[&id]));
                }
            }
            offices.extend(latest.iter().map(|(id, office)| (*id, disowned(*id, office))));
            for (id, office) in copies.trusted() {
                let now = latest.get(&id).unwrap_or(office);
                // Voided twice, so it was brought back once, and then voided in earnest.
                let was_seized =
                    copies.is_signers(id) && now.voidings_of(office.key) > office.voidings_of(office.key) + 1;
                let comes_back = named.all.contains(&OfficeId(id)) && !was_seized;
                // It may be in force again, if the thief has brought it back.
                let was_voided = now.key != office.key || now.former_keys != office.former_keys;
                let stays_void = !office.revoked && (now.revoked || was_voided) && !comes_back;
                left_void.extend(stays_void.then_some(OfficeId(id)));
                if comes_back && named.anew.contains(&OfficeId(id)) {
                    own_work.remove(&id);
                }
                let revoked = office.revoked || stays_void;
                // A rename by the signer stands too, but does not vouch for the key.
                let own = self.offices.get(id).filter(|_| terms.is_repeat && copies.is_signers(id));
                let name = own.unwrap_or(office).name.clone();
                offices.insert(id, with_void_keys_of(id, OfficeEntry { revoked, name, ..office.clone() }, now));
            }
            offices.extend(own_work);
            left_void.retain(|id| offices[&id.0].revoked);
        }
        // A revocation by the new key may have overwritten a successor that it did not know of.
        for (id, office) in offices.iter_mut().filter(|(id, office)| office.revoked && copies.is_signers(**id)) {
            let own = self.offices.get(*id).filter(|own| own.revoked).map(|own| own.key);
            let theirs = terms.office.and_then(|roster| roster.offices.get(*id));
            if let Some(successor) = theirs.filter(|theirs| own.is_some_and(|own| theirs.former_keys.contains(&own))) {
                *office = with_void_keys_of(*id, office.clone(), &OfficeEntry { revoked: true, ..successor.clone() });
            }
        }
        *duplicates =
            join_duplicates(&mut offices, &latest, |other, id| copies.has_beside((other, &latest[&other]), id));
        self.check_offices(&offices.iter().map(|(id, office)| (OfficeId(*id), office.clone())).collect())?;
        copies.sign(self, signer, offices, Kind::Offices)
    }

    /// It always signs something, since only a whole list from the new key ends what a thief gave with the old.
    /// Returns also the offices that lose roles of `as_in`. Naming a key brings none back: they can simply be given again.
    fn reissue_roles(
        &self,
        signer: (&Identity, Signer),
        terms: Reissue,
    ) -> Result<(Vec<Update>, BTreeSet<OfficeId>), Error> {
        let (copies, mut lost) = (Copies::new(&self.roles, terms, |roster| Some(&*roster.roles)), BTreeSet::new());
        let mut roles = copies.latest();
        if terms.as_in.is_some() {
            let latest = std::mem::take(&mut roles);
            roles.extend(latest.keys().map(|id| (*id, Roles::default())));
            for (id, &trusted) in copies.trusted() {
                let kept = trusted.shared_with(*latest.get(&id).unwrap_or(&trusted));
                lost.extend((kept != trusted).then_some(OfficeId(id)));
                roles.insert(id, kept);
            }
            roles.extend(copies.own_work());
        }
        roles.entry(0).or_default();
        Ok((copies.sign(self, signer, roles, Kind::Roles)?, lost))
    }

    fn reissue_relays(&self, signer: (&Identity, Signer), id: OperatorId, terms: Reissue) -> Result<Reissued, Error> {
        let at = usize::from(id.0);
        let copies = Copies::new(&self.relays[at], terms, |roster| roster.relays.get(at).map(|list| &**list));
        let (mut relays, mut left_void) = (copies.latest(), Vec::new());
        if terms.as_in.is_some() {
            let trusted = || copies.trusted().filter_map(|(place, relay)| Some((place, relay.as_ref()?)));
            for name in terms.bring_back {
                require!(
                    trusted().any(|(_, relay)| relay.entry.name == *name),
                    "that roster has no relay named {name:?}"
                );
            }
            let latest = std::mem::take(&mut relays);
            relays.extend(copies.own_work());
            for (place, relay) in trusted() {
                let was_voided = latest.get(&place).is_some_and(|now| now.key() != Some(relay.entry.key));
                let is_named = terms.bring_back.contains(&relay.entry.name);
                let is_named_anew = is_named && !terms.named_before.contains(&relay.entry.name);
                if is_named_anew || (is_named || !was_voided) && !relays.contains_key(&place) {
                    relays.insert(place, Some(relay.clone()));
                } else if relays.get(&place).is_none_or(Option::is_none) {
                    left_void.push(relay.entry.name.clone());
                }
            }
        }
        let slots = 0..u32::from(self.charter().operators[at].slots);
        let relays = slots.map(|place| (place, relays.remove(&place).flatten())).collect();
        Ok(Reissued { updates: copies.sign(self, signer, relays, Kind::Relays)?, left_void, ..Reissued::default() })
    }
}
