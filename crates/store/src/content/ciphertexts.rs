//! What rows name in the file of bodies, for those who copy it, check it or move it.

use super::bodies::{Extent, Source, StoredContent, sealed_chunks};
use crate::cipher::Cipher;
use crate::database::Database;
use crate::tables::documents::{Document, Place};
use crate::tables::rows::{Filed, InboxRow, OutboxRow};
use crate::{Error, Result};
use splitmesh_protocol::{Incarnation, MessageId};
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::ops::Range;

/// Rows in memory at once.
const PAGE: usize = 512;
const READ_TRIES: usize = 3;

/// Sealed bytes that lie together.
#[derive(Clone, Copy)]
pub struct Ciphertext {
    pub body: Extent,
    /// For a message's own content.
    envelope_len: Option<u16>,
}

impl From<Extent> for Ciphertext {
    fn from(body: Extent) -> Self {
        Self { body, envelope_len: None }
    }
}

impl From<StoredContent> for Ciphertext {
    fn from(content: StoredContent) -> Self {
        Self { body: content.body(), envelope_len: Some(content.envelope_len()) }
    }
}

impl Ciphertext {
    pub(super) fn chunks(self) -> impl Iterator<Item = (u64, Range<usize>)> {
        sealed_chunks(self.body.len as usize, self.envelope_len)
    }

    fn content(self) -> Option<StoredContent> {
        self.envelope_len.map(|len| StoredContent::new(self.body, len))
    }

    pub fn bytes(self) -> Range<u64> {
        self.content().map_or(self.body.bytes(), StoredContent::bytes)
    }

    pub fn has_lengths_of(self, other: Self) -> bool {
        (self.body.len, self.envelope_len) == (other.body.len, other.envelope_len)
    }

    /// Its stored bytes, in which what cannot be read is zeros. If they are sound, also its body and envelope.
    pub fn read(self, file: &File, cipher: &Cipher) -> (Vec<u8>, Option<[Vec<u8>; 2]>) {
        let what = format_args!("a ciphertext");
        let read = || self.read_mended(file, cipher, what);
        let is_final = |(_, outcome): &(_, Result<()>)| !matches!(outcome, Err(Error::Io(_)));
        let (sealed, _) = (1..READ_TRIES).map(|_| read()).find(is_final).unwrap_or_else(read);
        let source = Source::Memory { bytes: &sealed, start: self.bytes().start };
        let envelope = self.content().map_or(Ok(Vec::new()), |content| source.open_envelope(cipher, content, what));
        let opened = source.open_body(cipher, self.body, what).ok().zip(envelope.ok());
        (sealed, opened.map(Into::into))
    }
}

/// What a ciphertext holds. Members that agree have the same bytes for one subject.
#[derive(Clone, PartialEq)]
pub enum Subject {
    Outgoing(MessageId),
    SharedBody(MessageId),
    /// With its sharing.
    Key(MessageId, Incarnation, u8),
    Incoming(MessageId),
    Document(String),
}

impl fmt::Display for Subject {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Outgoing(id) | Self::SharedBody(id) => write!(out, "sent message {id}"),
            Self::Key(id, ..) => write!(out, "the key of sent message {id}"),
            Self::Incoming(id) => write!(out, "received message {id}"),
            Self::Document(name) => write!(out, "document {name}"),
        }
    }
}

/// Says where a ciphertext is to lie from now on.
type Mover<'a> = dyn FnMut(&Subject, Ciphertext) -> Result<Extent> + 'a;

trait HasCiphertexts: Filed {
    /// In SQL.
    const HAS_ANY: &str = "1";

    fn move_ciphertexts(&mut self, mover: &mut Mover) -> Result<()>;
}

fn move_content(content: &mut StoredContent, subject: Subject, mover: &mut Mover) -> Result<()> {
    mover(&subject, (*content).into()).map(|body| *content = StoredContent::new(body, content.envelope_len()))
}

fn move_bytes(body: &mut Extent, subject: Subject, mover: &mut Mover) -> Result<()> {
    mover(&subject, (*body).into()).map(|moved| *body = moved)
}

impl HasCiphertexts for OutboxRow {
    const HAS_ANY: &str = "queue IS NOT NULL";

