//! A retired key's revocation that a pin has missed, with a quorum's [`receipts`](super::receipt) for it.
//!
//! It passes any closing or seal, and only takes away. The root or the new key can undo it by name. The pin lists the
//! relays that count, so all nodes judge it alike, however the fleet has changed since.

use super::pin::{Pinned, Pins};
use super::receipt::{Fleet, Receipt, Revocations};
use super::tree::{Hash, root_by};
use crate::error::require;
use crate::keys::identity::{Statement, short_hash};
use crate::list::delta::{Delta, ListId, SignedDelta};
use crate::list::item::Item;
use crate::list::stamp::{ANSWERS_KEPT, Stamp, unanswered};
use crate::list::{List, Reading};
use crate::update::Kind;
use crate::{Applied, Error, OfficeEntry, PublicKey, Roster, Signer, Update};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proof {
    pub statement: SignedDelta<OfficeEntry>,
    pub path: Vec<Hash>,
    pub receipts: Vec<Receipt>,
}

impl Pinned<OfficeEntry> {
    fn voids(&self, id: u32, key: &PublicKey) -> bool {
        self.void_keys.contains(key) || self.item.iter().any(|it| it.void_keys(id).contains(key))
    }

    fn answers(&self) -> impl Iterator<Item = Stamp> {
        self.void_keys.iter().filter_map(Stamp::from_key)
    }

    /// An entry forgets old answers, and the closing drops the statements that have them.
    pub fn keep_answers(&mut self, id: u32, list: &List<OfficeEntry>) {
        if let Some(entry) = self.item.as_ref().filter(|it| it.stamps.len() >= ANSWERS_KEPT) {
            let voices = list.voices(id, Reading::AsItIs);
            let mut answers = BTreeSet::from_iter(voices.iter().flat_map(|it| it.item.answers()).copied());
            unanswered(&voices).for_each(|stamp| _ = answers.remove(&stamp));
            answers.extend(list.pinned(id).into_iter().flat_map(Self::answers).chain(entry.answers().to_vec()));
            self.void_keys.extend(answers.into_iter().map(Stamp::as_key));
        }
    }

    fn voids_all_of(&self, id: u32, said: &OfficeEntry) -> bool {
        said.void_keys(id).iter().all(|key| self.voids(id, key))
    }

    /// Whether a retired key's entry takes away nothing that this gives. Any other key is then the new signer's choice.
    pub fn accounts_for(&self, id: u32, said: &OfficeEntry) -> bool {
        let lacks_answer = self.item.as_ref().zip(said.own_stamp()).is_some_and(|(it, stamp)| {
            // A pin of 0.6 lists none.
            let may_have_forgotten = it.stamps.len() >= ANSWERS_KEPT && self.answers().next().is_none();
            let has_answer = it.stamps.contains(&stamp) || self.answers().any(|answer| answer == stamp);
            !(self.voids(id, &it.key) || has_answer || may_have_forgotten)
        });
        self.voids_all_of(id, said) && !lacks_answer
    }
}

impl Roster {
    /// The proofs that this office can give, and that the roster lacks.
    pub fn proofs_due(&self) -> Vec<Update> {
        let statements = &self.receipted.statements;
        let is_due = |it: &Delta<OfficeEntry>| {
            !self.missed_by_pin(it).is_empty() && !self.proofs.contains_key(&it.hash(self.network))
        };
        let due = Vec::from_iter(statements.iter().enumerate().filter(|(_, signed)| is_due(&signed.body)));
        let kept = self.receipted.receipts.as_ref();
        let Some((_, receipts)) = kept.filter(|(_, it)| !due.is_empty() && self.pinned_fleet().has_quorum_in(it))
        else {
            return Vec::new();
        };
        let (tree, receipts) = (self.tree_of(statements), self.pinned_fleet().best_of(receipts.clone()));
        let proof = |(leaf, signed): (usize, &SignedDelta<OfficeEntry>)| Proof {
            statement: signed.clone(),
            path: tree.path(leaf),
            receipts: receipts.clone(),
        };
        due.into_iter().map(proof).map(Arc::new).map(Kind::Proof).map(Update::new).collect()
    }

    /// With the jammers of the charter before, under which the receipts were given.
    fn pinned_fleet(&self) -> Fleet {
        let before = &self.charters[(self.offices.basis().pinned as usize).saturating_sub(2)].charter;
        let relays = self.pins.get(&ListId::Offices).into_iter().flat_map(Pins::relays).collect();
        Fleet { relays, jammers: before.policy.jammers.into() }
    }

    /// The places at which it takes away what the pin gives. Only the pin decides, so all copies keep the same proofs.
    fn missed_by_pin(&self, statement: &Delta<OfficeEntry>) -> Vec<u32> {
        let (basis, epoch) = (self.offices.basis(), statement.epoch);
        if !(basis.forgotten_before..basis.pinned).contains(&epoch) {
            return Vec::new();
        }
        let is_missed = |(id, said): &&(u32, OfficeEntry)| {
            let Some(pinned) = self.offices.pinned(*id) else { return !said.void_keys(*id).is_empty() };
            // A later key's entry may never have seen the stamp.
            let is_overtaken = pinned.decided.epoch > epoch && pinned.voids_all_of(*id, said);
            epoch >= pinned.overrules && !is_overtaken && !pinned.accounts_for(*id, said)
        };
        statement.items.iter().filter(is_missed).map(|(id, _)| *id).collect()
    }

    pub(crate) fn judge_proof(&self, Proof { statement, path, receipts }: &Proof) -> Result<Applied, Error> {
        let (body, signer) = (&statement.body, Signer::Delegate);
        let leaf = body.hash(self.network);
        if self.proofs.contains_key(&leaf) {
            return Ok(Applied::Known);
        }
        if body.epoch >= self.offices.basis().pinned {
            return Err(Error::Gap(Signer::Root));
        }
        // An honest peer may have taken it under an earlier pin.
        if self.missed_by_pin(body).is_empty() || !self.pinned_fleet().has_quorum_in(receipts) {
            return Err(Error::Outdated { signer, version: body.version });
        }
        statement.verify(self.network, self.key_of(signer, body.epoch)?, signer)?;
        let held = Revocations(root_by(leaf, path));
        require!(receipts.iter().all(|it| it.is_for(self.network, held)), "a receipt is not for that revocation");
        Ok(Applied::New)
    }

    pub(crate) fn admit_proof(&mut self, proof: &Arc<Proof>) {
        let (places, leaf) = (self.missed_by_pin(&proof.statement.body), proof.statement.body.hash(self.network));
        if !places.is_empty() && Arc::make_mut(&mut self.proofs).insert(leaf, proof.clone()).is_none() {
            self.change_offices(|offices| offices.insert_proven(short_hash(leaf), &proof.statement, places));
        }
    }

    /// After a new pin, which ends those that it has not missed.
    pub(crate) fn review_proofs(&mut self) {
        self.change_offices(|offices| offices.drop_proven());
        std::mem::take(&mut self.proofs).values().for_each(|proof| self.admit_proof(proof));
    }
}
