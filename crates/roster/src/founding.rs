//! A whole network made in one place, with every key at hand: for local networks, the lab and tests.
//!
//! ```
//! use splitmesh_roster::founding::{Blueprint, Founded, Keys};
//!
//! let mut network = Founded::new(&Blueprint::uniform(12, 120, 3), Keys::Seeded(7))?;
//! let mut copy = network.roster.clone();
//! let office = copy.office_named("office-2").unwrap();
//! copy.apply(&network.revoke(office)?)?;
//! assert!(copy.office(office).unwrap().revoked);
//! # Ok::<(), splitmesh_roster::Error>(())
//! ```

use crate::{Card, Charter, Enrolment, Error, Identity, OfficeEntry, OfficeId, Proposal, RelayEntry, Roots};
use crate::{Roster, Signer, Undoing, Update};
use splitmesh_flow::{OperatorId, Policy, SharingKind, Slot};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug)]
pub enum Keys {
    /// From the operating system's generator.
    Fresh,
    /// The same keys, and so the same network, on every run and machine. Not secret.
    Seeded(u64),
}

#[derive(Clone, Debug)]
pub struct OperatorSpec {
    pub name: String,
    pub slots: u16,
    pub seeds: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct RelaySpec {
    pub name: String,
    pub slot: Slot,
    pub address: String,
    pub site: String,
    pub mbit_s: u32,
}

#[derive(Clone, Debug)]
pub struct OfficeSpec {
    pub name: String,
    pub card: Card,
}

/// An operator's or an office's id is its place in its list.
#[derive(Clone, Debug, Default)]
pub struct Blueprint {
    pub policy: Policy,
    pub sharing: SharingKind,
    pub operators: Vec<OperatorSpec>,
    pub relays: Vec<RelaySpec>,
    pub offices: Vec<OfficeSpec>,
}

impl Blueprint {
    /// `operator-N`, `relay-N` at `relay-N.invalid:7400` dealt to the operators in turn, and `office-N`, all from 0.
    pub fn uniform(operators: u16, relays: u16, offices: u32) -> Self {
        let operators = operators.max(1);
        let slots = relays.div_ceil(operators).max(1);
        let operator = |n| OperatorSpec { name: format!("operator-{n}"), slots, seeds: Vec::new() };
        let relay = |n| RelaySpec {
            name: format!("relay-{n}"),
            slot: Slot { operator: OperatorId(n % operators), index: n / operators },
            address: format!("relay-{n}.invalid:7400"),
            site: String::new(),
            mbit_s: 1000,
        };
        let office = |n| OfficeSpec { name: format!("office-{n}"), card: Card { links: Some(240), ..Card::default() } };
        Self {
            policy: Policy::default(),
            sharing: SharingKind::Full,
            operators: (0..operators).map(operator).collect(),
            relays: (0..relays).map(relay).collect(),
            offices: (0..offices).map(office).collect(),
        }
    }
}

#[derive(Clone, Debug)]
struct KeyMaker {
    keys: Keys,
    made: u64,
}

impl KeyMaker {
    fn make(&mut self) -> Result<Identity, Error> {
        let Keys::Seeded(seed) = self.keys else { return Identity::generate() };
        self.made += 1;
        let material = [seed.to_le_bytes(), self.made.to_le_bytes()].concat();
        Ok(Identity::from_seed(blake3::derive_key("splitmesh seeded test key", &material)))
    }

