//! A roster file with the next charter at its end.
//!
//! It holds all that an offline root needs to judge the change, and once a quorum has signed, it is an ordinary
//! roster file.

use super::files;
use anyhow::{Context, Result};
use splitmesh_roster::{Charter, Proposal, Roots, Roster, Update, Versions, file};
use std::path::Path;

pub struct Draft {
    /// `None` for a network's first charter.
    pub base: Option<Roster>,
    pub proposal: Proposal,
}

impl Draft {
    /// The draft in the file, or if all in it is signed, a new one with no changes.
    pub fn open(path: &Path) -> Result<Self> {
        files::refuse_own_roster(path)?;
        let updates = file::read_updates(path)?;
        let draft = match updates.last().and_then(Update::as_proposal) {
            Some(proposal) => {
                let earlier = &updates[..updates.len() - 1];
                let base = (!earlier.is_empty()).then(|| Roster::verified(earlier)).transpose();
                base.map(|base| Self { base, proposal: proposal.clone() }).and_then(Self::or_next)
            }
            None => Roster::verified(&updates).map(Self::after),
        };
        draft.with_context(|| path.display().to_string())
    }

    fn after(base: Roster) -> Self {
        Self { proposal: Proposal::new(base.charter().next()), base: Some(base) }
    }

    fn or_next(self) -> Result<Self, splitmesh_roster::Error> {
        if self.signatures_missing() == 0 {
            return self.signed_roster().map(Self::after);
        }
        self.proposal.charter.validate(self.previous())?;
        Ok(self)
    }

    fn signed_roster(&self) -> Result<Roster, splitmesh_roster::Error> {
        let update = self.proposal.clone().into_update();
        let Some(mut roster) = self.base.clone() else { return Roster::verified(&[update]) };
        roster.apply(&update)?;
        Ok(roster)
    }

    pub fn previous(&self) -> Option<&Charter> {
        self.base.as_ref().map(Roster::charter)
    }

    /// Who must sign it.
    pub fn roots(&self) -> &Roots {
        &self.previous().unwrap_or(&self.proposal.charter).roots
    }

    pub fn signatures_missing(&self) -> usize {
        usize::from(self.roots().quorum).saturating_sub(self.proposal.signers(self.roots()).len())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        self.proposal.charter.validate(self.previous())?;
        if self.signatures_missing() == 0 {
            self.signed_roster()?;
        }
        let mut updates = self.base.as_ref().map_or_else(Vec::new, |base| base.updates_since(&Versions::default()));
        updates.push(self.proposal.clone().into_update());
        Ok(file::save_updates(path, &updates)?)
    }
}
