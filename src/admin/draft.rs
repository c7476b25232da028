//! A roster file with the next charter at its end.
//!
//! It holds all that an offline root needs to judge the change, and once a quorum has signed, it is an ordinary
//! roster file.

use super::files;
use anyhow::{Context, Result, ensure};
use splitmesh_roster::{Charter, Closer, Proposal, PublicKey, Roots, Roster, Signer, Undoing, Update, Versions, file};
use std::path::Path;

pub struct Draft {
    /// `None` for a network's first charter.
    pub base: Option<Roster>,
    pub proposal: Proposal,
    /// The pages and closings of its rotations, which follow it in the file.
    enclosed: Vec<Update>,
    /// The office that the file was exported from.
    origin: Option<PublicKey>,
}

impl Draft {
    pub fn first(charter: Charter) -> Self {
        Self { base: None, proposal: Proposal::new(charter), enclosed: Vec::new(), origin: None }
    }

    /// The draft in the file, or if all in it is signed, a new one with no changes.
    pub fn open(path: &Path) -> Result<Self> {
        files::refuse_own_roster(path)?;
        let updates = file::read_updates(path)?;
        let last = updates.iter().rposition(|update| update.enclosed_for().is_none()).unwrap_or(0);
        let origin = updates.iter().find_map(Update::as_origin);
        let draft = || match updates.get(last).and_then(Update::as_proposal) {
            Some(proposal) => {
                let base = (last > 0).then(|| Roster::verified(&updates[..last])).transpose()?;
                Self { base, proposal: proposal.clone(), enclosed: updates[last + 1..].to_vec(), origin }.or_next()
            }
            None => Ok(Self::after(Roster::verified(&updates)?, origin)),
        };
        draft().with_context(|| path.display().to_string())
    }

    fn after(base: Roster, origin: Option<PublicKey>) -> Self {
        Self { proposal: Proposal::new(base.charter().next()), base: Some(base), enclosed: Vec::new(), origin }
    }

    fn or_next(self) -> Result<Self> {
        if self.signatures_missing() == 0 {
            return Ok(Self::after(self.signed_roster()?, self.origin));
        }
        self.check()?;
        Ok(self)
    }

    fn check(&self) -> Result<()> {
        self.proposal.charter.validate(self.previous())?;
        self.preview().map(drop)
    }

    /// The roster as it would be by what the draft pins.
    pub fn preview(&self) -> Result<Option<Roster>> {
        Ok(self.base.as_ref().map(|base| base.preview(&self.proposal.charter, &self.enclosed)).transpose()?)
    }

    fn signed_roster(&self) -> Result<Roster> {
        let update = self.proposal.clone().into_update();
        let Some(mut roster) = self.base.clone() else { return Ok(Roster::verified(&[update])?) };
        roster.apply(&update)?;
        roster.apply_all(&self.enclosed)?;
        Ok(roster)
    }

    /// It takes the place of any rotation of that signer that was drafted before.
    pub fn rotate(&mut self, signer: Signer, key: PublicKey, undoing: Undoing) -> Result<()> {
        let charter = &mut self.proposal.charter;
        let Some(base) = self.base.as_ref().filter(|base| base.charter().signing_key(signer).is_some()) else {
            ensure!(undoing.stolen_since.is_none(), "that key is only drafted, so it has signed nothing");
            charter.set_signing_key(signer, key);
            return Ok(());
        };
        ensure!(!base.has_had_signing_key(key), "that key signs a list already, or once did: make a new one");
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        // Closing drops what the old key has signed since, and only the anchor is trusted with published revocations.
        let anchors = Vec::from_iter(base.named_anchors().filter_map(|id| Some(base.office(id)?.key)));
        let origin = self.origin.filter(|key| anchors.is_empty() || anchors.contains(key));
        let closer = origin.map(|office| Closer { office, secret });
        self.enclosed.retain(|update| update.enclosed_for() != Some(signer));
        self.enclosed.extend(base.draft_rotation(charter, (signer, key), undoing, closer)?);
        Ok(())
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
        self.check()?;
        if self.signatures_missing() == 0 {
            self.signed_roster()?;
        }
        let mut updates = self.base.as_ref().map_or_else(Vec::new, |base| base.updates_since(&Versions::default()));
        updates.extend(self.origin.map(Update::origin));
        updates.push(self.proposal.clone().into_update());
        updates.extend(self.enclosed.iter().cloned());
        Ok(file::save_updates(path, &updates)?)
    }
}
