//! Drafting the pins of a rotation, and the new key's part in closing it. See [`pin`].
//!
//! A `pin` says what stands of the old key's list, and a person decides on each `grant` outside it. A revocation that the
//! pin has missed comes back by a `proof`, made of a `receipt` from each relay of a quorum.

mod encoding;
pub mod grant;
pub mod pin;
pub mod proof;
pub mod published;
pub mod receipt;
mod reopening;
mod tree;

use crate::error::require;
use crate::keys::identity::{Statement, encode};
use crate::keys::signed::Signed;
use crate::list::delta::{Ending, ListId, Mark, SignedDelta};
use crate::list::entry::FORMER_KEYS_KEPT;
use crate::list::item::{Item, Standing, Trust};
use crate::list::{List, Reading};
use crate::update::Kind;
use crate::{
    Applied, Charter, Error, Identity, MAX_UPDATE, Member, OfficeEntry, OfficeId, Proposal, PublicKey, Roster, Signer,
    Update,
};
use grant::{Choice, adopted, granted, place_of_ban};
use pin::{Annex, ClosedBy, Closing, Page, Pin, Pinned};
use splitmesh_flow::Slot;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a rotation undoes of the old key's work. By default, nothing.
#[derive(Clone, Copy, Default)]
pub struct Undoing<'a> {
    /// The key was stolen after this roster was made. Nothing that it has given since stands, and all that it has taken
    /// away stays so.
    pub stolen_since: Option<&'a Roster>,
    /// The offices or relays that are as in that roster, whatever was signed since. Without one, the offices whose last
    /// key is in force again.
    pub named: &'a [String],
    /// That goes for all but those named. It also closes the handover at once, and forgets all else that the key has signed.
    pub is_all_but_named: bool,
}

/// The office through which the root's file can close the handover, and the secret that the file holds for that.
#[derive(Clone, Copy)]
pub struct Closer {
    pub office: PublicKey,
    pub secret: [u8; 32],
}

type Entries<T> = BTreeMap<u32, Pinned<T>>;

fn pinned<T: Item>(place: u32, Standing { item, decided, void_keys, .. }: Standing<T>) -> Pinned<T> {
    let told = item.as_ref().map(|item| item.void_keys(place)).unwrap_or_default();
    Pinned { item, decided, void_keys: void_keys.into_iter().filter(|key| !told.contains(key)).collect(), overrules: 0 }
}

/// One list, as it is and as it was before any theft.
struct Compared<'a, T> {
    now: &'a List<T>,
    trusted: &'a List<T>,
    named: &'a BTreeSet<u32>,
    is_all_but_named: bool,
    epoch: u32,
}

impl<T: Item> Compared<'_, T> {
    /// `vouch` is given a place's standing before and now, and whether it is brought back.
    fn entries(&self, vouch: impl Fn(u32, Standing<T>, Standing<T>, bool) -> Standing<T>) -> Entries<T> {
        let later = self.now.view.places().filter(|_| !self.is_all_but_named);
        let entry = |place: u32| {
            let [was, now] = [self.trusted, self.now].map(|list| list.lasting(place, Reading::AsItIs));
            let comes_back = self.named.contains(&place) != self.is_all_but_named;
            let overrules = if comes_back { self.epoch } else { 0 };
            (place, Pinned { overrules, ..pinned(place, vouch(place, was, now, comes_back)) })
        };
        self.trusted.view.places().chain(later).collect::<BTreeSet<_>>().into_iter().map(entry).collect()
    }

    /// A place that was written since is left blank, even if it reads the same: a thief may have undone a change.
    fn of_latest_writers(&self) -> Entries<T> {
        self.entries(|place, was, now, comes_back| {
            let is_changed = now.decided > was.decided || now.decided == was.decided && now.item != was.item;
            if is_changed && !comes_back { Standing { item: Some(T::blank(place)), ..now } } else { was }
        })
    }
}

