//! Reads and signs the roles of offices, and that of an observer.

use super::Kind;
use crate::error::require;
use crate::list::Reading;
use crate::list::delta::Ending;
use crate::list::roles::Roles;
use crate::{Error, Identity, OfficeId, Roster, Signer, Update};
use std::collections::BTreeMap;

/// Every office reports to each observer, on a link that may be thin.
pub const MAX_OBSERVERS: usize = 16;
pub(crate) const OBSERVER: u64 = 1;

impl Roster {
    /// The offices to which all others report their health. One that is revoked is left out until it is succeeded.
    pub fn observers(&self) -> impl Iterator<Item = OfficeId> {
        self.named_observers().filter(|id| self.office(*id).is_some_and(|office| !office.revoked)).take(MAX_OBSERVERS)
    }

    pub fn is_named_observer(&self, office: OfficeId) -> bool {
        self.roles.view.get(office.0).is_some_and(|roles| roles.0 & OBSERVER != 0)
    }

    fn named_observers(&self) -> impl Iterator<Item = OfficeId> {
        self.roles.view.iter().filter(|(_, roles)| roles.0 & OBSERVER != 0).map(|(id, _)| OfficeId(id))
    }

    /// Makes an office an observer, or ends that. There is no update if it already is as asked.
    pub fn sign_observer(&self, delegate: &Identity, office: OfficeId, observes: bool) -> Result<Vec<Update>, Error> {
        let has_room = self.named_observers().filter(|id| *id != office).count() < MAX_OBSERVERS;
        require!(has_room || !observes, "a network has at most {MAX_OBSERVERS} observers");
        self.change_roles(delegate, &[office], |_, bits| if observes { bits | OBSERVER } else { bits & !OBSERVER })
    }

    /// All its roles, for comparing.
    pub fn role_bits(&self, office: OfficeId) -> u64 {
        self.roles.view.get(office.0).map_or(0, |roles| roles.0)
    }

    pub(crate) fn change_roles(
        &self,
        delegate: &Identity,
        offices: &[OfficeId],
        change: impl Fn(OfficeId, u64) -> u64,
    ) -> Result<Vec<Update>, Error> {
        for office in offices {
            require!(self.office(*office).is_some(), "there is no office {}", office.0);
        }
        self.change_roles_at(delegate, offices, change)
    }

    /// Also at ids whose offices a rotation has dropped.
    pub(crate) fn change_roles_at(
        &self,
        delegate: &Identity,
        offices: &[OfficeId],
        change: impl Fn(OfficeId, u64) -> u64,
    ) -> Result<Vec<Update>, Error> {
        let mut changed = BTreeMap::new();
        for office in offices {
            let (old, change) = (self.role_bits(*office), |bits| change(*office, bits));
            // A role that only a retired key has given must not come with the take-over.
            let waiting = self.roles.standing(office.0, Reading::Adopted).item.map_or(0, |roles| roles.0);
            let is_change = change(old) != old || change(waiting) != waiting;
            changed.extend(is_change.then(|| (office.0, Roles(change(old)))));
        }
        self.sign_roles(delegate, changed)
    }

    fn sign_roles(&self, delegate: &Identity, roles: BTreeMap<u32, Roles>) -> Result<Vec<Update>, Error> {
        let deltas = self.pen(&self.roles, delegate, Signer::Delegate)?.sign(roles, Ending::Open)?;
        Ok(deltas.into_iter().map(Kind::Roles).map(Update::new).collect())
    }
}
