//! What becomes of scoped tokens when an office's data is restored or lost.
//!
//! A token's file that came from a copy of the folder may have been revoked since that copy was made, and no backup need
//! be late enough to say so. So only the very files that the office was using keep their secrets.

use super::{DOCUMENT_PREFIX, LEAVER_PREFIX, REVOKED_PREFIX, Record, Token, TokenFiles, name_of, owner_of};
use crate::mail::letter::{Document, Stored};
use crate::mail::marks::Ownerless;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_store::FileId;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

/// Lists the files that are in use or revoked. `data` has its twin, so the two agree only if they are of one moment.
const ORIGINALS: &str = "tokens-in-use";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Original {
    file: FileId,
    /// `cp` can put other bytes in the same file.
    hash: String,
    /// `None` if it is damaged.
    owner: Option<String>,
    is_revoked: bool,
}

impl TokenFiles {
    /// For an office that starts, once any copies are void.
    pub fn note_originals(&self) -> Result<()> {
        let _lock = self.lock()?;
        let mut files = self.names()?.iter().map(|name| self.original(name)).collect::<Result<Vec<_>>>()?;
        files.extend(self.listed_revocations().into_values());
        let lists = self.lists();
        if lists[0].exists() && self.do_lists_agree() && files == read_list(&lists[0]) {
            return Ok(());
        }
        lists.iter().try_for_each(|list| write_list(list, &files))
    }

    pub(super) fn note_original(&self, name: &str) -> Result<()> {
        let file = self.original(name)?;
        self.edit_lists(|files| files.push(file.clone()))
    }

    pub(super) fn strike_original(&self, name: &str) -> Result<()> {
        let file = self.file_id(name)?;
        let revoked = self.original(name).ok().map(|it| Original { is_revoked: true, ..it });
        self.edit_lists(|files| {
            files.retain(|it| it.is_revoked || it.file != file && it.owner.as_deref().map(name_of) != Some(name));
            files.extend(revoked.clone());
        })
    }

    /// A list that is missing beside the other stays so, since that shows a start that files have been put back.
    fn edit_lists(&self, edit: impl Fn(&mut Vec<Original>)) -> Result<()> {
        let [list, twin] = self.lists();
        let rewrite = |path: &Path, mut files| {
            edit(&mut files);
            write_list(path, &files)
        };
        let is_in_twin = parse_list(&twin).is_some_and(|files| rewrite(&twin, files).is_ok());
        let written = if is_in_twin && !list.exists() { Ok(()) } else { rewrite(&list, read_list(&list)) };
        if is_in_twin { written } else { self.empty_twin().and(written) }
    }

    /// Those that either list knows of, since either may have gone back.
    fn listed_revocations(&self) -> BTreeMap<String, Original> {
        let revoked = self.lists().into_iter().flat_map(|list| read_list(&list)).filter(|it| it.is_revoked);
        revoked.filter_map(|it| Some((it.owner.clone()?, it))).collect()
    }

    fn repeat_listed_revocations(&self) -> Result<()> {
        let revoked = self.listed_revocations();
        for owner in revoked.keys() {
            if !self.has_ended(owner)? {
                self.mark_ended(owner);
            }
        }
        let mut put_back = self.all()?.into_iter().filter(|token| revoked.contains_key(&token.owner));
        put_back.try_for_each(|token| Ok(std::fs::remove_file(self.path(&token.name)?)?))
    }

    /// For when it cannot be kept up to date. That needs no room.
    pub(super) fn empty_twin(&self) -> Result<()> {
        let [_, twin] = self.lists();
        if twin.metadata().is_ok_and(|twin| twin.len() > 0) {
            File::create(twin)?.sync_all()?;
        }
        Ok(())
    }

    fn do_lists_agree(&self) -> bool {
        let [list, twin] = self.lists().map(|path| (path.exists(), read_list(&path)));
        list == twin
    }