impl Compared<'_, OfficeEntry> {
    fn of_offices(&self, is_theft: bool) -> Entries<OfficeEntry> {
        let mut entries = self.entries(|id, mut was, now, comes_back| {
            let blank = || OfficeEntry::blank(id);
            if !is_theft && !comes_back {
                return now;
            }
            let office = was.item.get_or_insert_with(blank);
            office.revoked &= is_theft || office.key == blank().key;
            if comes_back && !office.revoked && self.now.view.is_void(office.key) {
                // Peers tell its terms apart by how often it is among its own former keys.
                let earlier = self.now.pinned(id).and_then(|pinned| pinned.item.as_ref());
                let returns = |it: &OfficeEntry| it.former_keys.iter().filter(|key| **key == office.key).count();
                let unknown = earlier.map_or(0, returns).saturating_sub(returns(office));
                (0..=unknown).for_each(|_| *office = office.succeeded_by(office.key));
            }
            if !(comes_back && self.is_all_but_named) {
                was.void_keys.extend(now.void_keys);
            }
            was
        });
        let back = entries.values().filter(|it| it.overrules > 0).filter_map(|it| it.item.as_ref());
        let back: BTreeSet<PublicKey> = back.filter(|office| !office.revoked).map(|office| office.key).collect();
        entries.values_mut().for_each(|pinned| pinned.void_keys.retain(|key| !back.contains(key)));
        // A key may have been voided under another id, which is not kept if all are brought back.
        for pinned in entries.values_mut().filter(|pinned| pinned.overrules == 0) {
            let key = pinned.item.as_ref().map(|office| office.key);
            pinned.void_keys.extend(key.filter(|key| self.now.view.is_void(*key) && !back.contains(key)));
        }
        entries
    }
}

/// The pins of one rotation, as they are drafted.
struct Pinner<'a> {
    charter: &'a mut Charter,
    is_theft: bool,
    closes_at_once: bool,
    closer: Option<Closer>,
    annex: Annex,
}

impl Pinner<'_> {
    fn pin<T: Item>(&mut self, id: ListId, list: &List<T>, mut entries: Entries<T>) -> Result<Vec<Update>, Error> {
        if list.basis().awaited.is_some() {
            return Err(Error::Gap(Signer::Root));
        }
        // The reissue may have disowned a thief, whom a pin of this file would put back.
        require!(
            self.is_theft || id == ListId::Roles || !list.lacks_reissue(),
            "this file lacks the reissue of the last rotation: export afresh. If there was none, `take-over --office` first, \
             or if that key is lost, give the export as `--stolen-since` too"
        );
        for (place, pinned) in &mut entries {
            let key = |pinned: &Pinned<T>| pinned.item.as_ref().and_then(Item::key);
            let earlier = list.pinned(*place).filter(|earlier| key(earlier) == key(pinned));
            pinned.overrules = pinned.overrules.max(earlier.map_or(0, |earlier| earlier.overrules));
        }
        let epoch = self.charter.version;
        let pages = match id {
            ListId::Offices => Page::all_of(id, epoch, &entries, &self.annex),
            _ => Page::all_of(id, epoch, &entries, &Annex::default()),
        };
        let closing = self.closer.filter(|_| !self.closes_at_once).map(|Closer { secret, .. }| Closing {
            list: id,
            epoch,
            secret: blake3::keyed_hash(&secret, &encode(&id)).into(),
        });
        let (hashes, is_theft) = (pages.iter().map(Page::hash).collect(), self.is_theft);
        self.charter.terms.pins.retain(|pin| pin.list != id);
        self.charter.terms.pins.push(Pin {
            list: id,
            pages: hashes,
            is_theft,
            sealed_before: list.sealed_before(),
            closed_by: match self.closer.zip(closing.as_ref()) {
                Some((Closer { office, .. }, closing)) => ClosedBy::Office { key: office, closing: closing.hash() },
                None if self.closes_at_once => ClosedBy::Charter,
                None => ClosedBy::NewKey,
            },
        });
        let kinds = pages.into_iter().map(|page| Kind::Page(Arc::new(page))).chain(closing.map(Kind::HeldBack));
        let updates: Vec<_> = kinds.map(Update::new).collect();
        require!(updates.iter().all(Update::fits), "an office has more void keys than {MAX_UPDATE} bytes hold");
        Ok(updates)
    }
}

