//! Takes the content out of an entry before it is proposed, and finds it again by its slot when the entry is applied.
//!
//! Each body, key and document has one slot, in the order of the entry's commands.

use super::label::Label;
use crate::cipher::{Cipher, random};
use crate::content::bodies::{Extent, seal};
use crate::content::parity;
use crate::content::repeated_bodies::{RepeatedBodies, address};
use crate::tables::documents::fits_in_row;
use crate::{DocumentEdit, Error, Result};
use serde::{Deserialize, Serialize};
use splitmesh_placement::{MemberId, Write, Written};
use splitmesh_protocol::store::{Command, Content, Secret, with_secrets};
use splitmesh_sharing::Envelope;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// Where one body, key or document of an entry went. Blobs go by their place in the entry's manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Slot {
    Blob(usize),
    /// A draft whose body others of its command have too.
    Shared {
        body: usize,
        envelope: usize,
    },
    /// A document that is short enough to lie in its row.
    Inline(Vec<u8>),
}

/// Seals content under a store's key, on any thread.
pub struct Sealer(pub(crate) Arc<Cipher>);

impl Sealer {
    pub fn staging(&self) -> Staging<'_> {
        Staging::new(&self.0)
    }
}

/// The content of one entry, sealed.
pub struct Staging<'a> {
    cipher: &'a Cipher,
    pub slots: Vec<Slot>,
    pub writes: Vec<Write>,
}

impl<'a> Staging<'a> {
    pub(super) fn new(cipher: &'a Cipher) -> Self {
        Self { cipher, slots: Vec::new(), writes: Vec::new() }
    }

    /// `readers` has the member that will read each of the command's bodies. Gives each slot's content, if it is a body's.
    pub fn add_command(
        &mut self,
        command: &mut Command,
        mut readers: impl Iterator<Item = Option<MemberId>>,
    ) -> io::Result<Vec<Option<Content>>> {
        let mut shared: BTreeMap<_, _> = RepeatedBodies::of(command).written.into_keys().map(|at| (at, None)).collect();
        let (mut contents, mut outcome) = (Vec::new(), Ok(()));
        command.visit_content(|secret| {
            let (slot, content) = match secret {
                Secret::Key(key) => (self.add_bytes(key.as_bytes()).map(Slot::Blob), None),
                Secret::Content(content) => {
                    let slot =
                        self.add_content(content, shared.get_mut(&address(&content.body)), readers.next().flatten());
                    (slot, Some(content.clone()))
                }
            };
            contents.push(content);
            match slot {
                Ok(slot) => self.slots.push(slot),
                Err(error) => outcome = Err(error),
            }
        });
        outcome.map(|()| contents)
    }

    pub fn add_documents(&mut self, edits: &[DocumentEdit]) -> io::Result<()> {
        for (name, bytes) in edits.iter().filter_map(|(name, bytes)| Some((name, bytes.as_ref()?))) {
            let is_short = fits_in_row(name, bytes);
            let slot = if is_short { Slot::Inline(bytes.clone()) } else { Slot::Blob(self.add_bytes(bytes)?) };
            self.slots.push(slot);
        }
        Ok(())
    }

    /// With `shared`, other slots have the same body, and it is the blob that holds it if one has been made.
    pub(super) fn add_content(
        &mut self,
        Content { envelope, body }: &Content,
        shared: Option<&mut Option<usize>>,
        reader: Option<MemberId>,
    ) -> io::Result<Slot> {
        let Some(shared) = shared else { return self.add(body, Some(envelope), reader).map(Slot::Blob) };
        let body = *shared.insert(shared.map_or_else(|| self.add_bytes(body), Ok)?);
        Ok(Slot::Shared { body, envelope: self.add(&[], Some(envelope), reader)? })
    }

    pub(super) fn add_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.add(bytes, None, None)
    }

    fn add(&mut self, body: &[u8], envelope: Option<&Envelope>, reader: Option<MemberId>) -> io::Result<usize> {
        let has_secrets = |envelope: &&Envelope| with_secrets(Envelope::default(), envelope) != Envelope::default();
        let secrets = envelope.filter(has_secrets).map(Envelope::encode).transpose().map_err(io::Error::other)?;
        let envelope_len = secrets.as_ref().map_or(0, Vec::len) as u16;
        let label = Label { salt: random()?, body_len: body.len() as u32, envelope_len, routing: Vec::new() };
        let mut bytes = seal(self.cipher, label.salt, body, secrets.as_deref());
        parity::append(&mut bytes);
        self.writes.push(Write { bytes: bytes.into(), label: label.encode(), reader, ..Write::default() });
        Ok(self.writes.len() - 1)
    }
}

/// The content of the entry that is being applied, as it lies with its holders.
#[derive(Default)]
pub struct Staged {
    slots: Vec<Slot>,
    /// The numbers of those that belong to the command in hand.
    pub(super) of_command: Range<usize>,
    blobs: Vec<Written>,
    pub(crate) is_of_earlier_version: bool,
    /// The shared bodies that have been put into the catalog.
    pub(super) shared: BTreeMap<usize, Extent>,
    /// The number of each new message's slot, by its order.
    pub(super) outgoing: BTreeMap<u64, usize>,
}

impl Staged {
    pub fn new(slots: Vec<Slot>, blobs: Vec<Written>, is_of_earlier_version: bool) -> Self {
        Self { of_command: 0..slots.len(), slots, blobs, is_of_earlier_version, ..Self::default() }
    }

    /// A key is bound to its message's envelope, so mail that an earlier version accepted must get no field that it lacked.
    pub(super) fn encode_routing(&self, routing: &Envelope) -> io::Result<Vec<u8>> {
        let earlier =
            self.is_of_earlier_version.then(|| Envelope { origin: None, undated_at_ms: None, ..routing.clone() });
        earlier.as_ref().unwrap_or(routing).encode().map_err(io::Error::other)
    }

    /// Of the command's `nth` slot.
    fn number(&self, nth: usize) -> Result<usize> {
        self.of_command.clone().nth(nth).filter(|number| *number < self.slots.len()).ok_or_else(not_staged)
    }

    /// The blobs of a slot: its own, and a body that it shares.
    pub(super) fn slot(&self, nth: usize) -> Result<(usize, Option<usize>)> {
        match self.slots[self.number(nth)?] {
            Slot::Blob(own) => Ok((own, None)),
            Slot::Shared { body, envelope } => Ok((envelope, Some(body))),
            Slot::Inline(_) => Err(not_staged()),
        }
    }

    pub(crate) fn inline(&self, nth: usize) -> Result<Option<Vec<u8>>> {
        Ok(if let Slot::Inline(bytes) = &self.slots[self.number(nth)?] { Some(bytes.clone()) } else { None })
    }

    pub(crate) fn note_outgoing(&mut self, order: u64, nth: usize) -> Result<()> {
        self.outgoing.insert(order, self.number(nth)?);
        Ok(())
    }

    /// Whether each blob has so many, but for those that stand for lost content.
    pub(super) fn has_copies(&self, copies: usize) -> bool {
        self.blobs.iter().all(|blob| blob.len == 0 || blob.receipts.len() >= copies)
    }

    pub(super) fn blob(&self, number: usize) -> Result<Written> {
        self.blobs.get(number).cloned().ok_or_else(not_staged)
    }
}

fn not_staged() -> Error {
    Error::Inconsistent("an entry of the log names content that was not written ahead of it".into())
}
