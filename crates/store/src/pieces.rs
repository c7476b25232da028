//! What rows name in the file of bodies, for those who copy it, check it or move it.

use crate::Result;
use crate::bodies::{Extent, Source, StoredContent};
use crate::cipher::Cipher;
use crate::database::Database;
use crate::documents::{Document, Place};
use crate::rows::{Filed, InboxRow, OutboxRow};
use splitmesh_protocol::{Incarnation, MessageId};
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// Rows in memory at once.
const PAGE: usize = 512;
const READ_TRIES: usize = 3;

/// Sealed bytes that lie together.
#[derive(Clone, Copy)]
pub struct Piece {
    pub body: Extent,
    /// For a message's own content.
    envelope_len: Option<u16>,
}

impl Piece {
    fn content(self) -> Option<StoredContent> {
        self.envelope_len.map(|len| StoredContent::new(self.body, len))
    }

    pub fn bytes(self) -> Range<u64> {
        self.content().map_or(self.body.bytes(), StoredContent::bytes)
    }

    pub fn has_lengths_of(self, other: Self) -> bool {
        (self.body.len, self.envelope_len) == (other.body.len, other.envelope_len)
    }

    /// Its sealed bytes, in which what cannot be read is zeros. If they are sound, also its body and envelope.
    pub fn read(self, file: &File, cipher: &Cipher) -> (Vec<u8>, Option<[Vec<u8>; 2]>) {
        let Range { start, end } = self.bytes();
        let (mut sealed, what) = (vec![0; (end - start) as usize], format_args!("a piece"));
        let _ = (0..READ_TRIES).any(|_| file.read_exact_at(&mut sealed, start).is_ok());
        let source = Source::Memory { bytes: &sealed, start };
        let envelope = self.content().map_or(Ok(Vec::new()), |content| source.open_envelope(cipher, content, what));
        let opened = source.open_body(cipher, self.body, what).ok().zip(envelope.ok());
        (sealed, opened.map(Into::into))
    }
}

/// What a piece holds. Members that agree have the same bytes for one subject.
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

/// Says where a piece is to lie from now on.
type Mover<'a> = dyn FnMut(&Subject, Piece) -> Result<Extent> + 'a;

trait HasPieces: Filed {
    /// In SQL.
    const HAS_ANY: &str = "1";

    fn move_pieces(&mut self, mover: &mut Mover) -> Result<()>;
}

fn move_content(content: &mut StoredContent, subject: Subject, mover: &mut Mover) -> Result<()> {
    let piece = Piece { body: content.body(), envelope_len: Some(content.envelope_len()) };
    mover(&subject, piece).map(|body| *content = StoredContent::new(body, content.envelope_len()))
}

fn move_bytes(body: &mut Extent, subject: Subject, mover: &mut Mover) -> Result<()> {
    mover(&subject, Piece { body: *body, envelope_len: None }).map(|moved| *body = moved)
}

impl HasPieces for OutboxRow {
    const HAS_ANY: &str = "queue IS NOT NULL";

    fn move_pieces(&mut self, mover: &mut Mover) -> Result<()> {
        let id = self.message.id;
        if self.content == StoredContent::default() {
            return Ok(());
        }
        move_content(&mut self.content, Subject::Outgoing(id), mover)?;
        self.shared_body.iter_mut().try_for_each(|body| move_bytes(body, Subject::SharedBody(id), mover))?;
        let Some(crate::rows::StoredKeying { key: Some(key), sharing, .. }) = &mut self.keying else { return Ok(()) };
        move_bytes(key, Subject::Key(id, *sharing, self.message.rescues), mover)
    }
}

impl HasPieces for InboxRow {
    fn move_pieces(&mut self, mover: &mut Mover) -> Result<()> {
        move_content(&mut self.content, Subject::Incoming(self.message.id), mover)
    }
}

impl HasPieces for Document {
    fn move_pieces(&mut self, mover: &mut Mover) -> Result<()> {
        let Place::InBodies(body) = &mut self.place else { return Ok(()) };
        move_bytes(body, Subject::Document(self.name.clone()), mover)
    }
}

impl Database {
    /// Asks once for each piece, and rewrites the rows of those that have moved. It leaves out the catalog's blobs.
    pub fn move_pieces(&self, mut place: impl FnMut(&Subject, Piece) -> Result<Extent>) -> Result<()> {
        let mut shared = BTreeMap::new();
        let mut mover = |subject: &Subject, piece: Piece| match subject {
            _ if piece.body.is_placed() => Ok(piece.body),
            Subject::SharedBody(_) => {
                let start = piece.bytes().start;
                let moved = shared.get(&start).copied().map_or_else(|| place(subject, piece), Ok)?;
                Ok(*shared.entry(start).or_insert(moved))
            }
            _ => place(subject, piece),
        };
        self.move_pieces_of::<OutboxRow>(&mut mover)?;
        self.move_pieces_of::<InboxRow>(&mut mover)?;
        self.move_pieces_of::<Document>(&mut mover)
    }

    pub fn visit_pieces(&self, mut visit: impl FnMut(&Subject, Piece)) -> Result<()> {
        self.move_pieces(|subject, piece| {
            visit(subject, piece);
            Ok(piece.body)
        })
    }

    fn move_pieces_of<T: HasPieces>(&self, mover: &mut Mover) -> Result<()> {
        let (table, has_any) = (T::TABLE, T::HAS_ANY);
        let read = format!("SELECT rowid, row FROM {table} WHERE rowid >= ? AND {has_any} ORDER BY rowid LIMIT {PAGE}");
        let (write, mut from) = (format!("UPDATE {table} SET row = ? WHERE rowid = ?"), Some(i64::MIN));
        while let Some(first) = from.take() {
            let page: rusqlite::Result<Vec<(i64, Vec<u8>)>> =
                self.prepare_cached(&read)?.query_map([first], |row| row.try_into())?.collect();
            for (key, sealed) in page? {
                from = key.max(first).checked_add(1);
                let (mut row, mut has_moved) = (self.cipher.unseal::<T>(&sealed, T::WHAT)?, false);
                row.move_pieces(&mut |subject, piece| {
                    mover(subject, piece).inspect(|to| has_moved |= *to != piece.body)
                })?;
                if has_moved {
                    self.change(&write, (self.cipher.seal(&row), key))?;
                }
            }
        }
        Ok(())
    }

    /// `None` unless this store's own file has it.
    pub fn piece_of(&self, wanted: &Subject) -> Result<Option<Piece>> {
        let mut found = None;
        let look = &mut |subject: &Subject, piece: Piece| {
            found = found.or((subject == wanted && !piece.body.is_placed()).then_some(piece));
            Ok(piece.body)
        };
        match wanted {
            Subject::Outgoing(id) | Subject::SharedBody(id) | Subject::Key(id, ..) => {
                self.sent(*id)?.map(|mut row| row.move_pieces(look))
            }
            Subject::Incoming(id) => self.in_inbox(*id)?.map(|mut row| row.move_pieces(look)),
            Subject::Document(name) => self.document(name)?.map(|mut row| row.move_pieces(look)),
        };
        Ok(found)
    }
}