/// The statements by which the key in force takes on what earlier keys have signed, by when each was decided.
/// At the places in `refused` it takes on only what they take away.
fn adoptions<T: Item>(
    list: &List<T>,
    left_out: &BTreeSet<u32>,
    refused: &BTreeSet<u32>,
) -> BTreeMap<Mark, BTreeMap<u32, Standing<T>>> {
    let mut adoptions: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    // A thief may have voided them under any id.
    let spared: BTreeSet<_> =
        left_out.iter().filter_map(|place| list.standing(*place, Reading::Closed).item?.key()).collect();
    for place in list.places().into_iter().filter(|place| list.is_open() && !left_out.contains(place)) {
        let mut wanted = adopted(list, place);
        if refused.contains(&place) && granted(list, place).is_some() {
            wanted = list.lasting(place, Reading::AsItIs);
            // Mail may wait under a new office's id, so it is not given out again.
            wanted.item.get_or_insert_with(|| T::blank(place));
        }
        let closed = list.standing(place, Reading::Closed);
        wanted.void_keys.retain(|key| !closed.void_keys.contains(key) && !spared.contains(key));
        if wanted.item != closed.item || !wanted.void_keys.is_empty() {
            adoptions.entry(wanted.decided).or_default().insert(place, wanted);
        }
    }
    adoptions
}

/// What a new key signs for one list.
struct Adopter<'a> {
    roster: &'a Roster,
    identity: &'a Identity,
    signer: Signer,
    left_out: BTreeSet<u32>,
    /// The places with a grant that was not chosen.
    refused: BTreeSet<u32>,
    drops_rest: bool,
}

impl Adopter<'_> {
    /// `voiding` makes of an item one that voids up to eight other keys.
    fn adopt<T: Item>(
        &self,
        list: &List<T>,
        kind: fn(SignedDelta<T>) -> Kind,
        voiding: fn(&T, &[PublicKey]) -> T,
    ) -> Result<Vec<Update>, Error> {
        if list.basis().awaited.is_some() {
            return Err(Error::Gap(Signer::Root));
        }
        let can_bring_back = self.left_out.is_empty() || list.has_pin_for_its_key();
        require!(can_bring_back, "an earlier version drafted this rotation, so only the root can bring a key back");
        let (mut pen, mut deltas) = (list.pen(self.identity, self.signer, self.roster.network), Vec::new());
        for (seen, mut standings) in adoptions(list, &self.left_out, &self.refused) {
            // What they take away is in force while the handover is open, and the grant can still be chosen.
            standings.retain(|place, _| self.drops_rest || !self.refused.contains(place));
            if standings.is_empty() {
                continue;
            }
            let (ending, mut items) = (Ending::Copy { seal: None, seen }, BTreeMap::new());
            for (place, mut standing) in standings {
                let item = standing.item.get_or_insert_with(|| T::blank(place)).clone();
                for keys in pinned(place, standing).void_keys.chunks(FORMER_KEYS_KEPT) {
                    deltas.extend(pen.sign([(place, voiding(&item, keys))].into(), ending)?);
                }
                items.insert(place, item);
            }
            deltas.extend(pen.sign(items, ending)?);
        }
        Ok(deltas.into_iter().map(kind).map(Update::new).collect())
    }

    /// One list settles them all, so it waits until each lifted ban is adopted or dropped.
    fn adopt_bans(&self) -> Result<Option<Update>, Error> {
        let changes = BTreeMap::from_iter(self.roster.unadopted_bans());
        let is_refused = |slot: &Slot| self.refused.contains(&place_of_ban(*slot));
        if changes.is_empty() || !self.drops_rest && changes.keys().any(is_refused) {
            return Ok(None);
        }
        let kept = self.roster.listed_bans().filter(|(slot, _)| changes.get(slot) != Some(&true) || is_refused(slot));
        self.roster.sign_bans(self.identity, kept.map(|(_, key)| key).collect()).map(Some)
    }

    /// It first repeats the pinned entries that it brings back, so that whoever saw them revoked knows that it is meant.
    fn seal_offices(&self) -> Result<Vec<Update>, Error> {
        let (mut list, mut updates) = ((*self.roster.offices).clone(), Vec::new());
        for id in self.left_out.iter().filter(|_| self.roster.offices.is_open()) {
            let Some(Pinned { item: Some(office), decided, .. }) = list.pinned(*id) else { continue };
            let mut pen = list.pen(self.identity, self.signer, self.roster.network);
            for signed in pen.sign([(*id, office.clone())].into(), Ending::BringsBack { seen: *decided })? {
                list.insert(&signed);
                updates.push(Update::new(Kind::Offices(signed)));
            }
        }
        updates.extend(self.seal(&list, Kind::Offices)?);
        Ok(updates)
    }

    fn seal<T: Item>(&self, list: &List<T>, kind: fn(SignedDelta<T>) -> Kind) -> Result<Option<Update>, Error> {
        require!(self.drops_rest || self.refused.is_empty(), "closing would drop what the old key has granted");
        require!(
            adoptions(list, &self.left_out, &self.refused).is_empty(),
            "the old key has signed more meanwhile: run this again"
        );
        let seal = || list.pen(self.identity, self.signer, self.roster.network).seal();
        Ok(list.is_open().then(seal).transpose()?.map(kind).map(Update::new))
    }
}

