//! What becomes of scoped tokens when an office's data is restored or lost.
//!
//! A token's file that came from a copy of the folder may have been revoked since that copy was made, and no backup need
//! be late enough to say so. So only the very files that the office was using keep their secrets.

use super::{DOCUMENT_PREFIX, Record, TokenFiles, name_of, owner_of};
use anyhow::Result;
use splitmesh_durable::Access;
use splitmesh_store::FileId;

/// Lists the files that are in use.
const ORIGINALS: &str = "tokens-in-use";

impl TokenFiles {
    /// For an office that starts on the data that it had. Its whole folder may have been moved.
    pub fn note_originals(&self) -> Result<()> {
        let _lock = self.lock()?;
        self.list_originals(self.names()?.iter().map(|name| self.file_id(name)).collect::<Result<_>>()?)
    }

    pub(super) fn note_original(&self, name: &str) -> Result<()> {
        self.list_originals([self.originals(), vec![self.file_id(name)?]].concat())
    }

    fn list_originals(&self, files: Vec<FileId>) -> Result<()> {
        if files != self.originals() {
            splitmesh_durable::replace(&self.dir.join(ORIGINALS), Access::Private, &serde_json::to_vec(&files)?)?;
        }
        Ok(())
    }

    /// Whether the list came along from where its files were in use. A copy that is kept for a restore has no list.
    pub fn have_moved(&self) -> Result<bool> {
        let here = Vec::from_iter(self.names()?.iter().filter_map(|name| self.file_id(name).ok()));
        Ok(self.originals().iter().any(|original| !here.contains(original)))
    }

    /// Takes the secret from each token whose file is a copy, and gives their names.
    pub fn void_copies(&self) -> Result<Vec<String>> {
        let (originals, mut voided) = (self.originals(), Vec::new());
        for name in self.names()? {
            if !originals.contains(&self.file_id(&name)?) && self.void(&name)? {
                voided.push(name);
            }
        }
        Ok(voided)
    }

    /// Keeps the names and ids of a store's tokens, so that each keeps its drafts. Gives those that must be made again.
    /// Members keep them in notes, and a plain office's backup has them `listed`.
    pub fn fit_to(
        &self,
        members_notes: impl FnOnce(&str) -> splitmesh_store::Result<Vec<(String, Vec<u8>)>>,
        listed: Option<&[String]>,
    ) -> Result<Vec<String>> {
        self.void_copies()?;
        let noted = members_notes(DOCUMENT_PREFIX)?.into_iter().filter_map(|(name, stored)| {
            Some(owner_of(&name, serde_json::from_slice::<Record>(&stored).ok()?.id.as_deref()))
        });
        let owners = Vec::from_iter(noted.chain(listed.into_iter().flatten().cloned()));
        let voided = || Ok::<_, anyhow::Error>(self.all()?.into_iter().filter(|token| token.digest.is_none()));
        // A later token of the same name must not get the drafts of one that was revoked.
        for token in voided()? {
            if self.has_ended(&token.owner)?
                || (listed.is_some() || !owners.is_empty()) && !owners.contains(&token.owner)
            {
                std::fs::remove_file(self.path(&token.name)?)?;
            }
        }
        for owner in &owners {
            if !self.path(name_of(owner))?.try_exists()? && !self.has_ended(owner)? {
                let id = owner.split_once('.').map(|(_, id)| id.to_owned());
                self.write(name_of(owner), &Record { id, ..Record::default() })?;
            }
        }
        Ok(voided()?.map(|token| token.name).collect())
    }

    /// None, if the list cannot be read.
    fn originals(&self) -> Vec<FileId> {
        std::fs::read(self.dir.join(ORIGINALS))
            .ok()
            .and_then(|list| serde_json::from_slice(&list).ok())
            .unwrap_or_default()
    }

    fn file_id(&self, name: &str) -> Result<FileId> {
        Ok(FileId::of(&self.path(name)?)?)
    }
}
