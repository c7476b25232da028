//! What the root keys sign. Charters form a chain, each signed by the roots that the one before it names.

use crate::error::require;
use crate::keys::identity::{Signature, Statement, encode};
use crate::list::delta::ListId;
use crate::list::entry::MAX_NAME;
use crate::rotation::pin::Pin;
use crate::{Error, Identity, MAX_OPERATORS, NetworkId, PublicKey, Signer, check_address, check_name};
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Operator, OperatorId, Policy, Rules, SharingKind};
use std::collections::BTreeSet;

pub const MAX_SLOTS: u16 = 4096;
const MAX_ROOTS: usize = 16;
const MAX_SEEDS: usize = 8;
/// A charter names the one before it by hash, which already ties it to one network.
const ANY_NETWORK: NetworkId = NetworkId([0; 32]);
/// Ends the name of a network whose root has chosen short shares. Version 0.7 would refuse a charter with a new field,
/// but it passes a name on, keeps it in its drafts, and shows it to a root who signs.
const SHORT_SHARES: &str = " [sharing: short]";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roots {
    pub keys: Vec<PublicKey>,
    pub quorum: u8,
}

/// The key that signs one list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningKey {
    pub key: PublicKey,
    /// The version of the charter that appointed it. The list's versions start again with each epoch.
    pub epoch: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorEntry {
    pub name: String,
    pub signer: SigningKey,
    pub slots: u16,
    pub owner: OperatorId,
    pub removed: bool,
    /// Lasting `host:port` names of its relays, for an office that slept through all churn.
    pub seeds: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub version: u32,
    previous: [u8; 32],
    /// With any choice of short shares.
    name: String,
    /// Who signs the next charter.
    pub roots: Roots,
    pub policy: Policy,
    pub delegate: SigningKey,
    /// An operator's id is its place here. Removed ones stay, because what they have seen still counts.
    pub operators: Vec<OperatorEntry>,
    /// They travel beside the rest, so that a charter with none keeps its bytes and its signatures.
    #[serde(skip)]
    pub(crate) terms: Terms,
}

/// What charters have gained since their first format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// For the lists to which this charter appoints a new key.
    pub pins: Vec<Pin>,
}

impl Statement for Charter {
    const PURPOSE: &'static str = "splitmesh roster 1 charter";

    fn hash(&self, network: NetworkId) -> [u8; 32] {
        let terms = if self.has_terms() { encode(&self.terms) } else { Vec::new() };
        blake3::derive_key(Self::PURPOSE, &[encode(&(network, self)), terms].concat())
    }
}

impl Charter {
    pub fn first(name: String, roots: Roots, policy: Policy, delegate: PublicKey) -> Self {
        let delegate = SigningKey { key: delegate, epoch: 1 };
        Self {
            version: 1,
            previous: [0; 32],
            name,
            roots,
            policy,
            delegate,
            operators: Vec::new(),
            terms: Terms::default(),
        }
    }

    /// A draft of the next version, with nothing changed yet.
    pub fn next(&self) -> Self {
        Self { version: self.version + 1, previous: self.fingerprint(), terms: Terms::default(), ..self.clone() }
    }

    /// What people call the network.
    pub fn name(&self) -> &str {
        self.name.strip_suffix(SHORT_SHARES).unwrap_or(&self.name)
    }

    pub fn sharing(&self) -> SharingKind {
        if self.name.ends_with(SHORT_SHARES) { SharingKind::Short } else { SharingKind::Full }
    }

    /// A name that leaves no room for the choice is cut.
    pub fn set_sharing(&mut self, kind: SharingKind) {
        let name = self.name.trim_end_matches(SHORT_SHARES);
        self.name = match kind {
            SharingKind::Full => name.to_owned(),
            SharingKind::Short => {
                [name[..name.floor_char_boundary(MAX_NAME - SHORT_SHARES.len())].trim_end(), SHORT_SHARES].concat()
            }
        };
    }

    pub(crate) fn has_terms(&self) -> bool {
        self.terms != Terms::default()
    }

    pub fn signing_key(&self, signer: Signer) -> Option<SigningKey> {
        match signer {
            Signer::Delegate => Some(self.delegate),
            Signer::Operator(id) => Some(self.operator(id)?.signer),
            Signer::Root | Signer::Office(_) => None,
        }
    }

