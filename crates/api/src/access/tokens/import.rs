//! Takes in, once for each store, the files in which an office of one machine kept its tokens up to version 0.7.

use super::changes::{Change, random_hex};
use super::{
    DOCUMENT_PREFIX, ENDED_PREFIX, LEAVER_PREFIX, REVOKED_PREFIX, Record, STANDING, Standing, Tokens, check_name,
    document_of, leaver_mark, name_of, owner_of,
};
use crate::mail::letter::{Document, Stored};
use crate::mail::marks::Ownerless;
use anyhow::{Context, Result};
use serde::Deserialize;
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_node::runtime::Precondition;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Version 0.7 kept this list both in the folder and in `data`.
const IN_USE: &str = "tokens-in-use";
/// Waits in the folder from a restore until the import.
const IN_BACKUP: &str = "tokens-in-backup";
/// From version 0.7 on, it begins a record's first line, which has the hash of the rest.
const CHECKSUM: &str = "# BLAKE3 ";

/// A backup of a plain office of version 0.7 has no tokens, but lists their owners and the names that were a person's.
pub fn keep_listed_in_backup(folder: &Folder, listed: Option<&[String]>) -> Result<()> {
    let path = folder.path().join(IN_BACKUP);
    match listed {
        Some(listed) => Ok(splitmesh_durable::replace(&path, Access::Private, &serde_json::to_vec(listed)?)?),
        None => erase(&path),
    }
}

#[derive(Deserialize)]
struct InUse {
    /// Of the token's file.
    hash: String,
    /// `None` if that was damaged.
    owner: Option<String>,
    is_revoked: bool,
}

/// All that the files say. One that is damaged or cannot be read says nothing.
#[derive(Default)]
struct Files {
    /// By name, each with its file's hash.
    records: BTreeMap<String, (Record, String)>,
    first_revoked: BTreeMap<String, Record>,
    persons: BTreeSet<String>,
    ended: BTreeSet<String>,
    /// The owners of the tokens that the store had, if that is known.
    owners: Option<BTreeSet<String>>,
    /// The hashes of the files that version 0.7 was using, if it has run.
    in_use: Option<BTreeSet<String>>,
}

impl Files {
    fn read(folder: &Folder) -> Result<Self> {
        let mut files = Self::default();
        for (path, stem, extension) in token_files(folder)? {
            match &*extension {
                "toml" => files.records.extend(read_record(&path).map(|record| (stem, record))),
                "revoked" => files.first_revoked.extend(read_record(&path).map(|(record, _)| (stem, record))),
                "left" => drop(files.persons.insert(stem)),
                _ => drop(files.ended.insert(stem)),
            }
        }
        let twin_path = folder.data_path().join(IN_USE);
        let [list, twin]: [Option<Vec<InUse>>; 2] = [&folder.path().join(IN_USE), &twin_path].map(|it| read_json(it));
        let revoked = list.iter().chain(&twin).flatten().filter(|it| it.is_revoked);
        files.ended.extend(revoked.filter_map(|it| it.owner.clone()));
        // A twin that could not be kept up to date was emptied.
        let living = twin.as_ref().or(list.as_ref()).into_iter().flatten().filter(|it| !it.is_revoked);
        files.in_use = twin_path.exists().then(|| living.clone().map(|it| it.hash.clone()).collect());
        files.owners = twin.is_some().then(|| living.filter_map(|it| it.owner.clone()).collect());
        if let Some(listed) = read_json::<Vec<String>>(&folder.path().join(IN_BACKUP)) {
            files.persons.extend(listed.iter().filter_map(|it| Some(it.strip_prefix(LEAVER_PREFIX)?.to_owned())));
            files.owners = Some(listed.into_iter().filter(|it| !it.starts_with(LEAVER_PREFIX)).collect());
        }
        Ok(files)
    }

    /// Before version 0.7 only the record of a name's first revoked token shows its revocation.
    fn is_revoked(&self, name: &str, record: &Record) -> bool {
        let first = self.first_revoked.get(name).and_then(|first| first.sha256);
        self.ended.contains(&owner_of(name, record.id.as_deref()))
            || first.zip(record.sha256).is_some_and(|(first, digest)| first.matches(&digest))
    }
}

impl Tokens {
    pub(super) fn import(&self) -> Result<Change> {
        if self.is_member || self.reader.lock().document(STANDING)?.is_some() {
            return Ok(Change::default());
        }
        let (files, term) = (Files::read(&self.folder)?, random_hex::<8>()?);
        let mut change = Change { provided: vec![Precondition::new(STANDING.into(), None)], edits: Vec::new() };
        // Members that became a plain office left their records behind, and the files then took their place.
        let documents = self.reader.lock().document_names(DOCUMENT_PREFIX)?;
        change.edits.extend(documents.into_iter().map(|document| (document, None)));
        let mut records = self.records_without_files(&files)?;
        for (name, (record, hash)) in &files.records {
            let is_listed = files.owners.as_ref().is_none_or(|it| it.contains(&owner_of(name, record.id.as_deref())));
            let is_in_use = files.in_use.as_ref().is_none_or(|in_use| in_use.contains(hash));
            let is_better = record.sha256.is_some() || records.get(name).is_none_or(|it| it.sha256.is_none());
            if is_listed && is_better && !self.is_revoked_in(&files, name, record)? {
                let term = if is_in_use { term.clone() } else { String::new() };
                records.insert(name.clone(), Record { term, ..record.clone() });
            }
        }
        records.iter().for_each(|(name, record)| change.put(document_of(name), record));
        files.first_revoked.iter().for_each(|(name, record)| change.put(format!("{REVOKED_PREFIX}{name}"), record));
        change.edits.extend(files.persons.iter().map(|name| leaver_mark(name)));
        files.ended.iter().for_each(|owner| change.end(owner));
        change.put(STANDING.into(), &Standing { term, suspensions: BTreeSet::new() });
        Ok(change)
    }

