//! Named byte strings that the staff page keeps: drafts, sent copies and marks. The protocol knows nothing of them.

use super::rows::Filed;
use crate::cipher::Cipher;
use crate::content::bodies::{BodyFile, Extent};
use crate::content::parity;
use crate::database::Database;
use crate::{Commit, Result, Store};
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::store::{Refusal, Tables};
use std::ops::Range;

/// A mark is not worth a block of its own. Anything longer could be someone's words, which must be erased.
const LONGEST_IN_ROW: usize = 24;

/// The kinds that the store must tell apart: a letter, the record that it was sent, a chunk of an attached file, and a
/// removal that can still be undone.
pub const LETTER_PREFIX: &str = "letter/";
pub const DISPATCH_PREFIX: &str = "dispatch/";
pub const FILE_PREFIX: &str = "file/";
pub const REMOVED_PREFIX: &str = "removed/";

pub fn fits_in_row(name: &str, bytes: &[u8]) -> bool {
    bytes.len() <= LONGEST_IN_ROW && !name.starts_with(FILE_PREFIX)
}

/// `None` deletes.
pub type DocumentEdit = (String, Option<Vec<u8>>);

#[derive(Serialize, Deserialize, PartialEq)]
pub struct Document {
    pub name: String,
    pub place: Place,
}

#[derive(Serialize, Deserialize, PartialEq)]
pub enum Place {
    InRow(Vec<u8>),
    InBodies(Extent),
}

impl Document {
    pub fn stored_bytes(&self) -> Option<Range<u64>> {
        if let Place::InBodies(extent) = self.place { Some(extent.bytes()) } else { None }
    }

    pub fn stored_len(&self) -> u64 {
        if let Place::InBodies(extent) = self.place { extent.len.into() } else { 0 }
    }

    pub fn read(&self, bodies: &BodyFile) -> Result<Vec<u8>> {
        match &self.place {
            Place::InRow(bytes) => Ok(bytes.clone()),
            Place::InBodies(extent) => bodies.read(*extent, format_args!("a document")),
        }
    }
}

impl Filed for Document {
    const TABLE: &str = "documents";
    const INSERT: &str = "INSERT INTO documents VALUES (?, ?)";
    const WHAT: &str = "a document";

    fn columns(&self, cipher: &Cipher) -> Vec<Value> {
        vec![name_column(cipher, &self.name).into()]
    }
}

fn name_column(cipher: &Cipher, name: &str) -> i64 {
    cipher.blind("document", &name)
}

impl Database {
    pub fn notes(&self, bodies: &BodyFile, prefix: &str) -> Result<Vec<(String, Vec<u8>)>> {
        let mut found = Vec::new();
        self.visit(|document: Document| {
            let name = document.name.strip_prefix(prefix).map(str::to_owned);
            found.extend(name.and_then(|name| Some((name, document.read(bodies).ok()?))));
        })?;
        Ok(found)
    }

    pub fn document(&self, name: &str) -> Result<Option<Document>> {
        let (sql, params) = ("SELECT row FROM documents WHERE name = ?", [name_column(&self.cipher, name)]);
        self.find(sql, params, Document::WHAT, |document: &Document| document.name == name)
    }
}

impl crate::Reader {
    /// The readable documents whose names begin so, by the rest of their names.
    pub fn notes(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>> {
        self.db.notes(&self.bodies, prefix)
    }
}

impl Store {
    /// Those from before it went back, any of which may have been undone since.
    pub fn take_back_old_removals(&mut self) -> Result<()> {
        if !self.is_newly_old {
            return Ok(());
        }
        let (names, mut commit) = (self.reader()?.document_names(REMOVED_PREFIX)?, self.begin()?);
        names.iter().try_for_each(|name| commit.put_document(name, None))?;
        commit.finish().map(drop)
    }
}

impl Commit<'_> {
    /// `None` is the hash of no note.
    pub fn note_has_hash(&self, name: &str, hash: Option<[u8; 32]>) -> Result<bool> {
        Ok(match self.store.db.document(name)?.map(|document| document.place) {
            None => hash.is_none(),
            Some(Place::InRow(bytes)) => hash == Some(blake3::hash(&bytes).into()),
            // Only version 0.3 put notes there, which not every member can read. So it has not been rewritten.
            Some(Place::InBodies(_)) => hash.is_some(),
        })
    }

    /// Makes all of the edits, or refuses all. Deleting needs no room.
    pub fn edit_documents(&mut self, edits: &[DocumentEdit]) -> Result<Option<Refusal>> {
        self.repeated_bodies = Default::default();
        let added = edits
            .iter()
            .filter_map(|(_, bytes)| Some((bytes.as_ref()?.len() + parity::LEN) as u64))
            .reduce(|a, b| a + b);
        if let Some(cause) = added.map(|bytes| self.lacks_room(bytes)).transpose()?.flatten() {
            return Ok(Some(Refusal::NoRoom(cause)));
        }
        let mut added = 0..;
        for (name, bytes) in edits {
            let place = bytes.iter().zip(&mut added).next().map(|(bytes, nth)| self.write_document(nth, name, bytes));
            self.put_document(name, place.transpose()?)?;
        }
        Ok(None)
    }

    fn write_document(&mut self, nth: usize, name: &str, bytes: &[u8]) -> Result<Place> {
        let short = match self.store.is_replica() {
            true => self.staged.inline(nth)?,
            false => fits_in_row(name, bytes).then(|| bytes.to_vec()),
        };
        Ok(match short {
            Some(bytes) => Place::InRow(bytes),
            None => Place::InBodies(self.write_bytes(nth, bytes.to_vec().into())?),
        })
    }

    /// Notes hold nobody's words. So they need no room, and lie in their rows, where every member has them.
    pub fn edit_notes(&mut self, edits: &[DocumentEdit]) -> Result<()> {
        edits.iter().try_for_each(|(name, bytes)| self.put_document(name, bytes.clone().map(Place::InRow)))
    }

    /// `None` deletes.
    pub(crate) fn put_document(&mut self, name: &str, place: Option<Place>) -> Result<()> {
        if let Some(old) = self.store.db.document(name)? {
            self.execute("DELETE FROM documents WHERE name = ?", [name_column(&self.store.db.cipher, name)])?;
            self.freed.extend(old.stored_bytes());
            self.totals.documents -= 1;
            // Version 0.6 put short files there.
            self.store.has_erased_rows |= old.stored_bytes().is_none() && name.starts_with(FILE_PREFIX);
        }
        if let Some(place) = place {
            self.store.db.insert(&Document { name: name.into(), place })?;
            self.totals.documents += 1;
        }
        Ok(())
    }
}