    /// It pins nothing, so it is for a key whose list has yet to begin.
    pub fn set_signing_key(&mut self, signer: Signer, key: PublicKey) {
        let appointed = self.appoint(key);
        match signer {
            Signer::Operator(id) => self.operators[usize::from(id.0)].signer = appointed,
            _ => self.delegate = appointed,
        }
    }

    /// Whether it says that the key which the signer had until now was stolen.
    pub fn disowns(&self, signer: Signer) -> bool {
        self.terms.pins.iter().any(|pin| pin.list.signer() == signer && pin.is_theft)
    }

    /// Whether it fixes what stands in the signer's list.
    pub fn pins(&self, signer: Signer) -> bool {
        self.terms.pins.iter().any(|pin| pin.list.signer() == signer)
    }

    /// The first charter's fingerprint is the network's id.
    pub fn fingerprint(&self) -> [u8; 32] {
        self.hash(ANY_NETWORK)
    }

    pub fn operators(&self) -> impl Iterator<Item = (OperatorId, &OperatorEntry)> {
        self.operators.iter().zip(0..=u16::MAX).map(|(operator, id)| (OperatorId(id), operator))
    }

    pub fn operator(&self, id: OperatorId) -> Option<&OperatorEntry> {
        self.operators.get(usize::from(id.0))
    }

    /// Ignores letter case.
    pub fn operator_named(&self, name: &str) -> Option<OperatorId> {
        let name = name.to_lowercase();
        self.operators().find(|(_, operator)| operator.name.to_lowercase() == name).map(|(id, _)| id)
    }

    /// Makes a key the signer of a list from this charter on.
    pub fn appoint(&self, key: PublicKey) -> SigningKey {
        SigningKey { key, epoch: self.version }
    }

    pub fn add_operator(&mut self, name: String, key: PublicKey, slots: u16, seeds: Vec<String>) -> OperatorId {
        let owner = OperatorId(u16::try_from(self.operators.len()).unwrap_or(u16::MAX));
        self.operators.push(OperatorEntry { name, signer: self.appoint(key), slots, owner, removed: false, seeds });
        owner
    }

    /// Puts two operators under one owner, with all that already share an owner with either.
    pub fn merge_owners(&mut self, first: OperatorId, second: OperatorId) -> Result<(), Error> {
        let (Some(first), Some(second)) = (self.operator(first), self.operator(second)) else {
            return Err(Error::Invalid("the charter has no such operator".into()));
        };
        let (kept, merged) = (first.owner.min(second.owner), first.owner.max(second.owner));
        for operator in self.operators.iter_mut().filter(|operator| operator.owner == merged) {
            operator.owner = kept;
        }
        Ok(())
    }

    pub fn rules(&self) -> Rules {
        let operators = self.operators().map(|(id, entry)| (id, Operator { owner: entry.owner, slots: entry.slots }));
        Rules { policy: self.policy, sharing: self.sharing(), operators: operators.collect() }
    }

    /// Checks everything but the signatures. `previous` is `None` for a network's first charter.
    pub fn validate(&self, previous: Option<&Charter>) -> Result<(), Error> {
        check_name(&self.name)?;
        let (roots, quorum) = (self.roots.keys.len(), usize::from(self.roots.quorum));
        require!((1..=MAX_ROOTS).contains(&roots), "a network has from 1 to {MAX_ROOTS} root keys");
        require!((1..=roots).contains(&quorum), "the quorum must be from 1 to {roots}, the number of root keys");
        require!(self.operators.len() <= MAX_OPERATORS, "a network has at most {MAX_OPERATORS} operators");
        let mut keys = BTreeSet::new();
        let signers = self.operators.iter().map(|operator| &operator.signer.key).chain([&self.delegate.key]);
        for key in self.roots.keys.iter().chain(signers) {
            require!(keys.insert(key), "the key {key} is listed twice: each root, operator and delegate needs its own");
        }
        for (id, operator) in self.operators() {
            self.validate_operator(id, operator, previous.and_then(|charter| charter.operator(id)))?;
        }
        self.validate_epoch(self.delegate, previous.map(|charter| charter.delegate))?;
        let mut pinned: BTreeSet<ListId> = BTreeSet::new();
        for Pin { list, .. } in &self.terms.pins {
            let [was, now] = [previous, Some(self)].map(|charter| charter?.signing_key(list.signer()));
            require!(was.is_some() && was != now && pinned.insert(*list), "a list is pinned once, and with a new key");
        }
        match previous {
            Some(previous) => self.validate_succession(previous),
            None if self.version == 1 => Ok(()),
            None => Err(Error::Gap(Signer::Root)),
        }
    }

