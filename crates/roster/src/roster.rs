//! The roster, and the questions that it answers.

use crate::bans::SignedBans;
use crate::claims::Claims;
use crate::claims::profile::EncodedProfile;
use crate::list::delta::ListId;
use crate::list::item::Trust;
use crate::list::roles::Roles;
use crate::list::view::Tie;
use crate::list::{List, Reading};
use crate::names::{self, NameError, Twins};
use crate::rotation::pin::Pins;
use crate::rotation::proof::Proof;
use crate::rotation::published::SeenPublished;
use crate::rotation::receipt::Receipted;
use crate::voting::attestation::SignedAttestation;
use crate::{
    Card, Charter, Enrolment, Epoch, MAX_OFFICES, Member, NetworkId, OfficeEntry, OfficeId, Proposal, PublicKey,
    RelayEntry, Signer,
};
use splitmesh_flow::{OperatorId, Rules, Slot};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// In characters: room for the longest name with all its accents written apart.
const LONGEST_LOOKUP: usize = 400;

pub(crate) type RelayList = List<Option<Enrolment>>;

/// Who belongs to a network. A clone shares all that it has not changed.
#[derive(Clone)]
pub struct Roster {
    pub(crate) network: NetworkId,
    /// Version 1 first, and never empty.
    pub(crate) charters: Arc<Vec<Arc<Proposal>>>,
    pub(crate) rules: Arc<Rules>,
    /// One for each operator, empty once it is removed.
    pub(crate) relays: Arc<Vec<Arc<RelayList>>>,
    pub(crate) offices: Arc<List<OfficeEntry>>,
    /// By office. The delegate signs it too.
    pub(crate) roles: Arc<List<Roles>>,
    /// For each list that has had one.
    pub(crate) pins: Arc<BTreeMap<ListId, Pins>>,
    /// The last few values of [`crate::Edition::voids`] that this copy has had, the latest first.
    pub(crate) voids_held: Arc<VecDeque<u64>>,
    pub(crate) seen_published: SeenPublished,
    pub(crate) receipted: Arc<Receipted>,
    /// By their statements' hashes.
    pub(crate) proofs: Arc<BTreeMap<[u8; 32], Arc<Proof>>>,
    pub(crate) cards: Claims<Card>,
    pub(crate) profiles: Claims<EncodedProfile>,
    /// The offices that have either of an anchor's roles. It follows from `roles`.
    pub(crate) anchors: Vec<OfficeId>,
    /// The latest by the delegate's present key.
    pub(crate) attestation: Option<SignedAttestation>,
    pub(crate) bans: Option<SignedBans>,
    pub(crate) contested: BTreeSet<PublicKey>,
    pub(crate) digest: u64,
}

impl Roster {
    pub fn network(&self) -> NetworkId {
        self.network
    }