impl Roster {
    /// Appoints a key in a draft of the next charter. Returns the pages that must travel with it, and with a `closer`
    /// the closing that [`Self::closings_due`] releases.
    pub fn draft_rotation(
        &self,
        charter: &mut Charter,
        (signer, key): (Signer, PublicKey),
        Undoing { stolen_since, named, is_all_but_named }: Undoing,
        closer: Option<Closer>,
    ) -> Result<Vec<Update>, Error> {
        let (trusted, epoch) = (stolen_since.unwrap_or(self), charter.version);
        if trusted.network != self.network {
            return Err(Error::OtherNetwork);
        }
        let list = if let Signer::Operator(id) = signer { ListId::Relays(id) } else { ListId::Offices };
        let last_theft = self.pins.get(&list).map_or(0, |pins| pins.basis().stolen_before);
        require!(
            trusted.charter().version >= last_theft,
            "that roster is from before an earlier theft. To bring back an office that was left void then, give no roster"
        );
        let (named, is_theft) = (&trusted.places_named(signer, named)?, stolen_since.is_some());
        let needs_roster = is_all_but_named || !named.is_empty() && signer != Signer::Delegate;
        require!(is_theft || !needs_roster, "that takes a roster from before the theft");
        self.charter().signing_key(signer).ok_or(Error::Gap(signer))?;
        charter.set_signing_key(signer, key);
        let annex = Annex {
            relays: Vec::from_iter(self.fleet().relays),
            bans: trusted.banned_keys().collect(),
            bans_rank: trusted.bans_rank(),
            attestation: trusted.attested_or_pinned().map(|it| it.hash(self.network)),
        };
        let mut pinner = Pinner { charter, is_theft, closes_at_once: is_all_but_named, closer, annex };
        if let Signer::Operator(id) = signer {
            let (at, none) = (usize::from(id.0), Arc::new(List::new(0)));
            let now = &*self.relays[at];
            let stolen =
                Compared { now, trusted: trusted.relays.get(at).unwrap_or(&none), named, is_all_but_named, epoch };
            return pinner.pin(list, now, stolen.of_latest_writers());
        }
        let offices = Compared { now: &*self.offices, trusted: &*trusted.offices, named, is_all_but_named, epoch };
        let roles = Compared { now: &*self.roles, trusted: &*trusted.roles, named, is_all_but_named, epoch };
        let mut offices = offices.of_offices(is_theft);
        offices.iter_mut().for_each(|(id, pinned)| pinned.keep_answers(*id, &trusted.offices));
        // Or a proof would revoke them again, once the key that brought them back is retired.
        for pinned in offices.values_mut() {
            let back = pinned.item.as_ref().map_or(0, |office| trusted.offices.brought_back_in(office.key));
            pinned.overrules = pinned.overrules.max(back);
        }
        let roles = pinner.pin(ListId::Roles, &self.roles, roles.of_latest_writers())?;
        Ok([pinner.pin(ListId::Offices, &self.offices, offices)?, roles].concat())
    }