    fn make_many(&mut self, count: usize) -> Result<Vec<Identity>, Error> {
        (0..count).map(|_| self.make()).collect()
    }
}

/// A network and its keys. Each change is applied to `roster`, and returned for the nodes.
#[derive(Clone, Debug)]
pub struct Founded {
    pub roster: Roster,
    pub root: Identity,
    pub delegate: Identity,
    /// These three are in the blueprint's order, and stay as founded.
    pub operators: Vec<Identity>,
    pub relays: Vec<Identity>,
    pub offices: Vec<Identity>,
    /// For each office that has had a successor, the roster before the first.
    before_successor: BTreeMap<OfficeId, Roster>,
    maker: KeyMaker,
}

impl Founded {
    pub fn new(blueprint: &Blueprint, keys: Keys) -> Result<Self, Error> {
        let mut maker = KeyMaker { keys, made: 0 };
        let (root, delegate) = (maker.make()?, maker.make()?);
        let operators = maker.make_many(blueprint.operators.len())?;
        let relays = maker.make_many(blueprint.relays.len())?;
        let offices = maker.make_many(blueprint.offices.len())?;

        let roots = Roots { keys: vec![root.public()], quorum: 1 };
        let mut charter = Charter::first("local".into(), roots, blueprint.policy, delegate.public());
        charter.set_sharing(blueprint.sharing);
        for (spec, key) in blueprint.operators.iter().zip(&operators) {
            charter.add_operator(spec.name.clone(), key.public(), spec.slots, spec.seeds.clone());
        }
        charter.validate(None)?;
        let mut updates = vec![signed_by(&root, charter)];
        let roster = Roster::trusted(&updates)?;

        let mut network =
            Self { before_successor: BTreeMap::new(), roster, root, delegate, operators, relays, offices, maker };
        updates.extend(network.first_relays(blueprint)?);
        updates.extend(network.first_offices(blueprint)?);
        network.roster = Roster::trusted(&updates)?;
        network.roster.apply_all(network.roster.sign_first_voters(&network.delegate)?.as_slice())?;
        // Otherwise they would all say so as they start, and keep each other from finding the roster settled.
        for office in network.offices.iter().filter(|_| blueprint.sharing == SharingKind::Short) {
            network.roster.apply(&network.roster.sign_profile_again(office)?)?;
        }
        Ok(network)
    }

    fn first_relays(&self, blueprint: &Blueprint) -> Result<Vec<Update>, Error> {
        let mut lists: BTreeMap<OperatorId, BTreeMap<_, _>> = BTreeMap::new();
        for (spec, key) in blueprint.relays.iter().zip(&self.relays) {
            let relay = self.enrolment(spec, key);
            relay.entry.validate()?;
            if lists.entry(spec.slot.operator).or_default().insert(spec.slot.index.into(), Some(relay)).is_some() {
                return Err(Error::Invalid(format!("two relays are given slot {}", spec.slot)));
            }
        }
        let mut updates = Vec::new();
        for (id, list) in lists {
            updates.extend(self.roster.sign_slots(self.operator(id)?, id, list)?);
        }
        Ok(updates)
    }

    fn first_offices(&self, blueprint: &Blueprint) -> Result<Vec<Update>, Error> {
        let offices = blueprint.offices.iter().zip(&self.offices);
        let entries = offices.map(|(spec, key)| OfficeEntry::new(spec.name.clone(), key.public(), spec.card.clone()));
        self.roster.sign_offices(&self.delegate, (0..).map(OfficeId).zip(entries).collect())
    }

    fn operator(&self, id: OperatorId) -> Result<&Identity, Error> {
        self.operators.get(usize::from(id.0)).ok_or_else(|| Error::Invalid(format!("there is no operator {}", id.0)))
    }

    fn enrolment(&self, spec: &RelaySpec, identity: &Identity) -> Enrolment {
        let RelaySpec { name, slot, address, site, mbit_s } = spec.clone();
        let entry = RelayEntry { name, key: identity.public(), address, second_address: None, site, mbit_s };
        Enrolment::new(identity, self.roster.network(), slot, entry)
    }

    /// Makes a relay and puts it in its slot, in place of any that is there.
    pub fn enrol_relay(&mut self, spec: &RelaySpec) -> Result<(Identity, Update), Error> {
        let identity = self.maker.make()?;
        let update = self.roster.sign_relay(self.operator(spec.slot.operator)?, self.enrolment(spec, &identity))?;
        Ok((identity, self.applied(update)?))
    }