    pub fn charter(&self) -> &Charter {
        &self.charters[self.charters.len() - 1].charter
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    pub fn operator_name(&self, id: OperatorId) -> Option<&str> {
        self.charter().operator(id).map(|operator| operator.name.as_str())
    }

    /// By slot.
    pub fn relays(&self) -> impl Iterator<Item = (Slot, &RelayEntry)> {
        let listed = self.relays.iter().flat_map(|list| list.view.iter()).filter_map(|(_, relay)| relay.as_ref());
        listed.filter(|relay| !self.contested.contains(&relay.entry.key)).map(|relay| (relay.slot, &relay.entry))
    }

    pub fn relay(&self, slot: Slot) -> Option<&RelayEntry> {
        let relay = self.relays.get(usize::from(slot.operator.0))?.view.get(slot.index.into())?.as_ref()?;
        (!self.contested.contains(&relay.entry.key)).then_some(&relay.entry)
    }

    /// Whether its operator has signed anything for it, if only a vacancy.
    pub fn has_used(&self, slot: Slot) -> bool {
        self.relays.get(usize::from(slot.operator.0)).is_some_and(|relays| relays.view.has_had(slot.index.into()))
    }

    /// The operators' lasting `host:port` names, for an office that slept through all churn.
    pub fn seeds(&self) -> impl Iterator<Item = &str> {
        let operators = self.charter().operators.iter().filter(|operator| !operator.removed);
        operators.flat_map(|operator| &operator.seeds).map(String::as_str)
    }

    /// By id, revoked ones included.
    pub fn offices(&self) -> impl Iterator<Item = (OfficeId, &OfficeEntry)> {
        self.offices
            .view
            .iter()
            .map(|(id, enrolled)| (OfficeId(id), self.cards.get(OfficeId(id)).map_or(enrolled, |held| &held.view)))
    }

    pub fn office(&self, id: OfficeId) -> Option<&OfficeEntry> {
        self.cards.get(id).map(|held| &held.view).or_else(|| self.enrolled_office(id))
    }

    /// `None` until the office's present key has claimed one.
    pub fn epoch(&self, office: OfficeId) -> Option<Epoch> {
        self.profiles.get(office)?.view.epoch
    }

    /// The Unix time since which no other store has sent an office's mail, or `None` until a later store has said so.
    pub fn store_since(&self, office: OfficeId) -> Option<u64> {
        let is_first_store = self.epoch(office).is_none() && !self.office(office)?.is_successor();
        if is_first_store { Some(0) } else { self.profiles.get(office)?.view.store_since }
    }

    /// The entry as the delegate signed it, without the office's own card.
    pub fn enrolled_office(&self, id: OfficeId) -> Option<&OfficeEntry> {
        self.offices.view.get(id.0)
    }

    /// The one office that a name means, in any ordinary [`spelling`](names::spelling).
    ///
    /// A revoked office keeps its name, so that mail can wait for its successor. Of twins, which an old roster may
    /// hold, each answers only to its own characters, in any letter case.
    pub fn find_office(&self, name: &str) -> Result<OfficeId, NameError> {
        let name: String = name.chars().take(LONGEST_LOOKUP).collect();
        // Of two ids that were given to one key, the lower is the office's.
        let is_first = |(id, office): &(OfficeId, &OfficeEntry)| {
            let first = self.offices.view.with_key(office.key).filter(|first| *first != id.0);
            first.is_none_or(|first| !self.offices_spelt_like(&name).any(|(other, _)| other.0 == first))
        };
        let alike: Vec<_> =
            self.offices_spelt_like(&name).filter(is_first).map(|(id, office)| (id, &office.name)).collect();
        let exact: Vec<_> = alike.iter().filter(|(_, own)| own.to_lowercase() == name.to_lowercase()).collect();
        match (&alike[..], &exact[..]) {
            (_, [(id, _)]) | ([(id, _)], _) => Ok(*id),
            ([], _) => {
                let known = self.offices.view.spellings().iter().map(|(spelling, place)| (spelling, *place));
                let nearest = names::nearest(&names::spelling(&name), known).into_iter();
                let suggestions =
                    nearest.filter_map(|place| Some(self.offices.view.get(place)?.name.clone())).collect();
                Err(NameError::Unknown { name, suggestions })
            }
            _ => {
                Err(NameError::Ambiguous { name, candidates: alike.into_iter().map(|(_, own)| own.clone()).collect() })
            }
        }
    }

    /// The offices, as enrolled, whose names have the same [`spelling`](names::spelling): one at most, but for twins.
    pub fn offices_spelt_like(&self, name: &str) -> impl Iterator<Item = (OfficeId, &OfficeEntry)> + use<'_> {
        let spelling = names::spelling(name);
        let places = self.offices.view.spellings().range((spelling.clone(), 0)..=(spelling, u32::MAX));
        places.filter_map(|&(_, place)| Some((OfficeId(place), self.offices.view.get(place)?)))
    }

    /// [`Self::find_office`], for callers that need no reason.
    pub fn office_named(&self, name: &str) -> Option<OfficeId> {
        self.find_office(name).ok()
    }

    /// The pairs of offices whose names read alike, earlier one first. They can no longer be signed, but once could.
    pub fn twins(&self) -> Vec<[(OfficeId, &str); 2]> {
        let mut twins = Twins::default();
        let offices = self.offices().map(|(id, office)| (id, office.name.as_str()));
        offices.filter_map(|office| Some([twins.add(office.1, office)?, office])).collect()
    }

    /// The id that the next office to be enrolled gets.
    pub fn next_office_id(&self) -> OfficeId {
        let end = self.offices.view.places().next_back().map_or(0, |last| last + 1);
        OfficeId(end.max(self.new_ids(self.charter().delegate.epoch).start))
    }

    /// The ids that the delegate's key of this epoch gives out. Each key has its own, since none can know all that the
    /// last one gave, and mail may be waiting for any of those.
    pub(crate) fn new_ids(&self, epoch: u32) -> Range<u32> {
        let earlier = self.charters.iter().map(|held| &held.charter).take_while(|charter| charter.version < epoch);
        let keys = earlier.filter(|charter| charter.delegate.epoch == charter.version).count() as u32;
        keys.saturating_mul(MAX_OFFICES)..(keys + 1).saturating_mul(MAX_OFFICES)
    }

