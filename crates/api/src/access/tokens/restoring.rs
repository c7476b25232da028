//! What becomes of scoped tokens when an office's data is restored or lost.
//!
//! A token's file that came from a copy of the folder may have been revoked since that copy was made, and no backup need
//! be late enough to say so. So only the very files that the office was using keep their secrets.

use super::{DOCUMENT_PREFIX, Record, TokenFiles, name_of, owner_of};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_store::FileId;
use std::path::{Path, PathBuf};

/// Lists the files that are in use. `data` has its twin, so the two agree only if they are of one moment.
const ORIGINALS: &str = "tokens-in-use";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Original {
    file: FileId,
    /// `cp` can put other bytes in the same file.
    hash: String,
}

impl TokenFiles {
    /// For an office that starts, once any copies are void.
    pub fn note_originals(&self) -> Result<()> {
        let _lock = self.lock()?;
        let files = self.names()?.iter().map(|name| self.original(name)).collect::<Result<Vec<_>>>()?;
        self.lists().iter().try_for_each(|list| write_list(list, &files))
    }

    pub(super) fn note_original(&self, name: &str) -> Result<()> {
        let file = self.original(name)?;
        self.edit_lists(|files| files.push(file))
    }

    pub(super) fn strike_original(&self, name: &str) -> Result<()> {
        let file = self.original(name)?;
        self.edit_lists(|files| files.retain(|it| it.hash != file.hash))
    }

    fn edit_lists(&self, edit: impl FnOnce(&mut Vec<Original>)) -> Result<()> {
        let [list, twin] = self.lists();
        let mut files = read_list(&list);
        // A `data` that is empty must stay so, for a restore.
        let has_data = Folder::at(&self.dir).data_path().read_dir().is_ok_and(|mut all| all.next().is_some());
        let is_in_step = has_data && files == read_list(&twin);
        edit(&mut files);
        write_list(&list, &files)?;
        if is_in_step { write_list(&twin, &files) } else { Ok(()) }
    }

    /// Takes the secret from each token whose file is a copy, and gives their names.
    /// A file that has moved along with both lists is no copy.
    pub fn void_copies(&self) -> Result<Vec<String>> {
        let ([listed, twin], mut voided) = (self.lists().map(|list| read_list(&list)), Vec::new());
        for name in self.names()? {
            let found = self.original(&name)?;
            let is_it = |it: &Original| it.hash == found.hash && (it.file == found.file || listed == twin);
            if !listed.iter().any(is_it) && self.void(&name)? {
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

    fn lists(&self) -> [PathBuf; 2] {
        [self.dir.join(ORIGINALS), Folder::at(&self.dir).data_path().join(ORIGINALS)]
    }

    fn original(&self, name: &str) -> Result<Original> {
        let hash = blake3::hash(&self.stored(name)?.unwrap_or_default()).to_string();
        Ok(Original { file: FileId::of(&self.path(name)?)?, hash })
    }
}

/// Empty, if it cannot be read.
fn read_list(path: &Path) -> Vec<Original> {
    std::fs::read(path).ok().and_then(|list| serde_json::from_slice(&list).ok()).unwrap_or_default()
}

fn write_list(path: &Path, files: &[Original]) -> Result<()> {
    if files != read_list(path) {
        splitmesh_durable::replace(path, Access::Private, &serde_json::to_vec(files)?)?;
    }
    Ok(())
}