    pub(crate) fn places_named(&self, signer: Signer, names: &[String]) -> Result<BTreeSet<u32>, Error> {
        let place = |name: &String| match signer {
            Signer::Operator(id) => {
                let list = self.relays.get(usize::from(id.0));
                let is_named = |place: &u32| {
                    let voices = list.map(|list| list.voices(*place, Reading::AsItIs)).unwrap_or_default();
                    let held = voices.into_iter().find(|voice| voice.trust == Trust::Full);
                    held.is_some_and(|held| held.item.as_ref().is_some_and(|relay| relay.entry.name == *name))
                };
                match Vec::from_iter(list.into_iter().flat_map(|list| list.view.places()).filter(is_named))[..] {
                    [place] => Ok(place),
                    _ => Err(format!("that roster has no relay named {name:?}, or several")),
                }
            }
            _ => self.find_office(name).map(|id| id.0).map_err(|why| why.to_string()),
        };
        names.iter().map(place).collect::<Result<_, _>>().map_err(Error::Invalid)
    }

    /// The roster that a draft would give by its pins alone, for its root to review. Nothing else may use it.
    pub fn preview(&self, charter: &Charter, enclosed: &[Update]) -> Result<Self, Error> {
        let (mut charter_alone, mut preview) = (charter.clone(), self.clone());
        charter.validate(Some(self.charter()))?;
        charter_alone.terms.pins.iter_mut().for_each(|pin| pin.closed_by = ClosedBy::Charter);
        preview.admit(&Proposal::new(charter_alone).into_update());
        preview.apply_all(enclosed)?;
        let is_awaited = |pin: &Pin| preview.pins.get(&pin.list).is_some_and(|pins| pins.basis().awaited.is_some());
        require!(!charter.terms.pins.iter().any(is_awaited), "the draft lacks pages that it pins: draft it again");
        Ok(preview)
    }

    pub fn has_had_signing_key(&self, key: PublicKey) -> bool {
        let names =
            |it: &Charter| it.delegate.key == key || it.operators.iter().any(|operator| operator.signer.key == key);
        self.charters.iter().any(|held| names(&held.charter))
    }

    /// Whether a key that the signer had before can still take anything away.
    pub fn awaits_take_over(&self, signer: Signer) -> bool {
        match signer {
            Signer::Delegate => self.offices.is_open() || self.roles.is_open(),
            Signer::Operator(id) => self.relays.get(usize::from(id.0)).is_some_and(|list| list.is_open()),
            Signer::Root | Signer::Office(_) => false,
        }
    }

    /// Whom earlier keys have changed since the pin, unless the signer's present key has adopted that.
    pub fn unadopted(&self, signer: Signer) -> BTreeSet<Member> {
        fn places<T: Item>(list: &List<T>) -> impl Iterator<Item = u32> + use<T> {
            adoptions(list, &BTreeSet::new(), &BTreeSet::new()).into_values().flat_map(BTreeMap::into_keys)
        }
        match signer {
            Signer::Operator(operator) => {
                (self.relays.get(usize::from(operator.0)).into_iter().flat_map(|it| places(it)))
                    .map(|place| Member::Relay(Slot { operator, index: place as u16 }))
                    .collect()
            }
            _ => {
                let offices = places(&self.offices).chain(places(&self.roles)).map(|id| Member::Office(OfficeId(id)));
                offices.chain(self.unadopted_bans().map(|(slot, _)| Member::Relay(slot))).collect()
            }
        }
    }