    /// `None` for a stranger, and for a key that was revoked or replaced.
    pub fn member(&self, key: &PublicKey) -> Option<Member> {
        // A relay proves that it holds its key and an office does not, so a relay's claim comes first.
        match self.slots_of(*key).next() {
            Some(slot) => self.relay(slot).map(|_| Member::Relay(slot)),
            None => {
                let id = OfficeId(self.offices.view.with_key(*key)?);
                (!self.enrolled_office(id)?.revoked).then_some(Member::Office(id))
            }
        }
    }

    /// The office that has the key, revoked or not, or else one that had it before its successor's.
    pub fn office_ever_with(&self, key: PublicKey) -> Option<(OfficeId, &OfficeEntry)> {
        let ids = [Tie::Holds, Tie::Voids, Tie::Held].into_iter().flat_map(|tie| self.offices.view.tied(key, tie));
        ids.map(OfficeId).find_map(|id| Some((id, self.office(id)?)))
    }

    /// Whether the key was an office's, and no longer is.
    pub fn was_revoked(&self, key: &PublicKey) -> bool {
        self.member(key).is_none() && (self.is_void(*key) || self.office_ever_with(*key).is_some())
    }

    /// Whether a statement voids this key of an office. Only the root can then bring it back.
    pub fn is_void(&self, key: PublicKey) -> bool {
        self.offices.view.is_void(key)
    }

    pub fn void_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.offices.view.void_keys()
    }

    /// Whether only a retired key has enrolled it, and the present one has yet to adopt that.
    pub fn awaits_adoption(&self, id: OfficeId) -> bool {
        self.office(id).is_some_and(|office| !self.is_void(office.key)) && self.claimants(id).next().is_none()
    }

    /// The keys that only a retired key has given this id to, and that a take-over could put in force.
    pub fn waiting_keys(&self, id: OfficeId) -> impl Iterator<Item = PublicKey> {
        let voices = self.offices.voices(id.0, Reading::AsItIs).into_iter();
        let keys = voices.filter(|voice| voice.trust == Trust::Retired).map(|voice| voice.item.key);
        keys.filter(move |key| !self.is_void(*key) && self.offices.view.with_key(*key).is_none())
    }

    /// The ids and slots that copies of one signer have given to different keys. None of those keys is in force.
    pub fn disputes(&self) -> impl Iterator<Item = Member> {
        let slots = self.charter().operators().zip(self.relays.iter()).flat_map(|((operator, _), list)| {
            list.view.disputed().map(move |place| Member::Relay(Slot { operator, index: place as u16 }))
        });
        self.offices.view.disputed().map(|id| Member::Office(OfficeId(id))).chain(slots)
    }

    /// The entries that have been signed for an id and may still matter, the latest first. Several, if it is disputed.
    pub fn claimants(&self, id: OfficeId) -> impl Iterator<Item = &OfficeEntry> {
        let voices = self.offices.voices(id.0, Reading::AsItIs).into_iter();
        voices.filter(|voice| voice.trust == Trust::Full).map(|voice| voice.item)
    }

    /// Relay keys that countersigned for two slots. They hold neither while both list them.
    pub fn contested_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.contested.iter().copied()
    }

    /// The slots whose operators list this key.
    pub fn slots_of(&self, key: PublicKey) -> impl Iterator<Item = Slot> {
        self.relays.iter().flat_map(move |list| {
            list.view.tied(key, Tie::Holds).filter_map(|place| Some(list.view.get(place)?.as_ref()?.slot))
        })
    }

    /// The list that this key signs: the delegate's, or an operator's.
    pub fn signer_with(&self, key: PublicKey) -> Option<Signer> {
        let operator = self.charter().operators().find(|(_, entry)| entry.signer.key == key && !entry.removed);
        let delegate = (self.charter().delegate.key == key).then_some(Signer::Delegate);
        delegate.or(operator.map(|(id, _)| Signer::Operator(id)))
    }

    /// Equal rosters have equal digests. The low bits stand for the offices' own claims, and the rest for all else.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}

impl fmt::Debug for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Roster({}, charter {}, digest {:016x})", self.network, self.charter().version, self.digest)
    }
}