    pub fn enrol_office(&mut self, spec: &OfficeSpec) -> Result<(Identity, Update), Error> {
        let identity = self.maker.make()?;
        let entry = OfficeEntry::new(spec.name.clone(), identity.public(), spec.card.clone());
        Ok((identity, self.set_office(self.roster.next_office_id(), entry)?))
    }

    /// Lets every office be the mailbox of any other that names it.
    pub fn allow_all_mailboxes(&mut self) -> Result<Vec<Update>, Error> {
        let offices: Vec<OfficeId> = self.roster.offices().map(|(id, _)| id).collect();
        let updates = self.roster.sign_serves_all(&self.delegate, &offices, true)?;
        updates.into_iter().map(|update| self.applied(update)).collect()
    }

    pub fn name_anchor(&mut self, office: OfficeId) -> Result<Vec<Update>, Error> {
        let updates = self.roster.sign_anchor(&self.delegate, office, None)?;
        updates.into_iter().map(|update| self.applied(update)).collect()
    }

    pub fn revoke(&mut self, office: OfficeId) -> Result<Update, Error> {
        self.set_office(office, OfficeEntry { revoked: true, ..self.office(office)?.clone() })
    }

    /// Gives an office a new key, under the same id and name.
    pub fn succeed(&mut self, office: OfficeId) -> Result<(Identity, Update), Error> {
        let identity = self.maker.make()?;
        self.before_successor.entry(office).or_insert_with(|| self.roster.clone());
        let update = self.set_office(office, self.office(office)?.succeeded_by(identity.public()))?;
        Ok((identity, update))
    }

    /// Has the root give the delegate a new key. The handover stays open until the first office closes it.
    pub fn rotate_delegate(&mut self, undoing: Undoing) -> Result<Vec<Update>, Error> {
        let (mut charter, key) = (self.roster.charter().next(), self.maker.make()?);
        let secret = self.maker.make()?.public().0;
        let closer = self.offices.first().map(|office| crate::Closer { office: office.public(), secret });
        let enclosed = self.roster.draft_rotation(&mut charter, (Signer::Delegate, key.public()), undoing, closer)?;
        self.delegate = key;
        [signed_by(&self.root, charter)].into_iter().chain(enclosed).map(|update| self.applied(update)).collect()
    }

    /// Has the root give an office its first key again, as after a theft of the delegate's key just before its first successor.
    pub fn bring_back(&mut self, office: OfficeId) -> Result<Vec<Update>, Error> {
        let names = [self.office(office)?.name.clone()];
        let trusted = &self.before_successor.get(&office).unwrap_or(&self.roster).clone();
        self.rotate_delegate(Undoing { stolen_since: Some(trusted), named: &names, is_all_but_named: false })
    }

    fn office(&self, id: OfficeId) -> Result<&OfficeEntry, Error> {
        self.roster.enrolled_office(id).ok_or_else(|| Error::Invalid(format!("there is no office {}", id.0)))
    }

    fn set_office(&mut self, id: OfficeId, entry: OfficeEntry) -> Result<Update, Error> {
        let update = self.roster.sign_offices(&self.delegate, BTreeMap::from([(id, entry)]))?.remove(0);
        self.applied(update)
    }

    /// Signs the next charter: to change the policy, add slots or remove an operator.
    pub fn amend(&mut self, change: impl FnOnce(&mut Charter)) -> Result<Update, Error> {
        let mut charter = self.roster.charter().next();
        change(&mut charter);
        self.applied(signed_by(&self.root, charter))
    }

    pub fn merge_owners(&mut self, first: OperatorId, second: OperatorId) -> Result<Update, Error> {
        let mut charter = self.roster.charter().next();
        charter.merge_owners(first, second)?;
        self.applied(signed_by(&self.root, charter))
    }

    fn applied(&mut self, update: Update) -> Result<Update, Error> {
        self.roster.apply(&update)?;
        Ok(update)
    }
}

fn signed_by(root: &Identity, charter: Charter) -> Update {
    let mut proposal = Proposal::new(charter);
    proposal.sign(root);
    proposal.into_update()
}