    /// For a `data` that may be old. Takes the secret from each token whose file is a copy, and gives their names.
    /// A file that has moved along with both lists is no copy. A token whose file has not come along gets one with no secret.
    pub fn void_copies(&self) -> Result<Vec<String>> {
        self.repeat_listed_revocations()?;
        let ([_, twin], has_moved) = (self.lists(), self.do_lists_agree());
        let mut voided = self.void_unlisted(has_moved)?;
        let living = read_list(&twin).into_iter().filter(|it| !has_moved && !it.is_revoked);
        // An office must start on a full disk.
        let added = living.filter_map(|it| it.owner).filter(|owner| self.add_owner(owner).unwrap_or(false));
        voided.extend(added.map(|owner| name_of(&owner).to_owned()));
        Ok(voided)
    }

    /// The same for a `data` that is the latest. The files beside it may still have been put back, and it knows which live.
    pub fn void_outdated_copies(&self) -> Result<Vec<String>> {
        self.repeat_listed_revocations()?;
        let [_, twin] = self.lists();
        if !twin.exists() || self.do_lists_agree() {
            return Ok(Vec::new());
        }
        let voided = self.void_unlisted(true)?;
        let owners = parse_list(&twin).and_then(|list| {
            list.into_iter().filter(|it| !it.is_revoked).map(|it| it.owner).collect::<Option<Vec<_>>>()
        });
        owners.map_or(Ok(voided), |owners| self.fit_to_owners(&owners, true))
    }

    fn void_unlisted(&self, is_twin_current: bool) -> Result<Vec<String>> {
        let ([listed, twin], mut voided) = (self.lists().map(|list| read_list(&list)), Vec::new());
        for name in self.names()? {
            let (file, hash) = (self.file_id(&name)?, self.hash(&name).ok());
            // A file in use that cannot be read must not stop the office.
            let is_that_file = |it: &Original| it.file == file && hash.as_ref().is_none_or(|hash| *hash == it.hash);
            let is_alive = is_twin_current && twin.iter().any(|it| Some(&it.hash) == hash.as_ref());
            if !is_alive && !listed.iter().chain(&twin).any(is_that_file) && self.void(&name)? {
                voided.push(name);
            }
        }
        Ok(voided)
    }

    /// Keeps the names and ids of a store's tokens, so that each keeps its drafts. Gives those that must be made again.
    /// Members keep them in notes, and a plain office's backup has them `listed`.
    pub fn fit_to(
        &self,
        members_notes: impl Fn(&str) -> splitmesh_store::Result<Vec<(String, Vec<u8>)>>,
        listed: Option<&[String]>,
    ) -> Result<Vec<String>> {
        self.void_copies()?;
        let token =
            |(name, stored): (String, Vec<u8>)| Some(Token::new(&name, serde_json::from_slice(&stored).ok()?, stored));
        let noted = Vec::from_iter(members_notes(DOCUMENT_PREFIX)?.into_iter().filter_map(token));
        let revoked = Vec::from_iter(members_notes(REVOKED_PREFIX)?.into_iter().filter_map(token));
        let (leavers, listed_entries) = (members_notes(LEAVER_PREFIX)?, || listed.into_iter().flatten());
        (noted.iter().chain(&revoked).filter(|token| token.is_personal()).map(|token| &*token.name))
            .chain(leavers.iter().map(|(name, _)| &**name))
            .chain(listed_entries().filter_map(|entry| entry.strip_prefix(LEAVER_PREFIX)))
            .try_for_each(|name| self.mark_personal(name))?;
        let listed_owners = listed_entries().filter(|entry| !entry.starts_with(LEAVER_PREFIX)).cloned();
        let owners = Vec::from_iter(noted.into_iter().map(|token| token.owner).chain(listed_owners));
        self.fit_to_owners(&owners, listed.is_some() || !owners.is_empty())
    }

    fn fit_to_owners(&self, owners: &[String], are_all: bool) -> Result<Vec<String>> {
        let voided = || Ok::<_, anyhow::Error>(self.all()?.into_iter().filter(|token| token.digest.is_none()));
        // A later token of the same name must not get the drafts of one that was revoked.
        for token in voided()? {
            if self.has_ended(&token.owner)? || are_all && !owners.contains(&token.owner) {
                std::fs::remove_file(self.path(&token.name)?)?;
            }
        }
        owners.iter().try_for_each(|owner| self.add_owner(owner).map(drop))?;
        Ok(voided()?.map(|token| token.name).collect())
    }