    /// All are suspended. Where only its owner is known, a record has no secret, and holds its place for its drafts.
    fn records_without_files(&self, files: &Files) -> Result<BTreeMap<String, Record>> {
        let of_owner = |owner: &String| {
            let id = owner.split_once('.').map(|(_, id)| id.to_owned());
            (name_of(owner).to_owned(), Record { id, ..Record::default() })
        };
        let mut found = Vec::from_iter(files.owners.iter().flatten().map(of_owner));
        if files.owners.is_none() && !self.revocations.suspensions()?.is_empty() {
            let of_members = self.reader.lock().notes(DOCUMENT_PREFIX)?;
            found.extend(
                of_members.into_iter().filter_map(|(name, it)| Some((name, serde_json::from_slice(&it).ok()?))),
            );
            if found.is_empty() {
                found.extend(self.latest_writers()?.iter().map(of_owner));
            }
        }
        let mut records = BTreeMap::new();
        for (name, record) in found {
            if check_name(&name).is_ok() && !self.is_revoked_in(files, &name, &record)? {
                records.insert(name, record);
            }
        }
        Ok(records)
    }

    /// For a store from before version 0.7. Of several tokens of one name, all but the last to write were revoked.
    fn latest_writers(&self) -> Result<Vec<String>> {
        let reader = self.reader.lock();
        // Those versions marked the letters of a revoked token, within an hour.
        let ownerless = BTreeMap::from_iter(reader.notes(Ownerless::PREFIX)?);
        let letters = reader.notes(Stored::PREFIX)?.into_iter().filter(|(id, _)| !ownerless.contains_key(id));
        let letters = letters.filter_map(|(_, bytes)| serde_json::from_slice::<Stored>(&bytes).ok());
        let writers = BTreeSet::from_iter(letters.filter_map(|letter| Some((letter.saved_at_ms, letter.owner?))));
        let latest = BTreeMap::from_iter(writers.iter().map(|(_, owner)| (name_of(owner), owner)));
        Ok(latest.into_values().cloned().collect())
    }

    fn is_revoked_in(&self, files: &Files, name: &str, record: &Record) -> Result<bool> {
        let owner = owner_of(name, record.id.as_deref());
        let has_ended = self.reader.lock().document(&format!("{ENDED_PREFIX}{owner}"))?.is_some();
        Ok(has_ended || files.is_revoked(name, record) || self.has_ended_in_folder(&owner)?)
    }

    /// Call it after [`Self::import`] has been committed. Files that are put back later only add revocations.
    pub(super) fn erase_imported_files(&self) -> Result<()> {
        Files::read(&self.folder)?.ended.iter().try_for_each(|owner| self.end_in_folder(owner))?;
        let (dir, files) = (self.folder.path(), token_files(&self.folder)?);
        let lists = [dir.join(IN_USE), dir.join(IN_BACKUP), self.folder.data_path().join(IN_USE)];
        files.into_iter().map(|(path, ..)| path).chain(lists).try_for_each(|path| erase(&path))
    }
}

/// Each `token-STEM.EXTENSION`. The stem is a name, or an owner for the extension `ended`.
fn token_files(folder: &Folder) -> Result<Vec<(PathBuf, String, String)>> {
    let (dir, mut files) = (folder.path(), Vec::new());
    for entry in std::fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
        let file = entry?.file_name();
        let parts = file.to_str().and_then(|file| file.strip_prefix("token-")?.rsplit_once('.'));
        let parts = parts.filter(|(stem, extension)| match *extension {
            "toml" | "revoked" | "left" => check_name(stem).is_ok(),
            "ended" => check_name(name_of(stem)).is_ok(),
            _ => false,
        });
        files.extend(parts.map(|(stem, extension)| (dir.join(&file), stem.to_owned(), extension.to_owned())));
    }
    Ok(files)
}

/// With the file's hash. One bad bit can turn a limit into a comment, so a record must match its checksum.
fn read_record(path: &Path) -> Option<(Record, String)> {
    let parse = |bytes: Vec<u8>| {
        let rest = bytes.splitn(2, |byte| *byte == b'\n').nth(1).unwrap_or_default();
        let checksum = format!("{CHECKSUM}{}\n", blake3::hash(rest));
        let is_sound = !bytes.starts_with(CHECKSUM.as_bytes()) || bytes.starts_with(checksum.as_bytes());
        Some((toml::from_slice(&bytes).ok().filter(|_| is_sound)?, blake3::hash(&bytes).to_string()))
    };
    let record = std::fs::read(path).ok().and_then(parse);
    if record.is_none() {
        tracing::warn!(file = %path.display(), "a token's file is damaged or cannot be read, and is passed over");
    }
    record
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

fn erase(path: &Path) -> Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => (removed.and_then(|()| splitmesh_durable::sync_name(path)))
            .with_context(|| format!("cannot remove {}", path.display())),
    }
}