    fn move_ciphertexts(&mut self, mover: &mut Mover) -> Result<()> {
        let id = self.message.id;
        if self.content == StoredContent::default() {
            return Ok(());
        }
        move_content(&mut self.content, Subject::Outgoing(id), mover)?;
        self.shared_body.iter_mut().try_for_each(|body| move_bytes(body, Subject::SharedBody(id), mover))?;
        let Some(crate::tables::rows::StoredKeying { key: Some(key), sharing, .. }) = &mut self.keying else {
            return Ok(());
        };
        move_bytes(key, Subject::Key(id, *sharing, self.message.rescues), mover)
    }
}

impl HasCiphertexts for InboxRow {
    fn move_ciphertexts(&mut self, mover: &mut Mover) -> Result<()> {
        move_content(&mut self.content, Subject::Incoming(self.message.id), mover)
    }
}

impl HasCiphertexts for Document {
    fn move_ciphertexts(&mut self, mover: &mut Mover) -> Result<()> {
        let Place::InBodies(body) = &mut self.place else { return Ok(()) };
        move_bytes(body, Subject::Document(self.name.clone()), mover)
    }
}

impl Database {
    /// Asks once for each ciphertext, and rewrites the rows of those that have moved. It leaves out the catalog's blobs.
    pub fn move_ciphertexts(&self, mut place: impl FnMut(&Subject, Ciphertext) -> Result<Extent>) -> Result<()> {
        let mut shared = BTreeMap::new();
        let mut mover = |subject: &Subject, ciphertext: Ciphertext| match subject {
            _ if ciphertext.body.is_placed() => Ok(ciphertext.body),
            Subject::SharedBody(_) => {
                let start = ciphertext.bytes().start;
                let moved = shared.get(&start).copied().map_or_else(|| place(subject, ciphertext), Ok)?;
                Ok(*shared.entry(start).or_insert(moved))
            }
            _ => place(subject, ciphertext),
        };
        self.move_ciphertexts_of::<OutboxRow>(&mut mover)?;
        self.move_ciphertexts_of::<InboxRow>(&mut mover)?;
        self.move_ciphertexts_of::<Document>(&mut mover)
    }

    pub fn visit_ciphertexts(&self, mut visit: impl FnMut(&Subject, Ciphertext)) -> Result<()> {
        self.move_ciphertexts(|subject, ciphertext| {
            visit(subject, ciphertext);
            Ok(ciphertext.body)
        })
    }

    fn move_ciphertexts_of<T: HasCiphertexts>(&self, mover: &mut Mover) -> Result<()> {
        let (table, has_any) = (T::TABLE, T::HAS_ANY);
        let read = format!("SELECT rowid, row FROM {table} WHERE rowid >= ? AND {has_any} ORDER BY rowid LIMIT {PAGE}");
        let (write, mut from) = (format!("UPDATE {table} SET row = ? WHERE rowid = ?"), Some(i64::MIN));
        while let Some(first) = from.take() {
            let page: rusqlite::Result<Vec<(i64, Vec<u8>)>> =
                self.prepare_cached(&read)?.query_map([first], |row| row.try_into())?.collect();
            for (key, sealed) in page? {
                from = key.max(first).checked_add(1);
                let (mut row, mut has_moved) = (self.cipher.unseal::<T>(&sealed, T::WHAT)?, false);
                row.move_ciphertexts(&mut |subject, ciphertext| {
                    mover(subject, ciphertext).inspect(|to| has_moved |= *to != ciphertext.body)
                })?;
                if has_moved {
                    self.change(&write, (self.cipher.seal(&row), key))?;
                }
            }
        }
        Ok(())
    }

    /// `None` unless this store's own file has it.
    pub fn ciphertext_of(&self, wanted: &Subject) -> Result<Option<Ciphertext>> {
        let mut found = None;
        let look = &mut |subject: &Subject, ciphertext: Ciphertext| {
            found = found.or((subject == wanted && !ciphertext.body.is_placed()).then_some(ciphertext));
            Ok(ciphertext.body)
        };
        match wanted {
            Subject::Outgoing(id) | Subject::SharedBody(id) | Subject::Key(id, ..) => {
                self.sent(*id)?.map(|mut row| row.move_ciphertexts(look))
            }
            Subject::Incoming(id) => self.in_inbox(*id)?.map(|mut row| row.move_ciphertexts(look)),
            Subject::Document(name) => self.document(name)?.map(|mut row| row.move_ciphertexts(look)),
        };
        Ok(found)
    }
}
