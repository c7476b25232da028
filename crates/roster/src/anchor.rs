//! The office whose word confirms a relay's rules as a quorum's does.
//!
//! The delegate names it, and it claims the duty before it takes that up. Nothing is published that an office with such
//! a claim may lack. So one that has never run, or whose key is void, holds nothing up.

use crate::error::require;
use crate::{Error, Identity, OfficeId, Roster, Update};

pub(crate) const ANCHOR: u64 = 4;
/// It was the anchor, and may not have heard that it no longer is.
pub(crate) const FORMER_ANCHOR: u64 = 8;
/// It was the anchor, and a person has said that it is stopped.
pub(crate) const STOPPED_ANCHOR: u64 = 16;

impl Roster {
    /// One at most, unless two copies of the delegate's folder have each named another.
    pub fn named_anchors(&self) -> impl Iterator<Item = OfficeId> {
        let is_in_force = |id: &OfficeId| self.office(*id).is_some_and(|office| !office.revoked);
        self.anchors.iter().copied().filter(|id| self.role_bits(*id) & ANCHOR != 0).filter(is_in_force)
    }

    /// The anchors, named or former, that have claimed the duty under their present key and not laid it down.
    pub fn acting_anchors(&self) -> impl Iterator<Item = OfficeId> {
        self.anchors.iter().copied().filter(|id| self.claims_duty(*id))
    }

    /// Whether its claim stands, with or without the role. Any office can make one, so it counts only if it was seen to act.
    pub fn claims_duty(&self, id: OfficeId) -> bool {
        self.role_bits(id) & STOPPED_ANCHOR == 0
            && self.profiles.get(id).is_some_and(|held| held.view.acts_as_anchor == Some(true))
    }

    /// Names the anchor. Earlier ones go on acting until they lay the duty down, unless `former_are_stopped`.
    pub fn sign_anchor(
        &self,
        delegate: &Identity,
        anchor: OfficeId,
        former_are_stopped: bool,
    ) -> Result<Vec<Update>, Error> {
        if let Some(office) = self.office(anchor) {
            require!(!office.revoked, "office {:?} is revoked, and cannot be the anchor", office.name);
        }
        let of_former = if former_are_stopped { STOPPED_ANCHOR } else { FORMER_ANCHOR };
        let claimants = self.offices().map(|(id, _)| id).filter(|id| former_are_stopped && self.claims_duty(*id));
        let offices = Vec::from_iter(self.anchors.iter().copied().chain(claimants).chain([anchor]));
        self.change_roles(delegate, &offices, |id, bits| {
            bits & !(ANCHOR | FORMER_ANCHOR | STOPPED_ANCHOR) | if id == anchor { ANCHOR } else { of_former }
        })
    }

    /// For when the former anchors have laid the duty down, or a thief of one's key could take it up again.
    pub fn sign_end_of_former_anchors(&self, delegate: &Identity) -> Result<Vec<Update>, Error> {
        self.change_roles(delegate, &self.anchors, |_, bits| bits & !FORMER_ANCHOR)
    }

    /// An office claims the anchor's duty, or lays it down.
    pub fn sign_acting(&self, identity: &Identity, acts: bool) -> Result<Update, Error> {
        self.sign_profile(identity, |profile| profile.acts_as_anchor = acts.then_some(true))
    }

    pub(crate) fn find_anchors(&mut self) {
        let anchors = self.roles.view.iter().filter(|(_, roles)| roles.0 & (ANCHOR | FORMER_ANCHOR) != 0);
        self.anchors = anchors.map(|(id, _)| OfficeId(id)).collect();
    }
}
