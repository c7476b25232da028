//! Erases items, and the files that no letter uses.

use super::letter::{Document, Stored, USE_PREFIX};
use super::marks::{Dismissed, Read, Removed, SentAgain};
use super::state::Mail;
use crate::error::{Error, Result};
use crate::types::DISCARDED;
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Command;
use splitmesh_store::FILE_PREFIX;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Items, with their messages in the inbox.
#[derive(Default)]
pub struct Erasure {
    items: Vec<String>,
    opened: Vec<MessageId>,
    unopened: Vec<MessageId>,
}

impl Erasure {
    pub fn add_letter(&mut self, id: &str) {
        self.items.push(id.to_owned());
    }

    pub fn add_received(&mut self, id: &str, messages: Vec<MessageId>, is_unread: bool) {
        self.items.push(id.to_owned());
        if is_unread { &mut self.unopened } else { &mut self.opened }.extend(messages);
    }

    /// Needs no free disk. Returns the prefixes of the files that the letters had.
    pub async fn run(self, mail: &Arc<Mail>) -> Result<Vec<String>> {
        let (Self { items, opened, unopened }, office) = (self, &mail.api.office);
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let ids = items.clone();
        let released = mail.aside(move |_, office| Ok(files_of(office, ids.iter().map(String::as_str))?.0)).await?;
        if !unopened.is_empty() {
            let command = Command::Reject(unopened, DISCARDED.into());
            office.apply(command).await?.map_err(|refusal| Error::refused(refusal, office))?;
        }
        if !opened.is_empty() {
            office.collect(opened).await?.map_err(|refusal| Error::refused(refusal, office))?;
        }
        let deletions = [Stored::delete, Read::delete, Dismissed::delete, Removed::delete, SentAgain::delete];
        mail.write(items.iter().flat_map(|id| deletions.map(|delete| delete(id))).collect()).await?;
        mail.tell_catalog(move |catalog, _| Ok(items.iter().try_for_each(|id| catalog.index.forget(id))?)).await?;
        Ok(released.into_iter().collect())
    }
}

/// The prefixes of these letters' files, and whether all could be read.
fn files_of<'a>(office: &Handle, ids: impl Iterator<Item = &'a str>) -> Result<(BTreeSet<String>, bool)> {
    let (mut prefixes, mut are_all_read) = (BTreeSet::new(), true);
    for id in ids {
        match Stored::load_if_sound(office, id)? {
            Some(stored) => prefixes.extend(stored.letter.files.iter().map(|file| stored.file_prefix(file))),
            None => are_all_read = false,
        }
    }
    Ok((prefixes, are_all_read))
}

/// The prefixes of the stored files that no letter is known to use, and whether all letters could be read. One that
/// cannot may be of 0.4, which noted no uses.
pub fn unused_files<'a>(office: &Handle, names: &'a [String]) -> Result<(BTreeSet<&'a str>, bool)> {
    let letters = BTreeSet::from_iter(Stored::ids(names));
    let (mut used, are_all_read) = files_of(office, letters.iter().copied())?;
    let uses = names.iter().filter_map(|name| use_in(name)).filter(|(letter, _)| letters.contains(letter));
    used.extend(uses.map(|(_, prefix)| prefix.to_owned()));
    Ok((names.iter().filter_map(|name| file_in(name)).filter(|prefix| !used.contains(*prefix)).collect(), are_all_read))
}

/// Leaves those that another letter uses.
pub async fn erase_released_files(mail: &Arc<Mail>, released: Vec<String>) -> Result<()> {
    let find = move |_: &Mail, office: &Handle| {
        let (names, released) = (office.reader().document_names("")?, BTreeSet::from_iter(released));
        let (letters, unused) = (BTreeSet::from_iter(Stored::ids(&names)), unused_files(office, &names)?.0);
        let is_needless = |name: &&String| match use_in(name) {
            Some((letter, _)) => !letters.contains(letter),
            None => file_in(name).is_some_and(|prefix| unused.contains(prefix) && released.contains(prefix)),
        };
        Ok(Vec::from_iter(names.iter().filter(is_needless).map(|name| (name.clone(), None))))
    };
    let deletions = mail.aside(find).await?;
    if deletions.is_empty() { Ok(()) } else { mail.write(deletions).await }
}

/// The prefix of the file that this is a chunk of.
fn file_in(name: &str) -> Option<&str> {
    name.starts_with(FILE_PREFIX).then(|| name.trim_end_matches(char::is_numeric))
}

/// The letter and the file's prefix.
fn use_in(name: &str) -> Option<(&str, &str)> {
    name.strip_prefix(USE_PREFIX)?.split_once('/')
}