    /// Of the closings that the root's file holds back, those that are this office's and would drop nothing. A quorum
    /// must have shown this roster, so that it lacks no change that was published.
    pub fn closings_due(&self, file: &[Update], office: &Identity) -> Vec<Update> {
        let is_due = |closing: &&Closing| {
            let pins = self.pins.get(&closing.list).filter(|pins| pins.basis().pinned == closing.epoch);
            let is_its_own = pins.and_then(|pins| pins.closer_of(closing)) == Some(office.public());
            let signer = closing.list.signer();
            is_its_own && self.awaits_take_over(signer) && self.unadopted(signer).is_empty()
        };
        let held =
            file.iter().filter_map(|it| if let Kind::HeldBack(closing) = &it.kind { Some(closing) } else { None });
        let sign = |closing: &Closing| Kind::Closing(Signed::new(office, self.network, closing.clone()));
        held.filter(is_due).map(sign).map(Update::new).collect()
    }

    /// Whether this would give back what an earlier key has taken away, on the word of an office or of a retired key. Either
    /// may be a thief's, so a node leaves it out. Syncs offer it again, and it is harmless once the new key has decided.
    /// So it is with a seal that passes over a [`published`] revocation.
    pub fn would_lose_by(&self, update: &Update) -> bool {
        fn differ<T: Item>(open: &List<T>, closed: &List<T>) -> bool {
            open.less_sealed().view.iter().ne(closed.view.iter())
        }
        fn gives<T: Item>(before: &List<T>, after: &List<T>) -> bool {
            let had = |place| before.view.get(place).cloned().unwrap_or_else(|| T::blank(place));
            after.view.iter().any(|(place, item)| item.shared_with(&had(place), place) != *item)
        }
        let after = || {
            let mut after = matches!(self.judge(update), Ok(Applied::New)).then(|| self.clone())?;
            after.admit(update);
            Some(after)
        };
        match &update.kind {
            Kind::Closing(closing) => after().is_some_and(|closed| match closing.body.list {
                // It would take effect with the pages.
                list if self.pins[&list].basis().awaited.is_some() => true,
                ListId::Offices => {
                    let open = self.offices.less_sealed();
                    closed.frees_a_key_of(&open, |id| {
                        let voices = open.voices(id, Reading::AsItIs);
                        open.pinned(id).is_some_and(|pinned| voices.iter().all(|it| pinned.accounts_for(id, it.item)))
                    })
                }
                ListId::Roles => differ(&self.roles, &closed.roles),
                ListId::Relays(id) => differ(&self.relays[usize::from(id.0)], &closed.relays[usize::from(id.0)]),
            }),
            Kind::Offices(signed) if signed.body.epoch < self.offices.basis().pinned => {
                // It can answer a stamp, or seal the handover from the key before it.
                let may_undo = signed.body.items.iter().any(|(_, office)| office.is_stamped())
                    || self.offices.has_statements_before(signed.body.epoch);
                may_undo && after().is_some_and(|after| after.frees_a_key_of(&self.offices, |_| false))
            }
            Kind::Offices(signed)
                if matches!(signed.body.ending, Ending::Sealed(_)) && signed.body.items.is_empty() =>
            {
                signed.body.epoch == self.offices.head().epoch && self.seal_drops_published()
            }
            // Its later statement overtakes the one that took away.
            Kind::Roles(signed) if signed.body.epoch < self.roles.basis().pinned => {
                after().is_some_and(|after| gives(&self.roles, &after.roles))
            }
            Kind::Relays(signed) => {
                let at = usize::from(signed.body.list);
                let list = self.relays.get(at).filter(|list| signed.body.epoch < list.basis().pinned);
                list.is_some_and(|list| after().is_some_and(|after| gives(list, &after.relays[at])))
            }
            Kind::Bans(signed) if signed.body.epoch < self.charter().delegate.epoch => {
                after().is_some_and(|after| after.frees_a_relay_of(self))
            }
            _ => false,
        }
    }