    fn validate_succession(&self, previous: &Charter) -> Result<(), Error> {
        if self.version != previous.version + 1 || self.previous != previous.fingerprint() {
            let version = self.version;
            return Err(Error::Invalid(format!("charter {version} does not follow this roster's latest charter")));
        }
        require!(self.operators.len() >= previous.operators.len(), "a removed operator must stay listed");
        Ok(())
    }

    fn validate_operator(&self, id: OperatorId, now: &OperatorEntry, was: Option<&OperatorEntry>) -> Result<(), Error> {
        let name = &now.name;
        check_name(name)?;
        require!(self.operator_named(name) == Some(id), "there is already an operator named {name:?}");
        require!((1..=MAX_SLOTS).contains(&now.slots), "operator {name:?} needs from 1 to {MAX_SLOTS} slots");
        require!(now.seeds.len() <= MAX_SEEDS, "operator {name:?} may have at most {MAX_SEEDS} seed addresses");
        now.seeds.iter().try_for_each(|seed| check_address(seed))?;
        let is_owner_on_top = self.operator(now.owner).is_some_and(|owner| owner.owner == now.owner);
        require!(is_owner_on_top, "the owner of operator {name:?} must be an operator that owns itself");
        if let Some(was) = was {
            require!(
                now.slots >= was.slots,
                "ledgers name {name:?}'s slots, so it keeps them all: vacate some instead"
            );
            require!(now.removed || !was.removed, "operator {name:?} was removed for good: add it under a new name");
        }
        self.validate_epoch(now.signer, was.map(|operator| operator.signer))
    }

    fn validate_epoch(&self, now: SigningKey, was: Option<SigningKey>) -> Result<(), Error> {
        require!(was == Some(now) || now.epoch == self.version, "the new key {} must start a new epoch", now.key);
        Ok(())
    }
}

/// A charter and the root signatures that it has gathered so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub charter: Charter,
    signatures: Vec<(PublicKey, Signature)>,
}

/// A proposal followed by its charter's terms, for serde.
pub(crate) mod with_terms {
    use super::{Deserialize, Proposal, Serialize, Terms};
    use std::sync::Arc;

    pub fn serialize<S: serde::Serializer>(proposal: &Arc<Proposal>, to: S) -> Result<S::Ok, S::Error> {
        (proposal, &proposal.charter.terms).serialize(to)
    }

    pub fn deserialize<'a, D: serde::Deserializer<'a>>(from: D) -> Result<Arc<Proposal>, D::Error> {
        let (mut proposal, terms) = <(Proposal, Terms)>::deserialize(from)?;
        proposal.charter.terms = terms;
        Ok(Arc::new(proposal))
    }
}

impl Proposal {
    pub fn new(charter: Charter) -> Self {
        Self { charter, signatures: Vec::new() }
    }

    pub fn sign(&mut self, root: &Identity) {
        self.signatures.retain(|(key, _)| *key != root.public());
        self.signatures.push((root.public(), root.sign(ANY_NETWORK, &self.charter)));
    }

    /// Those of the roots that have signed it.
    pub fn signers(&self, roots: &Roots) -> Vec<PublicKey> {
        let has_signed = |root: &PublicKey| {
            let signature = self.signatures.iter().find(|(key, _)| key == root);
            signature.is_some_and(|&(_, signature)| root.signed(ANY_NETWORK, &self.charter, signature))
        };
        roots.keys.iter().copied().filter(has_signed).collect()
    }

    /// Checks that a quorum of the roots has signed it.
    pub fn verify(&self, roots: &Roots) -> Result<(), Error> {
        let (have, need) = (self.signers(roots).len(), usize::from(roots.quorum));
        if have < need {
            return Err(Error::NoQuorum { have, need });
        }
        // Whoever passes a charter on could otherwise pad it, and every node would keep the padding.
        if have == self.signatures.len() { Ok(()) } else { Err(Error::BadSignature(Signer::Root)) }
    }
}
