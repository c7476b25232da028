//! The entries of a backup, and the digest over them.

use crate::cipher::{Cipher, encode};
use crate::content::parity;
use crate::database::{self, for_each};
use crate::{Error, Result};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Row};
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};

const MAGIC: &[u8; 16] = b"splitmesh backup";
const MAX_ENTRY: usize = 4 << 20;
const CHUNK: usize = 256 << 10;

/// It is stored by position, so new variants go at the end. A table is named by its place in the schema.
#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    /// In the history's tables, it replaces any earlier one with its primary key.
    Row {
        table: usize,
        #[serde(borrow)]
        columns: Vec<Column<'a>>,
    },
    Content {
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The digest of all that came before.
    End([u8; 32]),
    /// The row of the history with this primary key has gone since it was sent.
    Deleted { table: usize, key: Vec<i64> },
    /// Only if it lacks anything.
    Lacks(Lacks),
    /// The spans of old history that a snapshot's taker must fetch.
    LeftOut(splitmesh_protocol::Ranges),
    /// A sealed [`Colophon`], just before the end. Since format 7.
    Colophon(#[serde(with = "serde_bytes")] &'a [u8]),
    /// As `Content`, and its reader adds the parity.
    StrippedContent {
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
}

/// Binds all entries of a backup together, under the store's key.
#[derive(Serialize, Deserialize)]
pub struct Colophon {
    /// Of all that came before.
    pub digest: [u8; 32],
    /// Only from version 0.7, whose plain offices kept their scoped tokens outside the store: the name and id of each.
    pub tokens: Vec<String>,
}

/// Ends the sealed totals of a backup that has a colophon, so that it cannot pass for one of an earlier format.
pub const HAS_COLOPHON: [u8; 16] = *b"has its colophon";

/// What a backup's maker found damaged, or could not read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lacks {
    /// Bodies, keys and documents.
    pub content: u64,
    /// Stretches of the tables of settled mail, of ledgers and of idempotency keys.
    pub history: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Column<'a> {
    Integer(i64),
    Blob(#[serde(with = "serde_bytes")] &'a [u8]),
    Null,
}

impl Column<'_> {
    pub fn value(&self) -> ValueRef<'_> {
        match *self {
            Self::Integer(value) => ValueRef::Integer(value),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
            Self::Null => ValueRef::Null,
        }
    }
}

/// Entries gather in memory until they are sent, so that a transaction need not wait for a slow reader.
pub struct EntryWriter<W> {
    pub out: W,
    digest: blake3::Hasher,
    unsent: Vec<u8>,
}

impl<W: Write> EntryWriter<W> {
    pub fn new(out: W, format: u32) -> Self {
        let unsent = [&MAGIC[..], &format.to_be_bytes()].concat();
        Self { out, digest: new_digest(format), unsent }
    }

    pub fn add(&mut self, entry: &Entry) {
        let bytes = encode(entry);
        self.digest.update(&bytes);
        self.unsent.extend((bytes.len() as u32).to_be_bytes());
        self.unsent.extend(bytes);
    }

    pub fn add_row(&mut self, table: usize, row: &Row) -> Result<()> {
        let columns = (0..row.as_ref().column_count()).map(|at| match row.get_ref(at)? {
            ValueRef::Null => Ok(Column::Null),
            ValueRef::Integer(value) => Ok(Column::Integer(value)),
            value => Ok(Column::Blob(value.as_blob().unwrap_or_default())),
        });
        columns.collect::<Result<_>>().map(|columns| self.add(&Entry::Row { table, columns }))
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn send(&mut self) -> io::Result<()> {
        self.out.write_all(&self.unsent).map(|()| self.unsent.clear())
    }

    pub fn send_entry(&mut self, entry: &Entry) -> io::Result<()> {
        self.add(entry);
        self.send()
    }

    pub fn send_table(
        &mut self,
        db: &Connection,
        table: usize,
        name: &str,
        mut check: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        for_each(db, &format!("SELECT * FROM {name}"), [], |row| {
            check(row)?;
            self.add_row(table, row)?;
            Ok(self.send()?)
        })
    }

    pub fn send_content(&mut self, start: u64, sealed: &[u8]) -> io::Result<()> {
        if let Some(bytes) = parity::strip(sealed) {
            return self.send_entry(&Entry::StrippedContent { offset: start, bytes });
        }
        let mut chunks = (start..).step_by(CHUNK).zip(sealed.chunks(CHUNK));
        chunks.try_for_each(|(offset, bytes)| self.send_entry(&Entry::Content { offset, bytes }))
    }

    pub fn finish(mut self, lacks: Lacks, colophon: Option<&Cipher>) -> io::Result<()> {
        if lacks != Lacks::default() {
            self.add(&Entry::Lacks(lacks));
        }
        if let Some(cipher) = colophon {
            self.add(&Entry::Colophon(
                &cipher.seal(&Colophon { digest: self.digest.finalize().into(), tokens: Vec::new() }),
            ));
        }
        self.send_entry(&Entry::End(self.digest.finalize().into()))?;
        self.out.flush()
    }
}

fn read(backup: &mut impl Read, bytes: &mut [u8]) -> Result<()> {
    match backup.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(damaged_backup()),
        read => Ok(read?),
    }
}

fn read_number(backup: &mut impl Read) -> Result<u32> {
    let mut number = [0; 4];
    read(backup, &mut number).map(|()| u32::from_be_bytes(number))
}

pub fn read_format(backup: &mut impl Read) -> Result<u32> {
    let mut magic = [0; MAGIC.len()];
    read(backup, &mut magic)?;
    if magic != *MAGIC {
        return Err(Error::Backup("this is not a splitmesh backup".into()));
    }
    let format = read_number(backup)?;
    database::check_format(format).map(|()| format)
}

/// `visit` has each with the digest of those before it.
pub fn read_entries(
    mut backup: impl Read,
    format: u32,
    mut visit: impl FnMut(Entry, &blake3::Hasher) -> Result<()>,
) -> Result<()> {
    let (mut digest, mut bytes) = (new_digest(format), Vec::new());
    loop {
        bytes.resize((read_number(&mut backup)? as usize).min(MAX_ENTRY), 0);
        read(&mut backup, &mut bytes)?;
        match postcard::from_bytes(&bytes).map_err(|_| damaged_backup())? {
            end @ Entry::End(expected) if digest.finalize() == expected => return visit(end, &digest),
            Entry::End(_) => return Err(damaged_backup()),
            entry => visit(entry, &digest)?,
        }
        digest.update(&bytes);
    }
}

pub fn damaged_backup() -> Error {
    Error::Backup("the backup is cut short or altered: use another copy".into())
}

/// Since format 2 it covers the format's number too, so that no format passes for another.
fn new_digest(format: u32) -> blake3::Hasher {
    let mut digest = blake3::Hasher::new();
    if format > 1 {
        digest.update(&format.to_be_bytes());
    }
    digest
}