    fn frees_a_key_of(&self, before: &List<OfficeEntry>, is_settled: impl Fn(u32) -> bool) -> bool {
        let was_out = |id| before.view.get(id).is_some_and(|was| was.revoked) && !is_settled(id);
        // Unlike one whose key a retired key has only enrolled twice.
        let was_revoked = |id| before.standing(id, Reading::AsItIs).item.is_some_and(|was| was.revoked);
        before.view.void_keys().any(|key| !self.is_void(key))
            || self.offices.view.iter().any(|(id, office)| !office.revoked && was_out(id) && was_revoked(id))
    }

    /// The offices that a version up to 0.5 has brought back. A node that missed that would revoke them again, since only the
    /// root's word outlasts a voiding.
    pub fn brought_back_without_root(&self) -> impl Iterator<Item = &OfficeEntry> {
        let is_pinned = |id| self.offices.pinned(id).is_some_and(|pinned| pinned.overrules > 0);
        let back = self.offices.view.iter().filter(|(_, it)| !it.revoked && it.former_keys.contains(&it.key));
        back.filter(move |(id, _)| !is_pinned(*id)).map(|(_, office)| office)
    }

    fn adopter<'a>(&'a self, identity: &'a Identity, choice: Choice) -> Result<Adopter<'a>, Error> {
        let signer = self.signer_with(identity.public()).ok_or(Error::NotASigner(identity.public()))?;
        let (left_out, grants) =
            (self.places_named(signer, choice.bring_back)?, self.grants(signer, choice.bring_back)?);
        let chosen = BTreeSet::from_iter(choice.adopted);
        let refused = grants.iter().filter(|grant| !chosen.contains(grant)).map(|grant| grant.place).collect();
        Ok(Adopter { roster: self, identity, signer, left_out, refused, drops_rest: choice.drops_rest })
    }

    /// A new key signs what earlier keys have signed since the pin: what takes away, and the grants that were chosen.
    pub fn sign_adoptions(&self, identity: &Identity, choice: Choice) -> Result<Vec<Update>, Error> {
        let adopter = self.adopter(identity, choice)?;
        if let Signer::Operator(id) = adopter.signer {
            return adopter.adopt(&self.relays[usize::from(id.0)], Kind::Relays, |relay, _| relay.clone());
        }
        // A former key before nobody's is not read as void.
        let voiding = |office: &OfficeEntry, keys: &[PublicKey]| {
            let key = if office.revoked { keys[0] } else { office.key };
            OfficeEntry { key, former_keys: keys.to_vec(), ..office.clone() }
        };
        let roles = adopter.adopt(&self.roles, Kind::Roles, |roles, _| *roles)?;
        Ok([adopter.adopt(&self.offices, Kind::Offices, voiding)?, roles, Vec::from_iter(adopter.adopt_bans()?)]
            .concat())
    }

    /// A new key that has adopted or dropped all closes the handover. A quorum must have shown this roster.
    pub fn sign_closing(&self, identity: &Identity, choice: Choice) -> Result<Vec<Update>, Error> {
        let adopter = self.adopter(identity, choice)?;
        Ok(match adopter.signer {
            Signer::Operator(id) => Vec::from_iter(adopter.seal(&self.relays[usize::from(id.0)], Kind::Relays)?),
            _ => adopter.seal_offices()?.into_iter().chain(adopter.seal(&self.roles, Kind::Roles)?).collect(),
        })
    }
}