    /// What a plain office's backup lists: each token's owner, and each name that is or was a person's.
    pub(crate) fn to_list_in_backup(&self) -> Result<Vec<String>> {
        let tokens = self.all()?;
        let revoked = self.first_revoked()?.into_iter().map(|(name, record)| Token::new(&name, record, Vec::new()));
        let mut listed = Vec::from_iter(tokens.iter().map(|token| token.owner.clone()));
        let persons = tokens.into_iter().chain(revoked).filter(Token::is_personal).map(|token| token.name);
        listed.extend(persons.chain(self.leavers()?).map(|name| format!("{LEAVER_PREFIX}{name}")));
        Ok(listed)
    }

    /// For a backup from before version 0.7. Of several tokens of one name, all but the last to write were revoked.
    pub fn add_owners_of(&self, notes: impl Fn(&str) -> splitmesh_store::Result<Vec<(String, Vec<u8>)>>) -> Result<()> {
        // Those versions marked the letters of a revoked token, within an hour.
        let ownerless = BTreeMap::from_iter(notes(Ownerless::PREFIX)?);
        let letters = notes(Stored::PREFIX)?.into_iter().filter(|(id, _)| !ownerless.contains_key(id));
        let letters = letters.filter_map(|(_, bytes)| serde_json::from_slice::<Stored>(&bytes).ok());
        let mut owners = Vec::from_iter(letters.filter_map(|letter| Some((letter.saved_at_ms, letter.owner?))));
        owners.sort();
        let latest = BTreeMap::from_iter(owners.iter().map(|(_, owner)| (name_of(owner), owner)));
        // When an office grew, version 0.6 filed its living tokens as revoked too.
        let revoked = if Folder::at(&self.dir).seat()?.is_some() { Vec::new() } else { self.first_revoked()? };
        let revoked = Vec::from_iter(revoked.iter().map(|(name, it)| owner_of(name, it.id.as_deref())));
        latest
            .into_values()
            .filter(|owner| !revoked.contains(owner))
            .try_for_each(|owner| self.add_owner(owner).map(drop))
    }

    /// With no secret, unless it is known to be revoked or its name is in use. Says whether it did.
    fn add_owner(&self, owner: &str) -> Result<bool> {
        if self.path(name_of(owner))?.try_exists()? || self.has_ended(owner)? {
            return Ok(false);
        }
        let id = owner.split_once('.').map(|(_, id)| id.to_owned());
        self.write(name_of(owner), &Record { id, ..Record::default() }).map(|()| true)
    }

    fn lists(&self) -> [PathBuf; 2] {
        [self.dir.join(ORIGINALS), Folder::at(&self.dir).data_path().join(ORIGINALS)]
    }

    fn original(&self, name: &str) -> Result<Original> {
        let record = self.stored(name)?.and_then(|stored| self.parse(name, &stored).ok());
        let owner = record.map(|record| owner_of(name, record.id.as_deref()));
        Ok(Original { file: self.file_id(name)?, hash: self.hash(name)?, owner, is_revoked: false })
    }

    fn file_id(&self, name: &str) -> Result<FileId> {
        Ok(FileId::of(&self.path(name)?)?)
    }

    fn hash(&self, name: &str) -> Result<String> {
        Ok(blake3::hash(&self.stored(name)?.unwrap_or_default()).to_string())
    }
}

/// Empty, if it cannot be read.
fn read_list(path: &Path) -> Vec<Original> {
    parse_list(path).unwrap_or_default()
}

fn parse_list(path: &Path) -> Option<Vec<Original>> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

fn write_list(path: &Path, files: &[Original]) -> Result<()> {
    Ok(splitmesh_durable::replace(path, Access::Private, &serde_json::to_vec(files)?)?)
}
