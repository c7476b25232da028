//! The office whose word confirms a relay's rules as a quorum's does.
//!
//! The delegate names it, and it claims the duty before it takes that up. Nothing is published that an office with such
//! a claim may lack. So one that has never run, or whose key is void, holds nothing up.

use crate::error::require;
use crate::{Error, Identity, OfficeId, Roster, Update};

pub(crate) const ANCHOR: u64 = 4;
/// It was the anchor, and may not have heard that it no longer is.
pub(crate) const FORMER_ANCHOR: u64 = 8;

impl Roster {
    /// One at most, unless two copies of the delegate's folder have each named another.
    pub fn named_anchors(&self) -> impl Iterator<Item = OfficeId> {
        let is_in_force = |id: &OfficeId| self.office(*id).is_some_and(|office| !office.revoked);
        self.anchors.iter().copied().filter(|id| self.role_bits(*id) & ANCHOR != 0).filter(is_in_force)
    }

    /// The anchors, named or former, that have claimed the duty under their present key and not laid it down.
    pub fn acting_anchors(&self) -> impl Iterator<Item = OfficeId> {
        let acts = |id: &OfficeId| self.profiles.get(*id).is_some_and(|held| held.view.acts_as_anchor == Some(true));
        self.anchors.iter().copied().filter(acts)
    }

    /// Names the anchor. Earlier ones go on acting until they lay the duty down, unless `former_are_silent`.
    pub fn sign_anchor(
        &self,
        delegate: &Identity,
        anchor: OfficeId,
        former_are_silent: bool,
    ) -> Result<Vec<Update>, Error> {
        if let Some(office) = self.office(anchor) {
            require!(!office.revoked, "office {:?} is revoked, and cannot be the anchor", office.name);
        }
        let of_former = if former_are_silent { 0 } else { FORMER_ANCHOR };
        let offices = Vec::from_iter(self.anchors.iter().copied().chain([anchor]));
        self.change_roles(delegate, &offices, |id, bits| {
            bits & !(ANCHOR | FORMER_ANCHOR) | if id == anchor { ANCHOR } else { of_former }
        })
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
