//! The office whose word confirms a relay's rules as a quorum's does.
//!
//! The delegate names it, and it claims the duty before it takes that up. Nothing is published that an office with such
//! a claim may lack. So one that has never run, or whose key is void, holds nothing up.

use crate::claims::profile::ProfileRank;
use crate::error::require;
use crate::keys::identity::{encode, short_hash};
use crate::{Error, Identity, OfficeId, PublicKey, Roster, Update};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) const ANCHOR: u64 = 4;
/// It was the anchor, and may not have heard that it no longer is.
pub(crate) const FORMER_ANCHOR: u64 = 8;
/// These bits hold the tag of a term that a person has said is stopped. So an old word ends no later term.
pub(crate) const STOPPED_ANCHOR: u64 = 0xffff_ff00;

/// One claim of the duty. An anchor that is cut off acts on it, whatever becomes of its role or its entry meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AnchorTerm {
    pub office: OfficeId,
    key: PublicKey,
    since: ProfileRank,
}

/// What the delegate needs to say that a term is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermTag {
    office: OfficeId,
    term: u64,
}

impl AnchorTerm {
    pub fn tag(&self) -> TermTag {
        let hash = short_hash(blake3::hash(&encode(self)).into());
        TermTag { office: self.office, term: (hash & STOPPED_ANCHOR).max(1 << STOPPED_ANCHOR.trailing_zeros()) }
    }
}

impl Roster {
    /// One at most, unless two copies of the delegate's folder have each named another.
    pub fn named_anchors(&self) -> impl Iterator<Item = OfficeId> {
        let is_in_force = |id: &OfficeId| self.office(*id).is_some_and(|office| !office.revoked);
        self.anchors.iter().copied().filter(|id| self.role_bits(*id) & ANCHOR != 0).filter(is_in_force)
    }

    /// The anchors, named or former, that have claimed the duty under their present key and not laid it down.
    pub fn acting_anchors(&self) -> impl Iterator<Item = OfficeId> {
        self.acting_terms().map(|term| term.office)
    }

    pub fn acting_terms(&self) -> impl Iterator<Item = AnchorTerm> {
        self.anchors.iter().filter_map(|id| self.claimed_term(*id))
    }

    /// With or without the role. Any office can claim one, so it counts only if it was seen to act.
    pub fn claimed_term(&self, office: OfficeId) -> Option<AnchorTerm> {
        let held = self.profiles.get(office)?;
        // One that is dated ahead would outlast the next, and a thief could have any number noted.
        let since = held.view.anchor_since.filter(|since| *since <= (held.view.epoch, held.signed.body.version))?;
        let term = AnchorTerm { office, key: held.signed.body.key, since };
        (!self.is_said_stopped(term)).then_some(term)
    }

    fn is_said_stopped(&self, term: AnchorTerm) -> bool {
        // Every turn of an office asks, and a tag takes a hash.
        let stopped = self.role_bits(term.office) & STOPPED_ANCHOR;
        stopped != 0 && stopped == term.tag().term
    }

    /// Only the anchor's own later word ends a term, or a person's: that it is stopped, or that its key is void.
    pub fn has_ended(&self, term: AnchorTerm) -> bool {
        let is_laid_down = self.profiles.get(term.office).is_some_and(|held| {
            let (claim, profile) = (&held.signed.body, &held.view);
            claim.key == term.key
                && (profile.epoch, claim.version) >= term.since
                && profile.anchor_since != Some(term.since)
        });
        is_laid_down || self.is_said_stopped(term) || self.is_void(term.key)
    }

    /// Names the anchor. Earlier ones go on acting until they lay the duty down. With `stopped`, a person says that they
    /// are stopped, and so are those terms, which the roster may not show.
    pub fn sign_anchor(
        &self,
        delegate: &Identity,
        anchor: OfficeId,
        stopped: Option<&[TermTag]>,
    ) -> Result<Vec<Update>, Error> {
        let office = self.office(anchor).ok_or_else(|| Error::Invalid(format!("there is no office {}", anchor.0)))?;
        require!(!office.revoked, "office {:?} is revoked, and cannot be the anchor", office.name);
        let own = self.claimed_term(anchor).map(|term| term.tag());
        let ended =
            stopped.into_iter().flat_map(|more| self.acting_terms().map(|term| term.tag()).chain(more.iter().copied()));
        let ended = BTreeMap::from_iter(ended.filter(|tag| Some(*tag) != own).map(|tag| (tag.office, tag.term)));
        let of_former = if stopped.is_some() { 0 } else { FORMER_ANCHOR };
        let offices = Vec::from_iter(self.anchors.iter().chain(ended.keys()).copied().chain([anchor]));
        self.change_roles_at(delegate, &offices, |id, bits| {
            let bits = ended.get(&id).map_or(bits, |term| bits & !STOPPED_ANCHOR | term & STOPPED_ANCHOR);
            bits & !(ANCHOR | FORMER_ANCHOR) | if id == anchor { ANCHOR } else { of_former }
        })
    }

    /// For when the former anchors have laid the duty down, or a thief of one's key could take it up again.
    pub fn sign_end_of_former_anchors(&self, delegate: &Identity) -> Result<Vec<Update>, Error> {
        self.change_roles(delegate, &self.anchors, |_, bits| bits & !FORMER_ANCHOR)
    }

    /// An office claims the anchor's duty, or lays it down.
    pub fn sign_acting(&self, identity: &Identity, acts: bool) -> Result<Update, Error> {
        let key = identity.public();
        let office = OfficeId(self.offices.view.with_key(key).ok_or(Error::NotASigner(key))?);
        let version = self.profiles.next_version(office);
        self.sign_profile(identity, |profile| profile.anchor_since = acts.then_some((profile.epoch, version)))
    }

    pub(crate) fn find_anchors(&mut self) {
        let anchors = self.roles.view.iter().filter(|(_, roles)| roles.0 & (ANCHOR | FORMER_ANCHOR) != 0);
        self.anchors = anchors.map(|(id, _)| OfficeId(id)).collect();
    }
}
